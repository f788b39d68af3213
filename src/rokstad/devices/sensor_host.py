"""The sampling timer and the emulated radio around one sensor, without I/O.

`now_us` is monotonic time without slews. The `Sensor` sees each packet at its time on air, so
network jitter cannot move a packet out of its slot. Only `RadioClock` determines timestamps.
"""

import math
import random
from collections import deque
from collections.abc import Callable

import numpy as np

from rokstad.devices.datagram import (
    Downlink,
    TimeReply,
    Uplink,
    decode_datagram,
    derive_datagram_key,
    encode_datagram,
)
from rokstad.devices.radio_clock import RadioClock
from rokstad.devices.sample_input import ReadSample
from rokstad.devices.unverified_samples import MAX_REPEATED_SECONDS, UnverifiedSamples
from rokstad.errors import RokstadError
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.schedule import Airtime
from rokstad.sensor.admission import State
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import LINK_CLOCK_ID, Flash
from rokstad.sensor.provisioning import Provisioning

# The limit of the beacons that wait for their time on air. The oldest is dropped first.
_MAX_PENDING_BEACONS = 64
# The sensors of a link spread their subscriptions over this long after each sample.
_MAX_SUBSCRIPTION_DELAY_US = 100_000
# A sample's input ends this long after it, so a slightly fast clock stamps no line over 1 s late.
_INPUT_MARGIN_US = 100_000
# After this long without a datagram, an oscillator may have drifted by that margin.
_MAX_SILENCE_US = 500 * MICROSECONDS
# A subscription that is later than this shows a stall.
_MIN_STALL_US = 300_000


