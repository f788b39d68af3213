"""Which series belong to one sensor, and its id."""

import re
from collections import defaultdict
from collections.abc import Callable
from itertools import combinations

from rokstad.errors import InvalidInputError
from rokstad.importer.label_names import AREA_SUBJECTS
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
    by_label = _split_groups(groups, _list_distinct_labels, "labels", notes)
    by_logger = _split_groups(by_label, _list_concurrent_loggers, "concurrent loggers", notes)
    for sensor_id, parts in by_logger.items():
        if len(serial_numbers := sorted({part.logger.serial_number for part in parts} - {""})) > 1:
            notes.append(
                f"merged {sensor_id!r} of successive loggers: {format_names(serial_numbers)}"
            )
    by_unit = _split_groups(by_logger, lambda parts: [part.unit for part in parts], "units", notes)
    spellings: dict[tuple[str, ...], str] = {}
    for sensor_id in by_unit:
        key = tuple(map(normalize_spelling, re.split(r"[/(),]", sensor_id)))
        if (other := spellings.setdefault(key, sensor_id)) != sensor_id:
            notes.append(f"{other!r} and {sensor_id!r} look alike, but each is a sensor of its own")
    return by_unit


def _list_distinct_labels(parts: list[Series]) -> list[str]:
    """Return the values of each part's labels, without those that all labelled parts share."""
    label_sets = [set(part.logger.labels) for part in parts if part.logger.labels]
    shared = set.intersection(*label_sets) if label_sets else set()
    return [
        ", ".join(value for _, value in sorted(set(part.logger.labels) - shared)) for part in parts
    ]


def _list_concurrent_loggers(parts: list[Series]) -> list[str]:
    """Return each part's serial number, or none if each logger only replaced the previous one."""
    serial_numbers = [part.logger.serial_number for part in parts]
    logger = parts[0].logger
    is_area = logger.labels and all(name in AREA_SUBJECTS for name, _ in logger.labels)
    if len(set(serial_numbers)) == 1 or not logger.station or is_area:
        return serial_numbers
    spans = [(part.logger.serial_number, part.times.min(), part.times.max()) for part in parts]
    has_overlap = any(
        serial != other_serial and start <= other_end and other_start <= end
        for (serial, start, end), (other_serial, other_start, other_end) in combinations(spans, 2)
    )
    return serial_numbers if has_overlap else []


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
