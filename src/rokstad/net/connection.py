"""Framing of one TLS connection: a 4-byte big-endian length, then a MessagePack `Frame`."""

import asyncio
import enum
import socket
from collections.abc import Callable
from typing import Annotated, cast

import msgspec
import structlog

from rokstad.configuration.model import Incarnation
from rokstad.configuration.versions import Program, get_program
from rokstad.errors import DECODE_ERRORS

MAX_PAYLOAD_BYTES = 64 << 20
_MAX_FRAME_BYTES = MAX_PAYLOAD_BYTES + 1024
# Frames are refused while this much is unsent, which bounds the memory that a slow peer costs.
_MAX_UNSENT_BYTES = 16 << 20
_LENGTH_BYTES = 4
# Detect a peer that vanished without a reset. TCP_USER_TIMEOUT is in milliseconds.
_TCP_OPTIONS = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 5, "TCP_USER_TIMEOUT": 5000}

_logger = structlog.get_logger()


class FrameKind(enum.IntEnum):
    MESSAGE = 0
    REQUEST = 1
    RESPONSE = 2
    UNAVAILABLE = 3
    INVALID = 4
    # The sender of the request is no longer a node of the cluster.
    REMOVED = 5
    # The payload is a `Hello`. It is each side's first frame, and is repeated when it changes.
    HELLO = 6


class Frame(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`request_id` pairs a response with its request. An error's payload is its UTF-8 text.

    The handler of a request is cancelled after `timeout_seconds`, unless that is None.
    """

    kind: FrameKind
    channel: str
    request_id: int
    payload: bytes
    timeout_seconds: Annotated[float, msgspec.Meta(ge=0)] | None = None


class Hello(msgspec.Struct, frozen=True, array_like=True):
    """The incarnation of a process. It is confirmed if a majority of its nodes has had it.

    Every release must decode this and `Frame`, so they can only gain optional fields at the end.
    """

    incarnation: Incarnation = Incarnation()
    is_confirmed: bool = False
    # That of a node's configuration, and 0 for other processes.
    cluster_version: int = 0
    program: Program = msgspec.field(default_factory=get_program)


_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(Frame)


class Connection(asyncio.Protocol):
    """Sends and receives frames. Frames sent before the handshake ends are queued."""

    def __init__(
        self,
        peer: str,
        *,
        on_open: Callable[["Connection", asyncio.Transport], None],
        on_frame: Callable[["Connection", Frame], None],
        on_close: Callable[["Connection"], None],
    ) -> None:
        self.peer = peer
        self.peer_hello: Hello | None = None
        # Why the two programs cannot communicate: a sentence about the peer, without subject.
        self.version_mismatch = ""
        # Whether the two `Hello`s have shown compatible versions and the same incarnation.
        self.is_compatible = False
        self.is_closed = False
        # The number of the peer's requests whose handlers are running.
        self.request_count = 0
        # The result is None if the connection closes first.
        self.responses: dict[int, asyncio.Future[Frame | None]] = {}
        self._on_open, self._on_frame, self._on_close = on_open, on_frame, on_close
        self._stream: asyncio.Transport | None = None
        self._queued = bytearray()
        self._received = bytearray()

    def send_frame(self, frame: Frame) -> bool:
        """Queue `frame`. Return False if the connection is closed or its buffer is full."""
        if self.is_closed or (self._stream and self._stream.is_closing()):
            return False
        unsent_size = self._stream.get_write_buffer_size() if self._stream else len(self._queued)
        if unsent_size > _MAX_UNSENT_BYTES:
            return False
        body = _encoder.encode(frame)
        data = len(body).to_bytes(_LENGTH_BYTES) + body
        if self._stream:
            self._stream.write(data)
        else:
            self._queued += data
        return True

    def close(self) -> None:
        """Discard unsent frames and fail the outstanding requests."""
        if self.is_closed:
            return
        self.is_closed = True
        if self._stream:
            self._stream.abort()
        for response in self.responses.values():
            if not response.done():
                response.set_result(None)
        self._on_close(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._stream = cast(asyncio.Transport, transport)
        try:
            _enable_keepalive(transport.get_extra_info("socket"))
        except OSError:
            self.close()
        if self.is_closed:
            self._stream.abort()
            return
        self._on_open(self, self._stream)
        if self._queued and not self.is_closed:
            self._stream.write(bytes(self._queued))
        self._queued.clear()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def data_received(self, data: bytes) -> None:
        received = self._received
        received += data
        while len(received) >= _LENGTH_BYTES and not self.is_closed:
            end = _LENGTH_BYTES + int.from_bytes(received[:_LENGTH_BYTES])
            if end > _MAX_FRAME_BYTES:
                return self._reject_frame(f"{end} bytes exceed the limit of {_MAX_FRAME_BYTES}")
            if len(received) < end:
                break
            try:
                with memoryview(received)[_LENGTH_BYTES:end] as body:
                    frame = _decoder.decode(body)
            except DECODE_ERRORS as error:
                return self._reject_frame(str(error))
            del received[:end]
            self._on_frame(self, frame)
        return None

    def _reject_frame(self, reason: str) -> None:
        _logger.warning("malformed_frame", peer=self.peer, reason=reason)
        self.close()


def _enable_keepalive(tcp_socket: socket.socket | None) -> None:
    if tcp_socket is None:
        raise ConnectionResetError("the socket closed during the handshake")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _TCP_OPTIONS.items():
        if hasattr(socket, name):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
