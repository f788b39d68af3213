"""TCP connections to a host that can have several addresses, some of which drop packets."""

import asyncio
import socket

from rokstad.resolver import AddressInfo, resolve_host

# The "Connection Attempt Delay" of RFC 8305, section 5.
_ATTEMPT_DELAY_SECONDS = 0.25


async def connect_socket(host: str, port: int) -> socket.socket:
    """Return a socket that is connected to the first address of `host` that accepts.

    One more address is tried after each failure or `_ATTEMPT_DELAY_SECONDS`. uvloop would wait for
    each attempt to end. Raises `ConnectionRefusedError` only if every address has refused.
    """
    addresses = _interleave_families(await resolve_host(host, port, type=socket.SOCK_STREAM))
    attempts: set[asyncio.Task[socket.socket]] = set()
    errors: list[OSError] = []
    try:
        while addresses or attempts:
            if addresses:
                attempts.add(asyncio.create_task(_connect_address(addresses.pop(0))))
            finished, _ = await asyncio.wait(
                attempts,
                timeout=_ATTEMPT_DELAY_SECONDS if addresses else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
            for attempt in finished:
                attempts.remove(attempt)
                try:
                    return attempt.result()
                except OSError as error:
                    errors.append(error)
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.cancelled() and not attempt.exception():
                attempt.result().close()
    if len({error.errno for error in errors}) == 1:
        raise errors[0]
    raise OSError("; ".join(map(str, errors)))


def _interleave_families(addresses: list[AddressInfo]) -> list[AddressInfo]:
    """Alternate the address families, since a fault often affects all addresses of one."""
    families = [family for family, *_ in addresses]
    ranks = [families[:index].count(family) for index, family in enumerate(families)]
    return [addresses[index] for index in sorted(range(len(ranks)), key=ranks.__getitem__)]


async def _connect_address(address_info: AddressInfo) -> socket.socket:
    family, kind, protocol, _, address = address_info
    if family == socket.AF_INET6 and (scope_id := address[3]):
        # uvloop resolves the host and port again, which would drop a separate `scope_id`.
        address = (f"{address[0]}%{scope_id}", *address[1:])
    tcp_socket = socket.socket(family, kind, protocol)
    try:
        tcp_socket.setblocking(False)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().sock_connect(tcp_socket, address)
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket
