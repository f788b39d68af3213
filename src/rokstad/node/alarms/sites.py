"""The source of the `site_unavailable` alarm. A site is the nodes of one zone."""

import time
from collections.abc import Collection, Sequence

from rokstad.alarms.conditions import AlarmCondition, continue_link_alarm
from rokstad.alarms.model import Alarm
from rokstad.configuration.model import Configuration
from rokstad.context.node_context import NodeContext

# A shorter absence is a restart.
MIN_DOWN_SECONDS = 20.0


class SiteMonitor:
    """The alarm is one of the cluster's first link, which replicates and logs it like any other."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # The monotonic time since which each zone has had no live node.
        self._down_times: dict[str, float] = {}
        context.add_listener(self._update_down_times)

    def get_conditions(self, second: int, active: Alarm | None) -> list[AlarmCondition] | None:
        """Return the alarm conditions at that link's time `second`, or None if uncertain."""
        self._update_down_times()
        if not (self._context.has_lease() and self._context.name in self._context.live_nodes):
            return None
        max_time = time.monotonic() - MIN_DOWN_SECONDS
        zones = [zone for zone, down_time in self._down_times.items() if down_time <= max_time]
        if not zones:
            return None if self._down_times else []
        message = f"{describe_zones(zones)} down: no node there is running or reachable"
        has_further_zone = bool(active and any(repr(zone) not in active.message for zone in zones))
        return continue_link_alarm(active, second, message, is_repeated=has_further_zone)

    def _update_down_times(self) -> None:
        context, now = self._context, time.monotonic()
        zones = find_down_zones(context.configuration, context.live_nodes)
        is_known = context.name in context.live_nodes
        self._down_times = {zone: self._down_times.get(zone, now) for zone in zones if is_known}


def find_down_zones(configuration: Configuration, live_nodes: Collection[str]) -> list[str]:
    """Return the zones that have a voter, and none of `live_nodes`."""
    nodes = configuration.nodes
    live_zones = {nodes[name].zone for name in live_nodes if name in nodes}
    return sorted({nodes[name].zone for name in configuration.voters} - live_zones - {""})


def describe_zones(zones: Sequence[str]) -> str:
    """Return the subject and the verb of a sentence about `zones`."""
    names = ", ".join(map(repr, zones))
    return f"Sites {names} are" if len(zones) > 1 else f"Site {names} is"
