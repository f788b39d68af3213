"""The transport and the certificates, on real TLS sockets."""

import asyncio
import contextlib
import shutil
from functools import partial
from pathlib import Path

import msgspec
import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rokstad.admin.creation import create_cluster
from rokstad.admin.directory import ClusterDirectory, RotationStep
from rokstad.admin.ports import reserve_base_port
from rokstad.configuration.model import Incarnation
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.connection import Connection, Frame, FrameKind, Hello
from rokstad.net.credentials import Credentials
from rokstad.net.session import ClusterSession, read_addresses
from rokstad.net.transport import PeerKind, Transport
from rokstad.protocol.inventory import SensorInfo


def create_directory(path: Path) -> Path:
    create_cluster(
        path, [SensorInfo("s", "d", "l", "k")], base_port=reserve_base_port(2), node_count=2
    )
    return path


def create_transport(directory: Path, name: str):
    nodes = read_addresses(directory / "admin")
    return contextlib.closing(Transport(name, Credentials(directory / name), nodes))


async def echo_request(peer: str, payload: bytes) -> bytes:
    if payload == b"invalid":
        raise InvalidInputError("refused by the handler")
    if payload == b"hang":
        await asyncio.Event().wait()
    return peer.encode() + payload


@contextlib.asynccontextmanager
async def start_server(directory: Path):
    with create_transport(directory, "node-00") as server:
        server.register_request_handler("echo", echo_request, senders=tuple(PeerKind))
        server.register_request_handler("nodes-only", echo_request)
        await server.listen(
            "127.0.0.1", read_addresses(directory / "admin")["node-00"].transport_port
        )
        yield server


def send_request(server_directory, client_directory, name, channel="echo", payload=b"", **options):
    async def exchange() -> bytes:
        async with start_server(server_directory):
            with create_transport(client_directory, name) as client:
                client.set_nodes(read_addresses(server_directory / "admin"))
                return await client.send_request("node-00", channel, payload, **options)

    return uvloop.run(exchange())


@pytest.fixture
def directory(tmp_path) -> Path:
    return create_directory(tmp_path / "cluster")


def test_handler_gets_the_certified_name_and_a_large_payload(directory):
    payload = bytes(range(256)) * 20_000
    assert send_request(directory, directory, "node-01", payload=payload) == b"node-01" + payload


def test_errors_and_timeouts_reach_the_caller(directory):
    with pytest.raises(InvalidInputError, match="refused by the handler"):
        send_request(directory, directory, "node-01", payload=b"invalid")
    with pytest.raises(UnavailableError, match="did not respond"):
        send_request(directory, directory, "node-01", payload=b"hang", timeout_seconds=0.1)


def test_gateway_cannot_use_a_channel_of_the_nodes(directory):
    with pytest.raises(InvalidInputError, match="not open to gateway/"):
        send_request(directory, directory, "gateway", "nodes-only")


def test_certificate_of_another_cluster_is_refused(directory, tmp_path):
    other = create_directory(tmp_path / "other")
    shutil.copy(directory / "ca.pem", other / "node-01")
    with pytest.raises(UnavailableError, match="unreachable"):
        send_request(directory, other, "node-01")


def test_node_at_another_nodes_address_is_refused(directory):
    async def exchange() -> None:
        node = read_addresses(directory / "admin")["node-00"]
        async with start_server(directory):
            with create_transport(directory, "admin") as client:
                client.set_nodes({"node-01": replace(node, name="node-01")})
                await client.send_request("node-01", "echo", b"")

    with pytest.raises(UnavailableError, match="unreachable"):
        uvloop.run(exchange())


def test_node_of_another_version_is_named_and_gets_no_frame(directory):
    async def exchange() -> None:
        received = asyncio.Queue()

        async def read_connection(reader, writer):
            with contextlib.suppress(ConnectionError), contextlib.closing(writer):
                if data := await reader.read():
                    received.put_nowait(data)

        credentials = Credentials(directory / "node-00")
        context = credentials.create_context(is_server=True, protocols=["rokstad/4"])
        port = read_addresses(directory / "admin")["node-00"].transport_port
        async with (
            await asyncio.start_server(read_connection, "127.0.0.1", port, ssl=context),
            contextlib.aclosing(
                ClusterSession(directory, PeerKind.ADMIN, timeout_seconds=1)
            ) as session,
        ):
            with pytest.raises(UnavailableError, match=r"node-00 runs an incompatible .*rokstad/4"):
                await session.fetch_configuration()
        assert received.empty()

    uvloop.run(exchange())


def test_gateway_gets_replies_in_order_and_learns_of_a_disconnection(directory):
    async def exchange() -> list[bytes | str]:
        events: asyncio.Queue[bytes | str] = asyncio.Queue()
        with create_transport(directory, "gateway") as client:
            client.register_message_handler("tick", lambda _, payload: events.put_nowait(payload))
            client.add_disconnect_listener(events.put_nowait)
            async with start_server(directory) as server:
                server.register_message_handler(
                    "tick",
                    lambda peer, payload: server.send_message(peer, "tick", payload),
                    senders=(PeerKind.GATEWAY,),
                )
                assert all(client.send_message("node-00", "tick", payload) for payload in payloads)
                replies = [await events.get() for _ in payloads]
            return [*replies, await events.get()]

    payloads = [bytes([index]) * index for index in range(200)]
    assert uvloop.run(asyncio.wait_for(exchange(), 30)) == [*payloads, "node-00"]


