"""Stops a removed node, which accepts the tokens of its last configuration while it runs."""

import asyncio
import socket

from rokstad.configuration.model import NodeInfo
from rokstad.net.calls import Call
from rokstad.net.transport import PeerKind

# The administrator may reach a node that is cut off from the other nodes.
NOTIFY_REMOVAL = Call("node.removed", type(None), type(None), senders=(PeerKind.ADMIN,))

PROBE_TIMEOUT_SECONDS = 2.0


async def is_node_stopped(node: NodeInfo) -> bool:
    """Return whether the host of `node` refuses connections to its API port.

    A removed node that starts again reaches no majority, so it accepts no token.
    """
    return await asyncio.to_thread(_is_connection_refused, (node.host, node.api_port))


def _is_connection_refused(address: tuple[str, int]) -> bool:
    try:
        socket.create_connection(address, PROBE_TIMEOUT_SECONDS, all_errors=True).close()
    except ExceptionGroup as errors:
        # The host may also have an address of a family that this machine cannot reach.
        return bool(errors.subgroup(ConnectionRefusedError)) and not errors.subgroup(TimeoutError)
    except OSError:
        pass
    return False
