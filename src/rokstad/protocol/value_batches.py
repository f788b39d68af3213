"""The values of many sensors as columns, which is how alarms and drift evaluate them."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_runs
from rokstad.protocol.records import Envelope, SymbolRecord

# The records that alarms evaluate.
ValueRecord = SymbolRecord | Envelope


class ValueBatch(NamedTuple):
    """Runs of consecutive seconds, which are not empty. NaN stands for a second without a sample.

    Run `i` has the seconds `[starts[i], ends[i])` of the sensor with the index `indices[i]`, and
    its values begin at `values[offsets[i]]`.
    """

    indices: list[int]
    starts: list[int]
    ends: list[int]
    offsets: list[int]
    values: FloatArray

    def compute_extremes(self, *, ignores_nan: bool) -> tuple[list[float], list[float]]:
        """Return each run's minimum and maximum. Unless `ignores_nan`, one NaN makes both NaN."""
        offsets = np.array(self.offsets)
        lower, upper = (np.fmin, np.fmax) if ignores_nan else (np.minimum, np.maximum)
        minima, maxima = lower.reduceat(self.values, offsets), upper.reduceat(self.values, offsets)
        return minima.tolist(), maxima.tolist()


def decode_blocks(blocks: Sequence[SymbolRecord], error_bounds: Sequence[float]) -> ValueBatch:
    """Return a run for each of `blocks`, with its `stream_id` as the index and its error bound."""
    starts, ends = [each.start for each in blocks], [each.end for each in blocks]
    lengths = [end - start for start, end in zip(starts, ends, strict=True)]
    *offsets, second_count = accumulate(lengths, initial=0)
    symbols = unpack_symbols([each.payload for each in blocks])
    if len(symbols) != second_count:
        raise ValueError(f"blocks of {second_count} seconds have {len(symbols)} symbols")
    values = reconstruct_runs(symbols, error_bounds, lengths)
    return ValueBatch([each.stream_id for each in blocks], starts, ends, offsets, values)
