"""The wire format of the data plane: all messages for one peer in one frame.

A frame is a version byte and a MessagePack array of (link, replica set fingerprint, message).
"""

from collections import defaultdict
from typing import TypeVar

import msgspec

from rokstad.errors import DECODE_ERRORS
from rokstad.replication.messages import GatewayReply, GatewayRequest, Message, NodeMessage

# Version 3 has records of newest readings and of the alarm log.
FORMAT_VERSION = 4
# The first byte of every frame.
_HEADER = bytes([FORMAT_VERSION])
# A larger frame is split, unless it has only one message.
_SPLIT_FRAME_BYTES = 1 << 20

NODE_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, NodeMessage]])
GATEWAY_REQUEST_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, GatewayRequest]])
GATEWAY_REPLY_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, GatewayReply]])

_Entry = tuple[str, int, Message]
_Entries = TypeVar("_Entries")


def decode_frame(frame: bytes, decoder: "msgspec.msgpack.Decoder[_Entries]") -> _Entries | None:
    """Return the entries of `frame`, or None if it is malformed or has another version."""
    if frame[:1] != _HEADER:
        return None
    try:
        return decoder.decode(memoryview(frame)[1:])
    except DECODE_ERRORS:
        return None


class Outbox:
    """Messages that wait for the driver to send them."""

    def __init__(self) -> None:
        self._entries: dict[str, list[_Entry]] = defaultdict(list)

    def add_message(self, peer: str, link: str, message: Message, fingerprint: int = 0) -> None:
        self._entries[peer].append((link, fingerprint, message))

    def drain_frames(self) -> list[tuple[str, bytes]]:
        """Remove all messages and return them as (peer, frame) pairs."""
        entries, self._entries = self._entries, defaultdict(list)
        return [(peer, frame) for peer in entries for frame in _encode_frames(entries[peer])]


def _encode_frames(entries: list[_Entry]) -> list[bytes]:
    body = msgspec.msgpack.encode(entries)
    if len(body) <= _SPLIT_FRAME_BYTES or len(entries) == 1:
        return [_HEADER + body]
    middle = len(entries) // 2
    return _encode_frames(entries[:middle]) + _encode_frames(entries[middle:])
