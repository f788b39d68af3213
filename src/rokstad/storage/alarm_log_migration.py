"""Conversion of the segment files, in which `a51c5a4` kept older alarm events, to chunks.

A file is named by its digest, and a state record of its link has the times of its entries.
"""

import hashlib
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from rokstad.protocol.records import ChunkHeader, LogChunk, StateRecord
from rokstad.storage.checksums import open_stored_file
from rokstad.storage.errors import DamagedDataError

# Within a store's directory.
_DIRECTORY = "alarm-log"
# (version, digest, least and greatest time by clock)
_Announcement = tuple[Literal[1], str, dict[str, tuple[float, float]]]


def list_segment_files(store_directory: Path) -> list[Path]:
    """Return the files of all links, intact or not."""
    return sorted(store_directory.glob(f"{_DIRECTORY}/*/*"))


def read_segment_file(path: Path) -> bytes | None:
    """Return the content of a file, or None if it is missing or damaged."""
    try:
        with open_stored_file(path) as file:
            data = file.read()
    except DamagedDataError:
        return None
    return data if _compute_digest(data) == path.name else None


def read_segment_files(
    store_directory: Path, link: str, states: Mapping[str, StateRecord]
) -> dict[Path, LogChunk]:
    """Return a chunk for each intact file that `states` announce. Every replica gets the same."""
    chunks = {}
    for path in (store_directory / _DIRECTORY / _compute_digest(link.encode())).glob("*"):
        record = states.get(f"alarms/segment/{path.name}")
        if record and (payload := read_segment_file(path)):
            _, key, times = msgspec.msgpack.decode(record.value, type=_Announcement)
            _, entries = msgspec.msgpack.decode(zlib.decompress(payload))
            # An action is a map, and an event an array.
            start = entries[0]["sequence" if isinstance(entries[0], dict) else 0]
            chunks[path] = LogChunk(ChunkHeader(key, start, start + len(entries), **times), payload)
    return chunks


def _compute_digest(data: bytes) -> str:
    return hashlib.blake2s(data, digest_size=16).hexdigest()
