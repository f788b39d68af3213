"""The readings that a load sends, checked in full before the first of them is sent."""

import difflib
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from rokstad.arrays import IntArray
from rokstad.delivery.entry_views import MAX_BATCH_ROWS, SensorReadings, validate_row_count
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, format_time
from rokstad.errors import InvalidInputError
from rokstad.importer.recordings import Recordings
from rokstad.importer.table import MAX_LISTED_NAMES, format_names
from rokstad.protocol.inventory import MAX_ENTRY_INTERVAL_SECONDS, SensorInfo
from rokstad.storage.coverage import DAY_SECONDS

# The newest readings of a sensor, from which its interval is inferred.
_INTERVAL_SAMPLES = 200
# The spellings of common units. Two different ones among these cannot be the same series.
_UNITS = (
    *("m|meters?|metres?|masl|moh", "cm", "mm", "ft|feet", "in|inch(es)?", "mh2o", "cmh2o"),
    *("pa", "hpa|mbar", "kpa", "mpa", "bar", "psi", "mmhg|torr", "hz", "digits?|dg", "v|volts?"),
    *("mv", "ma", "(deg|°)?c|celsius", "(deg|°)?f", "l/s", "l/min", "m[3³]/s", "m[3³]/h", "kn"),
)

# The rows of /sensors, by id.
Register = Mapping[str, Mapping[str, Any]]


