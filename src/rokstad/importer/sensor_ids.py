"""Which series belong to one sensor, and its id."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Container
from itertools import pairwise

import numpy as np

from rokstad.errors import InvalidInputError
from rokstad.importer.mapping import format_options
from rokstad.importer.options import SpellingPolicy
from rokstad.importer.samples import SampleStore, Series
from rokstad.importer.table import format_names

_SEPARATOR_PATTERN = re.compile(r"[\s_.,:;/()\[\]#\u2010-\u2015-]+")
# Between digits a separator has a meaning: PZ-1.1 is not PZ-11.
_DIGIT_SEPARATOR_PATTERN = re.compile(rf"(?<=\d){_SEPARATOR_PATTERN.pattern}(?=\d)")


def _name_series(series: list[Series], known_ids: Container[str] | None) -> list[str]:
    """Return the name of each series, after its station where that is needed.

    In a scenario, that is where the files have several stations. With the `known_ids` of a
    cluster, a name must not depend on the other files, so it has its station unless it is known
    without one and no other station has it.
    """
    stations = defaultdict(set)
    for part in series:
        stations[part.sensor_id].add(part.logger.station)
    has_several_stations = len(set().union(*stations.values()) - {""}) > 1

    def get_name(part: Series) -> str:
        name, full_name = part.sensor_id, f"{part.logger.station}/{part.sensor_id}"
        if known_ids is None:
            needs_station = has_several_stations
        else:
            is_shared = len(stations[name] - {""}) > 1
            needs_station = is_shared or full_name in known_ids or name not in known_ids
        return full_name if needs_station and part.logger.station else name

    return list(map(get_name, series))


def group_by_sensor(
    series: list[Series],
    known_ids: Container[str] | None,
    policy: SpellingPolicy,
    notes: list[str],
    store: SampleStore,
) -> dict[str, list[Series]]:
    """Return each sensor's series. One name is one sensor, unless the files show otherwise."""
    groups = defaultdict(list)
    for name, part in zip(_name_series(series, known_ids), series, strict=True):
        groups[name].append(part)
    sensors = _split_groups(groups, _list_distinct_labels, "labels", notes)
    sensors = _split_groups(sensors, lambda parts: [part.unit for part in parts], "units", notes)
    sensors = _resolve_spellings(sensors, known_ids or (), policy, notes, store)
    for sensor_id, parts in sensors.items():
        _validate_properties(sensor_id, parts)
    return sensors


def _resolve_spellings(
    sensors: dict[str, list[Series]],
    known_ids: Container[str],
    policy: SpellingPolicy,
    notes: list[str],
    store: SampleStore,
) -> dict[str, list[Series]]:
    """Apply `policy` to each id that may be another spelling of an earlier one."""
    result: dict[str, list[Series]] = {}
    spellings: dict[str, list[str]] = defaultdict(list)
    for sensor_id, parts in sensors.items():
        text = unicodedata.normalize("NFKC", sensor_id).casefold()
        is_known = sensor_id in known_ids
        similar_ids = spellings[_SEPARATOR_PATTERN.sub("", _DIGIT_SEPARATOR_PATTERN.sub("|", text))]
        others = (
            each
            for each in similar_ids
            if not ((is_known and each in known_ids) or _are_distinct(result[each], parts, store))
        )
        other = next(others, None)
        if other is None or policy is SpellingPolicy.SEPARATE:
            if similar_ids and not is_known:
                notes.append(
                    f"{similar_ids[0]!r} and {sensor_id!r} look alike, but are two sensors"
                )
            similar_ids.append(sensor_id)
            result[sensor_id] = parts
        elif policy is SpellingPolicy.JOIN:
            notes.append(f"read {sensor_id!r} as {other!r}")
            result[other] = [*result[other], *parts]
        else:
            raise InvalidInputError(
                f"{parts[0].describe_origin()}: {sensor_id!r} may be another "
                f"spelling of {other!r}; pass --similar-ids join if it is, or else --similar-ids "
                "separate"
            )
    return result


def _are_distinct(
    first_parts: list[Series], second_parts: list[Series], store: SampleStore
) -> bool:
    """Return whether the files show two sensors: by their units, or by two values at one time."""
    parts = [*first_parts, *second_parts]
    if (
        all(part.table.is_export for part in parts)
        or len({part.unit.casefold() for part in parts} - {""}) > 1
    ):
        return True
    # Two columns of one table.
    first_rows = {(part.table, part.line_number) for part in first_parts}
    if any((part.table, part.line_number) in first_rows for part in second_parts):
        return True
    for samples in store.iterate_samples(parts):
        is_first = samples.series_indices < len(first_parts)
        _, first, second = np.intersect1d(
            samples.times[is_first], samples.times[~is_first], return_indices=True
        )
        if (samples.values[is_first][first] != samples.values[~is_first][second]).any():
            return True
    return False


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
                f"{by_values[second].describe_origin()}: "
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
