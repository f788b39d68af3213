"""A node's part in the vote on link time."""

import secrets

from rokstad.alarms.findings import Finding
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.gateway.link_time import ClockQuery, ClockReport
from rokstad.machine_clocks import read_monotonic_us, read_system_us
from rokstad.net.gateway_driver import READ_CLOCKS
from rokstad.protocol.link import MICROSECONDS
from rokstad.replication.events import OwnedLink
from rokstad.server.context import NodeContext

# The outcome of a gateway's last vote counts as unknown after this long.
_OUTCOME_TIMEOUT_US = 30 * MICROSECONDS


class ClockVoter:
    """Answers gateways' clock queries, and keeps each link's established time in memory."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._incarnation = secrets.randbits(63)
        self._offsets_us: dict[str, int] = {}
        # Each link's newest `ClockQuery.problem`, and the monotonic time of its arrival.
        self._problems: dict[str, tuple[str, int]] = {}
        READ_CLOCKS.register_handler(context.transport, self._answer_query)

    def get_findings(self, owned: OwnedLink) -> list[Finding] | None:
        """Return the link's `clock_disagreement`, or None without a recent vote."""
        problem, arrival_us = self._problems.get(owned.link, (None, 0))
        if problem is None or read_monotonic_us() - arrival_us > _OUTCOME_TIMEOUT_US:
            return None
        second = read_system_us() // MICROSECONDS if owned.second is None else owned.second
        return [Finding(LINK_ADDRESS, second, problem)] if problem else []

    async def _answer_query(self, query: ClockQuery) -> ClockReport:
        now_us = read_monotonic_us()
        if query.link in self._context.configuration.links:
            if self._incarnation in query.offsets_us:
                self._offsets_us[query.link] = query.offsets_us[self._incarnation]
            if query.problem is not None:
                self._problems[query.link] = query.problem, now_us
        offset_us = self._offsets_us.get(query.link)
        established_us = None if offset_us is None else now_us + offset_us
        return ClockReport(self._incarnation, now_us, read_system_us(), established_us)
