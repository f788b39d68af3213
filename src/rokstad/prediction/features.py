"""Lagged readings as the variables of a regression."""

from typing import NamedTuple, Self

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.prediction import regression_kernels as kernels
from rokstad.prediction.readings import Readings


class Features(NamedTuple):
    """Feature k at second t is the reading of `rows[k]` at `t - lags[k]`, minus `centers[k]`."""

    rows: IntArray
    lags: IntArray
    centers: FloatArray

    def select(self, indices: IntArray | slice) -> Self:
        """Return the features at `indices`."""
        return type(self)(self.rows[indices], self.lags[indices], self.centers[indices])

    def gather_values(self, readings: Readings, start: int, end: int) -> FloatArray:
        """Return [feature, second]. A reading holds until the next one that is known."""
        window, values = readings.window, np.empty((len(self.rows), end - start))
        kernels.gather_features(window.values, *self, start - window.origin, values)
        return values

    def gather_design(self, readings: Readings, start: int, end: int) -> FloatArray:
        """Like `gather_values`, with the constant 1 as feature 0."""
        values = self.gather_values(readings, start, end)
        values[0] = 1.0
        return values

    def find_known_ends(self, readings: Readings) -> IntArray:
        """Return the second up to which each feature is known."""
        window, ends = readings.window, np.empty_like(self.rows)
        kernels.find_known_ends(window.values, self.rows, readings.head - window.origin, ends)
        return ends + (self.lags + window.origin)


def compute_row_weights(residuals: FloatArray) -> FloatArray:
    """Return the inverse of the local variance of `residuals`, which must not be empty."""
    weights = np.empty(len(residuals))
    kernels.compute_row_weights(residuals, weights)
    return weights


def find_samples(readings: Readings, row: int, start: int, end: int) -> IntArray:
    """Return the offsets from `start` of the seconds before `end` at which `row` has a reading."""
    return np.flatnonzero(~np.isnan(readings.window.get_columns(start, end)[row]))
