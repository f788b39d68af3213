"""Stops a removed node, which accepts the tokens of its last configuration while it runs."""

import socket
from contextlib import suppress
from typing import Literal

from rokstad.configuration.model import NodeInfo
from rokstad.net.calls import Call
from rokstad.net.transport import PeerKind
from rokstad.threads import run_in_daemon_thread

# The administrator may reach a node that is cut off from the other nodes.
NOTIFY_REMOVAL = Call("node.removed", type(None), type(None), senders=(PeerKind.ADMIN,))

PROBE_TIMEOUT_SECONDS = 2.0
# The levels and numbers of Linux's IP_RECVERR and IPV6_RECVERR, which Python 3.11 does not define.
_RECEIVE_ERROR_OPTIONS: dict[int, tuple[int, int]] = {
    socket.AF_INET: (socket.IPPROTO_IP, 11),
    socket.AF_INET6: (socket.IPPROTO_IPV6, 25),
}

_PortState = Literal["open", "closed", "filtered", "unreachable"]


async def is_node_stopped(node: NodeInfo) -> bool:
    """Return whether the host of `node` refuses connections to its API port.

    A removed node that starts again reaches no majority, so it accepts no token.
    """
    return await run_in_daemon_thread(lambda: _is_port_closed(node))


def _is_port_closed(node: NodeInfo) -> bool:
    try:
        addresses = socket.getaddrinfo(node.host, node.api_port, type=socket.SOCK_STREAM)
    except OSError:
        return False
    states = {_probe_port(family, address) for family, *_, address in addresses}
    # The host may also have an address of a family that this machine cannot reach.
    return states - {"unreachable"} == {"closed"}


def _probe_port(family: int, address: tuple[object, ...]) -> _PortState:
    try:
        with socket.socket(family) as connection:
            connection.settimeout(PROBE_TIMEOUT_SECONDS)
            with suppress(OSError):
                connection.setsockopt(*_RECEIVE_ERROR_OPTIONS[family], 1)
            try:
                connection.connect(address)
            except ConnectionRefusedError:
                return "filtered" if _has_icmp_error(connection) else "closed"
    except TimeoutError:
        return "filtered"
    except OSError:
        return "unreachable"
    return "open"


def _has_icmp_error(connection: socket.socket) -> bool:
    """A closed port answers with a TCP reset. ICMP gives the same errno, but is from a firewall."""
    connection.setblocking(False)
    try:
        connection.recvmsg(0, 0, socket.MSG_ERRQUEUE)
    except OSError:
        return False
    return True
