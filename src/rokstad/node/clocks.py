"""A node's part in the vote on link time."""

from collections.abc import Sequence
from statistics import median_high, median_low

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.gateway.clock_messages import (
    MAX_PROBLEM_LENGTH,
    ClockQuery,
    ClockReport,
    EstablishedTimes,
    select_voters,
)
from rokstad.machine_clocks import read_monotonic_us, read_system_us
from rokstad.net.gateway_driver import READ_CLOCKS
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.ranges import Range

# The outcome of a gateway's last vote counts as unknown after this long.
_OUTCOME_TIMEOUT_US = 30 * MICROSECONDS


async def vote_link_time(
    context: NodeContext, link: str, owner_second: int | None, other_seconds: Sequence[int] = ()
) -> Range:
    """Return the lower and the upper median of the clocks. With one wrong, they enclose link time.

    `owner_second` is the owner's extrapolation from the link's last tick, if it has had one.
    `other_seconds` may be from a voter's machine, so they count only against a single clock.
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
    seconds = [time_us // MICROSECONDS for time_us in times_us]
    if len(seconds) == 1:
        seconds += other_seconds
    if owner_second is None:
        return median_low(seconds), median_high(seconds)
    return max(median_low(seconds), owner_second), max(median_high(seconds), owner_second)


class ClockVoter:
    """Answers gateways' clock queries, and keeps each link's established time in memory."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._established = EstablishedTimes()
        # By link and gateway: the newest `ClockQuery.problem`, and its monotonic arrival time.
        self._problems: dict[str, dict[str, tuple[str, int]]] = {}
        READ_CLOCKS.register_handler(context.transport, self._answer_query)

    def get_conditions(self, owned: OwnedLink) -> list[AlarmCondition] | None:
        """Return the `clock_disagreement` of all the link's gateways, or None without a vote."""
        problems = self._select_recent_problems(owned.link)
        if not problems:
            return None
        problem = "; ".join(
            f"{text} (reported by {name})" if len(problems) > 1 else text
            for name, (text, _) in sorted(problems.items())
            if text
        )[:MAX_PROBLEM_LENGTH]
        second = read_system_us() // MICROSECONDS if owned.second is None else owned.second
        return [AlarmCondition(LINK_ADDRESS, second, problem)] if problem else []

    def _select_recent_problems(self, link: str) -> dict[str, tuple[str, int]]:
        expiry_us = read_monotonic_us() - _OUTCOME_TIMEOUT_US
        return {
            name: (problem, arrival_us)
            for name, (problem, arrival_us) in self._problems.get(link, {}).items()
            if arrival_us >= expiry_us
        }

    async def _answer_query(self, query: ClockQuery) -> ClockReport:
        now_us = read_monotonic_us()
        if query.link in self._context.configuration.links:
            self._established.record_query(query, now_us)
            if query.problem is not None:
                problems = self._problems[query.link] = self._select_recent_problems(query.link)
                problems[query.gateway_name] = query.problem, now_us
        return self._established.create_report(query.link, now_us, read_system_us())
