"""The sources of the `edge_unavailable` and `edge_spool` alarms."""

import time

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.ownership.edge_messages import FILLING_SHARE
from rokstad.ownership.edge_service import EdgeService
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.rates import Epoch

# A shorter silence is part of a restart or a failover.
_MIN_SILENCE_SECONDS = 120.0
_MIN_WAIT_SECONDS = 30


class EdgeAlarms:
    """Each method returns a link's alarm conditions, or None while they are uncertain."""

    def __init__(self, edges: EdgeService) -> None:
        self._edges = edges
        # For each link with a silent edge: the epoch, monotonic time and link time of its start.
        self._silences: dict[str, tuple[Epoch, float, int]] = {}

    def find_unavailable_edge(self, owned: OwnedLink) -> list[AlarmCondition] | None:
        """A silent edge counts only while the gateway is heard. Otherwise the link is dead too."""
        name, status = self._edges.names.get(owned.link), self._edges.get_status(owned.link)
        if name is None or self._edges.register.edges[name].is_abandoned:
            return []
        if status:
            self._silences.pop(owned.link, None)
            message = f"The edge collector {name} has an old key; run `rokstad provision --edge`."
            return [] if status.has_current_key else [_create_condition(owned, message)]
        if owned.second is None:
            return None
        now = time.monotonic()
        if self._silences.get(owned.link, (None,))[0] != owned.epoch:
            self._silences[owned.link] = owned.epoch, now, owned.second
        _, start_time, start = self._silences[owned.link]
        if min(now - start_time, owned.second - start) < _MIN_SILENCE_SECONDS:
            return None
        message = f"The edge collector {name} does not report, and would not bridge an outage."
        return [AlarmCondition(LINK_ADDRESS, start, message)]

    def find_spool_problem(self, owned: OwnedLink) -> list[AlarmCondition] | None:
        name, status = self._edges.names.get(owned.link), self._edges.get_status(owned.link)
        start, is_awaited = owned.blocked_since, self._edges.is_spool_awaited(owned.link)
        if (
            is_awaited
            and start is not None
            and (owned.second or start) - start >= _MIN_WAIT_SECONDS
        ):
            message = (
                f"Streams wait at readings that only the edge collector {name} may hold. Start it, "
                "or if its disk is lost, run `rokstad cluster abandon-spool`."
            )
            return [AlarmCondition(LINK_ADDRESS, start, message)]
        if status and status.used_share >= FILLING_SHARE:
            message = f"The spool of the edge collector {name} is almost full."
            return [_create_condition(owned, message)]
        return [] if status or not is_awaited else None


def _create_condition(owned: OwnedLink, message: str) -> AlarmCondition:
    second = int(time.time()) if owned.second is None else owned.second
    return AlarmCondition(LINK_ADDRESS, second, message)
