"""When a group's model is fitted again, and to which of its readings."""

import math
from typing import NamedTuple

import numpy as np

from rokstad.arrays import BoolArray, FloatArray
from rokstad.prediction.factor_fit import FactorModel, fit_model, recenter_model
from rokstad.prediction.history import History
from rokstad.prediction.readings import FIT_SECONDS
from rokstad.prediction.recovery import Recovery
from rokstad.prediction.sensor_table import SensorTable

# With fewer rows, a fit estimates levels and noise better than the sensors' online state does.
_MIN_CONTINUED_ROWS = 70
# From this many rows on, a model's code lengths are nearly steady.
CONVERGED_ROWS = 150
_MAX_FORGOTTEN_SHARE = 0.15
# What a fit of few rows costs above the entropy of its residuals.
_SMALL_SAMPLE_BITS = 0.8
# The next fit is due once the new rows are this share of the fitted ones.
_REFIT_GROWTH = 0.35
# Added to _REFIT_GROWTH in proportion to how full the fit window is.
_LATE_GROWTH = 1.0
# Bits per reading above the lowest cost since the last fit that do not count as excess.
_COST_TOLERANCE = 0.1
# An early fit is due once the excess, times the seconds since the last fit, exceeds this.
_EARLY_REFIT_BITS = 25.0
# The shortest interval between a fit and an early one.
_MIN_EARLY_REFIT_SECONDS = 120
# No model is fitted to fewer usable seconds.
_MIN_FIT_ROWS = 12
# The newest rows that a `Fit` carries. A model of this many rows is never premature.
_LEVEL_ROWS = 64


class Fit(NamedTuple):
    """A new model, the one that it continues if any, and the newest complete readings."""

    model: FactorModel
    previous: FactorModel | None
    recent: FloatArray


class Fitter:
    """The fits of one group."""

    def __init__(self, history: History, sensors: SensorTable) -> None:
        self._history, self._sensors = history, sensors
        self._was_changed: BoolArray = np.zeros(len(sensors.states), np.bool_)
        self._fit_second = self._due_second = history.head
        self._lowest_cost = math.inf
        # After a change of regime: the bits per reading under the model from before it.
        self._outdated_cost: float | None = None
        self._recovery: Recovery | None = None

    def postpone_fit(self, seconds: int) -> None:
        """Schedule the next fit `seconds` after the newest block."""
        self._fit_second, self._lowest_cost = self._history.head, math.inf
        self._due_second = self._fit_second + seconds

    def fit_if_due(self, current: FactorModel | None, *, is_needed: bool) -> Fit | None:
        """Fit a new model if `current` is failing, or if enough new seconds are complete.

        Unless the model `is_needed` by most sensors, it follows changes only as its window slides.
        """
        history = self._history
        if current and is_needed:
            self._follow_regime(current)
        if history.head < self._due_second and not (is_needed and self._has_deteriorated()):
            return None
        # The past of a sensor that has left its neighbours would distort its present loadings.
        is_changed = self._sensors.find_changed_sensors()
        is_forgotten, self._was_changed = is_changed | self._was_changed, is_changed
        if is_forgotten.mean() <= _MAX_FORGOTTEN_SHARE:
            history.forget_sensors(is_forgotten)
        readings, is_usable = history.get_fit_window()
        columns = np.flatnonzero(is_usable)
        if len(columns) < _MIN_FIT_ROWS:
            return None
        is_continued = (
            current and current.row_count >= _MIN_CONTINUED_ROWS and self._outdated_cost is None
        )
        previous, recovery = current if is_continued else None, self._recovery
        try:
            if recovery and recovery.is_restored and len(columns) < CONVERGED_ROWS:
                model = recenter_model(recovery.model, readings[:, columns].astype(np.float64))
            else:
                model = fit_model(readings, is_usable, previous)
        except np.linalg.LinAlgError:
            # Degenerate readings cost bits under the old model, but must not stop collection.
            self.postpone_fit(_MIN_FIT_ROWS)
            return None
        if self._is_premature(model):
            return None
        self._outdated_cost = None
        share = 0.0 if is_forgotten.any() else model.row_count / FIT_SECONDS
        self.postpone_fit(int(model.row_count * (_REFIT_GROWTH + _LATE_GROWTH * share)))
        return Fit(model, previous, readings[:, columns[-_LEVEL_ROWS:]].astype(np.float64))

    def _follow_regime(self, current: FactorModel) -> None:
        """Begin a new regime where the cost has risen, or where a disturbance has ended."""
        history = self._history
        if change := history.find_change():
            if not (self._recovery and self._recovery.is_disturbed):
                self._recovery = Recovery(history, current)
            history.regime_start, self._outdated_cost = change
            self._due_second = history.head
        elif self._recovery and (end := self._recovery.find_end(current)) is not None:
            history.regime_start, self._outdated_cost = end, math.inf
            self._due_second = history.head

    def _has_deteriorated(self) -> bool:
        """Return whether the cost has risen so far since the last fit that an early one may pay."""
        elapsed, cost = self._history.head - self._fit_second, self._history.recent_cost
        self._lowest_cost = min(self._lowest_cost, cost)
        excess_bits = cost - self._lowest_cost - _COST_TOLERANCE
        return elapsed > _MIN_EARLY_REFIT_SECONDS and excess_bits * elapsed > _EARLY_REFIT_BITS

    def _is_premature(self, model: FactorModel) -> bool:
        """Return whether a fit of a new regime would predict worse than the outdated model."""
        if self._outdated_cost is None or model.row_count >= _LEVEL_ROWS:
            return False
        entropy = math.log2(2 * math.pi * math.e * float(np.median(model.noise))) / 2
        return entropy + _SMALL_SAMPLE_BITS > self._outdated_cost
