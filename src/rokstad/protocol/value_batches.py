"""The values of many sensors as columns, which is how alarms and drift evaluate them."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray, IntArray, allocation_free_kernel, exact_kernel
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import INDEX_LIMIT, MISSING, compute_step_ratio
from rokstad.protocol.records import Envelope, SymbolRecord

# The records that alarms evaluate.
ValueRecord = SymbolRecord | Envelope


class ValueBatch(NamedTuple):
    """Runs of consecutive seconds, which are not empty. NaN stands for a second without a sample.

    Run `i` has the seconds `[starts[i], ends[i])` of the sensor with the index `indices[i]`, and
    its values begin at `values[offsets[i]]`. Computed values have their error bounds in `bounds`.
    """

    indices: list[int]
    starts: list[int]
    ends: list[int]
    offsets: list[int]
    values: FloatArray
    bounds: FloatArray | None = None

    def compute_extremes(self) -> list[list[float]]:
        """Return each run's minimum and maximum, which omit NaN, and its number of NaNs."""
        extremes = np.empty((len(self.offsets), 3))
        _fill_extremes(np.array([*self.offsets, len(self.values)]), self.values, extremes)
        rows: list[list[float]] = extremes.tolist()
        return rows


def decode_blocks(blocks: Sequence[SymbolRecord], error_bounds: Sequence[float]) -> ValueBatch:
    """Return a run for each of `blocks`, with its `stream_id` as the index and its error bound."""
    starts, ends = [each.start for each in blocks], [each.end for each in blocks]
    lengths = [end - start for start, end in zip(starts, ends, strict=True)]
    *offsets, second_count = accumulate(lengths, initial=0)
    symbols = unpack_symbols([each.payload for each in blocks])
    if len(symbols) != second_count:
        raise ValueError(f"blocks of {second_count} seconds have {len(symbols)} symbols")
    runs = [
        (length, *compute_step_ratio(bound))
        for length, bound in zip(lengths, error_bounds, strict=True)
    ]
    _scale_runs(np.array(runs), symbols, values := symbols.view(np.float64))
    return ValueBatch([each.stream_id for each in blocks], starts, ends, offsets, values)


@exact_kernel
def _scale_runs(runs: FloatArray, symbols: IntArray, values: FloatArray) -> None:
    """Apply `reconstruct_values` in place. A row of `runs` is a length and a step's ratio."""
    end = 0
    for run in range(len(runs)):
        start, end = end, end + int(runs[run, 0])
        for index in range(start, end):
            if -INDEX_LIMIT < symbols[index] < INDEX_LIMIT:
                values[index] = symbols[index] * runs[run, 1] / runs[run, 2]
            elif symbols[index] == MISSING:
                values[index] = np.nan


@allocation_free_kernel
def _fill_extremes(edges: IntArray, values: FloatArray, extremes: FloatArray) -> None:
    for run in range(len(extremes)):
        minimum, maximum, nan_count = np.inf, -np.inf, 0
        for value in values[edges[run] : edges[run + 1]]:
            minimum = value if value < minimum else minimum
            maximum = value if value > maximum else maximum
            nan_count += np.isnan(value)
        extremes[run, 0], extremes[run, 1], extremes[run, 2] = minimum, maximum, nan_count
