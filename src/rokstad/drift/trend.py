"""Detection of slow ramps in the means of the last few days.

A healthy sensor's own component is a random walk, so its increments are nearly independent. They
are regressed on the group's factors, such as daily cycles, and on a constant slope within a recent
window. The slope is tested against the wander that the sensor and its group have shown.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.special import polygamma

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.drift.factors import (
    MIN_GROUP_SIZE,
    NORMAL_BULK_SCORE,
    compute_bulk_scores,
    compute_components,
    compute_noise_edge,
    compute_row_medians,
)

# The lengths of the tested windows in rows: 1, 4 and 14.5 hours for rows of 15 minutes.
_WINDOW_ROWS = (4, 16, 58)
# The threshold of the longest window. It is raised for shorter ones, so they add few alarms.
_TREND_SCORE = 4.3
# If a sensor has this score, the test is repeated with factors from the unsuspected sensors.
_RETEST_SCORE = 3.3
# A sensor with this score is then suspected.
_SUSPECT_SCORE = 2.7
# The factors are taken from the sensors that have this fraction of the usual history.
_MIN_HISTORY_FRACTION = 0.9
# A window is shortened to leave this many increments before it.
_MIN_PRIOR_ROWS = 4
# A smaller change, in quantizer steps, is not reported.
_MIN_CHANGE_STEPS = 4.0
# The least standard deviation of an increment, in quantizer steps.
_MIN_WANDER_STEPS = 0.05
# The largest number of factors besides the common mode.
_MAX_RANK = 8
# A component is shared if the median sensor follows it by this many standard errors.
_SHARED_SCORE = 2.0
# The wander is measured on sums of this many increments, in which white noise has less weight.
_WANDER_SUM_ROWS = 4
# A sensor's own wander counts in full beyond this many standard errors above its group's.
_OWN_WANDER_SCORE = 4.0
# The spread of a group's scores raises the threshold beyond this ratio, its sampling error.
_SPREAD_MARGIN = 1.4


class Trend(NamedTuple):
    """A sensor has moved by `change` from its expected value since the row at `anchor_index`."""

    anchor_index: int
    change: float
    is_shared: bool


@dataclass(frozen=True)
class TrendAnalysis:
    """`trends` is by column. `wanders` is each sensor's standard deviation over one row.

    `loadings` is [sensors, factors], for factors that cover their observed range with unit
    variance. `scores` is each sensor's largest test statistic, on the scale of the longest
    window. The arrays are NaN for a sensor with too little history.
    """

    trends: dict[int, Trend]
    scores: FloatArray
    wanders: FloatArray
    loadings: FloatArray


class _Increments:
    """Differences between a sensor's successive means, scaled to the variance of one row."""

    def __init__(self, rows: IntArray, values: FloatArray, segments: IntArray) -> None:
        indices = np.where(np.isnan(values), 0, np.arange(len(rows))[:, None])
        self._previous = np.maximum.accumulate(indices, axis=0)[:-1]
        differences = values[1:] - np.take_along_axis(values, self._previous, axis=0)
        self.is_valid: BoolArray = ~np.isnan(differences) & (
            segments[1:] == np.take_along_axis(segments, self._previous, axis=0)
        )
        self.is_adjacent = self.is_valid & ~np.isnan(values[:-1])
        self._weights = self.is_valid / np.sqrt(rows[1:, None] - rows[self._previous])
        self.values = np.where(self.is_valid, differences, 0.0) * self._weights

    def difference_series(self, series: FloatArray) -> FloatArray:
        """Return [sensors, increments, columns]: `series` differenced like each sensor's means."""
        differences: FloatArray = series[1:] - series[self._previous.T]
        differences *= self._weights.T[:, :, None]
        return differences


def analyze_trends(
    rows: IntArray, values: FloatArray, segments: IntArray, steps: FloatArray
) -> TrendAnalysis | None:
    """Return the analysis of [rows, sensors] of means in time order, or None for too few.

    Two means of a sensor are compared only if they have the same number in `segments`.
    """
    if len(rows) <= _MIN_PRIOR_ROWS + 2:
        return None
    increments = _Increments(rows, values, segments)
    counts = increments.is_adjacent.sum(axis=0)
    if np.count_nonzero(counts > _MIN_PRIOR_ROWS) < MIN_GROUP_SIZE:
        return None
    usual_count = min(np.median(counts[counts > 0]), np.sort(counts)[-MIN_GROUP_SIZE])
    is_used = counts >= _MIN_HISTORY_FRACTION * usual_count
    analysis = _test_windows(rows, increments, is_used, steps)
    if analysis and (analysis.scores > _RETEST_SCORE).any():
        # Ramps leak into the factors, and so hide each other.
        bulk_score = compute_bulk_scores(analysis.scores[None])[0]
        is_used &= ~(analysis.scores > max(_SUSPECT_SCORE, bulk_score))
        if np.count_nonzero(is_used) >= MIN_GROUP_SIZE:
            return _test_windows(rows, increments, is_used, steps)
    return analysis


