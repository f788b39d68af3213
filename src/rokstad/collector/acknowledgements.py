"""Cumulative acknowledgements, and the admissions that tell a device whether they are its own.

An acknowledgement applies to the devices that a beacon from its `since` on has confirmed, so it may
list an address only if that has had one stream for as long. After a restart, `since` must rise
before the address is listed again. Renewals with the old value first confirm all other devices
anew. One that misses them all reports its stream, and gets an admission of its own.
"""

from rokstad.arrays import allocation_free_kernel, shared_function
from rokstad.collector.coverage import UNBOUNDED
from rokstad.collector.frames import FrameBuilder
from rokstad.collector.sensor_table import SensorRow, SensorTable
from rokstad.protocol.beacon import Acknowledgement, Admission, BranchAcknowledgement
from rokstad.protocol.grants import CLAIM_BYTES, Grant, GrantKind, Terms
from rokstad.protocol.ranges import Range, add_range

# The longest time between two acknowledgements, unless no beacon is sent.
_MAX_PERIOD_SECONDS = 20
# An announcement lists at most this many ranges.
_MAX_RANGES = 16
# The admissions are renewed this many times at a session's start, and before `since` rises.
_RENEWAL_COUNT = 4
# An acknowledgement is accompanied by those of up to this many streams that it cannot list.
_NAMED_STREAM_COUNT = 2
# One acknowledgement in this many has a cell for claims.
_CLAIM_PERIOD = 6
# An earlier owner may not have raised `since` for a stream that was this recent at its last block.
_UNSETTLED_SECONDS = 120
_CLAIM = Grant(0, Terms(GrantKind.CLAIM), CLAIM_BYTES)


@shared_function
def _may_list(row: SensorRow) -> bool:
    """Omit a device that has just reported, since it would report again."""
    return not (row.needs_admission or row.is_identifying)


@allocation_free_kernel
def _find_common_end(table: SensorTable) -> int:
    """Return the least durable end, or -UNBOUNDED unless all sensors may be listed."""
    end = UNBOUNDED
    for row in table.rows:
        end = min(end, row.series.durable_end if _may_list(row) else -UNBOUNDED)
    return end


@allocation_free_kernel
def _count_waiting(table: SensorTable) -> tuple[int, int]:
    """Return how many sensors have stopped sampling, and how many wait for an admission."""
    stopped_count = unadmitted_count = 0
    for row in table.rows:
        stopped_count += row.sampled_until is not None
        unadmitted_count += row.needs_admission and row.rate.stream_id != 0 and row.is_reachable
    return stopped_count, unadmitted_count


