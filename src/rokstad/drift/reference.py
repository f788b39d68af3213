"""One sensor's expected value, as a function of the values of a few named neighbours."""

import math
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np

from rokstad.arrays import BoolArray, FloatArray
from rokstad.drift.baseline import compute_age_ratios
from rokstad.drift.factors import (
    MIN_GROUP_SIZE,
    NORMAL_BULK_SCORE,
    OUTLIER_SCORE,
    compute_bulk_scores,
    compute_row_medians,
    estimate_factors,
)

# The largest number of neighbours of a reference.
MAX_NEIGHBOURS = 16
# A sensor has returned once this many successive rows agree with its reference.
RETURN_ROWS = 30
# A returned sensor may have wandered by this many standard deviations.
_RETURN_WANDER_SCORE = 3.0
# That allowance never exceeds this fraction of the departure, so time alone ends none.
_RETURN_FRACTION = 1 / 3
# This many neighbours show how far healthy sensors have moved since the levels were measured.
_MIN_SPREAD_NEIGHBOURS = 8
# The spread of so few is uncertain by this ratio.
_SPREAD_MARGIN = 2.0


class Comparison(NamedTuple):
    """A value per row. `expected` is NaN with too few neighbours, and `residuals` also without
    a measured value. `scales` is the standard deviation of a healthy sensor's residual.
    `neighbour_scores` is [rows, addresses], and NaN for the sensor itself.
    """

    expected: FloatArray
    residuals: FloatArray
    scales: FloatArray
    neighbour_scores: FloatArray


class Reference(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A factor model of a sensor and its neighbours, whose levels were measured at `second`.

    The tuples have an element per address, the sensor's own first. `scales` is the noise, and
    `wanders` the standard deviation of a second of random walk. `packed_loadings` is
    [addresses, factors] of little-endian float32.
    """

    second: int
    addresses: tuple[int, ...]
    levels: tuple[float, ...]
    scales: tuple[float, ...]
    wanders: tuple[float, ...]
    packed_loadings: bytes

    @property
    def loadings(self) -> FloatArray:
        """The matrix [addresses, factors]."""
        values = np.frombuffer(self.packed_loadings, "<f4").astype(np.float64)
        return values.reshape(len(self.addresses), len(values) // len(self.addresses))

    def compare_values(self, seconds: FloatArray, values: FloatArray) -> Comparison:
        """Compare column 0 of [rows, addresses] of means at `seconds` with its expected value."""
        ages = np.abs(seconds - self.second)[:, None]
        scales = np.sqrt(np.square(self.scales) + np.square(self.wanders) * ages)
        deviations, loadings = values - self.levels, self.loadings
        deviations[:, 0] = np.nan
        factors, scores, variances = estimate_factors(deviations, loadings, scales)
        expected = self.levels[0] + factors @ loadings[0]
        min_count = min(MIN_GROUP_SIZE, len(self.addresses) // 2)
        expected[np.isfinite(deviations).sum(axis=1) < min_count] = np.nan
        total_scales = np.sqrt(scales[:, 0] ** 2 + np.maximum(variances[:, 0], 0.0))
        return Comparison(expected, values[:, 0] - expected, total_scales, scores)

    def compute_excess_ratios(
        self, seconds: FloatArray, values: FloatArray, row_seconds: int
    ) -> FloatArray:
        """Return the ratio of each row's residual to the limit for a sensor that was not watched.

        The limit widens with the neighbours' residuals, and with few neighbours also with time.
        """
        _, residuals, scales, scores = self.compare_values(seconds, values)
        scales *= np.maximum(_SPREAD_MARGIN * compute_bulk_scores(scores) / NORMAL_BULK_SCORE, 1.0)
        aged_scales = self.scales[0] * compute_age_ratios(
            np.abs(seconds - self.second) / row_seconds
        )
        has_spread = np.isfinite(scores).sum(axis=1) >= _MIN_SPREAD_NEIGHBOURS
        limits = OUTLIER_SCORE * np.where(has_spread, scales, np.maximum(scales, aged_scales))
        ratios: FloatArray = np.abs(residuals) / limits
        return ratios

    def select_members(self, is_selected: BoolArray) -> "Reference":
        """Return the reference of the addresses that `is_selected` marks, the sensor among them."""
        return Reference(
            self.second,
            tuple(compress(self.addresses, is_selected)),
            tuple(compress(self.levels, is_selected)),
            tuple(compress(self.scales, is_selected)),
            tuple(compress(self.wanders, is_selected)),
            self.loadings[is_selected].astype("<f4").tobytes(),
        )

    def measure_levels(self, seconds: FloatArray, values: FloatArray) -> "Reference":
        """Return the reference with the levels in `values`, without neighbours that lack one."""
        scales = np.tile(self.scales, (len(values), 1))
        is_valid, loadings = np.isfinite(values.T), self.loadings
        deviations = values - compute_row_medians(values.T, is_valid)
        offsets = values - estimate_factors(deviations, loadings, scales).factors @ loadings.T
        levels = tuple(compute_row_medians(offsets.T, is_valid).tolist())
        measured = msgspec.structs.replace(self, second=int(np.median(seconds)), levels=levels)
        return measured.select_members(is_valid.sum(axis=1) > 0)

    def compute_tolerance(self) -> float:
        """Return the largest residual of a healthy sensor, before it has had time to wander."""
        comparison = self.compare_values(np.array([float(self.second)]), np.array([self.levels]))
        return OUTLIER_SCORE * float(comparison.scales[0])

    def compute_wander(self, second: int) -> float:
        """Return how far a healthy sensor may have wandered by `second`."""
        return _RETURN_WANDER_SCORE * self.wanders[0] * math.sqrt(abs(second - self.second))

    def compute_weights(self) -> FloatArray:
        """Return the change of the expected value per unit of each neighbour, if all agree."""
        own, others = self.loadings[0], self.loadings[1:]
        covariance = others @ others.T + np.diag(np.square(self.scales[1:]))
        weights: FloatArray = np.linalg.lstsq(covariance, others @ own)[0]
        return weights

    def has_returned(self, residuals: FloatArray, second: int, magnitude: float) -> bool:
        """Return whether `residuals`, up to `second`, end a departure of the size `magnitude`."""
        if len(residuals) < RETURN_ROWS:
            return False
        offset, tolerance = np.median(residuals), self.compute_tolerance()
        max_offset = max(
            tolerance / 2, min(self.compute_wander(second), _RETURN_FRACTION * magnitude)
        )
        return bool(abs(offset) <= max_offset and np.abs(residuals - offset).max() <= tolerance)