def _test_windows(
    rows: IntArray, increments: _Increments, is_used: BoolArray, steps: FloatArray
) -> TrendAnalysis | None:
    """Test every sensor against the factors of those that `is_used` selects."""
    min_wanders = _MIN_WANDER_STEPS * steps
    common, factors = _extract_factors(increments, is_used, min_wanders)
    counts = increments.is_valid.sum(axis=0)
    degrees = counts - factors.shape[1] - 1
    is_known = degrees >= _MIN_PRIOR_ROWS
    if np.count_nonzero(is_known) < MIN_GROUP_SIZE:
        return None
    series = np.column_stack([common, factors]) * np.sqrt(np.diff(rows))[:, None]
    series = np.vstack([np.zeros(series.shape[1]), series.cumsum(axis=0)])
    lengths = sorted({min(length, len(rows) - 1 - _MIN_PRIOR_ROWS) for length in _WINDOW_ROWS})
    ramps = np.maximum(rows[:, None] - rows[[-1 - length for length in lengths]], 0)
    differenced = increments.difference_series(np.column_stack([ramps, series]))
    # The targets are the ramps and the measured increments. Both lose what the factors explain.
    targets, design = np.split(differenced, [len(lengths) + 1], axis=2)
    targets[:, :, -1] = increments.values.T - targets[:, :, -1]
    grams = design.mT @ design + 1e-9 * np.eye(factors.shape[1])
    coefficients = np.linalg.solve(grams, design.mT @ targets)
    targets = targets - design @ coefficients
    loadings = coefficients[:, :, -1].astype(np.float64)
    measured = targets[:, :, -1].T / _compute_residual_ratios(loadings, is_used)

    is_valid = increments.is_valid & is_known
    # The slope is smooth, so it takes more than one degree of freedom from sums of increments.
    unbiasing = np.sqrt(counts / np.maximum(degrees + 1 - _WANDER_SUM_ROWS, 1))
    trends: dict[int, Trend] = {}
    max_scores = np.full(len(steps), np.nan)
    for index, length in enumerate(lengths):
        ramp = targets[:, :, index].T
        information = np.maximum((ramp**2).sum(axis=0), 1e-9)
        slopes = (ramp * measured).sum(axis=0) / information
        residuals = (measured - slopes * ramp) * unbiasing
        wanders = np.maximum(_estimate_wanders(residuals, is_valid, length), min_wanders)
        is_tested = is_valid[-1] & (is_valid[:-length].sum(axis=0) >= _MIN_PRIOR_ROWS)
        scores = np.where(is_tested, np.abs(slopes) * np.sqrt(information) / wanders, np.nan)
        threshold = math.sqrt(_TREND_SCORE**2 + 5 * math.log(_WINDOW_ROWS[-1] / length))
        max_scores = np.fmax(max_scores, scores * (_TREND_SCORE / threshold))
        bulk_score = compute_bulk_scores(scores[None])[0]
        if not (is_shared := bool(bulk_score > threshold)):
            threshold *= max(bulk_score / NORMAL_BULK_SCORE / _SPREAD_MARGIN, 1.0)
        changes = slopes * ramps[-1, index]
        is_trend = (scores > threshold) & (np.abs(changes) > _MIN_CHANGE_STEPS * steps)
        for column in sorted(set(np.flatnonzero(is_trend).tolist()) - trends.keys()):
            trends[column] = Trend(len(rows) - 1 - length, float(changes[column]), is_shared)
            loadings[column] -= slopes[column] * coefficients[column, :, index]
    loadings *= series[:, 1:].std(axis=0)
    loadings[~is_known] = wanders[~is_known] = np.nan
    return TrendAnalysis(trends, max_scores, wanders, loadings)


def _compute_residual_ratios(loadings: FloatArray, is_used: BoolArray) -> FloatArray:
    """Return each sensor's ratio of residual to noise, which its leverage on the factors sets."""
    design = np.column_stack([np.ones(len(loadings)), loadings])
    design /= np.maximum(np.abs(design[is_used]).max(axis=0), np.finfo(np.float64).tiny)
    leverages = ((design @ np.linalg.pinv(design[is_used].T @ design[is_used])) * design).sum(
        axis=1
    )
    ratios: FloatArray = np.sqrt(np.where(is_used, 1 - leverages.clip(max=0.5), 1 + leverages))
    return ratios


