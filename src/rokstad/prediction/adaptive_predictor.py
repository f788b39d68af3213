"""Prediction by a regression that is fitted along the block itself, for new regimes.

Each reading is regressed on the neighbours that are known in its second. The fit covers a short
context before the block, and the block's own earlier seconds, so it needs no model. It is linear
in the sensor's readings, so the search gets one weight per earlier symbol.
"""

import math
from collections.abc import Sequence

import numpy as np

from rokstad.arrays import Float32Array, FloatArray, IntArray, inline_kernel, kernel
from rokstad.codec import path_model as path
from rokstad.codec import regression_path
from rokstad.codec.distribution import get_table, get_tables
from rokstad.codec.quantizer import INDEX_LIMIT
from rokstad.codec.regression_path import ENERGY, RELEVANT_ENERGY, SIDE_COLUMNS, USUAL_VARIANCE
from rokstad.prediction import gaps, sensor_model
from rokstad.prediction import regression_kernels as kernels
from rokstad.prediction.evidence import TRACE_ROWS
from rokstad.prediction.history import History
from rokstad.prediction.readings import Readings
from rokstad.prediction.shapes import ShapeChoice
from rokstad.structs import compiled_struct, interpreted_method
from rokstad.vectors import (
    LANE_COUNT,
    broadcast_value,
    compute_dot,
    find_aligned_slice,
    load_prefix,
    load_vector,
    pad_size,
    replace_lane,
    select_larger,
    store_vector,
    sum_lanes,
)

# The sensor's readings before the block. More of them would prolong the effect of a disturbance.
_CONTEXT_ROWS = 24
# A young regime has had no disturbance, so this many of its readings are used.
_MAX_CONTEXT_ROWS = 96
# The CPU time of a prediction grows with the square of this.
_MAX_NEIGHBOURS = 47
# In symbols. The size of a prediction grows with the square of this.
_MAX_LENGTH = 256
# In squared steps.
_RIDGE = 25.0
# The ridge of the regression's constant, which leaves the level free.
_CONSTANT_RIDGE = 1e-3
# Per second, of the neighbours' mean absolute errors.
_ERROR_DECAY = 0.9
# Of the terms of `regression_path.get_variance_terms`. The last must be 0, since the search takes
# the variance before it has weighted the earlier symbols.
_TERM_WEIGHTS = (0.1, 0.5, 0.0, 0.3, 0.15, 0.02, 0.0)
_PARAMETERS = np.array(gaps.INITIAL_COSTS + _TERM_WEIGHTS)
# The limit, either way, of the running sum of the bits that this predictor saves.
_MAX_SAVING_BITS = 60.0


@kernel
def _gather_design(
    readings: Float32Array, index: int, first: int, start: int, lengths: IntArray,
    known_counts: IntArray, row_count: int,
) -> tuple[FloatArray, FloatArray]:  # fmt: skip
    """Return the design [second, feature] of a block at column `start`, and the sensor's context.

    The context is the last `row_count` readings of sensor `index` from column `first` on. The
    features are a constant, and the neighbours that are known throughout the context and longest
    after it. Sets each sensor's known symbols in `lengths`, which are negative if it lacks part of
    the context, and each symbol's known features in `known_counts`.
    """
    length, row = known_counts.size, row_count
    columns = np.arange(start - row_count, start + length)
    for column in range(start - 1, first - 1, -1):
        if row and not np.isnan(readings[index, column]):
            row -= 1
            columns[row] = column
    columns, context = columns[row:], np.empty(row_count - row)
    for row in range(context.size):
        context[row] = readings[index, columns[row]]
    for sensor in range(len(readings)):
        row = 0
        while row < columns.size and not np.isnan(readings[sensor, columns[row]]):
            row += 1
        lengths[sensor] = -1 if sensor == index else row - context.size
    neighbours, count = np.empty(_MAX_NEIGHBOURS, np.int64), 0
    for known_length in range(length, -1, -1):
        for sensor in range(len(readings) if count < _MAX_NEIGHBOURS else 0):
            if lengths[sensor] == known_length and count < _MAX_NEIGHBOURS:
                neighbours[count], count = sensor, count + 1
        if known_length:
            known_counts[known_length - 1] = count + 1
    design = np.ones((columns.size, count + 1))
    for feature in range(count):
        sensor = neighbours[feature]
        for row in range(columns.size):
            design[row, feature + 1] = readings[sensor, columns[row]] - readings[sensor, columns[0]]
    return design, context


