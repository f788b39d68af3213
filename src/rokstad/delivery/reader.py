"""Execution of read plans on the owner's store.

The store can hold blocks that no majority has yet. Only the covered part of a plan is returned.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import ABSENT, MISSING
from rokstad.delivery import intervals
from rokstad.delivery.batches import LOST, UNDECODED
from rokstad.delivery.grids import Grid, find_indices, list_edges
from rokstad.delivery.messages import ReadRequest
from rokstad.delivery.series import SpanPlan
from rokstad.errors import UnavailableError
from rokstad.protocol.ranges import Range, find_gaps, subtract_ranges
from rokstad.protocol.records import Block
from rokstad.storage.coverage import Coverage
from rokstad.storage.rollups import Rollups
from rokstad.storage.store import Store


def read_page(store: Store, request: ReadRequest, plans: Sequence[SpanPlan]) -> bytes:
    """Return the reply to `request`, given the plans of its spans."""
    if request.grid is None:
        return pack_symbols(read_symbols(store, request.link, plans))
    rows = read_intervals(store, request.link, plans, request.grid, request.flagged)
    return rows.astype("<f8").tobytes()


def read_symbols(store: Store, link: str, plans: Sequence[SpanPlan]) -> IntArray:
    """Return the concatenated symbols of `plans`, with UNDECODED and LOST in their gaps."""
    symbols = store.read_ranges(link, [(plan.address, plan.start, plan.end) for plan in plans])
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


def read_intervals(
    store: Store, link: str, plans: Sequence[SpanPlan], grid: Grid, flagged: Coverage
) -> FloatArray:
    """Return the concatenated aggregates of `plans`. The readings of `flagged` are invalid."""
    row_indices = [find_indices(grid, plan.start, plan.end) for plan in plans]
    offsets = list(accumulate(map(len, row_indices), initial=0))
    result = intervals.create_intervals(offsets.pop())
    # The plans that span the same intervals share a read, however many gaps they have.
    reads: dict[range, list[tuple[SpanPlan, FloatArray]]] = defaultdict(list)
    for plan, indices, offset in zip(plans, row_indices, offsets, strict=True):
        reads[indices].append((plan, result[offset : offset + len(indices)]))
    for indices, members in reads.items():
        _fill_intervals(store, link, members, list_edges(grid, indices), flagged)
    # Rollups do not distinguish a second that the store lacks from one with no sample.
    stored = store.get_summary(link).covered
    if any(subtract_ranges(plan.list_covered(), stored.get(plan.address, ())) for plan in plans):
        raise _create_missing_error(link)
    return result


def _fill_intervals(
    store: Store,
    link: str,
    members: Sequence[tuple[SpanPlan, FloatArray]],
    edges: IntArray,
    flagged: Coverage,
) -> None:
    """Fill the rows of each plan of `members`, all of which span the intervals of `edges`."""

    def read_rollups(included: Coverage) -> Rollups:
        start, end = int(edges[0]), int(edges[-1])
        excluded = {address: find_gaps(ranges, start, end) for address, ranges in included.items()}
        return store.read_rollups(link, [plan.sensor for plan, _ in members], edges, excluded)

    covered = {plan.address: plan.list_covered() for plan, _ in members}
    unflagged = {key: subtract_ranges(covered[key], flagged.get(key, ())) for key in covered}
    rollups = read_rollups(unflagged)
    invalid_counts = rollups.invalid_count
    if unflagged != covered:
        others = read_rollups(
            {key: subtract_ranges(covered[key], unflagged[key]) for key in covered}
        )
        invalid_counts = invalid_counts + others.count + others.invalid_count
    for index, (plan, rows) in enumerate(members):
        rows[:, intervals.MINIMUM] = rollups.minimum[index]
        rows[:, intervals.MEAN] = rollups.mean[index]
        rows[:, intervals.MAXIMUM] = rollups.maximum[index]
        rows[:, intervals.VALID_COUNT] = rollups.count[index]
        rows[:, intervals.INVALID_COUNT] = invalid_counts[index]
        rows[:, intervals.UNDECODED_COUNT] = _count_seconds(plan.undecoded, edges)
        rows[:, intervals.LOST_COUNT] = _count_seconds(plan.lost, edges)
        seconds = _count_seconds([(plan.start, plan.end)], edges)
        rows[:, intervals.NO_READING_COUNT] = seconds - rows[:, intervals.VALID_COUNT :].sum(axis=1)


def _count_seconds(ranges: Sequence[Range], edges: IntArray) -> FloatArray:
    """Return how many seconds of the sorted, disjoint `ranges` are in each interval."""
    if not ranges:
        return np.zeros(edges.size - 1)
    bounds = np.array(ranges, np.float64)
    # The number of seconds before a time is linear between the bounds of the ranges.
    totals = np.repeat(np.cumsum([0, *(bounds[:, 1] - bounds[:, 0])]), 2)[1:-1]
    counts: FloatArray = np.diff(np.interp(edges, bounds.ravel(), totals))
    return counts


def _create_missing_error(link: str) -> UnavailableError:
    return UnavailableError(f"the owner of link {link!r} is repairing its copy of the range")
