"""Which of its two predictors each sensor of a group uses.

Running both would double the CPU time, so the other one runs only during an evaluation: a
sequential test on the code lengths of the same blocks. Evaluations become more frequent while they
change sensors' predictors, and rarer while they do not.
"""

import math

import numpy as np

from rokstad.arrays import BoolArray, FloatArray
from rokstad.structs import compiled_struct

# An evaluation ends once either predictor has saved this many bits.
_DECISIVE_BITS = 14.0
# Per reading, what the other predictor must save. It also ends evaluations between equals.
_MIN_SAVING_BITS = 0.04
# Evaluations per reading, of the regression and of the factors. Starting a regression takes about
# as much CPU time as predicting 2,000 readings.
_MIN_RATES = (1 / 20_000, 1 / 2000)
# Per reading. Cheaper blocks have less to gain, and start fewer evaluations.
_FULL_RATE_BITS = 3.0
# After a new start of the factor model.
_INITIAL_RATE = 1 / 1500
# A smaller group starts as many evaluations per second as one of this size.
_FULL_GROUP_SENSORS = 75
# At this rate, nearly every block starts an evaluation.
_MAX_RATE = 1 / 5
# Multiplies a rate after a successful evaluation.
_SUCCESS_FACTOR = 8.0
# Multiplies it after a failed one, so it grows while over a quarter of its evaluations succeed.
_FAILURE_FACTOR = 0.5


@compiled_struct
class ModelEvaluations:
    """`uses_regression` has each sensor's choice. The others use the factor model."""

    uses_regression: BoolArray
    # By sensor: what the other predictor has saved in its evaluation, or NaN without one.
    _savings: FloatArray
    # Both are indexed by `uses_regression`.
    _rates: FloatArray
    _credits: FloatArray
    _size_factor: float

    def __init__(self, sensor_count: int) -> None:
        self.uses_regression = np.zeros(sensor_count, np.bool_)
        self._usual_choices = self.uses_regression.copy()
        self._size_factor = max(_FULL_GROUP_SENSORS / sensor_count, 1.0)
        self._savings = np.full(sensor_count, np.nan)
        self._rates, self._credits = np.full(2, _INITIAL_RATE), np.zeros(2)

    @property
    def usual_regression_share(self) -> float:
        """The share of sensors that used the regression at the last `save_choices`."""
        return np.count_nonzero(self._usual_choices) / len(self._usual_choices)

    def save_choices(self) -> None:
        """Take the present choices as those that suit the undisturbed field."""
        self._usual_choices = self.uses_regression.copy()

    def restore_factors(self) -> list[int]:
        """Return the sensors that have left the factors since `save_choices` to them."""
        indices = np.flatnonzero(self.uses_regression & ~self._usual_choices)
        self.uses_regression[indices], self._savings[indices] = False, np.nan
        self._rates[0] = _INITIAL_RATE
        return list(indices.tolist())

    def raise_rates(self) -> None:
        """Compare the predictors again soon, since one of them has changed."""
        self._rates = np.maximum(self._rates, _INITIAL_RATE)

    def is_running(self, index: int) -> bool:
        """Return whether a sensor's evaluation has started and not ended."""
        return not math.isnan(self._savings[index])

    def claim_evaluation(self, index: int, cost_bits: float, reading_count: int) -> bool:
        """Count a block of a sensor without an evaluation, and return whether to start one."""
        choice = 1 if self.uses_regression[index] else 0
        weight = self._size_factor * min(cost_bits / reading_count / _FULL_RATE_BITS, 1.0) ** 2
        credit = self._credits[choice] + weight * reading_count * self._rates[choice]
        self._credits[choice] = credit % 1
        return bool(credit >= 1)

    def record_saving(self, index: int, saved_bits: float, reading_count: int) -> None:
        """Add what the other predictor saved on a block. That may end the sensor's evaluation."""
        total = self._savings.item(index) if self.is_running(index) else 0.0
        total += saved_bits - _MIN_SAVING_BITS * reading_count
        if abs(total) < _DECISIVE_BITS:
            self._savings[index] = total
            return
        self._savings[index] = np.nan
        choice, is_success = int(self.uses_regression[index]), total > 0
        rate = self._rates[choice] * (_SUCCESS_FACTOR if is_success else _FAILURE_FACTOR)
        self._rates[choice] = min(max(rate, _MIN_RATES[choice]), _MAX_RATE)
        self.uses_regression[index] = choice != is_success
