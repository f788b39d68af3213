"""The seconds that the register assigns to each installation."""

from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND


def get_installed_range(sensor: SensorInfo) -> Range:
    """Return the seconds that an installation covers."""
    return (
        MIN_SECOND if sensor.valid_from is None else sensor.valid_from,
        MAX_SECOND if sensor.valid_until is None else sensor.valid_until,
    )
