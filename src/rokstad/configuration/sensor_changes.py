"""Pure edits of the installations in a configuration. `second` is Unix seconds of link time."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.configuration.placement import place_new_links
from rokstad.configuration.register import Author, SensorFields, compare_fields, log_change
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import (
    MAX_LINK_ADDRESSES,
    Change,
    ChangeAction,
    Correction,
    FieldChange,
    SealedGaps,
    SensorInfo,
    assign_addresses,
    group_by_link,
    has_radio,
    is_new_instrument,
    is_radio_link,
)
from rokstad.protocol.seconds import MAX_SECOND, format_time
from rokstad.protocol.spellings import validate_spellings

# Without `--at`, earlier releases logged a retirement at most this long before its end.
_MAX_COMMAND_SECONDS = 60
# The fields on which a seal depends.
_get_sealed_fields = attrgetter(
    "installation_id",
    "valid_from",
    "valid_until",
    "is_abandoned",
    "is_end_unsealed",
    "sealed_gaps",
    "sources",
)


class Seal(NamedTuple):
    """The final `end` of `sensor`, and its `gaps` if it is abandoned."""

    sensor: SensorInfo
    end: int
    gaps: SealedGaps | None


def add_sensors(
    configuration: Configuration,
    sensors: Sequence[SensorInfo],
    author: Author | None = None,
    radio_key_index: int = 0,
    installation_id: int = 0,
) -> Configuration:
    """Install sensors at new addresses. A retired id continues its series where it ended."""
    existing = [sensor for members in configuration.links.values() for sensor in members]
    validate_spellings(sensors, existing)
    installations = index_installations(configuration, {sensor.sensor_id for sensor in sensors})
    added = []
    for sensor in sensors:
        chain = installations[sensor.sensor_id]
        if chain and chain[-1].valid_until is None:
            raise InvalidInputError(f"sensor_id {sensor.sensor_id!r} is already installed")
        if not has_radio(sensor):
            sensor = replace(sensor, link="")
        sensor = _begin_installation(sensor, chain[-1] if chain else None, installation_id)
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
        fields = (FieldChange("valid_until", None, format_time(second)),)
    elif author:
        # The time of an administrator's slow clock would make the end appear scheduled.
        author = replace(author, recorded_at=max(author.recorded_at, second - _MAX_COMMAND_SECONDS))
    retired = [
        log_change(sensor, "retired", author, fields)
        for sensor in _end_installations(configuration, sensor_ids, second)
    ]
    return update_installations(configuration, retired)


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
    return installed


def advance_scheduled_changes(
    configuration: Configuration, installed: Iterable[SensorInfo], second: int, author: Author
) -> Configuration:
    """Move the changes scheduled after `second` to it, and cancel a scheduled retirement.

    `installed` is the result of `find_installed_from` for `second`.
    """
    updated = []
    visited_ids = set()
    for sensor in installed:
        end = second if sensor.sensor_id in visited_ids else None
        visited_ids.add(sensor.sensor_id)
        new = replace(sensor, valid_until=end, is_end_unsealed=end is not None)
        if sensor.valid_from is not None and sensor.valid_from > second:
            scheduled_start = sensor.scheduled_start or sensor.valid_from
            new = replace(
                new, valid_from=second, is_start_unsealed=True, scheduled_start=scheduled_start
            )
        if fields := compare_bounds(sensor, new):
            updated.append(log_change(new, "advanced", author, fields))
    return update_installations(configuration, updated)


def compare_bounds(old: SensorInfo, new: SensorInfo) -> tuple[FieldChange, ...]:
    """Return those of `valid_from` and `valid_until` that differ."""
    return tuple(
        FieldChange(name, *(None if each is None else format_time(each) for each in values))
        for name in ("valid_from", "valid_until")
        if len(set(values := (getattr(old, name), getattr(new, name)))) > 1
    )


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
        retired.append(replace(sensor, valid_until=second, is_end_unsealed=True))
    return retired


def reinstall_sensors(
    configuration: Configuration,
    sensor_ids: Collection[str],
    second: int,
    fields: SensorFields | None = None,
    *,
    action: ChangeAction = "replaced",
    author: Author | None = None,
    installation_id: int = 0,
) -> Configuration:
    """Continue the sensors' series from `second` with new addresses and keys, and with `fields`."""
    added, ended = [], _end_installations(configuration, sensor_ids, second)
    for old in ended:
        new = fields.apply_to(old) if fields else old
        if new.link != old.link:
            validate_radio_link(configuration, new.link)
        new = _begin_installation(new, old, installation_id)
        added.append(log_change(new, action, author, compare_fields(old, new)))
    return _append_installations(update_installations(configuration, ended), added)


def apply_seals(
    configuration: Configuration, seals: Sequence[Seal], author: Author | None = None
) -> Configuration:
    """Record `seals`, except those whose installations have changed since they were computed."""
    by_key = {(each.sensor.link, each.sensor.address): each for each in seals}

    def seal_installation(sensor: SensorInfo) -> SensorInfo:
        seal = by_key.get((sensor.link, sensor.address))
        if seal is None or _get_sealed_fields(seal.sensor) != _get_sealed_fields(sensor):
            return sensor
        return replace(sensor, valid_until=seal.end, is_end_unsealed=False, sealed_gaps=seal.gaps)

    chains = index_installations(configuration, {each.sensor.sensor_id for each in seals})
    updated = [
        log_change(new, "sealed", author, fields) if (fields := compare_bounds(old, new)) else new
        for chain in chains.values()
        for old, new in zip(chain, align_chain(map(seal_installation, chain)), strict=True)
        if new != old
    ]
    return update_installations(configuration, updated)


