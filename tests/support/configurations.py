"""Configurations for tests of placement, election and administration."""

import random

from msgspec.structs import replace

from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.node_changes import add_nodes, reconcile_nodes
from rokstad.configuration.placement import group_links
from rokstad.configuration.sensor_changes import add_sensors
from rokstad.configuration.zones import choose_member_count
from rokstad.protocol.inventory import SensorInfo


def build_nodes(indices: range, zone_count: int = 3, **fields) -> list[NodeInfo]:
    return [
        NodeInfo(f"node-{index:02d}", f"host-{index}", 8400, f"zone-{index % zone_count}", **fields)
        for index in indices
    ]


def build_configuration(
    node_count: int, link_count: int = 100, zone_count: int = 3
) -> Configuration:
    """Return a placed fleet of uneven links that share no side information."""
    rng, replica_count = random.Random(1), choose_member_count(build_nodes(range(node_count), 1))
    nodes = build_nodes(range(replica_count), zone_count, has_etcd=True)
    nodes += build_nodes(range(replica_count, node_count), zone_count)
    configuration = Configuration(
        cluster_id="test",
        nodes={},
        replica_count=replica_count,
        placement_nodes=tuple(node.name for node in nodes),
    )
    sensors = [
        SensorInfo(f"{link}/{index}", f"dam-{link}", f"link-{link}", "strain")
        for link in range(link_count)
        for index in range(rng.randint(2, 45))
    ]
    return add_sensors(add_nodes(configuration, nodes), sensors)


def converge_placement(
    configuration: Configuration, dead_nodes=(), owners=()
) -> list[Configuration]:
    """Play the coordinator and the owners until nothing changes; return every generation."""
    live_nodes = frozenset(configuration.nodes).difference(dead_nodes)
    groups, history = group_links(configuration.links), [configuration]
    while (
        step := reconcile_nodes(history[-1], groups, live_nodes, dead_nodes, dict(owners))
    ) != history[-1]:
        placements = {
            link: replicas.complete_change() if replicas.is_changing else replicas
            for link, replicas in step.placements.items()
        }
        history += [step, replace(step, placements=placements)]
        assert len(history) < 1000, "the placement does not converge"
    return history
