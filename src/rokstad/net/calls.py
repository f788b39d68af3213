"""Typed requests over the transport."""

from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from typing import Generic, TypeVar

import msgspec

from rokstad.errors import DECODE_ERRORS, UnavailableError
from rokstad.net.transport import PeerKind, Transport

_Request = TypeVar("_Request")
_Reply = TypeVar("_Reply")
_Value = TypeVar("_Value")


class Call(Generic[_Request, _Reply]):
    """A request channel, with the types of its messages and the peers that may use it.

    `is_bulk` is for reads with large replies. See `Transport.send_request`.
    """

    def __init__(
        self,
        channel: str,
        request_type: type[_Request],
        reply_type: type[_Reply],
        *,
        senders: Collection[PeerKind] = (PeerKind.NODE,),
        is_bulk: bool = False,
    ) -> None:
        self.channel = channel
        self._request_type = request_type
        self._reply_type = reply_type
        self._senders = senders
        self._is_bulk = is_bulk

    def encode_message(self, value: object) -> bytes:
        return msgspec.msgpack.encode(value)

    def decode_message(self, data: bytes, value_type: type[_Value]) -> _Value:
        try:
            return msgspec.msgpack.decode(data, type=value_type)
        except DECODE_ERRORS as error:
            raise UnavailableError(f"malformed message on {self.channel}: {error}") from error

    def register_handler(
        self, transport: Transport, handler: Callable[[_Request], Awaitable[_Reply]]
    ) -> None:
        self.register_peer_handler(transport, lambda _peer, request: handler(request))

    def register_peer_handler(
        self, transport: Transport, handler: Callable[[str, _Request], Awaitable[_Reply]]
    ) -> None:
        """Register a handler that also receives the name of the sender."""

        async def handle_payload(peer: str, payload: bytes) -> bytes:
            request = self.decode_message(payload, self._request_type)
            return self.encode_message(await handler(peer, request))

        transport.register_request_handler(self.channel, handle_payload, senders=self._senders)

    async def send_request(
        self, transport: Transport, node: str, request: _Request, timeout_seconds: float
    ) -> _Reply:
        """Like `Transport.send_request`."""
        reply = await transport.send_request(
            node,
            self.channel,
            self.encode_message(request),
            timeout_seconds=timeout_seconds,
            is_bulk=self._is_bulk,
        )
        return self.decode_message(reply, self._reply_type)

    async def gather_replies(
        self,
        transport: Transport,
        nodes: Iterable[str],
        request: _Request,
        timeout_seconds: float = 1.0,
        is_sufficient: Callable[[dict[str, _Reply]], bool] = lambda _: False,
    ) -> dict[str, _Reply]:
        """Like `Transport.gather_responses`."""
        replies: dict[str, _Reply] = {}

        def decode_replies(responses: Mapping[str, bytes]) -> dict[str, _Reply]:
            for name in responses.keys() - replies.keys():
                replies[name] = self.decode_message(responses[name], self._reply_type)
            return replies

        responses = await transport.gather_responses(
            nodes,
            self.channel,
            self.encode_message(request),
            timeout_seconds=timeout_seconds,
            is_sufficient=lambda responses: is_sufficient(decode_replies(responses)),
        )
        return decode_replies(responses)


class OneWayCall(Generic[_Request]):
    """A channel between nodes whose messages have no reply, and may be lost."""

    def __init__(self, channel: str, message_type: type[_Request]) -> None:
        self._channel = channel
        self._message_type = message_type

    def register_handler(self, transport: Transport, handler: Callable[[_Request], None]) -> None:
        def handle_payload(_peer: str, payload: bytes) -> None:
            handler(msgspec.msgpack.decode(payload, type=self._message_type))

        transport.register_message_handler(self._channel, handle_payload)

    def send_message(self, transport: Transport, node: str, message: _Request) -> None:
        transport.send_message(node, self._channel, msgspec.msgpack.encode(message))
