"""A TCP proxy on loopback in front of each node, for partitions without root.

A node advertises one loopback address and listens on another. A partition suspends forwarding in
one direction, as TCP does while packets are lost, and healing delivers the delayed bytes.
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import sys
import threading
import time
from collections.abc import Callable, Collection, Coroutine, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import uvloop

from rokstad.processes import request_parent_death_signal

NODES = [f"node-{index:02}" for index in range(5)]
PORTS_PER_NODE = 4


@dataclass
class Connection:
    node: str
    addresses: tuple[str, ...]
    accepted_at: float
    client: str | None = None


class Network:
    def __init__(self, nodes: list[str], get_process_ids: Callable[[], dict[str, int]]) -> None:
        # A subnet per thread id keeps concurrent runs apart.
        thread_id = threading.get_native_id()
        subnet = f"127.{1 + thread_id // 256 % 254}.{thread_id % 256}"
        self.advertised_hosts = {node: f"{subnet}.{10 + i}" for i, node in enumerate(nodes)}
        self.listen_hosts = {node: f"{subnet}.{110 + i}" for i, node in enumerate(nodes)}
        base_port = _find_free_ports(self.listen_hosts[nodes[0]], PORTS_PER_NODE * len(nodes))
        self.api_ports = {node: base_port + PORTS_PER_NODE * i for i, node in enumerate(nodes)}
        self._get_process_ids = get_process_ids
        self._clients: dict[tuple[str, ...], str] = {}
        self._scanned_at = 0.0
        self._scan: asyncio.Task[None] | None = None
        # A scan reads every socket of the machine. In this process it would stall the open routes.
        self._scanner = ProcessPoolExecutor(
            1, multiprocessing.get_context("spawn"), request_parent_death_signal
        )
        self._scanner.submit(_scan_sockets, {})
        self._blocked_routes: set[tuple[str, str]] = set()
        self._dropped_at: dict[str | None, float] = {}
        self._routes_changed = asyncio.Condition()
        self._servers: dict[str, list[asyncio.Server]] = {}
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def block_routes(self, sources: Iterable[str], destinations: list[str]) -> None:
        routes = {(source, destination) for source in sources for destination in destinations}
        self._run(self._set_blocked_routes(self._blocked_routes | routes))

    def partition_sides(self, first: list[str], second: list[str]) -> None:
        self.block_routes(first, second)
        self.block_routes(second, first)

    def heal_routes(self, *, except_for: Collection[str] = ()) -> None:
        routes = {route for route in self._blocked_routes if {*route} & {*except_for}}
        self._run(self._set_blocked_routes(routes))

    def drop_connections(self, nodes: list[str]) -> None:
        """Discard the bytes from and to the dead `nodes` that a partition has delayed."""
        self._dropped_at |= dict.fromkeys(nodes, time.monotonic())

    def open_ports(self, node: str) -> None:
        if node not in self._servers:
            host = self.advertised_hosts[node]
            self._servers[node] = [
                self._run(asyncio.start_server(partial(self._serve_client, node, port), host, port))
                for port in range(self.api_ports[node], self.api_ports[node] + PORTS_PER_NODE)
            ]

    def close_ports(self, node: str) -> None:
        """Refuse connections to `node`, as the host of a dead process does."""
        for server in self._servers.pop(node, []):
            self._loop.call_soon_threadsafe(server.close)

    def close(self) -> None:
        for node in list(self._servers):
            self.close_ports(node)
        self.heal_routes()
        self._run(_wait_for_other_tasks())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        self._scanner.shutdown()

    def _run(self, coroutine: Coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _set_blocked_routes(self, routes: set[tuple[str, str]]) -> None:
        async with self._routes_changed:
            self._blocked_routes = routes
            self._routes_changed.notify_all()

    async def _find_client(self, connection: Connection) -> str | None:
        """Return the name of the client's process, or None if it has closed the connection."""
        while connection.client is None and connection.accepted_at > self._scanned_at:
            if self._scan is None or self._scan.done():
                self._scan = asyncio.create_task(self._scan_clients())
            await self._scan
        connection.client = connection.client or self._clients.get(connection.addresses)
        return connection.client

    async def _scan_clients(self) -> None:
        await asyncio.sleep(0.05)  # A scan takes 20 ms or more, so connections share one.
        started_at, process_ids = time.monotonic(), self._get_process_ids()
        self._clients = await self._loop.run_in_executor(self._scanner, _scan_sockets, process_ids)
        self._scanned_at = started_at

    async def _wait_for_route(self, connection: Connection, *, is_reply: bool) -> None:
        if not self._blocked_routes:
            return
        client = await self._find_client(connection)
        route = (connection.node, client) if is_reply else (client, connection.node)
        async with self._routes_changed:
            await self._routes_changed.wait_for(
                lambda: route not in self._blocked_routes if client else not self._blocked_routes
            )

    def _is_dropped(self, connection: Connection) -> bool:
        names = connection.node, connection.client
        return any(connection.accepted_at < self._dropped_at.get(name, 0) for name in names)

    async def _serve_client(
        self, node: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        addresses = [writer.get_extra_info(name) for name in ("peername", "sockname")]
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if None in addresses:
                return
            connection = Connection(node, tuple(map(_format_address, addresses)), time.monotonic())
            node_reader, node_writer = await asyncio.open_connection(self.listen_hosts[node], port)
            await asyncio.gather(
                self._forward_bytes(connection, reader, node_writer, is_reply=False),
                self._forward_bytes(connection, node_reader, writer, is_reply=True),
            )

    async def _forward_bytes(
        self,
        connection: Connection,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        *,
        is_reply: bool,
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await self._wait_for_route(connection, is_reply=is_reply)
                if writer.is_closing():
                    return
                if self._is_dropped(connection):
                    break
                writer.write(data)
                await writer.drain()
        await self._wait_for_route(connection, is_reply=is_reply)
        writer.close()


async def _wait_for_other_tasks() -> None:
    if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.wait(tasks, timeout=5)


def _find_free_ports(host: str, count: int) -> int:
    for base_port in range(18400, 19400, count):
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + count):
                socket.create_server((host, port)).close()
            return base_port
    raise OSError(f"no {count} consecutive ports are free on {host}")


def _format_address(address: tuple[str, int]) -> str:
    """Return `address` in the notation of /proc/net/tcp."""
    return f"{int.from_bytes(socket.inet_aton(address[0]), sys.byteorder):08X}:{address[1]:04X}"


def _scan_sockets(process_ids: dict[str, int]) -> dict[tuple[str, ...], str]:
    """Map the local and remote address of each TCP socket to the name of its process tree.

    Processes whose names differ only after a dot are partitioned together.
    """
    names = {
        target: name.partition(".")[0]
        for name, pid in process_ids.items()
        for target in _list_descriptors(pid)
    }
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    return {(row[1], row[2]): name for row in rows if (name := names.get(f"socket:[{row[9]}]"))}


def _list_descriptors(process_id: int) -> Iterator[str]:
    directory = Path(f"/proc/{process_id}")
    # Descriptors, threads and processes can vanish during the scan.
    with contextlib.suppress(OSError):
        for descriptor in list(os.scandir(directory / "fd")):
            with contextlib.suppress(OSError):
                yield os.readlink(descriptor)  # noqa: PTH115 (pathlib is slower)
        for task in (directory / "task").iterdir():
            with contextlib.suppress(OSError):
                for child in (task / "children").read_bytes().split():
                    yield from _list_descriptors(int(child))
