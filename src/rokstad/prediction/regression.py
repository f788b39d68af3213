"""One sensor's weighted least-squares regression, which forgets a past regime."""

import math

import numpy as np

from rokstad.arrays import FloatArray, IntArray, inline_kernel, kernel
from rokstad.codec import regression_path
from rokstad.prediction import regression_kernels as kernels
from rokstad.prediction.features import Features, compute_row_weights, find_samples
from rokstad.prediction.readings import FIT_SECONDS, Readings
from rokstad.prediction.regression_kernels import OWN_COUNT
from rokstad.prediction.selection import Sample, select_features

# With fewer readings, a sensor has no regression.
MIN_ROWS = 24
# The time constant of forgetting, in rows.
_MEMORY_ROWS = 1000
# Features are selected again when this share of the valid rows is newer than the selection.
_SELECTION_SHARE = 0.45
# In rows.
_MAX_SELECTION_INTERVAL = 2400
# In nats: what a small correction of the regression may gain on an update's rows by chance.
_TOLERATED_MISFIT = 15.0
# In squared steps. Errors below this are no reason to forget what bursts have taught.
_NEGLIGIBLE_VARIANCE = 1.0
# So may errors whose variance exceeds the usual one by up to this factor.
_TOLERATED_GROWTH = 80.0
# A burst spoils one update, and a new regime every one.
_FAILURES_PER_CHANGE = 2
# A feature is left out if its peak, in its own deviations, exceeds the others' by this factor.
_MAX_PEAK_RATIO = 30.0
# In squared steps. A burst is no fault, however calm the sensor has been.
_MIN_PEAK_VARIANCE = 25.0
# A selection ends this long before the block, so that the neighbours' leads are known.
_LEAD_SECONDS = 4
# An update takes at least this share of the rows, so that short blocks share its cost.
_MIN_UPDATE_SHARE = 0.04
# In blocks: how long an update waits for a late neighbour.
_MAX_UPDATE_DELAY = 2


def find_sample(
    readings: Readings, row: int, start: int, max_rows: int = FIT_SECONDS
) -> Sample | None:
    """Return the seconds before a block at `start` to select features by, if there are enough."""
    first = readings.head - readings.length + OWN_COUNT
    offsets = find_samples(readings, row, first, max(start - _LEAD_SECONDS, first))
    # The first readings of a series have no lags.
    offsets = offsets[2:][-max_rows:]
    if len(offsets) < MIN_ROWS:
        return None
    decays = np.exp(np.arange(1 - len(offsets), 1) / _MEMORY_ROWS)
    return Sample(first + int(offsets[0]), offsets - offsets[0], decays)


def _measure_misfit(design: FloatArray, residuals: FloatArray, weights: FloatArray) -> float:
    """Return the nats that a new constant, new own lags and a new gain would save on `design`.

    Larger errors alone do not show a change of regime, since every burst brings them.
    """
    variables = np.vstack([design[0], design[-OWN_COUNT:-1], design[-1] - residuals, residuals])
    gram = variables * weights @ variables.T
    root = np.empty_like(gram)
    kernels.factorize_gram(gram, float(len(weights)), np.arange(len(gram)), root)
    floor = _NEGLIGIBLE_VARIANCE * gram[0, 0]
    return len(weights) / 2 * math.log((gram[-1, -1] + floor) / (root[-1, -1] ** 2 + floor))


@inline_kernel
def _sort_indices(keys: FloatArray, order: IntArray) -> None:
    """Set `order` to the stable argsort of `keys`. NumPy's takes seconds to compile."""
    for index in range(keys.size):
        position = 0
        for other in range(keys.size):
            position += (keys[other] < keys[index]) | (keys[other] == keys[index]) & (other < index)
        order[position] = index


