"""What the kernel does with an HTTP/1.0 response that its consumer has not yet read."""

import asyncio
import ctypes
import socket
import struct

import pytest
import uvicorn
from uvicorn.server import ServerState

from rokstad.web.api import limits
from rokstad.web.api.http_protocol import HttpProtocol
from tests.node.test_data_plane_service import wait_until

# It fits the sender's kernel buffer, but not the receiver's.
BODY = b"x" * 10_000
SO_ATTACH_FILTER = 26


def drop_incoming_packets(client):
    """Attach a socket filter whose one instruction, `BPF_RET | BPF_K`, accepts no byte."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    header = struct.pack("HP", 1, ctypes.addressof(program))
    client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, header)


def test_complete_response_reaches_a_consumer_that_reads_after_the_close():
    async def send_body(_scope, _receive, send):
        await send({"type": "http.response.start", "status": 200, "headers": []})
        await send({"type": "http.response.body", "body": BODY})

    async def serve_request():
        closed, loop = asyncio.Event(), asyncio.get_running_loop()
        config = uvicorn.Config(send_body, log_config=None)

        class ObservedProtocol(HttpProtocol):
            def connection_lost(self, exc):
                super().connection_lost(exc)
                closed.set()

        server = await loop.create_server(
            lambda: ObservedProtocol(config, ServerState(), {}), "127.0.0.1", 0
        )
        async with server, asyncio.timeout(60):
            client.connect(server.sockets[0].getsockname())
            client.sendall(b"GET / HTTP/1.0\r\n\r\n")
            await closed.wait()

    with socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        client.settimeout(60)
        asyncio.run(serve_request())
        assert client.makefile("rb").read().endswith(BODY)


def test_abort_resets_a_connection_whose_complete_response_is_still_buffered():
    async def serve_request():
        completed, state = asyncio.Event(), ServerState()

        async def send_body(_scope, _receive, send):
            await send({"type": "http.response.start", "status": 200, "headers": []})
            # 20 MB exceed the kernel's buffers.
            await send({"type": "http.response.body", "body": BODY * 2000})
            completed.set()

        config = uvicorn.Config(send_body, log_config=None)
        server = await asyncio.get_running_loop().create_server(
            lambda: HttpProtocol(config, state, {}), "127.0.0.1", 0
        )
        async with server, asyncio.timeout(60):
            client.connect(server.sockets[0].getsockname())
            client.sendall(b"GET / HTTP/1.0\r\n\r\n")
            await completed.wait()
            (connection,) = state.connections
            connection.transport.abort()

    with socket.socket() as client:
        client.settimeout(60)
        asyncio.run(serve_request())
        with pytest.raises(ConnectionResetError), client.makefile("rb") as response:
            response.read()


def test_stream_ends_when_its_client_vanishes(monkeypatch):
    monkeypatch.setattr(limits, "SEND_TIMEOUT_SECONDS", 1)

    async def serve_request():
        state = ServerState()

        async def send_checkpoints(_scope, _receive, send):
            await send({"type": "http.response.start", "status": 200, "headers": []})
            drop_incoming_packets(client)
            while state.connections:
                await send({"type": "http.response.body", "body": b"{}", "more_body": True})
                await asyncio.sleep(0.1)
            ended.set()

        ended, config = asyncio.Event(), uvicorn.Config(send_checkpoints, log_config=None)
        server = await asyncio.get_running_loop().create_server(
            lambda: HttpProtocol(config, state, {}), "127.0.0.1", 0
        )
        async with server, asyncio.timeout(30):
            client.connect(server.sockets[0].getsockname())
            client.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return await ended.wait()

    with socket.socket() as client:
        assert asyncio.run(serve_request())


@pytest.mark.xfail(
    strict=True, raises=ConnectionResetError, reason="L15: asyncio closes with the reset still set"
)
def test_complete_response_reaches_a_consumer_that_has_half_closed():
    async def serve_request():
        completed, state = asyncio.Event(), ServerState()

        async def send_body(_scope, _receive, send):
            await send({"type": "http.response.start", "status": 200, "headers": []})
            # A response of up to 16 KiB is closed without waiting for the client.
            await send({"type": "http.response.body", "body": BODY * 2})
            completed.set()

        config = uvicorn.Config(send_body, log_config=None)
        server = await asyncio.get_running_loop().create_server(
            lambda: HttpProtocol(config, state, {}), "127.0.0.1", 0
        )
        async with server, asyncio.timeout(60):
            client.connect(server.sockets[0].getsockname())
            client.sendall(b"GET / HTTP/1.0\r\n\r\n")
            await completed.wait()
            client.shutdown(socket.SHUT_WR)
            await wait_until(lambda: not state.connections)

    with socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        client.settimeout(60)
        asyncio.run(serve_request())
        with client.makefile("rb") as response:
            assert response.read().endswith(BODY * 2)