class SensorHost:
    """Calls `read_sample` once a second, until it returns None for the end of the input.

    A sample is stored once the round trip that follows it has checked the clock, or timed out.
    `clock_id` is nonzero, and equal for two hosts only if their `now_us` are of the same clock.
    `get_arrival_us` returns the earliest time at which the last sample's line may have arrived.
    After a call of `poll_input`, no later line may get an arrival time before that call.
    """

    def __init__(
        self,
        provisioning: Provisioning,
        flash: Flash,
        read_sample: ReadSample,
        *,
        rng: random.Random,
        clock_id: int,
        now_us: int,
        get_arrival_us: Callable[[], float] = lambda: math.inf,
        poll_input: Callable[[], object] = lambda: None,
    ) -> None:
        self._sensor = Sensor(provisioning, flash)
        self._flash = flash
        self._read_sample, self._get_arrival_us = read_sample, get_arrival_us
        self._poll_input = poll_input
        self._key = derive_datagram_key(provisioning.beacon_key)
        self._airtime = Airtime(provisioning.budget)
        self._clock, self._clock_id = RadioClock(rng, now_us=now_us), clock_id
        self._subscription_delay_us = rng.randrange(_MAX_SUBSCRIPTION_DELAY_US)
        self._beacons: deque[Packet] = deque(maxlen=_MAX_PENDING_BEACONS)
        # Whether link time is known. Otherwise samples are stored under `clock_id`.
        self.is_synchronized = False
        # The next sample's second on the monotonic clock, and its link time minus that.
        self._local_second, self._shift_seconds = now_us // MICROSECONDS + 1, 0
        # The delay after a monotonic second that puts a sample on a whole second of link time.
        self._phase_us = 0
        # The end of the last stall, and the time of the gateway's last datagram.
        self._stall_end, self._contact_us = self._local_second, now_us
        # The end of the samples whose lines arrived before a reply contradicted the clock.
        self._early_line_end = self._local_second
        self._has_input = True
        self._unverified = UnverifiedSamples(flash, clock_id)
        if (mark := self._unverified.mark) and not mark.is_saved_offset:
            self._phase_us = mark.shift_seconds * MICROSECONDS - mark.offset_us
        if flash.clock_id == clock_id:
            self._unverified.record_stall(flash.get_end() - 1, self._local_second + 1)

    @property
    def is_displaced(self) -> bool:
        """Whether the collector stores another device's readings for this address."""
        return self._sensor.admission.state is State.DISPLACED

    @property
    def is_finished(self) -> bool:
        """Whether the input has ended and every sample is acknowledged."""
        bounds, until = self._flash.bounds, self._sensor.settings.acknowledged_until
        is_acknowledged = bounds is None or (until or 0) >= bounds.next_second
        return is_acknowledged and not self._has_input and not self._flash.has_unstamped_samples

    def get_deadline(self) -> int:
        """Return the monotonic time at which `advance_time` or `poll_subscription` is due."""
        due_us = self._get_due_time()
        return due_us if self._clock.sent_us < due_us else self._clock.get_reply_deadline()

    def poll_subscription(self, now_us: int) -> list[bytes]:
        """Return the subscription datagram if it is due. Its round trip starts at `now_us`."""
        if not self._clock.sent_us < self._get_due_time() <= now_us:
            return []
        # The reply verifies no line that arrives later, so those are for the next sample.
        self._poll_input()
        return [encode_datagram(self._clock.create_subscription(now_us), self._key)]

    def receive_datagram(self, data: bytes, *, now_us: int) -> None:
        """Apply a time reply, or queue a downlink packet until its second on air."""
        match decode_datagram(data, self._key):
            case TimeReply() as reply:
                self._clock.receive_reply(reply, now_us)
                self._contact_us = now_us
            case Downlink(time_us, payload):
                self._beacons.append(Packet(time_us, payload))
                self._contact_us = now_us

    def record_system_time(self, system_us: int, *, now_us: int) -> None:
        """Note a read of the system clock, whose steps can locate a fault of the monotonic one."""
        # The input of the next sample may have begun before the step.
        self._unverified.record_system_offset(
            self._find_next_second(now_us) + 1, system_us - now_us
        )

    def advance_time(self, now_us: int) -> list[bytes]:
        """Take the samples and beacons that are due. Return the datagrams for the gateway."""
        clock = self._clock
        packets: list[Packet] = []
        while self._get_due_time() <= clock.sent_us and clock.get_reply_deadline() <= now_us:
            is_overdue = now_us - self._get_due_time() >= MICROSECONDS
            self._take_sample(is_overdue=is_overdue)
            if self.is_synchronized and not is_overdue:
                packets += self._run_second(self._local_second + self._shift_seconds)
            self._local_second += 1
            self._follow_clock()
        second = self._local_second + self._shift_seconds - 1
        if self.is_synchronized and self._receive_beacons(second):
            packets += self._sensor.get_granted_packets(second)
        datagrams = (
            clock.poll_report(now_us),
            *(Uplink(each.time_us, each.payload) for each in packets),
        )
        return [encode_datagram(each, self._key) for each in datagrams if each]

    def _get_sample_time(self) -> int:
        return self._local_second * MICROSECONDS + self._phase_us

    def _get_due_time(self) -> int:
        return self._get_input_end() + self._subscription_delay_us

    def _get_input_end(self) -> int:
        """Return the end of the next sample's input.

        Stamping a sample later rounds its time, so its input is then centred on that time.
        """
        sample_us = self._get_sample_time()
        is_exact = self.is_synchronized and sample_us - self._contact_us < _MAX_SILENCE_US
        return sample_us + (_INPUT_MARGIN_US if is_exact else MICROSECONDS // 2)

    def _find_next_second(self, now_us: int) -> int:
        """Return the second of the first sample after `now_us`."""
        return (now_us - self._phase_us) // MICROSECONDS + 1

    def _follow_clock(self) -> None:
        clock, unverified = self._clock, self._unverified
        offset_us, was_synchronized = clock.offset_us, self.is_synchronized
        self.is_synchronized = offset_us is not None
        contradicted_second = self._find_next_second(clock.contradicted_us)
        if offset_us is None:
            if clock.is_contradicted:
                unverified.record_contradiction(
                    contradicted_second, clock.measured, clock.references
                )
            unverified.unstamp_samples()
            return
        # The input of an unstamped sample is centred, so a lower bound would stamp it early.
        estimate_us = offset_us if was_synchronized else clock.measured.midpoint_us
        link_second = round((self._get_sample_time() + estimate_us) / MICROSECONDS)
        if not was_synchronized:
            self._validate_series_end(link_second)
            unverified.resolve_samples(
                contradicted_second,
                clock.measured,
                clock.references,
                has_early_line=self._early_line_end > contradicted_second,
            )
            self._flash.stamp_samples(self._clock_id, self._local_second, link_second)
        if clock.is_verified:
            unverified.save_offset(self._local_second - 1, offset_us, clock.confirmed_references)
        self._shift_seconds = round(offset_us / MICROSECONDS)
        self._local_second = link_second - self._shift_seconds
        self._phase_us = self._shift_seconds * MICROSECONDS - offset_us

    def _validate_series_end(self, link_second: int) -> None:
        """Refuse to discard samples for as long as the flash already has their seconds."""
        bounds = self._flash.bounds
        if bounds and bounds.next_second - link_second > MAX_REPEATED_SECONDS:
            raise RokstadError(
                f"the flash holds timestamps up to {bounds.next_second - link_second:,} s after "
                "link time, so new samples cannot be stored; if the nodes' clocks are right, run "
                "`rokstad cluster replace-sensors`, provision again and use a new flash file"
            )

    def _take_sample(self, *, is_overdue: bool) -> None:
        times_us = self._get_sample_time(), self._get_input_end()
        value = self._read_sample(*times_us) if self._has_input else None
        self._has_input = value is not None
        if self._has_input and not self._clock.is_verified:
            self._record_unverified_sample()
        # The flash reads skipped seconds as MISSING, so a long stall costs no writes.
        if value is None or (is_overdue and math.isnan(value)):
            return
        second, clock_id = self._local_second, self._clock_id
        if not math.isnan(value) and self._get_arrival_us() <= self._clock.contradicted_us:
            self._early_line_end = second + 1
        if self.is_synchronized:
            second, clock_id = second + self._shift_seconds, LINK_CLOCK_ID
        self._sensor.record_samples(second, np.array([value]), clock_id)

    def _record_unverified_sample(self) -> None:
        second, sent_us = self._local_second, self._clock.sent_us
        if self.is_synchronized:
            offset_us = self._shift_seconds * MICROSECONDS - self._phase_us
            start = min(second, self._find_next_second(self._clock.voted_us))
            self._unverified.add_sample(
                start, offset_us, self._clock.confirmed_references, second - start
            )
        else:
            self._unverified.record_restart(second, self._find_next_second(sent_us))
        if second >= self._stall_end and sent_us - self._get_due_time() > _MIN_STALL_US:
            self._stall_end = self._find_next_second(sent_us)
            self._unverified.record_stall(second, self._stall_end)

    def _receive_beacons(self, second: int) -> bool:
        """Pass on the beacons up to those of `second`. Return whether one was accepted."""
        is_accepted = False
        for beacon in [each for each in self._beacons if each.time_us // MICROSECONDS <= second]:
            self._beacons.remove(beacon)
            end_us = beacon.time_us + self._airtime.get_duration(len(beacon.payload))
            is_accepted |= self._sensor.receive_beacon(beacon.payload, local_us=end_us) is not None
        return is_accepted

    def _run_second(self, second: int) -> list[Packet]:
        self._receive_beacons(second - 1)
        ungranted = self._sensor.get_slot_packet(second), self._sensor.get_alert_packet(second)
        self._receive_beacons(second)
        return [*self._sensor.get_granted_packets(second), *filter(None, ungranted)]
