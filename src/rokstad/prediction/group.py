"""The online model of a group of sensors around one point in time."""

import math
from collections.abc import Sequence

import msgspec

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.path_model import Prediction
from rokstad.prediction.adaptive_predictor import AdaptivePredictor
from rokstad.prediction.evidence import CLEANED
from rokstad.prediction.factor_predictor import FactorPredictor
from rokstad.prediction.fitter import CONVERGED_ROWS
from rokstad.prediction.history import History, create_trace, has_implausible_jumps
from rokstad.prediction.model_evaluation import ModelEvaluations
from rokstad.prediction.readings import Readings
from rokstad.prediction.recovery import DISTURBANCE_SECONDS
from rokstad.prediction.regression_predictor import RegressionPredictor

# Between reviews of the models: in general, and while the field is steady.
_REVIEW_SECONDS = (6, 18)
# A younger factor model improves faster than a regression that beats it would pay.
_MIN_EVALUATION_ROWS = 56
# If no more sensors than this have left the factors, their readings would mislead the factors.
_MAX_FAULTY_SHARE = 0.1
# While the cost is rising, the adaptive predictor is tried on the blocks that exceed the usual cost
# by this many bits per reading.
_ADAPTIVE_EVALUATION_BITS = 0.7
# The adaptive predictor's entropies are as accurate as those of a model of this many rows.
_ADAPTIVE_ROWS = 48


class Estimate(msgspec.Struct, frozen=True, gc=False):
    """A block's prediction, valid until the group changes."""

    prediction: Prediction
    is_adaptive: bool = False


