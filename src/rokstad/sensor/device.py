"""The sensor's state machine. It performs no I/O, and all its times are local clock readings."""

from collections.abc import Sequence
from functools import lru_cache
from operator import itemgetter
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.arrays import FloatArray
from rokstad.codec.quantizer import quantize_values
from rokstad.protocol.beacon import (
    BIAS_GROUP_BITS,
    Acknowledgement,
    Admission,
    AlertAcknowledgement,
    Announcement,
    Beacon,
    Bias,
    BranchAcknowledgement,
    RateCommand,
    decode_beacon,
)
from rokstad.protocol.duty_cycle import DutyCredit
from rokstad.protocol.fields import get_min_packet_size
from rokstad.protocol.grants import FIRST_PACKET_MODES, Grant, GrantKind
from rokstad.protocol.link import MICROSECONDS, Packet, RadioBudget
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import NO_LIMITS, Session
from rokstad.protocol.schedule import (
    ALERT_BYTES,
    MAX_FRAME_SECONDS,
    MAX_LEASE_SECONDS,
    Airtime,
    AlertCells,
    Rotation,
    get_lease_seconds,
)
from rokstad.sensor.admission import AdmissionState, Answer, State
from rokstad.sensor.answers import AnswerEncoder
from rokstad.sensor.clock import LinkClock
from rokstad.sensor.crossings import CrossingDetector
from rokstad.sensor.flash import LINK_CLOCK_ID, Flash
from rokstad.sensor.provisioning import Provisioning
from rokstad.sensor.settings import decode_settings, encode_settings

# For this long after a crossing, an alert takes the airtime of the sensor's own block. Those
# cells never collide, so the first alert is prompt however many sensors cross together.
_SUBSTITUTION_SECONDS = 4
# This many first attempts of an alert are certain, since a loss is likelier than a collision.
_CERTAIN_ATTEMPTS = 2
# An alert's probability halves after each this many attempts.
_BACKOFF_ATTEMPTS = 5
# It halves at most this many times.
_MAX_BACKOFFS = 6
# Acknowledgements alone are written to flash at most this often, unless they cover every sample.
_MIN_WRITE_INTERVAL_SECONDS = 600
# The presence byte replaces no answer to these.
_UNTAGGED_KINDS = frozenset((GrantKind.INCREMENT, GrantKind.FRAGMENT))
# An alert or a restart report can replace the answer to these.
_SUBSTITUTED_KINDS = frozenset(FIRST_PACKET_MODES) - {GrantKind.INTRODUCTION}

# A grant, and the link time at which its answer starts.
Turn = tuple[Grant, int]


class Reception(NamedTuple):
    """The seconds that a beacon newly acknowledged, and the airtime that it grants."""

    acknowledged: Range | None = None
    turns: Sequence[Turn] = ()


_EMPTY_RECEPTION = Reception()


class _Orders(NamedTuple):
    """A beacon, the link time of its end, and its contents by address, or None for all."""

    beacon: Beacon
    end_us: int
    lease_end: int
    turns: dict[int | None, list[Turn]]
    announcements: dict[int | None, list[Announcement]]


# The sensors that one process hosts read each beacon with equal arguments.
@lru_cache(maxsize=8)
def _read_orders(
    payload: bytes, key: bytes, rotation: Rotation, budget: RadioBudget, second: int,
    session: Session,
) -> _Orders | None:  # fmt: skip
    if (beacon := decode_beacon(payload, key, rotation, second, session)) is None:
        return None
    airtime, size = Airtime(budget), len(payload)
    end_us = airtime.get_beacon_start(beacon.second, size, beacon.copy_index)
    end_us += airtime.get_duration(size)
    lease_seconds = get_lease_seconds(beacon.session.sensor_count, rotation.block_length)
    orders = _Orders(beacon, end_us, beacon.second + 1 + lease_seconds, {}, {})
    for grant, start_us in beacon.locate_answers(size, airtime):
        address = None if grant.terms.kind == GrantKind.CLAIM else grant.address
        orders.turns.setdefault(address, []).append((grant, start_us))
    for item in beacon.announcements:
        orders.announcements.setdefault(getattr(item, "address", None), []).append(item)
    return orders


