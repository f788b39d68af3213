"""The state of a condition at both ends of each evaluated range.

A reading is *decisive* if it raises or clears a condition. One within the hysteresis, a missing
sample, one that arrived before the rule was set and one that has not arrived are not. The effect of
a late block therefore depends only on the nearest decisive readings before and after it.
"""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from operator import itemgetter

import msgspec

from rokstad.alarms.model import Sample, Trigger
from rokstad.protocol.ranges import Range


class Boundary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A range's first decisive reading, with a value only if it raises, and its final state."""

    first: Sample
    is_raised_at_end: bool


class RangeBoundaries(msgspec.Struct, array_like=True):
    """The boundaries of one sensor's evaluated ranges under one condition.

    `by_start` is keyed by the start of a range, and holds None if it has no decisive reading. It
    omits the usual range, which clears the condition with its first reading and at its end.
    """

    # Only version 1 of the checkpoint has a value here.
    unused_trigger: Trigger | None = None
    by_start: dict[int, Boundary | None] = {}

    def insert_range(
        self, ranges: Sequence[Range], start: int, end: int, boundary: Boundary | None
    ) -> tuple[Boundary | None, Boundary | None]:
        """Record the `boundary` of `[start, end)`, which has just been merged into `ranges`.

        Return the boundaries of the nearest decisive readings before and after it.
        """
        index = bisect_right(ranges, start, key=itemgetter(0)) - 1
        merged_start, merged_end = ranges[index]
        head = self._pop_boundary(merged_start) if merged_start < start else None
        tail = self._pop_boundary(end) if end < merged_end else None
        parts = [part for part in (head, boundary, tail) if part]
        merged = Boundary(parts[0].first, parts[-1].is_raised_at_end) if parts else None
        if merged != create_clear_boundary(merged_start):
            self.by_start[merged_start] = merged
        before = head or self.find_boundary(reversed(ranges[:index]))
        after = tail or self.find_boundary(ranges[index + 1 :])
        return before, after

    def revise_range(
        self, ranges: Sequence[Range], start: int, end: int, boundary: Boundary | None
    ) -> None:
        """Record the new `boundary` of `[start, end)`, if that ends one of `ranges`."""
        range_start, range_end = ranges[bisect_right(ranges, end - 1, key=itemgetter(0)) - 1]
        if range_end != end:
            return
        former = self._pop_boundary(range_start)
        if former and former.first.second < start:
            boundary = Boundary(former.first, (boundary or former).is_raised_at_end)
        elif start == end:
            boundary = None
        if boundary != create_clear_boundary(range_start):
            self.by_start[range_start] = boundary

    def is_redundant(self, ranges: Sequence[Range], index: int) -> bool:
        """Return whether the single reading `ranges[index]` only repeats the state before it."""
        if (boundary := self.find_boundary([ranges[index]])) is None:
            return True
        before = self.find_boundary(reversed(ranges[:index]))
        was_raised = bool(before and before.is_raised_at_end)
        if not boundary.is_raised_at_end:
            return not was_raised
        # The last decisive reading keeps backfill from clearing an active alarm.
        return was_raised and self.find_boundary(ranges[index + 1 :]) is not None

    def _pop_boundary(self, start: int) -> Boundary | None:
        return self.by_start.pop(start, create_clear_boundary(start))

    def find_boundary(self, ranges: Iterable[Range]) -> Boundary | None:
        """Return the boundary of the first of `ranges` that has a decisive reading."""
        boundaries = (self.by_start.get(start, create_clear_boundary(start)) for start, _ in ranges)
        return next(filter(None, boundaries), None)


def create_clear_boundary(start: int) -> Boundary:
    """Return the boundary of a range from `start` in which every reading clears the condition."""
    return Boundary(Sample(start), False)
