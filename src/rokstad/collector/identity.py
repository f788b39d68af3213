"""Decides what a second device at one address is: a duplicate, or the first one's successor."""

import enum
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from rokstad.collector.coverage import Series
from rokstad.protocol.records import Revision, StateRecord
from rokstad.protocol.reports import SeriesReport, is_copy_id

# An unbound device is forgotten after this many block lengths without a report.
_UNBOUND_TIMEOUT_BLOCKS = 8
# A sign of a second device is checked for this many block lengths.
_SUSPICION_BLOCKS = 4
# An unbound device takes over after this many reports that the bound one did not contest.
_TAKEOVER_REPORTS = 3
# Empty slots are such a sign only while fewer addresses than this are being checked.
_MAX_OUTLIER_SUSPICIONS = 4
# They are such a sign for an address once in this many block lengths.
_OUTLIER_PERIOD_BLOCKS = 30
# One device never returns to an earlier boot id. This many returns show copies of one flash.
_COPY_RETURNS = 2
# This many changes of the boot id are remembered per address.
_MAX_BOOT_IDS = 6
# With a superseded series id, the key of the result of `find_takeover_second`.
_SUPERSEDED_KEY_PREFIX = "collector/superseded/1/"


def get_takeover_key(address: int) -> str:
    """Return the key of the `StateRecord` with the series id of the last successor at `address`.

    Unlike the rate record, it is not replaced by an owner that a rollback has left without it.
    """
    return f"collector/takeover/1/{address}"


def find_takeover_second(report: SeriesReport, series: Series) -> int:
    """Return the first second that the sender of `report` supplies instead of the bound device.

    A copy also supplies the uncollected seconds before its own first sample, as lost ones.
    """
    if report.origin is None:
        return report.first_second
    return min(series.find_next_unknown(report.origin.end), report.first_second)


class SupersededSeries:
    """The second from which each superseded series of a link is stored from another device."""

    def __init__(self, states: Mapping[str, StateRecord]) -> None:
        self._seconds = {
            int(key.removeprefix(_SUPERSEDED_KEY_PREFIX)): int.from_bytes(record.value, signed=True)
            for key, record in states.items()
            if key.startswith(_SUPERSEDED_KEY_PREFIX)
        }

    def get_end(self, series_id: int) -> int | None:
        """Return the second from which `series_id` is superseded, if it is."""
        return self._seconds.get(series_id)

    def record_takeover(self, series_id: int, second: int, revision: Revision) -> StateRecord:
        """Note that `series_id` is superseded from `second`, and return the record of that."""
        self._seconds[series_id] = second
        key = f"{_SUPERSEDED_KEY_PREFIX}{series_id}"
        return StateRecord(key, revision, second.to_bytes(8, signed=True))

    def has_diverged(self, report: SeriesReport, stored_end: int) -> bool:
        """Return whether a copy has inherited samples whose seconds another device has supplied."""
        origin = report.origin
        if origin is None or origin.series_id not in self._seconds:
            return False
        return self._seconds[origin.series_id] < min(origin.end, stored_end)


class Verdict(enum.Enum):
    """What the sender of a series report is."""

    # The device whose readings are stored, or the first one at its address.
    BOUND = enum.auto()
    UNBOUND = enum.auto()
    # An unbound device that takes over the address.
    SUCCESSOR = enum.auto()
    # One of several devices with the bound series id, whose readings cannot be told apart.
    COPIED = enum.auto()


@dataclass(slots=True)
class _UnboundDevice:
    """An unbound device. Its `report_count` reports are those since the bound one was heard."""

    uncontested_since: int
    last_second: int
    report_count: int = 0
    is_duplicate: bool = False


