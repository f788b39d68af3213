"""Drift requests from any node to the owners of links."""

import msgspec

from rokstad.delivery.messages import GatherRequest
from rokstad.drift.series import SensorDrift
from rokstad.drift.views import DepartureView
from rokstad.net.calls import Call


class AcceptRequest(msgspec.Struct, array_like=True):
    """Accepts the departures of `addresses`, or only those that are part of a link-wide change."""

    link: str
    addresses: list[int]
    is_link_wide_only: bool
    user: str
    comment: str
    # The key of the caller's token, which must be valid when the owner applies the request.
    token_hash: str | None = None


# The active departures of the requested sensors, by link.
DEPARTURES = Call("drift/1/departures", GatherRequest, dict[str, list[DepartureView]])
# The references of the requested sensors, by link.
REFERENCES = Call("drift/1/references", GatherRequest, dict[str, list[SensorDrift]])
# The reply has the departures that the request ended.
ACCEPT = Call("drift/1/accept", AcceptRequest, list[DepartureView])
