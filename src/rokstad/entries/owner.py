"""An owner's side of the write path: it stages parts, and commits loads one at a time."""

import asyncio
import dataclasses
import secrets
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from itertools import filterfalse
from weakref import WeakKeyDictionary

import msgspec
import structlog
from msgspec.structs import replace

from rokstad.configuration.register import Author
from rokstad.configuration.versions import PART_DELETION_VERSION
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.owned import ServedLink
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.entries import calls
from rokstad.entries.comparison import compare_load
from rokstad.entries.journal import Journal
from rokstad.entries.permissions import ForeignRanges
from rokstad.entries.trimming import trim_parts
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.ownership.link_tasks import require_ownership
from rokstad.protocol.inventory import has_radio
from rokstad.protocol.records import ENTRY_PART_PREFIX, UNNAMED_PARTS_KEY, Record
from rokstad.protocol.seconds import MIN_SECOND, format_time
from rokstad.series import part_deletion
from rokstad.series.entries import EntryVersion, LoadInfo, LoadResult
from rokstad.series.entry_commits import Commit, Load
from rokstad.series.entry_index import EntryIndex
from rokstad.series.entry_reader import EntryReader
from rokstad.series.part_deletion import Candidates
from rokstad.steps import Steps
from rokstad.storage.entry_parts import Part, Run, decode_part
from rokstad.storage.files import require_free_space

# A part becomes a candidate for deletion within this time.
SWEEP_INTERVAL_SECONDS = 3600.0
# The number of a node's writes of parts that are in progress at once.
_STAGING_WRITE_COUNT = 2
# A load leaves this much of the disk to the live readings: about a day of them.
_RESERVED_BYTES = 1 << 30
_OVERLAP_REASON = "the device's first sample has moved, and its readings hide the entries after it"

_logger = structlog.get_logger()


