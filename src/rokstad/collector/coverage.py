"""Which seconds of each sensor are decoded, which are durable, and which are outstanding."""

from bisect import bisect_right
from collections.abc import Mapping, Sequence
from itertools import groupby

import numpy as np

from rokstad.arrays import IntArray, allocation_free_kernel
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, find_gaps
from rokstad.protocol.rates import Limits
from rokstad.protocol.records import (
    Block,
    LinkSummary,
    LostRange,
    NewestReading,
    Record,
    SeriesStart,
)
from rokstad.structs import compiled_struct, interpreted_method

# Stands for the missing end of an installation.
UNBOUNDED = 1 << 62
_NO_RANGE = -UNBOUNDED, -UNBOUNDED
_NO_RANGES: list[Range] = []


@allocation_free_kernel
def has_markers(symbols: IntArray) -> bool:
    """Return whether a block has an ABSENT or OVERWRITTEN symbol."""
    is_found = False
    for symbol in symbols:
        is_found |= (symbol == ABSENT) | (symbol == OVERWRITTEN)
    return is_found


def _is_critical(symbol: int, limits: Limits) -> bool:
    low, high = limits
    is_beyond = (low is not None and symbol <= low) or (high is not None and symbol >= high)
    return is_beyond and symbol != MISSING


def _count_seconds(ranges: Sequence[Range]) -> int:
    return sum(end - start for start, end in ranges)


def _extend_last_range(ranges: list[Range], end: int) -> list[Range]:
    if ranges and ranges[-1][1] != end:
        ranges[-1] = ranges[-1][0], end
    return ranges


