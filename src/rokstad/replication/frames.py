"""The wire format of the data plane: all messages for one peer in one frame.

A frame is a header byte and a MessagePack array of (link, replica set fingerprint, message).
Bulk messages have frames of their own, which a driver sends and applies behind all others.
A frame of routine messages may wait for the receiver's next step and share its round.
"""

import math
from collections import defaultdict
from typing import TypeVar

import msgspec

from rokstad.errors import DECODE_ERRORS
from rokstad.replication.messages import GatewayReply, GatewayRequest, Message, NodeMessage

FORMAT_VERSION = 5
# The first byte of a frame that has an urgent message.
_HEADER = bytes([FORMAT_VERSION])
# The first byte of a frame of routine messages.
_ROUTINE_HEADER = bytes([FORMAT_VERSION | 0x40])
# The first byte of a frame of bulk messages.
_BULK_HEADER = bytes([FORMAT_VERSION | 0x80])
# A larger frame is split, unless it has only one message.
_SPLIT_FRAME_BYTES = 1 << 20

NODE_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, NodeMessage]])
GATEWAY_REQUEST_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, GatewayRequest]])
GATEWAY_REPLY_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, GatewayReply]])

_Entry = tuple[str, int, Message]
_Entries = TypeVar("_Entries")

_encoder = msgspec.msgpack.Encoder()


def decode_frame(frame: bytes, decoder: "msgspec.msgpack.Decoder[_Entries]") -> _Entries | None:
    """Return the entries of `frame`, or None if it is malformed or has another version."""
    if not frame.startswith((_HEADER, _ROUTINE_HEADER, _BULK_HEADER)):
        return None
    try:
        return decoder.decode(memoryview(frame)[1:])
    except DECODE_ERRORS:
        return None


def is_bulk_frame(frame: bytes) -> bool:
    """Return whether the messages of `frame` are bulk messages."""
    return frame.startswith(_BULK_HEADER)


def is_routine_frame(frame: bytes) -> bool:
    """Return whether all messages of `frame` were deferred."""
    return frame.startswith(_ROUTINE_HEADER)


class Outbox:
    """Messages that wait for the driver to send them.

    A peer's bulk messages stay in order, and so do its other messages.
    """

    def __init__(self) -> None:
        self._entries: dict[str, list[_Entry]] = defaultdict(list)
        self._bulk_entries: dict[str, list[_Entry]] = defaultdict(list)
        # The peers whose `_entries` the next `drain_frames` returns, and their frames' headers.
        self._due_peers: dict[str, bytes] = {}
        self._now, self._deadline = 0.0, math.inf

    def add_message(self, peer: str, link: str, message: Message, fingerprint: int = 0) -> None:
        if message.is_bulk:
            self._bulk_entries[peer].append((link, fingerprint, message))
        else:
            self._entries[peer].append((link, fingerprint, message))
            self._due_peers[peer] = _HEADER

    def defer_message(
        self, peer: str, link: str, message: Message, fingerprint: int, deadline: float
    ) -> None:
        """Add `message` to the next frame for `peer`, which is due by the time `deadline`."""
        self._entries[peer].append((link, fingerprint, message))
        if deadline <= self._now:
            self._due_peers.setdefault(peer, _ROUTINE_HEADER)
        elif deadline < self._deadline:
            self._deadline = deadline

    def advance_time(self, now: float) -> None:
        """Make all deferred messages due if any of them has reached its deadline."""
        self._now = now
        if now >= self._deadline:
            self._due_peers = dict.fromkeys(self._entries, _ROUTINE_HEADER) | self._due_peers
            self._deadline = math.inf

    def drain_frames(self) -> list[tuple[str, bytes]]:
        """Remove the messages that are due, and return them as (peer, frame) pairs."""
        frames: list[tuple[str, bytes]] = []
        for peer, header in self._due_peers.items():
            _append_frames(frames, peer, header, self._entries.pop(peer))
        for peer, entries in self._bulk_entries.items():
            _append_frames(frames, peer, _BULK_HEADER, entries)
        self._due_peers.clear()
        self._bulk_entries.clear()
        return frames


def _append_frames(
    frames: list[tuple[str, bytes]], peer: str, header: bytes, entries: list[_Entry]
) -> None:
    body = _encoder.encode(entries)
    if len(body) <= _SPLIT_FRAME_BYTES or len(entries) == 1:
        frames.append((peer, header + body))
    else:
        middle = len(entries) // 2
        _append_frames(frames, peer, header, entries[:middle])
        _append_frames(frames, peer, header, entries[middle:])
