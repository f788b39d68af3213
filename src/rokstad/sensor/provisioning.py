"""What one sensor is given at installation. It names no other sensor and no other sensor's key."""

import msgspec

from rokstad.protocol.link import LinkConfig, RadioBudget
from rokstad.protocol.schedule import BlockGrid, Rotation


class Provisioning(msgspec.Struct, frozen=True, gc=False):
    """A sensor's keys and its position in the link's schedule."""

    address: int
    rotation: Rotation
    error_bound: float
    interval_seconds: int
    budget: RadioBudget
    sensor_key: bytes
    beacon_key: bytes

    def __repr__(self) -> str:
        """Omit the keys, so that they cannot reach a log."""
        return f"Provisioning(address={self.address})"


def provision_sensors(config: LinkConfig) -> list[Provisioning]:
    """Return the provisioning of each of a link's sensors, by address."""
    grid, beacon_key = BlockGrid.from_config(config), config.derive_beacon_key()
    return [
        Provisioning(
            address,
            grid.rotation,
            sensor.error_bound,
            sensor.interval_seconds,
            config.budget,
            config.derive_sensor_key(address),
            beacon_key,
        )
        for address, sensor in enumerate(config.sensors)
    ]