def test_adjacent_rotation_steps_interoperate_and_old_keys_end_up_refused(directory, tmp_path):
    cluster = ClusterDirectory(directory)
    first = previous = shutil.copytree(directory, tmp_path / "first")
    for step in RotationStep:
        assert cluster.rotate_authorities(cluster.read_nodes()) is step
        for name in ("node-01", "gateway"):
            assert send_request(directory, previous, name).startswith(name.encode())
            assert send_request(previous, directory, name).startswith(name.encode())
        previous = shutil.copytree(directory, tmp_path / step.name)
    for name in ("node-01", "gateway"):
        shutil.copy(directory / "ca.pem", first / name)
        with pytest.raises(UnavailableError):
            send_request(directory, first, name)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(st.binary(max_size=40), st.integers(1, 50))
def test_fuzzed_frame_is_delivered_or_closes_the_connection(body, chunk_size):
    frames, valid = [], Frame(FrameKind.MESSAGE, "channel", 0, b"payload")
    connection = Connection(
        "peer",
        on_open=print,
        on_frame=lambda _, frame: frames.append(frame),
        on_close=lambda _: None,
    )
    data = b"".join(
        len(item).to_bytes(4) + item for item in (msgspec.msgpack.encode(valid), b"\x94" + body)
    )
    for offset in range(0, len(data), chunk_size):
        connection.data_received(data[offset : offset + chunk_size])
    assert frames[0] == valid
    assert len(frames) + connection.is_closed == 2


@pytest.mark.parametrize("name", ["node-01", "gateway", "admin"])
def test_peer_of_another_incarnation_is_refused_until_it_follows(directory, name):
    async def exchange_frames():
        async with start_server(directory) as server:
            with create_transport(directory, name) as client:
                messages, hellos, later = [], [], Hello(Incarnation(5, 1), is_confirmed=True)
                server.register_message_handler(
                    "note", lambda _, payload: messages.append(payload), senders=tuple(PeerKind)
                )
                client.on_hello = lambda *arguments: hellos.append(arguments)
                assert await client.send_request("node-00", "echo", b"")
                server.set_hello(later)
                client.send_message("node-00", "note", b"before")
                with pytest.raises(UnavailableError, match="incarnation 5-1, not 0-0"):
                    await client.send_request("node-00", "echo", b"")
                assert hellos[0] == ("node-00", Hello()) and hellos[-1] == ("node-00", later)
                server.unfenced_channels.add("echo")
                assert await client.send_request("node-00", "echo", b"")
                while len(hellos) < 3:  # noqa: ASYNC110
                    await asyncio.sleep(0.01)
                client.set_hello(later)
                client.send_message("node-00", "note", b"after")
                while not messages:  # noqa: ASYNC110
                    await asyncio.sleep(0.01)
                assert messages == [b"after"]

    uvloop.run(exchange_frames())


@pytest.mark.parametrize(("number", "is_told"), [(4, True), (5, True), (6, False)])
def test_removal_does_not_apply_to_a_later_incarnation(directory, number, is_told):
    async def exchange_frames():
        async with start_server(directory) as server:
            with create_transport(directory, "node-01") as client:
                server.set_hello(Hello(Incarnation(5)))
                server.removed_nodes, server.unfenced_channels = {"node-01"}, {"echo"}
                client.set_hello(Hello(Incarnation(number)))
                with pytest.raises(UnavailableError):
                    await client.send_request("node-00", "echo", b"")
                assert client.is_removed == is_told

    uvloop.run(exchange_frames())


def test_full_bulk_connection_delays_no_other_message(directory):
    async def exchange() -> list[bytes]:
        received: asyncio.Queue[bytes] = asyncio.Queue()
        async with start_server(directory) as server:
            server.register_message_handler("data", lambda _, each: received.put_nowait(each[:4]))
            with create_transport(directory, "node-01") as client:
                sent_count = 0
                while client.send_message("node-00", "data", b"bulk" * (1 << 18), is_bulk=True):
                    sent_count += 1
                assert client.send_message("node-00", "data", b"vote")
                return [await received.get() for _ in range(sent_count + 1)]

    payloads = uvloop.run(asyncio.wait_for(exchange(), 30))
    assert payloads.index(b"vote") < len(payloads) - 1 <= 17


def test_expired_bulk_request_is_cancelled_and_running_requests_are_bounded(directory, monkeypatch):
    monkeypatch.setattr("rokstad.net.transport._MAX_RUNNING_REQUESTS", 2)

    async def exchange() -> None:
        async with start_server(directory):
            with create_transport(directory, "node-01") as client:
                send_query = partial(client.send_request, "node-00", "echo", is_bulk=True)
                await send_query(b"")
                queries = [send_query(b"hang", timeout_seconds=1.0) for _ in range(3)]
                errors = await asyncio.gather(*queries, return_exceptions=True)
                assert list(map(str, errors)) == [
                    *["node-00 did not respond in 1 s"] * 2,
                    "node-00 is busy with 2 requests",
                ]
                await asyncio.sleep(0.5)
                assert await send_query(b"") == b"node-01"

    uvloop.run(asyncio.wait_for(exchange(), 30))
