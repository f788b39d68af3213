"""Sets of (stream, second) pairs in arrays, for sets that are too large for Python loops."""

import functools
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.storage.coverage import (
    DAY_SECONDS,
    MAX_SECOND,
    MIN_SECOND,
    Coverage,
    SensorRange,
    expand_runs,
)
from rokstad.storage.range_list import create_range_list

# The distance between two streams on the common axis of `_flatten_bounds`.
_STREAM_STRIDE = 2 * (MAX_SECOND - MIN_SECOND)

# The same in an encoded table, where the end of ten days is a valid offset.
_ENCODED_STRIDE = 10 * DAY_SECONDS + 1


class RangeTable(NamedTuple):
    """Non-empty, non-adjacent ranges, ordered by stream and time. A stream is any int64."""

    streams: IntArray
    starts: IntArray
    ends: IntArray

    @classmethod
    def from_columns(cls, streams: IntArray, starts: IntArray, ends: IntArray) -> "RangeTable":
        """Return the union of ranges that may be empty, unordered or overlapping."""
        order = np.lexsort((starts, streams))
        order = order[(starts < ends)[order]]
        return cls._from_sorted(streams[order], starts[order], ends[order])

    @classmethod
    def from_periods(cls, tables: Sequence["RangeTable"]) -> "RangeTable":
        """Return the union of `tables`, each of which ends by the start of the next."""
        if len(tables) <= 1:
            return tables[0] if tables else EMPTY_TABLE
        streams, starts, ends = map(np.concatenate, zip(*tables, strict=True))
        order = np.argsort(streams, kind="stable")
        return cls._from_sorted(streams[order], starts[order], ends[order])

    @classmethod
    def _from_sorted(cls, streams: IntArray, starts: IntArray, ends: IntArray) -> "RangeTable":
        offsets = np.cumsum(_mark_changes(streams)) * _STREAM_STRIDE
        ends = np.maximum.accumulate(ends + offsets)
        is_boundary = np.ones(streams.size + 1, np.bool_)
        is_boundary[1:-1] = (starts + offsets)[1:] > ends[:-1]
        is_first, is_last = is_boundary[:-1], is_boundary[1:]
        return cls(streams[is_first], starts[is_first], (ends - offsets)[is_last])

    @classmethod
    def from_ranges(cls, ranges: Sequence[SensorRange]) -> "RangeTable":
        """Return the union of `ranges`."""
        values = np.fromiter(chain.from_iterable(ranges), np.int64, 3 * len(ranges))
        return cls.from_columns(*values.reshape(-1, 3).T)

    @classmethod
    def from_coverage(cls, coverage: Coverage) -> "RangeTable":
        """Return the table of `coverage`."""
        counts = np.fromiter(map(len, coverage.values()), np.int64)
        bounds = np.fromiter(chain.from_iterable(chain.from_iterable(coverage.values())), np.int64)
        streams = np.repeat(np.fromiter(coverage, np.int64), counts)
        return cls.from_columns(streams, bounds[0::2], bounds[1::2])

    @classmethod
    def from_tables(cls, tables: Sequence["RangeTable"]) -> "RangeTable":
        """Return the union of `tables`."""
        tables = [each for each in tables if each.range_count]
        if len(tables) <= 1:
            return tables[0] if tables else EMPTY_TABLE
        return cls.from_columns(*map(np.concatenate, zip(*tables, strict=True)))

    @property
    def range_count(self) -> int:
        """The number of rows."""
        return self.streams.size

    def count_seconds(self) -> int:
        """Return the number of (stream, second) pairs."""
        return int((self.ends - self.starts).sum())

    def clip_seconds(self, start: int, end: int = MAX_SECOND) -> "RangeTable":
        """Return the seconds within `[start, end)`."""
        starts, ends = np.maximum(self.starts, start), np.minimum(self.ends, end)
        is_kept = starts < ends
        return RangeTable(self.streams[is_kept], starts[is_kept], ends[is_kept])

    def subtract_table(self, removed: "RangeTable") -> "RangeTable":
        """Return the seconds that `removed` lacks."""
        if not (self.range_count and removed.range_count):
            return self
        streams = np.sort(np.concatenate([self.list_streams(), removed.list_streams()]))
        own, other = self._flatten_bounds(streams), removed._flatten_bounds(streams)
        points = np.sort(np.concatenate([own, other]), kind="stable")
        # A point is in a set if an odd number of the set's bounds is at or before it.
        is_inside = own.searchsorted(points, "right") & ~other.searchsorted(points, "right") & 1
        indices, bounds = np.divmod(points[np.diff(is_inside, prepend=0) != 0], _STREAM_STRIDE)
        bounds += MIN_SECOND
        return RangeTable(streams[indices[0::2]], bounds[0::2], bounds[1::2])

    def split_periods(self, length: int) -> Iterator[tuple[int, "RangeTable"]]:
        """Yield the start and the seconds of each aligned period of `length` that has any."""
        first_indices = self.starts // length
        counts = (self.ends - 1) // length - first_indices + 1
        periods = expand_runs(first_indices, counts, 1) * length
        order = np.argsort(periods, kind="stable")
        rows, periods = np.repeat(np.arange(self.range_count), counts)[order], periods[order]
        streams = self.streams[rows]
        starts = np.maximum(self.starts[rows], periods)
        ends = np.minimum(self.ends[rows], periods + length)
        for period, part in _list_groups(periods):
            yield period, RangeTable(streams[part], starts[part], ends[part])

    def list_streams(self) -> IntArray:
        """Return the distinct streams in ascending order."""
        return self.streams[_mark_changes(self.streams)]

    def list_ranges(self, max_count: int | None = None) -> list[SensorRange]:
        """Return the first `max_count` rows, or all."""
        streams, starts, ends = (column[:max_count].tolist() for column in self)
        return list(zip(streams, starts, ends, strict=True))

    def build_coverage(self) -> Coverage:
        """Return the same set as lists."""
        ranges = list(zip(self.starts.tolist(), self.ends.tolist(), strict=True))
        return {stream: ranges[part] for stream, part in _list_groups(self.streams)}

    def build_packed_coverage(self) -> Coverage:
        """Return the same set, with long lists as `RangeList`."""
        rows = np.column_stack([self.starts, self.ends])
        return {key: create_range_list(rows[part]) for key, part in _list_groups(self.streams)}

    def _flatten_bounds(self, streams: IntArray) -> IntArray:
        """Return the starts and ends in ascending order, with the sorted `streams` on one axis."""
        offsets = streams.searchsorted(self.streams) * _STREAM_STRIDE - MIN_SECOND
        return np.column_stack([self.starts + offsets, self.ends + offsets]).ravel()


