"""The write path of entries, on any node. It keeps no state, and every call can be repeated."""

import asyncio
import hashlib
import secrets
import time
from collections import defaultdict
from collections.abc import Collection, Coroutine, Iterable, Sequence
from operator import attrgetter
from typing import Any, TypeVar

import pyarrow as pa
from msgspec.structs import replace

from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.delivery.selection import Selection, group_addresses
from rokstad.delivery.serving.calls import call_owner, discard_tasks
from rokstad.delivery.serving.service import DeliveryService
from rokstad.entries import calls
from rokstad.entries.batches import encode_batch
from rokstad.entries.permissions import ForeignRanges, find_entry_link
from rokstad.errors import ConflictError, InvalidInputError
from rokstad.protocol.inventory import MAX_DESCRIPTION_LENGTH, validate_text
from rokstad.protocol.ranges import find_gaps
from rokstad.protocol.seconds import format_time
from rokstad.series.entries import EntryVersion, LoadInfo, LoadKind, LoadResult, StagedPart
from rokstad.series.entry_commits import Load
from rokstad.storage.entry_parts import Part, Run

_Result = TypeVar("_Result")

# Up to this many rows of a link are stored within their commit, and indexed in memory.
_MAX_INLINE_ROWS = 1024
# A request ends with the part that takes it beyond this size.
_REQUEST_BYTES = 256 << 10
# A commit can have to compare hundreds of millions of rows. A change of owner ends it earlier.
_COMMIT_TIMEOUT_SECONDS = 600.0
# The number of links that one call uses at once.
_CONCURRENT_LINK_COUNT = 8


