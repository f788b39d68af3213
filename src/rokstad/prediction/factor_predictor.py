"""Prediction of a group's sensors from the factors that they share."""

import math
from collections.abc import Sequence
from itertools import chain

import numpy as np

from rokstad.arrays import (
    BoolArray,
    Float32Array,
    Float32Tables,
    FloatArray,
    FloatMatrix,
    IntArray,
    allocation_free_kernel,
)
from rokstad.codec import factor_path
from rokstad.codec import path_model as path
from rokstad.codec.distribution import get_table, get_tables
from rokstad.prediction import sensor_model
from rokstad.prediction.evidence import (
    CLEANED,
    CONTEXT_SECONDS,
    WEIGHT,
    WEIGHTED_DEVIATION,
    add_evidence,
    add_expected_evidence,
    add_scheduled_evidence,
    compute_evidence,
    count_evidence_rows,
)
from rokstad.prediction.factor_filter import filter_factors
from rokstad.prediction.factor_fit import FactorModel
from rokstad.prediction.factor_smoother import smooth_factors
from rokstad.prediction.fitter import Fitter
from rokstad.prediction.history import History
from rokstad.prediction.sensor_table import SensorTable
from rokstad.prediction.shapes import ShapeChoice
from rokstad.prediction.window import TimeWindow
from rokstad.structs import compiled_struct, interpreted_method, separate_kernel

_ACTIVITY_TOLERANCE = 0.02
# The lower limit of the variance of a factor's one-step prediction.
_MIN_VOLATILITY = 0.1
# The upper limit of that variance.
_MAX_VOLATILITY = 1e4
# One block tells at most this much Fisher information about the logarithm of that variance.
_MAX_BLOCK_INFORMATION = 4.0