@inline_kernel
def _eliminate_feature(
    errors: FloatArray, factors: FloatArray, index: int, count: int, gain: float
) -> float:
    """Remove feature `index` from `errors`, update its `factors`, and sum the absolute errors."""
    error, total = errors[index], broadcast_value(0.0)
    for first in range(index & -LANE_COUNT, count, LANE_COUNT):
        values = load_vector(factors, first)
        later = replace_lane(load_vector(errors, first), index - first, 0.0) - values * error
        store_vector(errors, first, later)
        store_vector(factors, first, values + later * gain)
        total += select_larger(later, later * -1.0)
    return sum_lanes(total)


@inline_kernel
def _regress_recursively(
    design: FloatArray,
    context: FloatArray,
    known_counts: IntArray,
    expected_counts: IntArray,
    workspace: FloatArray,
    side: FloatArray,
    needs_means: bool,
) -> None:
    pivots, errors, gains = workspace[0], workspace[1], workspace[2]
    error_sums, error_counts, root = workspace[3], workspace[4], workspace[5:]
    size, inflation, center = design.shape[1], 1.0, context[-1]
    for index in range(size):
        pivots[index] = _RIDGE if index else _CONSTANT_RIDGE
    count = size
    for row in range(len(design)):
        time, share = row - context.size, 1.0
        # Whole vectors are updated, so the columns of unknown features must be zero.
        while time >= 0 and count > known_counts[time]:
            count -= 1
            for index in range(count):
                root[index, count] = 0.0
        last = min(expected_counts[max(time, 0)], size - size // 8 - 1) - 1
        deviation = (1.25 * error_sums[last] + 0.5) / (error_counts[last] + 1)
        for first in range(0, count, LANE_COUNT):
            store_vector(errors, first, load_prefix(design[row], first, count - first))
        for index in range(count):
            pivot = pivots[index] + share * errors[index] ** 2
            gain = gains[index] = share * errors[index] / pivot
            share, pivots[index] = share * pivots[index] / pivot, pivot
            total = _eliminate_feature(errors, root[index], index, count, gain)
            if row and index < count - 1:
                error_sums[index] = _ERROR_DECAY * error_sums[index] + math.sqrt(share) * total
                error_counts[index] = _ERROR_DECAY * error_counts[index] + count - 1 - index
        if time < 0:
            continue
        if 2 * count >= expected_counts[time]:
            inflation = 1 / share
        fields = side[time]
        fields[USUAL_VARIANCE] = deviation**2 * inflation
        fields[ENERGY] = fields[RELEVANT_ENERGY] = 1.0
        if not needs_means:
            continue

        # `share` is 1 / (1 + leverage). `errors` is zero, and becomes inverse(previous Gram) @
        # design[row].
        for index in range(count - 1, -1, -1):
            start, products = index & -LANE_COUNT, broadcast_value(0.0)
            for first in range(pad_size(count) - LANE_COUNT, start - 1, -LANE_COUNT):
                products += load_vector(errors, first) * load_vector(root[index], first)
            value = gains[index] / share - sum_lanes(products)
            solution = replace_lane(load_vector(errors, start), index - start, value)
            store_vector(errors, start, solution)
        mean = center
        for earlier in range(row):
            weight = compute_dot(errors[:count], design[earlier])
            mean -= weight * center
            if earlier < context.size:
                mean += weight * context[earlier]
            else:
                fields[SIDE_COLUMNS + earlier - context.size] = weight
        fields[path.MEAN] = mean


@kernel
def _build_side(
    design: FloatArray, context: FloatArray, known_counts: IntArray, expected_counts: IntArray,
    needs_means: bool,
) -> FloatArray:  # fmt: skip
    """Return the regression's columns of `Prediction.side`, by recursive least squares.

    The first `known_counts[t]` features are known at symbol t, and those counts must not increase.
    One LDL factorization of the Gram matrix then serves every second. Its updates also yield each
    neighbour's error given the features before it, which estimates the sensor's own variance.
    """
    size, length = design.shape[1], known_counts.size
    buffer = np.zeros((5 + size) * pad_size(size) + LANE_COUNT)
    workspace = buffer[find_aligned_slice(buffer)].reshape(5 + size, -1)
    side = np.zeros((length, SIDE_COLUMNS + length * needs_means))
    _regress_recursively(
        design, context, known_counts, expected_counts, workspace, side, needs_means
    )
    return side


@compiled_struct
class AdaptivePredictor:
    """Predicts the `rows` of `readings`. It `is_preferred` while it beats the fitted models."""

    is_preferred: bool
    _saved_bits: float

    def __init__(self, readings: Readings, history: History, rows: slice) -> None:
        self.shape, self.is_preferred, self.is_regime_young = ShapeChoice(), False, True
        self._readings, self._history, self._rows = readings, history, rows
        self._saved_bits = -_MAX_SAVING_BITS
        self._prediction = path.Prediction(
            np.empty((0, 0)), _PARAMETERS, np.empty(path.STATE_SIZE), 0,
            is_regression=True, is_adaptive=True,
        )  # fmt: skip

    def record_saving(self, saved_bits: float) -> None:
        """Add what this predictor saved on a block. No single block reverses a clear preference."""
        step = min(max(saved_bits, -_MAX_SAVING_BITS / 2), _MAX_SAVING_BITS / 2)
        self._saved_bits = min(max(self._saved_bits + step, -_MAX_SAVING_BITS), _MAX_SAVING_BITS)
        self.is_preferred = self._saved_bits > 0

    @interpreted_method
    def predict_block(self, index: int, start: int, end: int) -> path.Prediction | None:
        """Return the prediction, or None without an earlier reading or without neighbours."""
        if (result := self._regress_block(index, start, end, None)) is None:
            return None
        self._prediction.side, self._prediction.state[:] = result
        self._prediction.shape = self.shape.index
        return self._prediction

    def _regress_block(
        self, index: int, start: int, end: int, expected_ends: IntArray | None
    ) -> tuple[FloatArray, FloatArray] | None:
        """Return the side information and the initial state.

        With `expected_ends`, it has only the scales for when each sensor is known up to its entry.
        """
        history, window, length = self._history, self._readings.window, end - start
        if length > _MAX_LENGTH:
            return None
        first = max(start - history.recent_seconds // 2, history.head - self._readings.length)
        readings = window.values[self._rows]
        lengths, known_counts = np.empty(len(readings), np.int64), np.empty(length, np.int64)
        row_count = _CONTEXT_ROWS
        if self.is_regime_young:
            row_count = min(max(start - history.regime_start, row_count), _MAX_CONTEXT_ROWS)
        design, context = _gather_design(
            readings, index, first - window.origin, start - window.origin, lengths, known_counts,
            row_count,
        )  # fmt: skip
        neighbour_count, expected_counts = design.shape[1] - 1, known_counts
        if not len(context) or neighbour_count < 2:
            return None
        if expected_ends is not None:
            negated = np.sort(-np.maximum(lengths, expected_ends - start))[:neighbour_count]
            expected_counts = 1 + negated.searchsorted(np.arange(0, -length, -1))
        side = _build_side(design, context, known_counts, expected_counts, expected_ends is None)
        state, activity = np.ones(path.STATE_SIZE), history.activity
        state[path.PREVIOUS], state[regression_path.LAGS :] = path.AFTER_INLIER, context[-1]
        offset = start - activity.origin
        kernels.complete_side(side, _PARAMETERS, state, 0.0, activity.values, offset)
        return side, state

    def forecast_entropies(
        self, index: int, start: int, end: int, _is_typical: bool
    ) -> FloatArray | None:
        """Return each symbol's expected bits, if all earlier periodic blocks arrive first."""
        delays = self._readings.compute_delays(self._rows.start + index)[self._rows]
        return self._estimate_entropies(index, start, end, end - delays)

    def compute_entropies(
        self, index: int, start: int, end: int, expected: Sequence[tuple[int, int, int]]
    ) -> FloatArray | None:
        """Return each symbol's entropy, given known blocks and `expected` (index, start, end)."""
        expected_ends = np.full(self._rows.stop - self._rows.start, start)
        for other, _, other_end in expected:
            expected_ends[other] = other_end
        return self._estimate_entropies(index, start, end, expected_ends)

    def learn_block(
        self, symbols: IntArray, prediction: path.Prediction
    ) -> tuple[float, FloatArray]:
        """Return the code length of verified `symbols`, and their trace."""
        side, state, length = prediction.side, prediction.state, len(symbols)
        # As in the path model, a second without an index repeats the latest one.
        is_index = (symbols > -INDEX_LIMIT) & (symbols < INDEX_LIMIT)
        sources = np.maximum.accumulate(is_index * np.arange(1, length + 1))
        values = np.append(state[regression_path.LAGS], symbols)[sources]
        side[:, path.MEAN] += side[:, SIDE_COLUMNS:] @ values
        trace = np.zeros((TRACE_ROWS, length))
        cost, _ = kernels.learn_block(
            symbols, side, _PARAMETERS.copy(), state, np.zeros(gaps.COUNT_FIELDS), get_tables(),
            self.shape.index, self.shape.costs, np.zeros((length, regression_path.TERM_COUNT)),
            trace,
        )  # fmt: skip
        return cost, trace

    def _estimate_entropies(
        self, index: int, start: int, end: int, expected_ends: IntArray
    ) -> FloatArray | None:
        if result := self._regress_block(index, start, end, expected_ends):
            return sensor_model.compute_entropies(result[0], get_table(self.shape.index), math.nan)
        return None
