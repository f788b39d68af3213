"""The format of a segment: the immutable files that hold one link's readings of one period.

`NAME.readings.parquet` has one row group per tile, which is `TILE_ADDRESSES` addresses by one
hour, in pages of `PAGE_ROWS`. `NAME.rollups.parquet` has the rollups, sorted by address.
`NAME.index` has the coverage, the layout and the checksums of both, and its presence commits
the segment.
"""

import functools
import secrets
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from rokstad.protocol.ranges import Range
from rokstad.protocol.streams import get_address
from rokstad.storage.checksums import FileChecksums
from rokstad.storage.coverage import (
    HOUR_SECONDS,
    Coverage,
    PackedCoverage,
    SensorRange,
    clip_ranges,
    list_periods,
    pack_coverage,
    unpack_coverage,
)
from rokstad.storage.range_table import RangeTable, decode_table, encode_table

# The version of a segment's index and of a link's manifest. Version 1 encodes no coverage.
ARCHIVE_VERSION = 2
# The version of the Parquet files. Version 1 lacks `error_bound`, which only other tools read.
PARQUET_VERSION = 2
TILE_ADDRESSES = 32
PAGE_ROWS = 4 * HOUR_SECONDS
OFFSET_TYPE = "<i8"
MILLISECONDS = 1000
# The suffix of a segment's file of symbols.
READINGS_SUFFIX = ".readings.parquet"
# The suffix of its file of statistics per interval.
ROLLUPS_SUFFIX = ".rollups.parquet"
# The suffix of its file of coverage, page offsets and checksums.
INDEX_SUFFIX = ".index"
# A coverage with more time ranges than this is kept encoded.
_MAX_PLAIN_RANGES = 32

# (first address, first second)
Tile = tuple[int, int]


def _build_schema(**column_types: pa.DataType) -> pa.Schema:
    key_types = {
        "sensor_id": pa.dictionary(pa.int32(), pa.string()),
        "timestamp": pa.timestamp("ms", "UTC"),
    }
    return pa.schema(pa.field(*item, nullable=False) for item in (key_types | column_types).items())


READINGS_SCHEMA = _build_schema(symbol=pa.int64(), error_bound=pa.float64())
ROLLUPS_SCHEMA = _build_schema(
    address=pa.int64(),
    count=pa.int64(),
    minimum=pa.float64(),
    mean=pa.float64(),
    maximum=pa.float64(),
)


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a node keeps in memory about a segment of the period `[start, end)`.

    `coverage` excludes the tiles that were found damaged. `written_at` and `verified_at` are Unix
    seconds of the machine's clock, and only schedule maintenance.
    """

    name: str
    link: str
    start: int
    end: int
    # With many ranges, the result of `encode_table`, which takes 5 bytes a range instead of 200.
    stored_coverage: PackedCoverage | bytes
    byte_count: int
    written_at: float
    verified_at: float
    is_damaged: bool = False

    def __post_init__(self) -> None:
        stored = self.stored_coverage
        if isinstance(stored, tuple) and sum(len(each[1]) for each in stored) > _MAX_PLAIN_RANGES:
            data = encode_table(RangeTable.from_coverage(unpack_coverage(stored)), self.start)
            msgspec.structs.force_setattr(self, "stored_coverage", data)

    @property
    def coverage(self) -> PackedCoverage:
        """The seconds that can be read."""
        stored = self.stored_coverage
        return _decode_coverage(stored, self.start) if isinstance(stored, bytes) else stored

    @property
    def address_limit(self) -> int:
        """The least address above all those of `coverage`."""
        if isinstance(self.stored_coverage, bytes):
            ids = decode_table(self.stored_coverage, self.start).list_streams().tolist()
        else:
            ids = [end - 1 for id_ranges, _ in self.coverage for _, end in id_ranges]
        return max(map(get_address, ids), default=-1) + 1

    def decode_coverage(self) -> RangeTable:
        """Return `coverage` as a table."""
        if isinstance(stored := self.stored_coverage, bytes):
            return decode_table(stored, self.start)
        return RangeTable.from_coverage(unpack_coverage(stored))

    def has_tile(self, tile: Tile) -> bool:
        """Return whether `coverage` intersects `tile`."""
        first_address, hour = tile
        return any(
            clip_ranges(addresses, first_address, first_address + TILE_ADDRESSES)
            and clip_ranges(ranges, hour, hour + HOUR_SECONDS)
            for addresses, ranges in self.coverage
        )


class SegmentIndex(msgspec.Struct, frozen=True):
    """The index file. `rollup_addresses` describes the row groups of the rollups, in file order.

    `page_offsets` is keyed by a tile's first address and then its hour. A value has the file offset
    of each page of symbols, and of their end, as `OFFSET_TYPE`.
    """

    segment: Segment
    page_offsets: dict[int, dict[int, bytes]]
    rollup_addresses: list[Range]
    checksums: dict[str, FileChecksums]


@functools.lru_cache(maxsize=32)
def _decode_coverage(data: bytes, start: int) -> PackedCoverage:
    return pack_coverage(decode_table(data, start).build_coverage())


def create_segment_name(start: int, end: int) -> str:
    """Return a name for a segment of `[start, end)` that no other segment has had."""
    first_hour = np.datetime64(start // HOUR_SECONDS, "h")
    return f"{first_hour}_{(end - start) // HOUR_SECONDS}h_{secrets.token_hex(6)}"


def list_segment_paths(directory: Path, name: str) -> list[Path]:
    """Return a segment's files, with the index last."""
    return [
        directory / f"{name}{suffix}" for suffix in (READINGS_SUFFIX, ROLLUPS_SUFFIX, INDEX_SUFFIX)
    ]


def find_address_ranges(addresses: Iterable[int]) -> dict[int, Range]:
    """Return the range that bounds `addresses` in each tile, by the tile's first address."""
    ranges: dict[int, Range] = {}
    for address in sorted(addresses):
        first_address = address - address % TILE_ADDRESSES
        ranges[first_address] = ranges.get(first_address, (address,))[0], address + 1
    return ranges


def list_tiles(coverage: Coverage) -> list[Tile]:
    """Return the tiles that intersect `coverage`, in file order."""
    parts = {
        (address - address % TILE_ADDRESSES, part)
        for address, ranges in coverage.items()
        for part in ranges
    }
    return sorted({(address, hour) for address, part in parts for hour in list_periods(*part)})


def list_tile_runs(coverage: Coverage, tile: Tile) -> list[SensorRange]:
    """Return the part of `coverage` within `tile`, in row order."""
    first_address, hour = tile
    return [
        (address, *run)
        for address in range(first_address, first_address + TILE_ADDRESSES)
        if address in coverage
        for run in clip_ranges(coverage[address], hour, hour + HOUR_SECONDS)
    ]
