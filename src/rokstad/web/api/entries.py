"""The routes that write, list and withdraw loaded and manual readings. Each is safe to repeat."""

import time
from typing import Annotated

import msgspec
import pyarrow as pa
from fastapi import APIRouter, Query, Request, Response

from rokstad.configuration.model import Token
from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.delivery import entry_views as views
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import convert_to_datetime, parse_time, parse_time_range
from rokstad.delivery.views import convert_to_json_float
from rokstad.entries.writer import EntryWriter
from rokstad.series.entries import LoadResult, StagedPart
from rokstad.web.api import limits
from rokstad.web.api.admission import Reservations
from rokstad.web.api.bodies import JsonBody
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import Recorder
from rokstad.web.auth.dam_scope import CallerScope

_Limit = Annotated[int, Query(ge=1, le=10_000, description="The number of newest items.")]


class NewReading(msgspec.Struct, forbid_unknown_fields=True):
    """`timestamp` is RFC 3339 or Unix seconds. A fraction of a second is rounded up."""

    sensor_id: str
    timestamp: str | int
    value: float


class WriteOptions(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    """`correct` replaces stored values that differ, and needs a `reason`."""

    correct: bool = False
    reason: str = ""
    source: str = ""


class NewEntries(WriteOptions, kw_only=True):
    """Readings that are stored together or not at all. `dry_run` only compares them."""

    readings: Annotated[list[NewReading], msgspec.Meta(min_length=1)]
    dry_run: bool = False


class NewLoad(WriteOptions, kw_only=True):
    """Each link with the keys of its staged parts, separated by spaces."""

    parts: Annotated[list[tuple[str, str]], msgspec.Meta(min_length=1)]


class LoadWithdrawal(msgspec.Struct, forbid_unknown_fields=True):
    """The load whose readings leave the series."""

    load_id: str
    reason: str


class EntryWithdrawal(msgspec.Struct, forbid_unknown_fields=True):
    """The range `[start, end)` of a sensor whose entered readings leave the series."""

    sensor: str
    start: str
    end: str
    reason: str


_ENTRIES = JsonBody[NewEntries](NewEntries)
_LOAD = JsonBody[NewLoad](NewLoad)
_LOAD_WITHDRAWAL = JsonBody[LoadWithdrawal](LoadWithdrawal)
_ENTRY_WITHDRAWAL = JsonBody[EntryWithdrawal](EntryWithdrawal)


def create_entry_router(context: NodeContext, delivery: DeliveryService) -> APIRouter:
    """Return the routes under /entries and /loads."""
    router = APIRouter(prefix="/api/v1", tags=["entries"])
    writer = EntryWriter(context, delivery)
    batches = limits.Quota(limits.MAX_LOAD_BATCHES, "batches of loads")

    @router.post("/entries", response_model=views.WriteResult, openapi_extra=_ENTRIES.openapi)
    async def write_entries(caller: Recorder, request: Request, scope: CallerScope) -> Response:
        """Store exact readings. Another value for a stored time has status 409."""
        body = await _ENTRIES.read_value(request)
        sensor_ids = [each.sensor_id for each in body.readings]
        scope.restrict_selection(Selection(tuple(set(sensor_ids))))
        seconds = [_parse_timestamp(each.timestamp) for each in body.readings]
        values = [each.value for each in body.readings]
        table = pa.table({"sensor_id": sensor_ids, "timestamp": seconds, "value": values})
        if body.dry_run:
            return _encode_result(
                await writer.check_entries(table, dams=scope.dams, is_correction=body.correct)
            )
        author = _create_author(caller, body.reason)
        return _encode_result(
            await writer.write_entries(
                table, author, dams=scope.dams, is_correction=body.correct, source=body.source
            )
        )

    @router.get("/entries", response_model=views.EntryList)
    async def list_entries(
        scope: CallerScope,
        sensor: str,
        start: str | None = None,
        end: str | None = None,
        limit: _Limit = 1000,
    ) -> Response:
        """A sensor's entered values, also the corrected and withdrawn ones, with their authors."""
        scope.restrict_selection(Selection((sensor,)))
        versions = await writer.list_versions(
            sensor, *parse_time_range(start, end), dams=scope.dams, limit=limit
        )
        entries = [
            views.EntryView(
                convert_to_datetime(each.second),
                convert_to_json_float(each.value),
                each.state,
                each.load_id,
                each.user,
                convert_to_datetime(each.recorded_at),
                each.reason,
            )
            for each in versions
        ]
        return encode_json_response(views.EntryList(entries))

    @router.post(
        "/entries/withdrawals",
        response_model=views.WriteResult,
        openapi_extra=_ENTRY_WITHDRAWAL.openapi,
    )
    async def withdraw_entries(caller: Recorder, request: Request, scope: CallerScope) -> Response:
        """Take entered readings out of a sensor's series. They stay in its history."""
        body = await _ENTRY_WITHDRAWAL.read_value(request)
        scope.restrict_selection(Selection((body.sensor,)))
        start, end = parse_time_range(body.start, body.end)
        author = _create_author(caller, body.reason)
        return _encode_result(
            await writer.withdraw_entries(body.sensor, start, end, author, dams=scope.dams)
        )

    @router.post(views.BATCH_PATH.removeprefix(router.prefix), include_in_schema=False)
    async def stage_batch(
        _caller: Recorder,
        request: Request,
        reservations: Reservations,
        scope: CallerScope,
        dry_run: bool = False,
        correct: bool = False,
    ) -> Response:
        """Store a batch of a load invisibly, and return its parts. `dry_run` only compares it."""
        reservations.enter_context(batches.reserve_units())
        table = await delivery.query_workers.run_function(views.decode_batch, await request.body())
        sensor_ids = table["sensor_id"].chunk(0).dictionary.to_pylist()
        scope.restrict_selection(Selection(tuple(sensor_ids)))
        if dry_run:
            return _encode_result(
                await writer.check_entries(table, dams=scope.dams, is_correction=correct)
            )
        return encode_json_response(await writer.stage_entries(table, dams=scope.dams))

    @router.post("/loads", include_in_schema=False)
    async def commit_load(caller: Recorder, request: Request, scope: CallerScope) -> Response:
        """Make the batches of a load visible."""
        body = await _LOAD.read_value(request)
        result = await writer.commit_load(
            (StagedPart(link, key) for link, keys in body.parts for key in keys.split()),
            _create_author(caller, body.reason),
            dams=scope.dams,
            is_correction=body.correct,
            source=body.source,
        )
        return _encode_result(result)

    @router.get("/loads", response_model=views.LoadList)
    async def list_loads(
        scope: CallerScope,
        sensor: Annotated[list[str], Query(default_factory=list)],
        limit: _Limit = 1000,
    ) -> Response:
        """The loads, manual entries, corrections and withdrawals, of all sensors or of some."""
        scope.restrict_selection(Selection(tuple(sensor)))
        loads = [
            views.LoadView(
                each.load_id,
                each.kind,
                each.user,
                convert_to_datetime(each.recorded_at),
                each.reason,
                each.source,
                each.sensor_count,
                each.row_count,
                convert_to_datetime(each.start),
                convert_to_datetime(each.end),
                each.is_withdrawn,
                each.withdrawn_load_id,
            )
            for each in await writer.list_loads(sensor_ids=sensor, dams=scope.dams, limit=limit)
        ]
        return encode_json_response(views.LoadList(loads))

    @router.post(
        "/loads/withdrawals",
        response_model=views.WriteResult,
        openapi_extra=_LOAD_WITHDRAWAL.openapi,
    )
    async def withdraw_load(caller: Recorder, request: Request, scope: CallerScope) -> Response:
        """Take a whole load out of the series. Its values stay in each sensor's history."""
        body = await _LOAD_WITHDRAWAL.read_value(request)
        author = _create_author(caller, body.reason)
        return _encode_result(await writer.withdraw_load(body.load_id, author, dams=scope.dams))

    return router


def _parse_timestamp(timestamp: str | int) -> int:
    return parse_time("timestamp", str(timestamp))


def _create_author(caller: Token, reason: str) -> Author:
    return Author(caller.name, int(time.time()), reason.strip())


def _encode_result(result: LoadResult) -> Response:
    conflicts = [
        views.ConflictView(
            each.sensor_id,
            convert_to_datetime(each.second),
            convert_to_json_float(each.stored_value),
            convert_to_json_float(each.value),
        )
        for each in result.conflicts
    ]
    body = views.WriteResult(
        result.load_id,
        result.row_count,
        result.new_count,
        result.unchanged_count,
        result.conflict_count,
        conflicts,
        result.is_stored,
        result.skipped_count,
    )
    return encode_json_response(body)
