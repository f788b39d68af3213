"""Cumulative acknowledgements, and the renewals that tell each device whether they are its own."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import chain, starmap

from rokstad.collector.frames import FrameBuilder
from rokstad.collector.rate_table import RateState
from rokstad.collector.sensor_table import SensorRow
from rokstad.protocol.beacon import Acknowledgement, Renewal, compute_admission_id
from rokstad.protocol.grants import CLAIM_BYTES, Grant, GrantKind, Terms
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.rates import Session

# The longest time between two acknowledgements, unless no beacon is sent.
_MAX_PERIOD_SECONDS = 20
# An announcement lists at most this many ranges.
_MAX_RANGES = 16
# This many first acknowledgements of a session follow a renewal.
_INITIAL_RENEWALS = 4
# After those, one acknowledgement in this many does.
_RENEWAL_PERIOD = 12
_CLAIM = Grant(0, Terms(GrantKind.CLAIM), CLAIM_BYTES)


class Acknowledger:
    """Chooses what each acknowledgement covers.

    Sensors never confirm one, so acknowledgements repeat for as long as the link exists. Each
    serves the sensor that has waited longest, and with it all that are about as far or further.
    """

    def __init__(self, rows: Sequence[SensorRow], block_length: int, second: int) -> None:
        self._rows, self._tolerance = rows, 2 * block_length
        # Whether beacons carry only the renewals.
        self.omits_acknowledgements = False
        self._period, self._due_second = min(block_length, _MAX_PERIOD_SECONDS), second
        self._served_rounds = [0] * len(rows)
        self._served_ends: list[int | None] = [None] * len(rows)
        self._round, self._renewal_count = 0, _INITIAL_RENEWALS
        self._renewals: list[Renewal] = []
        self._address_renewals: list[Renewal] = []
        # The addresses that no renewal can list yet.
        self._unlisted = {row.address for row in rows if not self._get_admission_id(row.address)}

    def repeat_renewals(self) -> None:
        """Renew the admissions with the next acknowledgements."""
        self._renewal_count = _INITIAL_RENEWALS

    def renew_address(self, address: int) -> None:
        """Renew the admission at `address` with the next beacon."""
        renewal = Renewal(self._get_admission_id(address), ((address, address + 1),))
        if renewal.admission_id and renewal not in self._address_renewals:
            self._address_renewals.append(renewal)

    def add_announcements(self, builder: FrameBuilder) -> None:
        """Add the renewals and the acknowledgement that are due."""
        second = builder.beacon.second
        max_ranges = min(max(builder.max_beacon_size // 4 - 4, 1), _MAX_RANGES)
        if is_due := second >= self._due_second:
            self._renew_reported_admissions(builder.beacon.session)
        if is_due and not self._renewals and self._is_renewal_due():
            self._renewals = self._list_renewals(builder.beacon.session, max_ranges)
            self._renewal_count = max(self._renewal_count - 1, 0)
        # The renewals of single addresses recur, so they must not displace those of the link.
        has_renewal = False
        for renewals in (self._renewals, self._address_renewals):
            self._remove_outdated_addresses(renewals)
            if renewals and builder.add_announcement(renewals[-1]):
                renewals.pop()
                has_renewal = True
        if has_renewal:
            builder.add_grant(_CLAIM)
        if is_due:
            acknowledgement = self._create_acknowledgement(second - 1, max_ranges)
            if self.omits_acknowledgements:
                acknowledgement = None
            if acknowledgement is None or builder.add_announcement(acknowledgement):
                # A sensor that has stopped sampling may be waiting for it.
                is_awaited = any(row.sampled_until is not None for row in self._rows)
                self._due_second = second + self._period // (1 + 3 * is_awaited)

    def _is_renewal_due(self) -> bool:
        """A sensor that has missed every renewal of the session ignores its acknowledgements.

        Once no sensor samples, beacons are rare and airtime is free, so each of them has a renewal.
        """
        return bool(self._renewal_count or not self._round % _RENEWAL_PERIOD) or all(
            row.sampled_until is not None or not row.is_reachable for row in self._rows
        )

    def _get_admission_id(self, address: int) -> int:
        rate = self._rows[address].rate
        return 0 if rate.state is RateState.UNKNOWN else rate.active.admission_id

    def _remove_outdated_addresses(self, renewals: list[Renewal]) -> None:
        """Update the last of `renewals`, which would displace a device that was admitted since."""
        while renewals:
            renewal = renewals.pop()
            ranges: list[Range] = []
            for address in chain.from_iterable(starmap(range, renewal.ranges)):
                if self._get_admission_id(address) == renewal.admission_id:
                    add_range(ranges, address, address + 1)
            if ranges:
                renewals += _split_renewal(renewal.admission_id, ranges, len(renewal.ranges))
                return

    def _renew_reported_admissions(self, session: Session) -> None:
        """A sensor that has reported an earlier session's rate gets no lease without a renewal."""
        ids = {address: self._get_admission_id(address) for address in self._unlisted}
        self._unlisted = {address for address, admission_id in ids.items() if not admission_id}
        if set(ids.values()) - {0, compute_admission_id(session.epoch, session.generation)}:
            self.repeat_renewals()

    def _list_renewals(self, session: Session, max_ranges: int) -> list[Renewal]:
        addresses: dict[int, list[Range]] = defaultdict(list)
        for address in range(len(self._rows)):
            if admission_id := self._get_admission_id(address):
                add_range(addresses[admission_id], address, address + 1)
        # The devices that this session has admitted need no renewal, so it waits until it is short.
        own_id = compute_admission_id(session.epoch, session.generation)
        if len(addresses[own_id]) > max_ranges:
            del addresses[own_id]
        return [
            renewal
            for admission_id, ranges in addresses.items()
            for renewal in _split_renewal(admission_id, ranges, max_ranges)
        ]

    def _create_acknowledgement(self, second: int, max_ranges: int) -> Acknowledgement | None:
        """Return the next acknowledgement, or None if nothing is durable."""
        ends = {
            row.address: min(end, second)
            for row in self._rows
            if (end := row.series.get_durable_end()) is not None
        }
        if not ends:
            return None
        self._round += 1
        count, until = len(self._rows), min(ends.values())
        if len(ends) == count and second - until <= self._tolerance:
            self._served_rounds = [self._round] * count
            return Acknowledgement(until, ((0, count),))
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
        return Acknowledgement(until, tuple(ranges))


def _split_renewal(admission_id: int, ranges: Sequence[Range], max_ranges: int) -> list[Renewal]:
    return [
        Renewal(admission_id, tuple(ranges[index : index + max_ranges]))
        for index in range(0, len(ranges), max_ranges)
    ]
