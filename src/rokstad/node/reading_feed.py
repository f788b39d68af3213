"""The committed readings of an owned link, as the alarm and drift workers receive them."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from itertools import islice

from rokstad.context.node_context import NodeContext
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.records import Block, Envelope, NewestReading, Record
from rokstad.protocol.value_batches import ValueRecord
from rokstad.series.reads import SeriesStore
from rokstad.series.register import get_installed_range, has_bounds
from rokstad.series.stored import find_series_coverage
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, Coverage, SensorRange
from rokstad.storage.envelopes import list_envelopes

# This many queued records cause a step, as in a replay at a high speed.
_WAKEUP_COUNT = 300
# Further records are not queued, and are read from the store instead.
_MAX_QUEUED_RECORDS = 20_000
# The stored readings that one step reads.
_MAX_CATCH_UP_READINGS = 200_000
# The ranges of those readings. Evaluating one takes about 10 µs of the event loop.
_MAX_CATCH_UP_RANGES = 4096

_VALUE_TYPES = Block, NewestReading, Envelope
_UNBOUNDED = MIN_SECOND, MAX_SECOND


class ReadingFeed:
    """The committed readings of a link: from a queue, or from the store if that missed any.

    It omits the readings that the register excludes from their sensor's series.
    """

    def __init__(self, context: NodeContext, owned: OwnedLink) -> None:
        self._context, self._owned = context, owned
        self.queue: list[Record] = []
        # Whether the summary may have readings that are neither evaluated nor queued.
        self.is_behind = True
        # How often repair has changed the summary, or its read quorum has changed.
        self.repair_count = 0
        self.wakeup = asyncio.Event()
        # An inventory, and the seconds of those of its installations that have a start or an end.
        self._sensors: Sequence[SensorInfo] = ()
        self._bounds: dict[int, Range] = {}

    @property
    def store(self) -> SeriesStore:
        return SeriesStore(self._context.store, self._owned.link, self._owned.view)

    def get_series_end(self, address: int) -> int:
        """Return the second from which `address` supplies no reading, or MAX_SECOND."""
        return self._get_bounds().get(address, _UNBOUNDED)[1]

    def list_newest_readings(self) -> list[NewestReading]:
        """Return the stored readings that have arrived ahead of their blocks."""
        readings = self._owned.summary.newest.values()
        return [each for each in readings if each.end <= self.get_series_end(each.stream_id)]

    def add_records(self, records: Sequence[Record]) -> None:
        """Queue the `records` of a `RecordsCommitted`."""
        if records and len(self.queue) < _MAX_QUEUED_RECORDS:
            self.queue += records
        else:
            self.is_behind = True
            self.repair_count += not records
        if len(self.queue) >= _WAKEUP_COUNT:
            self.wakeup.set()

    def take_records(self, count: int | None = None) -> list[ValueRecord]:
        """Remove the first `count` queued records, or all, and return those that have values.

        If the queue may have missed any, all includes the stored newest readings and envelopes.
        """
        queued, bounds = self.queue[:count], self._get_bounds()
        del self.queue[:count]
        records = [each for each in queued if isinstance(each, _VALUE_TYPES)]
        if bounds:
            records = [e for e in records if e.stream_id not in bounds or self._is_included(e)]
        if self.is_behind and count is None:
            records += self.list_newest_readings()
            records += filter(self._is_included, list_envelopes(self._owned.summary))
        return records

    async def read_missed_blocks(
        self, find_missing: Callable[[Coverage], Iterable[SensorRange]]
    ) -> tuple[list[Block], bool]:
        """Return a batch of the ranges that `find_missing` yields, and if more are ready."""
        if not self.is_behind:
            return [], False
        self.is_behind = False
        sensors = self._context.configuration.links[self._owned.link]
        covered = find_series_coverage(sensors, self._owned.summary)
        ranges = list(islice(find_missing(covered), _MAX_CATCH_UP_RANGES))
        blocks = await self.read_blocks(ranges, _MAX_CATCH_UP_READINGS)
        is_partial = sum(block.end - block.start for block in blocks) < _count_readings(ranges)
        is_partial |= len(ranges) == _MAX_CATCH_UP_RANGES
        self.is_behind |= is_partial
        if has_more := is_partial and bool(blocks):
            self.wakeup.set()
        return blocks, has_more

    async def read_blocks(
        self, ranges: Iterable[SensorRange], max_readings: int | None = None
    ) -> list[Block]:
        """Return the stored part of `ranges`, or at most `max_readings` of it."""
        ranges = [
            (address, start, clipped_end)
            for address, start, end in ranges
            if start < (clipped_end := min(end, self.get_series_end(address)))
        ]
        if not ranges:
            return []
        count = max_readings or _count_readings(ranges)
        return await asyncio.to_thread(self.store.read_blocks, ranges, count)

    def _get_bounds(self) -> dict[int, Range]:
        # Like the rules, this inventory can be newer than that of the epoch.
        if (sensors := self._context.configuration.links[self._owned.link]) is not self._sensors:
            bounded = filter(has_bounds, sensors)
            self._sensors = sensors
            self._bounds = {each.address: get_installed_range(each) for each in bounded}
        return self._bounds

    def _is_included(self, record: ValueRecord) -> bool:
        start, end = self._get_bounds().get(record.stream_id, _UNBOUNDED)
        if isinstance(record, Envelope):
            return start <= record.start and record.end <= end
        # The store supplies the part of a block before `end`.
        self.is_behind |= record.start < end < record.end
        return start < record.end <= end


def _count_readings(ranges: Iterable[SensorRange]) -> int:
    return sum(end - start for _, start, end in ranges)
