"""The online model of a group of sensors around one point in time."""

import math
from collections.abc import Sequence

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, FloatMatrix, IntArray, allocation_free_kernel
from rokstad.codec.path_model import Prediction, get_empty_prediction
from rokstad.prediction.adaptive_predictor import AdaptivePredictor
from rokstad.prediction.evidence import CLEANED, TRACE_ROWS
from rokstad.prediction.factor_predictor import FactorPredictor
from rokstad.prediction.fitter import CONVERGED_ROWS
from rokstad.prediction.history import History, create_trace, has_implausible_jumps
from rokstad.prediction.model_evaluation import ModelEvaluations
from rokstad.prediction.readings import Readings
from rokstad.prediction.recovery import DISTURBANCE_SECONDS
from rokstad.prediction.regression_predictor import RegressionPredictor
from rokstad.structs import compiled_struct, interpreted_method, separate_kernel

# Between reviews of the models: in general, and while the field is steady.
_REVIEW_SECONDS = (6, 18)
# A younger factor model improves faster than a regression that beats it would pay.
_MIN_EVALUATION_ROWS = 56
# If no more sensors than this have left the factors, their readings would mislead the factors.
_MAX_FAULTY_SHARE = 0.1
# While the cost is rising, the adaptive predictor is tried on the blocks that exceed the usual cost
# by this many bits per reading.
_ADAPTIVE_EVALUATION_BITS = 0.7
# On any other block, it is assumed to lose this many bits.
_UNTRIED_LOSS_BITS = 15.0
# The adaptive predictor's entropies are as accurate as those of a model of this many rows.
_ADAPTIVE_ROWS = 48
# A sensor's predictors. The fitted one is the factor model or its regression.
_NONE, _FITTED, _ADAPTIVE = range(3)


