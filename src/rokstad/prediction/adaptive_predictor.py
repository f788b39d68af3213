"""Prediction by a regression that is fitted along the block itself, for new regimes.

Each reading is regressed on the neighbours that are known in its second. The fit covers a short
context before the block, and the block's own earlier seconds, so it needs no model. It is linear
in the sensor's readings, so the search gets one weight per earlier symbol.
"""

import math
from collections.abc import Sequence

import numpy as np

from rokstad.arrays import FloatArray, IntArray, allocation_free_kernel
from rokstad.codec import path_model as path
from rokstad.codec import regression_path
from rokstad.codec.distribution import get_table, get_tables
from rokstad.codec.quantizer import INDEX_LIMIT
from rokstad.codec.regression_path import ENERGY, RELEVANT_ENERGY, SIDE_COLUMNS, USUAL_VARIANCE
from rokstad.prediction import gaps, sensor_model
from rokstad.prediction import regression_kernels as kernels
from rokstad.prediction.evidence import TRACE_ROWS, compute_dot
from rokstad.prediction.history import History
from rokstad.prediction.readings import Readings
from rokstad.prediction.shapes import ShapeChoice

# The sensor's readings before the block. More of them would prolong the effect of a disturbance.
_CONTEXT_ROWS = 24
# The CPU time of a prediction grows with the square of this.
_MAX_NEIGHBOURS = 63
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


@allocation_free_kernel
def _regress_recursively(
    design: FloatArray,
    context: FloatArray,
    known_counts: IntArray,
    expected_counts: IntArray,
    workspace: FloatArray,
    side: FloatArray,
) -> None:
    """Fill a zero `side` by recursive least squares on `design` [second, feature].

    The first `known_counts[t]` features are known at symbol t, and those counts must not increase.
    One LDL factorization of the Gram matrix then serves every second. Its updates also yield each
    neighbour's error given the features before it, which estimates the sensor's own variance.
    `workspace` [5 + feature, feature] must be zero.
    """
    pivots, errors, gains = workspace[0], workspace[1], workspace[2]
    error_sums, error_counts, root = workspace[3], workspace[4], workspace[5:]
    size, inflation = design.shape[1], 1.0
    for index in range(size):
        pivots[index] = _RIDGE if index else _CONSTANT_RIDGE
    for row in range(len(design)):
        time, share = row - context.size, 1.0
        count = known_counts[time] if time >= 0 else size
        last = min(expected_counts[max(time, 0)], size - size // 8 - 1) - 1
        deviation = (1.25 * error_sums[last] + 0.5) / (error_counts[last] + 1)
        for index in range(count):
            errors[index] = design[row, index]
        for index in range(count):
            error, total = errors[index], 0.0
            pivot = pivots[index] + share * error**2
            gain = gains[index] = share * error / pivot
            share, pivots[index] = share * pivots[index] / pivot, pivot
            later, factors = errors[index + 1 : count], root[index, index + 1 :]
            for other in range(later.size):
                later[other] -= error * factors[other]
                factors[other] += gain * later[other]
                total += abs(later[other])
            if row and later.size:
                error_sums[index] = _ERROR_DECAY * error_sums[index] + math.sqrt(share) * total
                error_counts[index] = _ERROR_DECAY * error_counts[index] + later.size
        if time < 0:
            continue

        # `share` is 1 / (1 + leverage). `gains` becomes inverse(previous Gram) @ design[row].
        for index in range(count - 1, -1, -1):
            total = compute_dot(gains[index + 1 : count], root[index, index + 1 :])
            gains[index] = gains[index] / share - total
        fields = side[time]
        for earlier in range(row):
            weight = compute_dot(gains[:count], design[earlier])
            if earlier < context.size:
                fields[path.MEAN] += weight * context[earlier]
            else:
                fields[SIDE_COLUMNS + earlier - context.size] = weight
        if 2 * count >= expected_counts[time]:
            inflation = 1 / share
        fields[USUAL_VARIANCE] = deviation**2 * inflation
        fields[ENERGY] = fields[RELEVANT_ENERGY] = 1.0


class AdaptivePredictor:
    """Predicts the `rows` of `readings`. It `is_preferred` while it beats the fitted models."""

    def __init__(self, readings: Readings, history: History, rows: slice) -> None:
        self.shape, self.is_preferred = ShapeChoice(), False
        self._readings, self._history, self._rows = readings, history, rows
        self._saved_bits = -_MAX_SAVING_BITS

    def record_saving(self, saved_bits: float) -> None:
        """Add what this predictor saved on a block. No single block reverses a clear preference."""
        step = min(max(saved_bits, -_MAX_SAVING_BITS / 2), _MAX_SAVING_BITS / 2)
        self._saved_bits = min(max(self._saved_bits + step, -_MAX_SAVING_BITS), _MAX_SAVING_BITS)
        self.is_preferred = self._saved_bits > 0

    def predict_block(
        self, index: int, start: int, end: int, expected_ends: IntArray | None = None
    ) -> path.Prediction | None:
        """Return the prediction, or None without an earlier reading or without neighbours.

        With `expected_ends`, its variances assume that each sensor is known up to its entry.
        """
        history, length = self._history, end - start
        first = max(start - history.recent_seconds // 2, history.head - self._readings.length)
        readings = history.get_readings(first, end)
        columns = np.flatnonzero(~np.isnan(readings[index, :-length]))[-_CONTEXT_ROWS:]
        if not len(columns) or length > _MAX_LENGTH:
            return None
        values = np.concatenate([readings.take(columns, axis=1), readings[:, -length:]], axis=1)
        is_known = ~np.isnan(values)
        is_known[index] = False
        lengths = is_known.argmin(axis=1) - len(columns)
        lengths[is_known.all(axis=1)] = length
        rows = (-lengths).argsort(kind="stable")[:_MAX_NEIGHBOURS]
        rows = rows[lengths[rows] >= 0]
        if len(rows) < 2:
            return None
        size, times = len(rows) + 1, np.arange(length)
        expected_counts = known_counts = 1 + (-lengths[rows]).searchsorted(-times)
        if expected_ends is not None:
            expected_lengths = np.maximum(lengths, expected_ends - start)
            expected_counts = 1 + np.sort(-expected_lengths)[: len(rows)].searchsorted(-times)

        design = np.ones((values.shape[1], size))
        design[:, 1:] = values[rows].T - values[rows, 0]
        center = values.item(index, len(columns) - 1)
        context = values[index, : len(columns)].astype(np.float64) - center
        workspace, side = np.zeros((5 + size, size)), np.zeros((length, SIDE_COLUMNS + length))
        _regress_recursively(design, context, known_counts, expected_counts, workspace, side)
        side[:, path.MEAN] += center * (1 - side[:, SIDE_COLUMNS:].sum(axis=1))
        state, activity = np.ones(path.STATE_SIZE), history.activity
        state[path.PREVIOUS], state[regression_path.LAGS :] = path.AFTER_INLIER, center
        offset = start - activity.origin
        kernels.complete_side(side, _PARAMETERS, state, 0.0, activity.values, offset)
        return path.Prediction(side, _PARAMETERS, state, get_table(self.shape.index), True)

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
        if prediction := self.predict_block(index, start, end, expected_ends):
            return sensor_model.compute_entropies(prediction.side, prediction.table, math.nan)
        return None
