"""A group's factor model: deviations from the sensors' levels are `loadings @ factors` + noise.

Factors have a standard normal prior. Outliers are removed one at a time by their leave-one-out
residual, so that a faulty sensor does not move the expected values of the others.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.linalg import eigh

from rokstad.arrays import BoolArray, FloatArray, inline_kernel, kernel, shared_function

# With fewer sensors, a disagreement cannot be attributed to one of them.
MIN_GROUP_SIZE = 3
# A residual of more standard deviations is an outlier.
OUTLIER_SCORE = 5.0
# The 80th percentile of the magnitude of a standard normal variable.
NORMAL_BULK_SCORE = 1.28
# A component is a factor if its singular value exceeds the largest one of noise by this ratio.
_NOISE_EDGE_MARGIN = 1.25


class Estimate(NamedTuple):
    """`factors` is [rows, factors]. The other arrays are [rows, sensors].

    `scores` are signed leave-one-out residuals in standard deviations, and NaN without a value.
    `variances` is the uncertainty of `factors @ loadings.T`.
    """

    factors: FloatArray
    scores: FloatArray
    variances: FloatArray


def estimate_factors(deviations: FloatArray, loadings: FloatArray, scales: FloatArray) -> Estimate:
    """Return the robust estimate for each row of `deviations`, in which NaN is a missing value.

    `loadings` is [sensors, factors]. `scales` has the noise of each element of `deviations`.
    """
    if deviations.shape != scales.shape or deviations.shape[1] != len(loadings):
        raise ValueError(f"shapes differ: {deviations.shape=}, {loadings.shape=}, {scales.shape=}")
    factors = np.zeros((len(deviations), loadings.shape[1]))
    estimate = Estimate(factors, np.empty(scales.shape), np.empty(scales.shape))
    deviations, loadings, scales = map(np.ascontiguousarray, (deviations, loadings, scales))
    estimate_rows(deviations, loadings, scales, *estimate)
    return estimate


@shared_function
def count_tolerated_outliers(sensor_count: int) -> int:
    """Return how many sensors can depart individually: a fifth, or a minority of up to three."""
    return max(sensor_count // 5, min((sensor_count - 1) // 2, 3))


def compute_bulk_scores(scores: FloatArray) -> FloatArray:
    """Return each row's largest score magnitude after the tolerated outliers, or 0 for too few."""
    return np.array([compute_bulk_score(row) for row in np.ascontiguousarray(scores)])


@kernel
def compute_bulk_score(scores: FloatArray) -> float:
    """Like `compute_bulk_scores`, for one row."""
    count = 0
    for score in scores:
        count += abs(score) < math.inf  # Reassociation can make `isfinite` always true.
    # The greatest magnitudes in descending order.
    largest = np.zeros(count_tolerated_outliers(count) + 1 if count >= MIN_GROUP_SIZE else 0)
    for score in scores:
        position = len(largest)
        while position and largest[position - 1] < abs(score) < math.inf:
            position -= 1
            if position + 1 < len(largest):
                largest[position + 1] = largest[position]
            largest[position] = abs(score)
    return largest[-1] if len(largest) else 0.0


