"""Reads of a store by address, through a view."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, subtract_ranges
from rokstad.protocol.records import Block, LinkSummary
from rokstad.protocol.streams import get_address
from rokstad.series.view import SeriesView, Source, clip_sources
from rokstad.steps import Steps, run_all_steps
from rokstad.storage.aggregation import add_statistics, convert_statistics
from rokstad.storage.coverage import SensorRange
from rokstad.storage.rollup_query import RollupQuery
from rokstad.storage.rollups import Rollups
from rokstad.storage.store import Store


class SeriesStore:
    """The part of a link's stored readings that `view` selects, by address."""

    def __init__(self, store: Store, link: str, view: SeriesView | None = None) -> None:
        self._store, self._link, self._view = store, link, view or SeriesView((), LinkSummary())

    def read_blocks(self, ranges: Iterable[SensorRange], max_readings: int) -> list[Block]:
        """See `Store.read_blocks`."""
        located = [
            part
            for address, start, end in ranges
            for part in clip_sources(self._view.get_sources(address), start, end)
        ]
        blocks = self._store.read_blocks(self._link, located, max_readings)
        if all(part.stream_id == get_address(part.stream_id) for part in located):
            return blocks
        blocks = [replace(each, stream_id=get_address(each.stream_id)) for each in blocks]
        return sorted(blocks, key=lambda each: each.start)

    def read_rollups(
        self, sensors: Sequence[SensorInfo], edges: IntArray, included: Sequence[Sequence[Range]]
    ) -> Rollups:
        """Like `read_series_statistics`, as values, and without the seconds that are not stored."""
        store, link, view = self._store, self._link, self._view
        stored = view.select_coverage(store.get_coverage(link, int(edges[0]), int(edges[-1])))
        included = [
            subtract_ranges(ranges, subtract_ranges(ranges, stored.get(sensor.address, ())))
            for sensor, ranges in zip(sensors, included, strict=True)
        ]
        sources = [view.get_sources(each.address) for each in sensors]
        steps = read_series_statistics(store, link, sensors, sources, edges, included)
        return convert_statistics(run_all_steps(steps), sensors)


def read_series_statistics(
    store: Store,
    link: str,
    sensors: Sequence[SensorInfo],
    sources: Sequence[Sequence[Source]],
    edges: IntArray,
    included: Sequence[Sequence[Range]],
) -> Steps[IntArray]:
    """Like `read_statistics`, given the `sources` of each sensor's `included` seconds."""
    query = RollupQuery(sensors, edges)
    ids = [list(dict.fromkeys(each.stream_id for each in row)) for row in sources]
    for index in range(max(map(len, ids), default=0)):
        keys = [row[min(index, len(row) - 1)] for row in ids]
        query.addresses = np.array(keys, np.int64)
        selected = [
            _select_ranges(ranges, row, key) if index < len(row_ids) else ()
            for ranges, row, row_ids, key in zip(included, sources, ids, keys, strict=True)
        ]
        yield from add_statistics(store, link, query, selected)
    return query.finish_statistics()


def _select_ranges(ranges: Sequence[Range], sources: Sequence[Source], key: int) -> Sequence[Range]:
    others = [(each.start, each.end) for each in sources if each.stream_id != key]
    return subtract_ranges(ranges, others) if others else ranges
