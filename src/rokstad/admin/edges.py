"""Registers an edge collector, and issues its credentials."""

import secrets
from collections.abc import Sequence
from pathlib import Path

from rokstad.admin.administrator import Administrator
from rokstad.admin.directory import ClusterDirectory
from rokstad.configuration.edges import ProvisionEdge, read_edges
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author
from rokstad.net.edge_identity import format_common_name, format_edge_peer
from rokstad.net.transport import PeerKind, format_node_host


def register_edge(
    cluster_directory: Path,
    name: str,
    links: Sequence[str],
    output_directory: Path,
    author: Author,
    api_hosts: Sequence[str] = (),
) -> Configuration:
    """Write the subdirectory `edge` of `output_directory`. Return a configuration with the edge.

    A repetition renews the certificate, which is also valid for a server at `api_hosts`.
    """
    with Administrator(cluster_directory) as administrator:
        command = ProvisionEdge(name, secrets.token_hex(16), tuple(links), author)
        configuration = administrator.execute_command(command)
    edge, directory = read_edges(configuration).get_edge(name), ClusterDirectory(cluster_directory)
    hosts = [*(format_node_host(format_edge_peer(link)) for link in edge.links), *api_hosts]
    with directory.hold_lock():
        directory.write_edge_credentials(
            output_directory / PeerKind.EDGE, format_common_name(edge.credential), hosts
        )
    return configuration
