"""Estimation of how far healthy sensors wander, from their residual increments."""

import numpy as np
from scipy.special import polygamma

from rokstad.arrays import BoolArray, FloatArray

# The wander is measured on sums of this many increments, in which white noise has less weight.
WANDER_SUM_ROWS = 4
# A sensor's own wander counts in full beyond this many standard errors above its group's.
_OWN_WANDER_SCORE = 4.0


def estimate_wanders(residuals: FloatArray, is_valid: BoolArray, window_rows: int) -> FloatArray:
    """Return each sensor's long-run standard deviation per row, from before the window.

    An estimate is shrunk toward the group's as far as sampling error explains their spread.
    """
    prior, is_prior_valid = residuals[:-window_rows], is_valid[:-window_rows]
    sum_rows = min(WANDER_SUM_ROWS, len(residuals) // 3)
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
