"""A large response over TLS, to a client that reads for longer than all of the node's timeouts."""

import asyncio
import http.client
import socket
import ssl
import time

import pytest
import uvicorn
import uvloop
from uvicorn.server import ServerState

from rokstad.admin.creation import create_cluster
from rokstad.protocol.inventory import SensorInfo
from rokstad.web.api import limits
from rokstad.web.api.http_protocol import HttpProtocol
from tests.support.cluster import wait_until

BODY = bytes(1 << 20)
READ_BYTES = 16 << 10


@pytest.fixture
def run_client(tmp_path, monkeypatch):
    """Return a function that calls `use_connection(connection, server_connections)`."""
    monkeypatch.setattr(limits, "SEND_TIMEOUT_SECONDS", 2.0)
    monkeypatch.setattr(limits, "HEADER_TIMEOUT_SECONDS", 2.0)
    create_cluster(tmp_path, [SensorInfo("s", "d", "l", "k")], base_port=8400, node_count=1)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(tmp_path / "node-00" / "identity.pem")
    client_context = ssl.create_default_context(cafile=tmp_path / "ca.pem")

    async def send_body(scope, _receive, send):
        is_chunked = scope["path"] == "/chunked"
        headers = [] if is_chunked else [(b"content-length", b"%d" % len(BODY))]
        await send({"type": "http.response.start", "status": 200, "headers": headers})
        for part in (BODY[:READ_BYTES], BODY[READ_BYTES:-READ_BYTES]) if is_chunked else ():
            await send({"type": "http.response.body", "body": part, "more_body": True})
        await send(
            {"type": "http.response.body", "body": BODY[:READ_BYTES] if is_chunked else BODY}
        )

    async def serve_client(use_connection):
        config = uvicorn.Config(send_body, log_config=None, timeout_keep_alive=1)
        state, listener = ServerState(), socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, READ_BYTES)
        server = await asyncio.get_running_loop().create_server(
            lambda: HttpProtocol(config, state, {}),
            sock=listener,
            ssl=server_context,
            ssl_shutdown_timeout=0.5,
        )
        async with server:
            return await asyncio.to_thread(
                connect_client, listener.getsockname(), use_connection, state
            )

    def connect_client(address, use_connection, state):
        raw_socket, connection = socket.socket(), http.client.HTTPConnection(*address)
        raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, READ_BYTES)
        raw_socket.settimeout(60)
        raw_socket.connect(address)
        with client_context.wrap_socket(raw_socket, server_hostname=address[0]) as connection.sock:
            return use_connection(connection, state.connections)

    return lambda use_connection: uvloop.run(serve_client(use_connection))


@pytest.mark.parametrize(
    ("path", "header"), [("/", "keep-alive"), ("/", "close"), ("/chunked", "close")]
)
def test_client_that_reads_slowly_gets_the_whole_body(run_client, path, header):
    def count_body_bytes(connection, _server_connections):
        connection.request("GET", path, headers={"Connection": header})
        response, byte_count = connection.getresponse(), 0
        while part := response.read(READ_BYTES):
            byte_count += len(part)
            time.sleep(0.05)
        return byte_count

    assert run_client(count_body_bytes) == len(BODY)


@pytest.mark.parametrize("header", ["keep-alive", "close"])
def test_client_that_reads_nothing_is_disconnected(run_client, header):
    def wait_for_disconnection(connection, server_connections):
        connection.request("GET", "/", headers={"Connection": header})
        response = connection.getresponse()
        wait_until(lambda: not server_connections, 30)
        with pytest.raises((http.client.IncompleteRead, OSError)):
            response.read()

    run_client(wait_for_disconnection)
