"""Finds the samples that cross a critical limit."""

import numpy as np

from rokstad.arrays import BoolArray, IntArray
from rokstad.codec.quantizer import MISSING
from rokstad.protocol.grants import Limits
from rokstad.protocol.reports import MAX_ALERT_AGE_SECONDS, Reading

# After an alert, a sensor must stay within its limits for this long before it sends another.
_REARM_SECONDS = 30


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
    """Remembers the newest crossing. A sensor that flutters around a limit has only one."""

    __slots__ = ("_beyond_second", "_crossing")

    def __init__(self) -> None:
        self._crossing: Reading | None = None
        self._beyond_second: int | None = None

    def observe_symbols(self, start: int, symbols: IntArray, limits: Limits) -> None:
        """Take one symbol per second from `start`."""
        for index in np.flatnonzero(find_beyond(symbols, limits)).tolist():
            if self._beyond_second is None or start + index > self._beyond_second + _REARM_SECONDS:
                self._crossing = Reading(start + index, symbols.item(index))
            self._beyond_second = start + index

    def get_crossing(self, second: int) -> Reading | None:
        """Return the crossing that an alert in `second` would report."""
        crossing = self._crossing
        is_recent = crossing and 0 <= second - crossing.second <= MAX_ALERT_AGE_SECONDS
        return crossing if is_recent else None
