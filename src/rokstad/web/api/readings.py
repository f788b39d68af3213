"""The routes /api/v1/readings and /api/v1/stream."""

from collections.abc import AsyncGenerator, AsyncIterator, Iterator, Sequence
from contextlib import AsyncExitStack, ExitStack, aclosing
from typing import Annotated, Any, get_args

import pyarrow as pa
from fastapi import APIRouter, Depends, Query, Request, Response

from rokstad.delivery import formats
from rokstad.delivery.annotations import AnnotationIndex, AnnotationType
from rokstad.delivery.packed_readings import PACKED_SCHEMA, PACKING_HEADER, PACKING_VERSION
from rokstad.delivery.schemas import (
    REVISION_HEADER,
    REVISION_KEY,
    ROW_COUNT_HEADER,
    SHORT_INTERVAL_SCHEMA,
    SNAPSHOT_HEADER,
    SNAPSHOT_KEY,
    get_result_schema,
    get_stream_schema,
)
from rokstad.delivery.selection import Selection, select_device
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.serving.shared_streams import CheckpointedBatch
from rokstad.delivery.serving.workers import MAX_INLINE_ROWS, WorkerPool
from rokstad.delivery.snapshots import decode_snapshot
from rokstad.delivery.times import parse_time_range
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo
from rokstad.web.api.admission import Admission, Reservations
from rokstad.web.api.limits import MAX_PARQUET_ROWS, MAX_SNAPSHOT_HEADER_BYTES
from rokstad.web.api.parameters import ReadingParameters, StreamParameters, declare_merged_query
from rokstad.web.api.responses import ChunkedResponse, prefetch_chunks
from rokstad.web.auth.dam_scope import CallerScope, DamScope


def _describe_formats(*encoders: Any) -> dict[int | str, dict[str, Any]]:
    return {200: {"content": {encoder.media_type: {} for encoder in encoders}}}


_RESULT_RESPONSES = _describe_formats(
    formats.JsonEncoder, formats.CsvEncoder, formats.ArrowEncoder, formats.ParquetEncoder
)
_STREAM_RESPONSES = _describe_formats(formats.NdjsonEncoder, formats.ArrowEncoder)
_MERGED_QUERY = Depends(declare_merged_query)


