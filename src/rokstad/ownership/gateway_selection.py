"""An owner's choice among the gateways that offer the ticks of one link."""

import math
from dataclasses import dataclass

from rokstad.replication import messages

# The gateway in use is replaced after this long without a batch, and no other is chosen after it.
_CONTACT_TIMEOUT_SECONDS = 2.0
# A gateway is forgotten after this long without a batch.
_EXPIRY_SECONDS = 10.0
# A gateway takes over if it receives more than this many times the packets of the one in use.
_TAKEOVER_FACTOR = 2
# Silence counts only once this many consecutive slots have had no packet.
_MIN_EMPTY_SLOTS = 3


@dataclass(slots=True)
class _Contact:
    name: str
    first_time: float
    last_time: float = -math.inf
    recent_packet_count: int = 0
    # The seconds in which it could transmit beacons since its selection or its last packet.
    on_air_seconds: int = 0
    # The slots that its collector has found empty in that time.
    empty_slot_count: int = 0
    has_received_packets: bool = False
    # When it was last in use.
    use_time: float = -math.inf

    def is_silent(self, max_age: int) -> bool:
        """Return whether a gateway that reaches sensors would have heard one by now.

        A sensor delivers within twice `max_age`. Only a gateway's first attempt is shorter.
        """
        is_first_attempt = not self.has_received_packets and self.use_time == -math.inf
        timeout_seconds = max(messages.RECENT_TICKS, 0 if is_first_attempt else 2 * max_age)
        return (
            not self.recent_packet_count
            and self.on_air_seconds >= timeout_seconds
            and self.empty_slot_count >= _MIN_EMPTY_SLOTS
        )


class GatewaySelector:
    """Prefers the gateway that hears sensors. It outlives epochs, since each switch begins one.

    Sensors fall silent without beacons, so gateways that all hear nothing are used in turn.
    """

    def __init__(self) -> None:
        self._contacts: dict[int, _Contact] = {}
        self._selected: int | None = None

    def select_session(self, batch: messages.TickBatch, *, now: float, max_age: int) -> int:
        """Account for `batch`, and return the session of the gateway to use."""
        sender = self._contacts.setdefault(batch.session, _Contact(batch.gateway_name, now))
        sender.last_time, sender.recent_packet_count = now, batch.recent_packet_count
        sender.has_received_packets |= batch.recent_packet_count > 0
        if any(tick.arrivals for tick in batch.ticks):
            sender.on_air_seconds = 0
        if self._selected is None:
            self._selected = batch.session
        elif batch.session != self._selected:
            current = self._contacts[self._selected]
            if (
                now - current.last_time >= _CONTACT_TIMEOUT_SECONDS
                or sender.recent_packet_count > _TAKEOVER_FACTOR * current.recent_packet_count
                or current.is_silent(max_age)
            ):
                current.use_time, current.on_air_seconds = now, 0
                self._selected = self._find_best_session(now)
        if len(self._contacts) > 1:
            self._contacts = {
                session: contact
                for session, contact in self._contacts.items()
                if now - contact.last_time < _EXPIRY_SECONDS
            }
        return self._selected

    def count_on_air_second(self, session: int, empty_slot_count: int) -> None:
        """Record that the collector has processed the newest tick of `session`."""
        if session == self._selected:
            self._contacts[session].on_air_seconds += 1
            self._contacts[session].empty_slot_count = empty_slot_count

    def describe_conflict(self) -> str:
        """Return one line that names the gateways if several run at once, and otherwise ''."""
        if self._selected is None:
            return ""
        current = self._contacts[self._selected]
        # A restarted gateway does not overlap its predecessor.
        others = sorted(
            each.name
            for each in self._contacts.values()
            if each is not current
            and min(each.last_time, current.last_time) - max(each.first_time, current.first_time)
            > _CONTACT_TIMEOUT_SECONDS
        )
        if not others:
            return ""
        return (
            f"several gateways serve this link; in use: {current.name}; idle: {', '.join(others)}"
        )

    def _find_best_session(self, now: float) -> int:
        return max(
            (contact.recent_packet_count, -contact.use_time, session)
            for session, contact in self._contacts.items()
            if now - contact.last_time < _CONTACT_TIMEOUT_SECONDS
        )[-1]
