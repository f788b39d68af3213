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

# Stands for the missing end of an installation.
UNBOUNDED = 1 << 62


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


class Series:
    """One sensor's coverage. Lost ranges count as covered, since nothing more can be requested.

    `start` is the first unexpired second of the branch. An acknowledgement is
    cumulative, so every second from there on is collected, also before `valid_from`.
    `prefix_end` is the end of the known seconds that follow `installed_start` without a gap, or
    None without either.
    """

    __slots__ = (
        "_horizon", "_known_count", "durable", "is_start_durable", "known", "newest", "prefix_end",
        "start", "valid_from", "valid_until",
    )  # fmt: skip

    def __init__(
        self, sensor: SensorInfo, summary: LinkSummary, repairing: Sequence[Range]
    ) -> None:
        self.valid_from = -UNBOUNDED if sensor.valid_from is None else sensor.valid_from
        self.valid_until = UNBOUNDED if sensor.valid_until is None else sensor.valid_until
        if sensor.is_abandoned:
            self.valid_until = -UNBOUNDED
        self._horizon = -UNBOUNDED
        self.start = summary.series_starts.get(sensor.address)
        self.is_start_durable = self.start is not None
        self.newest = summary.newest.get(sensor.address)
        self.durable: list[Range] = list(summary.covered.get(sensor.address, ()))
        for lost_range in summary.lost.get(sensor.address, ()):
            add_range(self.durable, *lost_range)
        self.known = list(self.durable)
        for repairing_range in repairing:
            add_range(self.known, *repairing_range)
        self._known_count = _count_seconds(self.known)
        self.prefix_end: int | None
        self._update_prefix_end()

    @property
    def known_end(self) -> int:
        """The second after the newest known one, or after the newest reading."""
        end = self.known[-1][1] if self.known else -UNBOUNDED
        return max(end, self.newest.end) if self.newest else end

    @property
    def installed_start(self) -> int:
        """The first second that the installation has, or may have while `start` is unknown."""
        return self.valid_from if self.start is None else max(self.start, self.valid_from)

    def set_horizon(self, horizon: int) -> None:
        """Neither request nor wait for the seconds before `horizon`, which no replica keeps."""
        self._horizon = horizon
        if self.start is not None and self.start < horizon:
            self.start = horizon
            self._update_prefix_end()

    def find_unknown(self, start: int, end: int) -> list[Range]:
        """Return the parts of `[start, end)` that are to be collected and not yet known."""
        if start < self._horizon or end > self.valid_until:
            start, end = max(start, self._horizon), min(end, self.valid_until)
        return find_gaps(self.known, start, end)

    def find_next_unknown(self, second: int) -> int:
        """Return the first such second from `second` on, or UNBOUNDED."""
        known, second = self.known, second if second > self._horizon else self._horizon
        if (index := bisect_right(known, (second, UNBOUNDED))) and second < known[index - 1][1]:
            second = known[index - 1][1]
        return second if second < self.valid_until else UNBOUNDED

    def is_durable(self, second: int) -> bool:
        """Return whether `second` is on a majority of replicas, or will never be stored."""
        is_collected = self._horizon <= second < self.valid_until
        return not (is_collected and find_gaps(self.durable, second, second + 1))

    def count_outstanding(self, end: int) -> int:
        """Return the number of unknown seconds of the series before `end`."""
        start, known = self.start, self.known
        if start is None or (known and known[0][0] <= start and end <= known[0][1]):
            return 0
        end = min(end, self.valid_until)
        # A backlog has many gaps, so the few outside it are subtracted from all unknown seconds.
        outside = find_gaps(known, -UNBOUNDED, start) + find_gaps(known, max(start, end), UNBOUNDED)
        return 2 * UNBOUNDED - self._known_count - _count_seconds(outside)

    def record_bounds(self, address: int, first_second: int, oldest_second: int) -> list[Record]:
        """Return the records that follow from a device's first and oldest timestamps."""
        records: list[Record] = []
        first_second = max(first_second, self._horizon)
        if self.start is None or first_second < self.start:
            self.start = min(first_second, self.known[0][0]) if self.known else first_second
            self.start, self.is_start_durable = max(self.start, self._horizon), False
            records.append(SeriesStart(address, self.start))
            self._update_prefix_end()
        lost = self._claim_unknown(self.start, oldest_second)
        return records + [LostRange(address, *each) for each in lost]

    def record_symbols(self, address: int, start: int, symbols: IntArray) -> list[Record]:
        """Return the records for what is new in the verified `symbols`, which may have markers."""
        if not has_markers(symbols):
            return [
                Block(address, low, high, pack_symbols(symbols[low - start : high - start]))
                for low, high in self._claim_unknown(start, start + len(symbols))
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
        return is_collected and self.prefix_end == start == self.known[-1][1]

    def append_range(self, end: int) -> None:
        """Mark the seconds before `end` as known, where `can_append` has allowed that."""
        start, previous_end = self.known[-1]
        self.known[-1], self.prefix_end = (start, end), end
        self._known_count += end - previous_end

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
        add_range(self.durable, start, end)
        if not (self.known and self.known[-1][0] <= start and end <= self.known[-1][1]):
            self._add_known(start, end)

    def confirm_start(self, start: int) -> None:
        """Note that the series start `start` is on a majority of replicas."""
        if self.start is None or start <= self.start:
            self.start, self.is_start_durable = max(start, self._horizon), True
            self._update_prefix_end()

    def get_durable_end(self) -> int | None:
        """Return the end of the durable or expired prefix of the series, or None if it is empty."""
        if (first := self.start) is None or not self.is_start_durable:
            return None
        for start, end in self.durable:
            if start <= first < end and first < self.valid_until:
                return end if end < self.valid_until else self.valid_until
        return first if self._horizon == first < self.valid_until else None

    def _claim_unknown(self, start: int, end: int) -> list[Range]:
        """Mark `[start, end)` as known, and return the parts that were not, cut at `valid_from`."""
        first = self._horizon if self.start is None else self.start
        start, end = max(start, first), min(end, self.valid_until)
        if start < self.valid_from < end:
            return self._add_known(start, self.valid_from) + self._add_known(self.valid_from, end)
        return self._add_known(start, end)

    def _add_known(self, start: int, end: int) -> list[Range]:
        gaps = find_gaps(self.known, start, end)
        for low, high in gaps:
            add_range(self.known, low, high)
            self._known_count += high - low
        if gaps:
            self._update_prefix_end()
        return gaps

    def _update_prefix_end(self) -> None:
        self.prefix_end = None
        if self.start is not None and self.known:
            self.prefix_end = min(self.find_next_unknown(self.installed_start), self.known_end)


def load_series(
    sensors: Sequence[SensorInfo], summary: LinkSummary, repairing: Mapping[int, Sequence[Range]]
) -> list[Series]:
    """Return each sensor's coverage, by address."""
    return [Series(sensor, summary, repairing.get(sensor.address, ())) for sensor in sensors]
