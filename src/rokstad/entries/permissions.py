"""The seconds of a sensor that a token may not touch, because another dam had its id then.

All of an id's entries are on its first link. Empty `dams` permit all dams.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

from rokstad.delivery.selection import Catalog, Selection
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range
from rokstad.series.register import get_installed_range
from rokstad.storage.entry_parts import Run


def find_entry_link(catalog: Catalog, sensor_id: str, dams: Collection[str]) -> str:
    """Return the link that has a sensor's entries. One of `dams` must have had the sensor."""
    chain = catalog.select_installations(Selection((sensor_id,)))
    if dams and not any(sensor.dam in dams for sensor in chain):
        # The same message as for an unknown id, which therefore reveals none.
        raise InvalidInputError(f"sensor {sensor_id!r} is not in the inventory")
    return chain[0].link


class ForeignRanges:
    """By sensor id, the seconds of the installations among `sensors` that are not in `dams`."""

    def __init__(self, sensors: Iterable[SensorInfo], dams: Collection[str]) -> None:
        self.ranges: dict[str, list[Range]] = defaultdict(list)
        for sensor in sensors if dams else ():
            start, end = get_installed_range(sensor)
            if sensor.dam not in dams and start < end:
                add_range(self.ranges[sensor.sensor_id], start, end)

    def permits_run(self, run: Run) -> bool:
        ranges = self.ranges.get(run.sensor_id, ())
        return not any(start < run.end and run.start < end for start, end in ranges)

    def require_runs(self, runs: Iterable[Run]) -> None:
        if not all(map(self.permits_run, runs)):
            raise InvalidInputError("the request covers entries of a dam that the token lacks")
