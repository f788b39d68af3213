"""The commands that change the inventory. `second` is Unix seconds of link time."""

import secrets

import msgspec

from rokstad.configuration import formula_changes, sensor_changes
from rokstad.configuration.command import Command
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author, SensorFields
from rokstad.protocol.inventory import ChangeAction, SensorInfo


def create_installation_id() -> int:
    """Return 64 random bits that are not 0."""
    return 1 + secrets.randbelow((1 << 64) - 1)


class AddSensors(Command, frozen=True):
    sensors: tuple[SensorInfo, ...]
    author: Author | None = None
    # New links use this radio key, or a newer one that is in use.
    radio_key_index: int = 0
    installation_id: int = msgspec.field(default_factory=create_installation_id)

    def apply_to(self, configuration: Configuration) -> Configuration:
        return sensor_changes.add_sensors(
            configuration, self.sensors, self.author, self.radio_key_index, self.installation_id
        )


class EndInstallations(Command, frozen=True):
    """Retires sensors, or for another `action` continues them in installations with `fields`."""

    action: ChangeAction
    sensor_ids: tuple[str, ...]
    second: int
    author: Author
    fields: SensorFields | None = None
    # An operator chose `second`.
    is_explicit: bool = True
    abandons_backlog: bool = False
    # The readings that the old devices have stored from `second` on leave the series.
    replaces_readings: bool = False
    installation_id: int = msgspec.field(default_factory=create_installation_id)
    # The formulas of a replaced sensor may apply their present constants to the new device.
    keeps_calibration: bool = False

    def apply_to(self, configuration: Configuration) -> Configuration:
        if self.action == "replaced" and not self.keeps_calibration:
            attributes = self.fields.attributes if self.fields else ()
            formula_changes.refuse_old_calibrations(
                configuration, self.sensor_ids, attributes, self.second
            )
        ended = sensor_changes.find_installed_from(configuration, self.sensor_ids, self.second)
        if self.action in ("retired", "replaced"):
            configuration = sensor_changes.advance_scheduled_changes(
                configuration, ended, self.second, self.author
            )
        if self.action == "retired":
            configuration = sensor_changes.retire_sensors(
                configuration,
                self.sensor_ids,
                self.second,
                self.author,
                is_explicit=self.is_explicit,
            )
        else:
            configuration = sensor_changes.reinstall_sensors(
                configuration,
                self.sensor_ids,
                self.second,
                self.fields,
                action=self.action,
                author=self.author,
                installation_id=self.installation_id,
            )
        if self.replaces_readings:
            configuration = sensor_changes.correct_ends(configuration, ended, self.author)
        abandoned = ended if self.abandons_backlog else []
        return sensor_changes.abandon_backlogs(configuration, abandoned, self.author)


class RotateLinkKey(Command, frozen=True):
    link: str
    radio_key_index: int = 0

    def apply_to(self, configuration: Configuration) -> Configuration:
        return sensor_changes.rotate_link_key(configuration, self.link, self.radio_key_index)


SensorCommand = AddSensors | EndInstallations | RotateLinkKey
