"""Checkpoints: the short runs of many commits, merged into long blocks of one sensor each.

Each replica derives its own from its pages and parts, so none needs agreement or repair. A block
has every version of its entries with their commits, so it serves any revision and any withdrawal.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import asdict, replace

from rokstad.arrays import FloatArray, IntArray
from rokstad.protocol.records import ENTRY_PAGE_PREFIX, ChunkHeader, LogChunk
from rokstad.series.entry_commits import Commit, decode_page
from rokstad.storage.chunk_index import decode_headers
from rokstad.storage.columns import decode_columns, encode_columns
from rokstad.storage.entry_parts import (
    BLOCK_ROWS,
    Entries,
    Part,
    RowBlock,
    decode_part,
    encode_block,
)
from rokstad.storage.errors import DamagedDataError, StorageError
from rokstad.storage.store import Store

# A replica merges once its checkpoint lacks this many commits.
MERGE_COMMIT_COUNT = 32
# A part whose runs have at least this many rows on average is read as it is.
_LONG_RUN_ROWS = 1024
# The number of rows that are sorted at once, and after which a merge saves its checkpoint.
_BATCH_ROWS = 1 << 20
_CHECKPOINT_NAME = "checkpoint"

_codec = pa.Codec("zstd")

# Seconds, values, and the index of each row's commit in `Checkpoint.commits`.
MergedRows = tuple[IntArray, FloatArray, IntArray]


class MergedCommit(Commit, frozen=True):
    """A commit without the parts that blocks have. The page `page_key` has the whole commit."""

    page_key: str = ""


class MergedBlock(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Rows of one sensor in `[start, end)`. A full block is the file `name`, another is `data`."""

    start: int
    end: int
    row_count: int
    name: str = ""
    data: bytes = b""


class Checkpoint(msgspec.Struct, array_like=True):
    """The first `commit_counts` commits of each page, and their blocks by sensor id."""

    version: Literal[1] = 1
    commit_counts: dict[str, int] = {}
    commits: list[MergedCommit] = []
    blocks: dict[str, list[MergedBlock]] = {}

    def is_within(self, commit_counts: Mapping[str, int]) -> bool:
        """Return whether pages with `commit_counts` have all of its commits."""
        return all(count <= commit_counts.get(key, 0) for key, count in self.commit_counts.items())


_decode_block = msgspec.msgpack.Decoder(tuple[RowBlock, int, bytes]).decode


def count_page_commits(pages: Iterable[ChunkHeader]) -> dict[str, int]:
    """Return the numbers of commits by key, oldest page first."""
    return {each.key: each.end for each in sorted(pages, key=lambda each: each.recorded)}


def read_page(store: Store, link: str, key: str, commit_count: int) -> list[Commit]:
    """Return at least `commit_count` commits of a page, or raise `StorageError`."""
    return decode_page(read_page_chunk(store, link, key, commit_count))


def read_page_chunk(store: Store, link: str, key: str, commit_count: int) -> LogChunk:
    """Like `read_page`, without decoding it."""
    chunks = store.read_chunks(link, [key])
    if not chunks or chunks[0].header.end < commit_count:
        raise StorageError(f"a replica of link {link!r} is repairing its copy of the entries")
    return chunks[0]


def read_block(store: Store, link: str, block: MergedBlock) -> MergedRows:
    """Return the rows by second, or raise `DamagedDataError`."""
    data = block.data or store.log.part_files.derived.read_file(link, block.name)
    rows, byte_count, commit_data = _decode_block(data)
    return *rows.decode_entries(), decode_columns(_codec.decompress(commit_data, byte_count))[0]


def delete_checkpoint(store: Store, link: str) -> None:
    """Delete the link's checkpoint and its blocks, so that the next merge rebuilds them."""
    with (files := store.log.part_files.derived).get_lock(link):
        files.delete_files(link)


def update_checkpoint(store: Store, link: str, commit_counts: Mapping[str, int]) -> Checkpoint:
    """Return a checkpoint within `commit_counts`. It lacks few commits, unless the disk fails."""
    with store.log.part_files.derived.get_lock(link):
        checkpoint = _read_checkpoint(store, link)
        try:
            while _merge_batch(store, link, checkpoint, commit_counts):
                pass
        except StorageError:
            checkpoint = _read_checkpoint(store, link)
    return checkpoint if checkpoint.is_within(commit_counts) else Checkpoint()


