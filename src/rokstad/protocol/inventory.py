"""The sensors of a fleet and their addresses on the radio links."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import count
from typing import Literal

import msgspec

from rokstad.codec.quantizer import ERROR_BOUND, MAX_ERROR_BOUND, MIN_ERROR_BOUND
from rokstad.errors import InvalidInputError
from rokstad.protocol.ranges import Range

# The number of installations that a link can have, retired ones included.
MAX_LINK_ADDRESSES = 4096
# The longest sampling interval: one day.
MAX_INTERVAL_SECONDS = 86_400
# The same for a sensor without a radio, which may be read once a year.
MAX_ENTRY_INTERVAL_SECONDS = 366 * 86_400
# With a dam, the name of a link without a gateway. It holds that dam's sensors without a radio.
NO_RADIO_PREFIX = "no-radio:"
# Such a link takes new sensors up to this number of addresses. The rest are for their successors.
_NO_RADIO_LINK_SENSORS = 1024
# The limit of a text field or an attribute name, in characters.
MAX_NAME_LENGTH = 256
# The limit of a description or an attribute value, in characters.
MAX_DESCRIPTION_LENGTH = 4096
# The number of attributes that a sensor can have.
MAX_ATTRIBUTE_COUNT = 100
# The name of the time column of wide tables, which no sensor may have as its id.
TIMESTAMP_COLUMN = "timestamp"
# The columns that `sensors.csv` must have. Only `link` can be empty.
REQUIRED_FIELDS = ("sensor_id", "dam", "link", "kind")
# The columns of `sensors.csv` that are not attributes.
INVENTORY_COLUMNS = (
    *REQUIRED_FIELDS,
    *("x", "y", "z", "unit", "description"),
    *("error_bound", "interval_seconds", "valid_min", "valid_max"),
)


# Only releases before 0.3.0 logged "redated".
ChangeAction = Literal[
    "added", "replaced", "moved", "reconfigured", "retired", "advanced", "sealed", "abandoned",
    "corrected", "recovered", "edited", "defined", "redated",
]  # fmt: skip


class FieldChange(msgspec.Struct, frozen=True, gc=False):
    """The values of a field or an attribute before and after a change. None is no value."""

    name: str
    old: str | float | None
    new: str | float | None


class Change(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """An entry of the instrument register. `recorded_at` is Unix seconds of the wall clock."""

    action: ChangeAction
    user: str
    recorded_at: int
    reason: str = ""
    fields: tuple[FieldChange, ...] = ()


class SealedGaps(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sorted `ranges` in which an abandoned installation supplies no reading, even if stored.

    Their seconds are `lost` from `first_sample` on, and `no_reading` before it.
    """

    first_sample: int
    ranges: tuple[Range, ...]


