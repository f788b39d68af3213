"""Division of a range query into pages of bounded size, and assembly of their batches. No I/O.

Rows are ordered by time window, then by sensor, then by time. The archive stores an hour of
32 sensors as a unit, which an order by sensor alone would decode 32 times.
The order depends only on `step`, so another node can continue a result after any row.
The rows of `delivery.entry_pages` precede these.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, chain, compress, groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from rokstad.arrays import IntArray
from rokstad.delivery.batches import (
    DEFAULT_ROW_OPTIONS,
    RowOptions,
    Run,
    build_interval_batch,
)
from rokstad.delivery.computed_spans import ComputedPlan
from rokstad.delivery.entry_pages import (
    SharedIntervals,
    SparsePage,
    SparseSegment,
    align_segments,
    iterate_sparse_pages,
)
from rokstad.delivery.grids import SECONDS, Grid, find_indices
from rokstad.delivery.intervals import Intervals, decode_intervals
from rokstad.delivery.messages import LinkExtents, ReadRequest
from rokstad.delivery.packed_readings import build_batch_from_replies, pack_readings
from rokstad.delivery.schemas import INTERVAL_SCHEMA
from rokstad.delivery.selection import Catalog, SelectedDevice
from rokstad.delivery.snapshots import ResultChangedError, Snapshot, encode_snapshot
from rokstad.delivery.sparse_rows import concatenate_intervals
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range
from rokstad.series.register import get_installed_range, get_revision
from rokstad.storage.aggregation import estimate_row_count
from rokstad.storage.coverage import DAY_SECONDS, expand_runs

_WINDOW_ROWS = 3600
_ADDRESS_GROUP_SIZE = 32
# A page ends at the first change of address group after the work of this many rows.
_PAGE_ROWS = 100_000
# A packed row takes about a byte, and the client gets huge pages for columns of over 4 MiB.
_PACKED_PAGE_ROWS = 540_000
# A query with more work than this many rows is large, as is a wide one.
_SMALL_QUERY_ROWS = 2 * _PAGE_ROWS
# The work of a span, and that of reading the rows of tiers, in rows of a page.
_SPAN_OVERHEAD_ROWS = 25
_TIER_ROWS_PER_ROW = 8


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
    row_count: int
    shared_intervals: SharedIntervals = field(default_factory=dict)

    def build_requests(self) -> list[ReadRequest]:
        """Return a request per link, with the installations from which the spans were planned."""
        requests: dict[str, ReadRequest] = {}
        for sensor, start, end in self.segments:
            if sensor.link not in requests:
                requests[sensor.link] = ReadRequest(
                    sensor.link,
                    [],
                    self.grid,
                    is_device_query=isinstance(sensor, SelectedDevice),
                    branch_id=sensor.branch_id if isinstance(sensor, SelectedDevice) else None,
                )
            requests[sensor.link].add_span(sensor, start, end, self.options.annotations)
        return list(requests.values())

    def build_batch(self, replies: Mapping[str, bytes]) -> pa.RecordBatch:
        """Return the rows of the page, given the reply to each link's request."""
        if self.grid is not None:
            return self._build_interval_batch(replies, self.grid)
        return build_batch_from_replies(self._list_runs(), replies, self.options)

    def build_packed_batch(self, replies: Mapping[str, bytes]) -> pa.RecordBatch:
        """Return the readings of the page in the form of `delivery.packed_readings`."""
        return pack_readings(self._list_runs(), replies, self.options)

    def _list_runs(self) -> list[Run]:
        return [(sensor, start, end - start) for sensor, start, end in self.segments]

    def _build_interval_batch(self, replies: Mapping[str, bytes], grid: Grid) -> pa.RecordBatch:
        located = list(self._locate_runs(grid))
        spans_by_link: dict[str, list[Run]] = defaultdict(list)
        for run, _ in located:
            spans_by_link[run[0].link].append(run)
        sensors, _, counts = zip(*chain.from_iterable(spans_by_link.values()), strict=True)
        intervals = decode_intervals(
            [replies[link] for link in spans_by_link],
            [each.error_bound for each in sensors],
            counts,
        )
        link_counts = (sum(run[2] for run in spans) for spans in spans_by_link.values())
        link_offsets = dict(zip(spans_by_link, accumulate(link_counts, initial=0), strict=False))
        runs: list[Run] = []
        first_rows = []
        last_row_key, last_row = None, 0
        # The last row's first installation, and the units of its valid values once it is merged.
        last_sensor, units = sensors[0], None
        for (sensor, first_index, count), rows in located:
            row = link_offsets[sensor.link] + rows.start
            if (sensor.sensor_id, first_index) == last_row_key:  # It changed within the interval.
                if units is None:
                    units = {last_sensor.unit} if intervals.count_valid(last_row) else set()
                if intervals.count_valid(row):
                    units.add(sensor.unit)
                intervals.merge_rows(last_row, row)
                if len(units) > 1:
                    intervals.clear_statistics(last_row)
                row, first_index, count = row + 1, first_index + 1, count - 1
            if count:
                runs.append((sensor, first_index, count))
                first_rows.append(row)
                last_row_key = sensor.sensor_id, first_index + count - 1
                last_row, last_sensor, units = row + count - 1, sensor, None
        ends = list(accumulate(run[2] for run in runs))
        if [*first_rows, intervals.mean.size] != [0, *ends]:
            order = expand_runs(np.array(first_rows), np.diff(ends, prepend=0), 1)
            intervals = intervals.select_rows(order)
        if self.shared_intervals:
            intervals = self._add_shared_intervals(runs, intervals)
        return build_interval_batch(runs, intervals, grid)

    def _add_shared_intervals(self, runs: Sequence[Run], intervals: Intervals) -> Intervals:
        """Include the entries of each interval in which a sensor's radio readings begin."""
        rows = accumulate((run[2] for run in runs), initial=0)
        shared = [
            (row, sensor, *found)
            for (sensor, first_index, _), row in zip(runs, rows, strict=False)
            if (found := self.shared_intervals.get((sensor.sensor_id, first_index)))
        ]
        row_count = intervals.mean.size
        merged = concatenate_intervals([intervals, *(each[3] for each in shared)])
        for added, (row, sensor, unit, _) in enumerate(shared, row_count):
            is_mixed = unit != sensor.unit and merged.count_valid(row) and merged.count_valid(added)
            merged.merge_rows(row, added)
            if is_mixed:
                merged.clear_statistics(row)
        return merged.select_rows(np.arange(row_count))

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
        replies: Mapping[str, LinkExtents] | None = None,
        computed: ComputedPlan | None = None,
    ) -> None:
        """`extents` has the result of `StoredSeries.find_extent`, by link and address.

        The owners' `replies` add the entries, and `computed` the sensors that have formulas.
        """
        self._replies, self.computed = dict(replies or {}), computed
        if computed:
            computed.add_extents(self._replies)
            extents = {link: reply.ranges for link, reply in self._replies.items()}
        self.entry_revisions = {
            link: each.entry_revision for link, each in self._replies.items() if each.entry_revision
        }
        self._sensors, self.revision = sensors, get_revision(sensors)
        self.grid, self._row_grid = grid, grid or SECONDS
        self._options = options
        # The rows that the owner of the only installation has sent with its extent.
        self.short_read: LinkExtents | None = None
        self.schema = options.schema if grid is None else INTERVAL_SCHEMA
        bounds = np.array(_join_extents(sensors, extents), np.int64).reshape(-1, 2)
        self._starts = np.maximum(bounds[:, 0], requested[0])
        self._ends = np.minimum(bounds[:, 1], requested[1])
        lengths = (self._ends - self._starts)[self._starts < self._ends]
        interval_seconds = min(self._row_grid.step, int(lengths.max(initial=1)))
        tier_rows = estimate_row_count(interval_seconds, self._row_grid.alignment)
        self._row_weight = 1 + tier_rows // _TIER_ROWS_PER_ROW
        row_count = int((-(-lengths // self._row_grid.step)).sum())
        weight = self._estimate_work(row_count, lengths.size)
        self._plan_entries()
        weight += sum(segment.estimate_work(grid) for segment in self._sparse_segments)
        weight += computed.estimate_work(grid) if computed else 0
        self.is_large = weight > _SMALL_QUERY_ROWS or is_wide_query(
            lengths.size, int(lengths.max(initial=0))
        )

    @property
    def is_row_count_exact(self) -> bool:
        """Whether `count_rows` is no estimate. Counting entries would take as long as reading."""
        return not self._sparse_segments

    def encode_snapshot(self) -> str:
        """Return the text with which `continue_result` restores these rows."""
        return encode_snapshot(
            self._sensors,
            self._starts,
            self._ends,
            self.revision,
            self.entry_revisions,
            self.computed,
        )

    def continue_result(
        self, catalog: Catalog, last_row: tuple[str, int] | None, snapshot: Snapshot | None
    ) -> None:
        """Keep the rows that an earlier result has after `last_row`, a sensor id and a second."""
        starts, ends = self._starts.copy(), self._ends
        if snapshot is not None:
            self._starts, self._ends = snapshot.unpack_bounds(len(self._sensors))
            if snapshot.entry_revisions != self.entry_revisions:
                raise ResultChangedError
            if self.computed:
                snapshot.restore_ends(self.computed)
            self._plan_entries()
        if last_row is not None:
            self.skip_rows(catalog, *last_row)
        if snapshot is None and last_row is not None:
            self._refuse_unknown_positions(starts, last_row[0])
        if ((self._starts < self._ends) & ((self._starts < starts) | (self._ends > ends))).any():
            raise ResultChangedError

    def skip_rows(self, catalog: Catalog, sensor_id: str, second: int) -> None:
        """Remove the rows up to and including that of `sensor_id` at `second`."""
        last_key = catalog.get_sort_key(sensor_id)
        if self._skip_entries(sensor_id, second):
            return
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
        row_count = sum(segment.estimate_rows(self.grid) for segment in self._sparse_segments)
        last_row_key = None
        bounds = zip(self._sensors, self._starts.tolist(), self._ends.tolist(), strict=True)
        for sensor, start, end in bounds:
            if start < end:
                indices = find_indices(self._row_grid, start, end)
                row_count += len(indices) - ((sensor.sensor_id, indices[0]) == last_row_key)
                last_row_key = sensor.sensor_id, indices[-1]
        return row_count

    def iterate_sparse_pages(self) -> Iterator[SparsePage]:
        """Yield the pages that precede those of `iterate_pages`."""
        return iterate_sparse_pages(
            self._sparse_segments, self.grid, self._options, self.entry_revisions
        )

    def iterate_shared_pages(self) -> Iterator[SparsePage]:
        """Yield the entries that share an interval with radio readings, and so have no own row."""
        return iterate_sparse_pages(
            self._shared_segments, self.grid, self._options, self.entry_revisions
        )

    def iterate_pages(
        self, *, is_packed: bool = False, shared_intervals: SharedIntervals | None = None
    ) -> Iterator[Page]:
        """Yield the pages of radio readings in result order."""
        shared = shared_intervals or {}
        page_rows = _PACKED_PAGE_ROWS if is_packed else _PAGE_ROWS
        segments: list[Segment] = []
        row_count = 0
        for _, group in groupby(self._iterate_segments(page_rows), self._find_link_window):
            members = [(each, len(find_indices(self._row_grid, *each[1:]))) for each in group]
            # Each read of aggregates opens its link's tiers, so two cost much more than one.
            is_one_read = self.grid is not None and (
                self._estimate_work(sum(each[1] for each in members), len(members)) < 2 * page_rows
            )
            for index, (segment, segment_row_count) in enumerate(members):
                if (
                    self._estimate_work(row_count, len(segments)) >= page_rows
                    and not (index and is_one_read)
                    and not self._share_read(segments[-1], segment)
                ):
                    yield Page(segments, self.grid, self._options, row_count, shared)
                    segments, row_count = [], 0
                segments.append(segment)
                row_count += segment_row_count
        if segments:
            yield Page(segments, self.grid, self._options, row_count, shared)

    def _estimate_work(self, row_count: int, span_count: int) -> int:
        return row_count * self._row_weight + span_count * _SPAN_OVERHEAD_ROWS

    def _find_link_window(self, segment: Segment) -> tuple[str, int]:
        return segment.sensor.link, self._row_grid.find_index(segment.start) // _WINDOW_ROWS

    def _plan_entries(self) -> None:
        self._sparse_segments: list[SparseSegment] = []
        self._shared_segments: list[SparseSegment] = []
        if not self.computed and not any(reply.pieces for reply in self._replies.values()):
            return
        grid, radio_starts = self._row_grid, dict[str, int]()
        for sensor, start in compress(
            zip(self._sensors, self._starts.tolist(), strict=True), self._starts < self._ends
        ):
            radio_starts.setdefault(sensor.sensor_id, grid.get_start(grid.find_index(start)))
        for sensor in self._sensors:
            pieces = self._replies[sensor.link].pieces.get(sensor.address)
            if self.computed and sensor.formulas:
                pieces = self.computed.list_page_pieces(sensor, self.grid)
            edge = radio_starts.get(sensor.sensor_id, MAX_SECOND)
            for segment in align_segments(sensor, pieces, self.grid) if pieces else ():
                if segment.start < edge:
                    self._sparse_segments.append(segment._replace(end=min(segment.end, edge)))
                if segment.end > edge and self.grid is not None:
                    self._shared_segments.append(segment._replace(start=max(segment.start, edge)))

    def _skip_entries(self, sensor_id: str, second: int) -> bool:
        """Like `skip_rows`. Return whether that row precedes all those of radio readings."""
        segments, grid = self._sparse_segments, self._row_grid
        start = grid.get_start(grid.find_index(second))
        end, self._sparse_segments = grid.get_start(grid.find_index(second) + 1), []
        for index, (sensor, _, last, _) in enumerate(segments):
            if sensor.sensor_id == sensor_id and last > start:
                for each in segments[index:]:
                    if each.sensor.sensor_id != sensor_id:
                        self._sparse_segments.append(each)
                    elif each.end > end:
                        self._sparse_segments.append(each._replace(start=max(each.start, end)))
                return True
        return False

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
        first_index = grid.find_index(second) // _WINDOW_ROWS * _WINDOW_ROWS
        return grid.get_start(first_index), grid.get_start(first_index + _WINDOW_ROWS)

    def _iterate_segments(self, page_rows: int) -> Iterator[Segment]:
        starts = self._starts.copy()
        indices = np.flatnonzero(starts < self._ends)
        while indices.size:
            _, window_end = self._find_window(int(starts[indices].min()))
            active = indices[starts[indices] < window_end]
            if active.size == 1:
                window_end = self._extend_window(window_end, starts[indices], page_rows)
            ends = np.minimum(self._ends[active], window_end).tolist()
            sensors = map(self._sensors.__getitem__, active.tolist())
            yield from map(Segment, sensors, starts[active].tolist(), ends)
            starts[active] = window_end
            indices = indices[self._ends[indices] > window_end]

    def _extend_window(self, window_end: int, starts: IntArray, page_rows: int) -> int:
        """Return the end of up to a page of windows, in which none of the later `starts` lies."""
        window_count = page_rows // (self._row_weight * _WINDOW_ROWS)
        end = window_end + window_count * _WINDOW_ROWS * self._row_grid.step
        end = int(starts[starts >= window_end].min(initial=min(end, MAX_SECOND)))
        return max(self._find_window(end)[0], window_end)

    def _share_read(self, first: Segment, second: Segment) -> bool:
        """Return whether two adjacent segments can share a result row or a unit of the archive."""
        if self._find_window(first.start) != self._find_window(second.start):
            return False
        left, right = first.sensor, second.sensor
        return left.sensor_id == right.sensor_id or (
            left.link == right.link
            and left.address // _ADDRESS_GROUP_SIZE == right.address // _ADDRESS_GROUP_SIZE
        )


def is_wide_query(sensor_count: int, second_count: int) -> bool:
    """Return whether a query is neither a plot of a few sensors nor a short look at many."""
    return sensor_count > _ADDRESS_GROUP_SIZE and second_count > DAY_SECONDS


def _join_extents(
    sensors: Sequence[SensorInfo], extents: Mapping[str, Mapping[int, Range]]
) -> list[Range]:
    """Return the seconds of each installation, so that those of one sensor are contiguous."""
    joined: list[Range] = []
    for _, group in groupby(sensors, key=attrgetter("sensor_id")):
        bounds = []
        for sensor in group:
            start, end = extents[sensor.link][sensor.address]
            bounds.append((sensor, max(start, get_installed_range(sensor)[0]), end))
        if len(bounds) == 1:
            joined.append(bounds[0][1:])
            continue
        newest = max(
            (index for index, (_, start, end) in enumerate(bounds) if start < end), default=0
        )
        position = MIN_SECOND
        for index, (sensor, start, end) in enumerate(bounds):
            if index < newest and has_radio(sensor):
                end = max(end, get_installed_range(sensor)[1])
            joined.append((max(start, position), end))
            position = max(position, end)
    return joined
