"""The division of one dam's sensors into links of adjacent sensors and equal load."""

from collections.abc import Sequence

import numpy as np

from rokstad.arrays import IntArray
from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, SensorInfo

# The first estimate of a reading's size. Measurements replace it.
_READING_BYTES = 0.2
# The first estimate of a packet's tag and header.
_PACKET_BYTES = 6


class LinkAssigner:
    """Holds an estimate of each sensor's load, as a share of one link's budget."""

    def __init__(self, sensors: Sequence[SensorInfo], radio: RadioSettings, max_age: int) -> None:
        self._order = _sort_by_position(sensors)
        intervals = np.array([sensor.interval_seconds for sensor in sensors])
        packet_bytes = _PACKET_BYTES + radio.packet_overhead_bytes
        byte_rates = _READING_BYTES / intervals + packet_bytes / np.maximum(intervals, max_age)
        self._loads = byte_rates / (radio.bytes_per_second * (1 - radio.loss))

    @property
    def total_load(self) -> float:
        """The estimated number of links that the sensors would fill completely."""
        return float(self._loads.sum())

    def assign_links(self, link_count: int) -> IntArray:
        """Return each sensor's link index. Every link gets 1 to `MAX_LINK_ADDRESSES` sensors."""
        link_indices, remaining = np.empty(len(self._order), np.int64), self._order
        for index in range(link_count):
            loads, later_count = self._loads[remaining], link_count - 1 - index
            size = int((loads.cumsum() - loads / 2).searchsorted(loads.sum() / (later_count + 1)))
            size = max(size, 1, len(remaining) - later_count * MAX_LINK_ADDRESSES)
            size = min(size, MAX_LINK_ADDRESSES, len(remaining) - later_count)
            link_indices[remaining[:size]], remaining = index, remaining[size:]
        return link_indices

    def update_loads(self, link_indices: IntArray, measured_loads: Sequence[float]) -> None:
        """Scale the estimates of each link's sensors, so that they sum to its measured load."""
        factors = np.array(measured_loads) / np.bincount(link_indices, self._loads)
        self._loads *= factors[link_indices]


def _sort_by_position(sensors: Sequence[SensorInfo]) -> IntArray:
    """Return indices along the dam's longest axis, and then those of sensors with no position."""
    keys = np.full(len(sensors), np.inf)
    if positions := [sensor.position for sensor in sensors if sensor.position]:
        offsets = np.array(positions) - np.mean(positions, axis=0)
        axis = np.linalg.eigh(offsets.T @ offsets).eigenvectors[:, -1]
        axis *= np.sign(axis[np.abs(axis).argmax()])
        keys[[sensor.position is not None for sensor in sensors]] = offsets @ axis
    return np.argsort(keys, kind="stable")