class Sensor:
    """One sensor. A reboot is a new instance, on a new mount of the same flash.

    In each second, the caller passes the sample, takes the packets of the standing grant and the
    alert, passes the beacons, and takes the granted packets.
    """

    def __init__(self, provisioning: Provisioning, flash: Flash) -> None:
        self.clock = LinkClock(round(1000 * provisioning.budget.timestamp_jitter_ms))
        self.settings = decode_settings(flash.settings)
        self._provisioning, self._flash = provisioning, flash
        self._airtime = Airtime(provisioning.budget)
        self._encoder = AnswerEncoder(provisioning, flash)
        self._admission = AdmissionState(flash.stream_id)
        self._crossings = CrossingDetector()
        self._beacon_second = self.settings.beacon_second
        # None until a beacon has set the clock.
        self._duty: DutyCredit | None = None
        self._lease_start = self._lease_end = 0
        # False while the collector of a new session may not know the standing grant.
        self._is_cell_known = True
        self._biases = [0] * (1 << BIAS_GROUP_BITS)
        self._turns: Sequence[Turn] = ()

    @property
    def has_alert(self) -> bool:
        """Whether a crossing waits for its acknowledgement."""
        return self._crossings.crossing is not None

    @property
    def takes_lease(self) -> bool:
        """Whether a beacon that renews the lease does so for this sensor."""
        return self._is_cell_known and self.admission.state is not State.DISPLACED

    @property
    def admission(self) -> AdmissionState:
        """That of the newest stream, which any write to the flash may have opened."""
        if (stream_id := self._flash.stream_id) != self._admission.stream_id:
            self._admission = AdmissionState(stream_id)
            self._encoder = AnswerEncoder(self._provisioning, self._flash)
        return self._admission

    def record_samples(
        self, start: int, values: FloatArray, clock_id: int = LINK_CLOCK_ID, time_error: int = 0
    ) -> None:
        """Store one sample per second of the clock `clock_id` from `start`. NaN means no sample."""
        symbols = quantize_values(values, self._provisioning.error_bound)
        bounds, limits = self._flash.bounds, self.settings.rate.limits
        self._flash.append_symbols(start, symbols, clock_id, time_error)
        if clock_id != LINK_CLOCK_ID:
            # The crossing's second may have been unstamped.
            self._crossings = CrossingDetector()
        elif limits != NO_LIMITS:
            # A second that the flash already has keeps its first symbol.
            first = max(start, bounds.next_second) if bounds else start
            self._crossings.observe_symbols(first, symbols[first - start :], limits)

    def receive_beacon(self, payload: bytes, *, local_us: int) -> Reception | None:
        """Handle a downlink packet that ended at `local_us`. Return None if it is refused."""
        own, session = self._provisioning, self.settings.session
        second = (self.clock.to_link_time(local_us) + MICROSECONDS // 2) // MICROSECONDS
        second = own.rotation.get_beacon_second(second)
        orders = _read_orders(payload, own.beacon_key, own.rotation, own.budget, second, session)
        if (
            orders is None
            or not self._is_newer(beacon := orders.beacon)
            or not self.clock.synchronize(local_us, orders.end_us)
        ):
            return None
        second, is_new_session = beacon.second, beacon.is_sync and beacon.session != session
        admission = self.admission
        if self._duty is None or second < (self._beacon_second or 0):
            admission.confirmed_second = None
            self._duty, self._lease_end = DutyCredit(own.budget, second), second
        # The attempts so far may have failed for lack of a listener, and not of a free cell.
        if is_new_session or second > (self._beacon_second or 0) + MAX_FRAME_SECONDS:
            self._crossings.attempt_second = second
        if is_new_session:
            self._biases = [0] * len(self._biases)
            self._is_cell_known = False
            admission.start_session()
        self._beacon_second, self._turns = second, orders.turns.get(own.address, ())
        items = orders.announcements
        has_broadcast = None in items or None in orders.turns
        reception = Reception(None, self._turns) if self._turns else _EMPTY_RECEPTION
        if is_new_session or has_broadcast or own.address in items:
            acknowledged = self._update_settings(
                beacon, items.get(own.address, []) + items.get(None, [])
            )
            if admission.may_claim:
                self._turns = sorted([*self._turns, *orders.turns.get(None, ())], key=itemgetter(1))
            reception = Reception(acknowledged, self._turns)
        if beacon.renews_lease and self.takes_lease:
            if second >= self._lease_end:
                self._lease_start = second + 1
            self._lease_end = orders.lease_end
        return reception

    def get_slot_packet(self, second: int) -> Packet | None:
        """Return the packet of the standing grant in link time `second`."""
        own, rate = self._provisioning, self.settings.rate
        length, coding, grant = own.rotation.block_length, rate.coding, rate.grant
        if (
            not (coding and grant and self._lease_start <= second < self._lease_end)
            or own.rotation.get_address(second + 1, own.address // length) != own.address
            or grant.size < get_min_packet_size(coding.tag_bits)
            or (state := self.admission.state) is State.DISPLACED
            or (symbols := self._flash.read_block(second + 1 - length, second + 1)) is None
        ):
            return None
        start_us = self._airtime.get_standing_start(second, grant)
        if state is State.UNREPORTED:
            payload = self._encoder.encode_restart(second, grant.size)
            payload = payload or self._encoder.encode_presence(
                self._beacon_second or 0, is_unknown=True
            )
            return self._create_packet(start_us, payload)
        payload = self._substitute_alert(start_us, grant.size) or self._encoder.encode_block(
            second + 1 - length, symbols, rate,
            is_continuation=True, bias_bits=self._biases[grant.bias_group],
        )  # fmt: skip
        return self._create_packet(start_us, payload)

    def get_granted_packets(self, second: int) -> list[Packet]:
        """Return the answers to the last beacon that start in link time `second`."""
        packets = []
        for grant, start_us in self._turns:
            if (
                start_us // MICROSECONDS == second
                and (payload := self._encode_answer(grant, start_us))
                and (packet := self._create_packet(start_us, payload))
            ):
                packets.append(packet)
        return packets

    def get_alert_packet(self, second: int) -> Packet | None:
        """Return the packet for an alert cell of `second`, which all sensors share."""
        crossing, elapsed_seconds = self._crossings.crossing, second - (self._beacon_second or 0)
        if (
            not (crossing and crossing.second <= second)
            or not 0 <= elapsed_seconds <= MAX_LEASE_SECONDS
            or self.admission.state is State.DISPLACED
        ):
            return None
        rotation = self._provisioning.rotation
        cells = AlertCells(self._airtime, self.settings.session.sensor_count, rotation)
        attempt_count = (second - self._crossings.attempt_second) // cells.period
        exponent = max(attempt_count // _BACKOFF_ATTEMPTS, attempt_count >= _CERTAIN_ATTEMPTS)
        choice_count = max(1 << min(exponent, _MAX_BACKOFFS), cells.count)
        starts = cells.list_starts(second)[self._encoder.draw_number(second, choice_count) :]
        if not starts or len(payload := self._encoder.encode_alert(second, crossing)) > ALERT_BYTES:
            return None
        return self._create_packet(starts[0], payload)

    def _encode_answer(self, grant: Grant, start_us: int) -> bytes | None:
        admission, kind, second = self.admission, grant.terms.kind, self._beacon_second or 0
        answer, payload = admission.choose_answer(grant), None
        if answer is Answer.NONE or (
            answer is Answer.HALF and self._encoder.draw_number(second, 2)
        ):
            return None
        if answer is Answer.PRESENCE and kind in _SUBSTITUTED_KINDS:
            payload = self._encoder.encode_restart(start_us // MICROSECONDS, grant.size)
        elif answer is not Answer.PRESENCE:
            if kind in _SUBSTITUTED_KINDS:
                payload = self._substitute_alert(start_us, grant.size)
            payload = payload or self._encoder.encode_answer(grant, second, self.settings)
        if payload:
            admission.record_answer(kind)
        elif kind not in _UNTAGGED_KINDS:
            return self._encoder.encode_presence(second, is_unknown=admission.is_unknown)
        return payload

    def _create_packet(self, start_us: int, payload: bytes) -> Packet | None:
        """Return the packet at its local time, unless it would exceed the duty cycle."""
        second, duration_us = start_us // MICROSECONDS, self._airtime.get_duration(len(payload))
        if self._duty is None or not self._duty.covers_packet(second, duration_us):
            return None
        self._duty.spend_credit(second, duration_us)
        return Packet(self.clock.to_local_time(start_us), payload)

    def _substitute_alert(self, start_us: int, max_size: int) -> bytes | None:
        second, crossing = start_us // MICROSECONDS, self._crossings.crossing
        if (
            crossing is None
            or second - crossing.second >= _SUBSTITUTION_SECONDS
            or start_us < self._airtime.get_ready_time(crossing.second + 1)
        ):
            return None
        payload = self._encoder.encode_alert(second, crossing)
        return payload if len(payload) <= max_size else None

    def _is_newer(self, beacon: Beacon) -> bool:
        # A greater epoch is newer whatever its time, so a gateway clock that was once far ahead
        # does not lock the sensor out.
        epoch = self.settings.session.epoch
        if beacon.is_sync and beacon.session.epoch != epoch:
            return beacon.session.epoch > epoch
        return self._beacon_second is None or beacon.second > self._beacon_second

    def _update_settings(self, beacon: Beacon, items: Sequence[Announcement]) -> Range | None:
        """Store what the beacon changes in one write, and return the newly acknowledged seconds."""
        settings, admission, until = self.settings, self._admission, None
        if beacon.session != settings.session:
            settings = replace(settings, session=beacon.session)
        for item in items:
            match item:
                case RateCommand() if item.version > settings.rate.version:
                    if not admission.is_unknown:
                        settings = replace(settings, rate=item.apply_to(settings.rate))
                        self._is_cell_known = True
                case Bias():
                    self._biases[item.group] = item.bit_count
                case AlertAcknowledgement():
                    self._crossings.acknowledge_until(item.second + 1)
                case Admission():
                    admission.apply_admission(item, beacon.second)
                case BranchAcknowledgement() if item.stream_id == admission.stream_id:
                    until = item.until
                case Acknowledgement() if self._is_listed(item.ranges):
                    if admission.apply_acknowledgement(item, beacon.second):
                        until = until if item.until is None else item.until
        self._is_cell_known |= admission.state is State.ADMITTED
        is_write_due, acknowledged = settings != self.settings, None
        if until is not None and (bounds := self._flash.bounds):
            start, end = self._flash.get_oldest_second(), min(until, bounds.next_second)
            if settings.acknowledged_until is not None:
                start = max(start, settings.acknowledged_until)
            if start < end:
                acknowledged, settings = (start, end), replace(settings, acknowledged_until=end)
                self._crossings.acknowledge_until(end)
                write_second = (settings.beacon_second or 0) + _MIN_WRITE_INTERVAL_SECONDS
                is_write_due |= end == bounds.next_second or beacon.second >= write_second
        if is_write_due:
            settings = replace(settings, beacon_second=beacon.second)
            self._flash.write_settings(encode_settings(settings))
        self.settings = settings
        return acknowledged

    def _is_listed(self, ranges: Sequence[Range]) -> bool:
        return any(low <= self._provisioning.address < high for low, high in ranges)