class Group:
    """Predicts the `rows` of `readings`, each from shared factors or by its own regression.

    A block must start at most `get_open_seconds` before the newest block end.
    """

    def __init__(self, readings: Readings, rows: slice) -> None:
        self._readings, self._history = readings, History(readings, rows)
        self._factors = FactorPredictor(self._history, readings.phases[rows])
        self._regressions = RegressionPredictor(readings, self._history, rows.start)
        self._adaptive = AdaptivePredictor(readings, self._history, rows)
        self._evaluations = ModelEvaluations(rows.stop - rows.start)
        # The sensors whose last block had implausible jumps. They have no model until those stop.
        self._faulty: set[int] = set()
        # The rows of the regressions while most sensors use them, and otherwise 0.
        self._regression_rows, self._regression_share = 0, 0.0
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
    def has_heavy_tails(self) -> bool:
        """Whether most sensors' errors have heavier tails than a Gaussian's."""
        return (self._regressions if self._regression_rows else self._factors).shape.index > 0

    @property
    def row_count(self) -> int:
        """The number of seconds that most sensors' predictor was fitted to."""
        row_count = self._regression_rows or self._factors.row_count
        return max(row_count, _ADAPTIVE_ROWS) if self._adaptive.is_preferred else row_count

    def resume_after_jump(self) -> None:
        """Follow the readings to a distant time."""
        head = self._readings.head
        self._history.move_to(head)
        self._factors.jump_to(head)
        self._disturbance_end = None
        # The first blocks lack neighbours, and their cost would pass for a change of regime.
        self._review_second = head + self._readings.recent_seconds // 3

    def predict_block(self, index: int, start: int, end: int) -> Estimate | None:
        """Return the prediction from the neighbours known now, or None without a model."""
        for predictor in self._prepare_predictors(index, end):
            if prediction := predictor.predict_block(index, start, end):
                return Estimate(prediction, predictor is self._adaptive)
        return None

    def forecast_entropies(
        self, index: int, start: int, end: int, *, is_typical: bool = False
    ) -> FloatArray | None:
        """Return each symbol's expected bits, if all earlier periodic blocks arrive first.

        A forecast that `is_typical` ignores the gusts within this block, so it suits later ones.
        """
        for predictor in self._prepare_predictors(index, end):
            if (bits := predictor.forecast_entropies(index, start, end, is_typical)) is not None:
                return bits
        return None

    def compute_entropies(
        self, index: int, start: int, end: int, expected: Sequence[tuple[int, int, int]] = ()
    ) -> FloatArray | None:
        """Return each symbol's entropy, given known blocks and `expected` (index, start, end)."""
        for predictor in self._prepare_predictors(index, end):
            if (bits := predictor.compute_entropies(index, start, end, expected)) is not None:
                return bits
        return None

    def estimate_jump_probability(self, index: int, length: int) -> float:
        """Return the probability that `length` readings have a jump beyond the search's reach."""
        if self._evaluations.uses_regression[index]:
            return 0.0
        return self._factors.sensors.estimate_jump_probability(index, length)

    def observe_block(
        self, index: int, start: int, symbols: IntArray, estimate: Estimate | None = None
    ) -> float | None:
        """Learn from verified `symbols`. Return their code length, or None without a model."""
        if has_implausible_jumps(symbols):
            self._faulty.add(index)
            return None
        self._faulty.discard(index)
        end = start + len(symbols)
        if estimate is None:
            self._extend_to(end)
        predictor = self._regressions if self._evaluations.uses_regression[index] else self._factors
        prediction = estimate.prediction if estimate and not estimate.is_adaptive else None
        prediction = prediction or predictor.predict_block(index, start, end)
        if prediction:
            cost, trace = predictor.learn_block(index, start, symbols, prediction)
            self._history.record_cost(cost / len(symbols))
            if prediction.is_regression and self._regression_share > _MAX_FAULTY_SHARE:
                self._factors.weigh_trace(index, trace)
            if self._needs_evaluation(index, cost, len(symbols)):
                self._run_evaluation(index, start, symbols, cost)
        else:
            cost, trace = None, create_trace(symbols)
        if self._adaptive.is_preferred or cost is None or self._is_costly(cost / len(symbols)):
            prediction = estimate.prediction if estimate and estimate.is_adaptive else None
            if prediction := prediction or self._adaptive.predict_block(index, start, end):
                cost = self._compare_adaptive(symbols, prediction, cost, trace)
        self._history.store_trace(index, start, trace)
        self._factors.add_trace(index, start, trace)
        if end >= self._review_second:
            self.review_models()
        return cost

    def store_symbols(self, index: int, start: int, symbols: IntArray) -> None:
        """Keep past `symbols` for later fits, as far as the readings reach back."""
        self._extend_to(start + len(symbols))
        first = max(start, self._readings.head - self._readings.length)
        self._history.store_trace(index, first, create_trace(symbols[first - start :]))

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
        self._review_second = history.head + _REVIEW_SECONDS[is_stationary]
        if not history.is_rising and history.head >= (self._disturbance_end or history.head):
            evaluations.save_choices()
        self._regressions.shape.review_costs()
        self._adaptive.shape.review_costs()
        self._regression_share = sum(uses_regression) / len(uses_regression)
        is_majority = self._regression_share > 0.5
        self._regression_rows = self._regressions.count_rows() if is_majority else 0

    @property
    def _is_unstable(self) -> bool:
        """Whether the factor model has kept restarting for longer than a disturbance lasts."""
        return self._disturbance_end is not None and self._history.head >= self._disturbance_end

    def _prepare_predictors(
        self, index: int, end: int
    ) -> tuple[FactorPredictor | RegressionPredictor | AdaptivePredictor, ...]:
        """Return a sensor's predictors, best first, with their windows extended to `end`."""
        if index in self._faulty:
            return ()
        self._extend_to(end)
        fitted = self._regressions if self._evaluations.uses_regression[index] else self._factors
        return (self._adaptive, fitted) if self._adaptive.is_preferred else (fitted, self._adaptive)

    def _is_costly(self, bits_per_reading: float) -> bool:
        history = self._history
        return (
            bits_per_reading > history.usual_cost + _ADAPTIVE_EVALUATION_BITS and history.is_rising
        )

    def _compare_adaptive(
        self, symbols: IntArray, prediction: Prediction, fitted_cost: float | None,
        trace: FloatArray,
    ) -> float:  # fmt: skip
        """Code a block with the adaptive predictor. Return the cost under the predictor in use."""
        adaptive, was_preferred = self._adaptive, self._adaptive.is_preferred
        cost, adaptive_trace = adaptive.learn_block(symbols, prediction)
        adaptive.record_saving(math.inf if fitted_cost is None else fitted_cost - cost)
        if fitted_cost is not None and not was_preferred:
            return fitted_cost
        # A model of another regime takes valid readings for spikes.
        trace[CLEANED] = adaptive_trace[CLEANED]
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
        return evaluations.is_running(index) or evaluations.claim_evaluation(index, cost, length)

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
            other_cost = other.learn_block(index, start, symbols, prediction)[0]
            evaluations.record_saving(index, cost - other_cost, len(symbols))
        if not (evaluations.uses_regression[index] or evaluations.is_running(index)):
            regressions.remove_sensor(index)
