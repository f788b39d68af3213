"""Conversion of verified blocks to the means of their groups. Each second counts once."""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Sequence
from operator import attrgetter, itemgetter
from typing import NamedTuple

import numpy as np

from rokstad.drift.group import SHORT_ROW_SECONDS, SensorGroup
from rokstad.drift.stored_means import load_tables
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, find_gaps, subtract_ranges
from rokstad.protocol.records import Block, Record
from rokstad.protocol.validity import get_validity
from rokstad.protocol.value_batches import ValueBatch, decode_blocks
from rokstad.series.reads import SeriesStore
from rokstad.series.register import get_installed_range
from rokstad.storage.coverage import MAX_SECOND, Coverage, SensorRange, clip_ranges

# Backfill does not advance the link's newest second, so the queue is also flushed at this size.
_MAX_QUEUED_BLOCKS = 2000
# A sensor counts as reporting if it is among the senders of this many blocks per sensor.
_RECENT_BLOCKS_PER_SENSOR = 3


class _Installation(NamedTuple):
    """It supplies the seconds `[start, end)`, and every value in `(lower, upper)` is valid."""

    sensor: SensorInfo
    group: SensorGroup
    column: int
    start: int
    end: int
    lower: float
    upper: float
    # The seconds that it has added to the tables.
    covered: list[Range]


class BlockIntake:
    """Queues blocks, adds them to the tables of their groups, and tracks each group's progress."""

    def __init__(self, groups: Sequence[SensorGroup]) -> None:
        self._queue: list[Block] = []
        # By address.
        self._installations = {
            sensor.address: _Installation(
                sensor,
                group,
                group.columns[sensor.address],
                *get_installed_range(sensor),
                *get_validity(sensor).compute_inner_range(),
                [],
            )
            for group in groups
            for sensor in group.installations.sensors
        }
        # The ends and the senders are by column.
        self._ends = {group: [0] * len(group.sensors) for group in groups}
        self._senders: dict[SensorGroup, deque[int]] = {
            group: deque(maxlen=_RECENT_BLOCKS_PER_SENSOR * len(group.sensors)) for group in groups
        }
        self._newest_end = 0

    def load_means(self, store: SeriesStore, covered: Coverage) -> None:
        """Fill the empty tables with the newest of the `covered` ranges of `store`."""
        group_ends, loaded = dict[SensorGroup, int](), Coverage()
        for group, senders in self._senders.items():
            ends, sensors = self._ends[group], group.installations.sensors
            for sensor in sensors:
                column = group.columns[sensor.address]
                ends[column] = max(ends[column], _find_progress(covered.get(sensor.address, ())))
            # The tables span at most this, so older gaps take no memory.
            span = (group.long.capacity + 1) * group.long.row_seconds
            start = max(ends) - span - group.short.capacity * group.short.row_seconds
            for address in (sensor.address for sensor in sensors):
                loaded[address] = clip_ranges(covered.get(address, ()), start, MAX_SECOND)
                self._installations[address].covered[:] = loaded[address]
            if end := max(ends):
                senders.extend(
                    column
                    for column, sensor in enumerate(group.sensors)
                    if ends[column] and get_installed_range(sensor)[1] >= end
                )
                group_ends[group] = end
        load_tables(group_ends, store, loaded)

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
                    self._installations[address].covered,
                )
            ]
        return missing

    def queue_blocks(self, records: Iterable[Record]) -> bool:
        """Queue the blocks among `records`, and return whether a flush is due."""
        installations, previous = self._installations, self._newest_end
        if blocks := [e for e in records if type(e) is Block and e.stream_id in installations]:
            self._queue += blocks
            self._newest_end = max(map(attrgetter("end"), blocks))
        has_new_row = self._newest_end // SHORT_ROW_SECONDS != previous // SHORT_ROW_SECONDS
        return has_new_row or len(self._queue) >= _MAX_QUEUED_BLOCKS

    def flush_blocks(self) -> list[SensorGroup]:
        """Add the queued blocks to the tables, and return the groups concerned."""
        blocks, self._queue = self._queue, []
        if not blocks:
            return []
        bounds = [self._installations[each.stream_id].sensor.error_bound for each in blocks]
        return self._add_batch(decode_blocks(blocks, bounds))

    def get_end(self, group: SensorGroup, address: int) -> int:
        """Return the end of a sensor's newest range in `group` that spans a short row, or 0."""
        return self._ends[group][group.columns[address]]

    def find_newest_row(self, group: SensorGroup) -> int | None:
        """Return the newest short row that half of the group's reporting sensors have completed."""
        ends = sorted(map(self._ends[group].__getitem__, set(self._senders[group])))
        return ends[len(ends) // 2] // group.short.row_seconds - 1 if ends else None

    def _add_batch(self, batch: ValueBatch) -> list[SensorGroup]:
        # By group: the rows of the argument of `MeanTable.add_runs`, concatenated.
        fields: dict[SensorGroup, list[int]] = {group: [] for group in self._senders}
        columns = *batch[:4], batch.compute_extremes()
        for address, start, end, offset, (minimum, maximum, _) in zip(*columns, strict=True):
            sensor, group, column, first, last, lower, upper, covered = self._installations[address]
            if minimum <= lower or maximum >= upper:
                values = batch.values[offset : offset + end - start]
                values[get_validity(sensor).find_invalid(values)] = np.nan
            if covered and covered[-1][1] == start and first <= start and end <= last:
                covered[-1], progress = (covered[-1][0], end), end
                fields[group] += column, start, end, offset
            else:
                # Two devices of a series may have stored the same second.
                for gap in clip_ranges(find_gaps(covered, start, end), first, last):
                    fields[group] += column, *gap, offset + gap[0] - start
                add_range(covered, start, end)
                index = bisect_right(covered, start, key=itemgetter(0))
                progress = _find_progress(covered[index - 1 : index])
            if progress > self._ends[group][column]:
                self._ends[group][column] = progress
            self._senders[group].append(column)
        groups = [group for group, each in fields.items() if each]
        for group in groups:
            runs = np.array(fields[group], np.int64).reshape(-1, 4)
            for table in group.tables:
                table.add_runs(runs, batch.values)
        return groups


def _find_progress(ranges: Sequence[Range]) -> int:
    """A range that is shorter than a row, such as a critical sample, completes none."""
    return next((end for start, end in reversed(ranges) if end - start >= SHORT_ROW_SECONDS), 0)
