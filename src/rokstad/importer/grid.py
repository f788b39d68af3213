"""Alignment of samples to evenly spaced rows. Times are in Unix microseconds."""

import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, tzinfo

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.importer.options import ConflictPolicy, ImportOptions
from rokstad.importer.series import Series
from rokstad.importer.table import MAX_CELLS
from rokstad.importer.time_column import convert_time, format_time
from rokstad.importer.zones import parse_timezone
from rokstad.protocol.inventory import MAX_INTERVAL_SECONDS
from rokstad.protocol.link import MICROSECONDS

# A grid with more rows than this, of which fewer than 1% have a sample, suggests a clock reset.
_MAX_SPARSE_ROWS = 100_000


@dataclass(frozen=True)
class Grid:
    """Row i is at `start + i * interval`. Samples outside `[first_time, last_time]` are omitted."""

    start: int
    interval: int
    first_time: int
    last_time: int

    @property
    def row_count(self) -> int:
        """The number of rows up to the last sample."""
        return int(self.find_rows(np.array(self.last_time))) + 1

    def find_rows(self, times: IntArray) -> IntArray:
        """Return the row nearest to each time."""
        return (times - self.start + self.interval // 2) // self.interval


def plan_grid(
    series: Sequence[Series], sensor_count: int, options: ImportOptions, notes: list[str]
) -> Grid:
    """Return the grid of the most frequently sampled series. Describe its gaps in `notes`."""
    zones = {zone for part in series for zone in part.table.zones}
    if options.timezone:
        zones = {parse_timezone(options.timezone)}
    lower_bound = _parse_bound("--start", options.start or "1970-01-01T00:00Z", zones)
    upper_bound = _parse_bound("--end", options.end or "2100-01-01T00:00Z", zones)
    # The series of a wide table share one array.
    time_arrays = [
        _sort_distinct(times[(times >= lower_bound) & (times < upper_bound)])
        for times in {id(part.times): part.times for part in series}.values()
    ]
    times = _sort_distinct(np.concatenate(time_arrays))
    if not len(times):
        raise InvalidInputError(
            f"no row is between --start {options.start} and --end {options.end}"
        )
    has_exact_times = all(part.table.is_export for part in series) and len(times) > 1
    if options.interval is None and has_exact_times and not options.keep_interval:
        interval = int(np.gcd.reduce(np.diff(times)))
    elif options.interval is None:
        intervals = [_infer_interval(array) for array in time_arrays if len(array) > 1]
        interval = min(intervals or [_infer_interval(times) if len(times) > 1 else MICROSECONDS])
    else:
        interval = round(options.interval * MICROSECONDS)
    first_time, last_time = int(times[0]), int(times[-1])
    # Most samples fall exactly on a row, even if the first one does not.
    phases = (times - first_time + (interval - 1) // 2) % interval - (interval - 1) // 2
    phase, share = _find_mode(phases)
    start = first_time + (phase if share >= 0.5 else int(np.median(phases)))
    grid = Grid(start, interval, first_time, last_time)
    _check_gaps(grid, times, sensor_count, notes)
    return _create_second_grid(grid, sensor_count) if options.keep_interval else grid


def infer_interval_seconds(values: FloatArray) -> int:
    """Return the `interval_seconds` of a sensor that has `values` in consecutive seconds."""
    seconds = np.flatnonzero(~np.isnan(values))
    if len(seconds) < 2:
        return 1
    return min(_infer_interval(seconds * MICROSECONDS) // MICROSECONDS, MAX_INTERVAL_SECONDS)


def align_series(
    parts: Sequence[Series], grid: Grid, policy: ConflictPolicy, counts: Counter[str]
) -> FloatArray:
    """Return one sensor's value in each row. Count adjusted readings in `counts`, by action."""
    times = np.concatenate([part.times for part in parts])
    values = np.concatenate([part.values for part in parts])
    is_present = ~np.isnan(values)
    indices = np.flatnonzero(is_present & (times >= grid.first_time) & (times <= grid.last_time))
    counts["skipped readings outside --start and --end"] += int(is_present.sum()) - len(indices)
    indices = indices[np.argsort(grid.find_rows(times[indices]), kind="stable")]
    if policy is ConflictPolicy.LAST:
        indices = indices[::-1]
    rows = grid.find_rows(times[indices])
    is_first = np.diff(rows, prepend=-1) != 0
    aligned = np.full(grid.row_count, np.nan)
    aligned[rows[is_first]] = values[indices[is_first]]

    is_conflict = aligned[rows] != values[indices]
    if policy is ConflictPolicy.ERROR and is_conflict.any():
        index = int(is_conflict.argmax())
        first, second = (_describe_sample(parts, item) for item in indices[index - 1 : index + 1])
        raise InvalidInputError(
            f"sensor {parts[0].sensor_id!r} has two values for "
            f"{format_time(grid.start + rows[index] * grid.interval)}: {first} and {second}; "
            "pass --on-conflict first or last, a shorter --interval, or the logger's --timezone; "
            "if they are from different sensors, pass --sensor-column"
        )
    is_moved = times[indices] != grid.start + rows * grid.interval
    counts["merged repeated readings"] += int((~is_first & ~is_conflict).sum())
    counts[f"skipped readings that conflict with the {policy} one"] += int(is_conflict.sum())
    counts["moved readings to the nearest row"] += int((is_first & is_moved).sum())
    return aligned


def _create_second_grid(recorded: Grid, sensor_count: int) -> Grid:
    start = (recorded.first_time + MICROSECONDS // 2) // MICROSECONDS * MICROSECONDS
    grid = Grid(start, MICROSECONDS, recorded.first_time, recorded.last_time)
    if grid.row_count * sensor_count > MAX_CELLS:
        end = format_time(start + (MAX_CELLS // sensor_count - 1) * MICROSECONDS)
        raise InvalidInputError(
            f"with --keep-interval, {grid.row_count:,} seconds of {sensor_count:,} sensors are "
            f"over {MAX_CELLS:,} cells; import parts, the first with --end {end}"
        )
    return grid


def _parse_bound(option: str, text: str, zones: set[tzinfo]) -> int:
    try:
        time = datetime.fromisoformat(text)
    except ValueError as error:
        raise InvalidInputError(f"{option} must be an ISO 8601 time, got {text!r}") from error
    # `fromisoformat` accepts any separator, so it reads an offset after a date as a clock time.
    if re.match(r"(\d{4}-\d\d-\d\d|\d{8})[+-]", text):
        raise InvalidInputError(f"{option} must have a clock time before its offset, got {text!r}")
    bounds = {convert_time(time.replace(tzinfo=time.tzinfo or zone)) for zone in zones}
    if len(bounds) > 1:
        raise InvalidInputError(
            f"{option} {text} is ambiguous, because the files have times in several zones; "
            "add a UTC offset to it, or pass --timezone"
        )
    return bounds.pop()


def _sort_distinct(times: IntArray) -> IntArray:
    """Like `np.unique`, whose hash table is much slower than a sort of nearly sorted times."""
    ordered = np.sort(times)
    return np.compress(np.diff(ordered, prepend=-1) != 0, ordered)


def _find_mode(values: IntArray) -> tuple[int, float]:
    """Return the least of the most frequent values, and its share of `values`."""
    unique_values, counts = np.unique(values, return_counts=True)
    return int(unique_values[counts.argmax()]), counts.max() / len(values)


def _infer_interval(times: IntArray) -> int:
    """Return the usual step of sorted `times`, rounded as far as their jitter requires."""
    steps = np.diff(times)
    for resolution in (1, MICROSECONDS // 10, MICROSECONDS, 60 * MICROSECONDS):
        interval, share = _find_mode((steps + resolution // 2) // resolution * resolution)
        if interval and share > 0.5:
            return interval
    return _find_mode(steps)[0]


def _check_gaps(grid: Grid, times: IntArray, sensor_count: int, notes: list[str]) -> None:
    gaps = np.maximum(np.diff(grid.find_rows(times)) - 1, 0)
    description = "there is no gap"
    if gaps.any():
        index = gaps.argmax()
        description = (
            f"the longest gap is from {format_time(times[index])} "
            f"to {format_time(times[index + 1])}"
        )
        notes.append(f"filled {gaps.sum():,} absent rows with missing values; {description}")
    is_sparse = grid.row_count > max(_MAX_SPARSE_ROWS, 100 * len(times))
    if is_sparse or grid.row_count * sensor_count > MAX_CELLS:
        problem = "over 99% of them empty" if is_sparse else f"over {MAX_CELLS:,} cells"
        raise InvalidInputError(
            f"the recording spans {grid.row_count:,} rows of {grid.interval / MICROSECONDS:g} s, "
            f"{problem}; {description}; select a part with --start and --end, "
            "or pass a longer --interval"
        )


def _describe_sample(parts: Sequence[Series], index: int) -> str:
    """Return the value and origin of sample `index` of the concatenated `parts`."""
    for part in parts:
        if index < len(part.rows):
            break
        index -= len(part.rows)
    return f"{part.values[index]} ({part.table.describe_row(part.rows[index])})"
