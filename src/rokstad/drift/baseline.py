"""A group's short-term model, fitted to its recent means."""

from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, IntArray, kernel, shared_function
from rokstad.drift.factors import MIN_GROUP_SIZE, compute_components, compute_noise_edge

# The newest rows are not learned from, so that a departure is reported before it is learned.
GUARD_ROWS = 9
# A sensor's level is the median of this many of its rows.
LEVEL_ROWS = 18
# The levels are measured again after this many rows.
LEVEL_PERIOD_ROWS = 6
# The usual distance in rows between a level's median row and the rows that it is compared with.
LEVEL_AGE_ROWS = 24
# The standard deviation of rounding, in quantizer steps. It does not average out in a still field.
MIN_SCALE_STEPS = 0.29
# With a level's age, its error grows like a random walk, but this fraction may grow linearly.
_TREND_FRACTION = 1 / 3
# The largest number of factors besides the common mode.
_MAX_RANK = 16
# The common mode must move by about this many quantizer steps before gains are learned from it.
_GAIN_PRIOR_STEPS = 3.0
# The common mode's least prior standard deviation, in quantizer steps: a still field may move.
_COMMON_PRIOR_STEPS = 10.0
# The least ratio of a sensor's noise to its signal, which keeps the estimate well-conditioned.
_MIN_NOISE_RATIO = 1e-5

_Values = TypeVar("_Values", float, FloatArray)


@dataclass
class Baseline:
    """A sensor's expected value is `levels + loadings @ factors`, with noise `scales`.

    Factor 0 is the common mode. `levels` is NaN for a sensor outside the model, and was
    measured around the row `level_rows`.
    """

    loadings: FloatArray
    scales: FloatArray
    levels: FloatArray
    level_rows: FloatArray

    def compute_scales(self, rows: IntArray) -> FloatArray:
        """Return [rows, sensors] of noise. It grows with a level's age, as after an outage."""
        return self.scales * compute_age_ratios(np.abs(rows[:, None] - self.level_rows))

    def update_levels(self, rows: IntArray, values: FloatArray, factors: FloatArray) -> None:
        """Measure the levels in `values`, which is in time order, before each sensor's guard."""
        _update_levels(rows, values - factors @ self.loadings.T, self.levels, self.level_rows)


@shared_function
def compute_age_ratios(age_rows: _Values) -> _Values:
    """Return the ratios to the usual noise of residuals whose levels are `age_rows` old."""
    ages = age_rows / LEVEL_AGE_ROWS
    ratios: _Values = np.maximum(np.maximum(np.sqrt(ages), _TREND_FRACTION * ages), 1.0)
    return ratios


def fit_baseline(
    row: int, values: FloatArray, is_measured: BoolArray, scales: FloatArray, step: float
) -> tuple[Baseline, FloatArray]:
    """Return the model of [rows, sensors] of `values` that end at `row`, and each row's factors.

    Where `is_measured` is false, `values` has an imputed value or NaN. A sensor with no
    measured value is left out. `step` is the group's typical quantizer step.
    """
    counts = is_measured.sum(axis=0)
    means = np.where(is_measured, values, 0.0).sum(axis=0) / np.where(counts, counts, np.nan)
    centered = values - means
    centered[np.isnan(centered)] = 0.0
    level_rows = np.full(len(scales), float(row))
    if np.count_nonzero(counts) < MIN_GROUP_SIZE:
        return Baseline(np.empty((len(scales), 0)), scales, means, level_rows), values[:, :0]

    weights = counts / np.maximum(scales, np.median(scales)) ** 2
    common = centered @ weights / weights.sum()
    centered -= np.outer(common, counts > 0)
    gain_penalty = len(values) * (_GAIN_PRIOR_STEPS * step) ** 2
    gains = common @ centered / (common @ common + gain_penalty)
    whitened = ((centered - np.outer(common, gains)) / scales)[:, counts > 0]
    # The mean of a sensor that was absent covers other rows. Its offset must not become a factor.
    whitened -= whitened.mean(axis=0)
    min_noise = MIN_SCALE_STEPS * step / float(np.median(scales))
    factors = np.column_stack([common, _extract_factors(whitened, min_noise)])

    # Each sensor is regressed on its measured rows alone, so a new one needs no imputed past.
    design = np.column_stack([np.ones(len(values)), factors])
    size = design.shape[1]
    products = (design[:, :, None] * design[:, None, :]).reshape(len(values), -1)
    grams = (is_measured.T.astype(np.float64) @ products).reshape(-1, size, size)
    grams += np.diag(0.01 * (design**2).mean(axis=0))
    grams[:, 1, 1] += gain_penalty * np.maximum(counts, 1) / len(values)
    moments = (centered * is_measured).T @ design
    coefficients = np.linalg.solve(grams, moments[:, :, None])[:, :, 0]
    loadings = coefficients[:, 1:].copy()
    common_scale = np.hypot(common.std(), _COMMON_PRIOR_STEPS * step)
    loadings[:, 0] = (1 + loadings[:, 0]) * common_scale
    factors[:, 0] /= common_scale
    scales = np.maximum(scales, _MIN_NOISE_RATIO * np.linalg.norm(loadings, axis=1))
    return Baseline(loadings, scales, means + coefficients[:, 0], level_rows), factors


def _extract_factors(whitened: FloatArray, min_noise: float) -> FloatArray:
    """Return [rows, factors] with unit variance: the components that stand out of the noise."""
    row_count, sensor_count = whitened.shape
    rank = min(_MAX_RANK, (sensor_count - 2) // 2, row_count // 2)
    components = compute_components(whitened, rank)
    strengths = np.linalg.norm(whitened.T @ components, axis=0)
    # The whitening scales include what the last model missed, and would hide it from this one.
    remainder = max((whitened**2).sum() - strengths @ strengths, 0.0)
    noise = max(np.sqrt(remainder / ((row_count - rank) * (sensor_count - rank))), min_noise)
    is_factor = strengths > noise * compute_noise_edge(whitened)
    factors: FloatArray = components[:, is_factor] * np.sqrt(row_count)
    return factors


@kernel
def _update_levels(
    rows: IntArray, offsets: FloatArray, levels: FloatArray, level_rows: FloatArray
) -> None:
    window = np.empty(LEVEL_ROWS)
    for sensor in range(len(levels)):
        count, first_row = -GUARD_ROWS, 0
        for index in range(len(rows) - 1, -1, -1):
            offset = offsets[index, sensor]
            if np.isnan(offset):
                continue
            if count >= 0:
                position = count
                while position and window[position - 1] > offset:
                    window[position] = window[position - 1]
                    position -= 1
                window[position] = offset
                first_row = rows[index]
            count += 1
            if count == LEVEL_ROWS:
                break
        if count >= 3 and not np.isnan(levels[sensor]):
            levels[sensor] = (window[(count - 1) // 2] + window[count // 2]) / 2
            # While the window spans an outage, the median may be from before it.
            level_rows[sensor] = first_row + count / 2
