"""An owner's side of the write path: it stages parts, and commits loads one at a time."""

import asyncio
import dataclasses
import secrets
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.owned import ServedLink
from rokstad.delivery.serving.service import DeliveryService
from rokstad.entries import calls
from rokstad.entries.comparison import compare_load
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.ownership.link_tasks import require_ownership
from rokstad.protocol.inventory import has_radio
from rokstad.protocol.records import (
    ENTRY_PAGE_PREFIX,
    ENTRY_PART_PREFIX,
    Record,
)
from rokstad.protocol.seconds import MIN_SECOND, format_time
from rokstad.series.entries import EntryVersion, LoadInfo, LoadResult
from rokstad.series.entry_commits import HAS_ENTRIES_RECORD, Commit, Load, encode_page
from rokstad.series.entry_index import EntryIndex
from rokstad.series.entry_reader import EntryReader
from rokstad.steps import Steps
from rokstad.storage.entry_parts import Run, decode_part
from rokstad.storage.files import require_free_space

# Each commit rewrites its page, so a page of this size takes no further one.
_FULL_PAGE_BYTES = 16 << 10
# A commit is one write, which must fit in a connection's buffer beside the live ones.
_MAX_PAGE_BYTES = 4 << 20
# The number of a node's writes of parts that are in progress at once.
_STAGING_WRITE_COUNT = 2
# A load leaves this much of the disk to the live readings: about a day of them.
_RESERVED_BYTES = 1 << 30
_OVERLAP_REASON = "the device's first sample has moved, and its readings hide the entries after it"


@dataclass
class _Page:
    """The page to which an owner appends."""

    key: str = field(default_factory=lambda: ENTRY_PAGE_PREFIX + secrets.token_hex(8))
    recorded_at: float = field(default_factory=lambda: float(time.time()))
    commits: list[Commit] = field(default_factory=list)
    byte_count: int = 0


