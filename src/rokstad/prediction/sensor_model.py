"""Kernels that build a sensor's predictive distribution and learn from its verified blocks."""

import math

import numpy as np

from rokstad.arrays import (
    Float32Array,
    FloatArray,
    IntArray,
    allocation_free_kernel,
    inline_kernel,
)
from rokstad.codec import factor_path
from rokstad.codec import path_model as path
from rokstad.codec.distribution import (
    ENTROPY,
    INDICES_PER_OCTAVE,
    INVERSE_DEVIATION,
    MIN_SCALE,
    OUTLIER_DISTANCE,
    QUANTIZER_VARIANCE,
    SCALE_INFORMATION,
    SUMMARY,
)
from rokstad.prediction import gaps
from rokstad.prediction.evidence import (
    CLEANED,
    CONTEXT_SECONDS,
    COST,
    IS_DISPUTED,
    WEIGHT,
    WEIGHTED_DEVIATION,
)
from rokstad.vectors import LANE_COUNT, broadcast_value, load_vector, replace_lane, store_vector

# Fields of a sensor's statistics, after those of `gaps`.
# NOISE is its innovation variance before quantization, and
# FACTOR_SCALE multiplies the variance that the factor filter reports. JUMP_RATE is the recent
# share of readings that were too far from their prediction for the search to reach.
NOISE, FACTOR_SCALE, JUMP_RATE, INFORMATION, _GRAM = range(gaps.COUNT_FIELDS, gaps.COUNT_FIELDS + 5)
# A row of the Gram matrix is one SIMD vector: the features, the residual and padding.
STATISTICS_SIZE = _GRAM + factor_path.FEATURE_COUNT * LANE_COUNT
# The lower limit of NOISE, in squared steps.
MIN_NOISE = 0.008
# The upper limit of NOISE, in squared steps.
_MAX_NOISE = 1e12
# Rows of a group's activity array. MISFIT / MISFIT_WEIGHT estimates by how much the noise
# variance of all sensors exceeded its usual value in that second.
MISFIT, MISFIT_WEIGHT, READING_COUNT, TOTAL_COST, _SPIKE_VOTES, GAP_STARTS = range(6)
ACTIVITY_ROWS = 6

INITIAL_PARAMETERS = (*gaps.INITIAL_COSTS, 0.2) + (0.0,) * factor_path.FEATURE_COUNT
_MISFIT_PRIOR_WEIGHT = 100.0
# In bits. Costlier readings are faults, which must not choose the other sensors' distribution.
_FAULT_COST = 20.0
_DISPUTE_VOTES = 1.3
_MAX_SHARP_ROW = int(INDICES_PER_OCTAVE * math.log2(0.3 / MIN_SCALE))
# An error of more deviations is a jump, unless it follows an outlier.
_JUMP_DISTANCE = 8.0
# JUMP_RATE is an average over about this many readings.
JUMP_MEMORY_READINGS = 200
# The variance of a jump that passes as an inlier, relative to the prediction's variance.
_HIDDEN_JUMP_VARIANCE = 20.0
# This much of a sensor's predictable residual counts as noise. The rest may be an error of the
# factors, which only the residuals can correct.
_OWN_SHARE = 0.3
# The ridge penalty of the regression on the features.
_RIDGE = 6.0
# Gauss-Seidel sweeps per update of that regression.
_SWEEP_COUNT = 6
_GRAM_DECAY = 0.975


@inline_kernel
def get_marker_cost(activity: FloatArray, column: int) -> float:
    """Return the code length in bits of a gap's start, given those of the neighbours."""
    others, markers = activity[READING_COUNT, column] + 2, activity[GAP_STARTS, column] + 1e-9
    return path.estimate_log2(1 + others / markers**2)


