"""Detection of steps, fast ramps, noise, spikes and stuck values, against the last half hour."""

from typing import NamedTuple

import numpy as np
from scipy.special import ndtri

from rokstad.arrays import BoolArray, Float32Array, FloatArray, IntArray, allocation_free_kernel
from rokstad.drift.baseline import (
    GUARD_ROWS,
    LEVEL_AGE_ROWS,
    LEVEL_PERIOD_ROWS,
    MIN_SCALE_STEPS,
    Baseline,
    fit_baseline,
)
from rokstad.drift.factors import (
    MIN_GROUP_SIZE,
    NORMAL_BULK_SCORE,
    OUTLIER_SCORE,
    compute_row_medians,
    count_tolerated_outliers,
    estimate_factors,
)
from rokstad.drift.scores import score_rows

# The onset of a sensor that has not departed.
NO_ONSET = 1 << 62
# The largest number of rows to which the model is fitted.
_TRAINING_ROWS = 180
# A sensor enters the model with this many rows.
_MIN_TRAINING_ROWS = 6
# A mean that no model has scored is not learned beyond this many median absolute deviations.
_GROSS_ERROR_RATIO = 20.0
# The model is fitted again after this many rows, or sooner while it has few.
_REFIT_ROWS = 30
# A sensor is judged once this many of its residuals have shown its noise.
_MIN_RESIDUAL_COUNT = 12
# The noise is measured at this quantile of the residual magnitudes, so it covers usual bursts.
_SCALE_QUANTILE = 0.98
# The tails of a group's scores are measured at this quantile.
_TAIL_QUANTILE = 0.99
_NORMAL_TAIL_SCORE = float(ndtri((1 + _TAIL_QUANTILE) / 2))
# A verdict considers this many of a sensor's newest rows.
VERDICT_ROWS = 18
# A sensor has departed with this many outliers among those rows.
SCATTERED_OUTLIERS = 4
# It has also departed with this many consecutive outliers.
_CONSECUTIVE_OUTLIERS = 3
# The common mode has shifted if it stays this many of its standard deviations from its median.
_COMMON_SHIFT_SCORE = 2 * OUTLIER_SCORE
# The number of rows for which it must stay there, and over which a sensor's score is averaged.
_SCORE_ROWS = 6


class Window(NamedTuple):
    """The slots of a `MeanTable` in time order, and their rows."""

    slots: IntArray
    rows: IntArray


