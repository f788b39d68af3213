"""The rollups of a segment: count, minimum, mean and maximum per interval of `ROLLUP_SECONDS`.

A segment has one for each aligned interval that it covers in full. They include invalid values,
because a sensor's valid range can be edited.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.quantizer import INDEX_LIMIT, compute_step, reconstruct_runs
from rokstad.storage.coverage import SensorRange, split_symbols
from rokstad.storage.statistics import SUM_SCALE

ROLLUP_SECONDS = 300


@dataclass(frozen=True)
class Rollups:
    """Arrays of one shape. Where `count`, which omits missing samples, is 0, the others are NaN."""

    count: IntArray
    minimum: FloatArray
    mean: FloatArray
    maximum: FloatArray


def compute_rollups(
    runs: Sequence[SensorRange], symbols: IntArray, error_bounds: Mapping[int, float]
) -> tuple[IntArray, IntArray, Rollups]:
    """Return the address, first second and rollup of each interval that lies within a run.

    `error_bounds` is keyed by the ids of `runs`.
    """
    addresses: list[int] = []
    starts: list[int] = []
    parts = []
    for (address, start, end), run_symbols in split_symbols(runs, symbols):
        skipped_count = -start % ROLLUP_SECONDS
        intervals = range(start + skipped_count, end - ROLLUP_SECONDS + 1, ROLLUP_SECONDS)
        addresses += [address] * len(intervals)
        starts += intervals
        parts.append(run_symbols[skipped_count:][: len(intervals) * ROLLUP_SECONDS])
    rollups = _summarize_rows(
        np.concatenate(parts).reshape(-1, ROLLUP_SECONDS),
        [error_bounds[address] for address in addresses],
    )
    return np.array(addresses, np.int64), np.array(starts, np.int64), rollups


def _summarize_rows(symbols: IntArray, error_bounds: Sequence[float]) -> Rollups:
    # Values are proportional to quantizer indices, so most rows need no conversion.
    lowest, highest = symbols.min(axis=1), symbols.max(axis=1)
    count = np.full(len(symbols), symbols.shape[1])
    minimum, maximum = (
        reconstruct_runs(extremes, error_bounds, np.ones_like(count))
        for extremes in (lowest, highest)
    )
    steps = np.array([compute_step(error_bound) for error_bound in error_bounds])
    scaled_sum = symbols.sum(axis=1) * (steps * SUM_SCALE)
    rows = np.flatnonzero((lowest <= -INDEX_LIMIT) | (highest >= INDEX_LIMIT))
    row_bounds = [error_bounds[row] for row in rows.tolist()]
    values = reconstruct_runs(symbols[rows].ravel(), row_bounds, count[rows])
    values = values.reshape(-1, symbols.shape[1])
    count[rows] -= np.isnan(values).sum(axis=1)
    minimum[rows], maximum[rows] = np.fmin.reduce(values, axis=1), np.fmax.reduce(values, axis=1)
    with np.errstate(invalid="ignore"):
        scaled_sum[rows] = np.nansum(values * SUM_SCALE, axis=1)
    with np.errstate(invalid="ignore", over="ignore"):
        # Rounding could otherwise put the mean of equal values outside their range.
        mean = np.clip(scaled_sum / count / SUM_SCALE, minimum, maximum)
    return Rollups(count, minimum, mean, maximum)
