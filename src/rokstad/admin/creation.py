"""The first configuration and the directory of a new cluster."""

import secrets
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from rokstad.admin.directory import LOOPBACK_HOST, ClusterDirectory, plan_nodes
from rokstad.configuration.model import Configuration
from rokstad.configuration.node_changes import MAX_NODES, add_nodes, validate_replica_count
from rokstad.configuration.placement import choose_etcd_nodes
from rokstad.configuration.sensor_changes import add_sensors
from rokstad.configuration.versions import get_program
from rokstad.configuration.zones import choose_member_count
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import DEFAULT_MAX_AGE, MAX_MAX_AGE, MIN_MAX_AGE


def list_hosts(node_count: int | None, hosts: Sequence[str]) -> Sequence[str]:
    """Return one host for each node, given either a number of local nodes or their hosts."""
    if (node_count is None) == (not hosts):
        raise InvalidInputError("exactly one of --nodes and --hosts is required")
    count = len(hosts) if node_count is None else node_count
    if not 1 <= count <= MAX_NODES:
        raise InvalidInputError(f"--nodes or --hosts must give 1 to {MAX_NODES} nodes, got {count}")
    return hosts or [LOOPBACK_HOST] * count


def create_cluster(
    directory: Path,
    sensors: Sequence[SensorInfo],
    *,
    base_port: int,
    node_count: int | None = None,
    hosts: Sequence[str] = (),
    zones: Sequence[str] = (),
    replica_count: int | None = None,
    max_age: int = DEFAULT_MAX_AGE,
) -> Configuration:
    """Validate the arguments, write `directory` and return the configuration."""
    if not MIN_MAX_AGE <= max_age <= MAX_MAX_AGE:
        raise InvalidInputError(
            f"--max-age must be in [{MIN_MAX_AGE}, {MAX_MAX_AGE}], got {max_age}"
        )
    all_hosts = list_hosts(node_count, hosts)
    configuration = Configuration(
        cluster_id=secrets.token_hex(8),
        cluster_version=get_program().max_version,
        nodes={},
        replica_count=1,
        max_age=max_age,
    )
    nodes = plan_nodes(configuration, all_hosts, zones, base_port)
    default_count = choose_member_count(nodes)
    replica_count = default_count if replica_count is None else replica_count
    validate_replica_count(replica_count, len(nodes))
    configuration = replace(configuration, replica_count=replica_count)
    etcd_names = choose_etcd_nodes(nodes, default_count)
    nodes = [replace(node, has_etcd=node.name in etcd_names) for node in nodes]
    configuration = add_nodes(configuration, nodes)
    configuration = replace(configuration, placement_nodes=tuple(sorted(configuration.nodes)))
    configuration = add_sensors(configuration, sensors)
    ClusterDirectory(directory).initialize(configuration, is_local=not hosts)
    return configuration