class UnboundDevices:
    """The devices that have a sensor's key, but whose readings are not stored.

    `duplicates` are the addresses at which an earlier owner found one.
    """

    def __init__(self, block_length: int, duplicates: Iterable[int], second: int) -> None:
        self._block_length = block_length
        self._unbound = {
            each: _UnboundDevice(second, second, is_duplicate=True) for each in duplicates
        }
        # The addresses that may have a second device, and until when that is checked.
        self._suspicions: dict[int, int] = {}
        # By address: when its empty slots next cause a check.
        self._outlier_seconds: dict[int, int] = {}
        # By address: the reported boot ids of the bound series, without consecutive repeats.
        self._boot_ids: dict[int, list[int]] = {}
        # The addresses whose successor has sent no packet as the bound device yet.
        self._new_successors: set[int] = set()

    def list_duplicates(self) -> list[int]:
        """Return the addresses that have a duplicate device."""
        return sorted(filter(self.has_duplicate, self._unbound))

    def has_duplicate(self, address: int) -> bool:
        """Return whether a device at `address` has readings that will not be stored."""
        return address in self._unbound and self._unbound[address].is_duplicate

    def record_bound_device(self, address: int, second: int) -> None:
        """Note an authentic packet of the device whose readings are stored."""
        if address in self._new_successors:
            self._new_successors.remove(address)
            # Until its admission arrived, the successor itself reported as a displaced device.
            if not self.has_duplicate(address):
                self._unbound.pop(address, None)
        if device := self._unbound.get(address):
            device.uncontested_since, device.report_count, device.is_duplicate = second, 0, True

    def record_suspicion(self, address: int, second: int) -> None:
        """Ask for several reports, since a displaced device answers only some."""
        self._suspicions[address] = second + _SUSPICION_BLOCKS * self._block_length

    def record_outlier(self, address: int, second: int) -> None:
        """Note a sensor whose slots are mostly empty, as those of two devices that collide are."""
        is_due = second >= self._outlier_seconds.get(address, second)
        if is_due and len(self._suspicions) < _MAX_OUTLIER_SUSPICIONS:
            self._outlier_seconds[address] = second + _OUTLIER_PERIOD_BLOCKS * self._block_length
            self.record_suspicion(address, second)

    def judge_report(
        self,
        address: int,
        report: SeriesReport,
        series_id: int,
        series: Series,
        second: int,
        *,
        is_revoked: bool = False,
        has_diverged: bool = False,
    ) -> Verdict:
        """Return what the sender of `report` is, given the bound `series_id`, or 0.

        A device of another series never takes over if that overlaps the stored one, since it would
        be told that those readings are saved. The samples that a copy has inherited from the bound
        flash are no such overlap, unless it `has_diverged` from the stored series.
        """
        is_bound_series, has_new_boot_id = series_id in (0, report.series_id), False
        if is_bound_series:
            boot_ids = self._boot_ids.setdefault(address, [report.boot_id])
            if has_new_boot_id := report.boot_id != boot_ids[-1]:
                boot_ids[:] = [*boot_ids, report.boot_id][-_MAX_BOOT_IDS:]
                self.record_suspicion(address, second)
            if len(boot_ids) - len(set(boot_ids)) >= _COPY_RETURNS:
                del boot_ids[:-1]
                self._unbound[address] = _UnboundDevice(second, second, is_duplicate=True)
                return Verdict.UNBOUND if report.is_displaced else Verdict.COPIED
            if not (series_id and report.is_displaced):
                self.record_bound_device(address, second)
                return Verdict.BOUND
        device = self._unbound.setdefault(
            address, _UnboundDevice(second, second, is_duplicate=is_revoked)
        )
        if has_new_boot_id:
            device.uncontested_since, device.report_count = second, 0
        elif is_revoked and second - device.last_second > self._block_length:
            # While neither copy was heard, the silence of the other one proves nothing.
            device.uncontested_since += second - device.last_second
        device.last_second, device.report_count = second, device.report_count + 1
        is_copy = is_copy_id(report.series_id, series_id)
        own_start = report.first_second if is_copy and not has_diverged else report.start
        if not is_bound_series and own_start < series.stored_end:
            device.is_duplicate = True
            return Verdict.UNBOUND
        # Displaced copies answer rarely, so it takes long to know that only one is left.
        block_count = _SUSPICION_BLOCKS if is_bound_series and device.is_duplicate else 1
        is_uncontested = second - device.uncontested_since >= block_count * self._block_length
        if not is_uncontested or device.report_count < _TAKEOVER_REPORTS:
            return Verdict.UNBOUND
        del self._unbound[address]
        self._new_successors.add(address)
        return Verdict.SUCCESSOR

    def list_due(self, second: int) -> list[int]:
        """Return the addresses whose devices are to report again in `second`."""
        if second % max(self._block_length // 4, 2):
            return []
        oldest = second - _UNBOUND_TIMEOUT_BLOCKS * self._block_length
        self._unbound = {
            key: each for key, each in self._unbound.items() if each.last_second > oldest
        }
        self._suspicions = {key: until for key, until in self._suspicions.items() if until > second}
        return [*self._unbound, *self._suspicions]