class CheckpointUpdater:
    """Keeps the checkpoints of a replica current, so that a new owner finds one."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # By link: the number of commits in its checkpoint.
        self._merged_counts: dict[str, int] = {}

    def merge_batch(self, link: str) -> bool:
        """Merge a bounded number of rows, and return whether there were any."""
        periods, files = self._store.log.get_chunk_periods(link), self._store.log.part_files.derived
        prefix = ENTRY_PAGE_PREFIX.encode()
        headers = (h for data in periods.values() if prefix in data for h in decode_headers(data))
        counts = count_page_commits(h for h in headers if h.key.startswith(ENTRY_PAGE_PREFIX))
        if 0 <= sum(counts.values()) - self._merged_counts.get(link, 0) <= MERGE_COMMIT_COUNT:
            return False
        with files.get_lock(link):
            if not (checkpoint := _read_checkpoint(self._store, link)).is_within(counts):
                checkpoint = Checkpoint()
                files.delete_files(link)
            # The last commit may not be on a majority yet, and an owner could not use it.
            for key in list(counts)[-1:]:
                counts[key] -= 1
            has_merged = _merge_batch(self._store, link, checkpoint, counts)
        self._merged_counts[link] = len(checkpoint.commits)
        return has_merged


def _read_checkpoint(store: Store, link: str) -> Checkpoint:
    files = store.log.part_files.derived
    with suppress(DamagedDataError, msgspec.DecodeError):
        return msgspec.msgpack.decode(files.read_file(link, _CHECKPOINT_NAME), type=Checkpoint)
    files.delete_files(link)
    return Checkpoint()


def _merge_batch(
    store: Store, link: str, checkpoint: Checkpoint, commit_counts: Mapping[str, int]
) -> bool:
    """Extend and save `checkpoint`, unless it lacks few commits. An error leaves it invalid."""
    merged_counts, batch = checkpoint.commit_counts, _Batch(store, link, checkpoint.blocks)
    added_counts = {key: count - merged_counts.get(key, 0) for key, count in commit_counts.items()}
    added_counts = {key: count for key, count in added_counts.items() if count > 0}
    if sum(added_counts.values()) < MERGE_COMMIT_COUNT:
        return False
    for page_key in added_counts:
        first, end = merged_counts.get(page_key, 0), commit_counts[page_key]
        for commit in read_page(store, link, page_key, end)[first:end]:
            long_parts = {}
            for key, runs in commit.parts.items():
                if sum(run.row_count for run in runs) >= _LONG_RUN_ROWS * len(runs):
                    long_parts[key] = runs
                else:
                    part = decode_part(store.read_part(link, key))
                    batch.add_part(part, len(checkpoint.commits))
            if commit.inline:
                batch.add_part(commit.inline, len(checkpoint.commits))
            fields = asdict(replace(commit, parts=long_parts, inline=None))
            checkpoint.commits.append(MergedCommit(**fields, page_key=page_key))
        merged_counts[page_key] = end
        if batch.has_written:
            break
    batch.write_blocks()
    content = msgspec.msgpack.encode(checkpoint)
    store.log.part_files.derived.write_file(link, _CHECKPOINT_NAME, content)
    store.log.part_files.derived.merged_counts[link] = len(checkpoint.commits)
    return True


class _Batch:
    """Sorts rows by sensor, and appends them to `blocks`. Only a sensor's last one is rewritten."""

    def __init__(self, store: Store, link: str, blocks: dict[str, list[MergedBlock]]) -> None:
        self._store, self._link, self._blocks = store, link, blocks
        self._sensor_numbers: dict[str, int] = defaultdict(lambda: len(self._sensor_numbers))
        self._parts: list[tuple[IntArray, IntArray, FloatArray, IntArray]] = []
        self._row_count, self.has_written = 0, False

    def add_part(self, part: Part, commit_index: int) -> None:
        seconds, values = part.decode_entries()
        numbers = np.array([self._sensor_numbers[run.sensor_id] for run in part.runs])
        if numbers.size < seconds.size:
            numbers = numbers.repeat([run.row_count for run in part.runs])
        self._parts.append((numbers, seconds, values, np.full(seconds.size, commit_index)))
        self._row_count += seconds.size
        if self._row_count >= _BATCH_ROWS:
            self.write_blocks()

    def write_blocks(self) -> None:
        if not self._parts:
            return
        numbers, seconds, values, indices = map(np.concatenate, zip(*self._parts, strict=True))
        groups = np.split(np.argsort(numbers, kind="stable"), np.bincount(numbers).cumsum())
        for sensor_id, rows in zip(self._sensor_numbers, groups, strict=False):
            self._append_rows(sensor_id, (seconds[rows], values[rows], indices[rows]))
        self._sensor_numbers.clear()
        self._parts, self._row_count, self.has_written = [], 0, True

    def _append_rows(self, sensor_id: str, added: MergedRows) -> None:
        blocks, parts = self._blocks.setdefault(sensor_id, []), [added]
        if blocks and blocks[-1].data:
            parts.insert(0, read_block(self._store, self._link, blocks.pop()))
        seconds, values, indices = map(np.concatenate, zip(*parts, strict=True))
        order = np.argsort(seconds, kind="stable")
        for rows in np.split(order, range(BLOCK_ROWS, order.size, BLOCK_ROWS)):
            commit_data = encode_columns([indices[rows]])
            block = encode_block(Entries(seconds[rows], values[rows]))
            compressed = _codec.compress(commit_data, asbytes=True)
            data, name = msgspec.msgpack.encode((block, len(commit_data), compressed)), ""
            if rows.size == BLOCK_ROWS:
                name = hashlib.sha256(data).hexdigest()[:32]
                self._store.log.part_files.derived.write_file(self._link, name, data)
            bounds = int(seconds[rows[0]]), int(seconds[rows[-1]]) + 1
            blocks.append(MergedBlock(*bounds, rows.size, name, b"" if name else data))
