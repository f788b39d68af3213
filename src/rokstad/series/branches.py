"""Decides under which branch the records of a device are stored.

A stream joins a branch only if it descends from the branch's previous stream and none of its
seconds is stored there, so that a stored second never gets a second value. Any other stream begins
a branch. The decision must be on a majority before a record that depends on it is written.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import count, pairwise
from operator import attrgetter

from rokstad.protocol.ranges import find_gaps, subtract_ranges
from rokstad.protocol.records import Branch, LinkSummary, Record, Stream
from rokstad.protocol.streams import NO_PARENT, derive_branch_id, get_address
from rokstad.series.view import SeriesView
from rokstad.storage.coverage import MAX_SECOND, clip_ranges
from rokstad.storage.summary import get_horizon, merge_records

# A branch lists at least this many streams, so that a fork from a recent one names a known parent.
_MIN_LISTED_STREAMS = 2


class BranchRecorder:
    """Computes the `Branch` records of one owner. The caller writes them, and merges them."""

    def __init__(
        self,
        stored: LinkSummary | SeriesView,
        epoch_number: int = 0,
        list_pending_records: Callable[[], Iterable[Record]] = tuple,
    ) -> None:
        """`list_pending_records` returns those that are being written, and not yet in `stored`."""
        self._view = stored if isinstance(stored, SeriesView) else SeriesView((), stored)
        self._epoch_number, self._list_pending_records = epoch_number, list_pending_records
        # False while an absent replica may hold a first branch that the others lack.
        self.knows_first_branches = True
        # An edge collector may still upload the seconds from this one on, with their streams.
        self.drained_second = MAX_SECOND

    def record_streams(self, records: Iterable[Record]) -> list[Branch]:
        """Return the branch of each device whose streams, oldest first, are among `records`."""
        devices: list[list[Stream]] = []
        for record in records:
            if type(record) is Stream:
                if not devices or devices[-1][-1].stream_id != record.parent_id:
                    devices.append([])
                devices[-1].append(record)
        return self.place_devices([(streams, MAX_SECOND) for streams in devices])

    def place_devices(self, devices: Sequence[tuple[Sequence[Stream], int]]) -> list[Branch]:
        """Return a branch for each pair of consecutive streams and the end of their records.

        A branch that needs no change is returned as it is stored or being written.
        """
        pending, branches = LinkSummary(), []
        merge_records(pending, self._list_pending_records() if devices else ())
        known: dict[int, dict[int, Branch]] = defaultdict(dict)
        for table in (self._view.stored.branches, pending.branches) if devices else ():
            for key, each in table.items():
                known[get_address(key)][key] = each
        for streams, end in devices:
            own = known[streams[-1].address]
            branches.append(branch := self._place_device(streams, end, own.copy(), pending))
            own[branch.stream_id] = branch
        return branches

    def _place_device(
        self, streams: Sequence[Stream], end: int, known: dict[int, Branch], pending: LinkSummary
    ) -> Branch:
        view, address = self._view, streams[-1].address
        followed_id = view.get_followed_id(address)
        if followed_id not in known and (
            view.has_records(followed_id) or (self.knows_first_branches and not known)
        ):
            known[followed_id] = Branch(followed_id, (0, 0), ())
        branches = sorted(known.values(), key=lambda each: each.stream_id != followed_id)
        for branch in branches:
            may_skip = branch.stream_id == followed_id and not any(
                each.stream_id == streams[0].parent_id for b in branches for each in b.streams
            )
            joined = self._join_streams(branch, streams, pending, may_skip=may_skip)
            if joined is not None and end <= _find_end(joined, streams[-1]):
                return self._update_branch(branch, joined, streams[-1])
        keys = (derive_branch_id(streams[-1].stream_id, address, index) for index in count())
        key = next(each for each in keys if each not in known)
        joined = [*_list_ancestors(branches, streams[0]), *streams]
        return self._update_branch(Branch(key, (0, 0), ()), joined, streams[-1])

    def _join_streams(
        self, branch: Branch, streams: Sequence[Stream], pending: LinkSummary, *, may_skip: bool
    ) -> list[Stream] | None:
        """Return the streams of `branch` with `streams`, or None if those are another device's.

        With `may_skip`, they can descend from streams that no collector has reported yet.
        """
        joined, unknown = list(branch.streams), list[Stream]()
        for stream in reversed(streams):
            if any(each.stream_id == stream.stream_id for each in joined):
                continue
            parent_ids = [each.parent_id for each in joined]
            # An id commits to the parent's, so this is an ancestor.
            if stream.stream_id in parent_ids:
                joined.insert(parent_ids.index(stream.stream_id), stream)
            else:
                unknown.insert(0, stream)
        if not unknown:
            return joined
        first = unknown[0]
        index = bisect_right(joined, first.start, key=attrgetter("start"))
        end, previous_id = MAX_SECOND, joined[index - 1].stream_id if index else None
        if index < len(joined):
            end = joined[index].start
            if joined[index].parent_id in (NO_PARENT, previous_id) or unknown[-1].start > end:
                return None
        may_skip &= all(each.stream_id != first.parent_id for each in joined)
        if first.parent_id != previous_id and not (
            may_skip and self._may_follow(branch, first, index)
        ):
            return None
        for summary in (self._view.stored, pending):
            for coverage in (summary.covered, summary.lost):
                if clip_ranges(coverage.get(branch.stream_id, ()), first.start, end):
                    return None
        return [*joined[:index], *unknown, *joined[index:]]

    def _may_follow(self, branch: Branch, stream: Stream, index: int) -> bool:
        """Return whether `stream`, whose parent is not listed, can be at `index` of `branch`."""
        stored = self._view.stored
        if not branch.streams:
            # An upgraded flash names the id under which a release before 0.3.0 has bound it.
            rate = stored.rates.get(branch.address)
            return rate is None or rate.series_id in (0, stream.parent_id)
        first_second = stored.series_starts.get(branch.stream_id, stream.start)
        return stream.parent_id != NO_PARENT or (index == 0 and first_second >= stream.start)

    def _update_branch(self, branch: Branch, streams: list[Stream], newest: Stream) -> Branch:
        if tuple(streams) == branch.streams:
            return branch
        stored, key = self._view.stored, branch.stream_id
        first_second = max(streams[0].start, get_horizon(stored))
        gaps = find_gaps(stored.covered.get(key, ()), first_second, MAX_SECOND)
        gaps = subtract_ranges(gaps, stored.lost.get(key, ()))
        while (
            len(streams) > _MIN_LISTED_STREAMS
            and streams[0].stream_id != newest.stream_id
            and streams[1].start <= min(gaps[0][0], self.drained_second)
        ):
            del streams[0]
        if tuple(streams) == branch.streams:
            return branch
        number = max(self._epoch_number, branch.revision[0])
        return Branch(key, (number, branch.revision[1] + 1), tuple(streams))


def record_local_streams(
    summary: LinkSummary, records: Sequence[Record], pending: Iterable[Record] = ()
) -> list[Branch]:
    """Like `BranchRecorder.record_streams`, for a collector whose records are durable at once."""
    if Stream not in map(type, records):
        return []
    return BranchRecorder(summary, list_pending_records=lambda: pending).record_streams(records)


def _find_end(streams: Sequence[Stream], stream: Stream) -> int:
    """Return the second from which another of `streams` succeeds `stream`."""
    ends = (later.start for each, later in pairwise(streams) if each.stream_id == stream.stream_id)
    return next(ends, MAX_SECOND)


def _list_ancestors(branches: Iterable[Branch], stream: Stream) -> Sequence[Stream]:
    for branch in branches:
        for index, each in enumerate(branch.streams):
            if each.stream_id == stream.parent_id:
                return branch.streams[: index + 1]
    return ()
