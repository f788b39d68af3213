"""The present time of links, as their owners estimate it."""

import time
from collections.abc import Iterable

from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving import calls
from rokstad.protocol.inventory import SensorInfo


async def fetch_link_seconds(context: NodeContext, sensors: Iterable[SensorInfo]) -> dict[str, int]:
    """Return the time of each link of `sensors`, or the wall clock's for an unavailable link."""
    addresses = group_addresses(sensors)
    request = GatherRequest(addresses, is_partial=True)
    replies = await calls.gather_from_owners(context, calls.SENSORS, request)
    return dict.fromkeys(addresses, int(time.time())) | {
        link: report.link_second
        for link, reports in replies.items()
        for report in reports.values()
        if report.link_second is not None
    }
