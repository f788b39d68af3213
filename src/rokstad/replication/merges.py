"""Copies what a replica lacks from its peers. Nothing is ever removed.

A merge from a peer compares their summaries page by page. For each page it syncs the peer's epoch
and metadata, and then copies the missing part of each period that differs: what the peer has sealed
as files, and the remainder in bounded batches of blocks. The merges of a link copy the files of
different periods at once. They have one batch in progress, and one other request to each peer.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from rokstad.protocol.records import Record
from rokstad.replication import messages
from rokstad.replication.comparison import build_query
from rokstad.replication.disk import FileOperation
from rokstad.replication.missing import MissingRecords, find_missing_records, find_page_metadata
from rokstad.replication.promise import Promise
from rokstad.replication.request_window import RepairRequest
from rokstad.replication.runtime import LinkContext
from rokstad.replication.segment_copy import CopyResult, SegmentCopy
from rokstad.replication.timers import BATCH_DELAY_SECONDS
from rokstad.replication.transfers import CopyRequest, TransferScheduler, plan_batch
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND
from rokstad.storage.packed_summary import PERIOD_SECONDS, PackedSummary, Period
from rokstad.storage.range_table import encode_table
from rokstad.storage.store import Store

# A repair of at most this size, as after a failover, does not queue behind bulk transfers.
_SMALL_REPAIR_READINGS = 20_000
# For the limit of the transfers, a chunk counts as this many readings.
_CHUNK_READINGS = 1000
# A merge looks past this many periods that wait for batches, for one whose files it can copy.
_LOOKAHEAD_PERIOD_COUNT = 8
# A peer can sync a routine write this long before the owner's frame arrives here.
_WRITE_DELAY_SECONDS = 2 * BATCH_DELAY_SECONDS


@dataclass(eq=False)
class _PendingPeriod:
    """A period of a peer that differed from the local one."""

    period: Period
    # The peer has no segment to offer from this second on.
    sealed_end: int
    # The local period for which the other fields were computed.
    local_digest: int | None = None
    is_stored: bool = False
    needs_files: bool = False

    def compare_with(self, local: PackedSummary) -> None:
        """Update the fields. The unsealed blocks are the newest, so they precede the files."""
        if (digest := local.get_period(self.period.start).digest) != self.local_digest:
            missing = find_missing_records(local, self.period)
            self.local_digest, self.is_stored = digest, missing is None
            self.needs_files = (
                missing is not None
                and missing.covered.count_seconds() > _SMALL_REPAIR_READINGS
                and int(missing.covered.ends.max()) <= self.sealed_end
            )


@dataclass(eq=False)
class Merge:
    """A merge from `peer` whose first page has arrived."""

    peer: str
    # Whether the peer had recovered at every page.
    is_recovered: bool = True
    # Whether the peer is a former member that may hold records which this replica lacks.
    is_handover: bool = False
    # Whether it is only a periodic check, which need not hurry.
    is_periodic: bool = False
    # The periods of the pages so far that remain, newest first.
    periods: list[_PendingPeriod] = field(default_factory=list)
    # The `end` of the next query, and the number of the peer's readings.
    next_end: int | None = MAX_SECOND
    reading_count: int = 0
    # Whether a page has been requested, and its metadata is not yet synced.
    awaits_page: bool = False
    # The time at which the merge calls the function, to process a page that it has received.
    delayed_page: tuple[float, Callable[[], None]] | None = None
    is_complete: bool = False


@dataclass(eq=False)
class _Batch:
    merge: Merge
    period_start: int


class Merger:
    """The merges of one replica, until `close`."""

    def __init__(
        self,
        context: LinkContext,
        promise: Promise,
        transfers: TransferScheduler,
        *,
        is_recovering: Callable[[], bool],
        on_handover: Callable[[], None],
        on_end: Callable[[str, Merge | messages.LinkAbsent | None], None],
    ) -> None:
        """`on_handover` runs when a copy from a former member begins, and when it ends.

        `on_end` takes a peer, and its merge, its report of absence, or None if it has not answered.
        """
        self._context, self._promise, self._transfers = context, promise, transfers
        self._is_recovering, self._on_handover, self._on_end = is_recovering, on_handover, on_end
        self._window = context.runtime.repair_requests
        self._incarnation = context.runtime.rng.getrandbits(63)
        self._requests: dict[str, RepairRequest] = {}
        self._batch: _Batch | None = None
        # By the start of their period.
        self._copies: dict[int, SegmentCopy] = {}
        self._batch_reading_count = 0
        self.merges: dict[str, Merge] = {}
        self.has_handover = False

    @property
    def is_active(self) -> bool:
        return bool(self.merges or self._copies)

    def count_missing_readings(self) -> int:
        """Return a lower bound of the readings that the merges in progress have yet to copy."""
        if not self.merges:
            return 0
        peer_count = max(merge.reading_count for merge in self.merges.values())
        local_count = self._context.get_local_summary().count_readings()
        return max(self._batch_reading_count, peer_count - local_count)

    def find_incomplete_end(self) -> int:
        """Return the end of the newest period whose files have yet to be copied."""
        periods = (each for merge in self.merges.values() for each in merge.periods)
        starts = [*self._copies, *(each.period.start for each in periods if each.needs_files)]
        return max(starts) + PERIOD_SECONDS if starts else MIN_SECOND

    def is_busy(self, peer: str) -> bool:
        """Return whether a merge from `peer` is in progress, or a request to it has no reply."""
        return peer in self.merges or peer in self._requests

    def start_merge(self, peer: str, *, is_periodic: bool = False) -> None:
        """Begin a merge from `peer`, which must not be busy."""
        self._request_page(Merge(peer, is_periodic=is_periodic), MAX_SECOND)

    def close(self) -> None:
        """Discard all work in progress."""
        for request in self._requests.values():
            self._window.cancel_request(request)
        for merge in self.merges.values():
            self._transfers.cancel_copy_request(merge)
        for copy in self._copies.values():
            copy.close()
        self._requests, self.merges, self._copies = {}, {}, {}
        self._end_batch()

    def advance_time(self) -> None:
        for copy in list(self._copies.values()):
            copy.advance_time()
        for peer, merge in list(self.merges.items()):
            needs_peer = peer in self._requests or any(each.needs_files for each in merge.periods)
            if needs_peer and self._window.is_unresponsive(peer):
                self._abort_merge(merge)
            elif merge.delayed_page and merge.delayed_page[0] <= self._context.runtime.clock.now:
                (_, process_page), merge.delayed_page = merge.delayed_page, None
                process_page()

    def _is_current(self, merge: Merge) -> bool:
        return self.merges.get(merge.peer) is merge

    def _submit_request(
        self,
        merge: Merge,
        build_message: Callable[[int], messages.NodeMessage],
        on_reply: Callable[[messages.RepairReply | None], None],
    ) -> None:
        def send_message(request_id: int) -> None:
            self._context.send_message(merge.peer, build_message(request_id))

        def finish_request(reply: messages.RepairReply | None) -> None:
            del self._requests[merge.peer]
            on_reply(reply)

        request = RepairRequest(merge.peer, send_message, finish_request)
        self._requests[merge.peer] = request
        self._window.submit_request(request, is_continuation=self._is_current(merge))

    def _request_page(self, merge: Merge, end: int) -> None:
        def build_request(request_id: int) -> messages.SummaryRequest:
            query = build_query(self._context.get_local_summary(), end)
            incarnation = self._incarnation if self._is_recovering() else None
            return messages.SummaryRequest(request_id, incarnation, query)

        merge.awaits_page = True
        self._submit_request(merge, build_request, partial(self._receive_page, merge, end))

    def _receive_page(self, merge: Merge, end: int, reply: messages.RepairReply | None) -> None:
        if end != MAX_SECOND and not self._is_current(merge):
            return
        if not isinstance(reply, messages.SummaryReply):
            self._end_merge(merge, reply if isinstance(reply, messages.LinkAbsent) else None)
            return
        self.merges[merge.peer] = merge
        merge.is_recovered &= reply.is_recovered
        self._promise.merge_epoch(reply.promised)
        page, local = reply.page, self._context.get_local_summary()
        records = find_page_metadata(local, page)
        if not (merge.is_handover or merge.peer in self._context.replica_set.nodes) and (
            records
            or page.next_end is not None
            or any(find_missing_records(local, period) for period in page.periods)
        ):
            merge.is_handover = self.has_handover = True
            self._on_handover()

        def copy_periods(is_written: bool) -> None:
            if not is_written:
                self._abort_merge(merge)
            elif self._is_current(merge):
                merge.awaits_page, merge.next_end = False, page.next_end
                merge.periods += [_PendingPeriod(each, reply.sealed_end) for each in page.periods]
                self._continue_merges()

        merge.reading_count = page.reading_count
        # This write also waits for the local ones that have already arrived.
        sync_page = partial(self._promise.sync_records, records, copy_periods)
        if merge.is_periodic and end == MAX_SECOND and page.periods:
            merge.delayed_page = self._context.runtime.clock.now + _WRITE_DELAY_SECONDS, sync_page
        else:
            sync_page()

    def _continue_merges(self) -> None:
        merges = list(self.merges.values())
        self._context.runtime.rng.shuffle(merges)
        for merge in merges:
            # A callback of an earlier iteration can have ended this merge.
            if self._is_current(merge):
                self._continue_merge(merge)
        self._transfers.start_copies()

    def _continue_merge(self, merge: Merge) -> None:
        blocks, files = self._find_next_periods(merge)
        if files:
            members = self._context.replica_set.nodes
            copy_count = sum(m.is_recovered and m.peer in members for m in self.merges.values())
            priority = copy_count, -files.period.start
            request = CopyRequest(merge.peer, priority, partial(self._start_copy, merge))
            self._transfers.queue_copy(merge, request)
        else:
            self._transfers.cancel_copy_request(merge)
        if merge.awaits_page or (self._batch and self._batch.merge is merge):
            return
        if blocks and not self._batch:
            self._start_batch(merge, blocks)
        elif not (blocks or files) and merge.next_end is not None:
            self._request_page(merge, merge.next_end)
        elif not merge.periods:
            merge.is_complete = True
            self._end_merge(merge, merge)

    def _find_next_periods(
        self, merge: Merge
    ) -> tuple[_PendingPeriod | None, _PendingPeriod | None]:
        """Return the newest period that needs a batch, and that needs files. Drop stored ones."""
        waiting: list[_PendingPeriod] = []
        local = self._context.get_local_summary() if merge.periods else None
        for pending in list(merge.periods):
            if local is None or len(waiting) >= _LOOKAHEAD_PERIOD_COUNT:
                break
            if pending.period.start in self._copies:
                continue
            # Without files, the comparison can wait for the end of the batch in progress.
            if not (self._batch and pending.sealed_end <= pending.period.start):
                pending.compare_with(local)
            if pending.is_stored:
                merge.periods.remove(pending)
            elif pending.needs_files:
                return next(iter(waiting), None), pending
            else:
                waiting.append(pending)
        return next(iter(waiting), None), None

    def _start_copy(self, merge: Merge) -> None:
        def finish_copy(result: CopyResult) -> None:
            del self._copies[start]
            if result == "no_segments":
                pending.sealed_end, pending.local_digest, pending.needs_files = start, None, False
            elif result == "failed":
                self._abort_merge(merge)
            self._continue_merges()

        if (files := self._find_next_periods(merge)[1]) is not None:
            pending, start = files, files.period.start
            copy = SegmentCopy(
                self._context, self._promise, self._transfers, merge.peer, finish_copy
            )
            self._copies[start] = copy
            copy.request_offers(start, start + PERIOD_SECONDS)
        self._continue_merges()

    def _start_batch(self, merge: Merge, pending: _PendingPeriod) -> None:
        batch = self._batch = _Batch(merge, pending.period.start)
        missing = find_missing_records(self._context.get_local_summary(), pending.period)
        if missing is None:
            # The horizon has passed it.
            merge.periods.remove(pending)
            self._finish_batch(batch, True)
        elif missing.lost.range_count:
            self._write_lost_ranges(batch, missing)
        else:
            self._request_blocks(batch, missing, pending.sealed_end)

    def _write_lost_ranges(self, batch: _Batch, missing: MissingRecords) -> None:
        link, start = self._context.link, batch.period_start

        def write_ranges(store: Store) -> bool:
            store.write_lost_period(link, start, encode_table(missing.lost, start))
            return True

        def submit_ranges(is_written: bool) -> None:
            if is_written and batch is self._batch:
                write = FileOperation(link, write_ranges, finish_write, is_write=True)
                self._context.runtime.disk.submit_file_write(write)
            else:
                self._finish_batch(batch, False)

        def finish_write(is_written: bool | None) -> None:
            self._finish_batch(batch, bool(is_written))

        self._promise.sync_identities(submit_ranges)

    def _request_blocks(self, batch: _Batch, missing: MissingRecords, sealed_end: int) -> None:
        self._batch_reading_count = missing.covered.count_seconds()
        covered = missing.covered
        if self._batch_reading_count > _SMALL_REPAIR_READINGS:
            unsealed = covered.clip_seconds(sealed_end)
            covered = unsealed if unsealed.range_count else covered
        keys = tuple(header.key for header in missing.chunks[: messages.MAX_REQUEST_CHUNKS])
        build_request = partial(
            messages.BlockRequest, ranges=plan_batch(covered), is_history=False, chunk_keys=keys
        )
        request_blocks = partial(
            self._submit_request, batch.merge, build_request, partial(self._receive_blocks, batch)
        )
        reading_count = self.count_missing_readings() + _CHUNK_READINGS * len(missing.chunks)
        if reading_count <= _SMALL_REPAIR_READINGS:
            request_blocks()
        else:
            self._transfers.acquire_slot(self._context.link, reading_count, request_blocks)

    def _receive_blocks(self, batch: _Batch, reply: messages.RepairReply | None) -> None:
        """Store the blocks, even if the merge was given up, so that a slow peer still helps."""
        if isinstance(reply, messages.BlockReply) and (reply.blocks or reply.chunks):
            runtime = self._context.runtime
            runtime.counters["repaired_blocks"] += len(reply.blocks)
            reading_count = sum(block.end - block.start for block in reply.blocks)
            self._transfers.rate.add_readings(reading_count, runtime.clock.now)
            records: list[Record] = [*reply.blocks, *reply.chunks]
            self._promise.sync_records(records, partial(self._finish_batch, batch))
        else:
            # The peer may have lost the blocks, so only a new comparison can continue.
            self._finish_batch(batch, False)

    def _finish_batch(self, batch: _Batch, is_successful: bool) -> None:
        if batch is not self._batch:
            return
        if is_successful:
            self._end_batch()
            self._continue_merges()
        else:
            self._abort_merge(batch.merge)

    def _end_batch(self) -> None:
        self._batch, self._batch_reading_count = None, 0
        self._transfers.release_slot(self._context.link)

    def _abort_merge(self, merge: Merge) -> None:
        if self._is_current(merge):
            if self._batch and self._batch.merge is merge:
                self._end_batch()
            self._end_merge(merge, merge)
            self._continue_merges()

    def _end_merge(self, merge: Merge, result: Merge | messages.LinkAbsent | None) -> None:
        self.merges.pop(merge.peer, None)
        self._transfers.cancel_copy_request(merge)
        if merge.is_handover:
            self.has_handover = any(each.is_handover for each in self.merges.values())
            self._on_handover()
        self._on_end(merge.peer, result)