@dataclass
class _Journal:
    """What one epoch of a link has written."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    page: _Page = field(default_factory=_Page)
    # The write of a page that timed out. It can still commit, so no other may precede it.
    unconfirmed: list[Record] = field(default_factory=list)
    # The parts whose write is in progress, or has timed out.
    pending_keys: set[str] = field(default_factory=set)


class EntryHandlers:
    """Answers the calls of `EntryWriter` for the links that this node owns."""

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, delivery: DeliveryService
    ) -> None:
        self._store, self._data_plane = context.store, data_plane
        self._served, self._delivery = delivery.served, delivery
        self._journals = WeakKeyDictionary[object, _Journal]()
        self._staging_slots = asyncio.Semaphore(_STAGING_WRITE_COUNT)
        self._served.commit_boundaries = self._commit_boundaries
        calls.STAGE.register_handler(context.transport, self._stage_parts)
        calls.COMMIT.register_handler(context.transport, self._answer_commit)
        calls.LOADS.register_handler(context.transport, self._list_loads)
        calls.VERSIONS.register_handler(context.transport, self._list_versions)

    def _get_journal(self, served: ServedLink) -> _Journal:
        return self._journals.setdefault(served.entries, _Journal())

    async def _stage_parts(self, request: calls.StageRequest) -> None:
        served = self._served.get_link(request.link)
        _validate_runs(served, (run for part in request.parts for run in part.runs), ())
        if self._store.directory:
            require_free_space(self._store.directory, "the load", _RESERVED_BYTES)
        pending_keys = self._get_journal(served).pending_keys
        async with self._staging_slots:
            if not pending_keys.isdisjoint(keys := {part.key for part in request.parts}):
                # Writes commit in order, so this waits for the earlier attempt without a copy.
                await self._write_records(served.owned, [])
            stored = served.owned.view.stored.chunks
            if parts := [part for part in request.parts if part.key not in stored]:
                pending_keys |= keys
                await self._write_records(served.owned, [part.build_chunk() for part in parts])
            pending_keys -= keys

    async def _list_loads(self, request: calls.ListRequest) -> list[tuple[int, LoadInfo]]:
        index = await (await self._served.confirm_link(request.link)).entries.get_index()
        return await self._delivery.query_workers.run_function(
            index.describe_loads, set(request.sensor_ids), request.limit
        )

    async def _list_versions(self, request: calls.ListRequest) -> list[EntryVersion]:
        served, sensor_id = await self._served.confirm_link(request.link), request.sensor_ids[0]
        addresses = [each.address for each in served.source.sensors if each.sensor_id == sensor_id]
        await self._served.confirm_boundaries(served, addresses)
        reader = await served.entries.create_reader()
        ranges = [served.source.get_series(each).get_entry_range() for each in addresses]
        versions = await self._delivery.query_workers.run_function(
            reader.list_versions, sensor_id, request.start, request.end, request.limit
        )
        return [
            dataclasses.replace(each, state="hidden")
            if each.state == "current" and not any(lo <= each.second < hi for lo, hi in ranges)
            else each
            for each in versions
        ]

    async def _commit_boundaries(self, served: ServedLink) -> None:
        journal = self._get_journal(served)
        async with journal.lock:
            await self._confirm_journal(served, journal)
            index, addresses = await served.entries.get_index(), range(len(served.source.sensors))
            if boundaries := served.list_moved_boundaries(index, addresses):
                author = Author("rokstad", int(time.time()), _OVERLAP_REASON)
                load = Load(secrets.token_hex(8), "overlap", author, "", secrets.randbits(63))
                commit = Commit(load, boundaries=boundaries)
                await self._write_commit(served, journal, commit, index.revision)

    async def _answer_commit(self, request: calls.CommitRequest) -> calls.CommitReply:
        served = self._served.get_link(request.link)
        journal = self._get_journal(served)
        async with journal.lock:
            await self._confirm_journal(served, journal)
            stored = await served.entries.create_reader()
            if earlier := stored.index.find_request(request.load.request_id):
                result = LoadResult(earlier.load.load_id, *earlier.counts, is_stored=True)
                result.skipped_count = earlier.count_skipped_rows()
                return calls.CommitReply(result)
            if request.load.kind == "withdrawal":
                commit, reply = await self._plan_withdrawal(served, request, stored)
            else:
                commit, reply = await self._plan_write(served, request, stored)
            if commit and not request.is_dry_run:
                result = reply.result
                counts = result.new_count, result.unchanged_count, result.conflict_count
                commit = replace(commit, counts=(result.row_count, *counts))
                await self._write_commit(served, journal, commit, stored.revision)
                result.is_stored = True
            return reply

    async def _write_commit(
        self, served: ServedLink, journal: _Journal, commit: Commit, revision: int
    ) -> None:
        epoch_number = served.owned.epoch.number
        _append_commit(journal, replace(commit, epoch_number=epoch_number, revision=revision + 1))
        await self._confirm_journal(served, journal)
        if served.entries.revision <= revision:
            raise UnavailableError(f"link {served.owned.link!r} does not show its new commit")

    async def _confirm_journal(self, served: ServedLink, journal: _Journal) -> None:
        """Return once the link's index has every commit, and the local store has its parts."""
        if journal.unconfirmed:
            await self._write_records(served.owned, journal.unconfirmed)
        if await self._served.confirm_link(served.owned.link) is not served:
            raise UnavailableError(f"link {served.owned.link!r} has begun another epoch")
        if journal.unconfirmed:
            journal.unconfirmed = []
            self._served.publish_entries(served)

    async def _write_records(self, owned: OwnedLink, records: list[Record]) -> None:
        require_ownership(self._data_plane, owned)
        await self._data_plane.write_records(owned.link, records)

    async def _plan_write(
        self, served: ServedLink, request: calls.CommitRequest, stored: EntryReader
    ) -> tuple[Commit | None, calls.CommitReply]:
        link, load = request.link, request.load
        for key in request.keys:
            if not key.startswith(ENTRY_PART_PREFIX) or key not in served.owned.view.stored.chunks:
                raise InvalidInputError(f"link {link!r} has no staged part {key[:60]!r}")
        is_staged = bool(request.keys)
        workers = self._delivery.large_query_workers if is_staged else self._delivery.query_workers

        def read_runs() -> Steps[dict[str, list[Run]]]:
            parts = {part.key: part.runs for part in request.parts}
            for key in request.keys:
                parts[key] = decode_part(self._store.read_part(link, key)).runs
                yield
            return parts

        def compare_entries(skipped_runs: list[Run] | None) -> Steps[LoadResult]:
            parts = {part.key: part for part in request.parts}
            written = EntryReader(self._store, link, EntryIndex([commit]), parts=parts)
            sensor_ids = dict.fromkeys(run.sensor_id for run in commit.list_runs())
            return (
                yield from compare_load(load.load_id, sensor_ids, written, stored, skipped_runs)
            )

        commit = Commit(load, await workers.run_steps(read_runs(), lambda: None))
        _validate_runs(served, commit.list_runs(), request.dams)
        # A dry run of unstaged parts can have only some of the load's rows.
        for index in stored.index.find_load(load.load_id)[-1:] if is_staged else ():
            # Later loads cannot have changed its rows.
            if all(each.load.kind == "load" for each in stored.index.commits[index + 1 :]):
                earlier = stored.index.commits[index]
                result = LoadResult(load.load_id, earlier.counts[0], 0, earlier.counts[0])
                result.skipped_count = earlier.count_skipped_rows()
                return None, calls.CommitReply(result)
        skipped_runs: list[Run] = []
        steps = compare_entries(skipped_runs if load.kind == "load" else None)
        result = await workers.run_steps(steps, lambda: None)
        if result.skipped_count == result.row_count:
            # A write of nothing but such values is meant to enter them again.
            skipped_runs, result = [], await workers.run_steps(compare_entries(None), lambda: None)
        is_needed, is_refused = result.unchanged_count < result.row_count, False
        if load.kind == "load" and stored.index.find_load(load.load_id):
            # A repeated load undoes no correction or withdrawal, unless none of it remains.
            is_needed = result.new_count > 0 and not result.conflict_count
        elif load.kind == "load":
            is_refused = result.conflict_count > 0
        if not is_staged:
            commit = Commit(load, inline=request.parts[0])
        commit = replace(commit, skipped_runs=skipped_runs)
        return commit if is_needed and not is_refused else None, calls.CommitReply(
            result, is_refused
        )

    async def _plan_withdrawal(
        self, served: ServedLink, request: calls.CommitRequest, stored: EntryReader
    ) -> tuple[Commit | None, calls.CommitReply]:
        index, run, load_id = stored.index, request.withdrawn_run, request.withdrawn_load_id
        reply = calls.CommitReply(LoadResult(request.load.load_id))
        if run:

            def count_entries(run: Run) -> Steps[int]:
                row_count = 0
                for entries in stored.iterate_entries(run.sensor_id, run.start, run.end):
                    row_count += entries.seconds.size
                    yield
                return row_count

            row_count = await self._delivery.query_workers.run_steps(
                count_entries(run), lambda: None
            )
            run = replace(run, row_count=row_count)
            runs = [run]
        else:
            commits = [
                index.commits[i] for i in index.find_load(load_id or "", includes_withdrawn=True)
            ]
            if any(commit.load.kind == "withdrawal" for commit in commits):
                raise InvalidInputError(f"{load_id!r} is a withdrawal; load its entries again")
            if any(commit.load.kind == "overlap" for commit in commits):
                raise InvalidInputError(f"{load_id!r} is an overlap, which has no entries")
            reply.is_known = bool(commits)
            indices = index.find_load(load_id or "")
            runs = await self._delivery.query_workers.run_function(
                lambda: [each for i in indices for each in index.list_changed_runs(i)]
            )
        written_ids = {each.sensor_id for each in runs}
        if request.dams and any(
            each.sensor_id in written_ids and each.dam not in request.dams
            for each in served.source.sensors
        ):
            raise InvalidInputError("the load has entries of a dam that the token lacks")
        reply.result.row_count = sum(each.row_count for each in runs)
        commit = Commit(request.load, withdrawn_load_id=load_id, withdrawn_run=run)
        return commit if reply.result.row_count else None, reply


