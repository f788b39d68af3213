"""The names in an edge collector's certificate, and a gateway's connection to its edge.

The client authority signs that certificate, so neither etcd nor a node takes it for a node's.
"""

import hashlib
from pathlib import Path

from rokstad.configuration.model import NodeInfo
from rokstad.net.credentials import Credentials
from rokstad.net.transport import PeerKind, Transport


class _GatewayCredentials(Credentials):
    @property
    def ca_file(self) -> Path:
        return self.client_ca_file


def format_common_name(credential: str) -> str:
    return f"{PeerKind.EDGE}/{credential}"


def get_credential(peer: str) -> str:
    """Return the credential of a peer of the kind `PeerKind.EDGE`."""
    return peer.split("/")[1]


def format_edge_peer(link: str) -> str:
    """Return the peer name under which the edge of `link`, and no other, authenticates."""
    return f"edge-{hashlib.blake2s(link.encode(), digest_size=16).hexdigest()}"


def create_edge_transport(directory: Path, link: str, address: tuple[str, int]) -> Transport:
    """Return the transport of the gateway with the credentials in `directory` to its edge."""
    name, (host, port) = format_edge_peer(link), address
    edge = NodeInfo(name, host, api_port=port - 1)
    return Transport(PeerKind.GATEWAY, _GatewayCredentials(directory), {name: edge})
