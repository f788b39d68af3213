"""An administrator's requests about stored readings, which any node answers."""

import msgspec

from rokstad.net.calls import Call
from rokstad.net.transport import PeerKind


class EndRequest(msgspec.Struct, array_like=True):
    """Asks whether the sensors' installations can end at `second`, or if None at link time.

    `administrator_second` is the sender's system clock, which takes part in the vote on link time.
    """

    sensor_ids: tuple[str, ...]
    second: int | None
    abandons_backlog: bool
    administrator_second: int | None = None
    replaces_readings: bool = False


# The reply is the second at which the installations end.
RESOLVE_END = Call("inventory/1/resolve_end", EndRequest, int, senders=(PeerKind.ADMIN,))
