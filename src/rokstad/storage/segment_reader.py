"""Verified reads of a segment's files."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.arrays import FloatArray, IntArray
from rokstad.protocol.ranges import Range
from rokstad.storage.checksums import (
    VerifiedFile,
    compute_file_checksums,
    open_stored_file,
    read_document,
    read_verified_ranges,
)
from rokstad.storage.coverage import (
    HOUR_SECONDS,
    Coverage,
    SensorRange,
    clip_ranges,
    unpack_coverage,
)
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.pages import decode_pages, view_array
from rokstad.storage.range_arrays import count_seconds
from rokstad.storage.segment import (
    ARCHIVE_VERSION,
    INDEX_SUFFIX,
    MILLISECONDS,
    OFFSET_TYPE,
    PAGE_ROWS,
    READINGS_SUFFIX,
    ROLLUPS_SCHEMA,
    ROLLUPS_SUFFIX,
    TILE_ADDRESSES,
    SegmentIndex,
    Tile,
)

# The pages of several tiles are decoded together up to this size, to share the cost of a call.
_DECODED_ROWS = 420_000

# The row groups of rollups that are read together, which have at most 12,000 rows each.
_ROLLUP_GROUP_COUNT = 4

# An hour, runs within it, and their concatenated symbols.
TilePart = tuple[int, list[SensorRange], IntArray]


class SegmentRollups(NamedTuple):
    """Columns of a segment's rollups, sorted by `address`. `start` is in seconds."""

    start: IntArray
    address: IntArray
    sample_count: IntArray
    minimum: FloatArray
    mean: FloatArray
    maximum: FloatArray


class _TilePages(NamedTuple):
    """Consecutive pages of a tile. Of their `row_count` symbols, `rows` are those of `runs`."""

    offsets: Range
    hour: int
    runs: list[SensorRange]
    row_count: int
    rows: slice


