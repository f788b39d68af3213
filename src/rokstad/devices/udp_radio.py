"""The radio side of a gateway, without I/O. `now_us` is link time."""

from collections import ChainMap, Counter
from typing import Any

from msgspec.structs import replace

from rokstad.devices.datagram import (
    SUBSCRIPTION_TIMEOUT_SECONDS,
    Downlink,
    Subscription,
    TimeReply,
    Uplink,
    decode_datagram,
    encode_datagram,
)
from rokstad.devices.duty_cycle import DutyCycle
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.link import MICROSECONDS, Packet, RadioBudget
from rokstad.protocol.schedule import Airtime

SocketAddress = tuple[Any, ...]

# The limit of a link's subscriptions. A restarted sensor briefly has two.
MAX_SUBSCRIBERS = 2 * MAX_LINK_ADDRESSES
# An uplink may arrive this long before its time on air.
_MAX_EARLY_US = 2 * MICROSECONDS
# Two devices with one address share their slots. The collector needs both packets to detect them.
_MAX_DEVICES_PER_SLOT = 2
# A nonce is kept for at least this long. A clone that lags more has noticed its own pause.
_NONCE_SECONDS = 10


class UdpRadio:
    """Collects uplink packets by their second on air, and addresses beacons to subscribers."""

    def __init__(
        self,
        budget: RadioBudget,
        datagram_key: bytes,
        *,
        now_us: int,
        duty_cycle: DutyCycle | None = None,
    ) -> None:
        self.counters: Counter[str] = Counter()
        # Packets that started before this second have been drained.
        self.second = now_us // MICROSECONDS
        self._budget, self._airtime = budget, Airtime(budget)
        self._key = datagram_key
        self._duty_cycle = duty_cycle or DutyCycle(budget.downlink_duty_cycle)
        self._expiry_seconds: dict[SocketAddress, int] = {}
        # The first sender of each recent nonce. The first map has the newer ones.
        self._senders: ChainMap[int, SocketAddress] = ChainMap()
        self._packets: set[Packet] = set()
        self._charged_bytes: Counter[int] = Counter()

    @property
    def subscriber_count(self) -> int:
        """The number of addresses that get the link's beacons."""
        return len(self._expiry_seconds)

    def restart_time(self, now_us: int) -> None:
        """Drop the waiting packets, because link time has stepped to `now_us`."""
        self._duty_cycle.shift_time(now_us - self.second * MICROSECONDS)
        self.second = now_us // MICROSECONDS
        self._packets.clear()
        self._charged_bytes.clear()
        expiry_second = self.second + SUBSCRIPTION_TIMEOUT_SECONDS
        self._expiry_seconds = dict.fromkeys(self._expiry_seconds, expiry_second)

    def receive_datagram(
        self, data: bytes, address: SocketAddress, *, now_us: int | None
    ) -> Subscription | None:
        """Accept or drop one datagram, and count the outcome. Return it if it is a subscription.

        Without link time, only subscriptions are accepted. If a sensor repeats the nonce of another
        address, it is a clone, and the result has the complement of that nonce.
        """
        datagram = decode_datagram(data, self._key)
        if isinstance(datagram, Uplink):
            self.counters[self._add_packet(Packet(datagram.time_us, datagram.payload), now_us)] += 1
        elif not isinstance(datagram, Subscription):
            self.counters["invalid_datagrams"] += 1
        elif now_us is None:
            return datagram
        elif address in self._expiry_seconds or self.subscriber_count < MAX_SUBSCRIBERS:
            self._expiry_seconds[address] = now_us // MICROSECONDS + SUBSCRIPTION_TIMEOUT_SECONDS
            is_repeated = self._senders.setdefault(datagram.nonce, address) != address
            if is_repeated and datagram.error_us is not None:
                self.counters["cloned_subscriptions"] += 1
                return replace(datagram, nonce=~datagram.nonce)
            return datagram
        else:
            self.counters["refused_subscriptions"] += 1
        return None

    def encode_reply(
        self, subscription: Subscription, *, now_us: int, verified_us: int, error_us: int = 0
    ) -> bytes:
        """Return the `TimeReply` to `subscription`."""
        has_error = subscription.error_us is not None
        reply = TimeReply(subscription.nonce, now_us, verified_us, error_us if has_error else None)
        return encode_datagram(reply, self._key)

    def drain_arrivals(self, second: int) -> list[Packet]:
        """Return the packets that started before `second`, each with the time of its end."""
        due = [packet for packet in self._packets if packet.time_us < second * MICROSECONDS]
        self._packets.difference_update(due)
        for packet in due:
            self._charged_bytes.pop(packet.time_us // MICROSECONDS, None)
        self._expiry_seconds = {
            address: expiry for address, expiry in self._expiry_seconds.items() if expiry > second
        }
        if second // _NONCE_SECONDS != self.second // _NONCE_SECONDS:
            self._senders = ChainMap({}, self._senders.maps[0])
        self.second = second
        return [
            Packet(packet.time_us + self._airtime.get_duration(len(packet.payload)), packet.payload)
            for packet in sorted(due, key=lambda packet: packet.time_us)
        ]

    def address_beacon(self, beacon: Packet, *, now_us: int) -> list[tuple[bytes, SocketAddress]]:
        """Return the datagrams that carry `beacon`, unless it is late or beyond the duty cycle."""
        if beacon.time_us < now_us:
            self.counters["late_beacons"] += 1
            return []
        duration_us = self._airtime.get_duration(len(beacon.payload))
        if not self._duty_cycle.reserve_airtime(beacon.time_us, duration_us):
            self.counters["over_duty_cycle_beacons"] += 1
            return []
        self.counters["beacons"] += 1
        data = encode_datagram(Downlink(beacon.time_us, beacon.payload), self._key)
        return [(data, address) for address in self._expiry_seconds]

    def _add_packet(self, packet: Packet, now_us: int | None) -> str:
        """Return the name of the counter for the outcome."""
        second = packet.time_us // MICROSECONDS
        size = len(packet.payload) + self._budget.packet_overhead_bytes
        if now_us is None or second < self.second or packet.time_us > now_us + _MAX_EARLY_US:
            return "mistimed_packets"
        if packet in self._packets:
            return "duplicate_packets"
        if (
            self._charged_bytes[second] + size
            > _MAX_DEVICES_PER_SLOT * self._budget.bytes_per_second
        ):
            return "over_budget_packets"
        self._charged_bytes[second] += size
        self._packets.add(packet)
        return "packets"
