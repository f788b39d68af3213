"""Alignment of samples to evenly spaced rows. Times are in Unix microseconds."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from rokstad.arrays import IntArray
from rokstad.errors import InvalidInputError
from rokstad.importer.options import ImportOptions
from rokstad.importer.recordings import Recordings
from rokstad.importer.time_column import format_time
from rokstad.protocol.inventory import MAX_INTERVAL_SECONDS
from rokstad.protocol.link import MICROSECONDS

# The limit of a scenario, and of its input.
MAX_CELLS = 100_000_000
# A grid with more rows than this, of which fewer than 1% have a sample, suggests a clock reset.
_MAX_SPARSE_ROWS = 100_000


@dataclass(frozen=True)
class Grid:
    """Row i is at `start + i * interval`. The samples span `[first_time, last_time]`."""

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
    recordings: Recordings, row_times: Sequence[IntArray], options: ImportOptions
) -> Grid:
    """Return the grid of the most frequently sampled series. Describe its gaps in the notes.

    `row_times` has the times of each group of rows, also of those without a value.
    """
    series = [part for parts in recordings.sensors.values() for part in parts]
    sensor_count, notes = len(recordings.sensors), recordings.notes
    time_arrays = [
        _sort_distinct(times[(times >= recordings.start) & (times < recordings.end)])
        for times in row_times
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


def infer_interval_seconds(seconds: IntArray) -> int:
    """Return the `interval_seconds` of a sensor that has readings in the sorted `seconds`."""
    if len(seconds) < 2:
        return 1
    return min(_infer_interval(seconds * MICROSECONDS) // MICROSECONDS, MAX_INTERVAL_SECONDS)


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