@compiled_struct
class FactorPredictor:
    """The factor model of the readings in `history`, and their evidence."""

    sensors: SensorTable
    shape: ShapeChoice
    # The number of seconds that the model was fitted to, or 0 without one.
    row_count: int
    _history: History
    _evidence: TimeWindow
    _volatility: float
    _usual_volatility: float
    _tables: Float32Tables
    # From the model: by sensor, [sensor, state] and [state, state].
    _is_modelled: BoolArray
    _loadings: FloatMatrix
    _transition: FloatMatrix
    _needs_smoother: bool
    # The last prediction, and the mean and variance [2, second] of its factors' part.
    _prediction: path.Prediction
    _moments: FloatMatrix

    def __init__(self, history: History, phases: IntArray) -> None:
        sensor_count, head = len(phases), history.head
        self.sensors, self.shape = SensorTable(sensor_count, head), ShapeChoice()
        self._history = history
        self._model: FactorModel | None = None
        self._is_modelled = np.zeros(sensor_count, np.bool_)
        self._evidence = TimeWindow(0, 0, head, np.float64(0))
        self._phases, self._is_active = phases, np.ones(sensor_count, np.bool_)
        self._is_reliable: BoolArray = np.ones(sensor_count, np.bool_)
        self._forecasts: dict[int, tuple[Float32Array, float]] = {}
        self._volatility, self._usual_volatility = 1.0, 1.0
        self._fitter, self._tables = Fitter(history, self.sensors), get_tables()
        self._allocate_prediction(0)

    def move_to(self, head: int) -> None:
        """Continue at another time, with the same model."""
        self._evidence.move_to(head)

    def jump_to(self, head: int) -> None:
        """Continue at a distant time."""
        self.move_to(head)
        state_second = head - self._history.recent_seconds // 4
        self.sensors.state_seconds[:] = state_second
        self._fitter.postpone_fit(self.row_count // 3)

    @separate_kernel
    def predict_block(self, index: int, start: int, end: int) -> path.Prediction | None:
        """Return the prediction from the neighbours known now, or None without a model."""
        if not self._is_modelled[index]:
            return None
        if self._moments.shape[1] != end - start:
            self._allocate_prediction(end - start)
        evidence, offset = self._evidence.values, start - self._evidence.origin
        if offset < CONTEXT_SECONDS:
            evidence, offset = self._compute_evidence(start - CONTEXT_SECONDS, end), CONTEXT_SECONDS
        prediction, sensors, moments = self._prediction, self.sensors, self._moments
        self._infer_factors(evidence, offset, index, moments)
        self._build_side(index, start, moments, 1.0, False, prediction.side)
        for field in range(factor_path.PARAMETER_COUNT):
            prediction.parameters[field] = sensors.parameters[index, field]
        path.store_state(prediction.state, path.load_state(sensors.states[index]))
        if sensors.state_seconds[index] != start:
            prediction.state[path.PREVIOUS] = path.AFTER_INLIER
            prediction.state[factor_path.MEDIUM_AVERAGE :] = 0.0
        prediction.shape = self.shape.index
        return prediction

    def forecast_entropies(
        self, index: int, start: int, end: int, is_typical: bool
    ) -> FloatArray | None:
        """Return each symbol's expected bits, if all earlier periodic blocks arrive first.

        A forecast that `is_typical` ignores the gusts within this block, so it suits later ones.
        """
        if self._model is None or not self._is_modelled[index]:
            return None
        if index not in self._forecasts:
            evidence = np.zeros((len(self._evidence.values), CONTEXT_SECONDS + end - start))
            loadings, weights = self._model.state_loadings, self._is_active / self._model.noise
            add_scheduled_evidence(evidence, loadings, weights, self._phases, index, end)
            moments = np.empty((2, end - start))
            self._infer_factors(evidence, CONTEXT_SECONDS, index, moments)
            self._forecasts[index] = moments[1].astype(np.float32), self._volatility
        if self._moments.shape[1] != end - start:
            self._allocate_prediction(end - start)
        entropies = np.zeros(end - start)
        self._fill_forecast(index, start, *self._forecasts[index], is_typical, entropies)
        return entropies

    def compute_entropies(
        self, index: int, start: int, end: int, expected: Sequence[tuple[int, int, int]] = ()
    ) -> FloatArray | None:
        """Return each symbol's entropy, given known blocks and `expected` (index, start, end)."""
        if self._model is None or not self._is_modelled[index]:
            return None
        first = start - CONTEXT_SECONDS
        if first < self._evidence.origin:
            evidence = self._compute_evidence(first, end)
        else:
            evidence = self._evidence.get_columns(first, end).copy()
        if expected:
            blocks = np.fromiter(chain.from_iterable(expected), np.int64).reshape(-1, 3)
            model = self._model
            add_expected_evidence(evidence, first, model.state_loadings, model.noise, blocks)
        moments, side = (
            np.empty((2, end - start)),
            np.empty((end - start, factor_path.SIDE_COLUMNS)),
        )
        self._infer_factors(evidence, CONTEXT_SECONDS, index, moments)
        self._build_side(index, start, moments, 1.0, False, side)
        level = self.sensors.states[index, factor_path.LEVEL]
        return sensor_model.compute_entropies(side, get_table(self.shape.index), level)

    @separate_kernel
    def learn_block(
        self, index: int, start: int, symbols: IntArray, prediction: path.Prediction,
        trace: FloatArray,
    ) -> float:  # fmt: skip
        """Learn from verified `symbols`, fill their zero `trace`, and return their code length."""
        sensors, activity = self.sensors, self._history.activity
        cost, score, information = sensor_model.learn_block(
            symbols, prediction.side, sensors.parameters[index], prediction.state,
            sensors.statistics[index], self._tables, self.shape.index, self.shape.costs,
            activity.values, start - activity.origin, trace,
        )  # fmt: skip
        if start + len(symbols) > sensors.state_seconds[index]:
            path.store_state(sensors.states[index], path.load_state(prediction.state))
        # A sensor with a factor of its own would outweigh all others.
        weight = _MAX_BLOCK_INFORMATION / max(information, _MAX_BLOCK_INFORMATION)
        volatility = self._volatility * math.exp(weight * score / (60 + weight * information))
        self._volatility = min(max(volatility, _MIN_VOLATILITY), _MAX_VOLATILITY)
        return cost

    @interpreted_method
    def weigh_trace(self, index: int, trace: FloatArray) -> None:
        """Give the readings of a block that the factors did not predict the weight of the fit."""
        if self._model:
            deviations = trace[CLEANED] - self.sensors.states[index, factor_path.LEVEL]
            noise = max(
                self._model.noise[index], self.sensors.statistics[index, sensor_model.NOISE]
            )
            is_known, weight = ~np.isnan(deviations), self._is_reliable[index] / noise
            trace[WEIGHT] = weight * is_known
            np.multiply(deviations, weight, out=trace[WEIGHTED_DEVIATION], where=is_known)

    def add_trace(self, index: int, start: int, trace: FloatArray) -> None:
        """Add a stored block to the evidence."""
        seconds, offset = self.sensors.state_seconds, start - self._evidence.origin
        seconds[index] = max(seconds[index], start + trace.shape[1])
        if self.row_count:
            add_evidence(self._evidence.values, offset, self._loadings[index], trace)

    def review_model(self, is_idle: BoolArray, *, is_needed: bool) -> bool:
        """Fit again if that is due. Return whether a new model replaced all that was learned.

        A sensor that `is_idle` is not predicted from the factors, so its online state is stale.
        Only a model that `is_needed` spends CPU time on following a change quickly.
        """
        self.shape.review_costs()
        self._usual_volatility *= (self._volatility / self._usual_volatility) ** 0.15
        self._update_active_sensors()
        if fit := self._fitter.fit_if_due(self._model, is_needed=is_needed):
            self._install_model(*fit, is_idle)
        return fit is not None and fit.previous is None

    @interpreted_method
    def _compute_evidence(self, start: int, end: int) -> FloatMatrix:
        """Return the evidence of the stored readings of `[start, end)`."""
        assert self._model is not None
        levels = self.sensors.states[:, factor_path.LEVEL]
        deviations = self._history.get_readings(start, end) - levels[:, None]
        noise = np.maximum(self._model.noise, self.sensors.statistics[:, sensor_model.NOISE])
        weights = ~np.isnan(deviations) * (self._is_reliable / noise)[:, None]
        return compute_evidence(self._model.state_loadings, weights, np.nan_to_num(deviations))

    @interpreted_method
    def _allocate_prediction(self, length: int) -> None:
        side, state = np.empty((length, factor_path.SIDE_COLUMNS)), np.empty(path.STATE_SIZE)
        parameters, self._moments = np.empty(factor_path.PARAMETER_COUNT), np.empty((2, length))
        self._prediction = path.Prediction(side, parameters, state, 0, is_regression=False)

    def _infer_factors(
        self, evidence: FloatArray, offset: int, index: int, moments: FloatArray
    ) -> None:
        transition, loading = self._transition, self._loadings[index]
        if self._needs_smoother:
            smooth_factors(evidence, offset, transition, self._volatility, loading, moments)
        else:
            filter_factors(evidence, offset, transition, self._volatility, loading, moments)

    def _build_side(
        self, index: int, start: int, moments: FloatArray, growth: float, is_pooled: bool,
        side: FloatArray,
    ) -> None:  # fmt: skip
        activity = self._history.activity
        statistics, offset = self.sensors.statistics[index], start - activity.origin
        sensor_model.build_side(
            moments, growth, statistics, activity.values, offset, is_pooled, side
        )

    @allocation_free_kernel
    def _fill_forecast(
        self, index: int, start: int, variances: Float32Array, volatility: float, is_typical: bool,
        entropies: FloatArray,
    ) -> None:  # fmt: skip
        """Fill zero `entropies` from the factors' `variances` at an earlier `volatility`."""
        moments, side = self._moments, self._prediction.side
        for time in range(variances.size):
            moments[0, time], moments[1, time] = 0.0, variances[time]
        growth = (self._usual_volatility if is_typical else self._volatility) / volatility
        self._build_side(index, start, moments, growth, is_typical, side)
        sensor_model.fill_entropies(side, self._tables[self.shape.index], math.nan, entropies)

    def _update_active_sensors(self) -> None:
        active_from = self._history.head - self._history.recent_seconds // 2
        is_active = self.sensors.state_seconds >= active_from
        if np.count_nonzero(is_active != self._is_active) > _ACTIVITY_TOLERANCE * len(is_active):
            self._is_active = is_active
            self._forecasts.clear()

    def _install_model(
        self,
        model: FactorModel,
        previous: FactorModel | None,
        recent: FloatArray,
        is_idle: BoolArray,
    ) -> None:
        """Express the sensors' levels and the open evidence in the factors of `model`."""
        self._is_reliable = self.sensors.find_reliable()
        self.sensors.adopt_model(model, previous, recent, self._is_reliable, is_idle)
        if previous is None:
            self._volatility = self._usual_volatility = 1.0
            self._history.clear_misfit()
        if (
            previous is None
            or previous.transition.shape != model.transition.shape
            or not 0.5 < self._volatility < 2
        ):
            self._forecasts.clear()

        self._model, self._is_modelled = model, np.isfinite(model.noise)
        self._loadings, self._transition = model.state_loadings, model.transition
        self._needs_smoother, self.row_count = model.needs_smoother, model.row_count
        head, length = self._history.head, self._history.recent_seconds + CONTEXT_SECONDS
        self._evidence = TimeWindow(
            count_evidence_rows(len(model.transition)), length, head, np.float64(0)
        )
        self._evidence.values[:, :length] = self._compute_evidence(head - length, head)
