"""Greedy choice of the neighbours and lags on which a sensor is regressed.

Blocks are staggered, so a neighbour is known only for the first part of the sensor's block. The
choice proceeds in stages, from the features that are known for the whole block to those that are
known for its first seconds. Coordinates and kinds play no part.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.linalg.blas import dsyrk

from rokstad.arrays import Float32Array, FloatArray, IntArray, allocation_free_kernel, inline_kernel
from rokstad.codec.regression_path import LAG_COUNT
from rokstad.prediction.features import Features, compute_row_weights
from rokstad.prediction.readings import Readings
from rokstad.prediction.regression_kernels import OWN_COUNT, RELATIVE_RIDGE, RIDGE
from rokstad.vectors import add_multiple

# The CPU time of a prediction grows with the square of this.
_MAX_FEATURES = 144
# The sensors whose lags are candidates.
_MAX_NEIGHBOURS = 32
# In seconds, either way: how far a neighbour's strongest correlation is searched for.
_MAX_DELAY = 16
# The candidate lags, around that delay.
_LAGS = range(-2, 4)
# The lags around each present feature that are candidates too.
_LAG_STEPS = (-1, 0, 1)
# (share of the block for which a feature must be known, share of the features chosen by then).
_STAGES = ((1.0, 0.12), (0.96, 0.22), (0.89, 0.35), (0.78, 0.5), (0.64, 0.66), (0.5, 0.8),
           (0.32, 0.93), (0.14, 1.0))  # fmt: skip
# The chi-squared statistic that a feature, or a delay other than 0, must exceed.
_MIN_SIGNIFICANCE = 8.0
# Of the high-pass filter that keeps a wandering level out of the correlations.
_LEVEL_GAIN = 0.05
# It covers the rounding errors of a Gram matrix in float32.
_FLOAT32_RIDGE = 1e-5
# Temporary arrays of this many values stay in the cache, and cause no page faults.
_CHUNK_VALUES = 32_000


class Sample(NamedTuple):
    """The seconds `start + offsets` of a sensor's history, and their weights by age."""

    start: int
    offsets: IntArray
    decays: FloatArray

    @property
    def end(self) -> int:
        """The second after the last one."""
        return self.start + int(self.offsets[-1]) + 1

    @property
    def effective_count(self) -> float:
        """The number of equally weighted seconds that tell as much."""
        return float(self.decays.sum() ** 2 / (self.decays @ self.decays))

    def iterate_designs(
        self, readings: Readings, features: Features
    ) -> Iterator[tuple[slice, FloatArray]]:
        """Yield consecutive parts of the sample, with their values [feature, second]."""
        step = _CHUNK_VALUES // len(features.rows)
        for first in range(0, self.end - self.start, step):
            part = slice(*self.offsets.searchsorted([first, first + step]))
            start = self.start + first
            values = features.gather_design(readings, start, min(start + step, self.end))
            is_complete = values.shape[1] == part.stop - part.start
            yield part, values if is_complete else values.take(self.offsets[part] - first, axis=1)


class _Candidates(NamedTuple):
    """Variables, one of which is to be predicted from the others.

    They are given by their `gram` matrix, or else by `series` [variable, second] that are delayed
    by `delays`. Only the rows of the selected ones are then computed. A variable is known for its
    entry in `shares` of the block.
    """

    variances: FloatArray
    shares: FloatArray
    gram: FloatArray = np.empty((0, 0))
    series: Float32Array = np.empty((0, 0), np.float32)
    delays: IntArray = np.empty(0, np.int64)


@inline_kernel
def _add_gram_row(candidates: _Candidates, index: int, factor: float, target: FloatArray) -> None:
    """Add `factor` times the Gram matrix's row `index` to `target`."""
    if len(candidates.gram):
        add_multiple(target, factor, candidates.gram[index])
        return
    series, delays = candidates.series, candidates.delays
    length = series.shape[1] - 2 * _MAX_DELAY
    left = series[index, _MAX_DELAY - delays[index] :]
    for other in range(len(series)):
        right, total = series[other, _MAX_DELAY - delays[other] :], np.float32(0.0)
        for time in range(length):
            total += left[time] * right[time]
        target[other] += factor * (candidates.variances[index] if other == index else total)


