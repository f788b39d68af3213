"""The HTTPS server of a node."""

import asyncio
import socket
from collections.abc import Generator, Sequence
from contextlib import contextmanager

import uvicorn
from fastapi import APIRouter

from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.service import DeliveryService
from rokstad.processes import wait_for_period
from rokstad.web.api import limits
from rokstad.web.api.app import create_app
from rokstad.web.api.http_protocol import HttpProtocol
from rokstad.web.api.register import AbandonBacklogs


class _EmbeddedServer(uvicorn.Server):
    @contextmanager
    def capture_signals(self) -> Generator[None, None, None]:
        """Leave the signal handlers to the node."""
        yield

    async def main_loop(self) -> None:
        """Update the `Date` header. Uvicorn would wake ten times a second, to check for an exit."""
        while not await self.on_tick(0):
            await wait_for_period(1.0)


class ApiService:
    """Serves the API and `routers` on the node's event loop."""

    def __init__(
        self,
        context: NodeContext,
        delivery: DeliveryService,
        routers: Sequence[APIRouter],
        abandon: AbandonBacklogs,
    ) -> None:
        self._host = context.settings.listen_host
        self._port = context.configuration.nodes[context.name].api_port
        self._config = uvicorn.Config(
            create_app(context, delivery, routers, abandon),
            ssl_context_factory=lambda *_: context.settings.credentials.create_api_context(),
            http=HttpProtocol,
            h11_max_incomplete_event_size=limits.MAX_HEADER_BYTES,
            limit_concurrency=limits.MAX_CONNECTIONS,
            backlog=limits.MAX_PENDING_CONNECTIONS,
            ws="none",
            lifespan="off",
            log_config=None,
            log_level="warning",
            access_log=False,
            proxy_headers=False,
            server_header=False,
            headers=[("X-Content-Type-Options", "nosniff")],
        )

    async def run(self) -> None:
        """Serve until cancelled, and then drop the connections: streams never end by themselves."""
        server = _EmbeddedServer(self._config)
        family = socket.AF_INET6 if ":" in self._host else socket.AF_INET
        # Bound here so that a port in use raises OSError; uvicorn would call sys.exit.
        with socket.create_server((self._host, self._port), family=family) as listener:
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            try:
                await server.serve([listener])
            finally:
                for acceptor in server.servers if server.started else ():
                    acceptor.close()
                for connection in list(server.server_state.connections):
                    connection.transport.abort()
                # Disconnected responses release their polls before the other services stop.
                if server.server_state.tasks:
                    await asyncio.wait(server.server_state.tasks, timeout=1.0)
