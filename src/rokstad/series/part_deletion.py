"""Deletion of the parts that no commit names, from cluster version 2 on.

A part is deleted by a tombstone: a version of its chunk that has no rows and a greater `end`. So
repair, moves, backups and restores carry it as they do any chunk. A part returns by a still greater
version. Three rules keep the parts of every commit:

1. An owner first stores the candidates on a majority, and writes their tombstones a day later. Any
   owner that stages or commits a candidate renews it above its tombstone, which may be in flight.
2. It writes tombstones only while no replica has a commit that it lacks.
3. A replica renews a deleted part that one of its own commits names, instead of deleting the file.
   That covers a disk or a backup that returns with a commit which the cluster had lost.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from rokstad.protocol.records import (
    ENTRY_PAGE_PREFIX,
    ENTRY_PART_PREFIX,
    UNNAMED_PARTS_KEY,
    ChunkHeader,
    LinkSummary,
    LogChunk,
)
from rokstad.series.entry_checkpoints import read_page_chunk
from rokstad.series.entry_commits import list_part_keys
from rokstad.steps import Steps, run_all_steps
from rokstad.storage.entry_parts import decode_part
from rokstad.storage.store import Store

# The time that a load has from staging a part to its commit, at least.
GRACE_SECONDS = 86_400
# The record of this many candidates has 200 KB. The other parts wait for the next one.
_MAX_CANDIDATE_COUNT = 4096


class Candidates(msgspec.Struct, frozen=True, array_like=True):
    """The parts that no commit named at the Unix second `listed_at`, with their headers' `end`."""

    version: Literal[1] = 1
    listed_at: int = 0
    ends: dict[str, int] = {}

    @classmethod
    def from_summary(cls, summary: LinkSummary) -> "Candidates":
        record = summary.states.get(UNNAMED_PARTS_KEY)
        return msgspec.msgpack.decode(record.value, type=cls) if record else cls()

    @classmethod
    def from_headers(cls, headers: list[ChunkHeader], now: int) -> "Candidates":
        return cls(1, now, {each.key: each.end for each in headers[:_MAX_CANDIDATE_COUNT]})

    def includes_part(self, header: ChunkHeader) -> bool:
        """Return whether this version of a part may get a tombstone, or already has one."""
        return self.ends.get(header.key) == header.end

    def is_waiting(self, now: float) -> bool:
        """Return whether the grace period is running. A clock that steps back cannot extend it."""
        return bool(self.ends) and abs(now - self.listed_at) < GRACE_SECONDS


def build_tombstone(header: ChunkHeader) -> LogChunk:
    """Return the record that deletes the version `header` of a part, and all earlier ones."""
    return LogChunk(msgspec.structs.replace(header, start=header.end + 1, end=header.end + 1), b"")


def build_renewal(header: ChunkHeader, chunk: LogChunk) -> LogChunk:
    """Return a version of the part `chunk` that ranks above `header` and above its tombstone."""
    start = header.end if header.is_tombstone else header.end + 1
    end = start + chunk.header.end - chunk.header.start
    return LogChunk(msgspec.structs.replace(header, start=start, end=end), chunk.payload)


def find_unnamed_parts(
    store: Store, link: str, headers: Iterable[ChunkHeader]
) -> Steps[list[ChunkHeader]]:
    """Return the parts among `headers` that no page among them names, or raise `StorageError`."""
    headers = list(headers)
    parts = {each.key: each for each in headers if each.key.startswith(ENTRY_PART_PREFIX)}
    for page in headers:
        if parts and page.key.startswith(ENTRY_PAGE_PREFIX):
            for key in list_part_keys(read_page_chunk(store, link, page.key, page.end)):
                parts.pop(key, None)
            yield
    return list(parts.values())


class PartFileCleaner:
    """Deletes a replica's files of the parts that have a tombstone, or applies rule 3 to them."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # By link: the result of `get_chunk_periods` after which no such file was left.
        self._clean_periods: dict[str, object] = {}

    def clean_link(self, link: str) -> None:
        """Raise `StorageError` if a page or a file is damaged."""
        store, periods = self._store, self._store.log.get_chunk_periods(link)
        if periods is self._clean_periods.get(link):
            return
        keys = store.log.part_files.list_keys(link)
        headers = store.log.list_chunk_headers(link) if keys else []
        if not (tombstones := [each for each in headers if each.is_tombstone and each.key in keys]):
            self._clean_periods[link] = periods
            return
        pages = (each for each in headers if each.key.startswith(ENTRY_PAGE_PREFIX))
        unnamed = run_all_steps(find_unnamed_parts(store, link, [*tombstones, *pages]))
        store.delete_part_files(link, unnamed)
        for header in set(tombstones).difference(unnamed):
            chunk = decode_part(store.read_part(link, header.key)).build_chunk()
            store.write({link: [build_renewal(header, chunk)]})
