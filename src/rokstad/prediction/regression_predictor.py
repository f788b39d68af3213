"""Prediction of a group's sensors, each by its own regression on sensors of any kind."""

import math
from collections.abc import Sequence

import numpy as np
from scipy.linalg.lapack import dposv

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec import path_model as path
from rokstad.codec import regression_path
from rokstad.codec.distribution import get_table, get_tables
from rokstad.codec.regression_path import ENERGY, RELEVANT_ENERGY, TERM_COUNT, TERM_WEIGHTS
from rokstad.prediction import gaps, sensor_model
from rokstad.prediction import regression_kernels as kernels
from rokstad.prediction.history import History
from rokstad.prediction.readings import Readings
from rokstad.prediction.regression import Regression, find_sample
from rokstad.prediction.shapes import ShapeChoice
from rokstad.structs import compiled_struct, interpreted_method

# Of the terms of `regression_path.get_variance_terms`.
_INITIAL_TERM_WEIGHTS = (0.3, 0.15, 0.2, 0.15, 0.15, 0.1, 0.03)
# A term that is useless now must be able to return.
_MIN_TERM_WEIGHT = 0.002
# The upper limit of a term's weight.
_MAX_TERM_WEIGHT = 3.0
# The term weights follow about this many readings.
_TERM_MEMORY_READINGS = 10_000
# The prior precision of each log weight, which damps its steps.
_TERM_PRECISION = 60.0 * np.eye(TERM_COUNT)
# Per block, of the correction of a sensor's expected scales.
_SCALE_OFFSET_GAIN = 0.15
_ENERGIES = slice(ENERGY, RELEVANT_ENERGY + 1)


def _pool_energies(side: FloatArray) -> FloatArray:
    """Return the geometric mean of each energy over a block."""
    return np.asarray(np.exp(np.log(side[:, _ENERGIES]).sum(axis=0) / len(side)))


class _Sensor:
    """A sensor's regression, and its path model after the block that ends at `state_second`."""

    def __init__(self, regression: Regression, state_second: int) -> None:
        self.regression, self.state_second, self.scale_offset = regression, state_second, 0.0
        self.state = np.ones(path.STATE_SIZE)
        self.state[path.PREVIOUS] = path.AFTER_INLIER
        self.parameters = np.array(gaps.INITIAL_COSTS + _INITIAL_TERM_WEIGHTS)
        self.gap_counts = np.zeros(gaps.COUNT_FIELDS)
        # Those of the last block stand for the seconds at which no neighbour is known yet.
        self.energies: FloatArray = np.ones(2)