class Acknowledger:
    """Chooses what each acknowledgement covers.

    Sensors never confirm one, so acknowledgements repeat for as long as the link exists. Each
    serves the sensor that has waited longest, and with it all that are about as far or further.
    """

    def __init__(self, table: SensorTable, block_length: int, second: int) -> None:
        self._table, self._tolerance = table, 2 * block_length
        self._rows = rows = table.rows
        # Whether beacons carry only renewals and provisional admissions, as at an edge.
        self.is_provisional = False
        self.is_claim_due = True
        self._period, self._due_second = min(block_length, _MAX_PERIOD_SECONDS), second
        self._served_rounds = [0] * len(rows)
        self._served_ends: list[int | None] = [None] * len(rows)
        self._round = 0
        newest_second = min(max((row.series.known_end for row in rows), default=second), second)
        settled_second = max(newest_second - _UNSETTLED_SECONDS, 0)
        # The addresses whose devices have been sent an admission that `_since` allows.
        self._settled = {
            row.address
            for row in rows
            if row.rate.durable_stream_id and row.rate.stream_second <= settled_second
        }
        self._since = max((rows[each].rate.stream_second for each in self._settled), default=0)
        for row in rows:
            row.needs_admission = row.address not in self._settled
        # By address: the beacon of an admission that waits for `_since` to rise.
        self._unsettled: dict[int, int] = {}
        # The value of `_since` after the remaining renewals, and the current one's next address.
        self._next_since, self._renewal_count, self._renewal_address = self._since, 0, 0
        self._repeat_renewals()

    @property
    def is_awaited(self) -> bool:
        """Whether a renewal is due, or a sensor that has stopped waits for `_since` to rise."""
        has_stopped = any(self._rows[each].sampled_until is not None for each in self._unsettled)
        return has_stopped or self._renewal_count > 0

    def _repeat_renewals(self) -> None:
        """Renew the admissions with the next beacons."""
        self._renewal_count, self._renewal_address = _RENEWAL_COUNT * bool(self._settled), 0

    def record_admission(self, item: Admission, second: int) -> None:
        """Note that the beacon of `second` has `item`."""
        row = self._rows[item.address]
        row.needs_admission, row.reported_second = not row.rate.durable_stream_id, None
        row.is_restarting = row.needs_provisional_admission = False
        self._settled.discard(item.address)
        self._unsettled.pop(item.address, None)
        if item.is_provisional:
            return
        if row.rate.stream_second <= self._since:
            self._settled.add(item.address)
        else:
            self._unsettled[item.address] = second

    def add_announcements(self, builder: FrameBuilder) -> None:
        """Add the renewal, the acknowledgement and the cell for claims that are due."""
        second = builder.beacon.second
        max_ranges = min(max(builder.max_beacon_size // 4 - 4, 1), _MAX_RANGES)
        is_due = second >= self._due_second
        if self._unsettled and not self._renewal_count and (is_due or self.is_awaited):
            self._raise_since()
        if is_due:
            self._round += 1
            self.is_claim_due |= not self._round % _CLAIM_PERIOD
            if self.is_provisional:
                self._renewal_count = max(self._renewal_count, 1)
        if self._renewal_count:
            self._add_renewal(builder, max_ranges)
        if is_due:
            for _ in range(_NAMED_STREAM_COUNT):
                self._acknowledge_unsettled(builder)
            item = self._create_acknowledgement(second - 1, max_ranges)
            if item is None or self.is_provisional or builder.add_announcement(item):
                # A sensor that has stopped sampling may be waiting for it.
                has_stopped = _count_waiting(self._table)[0] > 0
                self._due_second = second + self._period // (1 + 3 * has_stopped)
        if self.is_claim_due and self._may_grant_claim():
            self.is_claim_due = not builder.add_grant(_CLAIM)

    def _may_grant_claim(self) -> bool:
        """Each device that waits for a renewal or an admission would answer."""
        if self._renewal_count or not (self._settled or self._round >= _CLAIM_PERIOD):
            return False
        return not _count_waiting(self._table)[1]

    def _acknowledge_unsettled(self, builder: FrameBuilder) -> None:
        """Name the stream that has waited longest, since it may restart before `_since` rises."""
        address = min(self._unsettled, key=self._served_rounds.__getitem__, default=None)
        if address is None or self._round - self._served_rounds[address] < _RENEWAL_COUNT:
            return
        row, second = self._rows[address], builder.beacon.second
        if (end := row.series.get_durable_end()) is None or builder.add_announcement(
            BranchAcknowledgement(address, row.rate.stream_id, min(end, second - 1))
        ):
            self._served_rounds[address] = self._round

    def _raise_since(self) -> None:
        """Complete the last rise of `_since`, and begin the next one."""
        rows, self._since = self._rows, self._next_since
        for address in list(self._unsettled):
            if rows[address].rate.stream_second <= self._since:
                del self._unsettled[address]
                self._settled.add(address)
        # No renewal can list the unsettled devices, so `since` must not pass their admissions.
        first_second = min(self._unsettled.values(), default=0)
        for address in list(self._unsettled):
            if rows[address].needs_admission:
                del self._unsettled[address]
            elif (second := rows[address].rate.stream_second) <= first_second:
                self._next_since = max(self._next_since, second)
        if self._next_since > self._since:
            self._repeat_renewals()

    def _select_listed_rows(self) -> list[SensorRow]:
        return [row for row in self._rows if row.address in self._settled and _may_list(row)]

    def _add_renewal(self, builder: FrameBuilder, max_ranges: int) -> None:
        ranges: list[Range] = []
        for row in self._select_listed_rows():
            if row.address >= self._renewal_address:
                add_range(ranges, row.address, row.address + 1)
        item = Acknowledgement(None, tuple(ranges[:max_ranges]), self._since or None)
        if not ranges or builder.add_announcement(item):
            self._renewal_address = ranges[max_ranges][0] if len(ranges) > max_ranges else 0
            self._renewal_count -= not self._renewal_address

    def _create_acknowledgement(self, second: int, max_ranges: int) -> Acknowledgement | None:
        """Return the next acknowledgement, or None if nothing is durable."""
        count, until = len(self._rows), min(_find_common_end(self._table), second)
        if len(self._settled) == count and second - until <= self._tolerance:
            self._served_rounds = [self._round] * count
            return Acknowledgement(until, ((0, count),), self._since or None)
        ends = {
            row.address: min(end, second)
            for row in self._select_listed_rows()
            if (end := row.series.get_durable_end()) is not None
        }
        if not ends:
            return None
        advancing = [address for address, end in ends.items() if end != self._served_ends[address]]
        # Every fourth round repeats for sensors that have stopped, in case they missed it.
        candidates = advancing if advancing and self._round % 4 else ends
        first = min(candidates, key=lambda address: (self._served_rounds[address], ends[address]))
        peers = (ends[address] for address in advancing)
        until = min([ends[first], *(end for end in peers if end >= ends[first] - self._tolerance)])

        ranges: list[Range] = []
        for address, end in ends.items():
            if end >= until:
                add_range(ranges, address, address + 1)
        index = next(index for index, (_, high) in enumerate(ranges) if first < high)
        ranges = ranges[max(0, min(index, len(ranges) - max_ranges)) :][:max_ranges]
        for low, high in ranges:
            for address in range(low, high):
                if ends[address] == until or (
                    advancing and ends[address] <= until + self._tolerance
                ):
                    self._served_rounds[address] = self._round
                if ends[address] == until:
                    self._served_ends[address] = until
        return Acknowledgement(until, tuple(ranges), self._since or None)
