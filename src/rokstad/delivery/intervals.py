"""Aggregates per interval.

An owner's reply has the columns of `storage.statistics`, and then those below.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple, cast

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR
from rokstad.series.time_errors import convert_time_error
from rokstad.storage.columns import decode_columns
from rokstad.storage.statistics import (
    INVALID_COUNT,
    STATISTIC_COUNT,
    VALID_COUNT,
    reconstruct_statistics,
)

# The columns of a reply that count an interval's seconds without a sample, undecoded and lost.
NO_READING_COUNT, UNDECODED_COUNT, LOST_COUNT = range(STATISTIC_COUNT, STATISTIC_COUNT + 3)
# The number of its samples with an uncertain time, and their greatest `time_error`.
UNCERTAIN_COUNT, TIME_ERROR = range(STATISTIC_COUNT + 3, STATISTIC_COUNT + 5)
REPLY_COLUMN_COUNT = STATISTIC_COUNT + 5
# The bound in seconds, by `time_error`.
TIME_ERROR_SECONDS = np.array(list(map(convert_time_error, range(UNKNOWN_TIME_ERROR + 1))))


class Intervals(NamedTuple):
    """The columns of `INTERVAL_SCHEMA` after the keys.

    `ok_count` includes `invalid_count` and `uncertain_count`. The statistics are NaN where no
    reading is valid.
    """

    minimum: FloatArray
    mean: FloatArray
    maximum: FloatArray
    ok_count: IntArray
    no_reading_count: IntArray
    undecoded_count: IntArray
    lost_count: IntArray
    invalid_count: IntArray
    uncertain_count: IntArray
    time_error: IntArray

    def select_rows(self, indices: IntArray) -> "Intervals":
        """Return a copy of the rows at `indices`."""
        return Intervals(*(np.take(column, indices) for column in cast(tuple[Any, ...], self)))

    def count_valid(self, index: int) -> int:
        """Return the number of readings in the statistics of a row."""
        return int(self.ok_count[index] - self.invalid_count[index])

    def clear_statistics(self, index: int) -> None:
        """Make the statistics of a row null."""
        self.minimum[index] = self.mean[index] = self.maximum[index] = np.nan

    def merge_rows(self, target: int, added: int) -> None:
        """Add the aggregates of other readings of the same interval to the row `target`."""
        target_count, added_count = self.count_valid(target), self.count_valid(added)
        self.minimum[target] = minimum = np.fmin(self.minimum[target], self.minimum[added])
        self.maximum[target] = maximum = np.fmax(self.maximum[target], self.maximum[added])
        if target_count and added_count:
            # Weights instead of sums, which would overflow for huge values.
            weight = added_count / (target_count + added_count)
            mean = float(self.mean[target]) * (1 - weight) + float(self.mean[added]) * weight
            self.mean[target] = np.clip(mean, minimum, maximum)
        elif added_count:
            self.mean[target] = self.mean[added]
        for counts in self[3:-1]:
            counts[target] += counts[added]
        self.time_error[target] = max(self.time_error[target], self.time_error[added])


def decode_intervals(
    replies: Sequence[bytes], error_bounds: Sequence[float], row_counts: Sequence[int]
) -> Intervals:
    """Return the concatenated rows of `replies`, given the bound and length of each span."""
    columns = decode_columns(*replies)
    return Intervals(
        *reconstruct_statistics(columns, error_bounds, row_counts),
        columns[VALID_COUNT] + columns[INVALID_COUNT],
        columns[NO_READING_COUNT],
        columns[UNDECODED_COUNT],
        columns[LOST_COUNT],
        columns[INVALID_COUNT],
        columns[UNCERTAIN_COUNT],
        columns[TIME_ERROR],
    )
