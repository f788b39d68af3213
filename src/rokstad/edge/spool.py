"""An edge collector's disk: the chunks that the cluster lacks, and each link's state, in SQLite."""

import enum
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
import structlog

from rokstad.errors import RokstadError
from rokstad.ownership.edge_messages import compress_value, decompress_value
from rokstad.ownership.spool_chunks import Chunk
from rokstad.storage.coverage import MAX_SECOND

FORMAT_VERSION = 1

_SCHEMA = f"""
PRAGMA auto_vacuum = FULL;
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
CREATE TABLE IF NOT EXISTS chunks (
    id INTEGER PRIMARY KEY AUTOINCREMENT, link TEXT, priority INTEGER, second INTEGER,
    start INTEGER, reading_count INTEGER, data BLOB
);
CREATE TABLE IF NOT EXISTS states (key TEXT PRIMARY KEY, data BLOB);
PRAGMA user_version = {FORMAT_VERSION};
"""
_CHECKSUM_BYTES = 4
_CHUNK_DECODER = msgspec.msgpack.Decoder(Chunk)

_Value = TypeVar("_Value")
_logger = structlog.get_logger()


class Priority(enum.IntEnum):
    """The order of the upload."""

    # Limit crossings, and the starts of series.
    CRITICAL = 0
    # The records of about a second each.
    LIVE = 1
    # Older live chunks, merged so that they compress well.
    BACKLOG = 2
    # What an owner had no place for. It is offered again after a change of the register.
    UNPLACED = 3


class ChunkInfo(NamedTuple):
    """A chunk that was written at link time `second`, and whose blocks begin at `start`."""

    chunk_id: int
    link: str
    priority: Priority
    second: int
    start: int
    reading_count: int
    byte_count: int


class LinkIndex:
    """The chunks of one link, by priority and id, oldest first.

    `byte_count` and `reading_count` exclude the unplaced ones.
    """

    def __init__(self) -> None:
        self.chunks: list[dict[int, ChunkInfo]] = [{} for _ in Priority]
        self.byte_count = self.reading_count = self.unplaced_count = 0

    def list_oldest_chunks(self) -> list[ChunkInfo]:
        """Return the oldest chunk of each priority but `UNPLACED`."""
        return [next(iter(each.values())) for each in self.chunks[: Priority.UNPLACED] if each]


class Spool:
    """The file at `path`, or a spool in memory. A change is durable after `commit_changes`."""

    def __init__(self, path: Path | None) -> None:
        self.indices: dict[str, LinkIndex] = defaultdict(LinkIndex)
        self.byte_count = 0
        self._connection = sqlite3.connect(path or ":memory:", timeout=0)
        try:
            (version,) = self._connection.execute("PRAGMA user_version").fetchone()
            if version > FORMAT_VERSION:
                raise sqlite3.DatabaseError(f"its format {version} is of a later release")
            self._connection.executescript(_SCHEMA)
            self._load_indices()
        except sqlite3.DatabaseError as error:
            self.close()
            raise RokstadError(f"{path}: cannot open the spool: {error}") from error

    def close(self) -> None:
        self._connection.close()

    def commit_changes(self) -> None:
        self._connection.commit()

    def discard_changes(self) -> None:
        """Return to the last commit, as a power loss does."""
        self._connection.rollback()
        self._load_indices()

    def add_chunk(self, link: str, priority: Priority, second: int, chunk: Chunk) -> None:
        blocks, data = chunk.list_blocks(), _encode_value(chunk)
        start = min((block.start for block in blocks), default=MAX_SECOND)
        fields = link, priority, second, start, sum(block.end - block.start for block in blocks)
        cursor = self._connection.execute(
            "INSERT INTO chunks VALUES (NULL, ?, ?, ?, ?, ?, ?)", (*fields, data)
        )
        self._add_info(ChunkInfo(cursor.lastrowid or 0, *fields, len(data)))

    def read_chunk(self, info: ChunkInfo) -> Chunk:
        """Return a chunk. A damaged one is empty, so the owner requests it from the sensors."""
        query = "SELECT data FROM chunks WHERE id = ?"
        (data,) = self._connection.execute(query, (info.chunk_id,)).fetchone()
        if (chunk := _decode_value(data, _CHUNK_DECODER)) is None:
            _logger.error("spool_chunk_damaged", link=info.link, reading_count=info.reading_count)
        return chunk or Chunk([])

    def delete_chunks(self, infos: Iterable[ChunkInfo]) -> None:
        for info in infos:
            self._connection.execute("DELETE FROM chunks WHERE id = ?", (info.chunk_id,))
            del self.indices[info.link].chunks[info.priority][info.chunk_id]
            self._count_chunk(info, -1)

    def write_state(self, key: str, value: object) -> None:
        self._connection.execute("REPLACE INTO states VALUES (?, ?)", (key, _encode_value(value)))

    def read_state(self, key: str, value_type: type[_Value]) -> _Value | None:
        """Return the value of `key`, or None if it is absent or damaged."""
        row = self._connection.execute("SELECT data FROM states WHERE key = ?", (key,)).fetchone()
        return _decode_value(row[0], msgspec.msgpack.Decoder(value_type)) if row else None

    def _load_indices(self) -> None:
        self.indices.clear()
        self.byte_count = 0
        for chunk_id, link, priority, *fields in self._connection.execute(
            "SELECT id, link, priority, second, start, reading_count, length(data) FROM chunks"
            " ORDER BY id"
        ):
            self._add_info(ChunkInfo(chunk_id, link, Priority(priority), *fields))

    def _add_info(self, info: ChunkInfo) -> None:
        self.indices[info.link].chunks[info.priority][info.chunk_id] = info
        self._count_chunk(info, 1)

    def _count_chunk(self, info: ChunkInfo, sign: int) -> None:
        index = self.indices[info.link]
        if info.priority is Priority.UNPLACED:
            index.unplaced_count += sign * info.reading_count
        else:
            index.byte_count += sign * info.byte_count
            index.reading_count += sign * info.reading_count
        self.byte_count += sign * info.byte_count


def _encode_value(value: object) -> bytes:
    data = compress_value(value)
    return zlib.crc32(data).to_bytes(_CHECKSUM_BYTES) + data


def _decode_value(data: bytes, decoder: "msgspec.msgpack.Decoder[_Value]") -> _Value | None:
    checksum, body = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
    return decompress_value(body, decoder) if zlib.crc32(body) == int.from_bytes(checksum) else None
