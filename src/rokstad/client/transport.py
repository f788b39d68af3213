"""Connections whose timeout also covers the lookup of the host's name."""

import socket
import ssl
import threading
from collections.abc import Iterable
from concurrent.futures import Future, wait

import httpcore
import httpx

# The idle time after which httpx closes a connection.
_KEEPALIVE_SECONDS = 5.0


class Transport(httpx.HTTPTransport):
    """The transport of httpx, which has no parameter for its network backend."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self._pool = httpcore.ConnectionPool(
            context,
            max_connections=100,
            keepalive_expiry=_KEEPALIVE_SECONDS,
            network_backend=_Backend(),
        )


class _Backend(httpcore.SyncBackend):
    """A lookup that has timed out continues, so that a slow resolver serves a later attempt."""

    def __init__(self) -> None:
        self._lookups: dict[str, Future[list[str]]] = {}

    def connect_tcp(
        self,
        host: str,
        port: int,
        timeout: float | None = None,
        local_address: str | None = None,
        socket_options: Iterable[httpcore.SOCKET_OPTION] | None = None,
    ) -> httpcore.NetworkStream:
        *addresses, last_address = self._resolve_host(host, timeout)
        for address in addresses:
            try:
                return super().connect_tcp(address, port, timeout, local_address, socket_options)
            except (httpcore.ConnectError, httpcore.ConnectTimeout):
                continue
        return super().connect_tcp(last_address, port, timeout, local_address, socket_options)

    def _resolve_host(self, host: str, timeout: float | None) -> list[str]:
        new_lookup = Future[list[str]]()
        if (lookup := self._lookups.setdefault(host, new_lookup)) is new_lookup:
            # The thread of an executor would delay the program's exit.
            threading.Thread(target=_look_up_host, args=[host, lookup], daemon=True).start()
        if not wait([lookup], timeout).done:
            raise httpcore.ConnectTimeout(f"the lookup of {host!r} timed out")
        self._lookups.pop(host, None)
        return lookup.result()


def _look_up_host(host: str, lookup: Future[list[str]]) -> None:
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        lookup.set_result([str(address[0]) for *_, address in results])
    except (OSError, UnicodeError) as error:
        lookup.set_exception(httpcore.ConnectError(str(error)))
