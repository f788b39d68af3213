"""Statistics per interval, from the coarsest stored rows that answer them exactly.

Each source passes on the seconds that it cannot answer: the daily, hourly and 5-minute tiers, the
rollups of segments that no tier set includes, and last the symbols.
"""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import structlog

from rokstad.arrays import IntArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.steps import Steps
from rokstad.storage.buffer import require_complete
from rokstad.storage.catalog import Catalog
from rokstad.storage.coverage import expand_runs
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.range_arrays import find_period, join_range_arrays, split_range_array
from rokstad.storage.reduction import EMPTY_DIGEST, GAP_DIGEST, STORED_COLUMN_COUNT
from rokstad.storage.rollup_query import RollupQuery
from rokstad.storage.rollups import ROLLUP_SECONDS, Rollups
from rokstad.storage.segment import PAGE_ROWS, Segment
from rokstad.storage.segment_reader import SegmentRollups
from rokstad.storage.statistics import (
    STATISTIC_COUNT,
    VALID_COUNT,
    quantize_statistics,
    reconstruct_statistics,
)
from rokstad.storage.store import Store
from rokstad.storage.tier_set import GROUP_ROWS, MAX_PERIOD_SECONDS, TIER_SECONDS, TierSet

# The rows of a tier that one step decodes, which take up to 10 MB.
_STEP_ROWS = 200_000
# The number of symbols that are read in the time of one row of a tier.
_SYMBOLS_PER_ROW = 4

_logger = structlog.get_logger()


def read_statistics(
    store: Store,
    link: str,
    sensors: Sequence[SensorInfo],
    edges: IntArray,
    included: Sequence[Sequence[Range]],
) -> Steps[IntArray]:
    """Return the statistics of each sensor's `included` seconds between adjacent `edges`.

    The result has shape [STATISTIC_COUNT, sensors, intervals]. Raises `DamagedDataError` if the
    store cannot answer for an included second.
    """
    query = RollupQuery(sensors, edges)
    yield from add_statistics(store, link, query, included)
    return query.finish_statistics()


def add_statistics(
    store: Store, link: str, query: RollupQuery, included: Sequence[Sequence[Range]]
) -> Steps[None]:
    """Add the `included` seconds of each branch of `query.addresses` to its row of `query`."""
    ranges = query.pack_ranges(included)
    catalog = store.archive.find_catalog(link)
    if catalog and len(ranges) and query.max_interval_seconds >= ROLLUP_SECONDS:
        exhausted_names: set[str] = set()
        for tier_set in store.archive.tiers.find_current_sets(catalog, *find_period(ranges)):
            ranges = yield from _add_tier_set(
                store, catalog, tier_set, query, ranges, exhausted_names
            )
        for segment in catalog.find_segments(*find_period(ranges)):
            if segment.name not in exhausted_names and not segment.is_damaged:
                ranges = yield from _add_segment(store, catalog, segment, query, ranges)
    for spans, parts in query.iterate_reads(ranges) if len(ranges) else ():
        symbols = store.read_ranges(link, spans)
        if not query.add_symbols(parts, symbols):
            require_complete(symbols, link)
        yield


def convert_statistics(statistics: IntArray, sensors: Sequence[SensorInfo]) -> Rollups:
    """Return the values of a result of `read_statistics`."""
    shape, error_bounds = statistics.shape[1:], [sensor.error_bound for sensor in sensors]
    values = reconstruct_statistics(
        statistics.reshape(STATISTIC_COUNT, -1), error_bounds, [shape[1]] * shape[0]
    )
    minimum, mean, maximum = (each.reshape(shape) for each in values)
    return Rollups(statistics[VALID_COUNT], minimum, mean, maximum)


