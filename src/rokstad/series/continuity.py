"""Which consecutive installations of a sensor continue one measurement, and share its alarms."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, add_ranges, find_gaps
from rokstad.series.register import get_installed_range
from rokstad.storage.coverage import clip_ranges

# Installations in time order.
Series = Sequence[SensorInfo]


class StoredRanges(NamedTuple):
    """Live views, by address, of a link's first timestamps, readings and lost seconds."""

    series_starts: Mapping[int, int]
    covered: Mapping[int, list[Range]]
    lost: Mapping[int, list[Range]]

    def find_empty_ranges(self, sensor: SensorInfo) -> list[Range]:
        """Return the seconds of an installation for which its series will have no reading."""
        start, end = get_installed_range(sensor)
        ranges = list(self.lost.get(sensor.address, ()))
        first = end if sensor.is_abandoned else self.series_starts.get(sensor.address, start)
        add_range(ranges, start, first)
        covered = self.covered.get(sensor.address, ())
        empty = [
            gap for each in clip_ranges(ranges, start, end) for gap in find_gaps(covered, *each)
        ]
        add_ranges(
            empty, clip_ranges(sensor.sealed_gaps.ranges if sensor.sealed_gaps else (), start, end)
        )
        return empty


def index_series(sensors: Sequence[SensorInfo]) -> list[Series]:
    """Return the series of each address of a link."""
    newest: dict[str, list[SensorInfo]] = {}
    by_address: list[Series] = []
    for sensor in sensors:
        series = newest.get(sensor.sensor_id)
        if series is None or not is_successor(series[-1], sensor):
            series = newest[sensor.sensor_id] = []
        series.append(sensor)
        by_address.append(series)
    return by_address


def is_successor(earlier: SensorInfo, later: SensorInfo) -> bool:
    """Return whether `later` continues the measurement of `earlier` without a retirement."""
    if later.valid_from is None or later.valid_from != earlier.valid_until:
        return False
    was_retired = any(
        change.action == "added" and change.recorded_at >= later.valid_from
        for change in later.changes
    )
    return not was_retired and (earlier.dam, earlier.unit) == (later.dam, later.unit)


def has_same_offset(earlier: SensorInfo, later: SensorInfo) -> bool:
    """Return whether the successor `later` is the same instrument at the same position."""
    is_same_device = any(change.action in ("reconfigured", "moved") for change in later.changes)
    return is_same_device and earlier.position == later.position
