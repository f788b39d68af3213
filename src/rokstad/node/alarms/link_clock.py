"""The estimate of link time by an owner that has had no tick from the link's gateway."""

import time
from contextlib import suppress

from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.node.clocks import vote_link_time

# A gateway usually connects within this time, so a vote does not delay the steps of a failover.
_FIRST_VOTE_DELAY_SECONDS = 5.0
_VOTE_INTERVAL_SECONDS = 20.0


class LinkTimeEstimator:
    """Corrects this node's system clock during one ownership of `link`."""

    def __init__(self, context: NodeContext, link: str) -> None:
        self._context, self._link = context, link
        self._start_time = time.monotonic()
        self.next_vote_time = self._start_time + _FIRST_VOTE_DELAY_SECONDS
        # The last vote's lower and upper median, minus the monotonic time of its request.
        self._median_offsets: tuple[float, float] | None = None

    async def correct_second(self, system_second: int, newest_end: int | None) -> int:
        """Return `system_second`, moved between the medians of the voters' clocks.

        Two voters cannot outvote a slow clock. But the link's readings up to `newest_end` precede
        this ownership, so link time is at least `newest_end` plus the ownership's duration.
        """
        now, second = time.monotonic(), system_second
        if now >= self.next_vote_time:
            self.next_vote_time = now + _VOTE_INTERVAL_SECONDS
            with suppress(UnavailableError):
                low, high = await vote_link_time(self._context, self._link, None)
                # The medians are rounded down, and a reply can take a second.
                self._median_offsets = low - now - 1, high - now + 1
        if offsets := self._median_offsets:
            second = min(max(second, int(now + offsets[0])), int(now + offsets[1]))
        if newest_end is not None:
            second = max(second, newest_end - 1 + int(now - self._start_time))
        return second
