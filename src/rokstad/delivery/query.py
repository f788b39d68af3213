"""Division of a range query into pages of bounded size, and assembly of their batches. No I/O.

Rows are ordered by time window, then by sensor, then by time. The archive stores an hour of
32 sensors as a unit, which an order by sensor alone would decode 32 times.
The order depends only on `step`, so another node can continue a result after any row.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import compress, groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.packing import unpack_symbols
from rokstad.delivery.batches import (
    DEFAULT_ROW_OPTIONS,
    RowOptions,
    Run,
    build_interval_batch,
    build_reading_batch,
)
from rokstad.delivery.grids import SECONDS, Grid, find_indices
from rokstad.delivery.intervals import COLUMN_COUNT, VALID_COUNT, merge_intervals
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.selection import Catalog, SelectedDevice, get_installed_range
from rokstad.delivery.snapshots import ResultChangedError, Snapshot, encode_snapshot
from rokstad.delivery.times import MIN_SECOND
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo, get_preempted_start
from rokstad.protocol.ranges import Range, add_range
from rokstad.storage.rollups import ROLLUP_SECONDS

_WINDOW_ROWS = 3600
_ADDRESS_GROUP_SIZE = 32
# A page ends at the first change of address group after this many rows.
_PAGE_ROWS = 100_000
# The work of a span, and that of scanning stored values, in rows of a page.
_SPAN_OVERHEAD_ROWS = 25
_SCANNED_VALUES_PER_ROW = 20


class Segment(NamedTuple):
    """A non-empty range of one installation."""

    sensor: SensorInfo
    start: int
    end: int


@dataclass(frozen=True)
class Page:
    """Consecutive segments of a result, which become one record batch."""

    segments: list[Segment]
    grid: Grid | None
    options: RowOptions

    def build_requests(self) -> list[ReadRequest]:
        """Return a request per link, with the installations from which the spans were planned."""
        requests: dict[str, ReadRequest] = {}
        for sensor, start, end in self.segments:
            if sensor.link not in requests:
                requests[sensor.link] = ReadRequest(sensor.link, [], self.grid)
            request = requests[sensor.link]
            request.spans.append((sensor.address, start, end))
            if sensor.address not in request.sensors:
                request.sensors[sensor.address] = replace(
                    sensor, description="", attributes=(), changes=()
                )
            for flagged in self.options.annotations.find_flagged_ranges(sensor, start, end):
                add_range(request.flagged.setdefault(sensor.address, []), *flagged)
        return list(requests.values())

    def build_batch(self, replies: Mapping[str, bytes]) -> pa.RecordBatch:
        """Return the rows of the page, given the reply to each link's request."""
        if self.grid is not None:
            return self._build_interval_batch(replies, self.grid)
        symbols = {link: unpack_symbols([reply]) for link, reply in replies.items()}
        runs, parts = [], []
        for run, rows in self._locate_runs(SECONDS):
            runs.append(run)
            parts.append(symbols[run[0].link][rows].data)
        # `np.concatenate` would release the GIL for each part, and wait for the event loop.
        return build_reading_batch(runs, np.frombuffer(b"".join(parts), np.int64), self.options)

    def _build_interval_batch(self, replies: Mapping[str, bytes], grid: Grid) -> pa.RecordBatch:
        intervals = {
            link: np.frombuffer(reply, "<f8").reshape(-1, COLUMN_COUNT).copy()
            for link, reply in replies.items()
        }
        runs: list[Run] = []
        parts: list[FloatArray] = []
        last_row_key = None
        # The units of the valid values in the last row.
        units: set[str] = set()
        for (sensor, first_index, _), rows in self._locate_runs(grid):
            part = intervals[sensor.link][rows]
            if (sensor.sensor_id, first_index) == last_row_key:  # It changed within the interval.
                merge_intervals(parts[-1][-1:], part[:1])
                if part[0, VALID_COUNT]:
                    units.add(sensor.unit)
                if len(units) > 1:
                    parts[-1][-1, :VALID_COUNT] = np.nan
                part, first_index = part[1:], first_index + 1
            if len(part):
                runs.append((sensor, first_index, len(part)))
                parts.append(part)
                last_row_key = sensor.sensor_id, first_index + len(part) - 1
                units = {sensor.unit} if part[-1, VALID_COUNT] else set()
        return build_interval_batch(runs, np.concatenate(parts), grid)

    def _locate_runs(self, grid: Grid) -> Iterator[tuple[Run, slice]]:
        offsets: dict[str, int] = defaultdict(int)
        for sensor, start, end in self.segments:
            offset, indices = offsets[sensor.link], find_indices(grid, start, end)
            offsets[sensor.link] += len(indices)
            yield (sensor, indices.start, len(indices)), slice(offset, offset + len(indices))


