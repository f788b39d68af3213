"""Drives a paho client from asyncio, through its interface for external event loops.

paho's own thread uses `select`, which fails with the descriptors above 1023 that a node can have.
"""

import asyncio
import ssl
from collections.abc import Callable
from typing import Any

from paho.mqtt.client import Client, MQTTv5
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode

from rokstad.errors import UnavailableError
from rokstad.net.outbound import get_tls_context
from rokstad.notifications.mqtt.settings import BrokerSettings
from rokstad.threads import start_daemon_thread

# The unacknowledged messages of a connection. At a round trip of 100 ms, that is 640 a second.
MAX_IN_FLIGHT = 64
# The time that the broker has for each acknowledgement.
_TIMEOUT_SECONDS = 10
# The interval at which paho checks whether a keep-alive is due.
_TIMER_SECONDS = 1.0
# Stands for the CONNECT packet. No PUBLISH packet with QoS 1 has this identifier.
_CONNECT_ID = 0
# The reason code with which a broker applies a rate limit (MQTT 5.0, 3.4.2.1).
_QUOTA_EXCEEDED = 0x97
# The delays after which such a message is repeated on the same connection.
_QUOTA_RETRY_SECONDS = tuple(0.01 * 2**index for index in range(9))


class BrokerError(UnavailableError):
    """The broker is unreachable, or has refused a connection or a message."""


class _QuotaError(BrokerError):
    pass


class BrokerSession:
    """One MQTT 5 connection. Its coroutines raise `BrokerError`. Always call `close`."""

    def __init__(self, broker: BrokerSettings, client_id: str) -> None:
        self._broker = broker
        self._loop = asyncio.get_running_loop()
        self._client = Client(CallbackAPIVersion.VERSION2, client_id, protocol=MQTTv5)
        self._client.max_inflight_messages = MAX_IN_FLIGHT
        if broker.username is not None:
            self._client.username_pw_set(broker.username, broker.password)
        if broker.tls:
            self._client.tls_set_context(get_tls_context(broker.ca_certificate))
        self._attempt: asyncio.Future[Any] | None = None
        self._descriptor: int | None = None
        self._close_reason = "closed"
        # By packet identifier. The result is None if the connection closes first.
        self._replies: dict[int, asyncio.Future[tuple[ReasonCode, Properties | None] | None]] = {}

    async def connect(self) -> Properties | None:
        """Return the properties of the broker's CONNACK packet."""
        client, broker = self._client, self._broker
        # The lookup of the host can block for longer than file I/O or a shutdown should wait.
        attempt = start_daemon_thread(lambda: client.connect(broker.host, broker.port))
        self._attempt = asyncio.wrap_future(attempt)
        try:
            await asyncio.shield(self._attempt)
        except (OSError, ValueError) as error:
            raise BrokerError(f"cannot connect to the broker: {error}") from error
        # Set only now, so that no callback runs in that thread.
        client.on_connect = lambda _client, _data, _flags, *reply: self._set_reply(
            _CONNECT_ID, *reply
        )
        client.on_publish = lambda _client, _data, *reply: self._set_reply(*reply)
        client.on_disconnect = lambda _client, _data, _flags, code, _: self._record_reason(code)
        client.on_socket_close = lambda *_: self._unregister_socket()
        if (tcp_socket := client.socket()) is not None:
            self._descriptor = tcp_socket.fileno()
            self._loop.add_reader(self._descriptor, self._read_packets)
            self._run_timer()
        return await self._wait_for_reply(_CONNECT_ID, "the connection")

    async def publish_message(self, topic: str, payload: bytes) -> None:
        """Return once the broker has accepted the message with QoS 1."""
        for delay in _QUOTA_RETRY_SECONDS:
            try:
                return await self._send_message(topic, payload)
            except _QuotaError:
                await asyncio.sleep(delay)
        await self._send_message(topic, payload)

    def close(self) -> None:
        """Disconnect, as soon as the connecting thread no longer uses the client."""
        if self._attempt is not None and not self._attempt.done():
            self._attempt.add_done_callback(lambda _: self.close())
            return
        self._client.disconnect()
        self._unregister_socket()
        self._client.on_socket_close = None
        # paho leaves the socket open if its send buffer has no space for the DISCONNECT packet.
        if (tcp_socket := self._client.socket()) is not None:
            tcp_socket.close()

    async def _send_message(self, topic: str, payload: bytes) -> None:
        packet_id = self._client.publish(topic, payload, qos=1).mid
        self._watch_output()
        await self._wait_for_reply(packet_id, "a message")

    async def _wait_for_reply(self, packet_id: int, subject: str) -> Properties | None:
        reply = None
        if self._descriptor is not None:
            self._replies[packet_id] = self._loop.create_future()
            try:
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    reply = await self._replies[packet_id]
            except TimeoutError:
                raise BrokerError(
                    f"the broker did not acknowledge {subject} in {_TIMEOUT_SECONDS} s"
                ) from None
            finally:
                del self._replies[packet_id]
        if reply is None:
            raise BrokerError(f"the connection to the broker ended: {self._close_reason}")
        if reply[0].is_failure:
            error_type = _QuotaError if reply[0].value == _QUOTA_EXCEEDED else BrokerError
            raise error_type(f"the broker refused {subject}: {reply[0]}")
        return reply[1]

    def _set_reply(self, packet_id: int, code: ReasonCode, properties: Properties | None) -> None:
        if (reply := self._replies.get(packet_id)) and not reply.done():
            reply.set_result((code, properties))

    def _record_reason(self, code: ReasonCode) -> None:
        self._close_reason = str(code)

    def _read_packets(self) -> None:
        self._run_step(self._client.loop_read)
        # Bytes that TLS has already decrypted do not make the descriptor readable.
        while isinstance(stream := self._client.socket(), ssl.SSLSocket) and stream.pending():
            self._run_step(self._client.loop_read)

    def _run_timer(self) -> None:
        if self._descriptor is not None:
            self._run_step(self._client.loop_misc)
            self._loop.call_later(_TIMER_SECONDS, self._run_timer)

    def _run_step(self, step: Callable[[], object]) -> None:
        step()
        self._watch_output()

    def _watch_output(self) -> None:
        if self._descriptor is None:
            return
        if self._client.want_write():
            self._loop.add_writer(self._descriptor, self._run_step, self._client.loop_write)
        else:
            self._loop.remove_writer(self._descriptor)

    def _unregister_socket(self) -> None:
        """Run before the socket closes, since another socket can then get its descriptor."""
        if self._descriptor is not None:
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._descriptor = None
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(None)
