"""The instrument register: new values of a sensor's fields, and the log of who changed them."""

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict, replace

from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import (
    INVENTORY_COLUMNS,
    Change,
    ChangeAction,
    FieldChange,
    SensorInfo,
    validate_sensor,
    validate_text,
)

# The limit of the reason of a change, in characters.
MAX_REASON_LENGTH = 1000
# The number of log entries at which an installation can no longer be edited.
MAX_EDIT_COUNT = 1000


class Author(msgspec.Struct, frozen=True):
    """Who makes a change, when in Unix seconds of the wall clock, and why."""

    user: str
    recorded_at: int
    reason: str = ""

    def __post_init__(self) -> None:
        validate_text("reason", self.reason, MAX_REASON_LENGTH)


class EditableFields(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Fields on which no stored reading depends. An attribute that is empty or None is removed."""

    unit: str | UnsetType = UNSET
    description: str | UnsetType = UNSET
    valid_min: float | UnsetType | None = UNSET
    valid_max: float | UnsetType | None = UNSET
    attributes: dict[str, str | None] = {}


class SensorFields(EditableFields, frozen=True, kw_only=True):
    """Adds the fields that only a new installation can change."""

    link: str | UnsetType = UNSET
    error_bound: float | UnsetType = UNSET
    interval_seconds: int | UnsetType = UNSET

    def apply_to(self, sensor: SensorInfo) -> SensorInfo:
        """Return `sensor` with the fields that are set, or raise `InvalidInputError`."""
        if reserved := self.attributes.keys() & INVENTORY_COLUMNS:
            raise InvalidInputError(f"attribute {min(reserved)!r} has the name of a field")
        values = {name: value for name, value in asdict(self).items() if value is not UNSET}
        attributes = dict(sensor.attributes) | self.attributes
        values["attributes"] = tuple((name, text) for name, text in attributes.items() if text)
        validate_sensor(updated := replace(sensor, **values))
        return updated


def compare_fields(old: SensorInfo, new: SensorInfo) -> tuple[FieldChange, ...]:
    """Return the fields of `SensorFields` and the attributes that differ."""

    def list_values(sensor: SensorInfo) -> dict[str, str | float | None]:
        values = {name: getattr(sensor, name) for name in SensorFields.__struct_fields__}
        return dict(values.pop("attributes")) | values

    before, after = list_values(old), list_values(new)
    return tuple(
        FieldChange(name, before.get(name), after.get(name))
        for name in before | after
        if before.get(name) != after.get(name)
    )


def log_change(
    sensor: SensorInfo,
    action: ChangeAction,
    author: Author | None,
    fields: tuple[FieldChange, ...] = (),
) -> SensorInfo:
    """Return `sensor` with an entry appended to its log, or unchanged without an `author`."""
    if author is None:
        return sensor
    if action == "edited" and len(sensor.changes) >= MAX_EDIT_COUNT:
        raise InvalidInputError(
            f"an installation of {sensor.sensor_id!r} has reached the limit of "
            f"{MAX_EDIT_COUNT} edits"
        )
    change = Change(action, author.user, author.recorded_at, author.reason, fields)
    return replace(sensor, changes=(*sensor.changes, change))
