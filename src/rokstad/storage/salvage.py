"""Reads the intact data of a damaged log, and of a segment without a usable index.

The log is read without SQLite, whose Python module has no recovery interface.
An entry has its own checksum, so any byte sequence that resembles a row can be tried.
"""

import functools
import re
import struct
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.arrays import IntArray
from rokstad.storage.checksums import open_stored_file
from rokstad.storage.coverage import SensorRange, expand_runs, unpack_coverage
from rokstad.storage.database import DATABASE_NAME
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.files import is_directory_locked
from rokstad.storage.identities import Identities, create_sensors
from rokstad.storage.log import Entry, decode_entry
from rokstad.storage.segment import MILLISECONDS, Segment, Tile, list_tiles
from rokstad.storage.segment_writer import SegmentPlan, write_segment

# The write-ahead log of the database.
WAL_NAME = f"{DATABASE_NAME}-wal"
# SQLite's default, which the log does not change. The file's header may be the damaged part.
_PAGE_BYTES = 4096
# The longest row that a leaf page holds without overflow pages.
_MAX_LOCAL_BYTES = _PAGE_BYTES - 35
# The shortest part of a longer row that stays in the leaf page.
_MIN_LOCAL_BYTES = (_PAGE_BYTES - 12) * 32 // 255 - 23
# The size of the number of the next overflow page.
_POINTER_BYTES = 4
# A row's header: its length, NULL for the id, and the type of the blob. A MessagePack pair follows.
_ROW_PATTERN = re.compile(rb"(?=[\x03-\x07]\x00([\x80-\xff]{0,4}[\x00-\x7f])\x92)")
# The magic number, the salt, and the checksum of the preceding bytes.
_WAL_HEADER = struct.Struct(">I12x8s8s")
# The page number, a nonzero value in a commit, the salt, the cumulative checksum, and the page.
_WAL_FRAME = struct.Struct(f">II8s8s{_PAGE_BYTES}s")


def salvage_entries(store_directory: Path) -> list[Entry]:
    """Return every intact entry in the log's files. That can include obsolete ones."""
    data = _read_file(store_directory / DATABASE_NAME)
    offsets = range(0, len(data), _PAGE_BYTES)
    pages = {1 + offset // _PAGE_BYTES: data[offset : offset + _PAGE_BYTES] for offset in offsets}
    versions = [pages]
    wal = _read_file(store_directory / WAL_NAME)
    if frames := _list_frames(wal):
        # Frames with another salt are older than the main file. Either copy can be damaged.
        salts = _WAL_HEADER.unpack_from(wal)[1], frames[0][2]
        versions.append(
            pages | {number: page for number, _, salt, _, page in frames if salt in salts}
        )
    values = dict.fromkeys(value for version in versions for value in _iterate_values(version))
    return [decoded[1] for value in values if (decoded := decode_entry(value))]


def rebuild_segment(
    readings_path: Path, segment: Segment, identities: Identities, output_directory: Path
) -> Segment:
    """Write a new segment from the readings file and the manifest's entry of another."""
    coverage = unpack_coverage(segment.coverage)
    row_groups = {tile: index for index, tile in enumerate(list_tiles(coverage))}
    if segment.address_limit > len(identities):
        raise DamagedDataError(f"{readings_path}: address {len(identities)} has no identity")

    def read_tile(tile: Tile, runs: Sequence[SensorRange]) -> IntArray:
        try:
            table = open_file().read_row_group(row_groups[tile], ["timestamp", "symbol"])
            timestamps = table["timestamp"].cast(pa.int64()).to_numpy()
            symbols = np.ascontiguousarray(table["symbol"], np.int64)
        except (OSError, KeyError, ValueError, pa.ArrowException) as error:
            raise DamagedDataError(f"{readings_path}: {error}") from error
        _, starts, ends = np.array(runs).T
        expected = expand_runs(starts * MILLISECONDS, ends - starts, MILLISECONDS)
        if not np.array_equal(timestamps, expected):
            raise DamagedDataError(f"{readings_path}: {tile=} has other seconds than the manifest")
        return symbols

    open_file = functools.cache(
        lambda: pq.ParquetFile(readings_path, page_checksum_verification=True)
    )
    sensors = create_sensors(segment.link, identities)
    plan = SegmentPlan(segment.link, sensors, (segment.start, segment.end), coverage)
    return write_segment(output_directory, plan, read_tile, segment.written_at)


def has_damaged_wal(store_directory: Path) -> bool:
    """Return whether SQLite would ignore a commit in the WAL, which it does without an error."""
    wal = _read_file(store_directory / WAL_NAME)
    if not (frames := _list_frames(wal)):
        return False
    magic, wal_salt, checksum = _WAL_HEADER.unpack_from(wal)
    byte_order = ">" if magic & 1 else "<"
    is_valid = checksum == _extend_checksum(bytes(8), wal[: _WAL_HEADER.size - 8], byte_order)
    is_damaged = not is_valid
    for number, commit, salt, stored_checksum, page in frames:
        expected = _extend_checksum(checksum, struct.pack(">II", number, commit) + page, byte_order)
        # The frames of an earlier use of the file have another salt, and continue no valid frame.
        is_current = salt == wal_salt or (is_valid and stored_checksum == expected)
        is_valid &= salt == wal_salt and stored_checksum == expected
        is_damaged |= bool(commit) and is_current and not is_valid
        checksum = stored_checksum
    # A running node may be writing a frame. Its readers ignore no commit, since they use its index.
    return is_damaged and not is_directory_locked(store_directory)


def _read_file(path: Path) -> bytes:
    try:
        with open_stored_file(path) as file:
            return file.read()
    except DamagedDataError:
        return b""


def _list_frames(wal: bytes) -> list[tuple[int, int, bytes, bytes, bytes]]:
    offsets = range(_WAL_HEADER.size, len(wal) - _WAL_FRAME.size + 1, _WAL_FRAME.size)
    return [_WAL_FRAME.unpack_from(wal, offset) for offset in offsets]


def _extend_checksum(checksum: bytes, data: bytes, byte_order: str) -> bytes:
    first, second = struct.unpack(">II", checksum)
    for even_word, odd_word in struct.iter_unpack(f"{byte_order}II", data):
        first = (first + even_word + second) & 0xFFFFFFFF
        second = (second + odd_word + first) & 0xFFFFFFFF
    return struct.pack(">II", first, second)


def _iterate_values(pages: Mapping[int, bytes]) -> Iterator[bytes]:
    for page in pages.values():
        for match in _ROW_PATTERN.finditer(page):
            serial_type = 0
            for byte in match[1]:
                serial_type = serial_type << 7 | byte & 0x7F
            header_size = page[match.start()]
            row_size = header_size + (serial_type - 12) // 2
            if header_size < row_size <= len(pages) * _PAGE_BYTES:
                yield _read_row(pages, page[match.start() :], row_size)[header_size:]


def _read_row(pages: Mapping[int, bytes], cell: bytes, size: int) -> bytes:
    if size <= _MAX_LOCAL_BYTES:
        return cell[:size]
    overflow_size = _PAGE_BYTES - _POINTER_BYTES
    local_size = _MIN_LOCAL_BYTES + (size - _MIN_LOCAL_BYTES) % overflow_size
    if local_size > _MAX_LOCAL_BYTES:
        local_size = _MIN_LOCAL_BYTES
    parts, page = [cell[:local_size]], cell[local_size:]
    for _ in range(local_size, size, overflow_size):
        page = pages.get(int.from_bytes(page[:_POINTER_BYTES]), b"")
        parts.append(page[_POINTER_BYTES:])
    return b"".join(parts)[:size]
