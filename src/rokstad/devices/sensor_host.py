"""The sampling timer and the emulated radio around one sensor, without I/O.

`now_us` is the machine's monotonic time. The sensor's local clock is the radio clock, which
follows the gateway's timestamps, so network jitter cannot move a packet out of its slot.
"""

from collections import deque
from collections.abc import Callable

import numpy as np

from rokstad.devices.datagram import (
    SUBSCRIBE_INTERVAL_SECONDS,
    Datagram,
    DatagramKind,
    decode_datagram,
    derive_datagram_key,
    encode_datagram,
)
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.schedule import Airtime
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning

_OFFSET_WINDOW = 8
_MAX_PENDING_BEACONS = 8


class RadioClock:
    """The gateway's time minus monotonic time, from the least delayed of the recent datagrams."""

    def __init__(self) -> None:
        self.offset_us = 0
        # One entry per monotonic second, so that a burst of queued datagrams counts once.
        self._offsets: dict[int, int] = {}

    def observe_time(self, sent_us: int, now_us: int) -> None:
        """Take the time at which a datagram received at `now_us` left the gateway."""
        second, offset_us = now_us // MICROSECONDS, sent_us - now_us
        self._offsets[second] = max(offset_us, self._offsets.get(second, offset_us))
        if len(self._offsets) > _OFFSET_WINDOW:
            del self._offsets[min(self._offsets)]
        self.offset_us = max(self._offsets.values())


class SensorHost:
    """Calls `read_sample` once a second, until it returns None for the end of the input.

    Its argument is true if that second has already passed, because the process was stalled.
    """

    def __init__(
        self,
        provisioning: Provisioning,
        flash: Flash,
        read_sample: Callable[[bool], float | None],
        *,
        now_us: int,
    ) -> None:
        self._sensor = Sensor(provisioning, flash)
        self._flash = flash
        self._read_sample = read_sample
        self._key = derive_datagram_key(provisioning.beacon_key)
        self._airtime = Airtime(provisioning.budget)
        self._clock = RadioClock()
        # Each `time_us` is the end of the beacon on air.
        self._beacons: deque[Packet] = deque(maxlen=_MAX_PENDING_BEACONS)
        self._unstamped: list[float] = []
        self._start_us = self._subscribe_us = now_us
        self._next_second: int | None = None
        self._has_input = True

    @property
    def is_synchronized(self) -> bool:
        """Whether beacons have supplied link time, so that samples go to flash."""
        return self._next_second is not None

    @property
    def is_finished(self) -> bool:
        """Whether the input has ended and every sample is acknowledged."""
        bounds, until = self._flash.bounds, self._sensor.settings.acknowledged_until
        is_acknowledged = bounds is None or until == bounds.next_second
        return is_acknowledged and not self._has_input and not self._unstamped

    def get_deadline(self) -> int:
        """Return the monotonic time at which `advance_time` is due."""
        if self._next_second is not None:
            sample_us = self._next_second * MICROSECONDS - self._clock.offset_us
        elif self._has_input:
            sample_us = self._start_us + len(self._unstamped) * MICROSECONDS
        else:
            return self._subscribe_us
        return min(sample_us, self._subscribe_us)

    def receive_datagram(self, data: bytes, *, now_us: int) -> None:
        """Queue a downlink packet until its time on air has passed."""
        datagram = decode_datagram(data, self._key)
        if datagram is not None and datagram.kind is DatagramKind.DOWNLINK:
            previous_offset_us = self._clock.offset_us
            self._clock.observe_time(datagram.sent_us, now_us)
            if self._next_second is not None:
                # Seconds that link time jumps over have no sample. Timestamps never go back.
                jump_us = max(0, self._clock.offset_us - previous_offset_us)
                self._next_second += round(jump_us / MICROSECONDS)
            end_us = datagram.time_us + self._airtime.get_duration(len(datagram.payload))
            self._beacons.append(Packet(end_us, datagram.payload))

    def advance_time(self, now_us: int) -> list[bytes]:
        """Take the samples and beacons that are due. Return the datagrams for the gateway."""
        radio_us = now_us + self._clock.offset_us
        packets: list[Packet] = []
        if self._next_second is None:
            self._sample_without_time(now_us)
            packets += self._receive_beacons(radio_us)
        while self._next_second is not None and self._next_second * MICROSECONDS <= radio_us:
            packets += self._run_second(self._next_second, radio_us)
            self._next_second += 1
        packets += self._receive_beacons(radio_us)
        datagrams = [
            Datagram(DatagramKind.UPLINK, radio_us, packet.time_us, packet.payload)
            for packet in packets
        ]
        if now_us >= self._subscribe_us:
            self._subscribe_us = now_us + SUBSCRIBE_INTERVAL_SECONDS * MICROSECONDS
            datagrams.append(Datagram(DatagramKind.SUBSCRIBE))
        return [encode_datagram(datagram, self._key) for datagram in datagrams]

    def _take_sample(self, delay_us: int) -> float | None:
        value = self._read_sample(delay_us >= MICROSECONDS) if self._has_input else None
        self._has_input = value is not None
        return value

    def _sample_without_time(self, now_us: int) -> None:
        while (delay_us := now_us - self._start_us - len(self._unstamped) * MICROSECONDS) >= 0:
            if (value := self._take_sample(delay_us)) is None:
                return
            self._unstamped.append(value)

    def _receive_beacons(self, radio_us: int) -> list[Packet]:
        packets: list[Packet] = []
        for beacon in [beacon for beacon in self._beacons if beacon.time_us <= radio_us]:
            self._beacons.remove(beacon)
            reception = self._sensor.receive_beacon(beacon.payload, local_us=beacon.time_us)
            if reception is not None and self._next_second is None:
                # Its grants stay unanswered, since this second's sample may not be taken yet.
                self._stamp_samples()
                break
            if reception is not None and reception.granting_beacon is not None:
                packets += self._sensor.answer_grants(reception.granting_beacon)
        return packets

    def _stamp_samples(self) -> None:
        start = round((self._start_us + self._clock.offset_us) / MICROSECONDS)
        if self._unstamped:
            self._sensor.record_samples(start, np.array(self._unstamped))
        self._next_second = start + len(self._unstamped)
        self._unstamped = []

    def _run_second(self, second: int, radio_us: int) -> list[Packet]:
        if (value := self._take_sample(radio_us - second * MICROSECONDS)) is not None:
            self._sensor.record_samples(second, np.array([value]))
        packets = self._receive_beacons(second * MICROSECONDS)
        if (packet := self._sensor.get_slot_packet(second)) is not None:
            packets.append(packet)
        return packets
