"""Execution of read plans on a replica's store.

The store can hold blocks that no majority has yet. Only the covered part of a plan is returned.
"""

from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise

import msgspec
import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import ABSENT, MISSING
from rokstad.delivery import intervals
from rokstad.delivery.batches import LOST, UNDECODED
from rokstad.delivery.grids import Grid, find_indices, list_edges
from rokstad.errors import UnavailableError
from rokstad.protocol.ranges import Range, subtract_ranges
from rokstad.protocol.records import Block
from rokstad.series.reads import read_series_statistics
from rokstad.series.stored import SpanPlan, intersect_ranges
from rokstad.steps import Steps
from rokstad.storage.columns import encode_columns
from rokstad.storage.coverage import Coverage
from rokstad.storage.range_arrays import count_seconds
from rokstad.storage.statistics import INVALID_COUNT, STATISTIC_COUNT, VALID_COUNT
from rokstad.storage.store import Store


class PlannedRead(msgspec.Struct, array_like=True):
    """A `ReadRequest` with the owner's plan of each span. Every replica gives the same answer."""

    link: str
    plans: list[SpanPlan]
    grid: Grid | None
    flagged: Coverage
    read_id: int = 0


def read_page(store: Store, read: PlannedRead) -> Steps[bytes]:
    """Return the encoded symbols of `read`, or with a grid the columns of `intervals`."""
    if read.grid is None:
        return encode_columns(
            [read_symbols(store, read.link, read.plans), *_list_time_errors(read.plans)]
        )
    row_indices = [find_indices(read.grid, plan.start, plan.end) for plan in read.plans]
    offsets = np.cumsum([0, *map(len, row_indices)])
    result = np.empty((intervals.REPLY_COLUMN_COUNT, offsets[-1]), np.int64)
    for indices, members in _group_plans(row_indices):
        plans, edges = [read.plans[each] for each in members], list_edges(read.grid, indices)
        columns = yield from _read_intervals(store, read, plans, edges)
        if columns.size == result.size and len(members) == len(read.plans):
            # All the plans have the same intervals.
            return encode_columns(columns.reshape(result.shape))
        for member, row_columns in zip(members, columns.swapaxes(0, 1), strict=True):
            first, end = row_indices[member].start - indices.start, offsets[member + 1]
            result[:, offsets[member] : end] = row_columns[:, first:][:, : len(row_indices[member])]
    return encode_columns(result)


def read_symbols(store: Store, link: str, plans: Sequence[SpanPlan]) -> IntArray:
    """Return the concatenated symbols of `plans`, with UNDECODED and LOST in their gaps."""
    symbols = store.read_ranges(link, [source for plan in plans for source in plan.sources])
    offsets = accumulate((plan.end - plan.start for plan in plans), initial=0)
    shifts = [(plan, offset - plan.start) for plan, offset in zip(plans, offsets, strict=False)]
    for plan, shift in shifts:
        for start, end in plan.uncovered:
            symbols[start + shift : end + shift] = MISSING
    if ABSENT in symbols:
        raise _create_missing_error(link)
    for plan, shift in shifts:
        for symbol, gaps in ((UNDECODED, plan.undecoded), (LOST, plan.lost)):
            for start, end in gaps:
                symbols[start + shift : end + shift] = symbol
    return symbols


def read_blocks(store: Store, link: str, plans: Sequence[SpanPlan]) -> list[Block]:
    """Return a block per plan."""
    symbols = read_symbols(store, link, plans)
    offsets = pairwise(accumulate((plan.end - plan.start for plan in plans), initial=0))
    return [
        Block(plan.address, plan.start, plan.end, pack_symbols(symbols[first:last]))
        for plan, (first, last) in zip(plans, offsets, strict=True)
    ]


