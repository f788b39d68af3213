"""Which series belong to one sensor, and its id."""

import re
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise

from rokstad.errors import InvalidInputError
from rokstad.importer.mapping import format_options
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
    sensors = _split_groups(groups, _list_distinct_labels, "labels", notes)
    sensors = _split_groups(sensors, lambda parts: [part.unit for part in parts], "units", notes)
    for sensor_id, parts in sensors.items():
        _validate_properties(sensor_id, parts)
    spellings: dict[tuple[str, ...], str] = {}
    for sensor_id in sensors:
        key = tuple(map(normalize_spelling, re.split(r"[/(),]", sensor_id)))
        if (other := spellings.setdefault(key, sensor_id)) != sensor_id:
            notes.append(f"{other!r} and {sensor_id!r} look alike, but each is a sensor of its own")
    return sensors


def _list_distinct_labels(parts: list[Series]) -> list[str]:
    """Return each part's labels, without those that all labelled parts share."""
    label_sets = [set(part.logger.labels) for part in parts]
    shared = set.intersection(*filter(None, label_sets)) if any(label_sets) else set()
    return [", ".join(value for _, value in sorted(labels - shared)) for labels in label_sets]


def _validate_properties(sensor_id: str, parts: list[Series]) -> None:
    """Refuse `parts` that contradict each other in a header line or a constant column."""
    sources: dict[str, dict[frozenset[str], Series]] = defaultdict(dict)
    for part in parts:
        values = defaultdict(set)
        for key, value in part.logger.properties:
            values[key].add(value)
        for key, value_set in values.items():
            sources[key].setdefault(frozenset(value_set), part)
    problems = []
    for key, by_values in sources.items():
        # A key can occur several times, as a title does. Further lines contradict none.
        conflicts = [(a, b) for a, b in pairwise(sorted(by_values, key=len)) if a - b]
        for first, second in conflicts[:1]:
            problems.append(
                f"{by_values[second].table.describe_row(by_values[second].rows[0])}: "
                f"{sensor_id!r} with {key!r} {min(second - first)[:60]!r} may be another sensor "
                f"than with {min(first - second)[:60]!r} in {by_values[first].table.path}; pass "
                f"{format_options('--sensor-column', key)} if it is, or else "
                f"{format_options('--exclude', key)}"
            )
    if problems:
        raise InvalidInputError("\n".join(problems))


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