def _append_commit(journal: _Journal, commit: Commit) -> None:
    page = journal.page if journal.page.byte_count < _FULL_PAGE_BYTES else _Page()
    chunk = encode_page(page.key, page.recorded_at, [*page.commits, commit])
    if len(chunk.payload) > _MAX_PAGE_BYTES:
        raise InvalidInputError(
            f"the load has {len(commit.list_runs()):,} runs on one link, whose list exceeds "
            f"{_MAX_PAGE_BYTES} bytes; sort its rows by sensor, or split it"
        )
    page.commits.append(commit)
    page.byte_count, journal.page = len(chunk.payload), page
    journal.unconfirmed = [chunk, HAS_ENTRIES_RECORD]


def _validate_runs(served: ServedLink, runs: Iterable[Run], dams: Collection[str]) -> None:
    """Raise `InvalidInputError` unless entries can supply the seconds of `runs`."""
    ends: dict[str, int] = defaultdict(lambda: MIN_SECOND)
    for run in runs:
        ends[run.sensor_id] = max(ends[run.sensor_id], run.end)
    chains = defaultdict(list)
    for sensor in served.source.sensors:
        if sensor.sensor_id in ends:
            chains[sensor.sensor_id].append(sensor)
    for sensor_id, end in ends.items():
        if not (chain := chains[sensor_id]):
            raise UnavailableError(f"its owner's inventory has no sensor {sensor_id!r} yet")
        if dams and any(sensor.dam not in dams for sensor in chain):
            raise InvalidInputError("the load has entries of a dam that the token lacks")
        ranges = {each: served.source.get_series(each.address).get_entry_range() for each in chain}
        sensor = max(chain, key=lambda each: ranges[each][1])
        if end > (limit := ranges[sensor][1]):
            cause = "its radio supplies it" if has_radio(sensor) else "it is retired or has a radio"
            cause = "a formula computes it" if sensor.formulas else cause
            raise InvalidInputError(
                f"sensor {sensor_id!r} takes no entry at {format_time(end - 1)}, because {cause}"
                + (f" from {format_time(limit)} on" if limit > MIN_SECOND else "")
            )
