"""Fills the tables of a link's groups from the store, as a new owner does."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.drift.group import SensorGroup
from rokstad.drift.means import MeanTable
from rokstad.series.reads import SeriesStore
from rokstad.series.register import get_installed_range
from rokstad.storage.coverage import Coverage, clip_ranges


class _Load(NamedTuple):
    """`table` of `group` is to get its rows up to second `end`."""

    group: SensorGroup
    table: MeanTable
    end: int

    @property
    def first_row(self) -> int:
        return (self.end - 1) // self.table.row_seconds + 1 - self.table.capacity


def load_tables(ends: Mapping[SensorGroup, int], store: SeriesStore, covered: Coverage) -> None:
    """Load each group's rows up to its end. As in a running monitor, they outlast an outage."""
    loads = [_Load(group, table, end) for group, end in ends.items() for table in group.tables]
    _run_loads(loads, store, covered)
    loads = []
    for group, end in ends.items():
        short, long = group.tables
        start = end - short.capacity * short.row_seconds
        rows = long.rows[long.list_slots()].tolist()
        earlier = [row for row in rows if row * long.row_seconds < start]
        if earlier and 2 * len(short.list_slots()) < short.capacity:
            loads.append(_Load(group, short, min((earlier[-1] + 1) * long.row_seconds, start)))
    _run_loads(loads, store, covered)


def _run_loads(loads: Sequence[_Load], store: SeriesStore, covered: Coverage) -> None:
    """The groups' readings are interleaved in the log, so tables of similar rows share a read."""
    newest_end, batches = max((each.end for each in loads), default=0), defaultdict(list)
    for each in loads:
        seconds, capacity = each.table.row_seconds, each.table.capacity
        batches[seconds, capacity, (newest_end - each.end) // (seconds * capacity)].append(each)
    for (seconds, capacity, _), batch in batches.items():
        first_row, last_row = (select(each.first_row for each in batch) for select in (min, max))
        sensors = [sensor for each in batch for sensor in each.group.installations.sensors]
        # The store may have blocks that are not yet committed, and would then count twice.
        included = [
            clip_ranges(covered[each.address], *get_installed_range(each)) for each in sensors
        ]
        edges = np.arange(first_row, last_row + capacity + 1) * seconds
        rollups, end = store.read_rollups(sensors, edges, included), 0
        for each in batch:
            start, end = end, end + len(each.group.installations.sensors)
            offset = each.first_row - first_row
            cells = np.s_[start:end, offset : offset + capacity]
            _fill_table(each, rollups.mean[cells], rollups.count[cells])


def _fill_table(load: _Load, sensor_means: FloatArray, sensor_counts: IntArray) -> None:
    """Both arrays are [installations, rows]. The installations of a series share a column."""
    group, table = load.group, load.table
    columns = [group.columns[sensor.address] for sensor in group.installations.sensors]
    means, counts = np.zeros(table.shape), np.zeros(table.shape, np.int64)
    np.add.at(counts.T, columns, sensor_counts)
    weights = sensor_counts / np.maximum(counts.T[columns], 1)
    np.add.at(means.T, columns, np.where(sensor_counts > 0, sensor_means, 0.0) * weights)
    table.load_means(load.first_row, means, counts)
