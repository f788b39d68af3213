"""Host name lookups that delay neither each other, nor file I/O, nor the exit of the process.

A lookup cannot be cancelled, and takes tens of seconds if a name server does not respond. In a
thread pool, abandoned lookups would occupy every thread. So each runs on its own daemon thread,
and equal lookups share the one that is outstanding, which bounds the number of threads.
"""

import asyncio
import contextlib
import functools
import socket
import threading
from collections.abc import Callable, Coroutine, Hashable
from concurrent.futures import Future
from typing import Any, TypeVar

import uvloop

from rokstad.threads import start_daemon_thread

_Result = TypeVar("_Result")
AddressInfo = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]

# Shared by the event loops of all threads.
_lookups: dict[Hashable, Future[Any]] = {}
_lock = threading.Lock()


class _ResolverLoop(uvloop.Loop):
    async def getaddrinfo(self, host: Any, port: Any, **options: int) -> list[AddressInfo]:  # type: ignore[override]
        return await resolve_host(host, port, **options)


def run_event_loop(coroutine: Coroutine[object, object, _Result]) -> _Result:
    """Like `uvloop.run`, but `loop.getaddrinfo`, which aiohttp calls, is `resolve_host`."""
    return uvloop.run(coroutine, loop_factory=_ResolverLoop)


async def resolve_host(
    host: str | bytes, port: int, *, family: int = 0, type: int = 0, proto: int = 0, flags: int = 0
) -> list[AddressInfo]:
    """Return the result of `socket.getaddrinfo`."""
    arguments = (host, port, family, type, proto)
    with contextlib.suppress(socket.gaierror):
        return list(socket.getaddrinfo(*arguments, flags | socket.AI_NUMERICHOST))
    return list(await _run_lookup(socket.getaddrinfo, *arguments, flags))


async def resolve_local_name() -> str:
    """Return the fully qualified name of this host."""
    return await _run_lookup(socket.getfqdn)


async def _run_lookup(function: Callable[..., _Result], *arguments: Hashable) -> _Result:
    key = (function, arguments)
    with _lock:
        for finished_key in [each for each, lookup in _lookups.items() if lookup.done()]:
            del _lookups[finished_key]
        if key not in _lookups:
            _lookups[key] = start_daemon_thread(functools.partial(function, *arguments))
        lookup: Future[_Result] = _lookups[key]
    return await asyncio.wrap_future(lookup)
