"""Differences between each sensor's successive means, and their regression on shared series."""

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, IntArray


class Increments:
    """The arrays are [rows - 1, sensors]. `values` is scaled to the variance of one row.

    An increment spans the rows in which its sensor has no mean, unless `is_adjacent`. It is valid
    if both its means have the same number in `segments`, and otherwise 0.
    """

    def __init__(self, rows: IntArray, values: FloatArray, segments: IntArray) -> None:
        indices = np.where(np.isnan(values), 0, np.arange(len(rows))[:, None])
        previous = np.maximum.accumulate(indices, axis=0)[:-1]
        differences = values[1:] - np.take_along_axis(values, previous, axis=0)
        is_comparable = segments[1:] == np.take_along_axis(segments, previous, axis=0)
        self.is_valid: BoolArray = is_comparable & ~np.isnan(differences)
        self.is_adjacent: BoolArray = self.is_valid & ~np.isnan(values[:-1])
        durations = rows[1:, None] - rows[previous]
        self.values: FloatArray = np.where(self.is_valid, differences, 0.0) / np.sqrt(durations)
        self.gap_cells = np.nonzero(self.is_valid & ~self.is_adjacent)
        self._rows, self._gap_starts = rows, previous[self.gap_cells]

    def difference_series(self, series: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the increments of [rows, columns] between adjacent rows, and in `gap_cells`."""
        starts, ends, rows = self._gap_starts, self.gap_cells[0] + 1, self._rows[:, None]
        adjacent = np.diff(series, axis=0) / np.sqrt(np.diff(rows, axis=0))
        return adjacent, (series[ends] - series[starts]) / np.sqrt(rows[ends] - rows[starts])

    def difference_levels(self, column: FloatArray) -> FloatArray:
        """Return the increments that each sensor would have if its means were `column`."""
        adjacent, spanning = self.difference_series(column)
        values: FloatArray = adjacent * self.is_adjacent
        values[self.gap_cells] = spanning[:, 0]
        return values


class Regression:
    """Least squares on the columns of `series`, separately for each sensor's valid increments."""

    def __init__(self, increments: Increments, series: FloatArray) -> None:
        self._mask, self._gap_cells = increments.is_adjacent * 1.0, increments.gap_cells
        self._adjacent, self._spanning = adjacent, spanning = increments.difference_series(series)
        grams = np.tensordot(self._mask.T, adjacent[:, :, None] * adjacent[:, None, :], 1)
        np.add.at(grams, self._gap_cells[1], spanning[:, :, None] * spanning[:, None, :])
        self._inverses = np.linalg.inv(grams + 1e-9 * np.eye(series.shape[1]))

    def fit_values(self, values: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the residuals of the increments `values`, and [sensors, columns] of weights."""
        cells, moments = self._gap_cells, (values * self._mask).T @ self._adjacent
        np.add.at(moments, cells[1], self._spanning * values[cells][:, None])
        coefficients = (self._inverses @ moments[:, :, None])[:, :, 0]
        fitted = self._adjacent @ coefficients.T * self._mask
        fitted[cells] = (self._spanning * coefficients[cells[1]]).sum(axis=1)
        return values - fitted, coefficients
