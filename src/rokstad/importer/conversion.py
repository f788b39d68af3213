"""The import pipeline: files, tables, series, grid, scenario."""

import dataclasses
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.formats.inventory_file import read_inventory
from rokstad.formats.readings_file import allocate_series
from rokstad.formats.scenario import (
    IMPORT_REPORT_NAME,
    ScenarioSettings,
    claim_directory,
    write_scenario,
)
from rokstad.importer.error_bounds import propose_error_bound
from rokstad.importer.grid import MAX_CELLS, infer_interval_seconds, plan_grid
from rokstad.importer.options import ImportOptions
from rokstad.importer.recordings import Recordings, read_recordings
from rokstad.importer.samples import ParsedRows, SampleStore, Series
from rokstad.importer.table import format_names
from rokstad.importer.time_column import format_time
from rokstad.protocol.inventory import SensorInfo, validate_sensor
from rokstad.protocol.link import MICROSECONDS


@dataclasses.dataclass(frozen=True)
class ImportResult:
    """The content of `import.json`. Row i was recorded at `start` + i * `interval_seconds`."""

    sensor_count: int
    row_count: int
    reading_count: int
    start: str
    interval_seconds: float
    notes: list[str]
    version: int = 1


class _RowStore(SampleStore):
    """Also keeps the times of the rows without a value, which a scenario has too."""

    def __init__(self) -> None:
        super().__init__()
        self.row_times: dict[Series, list[IntArray]] = defaultdict(list)
        self._cell_count = 0

    def add_rows(self, rows: ParsedRows) -> None:
        super().add_rows(rows)
        start = 0
        for row_count, (series, *_) in rows.groups:
            self.row_times[series].append(rows.times[start : start + row_count])
            start += row_count
        self._cell_count += len(rows.times) * len(rows.columns)
        if self._cell_count > MAX_CELLS:
            raise InvalidInputError(
                f"{series.table.path}: an import holds at most {MAX_CELLS:,} cells, "
                f"got {self._cell_count:,} or more; `rokstad load` has no such limit"
            )


def import_recordings(
    paths: Sequence[Path],
    output_directory: Path,
    options: ImportOptions,
    report_progress: Callable[[float], None] = lambda _: None,
) -> ImportResult:
    """Write a scenario with a row for each sampling interval, or each second, of the files."""
    for path in [*paths, *filter(None, [options.sensors])]:
        _validate_input(path, output_directory)
    with _RowStore() as store:
        recordings = read_recordings(paths, options, store, report_progress)
        row_times = list(map(np.concatenate, store.row_times.values()))
        return _write_recordings(recordings, row_times, output_directory, options)


def _write_recordings(
    recordings: Recordings,
    row_times: list[IntArray],
    output_directory: Path,
    options: ImportOptions,
) -> ImportResult:
    settings, parts, notes = ScenarioSettings(), recordings.sensors, recordings.notes
    sensors = _create_inventory(parts, options, notes)
    grid = plan_grid(recordings, row_times, options)
    report_path = output_directory / IMPORT_REPORT_NAME
    claim_directory(report_path)
    values = allocate_series(output_directory, len(sensors), grid.row_count)
    counts: Counter[str] = Counter()
    for series, sensor_id in zip(values, parts, strict=True):
        series[:] = np.nan
        for rows, row_values in recordings.iterate_readings(
            sensor_id, counts, start=grid.start, interval=grid.interval
        ):
            series[rows] = row_values
    notes += [f"{action}: {count:,}" for action, count in counts.items() if count]
    if options.sensors is None:
        sensors = _propose_error_bounds(sensors, values, notes)
    if options.keep_interval:
        sensors = list(map(_set_interval, sensors, values))
    notes += _describe_ranges(sensors, values)
    if formulas := [text for text in parts if text.startswith(("=", "+", "-", "@"))]:
        notes.append(
            f"{settings.sensors} has ids that a spreadsheet would run as formulas unless you "
            f"import them as text: {format_names(formulas)}"
        )
    if grid.interval != MICROSECONDS:
        notes.append(
            f"the recording has one row every {grid.interval / MICROSECONDS:.12g} s; "
            "the scenario replays it at one row per second, unless you pass --keep-interval"
        )
    result = ImportResult(
        sensor_count=len(sensors),
        row_count=grid.row_count,
        reading_count=int(np.count_nonzero(~np.isnan(values))),
        start=format_time(grid.start),
        interval_seconds=grid.interval / MICROSECONDS,
        notes=notes,
    )
    write_scenario(
        output_directory, settings, sensors, max(0, round(grid.start / MICROSECONDS)), values
    )
    report = json.dumps(dataclasses.asdict(result), indent=2)
    report_path.write_text(report + "\n")
    return result


