"""Reads of a link's entries as of one revision, in pieces of bounded size."""

from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache, partial
from itertools import chain
from typing import Any, NamedTuple, cast

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.errors import UnavailableError
from rokstad.series.entries import EntryVersion
from rokstad.series.entry_index import (
    COMMIT,
    END,
    INLINE,
    OFFSET,
    PART,
    START,
    WITHDRAWN,
    EntryIndex,
    Piece,
    split_runs,
)
from rokstad.storage.entry_parts import NO_ENTRIES, Entries, Part, decode_part
from rokstad.storage.store import Store

# Consecutive sensors share the parts of a short load. This many take up to 64 MB.
_CACHED_PART_COUNT = 128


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


def read_part(store: Store, link: str, key: str) -> Part:
    """Return a part that a majority holds."""
    for chunk in store.read_chunks(link, [key]):
        return decode_part(chunk.payload)
    raise UnavailableError(f"a replica of link {link!r} is repairing its copy of the entries")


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
        self._read_part = lru_cache(_CACHED_PART_COUNT)(
            partial(_read_part_entries, store, link, parts or {})
        )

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
        parts, row_count = [NO_ENTRIES], 0
        for entries in self.iterate_entries(sensor_id, start, end):
            parts.append(entries)
            row_count += entries.seconds.size
            if max_rows is not None and row_count >= max_rows:
                break
        return Entries(*map(np.concatenate, zip(*parts, strict=True))).select_rows(slice(max_rows))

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
        runs = self.index.select_runs(sensor_id, start, end, self.revision)
        # The outermost run almost always has it.
        pieces = split_runs(runs, start, end, row_count=1)
        for piece in reversed(pieces) if is_last else pieces:
            entries = self.read_piece(sensor_id, piece.start, piece.end)
            if find_invalid:
                entries = entries.select_rows(np.flatnonzero(~find_invalid(entries)))
            if entries.seconds.size:
                row = -1 if is_last else 0
                return int(entries.seconds[row]), float(entries.values[row])
        return None

    def read_piece(self, sensor_id: str, start: int, end: int) -> Entries:
        """Return the entries of a range that is no larger than a piece."""
        versions = self.read_versions(sensor_id, start, end)
        is_current = versions.find_last_rows() & ~versions.is_withdrawn
        entries = Entries(versions.seconds, versions.values)
        return entries if is_current.all() else entries.select_rows(np.flatnonzero(is_current))

    def read_versions(
        self, sensor_id: str, start: int, end: int, *, includes_withdrawn: bool = False
    ) -> Versions:
        """Like `read_piece`, with the replaced values. Withdrawn loads are optional."""
        runs = self.index.select_runs(
            sensor_id, start, end, self.revision, includes_withdrawn=includes_withdrawn
        )
        inline = runs[runs[:, PART] == INLINE]
        columns = [(inline[:, START], inline[:, OFFSET].view(np.float64), inline[:, COMMIT])]
        for _, _, row_count, commit_index, part_index, offset in runs[runs[:, PART] >= 0].tolist():
            entries = self._read_part(self.index.part_keys[part_index])
            first, last = offset + entries.seconds[offset:][:row_count].searchsorted([start, end])
            entries = entries.select_rows(slice(first, last))
            columns.append((*entries, np.broadcast_to(commit_index, last - first)))
        seconds, values, commit_indices = map(np.concatenate, zip(*columns, strict=True))
        if (seconds[1:] <= seconds[:-1]).any():
            order = np.lexsort((commit_indices, seconds))
            seconds, values, commit_indices = seconds[order], values[order], commit_indices[order]
        is_withdrawn = np.zeros(seconds.size, np.bool_)
        for run in runs[runs[:, PART] == WITHDRAWN]:
            rows = slice(*seconds.searchsorted(run[[START, END]]))
            is_withdrawn[rows] |= commit_indices[rows] < run[COMMIT]
        return Versions(seconds, values, commit_indices, is_withdrawn)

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


def _read_part_entries(store: Store, link: str, parts: Mapping[str, Part], key: str) -> Entries:
    return (parts.get(key) or read_part(store, link, key)).decode_entries()
