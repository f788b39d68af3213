"""Decides what a second device at one address is: a duplicate, or the first one's successor."""

from collections.abc import Iterable
from dataclasses import dataclass

from rokstad.collector.coverage import Series
from rokstad.protocol.reports import SeriesReport

# An unbound device is forgotten after this many block lengths without a report.
_UNBOUND_TIMEOUT_BLOCKS = 8
# A sign of a second device is checked for this many block lengths.
_SUSPICION_BLOCKS = 4
# An unbound device takes over after this many reports that the bound one did not contest.
_TAKEOVER_REPORTS = 3


@dataclass(slots=True)
class _UnboundDevice:
    """An unbound device. Its `report_count` reports are those since the bound one was heard."""

    uncontested_since: int
    last_second: int
    report_count: int = 0
    is_duplicate: bool = False


class UnboundDevices:
    """The devices that have a sensor's key, but not the series id whose readings are stored.

    `duplicates` are the addresses at which an earlier owner found one.
    """

    def __init__(self, block_length: int, duplicates: Iterable[int], second: int) -> None:
        self._block_length = block_length
        self._unbound = {
            each: _UnboundDevice(second, second, is_duplicate=True) for each in duplicates
        }
        # The addresses that may have a second device, and until when that is checked.
        self._suspicions: dict[int, int] = {}

    def list_duplicates(self) -> list[int]:
        """Return the addresses that have a duplicate device."""
        return sorted(filter(self.has_duplicate, self._unbound))

    def has_duplicate(self, address: int) -> bool:
        """Return whether a device at `address` has readings that will not be stored."""
        return address in self._unbound and self._unbound[address].is_duplicate

    def record_bound_device(self, address: int, second: int) -> None:
        """Note an authentic packet of the device whose readings are stored."""
        if device := self._unbound.get(address):
            device.uncontested_since, device.report_count, device.is_duplicate = second, 0, True

    def record_suspicion(self, address: int, second: int) -> None:
        """Ask for several reports, since a displaced device answers only some."""
        self._suspicions[address] = second + _SUSPICION_BLOCKS * self._block_length

    def record_unbound_device(
        self, address: int, report: SeriesReport, series: Series, second: int
    ) -> bool:
        """Note the report of another device, and return whether it takes over the address.

        It never does if its series overlaps the stored one, since it would be told that those
        readings are saved.
        """
        device = self._unbound.setdefault(address, _UnboundDevice(second, second))
        device.last_second, device.report_count = second, device.report_count + 1
        if report.first_second < series.known_end:
            device.is_duplicate = True
            return False
        is_uncontested = second - device.uncontested_since >= self._block_length
        if is_successor := is_uncontested and device.report_count >= _TAKEOVER_REPORTS:
            del self._unbound[address]
        return is_successor

    def list_due(self, second: int) -> list[int]:
        """Return the addresses whose devices are to report again in `second`."""
        oldest = second - _UNBOUND_TIMEOUT_BLOCKS * self._block_length
        self._unbound = {
            key: each for key, each in self._unbound.items() if each.last_second > oldest
        }
        self._suspicions = {key: until for key, until in self._suspicions.items() if until > second}
        return (
            [*self._unbound, *self._suspicions]
            if second % max(self._block_length // 4, 2) == 0
            else []
        )
