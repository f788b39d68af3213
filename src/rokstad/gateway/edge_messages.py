"""What a gateway and its edge collector exchange. Ticks and their replies are an owner's."""

from typing import TypeVar

import msgspec

from rokstad.errors import DECODE_ERRORS
from rokstad.protocol.rates import Epoch
from rokstad.replication.messages import TickBatch, TickReply

GATEWAY_CHANNEL = "edge/gateway"


class EdgeQuery(msgspec.Struct, frozen=True, array_like=True, tag=100):
    """Asks for an `EdgeReport`. `epoch` is the highest that the gateway has seen an owner hold.

    `has_late_owner` says that the owner collects for this gateway, but its beacons are not on air.
    """

    session: int
    epoch: Epoch
    has_late_owner: bool = False


class EdgeReport(msgspec.Struct, frozen=True, array_like=True, tag=101):
    """`has_backlog` is about the link's spool. An upload or a slow backhaul `requests_link`.

    `token` changes whenever the edge restarts, or ends a collector of the link.
    """

    session: int
    token: int
    can_collect: bool
    has_backlog: bool
    requests_link: bool


class EdgeTicks(msgspec.Struct, frozen=True, array_like=True, tag=102):
    """An earlier `token` voids `batch`, whose open grants may lack those of an ended collector."""

    token: int
    batch: TickBatch


EdgeRequest = EdgeQuery | EdgeTicks
EdgeReply = EdgeReport | TickReply

# A frame is a MessagePack array of (link, message).
REQUEST_DECODER = msgspec.msgpack.Decoder(list[tuple[str, EdgeRequest]])
REPLY_DECODER = msgspec.msgpack.Decoder(list[tuple[str, EdgeReply]])

_Entry = TypeVar("_Entry")


def decode_entries(frame: bytes, decoder: "msgspec.msgpack.Decoder[list[_Entry]]") -> list[_Entry]:
    """Return the entries of `frame`. A malformed frame has none, and counts as lost."""
    try:
        return decoder.decode(frame)
    except DECODE_ERRORS:
        return []
