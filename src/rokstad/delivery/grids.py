"""Divisions of time into numbered intervals: of a fixed length, or of the calendar of a zone."""

import math
from datetime import datetime
from functools import lru_cache
from typing import Annotated
from zoneinfo import ZoneInfo

import msgspec
import numpy as np

from rokstad.arrays import IntArray
from rokstad.delivery.times import (
    MAX_SECOND,
    MIN_SECOND,
    CalendarUnit,
    convert_to_datetime,
    parse_zone,
)
from rokstad.storage.coverage import DAY_SECONDS, expand_runs

# The days or else the months in each calendar unit.
_DAY_COUNTS, _MONTH_COUNTS = {"day": 1, "week": 7}, {"month": 1, "year": 12}
# `datetime` cannot represent the intervals around the first or the last second.
_CALENDAR_MARGIN_SECONDS = 1000 * DAY_SECONDS
# All the sensors of a query have the same edges, and a conversion takes several microseconds.
_CACHED_EDGE_COUNT = 1 << 13
# A binary search takes as long as dividing this many seconds by a step.
_ROWS_PER_SEARCH = 8
_RECENT_MONTHS = range(12 * 2025, 12 * 2026)


class FixedGrid(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """Intervals of `step` seconds, of which interval 0 begins at the Unix second `origin`."""

    step: Annotated[int, msgspec.Meta(ge=1)]
    origin: int = 0

    @property
    def alignment(self) -> int:
        """A number of seconds of which every edge is a multiple."""
        return math.gcd(self.step, self.origin)

    def find_index(self, second: int) -> int:
        """Return the interval that contains `second`."""
        return (second - self.origin) // self.step

    def get_start(self, index: int) -> int:
        """Return the first second of an interval."""
        return self.origin + index * self.step

    def list_starts(self, first_indices: IntArray, counts: IntArray, scale: int = 1) -> IntArray:
        """Return the first seconds of concatenated runs of intervals, times `scale`."""
        starts, step = (self.origin + first_indices * self.step) * scale, self.step * scale
        if starts.size == 1:
            return np.arange(starts[0], starts[0] + counts[0] * step, step)
        return expand_runs(starts, counts, step)


class CalendarGrid(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """Units of the IANA time zone `zone`, which follow its clock changes. Weeks begin on Monday."""

    unit: CalendarUnit
    zone: str

    def __post_init__(self) -> None:
        parse_zone(self.zone)

    @property
    def step(self) -> int:
        """The typical length of an interval in seconds."""
        return DAY_SECONDS * (_DAY_COUNTS.get(self.unit) or 30 * _MONTH_COUNTS[self.unit])

    @property
    @lru_cache(maxsize=_CACHED_EDGE_COUNT)  # noqa: B019
    def alignment(self) -> int:
        """A number of seconds of which the edges of a recent year are multiples."""
        return math.gcd(*map(CalendarGrid("month", self.zone).get_start, _RECENT_MONTHS))

    @lru_cache(maxsize=_CACHED_EDGE_COUNT)  # noqa: B019
    def find_index(self, second: int) -> int:
        """Return the interval that contains `second`."""
        second = max(second, MIN_SECOND + _CALENDAR_MARGIN_SECONDS)
        second = min(second, MAX_SECOND - _CALENDAR_MARGIN_SECONDS)
        local = convert_to_datetime(second).astimezone(ZoneInfo(self.zone))
        if self.unit in _DAY_COUNTS:
            index = (local.toordinal() - 1) // _DAY_COUNTS[self.unit]
        else:
            index = (12 * local.year + local.month - 1) // _MONTH_COUNTS[self.unit]
        # A clock that is set back across midnight shows the previous date again.
        return index + (second >= self.get_start(index + 1))

    @lru_cache(maxsize=_CACHED_EDGE_COUNT)  # noqa: B019
    def get_start(self, index: int) -> int:
        """Return the first second of an interval, or the limit of time that it is beyond."""
        try:
            if self.unit in _DAY_COUNTS:
                midnight = datetime.fromordinal(index * _DAY_COUNTS[self.unit] + 1)
            else:
                year, month_index = divmod(index * _MONTH_COUNTS[self.unit], 12)
                midnight = datetime(year, month_index + 1, 1)
        except ValueError:
            return MIN_SECOND if index < self.find_index(0) else MAX_SECOND
        return int(midnight.replace(tzinfo=ZoneInfo(self.zone)).timestamp())

    def list_starts(self, first_indices: IntArray, counts: IntArray, scale: int = 1) -> IntArray:
        """Return the first seconds of concatenated runs of intervals, times `scale`."""
        first, end = int(first_indices.min()), int((first_indices + counts).max())
        indices = expand_runs(first_indices - first, counts, 1)
        is_used, starts = np.zeros(end - first, np.bool_), np.zeros(end - first, np.int64)
        is_used[indices] = True
        starts[is_used] = list(map(self.get_start, (np.flatnonzero(is_used) + first).tolist()))
        return (starts * scale)[indices]


Grid = FixedGrid | CalendarGrid

# The grid of results that have a row per reading.
SECONDS = FixedGrid(1)


@lru_cache(maxsize=256)
def find_indices(grid: Grid, start: int, end: int) -> range:
    """Return the intervals that the non-empty range `[start, end)` overlaps."""
    return range(grid.find_index(start), grid.find_index(end - 1) + 1)


def list_edges(grid: Grid, indices: range) -> IntArray:
    """Return the first second of each interval of `indices`, and the end of the last."""
    return grid.list_starts(np.array([indices.start]), np.array([len(indices) + 1]))


def group_seconds(seconds: IntArray, grid: Grid) -> tuple[IntArray, IntArray]:
    """Return the start and the first row of each interval that has one of the sorted `seconds`."""
    indices = find_indices(grid, int(seconds[0]), int(seconds[-1]) + 1)
    if len(indices) == 1:
        return np.array([grid.get_start(indices[0])]), np.zeros(1, np.int64)
    if isinstance(grid, FixedGrid) and len(indices) > seconds.size // _ROWS_PER_SEARCH:
        starts = seconds - (seconds - grid.origin) % grid.step
        first_rows = np.flatnonzero(np.append(True, starts[1:] != starts[:-1]))
        return starts[first_rows], first_rows
    rows = seconds.searchsorted(edges := _list_cached_edges(grid, indices))
    is_used = rows[1:] > rows[:-1]
    return edges[:-1][is_used], rows[:-1][is_used]


# The sensors of a query have the same edges, and a calendar's conversions are slow.
_list_cached_edges = lru_cache(maxsize=16)(list_edges)
