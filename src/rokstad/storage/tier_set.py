"""The format of a tier set: one link's statistics of one period, per 5 minutes, hour and day.

It is derived from segments, and can be deleted at any time. Each tier is a Parquet file with a row
for every stream and bucket, in that order. So a sensor's months are adjacent, and the position of
a row follows from its stream and time. `NAME.layout` has the sources, offsets and checksums.
"""

from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.arrays import BoolArray, IntArray
from rokstad.storage.checksums import (
    FileChecksums,
    compute_file_checksums,
    decode_document,
    open_stored_file,
    read_document,
    read_verified_ranges,
    split_extents,
    verify_extents,
    write_document,
)
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, expand_runs
from rokstad.storage.errors import DamagedDataError, StorageError
from rokstad.storage.pages import UNCOMPRESSED, decode_pages
from rokstad.storage.reduction import STORED_COLUMN_COUNT, StoredRows
from rokstad.storage.rollups import ROLLUP_SECONDS
from rokstad.storage.segment import MILLISECONDS, OFFSET_TYPE
from rokstad.storage.statistics import RULE_LENGTH

# The bucket length of each tier, coarsest first.
TIER_SECONDS = (DAY_SECONDS, HOUR_SECONDS, ROLLUP_SECONDS)
# The rows of a row group, which is the unit of a read. Each of its columns is one page.
GROUP_ROWS = 1440
# The length of a closed period. A longer one means fewer files, and more work after a backfill.
MAX_PERIOD_SECONDS = 120 * DAY_SECONDS
LAYOUT_SUFFIX = ".layout"
_VERSION = 1
_KEY_FIELDS = [("stream_id", pa.int64()), ("timestamp", pa.timestamp("ms", "UTC"))]
_STORED_NAMES = ("valid_count", "invalid_count", "min_symbol", "max_symbol", "sum", "gap_digest")
_SCHEMA = pa.schema(
    pa.field(*item, nullable=False)
    for item in (*_KEY_FIELDS, *((name, pa.int64()) for name in _STORED_NAMES))
)


class TierSet(msgspec.Struct, frozen=True):
    """What a node keeps in memory about a tier set of the whole days `[start, end)`.

    Its rows have the seconds of the segments named in `sources`, which end at `source_end`.
    `rule_checksum` identifies its validity rules. `written_at` only schedules maintenance.
    """

    name: str
    start: int
    end: int
    sources: frozenset[str]
    source_end: int
    rule_checksum: int
    written_at: float


class _TierLayout(msgspec.Struct, frozen=True):
    """`group_bounds` has the offsets at which each row group's stored columns start and end."""

    group_bounds: bytes
    checksums: FileChecksums


class _Layout(msgspec.Struct, frozen=True):
    """`stream_ids` is sorted, and `rules` has the validity rule of each. Arrays are int64."""

    tier_set: TierSet
    stream_ids: bytes
    rules: bytes
    tiers: dict[int, _TierLayout]


class StreamMatch(NamedTuple):
    """For each sensor of a query, its index in a tier set or -1, and whether the rules agree."""

    indices: IntArray
    has_same_rule: BoolArray


def list_tier_paths(directory: Path, name: str) -> list[Path]:
    """Return the files of a tier set, with the layout last."""
    paths = [_get_tier_path(directory, name, seconds) for seconds in TIER_SECONDS]
    return [*paths, directory / f"{name}{LAYOUT_SUFFIX}"]


def write_tier_copy(directory: Path, tier_set: TierSet, files: Sequence[bytes]) -> None:
    """Write `tier_set` from the `files` of one with the same rows, or raise `DamagedDataError`."""
    layout = decode_document(files[-1], "a copied layout", _VERSION, _Layout)
    *paths, layout_path = list_tier_paths(directory, tier_set.name)
    for seconds, path, data in zip(TIER_SECONDS, paths, files, strict=False):
        checksums = layout.tiers[seconds].checksums
        if len(data) != checksums.size or not verify_extents(checksums, split_extents(data)):
            raise DamagedDataError(f"checksum mismatch in a copy of {layout.tier_set.name}")
        path.write_bytes(data)
    write_document(layout_path, _VERSION, msgspec.structs.replace(layout, tier_set=tier_set))


