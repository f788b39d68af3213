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


@dataclass(slots=True)
class _Contact:
    name: str
    first_time: float
    last_time: float = -math.inf
    recent_packet_count: int = 0
    # The seconds in which it could transmit beacons since it was selected.
    on_air_seconds: int = 0
    # When it was last in use.
    use_time: float = -math.inf


class GatewaySelector:
    """Prefers the gateway that hears sensors. It outlives epochs, since each switch begins one.

    Sensors fall silent without beacons, so gateways that all hear nothing are used in turn.
    """

    def __init__(self) -> None:
        self._contacts: dict[int, _Contact] = {}
        self._selected: int | None = None

    def select_session(self, batch: messages.TickBatch, *, now: float) -> int:
        """Account for `batch`, and return the session of the gateway to use."""
        sender = self._contacts.setdefault(batch.session, _Contact(batch.gateway_name, now))
        sender.last_time, sender.recent_packet_count = now, batch.recent_packet_count
        if self._selected is None:
            self._selected = batch.session
        elif batch.session != self._selected:
            current = self._contacts[self._selected]
            is_silent = not current.recent_packet_count
            if (
                now - current.last_time >= _CONTACT_TIMEOUT_SECONDS
                or sender.recent_packet_count > _TAKEOVER_FACTOR * current.recent_packet_count
                or (is_silent and current.on_air_seconds >= messages.RECENT_TICKS)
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

    def count_on_air_second(self, session: int) -> None:
        """Record that the collector has processed the newest tick of `session`."""
        if session == self._selected:
            self._contacts[session].on_air_seconds += 1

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
