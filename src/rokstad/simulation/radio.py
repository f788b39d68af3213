"""A lossy half-duplex radio link with a byte budget."""

import math
import random
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass

from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.ranges import Range
from rokstad.protocol.schedule import Airtime

_MAX_DELAY_US = 3 * MICROSECONDS
_MAX_FLIPPED_BITS = 8
# The period over which a duty cycle is measured.
_HOUR_US = 3600 * MICROSECONDS


@dataclass(slots=True)
class Transmission:
    """A packet on air. A later one can make it lost until `end_us`."""

    packet: Packet
    end_us: int
    is_lost: bool = False


class Radio:
    """Decides the fate of packets. `outages` are ranges of Unix seconds.

    Losses are independent per packet and receiver, unless `burst_seconds` is set. Then the link
    alternates between clear periods and bursts of exponentially distributed lengths.

    Every packet goes on air. `violations` counts those that break a rule of the radio.
    """

    def __init__(
        self, settings: RadioSettings, outages: Sequence[Range], rng: random.Random
    ) -> None:
        self.settings = settings
        self._airtime, self._outages, self._rng = Airtime(settings.budget), outages, rng
        self.counters: Counter[str] = Counter()
        self.violations: Counter[str] = Counter()
        # By sender: the start and the cumulative airtime before each transmission of the last hour.
        self._histories: dict[int | None, deque[tuple[int, int]]] = defaultdict(deque)
        self._airtimes_us: Counter[int | None] = Counter()
        self._independent_loss = 0.0 if settings.burst_seconds else settings.loss
        self._is_distorting = bool(
            settings.duplicate or settings.corrupt or settings.reorder or self._airtime.jitter_us
        )
        self._last: Transmission | None = None
        self._charged_second, self._charged_bytes = 0, 0.0
        self._contention_end_us = -math.inf
        self._is_in_burst = True
        self._state_end_us: float | None = None

    def get_end(self, packet: Packet) -> int:
        """Return when a transmission ends."""
        return packet.time_us + self._airtime.get_duration(len(packet.payload))

    def start_transmission(
        self, packet: Packet, sender: int | None = None, *, is_contention: bool
    ) -> Transmission:
        """Put the `packet` of a sensor, or else of the gateway, on air. Call in time order."""
        settings, second = self.settings, packet.time_us // MICROSECONDS
        transmission, previous = Transmission(packet, self.get_end(packet)), self._last
        charge = float(len(packet.payload) + settings.packet_overhead_bytes)
        if is_contention and packet.time_us < self._contention_end_us:
            extension_us = max(transmission.end_us - self._contention_end_us, 0)
            charge = extension_us * settings.bytes_per_second / MICROSECONDS
        charge += self._charged_bytes * (second == self._charged_second)
        if charge > settings.bytes_per_second:
            self.violations["bytes_per_second"] += 1
        if settings.downlink_duty_cycle < 1:
            self._check_duty_cycle(transmission, sender)
        self._charged_second, self._charged_bytes = second, charge
        if is_contention:
            self._contention_end_us = max(self._contention_end_us, transmission.end_us)
        if previous and packet.time_us < previous.end_us + 1000 * settings.guard_ms:
            previous.is_lost |= packet.time_us < previous.end_us
            transmission.is_lost = True
            self.counters["collisions"] += not is_contention
        if self.is_blocked(packet) or len(packet.payload) > settings.max_packet_bytes:
            transmission.is_lost = True
        if previous is None or transmission.end_us > previous.end_us:
            self._last = transmission
        return transmission

    def _check_duty_cycle(self, transmission: Transmission, sender: int | None) -> None:
        history, start_us = self._histories[sender], transmission.packet.time_us
        history.append((start_us, self._airtimes_us[sender]))
        self._airtimes_us[sender] += transmission.end_us - start_us
        while history[0][0] < transmission.end_us - _HOUR_US:
            history.popleft()
        if self._airtimes_us[sender] - history[0][1] > self.settings.downlink_duty_cycle * _HOUR_US:
            self.violations["downlink_duty_cycle"] += 1

    def is_blocked(self, packet: Packet) -> bool:
        """Return whether an outage or a burst hides `packet` from everyone. Call in time order."""
        second, settings = packet.time_us // MICROSECONDS, self.settings
        if any(start <= second < end for start, end in self._outages):
            return True
        if not (settings.burst_seconds and settings.loss):
            return False
        if self._state_end_us is None:
            self._state_end_us = packet.time_us
        while self._state_end_us <= packet.time_us:
            self._is_in_burst = not self._is_in_burst
            mean_us = max(settings.burst_seconds, 0.01) * MICROSECONDS
            mean_us *= 1 if self._is_in_burst else (1 - settings.loss) / settings.loss
            self._state_end_us += self._rng.expovariate(1 / mean_us)
        return self._is_in_burst

    def draw_arrivals(self, arrival: Packet, path_loss: float | None = None) -> Sequence[Packet]:
        """Return what one receiver gets in place of an intact `arrival`.

        `path_loss` replaces the link's independent loss.
        """
        settings, rng = self.settings, self._rng
        if rng.random() < (self._independent_loss if path_loss is None else path_loss):
            return ()
        if not self._is_distorting:
            return (arrival,)
        return [self._distort(arrival) for _ in range(1 + (rng.random() < settings.duplicate))]

    def _distort(self, arrival: Packet) -> Packet:
        time_us, payload, rng = arrival.time_us, arrival.payload, self._rng
        if rng.random() < self.settings.corrupt:
            bits = rng.sample(range(8 * len(payload)), rng.randint(1, _MAX_FLIPPED_BITS))
            payload = (int.from_bytes(payload) ^ sum(1 << bit for bit in bits)).to_bytes(
                len(payload)
            )
        if rng.random() < self.settings.reorder:
            time_us += rng.randint(1, _MAX_DELAY_US)
        if jitter_us := self._airtime.jitter_us:
            time_us += round(jitter_us * (2 * rng.random() - 1))
        return Packet(time_us, payload)