class SuddenDetector:
    """Compares each row with a model of older rows, as soon as a quarter of the row is known.

    All its state is derived from the means. `onsets` has the first outlying row of each sensor
    that has departed alone, and `shared_onsets` of each that has departed at all.
    `disturbed_row` is the newest row at which too many sensors had outliers to blame them.
    """

    def __init__(self, capacity: int, steps: FloatArray) -> None:
        self.baseline: Baseline | None = None
        self.is_judged = np.zeros(len(steps), np.bool_)
        self.scores = np.full(len(steps), np.nan)
        self.onsets = np.full(len(steps), NO_ONSET)
        self.shared_onsets = np.full(len(steps), NO_ONSET)
        self.disturbed_row, self.has_onsets = -NO_ONSET, False
        self._steps, self._own_threshold = steps, OUTLIER_SCORE
        # The number of the model's sensors that have lately had values.
        self._sensor_count = 0
        self._next_fit_row = self._next_level_row = -NO_ONSET
        # See `score_rows`.
        self._outage = -NO_ONSET, 0.0
        # By slot, as of the row's last evaluation. A residual is a score times the noise.
        self._factors = np.empty((capacity, 0))
        self._row_scores = np.full((capacity, len(steps)), np.nan, np.float32)
        self._residuals = self._row_scores.copy()
        self._bulk_scores = np.zeros(capacity)

    def evaluate_rows(
        self, window: Window, modified: Window, values: FloatArray, newest_row: int
    ) -> None:
        """Evaluate `values`, which are the `modified` rows of `window`, and update the verdicts.

        Most sensors have reached `newest_row`.
        """
        self._score_rows(modified, values)
        self._update_verdicts(window, newest_row)

    def is_update_due(self, newest_row: int) -> bool:
        """Return whether `update_model` is to be called."""
        is_level_due = self.baseline is not None and newest_row >= self._next_level_row
        return is_level_due or newest_row >= self._next_fit_row

    def update_model(self, window: Window, values: FloatArray, newest_row: int) -> None:
        """Learn from `values`, which are indexed by slot, and update the verdicts."""
        if self.baseline and newest_row < self._next_fit_row:
            self._update_levels(self.baseline, window, values, newest_row)
        else:
            self._fit_model(window, values, newest_row)
        self._update_verdicts(window, newest_row)

    def set_steps(self, steps: FloatArray) -> None:
        """Use other quantizer steps. The noise covers their rounding at once."""
        self._steps = steps
        if self.baseline:
            self.baseline.scales = np.maximum(self.baseline.scales, MIN_SCALE_STEPS * steps)

    def _update_verdicts(self, window: Window, newest_row: int) -> None:
        suspect_count, self.has_onsets = _judge_sensors(
            *window, self._row_scores, self._bulk_scores, self._own_threshold, self.is_judged,
            self.onsets, self.shared_onsets, self.scores,
        )  # fmt: skip
        if suspect_count > max(count_tolerated_outliers(self._sensor_count), 1):
            self.disturbed_row = newest_row

    def forget_cells(self, slots: BoolArray, column: int) -> None:
        """Discard the residuals of a sensor in `slots`."""
        self._row_scores[slots, column] = self._residuals[slots, column] = np.nan

    def forget_sensor(self, column: int) -> None:
        """Remove a sensor from the model, and judge it only once it has been learned again."""
        self._row_scores[:, column] = self._residuals[:, column] = np.nan
        self.is_judged[column], self.scores[column] = False, np.nan
        if self.baseline:
            self.baseline.levels[column] = np.nan

    def find_common_shift(self, window: Window, newest_row: int) -> int | None:
        """Return the row at which all sensors left their recent range together, if they did."""
        if not self._factors.shape[1] or not self.is_judged.any():
            return None
        common = self._factors[window.slots, 0]
        is_known = ~np.isnan(common) & (window.rows <= newest_row)
        common, rows = common[is_known], window.rows[is_known]
        past = common[: -2 * _SCORE_ROWS]
        if len(past) < _REFIT_ROWS:
            return None
        assert self.baseline is not None
        floor = self._steps.sum() / np.abs(self.baseline.loadings[:, 0]).sum()
        age = max((rows[-1] - rows[len(past) - GUARD_ROWS]) / LEVEL_AGE_ROWS, 1.0)
        limit = _COMMON_SHIFT_SCORE * max(past.std(), floor) * age
        is_far = np.abs(common[len(past) :] - past[-GUARD_ROWS:].mean()) > limit
        return int(rows[len(past) + is_far.argmax()]) if is_far[-_SCORE_ROWS:].all() else None

    def _score_rows(self, window: Window, values: FloatArray) -> None:
        """Score `values`, which has a row for each of `window`. Without a model, all are NaN."""
        if (baseline := self.baseline) is None:
            return
        sensor_count, min_count = self._sensor_count, 1
        if rank := baseline.loadings.shape[1]:
            redundant_count = min(2 * rank + 1, sensor_count - sensor_count // 5)
            min_count = max(MIN_GROUP_SIZE, sensor_count // 4, redundant_count)
        self._outage = score_rows(
            *window, values, min_count, *self._outage,
            baseline.levels, baseline.level_rows, baseline.loadings, baseline.scales,
            self._factors, self._row_scores, self._residuals, self._bulk_scores,
        )  # fmt: skip

    def _fit_model(self, window: Window, values: FloatArray, newest_row: int) -> None:
        end = max(int(window.rows.searchsorted(newest_row, "right")) - GUARD_ROWS, 0)
        slots = window.slots[:end][-_TRAINING_ROWS:]
        training = values[slots]
        limits = OUTLIER_SCORE * self._compute_inflations(slots)
        is_measured = ~(np.isnan(training) | (np.abs(self._row_scores[slots]) > limits))
        if (is_unscored := is_measured & np.isnan(self._row_scores[slots])).any():
            is_measured &= ~(is_unscored & _find_gross_errors(training, self._steps))
        is_measured &= is_measured.sum(axis=0) >= _MIN_TRAINING_ROWS
        counts = is_measured.sum(axis=1)
        if not counts.any():
            return
        if self.baseline:
            expected = self.baseline.levels + self._factors[slots] @ self.baseline.loadings.T
            # Imputed values stay within the measured range, so refits cannot amplify an error.
            measured = np.where(is_measured, training, np.nan)
            expected = np.clip(expected, np.fmin.reduce(measured), np.fmax.reduce(measured))
            training = np.where(is_measured, training, expected)
        # The oldest residuals may be from a model that had seen too few rows.
        mature_slots = slots[min(len(slots) // 3, _REFIT_ROWS) :]
        scales, is_judged = self._measure_noise(mature_slots)
        # The scores of a sensor that was not judged rest on a guess of its noise.
        self._row_scores[:, ~self.is_judged] = (self._residuals / scales)[:, ~self.is_judged]
        self.is_judged = is_judged
        self._own_threshold = self._calibrate_threshold(mature_slots)
        is_usable = 2 * counts >= counts.max()
        slots = slots[is_usable]
        self.baseline, factors = fit_baseline(
            int(window.rows[end - 1]), training[is_usable], is_measured[is_usable], scales,
            float(np.median(self._steps)),
        )  # fmt: skip
        if self._factors.shape[1] and not factors.shape[1]:
            # The sensors that remain have lost their neighbours, so their noise is unknown.
            self._row_scores[:], self._residuals[:], self.is_judged[:] = np.nan, np.nan, False
        self._factors = np.full((len(self._factors), factors.shape[1]), np.nan)
        self._factors[slots] = factors
        # The newer rows need factors before the levels can be measured, and then new scores.
        newer = Window(window.slots[end:], window.rows[end:])
        self._factors[newer.slots] = estimate_factors(
            values[newer.slots] - self.baseline.levels,
            self.baseline.loadings,
            self.baseline.compute_scales(newer.rows),
        ).factors
        self._update_levels(self.baseline, window, values, newest_row)
        self._score_rows(newer, values[newer.slots])
        self._next_fit_row = newest_row + min(_REFIT_ROWS, len(slots) // 2)

    def _measure_noise(self, slots: IntArray) -> tuple[FloatArray, BoolArray]:
        """Return each sensor's noise, and whether enough residuals have shown it."""
        magnitudes = np.sort(np.abs(self._residuals[slots]), axis=0)
        counts = np.isfinite(magnitudes).sum(axis=0)
        indices = (_SCALE_QUANTILE * (counts - 1)).astype(np.int64)
        # The order statistic is taken at a low estimate of its quantile, as few rows require.
        quantiles = np.maximum(indices - 1, 1) / (np.maximum(counts, 2) + 1)
        scales = magnitudes[indices, np.arange(len(counts))] / ndtri((1 + quantiles) / 2)
        return np.fmax(scales, MIN_SCALE_STEPS * self._steps), counts >= _MIN_RESIDUAL_COUNT

    def _calibrate_threshold(self, slots: IntArray) -> float:
        """Return the score that blames one sensor. It is higher in a group with heavy tails."""
        magnitudes = np.abs(self._row_scores[slots]) / self._compute_inflations(slots)
        magnitudes = magnitudes[~np.isnan(magnitudes)]
        index = round(_TAIL_QUANTILE * (magnitudes.size - 1))
        tail = float(np.partition(magnitudes, index)[index]) if magnitudes.size else np.inf
        return OUTLIER_SCORE * min(max(tail / _NORMAL_TAIL_SCORE, 1.0), 2.0)

    def _compute_inflations(self, slots: IntArray) -> FloatArray:
        """Return a column with the ratio of each row's noise to the usual noise, at least 1."""
        return np.maximum(self._bulk_scores[slots, None] / NORMAL_BULK_SCORE, 1.0)

    def _update_levels(
        self, baseline: Baseline, window: Window, values: FloatArray, newest_row: int
    ) -> None:
        ordered = values[window.slots]
        baseline.update_levels(window.rows, ordered, self._factors[window.slots])
        is_recent = window.rows > newest_row - _REFIT_ROWS
        has_values = np.isfinite(ordered[is_recent] - baseline.levels).any(axis=0)
        self._sensor_count = int(has_values.sum())
        self._next_level_row = newest_row + LEVEL_PERIOD_ROWS


def _find_gross_errors(values: FloatArray, steps: FloatArray) -> BoolArray:
    """Return which of [rows, sensors] of `values` are far outside their sensor's own range."""
    is_valid = ~np.isnan(values.T)
    distances = np.abs(values - compute_row_medians(values.T, is_valid))
    spreads = compute_row_medians(distances.T, is_valid) + steps
    is_gross: BoolArray = distances > _GROSS_ERROR_RATIO * spreads
    return is_gross


@allocation_free_kernel
def _judge_sensors(
    slots: IntArray,
    rows: IntArray,
    row_scores: Float32Array,
    bulk_scores: FloatArray,
    own_threshold: float,
    is_judged: BoolArray,
    onsets: IntArray,
    shared_onsets: IntArray,
    scores: FloatArray,
) -> tuple[int, bool]:
    """Fill the last three arrays.

    Return how many sensors have an outlier in their newest rows, and whether any has an onset.
    """
    suspect_count, has_onsets = 0, False
    for sensor in range(len(scores)):
        onsets[sensor], shared_onsets[sensor], scores[sensor] = NO_ONSET, NO_ONSET, np.nan
        count = own_count = shared_count = previous_row = 0
        square_sum = 0.0
        for index in range(len(slots) - 1 if is_judged[sensor] else -1, -1, -1):
            score, bulk_score = abs(row_scores[slots[index], sensor]), bulk_scores[slots[index]]
            if np.isnan(score):
                continue
            count += 1
            if count > VERDICT_ROWS:
                # A backlog brings more rows than a verdict considers, so the onset can be earlier.
                if onsets[sensor] != previous_row or score <= OUTLIER_SCORE:
                    break
                onsets[sensor] = previous_row = rows[index]
                continue
            previous_row = rows[index]
            if count <= _SCORE_ROWS:
                square_sum += score**2
                scores[sensor] = np.sqrt(square_sum / count)
            if score > OUTLIER_SCORE:
                shared_count += 1
                suspect_count += shared_count == 1 and count <= _SCORE_ROWS
                if shared_count >= _SCORE_ROWS:
                    shared_onsets[sensor] = rows[index]
                # A row in which many sensors are noisier than usual has a higher limit.
                if bulk_score <= min(OUTLIER_SCORE, NORMAL_BULK_SCORE * score / own_threshold):
                    own_count += 1
                    is_consecutive = own_count == count == _CONSECUTIVE_OUTLIERS
                    if is_consecutive or own_count >= SCATTERED_OUTLIERS:
                        onsets[sensor] = rows[index]
        has_onsets |= min(onsets[sensor], shared_onsets[sensor]) != NO_ONSET
    return suspect_count, has_onsets