@allocation_free_kernel
def _select_forward(
    candidates: _Candidates, target: int, forced_count: int, min_gain: float, rows: FloatArray,
    selected: IntArray,
) -> int:  # fmt: skip
    """Fill the start of `selected`, and return its length. `rows` is a zero workspace."""
    shares, variances, covariances, roots, count = candidates.shares, rows[0], rows[1], rows[2:], 0
    add_multiple(variances, 1.0, candidates.variances)
    _add_gram_row(candidates, target, 1.0, covariances)
    for min_share, quota in _STAGES:
        while count < forced_count + math.ceil(quota * (selected.size - forced_count)):
            best, best_gain = count if count < forced_count else -1, min_gain * variances[target]
            for index in range(len(shares) if best < 0 else 0):
                is_eligible = shares[index] >= min_share and variances[index] > 0
                is_eligible &= index != target
                if is_eligible and covariances[index] ** 2 > best_gain * variances[index]:
                    best, best_gain = index, covariances[index] ** 2 / variances[index]
            if best < 0:
                break
            root, scale = roots[count], 1 / math.sqrt(variances[best])
            _add_gram_row(candidates, best, scale, root)
            for earlier in range(count):
                add_multiple(root, -scale * roots[earlier, best], roots[earlier])
            add_multiple(covariances, -root[target], root)
            for index in range(len(shares)):
                variances[index] -= root[index] ** 2
            variances[best], selected[count] = 0.0, best
            count += 1
    return count


def _select_variables(
    candidates: _Candidates, target: int, forced_count: int, max_count: int, row_count: float
) -> IntArray:
    """Return the first `forced_count` variables, and up to `max_count` that predict `target`."""
    selected = np.empty(forced_count + min(max_count, int(row_count / 3)), np.int64)
    min_gain = -math.expm1(-_MIN_SIGNIFICANCE / row_count)
    rows = np.zeros((2 + len(selected), len(candidates.shares)))
    return selected[: _select_forward(candidates, target, forced_count, min_gain, rows, selected)]


@inline_kernel
def _pass_high(series: Float32Array, first: int, changes: Float32Array) -> None:
    """Set `changes` to the high-passed `series` from column `first` on.

    A reading holds until the next one, and the first one also stands for the seconds before it.
    """
    column = min(first, series.size - 1)
    while column > 0 and np.isnan(series[column]):
        column -= 1
    held, value = series[column] if column >= 0 else np.float32(np.nan), np.float32(0.0)
    changes[:] = 0.0
    skipped = max(-first, 0)
    source, target = series[first + skipped : first + changes.size], changes[skipped:]
    for time in range(source.size):
        change = source[time] - held
        held = held if np.isnan(source[time]) else source[time]
        value = np.float32(1 - _LEVEL_GAIN) * value + (
            np.float32(0.0) if np.isnan(change) else change
        )
        target[time] = value


@allocation_free_kernel
def _filter_series(
    readings: Float32Array, first: int, taps: Float32Array, scales: Float32Array,
    changes: Float32Array, filtered: Float32Array,
) -> None:  # fmt: skip
    """Store each row's scaled correlation with `taps`, after a high-pass from column `first` on."""
    for row in range(len(readings)):
        _pass_high(readings[row], first, changes)
        target = filtered[row, _MAX_DELAY:]
        for time in range(scales.size):
            total = np.float32(0.0)
            for tap in range(OWN_COUNT):
                total += taps[tap] * changes[time + tap]
            target[time] = total * scales[time]


def _whiten_readings(
    readings: Readings, sensors: Features, row: int, sample: Sample
) -> tuple[Float32Array, FloatArray]:
    """Filter all `sensors` by the autoregression of `row`, which keeps their linear relations.

    Returns them with _MAX_DELAY zeros at both ends, and the autoregression's residuals.
    """
    first, end = sample.start - LAG_COUNT, sample.end
    series = sensors.select(slice(row, row + 1)).gather_values(readings, first, end)[0]
    lagged = series[np.arange(OWN_COUNT)[:, None] + sample.offsets].T
    weights = compute_row_weights(lagged[:, -1] - lagged[:, -2]) * sample.decays
    lagged = lagged - weights @ lagged / weights.sum()
    gram = lagged.T * weights @ lagged
    gram += np.diag(RIDGE * weights.mean() + RELATIVE_RIDGE * gram.diagonal())
    taps = np.append(-np.linalg.solve(gram[:-1, :-1], gram[-1, :-1]), 1.0)
    residuals, scales = lagged @ taps, np.zeros(sample.end - sample.start, np.float32)
    scales[sample.offsets] = np.sqrt(compute_row_weights(residuals) * sample.decays)
    whitened = np.zeros((len(sensors.rows), len(scales) + 2 * _MAX_DELAY), np.float32)
    window, changes = readings.window, np.empty(len(series), np.float32)
    _filter_series(
        window.values, first - window.origin, taps.astype(np.float32), scales, changes, whitened
    )
    return whitened, residuals


