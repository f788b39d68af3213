"""The sampling timer and the emulated radio around one sensor, without I/O.

`now_us` is of the local clock. The `Sensor` sees each packet at its time on air, so network jitter
cannot move a packet out of its slot. Only `Timeline` determines timestamps.
"""

import math
import random
from collections import deque

import numpy as np

from rokstad.devices.datagram import (
    Downlink,
    Subscription,
    TimeReply,
    Uplink,
    decode_datagram,
    derive_datagram_key,
    encode_datagram,
)
from rokstad.devices.sample_input import ReadSample
from rokstad.devices.timeline import Measurement, Timeline
from rokstad.gateway.offsets import Offset, measure_offset
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.schedule import Airtime
from rokstad.sensor.admission import State
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning

# The limit of the beacons that wait for their time on air. The oldest is dropped first.
_MAX_PENDING_BEACONS = 64
# A sample's input ends this long after its time, and so begins 0.6 s before it.
_INPUT_MARGIN_US = 400_000
# The sensors of a link spread their subscriptions over this long from then.
_MAX_SUBSCRIPTION_DELAY_US = 50_000
# A subscription is repeated at this interval, until it has a reply or the timeout.
_RETRY_INTERVAL_US = 100_000
_REPLY_TIMEOUT_US = 400_000
# The nonces of one round trip, which exceed the number of its subscriptions.
_NONCES_PER_ROUND_TRIP = 8


class SensorHost:
    """Calls `read_sample` once a second, until it returns None for the end of the input.

    A sample is stored once the round trip that follows it has checked the clock, or timed out.
    `clock_id` is nonzero, and equal for two hosts only if their `now_us` are of the same clock.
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
        system_us: int = 0,
    ) -> None:
        self._timeline = Timeline(flash, clock_id, now_us=now_us, system_us=system_us)
        self._sensor = Sensor(provisioning, flash)
        self._flash, self._read_sample, self._rng = flash, read_sample, rng
        self._key = derive_datagram_key(provisioning.beacon_key)
        self._airtime = Airtime(provisioning.budget)
        self._subscription_delay_us = rng.randrange(1, _MAX_SUBSCRIPTION_DELAY_US)
        self._beacons: deque[Packet] = deque(maxlen=_MAX_PENDING_BEACONS)
        # The times of the newest round trip's first and last subscription, and of each by nonce.
        self._first_sent_us = self._last_sent_us = now_us
        self._sent_times_us: dict[int, int] = {}
        # Nonces are counted, so that a clone of this process repeats them at the gateway.
        self._first_nonce = rng.getrandbits(62)
        self._measurement: Measurement | None = None
        self._has_input, self._is_verified = True, False

    @property
    def is_displaced(self) -> bool:
        """Whether another device supplies the series of this address."""
        return self._sensor.admission.state is State.DISPLACED

    @property
    def time_error(self) -> int | None:
        """The class of the newest samples, or None while they are stored without link time."""
        return self._timeline.time_error if self._timeline.is_synchronized else None

    @property
    def is_finished(self) -> bool:
        """Whether the input has ended and every sample is acknowledged."""
        bounds, until = self._flash.bounds, self._sensor.settings.acknowledged_until
        is_acknowledged = bounds is None or (until or 0) >= bounds.next_second
        return is_acknowledged and not self._has_input and not self._flash.has_unstamped_samples

    def get_deadline(self) -> int:
        """Return the local time at which `advance_time` or `poll_subscription` is due."""
        if self._first_sent_us < (due_us := self._get_due_time()):
            return due_us
        return min(self._get_reply_deadline(), self._last_sent_us + _RETRY_INTERVAL_US)

    def poll_subscription(self, now_us: int) -> list[bytes]:
        """Return the subscription datagram if it is due. Its round trip starts at `now_us`."""
        if now_us < self.get_deadline():
            return []
        if self._first_sent_us < self._get_due_time():
            self._first_sent_us, self._sent_times_us, self._measurement = now_us, {}, None
            self._first_nonce += _NONCES_PER_ROUND_TRIP
        elif now_us >= self._get_reply_deadline():
            return []
        nonce = self._first_nonce + len(self._sent_times_us)
        self._sent_times_us[nonce] = self._last_sent_us = now_us
        subscription = Subscription(nonce, *self._timeline.estimate_time(now_us))
        return [encode_datagram(subscription, self._key)]

    def receive_datagram(self, data: bytes, *, now_us: int) -> None:
        """Note a time reply, or queue a downlink packet until its second on air."""
        match decode_datagram(data, self._key):
            case TimeReply(nonce, link_us, verified_us, int(error_us)):
                sent_us = self._sent_times_us.get(max(nonce, ~nonce))
                if sent_us is not None and now_us - sent_us < _REPLY_TIMEOUT_US:
                    offset = measure_offset(link_us, sent_us, now_us)
                    self._measurement = Measurement(sent_us, offset, link_us, verified_us, error_us)
                    self._sent_times_us.clear()
                    if nonce < 0:
                        self._first_nonce = self._rng.getrandbits(62)
                        self._timeline.record_clone()
            case Downlink(time_us, payload):
                self._beacons.append(Packet(time_us, payload))

    def record_system_time(self, system_us: int, *, now_us: int) -> None:
        """Note a read of the system clock."""
        self._timeline.record_system_time(system_us, now_us)

    def advance_time(self, now_us: int) -> list[bytes]:
        """Take the samples and beacons that are due. Return the datagrams for the gateway."""
        timeline = self._timeline
        packets: list[Packet] = []
        while self._get_due_time() <= self._first_sent_us and self._get_reply_deadline() <= now_us:
            is_overdue = now_us - self._get_due_time() >= MICROSECONDS
            self._take_sample(is_overdue=is_overdue)
            self._is_verified = timeline.advance_second(self._measurement)
            if self._is_verified and not is_overdue:
                packets += self._run_second(timeline.second - 1)
        if self._is_verified and self._receive_beacons(timeline.second - 1):
            packets += self._sensor.get_granted_packets(timeline.second - 1)
        return [encode_datagram(Uplink(each.time_us, each.payload), self._key) for each in packets]

    def _get_due_time(self) -> int:
        return self._timeline.get_sample_time() + _INPUT_MARGIN_US + self._subscription_delay_us

    def _get_reply_deadline(self) -> int:
        return self._first_sent_us + (0 if self._measurement else _REPLY_TIMEOUT_US)

    def _take_sample(self, *, is_overdue: bool) -> None:
        timeline = self._timeline
        time_us = timeline.get_sample_time()
        sample = self._read_sample(time_us, time_us + _INPUT_MARGIN_US) if self._has_input else None
        self._has_input = sample is not None
        # The flash reads skipped seconds as MISSING, so a long stall costs no writes.
        if sample is None or (is_overdue and math.isnan(sample.value)):
            return
        offset = None if math.isnan(sample.value) else Offset(*sample[1:])
        timeline.add_sample(offset, self._measurement)
        self._sensor.record_samples(
            timeline.second, np.array([sample.value]), timeline.flash_clock_id, timeline.time_error
        )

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
