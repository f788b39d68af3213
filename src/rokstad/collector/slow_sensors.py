"""Sizes the blocks of slow sensors, which list a nearly constant number of samples."""

import math
from collections.abc import Sequence

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import MISSING
from rokstad.protocol.bodies import count_list_bits
from rokstad.protocol.inventory import SensorInfo

# The magnitude of a symbol that is assumed before a sensor has delivered one.
_INITIAL_MAGNITUDE = 4000


class ListSizer:
    """Remembers the magnitude of each slow sensor's last samples."""

    def __init__(self, sensors: Sequence[SensorInfo]) -> None:
        self._intervals = [sensor.interval_seconds for sensor in sensors]
        self._magnitudes: dict[int, int] = {}

    def record_samples(self, address: int, symbols: IntArray) -> None:
        """Note the symbols of a block, without its markers."""
        if self._intervals[address] > 1 and len(samples := symbols[symbols != MISSING]):
            self._magnitudes[address] = int(np.abs(samples).max())

    def get_max_size(self, address: int, length: int, tag_bits: int) -> int | None:
        """Return the size of a message of `length` seconds, unless it may have several samples."""
        if self._intervals[address] < max(length, 2):
            return None
        body_bits = count_list_bits(length, self._magnitudes.get(address, _INITIAL_MAGNITUDE))
        return math.ceil((2 + tag_bits + body_bits) / 8)