class QueryPlan:
    """The rows of a query, fixed before the first one is read."""

    def __init__(
        self,
        sensors: Sequence[SensorInfo],
        extents: Mapping[str, Mapping[int, Range]],
        requested: Range,
        grid: Grid | None,
        options: RowOptions = DEFAULT_ROW_OPTIONS,
    ) -> None:
        """`extents` has the result of `StoredSeries.find_extent`, by link and address."""
        self._sensors = sensors
        self._grid, self._row_grid = grid, grid or SECONDS
        self._options = options
        self._row_weight = _estimate_row_weight(self._row_grid.step)
        self._window_rows = max(1, _WINDOW_ROWS // self._row_weight)
        bounds = np.array(_join_extents(sensors, extents), np.int64).reshape(-1, 2)
        self._starts = np.maximum(bounds[:, 0], requested[0])
        self._ends = np.minimum(bounds[:, 1], requested[1])

    def encode_snapshot(self) -> str:
        """Return the text with which `continue_result` restores these rows."""
        return encode_snapshot(self._sensors, self._starts, self._ends)

    def continue_result(
        self, catalog: Catalog, last_row: tuple[str, int] | None, snapshot: Snapshot | None
    ) -> None:
        """Keep the rows that an earlier result has after `last_row`, a sensor id and a second."""
        starts, ends = self._starts.copy(), self._ends
        if snapshot is not None:
            self._starts, self._ends = snapshot.unpack_bounds(len(self._sensors))
        if last_row is not None:
            self.skip_rows(catalog, *last_row)
        if snapshot is None and last_row is not None:
            self._refuse_unknown_positions(starts, last_row[0])
        if ((self._starts < self._ends) & ((self._starts < starts) | (self._ends > ends))).any():
            raise ResultChangedError

    def skip_rows(self, catalog: Catalog, sensor_id: str, second: int) -> None:
        """Remove the rows up to and including that of `sensor_id` at `second`."""
        last_key = catalog.get_sort_key(sensor_id)
        window_start, window_end = self._find_window(second)
        for index, sensor in enumerate(self._sensors):
            key = catalog.get_sort_key(sensor.sensor_id)
            if key == last_key:
                start = self._row_grid.get_start(self._row_grid.find_index(second) + 1)
            else:
                start = window_end if key < last_key else window_start
            self._starts[index] = max(self._starts[index], start)

    def count_rows(self) -> int:
        """Return the number of rows of the result, before any selection by state."""
        row_count, last_row_key = 0, None
        bounds = zip(self._sensors, self._starts.tolist(), self._ends.tolist(), strict=True)
        for sensor, start, end in bounds:
            if start < end:
                indices = find_indices(self._row_grid, start, end)
                row_count += len(indices) - ((sensor.sensor_id, indices[0]) == last_row_key)
                last_row_key = sensor.sensor_id, indices[-1]
        return row_count

    def iterate_pages(self) -> Iterator[Page]:
        """Yield the pages in result order."""
        segments: list[Segment] = []
        weight = 0
        for segment in self._iterate_segments():
            if weight >= _PAGE_ROWS and not self._share_read(segments[-1], segment):
                yield Page(segments, self._grid, self._options)
                segments, weight = [], 0
            segments.append(segment)
            row_count = len(find_indices(self._row_grid, segment.start, segment.end))
            weight += row_count * self._row_weight + _SPAN_OVERHEAD_ROWS
        if segments:
            yield Page(segments, self._grid, self._options)

    def _refuse_unknown_positions(self, series_starts: IntArray, last_sensor_id: str) -> None:
        """A series may have ended anywhere in its skipped rows, and have grown since."""
        sensor_ids = [sensor.sensor_id for sensor in self._sensors]
        begun = set(compress(sensor_ids, series_starts < np.minimum(self._starts, self._ends)))
        if self._row_grid.step == 1:  # A longer interval may have been incomplete.
            begun.discard(last_sensor_id)
        if unknown := begun.intersection(compress(sensor_ids, self._starts < self._ends)):
            raise InvalidInputError(
                "snapshot is required to continue this result, because after_time does not show "
                f"how far the rows of sensor {min(unknown)!r} reached"
            )

    def _find_window(self, second: int) -> Range:
        grid = self._row_grid
        first_index = grid.find_index(second) // self._window_rows * self._window_rows
        return grid.get_start(first_index), grid.get_start(first_index + self._window_rows)

    def _iterate_segments(self) -> Iterator[Segment]:
        starts = self._starts.copy()
        indices = np.flatnonzero(starts < self._ends)
        while indices.size:
            _, window_end = self._find_window(int(starts[indices].min()))
            active = indices[starts[indices] < window_end]
            for index in active:
                end = min(int(self._ends[index]), window_end)
                yield Segment(self._sensors[index], int(starts[index]), end)
            starts[active] = window_end
            indices = indices[self._ends[indices] > window_end]

    def _share_read(self, first: Segment, second: Segment) -> bool:
        """Return whether two adjacent segments can share a result row or a unit of the archive."""
        if self._find_window(first.start) != self._find_window(second.start):
            return False
        left, right = first.sensor, second.sensor
        return left.sensor_id == right.sensor_id or (
            left.link == right.link
            and left.address // _ADDRESS_GROUP_SIZE == right.address // _ADDRESS_GROUP_SIZE
        )


def _join_extents(
    sensors: Sequence[SensorInfo], extents: Mapping[str, Mapping[int, Range]]
) -> list[Range]:
    """Return the seconds of each installation, so that those of one sensor are contiguous."""
    joined: list[Range] = []
    for _, group in groupby(sensors, key=attrgetter("sensor_id")):
        chain = []
        for sensor in group:
            start, end = extents[sensor.link][sensor.address]
            chain.append((sensor, max(start, get_installed_range(sensor)[0]), end))
        newest = max(
            (index for index, (_, start, end) in enumerate(chain) if start < end), default=0
        )
        position = MIN_SECOND
        for index, (sensor, start, end) in enumerate(chain):
            has_begun = end > (get_preempted_start(sensor) or end)
            if sensor.is_end_redated and not (has_begun or isinstance(sensor, SelectedDevice)):
                end = min(end, get_installed_range(sensor)[1])
            if index < newest:
                end = max(end, get_installed_range(sensor)[1])
            joined.append((max(start, position), end))
            position = max(position, end)
    return joined


def _estimate_row_weight(step: int) -> int:
    # An interval that is not aligned to the rollups needs the readings around its edges.
    edge_seconds = min(step, _WINDOW_ROWS) // 4 if step % ROLLUP_SECONDS else 0
    return max(1, (step // ROLLUP_SECONDS + edge_seconds) // _SCANNED_VALUES_PER_ROW)
