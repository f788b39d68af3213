"""The present time of links, as their owners estimate it."""

import time
from collections.abc import Iterable

from rokstad.delivery.messages import SurveyRequest
from rokstad.delivery.selection import group_addresses
from rokstad.protocol.inventory import SensorInfo
from rokstad.server.context import NodeContext
from rokstad.server.delivery import calls


async def fetch_link_seconds(context: NodeContext, sensors: Iterable[SensorInfo]) -> dict[str, int]:
    """Return the time of each link of `sensors`, or the wall clock's for an unavailable link."""
    addresses = group_addresses(sensors)
    request = SurveyRequest(addresses, is_partial=True)
    replies = await calls.survey_owners(context, calls.SENSORS, request)
    return dict.fromkeys(addresses, int(time.time())) | {
        link: report.link_second
        for link, reports in replies.items()
        for report in reports.values()
        if report.link_second is not None
    }