def compute_row_medians(values: FloatArray, is_valid: BoolArray) -> FloatArray:
    """Return the median of each row's valid `values`, or 0 if it has none."""
    ordered = np.sort(np.where(is_valid, values, np.nan), axis=1)
    counts, indices = is_valid.sum(axis=1), np.arange(len(values))
    sums: FloatArray = ordered[indices, (counts - 1) // 2] + ordered[indices, counts // 2]
    return np.nan_to_num(sums / 2)


def compute_components(matrix: FloatArray, max_count: int) -> FloatArray:
    """Return the time series of the leading principal components, as orthonormal columns."""
    row_count, column_count = matrix.shape
    size = min(matrix.shape)
    if (count := min(max_count, size)) <= 0:
        return np.empty((row_count, 0))
    gram = matrix @ matrix.T if row_count <= column_count else matrix.T @ matrix
    vectors: FloatArray = eigh(gram, subset_by_index=(size - count, size - 1))[1][:, ::-1]
    return vectors if row_count <= column_count else np.linalg.qr(matrix @ vectors).Q


def compute_noise_edge(matrix: FloatArray) -> float:
    """Return the singular value that unit noise in `matrix` does not reach (Marchenko-Pastur)."""
    return _NOISE_EDGE_MARGIN * sum(map(math.sqrt, matrix.shape))


@kernel
def estimate_rows(
    deviations: FloatArray,
    loadings: FloatArray,
    scales: FloatArray,
    factors: FloatArray,
    scores: FloatArray,
    variances: FloatArray,
) -> None:
    """Fill the last three arrays with the result of `estimate_factors`."""
    sensor_count, rank = loadings.shape
    covariance, gain = np.empty((rank, rank)), np.empty(rank)
    # -1 for a sensor that the estimate includes, and 1 for any other.
    signs = np.empty(sensor_count)
    for row in range(len(deviations)):
        values, mean, included_count, is_solved = deviations[row], factors[row], 0, False
        for sensor in range(sensor_count):
            signs[sensor] = 1.0 if np.isnan(values[sensor]) else -1.0
            included_count += signs[sensor] < 0
        for removable_count in range(max(included_count - 1, 0) // 2, -1, -1):
            if not is_solved:
                _solve_row(mean, covariance, gain, loadings, values, scales[row], signs)
                for sensor in range(sensor_count):
                    variances[row, sensor] = _project_covariance(covariance, loadings[sensor], gain)
            worst, worst_score = -1, OUTLIER_SCORE
            for sensor in range(sensor_count):
                noise = scales[row, sensor] ** 2
                variance = max(noise + signs[sensor] * variances[row, sensor], 1e-6 * noise)
                score = (values[sensor] - _dot(loadings[sensor], mean)) / math.sqrt(variance)
                scores[row, sensor] = score
                if signs[sensor] < 0 and abs(score) > worst_score:
                    worst, worst_score = sensor, abs(score)
            if worst < 0 or not removable_count:
                break
            # An observation with negative noise variance undoes the original one. That is
            # unstable if the sensor had much influence, so the row is then solved again.
            noise, signs[worst] = -(scales[row, worst] ** 2), 1.0
            if is_solved := 0 <= variances[row, worst] < -noise / 2:
                total = _observe_value(
                    mean, covariance, gain, loadings[worst], values[worst], noise
                )
                for sensor in range(sensor_count):
                    variances[row, sensor] -= _dot(loadings[sensor], gain) ** 2 / total


@inline_kernel
def _solve_row(
    mean: FloatArray,
    covariance: FloatArray,
    gain: FloatArray,
    loadings: FloatArray,
    values: FloatArray,
    scales: FloatArray,
    signs: FloatArray,
) -> None:
    """Set `mean` and `covariance` to the posterior, given the values with negative `signs`."""
    for first in range(len(mean)):
        mean[first] = 0.0
        for second in range(len(mean)):
            covariance[first, second] = first == second
    for sensor in range(len(values)):
        if signs[sensor] < 0:
            noise = scales[sensor] ** 2
            _observe_value(mean, covariance, gain, loadings[sensor], values[sensor], noise)


@inline_kernel
def _observe_value(
    mean: FloatArray,
    covariance: FloatArray,
    gain: FloatArray,
    loading: FloatArray,
    value: float,
    noise: float,
) -> float:
    """Apply a Kalman update, and return the innovation variance. `gain` is left unnormalized."""
    total = _project_covariance(covariance, loading, gain) + noise
    innovation = value - _dot(loading, mean)
    for first in range(len(mean)):
        weight = gain[first] / total
        mean[first] += weight * innovation
        for second in range(len(mean)):
            covariance[first, second] -= weight * gain[second]
    return total


@inline_kernel
def _project_covariance(covariance: FloatArray, loading: FloatArray, gain: FloatArray) -> float:
    """Set `gain` to `covariance @ loading`, and return `loading @ gain`."""
    for index in range(len(gain)):
        gain[index] = _dot(covariance[index], loading)
    return _dot(loading, gain)


@inline_kernel
def _dot(left: FloatArray, right: FloatArray) -> float:
    total = 0.0
    for index in range(len(left)):
        total += left[index] * right[index]
    return total
