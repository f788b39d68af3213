"""The sensor's state machine. It performs no I/O, and all its times are local clock readings."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from rokstad.arrays import FloatArray
from rokstad.codec.quantizer import quantize_values
from rokstad.protocol import reports
from rokstad.protocol.beacon import Beacon, decode_beacon
from rokstad.protocol.fields import get_min_packet_size
from rokstad.protocol.grants import FIRST_PACKET_MODES, NO_LIMITS, Grant, GrantKind
from rokstad.protocol.link import MICROSECONDS, Packet, RadioBudget
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Session
from rokstad.protocol.schedule import (
    BEACON_PERIOD_SECONDS,
    Airtime,
    Frame,
    Rotation,
    SlotPlan,
)
from rokstad.sensor.answers import AnswerEncoder
from rokstad.sensor.clock import LinkClock
from rokstad.sensor.crossings import CrossingDetector
from rokstad.sensor.flash import LINK_CLOCK_ID, Flash
from rokstad.sensor.provisioning import Provisioning
from rokstad.sensor.settings import Admission, Settings, decode_settings

# For this long after a crossing, an alert takes the airtime of the sensor's own block. Those
# slots never collide, so the first alert is prompt however many sensors cross together.
_SUBSTITUTION_SECONDS = 6
# An alert is repeated in at least one of this many alert slots, on average, against losses.
_MAX_ALERT_DIVISOR = 3
# A device that has no admission after this many block lengths makes itself known.
_ADMISSION_BLOCKS = 2

# The link time at which an answer starts, and its grant unless it is to a roll call.
_Turn = tuple[int, Grant | None]


class Reception(NamedTuple):
    """The seconds that a beacon newly acknowledged, and those in which it grants airtime."""

    acknowledged: Range | None = None
    granted_seconds: Sequence[int] = ()


_EMPTY_RECEPTION = Reception()


class _Orders(NamedTuple):
    """A beacon, the link time of its end, and the schedule that follows from it."""

    beacon: Beacon
    end_us: int
    plan: SlotPlan
    turns: dict[int, list[_Turn]]


# The sensors that one process hosts read each beacon with equal arguments.
@lru_cache(maxsize=8)
def _read_orders(
    payload: bytes, key: bytes, rotation: Rotation, budget: RadioBudget, second: int,
    session: Session,
) -> _Orders | None:  # fmt: skip
    if (beacon := decode_beacon(payload, key, rotation, second, session)) is None:
        return None
    airtime, size, sensor_count = Airtime(budget), len(payload), beacon.session.sensor_count
    plan = SlotPlan(rotation, airtime, sensor_count, beacon.slot_level, beacon.has_alerts)
    frame = Frame(plan, beacon.second, size, beacon.copy_count)
    turns: dict[int, list[_Turn]] = {}
    for address, grant, start_us in beacon.allocate_answers(frame):
        if start_us is not None:
            turns.setdefault(address, []).append((start_us, grant))
    start_us = airtime.get_beacon_start(beacon.second, size, beacon.copy_index)
    return _Orders(beacon, start_us + airtime.get_duration(size), plan, turns)


class Sensor:
    """One sensor. A reboot is a new instance on the same flash.

    In each second, the caller passes the sample and the beacons, and then takes the packets.
    """

    def __init__(self, provisioning: Provisioning, flash: Flash) -> None:
        self.clock = LinkClock(round(1000 * provisioning.budget.timestamp_jitter_ms))
        self.settings = decode_settings(flash.settings)
        self._provisioning, self._flash = provisioning, flash
        self._encoder = AnswerEncoder(provisioning, flash)
        self._crossings = CrossingDetector()
        self._beacon_second = self.settings.beacon_second
        self._plan: SlotPlan | None = None
        self._session_second = 0
        self._turns: Sequence[_Turn] = ()

    def record_samples(self, start: int, values: FloatArray, clock_id: int = LINK_CLOCK_ID) -> None:
        """Store one sample per second of the clock `clock_id` from `start`. NaN means no sample."""
        symbols = quantize_values(values, self._provisioning.error_bound)
        bounds = self._flash.bounds
        self._flash.append_symbols(start, symbols, clock_id)
        if clock_id == LINK_CLOCK_ID and self.settings.limits != NO_LIMITS:
            # A second that the flash already has keeps its first symbol.
            first = max(start, bounds.next_second) if bounds else start
            self._crossings.observe_symbols(first, symbols[first - start :], self.settings.limits)

    def receive_beacon(self, payload: bytes, *, local_us: int) -> Reception | None:
        """Handle a downlink packet that ended at `local_us`. Return None if it is refused."""
        own, session = self._provisioning, self.settings.session
        second = (self.clock.to_link_time(local_us) + MICROSECONDS // 2) // MICROSECONDS
        second -= second % BEACON_PERIOD_SECONDS
        orders = _read_orders(payload, own.beacon_key, own.rotation, own.budget, second, session)
        if (
            orders is None
            or not self._is_newer(beacon := orders.beacon)
            or not self.clock.synchronize(local_us, orders.end_us)
        ):
            return None
        if self._plan is None or beacon.session != session:
            self._session_second = beacon.second
        self._beacon_second, self._plan = beacon.second, orders.plan
        self._turns = orders.turns.get(own.address, ())
        if not (beacon.is_sync or beacon.commands or beacon.acknowledgement or self._turns):
            return _EMPTY_RECEPTION
        seconds = [start_us // MICROSECONDS for start_us, _ in self._turns]
        return Reception(self._update_settings(beacon), seconds)

    def get_slot_time(self, second: int) -> int | None:
        """Return the link time of the periodic slot that the sensor may use in `second`."""
        own, plan = self._provisioning, self._get_leased_plan(second)
        rank = own.address // own.rotation.block_length
        has_slot = plan and plan.level and own.rotation.get_address(second + 1, rank) == own.address
        return plan.get_slot_start(second, rank) if plan and has_slot else None

    def get_slot_packet(self, second: int) -> Packet | None:
        """Return the periodic packet of link time `second`."""
        rate, start_us = self.settings.rate, self.get_slot_time(second)
        if start_us is None or self._plan is None:
            return None
        is_displaced = self.settings.admission == Admission.DISPLACED
        if rate.coding is None or is_displaced:
            is_due = (
                self._draw_bernoulli(second, 4)
                if is_displaced
                else self._is_admission_overdue(second)
            )
            return Packet(self.clock.to_local_time(start_us), b"\0") if is_due else None
        start, width = second + 1 - self._provisioning.rotation.block_length, self._plan.width
        symbols = self._flash.read_block(start, second + 1)
        if symbols is None or width < get_min_packet_size(rate.coding.tag_bits):
            return None
        payload = self._substitute_alert(start_us, width) or self._encoder.encode_block(
            start, symbols, rate.version, rate.coding, width
        )
        return Packet(self.clock.to_local_time(start_us), payload)

    def get_granted_packets(self, second: int) -> list[Packet]:
        """Return the answers to the last beacon that start in link time `second`."""
        packets, beacon_second = [], self._beacon_second or 0
        for start_us, grant in self._turns:
            if start_us // MICROSECONDS != second or not self._may_answer(grant, beacon_second):
                continue
            payload = None
            if grant and grant.terms.kind in FIRST_PACKET_MODES:
                payload = self._substitute_alert(start_us, grant.size)
            payload = payload or self._encoder.encode_answer(grant, beacon_second, self.settings)
            if payload:
                packets.append(Packet(self.clock.to_local_time(start_us), payload))
        return packets

    def get_alert_packet(self, second: int) -> Packet | None:
        """Return the packet for the alert slot of `second`, which all sensors share."""
        crossing, plan = self._crossings.get_crossing(second), self._get_leased_plan(second)
        if not (crossing and plan) or (start_us := plan.get_alert_start(second)) is None:
            return None
        if self.settings.admission == Admission.DISPLACED:
            return None
        # Nothing reports a collision, so the probability falls to separate the contenders.
        divisor = min(max(second - crossing.second, 1), _MAX_ALERT_DIVISOR)
        if not self._draw_bernoulli(second, divisor):
            return None
        payload = self._encoder.encode_alert(second, crossing)
        return Packet(self.clock.to_local_time(start_us), payload)

    def _get_leased_plan(self, second: int) -> SlotPlan | None:
        elapsed_seconds = second - (self._beacon_second or 0)
        is_leased = self._plan and 0 <= elapsed_seconds <= self._plan.lease_seconds
        return self._plan if is_leased else None

    def _substitute_alert(self, start_us: int, max_size: int) -> bytes | None:
        second = start_us // MICROSECONDS
        crossing = self._crossings.get_crossing(second)
        if not (crossing and self._plan) or second - crossing.second >= _SUBSTITUTION_SECONDS:
            return None
        is_ready = start_us >= crossing.second * MICROSECONDS + self._plan.airtime.delay_us
        payload = self._encoder.encode_alert(second, crossing)
        return payload if is_ready and len(payload) <= max_size else None

    def _draw_bernoulli(self, second: int, divisor: int) -> bool:
        """Return true with probability 1 / `divisor`, independently of other devices."""
        message = second.to_bytes(8, signed=True)
        return self._encoder.identity.compute_tag(b"draw/2", message, 16) % divisor == 0

    def _is_admission_overdue(self, second: int) -> bool:
        """Return whether the collector should have admitted or displaced this device by now."""
        deadline = (
            self._session_second + _ADMISSION_BLOCKS * self._provisioning.rotation.block_length
        )
        return self.settings.admission == Admission.UNKNOWN and second >= deadline

    def _may_answer(self, grant: Grant | None, second: int) -> bool:
        """A device that may be a duplicate leaves half of its calls to the other one."""
        if self.settings.admission != Admission.DISPLACED:
            return (
                bool(grant)
                or not self._is_admission_overdue(second)
                or self._draw_bernoulli(second, 2)
            )
        is_identifying = grant is None or grant.terms.kind == GrantKind.SERIES_REPORT
        return is_identifying and self._draw_bernoulli(second, 2)

    def _is_newer(self, beacon: Beacon) -> bool:
        # A greater epoch is newer whatever its time, so a gateway clock that was once far ahead
        # does not lock the sensor out.
        epoch = self.settings.session.epoch
        if beacon.is_sync and beacon.session.epoch != epoch:
            return beacon.session.epoch > epoch
        return self._beacon_second is None or beacon.second > self._beacon_second

    def _update_settings(self, beacon: Beacon) -> Range | None:
        """Store what the beacon changes in one write, and return the newly acknowledged seconds."""
        settings = self.settings
        if beacon.session != settings.session:
            settings = replace(settings, session=beacon.session, admission=Admission.UNKNOWN)
        for command in beacon.commands:
            is_addressed = command.address == self._provisioning.address
            if is_addressed and command.rate.version > settings.rate.version:
                settings = replace(settings, rate=command.rate)
        for _, grant in self._turns:
            if grant and grant.terms.kind == GrantKind.SETUP:
                settings = self._apply_setup(settings, grant)
        if acknowledged := self._get_acknowledged_range(beacon, settings):
            settings = replace(settings, acknowledged_until=acknowledged[1])
        if settings != self.settings:
            self.settings = replace(settings, beacon_second=beacon.second)
            self._flash.write_settings(msgspec.msgpack.encode(self.settings))
        return acknowledged

    def _apply_setup(self, settings: Settings, grant: Grant) -> Settings:
        admission = settings.admission
        if grant.token is not None:
            is_own = grant.token == reports.compute_token(self._encoder.identity, settings.session)
            admission = Admission.ADMITTED if is_own else Admission.DISPLACED
        return replace(settings, admission=admission, limits=grant.limits)

    def _get_acknowledged_range(self, beacon: Beacon, settings: Settings) -> Range | None:
        acknowledgement, bounds = beacon.acknowledgement, self._flash.bounds
        if acknowledgement is None or bounds is None or settings.admission != Admission.ADMITTED:
            return None
        address = self._provisioning.address
        if not any(low <= address < high for low, high in acknowledgement.ranges):
            return None
        start = self._flash.get_oldest_second()
        if settings.acknowledged_until is not None:
            start = max(start, settings.acknowledged_until)
        end = min(acknowledgement.until, bounds.next_second)
        return (start, end) if start < end else None
