"""The recent readings of a neighbourhood, which its groups share."""

import numpy as np

from rokstad.arrays import IntArray
from rokstad.prediction.window import ReadingWindow
from rokstad.structs import compiled_struct

FIT_SECONDS = 1500
# What a prediction may read before its block.
_LOOKBACK_SECONDS = 64
# Blocks that start within this many block lengths of the newest one are not stragglers.
_RECENT_BLOCKS = 7
_MIN_RECENT_SECONDS = 200


def get_recent_seconds(block_length: int) -> int:
    """Return how far behind the newest block end a block starts at most, unless it is late."""
    return max(_RECENT_BLOCKS * block_length, _MIN_RECENT_SECONDS)


def get_open_seconds(block_length: int) -> int:
    """Return how far behind the newest block end a block can start, and still be predicted."""
    return max(get_recent_seconds(block_length), FIT_SECONDS - _LOOKBACK_SECONDS)


@compiled_struct
class Readings:
    """`window` holds at least `length` seconds before `head`, in quantizer steps, or NaN.

    Readings are float32. Its rounding above 2**24 steps can only make a prediction less exact.
    The blocks of a row's sensor end at the seconds that are congruent to its entry in `phases`.
    """

    head: int
    window: ReadingWindow

    def __init__(self, phases: IntArray, block_length: int, head: int) -> None:
        self.phases, self.block_length, self.head = phases, block_length, head
        self.recent_seconds = get_recent_seconds(block_length)
        self.length = get_open_seconds(block_length) + _LOOKBACK_SECONDS
        self.window = ReadingWindow(len(phases), self.length, head, np.float32(np.nan))

    def move_to(self, head: int) -> None:
        """Make `head` the newest block end."""
        self.head = head
        self.window.move_to(head)

    def compute_delays(self, row: int) -> IntArray:
        """Return how long before a periodic block of `row` each sensor's preceding one ends."""
        is_later = np.arange(len(self.phases)) >= row
        delays: IntArray = (self.phases[row] - self.phases - is_later) % self.block_length
        return delays + is_later
