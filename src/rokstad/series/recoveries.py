"""Records the effect of `rejoin` or `restore` on seconds that a device had reported as overwritten.

The imported disk or backup can have their readings, or have them as lost where the cluster has
readings. The reading wins, but consumers may have it as `lost`, so it is withheld until the
register has this record. The readings of an abandoned spool need `include` instead.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author, log_change
from rokstad.configuration.sensor_changes import update_installations
from rokstad.protocol.inventory import Correction, SensorInfo
from rokstad.protocol.ranges import Range, add_ranges, subtract_ranges


class Recovery(NamedTuple):
    """The result of `StoredSeries.list_recoveries` for `sensor`."""

    sensor: SensorInfo
    ranges: list[Range]


def apply_recoveries(
    configuration: Configuration, recoveries: Sequence[Recovery], author: Author | None = None
) -> Configuration:
    """Record those of `recoveries` that the register lacks, in one new revision."""
    revision = configuration.register_revision + 1
    updated: dict[tuple[str, int], SensorInfo] = {}
    for recovery in recoveries:
        key = link, address = recovery.sensor.link, recovery.sensor.address
        sensor = updated.get(key) or configuration.links[link][address]
        if ranges := subtract_ranges(recovery.ranges, sensor.recovered_ranges):
            updated[key] = _add_recovery(sensor, ranges, revision, author)
    if not updated:
        return configuration
    configuration = update_installations(configuration, list(updated.values()))
    return replace(configuration, correction_revision=revision)


def _add_recovery(
    sensor: SensorInfo, ranges: list[Range], revision: int, author: Author | None
) -> SensorInfo:
    corrections, start, end = list(sensor.corrections), ranges[0][0], ranges[-1][1]
    if sensor.changes and sensor.changes[-1].action == "recovered":
        # A repair spans many revisions, which must not each enlarge the register.
        previous = corrections.pop()
        start, end = min(start, previous.start), max(end, previous.end)
    else:
        sensor = log_change(sensor, "recovered", author)
    add_ranges(recovered := list(sensor.recovered_ranges), ranges)
    corrections.append(Correction(revision, start, end))
    return replace(sensor, recovered_ranges=tuple(recovered), corrections=tuple(corrections))
