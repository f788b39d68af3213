"""Kalman smoother of the factors, for fields in which neighbouring seconds say much.

The rows of its matrices are padded with zeros to whole SIMD vectors.
"""

import numpy as np

from rokstad.arrays import FloatArray, inline_kernel, kernel
from rokstad.prediction.evidence import CONTEXT_SECONDS, DIFFUSE_PRECISION, store_moments
from rokstad.vectors import (
    LANE_COUNT,
    add_multiple,
    broadcast_value,
    compute_dot,
    find_aligned_slice,
    load_vector,
    pad_size,
    replace_lane,
    store_vector,
)

_MIN_PIVOT = 1e-9
# The most terms of the series that sums to a smoothed variance.
_MAX_VARIANCE_TERMS = 12
# That series ends with the first term below this share of its sum.
_VARIANCE_TOLERANCE = 0.05
# The matrices of the workspace, besides one per second.
_SHARED_MATRICES = 6


@inline_kernel
def _invert_matrix(matrix: FloatArray, pivot_row: FloatArray) -> None:
    """Invert a positive definite matrix in place, by symmetric sweeps."""
    rank, width = matrix.shape
    for pivot in range(rank):
        reciprocal = 1 / max(matrix[pivot, pivot], _MIN_PIVOT)
        for column in range(0, width, LANE_COUNT):
            store_vector(pivot_row, column, load_vector(matrix[pivot], column) * -1.0)
        for column in range(0, width, LANE_COUNT):
            lane = pivot - column
            scaled = replace_lane(load_vector(matrix[pivot], column), lane, -1.0) * reciprocal
            for row in range(rank):
                values = replace_lane(load_vector(matrix[row], column), lane, 0.0)
                store_vector(matrix[row], column, values + scaled * pivot_row[row])
            store_vector(matrix[pivot], column, scaled)
    for column in range(0, width, LANE_COUNT):
        for row in range(rank):
            store_vector(matrix[row], column, load_vector(matrix[row], column) * -1.0)


@inline_kernel
def _multiply_vector(vector: FloatArray, matrix: FloatArray, product: FloatArray) -> None:
    """Set `product` to `vector @ matrix`."""
    for column in range(0, matrix.shape[1], LANE_COUNT):
        total = broadcast_value(0.0)
        for row in range(len(matrix)):
            total += load_vector(matrix[row], column) * vector[row]
        store_vector(product, column, total)


@inline_kernel
def _multiply_matrices(left: FloatArray, right: FloatArray, product: FloatArray) -> None:
    """Set `product` to `left @ right`, four rows at a time. Both have padding rows too."""
    for row in range(0, len(right), 4):
        rows = left[row], left[row + 1], left[row + 2], left[row + 3]
        for column in range(0, right.shape[1], LANE_COUNT):
            first = second = third = fourth = broadcast_value(0.0)
            for inner in range(len(right)):
                values = load_vector(right[inner], column)
                first, second = first + values * rows[0][inner], second + values * rows[1][inner]
                third, fourth = third + values * rows[2][inner], fourth + values * rows[3][inner]
            store_vector(product[row], column, first)
            store_vector(product[row + 1], column, second)
            store_vector(product[row + 2], column, third)
            store_vector(product[row + 3], column, fourth)


@inline_kernel
def _compute_variance(
    covariances: FloatArray, transposed: FloatArray, loading: FloatArray, vectors: FloatArray
) -> float:
    """Return the variance of `loading @ factors` in the first second of `covariances`.

    It is a series over the later seconds, which converges at once where many sensors are known.
    """
    variance, rank, vector = 0.0, loading.size, loading
    for time in range(min(len(covariances), _MAX_VARIANCE_TERMS)):
        _multiply_vector(vector, covariances[time][:rank], vectors[0])
        term = compute_dot(vector, vectors[0])
        variance += term
        if term < _VARIANCE_TOLERANCE * variance:
            break
        vector = vectors[1]
        _multiply_vector(vectors[0], transposed, vector)
    return variance


@inline_kernel
def _run_smoother(
    evidence: FloatArray, first: int, transition: FloatArray, volatility: float,
    loading: FloatArray, moments: FloatArray, matrices: FloatArray, means: FloatArray,
) -> None:  # fmt: skip
    rank, (count, width) = loading.size, means.shape
    padded, coupling, gain, carried = matrices[0], matrices[2], matrices[3], matrices[4]
    transposed, vectors, covariances = matrices[1][:rank], matrices[5], matrices[_SHARED_MATRICES:]
    for row in range(rank):
        for column in range(rank):
            padded[row, column] = transposed[column, row] = transition[row, column]
    _multiply_matrices(matrices[1], padded[:rank], coupling)
    for time in range(count):
        covariance, source, entry = covariances[time][:rank], evidence[:, first + time], rank
        for row in range(rank):
            for column in range(row + 1):
                covariance[row, column] = covariance[column, row] = source[np.uint64(entry)]
                entry += 1
        diagonal, coupling_weight = 1.0 if time else DIFFUSE_PRECISION, 1.0 * (time < count - 1)
        for column in range(0, width, LANE_COUNT):
            for row in range(rank):
                values = replace_lane(broadcast_value(0.0), row - column, diagonal)
                values += load_vector(covariance[row], column) * volatility
                values += load_vector(coupling[row], column) * coupling_weight
                store_vector(covariance[row], column, values - load_vector(carried[row], column))
        _invert_matrix(covariance, vectors[0])
        for row in range(rank):
            vectors[1, row] += volatility * source[row]
        _multiply_vector(vectors[1], covariance, means[time])
        _multiply_vector(means[time], transposed, vectors[1])
        _multiply_matrices(padded, covariance, gain)
        _multiply_matrices(gain, transposed, carried)

    for time in range(count - 1, CONTEXT_SECONDS - 1, -1):
        if time < count - 1:
            _multiply_vector(means[time + 1], padded[:rank], vectors[2])
            _multiply_vector(vectors[2], covariances[time][:rank], vectors[3])
            add_multiple(means[time], 1.0, vectors[3])
        variance = _compute_variance(covariances[time:], transposed, loading, vectors)
        store_moments(moments, time, compute_dot(loading, means[time]), volatility * variance)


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
    law N(means[t] + covariances[t] @ transition.T @ factors[t + 1], volatility * covariances[t]).
    """
    count, width = moments.shape[1] + CONTEXT_SECONDS, pad_size(max(loading.size, 1))
    buffer = np.zeros((_SHARED_MATRICES + count) * width**2 + LANE_COUNT)
    _run_smoother(
        evidence, offset - CONTEXT_SECONDS, transition, volatility, loading, moments,
        buffer[find_aligned_slice(buffer)].reshape(-1, width, width), np.empty((count, width)),
    )  # fmt: skip
