"""Fits a linear state-space model to noisy estimates of the factors.

    state[t] = transition @ state[t - 1] + unit white noise
    factors[t] = readout @ state[t]

A delayed copy of a driver is a factor that the transition predicts almost exactly, so the
smoother passes evidence between seconds. The state has extra dimensions for resonances, which
need a second lag.
"""

import math

import numpy as np
from scipy.linalg import block_diag

from rokstad.arrays import BoolArray, FloatArray

# Variances are in units of the estimation error of the factors with all sensors known.
_MIN_INNOVATION = 0.2
# The smoother's CPU time grows with the cube of the state's size.
_MAX_EXTENDED_STATE = 48
# With fewer rows per factor, the factors are taken to be independent.
_MIN_ROWS_PER_FACTOR = 6
# A second lag earns a state dimension if it explains this multiple of the remaining variance.
_MIN_SECOND_LAG_GAIN = 0.5
# Where the transition amplifies an error more than this, a constant prior is unstable.
_MAX_FILTER_GAIN = 1.3
# A mode is slow if the real part of its eigenvalue exceeds this.
_SLOW_POLE = 0.97
# A constant prior cannot separate more slow modes, such as the stages of a thermal lag.
_MAX_FILTERED_SLOW_MODES = 2


def _regress(moments: FloatArray, rank: int) -> tuple[FloatArray, FloatArray]:
    """Return the coefficients and error covariance of the first `rank` variables on the rest."""
    coefficients = np.asarray(
        np.linalg.solve(moments[rank:, rank:], moments[rank:, :rank]).T, np.float64
    )
    return coefficients, moments[:rank, :rank] - coefficients @ moments[rank:, :rank]


def _get_root(covariance: FloatArray) -> FloatArray:
    values, vectors = np.linalg.eigh(covariance)
    return np.asarray(vectors * np.sqrt(np.maximum(values, _MIN_INNOVATION)))


def _select_second_lags(moments: FloatArray, rank: int, count: int) -> FloatArray:
    """Return orthonormal rows that span the useful directions of the second lag."""
    coefficients, innovation = _regress(moments, rank)
    order = np.r_[2 * rank : 3 * rank, rank : 2 * rank]
    lag_root = _get_root(_regress(moments[np.ix_(order, order)], rank)[1])
    _, gains, directions = np.linalg.svd(
        np.linalg.solve(_get_root(innovation), coefficients[:, rank:] @ lag_root)
    )
    selected = directions[gains**2 > _MIN_SECOND_LAG_GAIN + 8 * rank / count]
    selected = selected[: max(0, _MAX_EXTENDED_STATE - rank)]
    return np.asarray(np.linalg.qr(np.linalg.solve(lag_root.T, selected.T))[0].T)


def fit_dynamics(
    factors: FloatArray, information: FloatArray, is_consecutive: BoolArray
) -> tuple[FloatArray, FloatArray]:
    """Return the readout and transition matrices.

    `information` is the inverse covariance of the errors in `factors` [rank, second].
    `is_consecutive[t]` says whether columns t to t + 2 are consecutive seconds.
    """
    rank = len(factors)
    if rank == 0:
        return np.zeros((0, 0)), np.zeros((0, 0))
    whitening = np.linalg.cholesky(information).T
    factors = whitening @ factors
    lags = np.vstack([factors[:, 2:], factors[:, 1:-1], factors[:, :-2]])[:, is_consecutive]
    count = lags.shape[1] + 1
    moments = (lags @ lags.T + np.diag(np.tile(1 + factors.var(axis=1) / count**2, 3))) / count
    if (
        count < _MIN_ROWS_PER_FACTOR * rank
    ):  # Too few seconds for cross terms: each factor has its own AR(2).
        moments *= np.tile(np.eye(rank), (3, 3))
    second_lags = _select_second_lags(moments, rank, count)
    # Remove as much of the estimation error as a sample of this size certainly contains.
    error_share = max(0.0, 1 - math.sqrt(2 * rank / count)) ** 2
    projection = block_diag(np.eye(2 * rank), second_lags)
    moments = projection @ moments @ projection.T
    moments -= min(error_share, 0.9 * np.linalg.eigvalsh(moments)[0]) * np.eye(len(moments))
    coefficients, innovation = _regress(moments, rank)

    extra_count = len(second_lags)
    transition = np.vstack([coefficients, np.pad(second_lags, ((0, 0), (0, extra_count)))])
    innovation *= 1 + 2 * len(transition) / count
    root = _get_root(block_diag(innovation, np.zeros((extra_count, extra_count))))
    readout = np.linalg.solve(whitening, root[:rank])
    return readout, np.ascontiguousarray(np.linalg.solve(root, transition @ root))


def choose_inference(
    readout: FloatArray, transition: FloatArray, information: FloatArray, sensor_count: int
) -> tuple[FloatArray, FloatArray, bool]:
    """Return the readout, the transition, and whether the model needs the smoother.

    For the filter, the state is rescaled so that its constant prior has unit covariance. That
    prior is the steady state with a few more neighbours than factors, where it matters most.
    """
    identity = np.eye(len(transition))
    sparse = readout.T @ information @ readout * min(0.5, (len(readout) + 4) / sensor_count)
    prior = identity
    for _ in range(4):
        prior = identity + transition @ np.linalg.inv(np.linalg.inv(prior) + sparse) @ transition.T
    root = np.linalg.cholesky(prior)
    rescaled = np.ascontiguousarray(np.linalg.solve(root, transition @ root))
    slow_count = np.count_nonzero(np.linalg.eigvals(transition).real > _SLOW_POLE)
    if slow_count > _MAX_FILTERED_SLOW_MODES or (
        rescaled.size and np.linalg.norm(rescaled, 2) > _MAX_FILTER_GAIN
    ):
        return readout, transition, True
    return readout @ root, rescaled, False
