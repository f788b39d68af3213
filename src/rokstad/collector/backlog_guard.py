"""Decides which backlogs an owner collects while no majority of the replicas has recovered.

A gap in a majority's records was never acknowledged, unless a disk of that majority has lost
records. Even then, collecting it changes no reading unless another device supplied it. So a gap
that is long enough for a takeover is held while the sensors report their rates, and is then
collected. It is deferred until the recovery only on evidence of a loss or of a second device.

After a loss, an absent replica may also hold an earlier flash's readings at an address that has no
series start. So a start that is first reported then stays unverified until the recovery.
"""

from collections.abc import Sequence

import msgspec

from rokstad.collector.coverage import Series
from rokstad.collector.rate_table import RateEntry, RateState
from rokstad.protocol.rates import RateVersion
from rokstad.protocol.records import ALL_BACKLOGS, NO_BACKLOGS
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS


def decode_unverified_starts(value: bytes) -> list[int]:
    """Return the addresses with an unverified start, given a `value` of `DEFERRED_BACKLOGS_KEY`."""
    if value == ALL_BACKLOGS or not value.startswith(ALL_BACKLOGS):
        return []
    return msgspec.msgpack.decode(value.removeprefix(ALL_BACKLOGS), type=list[int])


class BacklogGuard:
    """Guards the seconds before `second`. `saved` is the value of `DEFERRED_BACKLOGS_KEY`."""

    def __init__(
        self, series: Sequence[Series], rates: Sequence[RateEntry], block_length: int, second: int,
        saved: bytes,
    ) -> None:  # fmt: skip
        self._series, self._rates, self._block_length = series, rates, block_length
        self._end = self._report_second = second
        self._saved = saved
        self.has_lost_records = False
        self._deferred: set[int] = set()
        # A takeover needs a block length of silence, and two beacons before its first block.
        takeover_seconds = block_length + 2 * BEACON_PERIOD_SECONDS
        self._safe_lengths = [takeover_seconds * bool(entry.series_id) for entry in rates]
        # The installed devices whose rates may yet show a loss.
        self._unreported = {
            address
            for address, entry in enumerate(rates)
            if entry.series_id and second < series[address].valid_until
        }
        self._held = {
            address
            for address, each in enumerate(series)
            if each.start is None or each.list_long_gaps(second, self._safe_lengths[address])
        }
        for address in self._held:
            series[address].held_end = second
        for entry in rates if self._held else ():
            entry.is_doubted = True
        unreported_starts = (address for address, each in enumerate(series) if each.start is None)
        self._unverified_starts = sorted({*unreported_starts, *decode_unverified_starts(saved)})
        if saved.startswith(ALL_BACKLOGS):
            self.record_loss()
        elif saved != NO_BACKLOGS:
            for address in msgspec.msgpack.decode(saved, type=list[int]):
                if address < len(series):
                    self.defer_backlog(address)

    def record_loss(self) -> None:
        """Note evidence that the reachable replicas lack committed records."""
        self.has_lost_records = True
        for address in range(len(self._series)):
            self.defer_backlog(address)

    def defer_backlog(self, address: int) -> None:
        """Leave the long gaps of `address` to an owner that has a recovered majority."""
        if address not in self._deferred:
            self._deferred.add(address)
            self._series[address].defer_gaps(self._end, self._safe_lengths[address])

    def defer_all_gaps(self, address: int) -> None:
        """Defer the short gaps of `address` too, whose rows may be another device's or `lost`."""
        self._series[address].defer_gaps(self._end)

    def check_rate(self, address: int, version: RateVersion, second: int) -> None:
        """Compare a reported `version` with the rate table, before the table adopts it."""
        entry = self._rates[address]
        if entry.state is not RateState.UNKNOWN:
            return
        self._unreported.discard(address)
        self._report_second = second
        # A rate is on a majority before it is sent.
        if version > max(entry.highest_version, (entry.pending or entry.active).version):
            self.record_loss()
        # A displaced device returns to the initial rate.
        elif version < entry.active.version:
            self.defer_backlog(address)

    def has_all_reports(self, second: int) -> bool:
        """Return whether every device has reported its rate, or none has for a block length."""
        return not self._unreported or second - self._report_second >= self._block_length

    def release_backlogs(self, second: int) -> list[int]:
        """End the hold of the addresses whose evidence is complete, and return them."""
        if not self.has_all_reports(second):
            return []
        released = [
            address for address in self._held if self._rates[address].state is not RateState.UNKNOWN
        ]
        for address in released:
            self._held.remove(address)
            self._series[address].held_end = None
        return released

    def save_if_changed(self) -> bytes | None:
        """Return the value of `DEFERRED_BACKLOGS_KEY`, if the evidence has grown."""
        if not self._deferred:
            return None
        value = ALL_BACKLOGS
        if not self.has_lost_records:
            value = msgspec.msgpack.encode(sorted(self._deferred))
        elif self._unverified_starts:
            value += msgspec.msgpack.encode(self._unverified_starts)
        previous, self._saved = self._saved, value
        return None if value == previous else value
