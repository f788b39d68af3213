"""Messages and requests on named channels, over mutual TLS.

A peer is named by its certificate. A node has its own name. Gateways and administrators do not
listen, and each of their connections is a peer named "gateway/N" or "admin/N". That of an edge
collector is named "edge/CREDENTIAL/N".

Messages and requests to a node use separate connections, and so does the bulk traffic of each
kind. A query or a repair therefore never delays a vote, a ping or a live reading. Messages may be
lost. Those of one connection are in order, unless it was replaced between them.
"""

import asyncio
import contextlib
import enum
import functools
import itertools
import ssl
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable, Mapping

import msgspec
import structlog

from rokstad.configuration.model import NodeInfo
from rokstad.configuration.versions import negotiate_version
from rokstad.errors import DECODE_ERRORS, InvalidInputError, RokstadError, UnavailableError
from rokstad.net.connection import MAX_PAYLOAD_BYTES, Connection, Frame, FrameKind, Hello
from rokstad.net.credentials import Credentials
from rokstad.net.tcp import connect_socket

MessageHandler = Callable[[str, bytes], None]
RequestHandler = Callable[[str, bytes], Awaitable[bytes]]
# A peer, the kind of the frames that are sent to it, and whether they are bulk traffic.
_Route = tuple[str, FrameKind, bool]

# A node is authenticated as "<node name>.<this domain>", whatever its address.
NODE_DOMAIN = "node.rokstad.internal"
# The version of `Frame` and `Hello`, negotiated by ALPN. `Hello` negotiates all other formats.
_PROTOCOL = "rokstad/5"
# A server selects only its own version. A client offers all, to learn that of a mismatched node.
_OFFERED_PROTOCOLS = [f"rokstad/{version}" for version in range(1, 33)]
_CONNECT_TIMEOUT_SECONDS = 3.0
_RECONNECT_DELAY_SECONDS = 0.2
# A connection's further requests are refused while the handlers of this many are running.
_MAX_RUNNING_REQUESTS = 4096

_logger = structlog.get_logger()


class NodeRemovedError(RokstadError):
    """The configuration no longer lists a node."""

    def __init__(self, name: str) -> None:
        super().__init__(f"{name} was removed from the cluster")


class PeerKind(enum.StrEnum):
    NODE = "node"
    GATEWAY = "gateway"
    ADMIN = "admin"
    EDGE = "edge"


def format_node_host(name: str) -> str:
    """Return the host name by which a certificate identifies a node."""
    return f"{name}.{NODE_DOMAIN}"


@functools.lru_cache(maxsize=4096)
def get_peer_kind(peer: str) -> PeerKind:
    prefix, separator, _ = peer.partition("/")
    return PeerKind(prefix) if separator else PeerKind.NODE