class Correction(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A recorded change of the rows in `[start, end)`, which began `revision`."""

    revision: int
    start: int
    end: int


class Formula(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A sensor's definition from `start` until its next one.

    A constant is a number, or the id of the sensor that has it as an attribute.
    """

    expression: str
    start: int | None = None
    constants: tuple[tuple[str, float | str], ...] = ()
    max_age: int | None = None


class SensorInfo(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One installation of a sensor on a link.

    `(link, address)` keys its records and is never reused. The installation covers the Unix
    seconds `[valid_from, valid_until)`, where None is unbounded. A retired sensor keeps its
    entry, and a moved sensor has one entry per installation, with disjoint ranges.

    `error_bound` gives the stored symbols their values, so it never changes within an
    installation. `attributes` has the `(name, value)` pairs of the inventory's other columns.
    """

    sensor_id: str
    dam: str
    link: str
    kind: str
    position: tuple[float, float, float] | None = None
    unit: str = ""
    description: str = ""
    address: int = -1
    valid_from: int | None = None
    valid_until: int | None = None
    error_bound: float = ERROR_BOUND
    interval_seconds: int = 1
    valid_min: float | None = None
    valid_max: float | None = None
    attributes: tuple[tuple[str, str], ...] = ()
    # An operator has given up the readings that this ended installation has not delivered.
    is_abandoned: bool = False
    # Random, and shared by the installations of one command. It enters the key unless it is 0.
    installation_id: int = 0
    # The owner has yet to record whether it stored readings after `valid_until`.
    is_end_unsealed: bool = False
    # A predecessor's end is unsealed, so `valid_from` can still increase.
    is_start_unsealed: bool = False
    # The `valid_from` before a later command advanced it. No earlier reading was delivered.
    scheduled_start: int | None = None
    # None until the owner has sealed an abandonment.
    sealed_gaps: SealedGaps | None = None
    # Overwritten seconds whose readings arrived all the same, and that a revision has taken in.
    recovered_ranges: tuple[Range, ...] = ()
    # The `(first second, branch id)` pairs that an operator has chosen; see `series.view`.
    sources: tuple[tuple[int, int], ...] = ()
    corrections: tuple[Correction, ...] = ()
    changes: tuple[Change, ...] = ()
    # Sorted by their start.
    formulas: tuple[Formula, ...] = ()


def is_radio_link(link: str) -> bool:
    """Return whether `link` has a gateway. `assign_addresses` replaces an empty name."""
    return bool(link) and not link.startswith(NO_RADIO_PREFIX)


def has_radio(sensor: SensorInfo) -> bool:
    """Return whether a device supplies the readings of an installation."""
    return is_radio_link(sensor.link)


def get_radio_link(sensor: SensorInfo) -> str:
    """Return the `link` that users see, which is empty for a sensor without a radio."""
    return sensor.link if has_radio(sensor) else ""


def is_collectable(sensor: SensorInfo) -> bool:
    """Return whether an installation has any second for which its device is expected to report."""
    is_empty = sensor.valid_from is not None and sensor.valid_from == sensor.valid_until
    return not (sensor.is_abandoned or is_empty)


def is_in_service(sensor: SensorInfo, second: int) -> bool:
    """Return whether an installation has begun and not ended at link time `second`."""
    has_begun = sensor.valid_from is None or sensor.valid_from <= second
    return has_begun and (sensor.valid_until is None or second < sensor.valid_until)


def is_new_instrument(sensor: SensorInfo) -> bool:
    """Return whether an installation has another instrument than its predecessor."""
    return not any(change.action in ("reconfigured", "moved") for change in sensor.changes)


def validate_sensor(sensor: SensorInfo) -> None:
    """Raise `InvalidInputError` if a field of `sensor` is blank, reserved or out of range."""
    for name in REQUIRED_FIELDS:
        if name != "link" or has_radio(sensor):
            validate_text(name, getattr(sensor, name), MAX_NAME_LENGTH, is_required=True)
    validate_text("unit", sensor.unit, MAX_NAME_LENGTH)
    validate_text("description", sensor.description, MAX_DESCRIPTION_LENGTH)
    if sensor.sensor_id == TIMESTAMP_COLUMN:
        raise InvalidInputError(f"sensor_id {TIMESTAMP_COLUMN!r} is reserved for the time column")
    if len(sensor.attributes) > MAX_ATTRIBUTE_COUNT:
        raise InvalidInputError(
            f"a sensor has at most {MAX_ATTRIBUTE_COUNT} attributes, got {len(sensor.attributes)}"
        )
    for name, value in sensor.attributes:
        validate_text("an attribute name", name, MAX_NAME_LENGTH, is_required=True)
        validate_text(f"attribute {name!r}", value, MAX_DESCRIPTION_LENGTH)
    _validate_numbers(sensor)


def validate_text(name: str, text: str, max_length: int, *, is_required: bool = False) -> None:
    """Raise `InvalidInputError` if the field `name` is too long, has a NUL or is wrongly blank."""
    if len(text) > max_length or "\0" in text:
        raise InvalidInputError(
            f"{name} must have at most {max_length} characters and no NUL, got {text[:60]!r}"
        )
    if is_required and not text.strip():
        raise InvalidInputError(f"{name} must not be blank, got {text!r}")


def _validate_numbers(sensor: SensorInfo) -> None:
    if not MIN_ERROR_BOUND <= sensor.error_bound <= MAX_ERROR_BOUND:
        raise InvalidInputError(
            f"error_bound must be in [{MIN_ERROR_BOUND:g}, {MAX_ERROR_BOUND:g}], "
            f"got {sensor.error_bound}"
        )
    max_interval = MAX_INTERVAL_SECONDS if has_radio(sensor) else MAX_ENTRY_INTERVAL_SECONDS
    if not 1 <= sensor.interval_seconds <= max_interval:
        raise InvalidInputError(
            f"interval_seconds must be in [1, {max_interval}], got {sensor.interval_seconds}"
        )
    minimum, maximum = sensor.valid_min, sensor.valid_max
    for name, limit in (("valid_min", minimum), ("valid_max", maximum)):
        if limit is not None and not math.isfinite(limit):
            raise InvalidInputError(f"{name} must be empty or a finite number, got {limit}")
    if minimum is not None and maximum is not None and minimum > maximum:
        raise InvalidInputError(f"valid_min must not exceed valid_max {maximum}, got {minimum}")


def assign_addresses(
    added: Sequence[SensorInfo], existing: Iterable[SensorInfo] = ()
) -> list[SensorInfo]:
    """Return `added`, in the same order, with the next free addresses of their links.

    Sensors of one kind get consecutive addresses, which the slot schedule spreads evenly in time.
    An empty `link` becomes the first link of the dam that has no gateway and is not full.
    """
    next_addresses: dict[str, int] = defaultdict(int)
    for sensor in existing:
        next_addresses[sensor.link] = max(next_addresses[sensor.link], sensor.address + 1)
    addressed = list(added)
    for index, sensor in sorted(enumerate(added), key=lambda item: item[1].kind):
        link = sensor.link or _find_no_radio_link(sensor.dam, next_addresses)
        addressed[index] = msgspec.structs.replace(sensor, link=link, address=next_addresses[link])
        next_addresses[link] += 1
    return addressed


def _find_no_radio_link(dam: str, address_counts: dict[str, int]) -> str:
    links = (NO_RADIO_PREFIX + dam + (f":{number}" if number > 1 else "") for number in count(1))
    return next(link for link in links if address_counts.get(link, 0) < _NO_RADIO_LINK_SENSORS)


def group_by_link(sensors: Iterable[SensorInfo]) -> dict[str, tuple[SensorInfo, ...]]:
    """Return each link's sensors, indexed by address."""
    links: dict[str, list[SensorInfo]] = defaultdict(list)
    for sensor in sensors:
        links[sensor.link].append(sensor)
    return {
        link: tuple(sorted(members, key=lambda sensor: sensor.address))
        for link, members in links.items()
    }
