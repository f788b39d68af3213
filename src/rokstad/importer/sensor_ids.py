"""Which series belong to one sensor, and its id."""

import re
from collections import defaultdict
from collections.abc import Callable, Collection
from itertools import combinations

from rokstad.errors import InvalidInputError
from rokstad.importer.label_names import ATTRIBUTE_SUBJECT, DEVICE_SUBJECTS
from rokstad.importer.series import Series
from rokstad.importer.table import format_names
from rokstad.protocol.spellings import normalize_spelling


def group_by_sensor(series: list[Series], notes: list[str]) -> dict[str, list[Series]]:
    """Return each sensor's series. One name is one sensor, unless the files show otherwise."""
    has_several_stations = len({part.logger.station for part in series} - {""}) > 1
    groups = defaultdict(list)
    for part in series:
        prefix = f"{part.logger.station}/" if has_several_stations and part.logger.station else ""
        groups[prefix + part.sensor_id].append(part)
    sensors: dict[str, list[Series]] = groups
    for list_qualifiers, reason in (
        (_list_permanent_labels, "labels"),
        (_list_concurrent_loggers, "concurrent loggers"),
        (_list_concurrent_devices, "concurrent loggers"),
        (_list_concurrent_attributes, "labels"),
        (_list_units, "units"),
    ):
        sensors = _split_groups(sensors, list_qualifiers, reason, notes)
    for sensor_id, parts in sensors.items():
        for reason, qualifiers in (
            ("loggers", [part.logger.serial_number for part in parts]),
            ("loggers", _list_distinct_labels(parts, DEVICE_SUBJECTS)),
            ("labels", _list_distinct_labels(parts, [ATTRIBUTE_SUBJECT])),
        ):
            if len(names := sorted(set(qualifiers) - {""})) > 1:
                notes.append(f"merged {sensor_id!r} of successive {reason}: {format_names(names)}")
    spellings: dict[tuple[str, ...], str] = {}
    for sensor_id in sensors:
        key = tuple(map(normalize_spelling, re.split(r"[/(),]", sensor_id)))
        if (other := spellings.setdefault(key, sensor_id)) != sensor_id:
            notes.append(f"{other!r} and {sensor_id!r} look alike, but each is a sensor of its own")
    return sensors


def _list_distinct_labels(parts: list[Series], subjects: Collection[str]) -> list[str]:
    """Return each part's values for `subjects`, without those that all labelled parts share."""
    label_sets = [{each for each in part.logger.labels if each[0] in subjects} for part in parts]
    shared = set.intersection(*filter(None, label_sets)) if any(label_sets) else set()
    return [", ".join(value for _, value in sorted(labels - shared)) for labels in label_sets]


def _list_permanent_labels(parts: list[Series]) -> list[str]:
    subjects = {subject for part in parts for subject, _ in part.logger.labels}
    return _list_distinct_labels(parts, subjects - {*DEVICE_SUBJECTS, ATTRIBUTE_SUBJECT})


def _list_concurrent_loggers(parts: list[Series]) -> list[str]:
    return _omit_replacements(parts, [part.logger.serial_number for part in parts])


def _list_concurrent_devices(parts: list[Series]) -> list[str]:
    return _omit_replacements(parts, _list_distinct_labels(parts, DEVICE_SUBJECTS))


def _list_concurrent_attributes(parts: list[Series]) -> list[str]:
    attributes = _list_distinct_labels(parts, [ATTRIBUTE_SUBJECT])
    return attributes if _has_overlap(parts, attributes) else []


def _list_units(parts: list[Series]) -> list[str]:
    return [part.unit for part in parts]


def _omit_replacements(parts: list[Series], devices: list[str]) -> list[str]:
    """Return `devices`, or none if each only replaced the previous one at a named station."""
    return [] if parts[0].logger.has_station and not _has_overlap(parts, devices) else devices


def _has_overlap(parts: list[Series], qualifiers: list[str]) -> bool:
    """Return whether two of `parts` with different `qualifiers` overlap in time."""
    if len(set(qualifiers)) == 1:
        return False
    spans = [
        (qualifier, part.times.min(), part.times.max())
        for qualifier, part in zip(qualifiers, parts, strict=True)
    ]
    return any(
        name != other_name and start <= other_end and other_start <= end
        for (name, start, end), (other_name, other_start, other_end) in combinations(spans, 2)
    )


def _split_groups(
    groups: dict[str, list[Series]],
    list_qualifiers: Callable[[list[Series]], list[str]],
    reason: str,
    notes: list[str],
) -> dict[str, list[Series]]:
    """Split each group whose parts have different qualifiers, which then follow its id."""
    result = {}
    for sensor_id, parts in groups.items():
        qualifiers = list_qualifiers(parts)
        if len(set(qualifiers) - {""}) < 2:
            result[sensor_id] = parts
            continue
        subgroups = defaultdict(list)
        for qualifier, part in zip(qualifiers, parts, strict=True):
            subgroups[f"{sensor_id} ({qualifier})" if qualifier else sensor_id].append(part)
        if collisions := [name for name in subgroups if name != sensor_id and name in groups]:
            raise InvalidInputError(
                f"{parts[0].table.path}: {sensor_id!r} has several {reason}, and "
                f"{collisions[0]!r} is the id of another sensor; rename one of them"
            )
        notes.append(f"split {sensor_id!r} by its {reason}: {format_names(list(subgroups))}")
        result |= subgroups
    return result