def align_chain(chain: Iterable[SensorInfo]) -> list[SensorInfo]:
    """Return one sensor's installations, each beginning where the previous one ends."""
    aligned: list[SensorInfo] = []
    for sensor in chain:
        if aligned and (start := aligned[-1].valid_until) is not None:
            start = max(start, sensor.valid_from or start)
            sensor = replace(
                sensor,
                valid_from=start,
                valid_until=None if sensor.valid_until is None else max(start, sensor.valid_until),
                is_start_unsealed=aligned[-1].is_end_unsealed or aligned[-1].is_start_unsealed,
            )
        aligned.append(sensor)
    return aligned


def correct_ends(
    configuration: Configuration, ended: Sequence[SensorInfo], author: Author
) -> Configuration:
    """Seal the ends of `ended` as they are, so that their later readings leave the series."""
    keys = {(each.link, each.address) for each in ended}
    revision, updated = configuration.register_revision + 1, []
    for chain in index_installations(configuration, {each.sensor_id for each in ended}).values():
        index = next(i for i, each in enumerate(chain) if (each.link, each.address) in keys)
        chain[index] = replace(chain[index], is_end_unsealed=False)
        correction = Correction(revision, chain[index].valid_until or 0, MAX_SECOND)
        updated += [log_correction(each, correction, author) for each in align_chain(chain[index:])]
    return replace(update_installations(configuration, updated), correction_revision=revision)


def log_correction(
    sensor: SensorInfo, correction: Correction, author: Author, fields: tuple[FieldChange, ...] = ()
) -> SensorInfo:
    """Return `sensor` with `correction`, and with a log entry that names its revision."""
    sensor = replace(sensor, corrections=(*sensor.corrections, correction))
    revision = FieldChange("revision", None, str(correction.revision))
    return log_change(sensor, "corrected", author, (revision, *fields))


def abandon_backlogs(
    configuration: Configuration, installations: Iterable[SensorInfo], author: Author | None
) -> Configuration:
    """Make the seconds lost that the ended `installations` have not delivered."""
    current = (configuration.links[sensor.link][sensor.address] for sensor in installations)
    updated = [
        log_change(replace(sensor, is_abandoned=True), "abandoned", author)
        for sensor in current
        if not sensor.is_abandoned
    ]
    return update_installations(configuration, updated)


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
    return update_installations(configuration, updated)


def is_scheduled(sensor: SensorInfo, second: int) -> bool:
    """Return whether an installation starts after the second that follows link time `second`."""
    return sensor.valid_from is not None and sensor.valid_from > second + 1


def rotate_link_key(
    configuration: Configuration, link: str, radio_key_index: int = 0
) -> Configuration:
    """Replace the beacon key and all sensor keys of a link."""
    validate_radio_link(configuration, link)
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
        chain.sort(key=get_time_order)
    return installations


def get_time_order(sensor: SensorInfo) -> tuple[int, int]:
    """Return the sort key of an installation among those of its sensor."""
    return (
        -MAX_SECOND if sensor.valid_from is None else sensor.valid_from,
        MAX_SECOND if sensor.valid_until is None else sensor.valid_until,
    )


def validate_radio_link(configuration: Configuration, link: str) -> None:
    """Raise `InvalidInputError` unless `link` is in the inventory and has a gateway."""
    if link not in configuration.links:
        raise InvalidInputError(f"link {link!r} is not in the inventory")
    if not is_radio_link(link):
        raise InvalidInputError(f"link {link!r} has no radio, and so no devices or keys")


def _begin_installation(
    sensor: SensorInfo, predecessor: SensorInfo | None, installation_id: int
) -> SensorInfo:
    if predecessor and not has_radio(sensor):
        # A sensor's entries are on its first link, and precede its radio readings.
        if has_radio(predecessor):
            raise InvalidInputError(
                f"sensor {sensor.sensor_id!r} has had a radio, so its link must not be empty; "
                "give its later entries another sensor_id"
            )
        sensor = replace(sensor, link=predecessor.link)
    sensor = replace(
        sensor, valid_from=None, valid_until=None, installation_id=installation_id,
        is_abandoned=False, is_start_unsealed=False, is_end_unsealed=False, scheduled_start=None,
        sealed_gaps=None, recovered_ranges=(), sources=(), corrections=(), changes=(),
    )  # fmt: skip
    return align_chain([predecessor, sensor])[-1] if predecessor else sensor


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
    configuration = replace(configuration, links=links, radio_key_indices=indices)
    is_placed = links.keys() <= configuration.placements.keys()
    return configuration if is_placed else place_new_links(configuration)


def update_installations(
    configuration: Configuration, sensors: Sequence[SensorInfo]
) -> Configuration:
    """Return `configuration` with `sensors` at their addresses."""
    if not sensors:
        return configuration
    links = dict(configuration.links)
    for link, updated in group_by_link(sensors).items():
        members = list(links[link])
        for sensor in updated:
            members[sensor.address] = sensor
        links[link] = tuple(members)
    return replace(configuration, links=links)