@compiled_struct
class Series:
    """One sensor's coverage. Lost ranges count as covered, since nothing more can be requested.

    `start` is the first unexpired second of the branch. An acknowledgement is
    cumulative, so every second from there on is collected, also before `valid_from`.
    Kernels extend the last known and the last durable range, and the lists follow when read.
    """

    start: int | None
    valid_from: int
    valid_until: int
    # The end of the known seconds that follow `installed_start` without a gap, and that of the
    # durable or expired prefix of the series. Each is -UNBOUNDED without such seconds.
    prefix_end: int
    durable_end: int
    _horizon: int
    _known_count: int
    # The last known range, and the end of the last durable one.
    _last_start: int
    _last_end: int
    _last_durable_end: int

    _known: list[Range] = _NO_RANGES
    _durable: list[Range] = _NO_RANGES
    _is_start_durable: bool = False
    newest: NewestReading | None = None

    def __init__(
        self, sensor: SensorInfo, summary: LinkSummary, repairing: Sequence[Range]
    ) -> None:
        self.valid_from = -UNBOUNDED if sensor.valid_from is None else sensor.valid_from
        self.valid_until = UNBOUNDED if sensor.valid_until is None else sensor.valid_until
        if sensor.is_abandoned:
            self.valid_until = -UNBOUNDED
        self._horizon = -UNBOUNDED
        self.start = summary.series_starts.get(sensor.address)
        self._is_start_durable = self.start is not None
        self.newest = summary.newest.get(sensor.address)
        self._durable = list(summary.covered.get(sensor.address, ()))
        for lost_range in summary.lost.get(sensor.address, ()):
            add_range(self._durable, *lost_range)
        self._known = list(self._durable)
        for repairing_range in repairing:
            add_range(self._known, *repairing_range)
        self._known_count = _count_seconds(self._known)
        self._last_start, self._last_end = self._known[-1] if self._known else _NO_RANGE
        self._last_durable_end = self._durable[-1][1] if self._durable else -UNBOUNDED
        self._update_ends()

    @property
    def known(self) -> list[Range]:
        """The seconds that are decoded or lost, or that repair will supply."""
        return _extend_last_range(self._known, self._last_end)

    @property
    def known_end(self) -> int:
        """The second after the newest known one, or after the newest reading."""
        return max(self._last_end, self.newest.end) if self.newest else self._last_end

    @property
    def installed_start(self) -> int:
        """The first second that the installation has, or may have while `start` is unknown."""
        return self.valid_from if self.start is None else max(self.start, self.valid_from)

    def set_horizon(self, horizon: int) -> None:
        """Neither request nor wait for the seconds before `horizon`, which no replica keeps."""
        self._horizon = horizon
        if self.start is not None and self.start < horizon:
            self.start = horizon
        self._update_ends()

    def find_unknown(self, start: int, end: int) -> list[Range]:
        """Return the parts of `[start, end)` that are to be collected and not yet known."""
        if start < self._horizon or end > self.valid_until:
            start, end = max(start, self._horizon), min(end, self.valid_until)
        return find_gaps(self.known, start, end)

    def find_next_unknown(self, second: int) -> int:
        """Return the first such second from `second` on, or UNBOUNDED."""
        if second < self._horizon:
            second = self._horizon
        if second < self._last_start:
            known = self._known
            if (index := bisect_right(known, (second, UNBOUNDED))) and second < known[index - 1][1]:
                second = known[index - 1][1]
        elif second < self._last_end:
            second = self._last_end
        return second if second < self.valid_until else UNBOUNDED

    def is_durable(self, second: int) -> bool:
        """Return whether `second` is on a majority of replicas, or will never be stored."""
        is_collected = self._horizon <= second < self.valid_until
        return not (is_collected and find_gaps(self._list_durable(), second, second + 1))

    def count_outstanding(self, end: int) -> int:
        """Return the number of unknown seconds of the series before `end`."""
        start = self.start
        if start is None or (self._last_start <= start and end <= self._last_end):
            return 0
        # Adding zero turns Numba's optional into an integer.
        return self._count_gaps(start + 0, min(end, self.valid_until))

    @interpreted_method
    def _count_gaps(self, start: int, end: int) -> int:
        known = self.known
        # A backlog has many gaps, so the few outside it are subtracted from all unknown seconds.
        outside = find_gaps(known, -UNBOUNDED, start) + find_gaps(known, max(start, end), UNBOUNDED)
        return 2 * UNBOUNDED - self._known_count - _count_seconds(outside)

    def record_bounds(self, address: int, first_second: int, oldest_second: int) -> list[Record]:
        """Return the records that follow from a device's first and oldest timestamps."""
        records: list[Record] = []
        first_second = max(first_second, self._horizon)
        if self.start is None or first_second < self.start:
            self.start = min(first_second, self.known[0][0]) if self.known else first_second
            self.start, self._is_start_durable = max(self.start, self._horizon), False
            records.append(SeriesStart(address, self.start))
            self._update_ends()
        lost = self._claim_unknown(self.start, oldest_second)
        return records + [LostRange(address, *each) for each in lost]

    def record_symbols(self, address: int, start: int, symbols: IntArray) -> list[Record]:
        """Return the records for what is new in the verified `symbols`, which may have markers."""
        if not has_markers(symbols):
            if self.can_append(start, end := start + len(symbols)):
                self.append_range(end)
                return [Block(address, start, end, pack_symbols(symbols))]
            return [
                Block(address, low, high, pack_symbols(symbols[low - start : high - start]))
                for low, high in self._claim_unknown(start, end)
            ]
        records: list[Record] = []
        high, is_marker = start, (symbols == ABSENT) | (symbols == OVERWRITTEN)
        for marker, run in groupby((symbols * is_marker).tolist()):
            low, high = high, high + len(list(run))
            if not marker:
                records += self.record_symbols(address, low, symbols[low - start : high - start])
            elif marker == OVERWRITTEN:
                records += [LostRange(address, *each) for each in self._claim_unknown(low, high)]
            elif high < start + len(symbols):
                records += self.record_bounds(address, high, high)
        return records

    def can_append(self, start: int, end: int) -> bool:
        """Return whether `[start, end)` is to be collected, and all before it is known."""
        is_collected = self.valid_from <= start >= self._horizon and end <= self.valid_until
        return is_collected and self.prefix_end == start == self._last_end

    def append_range(self, end: int) -> None:
        """Mark the seconds before `end` as known, where `can_append` has allowed that."""
        self._known_count += end - self._last_end
        self._last_end = self.prefix_end = end

    def record_newest(self, reading: NewestReading, limits: Limits) -> list[Record]:
        """Return the records for `reading`. One that crosses `limits` is also a block."""
        end, previous = self.known_end, self.newest
        is_new = max(end, self.valid_from) <= reading.second < self.valid_until
        if not is_new or reading.symbol in (ABSENT, OVERWRITTEN):
            return []
        self.newest = reading
        self._update_prefix_end()
        was_critical = previous and previous.end == end and _is_critical(previous.symbol, limits)
        if was_critical or not _is_critical(reading.symbol, limits):
            return [reading]
        symbols = np.array([reading.symbol], np.int64)
        return [reading, *self.record_symbols(reading.stream_id, reading.second, symbols)]

    def confirm_range(self, start: int, end: int) -> None:
        """Note that `[start, end)` is on a majority of replicas."""
        is_known = self._last_start <= start <= end <= min(self._last_end, self.valid_until)
        if is_known and start == self.durable_end == self._last_durable_end:
            self.durable_end = self._last_durable_end = end
        else:
            self._add_durable(start, end)

    def confirm_start(self, start: int) -> None:
        """Note that the series start `start` is on a majority of replicas."""
        if self.start is None or start <= self.start:
            self.start, self._is_start_durable = max(start, self._horizon), True
            self._update_ends()

    def get_durable_end(self) -> int | None:
        """Return `durable_end`, or None without a durable or expired prefix."""
        return self.durable_end if self.durable_end > -UNBOUNDED else None

    def _list_durable(self) -> list[Range]:
        return _extend_last_range(self._durable, self._last_durable_end)

    @interpreted_method
    def _add_durable(self, start: int, end: int) -> None:
        if start < end:
            add_range(self._list_durable(), start, end)
            self._last_durable_end = self._durable[-1][1]
            self._add_known(start, end)
            self._update_durable_end()

    def _claim_unknown(self, start: int, end: int) -> list[Range]:
        """Mark `[start, end)` as known, and return the parts that were not, cut at `valid_from`."""
        first = self._horizon if self.start is None else self.start
        start, end = max(start, first), min(end, self.valid_until)
        if start < self.valid_from < end:
            return self._add_known(start, self.valid_from) + self._add_known(self.valid_from, end)
        return self._add_known(start, end)

    def _add_known(self, start: int, end: int) -> list[Range]:
        gaps = find_gaps(known := self.known, start, end)
        for low, high in gaps:
            add_range(known, low, high)
            self._known_count += high - low
        if gaps:
            self._last_start, self._last_end = known[-1]
            self._update_prefix_end()
        return gaps

    def _update_ends(self) -> None:
        self._update_prefix_end()
        self._update_durable_end()

    def _update_prefix_end(self) -> None:
        self.prefix_end = -UNBOUNDED
        if self.start is not None and self._known:
            self.prefix_end = min(self.find_next_unknown(self.installed_start), self.known_end)

    def _update_durable_end(self) -> None:
        first, self.durable_end = self.start, -UNBOUNDED
        if first is not None and self._is_start_durable and first < self.valid_until:
            index = bisect_right(durable := self._list_durable(), (first, UNBOUNDED))
            if index and first < durable[index - 1][1]:
                self.durable_end = min(durable[index - 1][1], self.valid_until)
            elif first == self._horizon:
                self.durable_end = first


def load_series(
    sensors: Sequence[SensorInfo], summary: LinkSummary, repairing: Mapping[int, Sequence[Range]]
) -> list[Series]:
    """Return each sensor's coverage, by address."""
    return [Series(sensor, summary, repairing.get(sensor.address, ())) for sensor in sensors]
