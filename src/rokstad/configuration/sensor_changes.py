"""Pure edits of the installations in a configuration. `second` is Unix seconds of link time."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from datetime import UTC, datetime
from itertools import pairwise

from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.configuration.placement import place_new_links
from rokstad.configuration.register import Author, SensorFields, compare_fields, log_change
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import (
    MAX_LINK_ADDRESSES,
    Change,
    ChangeAction,
    FieldChange,
    SensorInfo,
    assign_addresses,
    get_preempted_start,
    group_by_link,
    is_collectable,
    is_new_instrument,
)
from rokstad.protocol.spellings import validate_spellings
from rokstad.storage.coverage import MAX_SECOND

# Without `--at`, earlier releases logged a retirement at most this long before its end.
_MAX_COMMAND_SECONDS = 60


def add_sensors(
    configuration: Configuration,
    sensors: Sequence[SensorInfo],
    author: Author | None = None,
    radio_key_index: int = 0,
) -> Configuration:
    """Install sensors at new addresses. A retired id continues its series where it ended.

    That start is provisional unless an operator chose the end.
    """
    existing = [sensor for members in configuration.links.values() for sensor in members]
    validate_spellings(sensors, existing)
    installations = index_installations(configuration, {sensor.sensor_id for sensor in sensors})
    added = []
    for sensor in sensors:
        valid_from, is_provisional = None, False
        if chain := installations[sensor.sensor_id]:
            valid_from = chain[-1].valid_until
            if valid_from is None:
                raise InvalidInputError(f"sensor_id {sensor.sensor_id!r} is already installed")
            is_provisional = not (
                _has_explicit_end(chain[-1])
                or (author and _is_retirement_scheduled(chain[-1], author.recorded_at))
            )
        sensor = _begin_installation(sensor, valid_from, is_provisional=is_provisional)
        added.append(log_change(sensor, "added", author))
    return _append_installations(configuration, added, radio_key_index)


def retire_sensors(
    configuration: Configuration,
    sensor_ids: Collection[str],
    second: int,
    author: Author | None = None,
    *,
    is_explicit: bool = False,
) -> Configuration:
    """Collect no reading of the sensors from `second` on. Their stored readings stay.

    With `is_explicit`, an operator chose `second`, and the log entry records it.
    """
    fields: tuple[FieldChange, ...] = ()
    if is_explicit:
        fields = (FieldChange("valid_until", None, _format_second(second)),)
    elif author:
        # The time of an administrator's slow clock would make the end appear scheduled.
        author = replace(author, recorded_at=max(author.recorded_at, second - _MAX_COMMAND_SECONDS))
    retired = [
        log_change(sensor, "retired", author, fields)
        for sensor in _end_installations(configuration, sensor_ids, second)
    ]
    return _clear_provisional_ends(_update_installations(configuration, retired), retired)


def _format_second(second: int) -> str:
    return f"{datetime.fromtimestamp(second, UTC):%Y-%m-%dT%H:%M:%SZ}"


def _has_explicit_end(sensor: SensorInfo) -> bool:
    """Releases up to 0.2.0 logged no field, so only an end long after the entry shows `--at`."""
    if (retirement := _find_retirement(sensor)) is None or sensor.valid_until is None:
        return False
    lead_seconds = sensor.valid_until - retirement.recorded_at
    return bool(retirement.fields) or lead_seconds > _MAX_COMMAND_SECONDS


def _find_retirement(sensor: SensorInfo) -> Change | None:
    return next((each for each in reversed(sensor.changes) if each.action == "retired"), None)


def find_scheduled_retirements(
    configuration: Configuration, sensor_ids: Iterable[str], second: int
) -> dict[str, SensorInfo]:
    """Return, by id, the newest installations for which an operator chose an end after `second`."""
    return {
        sensor_id: chain[-1]
        for sensor_id, chain in index_installations(configuration, sensor_ids).items()
        if chain and _is_retirement_scheduled(chain[-1], second)
    }


def _is_retirement_scheduled(sensor: SensorInfo, second: int) -> bool:
    # Release 0.1.0 logged no retirement, so any future end of that release counts.
    is_explicit = _has_explicit_end(sensor) or _find_retirement(sensor) is None
    return is_explicit and sensor.valid_until is not None and sensor.valid_until > second


def is_scheduled_addition(sensor: SensorInfo, chain: Sequence[SensorInfo]) -> bool:
    """Return whether `sensor` was added while its predecessor in `chain` was scheduled to retire.

    Releases up to 0.2.0 left such a start provisional.
    """
    return any(
        change.action == "added" and _is_retirement_scheduled(predecessor, change.recorded_at)
        for predecessor, successor in pairwise(chain)
        if (successor.link, successor.address) == (sensor.link, sensor.address)
        for change in successor.changes
    )


def find_installed_from(
    configuration: Configuration, sensor_ids: Collection[str], second: int
) -> list[SensorInfo]:
    """Return each sensor's newest installation, and the predecessors scheduled to outlast `second`.

    A sensor counts as retired unless an operator chose an end at `second` or later.
    """
    installed = []
    for sensor_id, chain in index_installations(configuration, sensor_ids).items():
        if not (chain and _is_retirement_scheduled(chain[-1], second - 1)):
            _validate_installed(sensor_id, chain)
        for sensor in reversed(chain):
            installed.append(sensor)
            if sensor.valid_from is None or sensor.valid_from <= second:
                break
            if sensor.is_start_provisional:
                break
    return installed


def advance_scheduled_changes(
    configuration: Configuration, installed: Iterable[SensorInfo], second: int, author: Author
) -> Configuration:
    """Move the changes scheduled after `second` to it, and cancel a scheduled retirement.

    `installed` is the result of `find_installed_from` for `second`. The log keeps each scheduled
    start, since an owner can collect beyond it before it learns of this change.
    """
    updated = []
    visited_ids = set()
    for sensor in installed:
        new = replace(sensor, valid_until=second if sensor.sensor_id in visited_ids else None)
        visited_ids.add(sensor.sensor_id)
        fields: tuple[FieldChange, ...] = ()
        if sensor.is_start_provisional:
            validate_end(sensor, second)
        elif sensor.valid_from is not None and sensor.valid_from > second:
            # The samples of a device that was started early stay outside the series.
            new = replace(new, valid_from=second, is_end_redated=True)
            scheduled_start = _format_second(get_preempted_start(sensor) or sensor.valid_from)
            fields = (FieldChange("valid_from", scheduled_start, _format_second(second)),)
        if new != sensor:
            updated.append(log_change(new, "redated", author, fields))
    return _update_installations(configuration, updated)


def validate_end(sensor: SensorInfo, second: int) -> None:
    """Raise `InvalidInputError` if the end `second` precedes the installation's `valid_from`."""
    if sensor.valid_from is not None and second < sensor.valid_from:
        raise InvalidInputError(
            f"--at must not precede the installation of {sensor.sensor_id!r} at Unix "
            f"second {sensor.valid_from}, got {second}"
        )