@compiled_struct
class RegressionPredictor:
    """The regressions of a group whose first sensor is `first_row` of `readings`.

    The sensors share the weights of the variance's terms, and the shape of the distribution.
    """

    shape: ShapeChoice

    def __init__(self, readings: Readings, history: History, first_row: int) -> None:
        self.shape = ShapeChoice()
        self._readings, self._activity, self._first_row = readings, history.activity, first_row
        self._sensors: dict[int, _Sensor] = {}
        self._term_weights = np.array(_INITIAL_TERM_WEIGHTS)
        parameters, state = np.empty(TERM_WEIGHTS + TERM_COUNT), np.empty(path.STATE_SIZE)
        self._prediction = path.Prediction(
            np.empty((0, 0)), parameters, state, 0, is_regression=True
        )
        self._term_information = np.zeros((TERM_COUNT, TERM_COUNT))

    def count_rows(self) -> int:
        """Return the most rows that a sensor's regression holds."""
        return int(max((each.regression.row_count for each in self._sensors.values()), default=0))

    def add_sensor(self, index: int, start: int) -> bool:
        """Fit a sensor to its readings before `start`, and return whether there were enough."""
        row = self._first_row + index
        if sample := find_sample(self._readings, row, start):
            self._sensors[index] = _Sensor(Regression(self._readings, row, sample), start)
        return sample is not None

    def remove_sensor(self, index: int) -> None:
        """Discard a sensor's regression."""
        del self._sensors[index]

    @interpreted_method
    def predict_block(self, index: int, start: int, end: int) -> path.Prediction:
        """Return the prediction from the neighbours known now."""
        sensor = self._sensors[index]
        side = self._build_side(index, start, end, self._find_known_ends(index, start))
        self._complete_side(sensor, start, side, sensor.state)
        state = sensor.state.copy()
        state[regression_path.LAGS :] = sensor.regression.gather_lags(start)
        prediction = self._prediction
        prediction.side, prediction.state[:], prediction.shape = side, state, self.shape.index
        prediction.parameters[:] = sensor.parameters
        return prediction

    def forecast_entropies(self, index: int, start: int, end: int, is_typical: bool) -> FloatArray:
        """Return each symbol's expected bits, if all earlier periodic blocks arrive first."""
        known_ends = self._find_known_ends(index, start)
        features = self._sensors[index].regression.features
        delays = self._readings.compute_delays(self._first_row + index)
        expected_ends = end - delays[features.rows] + features.lags
        known_ends = np.minimum(known_ends, expected_ends)
        return self._estimate_entropies(index, start, end, known_ends, expected_ends, is_typical)

    def compute_entropies(
        self, index: int, start: int, end: int, expected: Sequence[tuple[int, int, int]]
    ) -> FloatArray:
        """Return each symbol's entropy, given known blocks and `expected` (index, start, end)."""
        known_ends = self._find_known_ends(index, start)
        features = self._sensors[index].regression.features
        block_ends = np.full(len(self._readings.phases), self._readings.window.origin)
        for other, _, other_end in expected:
            block_ends[self._first_row + other] = other_end
        expected_ends = np.maximum(known_ends, block_ends[features.rows] + features.lags)
        return self._estimate_entropies(index, start, end, known_ends, expected_ends, False)

    @interpreted_method
    def learn_block(
        self, index: int, start: int, symbols: IntArray, prediction: path.Prediction,
        trace: FloatArray,
    ) -> float:  # fmt: skip
        """Learn from verified `symbols`, fill their zero `trace`, and return their code length."""
        sensor, length = self._sensors[index], len(symbols)
        gradients = np.zeros((length, TERM_COUNT))
        cost, scale_excess = kernels.learn_block(
            symbols, prediction.side, sensor.parameters, prediction.state, sensor.gap_counts,
            get_tables(), self.shape.index, self.shape.costs, gradients, trace,
        )  # fmt: skip
        if start + length > sensor.state_second or sensor.state_second > self._readings.head:
            sensor.state[:], sensor.state_second = prediction.state, start + length
        sensor.energies = _pool_energies(prediction.side)
        sensor.scale_offset += _SCALE_OFFSET_GAIN * scale_excess
        # One step of Fisher scoring on the log weights.
        self._term_information *= math.exp(-length / _TERM_MEMORY_READINGS)
        self._term_information += gradients.T @ gradients
        steps = dposv(self._term_information + _TERM_PRECISION, gradients.sum(axis=0))[1]
        weights = self._term_weights * np.exp(steps)
        self._term_weights = np.minimum(np.maximum(weights, _MIN_TERM_WEIGHT), _MAX_TERM_WEIGHT)
        return cost

    def _find_known_ends(self, index: int, start: int) -> IntArray:
        regression = self._sensors[index].regression
        regression.train_until(min(start, self._sensors[index].state_second))
        return regression.features.find_known_ends(self._readings)

    def _build_side(self, index: int, start: int, end: int, known_ends: IntArray) -> FloatArray:
        sensor, window = self._sensors[index], self._readings.window
        previous = window.values[self._first_row + index, start - 1 - window.origin]
        has_context = sensor.state_second == start or not math.isnan(previous)
        return sensor.regression.build_side(start, end, known_ends, has_context=has_context)

    def _complete_side(
        self, sensor: _Sensor, start: int, side: FloatArray, state: FloatArray
    ) -> None:
        sensor.parameters[TERM_WEIGHTS:] = self._term_weights
        values, offset = self._activity.values, start - self._activity.origin
        kernels.complete_side(side, sensor.parameters, state, sensor.scale_offset, values, offset)

    def _estimate_entropies(
        self,
        index: int,
        start: int,
        end: int,
        known_ends: IntArray,
        expected_ends: IntArray,
        is_pooled: bool,
    ) -> FloatArray:
        """Take the energies from the known features, and the variances from the expected ones.

        If the energy `is_pooled`, every second has the geometric mean of the block.
        """
        sensor = self._sensors[index]
        side = sensor.regression.build_side(start, end, expected_ends, has_context=True)
        if (known_ends < expected_ends).any():
            known = sensor.regression.build_side(start, end, known_ends, has_context=True)
            side[:, _ENERGIES] = known[:, _ENERGIES]
            first, last = (
                ends[1 : -kernels.OWN_COUNT].max(initial=start) - start
                for ends in (known_ends, expected_ends)
            )
            side[first:last, _ENERGIES] = sensor.energies
        if is_pooled:
            side[:, _ENERGIES] = _pool_energies(side)
        self._complete_side(sensor, start, side, sensor.state)
        return sensor_model.compute_entropies(side, get_table(self.shape.index), math.nan)