class EntryWriter:
    """Writes tables of `sensor_id`, `timestamp` and `value`. Empty `dams` permit all dams.

    The methods raise `InvalidInputError`, `ConflictError` for a value that differs from a stored
    one, and `UnavailableError` if their outcome is unknown.
    """

    def __init__(self, context: NodeContext, delivery: DeliveryService) -> None:
        self._context, self._delivery = context, delivery

    async def write_entries(
        self,
        table: pa.Table,
        author: Author,
        *,
        dams: Collection[str] = (),
        is_correction: bool = False,
        source: str = "",
    ) -> LoadResult:
        """Store one batch as a load."""
        parts = await self._encode_batch(table, dams)
        keys = (part.key for each in parts.values() for part in each)
        load = _create_load(keys, "correction" if is_correction else "load", author, source)

        async def build_request(link: str) -> calls.CommitRequest:
            if len(parts[link]) == 1 and parts[link][0].row_count <= _MAX_INLINE_ROWS:
                return calls.CommitRequest(link, load, tuple(dams), parts=parts[link])
            await self._stage_parts(link, parts[link])
            return calls.CommitRequest(link, load, tuple(dams), [each.key for each in parts[link]])

        return await self._commit_requests(load, await _run_all(map(build_request, parts)))

    async def check_entries(
        self, table: pa.Table, *, dams: Collection[str] = (), is_correction: bool = False
    ) -> LoadResult:
        """Return how a batch compares with the stored entries, and store nothing."""
        parts = await self._encode_batch(table, dams)
        keys = (part.key for each in parts.values() for part in each)
        load = _create_load(keys, "correction" if is_correction else "load", Author("", 0, "-"), "")
        requests = (
            calls.CommitRequest(link, load, tuple(dams), parts=group, is_dry_run=True)
            for link in parts
            for group in _group_parts(parts[link])
        )
        return _sum_results(load, await _run_all(map(self._send_commit, requests)))

    async def stage_entries(
        self, table: pa.Table, *, dams: Collection[str] = ()
    ) -> list[StagedPart]:
        """Store a batch on a majority, but not visibly, and return its parts for `commit_load`."""
        parts = await self._encode_batch(table, dams)
        await _run_all(self._stage_parts(link, each) for link, each in parts.items())
        return [StagedPart(link, part.key) for link, each in parts.items() for part in each]

    async def commit_load(
        self,
        parts: Iterable[StagedPart],
        author: Author,
        *,
        dams: Collection[str] = (),
        is_correction: bool = False,
        source: str = "",
    ) -> LoadResult:
        """Make staged `parts` visible, unless any link refuses its share."""
        keys: dict[str, list[str]] = defaultdict(list)
        for part in dict.fromkeys(parts):
            keys[part.link].append(part.key)
        if unknown := keys.keys() - (await self._delivery.get_catalog()).links.keys():
            raise InvalidInputError(f"link {min(unknown)[:60]!r} is not in the inventory")
        all_keys = (key for each in keys.values() for key in each)
        load = _create_load(all_keys, "correction" if is_correction else "load", author, source)
        requests = [calls.CommitRequest(link, load, tuple(dams), keys[link]) for link in keys]
        return await self._commit_requests(load, requests)

    async def withdraw_load(
        self, load_id: str, author: Author, *, dams: Collection[str] = ()
    ) -> LoadResult:
        """Remove the entries of a load or a correction. The values that it replaced return."""
        load = _create_load([secrets.token_hex()], "withdrawal", author, "")
        requests = [
            calls.CommitRequest(link, load, tuple(dams), withdrawn_load_id=load_id, is_dry_run=True)
            for link in await self._select_sensors((), dams)
        ]
        replies = await _run_all(map(self._send_commit, requests))
        requests = [
            replace(request, is_dry_run=False)
            for request, reply in zip(requests, replies, strict=True)
            if reply.is_known
        ]
        if not requests:
            raise InvalidInputError(f"no load has the id {load_id[:60]!r}")
        return _sum_results(load, await _run_all(map(self._send_commit, requests)))

    async def withdraw_entries(
        self, sensor_id: str, start: int, end: int, author: Author, *, dams: Collection[str] = ()
    ) -> LoadResult:
        """Remove a sensor's entries within the seconds `[start, end)`."""
        link = find_entry_link(await self._delivery.get_catalog(), sensor_id, dams)
        load = _create_load([secrets.token_hex()], "withdrawal", author, "")
        run = Run(sensor_id, start, end, 0)
        request = calls.CommitRequest(link, load, tuple(dams), withdrawn_run=run)
        return await self._commit_requests(load, [request])

    async def list_loads(
        self, *, sensor_ids: Sequence[str] = (), dams: Collection[str] = (), limit: int = 1000
    ) -> list[LoadInfo]:
        """Return the newest loads, corrections and withdrawals, as far as they are selected."""
        replies = await _run_all(
            call_owner(
                self._context,
                link,
                calls.LOADS,
                calls.ListRequest(link, members, limit, dams=tuple(dams)),
            )
            for link, members in (await self._select_sensors(sensor_ids, dams)).items()
        )
        loads: dict[int, LoadInfo] = {}
        for request_id, info in (each for reply in replies for each in reply):
            if (other := loads.setdefault(request_id, info)) is not info:
                other.sensor_count += info.sensor_count
                other.row_count += info.row_count
                other.start, other.end = min(other.start, info.start), max(other.end, info.end)
                other.is_withdrawn &= info.is_withdrawn
        return sorted(loads.values(), key=attrgetter("recorded_at"), reverse=True)[:limit]

    async def list_versions(
        self,
        sensor_id: str,
        start: int,
        end: int,
        *,
        dams: Collection[str] = (),
        limit: int = 10000,
    ) -> list[EntryVersion]:
        """Return the values that were ever written for `[start, end)`, newest first."""
        link = find_entry_link(catalog := await self._delivery.get_catalog(), sensor_id, dams)
        foreign = ForeignRanges(catalog.select_installations(Selection((sensor_id,))), dams)
        versions: list[EntryVersion] = []
        for period in reversed(find_gaps(foreign.ranges[sensor_id], start, end)):
            request = calls.ListRequest(link, [sensor_id], limit, *period)
            versions += await call_owner(self._context, link, calls.VERSIONS, request)
        return versions[:limit]

    async def _encode_batch(self, table: pa.Table, dams: Collection[str]) -> dict[str, list[Part]]:
        arguments = table, await self._delivery.get_catalog(), dams, int(time.time())
        return await self._delivery.large_query_workers.run_sized(
            encode_batch, *arguments, sensor_count=table.num_rows
        )

    async def _select_sensors(
        self, sensor_ids: Sequence[str], dams: Collection[str]
    ) -> dict[str, list[str]]:
        catalog = await self._delivery.get_catalog()

        def group_sensors() -> dict[str, list[str]]:
            for sensor_id in sensor_ids:
                find_entry_link(catalog, sensor_id, dams)
            sensors = catalog.select_installations(Selection(tuple(sensor_ids), dams=tuple(dams)))
            return {
                link: [catalog.links[link][address].sensor_id for address in addresses]
                for link, addresses in group_addresses(sensors).items()
            }

        return await self._delivery.query_workers.run_function(group_sensors)

    async def _stage_parts(self, link: str, parts: list[Part]) -> None:
        for group in _group_parts(parts):
            await call_owner(self._context, link, calls.STAGE, calls.StageRequest(link, group))

    async def _commit_requests(self, load: Load, requests: list[calls.CommitRequest]) -> LoadResult:
        """Links commit separately, so all of them check the load first."""
        if len(requests) > 1:
            checks = (self._send_commit(replace(each, is_dry_run=True)) for each in requests)
            _require_accepted(load, await _run_all(checks))
        replies = await _run_all(map(self._send_commit, requests))
        _require_accepted(load, replies)
        return _sum_results(load, replies)

    async def _send_commit(self, request: calls.CommitRequest) -> calls.CommitReply:
        return await call_owner(
            self._context, request.link, calls.COMMIT, request, _COMMIT_TIMEOUT_SECONDS
        )


