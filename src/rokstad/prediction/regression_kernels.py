"""Kernels of the regression of one sensor on lagged readings.

A feature is a row of the readings, and a lag in seconds, which is negative for a lead. Features are
ordered: a constant, the neighbours, the sensor's own lags from 1 up, and the target.
"""

import math

import numpy as np

from rokstad.arrays import Float32Array, FloatArray, IntArray, allocation_free_kernel, inline_kernel
from rokstad.codec import path_model as path
from rokstad.codec import regression_path
from rokstad.codec.distribution import INVERSE_DEVIATION, OUTLIER_DISTANCE, SCALE_SCORE, SUMMARY
from rokstad.codec.regression_path import COEFFICIENTS, LAG_COUNT, LAGS, TERM_COUNT, TERM_WEIGHTS
from rokstad.prediction import gaps, sensor_model
from rokstad.prediction.evidence import CLEANED, COST
from rokstad.vectors import LANE_COUNT, add_multiple, load_prefix, store_prefix, sum_lanes

# The sensor's own lags, and the target.
OWN_COUNT = LAG_COUNT + 1
# In squared steps, times the mean weight of a row.
RIDGE = 3.0
# It keeps a Gram matrix positive definite despite rounding errors.
RELATIVE_RIDGE = 1e-11
# A row's weight is the inverse of this plus the squared residuals around it.
_MIN_ROW_VARIANCE = 0.1
# Per second, of that average of squared residuals.
_RESIDUAL_GAIN = 0.3
# The weight, in features, of the prior value 1 of ENERGY.
_PRIOR_FEATURES = 0.5
# The weight, as a relevance, of the prior value 1 of RELEVANT_ENERGY.
_PRIOR_RELEVANCE = 1e-3
# An error of this many deviations is a spike, if the next reading fits the series without it.
_SPIKE_DISTANCE = 8.0


@allocation_free_kernel
def find_known_ends(values: Float32Array, rows: IntArray, limit: int, ends: IntArray) -> None:
    """Set `ends` to the column after each row's last reading before column `limit`, or to 0."""
    for index in range(rows.size):
        end = min(limit, values.shape[1])
        while end > 0 and np.isnan(values[rows[index], end - 1]):
            end -= 1
        ends[index] = end


@inline_kernel
def _hold_readings(
    series: Float32Array, first: int, center: float, target: FloatArray, start: int
) -> None:
    """Replace each NaN in the vector of `target` at `start` by the last known value, or zero."""
    held = target[start - 1] if start else 0.0
    for column in range(-1 if start else min(first, series.size - 1), -1, -1):
        if not np.isnan(series[column]):
            held = series[column] - center
            break
    for time in range(start, min(start + LANE_COUNT, target.size)):
        held = target[time] = held if np.isnan(target[time]) else target[time]


@allocation_free_kernel
def gather_features(
    values: Float32Array,
    rows: IntArray,
    lags: IntArray,
    centers: FloatArray,
    start: int,
    features: FloatArray,
) -> None:
    """Fill `features` [feature, second] from column `start` on. Readings hold until the next."""
    count = features.shape[1]
    for index in range(rows.size):
        series, target, center = values[rows[index]], features[index], centers[index]
        first = start - lags[index]
        low, high = min(max(-first, 0), count), max(min(count, series.size - first), 0)
        source, known = series[first + low :], target[low:high]
        for time in range(known.size):
            known[time] = source[time] - center
        target[:low], target[max(high, low) :] = 0.0, np.nan
        for time in range(0, count, LANE_COUNT):
            if np.isnan(sum_lanes(load_prefix(target, time, count - time))):
                _hold_readings(series, first, center, target, time)


@allocation_free_kernel
def compute_row_weights(residuals: FloatArray, weights: FloatArray) -> None:
    """Set `weights` to inverse local variances, so that no burst or fault dominates a fit."""
    average = residuals[0] ** 2
    for time in range(residuals.size):
        average += _RESIDUAL_GAIN * (residuals[time] ** 2 - average)
        weights[time] = average
    for time in range(residuals.size - 1, -1, -1):
        average += _RESIDUAL_GAIN * (residuals[time] ** 2 - average)
        weights[time] = 1 / ((weights[time] + average) / 2 + _MIN_ROW_VARIANCE)


@inline_kernel
def _subtract_earlier_rows(root: FloatArray, row: int) -> None:
    """Subtract `root[:row, row] @ root[:row, row:]` from `root[row, row:]`."""
    target, width = root[row], root.shape[1]
    for first in range(row, width, 2 * LANE_COUNT):
        second = first + LANE_COUNT
        low = load_prefix(target, first, width - first)
        high = load_prefix(target, second, width - second)
        for earlier in range(row):
            low -= load_prefix(root[earlier], first, width - first) * root[earlier, row]
            high -= load_prefix(root[earlier], second, width - second) * root[earlier, row]
        store_prefix(target, first, width - first, low)
        store_prefix(target, second, width - second, high)


