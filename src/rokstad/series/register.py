"""Which installation supplies each second of a sensor, and which revisions changed that.

A sensor's series is the concatenation of its installations. `series.view` has their sources.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from rokstad.protocol.inventory import SensorInfo, is_in_service
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND


def get_installed_range(sensor: SensorInfo) -> Range:
    """Return the seconds that an installation covers."""
    return (
        MIN_SECOND if sensor.valid_from is None else sensor.valid_from,
        MAX_SECOND if sensor.valid_until is None else sensor.valid_until,
    )


def find_installation(chain: Sequence[SensorInfo], second: int) -> SensorInfo | None:
    """Return the installation that is in service at link time `second`."""
    return next((sensor for sensor in chain if is_in_service(sensor, second)), None)


def has_ended(sensor: SensorInfo, second: int) -> bool:
    """Return whether an installation has ended by link time `second`."""
    return sensor.valid_until is not None and sensor.valid_until <= second


def has_bounds(sensor: SensorInfo) -> bool:
    """Return whether an installation has a start or an end."""
    return sensor.valid_from is not None or sensor.valid_until is not None


def list_boundaries(sensors: Iterable[SensorInfo]) -> list[int]:
    """Return the sorted seconds at which any of `sensors` begins or ends."""
    bounds = (bound for each in sensors for bound in (each.valid_from, each.valid_until))
    return sorted({bound for bound in bounds if bound is not None})


def has_start(sensor: SensorInfo) -> bool:
    """Return whether an installation succeeds another one."""
    return sensor.valid_from is not None


def has_end(sensor: SensorInfo) -> bool:
    """Return whether an installation has ended, or is scheduled to."""
    return sensor.valid_until is not None


def has_unsealed_gaps(sensor: SensorInfo) -> bool:
    """Return whether an installation is abandoned, and its `lost` seconds are not yet recorded."""
    return sensor.is_abandoned and sensor.sealed_gaps is None


def needs_seal(sensor: SensorInfo) -> bool:
    """Return whether the owner of the installation's link has a seal to record."""
    return sensor.is_end_unsealed or has_unsealed_gaps(sensor)


def get_revision(sensors: Iterable[SensorInfo]) -> int:
    """Return the revision of the newest correction of any of `sensors`, or 0."""
    return max((each.corrections[-1].revision for each in sensors if each.corrections), default=0)


def find_changed_ranges(sensors: Iterable[SensorInfo], revision: int) -> dict[str, list[Range]]:
    """Return, by sensor id, the seconds of `sensors` that were corrected after `revision`."""
    ranges: dict[str, list[Range]] = defaultdict(list)
    for sensor in sensors:
        for correction in sensor.corrections:
            if correction.revision > revision:
                add_range(ranges[sensor.sensor_id], correction.start, correction.end)
    return dict(ranges)