def _end_installations(
    configuration: Configuration, sensor_ids: Collection[str], second: int
) -> list[SensorInfo]:
    retired = []
    for sensor in find_installed(configuration, sensor_ids):
        validate_end(sensor, second)
        retired.append(replace(sensor, valid_until=second))
    return retired


def reinstall_sensors(
    configuration: Configuration,
    sensor_ids: Collection[str],
    second: int,
    fields: SensorFields | None = None,
    *,
    action: ChangeAction = "replaced",
    author: Author | None = None,
    is_provisional: bool = False,
) -> Configuration:
    """Continue the sensors' series from `second` with new addresses and keys, and with `fields`."""
    added = []
    for old in find_installed(configuration, sensor_ids):
        new = fields.apply_to(old) if fields else old
        _validate_link(configuration, new.link)
        new = _begin_installation(new, second, is_provisional=is_provisional)
        added.append(log_change(new, action, author, compare_fields(old, new)))
    ended = _end_installations(configuration, sensor_ids, second)
    configuration = _append_installations(_update_installations(configuration, ended), added)
    return _clear_provisional_ends(configuration, ended)


def redate_installation(
    configuration: Configuration,
    link: str,
    address: int,
    second: int,
    author: Author,
    *,
    replaces_readings: bool = True,
    is_restored: bool = False,
    is_provisional: bool = False,
) -> Configuration:
    """Fix a start, at `second` if that is earlier. The predecessors end by then.

    With `replaces_readings`, any later readings of theirs leave the sensor's series. Unless
    `second` `is_restored` from a backup, only a provisional start changes. If `second`
    `is_provisional`, the start can move again.
    """
    sensor = configuration.links[link][address]
    if sensor.valid_from is None or not (sensor.is_start_provisional or is_restored):
        return configuration
    updated = [replace(sensor, is_start_provisional=is_provisional)]
    if second < sensor.valid_from:
        updated[0] = log_change(replace(updated[0], valid_from=second), "redated", author)
        chain = index_installations(configuration, [sensor.sensor_id])[sensor.sensor_id]
        for earlier in chain[: chain.index(sensor)]:
            valid_from, valid_until = (
                None if bound is None else min(bound, second)
                for bound in (earlier.valid_from, earlier.valid_until)
            )
            if valid_until != earlier.valid_until:
                redated = replace(
                    earlier,
                    valid_from=valid_from,
                    valid_until=valid_until,
                    is_end_redated=earlier.is_end_redated or replaces_readings,
                )
                updated.append(log_change(redated, "redated", author))
    return _clear_provisional_ends(_update_installations(configuration, updated), updated)