@dataclass
class LoadPlan:
    """`sensors` has those with a reading, as they would be registered, but without a dam.

    `start` and `end` are the first and the last Unix second.
    """

    recordings: Recordings
    sensors: dict[str, SensorInfo] = field(default_factory=dict)
    row_counts: Counter[str] = field(default_factory=Counter)
    start: int = MAX_SECOND
    end: int = MIN_SECOND

    def remove_sensors(self, sensor_ids: Iterable[str]) -> None:
        """Leave out the readings of some sensors."""
        for sensor_id in sensor_ids:
            del self.sensors[sensor_id], self.row_counts[sensor_id]

    def iterate_series(
        self,
        sensor_ids: Collection[str],
        register: Register,
        report_progress: Callable[[float], None],
    ) -> Iterator[SensorReadings]:
        """Yield the readings of each sensor in time order.

        The links take turns, a batch at a time: a batch then goes to few links, and the owners of
        concurrent batches differ.
        """
        row_count, total_count = 0, sum(self.row_counts[each] for each in sensor_ids)
        link_row_counts, sort_keys = Counter[tuple[str, str]](), []
        for sensor_id in sorted(sensor_ids):
            sensor = register.get(sensor_id, {"dam": "", "link": ""})
            link = sensor["dam"], sensor["link"]
            sort_keys.append((link_row_counts[link] // MAX_BATCH_ROWS, link, sensor_id))
            link_row_counts[link] += self.row_counts[sensor_id]
        for _, _, sensor_id in sorted(sort_keys):
            for seconds, values in self.recordings.iterate_readings(sensor_id, Counter()):
                yield sensor_id, seconds, values
                row_count += len(seconds)
                report_progress(row_count / total_count)


def rename_sensors(recordings: Recordings, new_ids: Mapping[str, str]) -> None:
    """Give sensors their `new_ids`. A key can omit the station, if one sensor has that name."""
    sensors, renamed = recordings.sensors, {}
    for name, new_id in new_ids.items():
        matches = [each for each, parts in sensors.items() if parts[0].sensor_id == name]
        if name not in sensors and len(matches) != 1:
            raise InvalidInputError(
                f"--rename must name one of {format_names(matches or list(sensors))}, got {name!r}"
            )
        renamed[name if name in sensors else matches[0]] = new_id
    items = list(sensors.items())
    sensors.clear()
    for sensor_id, parts in items:
        sensors.setdefault(renamed.get(sensor_id, sensor_id), []).extend(parts)


def plan_load(
    recordings: Recordings, latest_second: int, report_progress: Callable[[float], None]
) -> LoadPlan:
    """Read all of `recordings` once, so that two values for a time or a future one are refused."""
    plan, counts = LoadPlan(recordings), Counter[str]()
    for index, (sensor_id, parts) in enumerate(recordings.sensors.items(), 1):
        newest = np.empty(0, np.int64)
        for seconds, _ in recordings.iterate_readings(sensor_id, counts):
            if len(seconds):
                plan.row_counts[sensor_id] += len(seconds)
                plan.start = min(plan.start, int(seconds[0]))
                plan.end = max(plan.end, int(seconds[-1]))
                newest = np.append(newest, seconds[-_INTERVAL_SAMPLES:])[-_INTERVAL_SAMPLES:]
        if plan.end > latest_second:
            raise InvalidInputError(
                f"{recordings.find_origin(sensor_id, plan.end)}: the time {format_time(plan.end)} "
                "is in the future; check --timezone, write years before 1969 with four digits, or "
                "skip such rows with --end"
            )
        if len(newest):
            unit, interval = max(part.unit for part in parts), _propose_interval(newest)
            plan.sensors[sensor_id] = SensorInfo(
                sensor_id, "", "", unit or "unknown", unit=unit, interval_seconds=interval
            )
        report_progress(index / len(recordings.sensors))
    if not plan.sensors:
        raise InvalidInputError("the files have no reading, or none between --start and --end")
    validate_row_count(plan.row_counts.total())
    counts["moved readings to the nearest second"] = counts.pop("moved readings to the nearest row")
    recordings.notes.extend(f"{action}: {count:,}" for action, count in counts.items() if count)
    if empty := [each for each in recordings.sensors if each not in plan.sensors]:
        recordings.notes.append(f"skipped sensors without a reading: {format_names(empty)}")
    return plan


def validate_units(plan: LoadPlan, register: Register) -> None:
    """Refuse a sensor whose unit in a file is known to differ from the one in the register."""
    for sensor_id in filter(register.__contains__, plan.sensors):
        expected = register[sensor_id]["unit"]
        for part in plan.recordings.sensors[sensor_id]:
            indices = {_find_unit(part.unit), _find_unit(expected)}
            if len(indices) > 1 and None not in indices:
                raise InvalidInputError(
                    f"{part.describe_origin()}: {sensor_id!r} is in {part.unit!r}, but is "
                    f"registered in {expected!r}, and a load converts nothing; --rename it to "
                    "another sensor, or pass --ignore-units if one of the labels is wrong"
                )


def describe_unknown_sensors(unknown_ids: Sequence[str], known_ids: Sequence[str]) -> str:
    """Return the error for sensors that are not registered, with each way to proceed."""
    ids_by_text = {each.casefold(): each for each in known_ids}
    lines = [f"the register has no sensor {format_names(unknown_ids)}; nothing was stored"]
    for sensor_id in unknown_ids[:MAX_LISTED_NAMES]:
        name = sensor_id.rpartition("/")[2].casefold()
        for text in difflib.get_close_matches(name, ids_by_text, 1, 0.8):
            lines.append(f"  {sensor_id!r} resembles {ids_by_text[text]!r}")
    return "\n".join(
        [
            *lines,
            "  --register DAM   adds them to that dam, as sensors without a radio",
            "  --rename OLD=ID  loads one of them into a registered sensor",
            "  --skip-unknown   loads only the registered ones",
        ]
    )


def _propose_interval(seconds: IntArray) -> int:
    """Return the median step, in whole days if it is that of a round, or 1 if there is none."""
    step = round(float(np.median(np.diff(seconds)))) if len(seconds) > 1 else 1
    if step > DAY_SECONDS * 0.8:
        step = round(step / DAY_SECONDS) * DAY_SECONDS
    return min(step, MAX_ENTRY_INTERVAL_SECONDS)


def _find_unit(unit: str) -> int | None:
    text = re.sub(r"[\s._^]", "", unit.casefold())
    return next((index for index, each in enumerate(_UNITS) if re.fullmatch(each, text)), None)
