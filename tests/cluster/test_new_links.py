"""A link that is added while a member of its replica set is dead, in virtual time."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from rokstad.configuration.model import Incarnation
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.protocol.inventory import SensorInfo
from tests.cluster.test_restores_and_moves import edit_configuration
from tests.support.simulated_cluster.cluster import ClusterOptions, SimulatedCluster

NEW_LINK = "added"


def add_link(configuration):
    return replace(
        configuration,
        links=configuration.links | {NEW_LINK: (SensorInfo("added/0", "dam", NEW_LINK, "strain"),)},
        placements=configuration.placements | {NEW_LINK: ReplicaSet(tuple("ABC"))},
    )


@pytest.fixture(params=[3, 5])
def cluster(request):
    with closing(
        SimulatedCluster(ClusterOptions(node_count=request.param, replica_count=3))
    ) as new:
        new.site.kill_process()
        new.run_for(5)
        new.kill_nodes("C")
        edit_configuration(new, add_link)
        new.run_for(10)
        yield new


def test_new_link_recovers_without_a_dead_member(cluster):
    assert {cluster.nodes[name].get_replica_state(NEW_LINK) for name in "AB"} == {"recovered"}
    cluster.start_nodes("C")
    cluster.wait_until(lambda: cluster.nodes["C"].get_replica_state(NEW_LINK) == "recovered")


@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_restarted_replica_of_a_new_link_waits_for_a_dead_member(cluster, has_empty_disk):
    cluster.kill_nodes("B")
    if has_empty_disk:
        cluster.nodes["B"].replace_disk()
    cluster.start_nodes("B")
    cluster.run_for(40)
    assert cluster.nodes["B"].get_replica_state(NEW_LINK) == "recovering"


def test_new_link_of_a_restored_cluster_recovers_without_a_dead_member():
    with closing(SimulatedCluster(ClusterOptions(node_count=3, replica_count=3))) as cluster:
        cluster.site.kill_process()
        cluster.run_for(5)
        cluster.kill_nodes("C")
        for name in "AB":
            copy = cluster.nodes[name].control.copy
            copy.configuration = copy.configuration.replace_incarnation(Incarnation(1, 1))
        edit_configuration(cluster, add_link)
        cluster.run_for(40)
        assert cluster.nodes["A"].get_replica_state(NEW_LINK) == "recovered"
