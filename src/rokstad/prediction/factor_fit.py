"""Robust factor analysis of a window of readings.

    reading[sensor, t] = level[sensor, t] + loadings[sensor] @ factors[t] + noise

Levels wander slowly, so loadings are fitted to deviations from the means of short segments.
Matrices are [sensor, second] in quantizer steps, with NaN where a reading is unknown.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.linalg import eigh

from rokstad.arrays import BoolArray, Float32Array, FloatArray
from rokstad.codec.distribution import QUANTIZER_VARIANCE
from rokstad.prediction.dynamics import choose_inference, fit_dynamics

MAX_RANK = 32
_FACTORS_PER_ROW = 0.5
_SEGMENT_SECONDS = 48
# A factor is kept if its eigenvalue exceeds the largest that noise gives by this ratio.
_EIGENVALUE_MARGIN = 1.2
# The margin grows with the rank, as the CPU of each further factor does.
_COSTLY_RANK = 32
_CLIP_DEVIATIONS = 5.0
_MAX_ITERATIONS = 8
_MIN_NOISE = 0.7 * QUANTIZER_VARIANCE


class FactorModel(NamedTuple):
    """`noise` is each sensor's residual variance out of sample, or infinite if it is not modelled.

    `state_loadings` and `transition` describe the factors in the state space of `fit_dynamics`.
    """

    centers: FloatArray
    loadings: FloatArray
    noise: FloatArray
    state_loadings: FloatArray
    transition: FloatArray
    needs_smoother: bool
    row_count: int


def solve_masked(basis: FloatArray, targets: FloatArray, is_known: BoolArray) -> FloatArray:
    """Return least-squares coefficients [rank, column] from the known entries of each column."""
    rank = basis.shape[1]
    gram = basis.T @ basis
    # The ridge must survive the rounding errors of subtracting the unknown rows.
    gram += max(1e-3, 1e-12 * gram.trace()) * np.eye(rank)
    if is_known.all() or not rank:
        return np.asarray(np.linalg.inv(gram) @ (basis.T @ targets))
    # Readings are unknown block by block, so a run of columns shares one inverse.
    rows = np.flatnonzero(~is_known.all(axis=1))
    is_unknown, is_first = ~is_known[rows], np.ones(targets.shape[1], np.bool_)
    is_first[1:] = (is_unknown[:, 1:] != is_unknown[:, :-1]).any(axis=0)
    outer = (basis[rows, :, None] * basis[rows, None, :]).reshape(len(rows), -1)
    grams = gram - (is_unknown[:, is_first].T.astype(np.float64) @ outer).reshape(-1, rank, rank)
    inverses = np.linalg.inv(grams)[is_first.cumsum() - 1]
    return np.asarray(np.einsum("cij,jc->ic", inverses, basis.T @ np.where(is_known, targets, 0.0)))


def estimate_factors(
    loadings: FloatArray, noise: FloatArray, deviations: FloatArray, is_known: BoolArray
) -> FloatArray:
    """Return the factors [rank, second] that best explain `deviations` from the levels."""
    weights = 1 / np.sqrt(noise)[:, None]
    return solve_masked(loadings * weights, deviations * weights, is_known)


class _Segments:
    """Removes each sensor's mean over the known readings of each segment."""

    def __init__(self, is_known: BoolArray) -> None:
        row_count = is_known.shape[1]
        self.count = max(1, row_count // _SEGMENT_SECONDS)
        self._shape = (len(is_known), self.count, row_count // self.count)
        self._is_unknown = ~is_known
        counts = is_known.reshape(self._shape).sum(axis=2, keepdims=True)
        self._divisors = np.maximum(counts, 1)
        self.degrees_of_freedom = (self._divisors - 1).sum(axis=(1, 2))

    def center(self, values: FloatArray) -> FloatArray:
        """Center `values` in place, and set the unknown entries to zero."""
        np.putmask(values, self._is_unknown, 0.0)
        segments = values.reshape(self._shape)
        segments -= segments.sum(axis=2, keepdims=True) / self._divisors
        np.putmask(values, self._is_unknown, 0.0)
        return values


def _extract_loadings(standardized: FloatArray, degrees_of_freedom: int) -> FloatArray:
    """Return the principal components that rise above unit noise, scaled by their deviations."""
    sensor_count = len(standardized)
    max_rank = min(MAX_RANK, sensor_count // 2, int(degrees_of_freedom * _FACTORS_PER_ROW))
    if max_rank == 0:
        return np.zeros((sensor_count, 0))
    is_wide = standardized.shape[1] >= sensor_count
    matrix = standardized if is_wide else standardized.T
    # The upper edge of the Marchenko-Pastur law.
    noise_edge = (1 + math.sqrt(sensor_count / degrees_of_freedom)) ** 2
    values, vectors = eigh(
        matrix @ matrix.T / degrees_of_freedom,
        subset_by_value=(_EIGENVALUE_MARGIN * noise_edge, np.inf), check_finite=False,
    )  # fmt: skip
    margins = _EIGENVALUE_MARGIN + (np.arange(len(values))[::-1] / _COSTLY_RANK) ** 3
    kept = np.flatnonzero(values > margins * noise_edge)[::-1][:max_rank]
    if is_wide:
        return np.asarray(vectors[:, kept] * np.sqrt(values[kept]))
    return np.asarray(standardized @ vectors[:, kept] / math.sqrt(degrees_of_freedom))


def _fit_loadings(
    readings: FloatArray, is_known: BoolArray, previous: FactorModel | None
) -> tuple[FloatArray, FloatArray]:
    segments = _Segments(is_known)
    centered = segments.center(readings.copy())
    freedom = segments.degrees_of_freedom
    loadings = previous.loadings if previous else np.zeros((len(readings), 0))
    noise = previous.noise if previous else np.full(len(readings), np.inf)
    for iteration in range(_MAX_ITERATIONS + 1):
        rank = loadings.shape[1]
        factors = estimate_factors(loadings, noise, centered, is_known)
        if iteration:
            # Imputed entries would hold a sparse sensor's loadings at their previous values.
            sparse = np.flatnonzero(freedom < 0.9 * freedom.max())
            loadings[sparse] = solve_masked(factors.T, centered[sparse].T, is_known[sparse].T).T
        fitted = loadings @ factors
        residuals = segments.center(centered - fitted)
        limits = _CLIP_DEVIATIONS * 1.25 * np.abs(residuals).sum(axis=1) / (freedom + 1) + 1
        np.clip(residuals, -limits[:, None], limits[:, None], out=residuals)

        leverage = (np.linalg.qr(loadings / np.sqrt(noise)[:, None])[0] ** 2).sum(axis=1)
        divisors = np.maximum(freedom - rank, 1) * np.maximum(1 - leverage, 0.25)
        previous_noise = noise
        noise = np.maximum(np.einsum("ij,ij->i", residuals, residuals) / divisors, _MIN_NOISE)
        has_converged = iteration and np.log(previous_noise / noise).mean() < 0.1
        if has_converged or iteration == _MAX_ITERATIONS:
            break
        deviations = np.sqrt(noise)[:, None]
        fitted += residuals
        fitted /= deviations
        loadings = deviations * _extract_loadings(fitted, readings.shape[1] - segments.count)

    is_modelled = freedom >= rank + 6
    noise *= 1 + (rank + 1) / np.maximum(freedom - rank - 1, 1)
    return loadings * is_modelled[:, None], np.where(is_modelled, noise, np.inf)


def compute_means(readings: FloatArray) -> FloatArray:
    """Return each sensor's mean, or NaN if it has no reading."""
    counts = (~np.isnan(readings)).sum(axis=1)
    return np.where(counts, np.nansum(readings, axis=1) / np.maximum(counts, 1), np.nan)


def fit_noise(readings: FloatArray) -> FloatArray:
    """Return the `noise` that a new model of `readings` would have."""
    return _fit_loadings(readings, ~np.isnan(readings), None)[1]


def _fit_centers(
    loadings: FloatArray, noise: FloatArray, readings: FloatArray
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the centers, the factors around them, and the inverse covariance of their errors."""
    # Only nearly complete sensors share one mean of the factors.
    is_known = ~np.isnan(readings)
    coverage = is_known.mean(axis=1)
    dense_noise = np.where(coverage >= 0.95 * np.median(coverage), noise, np.inf)
    centers = compute_means(readings)
    factors = estimate_factors(loadings, dense_noise, readings - centers[:, None], is_known)
    factor_means = is_known @ factors.T / np.maximum(is_known.sum(axis=1), 1)[:, None]
    centers = np.nan_to_num(centers) - (loadings * factor_means).sum(axis=1)
    return centers, factors, (loadings.T / dense_noise) @ loadings + 1e-3 * np.eye(len(factors))


def recenter_model(model: FactorModel, readings: FloatArray) -> FactorModel:
    """Return `model` as if it had been fitted to `readings`. Only its centers change."""
    centers = _fit_centers(model.loadings, model.noise, readings)[0]
    noise = np.where(np.isnan(readings).all(axis=1), np.inf, model.noise)
    return model._replace(centers=centers, noise=noise, row_count=readings.shape[1])


def measure_noise(model: FactorModel, readings: FloatArray) -> FloatArray:
    """Return each sensor's residual variance in `readings` at whatever level, or NaN."""
    centers, factors, _ = _fit_centers(model.loadings, model.noise, readings)
    residuals = readings - centers[:, None] - model.loadings @ factors
    return np.maximum(compute_means(residuals**2) / (1 - len(factors) / len(centers)), _MIN_NOISE)


def fit_model(
    window: Float32Array, is_usable: BoolArray, previous: FactorModel | None
) -> FactorModel:
    """Fit the columns of `window` that `is_usable` selects, starting from `previous`."""
    columns = np.flatnonzero(is_usable)
    columns = columns[len(columns) % max(1, len(columns) // _SEGMENT_SECONDS) :]
    readings = window.take(columns, axis=1).astype(np.float64)
    loadings, noise = _fit_loadings(readings, ~np.isnan(readings), previous)
    centers, factors, information = _fit_centers(loadings, noise, readings)
    dynamics = fit_dynamics(factors, information, columns[2:] - columns[:-2] == 2)
    readout, transition, needs_smoother = choose_inference(*dynamics, information, len(loadings))
    return FactorModel(
        centers, loadings, noise, loadings @ readout, transition, needs_smoother, len(columns)
    )