def _validate_input(path: Path, output_directory: Path) -> None:
    settings = ScenarioSettings()
    for output in (output_directory / settings.sensors, output_directory / settings.readings):
        if output.exists() and path.exists() and path.samefile(output):
            raise InvalidInputError(f"{path}: the import would overwrite it; change --output")


def _create_inventory(
    parts: dict[str, list[Series]], options: ImportOptions, notes: list[str]
) -> list[SensorInfo]:
    """Return one entry for each key of `parts`, in order."""
    if options.sensors is not None:
        listed = {sensor.sensor_id: sensor for sensor in read_inventory(options.sensors)}
        if unlisted := [sensor_id for sensor_id in parts if sensor_id not in listed]:
            raise InvalidInputError(
                f"{options.sensors}: no sensor_id {format_names(unlisted)}; "
                "add them, or --exclude their columns"
            )
        if unused := [sensor_id for sensor_id in listed if sensor_id not in parts]:
            notes.append(f"{options.sensors}: skipped unrecorded sensors: {format_names(unused)}")
        return [listed[sensor_id] for sensor_id in parts]
    sensors = []
    for index, (sensor_id, series) in enumerate(parts.items()):
        table = series[-1].table
        unit = max(part.unit for part in series)
        link = f"link-{index // options.link_size:03d}"
        # Sensors with one unit measure one kind of quantity.
        sensors.append(SensorInfo(sensor_id, "dam-00", link, unit or "unknown", unit=unit))
        try:
            validate_sensor(sensors[-1])
        except InvalidInputError as error:
            raise InvalidInputError(f"{table.path}: {error}") from error
    return sensors


def _propose_error_bounds(
    sensors: list[SensorInfo], values: FloatArray, notes: list[str]
) -> list[SensorInfo]:
    result, ids_by_bound = [], defaultdict(list)
    for sensor, bound in zip(sensors, map(propose_error_bound, values), strict=True):
        result.append(msgspec.structs.replace(sensor, error_bound=bound))
        if bound != sensor.error_bound:
            ids_by_bound[bound].append(sensor.sensor_id)
    for bound, sensor_ids in sorted(ids_by_bound.items()):
        notes.append(f"proposed an error_bound of {bound:g} for {format_names(sensor_ids)}")
    return result


def _set_interval(sensor: SensorInfo, values: FloatArray) -> SensorInfo:
    """Return `sensor` with its recorded interval, unless its inventory declares one."""
    if sensor.interval_seconds > 1:
        return sensor
    interval_seconds = infer_interval_seconds(np.flatnonzero(~np.isnan(values)))
    return msgspec.structs.replace(sensor, interval_seconds=interval_seconds)


def _describe_ranges(sensors: list[SensorInfo], values: FloatArray) -> list[str]:
    """Return notes on sensors whose readings would carry little or no information."""
    groups = defaultdict(list)
    for sensor, series in zip(sensors, values, strict=True):
        minimum, maximum = float(np.fmin.reduce(series)), float(np.fmax.reduce(series))
        if np.isnan(minimum):
            groups["have no reading"].append(sensor.sensor_id)
        elif minimum == maximum:
            groups["are constant"].append(sensor.sensor_id)
        elif maximum - minimum < 10 * sensor.error_bound and (
            (bound := propose_error_bound(series)) < sensor.error_bound
        ):
            problem = (
                f"need an error_bound of {bound:g} for their detail, not {sensor.error_bound:g}"
            )
            groups[problem].append(sensor.sensor_id)
    return [f"kept sensors that {problem}: {format_names(ids)}" for problem, ids in groups.items()]
