"""The mean activity of a kind's sensors in each recent second.

A sensor's last block says little about the size of its next message once the ground starts or stops
shaking. Its neighbours have already sent most of those seconds.
"""

import numpy as np

from rokstad.arrays import Float32Array, IntArray, allocation_free_kernel
from rokstad.codec.activity import UNITS_PER_BIT, measure_change
from rokstad.structs import compiled_struct

# The seconds that are kept. It is a power of two.
_LENGTH = 1024
# A second that no block has covered continues the mean of about this many before it.
_EXTRAPOLATED_SECONDS = 8
# One sensor's change counts for at most this many bits.
_MAX_BITS = 24


@compiled_struct
class ActivityTimeline:
    """A ring of the seconds before `_end`. Levels are in bits per reading."""

    # The activity of the last block that was added, in bits, and the mean level of its seconds.
    block_bits: int
    block_level: float
    _end: int
    _totals: Float32Array
    _counts: Float32Array

    def __init__(self) -> None:
        self._end = -(1 << 62)
        self._totals, self._counts = np.zeros(_LENGTH, np.float32), np.zeros(_LENGTH, np.float32)

    def add_block(self, samples: IntArray, end: int) -> None:
        """Add the `samples` before `end`. `block_level` is NaN if they are too old.

        Only a kernel may call it.
        """
        totals, counts = self._totals, self._counts
        for second in range(max(self._end, end - _LENGTH), end):
            totals[second & (_LENGTH - 1)] = counts[second & (_LENGTH - 1)] = 0.0
        self._end = max(self._end, end)
        start, run, unit_count, level = end - len(samples), 1, 0, 0.0
        is_kept = start >= self._end - _LENGTH
        for offset in range(1, len(samples)):
            units, run = measure_change(samples[offset - 1], samples[offset], run)
            unit_count, index = unit_count + units, (start + offset) & (_LENGTH - 1)
            if is_kept:
                totals[index] += min(units / UNITS_PER_BIT, _MAX_BITS)
                counts[index] += 1
                level += totals[index] / counts[index]
        self.block_bits = unit_count // UNITS_PER_BIT
        self.block_level = level / (len(samples) - 1) if is_kept and len(samples) > 1 else np.nan

    @allocation_free_kernel
    def estimate_level(self, start: int, end: int) -> float:
        """Return the mean level of `[start, end)`, or NaN if no second near its start is known."""
        first, recent, total = start - _EXTRAPOLATED_SECONDS, np.nan, 0.0
        for second in range(first, end):
            index = second & (_LENGTH - 1)
            level = recent
            if self._end - _LENGTH <= second < self._end and self._counts[index]:
                level = self._totals[index] / self._counts[index]
                recent = level if np.isnan(recent) else recent
                recent += (level - recent) * 2 / _EXTRAPOLATED_SECONDS
            if second >= start:
                total += level
        return total / (end - start)