@allocation_free_kernel
def factorize_gram(gram: FloatArray, row_count: float, order: IntArray, root: FloatArray) -> None:
    """Set `root` to the upper Cholesky factor of the regularized `gram`, permuted by `order`.

    Further columns of `root` must hold features in that order, and are whitened in place.
    """
    size = order.size
    for row in range(size):
        source, target = gram[order[row]], root[row]
        for column in range(row, size):
            target[column] = source[np.uint64(order[column])]
        ridge = RIDGE * gram[0, 0] / row_count * (row > 0) + RELATIVE_RIDGE * target[row]
        target[row] += ridge
        remainder = target[row:]
        _subtract_earlier_rows(root, row)
        remainder[0] = max(remainder[0], ridge)
        scale = 1 / math.sqrt(remainder[0])
        for column in range(remainder.size):
            remainder[column] *= scale


@allocation_free_kernel
def solve_filter(root: FloatArray, coefficients: FloatArray) -> None:
    """Set `coefficients` of the last features, whose products with them sum to the residual."""
    size = coefficients.size
    first = len(root) - size
    coefficients[size - 1] = 1.0
    for row in range(size - 2, -1, -1):
        total = 0.0
        for column in range(row + 1, size):
            total -= root[first + row, first + column] * coefficients[column]
        coefficients[row] = total / root[first + row, first + row]


@inline_kernel
def _add_feature(
    root: FloatArray, feature: int, count: int, relevance: float, sums: FloatArray
) -> None:
    """Add what the first `count` values of a whitened feature tell to `sums`."""
    size = len(root)
    whitened = root[feature, size : size + count]
    for own in range(OWN_COUNT):
        add_multiple(sums[own], root[feature, size - OWN_COUNT + own], whitened)
    for time in range(count if feature else 0):
        sums[OWN_COUNT, time] += whitened[time] ** 2
        sums[OWN_COUNT + 1, time] += 1.0
        sums[OWN_COUNT + 2, time] += relevance * whitened[time] ** 2
        sums[OWN_COUNT + 3, time] += relevance


@inline_kernel
def condition_on_neighbours(
    root: FloatArray,
    known_counts: IntArray,
    own_filter: FloatArray,
    sums: FloatArray,
    covariances: FloatArray,
) -> None:
    """Fill zero arrays with the law of the own features at each second, given the neighbours.

    Feature k is known for the first `known_counts[k]` seconds, which must not increase with k. The
    known features are then a prefix at every second, so one factorization serves the whole block.
    `sums` gets the OWN_COUNT means, then the numerator and denominator of each energy.
    `covariances` [own feature, own feature, second] gets the upper triangle.
    """
    first_own, length, unexplained = len(root) - OWN_COUNT, sums.shape[1], 0.0
    for feature in range(len(root) - 1, -1, -1):
        count = known_counts[feature] if feature < first_own else 0
        loadings, explained = root[feature, first_own:], 0.0
        for row in range(max(feature - first_own, 0), OWN_COUNT):
            explained += loadings[row] * own_filter[row]
            for column in range(row, OWN_COUNT if count < length else 0):
                covariances[row, column, count] += loadings[row] * loadings[column]
        unexplained += explained**2
        _add_feature(root, feature, count, explained**2 / unexplained, sums)
    for row in range(OWN_COUNT):
        for column in range(row, OWN_COUNT):
            total = 0.0
            for time in range(length):
                total += covariances[row, column, time]
                covariances[row, column, time] = total


