"""Conversion of verified blocks to the means of their groups. Each second counts once."""

from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from operator import itemgetter

import numpy as np

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_values
from rokstad.drift.group import SHORT_ROW_SECONDS, SensorGroup
from rokstad.drift.means import MeanTable
from rokstad.protocol.ranges import Range, add_range, find_gaps, subtract_ranges
from rokstad.protocol.records import Block, Record
from rokstad.protocol.validity import Validity, get_validity
from rokstad.series.reads import SeriesStore
from rokstad.series.register import get_installed_range
from rokstad.storage.coverage import Coverage, SensorRange, clip_ranges

# Backfill does not advance the link's newest second, so the queue is also flushed at this size.
_MAX_QUEUED_BLOCKS = 2000
# A sensor counts as reporting if it is among the senders of this many blocks per sensor.
_RECENT_BLOCKS_PER_SENSOR = 3


class BlockIntake:
    """Queues blocks, adds them to the tables of their groups, and tracks each group's progress."""

    def __init__(self, groups: Sequence[SensorGroup]) -> None:
        # The blocks of one queue are converted together.
        self._queues: dict[tuple[SensorGroup, float, Validity], list[Block]] = defaultdict(list)
        self._queue_of = {
            sensor.address: self._queues[group, sensor.error_bound, get_validity(sensor)]
            for group in groups
            for sensor in group.installations.sensors
        }
        self._periods = {
            sensor.address: get_installed_range(sensor)
            for group in groups
            for sensor in group.installations.sensors
        }
        self._covered: Coverage = {address: [] for address in self._queue_of}
        # The ends and the senders are by column.
        self._ends = {group: [0] * len(group.sensors) for group in groups}
        self._senders: dict[SensorGroup, deque[int]] = {
            group: deque(maxlen=_RECENT_BLOCKS_PER_SENSOR * len(group.sensors)) for group in groups
        }
        self._queued_count = 0
        self._newest_end: int | None = None

    def load_means(self, store: SeriesStore, covered: Coverage) -> None:
        """Fill the empty tables with the newest of the `covered` ranges of `store`."""
        for group, senders in self._senders.items():
            ends = self._ends[group]
            for sensor in group.installations.sensors:
                if ranges := covered.get(sensor.address):
                    self._covered[sensor.address] = list(ranges)
                    column = group.columns[sensor.address]
                    ends[column] = max(ends[column], _find_progress(ranges))
            if end := max(ends):
                senders.extend(
                    column
                    for column, sensor in enumerate(group.sensors)
                    if ends[column] and get_installed_range(sensor)[1] >= end
                )
                _load_tables(group, store, covered, end)

    def find_missing_ranges(self, covered: Coverage) -> list[SensorRange]:
        """Return the address, start and end of the parts of `covered` that the tables lack."""
        missing = []
        newest_end = max((ranges[-1][1] for ranges in covered.values() if ranges), default=0)
        for group in self._senders:
            horizon = newest_end - group.long.capacity * group.long.row_seconds
            missing += [
                (address, *gap)
                for address in (sensor.address for sensor in group.installations.sensors)
                for gap in subtract_ranges(
                    clip_ranges(covered.get(address, ()), horizon, newest_end),
                    self._covered[address],
                )
            ]
        return missing

    def queue_blocks(self, records: Iterable[Record]) -> bool:
        """Queue the blocks among `records`, and return whether a flush is due."""
        previous, newest = self._newest_end, None
        for record in records:
            if type(record) is Block and record.stream_id in self._queue_of:
                self._queue_of[record.stream_id].append(record)
                self._queued_count += 1
                if newest is None or record.end > newest:
                    newest = record.end
        self._newest_end = newest = newest or previous
        has_new_row = (newest or 0) // SHORT_ROW_SECONDS != (previous or 0) // SHORT_ROW_SECONDS
        return has_new_row or self._queued_count >= _MAX_QUEUED_BLOCKS

    def flush_blocks(self) -> list[SensorGroup]:
        """Add the queued blocks to the tables, and return the groups concerned."""
        groups, self._queued_count = [], 0
        for (group, error_bound, validity), blocks in self._queues.items():
            if blocks:
                self._add_blocks(group, blocks, error_bound, validity)
                groups.append(group)
                blocks.clear()
        return list(dict.fromkeys(groups))

    def get_end(self, group: SensorGroup, address: int) -> int:
        """Return the end of a sensor's newest range in `group` that spans a short row, or 0."""
        return self._ends[group][group.columns[address]]

    def find_newest_row(self, group: SensorGroup) -> int | None:
        """Return the newest short row that half of the group's reporting sensors have completed."""
        ends = sorted(map(self._ends[group].__getitem__, set(self._senders[group])))
        return ends[len(ends) // 2] // group.short.row_seconds - 1 if ends else None

    def _add_blocks(
        self, group: SensorGroup, blocks: list[Block], error_bound: float, validity: Validity
    ) -> None:
        symbols = unpack_symbols([block.payload for block in blocks])
        values = reconstruct_values(symbols, error_bound)
        values[validity.find_invalid(values)] = np.nan
        fields: list[int] = []
        offset, senders, ends = 0, self._senders[group], self._ends[group]
        for block in blocks:
            address, start, end = block.stream_id, block.start, block.end
            covered, column = self._covered[address], group.columns[address]
            if covered and covered[-1][1] == start:
                gaps, covered[-1], progress = [(start, end)], (covered[-1][0], end), end
            else:
                gaps = list(find_gaps(covered, start, end))
                add_range(covered, start, end)
                index = bisect_right(covered, start, key=itemgetter(0))
                progress = _find_progress(covered[index - 1 : index])
            # Two devices of a series may have stored the same second.
            for gap_start, gap_end in clip_ranges(gaps, *self._periods[address]):
                fields += column, gap_start, gap_end, offset + gap_start - start
            ends[column] = max(ends[column], progress)
            senders.append(column)
            offset += end - start
        if offset != len(values):
            raise ValueError(f"blocks of {offset} seconds have {len(values)} symbols")
        runs = np.array(fields, np.int64).reshape(-1, 4)
        for table in group.tables:
            table.add_runs(runs, values)


def _find_progress(ranges: Sequence[Range]) -> int:
    """A range that is shorter than a row, such as a critical sample, completes none."""
    return max((end for start, end in ranges if end - start >= SHORT_ROW_SECONDS), default=0)


def _load_tables(group: SensorGroup, store: SeriesStore, covered: Coverage, end: int) -> None:
    """Load the rows up to `end`. As in a running monitor, those before an outage outlast it."""
    short, long = group.tables
    for table in group.tables:
        _load_table(table, group, store, covered, end)
    start = end - short.capacity * short.row_seconds
    earlier = [
        row for row in long.rows[long.list_slots()].tolist() if row * long.row_seconds < start
    ]
    if earlier and 2 * len(short.list_slots()) < short.capacity:
        _load_table(short, group, store, covered, min((earlier[-1] + 1) * long.row_seconds, start))


def _load_table(
    table: MeanTable, group: SensorGroup, store: SeriesStore, covered: Coverage, end: int
) -> None:
    rows = (end - 1) // table.row_seconds + np.arange(1 - table.capacity, 2)
    edges, sensors = rows * table.row_seconds, group.installations.sensors
    # The store may have blocks that are not yet committed, and would then count twice.
    included = [
        clip_ranges(covered.get(each.address, ()), *get_installed_range(each)) for each in sensors
    ]
    rollups = store.read_rollups(sensors, edges, included)
    columns = [group.columns[sensor.address] for sensor in sensors]
    means, counts = np.zeros(table.shape), np.zeros(table.shape, np.int64)
    np.add.at(counts.T, columns, rollups.count)
    weights = rollups.count / np.maximum(counts.T[columns], 1)
    np.add.at(means.T, columns, np.where(rollups.count > 0, rollups.mean, 0.0) * weights)
    table.load_means(int(rows[0]), means, counts)