class Transport:
    """One process's connections. Not thread-safe. Handlers receive `(peer, payload)`."""

    def __init__(self, name: str, credentials: Credentials, nodes: Mapping[str, NodeInfo]) -> None:
        self.name = name
        # The monotonic start time of the latest connection attempt that each node's host refused.
        self.refusal_times: dict[str, float] = {}
        # By node whose latest connection attempt found another version: a sentence without subject.
        self.version_mismatches: dict[str, str] = {}
        # The names whose certificates are refused, also on open connections.
        self.removed_nodes: Collection[str] = ()
        # Whether those nodes are told of their removal, which makes them exit.
        self.is_removal_confirmed: Callable[[], bool] = lambda: True
        # Whether another node has refused this one as removed.
        self.is_removed = False
        self.hello = Hello()
        # Gets the name of the peer and each `Hello`, before any later frame of that connection.
        self.on_hello: Callable[[str, Hello], None] = lambda *_: None
        # A peer of another incarnation is refused on all channels but these.
        self.unfenced_channels: set[str] = set()
        self._credentials = credentials
        self._nodes = nodes
        self._client_context = credentials.create_context(
            is_server=False, protocols=_OFFERED_PROTOCOLS
        )
        self._message_handlers: dict[str, MessageHandler] = {}
        self._request_handlers: dict[str, RequestHandler] = {}
        self._senders: dict[tuple[FrameKind, str], Collection[PeerKind]] = {}
        self._disconnect_listeners: list[Callable[[str], None]] = []
        self._routes: dict[_Route, Connection] = {}
        self._connections: set[Connection] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._identifiers = itertools.count(1)
        self._server: asyncio.Server | None = None

    def register_message_handler(
        self,
        channel: str,
        handler: MessageHandler,
        *,
        senders: Collection[PeerKind] = (PeerKind.NODE,),
    ) -> None:
        """If `handler` raises one of `DECODE_ERRORS`, it is logged and the message is dropped."""
        self._message_handlers[channel] = handler
        self._senders[FrameKind.MESSAGE, channel] = senders

    def register_request_handler(
        self,
        channel: str,
        handler: RequestHandler,
        *,
        senders: Collection[PeerKind] = (PeerKind.NODE,),
    ) -> None:
        """Each request runs in its own task."""
        self._request_handlers[channel] = handler
        self._senders[FrameKind.REQUEST, channel] = senders

    def add_disconnect_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener(peer)` when the connection for messages to `peer` closes or fails."""
        self._disconnect_listeners.append(listener)

    def set_nodes(self, nodes: Mapping[str, NodeInfo]) -> None:
        """Replace the addresses used by new connections."""
        self._nodes = nodes

    def set_hello(self, hello: Hello) -> None:
        """Change the incarnation or the cluster version, and tell the connected peers."""
        if hello != self.hello:
            self.hello = hello
            for connection in list(self._connections):
                self._send_hello(connection)
                self._check_version(connection)

    def list_peer_hellos(self) -> dict[str, Hello]:
        """Return the latest `Hello` of each connected peer."""
        return {each.peer: each.peer_hello for each in self._connections if each.peer_hello}

    async def listen(self, host: str, port: int) -> None:
        self._server = await asyncio.get_running_loop().create_server(
            lambda: self._create_connection(""),
            host,
            port,
            ssl=self._credentials.create_context(is_server=True, protocols=[_PROTOCOL]),
            ssl_handshake_timeout=10,
            backlog=1024,
        )

    def close(self) -> None:
        self._nodes = {}
        self._disconnect_listeners.clear()
        if self._server:
            self._server.close()
        for task in self._tasks:
            task.cancel()
        self.close_connections()

    def close_connections(self) -> None:
        """Make every peer connect, and so authenticate, again."""
        for connection in [*self._connections, *self._routes.values()]:
            connection.close()

    def send_message(
        self, peer: str, channel: str, payload: bytes, *, is_bulk: bool = False
    ) -> bool:
        """Send without blocking, also to this node. Return False if it was dropped at once."""
        _validate_size(channel, payload)
        if peer == self.name:
            asyncio.get_running_loop().call_soon(self._message_handlers[channel], peer, payload)
            return True
        connection = self._get_connection(peer, FrameKind.MESSAGE, is_bulk)
        frame = Frame(FrameKind.MESSAGE, channel, 0, payload)
        return connection is not None and connection.send_frame(frame)

    async def send_request(
        self,
        peer: str,
        channel: str,
        payload: bytes,
        *,
        timeout_seconds: float = 5.0,
        is_bulk: bool = False,
    ) -> bytes:
        """Return the response of a node, which may be this one.

        Raises the handler's `InvalidInputError`, and `UnavailableError` on any other failure.
        A request that failed may still have been executed. The handler of a bulk request is
        cancelled once its timeout has expired.
        """
        _validate_size(channel, payload)
        request_id, handler_seconds = next(self._identifiers), timeout_seconds if is_bulk else None
        request = Frame(FrameKind.REQUEST, channel, request_id, payload, handler_seconds)
        try:
            async with asyncio.timeout(timeout_seconds):
                response = await self._exchange_frames(peer, request, is_bulk=is_bulk)
        except TimeoutError:
            raise UnavailableError(f"{peer} did not respond in {timeout_seconds:g} s") from None
        if response is None:
            raise UnavailableError(f"{peer} {self.version_mismatches.get(peer, 'is unreachable')}")
        if response.kind is FrameKind.RESPONSE:
            return response.payload
        self.is_removed |= response.kind is FrameKind.REMOVED
        error_type = InvalidInputError if response.kind is FrameKind.INVALID else UnavailableError
        raise error_type(response.payload.decode(errors="replace"))

    async def gather_responses(
        self,
        peers: Iterable[str],
        channel: str,
        payload: bytes,
        *,
        timeout_seconds: float = 1.0,
        is_sufficient: Callable[[Mapping[str, bytes]], bool] = lambda _: False,
    ) -> dict[str, bytes]:
        """Send a request to each peer, and return the successful responses.

        Returns early once `is_sufficient(responses)`; the other requests then continue.
        """
        responses: dict[str, bytes] = {}

        async def collect_response(peer: str) -> None:
            with contextlib.suppress(RokstadError):
                responses[peer] = await self.send_request(
                    peer, channel, payload, timeout_seconds=timeout_seconds
                )

        pending = {self._start_task(collect_response(peer)) for peer in peers}
        while pending and not is_sufficient(responses):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        return dict(responses)

    async def _exchange_frames(self, peer: str, request: Frame, *, is_bulk: bool) -> Frame | None:
        if peer == self.name:
            return await self._execute_request(peer, request)
        connection = self._get_connection(peer, FrameKind.REQUEST, is_bulk)
        if connection is None or not connection.send_frame(request):
            return None
        connection.responses[request.request_id] = asyncio.get_running_loop().create_future()
        try:
            return await connection.responses[request.request_id]
        finally:
            del connection.responses[request.request_id]

    def _create_connection(self, peer: str) -> Connection:
        return Connection(
            peer,
            on_open=self._handle_open,
            on_frame=self._handle_frame,
            on_close=self._handle_close,
        )

    def _get_connection(self, peer: str, kind: FrameKind, is_bulk: bool) -> Connection | None:
        connection = self._routes.get((peer, kind, is_bulk))
        if connection is None and peer in self._nodes:
            connection = self._routes[peer, kind, is_bulk] = self._create_connection(peer)
            self._start_task(self._connect_node(connection, self._nodes[peer]))
        return connection

    async def _connect_node(self, connection: Connection, node: NodeInfo) -> None:
        started = time.monotonic()
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                await asyncio.get_running_loop().create_connection(
                    lambda: connection,
                    sock=await connect_socket(node.host, node.transport_port),
                    ssl=self._client_context,
                    server_hostname=format_node_host(node.name),
                )
        except OSError as error:
            # A mismatched connection is closed by `_handle_open`, which has recorded the reason.
            if not connection.is_closed:
                self.version_mismatches.pop(node.name, None)
            if isinstance(error, ConnectionRefusedError):
                self.refusal_times[node.name] = started
            elif isinstance(error, ssl.SSLError):
                _logger.warning("tls_handshake_failed", peer=node.name, error=str(error))
            connection.close()

    def _handle_open(self, connection: Connection, stream: asyncio.Transport) -> None:
        protocol = stream.get_extra_info("ssl_object").selected_alpn_protocol()
        if protocol != _PROTOCOL:
            _logger.warning("unsupported_protocol", expected=_PROTOCOL, actual=protocol)
            if connection.peer:
                self.version_mismatches[connection.peer] = (
                    f"runs an incompatible version (transport {protocol or 'unknown'}, "
                    f"expected {_PROTOCOL})"
                )
            connection.close()
            return
        self.version_mismatches.pop(connection.peer, None)
        self._connections.add(connection)
        self._send_hello(connection)
        if not connection.peer:
            subject = dict(name[0] for name in stream.get_extra_info("peercert")["subject"])
            connection.peer = subject["commonName"]
            if connection.peer.partition("/")[0] in (
                PeerKind.GATEWAY,
                PeerKind.ADMIN,
                PeerKind.EDGE,
            ):
                connection.peer += f"/{next(self._identifiers)}"
                self._routes[connection.peer, FrameKind.MESSAGE, False] = connection

    def _handle_close(self, connection: Connection) -> None:
        self._connections.discard(connection)
        loop = asyncio.get_running_loop()
        for kind, is_bulk in itertools.product(
            (FrameKind.MESSAGE, FrameKind.REQUEST), (False, True)
        ):
            if self._routes.get(route := (connection.peer, kind, is_bulk)) is connection:
                # The closed connection refuses frames until then, which paces reconnection.
                loop.call_later(_RECONNECT_DELAY_SECONDS, self._routes.pop, route)
                if kind is FrameKind.MESSAGE and not is_bulk:
                    for listener in self._disconnect_listeners:
                        loop.call_soon(listener, connection.peer)

    def _send_hello(self, connection: Connection) -> None:
        if not connection.send_frame(
            Frame(FrameKind.HELLO, "", 0, msgspec.msgpack.encode(self.hello))
        ):
            connection.close()

    def _receive_hello(self, connection: Connection, payload: bytes) -> None:
        try:
            connection.peer_hello = msgspec.msgpack.decode(payload, type=Hello)
        except DECODE_ERRORS:
            connection.close()
        else:
            self._check_version(connection)
            self.on_hello(connection.peer, connection.peer_hello)

    def _check_version(self, connection: Connection) -> None:
        if (hello := connection.peer_hello) is None:
            return
        text, sides = "", [(each.program, each.cluster_version) for each in (self.hello, hello)]
        if negotiate_version(*sides) is None:
            text = f"runs an incompatible release, {hello.program.describe_range()}"
            if cluster_version := max(hello.cluster_version, self.hello.cluster_version):
                text += f", at cluster version {cluster_version}"
            text += f"; {self.name} runs {self.hello.program.describe_range()}"
        if text and text != connection.version_mismatch:
            _logger.error("incompatible_release", peer=connection.peer, reason=text)
        connection.version_mismatch = text
        connection.is_compatible = not text and hello.incarnation == self.hello.incarnation
        if not text:
            self.version_mismatches.pop(connection.peer, None)
        elif connection.peer in self._nodes:
            self.version_mismatches[connection.peer] = text

    def _refuse_other_version(self, connection: Connection, frame: Frame) -> bool:
        """Return whether `frame` is a message or a request from an incompatible release."""
        if connection.version_mismatch and frame.kind is FrameKind.REQUEST:
            reason = f"{connection.peer} {connection.version_mismatch}".encode()
            connection.send_frame(Frame(FrameKind.UNAVAILABLE, "", frame.request_id, reason))
            return True
        return bool(connection.version_mismatch) and frame.kind is FrameKind.MESSAGE

    def _refuse_other_incarnation(self, connection: Connection, frame: Frame) -> bool:
        """Return whether `frame` is a message or a request that this incarnation must not get."""
        own, other = self.hello.incarnation, (connection.peer_hello or Hello()).incarnation
        if own == other or frame.kind not in (FrameKind.MESSAGE, FrameKind.REQUEST):
            return False
        # A removal does not apply to a later incarnation, so its node must not be told of it.
        if frame.channel in self.unfenced_channels and (
            other < own or connection.peer not in self.removed_nodes
        ):
            return False
        if frame.kind is FrameKind.REQUEST:
            reason = f"{self.name} is of incarnation {own}, not {other}".encode()
            connection.send_frame(Frame(FrameKind.UNAVAILABLE, "", frame.request_id, reason))
        return True

    def _handle_frame(self, connection: Connection, frame: Frame) -> None:
        if not connection.is_compatible and (
            self._refuse_other_version(connection, frame)
            or self._refuse_other_incarnation(connection, frame)
        ):
            return
        if frame.kind is FrameKind.HELLO:
            self._receive_hello(connection, frame.payload)
        elif frame.kind is FrameKind.MESSAGE:
            try:
                self._authorize_frame(connection.peer, frame)
                self._message_handlers[frame.channel](connection.peer, frame.payload)
            except (RokstadError, *DECODE_ERRORS) as error:
                _logger.warning("message_refused", peer=connection.peer, error=str(error))
        elif frame.kind is FrameKind.REQUEST:
            self._accept_request(connection, frame)
        elif (response := connection.responses.get(frame.request_id)) and not response.done():
            response.set_result(frame)

    def _authorize_frame(self, peer: str, frame: Frame) -> None:
        if peer in self.removed_nodes:
            if self.is_removal_confirmed():
                raise NodeRemovedError(peer)
            raise UnavailableError(f"{peer} is not in the configuration of {self.name}")
        if (frame.kind, frame.channel) not in self._senders:
            raise UnavailableError(f"channel {frame.channel!r} has no handler")
        if get_peer_kind(peer) not in self._senders[frame.kind, frame.channel]:
            raise InvalidInputError(f"channel {frame.channel!r} is not open to {peer}")

    def _accept_request(self, connection: Connection, request: Frame) -> None:
        if connection.request_count < _MAX_RUNNING_REQUESTS:
            connection.request_count += 1
            self._start_task(self._answer_request(connection, request))
        else:
            reason = f"{self.name} is busy with {connection.request_count} requests".encode()
            connection.send_frame(Frame(FrameKind.UNAVAILABLE, "", request.request_id, reason))

    async def _answer_request(self, connection: Connection, request: Frame) -> None:
        try:
            async with asyncio.timeout(request.timeout_seconds):
                connection.send_frame(await self._execute_request(connection.peer, request))
        except TimeoutError:
            pass  # The sender has stopped waiting.
        finally:
            connection.request_count -= 1

    async def _execute_request(self, peer: str, request: Frame) -> Frame:
        try:
            self._authorize_frame(peer, request)
            payload = await self._request_handlers[request.channel](peer, request.payload)
            _validate_size(request.channel, payload)
            kind = FrameKind.RESPONSE
        except NodeRemovedError as error:
            kind, payload = FrameKind.REMOVED, str(error).encode()
        except (InvalidInputError, *DECODE_ERRORS) as error:
            kind, payload = FrameKind.INVALID, str(error).encode()
        except (RokstadError, OSError) as error:
            kind, payload = FrameKind.UNAVAILABLE, f"{self.name}: {error}".encode()
        return Frame(kind, "", request.request_id, payload)

    def _start_task(self, coroutine: Coroutine[object, object, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


def _validate_size(channel: str, payload: bytes) -> None:
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise InvalidInputError(
            f"payload on {channel!r} must be at most {MAX_PAYLOAD_BYTES} bytes, got {len(payload)}"
        )
