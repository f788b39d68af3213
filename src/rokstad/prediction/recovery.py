"""Finds the end of a disturbance, whose readings would degrade every later fit.

The newest complete seconds are tested against the model from before the disturbance, at any levels,
and against a model of those seconds alone. The code length cannot show the end: it stays high for
as long as the model was fitted to disturbed readings.
"""

import math

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.prediction.factor_fit import FactorModel, fit_noise, measure_noise
from rokstad.prediction.history import History

# After this long, a disturbance is taken for the new regime, unless its cost falls.
DISTURBANCE_SECONDS = 600
_TESTED_ROWS = 14
# A model fails above this many bits per reading over its usual noise.
_FAILING_BITS = 1.0
# A failed model fits again below this many bits per reading over its usual noise.
_FITTING_BITS = 0.6


def _compute_bits(variances: FloatArray) -> float:
    """Return a typical sensor's bits per reading, up to a constant, or infinity without any."""
    finite = variances[np.isfinite(variances)]
    return math.log2(np.median(finite)) / 2 if len(finite) else math.inf


class Recovery:
    """`model` is from before a rise in cost. It `is_restored` while it fits again after failing."""

    def __init__(self, history: History, model: FactorModel) -> None:
        self.model, self.is_restored = model, False
        self._history, self._deadline = history, history.head + DISTURBANCE_SECONDS
        self._has_failed, self._tested_end = False, history.head - history.recent_seconds
        # The most bits that a model of the newest seconds alone has left, in this regime.
        self._peak_bits = -math.inf

    @property
    def is_disturbed(self) -> bool:
        """Whether the model has failed, and may still return."""
        return self._has_failed and self._history.head < self._deadline

    def find_end(self, current: FactorModel) -> int | None:
        """Return the first second of a regime that `current` predicts far worse than need be."""
        history = self._history
        if history.is_steady and not self.is_disturbed:
            self._tested_end = history.head - history.recent_seconds
            return None
        readings, is_usable = history.get_fit_window()
        origin, columns, end = history.head - len(is_usable), np.flatnonzero(is_usable), None
        # A backlog completes many seconds at once, and each of them is tested.
        tested_count = int(np.searchsorted(columns, self._tested_end - origin))
        for stop in range(len(columns), max(tested_count, _TESTED_ROWS - 1), -_TESTED_ROWS)[::-1]:
            tested = columns[stop - _TESTED_ROWS : stop]
            newest = readings[:, tested].astype(np.float64, order="C")
            if self._restore_model(current, newest) or self._is_outdated(current, newest):
                end = origin + int(tested[0])
            self._tested_end = origin + int(tested[-1]) + 1
        return end

    def _restore_model(self, current: FactorModel, newest: FloatArray) -> bool:
        bits = _compute_bits(measure_noise(self.model, newest))
        excess = bits - _compute_bits(self.model.noise)
        if excess > _FAILING_BITS:
            self._has_failed, self.is_restored = True, False
        is_better = current.loadings is self.model.loadings or bits < _compute_bits(current.noise)
        if self._has_failed and excess < _FITTING_BITS and is_better:
            self._has_failed, self.is_restored = False, True
            return True
        return False

    def _is_outdated(self, current: FactorModel, newest: FloatArray) -> bool:
        bits = _compute_bits(measure_noise(current, newest))
        if bits < _compute_bits(self.model.noise) + _FAILING_BITS:
            return False
        # So few seconds always seem to fit well, unless they are compared with as few.
        fresh_bits = _compute_bits(fit_noise(newest))
        is_outdated = fresh_bits < min(bits, self._peak_bits) - _FAILING_BITS
        self._peak_bits = fresh_bits if is_outdated else max(self._peak_bits, fresh_bits)
        return is_outdated
