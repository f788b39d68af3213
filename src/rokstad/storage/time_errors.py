"""Sorted, disjoint tuples of the `TimeErrorRange` records of one branch."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import pairwise
from operator import attrgetter

from msgspec.structs import replace

from rokstad.protocol.records import TimeErrorRange

_get_start, _get_end = attrgetter("start"), attrgetter("end")


def clip_time_errors(
    ranges: Sequence[TimeErrorRange], start: int, end: int
) -> list[TimeErrorRange]:
    """Return the parts of `ranges` within `[start, end)`."""
    first, last = (
        bisect_right(ranges, start, key=_get_end),
        bisect_left(ranges, end, key=_get_start),
    )
    return [
        replace(each, start=max(each.start, start), end=min(each.end, end))
        for each in ranges[first:last]
        if max(each.start, start) < min(each.end, end)
    ]


def add_time_error(
    ranges: tuple[TimeErrorRange, ...], added: TimeErrorRange
) -> tuple[TimeErrorRange, ...]:
    """Return `ranges` with `added`. The greatest error of a second wins."""
    first = bisect_left(ranges, added.start, key=_get_end)
    last = bisect_right(ranges, added.end, key=_get_start)
    touched, merged = [*ranges[first:last], added], list[TimeErrorRange]()
    for start, end in pairwise(sorted({x for each in touched for x in (each.start, each.end)})):
        time_error = max(each.time_error for each in touched if each.start <= start < each.end)
        is_joined = merged and merged[-1].time_error == time_error
        joined_start = merged.pop().start if is_joined else start
        merged.append(TimeErrorRange(added.stream_id, joined_start, end, time_error))
    return *ranges[:first], *merged, *ranges[last:]