class EntryHandlers:
    """Answers the calls of `EntryWriter` for the links that this node owns."""

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, delivery: DeliveryService
    ) -> None:
        self._context, self._store, self._data_plane = context, context.store, data_plane
        self._served, self._delivery = delivery.served, delivery
        self._journals = WeakKeyDictionary[object, Journal]()
        self._staging_slots = asyncio.Semaphore(_STAGING_WRITE_COUNT)
        self._served.commit_boundaries = self._commit_boundaries
        calls.STAGE.register_handler(context.transport, self._stage_parts)
        calls.COMMIT.register_handler(context.transport, self._answer_commit)
        calls.LOADS.register_handler(context.transport, self._list_loads)
        calls.VERSIONS.register_handler(context.transport, self._list_versions)

    async def run(self) -> None:
        """Delete the parts of refused and abandoned loads, until cancelled."""
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            for link in list(self._served.links):
                with suppress(UnavailableError):
                    await self.sweep_parts(link)

    async def sweep_parts(self, link: str) -> None:
        """Write the tombstones that are due, and the next candidates; see `part_deletion`."""
        served, context = self._served.get_link(link), self._context
        stored, journal = served.owned.view.stored, self._get_journal(served)
        if (
            context.configuration.cluster_version < PART_DELETION_VERSION
            or not context.may_delete_data()
            or not any(key.startswith(ENTRY_PART_PREFIX) for key in stored.chunks)
        ):
            return
        async with journal.lock:
            await self._confirm_journal(served, journal)
            candidates, now = Candidates.from_summary(stored), int(time.time())
            if candidates.is_waiting(now) or not self._data_plane.has_reconciled_replicas(link):
                return
            headers = [each for each in stored.chunks.values() if not each.is_tombstone]
            unnamed = await self._delivery.large_query_workers.run_steps(
                part_deletion.find_unnamed_parts(self._store, link, headers), lambda: None
            )
            if due := list(filter(candidates.includes_part, unnamed)):
                tombstones: list[Record] = list(map(part_deletion.build_tombstone, due))
                await self._write_records(served.owned, tombstones)
                _logger.info("parts_deleted", link=link, part_count=len(due))
            # Each candidate is now named, renewed or deleted, so the record can be replaced.
            remaining = list(filterfalse(candidates.includes_part, unnamed))
            if remaining or candidates.ends:
                require_ownership(self._data_plane, served.owned)
                value = msgspec.msgpack.encode(Candidates.from_headers(remaining, now))
                await self._data_plane.write_state(link, UNNAMED_PARTS_KEY, value)

    def _get_journal(self, served: ServedLink) -> Journal:
        return self._journals.setdefault(served.entries, Journal())

    async def _stage_parts(self, request: calls.StageRequest) -> None:
        served = self._served.get_link(request.link)
        if not served.owned.has_read_quorum:
            # Its summary may lack a tombstone, which would outrank the first version of a part.
            served = await self._served.confirm_link(request.link)
        _validate_runs(served, (run for part in request.parts for run in part.runs))
        await self._store_parts(served, request.parts)

    async def _store_parts(self, served: ServedLink, parts: list[Part]) -> None:
        """Return once a majority has `parts`, in versions that no candidate's tombstone deletes."""
        if self._store.directory:
            require_free_space(self._store.directory, "the load", _RESERVED_BYTES)
        pending_keys = self._get_journal(served).pending_keys
        async with self._staging_slots:
            if not pending_keys.isdisjoint(keys := {part.key for part in parts}):
                # Writes commit in order, so this waits for the earlier attempt without a copy.
                await self._write_records(served.owned, [])
            stored, chunks = served.owned.view.stored, list[Record]()
            candidates = Candidates.from_summary(stored)
            for part in parts:
                if (header := stored.chunks.get(part.key)) is None:
                    chunks.append(part.build_chunk())
                elif header.is_tombstone or candidates.includes_part(header):
                    chunks.append(part_deletion.build_renewal(header, part.build_chunk()))
            if chunks:
                pending_keys |= keys
                await self._write_records(served.owned, chunks)
            pending_keys -= keys

    async def _list_loads(self, request: calls.ListRequest) -> list[tuple[int, LoadInfo]]:
        served = await self._served.confirm_link(request.link)
        reader = await served.entries.create_reader()
        foreign = ForeignRanges(served.source.sensors, request.dams)
        return await self._delivery.query_workers.run_function(
            reader.describe_loads, set(request.sensor_ids), foreign.permits_run, request.limit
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
                if commit.load.kind == "load" and result.unchanged_count:
                    commit = await self._trim_commit(served, commit, stored)
                await self._renew_candidates(served, commit)
                await self._write_commit(served, journal, commit, stored.revision)
                result.is_stored = True
            return reply

    async def _trim_commit(self, served: ServedLink, commit: Commit, stored: EntryReader) -> Commit:
        """Return the commit of a load without the rows that `stored` has, and stage its parts."""

        def read_part(key: str) -> Part:
            return commit.inline or self._read_part(served, key)

        keys, runs = iter([commit.inline.key] if commit.inline else commit.parts), {}
        workers = self._get_workers(is_staged=not commit.inline)
        while parts := await workers.run_steps(trim_parts(keys, read_part, stored), lambda: None):
            if commit.inline:
                return replace(commit, inline=parts[0])
            for part in parts:
                await self._store_parts(served, [part])
                runs[part.key] = part.runs
        return replace(commit, parts=runs)

    async def _renew_candidates(self, served: ServedLink, commit: Commit) -> None:
        """The caller has the journal's lock, so no part of `commit` becomes a candidate later."""
        stored = served.owned.view.stored
        candidates = Candidates.from_summary(stored)
        for header in map(stored.chunks.__getitem__, commit.parts):
            if header.is_tombstone or candidates.includes_part(header):
                workers = self._get_workers(is_staged=True)
                part = await workers.run_function(self._read_part, served, header.key)
                await self._store_parts(served, [part])

    def _read_part(self, served: ServedLink, key: str) -> Part:
        return decode_part(self._store.read_part(served.owned.link, key))

    def _get_workers(self, *, is_staged: bool) -> WorkerPool:
        return self._delivery.large_query_workers if is_staged else self._delivery.query_workers

    async def _write_commit(
        self, served: ServedLink, journal: Journal, commit: Commit, revision: int
    ) -> None:
        epoch_number = served.owned.epoch.number
        journal.append_commit(replace(commit, epoch_number=epoch_number, revision=revision + 1))
        await self._confirm_journal(served, journal)
        if served.entries.revision <= revision:
            raise UnavailableError(f"link {served.owned.link!r} does not show its new commit")

    async def _confirm_journal(self, served: ServedLink, journal: Journal) -> None:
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
            header = served.owned.view.stored.chunks.get(key)
            if not (key.startswith(ENTRY_PART_PREFIX) and header) or header.is_tombstone:
                raise InvalidInputError(
                    f"link {link!r} has no staged part {key[:60]!r}, or has deleted it because no "
                    "commit followed within a day; repeat the load"
                )
        workers = self._get_workers(is_staged=(is_staged := bool(request.keys)))

        def read_runs() -> Steps[dict[str, list[Run]]]:
            parts = {part.key: part.runs for part in request.parts}
            for key in request.keys:
                parts[key] = self._read_part(served, key).runs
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
        ForeignRanges(served.source.sensors, request.dams).require_runs(commit.list_runs())
        _validate_runs(served, commit.list_runs())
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
        ForeignRanges(served.source.sensors, request.dams).require_runs(runs)
        reply.result.row_count = sum(each.row_count for each in runs)
        commit = Commit(request.load, withdrawn_load_id=load_id, withdrawn_run=run)
        return commit if reply.result.row_count else None, reply


def _validate_runs(served: ServedLink, runs: Iterable[Run]) -> None:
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
        ranges = {each: served.source.get_series(each.address).get_entry_range() for each in chain}
        sensor = max(chain, key=lambda each: ranges[each][1])
        if end > (limit := ranges[sensor][1]):
            cause = "its radio supplies it" if has_radio(sensor) else "it is retired or has a radio"
            cause = "a formula computes it" if sensor.formulas else cause
            raise InvalidInputError(
                f"sensor {sensor_id!r} takes no entry at {format_time(end - 1)}, because {cause}"
                + (f" from {format_time(limit)} on" if limit > MIN_SECOND else "")
            )