class TierSetReader:
    """A parsed layout. It is thread-safe, and raises `DamagedDataError` for damaged bytes."""

    def __init__(self, directory: Path, name: str) -> None:
        self._layout = read_document(directory / f"{name}{LAYOUT_SUFFIX}", _VERSION, _Layout)
        self._paths = dict(zip(TIER_SECONDS, list_tier_paths(directory, name), strict=False))
        self.tier_set = self._layout.tier_set
        self._stream_ids = np.frombuffer(self._layout.stream_ids, OFFSET_TYPE)
        self._rules = np.frombuffer(self._layout.rules, OFFSET_TYPE).reshape(-1, RULE_LENGTH)

    def match_streams(self, stream_ids: IntArray, rules: IntArray) -> StreamMatch:
        """Find the sensors of a query."""
        indices = np.minimum(self._stream_ids.searchsorted(stream_ids), self._stream_ids.size - 1)
        has_same_rule = (self._rules[indices] == rules).all(axis=1)
        indices[self._stream_ids[indices] != stream_ids] = -1
        return StreamMatch(indices, has_same_rule)

    def read_rows(self, bucket_seconds: int, match: StreamMatch, ranges: IntArray) -> StoredRows:
        """Return the row groups of a tier that overlap `ranges`, which are within the period."""
        start, layout = self.tier_set.start, self._layout.tiers[bucket_seconds]
        bucket_count = (self.tier_set.end - start) // bucket_seconds
        row_count, first_rows = self._stream_ids.size * bucket_count, match.indices * bucket_count
        bounds = np.frombuffer(layout.group_bounds, OFFSET_TYPE).reshape(-1, 2)
        ranges = ranges[first_rows[ranges[:, 0]] >= 0]
        rows = first_rows[ranges[:, :1]] + (ranges[:, 1:] - (start, start + 1)) // bucket_seconds
        first_groups, last_groups = (rows // GROUP_ROWS).T
        groups = sorted(set(expand_runs(first_groups, last_groups + 1 - first_groups, 1).tolist()))
        group_offsets = np.full(len(bounds), -1, np.int64)
        group_offsets[groups] = np.arange(len(groups)) * (GROUP_ROWS * STORED_COLUMN_COUNT)
        values = np.empty(0, np.int64)
        if groups:
            pages = self._read_pages(bucket_seconds, bounds[groups].tolist())
            absent_rows = max((groups[-1] + 1) * GROUP_ROWS - row_count, 0)
            value_count = (len(groups) * GROUP_ROWS - absent_rows) * STORED_COLUMN_COUNT
            values = decode_pages(pages, value_count, UNCOMPRESSED)
        return StoredRows(
            start=start,
            bucket_seconds=bucket_seconds,
            row_count=row_count,
            group_rows=GROUP_ROWS,
            group_offsets=group_offsets,
            values=values,
            first_rows=first_rows,
            has_same_rule=match.has_same_rule,
        )

    def _read_pages(self, bucket_seconds: int, bounds: list[list[int]]) -> list[memoryview]:
        checksums = self._layout.tiers[bucket_seconds].checksums
        with open_stored_file(self._paths[bucket_seconds]) as file:
            return read_verified_ranges(file, checksums, bounds)


class TierSetWriter:
    """Writes the files of `tier_set`, a few streams at a time. They are not synced."""

    def __init__(self, directory: Path, tier_set: TierSet) -> None:
        self._directory, self._tier_set = directory, tier_set
        self._stream_ids: list[IntArray] = []
        self._rules: list[IntArray] = []
        # The rows that do not fill a row group yet.
        self._pending = dict.fromkeys(TIER_SECONDS, _SCHEMA.empty_table())
        with ExitStack() as cleanup:
            self._writers = {
                seconds: cleanup.enter_context(_open_writer(self._get_path(seconds)))
                for seconds in TIER_SECONDS
            }
            self._cleanup = cleanup.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def add_streams(self, stream_ids: IntArray, rules: IntArray, tiers: Sequence[IntArray]) -> None:
        """Add higher `stream_ids`. A tier has shape [STORED_COLUMN_COUNT, streams, buckets]."""
        self._stream_ids.append(stream_ids)
        self._rules.append(rules)
        for seconds, columns in zip(TIER_SECONDS, tiers, strict=True):
            starts = np.arange(self._tier_set.start, self._tier_set.end, seconds) * MILLISECONDS
            keys = [stream_ids.repeat(starts.size), np.tile(starts, stream_ids.size)]
            added = pa.table([*keys, *columns.reshape(STORED_COLUMN_COUNT, -1)], _SCHEMA)
            table = pa.concat_tables([self._pending[seconds], added])
            if row_count := table.num_rows - table.num_rows % GROUP_ROWS:
                self._writers[seconds].write_table(table[:row_count], GROUP_ROWS)
            self._pending[seconds] = table[row_count:]

    def write_layout(self) -> None:
        """Complete the tier set."""
        for seconds, table in self._pending.items():
            if table.num_rows:
                self._writers[seconds].write_table(table)
        self._cleanup.close()
        stream_ids, rules = (
            np.concatenate(parts).astype(OFFSET_TYPE).tobytes()
            for parts in (self._stream_ids, self._rules)
        )
        tiers = {seconds: _locate_groups(self._get_path(seconds)) for seconds in TIER_SECONDS}
        path = self._directory / f"{self._tier_set.name}{LAYOUT_SUFFIX}"
        write_document(path, _VERSION, _Layout(self._tier_set, stream_ids, rules, tiers))

    def _get_path(self, bucket_seconds: int) -> Path:
        return _get_tier_path(self._directory, self._tier_set.name, bucket_seconds)


def _get_tier_path(directory: Path, name: str, bucket_seconds: int) -> Path:
    return directory / f"{name}.{bucket_seconds}s.parquet"


def _open_writer(path: Path) -> pq.ParquetWriter:
    # Zstandard would save an eighth of the size, and make pages this short five times slower.
    return pq.ParquetWriter(
        path,
        _SCHEMA,
        compression="none",
        use_dictionary=False,
        column_encoding="DELTA_BINARY_PACKED",
        write_statistics=False,
        data_page_version="1.0",
    )


def _locate_groups(path: Path) -> _TierLayout:
    footer, bounds = pq.read_metadata(path), []
    for group in map(footer.row_group, range(footer.num_row_groups)):
        columns = list(map(group.column, range(len(_KEY_FIELDS), len(_SCHEMA))))
        start = columns[0].data_page_offset
        end = columns[-1].data_page_offset + columns[-1].total_compressed_size
        if end - start != sum(column.total_compressed_size for column in columns):
            raise StorageError(f"{path}: the columns of the row group at {start} are not adjacent")
        bounds.append((start, end))
    return _TierLayout(np.array(bounds, OFFSET_TYPE).tobytes(), compute_file_checksums(path))
