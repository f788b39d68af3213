"""A node's part in the vote on link time."""

import secrets
from collections.abc import Sequence
from statistics import median_high, median_low

from rokstad.alarms.findings import Finding
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.errors import UnavailableError
from rokstad.gateway.link_time import ClockQuery, ClockReport, select_voters
from rokstad.machine_clocks import read_monotonic_us, read_system_us
from rokstad.net.gateway_driver import READ_CLOCKS
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.ranges import Range
from rokstad.replication.events import OwnedLink
from rokstad.server.context import NodeContext

# The outcome of a gateway's last vote counts as unknown after this long.
_OUTCOME_TIMEOUT_US = 30 * MICROSECONDS


async def vote_link_time(
    context: NodeContext, link: str, owner_second: int | None, other_seconds: Sequence[int] = ()
) -> Range:
    """Return the lower and the upper median of the clocks. With one wrong, they enclose link time.

    `owner_second` is the owner's extrapolation from the link's last tick, if it has had one.
    """
    configuration = context.configuration
    voters = select_voters(configuration.placements[link].nodes, configuration.nodes)
    query = ClockQuery(link, {}, None)
    reports = (await READ_CLOCKS.gather_replies(context.transport, voters, query)).values()
    times_us = [each.established_us for each in reports if each.established_us is not None]
    if owner_second is not None and not times_us:
        # The gateway holds no vote, so it keeps a scenario's time.
        return owner_second, owner_second
    if not reports:
        raise UnavailableError(f"no replica of link {link!r} has reported its clock")
    times_us += [each.system_us for each in reports]
    seconds = [*other_seconds, *(time_us // MICROSECONDS for time_us in times_us)]
    if owner_second is None:
        return median_low(seconds), median_high(seconds)
    return max(median_low(seconds), owner_second), max(median_high(seconds), owner_second)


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
