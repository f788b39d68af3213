"""Finds the samples that cross a critical limit, and remembers one until it is acknowledged."""

import numpy as np

from rokstad.arrays import BoolArray, IntArray
from rokstad.codec.quantizer import MISSING
from rokstad.protocol.rates import Limits
from rokstad.protocol.reports import Reading

# After a first alert, a sensor must stay within its limits for this long before it sends another.
_MIN_REARM_SECONDS = 2
# Each further alert doubles that time, up to this.
_MAX_REARM_SECONDS = 64
# After this long within its limits, the next alert is a first one again.
_RESET_SECONDS = 600


def find_beyond(symbols: IntArray, limits: Limits) -> BoolArray:
    """Return which symbols are at or beyond a limit. A raw float64 has the sign of its value."""
    low, high = limits
    is_beyond = np.zeros(symbols.shape, np.bool_)
    if low is not None:
        is_beyond |= symbols <= low
    if high is not None:
        is_beyond |= symbols >= high
    is_beyond &= symbols != MISSING
    return is_beyond


class CrossingDetector:
    """`crossing` is the newest unacknowledged one. A sensor that flutters soon has no more."""

    __slots__ = ("_beyond_second", "_rearm_seconds", "attempt_second", "crossing")

    def __init__(self) -> None:
        self.crossing: Reading | None = None
        # The second from which the attempts to send `crossing` are counted.
        self.attempt_second = 0
        self._beyond_second: int | None = None
        self._rearm_seconds = 0

    def observe_symbols(self, start: int, symbols: IntArray, limits: Limits) -> None:
        """Take one symbol per second from `start`."""
        for index in np.flatnonzero(find_beyond(symbols, limits)).tolist():
            second, previous = start + index, self._beyond_second
            if previous is None or second > previous + _RESET_SECONDS:
                self._rearm_seconds = _MIN_REARM_SECONDS // 2
            if previous is None or second > previous + self._rearm_seconds:
                self.crossing, self.attempt_second = Reading(second, symbols.item(index)), second
                self._rearm_seconds = min(2 * self._rearm_seconds, _MAX_REARM_SECONDS)
            self._beyond_second = second

    def acknowledge_until(self, end: int) -> None:
        """Forget a crossing before the second `end`."""
        if self.crossing and self.crossing.second < end:
            self.crossing = None
