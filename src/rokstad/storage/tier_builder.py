"""Derivation of tier sets from a link's segments."""

import secrets
import zlib
from collections.abc import Sequence
from operator import is_
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.streams import get_address
from rokstad.steps import Steps
from rokstad.storage import policy
from rokstad.storage.aggregation import read_statistics
from rokstad.storage.coverage import DAY_SECONDS, clip_ranges, unpack_coverage
from rokstad.storage.errors import StorageError
from rokstad.storage.reduction import GAP_DIGEST, STORED_COLUMN_COUNT, fill_gap_digests
from rokstad.storage.rollup_query import RollupQuery
from rokstad.storage.rollups import ROLLUP_SECONDS
from rokstad.storage.segment import Segment
from rokstad.storage.statistics import STATISTIC_COUNT, build_validity_rules
from rokstad.storage.store import Store
from rokstad.storage.tier_set import MAX_PERIOD_SECONDS, TIER_SECONDS, TierSet, TierSetWriter

# The rows of the finest tier that are in memory at a time: 16 sensors for the longest period.
_BATCH_ROWS = 16 * MAX_PERIOD_SECONDS // ROLLUP_SECONDS


class TierPlan(NamedTuple):
    """The content of a new tier set. `sensors` is indexed by address."""

    link: str
    sensors: Sequence[SensorInfo]
    period: Range
    sources: Sequence[Segment]

    def create_tier_set(self, now: float) -> TierSet:
        """Return the description of the tier set, under a new name."""
        (start, end), sources = self.period, self.sources
        first_day = np.datetime64(start // DAY_SECONDS, "D")
        return TierSet(
            name=f"{first_day}_{(end - start) // DAY_SECONDS}d_{secrets.token_hex(6)}",
            start=start,
            end=end,
            sources=frozenset(source.name for source in sources),
            source_end=min(end, max(source.end for source in sources)),
            rule_checksum=_compute_rule_checksum(build_validity_rules(self.sensors), sources),
            written_at=now,
        )


class TierPlanner:
    """Finds the tier sets that are missing or outdated, and deletes those that are not current."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # By link: the immutable inputs for which nothing was left to write.
        self._settled_inputs: dict[str, tuple[object, ...]] = {}

    def list_plans(self, link: str, sensors: Sequence[SensorInfo], now: float) -> list[TierPlan]:
        """Return the link's tier sets that are due, newest first."""
        catalog, tiers = self._store.archive.get_catalog(link), self._store.archive.tiers
        inputs = segments, _, tier_sets = catalog.segments, sensors, tiers.list_tier_sets(catalog)
        if all(map(is_, inputs, self._settled_inputs.get(link, [None]))):
            return []
        tiers.remove_tier_sets(
            catalog, [each for each in tier_sets if each.sources - segments.keys()]
        )
        current = {(each.start, each.end): each for each in tiers.list_tier_sets(catalog)}
        newest_second = self._store.get_time_bounds(link)[1]
        # A tier set would be outdated by the compaction that is about to follow.
        if policy.plan_compaction(segments.values(), newest_second=newest_second, now=now):
            return []
        plans, is_settled, rules = [], True, build_validity_rules(sensors)
        for period, sources in policy.group_tier_sources(segments.values(), newest_second).items():
            tier_set = current.get(period)
            if tier_set and tier_set.rule_checksum == _compute_rule_checksum(rules, sources):
                if tier_set.sources.issuperset(source.name for source in sources):
                    continue
                if not policy.is_tier_update_due(tier_set, now):
                    is_settled = False
                    continue
            plans.append(TierPlan(link, sensors, period, sources))
        if is_settled and not plans:
            self._settled_inputs[link] = inputs
        return plans


def write_tier_set(store: Store, directory: Path, plan: TierPlan, now: float) -> Steps[TierSet]:
    """Write the files of a tier set. Its rows are a query's result, so earlier sets are reused."""
    link, sensors, (start, end), sources = plan
    # Seconds that have expired are unreadable, and no query includes them.
    first_second = max(start, store.get_time_bounds(link)[0])
    coverage = unpack_coverage(*(source.coverage for source in sources))
    if (address := max(map(get_address, coverage))) >= len(sensors):
        raise StorageError(f"the inventory has no sensor for {link=}, {address=}")
    tier_set = plan.create_tier_set(now)
    addresses, edges = sorted(coverage), np.arange(start, end + 1, ROLLUP_SECONDS)
    batch_size = _BATCH_ROWS // (edges.size - 1)
    with TierSetWriter(directory, tier_set) as writer:
        for offset in range(0, len(addresses), batch_size):
            batch = addresses[offset : offset + batch_size]
            members = [replace(sensors[get_address(key)], address=key) for key in batch]
            included = [clip_ranges(coverage[address], first_second, end) for address in batch]
            statistics = yield from read_statistics(store, link, members, edges, included)
            tiers = _derive_tiers(members, (start, end), included, statistics)
            writer.add_streams(np.array(batch), build_validity_rules(members), tiers)
            yield
        writer.write_layout()
    return tier_set


def call_reduction_kernels() -> None:
    """Call each kernel of a query and of a tier set, so that its signature can be recorded."""
    sensors, included = [SensorInfo("", "", "", "", address=0)], [[(0, 1)]]
    query = RollupQuery(sensors, np.arange(0, DAY_SECONDS + 1, ROLLUP_SECONDS))
    for _, ranges in query.iterate_reads(query.pack_ranges(included)):
        query.add_symbols(ranges, np.zeros(1, np.int64))
    _derive_tiers(sensors, (0, DAY_SECONDS), included, query.finish_statistics())


def _compute_rule_checksum(rules: IntArray, sources: Sequence[Segment]) -> int:
    """Return a checksum of those of a link's `rules` that apply to `sources`."""
    return zlib.crc32(rules[: max(source.address_limit for source in sources)].data)


def _derive_tiers(
    sensors: Sequence[SensorInfo],
    period: Range,
    included: Sequence[Sequence[Range]],
    statistics: IntArray,
) -> list[IntArray]:
    """Return the stored columns of each of `TIER_SECONDS`, given the finest one's `statistics`."""
    tiers: list[IntArray] = []
    for seconds in reversed(TIER_SECONDS):
        query = RollupQuery(sensors, np.arange(period[0], period[1] + 1, seconds))
        ranges = query.pack_ranges(included)
        if tiers:
            rows = np.arange(len(sensors))
            remaining = query.add_dense_rows(tiers[0], rows, period, ranges, has_rules=True)
            assert not len(remaining)
            statistics = query.finish_statistics()
        columns = np.empty((STORED_COLUMN_COUNT, *statistics.shape[1:]), np.int64)
        columns[:STATISTIC_COUNT] = statistics
        fill_gap_digests(ranges, period[0], seconds, columns[GAP_DIGEST])
        tiers.insert(0, columns)
    return tiers
