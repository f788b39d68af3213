"""Means of a group's readings per interval, in a ring buffer."""

from types import EllipsisType

import numpy as np
from numpy.typing import NDArray

from rokstad.arrays import BoolArray, FloatArray, IntArray, allocation_free_kernel, kernel

# A cell has no mean with a smaller fraction of its samples: it would describe another time span.
_MIN_SAMPLE_FRACTION = 0.95
# The row number of a slot that has never been used.
_UNUSED_ROW = -(1 << 62)


class MeanTable:
    """Row `r` covers the `row_seconds` from second `r * row_seconds`, and has a column per sensor.

    A row is stored in slot `r % capacity` until a newer row needs that slot, so the rows before
    an outage outlast it. `is_modified` marks the slots that have gained a mean, until their reader
    resets it. Magnitudes are clipped to each column's element of `limits`, so that their squares
    are finite. A node has tens of millions of cells, so the means themselves are not stored.
    """

    def __init__(
        self, row_seconds: int, interval_seconds: int, capacity: int, limits: FloatArray
    ) -> None:
        self.row_seconds, self.capacity = row_seconds, capacity
        self.rows = np.full(capacity, _UNUSED_ROW)
        self.shape = capacity, len(limits)
        self.is_modified = np.zeros(capacity, np.bool_)
        self._limits = limits
        self._sums = np.zeros(self.shape)
        self._counts = np.zeros(self.shape, np.uint16)
        self._min_count = _MIN_SAMPLE_FRACTION * row_seconds / interval_seconds

    def add_runs(self, runs: IntArray, values: FloatArray) -> None:
        """Add readings. Each row of `runs` is a column, a start, an end and an offset in `values`.

        No second of a column may be added twice.
        """
        _accumulate_runs(
            runs, values, self.row_seconds, self._min_count, self._limits,
            self.rows, self._sums, self._counts, self.is_modified,
        )  # fmt: skip

    def load_means(self, first_row: int, means: FloatArray, counts: IntArray) -> None:
        """Fill the unused slots with [rows, columns] of stored aggregates, from `first_row`."""
        indices = np.flatnonzero(counts.any(axis=1))
        indices = indices[self.rows[(first_row + indices) % self.capacity] == _UNUSED_ROW]
        rows = first_row + indices
        slots, means, counts = rows % self.capacity, means[indices], counts[indices]
        means = np.clip(means, -self._limits, self._limits)
        self.rows[slots], self._counts[slots], self.is_modified[slots] = rows, counts, True
        self._sums[slots] = np.where(counts > 0, means * counts, 0.0)

    def compute_means(
        self, slots: IntArray | EllipsisType = ..., columns: IntArray | slice = slice(None)
    ) -> FloatArray:
        """Return the means of the cells `[slots, columns]`, with NaN for an incomplete cell."""
        counts = self._counts[slots, columns]
        return self._sums[slots, columns] / np.where(counts >= self._min_count, counts, np.nan)

    def compute_learnable_means(self, slots: IntArray, excluded: IntArray) -> FloatArray:
        """Like `compute_means(slots)`, with NaN in the cells that overlap `excluded`.

        Each row of `excluded` is a column, a start and an end.
        """
        means = np.empty((len(slots), self.shape[1]))
        _fill_means(
            slots, excluded, self.row_seconds, self._min_count, self.rows, self._sums,
            self._counts, means,
        )  # fmt: skip
        return means

    def list_slots(self) -> IntArray:
        """Return the used slots in time order."""
        return _sort_slots(self.rows)


@kernel
def _sort_slots(rows: IntArray) -> IntArray:
    """Return the used slots by row. From the oldest on, few are out of order."""
    slots, count, first = np.empty(len(rows), np.int64), 0, np.argmax(rows) + 1
    for index in range(first, first + len(rows)):
        slot, position = index % len(rows), count
        if rows[slot] != _UNUSED_ROW:
            while position and rows[slots[position - 1]] > rows[slot]:
                slots[position] = slots[position - 1]
                position -= 1
            slots[position], count = slot, count + 1
    return slots[:count]


@allocation_free_kernel
def _fill_means(
    slots: IntArray,
    excluded: IntArray,
    row_seconds: int,
    min_count: float,
    rows: IntArray,
    sums: FloatArray,
    counts: NDArray[np.uint16],
    means: FloatArray,
) -> None:
    for index, slot in enumerate(slots):
        for column in range(means.shape[1]):
            count = counts[slot, column]
            means[index, column] = sums[slot, column] / count if count >= min_count else np.nan
    for each in range(len(excluded)):
        first, last = excluded[each, 1] // row_seconds, (excluded[each, 2] - 1) // row_seconds
        for index, slot in enumerate(slots):
            if first <= rows[slot] <= last:
                means[index, excluded[each, 0]] = np.nan


@allocation_free_kernel
def _accumulate_runs(
    runs: IntArray,
    values: FloatArray,
    row_seconds: int,
    min_count: float,
    limits: FloatArray,
    rows: IntArray,
    sums: FloatArray,
    counts: NDArray[np.uint16],
    is_modified: BoolArray,
) -> None:
    for index in range(len(runs)):
        column, start, end = runs[index, 0], runs[index, 1], runs[index, 2]
        origin = start - runs[index, 3]
        for row in range(start // row_seconds, (end - 1) // row_seconds + 1):
            slot = row % len(rows)
            if row < rows[slot]:
                continue
            if row > rows[slot]:
                rows[slot], is_modified[slot] = row, True
                for other in range(sums.shape[1]):
                    sums[slot, other], counts[slot, other] = 0.0, 0
            total, count = sums[slot, column], counts[slot, column]
            for second in range(max(start, row * row_seconds), min(end, (row + 1) * row_seconds)):
                if not np.isnan(values[second - origin]):
                    total += min(max(values[second - origin], -limits[column]), limits[column])
                    count += 1
            sums[slot, column], counts[slot, column] = total, count
            if count >= min_count:
                is_modified[slot] = True
