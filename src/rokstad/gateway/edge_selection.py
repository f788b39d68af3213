"""A gateway's choice between its link's owner and its edge collector.

| Selected | Condition                                               | Next  |
|----------|---------------------------------------------------------|-------|
| Owner    | No tick was answered for the takeover timeout           | Edge  |
| Owner    | Its beacons arrive too late to be transmitted           | Edge  |
| Owner    | The edge uploads a backlog of the link                  | Edge  |
| Edge     | An owner has been reachable, and the upload is complete | Owner |
| Edge     | The edge cannot collect, or only the owner is reachable | Owner |

Timeouts are in ticks, so that they also hold in accelerated time.
"""

import math

from rokstad.gateway.edge_messages import EdgeReport
from rokstad.replication.timers import Clock

# The shortest lease is 16 s, and is renewed after half of that.
_TAKEOVER_TICKS = 5
# The timeout doubles up to this while owners answer no tick after a handback.
_MAX_TAKEOVER_TICKS = 40
# An owner must be reachable for the first of these times before a handback. It doubles up to the
# second while each takeover follows within `_FLAPPING_TICKS` of a handback.
_HANDBACK_TICKS = (10, 320)
_FLAPPING_TICKS = 120
# This many consecutive late beacons show a backhaul that is too slow for the owner.
_MAX_LATE_BEACONS = 3
# Only a trial shows whether it still is, and each stalls the link. So they become this rare.
_SLOW_HANDBACK_TICKS = (80, 5120)
# An edge that has a backlog, but cannot upload it, keeps the link this much longer.
_UPLOAD_TIMEOUT_TICKS = 60
# An edge or an owner counts as reachable for this long after its last message.
_CONTACT_TIMEOUT_SECONDS = 4.0


class EdgeSelector:
    """`is_selected` changes only in `count_tick`."""

    def __init__(self, clock: Clock) -> None:
        self.is_selected = False
        self._clock = clock
        self._report = EdgeReport(0, 0, can_collect=False, has_backlog=False, requests_link=False)
        self._edge_time = self._owner_time = -math.inf
        self._takeover_ticks, self._handback_ticks = _TAKEOVER_TICKS, _HANDBACK_TICKS[0]
        self._unanswered_count = self._reachable_count = 0
        self._count_since_handback = _FLAPPING_TICKS
        self._has_owner_answered = True
        # The seconds of the owner's beacons since the last one that was on time.
        self._late_seconds: set[int] = set()

    @property
    def is_edge_reachable(self) -> bool:
        return self._clock.now - self._edge_time < _CONTACT_TIMEOUT_SECONDS

    @property
    def has_late_owner(self) -> bool:
        return bool(self._late_seconds)

    @property
    def token(self) -> int:
        """That of the edge's last report."""
        return self._report.token

    def record_edge_reply(self, report: EdgeReport | None = None) -> None:
        self._edge_time, self._report = self._clock.now, report or self._report

    def record_owner_report(self) -> None:
        """Note that the owner of the gateway's epoch has answered a query."""
        self._owner_time = self._clock.now

    def record_owner_progress(self) -> None:
        """Note that an owner has answered a tick."""
        self._unanswered_count, self._has_owner_answered = 0, True
        self._takeover_ticks = _TAKEOVER_TICKS

    def record_beacon(self, second: int, *, is_late: bool) -> None:
        if not is_late:
            self._late_seconds.clear()
        elif not self.is_selected and len(self._late_seconds) < _MAX_LATE_BEACONS:
            self._late_seconds.add(second)

    def count_tick(self) -> bool:
        """Account for a new tick, and return whether that has changed the selection."""
        if not (self._is_handback_due() if self.is_selected else self._is_takeover_due()):
            return False
        self.is_selected = not self.is_selected
        if not self.is_selected:
            self._unanswered_count = self._count_since_handback = 0
            self._has_owner_answered = False
            return True
        self._reachable_count, self._owner_time = 0, -math.inf
        if not self._has_owner_answered:
            self._takeover_ticks = min(2 * self._takeover_ticks, _MAX_TAKEOVER_TICKS)
        is_slow = len(self._late_seconds) >= _MAX_LATE_BEACONS
        shortest, longest = _SLOW_HANDBACK_TICKS if is_slow else _HANDBACK_TICKS
        doubled = 2 * self._handback_ticks * (self._count_since_handback < _FLAPPING_TICKS)
        self._handback_ticks = min(max(doubled, shortest), longest)
        self._late_seconds.clear()
        return True

    def _is_takeover_due(self) -> bool:
        self._unanswered_count += 1
        self._count_since_handback += 1
        is_needed = (
            self._unanswered_count > self._takeover_ticks
            or len(self._late_seconds) >= _MAX_LATE_BEACONS
            or self._report.requests_link
        )
        return is_needed and self.is_edge_reachable and self._report.can_collect

    def _is_handback_due(self) -> bool:
        has_owner = self._clock.now - self._owner_time < _CONTACT_TIMEOUT_SECONDS
        self._reachable_count = self._reachable_count + 1 if has_owner else 0
        report = self._report
        if not report.can_collect or (has_owner and not self.is_edge_reachable):
            return True
        required_count = self._handback_ticks + report.has_backlog * _UPLOAD_TIMEOUT_TICKS
        return self._reachable_count >= required_count and not report.requests_link
