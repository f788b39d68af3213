"""Copies what a replica lacks from its peers. Nothing is ever removed.

A merge from a peer compares their summaries page by page. For each page it syncs the peer's epoch
and metadata, and then copies the missing part of each period that differs, in bounded batches.
A link has at most one request to each peer, and one batch in progress.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from rokstad.protocol.records import ChunkHeader, LinkSummary, LostRange, Record
from rokstad.replication import messages
from rokstad.replication.comparison import SummaryPage, build_query
from rokstad.replication.coverage import find_missing_metadata
from rokstad.replication.promise import Promise
from rokstad.replication.request_window import RepairRequest
from rokstad.replication.runtime import LinkContext
from rokstad.replication.transfers import TransferScheduler, plan_batch
from rokstad.storage.coverage import MAX_SECOND
from rokstad.storage.packed_summary import PackedSummary, Period
from rokstad.storage.range_table import RangeTable

# A repair of at most this size, as after a failover, does not queue behind bulk transfers.
_SMALL_REPAIR_READINGS = 20_000
# For the limit of the transfers, a chunk counts as this many readings.
_CHUNK_READINGS = 1000


class MissingRecords(NamedTuple):
    """The part of a period that a summary lacks."""

    covered: RangeTable
    lost: RangeTable
    chunks: list[ChunkHeader]


def find_missing_records(summary: PackedSummary, period: Period) -> MissingRecords | None:
    """Return the unexpired part of `period` that `summary` lacks, if there is any."""
    own, horizon = summary.get_period(period.start), summary.horizon
    if own.digest == period.digest:
        return None
    missing = MissingRecords(
        period.decode_covered().subtract_table(own.decode_covered()).clip_seconds(horizon),
        period.decode_lost().subtract_table(own.decode_lost()).clip_seconds(horizon),
        summary.find_missing_chunks(each for each in period.chunks if each not in own.chunks),
    )
    is_empty = not (missing.covered.range_count or missing.lost.range_count or missing.chunks)
    return None if is_empty else missing


def find_page_metadata(summary: PackedSummary, page: SummaryPage) -> list[Record]:
    """Return the states, rates, series starts and newest readings that `page` adds to `summary`."""
    if page.tables is None or page.tables.digest == summary.tables.digest:
        own, other = LinkSummary(states=dict(summary.states)), LinkSummary()
    else:
        own, other = summary.unpack_metadata(), page.tables.decode_summary()
    other.states = {key: record for key, record in page.states.items() if record}
    return find_missing_metadata(own, other)


@dataclass(eq=False)
class Merge:
    """A merge from `peer` whose first page has arrived."""

    peer: str
    # Whether the peer had recovered at every page.
    is_recovered: bool = True
    # Whether the peer is a former member that may hold records which this replica lacks.
    is_handover: bool = False
    # The current page, once its metadata is synced, and its periods that remain, oldest first.
    page: SummaryPage | None = None
    periods: list[Period] = field(default_factory=list)
    is_complete: bool = False


@dataclass(eq=False)
class _Batch:
    merge: Merge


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
        self.merges: dict[str, Merge] = {}
        self.has_handover = False
        self.missing_readings = 0

    def is_busy(self, peer: str) -> bool:
        """Return whether a merge from `peer` is in progress, or a request to it has no reply."""
        return peer in self.merges or peer in self._requests

    def start_merge(self, peer: str) -> None:
        """Begin a merge from `peer`, which must not be busy."""
        self._request_page(Merge(peer), MAX_SECOND)

    def close(self) -> None:
        """Discard all work in progress."""
        for request in self._requests.values():
            self._window.cancel_request(request)
        self._requests, self.merges = {}, {}
        self._end_batch()

    def advance_time(self) -> None:
        for peer, merge in list(self.merges.items()):
            if peer in self._requests and self._window.is_unresponsive(peer):
                self._abort_merge(merge)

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

        merge.page = None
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
                merge.page, merge.periods = page, page.periods[::-1]
                self._continue_merges()

        self._promise.sync_records(records, copy_periods)

    def _continue_merges(self) -> None:
        merges = [merge for merge in self.merges.values() if merge.page]
        self._context.runtime.rng.shuffle(merges)
        for merge in merges:
            # A callback of an earlier iteration can have continued or ended this merge.
            if not (merge.page and self._is_current(merge)) or (self._batch and merge.periods):
                continue
            local = self._context.get_local_summary()
            while merge.periods and not (missing := find_missing_records(local, merge.periods[-1])):
                merge.periods.pop()
            if merge.periods and missing:
                other_count = merge.page.reading_count - local.count_readings()
                self.missing_readings = max(missing.covered.count_seconds(), other_count)
                self._start_batch(merge, missing)
            elif merge.page.next_end is not None:
                self._request_page(merge, merge.page.next_end)
            else:
                merge.is_complete = True
                self._end_merge(merge, merge)

    def _start_batch(self, merge: Merge, missing: MissingRecords) -> None:
        batch = self._batch = _Batch(merge)
        if missing.lost.range_count:
            records = [LostRange(*each) for each in missing.lost.list_ranges()]
            self._promise.sync_records(records, partial(self._finish_batch, batch))
            return
        ranges = plan_batch(missing.covered)
        keys = tuple(header.key for header in missing.chunks[: messages.MAX_REQUEST_CHUNKS])
        request_blocks = partial(
            self._submit_request,
            merge,
            partial(messages.BlockRequest, ranges=ranges, is_history=False, chunk_keys=keys),
            partial(self._receive_blocks, batch),
        )
        reading_count = self.missing_readings + _CHUNK_READINGS * len(missing.chunks)
        if reading_count <= _SMALL_REPAIR_READINGS:
            request_blocks()
        else:
            self._transfers.acquire_slot(self._context.link, reading_count, request_blocks)

    def _receive_blocks(self, batch: _Batch, reply: messages.RepairReply | None) -> None:
        """Store the blocks, even if the merge was given up, so that a slow peer still helps."""
        if isinstance(reply, messages.BlockReply) and (reply.blocks or reply.chunks):
            self._context.runtime.counters["repaired_blocks"] += len(reply.blocks)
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
        self._batch = None
        self._transfers.release_slot(self._context.link)

    def _abort_merge(self, merge: Merge) -> None:
        if self._is_current(merge):
            if self._batch and self._batch.merge is merge:
                self._end_batch()
            self._end_merge(merge, merge)
            self._continue_merges()

    def _end_merge(self, merge: Merge, result: Merge | messages.LinkAbsent | None) -> None:
        self.merges.pop(merge.peer, None)
        if not self.merges:
            self.missing_readings = 0
        if merge.is_handover:
            self.has_handover = any(each.is_handover for each in self.merges.values())
            self._on_handover()
        self._on_end(merge.peer, result)
