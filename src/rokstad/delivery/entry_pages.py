"""The part of a query that entries supply: its pages, and their reads on an owner.

These rows precede the others of a result, by sensor and then by time. A sensor's entries precede
its radio readings, so its rows stay in time order.
"""

import threading
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.delivery.batches import RowOptions
from rokstad.delivery.grids import Grid, find_indices, group_seconds
from rokstad.delivery.intervals import Intervals
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.packed_readings import pack_readings
from rokstad.delivery.sparse_rows import (
    SparseIntervals,
    SparseRows,
    aggregate_values,
    build_sparse_batch,
    build_sparse_interval_batch,
    concatenate_intervals,
    decode_rows,
    decode_sparse_intervals,
    encode_intervals,
    encode_rows,
    merge_installations,
    merge_repeated_rows,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.validity import get_exact_validity
from rokstad.series.entry_reader import EntryReader
from rokstad.steps import Steps
from rokstad.storage.entry_parts import NO_ENTRIES, Entries, concatenate_entries

# A page ends after the work of this many rows.
_PAGE_ROWS = 200_000
# An owner aggregates this many entries in the time that a row of a result takes.
_AGGREGATED_ENTRIES_PER_ROW = 10
# The work of a span, in rows.
_SPAN_OVERHEAD_ROWS = 200
# Short series are aggregated together up to this many entries, to share the cost of the calls.
_AGGREGATED_ROWS = 20_000
# A read releases the GIL every few microseconds, so concurrent ones would mostly exchange it.
_read_lock = threading.Lock()

# By sensor id and the index of an interval: the unit, and a table with that interval's aggregates.
SharedIntervals = Mapping[tuple[str, int], tuple[str, Intervals]]
# A span's index, the starts of its intervals, and its part of the arguments of `aggregate_values`.
_Piece = tuple[int, IntArray, FloatArray, BoolArray, IntArray]


class SparseSegment(NamedTuple):
    """A range of one installation with about `entry_count` entries."""

    sensor: SensorInfo
    start: int
    end: int
    entry_count: int

    def estimate_rows(self, grid: Grid | None) -> int:
        """Return about how many rows of a result it has."""
        if grid is None:
            return self.entry_count
        return min(self.entry_count, len(find_indices(grid, self.start, self.end)))

    def estimate_work(self, grid: Grid | None) -> int:
        """Return the work of its read, in rows."""
        read_rows = self.entry_count // _AGGREGATED_ENTRIES_PER_ROW
        return self.estimate_rows(grid) + read_rows + _SPAN_OVERHEAD_ROWS


@dataclass(frozen=True)
class SparsePage:
    """Consecutive segments of one link, as of `revision` of its entries."""

    segments: list[SparseSegment]
    grid: Grid | None
    options: RowOptions
    revision: int

    @property
    def row_count(self) -> int:
        return sum(segment.estimate_rows(self.grid) for segment in self.segments)

    def build_requests(self) -> list[ReadRequest]:
        """See `Page`."""
        link = self.segments[0].sensor.link
        request = ReadRequest(link, [], self.grid, entry_revision=self.revision)
        for sensor, start, end, _ in self.segments:
            request.add_span(sensor, start, end, self.options.annotations)
        return [request]

    def build_batch(self, replies: Mapping[str, bytes]) -> pa.RecordBatch:
        """See `Page`."""
        sensors, [reply] = [each.sensor for each in self.segments], replies.values()
        if self.grid is None:
            return build_sparse_batch(sensors, decode_rows(reply), self.options)
        rows = merge_installations(sensors, decode_sparse_intervals(reply))
        return build_sparse_interval_batch(sensors, rows)

    def build_packed_batch(self, replies: Mapping[str, bytes]) -> pa.RecordBatch:
        """See `Page`."""
        runs = [(sensor, start, end - start) for sensor, start, end, _ in self.segments]
        return pack_readings(runs, replies, self.options, is_sparse=True)

    def index_intervals(self, reply: bytes) -> SharedIntervals:
        """Return the aggregates of a page whose segments each lie in one interval."""
        assert self.grid is not None
        sensors = [each.sensor for each in self.segments]
        rows = merge_installations(sensors, decode_sparse_intervals(reply))
        span_indices = np.repeat(np.arange(len(sensors)), rows.row_counts).tolist()
        return {
            (sensors[index].sensor_id, self.grid.find_index(int(rows.starts[row]))): (
                sensors[index].unit,
                rows.intervals.select_rows(np.array([row])),
            )
            for row, index in enumerate(span_indices)
        }


def align_segments(
    sensor: SensorInfo, pieces: Sequence[tuple[int, int, int]], grid: Grid | None
) -> list[SparseSegment]:
    """Return the adjacent `pieces` of `sensor` as segments, which divide no interval of `grid`."""
    segments = [SparseSegment(sensor, *pieces[0])]
    for start, end, entry_count in pieces[1:]:
        start, last = (
            start if grid is None else grid.get_start(grid.find_index(start)),
            segments[-1],
        )
        if start <= last.start:
            segments[-1] = last._replace(end=end, entry_count=last.entry_count + entry_count)
        else:
            segments[-1:] = last._replace(end=start), SparseSegment(sensor, start, end, entry_count)
    return segments


def iterate_sparse_pages(
    segments: Sequence[SparseSegment],
    grid: Grid | None,
    options: RowOptions,
    revisions: Mapping[str, int],
) -> Iterator[SparsePage]:
    """Yield `segments` as pages. `revisions` is by link."""
    page: list[SparseSegment] = []
    work = 0
    for segment in segments:
        last, sensor = page[-1].sensor if page else None, segment.sensor
        # Two installations of a sensor can share a row.
        shares_row = last and last.sensor_id == sensor.sensor_id and last.address != sensor.address
        is_full = work >= _PAGE_ROWS and not shares_row
        # The owner answers for entries, and the consumer's node for computed sensors.
        if last and (
            last.link != sensor.link or is_full or bool(last.formulas) != bool(sensor.formulas)
        ):
            yield SparsePage(page, grid, options, revisions.get(last.link, 0))
            page, work = [], 0
        page.append(segment)
        work += segment.estimate_work(grid)
    if page:
        yield SparsePage(page, grid, options, revisions.get(page[0].sensor.link, 0))


def find_invalid_entries(
    sensor: SensorInfo, flagged: Sequence[Range], entries: Entries
) -> BoolArray:
    """Return whether each entry is outside the sensor's valid values, or in a `flagged` range."""
    is_invalid = get_exact_validity(sensor).find_invalid(entries.values)
    for each in flagged:
        is_invalid[slice(*entries.seconds.searchsorted(each))] = True
    return is_invalid


def read_sparse_page(reader: EntryReader, request: ReadRequest) -> Steps[bytes]:
    """Return the reply to a request of a `SparsePage`."""
    steps = _read_reply(reader, request)
    while True:
        try:
            with _read_lock:
                next(steps)
        except StopIteration as stop:
            return bytes(stop.value)
        yield


def _read_reply(reader: EntryReader, request: ReadRequest) -> Steps[bytes]:
    if request.grid is not None:
        return encode_intervals((yield from _read_intervals(reader, request, request.grid)))
    spans = []
    for address, start, end in request.spans:
        spans.append(reader.read_entries(request.sensors[address].sensor_id, start, end))
        yield
    seconds, values = concatenate_entries(spans)
    return encode_rows(SparseRows([each.seconds.size for each in spans], seconds, values))


def _read_intervals(
    reader: EntryReader, request: ReadRequest, grid: Grid
) -> Steps[SparseIntervals]:
    no_rows = NO_ENTRIES.seconds
    parts = [(no_rows, no_rows, aggregate_values(NO_ENTRIES.values, no_rows > 0, no_rows))]
    pieces: list[_Piece] = []
    row_count = 0
    for span_index, (address, start, end) in enumerate(request.spans):
        sensor, flagged = request.sensors[address], request.flagged.get(address, ())
        for entries in reader.iterate_entries(sensor.sensor_id, start, end):
            if entries.seconds.size:
                starts, first_rows = group_seconds(entries.seconds, grid)
                is_invalid = find_invalid_entries(sensor, flagged, entries)
                pieces.append(
                    (span_index, starts, entries.values, is_invalid, first_rows + row_count)
                )
                row_count += entries.seconds.size
            if row_count >= _AGGREGATED_ROWS:
                parts.append(_aggregate_pieces(pieces))
                pieces, row_count = [], 0
            yield
    if pieces:
        parts.append(_aggregate_pieces(pieces))
    span_indices = np.concatenate([each[0] for each in parts])
    starts = np.concatenate([each[1] for each in parts])
    # An interval can have several pieces.
    is_repeated = (np.diff(span_indices, prepend=-1) == 0) & (np.diff(starts, prepend=0) == 0)
    intervals = merge_repeated_rows(concatenate_intervals([each[2] for each in parts]), is_repeated)
    row_counts = np.bincount(span_indices[~is_repeated], minlength=len(request.spans))
    return SparseIntervals(row_counts.tolist(), starts[~is_repeated], intervals)


def _aggregate_pieces(pieces: Sequence[_Piece]) -> tuple[IntArray, IntArray, Intervals]:
    """Return the span index, the start and the aggregates of each interval of `pieces`."""
    span_indices, starts, *columns = zip(*pieces, strict=True)
    intervals = aggregate_values(*map(np.concatenate, columns))
    return np.repeat(span_indices, list(map(len, starts))), np.concatenate(starts), intervals