def estimate_row_count(interval_seconds: int, alignment_seconds: int) -> int:
    """Return the cost, in rows of tiers, of an interval whose edges are multiples of a length."""
    row_count = 0
    for seconds in TIER_SECONDS:
        # A finer tier is read for one row group at each edge.
        row_count += min(interval_seconds // seconds, GROUP_ROWS)
        if alignment_seconds % seconds == 0:
            return row_count
    return row_count + min(interval_seconds, PAGE_ROWS) // _SYMBOLS_PER_ROW


def _add_tier_set(
    store: Store,
    catalog: Catalog,
    tier_set: TierSet,
    query: RollupQuery,
    ranges: IntArray,
    exhausted_names: set[str],
) -> Steps[IntArray]:
    """Return the rest of `ranges`, and add the sources whose rollups would answer none of it."""
    parts, ranges = split_range_array(ranges, tier_set.start, tier_set.source_end)
    try:
        reader = store.archive.tiers.open_reader(catalog, tier_set)
        match = reader.match_streams(query.addresses, query.rules)
        for seconds in _select_tiers(query, ranges):
            batches, ranges = _divide_ranges(ranges, seconds), ranges[:0]
            try:
                for index, batch in enumerate(batches):
                    stored = reader.read_rows(seconds, match, batch)
                    batches[index] = query.add_stored_rows(stored, batch)
                    del stored
                    yield
            finally:
                ranges = np.concatenate([ranges, *batches])
        if (match.has_same_rule | (match.indices < 0)).all():
            exhausted_names |= tier_set.sources
    except DamagedDataError as error:
        if tier_set in store.archive.tiers.list_tier_sets(catalog):
            _logger.warning("tier_set_discarded", error=str(error))
            store.archive.tiers.remove_tier_sets(catalog, [tier_set])
    return join_range_arrays([*parts, ranges])


def _select_tiers(query: RollupQuery, ranges: IntArray) -> list[int]:
    """Omit a tier if the edges that cut its buckets make the next one be read in full anyway."""
    if not len(ranges):
        return []
    start, end = find_period(ranges)
    edges = query.edges[query.edges.searchsorted(start, "right") : query.edges.searchsorted(end)]
    coarse_tiers = [
        seconds
        for seconds, finer_seconds in pairwise(TIER_SECONDS)
        if np.count_nonzero(edges % seconds) * GROUP_ROWS * finer_seconds < end - start
    ]
    return [*coarse_tiers, TIER_SECONDS[-1]]


def _divide_ranges(ranges: IntArray, bucket_seconds: int) -> list[IntArray]:
    """Return batches of whole sensors that need about `_STEP_ROWS` of a tier each."""
    if not len(ranges) or ranges[0, 0] == ranges[-1, 0]:
        return [ranges] if len(ranges) else []
    firsts = np.flatnonzero(np.diff(ranges[:, 0], prepend=-1))
    lasts = np.append(firsts[1:], len(ranges)) - 1
    # Either all the rows from a sensor's first range to its last, or a row group for each range.
    extents = (ranges[lasts, 2] - ranges[firsts, 1]) // bucket_seconds
    lengths = np.add.reduceat(ranges[:, 2] - ranges[:, 1], firsts) // bucket_seconds
    row_counts = np.minimum(extents, lengths + (lasts + 1 - firsts) * GROUP_ROWS)
    row_counts += min(GROUP_ROWS, MAX_PERIOD_SECONDS // bucket_seconds)
    return np.split(ranges, firsts[1:][np.diff(np.cumsum(row_counts) // _STEP_ROWS) > 0])


def _add_segment(
    store: Store, catalog: Catalog, segment: Segment, query: RollupQuery, ranges: IntArray
) -> Steps[IntArray]:
    """Add the rollups of `segment`, and return the rest of `ranges`."""
    parts, ranges = split_range_array(ranges, segment.start, segment.end)
    addresses = set(query.addresses[ranges[:, 0]].tolist())
    with store.handle_damage(segment.link):
        for rollups in store.archive.read_rollups(catalog, segment, addresses):
            rows = np.flatnonzero(np.isin(query.addresses, rollups.address))
            is_read = np.isin(ranges[:, 0], rows)
            if is_read.any():
                columns = _convert_rollups(
                    rollups,
                    segment,
                    query.addresses[rows],
                    [query.sensors[row] for row in rows.tolist()],
                )
                period, batch, ranges = (
                    (segment.start, segment.end),
                    ranges[is_read],
                    ranges[~is_read],
                )
                parts.append(query.add_dense_rows(columns, rows, period, batch, has_rules=False))
            yield
    return join_range_arrays([*parts, ranges])


def _convert_rollups(
    rollups: SegmentRollups, segment: Segment, addresses: IntArray, sensors: Sequence[SensorInfo]
) -> IntArray:
    """Return the rollups of `sensors` with shape [STORED_COLUMN_COUNT, sensors, buckets]."""
    bucket_count = (segment.end - segment.start) // ROLLUP_SECONDS
    columns = np.zeros((STORED_COLUMN_COUNT, len(sensors), bucket_count), np.int64)
    columns[GAP_DIGEST] = EMPTY_DIGEST
    error_bounds = np.array([sensor.error_bound for sensor in sensors])
    firsts = rollups.address.searchsorted(addresses)
    counts = rollups.address.searchsorted(addresses, "right") - firsts
    for error_bound in set(error_bounds.tolist()):
        rows = np.flatnonzero(error_bounds == error_bound)
        indices = expand_runs(firsts[rows], counts[rows], 1)
        cells = (rollups.start[indices] - segment.start) // ROLLUP_SECONDS
        cells += (rows * bucket_count).repeat(counts[rows])
        values = rollups.minimum[indices], rollups.mean[indices], rollups.maximum[indices]
        statistics = quantize_statistics(rollups.sample_count[indices], *values, error_bound)
        for column, source in zip(columns, statistics, strict=False):
            column.put(cells, source)
        columns[GAP_DIGEST].put(cells, 0)
    return columns
