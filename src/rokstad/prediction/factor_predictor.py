"""Prediction of a group's sensors from the factors that they share."""

import math
from array import array
from collections.abc import Sequence
from itertools import chain

import numpy as np

from rokstad.arrays import BoolArray, Float32Array, FloatArray, IntArray
from rokstad.codec import factor_path
from rokstad.codec import path_model as path
from rokstad.codec.distribution import get_table, get_tables
from rokstad.prediction import sensor_model
from rokstad.prediction.evidence import (
    CLEANED,
    CONTEXT_SECONDS,
    TRACE_ROWS,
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

_ACTIVITY_TOLERANCE = 0.02
# The lower limit of the variance of a factor's one-step prediction.
_MIN_VOLATILITY = 0.1
# The upper limit of that variance.
_MAX_VOLATILITY = 1e4


class FactorPredictor:
    """The factor model of the readings in `history`, and their evidence."""

    def __init__(self, history: History, phases: IntArray) -> None:
        sensor_count, head = len(phases), history.head
        self.sensors, self.shape = SensorTable(sensor_count, head), ShapeChoice()
        self._history = history
        self._model: FactorModel | None = None
        self._is_modelled = [False] * sensor_count
        self._evidence = TimeWindow(0, 0, head, np.float64(0))
        self._phases, self._is_active = phases, np.ones(sensor_count, np.bool_)
        self._is_reliable: BoolArray = np.ones(sensor_count, np.bool_)
        self._forecasts: dict[int, tuple[Float32Array, float]] = {}
        self._volatility, self._usual_volatility = 1.0, 1.0
        self._fitter = Fitter(history, self.sensors)

    @property
    def row_count(self) -> int:
        """The number of seconds that the model was fitted to."""
        return self._model.row_count if self._model else 0

    def move_to(self, head: int) -> None:
        """Continue at another time, with the same model."""
        self._evidence.move_to(head)

    def jump_to(self, head: int) -> None:
        """Continue at a distant time."""
        self.move_to(head)
        state_second = head - self._history.recent_seconds // 4
        self.sensors.state_seconds = array("q", [state_second]) * len(self._phases)
        self._fitter.postpone_fit(self.row_count // 3)

    def predict_block(self, index: int, start: int, end: int) -> path.Prediction | None:
        """Return the prediction from the neighbours known now, or None without a model."""
        if self._model is None or not self._is_modelled[index]:
            return None
        evidence, offset = self._evidence.values, start - self._evidence.origin
        if offset < CONTEXT_SECONDS:
            evidence, offset = self._compute_evidence(start - CONTEXT_SECONDS, end), CONTEXT_SECONDS
        moments = self._infer_factors(evidence, offset, index, end - start)
        state = self.sensors.states[index].copy()
        if self.sensors.state_seconds[index] != start:
            state[path.PREVIOUS], state[factor_path.MEDIUM_AVERAGE :] = path.AFTER_INLIER, 0.0
        side, table = self._build_side(index, start, moments), get_table(self.shape.index)
        return path.Prediction(side, self.sensors.parameters[index], state, table, False)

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
            moments = self._infer_factors(evidence, CONTEXT_SECONDS, index, end - start)
            self._forecasts[index] = moments[1].astype(np.float32), self._volatility
        moments = np.zeros((2, end - start))
        moments[1], volatility = self._forecasts[index]
        growth = (self._usual_volatility if is_typical else self._volatility) / volatility
        side = self._build_side(index, start, moments, growth, is_pooled=is_typical)
        return sensor_model.compute_entropies(side, get_table(self.shape.index), math.nan)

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
        moments = self._infer_factors(evidence, CONTEXT_SECONDS, index, end - start)
        side = self._build_side(index, start, moments)
        level = self.sensors.states[index, factor_path.LEVEL]
        return sensor_model.compute_entropies(side, get_table(self.shape.index), level)

    def learn_block(
        self, index: int, start: int, symbols: IntArray, prediction: path.Prediction
    ) -> tuple[float, FloatArray]:
        """Learn from verified `symbols`. Return their code length, and their trace."""
        side, parameters, state = prediction.side, prediction.parameters, prediction.state
        activity, end = self._history.activity, start + len(symbols)
        trace = np.zeros((TRACE_ROWS, len(symbols)))
        cost, score, information = sensor_model.learn_block(
            symbols, side, parameters, state, self.sensors.statistics[index], get_tables(),
            self.shape.index, self.shape.costs, activity.values, start - activity.origin, trace,
        )  # fmt: skip
        if end > self.sensors.state_seconds[index]:
            self.sensors.states[index] = state
        volatility = self._volatility * math.exp(score / (60 + information))
        self._volatility = min(max(volatility, _MIN_VOLATILITY), _MAX_VOLATILITY)
        return cost, trace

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
        if offset < 0:
            trace, offset = trace[:, -offset:].copy(), 0
        if self._model:
            add_evidence(self._evidence.values, offset, self._model.state_loadings[index], trace)

    def review_model(self, is_idle: Sequence[bool], *, is_needed: bool) -> bool:
        """Fit again if that is due. Return whether a new model replaced all that was learned.

        A sensor that `is_idle` is not predicted from the factors, so its online state is stale.
        Only a model that `is_needed` spends CPU time on following a change quickly.
        """
        self.shape.review_costs()
        self._usual_volatility *= (self._volatility / self._usual_volatility) ** 0.15
        self._update_active_sensors()
        if fit := self._fitter.fit_if_due(self._model, is_needed=is_needed):
            self._install_model(*fit, np.array(is_idle))
        return fit is not None and fit.previous is None

    def _compute_evidence(self, start: int, end: int) -> FloatArray:
        """Return the evidence of the stored readings of `[start, end)`."""
        assert self._model is not None
        levels = self.sensors.states[:, factor_path.LEVEL]
        deviations = self._history.get_readings(start, end) - levels[:, None]
        noise = np.maximum(self._model.noise, self.sensors.statistics[:, sensor_model.NOISE])
        weights = ~np.isnan(deviations) * (self._is_reliable / noise)[:, None]
        return compute_evidence(self._model.state_loadings, weights, np.nan_to_num(deviations))

    def _infer_factors(
        self, evidence: FloatArray, offset: int, index: int, length: int
    ) -> FloatArray:
        assert self._model is not None
        transition, loading = self._model.transition, self._model.state_loadings[index]
        infer = smooth_factors if self._model.needs_smoother else filter_factors
        moments = np.empty((2, length))
        infer(evidence, offset, transition, self._volatility, loading, moments)
        return moments

    def _build_side(
        self,
        index: int,
        start: int,
        moments: FloatArray,
        growth: float = 1.0,
        is_pooled: bool = False,
    ) -> FloatArray:
        activity = self._history.activity
        side = np.empty((moments.shape[1], factor_path.SIDE_COLUMNS))
        statistics, offset = self.sensors.statistics[index], start - activity.origin
        sensor_model.build_side(
            moments, growth, statistics, activity.values, offset, is_pooled, side
        )
        return side

    def _update_active_sensors(self) -> None:
        active_from = self._history.head - self._history.recent_seconds // 2
        is_active = np.frombuffer(self.sensors.state_seconds, np.int64) >= active_from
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

        self._model, self._is_modelled = model, np.isfinite(model.noise).tolist()
        head, length = self._history.head, self._history.recent_seconds + CONTEXT_SECONDS
        self._evidence = TimeWindow(
            count_evidence_rows(len(model.transition)), length, head, np.float64(0)
        )
        self._evidence.values[:, :length] = self._compute_evidence(head - length, head)
