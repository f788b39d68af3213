"""The source of the `replica_wait` alarm."""

import asyncio
import time
from collections.abc import Callable

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.configuration.model import Configuration
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.source import LinkSource
from rokstad.ownership.events import OwnedLink
from rokstad.series.register import has_ended

# A shorter wait is part of an ordinary recovery.
_MIN_WAIT_SECONDS = 30
_CHECK_INTERVAL_SECONDS = 2.0
_REMEDY = (
    "Start the nodes that `rokstad status` shows as down, or if a disk is lost, run "
    "`rokstad cluster replace-node` for it with `--force`."
)


class ReplicaWaits:
    """Adds the waits at changes of devices, which only a recovered majority decides."""

    def __init__(
        self,
        context: NodeContext,
        delivery: DeliveryService,
        is_spool_awaited: Callable[[str], bool] = lambda _: False,
    ) -> None:
        """While `is_spool_awaited(link)`, the `edge_spool` alarm reports a wait instead."""
        self._context = context
        self._delivery, self._is_spool_awaited = delivery, is_spool_awaited
        # By checked link: the monotonic time and the link time at which its wait began, if any.
        self._wait_starts: dict[str, tuple[float, int] | None] = {}
        # The links for which such a wait has been reported, but not yet its end.
        self._reported_links: set[str] = set()

    async def run(self) -> None:
        """Check the owned links until cancelled."""
        while True:
            previous, self._wait_starts = self._wait_starts, {}
            for link, served in self._delivery.served.links.items():
                second, start = served.estimate_second(), None
                if not served.owned.has_read_quorum and has_undecided_change(
                    served.source, self._context.configuration, second
                ):
                    start = previous.get(link) or (time.monotonic(), second)
                self._wait_starts[link] = start
            self._reported_links &= self._wait_starts.keys()
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    def get_conditions(self, owned: OwnedLink) -> list[AlarmCondition] | None:
        """Return an alarm condition if streams wait for an absent node, or None if uncertain."""
        alarm_conditions = find_replica_waits(owned)
        if alarm_conditions and owned.has_read_quorum and self._is_spool_awaited(owned.link):
            alarm_conditions = []
        if alarm_conditions or owned.link not in self._wait_starts:
            return alarm_conditions or None
        if (start := self._wait_starts[owned.link]) is None:
            # That wait ends without link time too, unlike the one of `alarm_conditions`.
            is_over = owned.has_read_quorum or owned.link in self._reported_links
            self._reported_links.discard(owned.link)
            return [] if is_over and owned.second is None else alarm_conditions
        if time.monotonic() - start[0] < _MIN_WAIT_SECONDS:
            return None
        self._reported_links.add(owned.link)
        message = (
            "Streams wait at a change of a device, since no majority of the link's replicas has "
            f"recovered. That can also need a node without a replica. {_REMEDY}"
        )
        return [AlarmCondition(LINK_ADDRESS, start[1], message)]


def has_undecided_change(source: LinkSource, configuration: Configuration, second: int) -> bool:
    """Return whether a stream stops before link time `second` if `source` has no read quorum."""
    return (
        not source.has_all_seals(configuration)
        or any(has_ended(each, second) or each.is_abandoned for each in source.unsealed)
        or bool(source.view.provisional)
    )


def find_replica_waits(owned: OwnedLink) -> list[AlarmCondition] | None:
    """Return an alarm condition if streams wait for an absent replica, or None if uncertain."""
    if owned.second is None:
        return None
    if owned.blocked_since is None:
        return []
    if owned.second - owned.blocked_since < _MIN_WAIT_SECONDS:
        return None
    message = (
        "Streams wait at readings that an absent replica may hold, and sensors keep a backlog for "
        f"72 hours. {_REMEDY}"
    )
    return [AlarmCondition(LINK_ADDRESS, owned.blocked_since, message)]