def _extract_factors(
    increments: _Increments, is_used: BoolArray, min_wanders: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the increments to subtract from every sensor, and [increments, factors]."""
    is_measured, measured = increments.is_adjacent[:, is_used], increments.values[:, is_used]
    common = compute_row_medians(measured, is_measured)
    matrix = (measured - common[:, None]) * is_measured
    row_count, sensor_count = matrix.shape
    rank = min(_MAX_RANK, (sensor_count - 1) // 3, row_count // 3)
    scales, known = min_wanders[is_used], np.empty((row_count, 0))
    if np.sqrt(np.mean(common**2)) > np.median(np.abs(matrix)):
        # The common mode is strong enough for each sensor to have its own gain.
        known, common = common[:, None] / np.linalg.norm(common), np.zeros(row_count)
        rank += 1
    # Each pass improves the noise estimates, and the imputed values of missing increments.
    for _ in range(2):
        remainder = matrix - known @ (known.T @ matrix)
        components = compute_components(remainder / scales, rank - known.shape[1])
        explained = matrix - remainder + components @ (components.T @ remainder)
        matrix = np.where(is_measured, matrix, explained)
        degrees = (row_count - rank) * (1 - rank / sensor_count)
        noise = np.sqrt(((matrix - explained) ** 2).sum(axis=0) / degrees)
        scales = np.maximum(np.maximum(noise, np.median(noise)), min_wanders[is_used])
    scores = components.T @ remainder / scales
    strengths, edge = np.linalg.norm(scores, axis=1), compute_noise_edge(matrix)
    # A new component of a few sensors is what must be reported, so it is no factor.
    prior = components[: max(row_count - _WINDOW_ROWS[-1], _MIN_PRIOR_ROWS)]
    is_established = strengths * np.sqrt((prior**2).mean(axis=0) * row_count) > edge
    is_shared = np.median(np.abs(scores), axis=1) > _SHARED_SCORE
    is_factor = (strengths > edge) & (is_established | is_shared)
    return common, np.hstack([known, components[:, is_factor]])


def _estimate_wanders(residuals: FloatArray, is_valid: BoolArray, window_rows: int) -> FloatArray:
    """Return each sensor's long-run standard deviation per row, from before the window.

    An estimate is shrunk toward the group's as far as sampling error explains their spread.
    """
    prior, is_prior_valid = residuals[:-window_rows], is_valid[:-window_rows]
    sum_rows = min(_WANDER_SUM_ROWS, len(residuals) // 3)
    overall = _measure_variances(residuals, is_valid, sum_rows)[0][is_valid.any(axis=0)]
    pooled = max(overall[overall <= 4 * np.median(overall)].mean(), np.finfo(np.float64).tiny)

    own, degrees = _measure_variances(prior, is_prior_valid, min(sum_rows, len(prior) // 3))
    log_ratios, errors = (
        np.log(np.maximum(own, 0.01 * pooled)) - np.log(pooled),
        polygamma(1, degrees / 2),
    )
    has_prior = is_prior_valid.any(axis=0)
    excess = np.minimum(log_ratios**2, 9 * errors + 1) - 1.25 * errors
    spread = max(excess[has_prior].sum() / max(has_prior.sum(), 1), 0.0)
    weights = spread / (spread + errors)
    variances = np.exp(np.log(pooled) + weights * log_ratios + np.sqrt(weights * errors))

    for rows in {min(each, len(prior) // 3) for each in (sum_rows, window_rows)}:
        own, degrees = _measure_variances(prior, is_prior_valid, rows)
        variances = np.maximum(variances, own / (1 + _OWN_WANDER_SCORE * np.sqrt(2 / degrees)))
    wanders: FloatArray = np.sqrt(variances)
    return wanders


def _measure_variances(
    residuals: FloatArray, is_valid: BoolArray, sum_rows: int
) -> tuple[FloatArray, FloatArray]:
    """Return the variance per row that sums of `sum_rows` imply, and its degrees of freedom."""
    totals = np.vstack([np.zeros(residuals.shape[1]), residuals.cumsum(axis=0)])
    counts = np.maximum(is_valid.sum(axis=0), 1)
    squares = ((totals[sum_rows:] - totals[:-sum_rows]) ** 2).mean(axis=0) * len(residuals) / counts
    # Two means of a random walk that are k rows apart differ with the variance of k - 1/3 rows.
    return squares / (sum_rows - 1 / 3), np.maximum(counts / (0.7 * sum_rows + 0.4), 1.0)
