"""Reads of a link's entries as of one revision, in pieces of bounded size."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import lru_cache, partial
from itertools import chain
from typing import Any, NamedTuple, cast

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.protocol.ranges import Range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.entries import EntryVersion, LoadInfo
from rokstad.series.entry_checkpoints import read_block
from rokstad.series.entry_index import (
    COMMIT,
    END,
    INLINE,
    MERGED,
    OFFSET,
    PART,
    SKIPPED,
    START,
    WITHDRAWN,
    EntryIndex,
    Piece,
    split_runs,
)
from rokstad.storage.entry_parts import (
    BLOCK_ROWS,
    Entries,
    Part,
    PartRows,
    Run,
    concatenate_entries,
    decode_part_rows,
)
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.store import Store

_CACHED_PART_COUNT = 8
# 64 MB.
_CACHED_ROWS = 1 << 22
# The newest or oldest entry is searched for in spans of this length, which then double.
_FIRST_SEARCH_SECONDS = 3600


class Versions(NamedTuple):
    """The values that were written for a sensor, sorted by second and then by commit."""

    seconds: IntArray
    values: FloatArray
    commit_indices: IntArray
    # Whether a later commit has withdrawn a range with the entry.
    is_withdrawn: BoolArray

    def find_last_rows(self) -> BoolArray:
        """Return whether each row is the last of its second."""
        return np.append(self.seconds[1:] != self.seconds[:-1], True)[: self.seconds.size]

    def find_current_rows(self) -> BoolArray:
        return self.find_last_rows() & ~self.is_withdrawn

    def select_current(self) -> Entries:
        entries, is_current = Entries(self.seconds, self.values), self.find_current_rows()
        return entries if is_current.all() else entries.select_rows(np.flatnonzero(is_current))


class _BlockCache:
    """Decodes only the blocks that are needed. Consecutive sensors share those of a short load."""

    def __init__(self, store: Store, link: str, parts: Mapping[str, Part], load_count: int) -> None:
        # The cache has room for a window of each load, so the next sensor finds all of them.
        self._window_rows = window_rows = min(
            BLOCK_ROWS, max(_CACHED_ROWS >> load_count.bit_length(), 1)
        )

        @lru_cache(_CACHED_PART_COUNT)
        def read_part(key: str) -> PartRows:
            return parts.get(key) or decode_part_rows(store.read_part(link, key))

        @lru_cache(_CACHED_ROWS // window_rows)
        def read_window(key: str, row: int) -> Entries:
            block = read_part(key).decode_block(row // BLOCK_ROWS)
            window = block.select_rows(slice(row % BLOCK_ROWS, row % BLOCK_ROWS + window_rows))
            return Entries(window.seconds.copy(), window.values.copy())

        self._read_part, self._read_window = read_part, read_window

    def read_rows(self, key: str, first_row: int, end_row: int) -> list[Entries]:
        """Return the rows `[first_row, end_row)` of a part, as consecutive arrays."""
        is_short = end_row - first_row < self._window_rows
        step, selected = self._window_rows if is_short else BLOCK_ROWS, []
        for row in range(first_row - first_row % step, end_row, step):
            if is_short:
                entries = self._read_window(key, row)
            else:
                entries = self._read_part(key).decode_block(row // BLOCK_ROWS)
            selected.append(entries.select_rows(slice(max(first_row - row, 0), end_row - row)))
        return selected

    def read_range(self, key: str, first_row: int, end_row: int, period: Range) -> Entries:
        """Return those rows of a run whose seconds are in `period`."""
        for index in range(first_row // BLOCK_ROWS + 1, -(-end_row // BLOCK_ROWS)):
            if (second := self._read_part(key).blocks[index].start) <= period[0]:
                first_row = index * BLOCK_ROWS
            elif second >= period[1]:
                end_row = min(end_row, index * BLOCK_ROWS)
        entries = concatenate_entries(self.read_rows(key, first_row, end_row))
        return entries.select_rows(slice(*entries.seconds.searchsorted(period)))


class EntryReader:
    """Serves one request. It takes the `parts` that are not stored from that mapping, by key."""

    def __init__(
        self,
        store: Store,
        link: str,
        index: EntryIndex,
        revision: int | None = None,
        parts: Mapping[str, Part] | None = None,
    ) -> None:
        self.index, self.revision = index, index.revision if revision is None else revision
        self._blocks = _BlockCache(store, link, parts or {}, index.staged_commit_count)
        self._read_block = lru_cache(_CACHED_PART_COUNT)(partial(read_block, store, link))

    def split_range(self, sensor_id: str, start: int, end: int) -> list[Piece]:
        """Return pieces that cover the sensor's entries within `[start, end)`."""
        return split_runs(self.index.select_runs(sensor_id, start, end, self.revision), start, end)

    def iterate_entries(self, sensor_id: str, start: int, end: int) -> Iterator[Entries]:
        """Yield the sensor's entries within `[start, end)` in order, a piece at a time."""
        for piece in self.split_range(sensor_id, start, end):
            yield self.read_piece(sensor_id, piece.start, piece.end)

    def read_entries(
        self, sensor_id: str, start: int, end: int, max_rows: int | None = None
    ) -> Entries:
        """Return the sensor's entries within `[start, end)`, or the first `max_rows` of them."""
        parts, row_count = [], 0
        for entries in self.iterate_entries(sensor_id, start, end):
            parts.append(entries)
            row_count += entries.seconds.size
            if max_rows is not None and row_count >= max_rows:
                break
        return concatenate_entries(parts).select_rows(slice(max_rows))

    def find_entry(
        self,
        sensor_id: str,
        start: int,
        end: int,
        *,
        is_last: bool,
        find_invalid: Callable[[Entries], BoolArray] | None = None,
    ) -> tuple[int, float] | None:
        """Return the first or the last valid entry within `[start, end)`."""
        pieces, length = self.split_range(sensor_id, start, end), _FIRST_SEARCH_SECONDS
        for low, high, _ in reversed(pieces) if is_last else pieces:
            while low < high:
                span = (
                    (max(high - length, low), high) if is_last else (low, min(low + length, high))
                )
                entries = self.read_piece(sensor_id, *span)
                if find_invalid:
                    entries = entries.select_rows(np.flatnonzero(~find_invalid(entries)))
                if entries.seconds.size:
                    row = -1 if is_last else 0
                    return int(entries.seconds[row]), float(entries.values[row])
                low, high = (low, span[0]) if is_last else (span[1], high)
                length *= 2
        return None

    def read_piece(self, sensor_id: str, start: int, end: int) -> Entries:
        """Return the entries of a range that is no larger than a piece."""
        return self.read_versions(sensor_id, start, end).select_current()

    def read_versions(
        self, sensor_id: str, start: int, end: int, *, includes_withdrawn: bool = False
    ) -> Versions:
        """Like `read_piece`, with the replaced values. Withdrawn loads are optional."""
        runs = self.index.select_runs(
            sensor_id, start, end, self.revision, includes_withdrawn=includes_withdrawn
        )
        inline, parts, merged_indices = runs[runs[:, PART] == INLINE], [], []
        for offset in runs[runs[:, PART] == MERGED, OFFSET].tolist():
            entries, indices = self._read_merged(offset, (start, end), includes_withdrawn)
            parts.append(entries)
            merged_indices.append(indices)
        parts.append(Entries(inline[:, START], inline[:, OFFSET].view(np.float64)))
        staged, row_counts = runs[runs[:, PART] >= 0], []
        for run_start, run_end, row_count, _, part_index, offset in staged.tolist():
            rows = self.index.part_keys[part_index], offset, offset + row_count
            if start <= run_start and run_end <= end:
                parts += self._blocks.read_rows(*rows)
            else:
                parts.append(self._blocks.read_range(*rows, (start, end)))
                row_count = parts[-1].seconds.size
            row_counts.append(row_count)
        seconds, values = concatenate_entries(parts)
        commit_indices = np.concatenate(
            [*merged_indices, inline[:, COMMIT], staged[:, COMMIT].repeat(row_counts)]
        )
        if (seconds[1:] <= seconds[:-1]).any():
            order = np.lexsort((commit_indices, seconds))
            seconds, values, commit_indices = seconds[order], values[order], commit_indices[order]
        if (skipped := runs[runs[:, PART] == SKIPPED]).size:
            is_kept = np.ones(seconds.size, np.bool_)
            for run in skipped:
                masked = slice(*seconds.searchsorted(run[[START, END]]))
                is_kept[masked] &= commit_indices[masked] != run[COMMIT]
            seconds, values = seconds[is_kept], values[is_kept]
            commit_indices = commit_indices[is_kept]
        is_withdrawn = np.zeros(seconds.size, np.bool_)
        for run in runs[runs[:, PART] == WITHDRAWN]:
            masked = slice(*seconds.searchsorted(run[[START, END]]))
            is_withdrawn[masked] |= commit_indices[masked] < run[COMMIT]
        return Versions(seconds, values, commit_indices, is_withdrawn)

    def _read_merged(
        self, offset: int, period: Range, includes_withdrawn: bool
    ) -> tuple[Entries, IntArray]:
        """Return the rows of a block that `period` and the revision have, and their commits."""
        try:
            seconds, values, indices = self._read_block(self.index.blocks[offset])
        except DamagedDataError:
            self.index.is_damaged = True
            raise
        rows = slice(*seconds.searchsorted(period))
        entries, indices = Entries(seconds[rows], values[rows]), indices[rows]
        indices = self.index.merged_indices[indices]
        is_selected = indices < self.revision
        if self.index.has_withdrawn_loads and not includes_withdrawn:
            is_selected &= ~self.index.find_withdrawn(indices, self.revision)
        if is_selected.all():
            return entries, indices
        return entries.select_rows(np.flatnonzero(is_selected)), indices[is_selected]

    def describe_loads(
        self, sensor_ids: Iterable[str], permits_run: Callable[[Run], bool], limit: int
    ) -> list[tuple[int, LoadInfo]]:
        """Return the request id and the description of the newest commits of `sensor_ids`."""
        index, loads = self.index, list[tuple[int, LoadInfo]]()
        selected_ids = set(filter(index.has_sensor, sensor_ids))
        for commit_index in self._iterate_commits(selected_ids, 2 * limit):
            runs = (r for r in index.list_changed_runs(commit_index) if r.sensor_id in selected_ids)
            if permitted := list(filter(permits_run, runs)):
                request_id = index.commits[commit_index].load.request_id
                loads.append((request_id, index.describe_load(commit_index, permitted)))
                if len(loads) >= limit:
                    break
        return loads

    def _iterate_commits(self, sensor_ids: set[str], scanned_count: int) -> Iterator[int]:
        """Yield a superset of the commits that have changed `sensor_ids`, newest first.

        The newest `scanned_count` usually suffice. Only the search for older ones reads blocks.
        """
        index, end = self.index, max(self.revision - scanned_count, 0)
        yield from reversed(range(end, self.revision))
        found, period = set[int](), (MIN_SECOND, MAX_SECOND)
        for sensor_id in sensor_ids if end else ():
            runs = index.select_runs(sensor_id, *period, self.revision, includes_withdrawn=True)
            found.update(runs[runs[:, PART] != MERGED, COMMIT].tolist())
            for offset in runs[runs[:, PART] == MERGED, OFFSET].tolist():
                found.update(self._read_merged(offset, period, includes_withdrawn=True)[1].tolist())
        found.update(index.list_withdrawals(found), index.overlap_indices)
        yield from sorted((each for each in found if each < end), reverse=True)

    def list_versions(self, sensor_id: str, start: int, end: int, limit: int) -> list[EntryVersion]:
        """Return the last `limit` values that were written for `[start, end)`, newest first."""
        index, listed = self.index, list[EntryVersion]()
        runs = index.select_runs(sensor_id, start, end, self.revision, includes_withdrawn=True)
        for piece in reversed(split_runs(runs, start, end, row_count=limit)):
            versions = self.read_versions(sensor_id, *piece[:2], includes_withdrawn=True)
            versions = Versions(*(column[::-1] for column in cast(tuple[Any, ...], versions)))
            is_withdrawn = versions.is_withdrawn | index.find_withdrawn(
                versions.commit_indices, self.revision
            )
            current = self.read_piece(sensor_id, piece.start, piece.end)
            rows = np.flatnonzero(~is_withdrawn)
            # Two loads can have written the same value.
            is_current = np.zeros(is_withdrawn.size, np.bool_)
            current_values = current.values[current.seconds.searchsorted(versions.seconds[rows])]
            is_current[rows] = current_values == versions.values[rows]
            columns = (c[: limit - len(listed)].tolist() for c in chain(versions[:3], [is_current]))
            for row, (second, value, commit_index, is_shown) in enumerate(
                zip(*columns, strict=True)
            ):
                load = index.commits[commit_index].load
                listed.append(
                    EntryVersion(
                        second,
                        value,
                        "withdrawn"
                        if is_withdrawn[row]
                        else "current"
                        if is_shown
                        else "corrected",
                        load.load_id,
                        load.author.user,
                        load.author.recorded_at,
                        load.author.reason,
                    )
                )
            if len(listed) >= limit:
                break
        return listed
