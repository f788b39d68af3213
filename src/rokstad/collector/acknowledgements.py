"""Cumulative acknowledgements: one time for all the sensors whose durable series reach it."""

from collections.abc import Sequence

from rokstad.collector.coverage import Series
from rokstad.protocol.beacon import Acknowledgement
from rokstad.protocol.ranges import Range, add_range


class Acknowledger:
    """Chooses what each acknowledgement covers.

    Sensors never confirm one, so acknowledgements repeat for as long as the link exists. Each
    serves the sensor that has waited longest, and with it all that are about as far or further.
    """

    def __init__(self, series: Sequence[Series], block_length: int) -> None:
        self._series, self._tolerance = series, 2 * block_length
        self._served_rounds = [0] * len(series)
        self._served_ends: list[int | None] = [None] * len(series)
        self._round = 0

    def create_acknowledgement(self, second: int, max_ranges: int) -> Acknowledgement | None:
        """Return the next acknowledgement, or None if nothing is durable."""
        ends = {
            address: min(end, second)
            for address, series in enumerate(self._series)
            if (end := series.get_durable_end()) is not None
        }
        if not ends:
            return None
        self._round += 1
        count, until = len(self._series), min(ends.values())
        if len(ends) == count and second - until <= self._tolerance:
            self._served_rounds = [self._round] * count
            return Acknowledgement(until, ((0, count),))
        advancing = [address for address, end in ends.items() if end != self._served_ends[address]]
        # Every fourth round repeats for sensors that have stopped, in case they missed it.
        candidates = advancing if advancing and self._round % 4 else ends
        first = min(candidates, key=lambda address: (self._served_rounds[address], ends[address]))
        peers = (ends[address] for address in advancing)
        until = min([ends[first], *(end for end in peers if end >= ends[first] - self._tolerance)])

        ranges: list[Range] = []
        for address, end in ends.items():
            if end >= until:
                add_range(ranges, address, address + 1)
        index = next(index for index, (_, high) in enumerate(ranges) if first < high)
        ranges = ranges[max(0, min(index, len(ranges) - max_ranges)) :][:max_ranges]
        for low, high in ranges:
            for address in range(low, high):
                if ends[address] == until or (
                    advancing and ends[address] <= until + self._tolerance
                ):
                    self._served_rounds[address] = self._round
                if ends[address] == until:
                    self._served_ends[address] = until
        return Acknowledgement(until, tuple(ranges))