def create_readings_router(delivery: DeliveryService, admission: Admission) -> APIRouter:
    """Return the routes that deliver readings."""
    router = APIRouter(prefix="/api/v1", tags=["readings"], default_response_class=Response)

    @router.get("/readings", responses=_RESULT_RESPONSES)
    async def get_readings(
        parameters: Annotated[ReadingParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """A row per sensor and second, or with `step` per interval. It is complete, or it fails."""
        return await _answer_query(delivery, admission, parameters, reservations, scope)

    @router.post("/readings", responses=_RESULT_RESPONSES, dependencies=[_MERGED_QUERY])
    async def query_readings(
        body: ReadingParameters, request: Request, reservations: Reservations, scope: CallerScope
    ) -> Response:
        """The same as GET, for selections that are too long for a URL."""
        parameters = body.merge_query(request.query_params)
        accepts_packed = request.headers.get(PACKING_HEADER) == PACKING_VERSION
        return await _answer_query(
            delivery, admission, parameters, reservations, scope, accepts_packed=accepts_packed
        )

    @router.get("/stream", responses=_STREAM_RESPONSES)
    async def open_stream(
        parameters: Annotated[StreamParameters, Query()],
        reservations: Reservations,
        scope: CallerScope,
    ) -> Response:
        """Each sensor's readings in order with no gaps, and a checkpoint after every batch."""
        return await _answer_stream(delivery, admission, parameters, reservations, scope)

    @router.post("/stream", responses=_STREAM_RESPONSES, dependencies=[_MERGED_QUERY])
    async def resume_stream(
        body: StreamParameters, request: Request, reservations: Reservations, scope: CallerScope
    ) -> Response:
        """The ordered stream after `cursor`, with no gap or repeat."""
        parameters = body.merge_query(request.query_params)
        accepts_packed = request.headers.get(PACKING_HEADER) == PACKING_VERSION
        return await _answer_stream(
            delivery, admission, parameters, reservations, scope, accepts_packed=accepts_packed
        )

    return router


async def _answer_query(
    delivery: DeliveryService,
    admission: Admission,
    parameters: ReadingParameters,
    reservations: ExitStack,
    scope: DamScope,
    *,
    accepts_packed: bool = False,
) -> Response:
    start, end = parse_time_range(parameters.start, parameters.end)
    last_row, grid = parameters.parse_last_row(), parameters.build_grid()
    zone = parameters.parse_timezone()
    schema = get_result_schema(grid, parameters.column)
    revision = (await delivery.get_catalog()).revision
    sensors = await admission.admit_query(reservations, scope, parameters)
    if parameters.address is not None:
        sensors = await delivery.query_workers.run_function(
            select_device, sensors, parameters.address, parameters.branch
        )
    elif parameters.branch is not None:
        raise InvalidInputError(f"branch {parameters.branch[:60]!r} needs an address")
    workers, snapshot = delivery.query_workers, None
    if parameters.snapshot is not None:
        snapshot = await workers.run_function(decode_snapshot, parameters.snapshot)
        sensors = await workers.run_function(snapshot.select_installations, sensors)
    entry_revisions = snapshot.entry_revisions if snapshot else None
    plan = await delivery.plan_query(
        sensors, start, end, grid, schema, parameters.state, entry_revisions
    )
    if last_row is not None:
        scope.restrict_selection(Selection(last_row[:1]))
    if last_row is not None or snapshot is not None:
        catalog = await delivery.get_catalog()
        await workers.run_function(plan.continue_result, catalog, last_row, snapshot)
    workers = delivery.select_workers(plan)
    if not plan.is_large:
        reservations.enter_context(workers.keep_preference())
    snapshot_text = await workers.run_sized(plan.encode_snapshot, sensor_count=len(sensors))
    # A correction can have preceded the selection of `sensors`.
    revision_text = str(max(revision, plan.revision) + sum(plan.entry_revisions.values()))
    is_packed = False
    if parameters.format is formats.ResultFormat.ARROW:
        is_packed = accepts_packed and grid is None and not parameters.state
        schema = PACKED_SCHEMA if is_packed else schema
        if grid is not None and not parameters.column:
            schema = SHORT_INTERVAL_SCHEMA
        schema = schema.with_metadata({SNAPSHOT_KEY: snapshot_text, REVISION_KEY: revision_text})
    row_count = await workers.run_sized(plan.count_rows, sensor_count=len(sensors))
    if parameters.format is formats.ResultFormat.PARQUET and row_count > MAX_PARQUET_ROWS:
        raise InvalidInputError(
            f"format 'parquet' allows {MAX_PARQUET_ROWS} rows, and the result has {row_count}; "
            "use format 'arrow' or 'csv', or `rokstad export`"
        )
    prefetch_bytes = admission.admit_result(reservations, row_count)
    texts = _iterate_texts(sensors, delivery.get_annotations(), parameters.column, start, end)
    is_ascii = parameters.format is not formats.ResultFormat.CSV or await workers.run_function(
        all, map(str.isascii, texts)
    )
    encoder = formats.create_encoder(
        parameters.format,
        schema,
        parameters.dialect,
        is_ascii=is_ascii,
        zone=zone,
        arrow_compression=parameters.compression,
    )
    is_counted = plan.is_row_count_exact and not parameters.state
    headers = {ROW_COUNT_HEADER: str(row_count)} if is_counted else {}
    headers[REVISION_HEADER] = revision_text
    if len(snapshot_text) <= MAX_SNAPSHOT_HEADER_BYTES:
        headers[SNAPSHOT_HEADER] = snapshot_text
    if parameters.format is not formats.ResultFormat.JSON:
        headers["Content-Disposition"] = f'attachment; filename="readings.{parameters.format}"'
    batches = delivery.execute_query(plan, is_packed=is_packed)
    if schema.names == SHORT_INTERVAL_SCHEMA.names:
        batches = await _refuse_uncertain_rows(batches)
    chunks = _encode_result(workers, batches, encoder, row_count)
    if plan.short_read and plan.short_read.spans and row_count <= MAX_INLINE_ROWS:
        content = b"".join([chunk async for chunk in chunks])
        return Response(content, headers=headers, media_type=encoder.media_type)
    return ChunkedResponse(prefetch_chunks(chunks, prefetch_bytes), encoder.media_type, headers)


async def _refuse_uncertain_rows(
    batches: AsyncGenerator[pa.RecordBatch, None],
) -> AsyncGenerator[pa.RecordBatch, None]:
    """Fail where a result would hide an uncertain time.

    The first batch fails before the headers, so a client that continues the result gets the reason.
    """

    async def iterate_batches(batch: pa.RecordBatch | None) -> AsyncGenerator[pa.RecordBatch, None]:
        async with aclosing(batches):
            while batch is not None:
                if has_uncertain_rows(batch):
                    raise UnavailableError(reason)
                yield batch
                batch = await anext(batches, None)

    def has_uncertain_rows(batch: pa.RecordBatch) -> bool:
        return bool(batch["time_error_seconds"].null_count < batch.num_rows)

    reason = (
        "the result has readings whose time is uncertain, which format 'arrow' shows only with "
        "column=time_error_seconds; pass that, or upgrade the Python client"
    )
    if (first := await anext(batches, None)) is not None and has_uncertain_rows(first):
        await batches.aclose()
        raise InvalidInputError(reason)
    return iterate_batches(first)


def _iterate_texts(
    sensors: Sequence[SensorInfo],
    annotations: AnnotationIndex,
    columns: Sequence[str],
    start: int,
    end: int,
) -> Iterator[str]:
    """Yield the users' texts that a result can contain."""
    annotation_types = [name for name in get_args(AnnotationType) if name in columns]
    for sensor in sensors:
        yield sensor.sensor_id
        for annotation_type in annotation_types:
            for annotation in annotations.find_annotations(annotation_type, sensor, start, end):
                yield annotation.text


async def _answer_stream(
    delivery: DeliveryService,
    admission: Admission,
    parameters: StreamParameters,
    reservations: ExitStack,
    scope: DamScope,
    *,
    accepts_packed: bool = False,
) -> Response:
    admission.admit_stream(reservations)
    schema, compression = get_stream_schema(parameters.column), parameters.compression
    is_arrow = parameters.format == "arrow"
    if accepts_packed and is_arrow and not parameters.column:
        schema, compression = PACKED_SCHEMA, None
    cursor = parameters.build_cursor(scope.restrict_selection)
    batches = delivery.shared_streams.follow_stream(cursor, schema)
    async with AsyncExitStack() as cleanup:
        cleanup.push_async_callback(batches.aclose)
        # An invalid cursor or selection raises here, before the status line is sent.
        first_batch = await anext(batches)
        admission.admit_positions(reservations, first_batch.position_count)
        cleanup.pop_all()
    if is_arrow:
        chunks = _encode_arrow_stream(first_batch, batches, compression)
    else:
        chunks = _encode_ndjson_stream(delivery.stream_workers, first_batch, batches)
    media_type = (formats.ArrowEncoder if is_arrow else formats.NdjsonEncoder).media_type
    return ChunkedResponse(chunks, media_type, {"X-Accel-Buffering": "no"})


async def _encode_result(
    workers: WorkerPool,
    batches: AsyncGenerator[pa.RecordBatch, None],
    encoder: formats.ResultEncoder,
    row_count: int,
) -> AsyncGenerator[formats.Chunk, None]:
    # Unlike Parquet, it encodes each batch by itself. A packed batch is one row.
    is_arrow = isinstance(encoder, formats.ArrowEncoder)
    async with aclosing(batches):
        async for batch in batches:
            chunks, batch_rows = encoder.encode_batch(batch), batch.num_rows
            del batch  # A stalled consumer must not pin both a batch and its encoding.
            async for chunk in _iterate_in_worker(
                workers, chunks, batch_rows if is_arrow else row_count
            ):
                yield chunk
    yield await workers.run_sized(encoder.encode_end, row_count=row_count)


async def _encode_arrow_stream(
    batch: CheckpointedBatch,
    later_batches: AsyncGenerator[CheckpointedBatch, None],
    compression: str | None,
) -> AsyncGenerator[formats.Chunk, None]:
    key = "arrow", compression
    async with aclosing(later_batches):
        yield batch.readings.schema.serialize().to_pybytes()
        while True:
            if key not in batch.encodings:
                # Even compressed, a batch takes only a few milliseconds.
                content = formats.encode_stream_batch(batch.readings, batch.checkpoint, compression)
                batch.encodings[key] = content
            yield batch.encodings[key]
            batch = await anext(later_batches)


async def _encode_ndjson_stream(
    workers: WorkerPool,
    batch: CheckpointedBatch,
    later_batches: AsyncGenerator[CheckpointedBatch, None],
) -> AsyncGenerator[formats.Chunk, None]:
    key, encoder = ("ndjson", None), formats.NdjsonEncoder()
    async with aclosing(later_batches):
        while True:
            chunks = encoder.encode_batch(batch.readings, batch.checkpoint)
            if (row_count := batch.readings.num_rows) > MAX_INLINE_ROWS:
                # The text is five times the size of the batch, so it is not kept.
                async for chunk in _iterate_in_worker(workers, chunks, row_count):
                    yield chunk
            else:
                if key not in batch.encodings:
                    batch.encodings[key] = b"".join(chunks)
                yield batch.encodings[key]
            batch = await anext(later_batches)


async def _iterate_in_worker(
    workers: WorkerPool, chunks: Iterator[formats.Chunk], row_count: int
) -> AsyncIterator[formats.Chunk]:
    def get_chunk() -> formats.Chunk | None:
        return next(chunks, None)

    while (chunk := await workers.run_sized(get_chunk, row_count=row_count)) is not None:
        yield chunk
