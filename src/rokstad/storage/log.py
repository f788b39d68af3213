"""The log of a node's unsealed records, with an index in memory.

A transaction only appends entries, so it dirties only the last pages of the table.
Nothing derived from the entries is stored: the index and the coverage are rebuilt from the entries
that pass their checksums, and therefore cannot claim a reading that the log has lost.

An obsolete entry is released: it leaves the index at once, and its row is deleted later. A restart
before the deletion indexes it again, which is harmless because entries merge in any order.
"""

import itertools
import struct
import threading
from collections import Counter, defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import ChunkHeader, LogChunk, LostRange, Record
from rokstad.storage.batches import ADDRESS_MASK_BITS, BlockBatch, BlockTable
from rokstad.storage.checksums import append_checksum, strip_checksum
from rokstad.storage.chunk_index import ChunkIndex, ChunkRow, decode_headers
from rokstad.storage.compressed_rows import CompressedRows
from rokstad.storage.coverage import HOUR_SECONDS, MAX_SECOND, MIN_SECOND
from rokstad.storage.database import Database
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.packed_summary import Period
from rokstad.storage.part_files import PartFiles
from rokstad.storage.row_id_set import RowIdSet

_ALL_ADDRESSES = (1 << ADDRESS_MASK_BITS) - 1
# A row of the index. Its times are offsets within the hour.
_INDEX_ROW = struct.Struct("<qqhh")
_INDEX_TYPE = np.dtype([("id", "<i8"), ("address_mask", "<i8"), ("start", "<i2"), ("end", "<i2")])
# The marker and the length of a MessagePack array.
_ARRAY_32_HEADER = struct.Struct(">cI")
# The key, in place of an hour, of the index of a link's metadata entries.
_METADATA: Final = None


class BlockEntry(msgspec.Struct, array_like=True, gc=False, tag=0):
    """Blocks of a link."""

    link: str
    batch: BlockBatch


class MetadataEntry(msgspec.Struct, array_like=True, gc=False, tag=1):
    """A link's promised epoch, and records other than blocks and chunks."""

    link: str
    epoch: Epoch
    records: list[Record]
    # Further lost ranges: `Period.lost` by the start of the period.
    lost_periods: dict[int, bytes] = {}

    def list_records(self) -> list[Record]:
        """Return `records`, and the ranges of `lost_periods`."""
        tables = (
            Period(start, lost=data).decode_lost() for start, data in self.lost_periods.items()
        )
        return [*self.records, *(LostRange(*row) for each in tables for row in each.list_ranges())]


class ChunkEntry(msgspec.Struct, array_like=True, gc=False, tag=2):
    """A chunk of a link. It stays until a longer one replaces it, or it expires."""

    link: str
    chunk: LogChunk


Entry = BlockEntry | MetadataEntry | ChunkEntry

_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(tuple[int, Entry])


