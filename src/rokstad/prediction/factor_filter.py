"""Filter of the factors with a constant prior covariance.

No second's covariance depends on another's, so each SIMD lane takes one second. It takes a
fraction of the smoother's CPU, and loses little where innovations dwarf the estimation errors.
"""

import numpy as np

from rokstad.arrays import FloatArray, inline_kernel, kernel
from rokstad.prediction.evidence import CONTEXT_SECONDS, DIFFUSE_PRECISION, store_moments
from rokstad.vectors import (
    LANE_COUNT,
    Vector,
    broadcast_value,
    find_aligned_slice,
    load_prefix,
    load_vector,
    replace_lane,
    select_larger,
    shift_lanes,
    store_vector,
    sum_lanes,
)

# The means have converged once their squared changes sum to this share of the prior variance.
_MEAN_TOLERANCE = 1e-4
# The rows of the workspace, besides one per factor.
_SHARED_ROWS = 5


@inline_kernel
def _substitute_forward(root: FloatArray, row: int, value: Vector, solution: FloatArray) -> Vector:
    """Store and return entry `row` of the solution of a unit lower triangular system."""
    for column in range(row):
        value -= load_vector(root[row, column], 0) * load_vector(solution[column], 0)
    store_vector(solution[row], 0, value)
    return value


@inline_kernel
def _factorize_precisions(
    evidence: FloatArray, first: int, count: int, prior: Vector, root: FloatArray,
    solution: FloatArray,
) -> None:  # fmt: skip
    """Set `root` [row, column, second] to the LDL factors, with inverted pivots on the diagonal."""
    entry = len(root)
    for row in range(len(root)):
        pivot = load_prefix(evidence[entry + row], first, count)
        for column in range(row):
            value = load_prefix(evidence[entry + column], first, count)
            value = _substitute_forward(root, column, value, solution)
            factor = value * load_vector(root[column, column], 0)
            store_vector(root[row, column], 0, factor)
            pivot -= value * factor
        pivot = select_larger(pivot, broadcast_value(0.0)) + prior
        store_vector(root[row, row], 0, broadcast_value(1.0) / pivot)
        entry += row + 1


@inline_kernel
def _update_means(
    evidence: FloatArray, first: int, count: int, prior: Vector, transition: FloatArray,
    workspace: FloatArray,
) -> float:  # fmt: skip
    """Filter each second from the present means of its predecessor. Return the squared change."""
    means, previous, solution = workspace[0], workspace[1], workspace[2]
    root, rank, change = workspace[_SHARED_ROWS:], len(transition), broadcast_value(0.0)
    for row in range(rank):
        value = broadcast_value(0.0)
        for column in range(rank):
            value += load_vector(previous[column], 0) * transition[row, column]
        value = value * prior + load_prefix(evidence[row], first, count)
        _substitute_forward(root, row, value, solution)
    for row in range(rank - 1, -1, -1):
        value = load_vector(solution[row], 0) * load_vector(root[row, row], 0)
        for later in range(rank - 1, row, -1):
            index = np.uint64(later)  # An unsigned index needs no check for negative values.
            value -= load_vector(root[index, row], 0) * load_vector(means[index], 0)
        difference = value - load_vector(means[row], 0)
        change += difference * difference
        store_vector(means[row], 0, value)
        store_vector(previous[row], 0, shift_lanes(value, previous[row, 0]))
    return sum_lanes(change)


@inline_kernel
def _run_filter(
    evidence: FloatArray, offset: int, transition: FloatArray, volatility: float,
    loading: FloatArray, moments: FloatArray, workspace: FloatArray,
) -> None:  # fmt: skip
    means, previous, solution = workspace[0], workspace[1], workspace[2]
    locations, variances, root = workspace[3, 0], workspace[4, 0], workspace[_SHARED_ROWS:]
    end = moments.shape[1] + CONTEXT_SECONDS
    for time in range(0, end, LANE_COUNT):
        first, count = offset - CONTEXT_SECONDS + time, min(end - time, LANE_COUNT)
        prior = replace_lane(broadcast_value(1.0), -time, DIFFUSE_PRECISION) / volatility
        _factorize_precisions(evidence, first, count, prior, root, solution)
        for row in range(loading.size):
            store_vector(previous[row], 0, broadcast_value(means[row, LANE_COUNT - 1]))
            store_vector(means[row], 0, load_vector(previous[row], 0))
        # Iteration k makes second k exact. Where many sensors are known, few are needed.
        for _ in range(count):
            change = _update_means(evidence, first, count, prior, transition, workspace)
            if change < _MEAN_TOLERANCE * volatility:
                break
        location = variance = broadcast_value(0.0)
        for row in range(loading.size):
            value = _substitute_forward(root, row, broadcast_value(loading[row]), solution)
            variance += value * value * load_vector(root[row, row], 0)
            location += load_vector(means[row], 0) * loading[row]
        store_vector(locations, 0, location)
        store_vector(variances, 0, variance)
        for lane in range(count):
            store_moments(moments, time + lane, locations[lane], variances[lane])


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
    row_count, width = _SHARED_ROWS + loading.size, max(loading.size, 1)
    buffer = np.zeros((row_count * width + 1) * LANE_COUNT)
    workspace = buffer[find_aligned_slice(buffer)].reshape(row_count, width, LANE_COUNT)
    _run_filter(evidence, offset, transition, volatility, loading, moments, workspace)