@compiled_struct
class Group:
    """Predicts the `rows` of `readings`, each from shared factors or by its own regression.

    A block must start at most `get_open_seconds` before the newest block end.
    """

    # Whether most sensors' errors have heavier tails than a Gaussian's.
    has_heavy_tails: bool
    _readings: Readings
    _history: History
    _factors: FactorPredictor
    _regressions: RegressionPredictor
    _adaptive: AdaptivePredictor
    _evaluations: ModelEvaluations
    # By sensor: whether its last block had implausible jumps. It has no model until those stop.
    _is_faulty: BoolArray
    # The rows of the regressions while most sensors use them, and otherwise 0.
    _regression_rows: int
    _regression_share: float
    _review_second: int
    # Whether a converged factor model has suited most sensors, and no change has lasted since.
    _expects_factors: bool
    # [TRACE_ROWS, second] of the block that is being learned.
    _trace: FloatMatrix

    def __init__(self, readings: Readings, rows: slice) -> None:
        self._readings, self._history = readings, History(readings, rows)
        self._factors = FactorPredictor(self._history, readings.phases[rows])
        self._regressions = RegressionPredictor(readings, self._history, rows.start)
        self._adaptive = AdaptivePredictor(readings, self._history, rows)
        self._evaluations = ModelEvaluations(rows.stop - rows.start)
        self._is_faulty = np.zeros(rows.stop - rows.start, np.bool_)
        self.has_heavy_tails = self._factors.shape.index > 0
        self._allocate_trace(0)
        self._review_second = readings.head
        # Until this second, sensors that take to the regression may do so for a disturbance.
        self._disturbance_end: int | None = None

    @property
    def is_settled(self) -> bool:
        """Whether the model has seen enough of this regime for nearly steady code lengths."""
        return self.row_count >= CONVERGED_ROWS and (
            not self._regression_rows or self._history.is_steady
        )

    @property
    def row_count(self) -> int:
        """The number of seconds that most sensors' predictor was fitted to."""
        row_count = self._regression_rows or self._factors.row_count
        return max(row_count, _ADAPTIVE_ROWS) if self._adaptive.is_preferred else row_count

    @property
    def regime_start(self) -> int:
        """The first second that the fitted models learn from."""
        return self._history.regime_start

    def resume_after_jump(self) -> None:
        """Follow the readings to a distant time."""
        head = self._readings.head
        self._history.move_to(head)
        self._factors.jump_to(head)
        self._disturbance_end = None
        # The first blocks lack neighbours, and their cost would pass for a change of regime.
        self._review_second = head + self._readings.recent_seconds // 3

    @separate_kernel
    def predict_block(self, index: int, start: int, end: int) -> Prediction | None:
        """Return the prediction from the neighbours known now, or None without a model."""
        for predictor in self._prepare_predictors(index, end):
            prediction = None
            if predictor == _FITTED:
                prediction = self._predict_fitted(index, start, end)
            elif predictor == _ADAPTIVE:
                prediction = self._adaptive.predict_block(index, start, end)
            if prediction is not None:
                return prediction
        return None

    def forecast_entropies(
        self, index: int, start: int, end: int, *, is_typical: bool = False
    ) -> FloatArray | None:
        """Return each symbol's expected bits, if all earlier periodic blocks arrive first.

        A forecast that `is_typical` ignores the gusts within this block, so it suits later ones.
        """
        for predictor in self._list_predictors(index, end):
            if (bits := predictor.forecast_entropies(index, start, end, is_typical)) is not None:
                return bits
        return None

    def compute_entropies(
        self, index: int, start: int, end: int, expected: Sequence[tuple[int, int, int]] = ()
    ) -> FloatArray | None:
        """Return each symbol's entropy, given known blocks and `expected` (index, start, end)."""
        for predictor in self._list_predictors(index, end):
            if (bits := predictor.compute_entropies(index, start, end, expected)) is not None:
                return bits
        return None

    def estimate_jump_probability(self, index: int, length: int) -> float:
        """Return the probability that `length` readings have a jump beyond the search's reach."""
        if self._evaluations.uses_regression[index] or self._adaptive.is_preferred:
            return 0.0
        return self._factors.sensors.estimate_jump_probability(index, length)

    @allocation_free_kernel
    def describe_fit(self, index: int) -> tuple[bool, float]:
        """Return `is_settled`, and the probability of a jump in the sensor's next reading."""
        return self.is_settled, self.estimate_jump_probability(index, 1)

    def observe_block(
        self, index: int, start: int, symbols: IntArray, prediction: Prediction | None = None
    ) -> float | None:
        """Learn from verified `symbols`. Return their code length, or None without a model.

        `prediction` is the group's last one, if that was for these symbols.
        """
        cost = self.learn_block(index, start, symbols, prediction or get_empty_prediction())
        return None if math.isnan(cost) else cost

    @separate_kernel
    def learn_block(self, index: int, start: int, symbols: IntArray, last: Prediction) -> float:
        """Like `observe_block`, with an empty `last` prediction and NaN instead of None."""
        self._is_faulty[index] = has_implausible_jumps(symbols)
        if self._is_faulty[index]:
            return math.nan
        length, end = len(symbols), start + len(symbols)
        self._extend_to(end)
        if self._trace.shape[1] != length:
            self._allocate_trace(length)
        self._trace[:] = 0.0
        has_fitted = len(last.side) > 0 and not last.is_adaptive
        fitted = last if has_fitted else self._predict_fitted(index, start, end)
        cost = math.nan
        if fitted is None:
            self._trace_unpredicted(symbols)
        else:
            cost = self._learn_fitted(index, start, symbols, fitted)
        if self._adaptive.is_preferred or fitted is None or self._is_costly(cost / length):
            adaptive = last if last.is_adaptive else self._adaptive.predict_block(index, start, end)
            if adaptive is not None:
                cost = self._compare_adaptive(symbols, adaptive, cost)
        else:
            # Otherwise a few drifting sensors would choose the predictor of all.
            self._adaptive.record_saving(-_UNTRIED_LOSS_BITS)
        self._history.store_trace(index, start, self._trace)
        self._factors.add_trace(index, start, self._trace)
        if end >= self._review_second:
            self.review_models()
        return cost

    def store_symbols(self, index: int, start: int, symbols: IntArray) -> None:
        """Keep past `symbols` for later fits, as far as the readings reach back."""
        self._extend_to(start + len(symbols))
        first = max(start, self._readings.head - self._readings.length)
        self._history.store_trace(index, first, create_trace(symbols[first - start :]))

    @interpreted_method
    def review_models(self) -> None:
        """Fit the factors again if that is due, and update the group's properties."""
        self._extend_to(self._readings.head)
        history, evaluations = self._history, self._evaluations
        uses_regression, regime_start = evaluations.uses_regression, history.regime_start
        is_needed = evaluations.usual_regression_share <= 0.5
        if self._factors.review_model(uses_regression, is_needed=is_needed):
            evaluations.raise_rates()
        if history.head > regime_start + DISTURBANCE_SECONDS:
            self._disturbance_end = None
        if history.regime_start != regime_start:
            self._disturbance_end = self._disturbance_end or history.head + DISTURBANCE_SECONDS
            # The factors learn a new regime sooner, since all sensors' readings train them.
            for index in () if self._is_unstable else evaluations.restore_factors():
                self._regressions.remove_sensor(index)
        is_stationary = self._factors.row_count >= CONVERGED_ROWS and history.is_steady
        self._expects_factors |= is_stationary
        self._expects_factors &= is_needed and not self._is_unstable
        self._review_second = history.head + _REVIEW_SECONDS[is_stationary]
        if not history.is_rising and history.head >= (self._disturbance_end or history.head):
            evaluations.save_choices()
        self._regressions.shape.review_costs()
        self._adaptive.shape.review_costs()
        self._adaptive.is_regime_young = self._factors.row_count < CONVERGED_ROWS
        self._regression_share = np.count_nonzero(uses_regression) / len(uses_regression)
        is_majority = self._regression_share > 0.5
        self._regression_rows = self._regressions.count_rows() if is_majority else 0
        fitted = self._regressions if self._regression_rows else self._factors
        self.has_heavy_tails = fitted.shape.index > 0

    @property
    def _is_unstable(self) -> bool:
        """Whether the factor model has kept restarting for longer than a disturbance lasts."""
        return self._disturbance_end is not None and self._history.head >= self._disturbance_end

    @allocation_free_kernel
    def _prepare_predictors(self, index: int, end: int) -> tuple[int, int]:
        """Return a sensor's predictors, best first, with their windows extended to `end`."""
        if self._is_faulty[index]:
            return _NONE, _NONE
        self._extend_to(end)
        return (_ADAPTIVE, _FITTED) if self._adaptive.is_preferred else (_FITTED, _ADAPTIVE)

    def _list_predictors(
        self, index: int, end: int
    ) -> list[FactorPredictor | RegressionPredictor | AdaptivePredictor]:
        fitted = self._regressions if self._evaluations.uses_regression[index] else self._factors
        order = self._prepare_predictors(index, end)
        return [fitted if each == _FITTED else self._adaptive for each in order if each != _NONE]

    def _predict_fitted(self, index: int, start: int, end: int) -> Prediction | None:
        if self._evaluations.uses_regression[index]:
            return self._regressions.predict_block(index, start, end)
        return self._factors.predict_block(index, start, end)

    def _learn_fitted(
        self, index: int, start: int, symbols: IntArray, prediction: Prediction
    ) -> float:
        trace = self._trace
        if not prediction.is_regression:
            cost = self._factors.learn_block(index, start, symbols, prediction, trace)
        else:
            cost = self._regressions.learn_block(index, start, symbols, prediction, trace)
            if self._regression_share > _MAX_FAULTY_SHARE:
                self._factors.weigh_trace(index, trace)
        self._history.record_cost(cost / len(symbols))
        if self._needs_evaluation(index, cost, len(symbols)):
            self._run_evaluation(index, start, symbols, cost)
        return cost

    @interpreted_method
    def _allocate_trace(self, length: int) -> None:
        self._trace = np.empty((TRACE_ROWS, length))

    @interpreted_method
    def _trace_unpredicted(self, symbols: IntArray) -> None:
        self._trace[:] = create_trace(symbols)

    def _is_costly(self, bits_per_reading: float) -> bool:
        history = self._history
        return (
            bits_per_reading > history.usual_cost + _ADAPTIVE_EVALUATION_BITS and history.is_rising
        )

    @interpreted_method
    def _compare_adaptive(
        self, symbols: IntArray, prediction: Prediction, fitted_cost: float
    ) -> float:
        """Code a block with the adaptive predictor. Return the cost under the predictor in use."""
        adaptive, was_preferred = self._adaptive, self._adaptive.is_preferred
        cost, adaptive_trace = adaptive.learn_block(symbols, prediction)
        adaptive.record_saving(math.inf if math.isnan(fitted_cost) else fitted_cost - cost)
        if not (math.isnan(fitted_cost) or was_preferred):
            return fitted_cost
        # A model of another regime takes valid readings for spikes.
        self._trace[CLEANED] = adaptive_trace[CLEANED]
        return cost

    def _extend_to(self, end: int) -> None:
        readings = self._readings
        if end > readings.head:
            readings.move_to(end)
        if readings.head > self._history.head:
            self._history.move_to(readings.head)
            self._factors.move_to(readings.head)

    def _needs_evaluation(self, index: int, cost: float, length: int) -> bool:
        evaluations = self._evaluations
        # A regression that is discarded during a change would be fitted again to the old regime.
        if evaluations.uses_regression[index] and self._history.is_rising:
            return False
        # A new one would be fitted to the disturbance, and discarded when the factors return.
        is_disturbed = self._expects_factors and (
            self._adaptive.is_preferred or self._history.is_rising
        )
        if is_disturbed and not evaluations.uses_regression[index]:
            return evaluations.is_running(index)
        return evaluations.is_running(index) or evaluations.claim_evaluation(index, cost, length)

    @interpreted_method
    def _run_evaluation(self, index: int, start: int, symbols: IntArray, cost: float) -> None:
        """Code a block with the predictor that its sensor does not use, and compare the costs."""
        evaluations, regressions = self._evaluations, self._regressions
        has_regression = evaluations.uses_regression[index] or evaluations.is_running(index)
        is_evaluation_eligible = (
            self._factors.row_count >= _MIN_EVALUATION_ROWS or self._is_unstable
        )
        if not (
            has_regression or (is_evaluation_eligible and regressions.add_sensor(index, start))
        ):
            return
        other = self._factors if evaluations.uses_regression[index] else regressions
        if prediction := other.predict_block(index, start, start + len(symbols)):
            trace = np.zeros_like(self._trace)
            other_cost = other.learn_block(index, start, symbols, prediction, trace)
            evaluations.record_saving(index, cost - other_cost, len(symbols))
        if not (evaluations.uses_regression[index] or evaluations.is_running(index)):
            regressions.remove_sensor(index)
