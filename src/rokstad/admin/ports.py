"""Reservation of loopback ports for temporary clusters.

The ports of a node that is starting or stopped look free. So each group of ports is also locked,
by binding a socket to its name in Linux's abstract namespace, which ends with the process.
"""

import contextlib
import random
import socket

from rokstad.configuration.model import PORTS_PER_NODE
from rokstad.errors import RokstadError

# The first port of each group. Outgoing connections use the ephemeral ports above these.
_GROUP_PORTS = range(20_000, 32_000, PORTS_PER_NODE)
_ATTEMPT_COUNT = 500

_reservations = contextlib.ExitStack()


def reserve_base_port(node_count: int) -> int:
    """Return the first of enough consecutive free ports, which no other call will return."""
    port_count = node_count * PORTS_PER_NODE
    for base_port in random.SystemRandom().sample(_GROUP_PORTS[:-node_count], _ATTEMPT_COUNT):
        ports = range(base_port, base_port + port_count)
        with contextlib.suppress(OSError), contextlib.ExitStack() as locks:
            for port in ports[::PORTS_PER_NODE]:
                locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0rokstad-ports-{port}")
            for port in ports:
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            _reservations.enter_context(locks.pop_all())
            return base_port
    raise RokstadError(f"found no {port_count} consecutive free ports in {_GROUP_PORTS}")


def release_ports() -> None:
    """End this process's reservations."""
    _reservations.close()