class SegmentReader:
    """A segment's parsed index. It is thread-safe and holds no open file.

    Every method, and the constructor, raises `DamagedDataError` if the bytes it needs are damaged.
    """

    def __init__(self, directory: Path, name: str) -> None:
        self._directory, self._name = directory, name
        self._rollups_footer: pq.FileMetaData | None = None
        # By a tile's first address: the first row of each of its addresses, for each hour.
        self._first_rows: dict[int, IntArray] = {}
        path = self._get_path(INDEX_SUFFIX)
        self.index = read_document(path, ARCHIVE_VERSION, SegmentIndex)
        if self.index.segment.name != name:
            raise DamagedDataError(f"{path}: index describes segment {self.index.segment.name!r}")

    def read_tile(self, tile: Tile) -> IntArray:
        """Return the concatenated symbols that were written in `tile`."""
        [(_, _, symbols)] = self.read_tiles({tile: (tile[0], tile[0] + TILE_ADDRESSES)})
        return symbols

    def read_tiles(self, address_ranges: Mapping[Tile, Range]) -> Iterator[TilePart]:
        """Yield the part of each tile within a range of addresses, unless it is empty."""
        pending: list[_TilePages] = []
        row_count = 0
        with open_stored_file(self._get_path(READINGS_SUFFIX)) as file:
            for tile, addresses in sorted(address_ranges.items()):
                if pages := self._locate_pages(tile, addresses):
                    pending.append(pages)
                    row_count += pages.row_count
                if row_count >= _DECODED_ROWS:
                    yield from self._decode_tiles(file, pending)
                    pending, row_count = [], 0
            if pending:
                yield from self._decode_tiles(file, pending)

    def read_rollups(self, addresses: Collection[int]) -> Iterator[SegmentRollups]:
        """Yield the rollups of a superset of `addresses`. No address is in two parts."""
        groups = [
            group
            for group, address_range in enumerate(self.index.rollup_addresses)
            if any(address in addresses for address in range(*address_range))
        ]
        for offset in range(0, len(groups), _ROLLUP_GROUP_COUNT):
            table = self._read_rollup_groups(groups[offset : offset + _ROLLUP_GROUP_COUNT])
            [batch] = table.combine_chunks().to_batches()
            yield SegmentRollups(
                view_array(batch["timestamp"], np.int64) // MILLISECONDS,
                view_array(batch["address"], np.int64),
                view_array(batch["count"], np.int64),
                *(view_array(batch[name], np.float64) for name in ("minimum", "mean", "maximum")),
            )

    def verify_files(self) -> None:
        """Check every byte of both Parquet files."""
        for suffix, expected_checksums in self.index.checksums.items():
            if compute_file_checksums(self._get_path(suffix)) != expected_checksums:
                raise DamagedDataError(f"{self._get_path(suffix)}: checksum mismatch")

    @cached_property
    def _coverage(self) -> Coverage:
        return unpack_coverage(self.index.segment.coverage)

    def _get_path(self, suffix: str) -> Path:
        return self._directory / f"{self._name}{suffix}"

    def _get_first_rows(self, tile: Tile) -> IntArray:
        """Return the first row of each address of `tile`, and then its number of rows."""
        (first_address, hour), segment = tile, self.index.segment
        if (first_rows := self._first_rows.get(first_address)) is None:
            edges = np.arange(segment.start, segment.end + 1, HOUR_SECONDS)
            counts = np.zeros((edges.size - 1, TILE_ADDRESSES + 1), np.int64)
            previous = None
            for index in range(TILE_ADDRESSES):
                ranges = self._coverage.get(first_address + index, [])
                is_same = ranges == previous
                counts[:, index + 1] = counts[:, index] if is_same else count_seconds(ranges, edges)
                previous = ranges
            first_rows = self._first_rows[first_address] = counts.cumsum(axis=1)
        hour_rows: IntArray = first_rows[(hour - segment.start) // HOUR_SECONDS]
        return hour_rows

    def _locate_pages(self, tile: Tile, addresses: Range) -> _TilePages | None:
        (first_address, hour), first_rows = tile, self._get_first_rows(tile).data
        first_row, end_row = (first_rows[address - first_address] for address in addresses)
        if first_row == end_row:
            return None
        runs = [
            (address, *run)
            for address in range(*addresses)
            for run in clip_ranges(self._coverage.get(address, ()), hour, hour + HOUR_SECONDS)
        ]
        first_page, end_page = first_row // PAGE_ROWS, -(-end_row // PAGE_ROWS)
        offsets = np.frombuffer(self.index.page_offsets[first_address][hour], OFFSET_TYPE).tolist()
        skipped_count = first_page * PAGE_ROWS
        return _TilePages(
            (offsets[first_page], offsets[end_page]),
            hour,
            runs,
            min(end_page * PAGE_ROWS, first_rows[-1]) - skipped_count,
            slice(first_row - skipped_count, end_row - skipped_count),
        )

    def _decode_tiles(self, file: BinaryIO, tiles: Sequence[_TilePages]) -> Iterator[TilePart]:
        checksums = self.index.checksums[READINGS_SUFFIX]
        data = read_verified_ranges(file, checksums, [pages.offsets for pages in tiles])
        offsets = list(accumulate((pages.row_count for pages in tiles), initial=0))
        symbols = decode_pages(data, offsets.pop())
        for pages, offset in zip(tiles, offsets, strict=True):
            yield pages.hour, pages.runs, symbols[offset:][pages.rows]

    def _read_rollup_groups(self, groups: Sequence[int]) -> pa.Table:
        with open_stored_file(self._get_path(ROLLUPS_SUFFIX)) as file:
            reader = pq.ParquetFile(
                pa.PythonFile(VerifiedFile(file, self.index.checksums[ROLLUPS_SUFFIX]), "r"),
                metadata=self._rollups_footer,
                pre_buffer=False,
            )
            self._rollups_footer = reader.metadata
            return reader.read_row_groups(groups, ROLLUPS_SCHEMA.names[1:], use_threads=False)
