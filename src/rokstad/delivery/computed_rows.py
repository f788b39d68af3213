"""Computed rows as the columns of results: with the API's states, or as aggregates."""

from collections.abc import Sequence

import numpy as np

from rokstad.delivery.grids import Grid, group_seconds
from rokstad.delivery.schemas import STATES
from rokstad.delivery.sparse_rows import SparseIntervals, SparseRows, aggregate_values
from rokstad.formulas.rows import INVALID, LOST, NO_READING, UNDECODED, Rows, concatenate_rows

# The index in `STATES` of each state of `formulas.rows`.
_STATE_INDICES = np.array(
    [STATES.index(each) for each in ("ok", "no_reading", "invalid", "lost", "undecoded")], np.int8
)


def convert_rows(parts: Sequence[Rows]) -> SparseRows:
    """Return `parts` as the spans of `build_sparse_batch`. A row without a value has no bound."""
    rows = concatenate_rows(parts)
    bounds = np.where(np.isnan(rows.values), np.nan, rows.bounds)
    return SparseRows(
        [each.seconds.size for each in parts],
        rows.seconds,
        rows.values,
        _STATE_INDICES[rows.states] if rows.states.any() else None,
        bounds,
        rows.time_errors,
    )


def aggregate_rows(parts: Sequence[Rows], grid: Grid) -> SparseIntervals:
    """Return the aggregates of each interval that has a row, for each of the non-empty `parts`."""
    groups = [group_seconds(each.seconds, grid) for each in parts]
    counts, rows = [starts.size for starts, _ in groups], concatenate_rows(parts)
    starts, first_rows = map(np.concatenate, zip(*groups, strict=True))
    first_rows += np.cumsum([0, *(each.seconds.size for each in parts[:-1])]).repeat(counts)
    intervals = aggregate_values(rows.values, rows.states.astype(np.bool_), first_rows)
    if intervals.invalid_count.any():
        no_reading, invalid, lost, undecoded = (
            np.add.reduceat(rows.states == state, first_rows, dtype=np.int64)
            for state in (NO_READING, INVALID, LOST, UNDECODED)
        )
        intervals = intervals._replace(
            ok_count=intervals.ok_count - no_reading - lost - undecoded,
            no_reading_count=no_reading,
            undecoded_count=undecoded,
            lost_count=lost,
            invalid_count=invalid,
        )
    if rows.time_errors is not None:
        intervals = intervals._replace(
            uncertain_count=np.add.reduceat(rows.time_errors > 0, first_rows, dtype=np.int64),
            time_error=np.maximum.reduceat(rows.time_errors, first_rows),
        )
    return SparseIntervals(counts, starts, intervals)
