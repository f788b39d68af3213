"""The comparison of a load with the stored entries of one link."""

from collections.abc import Iterable

import numpy as np

from rokstad.arrays import BoolArray, IntArray
from rokstad.entries.batches import create_duplicate_error
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.entries import MAX_LISTED_CONFLICTS, Conflict, LoadResult
from rokstad.series.entry_index import END, ROW_COUNT, START, split_runs
from rokstad.series.entry_reader import EntryReader, Versions
from rokstad.steps import Steps
from rokstad.storage.entry_parts import Entries, Run


def compare_load(
    load_id: str,
    sensor_ids: Iterable[str],
    written: EntryReader,
    stored: EntryReader,
    skipped_runs: list[Run] | None = None,
) -> Steps[LoadResult]:
    """Count the rows of `written`, which has only the load. Disjoint runs are not read.

    With `skipped_runs`, a row that repeats a corrected or withdrawn value counts as unchanged, and
    is added to that list.
    """
    result = LoadResult(load_id)
    for sensor_id in sensor_ids:
        runs = written.index.select_runs(sensor_id, MIN_SECOND, MAX_SECOND, written.revision)
        span = sensor_id, int(runs[0, START]), int(runs[:, END].max())
        stored_runs = stored.index.select_runs(*span, stored.revision)
        if not stored_runs.size and (runs[1:, START] >= runs[:-1, END]).all():
            row_count = int(runs[:, ROW_COUNT].sum())
            result.add_result(LoadResult(load_id, row_count, row_count))
            continue
        # Both sides determine the pieces, since either can have most of the rows.
        both = np.vstack([runs, stored_runs])
        for start, end, _ in split_runs(both[np.argsort(both[:, START])], *span[1:]):
            if (entries := _read_distinct(written, sensor_id, start, end)).seconds.size:
                versions = stored.read_versions(sensor_id, start, end)
                if skipped_runs is not None and (rows := _find_superseded(entries, versions)).any():
                    edges = np.flatnonzero(np.diff(rows, prepend=False, append=False)).tolist()
                    for first, stop in zip(edges[::2], edges[1::2], strict=True):
                        bounds = int(entries.seconds[first]), int(entries.seconds[stop - 1]) + 1
                        skipped_runs.append(Run(sensor_id, *bounds, stop - first))
                    count = int(rows.sum())
                    result.add_result(LoadResult("", count, 0, count, skipped_count=count))
                    entries = entries.select_rows(np.flatnonzero(~rows))
                result.add_result(_compare_entries(sensor_id, entries, versions.select_current()))
            yield
    return result


def find_stored_rows(sensor_id: str, written: Entries, stored: EntryReader) -> BoolArray:
    """Return whether each row of `written`, which is not empty, equals any stored version."""
    is_stored = np.zeros(written.seconds.size, np.bool_)
    span = int(written.seconds[0]), int(written.seconds[-1]) + 1
    for start, end, _ in stored.split_range(sensor_id, *span):
        rows, is_equal = _match_versions(written, stored.read_versions(sensor_id, start, end))
        is_stored[rows[is_equal]] = True
    return is_stored


def _match_versions(written: Entries, versions: Versions) -> tuple[IntArray, BoolArray]:
    """Return a row of `written` for each of `versions`, and whether the two are equal."""
    rows = written.seconds[:-1].searchsorted(versions.seconds)
    is_same_second = written.seconds[rows] == versions.seconds
    return rows, is_same_second & (written.values[rows] == versions.values)


def _read_distinct(written: EntryReader, sensor_id: str, start: int, end: int) -> Entries:
    versions = written.read_versions(sensor_id, start, end)
    seconds, values, is_last = versions.seconds, versions.values, versions.find_last_rows()
    for row in np.flatnonzero(~is_last[:-1] & (values[1:] != values[:-1]))[:1]:
        raise create_duplicate_error(sensor_id, int(seconds[row]), *values[row : row + 2].tolist())
    return Entries(seconds[is_last], values[is_last])


def _find_superseded(written: Entries, versions: Versions) -> BoolArray:
    """Return whether each row of `written` is among `versions`, but is not the current one."""
    rows, is_equal = _match_versions(written, versions)
    is_superseded = np.zeros(written.seconds.size, np.bool_)
    is_superseded[rows[is_equal]] = True
    is_superseded[rows[is_equal & versions.find_current_rows()]] = False
    return is_superseded


def _compare_entries(sensor_id: str, written: Entries, stored: Entries) -> LoadResult:
    row_count = written.seconds.size
    if not stored.seconds.size:
        return LoadResult("", row_count, row_count)
    stored = stored.select_rows(stored.seconds[:-1].searchsorted(written.seconds))
    is_stored = stored.seconds == written.seconds
    rows = np.flatnonzero(is_stored & (stored.values != written.values))
    conflicts = [
        Conflict(
            sensor_id, int(stored.seconds[i]), float(stored.values[i]), float(written.values[i])
        )
        for i in rows[:MAX_LISTED_CONFLICTS]
    ]
    stored_count = int(is_stored.sum())
    return LoadResult(
        "", row_count, row_count - stored_count, stored_count - rows.size, rows.size, conflicts
    )