def abandon_backlogs(
    configuration: Configuration, installations: Iterable[SensorInfo], author: Author | None
) -> Configuration:
    """Make the seconds lost that the ended `installations` have not delivered."""
    current = (configuration.links[sensor.link][sensor.address] for sensor in installations)
    updated = [
        log_change(replace(sensor, is_abandoned=True, is_end_provisional=True), "abandoned", author)
        for sensor in current
        if not sensor.is_abandoned
    ]
    return _clear_provisional_ends(_update_installations(configuration, updated), updated)


def edit_sensors(
    configuration: Configuration,
    sensor_ids: Collection[str],
    fields: SensorFields,
    author: Author,
    link_seconds: Mapping[str, int] | None = None,
) -> Configuration:
    """Correct each sensor's newest installation, and the unit and description of all of them.

    A predecessor that has not ended by its link's time in `link_seconds` also gets the valid range
    if it has the same unit, and the attributes if it has the same instrument.
    """
    shared_fields = SensorFields(unit=fields.unit, description=fields.description)
    updated = []
    for sensor_id, chain in index_installations(configuration, sensor_ids).items():
        if not chain:
            raise InvalidInputError(f"sensor {sensor_id!r} is not in the inventory")
        own_fields, successor = fields, None
        for old in reversed(chain):
            if successor:
                second = (link_seconds or {}).get(old.link, MAX_SECOND)
                has_same_unit = shared_fields.apply_to(old).unit == successor.unit
                if not (is_scheduled(successor, second) and has_same_unit):
                    own_fields = shared_fields
                elif is_new_instrument(successor):
                    own_fields = replace(own_fields, attributes={})
            successor = new = own_fields.apply_to(old)
            if changes := compare_fields(old, new):
                updated.append(log_change(new, "edited", author, changes))
    return _update_installations(configuration, updated)


def is_scheduled(sensor: SensorInfo, second: int) -> bool:
    """Return whether an installation has a fixed start after the link's next second.

    `second` is the link time. A provisional start is that of a change that has been made already.
    """
    start = sensor.valid_from
    return start is not None and start > second + 1 and not sensor.is_start_provisional


def rotate_link_key(
    configuration: Configuration, link: str, radio_key_index: int = 0
) -> Configuration:
    """Replace the beacon key and all sensor keys of a link."""
    _validate_link(configuration, link)
    versions = configuration.link_key_versions
    return replace(
        configuration,
        link_key_versions=versions | {link: versions.get(link, 0) + 1},
        radio_key_indices=configuration.radio_key_indices | {link: radio_key_index},
    )


