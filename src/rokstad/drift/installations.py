"""The installations behind the columns of a group. A column follows its sensor's series."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate, compress

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.quantizer import compute_step
from rokstad.drift.reference import Reference
from rokstad.protocol.inventory import SensorInfo, is_new_instrument
from rokstad.series.register import get_installed_range

# One sensor's installations on a link, oldest first.
Series = Sequence[SensorInfo]


def group_series(sensors: Iterable[SensorInfo]) -> list[Series]:
    """Return the series of a link. An id that returns with another dam or kind is a new sensor."""
    series = defaultdict(list)
    for sensor in sensors:
        series[sensor.sensor_id, sensor.dam, sensor.kind].append(sensor)
    return list(series.values())


def list_comparable_addresses(sensors: Iterable[SensorInfo], reference: Reference) -> set[int]:
    """Return all addresses of the reference's sensor, and those of its neighbours' instruments."""
    addresses = set()
    for series in group_series(sensors):
        members = [sensor.address for sensor in series]
        if reference.addresses[0] in members:
            addresses.update(members)
        elif not set(reference.addresses).isdisjoint(members):
            ids = list(accumulate(int(is_new_instrument(sensor)) for sensor in series))
            index = sum(get_installed_range(sensor)[0] <= reference.second for sensor in series[1:])
            addresses.update(compress(members, (each == ids[index] for each in ids)))
    return addresses


class GroupInstallations:
    """`sensors` are the installations of `series` that sample every `interval_seconds`."""

    def __init__(self, series: Sequence[Series], interval_seconds: int) -> None:
        self.columns = {
            sensor.address: column for column, each in enumerate(series) for sensor in each
        }
        self.sensors = [
            sensor
            for each in series
            for sensor in each
            if sensor.interval_seconds == interval_seconds
        ]
        self._columns = np.array([self.columns[sensor.address] for sensor in self.sensors])
        self._starts, self._ends = np.array(
            [get_installed_range(sensor) for sensor in self.sensors]
        ).T
        self._steps = np.array([compute_step(sensor.error_bound) for sensor in self.sensors])
        self.max_steps = np.zeros(len(series))
        np.maximum.at(self.max_steps, self._columns, self._steps)
        # The column and the first second of each instrument that may have another offset.
        self._replacements = [
            (column, get_installed_range(sensor)[0])
            for column, each in enumerate(series)
            for sensor in each[1:]
            if is_new_instrument(sensor)
        ]
        # Whether any column has several installations.
        self.has_changes = any(len(each) > 1 for each in series)

    def count_in_service(self, second: int) -> int:
        """Return how many sensors belong to the group at `second`."""
        return int(np.count_nonzero((self._starts <= second) & (second < self._ends)))

    def compute_steps(self, start: int, end: int) -> FloatArray:
        """Return each column's largest quantizer step in `[start, end)`, or else at any time."""
        steps, is_used = np.zeros(len(self.max_steps)), (self._starts < end) & (start < self._ends)
        np.maximum.at(steps, self._columns[is_used], self._steps[is_used])
        return np.where(steps > 0, steps, self.max_steps)

    def compute_instrument_ids(self, rows: IntArray, row_seconds: int) -> IntArray:
        """Return [rows, columns] of numbers that are equal for means of the same instrument.

        They grow with time. A row that mixes two instruments has a number of its own.
        """
        ids = np.zeros((len(rows), len(self.max_steps)), np.int64)
        for column, second in self._replacements:
            ids[:, column] += rows >= second // row_seconds
            ids[:, column] += rows > (second - 1) // row_seconds
        return ids