EMPTY_TABLE = RangeTable(*np.empty((3, 0), np.int64))


def encode_table(table: RangeTable, start: int) -> bytes:
    """Return the stream count, the streams and the bounds, as differences of variable length.

    The seconds of `table` must be within the ten days from `start` on. This is a stored format.
    """
    if not table.range_count:
        return b""
    streams = table.list_streams()
    offsets = streams.searchsorted(table.streams) * _ENCODED_STRIDE - start
    bounds = np.column_stack([table.starts + offsets, table.ends + offsets]).ravel()
    return _intern_bytes(pack_symbols(np.concatenate([[streams.size], streams, bounds])))


@functools.lru_cache(maxsize=16)
def _intern_bytes(data: bytes) -> bytes:
    """Periods without a gap have equal encodings, which then share their memory."""
    return data


def decode_table(data: bytes, start: int) -> RangeTable:
    """Return the table for which `encode_table` has returned `data`."""
    if not data:
        return EMPTY_TABLE
    values = unpack_symbols([data])
    indices, offsets = np.divmod(values[1 + values[0] :], _ENCODED_STRIDE)
    return RangeTable(values[1 + indices[0::2]], start + offsets[0::2], start + offsets[1::2])


def _mark_changes(values: IntArray) -> np.ndarray[tuple[int], np.dtype[np.bool_]]:
    is_first = np.ones(values.size, np.bool_)
    is_first[1:] = values[1:] != values[:-1]
    return is_first


def _list_groups(values: IntArray) -> Iterator[tuple[int, slice]]:
    """Yield the value and the indices of each run of equal `values`."""
    firsts = np.flatnonzero(_mark_changes(values))
    indices = firsts.tolist()
    return zip(values[firsts].tolist(), map(slice, indices, [*indices[1:], None]), strict=False)