def _create_load(keys: Iterable[str], kind: LoadKind, author: Author, source: str) -> Load:
    validate_text("source", source, MAX_DESCRIPTION_LENGTH)
    if kind != "load" and not author.reason.strip():
        raise InvalidInputError(f"a {kind} needs a reason")
    load_id = hashlib.sha256(" ".join([kind, *sorted(keys)]).encode()).hexdigest()[:16]
    return Load(load_id, kind, author, source, secrets.randbits(63))


def _group_parts(parts: Iterable[Part]) -> list[list[Part]]:
    groups: list[list[Part]] = []
    for part in parts:
        if not groups or sum(each.byte_count for each in groups[-1]) >= _REQUEST_BYTES:
            groups.append([])
        groups[-1].append(part)
    return groups


def _sum_results(load: Load, replies: Iterable[calls.CommitReply]) -> LoadResult:
    result = LoadResult(load.load_id)
    for reply in replies:
        result.add_result(reply.result)
    return result


def _require_accepted(load: Load, replies: Sequence[calls.CommitReply]) -> None:
    if conflicts := (refused := _sum_results(load, (r for r in replies if r.is_refused))).conflicts:
        first, is_partial = conflicts[0], any(reply.result.is_stored for reply in replies)
        raise ConflictError(
            f"{refused.conflict_count:,} value(s) differ from stored ones: sensor "
            f"{first.sensor_id!r} has {first.stored_value!r} at {format_time(first.second)}, got "
            f"{first.value!r}; write them as a correction, with a reason. "
            + (
                f"Other links have stored load {load.load_id}"
                if is_partial
                else "Nothing was stored"
            )
        )


async def _run_all(coroutines: Iterable[Coroutine[Any, Any, _Result]]) -> list[_Result]:
    """Return the results in order. The first exception cancels the remaining work."""
    pending, results = enumerate(coroutines), dict[int, _Result]()

    async def run_next() -> None:
        for index, coroutine in pending:
            results[index] = await coroutine

    tasks = [asyncio.create_task(run_next()) for _ in range(_CONCURRENT_LINK_COUNT)]
    try:
        await asyncio.gather(*tasks)
    finally:
        discard_tasks(tasks)
    return [results[index] for index in range(len(results))]