def find_installed(configuration: Configuration, sensor_ids: Collection[str]) -> list[SensorInfo]:
    """Return the installation that has no end, for each of `sensor_ids`."""
    installations = index_installations(configuration, sensor_ids)
    for sensor_id, chain in installations.items():
        _validate_installed(sensor_id, chain)
    return [chain[-1] for chain in installations.values()]


def _validate_installed(sensor_id: str, chain: Sequence[SensorInfo]) -> None:
    if not chain or chain[-1].valid_until is not None:
        raise InvalidInputError(f"sensor_id {sensor_id!r} is unknown or already retired")


def index_installations(
    configuration: Configuration, sensor_ids: Iterable[str]
) -> dict[str, list[SensorInfo]]:
    """Return the installations of each of `sensor_ids` in time order, or none for an unknown id."""
    installations: dict[str, list[SensorInfo]] = {sensor_id: [] for sensor_id in sensor_ids}
    for link in sorted(configuration.links):
        for sensor in configuration.links[link]:
            if sensor.sensor_id in installations:
                installations[sensor.sensor_id].append(sensor)
    for chain in installations.values():
        chain.sort(key=_get_time_order)
    return installations


def _clear_provisional_ends(
    configuration: Configuration, sensors: Iterable[SensorInfo]
) -> Configuration:
    """Clear `is_end_provisional` where no successor can move back, for the ids of `sensors`.

    It is never set again, since streams may then have delivered the lost seconds.
    """
    updated = []
    for chain in index_installations(configuration, {each.sensor_id for each in sensors}).values():
        is_provisional = False
        for sensor in reversed(chain):
            if is_collectable(sensor):
                is_provisional = sensor.is_start_provisional
            elif sensor.is_end_provisional and not is_provisional:
                updated.append(replace(sensor, is_end_provisional=False))
    return _update_installations(configuration, updated)


def _get_time_order(sensor: SensorInfo) -> tuple[int, int]:
    return (
        -MAX_SECOND if sensor.valid_from is None else sensor.valid_from,
        MAX_SECOND if sensor.valid_until is None else sensor.valid_until,
    )


def _validate_link(configuration: Configuration, link: str) -> None:
    if link not in configuration.links:
        raise InvalidInputError(f"link {link!r} is not in the inventory")


def _begin_installation(
    sensor: SensorInfo, valid_from: int | None, *, is_provisional: bool
) -> SensorInfo:
    return replace(
        sensor,
        valid_from=valid_from,
        valid_until=None,
        is_abandoned=False,
        is_end_redated=False,
        is_end_provisional=False,
        is_start_provisional=is_provisional,
        changes=(),
    )


def _append_installations(
    configuration: Configuration, sensors: Sequence[SensorInfo], radio_key_index: int = 0
) -> Configuration:
    links = dict(configuration.links)
    last_sensors = [members[-1] for members in links.values()]
    for link, members in group_by_link(assign_addresses(sensors, last_sensors)).items():
        links[link] = (*links.get(link, ()), *members)
        if len(links[link]) > MAX_LINK_ADDRESSES:
            raise InvalidInputError(
                f"link {link!r} has at most {MAX_LINK_ADDRESSES} addresses, including those of "
                f"retired sensors, got {len(links[link])}"
            )
    # Earlier radio keys may have leaked. Every node has confirmed the newest one that is in use.
    indices = configuration.radio_key_indices
    if newest_index := max([radio_key_index, *indices.values()]):
        indices = indices | {
            link: newest_index for link in links if link not in configuration.links
        }
    return place_new_links(replace(configuration, links=links, radio_key_indices=indices))


def _update_installations(
    configuration: Configuration, sensors: Sequence[SensorInfo]
) -> Configuration:
    if not sensors:
        return configuration
    links = dict(configuration.links)
    for link, updated in group_by_link(sensors).items():
        members = list(links[link])
        for sensor in updated:
            members[sensor.address] = sensor
        links[link] = tuple(members)
    return replace(configuration, links=links)
