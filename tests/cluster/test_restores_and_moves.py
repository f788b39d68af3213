"""Restored disks, slow newcomers and nodes that never return, in virtual time."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from rokstad.configuration.node_commands import DrainNode
from rokstad.configuration.replica_moves import advance_placements
from rokstad.replication import epochs
from rokstad.replication.coverage import count_readings
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
    build_configuration,
)
from tests.support.simulated_cluster.fixtures import (
    begin_change,
    build_block,
    complete_change,
    count_stored_readings,
    run_cluster,
    wait_for_delivery,
)


def edit_configuration(cluster, edit):
    generation = cluster.coordinator.configuration.generation
    cluster.coordinator.submit_edit("A", edit)
    cluster.wait_until(lambda: cluster.coordinator.configuration.generation > generation)


def set_node_state(cluster, name, state, **fields):
    def edit(base):
        nodes = base.nodes | {name: replace(base.nodes[name], state=state)}
        return replace(base, nodes=nodes, **fields)

    edit_configuration(cluster, edit)


def count_queried_readings(cluster):
    """Return the size of an open-ended read's result, or None if the read fails."""
    owner = cluster.nodes[cluster.coordinator.owners[LINK]]
    read = owner.get_owner(LINK) and cluster.clients.start_read(owner, LINK)
    cluster.run_for(0.2)
    return count_readings(read.result.covered) if read and read.result else None


def restore_blocks(cluster, name):
    cluster.kill_nodes(name)
    cluster.nodes[name].write_records(LINK, [build_block(cluster, 0, 0, 8)])


@pytest.mark.parametrize("replica_count", [1, 3])
def test_readings_restored_to_a_former_member_are_served(replica_count):
    with run_cluster(node_count=4, replica_count=replica_count, has_gateway=False) as cluster:
        restore_blocks(cluster, "D")
        cluster.start_nodes("D")
        cluster.run_for(10)
        assert count_queried_readings(cluster) == 8


@pytest.mark.parametrize("replica_count", [1, 3])
def test_restored_cluster_does_not_answer_without_a_former_members_readings(replica_count):
    with run_cluster(node_count=4, replica_count=replica_count, has_gateway=False) as cluster:
        cluster.kill_nodes("ABC")
        restore_blocks(cluster, "D")
        cluster.nodes["D"].read_delay_seconds = 2.0
        cluster.start_nodes("ABCD")
        assert {count_queried_readings(cluster) for _ in range(60)} == {None, 8}


def test_joining_node_keeps_restored_readings_until_links_are_assigned():
    with run_cluster(
        node_count=4, replica_count=3, has_gateway=False, joining_nodes="D"
    ) as cluster:
        set_node_state(cluster, "D", "joining", placement_nodes=tuple("ABC"))
        restore_blocks(cluster, "D")
        cluster.start_nodes("D")
        assignment = {"placement_nodes": tuple("ABCD"), "placement_targets": {LINK: tuple("ABD")}}
        for fields in ({}, assignment, {"placement_targets": {}}):
            cluster.run_for(15)
            assert count_stored_readings(cluster, "D") == 8
            set_node_state(cluster, "D", "active", **fields)
        cluster.wait_until(lambda: not count_stored_readings(cluster, "D"))


@pytest.mark.parametrize(("replica_count", "leaving"), [(1, None), (1, "A"), (2, "B")])
def test_link_is_served_while_a_newcomer_copies_its_history(replica_count, leaving):
    with run_cluster(node_count=3, replica_count=replica_count) as cluster:
        cluster.run_for(40)
        for node in cluster.nodes.values():
            node.read_delay_seconds = 60.0
        begin_change(cluster, joining="C", leaving=leaving)
        cluster.run_for(5)
        for _ in range(3):
            assert count_queried_readings(cluster)
            wait_for_delivery(cluster, 15)
        assert cluster.coordinator.configuration.placements[LINK].is_changing
        for node in cluster.nodes.values():
            node.read_delay_seconds = 0.0


def test_move_is_aborted_if_its_newcomer_cannot_recover_without_a_dead_member():
    configuration = build_configuration(ClusterOptions(node_count=4, replica_count=3))
    configuration = replace(configuration, placement_targets={LINK: tuple("BCD")})
    moving = advance_placements(configuration, frozenset("ABCD"), {})
    assert moving.placements[LINK].joining == "D"
    assert not advance_placements(moving, frozenset("ABD"), {}).placements[LINK].is_changing


def test_restarted_replicas_recover_only_once_their_dead_peer_is_removed_by_force():
    with run_cluster(node_count=7, replica_count=3) as cluster:
        cluster.run_for(30)
        cluster.kill_nodes("BC")
        cluster.start_nodes("B")
        cluster.run_for(60)
        assert cluster.nodes["B"].get_replica_state(LINK) == "recovering"
        set_node_state(cluster, "C", "removing")
        cluster.run_for(60)
        assert cluster.nodes["B"].get_replica_state(LINK) == "recovering"
        edit_configuration(cluster, DrainNode("C", is_removal=True, abandons_disk=True).apply_to)
        complete_change(cluster, joining="D", leaving="C")
        cluster.run_for(5)
        assert count_queried_readings(cluster)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize(("error_before", "error_after"), [(30 * 86_400, 0), (0, -30 * 86_400)])
def test_one_wrong_clock_does_not_lock_sensors_out_of_a_restored_cluster(
    monkeypatch, replica_count, error_before, error_after
):
    monkeypatch.setattr(epochs, "_CLOCK_ORIGIN", START_SECOND - 86_400)
    options = ClusterOptions(
        node_count=replica_count, replica_count=replica_count, sample_count=400
    )
    with closing(SimulatedCluster(options)) as cluster:
        cluster.clients.is_enabled = False
        for error_seconds in (error_before, error_after):
            cluster.site.kill_process()
            for name, node in cluster.nodes.items():
                node.replace_disk()
                node.clock_offset = START_SECOND + (error_seconds if name == "A" else 0)
            cluster.run_for(20)
            cluster.start_nodes(list(cluster.nodes))
            cluster.site.start_process()
            cluster.wait_until(lambda: count_stored_readings(cluster, "A"), 120)