@allocation_free_kernel
def build_side(
    moments: FloatArray,
    growth: float,
    statistics: FloatArray,
    activity: FloatArray,
    offset: int,
    is_pooled: bool,
    side: FloatArray,
) -> None:
    """Fill `Prediction.side` from the factor filter's `moments` and the common misfit.

    `growth` is the ratio of the present volatility to the one that `moments` assumed. If the
    misfit `is_pooled`, every second has that of the whole block.
    """
    length, total, weight = len(side), 0.0, 0.0
    for time in range(offset - CONTEXT_SECONDS, offset + length if is_pooled else 0):
        total, weight = total + activity[MISFIT, time], weight + activity[MISFIT_WEIGHT, time]
    noise, misfit = statistics[NOISE], 1.0
    for time in range(-CONTEXT_SECONDS, length):
        if not is_pooled:
            total, weight = activity[MISFIT, offset + time], activity[MISFIT_WEIGHT, offset + time]
        is_jump = (total - misfit * weight) ** 2 > 32 * (weight + 1) * misfit**2
        prior_weight = 2.0 if is_jump else _MISFIT_PRIOR_WEIGHT
        misfit = (prior_weight * misfit + total + 0.5) / (prior_weight + weight + 0.5)
        misfit = min(max(misfit, 0.05), 1e8)
        if time >= 0:
            uncertain = moments[1, time] * statistics[FACTOR_SCALE]
            uncertain *= 1 + (growth - 1) * uncertain / (uncertain + 1)
            # The factor error grows with the neighbours' noise, unless the prior dominates it.
            variance = misfit * noise + uncertain + (misfit - 1) * min(uncertain, noise)
            side[time, path.MEAN], side[time, factor_path.MISFIT] = moments[0, time], misfit
            side[time, path.SCALE_INDEX] = path.get_scale_index(variance)
            side[time, factor_path.UNCERTAINTY] = uncertain / (
                uncertain + misfit * noise + QUANTIZER_VARIANCE
            )
            side[time, path.MARKER_COST] = get_marker_cost(activity, offset + time)


def compute_entropies(side: FloatArray, table: Float32Array, level: float) -> FloatArray:
    """Return the expected code length in bits of each symbol.

    Where the noise is far below a step, that depends on where the sample lies in its cell. A
    `level` of NaN says that this is unknown.
    """
    entropies = np.zeros(len(side))
    fill_entropies(side, table, level, entropies)
    return entropies


@allocation_free_kernel
def fill_entropies(
    side: FloatArray, table: Float32Array, level: float, entropies: FloatArray
) -> None:
    """Fill zero `entropies` with the result of `compute_entropies`."""
    for time in range(len(side)):
        row = path.get_table_row(side[time, path.SCALE_INDEX])
        if row > _MAX_SHARP_ROW or math.isnan(level):
            entropies[time] = table[row, SUMMARY, ENTROPY]
            continue
        offset = (side[time, path.MEAN] + level + 0.5) % 1 - 0.5
        for index in range(-1, 2):
            cost = path.get_error_cost(table, row, index - offset)
            entropies[time] += cost * 2.0**-cost


@inline_kernel
def _solve_coefficients(statistics: FloatArray, coefficients: FloatArray) -> None:
    """Improve the ridge regression on the features by Gauss-Seidel sweeps."""
    for _ in range(_SWEEP_COUNT):
        for row in range(factor_path.FEATURE_COUNT):
            base = _GRAM + row * LANE_COUNT
            value = statistics[base + factor_path.FEATURE_COUNT] - _RIDGE * coefficients[row]
            for column in range(factor_path.FEATURE_COUNT):
                value -= statistics[base + column] * coefficients[column]
            coefficients[row] += value / (statistics[base + row] + _RIDGE)
            coefficients[row] = min(max(coefficients[row], -3.0), 3.0)


@inline_kernel
def _update_parameters(
    statistics: FloatArray, parameters: FloatArray, state: FloatArray, uncertainty: float
) -> None:
    """Move what the path learned during a block into the sensor's lasting parameters."""
    octaves = min(max(2 * state[factor_path.SCALE_OFFSET] / INDICES_PER_OCTAVE, -30.0), 30.0)
    state[factor_path.SCALE_OFFSET] = state[factor_path.FACTOR_LAG_1] = state[
        factor_path.FACTOR_LAG_2
    ] = 0.0
    statistics[NOISE] = min(max(statistics[NOISE] * 2**octaves, MIN_NOISE), _MAX_NOISE)
    statistics[FACTOR_SCALE] = statistics[FACTOR_SCALE] ** 0.97 * 2 ** (octaves * uncertainty)
    _solve_coefficients(statistics, parameters[factor_path.COEFFICIENTS :])
    # A large change of scale means that the sensor's dynamics have changed too.
    decay = _GRAM_DECAY if abs(octaves) < 2 else 0.2
    for index in range(INFORMATION, STATISTICS_SIZE):
        statistics[index] *= decay
    parameters[factor_path.SCALE_GAIN] = (
        INDICES_PER_OCTAVE / math.log(2) / (40 + statistics[INFORMATION] / 2)
    )


@inline_kernel
def record_error(
    tables: Float32Array, shape: int, shape_costs: FloatArray, row: int, error: float
) -> float:
    """Add the code length of `error` to every shape's total, and return that under `shape`."""
    cost = path.get_error_cost(tables[shape], row, error)
    for index in range(shape_costs.size if cost < _FAULT_COST else 0):
        shape_costs[index] += path.get_error_cost(tables[index], row, error)
    return cost


