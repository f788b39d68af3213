"""The commands that change the inventory. `second` is Unix seconds of link time."""

from rokstad.cluster import sensor_changes
from rokstad.cluster.command import Command
from rokstad.cluster.configuration import Configuration
from rokstad.protocol.inventory import SensorInfo


class AddSensors(Command, frozen=True):
    sensors: tuple[SensorInfo, ...]

    def apply_to(self, configuration: Configuration) -> Configuration:
        return sensor_changes.add_sensors(configuration, self.sensors)


class RetireSensors(Command, frozen=True):
    sensor_ids: tuple[str, ...]
    second: int

    def apply_to(self, configuration: Configuration) -> Configuration:
        return sensor_changes.retire_sensors(configuration, self.sensor_ids, self.second)


class ReinstallSensors(Command, frozen=True):
    sensor_ids: tuple[str, ...]
    second: int
    link: str | None = None

    def apply_to(self, configuration: Configuration) -> Configuration:
        return sensor_changes.reinstall_sensors(
            configuration, self.sensor_ids, self.second, self.link
        )


class RotateLinkKey(Command, frozen=True):
    link: str
    radio_key_index: int = 0

    def apply_to(self, configuration: Configuration) -> Configuration:
        return sensor_changes.rotate_link_key(configuration, self.link, self.radio_key_index)


SensorCommand = AddSensors | RetireSensors | ReinstallSensors | RotateLinkKey
