"""Verified reads of a segment's files."""

import math
from bisect import bisect_left
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import BinaryIO, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from rokstad.arrays import IntArray
from rokstad.protocol.ranges import Range
from rokstad.storage.checksums import (
    VerifiedFile,
    compute_file_checksums,
    open_stored_file,
    read_document,
    read_verified_bytes,
)
from rokstad.storage.coverage import Coverage, SensorRange, unpack_coverage
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.pages import decode_pages
from rokstad.storage.rollups import Rollups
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
    list_tile_runs,
)

# The pages of several tiles are decoded together up to this size, to share the cost of a call.
_DECODED_ROWS = 200_000

_Scalar = TypeVar("_Scalar", np.int64, np.float64)
# An hour, runs within it, and their concatenated symbols.
TilePart = tuple[int, list[SensorRange], IntArray]


class _TilePages(NamedTuple):
    """Consecutive pages of a tile. Of their `row_count` symbols, `rows` are those of `runs`."""

    hour: int
    runs: list[SensorRange]
    data: bytes
    row_count: int
    rows: slice


class SegmentReader:
    """A segment's parsed index. It is thread-safe and holds no open file.

    Every method, and the constructor, raises `DamagedDataError` if the bytes it needs are damaged.
    """

    def __init__(self, directory: Path, name: str) -> None:
        self._directory, self._name = directory, name
        self._rollups_footer: pq.FileMetaData | None = None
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
        with open_stored_file(self._get_path(READINGS_SUFFIX)) as file:
            for tile, addresses in address_ranges.items():
                if pages := self._read_pages(file, tile, addresses):
                    pending.append(pages)
                if sum(item.row_count for item in pending) >= _DECODED_ROWS:
                    yield from _decode_tiles(pending)
                    pending = []
        if pending:
            yield from _decode_tiles(pending)

    def read_rollups(self, addresses: Collection[int]) -> Iterator[tuple[int, IntArray, Rollups]]:
        """Yield the address, interval starts and rollups of each of `addresses` that has any."""
        for row_group, address_range in enumerate(self.index.rollup_addresses):
            selected = [address for address in range(*address_range) if address in addresses]
            if not selected:
                continue
            with self._open_rollups() as file:
                table = file.read_row_group(row_group, ROLLUPS_SCHEMA.names[1:], use_threads=False)
            [batch] = table.combine_chunks().to_batches()
            starts = _view_array(batch["timestamp"], np.int64) // MILLISECONDS
            row_addresses = _view_array(batch["address"], np.int64)
            counts = _view_array(batch["count"], np.int64)
            minimum, mean, maximum = (
                _view_array(batch[name], np.float64) for name in ("minimum", "mean", "maximum")
            )
            rollups = Rollups(counts, minimum, mean, maximum, np.zeros_like(counts))
            for address in selected:
                rows = slice(*row_addresses.searchsorted([address, address + 1]))
                yield address, starts[rows], rollups[rows]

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

    def _read_pages(self, file: BinaryIO, tile: Tile, addresses: Range) -> _TilePages | None:
        runs = list_tile_runs(self._coverage, tile)
        first_run, end_run = (bisect_left(runs, (address,)) for address in addresses)
        if first_run == end_run:
            return None
        run_rows = list(accumulate((end - start for _, start, end in runs), initial=0))
        first_row, end_row = run_rows[first_run], run_rows[end_run]
        first_page, end_page = first_row // PAGE_ROWS, math.ceil(end_row / PAGE_ROWS)
        offsets = np.frombuffer(self.index.page_offsets[tile[0]][tile[1]], OFFSET_TYPE).tolist()
        checksums = self.index.checksums[READINGS_SUFFIX]
        skipped_count = first_page * PAGE_ROWS
        return _TilePages(
            tile[1],
            runs[first_run:end_run],
            read_verified_bytes(file, checksums, offsets[first_page], offsets[end_page]),
            min(end_page * PAGE_ROWS, run_rows[-1]) - skipped_count,
            slice(first_row - skipped_count, end_row - skipped_count),
        )

    @contextmanager
    def _open_rollups(self) -> Iterator[pq.ParquetFile]:
        with open_stored_file(self._get_path(ROLLUPS_SUFFIX)) as file:
            reader = pq.ParquetFile(
                pa.PythonFile(VerifiedFile(file, self.index.checksums[ROLLUPS_SUFFIX]), "r"),
                metadata=self._rollups_footer,
                pre_buffer=False,
            )
            self._rollups_footer = reader.metadata
            yield reader


def _decode_tiles(tiles: Sequence[_TilePages]) -> Iterator[TilePart]:
    offsets = list(accumulate((pages.row_count for pages in tiles), initial=0))
    row_count = offsets.pop()
    values = decode_pages((pages.data for pages in tiles), row_count)
    symbols = _view_array(values, np.int64).reshape(row_count)
    for pages, offset in zip(tiles, offsets, strict=True):
        yield pages.hour, pages.runs, symbols[offset:][pages.rows]


def _view_array(array: pa.Array, dtype: type[_Scalar]) -> NDArray[_Scalar]:
    # Unlike to_numpy(), this does not import pandas where that is installed.
    return np.frombuffer(array.buffers()[1], dtype, array.offset + len(array))[array.offset :]