class RecordLog:
    """Entries in a `Database`. The caller serializes the methods that write to the disk."""

    def __init__(self, database: Database, store_directory: Path | None = None) -> None:
        """With `store_directory`, the payloads of parts are files in it."""
        self.database, self.part_files = database, PartFiles(store_directory)
        self.damaged_entry_count = 0
        self._released_ids = RowIdSet()
        # A write takes this lock, so other callers only copy or swap an index while they hold it.
        self._index_lock = threading.Lock()
        self._indexes: dict[str, dict[int | None, CompressedRows]] = defaultdict(dict)
        self._chunk_indexes: dict[str, ChunkIndex] = defaultdict(ChunkIndex)
        self._dropped_chunk_ids: list[int] = []
        self._dropped_indexes: list[CompressedRows] = []
        self._metadata_bytes: Counter[str] = Counter()
        self._row_ids = itertools.count(1)

    def replay_entries(self) -> Iterator[Entry]:
        """Index and yield every intact entry. Call this once, before any other method."""
        # By link: the encoded `ChunkRow`s, which are indexed in one call.
        row_id, chunk_rows = 0, defaultdict[str, bytearray](bytearray)
        chunk_counts = Counter[str]()
        for row_id, value in self.database.scan_rows():
            decoded = decode_entry(value)
            if decoded is None or decoded[0] != row_id:
                self.damaged_entry_count += 1
                self._released_ids.add_ids([row_id])
                continue
            if isinstance(entry := decoded[1], ChunkEntry):
                if self.part_files.is_missing(entry.link, entry.chunk.header):
                    self._released_ids.add_ids([row_id])
                    continue
                _encoder.encode_into((row_id, entry.chunk.header), chunk_rows[entry.link], -1)
                chunk_counts[entry.link] += 1
            else:
                self._index_entry(row_id, entry, len(value))
            yield entry
        for link, count in chunk_counts.items():
            data = _ARRAY_32_HEADER.pack(b"\xdd", count) + chunk_rows.pop(link)
            self._index_chunks(link, msgspec.msgpack.decode(data, type=list[ChunkRow]))
        self._row_ids = itertools.count(row_id + 1)

    def append_entries(self, entries: Sequence[Entry]) -> None:
        """Write and sync `entries` in one transaction."""
        entries = [
            ChunkEntry(each.link, self.part_files.save_payload(each.link, each.chunk))
            if type(each) is ChunkEntry
            else each
            for each in entries
        ]
        # A failed transaction may still have committed, so its ids are not reused.
        rows = [
            (row_id, append_checksum(_encoder.encode((row_id, entry))))
            for entry, row_id in zip(entries, self._row_ids, strict=False)
        ]
        self.database.change_rows(rows, [])
        chunk_rows: dict[str, list[ChunkRow]] = defaultdict(list)
        with self._index_lock:
            for entry, (row_id, value) in zip(entries, rows, strict=True):
                if isinstance(entry, ChunkEntry):
                    chunk_rows[entry.link].append((row_id, entry.chunk.header))
                else:
                    self._index_entry(row_id, entry, len(value))
            for link, link_rows in chunk_rows.items():
                self._index_chunks(link, link_rows)

    def get_last_metadata_id(self, link: str) -> int | None:
        """Return the id of the link's newest metadata entry."""
        with self._index_lock:
            index = self._get_index(link, _METADATA)
            return _get_last_id(index) if index else None

    def get_metadata_bytes(self, link: str) -> int:
        """Return the size of the link's metadata entries since the last `release_metadata`."""
        return self._metadata_bytes[link]

    def list_hours(self, link: str) -> dict[int, int]:
        """Return the id of the newest entry of each hour that has blocks, oldest hour first."""
        with self._index_lock:
            indexes = self._indexes.get(link, {})
            hours = sorted(hour for hour in indexes if hour is not _METADATA)
            return {hour: _get_last_id(indexes[hour]) for hour in hours}

    def read_blocks(
        self,
        link: str,
        hour: int,
        start: int = MIN_SECOND,
        end: int = MAX_SECOND,
        address_mask: int = _ALL_ADDRESSES,
    ) -> BlockTable:
        """Return a superset of the hour's blocks that match `[start, end)` and `address_mask`.

        Raises `DamagedDataError` after it has removed unreadable entries from the index.
        """
        with self._index_lock:
            index = self._get_index(link, hour)
            snapshot = index and index.copy()
        rows = _parse_index(snapshot)
        rows = rows[(rows["start"] < end - hour) & (rows["end"] > start - hour)]
        row_ids: list[int] = rows["id"][rows["address_mask"] & address_mask != 0].tolist()
        unread_ids = set(row_ids)
        batches = []
        for row_id, entry in filter(None, map(decode_entry, self.database.read_values(row_ids))):
            if row_id in unread_ids and isinstance(entry, BlockEntry):
                unread_ids.remove(row_id)
                batches.append(entry.batch)
        # An unread entry that is no longer indexed was sealed or dropped during this call.
        if unread_ids and (count := self._release_rows(link, hour, unread_ids)):
            self.damaged_entry_count += count
            raise DamagedDataError(f"{count} log entries are damaged for {link=}, {hour=}")
        return BlockTable.from_batches(batches)

    def list_chunk_headers(self, link: str, end: int = MAX_SECOND) -> list[ChunkHeader]:
        """Return the headers of the link's chunks in the periods that start before second `end`."""
        periods = sorted(self.get_chunk_periods(link).items())
        return [each for start, data in periods if start < end for each in decode_headers(data)]

    def get_chunk_periods(self, link: str) -> Mapping[int, bytes]:
        """Return `ChunkIndex.periods`. It is the same object for as long as it is unchanged."""
        return self._get_chunk_index(link).periods

    def find_chunk_row(self, link: str, key: str) -> ChunkRow | None:
        with self._index_lock:
            return self._get_chunk_index(link).find_row(key)

    def read_chunk(self, link: str, key: str) -> LogChunk | None:
        """Return a chunk, or None. Raises `DamagedDataError` after unindexing a damaged one."""
        while row := self.find_chunk_row(link, key):
            for value in self.database.read_values([row[0]]):
                match decode_entry(value):
                    case (_, ChunkEntry(chunk=chunk)) if chunk.header == row[1]:
                        with suppress(DamagedDataError):
                            return self.part_files.load_payload(link, chunk)
            # If the row is no longer indexed, a longer chunk has replaced it during this call.
            if self.release_chunks(link, [row[1]]):
                self.damaged_entry_count += 1
                raise DamagedDataError(f"a chunk is damaged: {link=}, {key=}")
        return None

    def release_chunks(self, link: str, headers: Sequence[ChunkHeader]) -> int:
        """Unindex the chunks that still have `headers`, queue their deletion, and count them."""
        with self._index_lock:
            row_ids = self._get_chunk_index(link).remove_headers(headers)
            self._dropped_chunk_ids += row_ids
        return len(row_ids)

    def release_hour(self, link: str, hour: int, last_row_id: int) -> None:
        """Unindex the hour's entries up to `last_row_id`, and queue their deletion."""
        self._release_rows(link, hour, range(last_row_id + 1))

    def release_metadata(self, link: str, last_row_id: int) -> None:
        """Unindex the link's metadata entries up to `last_row_id`, and queue their deletion."""
        self._release_rows(link, _METADATA, range(last_row_id + 1))
        with self._index_lock:
            del self._metadata_bytes[link]

    def release_link(self, link: str) -> None:
        """Unindex every entry of `link` without examining any, and queue their deletion."""
        with self._index_lock:
            self._dropped_indexes += self._indexes.pop(link, {}).values()
            self._dropped_chunk_ids += self._chunk_indexes.pop(link, ChunkIndex()).list_row_ids()
            del self._metadata_bytes[link]

    def collect_released_ids(self) -> RowIdSet:
        """Return the ids of the rows to delete. The caller removes those that it has deleted."""
        with self._index_lock:
            indexes, self._dropped_indexes = self._dropped_indexes, []
            chunk_ids, self._dropped_chunk_ids = self._dropped_chunk_ids, []
        self._released_ids.add_ids(chunk_ids)
        for index in indexes:
            self._released_ids.add_ids(_parse_index(index)["id"].tolist())
        return self._released_ids

    def _get_index(self, link: str, hour: int | None) -> CompressedRows | None:
        return self._indexes.get(link, {}).get(hour)

    def _index_entry(self, row_id: int, entry: BlockEntry | MetadataEntry, byte_count: int) -> None:
        hour: int | None
        if isinstance(entry, BlockEntry):
            batch, hour = entry.batch, entry.batch.hour
            start = batch.start - hour if batch.start > hour else 0
            end = batch.end - hour if batch.end - hour < HOUR_SECONDS else HOUR_SECONDS
            row = _INDEX_ROW.pack(row_id, batch.address_mask, start, end)
        else:
            self._metadata_bytes[entry.link] += byte_count
            hour, row = _METADATA, _INDEX_ROW.pack(row_id, 0, 0, 0)
        indexes = self._indexes[entry.link]
        if hour not in indexes:
            indexes[hour] = CompressedRows(_INDEX_ROW.size)
        indexes[hour].append_rows(row)

    def _index_chunks(self, link: str, rows: list[ChunkRow]) -> None:
        self._dropped_chunk_ids += self._chunk_indexes[link].add_rows(rows)

    def _get_chunk_index(self, link: str) -> ChunkIndex:
        return self._chunk_indexes.get(link) or ChunkIndex()

    def _release_rows(self, link: str, hour: int | None, row_ids: Container[int]) -> int:
        """Release the indexed entries among `row_ids`, and return their number."""
        while True:
            with self._index_lock:
                if (index := self._get_index(link, hour)) is None:
                    return 0
                snapshot = index.copy()
            rows = _parse_index(snapshot)
            is_released = np.array([row_id in row_ids for row_id in rows["id"].tolist()], bool)
            remaining = CompressedRows(_INDEX_ROW.size)
            remaining.append_rows(rows[~is_released].tobytes())
            with self._index_lock:
                if self._get_index(link, hour) is not index:
                    continue  # A concurrent release has replaced the index.
                remaining.append_rows(index.decompress_rows(snapshot.byte_count))
                if remaining.byte_count:
                    self._indexes[link][hour] = remaining
                else:
                    del self._indexes[link][hour]
            self._released_ids.add_ids(rows["id"][is_released].tolist())
            return int(is_released.sum())


def _get_last_id(index: CompressedRows) -> int:
    row_id: int = _INDEX_ROW.unpack(index.get_last_row())[0]
    return row_id


def _parse_index(index: CompressedRows | None) -> NDArray[np.void]:
    return np.frombuffer(index.decompress_rows() if index else b"", _INDEX_TYPE)


def decode_entry(value: bytes) -> tuple[int, Entry] | None:
    """Return the id and the entry in a row's value, or None if that is damaged."""
    try:
        return _decoder.decode(strip_checksum(value))
    except (DamagedDataError, msgspec.DecodeError):
        return None
