"""Decides what a second device at one address is: a duplicate, or the first one's successor."""

from collections.abc import Iterable
from dataclasses import dataclass

from rokstad.collector.coverage import Series
from rokstad.protocol.reports import SeriesReport

# A rival is forgotten after this many block lengths without a report.
_RIVAL_TIMEOUT_BLOCKS = 8
# A sign of a second device is checked for this many block lengths.
_SUSPICION_BLOCKS = 4
# A rival takes over after this many reports that the bound device did not contest.
_TAKEOVER_REPORTS = 3


@dataclass(slots=True)
class _Rival:
    """An unbound device. Its `report_count` reports are those since the bound one was heard."""

    uncontested_since: int
    last_second: int
    report_count: int = 0
    is_duplicate: bool = False


class RivalDevices:
    """The devices that have a sensor's key, but not the series id whose readings are stored.

    `duplicates` are the addresses at which an earlier owner found one.
    """

    def __init__(self, block_length: int, duplicates: Iterable[int], second: int) -> None:
        self._block_length = block_length
        self._rivals = {each: _Rival(second, second, is_duplicate=True) for each in duplicates}
        # The addresses that may have a second device, and until when that is checked.
        self._suspicions: dict[int, int] = {}

    def list_duplicates(self) -> list[int]:
        """Return the addresses that have a duplicate device."""
        return sorted(filter(self.has_duplicate, self._rivals))

    def has_duplicate(self, address: int) -> bool:
        """Return whether a device at `address` has readings that will not be stored."""
        return address in self._rivals and self._rivals[address].is_duplicate

    def record_bound_device(self, address: int, second: int) -> None:
        """Note an authentic packet of the device whose readings are stored."""
        if rival := self._rivals.get(address):
            rival.uncontested_since, rival.report_count, rival.is_duplicate = second, 0, True

    def record_suspicion(self, address: int, second: int) -> None:
        """Ask for several reports, since a displaced device answers only some."""
        self._suspicions[address] = second + _SUSPICION_BLOCKS * self._block_length

    def record_rival(self, address: int, report: SeriesReport, series: Series, second: int) -> bool:
        """Note the report of another device, and return whether it takes over the address.

        It never does if its series overlaps the stored one, since it would be told that those
        readings are saved.
        """
        rival = self._rivals.setdefault(address, _Rival(second, second))
        rival.last_second, rival.report_count = second, rival.report_count + 1
        if report.first_second < series.known_end:
            rival.is_duplicate = True
            return False
        is_uncontested = second - rival.uncontested_since >= self._block_length
        if is_successor := is_uncontested and rival.report_count >= _TAKEOVER_REPORTS:
            del self._rivals[address]
        return is_successor

    def list_due(self, second: int) -> list[int]:
        """Return the addresses whose devices are to report again in `second`."""
        oldest = second - _RIVAL_TIMEOUT_BLOCKS * self._block_length
        self._rivals = {
            key: each for key, each in self._rivals.items() if each.last_second > oldest
        }
        self._suspicions = {key: until for key, until in self._suspicions.items() if until > second}
        return (
            [*self._rivals, *self._suspicions]
            if second % max(self._block_length // 4, 2) == 0
            else []
        )
