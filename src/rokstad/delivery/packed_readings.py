"""Readings as symbols, for the Python client, which then builds their rows itself.

A row of Arrow takes 21 bytes that the node would have to build, compress and encrypt. A symbol
takes about one. The form is no interface for other programs.
"""

import struct
from collections.abc import Mapping, Sequence
from typing import get_args

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.codec.packing import unpack_symbols
from rokstad.delivery.annotations import Annotation, AnnotationIndex, AnnotationType
from rokstad.delivery.batches import RowOptions, Run, build_reading_batch, expand_time_errors
from rokstad.delivery.sparse_rows import SparseRows, build_sparse_batch, decode_rows, encode_rows
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import TimeErrorRange
from rokstad.storage.columns import decode_columns

# The request header with which a client offers a version. Without a match, it gets plain rows.
PACKING_HEADER, PACKING_VERSION = "Rokstad-Packing", "1"
# A batch has at most one row: a `_Page` in a query, and `_Blocks` in a stream.
PACKED_SCHEMA = pa.schema({"page": pa.binary()})
_EMPTY_BATCH = pa.RecordBatch.from_pylist([], PACKED_SCHEMA)


class _Page(msgspec.Struct, array_like=True):
    runs: list[Run]
    replies: Mapping[str, bytes]
    annotations: list[Annotation]
    # Whether the only reply has the `SparseRows` of `runs`.
    is_sparse: bool = False


class _Blocks(msgspec.Struct, array_like=True):
    # The sensor id, error bound, first second and row count of each of `payloads`.
    runs: list[tuple[str, float, int, int]]
    payloads: list[bytes]
    time_errors: Mapping[str, Sequence[TimeErrorRange]] = {}
    # The sensor id of each span of entered or computed rows, and their `SparseRows`.
    sparse_ids: list[str] = []
    sparse_rows: bytes = b""


def build_batch_from_replies(
    runs: Sequence[Run], replies: Mapping[str, bytes], options: RowOptions
) -> pa.RecordBatch:
    """Return the rows of `runs`, given the encoded symbols of each link's runs."""
    # A second column has the time errors, unless all are 0.
    tables = {link: decode_columns(reply) for link, reply in replies.items()}
    symbols = _order_rows(runs, {link: table[0] for link, table in tables.items()})
    if all(len(table) == 1 for table in tables.values()):
        return build_reading_batch(runs, symbols, options)
    time_errors = {link: table[1:].sum(axis=0) for link, table in tables.items()}
    return build_reading_batch(runs, symbols, options, _order_rows(runs, time_errors))


def pack_readings(
    runs: Sequence[Run],
    replies: Mapping[str, bytes],
    options: RowOptions,
    *,
    is_sparse: bool = False,
) -> pa.RecordBatch:
    """Return the arguments of `build_batch_from_replies` as a batch."""
    # One period for all the runs keeps the order in which the texts of a row are joined.
    period = min(run[1] for run in runs), max(run[1] + run[2] for run in runs)
    annotations = dict.fromkeys(
        annotation
        for sensor, _, _ in runs
        for name in get_args(AnnotationType)
        if name == "flag" or name in options.schema.names
        for annotation in options.annotations.find_annotations(name, sensor, *period)
    )
    runs = [(replace(run[0], description="", attributes=(), changes=()), *run[1:]) for run in runs]
    return _build_packed_batch(_Page(runs, replies, list(annotations), is_sparse))


def unpack_readings(batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    """Return the rows of a result of `pack_readings`."""
    page = msgspec.msgpack.decode(batch["page"][0].as_buffer(), type=_Page)
    options = RowOptions(schema, annotations=AnnotationIndex(page.annotations))
    if page.is_sparse:
        rows = decode_rows(*page.replies.values())
        return build_sparse_batch([run[0] for run in page.runs], rows, options)
    return build_batch_from_replies(page.runs, page.replies, options)


def pack_blocks(
    runs: Sequence[Run],
    payloads: list[bytes],
    time_errors: Mapping[str, Sequence[TimeErrorRange]],
    sparse_sensors: Sequence[SensorInfo] = (),
    sparse_rows: SparseRows | None = None,
) -> pa.RecordBatch:
    """Return a stream's blocks as a batch, which is empty if there are none."""
    headers = [(each.sensor_id, each.error_bound, start, count) for each, start, count in runs]
    blocks = _Blocks(headers, payloads, time_errors, [each.sensor_id for each in sparse_sensors])
    if sparse_rows:
        blocks.sparse_rows = encode_rows(sparse_rows._replace(error_bounds=None))
    return _build_packed_batch(blocks) if runs or sparse_sensors else _EMPTY_BATCH


def unpack_blocks(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Return the rows of a result of `pack_blocks`, with `READING_SCHEMA`."""
    blocks = _Blocks([], [])
    if batch.num_rows:
        blocks = msgspec.msgpack.decode(batch["page"][0].as_buffer(), type=_Blocks)
    runs = [
        (SensorInfo(sensor_id, "", "", "", error_bound=error_bound), start, count)
        for sensor_id, error_bound, start, count in blocks.runs
    ]
    time_errors = expand_time_errors(runs, blocks.time_errors)
    readings = build_reading_batch(runs, unpack_symbols(blocks.payloads), time_errors=time_errors)
    if not blocks.sparse_ids:
        return readings
    sensors = [SensorInfo(sensor_id, "", "", "") for sensor_id in blocks.sparse_ids]
    sparse = build_sparse_batch(sensors, decode_rows(blocks.sparse_rows), RowOptions())
    return pa.concat_batches([readings, sparse])


def _order_rows(runs: Sequence[Run], columns: dict[str, IntArray]) -> IntArray:
    """Return the rows of `runs`, which it removes from the `columns` of their links."""
    if len(columns) == 1:
        return columns.popitem()[1]
    parts = []
    for sensor, _, row_count in runs:
        parts.append(columns[sensor.link][:row_count].data)
        columns[sensor.link] = columns[sensor.link][row_count:]
    # `np.concatenate` would release the GIL for each part, and wait for the event loop.
    return np.frombuffer(b"".join(parts), np.int64)


def _build_packed_batch(content: _Page | _Blocks) -> pa.RecordBatch:
    """`pa.array` would look for pandas and NumPy types, which takes longer than all the rest."""
    data = msgspec.msgpack.encode(content)
    buffers = [None, pa.py_buffer(struct.pack("<ii", 0, len(data))), pa.py_buffer(data)]
    column = pa.Array.from_buffers(pa.binary(), 1, buffers, null_count=0)
    return pa.RecordBatch.from_arrays([column], schema=PACKED_SCHEMA)