@kernel
def _fill_side(
    design: FloatArray, known_ends: IntArray, start: int, gram: FloatArray, row_count: float,
    residual_filter: FloatArray, centers: FloatArray, has_context: bool, side: FloatArray,
) -> None:  # fmt: skip
    size, length = design.shape
    keys, order, counts = np.zeros(size), np.zeros(size, np.int64), np.zeros(size, np.int64)
    for feature in range(size):
        peak = 0.0
        for time in range(length):
            peak = max(peak, abs(design[feature, time]))
        keys[feature] = peak / math.sqrt(gram[feature, feature] / gram[0, 0] + _MIN_PEAK_VARIANCE)
    _sort_indices(keys, order)
    # A feature that has left its usual range while the others have not counts as unknown.
    max_peak = _MAX_PEAK_RATIO * (1 + keys[order[size // 4]])
    for feature in range(size):
        is_known = feature < size - OWN_COUNT and not keys[feature] > max_peak
        keys[feature] = -min(max(known_ends[feature] - start, 0), length) * is_known
    keys[0] = -length
    _sort_indices(keys, order)
    root = np.empty((size, size + length))
    for row in range(size):
        counts[row] = -keys[order[row]]
        for time in range(length):
            root[row, size + time] = design[order[row], time]
    kernels.factorize_gram(gram, row_count, order, root)
    sums, covariances = np.zeros((OWN_COUNT + 4, length)), np.zeros((OWN_COUNT, OWN_COUNT, length))
    kernels.condition_on_neighbours(root, counts, residual_filter[-OWN_COUNT:], sums, covariances)
    kernels.build_side(
        sums, covariances, has_context, centers[-OWN_COUNT:], row_count, gram[0, 0], side
    )


class Regression:
    """The regression of `row`. Its Gram matrix holds `row_count` rows, after forgetting."""

    def __init__(self, readings: Readings, row: int, sample: Sample) -> None:
        self._readings, self._row = readings, row
        # How many of the newest rows follow the present regime.
        self._valid_rows = len(sample.offsets)
        self._end: int = sample.end
        self._select_features(sample, None)

    def train_until(self, start: int) -> None:
        """Learn from the seconds before a block at `start` whose features are all known."""
        readings = self._readings
        if not readings.head - readings.length <= self._end <= readings.head:
            self._end = readings.head - readings.length
        if start - self._end <= _LEAD_SECONDS + _MIN_UPDATE_SHARE * self.row_count:
            return
        end = min(
            start, int(self.features.find_known_ends(readings)[1:-OWN_COUNT].min(initial=start))
        )
        end = max(end, start - _MAX_UPDATE_DELAY * readings.block_length)
        if end <= self._end:
            return
        offsets = find_samples(readings, self._row, self._end, end)
        if len(offsets):
            self._add_rows(self.features.gather_design(readings, self._end, end).take(offsets, 1))
        self._end = end
        if self._failure_count >= _FAILURES_PER_CHANGE:
            self._valid_rows, current = max(len(offsets), MIN_ROWS), None
        elif self._new_rows >= min(_SELECTION_SHARE * self._valid_rows, _MAX_SELECTION_INTERVAL):
            current = self.features, self._filter
        else:
            return
        if sample := find_sample(readings, self._row, start, self._valid_rows):
            self._select_features(sample, current)

    def build_side(
        self, start: int, end: int, known_ends: IntArray, *, has_context: bool
    ) -> FloatArray:
        """Return the regression's columns of a block's `Prediction.side`.

        `known_ends` has the second up to which each feature is known. A block `has_context` if
        the sensor's readings before it are known.
        """
        design = self.features.gather_design(self._readings, start, end)
        side = np.empty((end - start, regression_path.SIDE_COLUMNS))
        _fill_side(
            design, known_ends, start, self._gram, self.row_count, self._filter,
            self.features.centers, has_context, side,
        )  # fmt: skip
        return side

    def gather_lags(self, start: int) -> FloatArray:
        """Return the sensor's own lags at second `start`."""
        own = self.features.select(slice(-OWN_COUNT, -1))
        return own.gather_values(self._readings, start, start + 1)[:, 0] + own.centers

    def _select_features(self, sample: Sample, current: tuple[Features, FloatArray] | None) -> None:
        self.features, self._gram = select_features(self._readings, self._row, sample, current)
        self.row_count = float(sample.decays.sum())
        self._new_rows = self._failure_count = 0
        self._filter = self._solve_filter()
        self._end = sample.end

    def _add_rows(self, design: FloatArray) -> None:
        residuals = self._filter @ design
        weights = compute_row_weights(residuals)
        growth = self._gram[0, 0] / self.row_count * len(weights) / weights.sum()
        has_failed = (
            growth > _TOLERATED_GROWTH
            or _measure_misfit(design, residuals, weights) > _TOLERATED_MISFIT
        )
        self._failure_count = self._failure_count + 1 if has_failed else 0
        decay = math.exp(-len(weights) / _MEMORY_ROWS)
        self._gram *= decay
        self._gram += design * weights @ design.T
        self.row_count = decay * self.row_count + len(weights)
        self._valid_rows += len(weights)
        self._new_rows += len(weights)
        self._filter = self._solve_filter()

    def _solve_filter(self) -> FloatArray:
        root, coefficients = np.empty_like(self._gram), np.empty(len(self._gram))
        kernels.factorize_gram(self._gram, self.row_count, np.arange(len(root)), root)
        kernels.solve_filter(root, coefficients)
        return coefficients
