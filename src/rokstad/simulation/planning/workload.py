"""The busiest period of a scenario, at the pace at which it was recorded."""

import dataclasses
import math
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.formats.readings_file import allocate_series
from rokstad.formats.scenario import (
    Scenario,
    ScenarioSettings,
    load_scenario,
    read_row_interval,
    write_scenario,
)
from rokstad.protocol.inventory import MAX_INTERVAL_SECONDS, MAX_LINK_ADDRESSES, SensorInfo
from rokstad.simulation.planning.activity import ActivityEstimator

# The duration of a cold start, as a multiple of `max_age`.
_WARM_UP_AGES = 10
# The shortest recording that can be planned, as a multiple of `max_age`.
_MIN_DURATION_AGES = 4
# The number of values that are read from the scenario together.
_BATCH_VALUES = 16_000_000
# Periods whose activities differ by less than this share are equally busy.
_ACTIVITY_TOLERANCE = 0.02


@dataclasses.dataclass(frozen=True)
class Workload:
    """`scenario` has the busiest period after `warm_up_seconds`.

    It is `share` of the duration of the recording. `activity` estimates the bits of each row of
    the recording, and `busiest_rows` selects the rows of the period.
    """

    scenario: Scenario
    warm_up_seconds: int
    share: float
    activity: FloatArray
    busiest_rows: slice

    def is_busiest_during(self, other: "Workload") -> bool:
        """Return whether these sensors are as busy in the period of `other` as in their own."""
        peak = self.activity[self.busiest_rows].sum()
        return bool(self.activity[other.busiest_rows].sum() >= (1 - _ACTIVITY_TOLERANCE) * peak)


def write_workload(
    source: Scenario, directory: Path, seconds: int, max_age: int, *, uses_neighbours: bool = False
) -> Workload:
    """Write the `seconds` of `source` in which the readings change most, after a warm-up.

    With `uses_neighbours`, changes that other sensors predict do not count.
    """
    row_interval = read_row_interval(source)
    row_seconds = np.rint(np.arange(source.row_count) * row_interval).astype(np.int64)
    duration = int(row_seconds[-1]) + math.ceil(row_interval)
    if min(duration, seconds) < _MIN_DURATION_AGES * max_age:
        raise InvalidInputError(
            f"{source.path}: the recording and --seconds must each cover {_MIN_DURATION_AGES} "
            f"times --max-age ({max_age} s), got {duration} s and {seconds} s"
        )
    estimator, sensors = ActivityEstimator(source.row_count, uses_neighbours=uses_neighbours), []
    for sensor, values in _iterate_series(source):
        rows = np.flatnonzero(np.isfinite(values))
        estimator.add_sensor(rows, values[rows], sensor.error_bound)
        sensors.append(_set_recorded_interval(sensor, rows, row_interval))

    activity = estimator.activity
    warm_up_seconds = min(_WARM_UP_AGES * max_age, duration // 3)
    length = min(duration, warm_up_seconds + seconds)
    busiest_rows = _find_busiest_rows(activity, row_seconds, seconds)
    start = int(row_seconds[busiest_rows.start]) - warm_up_seconds
    start = min(max(0, start), duration - length)
    # A sensor takes at most one sample per second.
    offsets, rows = np.unique(row_seconds - start, return_index=True)
    is_selected = (offsets >= 0) & (offsets < length)
    series = allocate_series(directory, len(sensors), length)
    series.fill(np.nan)
    for index, (_, values) in enumerate(_iterate_series(source)):
        series[index, offsets[is_selected]] = values[rows[is_selected]]
    settings = ScenarioSettings(source.seed, radio=source.radio)
    path = write_scenario(directory, settings, sensors, source.start + start, series)
    return Workload(load_scenario(path), warm_up_seconds, length / duration, activity, busiest_rows)


def write_doubled_workload(
    workload: Workload, sensors: list[SensorInfo], directory: Path
) -> Workload:
    """Write `sensors`, followed by a copy of each whose readings run backwards in time.

    A copy varies as much as its original, but cannot be predicted from it. Ids are indices.
    """
    source = dataclasses.replace(workload.scenario, sensors=sensors)
    series = allocate_series(directory, 2 * len(sensors), source.row_count)
    for index, (_, values) in enumerate(_iterate_series(source)):
        series[index], series[len(sensors) + index] = values, values[::-1]
    # Only the readings are used, and a doubled link could exceed the limit of an inventory.
    numbered = [
        msgspec.structs.replace(sensor, sensor_id=str(index), link=str(index // MAX_LINK_ADDRESSES))
        for index, sensor in enumerate(2 * sensors)
    ]
    settings = ScenarioSettings(source.seed, radio=source.radio)
    path = write_scenario(directory, settings, numbered, source.start, series)
    return dataclasses.replace(workload, scenario=load_scenario(path))


def _iterate_series(scenario: Scenario) -> Iterator[tuple[SensorInfo, FloatArray]]:
    batch_size = max(1, _BATCH_VALUES // scenario.row_count)
    for offset in range(0, len(scenario.sensors), batch_size):
        sensors = scenario.sensors[offset : offset + batch_size]
        chunks = scenario.iterate_readings([sensor.sensor_id for sensor in sensors])
        yield from zip(sensors, np.vstack(list(chunks)).T, strict=True)


def _set_recorded_interval(sensor: SensorInfo, rows: IntArray, row_interval: float) -> SensorInfo:
    """Give an imported sensor the interval of its sampled `rows`, unless it declares one."""
    if row_interval == 1 or sensor.interval_seconds > 1:
        return sensor
    interval = round(row_interval * (np.diff(rows).min() if len(rows) > 1 else 1))
    return msgspec.structs.replace(
        sensor, interval_seconds=min(max(1, interval), MAX_INTERVAL_SECONDS)
    )


def _find_busiest_rows(activity: FloatArray, row_seconds: IntArray, seconds: int) -> slice:
    """Return the rows of the period of `seconds` that has the greatest total activity."""
    cumulative = np.append(0, activity.cumsum())
    ends = row_seconds.searchsorted(row_seconds + seconds)
    start = int((cumulative[ends] - cumulative[:-1]).argmax())
    return slice(start, int(ends[start]))
