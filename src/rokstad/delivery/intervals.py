"""Aggregates per interval, as a float64 matrix with a row per interval.

The columns are those of `INTERVAL_SCHEMA` after the keys, except that the count of `ok` readings
is divided into valid and invalid ones. The statistics are NaN where no reading is valid.
"""

import numpy as np

from rokstad.arrays import FloatArray

# The column of an interval's least valid value.
MINIMUM = 0
# The column of the mean of its valid values.
MEAN = 1
# The column of its greatest valid value.
MAXIMUM = 2
# The column that counts its valid values.
VALID_COUNT = 3
# The column that counts its seconds without a sample.
NO_READING_COUNT = 4
# The column that counts its undecoded seconds.
UNDECODED_COUNT = 5
# The column that counts its lost seconds.
LOST_COUNT = 6
# The column that counts its invalid values.
INVALID_COUNT = 7
# The number of columns.
COLUMN_COUNT = 8


def create_intervals(row_count: int) -> FloatArray:
    """Return the aggregates of no readings."""
    intervals = np.zeros((row_count, COLUMN_COUNT))
    intervals[:, :VALID_COUNT] = np.nan
    return intervals


def merge_intervals(target: FloatArray, added: FloatArray) -> None:
    """Add the aggregates of other readings of the same intervals to `target` in place."""
    target_counts, added_counts = target[:, VALID_COUNT], added[:, VALID_COUNT]
    target[:, MINIMUM] = np.fmin(target[:, MINIMUM], added[:, MINIMUM])
    target[:, MAXIMUM] = np.fmax(target[:, MAXIMUM], added[:, MAXIMUM])
    with np.errstate(invalid="ignore", over="ignore"):
        # Weights instead of sums, which would overflow for huge values.
        weights = added_counts / (target_counts + added_counts)
        means = target[:, MEAN] * (1 - weights) + added[:, MEAN] * weights
    means = np.clip(means, target[:, MINIMUM], target[:, MAXIMUM])
    target[:, MEAN] = np.where(
        target_counts == 0, added[:, MEAN], np.where(added_counts == 0, target[:, MEAN], means)
    )
    target[:, VALID_COUNT:] += added[:, VALID_COUNT:]