@inline_kernel
def build_side(
    sums: FloatArray,
    covariances: FloatArray,
    has_context: bool,
    centers: FloatArray,
    row_count: float,
    total_weight: float,
    side: FloatArray,
) -> None:
    """Condition the target on its own lags too, and fill the regression's columns of `side`.

    It overwrites `covariances`. Unless the block `has_context`, lags before it are left out.
    """
    length = len(side)
    for pivot in range(LAG_COUNT):
        pivots = covariances[pivot, pivot]
        for time in range(length):
            pivots[time] = (has_context or time > pivot) / pivots[time]
        for row in range(pivot + 1, OWN_COUNT):
            for column in range(row, OWN_COUNT):
                target = covariances[row, column]
                left, right = covariances[pivot, row], covariances[pivot, column]
                for time in range(length):
                    target[time] -= left[time] * right[time] * pivots[time]
    for time in range(length):
        fields, mean = side[time], centers[LAG_COUNT] + sums[LAG_COUNT, time]
        for lag in range(LAG_COUNT - 1, -1, -1):
            total = covariances[lag, LAG_COUNT, time]
            for later in range(lag + 1, LAG_COUNT):
                total -= covariances[lag, later, time] * fields[COEFFICIENTS + later]
            fields[COEFFICIENTS + lag] = total * covariances[lag, lag, time]
            mean -= fields[COEFFICIENTS + lag] * (centers[lag] + sums[lag, time])
        feature_count, relevance = sums[OWN_COUNT + 1, time], sums[OWN_COUNT + 3, time]
        # Errors exceed the fit's residuals by the errors of the coefficients.
        inflation = (1 + (feature_count + OWN_COUNT) / row_count) ** 3
        variance = covariances[LAG_COUNT, LAG_COUNT, time] / total_weight * inflation
        fields[path.MEAN] = mean
        fields[regression_path.USUAL_VARIANCE] = variance if variance > 0 else 1.0
        fields[regression_path.ENERGY] = (sums[OWN_COUNT, time] + _PRIOR_FEATURES) / (
            feature_count + _PRIOR_FEATURES
        )
        fields[regression_path.RELEVANT_ENERGY] = (sums[OWN_COUNT + 2, time] + _PRIOR_RELEVANCE) / (
            relevance + _PRIOR_RELEVANCE
        )


@allocation_free_kernel
def complete_side(
    side: FloatArray,
    parameters: FloatArray,
    stored_state: FloatArray,
    scale_offset: float,
    activity: FloatArray,
    offset: int,
) -> None:
    """Fill the costs of markers, and the scales along a path whose errors are all typical."""
    state = path.load_state(stored_state)
    for time in range(len(side)):
        terms = regression_path.get_variance_terms(side[time], state, 0.0)
        variance = regression_path.sum_terms(terms, parameters)
        side[time, path.SCALE_INDEX] = regression_path.get_scale_index(variance) + scale_offset
        side[time, path.MARKER_COST] = sensor_model.get_marker_cost(activity, offset + time)
        state = regression_path.advance_state(state, 0, side[time], 0.8 * math.sqrt(variance))


@allocation_free_kernel
def learn_block(
    symbols: IntArray,
    side: FloatArray,
    parameters: FloatArray,
    stored_state: FloatArray,
    gap_counts: FloatArray,
    tables: Float32Array,
    shape: int,
    shape_costs: FloatArray,
    gradients: FloatArray,
    trace: FloatArray,
) -> tuple[float, float]:
    """Run the path model over verified `symbols`, and update every other array argument.

    `gradients` [second, term] gets the log likelihood's derivatives by the terms' log weights. It
    and `trace` must be zero. Returns the code length, and the mean excess of the scale index over
    the expected one.
    """
    table, state = tables[shape], path.load_state(stored_state)
    total_cost = scale_excess = spike = spike_limit = 0.0
    for time in range(symbols.size):
        symbol, fields = symbols[time], side[time]
        total_cost += gaps.record_transition(
            side, parameters, state, symbol, gap_counts, trace, time
        )
        location, row = regression_path.predict_symbol(fields, parameters, state)
        terms = regression_path.get_variance_terms(fields, state, location - state[LAGS])
        state = regression_path.advance_state(state, symbol, fields, location)
        if not path.is_index(symbol):
            spike = 0.0
            continue
        error, inverse_deviation = symbol - location, table[row, SUMMARY, INVERSE_DEVIATION]
        trace[COST, time] = sensor_model.record_error(tables, shape, shape_costs, row, error)
        total_cost += trace[COST, time]
        scale_excess += (row - fields[path.SCALE_INDEX]) / symbols.size

        if spike and abs(error + fields[COEFFICIENTS] * spike) < spike_limit:
            trace[CLEANED, time - 1] -= spike
        distance = abs(error) * inverse_deviation
        spike = error if distance > _SPIKE_DISTANCE else 0.0
        spike_limit = OUTLIER_DISTANCE / inverse_deviation

        variance = regression_path.sum_terms(terms, parameters)
        slope = 1 / variance - 0.5 / (variance + regression_path.ROUNDING_VARIANCE)
        slope *= table[row, path.get_table_column(distance), SCALE_SCORE]
        for term in range(TERM_COUNT):
            gradients[time, term] = slope * parameters[TERM_WEIGHTS + term] * terms[term]
    path.store_state(stored_state, state)
    gaps.finish_block(gap_counts, parameters, stored_state)
    return total_cost, scale_excess