@allocation_free_kernel
def learn_block(
    symbols: IntArray,
    side: FloatArray,
    parameters: FloatArray,
    stored_state: FloatArray,
    statistics: FloatArray,
    tables: Float32Array,
    shape: int,
    shape_costs: FloatArray,
    activity: FloatArray,
    offset: int,
    trace: FloatArray,
) -> tuple[float, float, float]:
    """Run the path model over verified `symbols`, and update every other array argument.

    `trace` must be zero. Returns the code length, and the log volatility's score and information.
    """
    table, length = tables[shape], symbols.size
    volatility_score = volatility_information = mean_uncertainty = own_variance = 0.0
    total_cost = previous_location = 0.0
    state, outlier_run = path.load_state(stored_state), 0
    for time in range(length):
        symbol, mean, uncertainty = (
            symbols[time],
            side[time, path.MEAN],
            side[time, factor_path.UNCERTAINTY],
        )
        location, row = factor_path.predict_symbol(side[time], parameters, state)
        features, level = factor_path.get_features(state, uncertainty), state[factor_path.LEVEL]
        total_cost += gaps.record_transition(
            side, parameters, state, symbol, statistics, trace, time
        )
        state, residual, score = factor_path.advance_state(
            table, state, symbol, side[time], location, row, parameters[factor_path.SCALE_GAIN]
        )
        if not path.is_index(symbol):
            outlier_run = 0
            continue

        error, precision = symbol - location, table[row, SUMMARY, INVERSE_DEVIATION] ** 2
        trace[COST, time] = record_error(tables, shape, shape_costs, row, error)
        total_cost += trace[COST, time]

        # An isolated outlier is a spike, which must not reach the factor analysis.
        squared_distance = error**2 * precision
        is_outlier = squared_distance > OUTLIER_DISTANCE**2
        is_jump = squared_distance > _JUMP_DISTANCE**2 and not outlier_run
        statistics[JUMP_RATE] += (is_jump - statistics[JUMP_RATE]) / JUMP_MEMORY_READINGS
        if squared_distance > factor_path.FAULT_DISTANCE**2:
            trace[CLEANED, time] = np.nan
        if outlier_run == 1 and not is_outlier and uncertainty < 0.7:
            trace[CLEANED, time - 1] = previous_location
        # If sensor after sensor has a spike in one second, the true spike is in the evidence: it
        # came from one of the first sensors, when nothing could contradict it.
        if not is_outlier:
            activity[_SPIKE_VOTES, offset + time] *= 0.7
            for spike_time in range(time - outlier_run, time if outlier_run <= 3 else 0):
                activity[_SPIKE_VOTES, offset + spike_time] += 1
                if activity[_SPIKE_VOTES, offset + spike_time] > _DISPUTE_VOTES:
                    trace[IS_DISPUTED, spike_time] = 1.0
                    for field in (MISFIT, MISFIT_WEIGHT, _SPIKE_VOTES):
                        activity[field, offset + spike_time] = 0.0
        outlier_run, previous_location = outlier_run + 1 if is_outlier else 0, location

        robustness = min(1.0, 6 / (squared_distance + 1e-9))
        variables = replace_lane(broadcast_value(0.0), factor_path.FEATURE_COUNT, residual)
        for index in range(factor_path.FEATURE_COUNT):
            variables = replace_lane(variables, index, features[index])
        variables *= precision * robustness
        for index in range(factor_path.FEATURE_COUNT):
            sums = load_vector(statistics, _GRAM + index * LANE_COUNT)
            store_vector(statistics, _GRAM + index * LANE_COUNT, sums + variables * features[index])

        # The scale score is attributed to the common noise and to the factors by their shares.
        information, share = table[row, SUMMARY, SCALE_INFORMATION] / 2, 1 - uncertainty**2
        activity[MISFIT, offset + time] += (
            share * side[time, factor_path.MISFIT] * (information + score)
        )
        activity[MISFIT_WEIGHT, offset + time] += share * information
        statistics[INFORMATION] += 2 * information
        volatility_score += uncertainty**4 * score
        volatility_information += uncertainty**4 * information
        mean_uncertainty += uncertainty / length

        own_variance += ((1 - uncertainty) * (location - mean - level) ** 2 - own_variance) / 8
        # Where few neighbours are known, nothing shows that a reading is a spike.
        hidden_share = _HIDDEN_JUMP_VARIANCE * statistics[JUMP_RATE] * uncertainty
        weight = robustness**2 / (
            (1 - uncertainty + hidden_share) / precision + _OWN_SHARE * own_variance
        )
        trace[WEIGHT, time] = weight
        trace[WEIGHTED_DEVIATION, time] = weight * (
            symbol - level if is_outlier else mean + residual
        )

    path.store_state(stored_state, state)
    gaps.finish_block(statistics, parameters, stored_state)
    _update_parameters(statistics, parameters, stored_state, mean_uncertainty)
    return total_cost, volatility_score, volatility_information
