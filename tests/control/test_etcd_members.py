"""The choice of etcd's nodes keeps a live quorum."""

from itertools import combinations, product

import pytest

from rokstad.configuration import node_changes
from rokstad.configuration.placement import group_links
from tests.support.configurations import build_configuration


def list_subsets(names, max_size):
    return [subset for size in range(max_size + 1) for subset in combinations(names, size)]


@pytest.mark.parametrize("is_expired", [False, True])
@pytest.mark.parametrize("node_count", [3, 4, 5, 6])
def test_every_generation_has_a_live_majority_of_etcd_nodes(node_count, is_expired):
    initial = node_changes.set_replica_count(build_configuration(node_count, 1), 1)
    members, groups = [node.name for node in initial.etcd_nodes], group_links(initial.links)
    for dead, drained in product(
        list_subsets(members, len(members) // 2), list_subsets(initial.nodes, node_count - 1)
    ):
        configuration, live_nodes = initial, initial.voters.difference(dead)
        for name in drained:
            configuration = node_changes.drain_node(configuration, name)
        for _ in range(2 * node_count):
            configuration = node_changes.reconcile_nodes(
                configuration, groups, live_nodes, dead if is_expired else (), {}
            )
            names = {node.name for node in configuration.etcd_nodes}
            assert 2 * len(names & live_nodes) > len(names), (dead, drained)
        remaining = (live_nodes if is_expired else initial.voters).difference(drained)
        if 2 * len(remaining & live_nodes) > len(remaining):
            assert names.isdisjoint(drained), (dead, drained)