def _list_time_errors(plans: Sequence[SpanPlan]) -> list[IntArray]:
    """Return a column with the `time_error` of each second, unless all are 0."""
    if not any(plan.time_errors for plan in plans):
        return []
    column, offset = np.zeros(sum(plan.end - plan.start for plan in plans), np.int64), 0
    for plan in plans:
        for each in plan.time_errors:
            column[offset:][each.start - plan.start : each.end - plan.start] = each.time_error
        offset += plan.end - plan.start
    return [column]


def _group_plans(row_indices: Sequence[range]) -> list[tuple[range, list[int]]]:
    """Return the indices of the plans that share a read, with the intervals that enclose them.

    Series that begin or end at different times share one, unless most of its cells would be empty.
    """
    groups: list[tuple[range, list[int]]] = []
    row_count = 0
    for member, indices in enumerate(row_indices):
        enclosing, members = groups[-1] if groups else (indices, [])
        enclosing = range(min(enclosing.start, indices.start), max(enclosing.stop, indices.stop))
        row_count += len(indices)
        if members and len(enclosing) * (len(members) + 1) <= 2 * row_count:
            members.append(member)
            groups[-1] = enclosing, members
        else:
            groups.append((indices, [member]))
            row_count = len(indices)
    return groups


def _read_intervals(
    store: Store, read: PlannedRead, plans: Sequence[SpanPlan], edges: IntArray
) -> Steps[IntArray]:
    """Return the columns of a reply, with shape [columns, plans, intervals]."""
    sensors, included = [plan.sensor for plan in plans], [plan.list_covered() for plan in plans]
    sources, flagged = [plan.sources for plan in plans], {}
    for row, plan in enumerate(plans):
        if flags := read.flagged.get(plan.address):
            covered, included[row] = included[row], subtract_ranges(included[row], flags)
            flagged[row] = subtract_ranges(covered, included[row])
    statistics = yield from read_series_statistics(
        store, read.link, sensors, sources, edges, included
    )
    columns = np.zeros((intervals.REPLY_COLUMN_COUNT, *statistics.shape[1:]), np.int64)
    columns[:STATISTIC_COUNT] = statistics

    def count_samples(ranges: Mapping[int, Sequence[Range]]) -> Steps[IntArray]:
        """Return the number of samples in each cell, given the seconds of some rows."""
        selected = [sensors[row] for row in ranges], [sources[row] for row in ranges]
        others = yield from read_series_statistics(
            store, read.link, *selected, edges, list(ranges.values())
        )
        counts = np.zeros(columns.shape[1:], np.int64)
        counts[list(ranges)] = others[VALID_COUNT] + others[INVALID_COUNT]
        return counts

    if flagged:
        columns[INVALID_COUNT] += yield from count_samples(flagged)
    for time_error in sorted({each.time_error for plan in plans for each in plan.time_errors}):
        uncertain = {
            row: intersect_ranges(plan.list_covered(), ranges)
            for row, plan in enumerate(plans)
            if (
                ranges := sorted(
                    (r.start, r.end) for r in plan.time_errors if r.time_error == time_error
                )
            )
        }
        counts = yield from count_samples(uncertain)
        columns[intervals.UNCERTAIN_COUNT] += counts
        columns[intervals.TIME_ERROR][counts > 0] = time_error
    for row, plan in enumerate(plans):
        if plan.undecoded:
            columns[intervals.UNDECODED_COUNT, row] = count_seconds(plan.undecoded, edges)
        if plan.lost:
            columns[intervals.LOST_COUNT, row] = count_seconds(plan.lost, edges)
    spans = np.array([(plan.start, plan.end) for plan in plans])
    seconds = np.diff(edges.clip(spans[:, :1], spans[:, 1:]))
    for column in (VALID_COUNT, INVALID_COUNT, intervals.UNDECODED_COUNT, intervals.LOST_COUNT):
        seconds -= columns[column]
    columns[intervals.NO_READING_COUNT] = seconds
    return columns


def _create_missing_error(link: str) -> UnavailableError:
    return UnavailableError(f"a replica of link {link!r} is repairing its copy of the range")