def _select_neighbours(
    whitened: Float32Array, row: int, known_counts: IntArray, block_length: int, row_count: float
) -> tuple[IntArray, IntArray]:
    """Return the rows that predict `row` best, and the delay at which each one does."""
    shifted = sliding_window_view(whitened, whitened.shape[1] - 2 * _MAX_DELAY, axis=1)
    norms = np.sqrt(np.einsum("ij,ij->i", whitened, whitened)) + 1e-3
    scores = (shifted[:, _MAX_DELAY] @ shifted[row].T.copy() / norms[:, None] / norms[row]) ** 2
    scores[:, _MAX_DELAY] = 1.3 * scores[:, _MAX_DELAY] + _MIN_SIGNIFICANCE / row_count
    delays = scores.argmax(axis=1) - _MAX_DELAY
    delays[row] = 0
    variances = (1 + _FLOAT32_RIDGE) * norms.astype(np.float64) ** 2
    shares = (known_counts + delays) / block_length
    candidates = _Candidates(variances, shares, series=whitened, delays=delays)
    selected = _select_variables(candidates, row, 0, _MAX_NEIGHBOURS, row_count)
    return selected, delays[selected]


@allocation_free_kernel
def _mirror_triangle(matrix: FloatArray) -> None:
    for row in range(len(matrix)):
        for column in range(row):
            matrix[column, row] = matrix[row, column]


def select_features(
    readings: Readings, row: int, sample: Sample, current: tuple[Features, FloatArray] | None
) -> tuple[Features, FloatArray]:
    """Return the features of `row`, and their weighted Gram matrix over `sample`.

    `current` has the present features, which stay candidates, and their residual filter.
    """
    rows, length = np.arange(len(readings.phases)), readings.block_length
    sensors = Features(rows, np.zeros_like(rows), np.zeros(len(rows)))
    centers = sensors.gather_values(readings, sample.end - 1, sample.end)[:, 0]
    whitened, residuals = _whiten_readings(readings, sensors._replace(centers=centers), row, sample)
    is_silent = sensors.find_known_ends(readings) < sample.end - length
    known_counts = np.where(is_silent, -readings.length, length - readings.compute_delays(row))
    row_count = sample.effective_count
    neighbours, delays = _select_neighbours(whitened, row, known_counts, length, row_count)

    pairs = {
        (neighbour, delay + lag)
        for neighbour, delay in zip(neighbours.tolist(), delays.tolist(), strict=True)
        for lag in _LAGS
    }
    if current:
        features, residual_filter = current
        for part, design in sample.iterate_designs(readings, features):
            residuals[part] = residual_filter @ design
        kept = features.select(slice(1, -OWN_COUNT))
        for step in _LAG_STEPS:
            pairs.update(zip(kept.rows.tolist(), (kept.lags + step).tolist(), strict=True))
    # The constant and the own lags come first here, since they are always selected.
    own_pairs = [(row, lag) for lag in range(OWN_COUNT)]
    rows, lags = np.array([*own_pairs, *sorted(pairs), (row, 0)]).T.copy()
    candidates = Features(rows, lags, centers[rows])
    scales = np.sqrt(compute_row_weights(residuals) * sample.decays)
    gram = np.zeros((len(rows), len(rows)), order="F")
    for part, design in sample.iterate_designs(readings, candidates):
        design *= scales[part]
        dsyrk(1.0, design.T, 1.0, gram, trans=True, overwrite_c=True)
    _mirror_triangle(gram := gram.T)
    shares = (known_counts[rows] + lags) / length
    diagonal, squares = np.einsum("ii->i", gram), gram.diagonal().copy()
    diagonal += RIDGE * gram[0, 0] / sample.decays.sum() + RELATIVE_RIDGE * squares
    variables = _Candidates(diagonal.copy(), shares, gram)
    selected = _select_variables(variables, len(rows) - 1, OWN_COUNT, _MAX_FEATURES, row_count)
    diagonal[:] = squares
    order = np.concatenate([[0], selected[OWN_COUNT:], range(1, OWN_COUNT), [len(rows) - 1]])
    return candidates.select(order), gram[np.ix_(order, order)]
