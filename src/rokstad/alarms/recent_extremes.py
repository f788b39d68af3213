"""The extremes of a sensor's newest symbols, which spare a rate of change its stored readings.

If they and a new block differ by less than the limit, no pair of readings can reach it.
"""

from rokstad.codec.packing import find_symbol_range
from rokstad.codec.quantizer import INDEX_LIMIT
from rokstad.protocol.records import Block

# The least and the greatest symbol of no sample.
_EMPTY_RANGE = INDEX_LIMIT, -INDEX_LIMIT


class RecentExtremes:
    """It spans one to two windows of consecutive blocks. `max_spread` is in quantizer steps."""

    def __init__(self, window_seconds: int, max_spread: int) -> None:
        self._window, self._max_spread = window_seconds, max_spread
        # The older part is `[_start, _middle)`, and the newer one ends at `_end`.
        self._start = self._middle = self._end = 0
        self._older = self._newer = _EMPTY_RANGE

    def add_block(self, block: Block) -> None:
        """Append `block`. After a gap, it is all that is known."""
        if block.start != self._end:
            if block.end <= self._end:
                return
            self._start = self._middle = block.start
            self._older = self._newer = _EMPTY_RANGE
        self._end, self._newer = block.end, _join(self._newer, find_symbol_range(block.payload))
        if self._end - self._middle >= self._window:
            self._start, self._middle = self._middle, self._end
            self._older, self._newer = self._newer, _EMPTY_RANGE

    def is_steady(self, block: Block) -> bool:
        """Return whether `block` is the next one, and none of its changes exceeds `max_spread`."""
        minimum, maximum = _join(self._get_range(), find_symbol_range(block.payload))
        return block.start == self._end and self._is_within_spread(minimum, maximum)

    def get_steady_range(self) -> tuple[int, int]:
        """Return the least and the greatest symbol with which any later readings are steady."""
        minimum, maximum = self._get_range()
        if minimum > maximum or not self._is_within_spread(minimum, maximum):
            return _EMPTY_RANGE
        margin = (self._max_spread - (maximum - minimum)) // 2
        return minimum - margin, maximum + margin

    def _get_range(self) -> tuple[int, int]:
        return _join(self._older, self._newer)

    def _is_within_spread(self, minimum: int, maximum: int) -> bool:
        has_window = self._end - self._start >= self._window
        has_only_indices = minimum > -INDEX_LIMIT and maximum < INDEX_LIMIT
        return has_window and has_only_indices and maximum - minimum <= self._max_spread


def _join(first: tuple[int, int], second: tuple[int, int]) -> tuple[int, int]:
    return min(first[0], second[0]), max(first[1], second[1])
