"""A rolled-back disk names a replica set that has been replaced: journal/023-settled-changes.md."""

import pytest
from msgspec.structs import replace

from rokstad.configuration.node_changes import drain_node
from rokstad.configuration.paxos import update_outdated_nodes
from tests.support.simulated_cluster.cluster import LINK
from tests.support.simulated_cluster.fixtures import (
    begin_change,
    complete_change,
    count_stored_readings,
    run_cluster,
    stop_writes,
    wait_for_delivery,
)
from tests.support.simulated_cluster.node import GATEWAY_NAME


def roll_back_in_partition(cluster, snapshots, group):
    """Isolate `group`, restore `snapshots` and have the first of them consider itself elected."""
    cluster.network.isolate_group(*group)
    cluster.run_for(0.1)
    nodes = [name for name in group if name in cluster.nodes]
    cluster.coordinator.disconnected.update(nodes)
    cluster.coordinator.false_leases.update(snapshots)
    for name, snapshot in snapshots.items():
        cluster.nodes[name].replace_disk(snapshot)
    cluster.start_nodes(nodes)
    cluster.nodes[min(snapshots)].apply_view({LINK: min(snapshots)})


def read_from_owner(cluster):
    """Return the result of a read, of which `run_cluster` checks that it lacks nothing."""
    read = cluster.clients.start_read(cluster.nodes[cluster.coordinator.owners[LINK]], LINK)
    cluster.run_for(6)
    return read.result


@pytest.mark.parametrize(
    ("node_count", "replica_count", "unaware", "rolled_back", "leaving", "joining"),
    [(3, 1, "B", "A", "A", "C"), (5, 3, "BE", "C", "B", "D"), (7, 5, "BG", "CD", "B", "F")],
)
def test_change_stays_incomplete_while_a_majority_could_forget_it(
    node_count, replica_count, unaware, rolled_back, leaving, joining
):
    with run_cluster(
        node_count=node_count, replica_count=replica_count, has_gateway=False
    ) as cluster:
        stop_writes(cluster)
        snapshots = {name: cluster.nodes[name].take_snapshot() for name in rolled_back}
        cluster.kill_nodes(unaware)
        begin_change(cluster, joining=joining, leaving=leaving)
        cluster.run_for(10)

        roll_back_in_partition(cluster, snapshots, [*unaware, *rolled_back, GATEWAY_NAME])
        cluster.site.start_process()
        cluster.run_for(40)
        assert count_stored_readings(cluster, rolled_back[0]) > 0
        reads = [
            cluster.clients.start_read(node, LINK)
            for node in cluster.nodes.values()
            if node.get_owner(LINK)
        ]
        cluster.run_for(6)
        assert reads and all(read.result is None or read.result.covered for read in reads)
        assert cluster.coordinator.configuration.placements[LINK].is_changing


@pytest.mark.parametrize(
    ("former", "current", "bystanders"), [("A", "C", ""), ("A", "C", "B"), ("ABC", "EFG", "")]
)
def test_former_replicas_with_an_old_configuration_do_not_vote(former, current, bystanders):
    with run_cluster(node_count=2 * len(former) + 1, replica_count=len(former)) as cluster:
        cluster.run_for(15)
        snapshots = {name: cluster.nodes[name].take_snapshot() for name in former}
        cluster.coordinator.disconnected.update(bystanders)
        for leaving, joining in zip(former, current, strict=True):
            complete_change(cluster, joining=joining, leaving=leaving)
        cluster.run_for(15)
        stop_writes(cluster)

        roll_back_in_partition(cluster, snapshots, former + bystanders)
        cluster.run_for(10)
        assert "recovered" not in {cluster.nodes[name].get_replica_state(LINK) for name in former}
        assert cluster.nodes["A"].get_owner(LINK) is None


def test_gateway_refuses_the_former_set_of_a_removed_node_that_is_started_again():
    with run_cluster(node_count=5, replica_count=3) as cluster:
        snapshots = {"C": cluster.nodes["C"].take_snapshot()}
        cluster.kill_nodes("BE")
        cluster.coordinator.submit_edit("A", lambda base: drain_node(base, "B", is_removal=True))
        cluster.run_for(1)
        complete_change(cluster, joining="D", leaving="B")
        cluster.run_for(5)
        wait_for_delivery(cluster, 30)

        roll_back_in_partition(cluster, snapshots, [*"BCE", GATEWAY_NAME])
        cluster.clients.is_enabled = False
        cluster.run_for(40)
        assert cluster.nodes["C"].get_owner(LINK)
        assert count_stored_readings(cluster, "C") == 0
        assert read_from_owner(cluster)


def test_gateway_follows_a_cluster_that_is_restored_from_before_a_change():
    with run_cluster(node_count=4, replica_count=3, has_gateway=False, max_age=60) as cluster:
        stop_writes(cluster)
        configurations = {name: node.control.stored for name, node in cluster.nodes.items()}
        complete_change(cluster, joining="D", leaving="B")
        cluster.site.start_process()
        cluster.wait_until(lambda: cluster.site.host.gateways[LINK].is_attached)

        cluster.kill_nodes("ABCD")
        cluster.run_for(1)
        for name, node in cluster.nodes.items():
            node.replace_disk((node.store.take_snapshot(), configurations[name]))
        cluster.coordinator.configuration = cluster.initial_configuration
        cluster.heal_faults()
        wait_for_delivery(cluster, 120)


def test_replica_that_recovered_in_a_smaller_cluster_recovers_again():
    with run_cluster(node_count=3, replica_count=1) as cluster:
        for joining in "BC":
            complete_change(cluster, joining=joining)
        wait_for_delivery(cluster, 30)
        stop_writes(cluster)

        node, initial = cluster.nodes["A"], cluster.initial_configuration
        alone = replace(initial, nodes={"A": initial.nodes["A"]})
        node.replace_disk((None, replace(node.control.provisioned, configuration=alone)))
        cluster.network.frame_filter = lambda _sender, recipient, _frame: recipient != "A"
        cluster.start_nodes("A")
        cluster.wait_until(lambda: node.get_replica_state(LINK) == "recovered")
        control = cluster.nodes["B"].control
        control.start_task("update", update_outdated_nodes(control.copy, ["A"]))
        cluster.run_for(1)
        assert node.configuration == cluster.coordinator.configuration
        assert node.get_replica_state(LINK) == "recovering"


def test_first_node_of_a_grown_cluster_does_not_vote_alone_with_an_empty_disk():
    with run_cluster(node_count=3, replica_count=1, sample_count=30) as cluster:
        control, initial = cluster.nodes["A"].control, cluster.initial_configuration
        added = {name: replace(initial.nodes[name], state="joining") for name in "BC"}
        provisioned = replace(initial, nodes=initial.nodes | added)
        control.provisioned = replace(control.provisioned, configuration=provisioned)
        for joining in "BC":
            complete_change(cluster, joining=joining)
        wait_for_delivery(cluster, 30)

        roll_back_in_partition(cluster, {"A": None}, "A")
        cluster.run_for(10)
        assert cluster.nodes["A"].get_owner(LINK) is None
