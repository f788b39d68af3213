"""Filter of the factors with a constant prior covariance.

No second's covariance depends on another's, so the matrix work vectorizes over time. It takes a
fraction of the smoother's CPU, and loses little where innovations dwarf the estimation errors.
"""

import math

import numpy as np

from rokstad.arrays import FloatArray, kernel
from rokstad.prediction.evidence import CONTEXT_SECONDS, DIFFUSE_PRECISION, store_moments


@kernel
def filter_factors(
    evidence: FloatArray,
    offset: int,
    transition: FloatArray,
    volatility: float,
    loading: FloatArray,
    moments: FloatArray,
) -> None:
    """Set `moments` [2, second] to the mean and variance of `loading @ factors` from `offset` on.

    `volatility` is the variance of each factor's one-step prediction.
    """
    rank, count, first = loading.size, moments.shape[1] + CONTEXT_SECONDS, offset - CONTEXT_SECONDS
    precisions = np.empty(count)
    for time in range(count):
        precisions[time] = (1.0 if time else DIFFUSE_PRECISION) / volatility

    # Cholesky factors of all seconds at once, with inverted diagonals. Row `rank` appends the
    # loading, so it becomes the forward substitution whose squared norm is the variance.
    root = np.empty((rank + 1, rank, count))
    variances = np.zeros(count)
    for row in range(rank + 1):
        for column in range(min(row + 1, rank)):
            if row == rank:
                for time in range(count):
                    root[row, column, time] = loading[column]
            else:
                source = evidence[rank + row * (row + 1) // 2 + column, first:]
                for time in range(count):
                    root[row, column, time] = source[time]
            for inner in range(column):
                for time in range(count):
                    root[row, column, time] -= root[row, inner, time] * root[column, inner, time]
            if row == column:
                for time in range(count):
                    pivot = max(root[row, row, time], 0.0) + precisions[time]
                    root[row, row, time] = 1 / math.sqrt(pivot)
            else:
                for time in range(count):
                    root[row, column, time] *= root[column, column, time]
            if row == rank:
                for time in range(count):
                    variances[time] += root[row, column, time] ** 2

    previous, solution = np.zeros(rank), np.empty(rank)
    for time in range(count):
        for row in range(rank):
            predicted = 0.0
            for column in range(rank):
                predicted += transition[row, column] * previous[column]
            value = predicted * precisions[time] + evidence[row, first + time]
            for column in range(row):
                value -= root[row, column, time] * solution[column]
            solution[row] = value * root[row, row, time]
        mean = 0.0
        for row in range(rank - 1, -1, -1):
            value = solution[row] * root[row, row, time]
            for column in range(row):
                solution[column] -= root[row, column, time] * value
            previous[row] = value
            mean += loading[row] * value
        store_moments(moments, time, mean, variances[time])
