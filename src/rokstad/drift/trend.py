"""Detection of slow ramps in the means of the last few days.

A healthy sensor's own component is a random walk, so its increments are nearly independent. They
are regressed on the group's factors, such as daily cycles, and on a constant slope within a recent
window. The slope is tested against the wander that the sensor and its group have shown.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.drift.factors import (
    MIN_GROUP_SIZE,
    NORMAL_BULK_SCORE,
    compute_bulk_scores,
    compute_components,
    compute_noise_edge,
    compute_row_medians,
)
from rokstad.drift.increments import Increments, Regression
from rokstad.drift.wander import WANDER_SUM_ROWS, estimate_wanders

# The window that gets most of the false alarm budget: 14.5 hours, for rows of 15 minutes.
_MAIN_WINDOW_ROWS = 58
# The lengths of all tested windows in rows.
_WINDOW_ROWS = (4, 16, _MAIN_WINDOW_ROWS, 192)
# The main window's threshold. A random walk crosses it about once in 1,400 days (Rice's formula).
_TREND_SCORE = 4.2
# The squared threshold of another window is higher by this much per unit of log length ratio.
_WINDOW_PENALTY = 5.0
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
    variance. `scores` is each sensor's largest test statistic, on the scale of the main
    window. The arrays are NaN for a sensor with too little history.
    """

    trends: dict[int, Trend]
    scores: FloatArray
    wanders: FloatArray
    loadings: FloatArray


def analyze_trends(
    rows: IntArray, values: FloatArray, segments: IntArray, steps: FloatArray
) -> TrendAnalysis | None:
    """Return the analysis of [rows, sensors] of means in time order, or None for too few.

    Two means of a sensor are compared only if they have the same number in `segments`.
    """
    if len(rows) <= _MIN_PRIOR_ROWS + 2:
        return None
    increments = Increments(rows, values, segments)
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
    rows: IntArray, increments: Increments, is_used: BoolArray, steps: FloatArray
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
    max_length = max(
        min(_MAIN_WINDOW_ROWS, len(rows) - 1 - _MIN_PRIOR_ROWS),
        2 * len(rows) // 3 - _MIN_PRIOR_ROWS,
    )
    lengths = sorted({min(length, max_length) for length in _WINDOW_ROWS})
    ramps = np.maximum(rows[:, None] - rows[[-1 - length for length in lengths]], 0).astype(
        np.float64
    )
    # The measured increments and those of each ramp lose what the factors explain.
    regression = Regression(increments, series[:, 1:])
    measured, loadings = regression.fit_values(
        increments.values - increments.difference_levels(series[:, :1])
    )
    measured /= _compute_residual_ratios(loadings, is_used)
    # An increment in which most sensors differ, as across a long outage, says little about one.
    spreads = compute_row_medians(np.abs(measured), increments.is_valid)[:, None]
    row_weights = 1 / np.maximum(spreads / (2 * np.median(spreads) + min_wanders.min()), 1.0)
    measured *= row_weights

    is_valid = increments.is_valid & is_known
    # The slope is smooth, so it takes more than one degree of freedom from sums of increments.
    unbiasing = np.sqrt(counts / np.maximum(degrees + 1 - WANDER_SUM_ROWS, 1))
    # In a short history, a weak daily cycle is below the noise edge and adds to the scores.
    shortfall = max(math.log(_WINDOW_ROWS[-1] / len(rows)), 0.0)
    trends: dict[int, Trend] = {}
    max_scores = np.full(len(steps), np.nan)
    for index, length in enumerate(lengths):
        ramp, coefficients = regression.fit_values(increments.difference_levels(ramps[:, [index]]))
        ramp *= row_weights
        information = np.maximum((ramp**2).sum(axis=0), 1e-9)
        slopes = (ramp * measured).sum(axis=0) / information
        residuals = (measured - slopes * ramp) * unbiasing
        wanders = np.maximum(estimate_wanders(residuals, is_valid, length), min_wanders)
        is_tested = is_valid[-1] & (is_valid[:-length].sum(axis=0) >= _MIN_PRIOR_ROWS)
        scores = np.where(is_tested, np.abs(slopes) * np.sqrt(information) / wanders, np.nan)
        threshold = math.sqrt(
            _TREND_SCORE**2
            + _WINDOW_PENALTY * (abs(math.log(_MAIN_WINDOW_ROWS / length)) + shortfall)
        )
        max_scores = np.fmax(max_scores, scores * (_TREND_SCORE / threshold))
        bulk_score = compute_bulk_scores(scores[None])[0]
        if not (is_shared := bool(bulk_score > threshold)):
            threshold *= max(bulk_score / NORMAL_BULK_SCORE / _SPREAD_MARGIN, 1.0)
        changes = slopes * ramps[-1, index]
        is_trend = (scores > threshold) & (np.abs(changes) > _MIN_CHANGE_STEPS * steps)
        for column in sorted(set(np.flatnonzero(is_trend).tolist()) - trends.keys()):
            trends[column] = Trend(len(rows) - 1 - length, float(changes[column]), is_shared)
            loadings[column] -= slopes[column] * coefficients[column]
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
    increments: Increments, is_used: BoolArray, min_wanders: FloatArray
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
    prior = components[: max(row_count - _MAIN_WINDOW_ROWS, _MIN_PRIOR_ROWS)]
    is_established = strengths * np.sqrt((prior**2).mean(axis=0) * row_count) > edge
    is_shared = np.median(np.abs(scores), axis=1) > _SHARED_SCORE
    is_factor = (strengths > edge) & (is_established | is_shared)
    return common, np.hstack([known, components[:, is_factor]])
