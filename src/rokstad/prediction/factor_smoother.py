"""Kalman smoother of the factors, for fields in which neighbouring seconds say much."""

import numpy as np

from rokstad.arrays import FloatArray, inline_kernel, kernel
from rokstad.prediction.evidence import (
    CONTEXT_SECONDS,
    DIFFUSE_PRECISION,
    add_multiple,
    compute_dot,
    store_moments,
)

_MIN_PIVOT = 1e-9
# The most terms of the series that sums to a smoothed variance.
_MAX_VARIANCE_TERMS = 12
# That series ends with the first term below this share of its sum.
_VARIANCE_TOLERANCE = 0.05


@inline_kernel
def _invert_matrix(matrix: FloatArray, column: FloatArray) -> None:
    """Invert a positive definite matrix in place from its lower triangle, by symmetric sweeps."""
    size = np.uint64(column.size)  # Unsigned indices need no check for negative values.
    for pivot in range(size):
        reciprocal = 1 / max(matrix[pivot, pivot], _MIN_PIVOT)
        for row in range(size):
            column[row] = matrix[max(row, pivot), min(row, pivot)]
        for row in range(size):
            factor = column[row] * reciprocal
            for inner in range(row + np.uint64(1)):
                matrix[row, inner] -= factor * column[inner]
        for row in range(size):
            matrix[max(row, pivot), min(row, pivot)] = column[row] * reciprocal
        matrix[pivot, pivot] = -reciprocal
    for row in range(size):
        for inner in range(row + np.uint64(1)):
            matrix[row, inner] = matrix[inner, row] = -matrix[row, inner]


@inline_kernel
def _compute_variance(covariances: FloatArray, gains: FloatArray, vectors: FloatArray) -> float:
    """Return the variance of `vectors[0] @ factors` in the first second of the arguments.

    It is a series over the later seconds, which converges at once where many sensors are known.
    """
    variance, rank = 0.0, vectors.shape[1]
    for time in range(min(len(covariances), len(vectors) - 1)):
        term, vector = 0.0, vectors[time]
        for row in range(rank):
            term += vector[row] * compute_dot(covariances[time, row], vector)
        variance += term
        if term < _VARIANCE_TOLERANCE * variance:
            break
        for row in range(rank):
            vectors[time + 1, row] = compute_dot(gains[time, row], vector)
    return variance


@kernel
def smooth_factors(
    evidence: FloatArray,
    offset: int,
    transition: FloatArray,
    volatility: float,
    loading: FloatArray,
    moments: FloatArray,
) -> None:
    """Set `moments` [2, second] to the mean and variance of `loading @ factors` from `offset` on.

    `volatility` is the variance of each factor's innovation. The joint precision of all seconds
    is block tridiagonal. Forward elimination leaves the factors of second t with the conditional
    law N(means[t] + gains[t].T @ factors[t + 1], volatility * covariances[t]).
    """
    rank, count, first = loading.size, moments.shape[1] + CONTEXT_SECONDS, offset - CONTEXT_SECONDS
    if rank == 0:
        for time in range(count):
            store_moments(moments, time, 0.0, 0.0)
        return
    covariances, gains = np.empty((count, rank, rank)), np.empty((count, rank, rank))
    means, vectors = np.zeros((count, rank)), np.zeros((_MAX_VARIANCE_TERMS + 1, rank))
    coupling, carried, vector = np.zeros((rank, rank)), np.zeros((rank, rank)), vectors[0]
    np.dot(transition.T, transition, coupling)
    for time in range(count):
        covariance, entry = covariances[time], rank
        for row in range(rank):
            for column in range(row + 1):
                prior = (time < count - 1) * coupling[row, column] - carried[row, column]
                covariance[row, column] = prior + volatility * evidence[entry, first + time]
                entry += 1
            covariance[row, row] += 1.0 if time else DIFFUSE_PRECISION
        _invert_matrix(covariance, vector)
        for row in range(rank):
            vector[row] = volatility * evidence[row, first + time]
            vector[row] += compute_dot(transition[row], means[time - 1]) if time else 0.0
        for row in range(rank):
            means[time, row] = compute_dot(covariance[row], vector)
        np.dot(transition, covariance, gains[time])
        np.dot(gains[time], transition.T, carried)

    for row in range(rank):
        vector[row] = loading[row]
    for time in range(count - 1, CONTEXT_SECONDS - 1, -1):
        for row in range(rank if time < count - 1 else 0):
            add_multiple(means[time], means[time + 1, row], gains[time, row])
        mean = compute_dot(loading, means[time])
        variance = volatility * _compute_variance(covariances[time:], gains[time:], vectors)
        store_moments(moments, time, mean, variance)
