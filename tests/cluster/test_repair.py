"""Repair, replica set changes, losses and side information, in virtual time."""

from functools import partial
from itertools import product

import pytest

from rokstad.formats.scenario import RadioOutage
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.fixtures import (
    begin_change,
    build_block,
    complete_change,
    count_stored_readings,
    run_cluster,
)
from tests.support.simulated_cluster.node import NORMAL_DISK_DELAY_SECONDS


def test_replica_that_missed_writes_catches_up_without_further_writes():
    with run_cluster() as cluster:
        reconnect_node = cluster.network.isolate_group("E")
        cluster.run_for(30)
        cluster.site.kill_process()
        cluster.clients.is_enabled = False
        cluster.run_for(1)
        reconnect_node()
        cluster.run_for(4)
        assert count_stored_readings(cluster, "E") == count_stored_readings(cluster, "A") > 0


def test_repair_does_not_restore_expired_readings():
    cluster = SimulatedCluster(ClusterOptions(sample_count=40))
    cluster.wait_for_convergence()
    cluster.clients.is_enabled = False
    cluster.kill_nodes("E")
    horizon = encode_horizon(START_SECOND + 30)
    cluster.nodes["A"].get_owner(LINK).write_state(HORIZON_KEY, horizon, lambda: None)
    cluster.run_for(1)
    cluster.start_nodes("E")
    cluster.coordinator.owners[LINK] = "E"
    cluster.run_for(40)
    assert cluster.get_owned_link().has_read_quorum
    assert [count_stored_readings(cluster, name) for name in "ABCDE"] == 5 * [6 * 10]
    cluster.close()


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_link_moves_to_disjoint_nodes_while_collecting(replica_count):
    with run_cluster(node_count=2 * replica_count, replica_count=replica_count) as cluster:
        names = list(cluster.nodes)
        for leaving, joining in zip(names, names[replica_count:], strict=False):
            cluster.run_for(8)
            begin_change(cluster, joining=joining, leaving=leaving)
            cluster.run_for(8)
            assert cluster.nodes[leaving].store.get_links() == []
        replica_set = cluster.coordinator.configuration.placements[LINK]
        assert list(replica_set.nodes) == names[replica_count:]


def test_former_member_hands_over_its_blocks_before_it_deletes_them():
    with run_cluster(node_count=6, has_gateway=False) as cluster:
        cluster.kill_nodes("E")
        begin_change(cluster, joining="F", leaving="E")
        cluster.run_for(10)
        cluster.nodes["E"].write_records(LINK, [build_block(cluster, 0, 0, 8)])
        reconnect_node = cluster.network.block_routes(product("E", "ABC"))
        cluster.start_nodes("E")
        cluster.run_for(10)
        assert cluster.nodes["E"].get_replica_state(LINK) == "handing_over"
        assert count_stored_readings(cluster, "E") == 8

        reconnect_node()
        cluster.wait_until(lambda: not cluster.nodes["E"].store.get_links())
        assert sum(count_stored_readings(cluster, name) == 8 for name in "ABCDF") >= 3


@pytest.mark.parametrize("write_count", [1, 2])
def test_handover_includes_writes_that_were_pending_at_removal(write_count):
    """The first write is in progress when the node is removed, and the second is queued."""
    with run_cluster(node_count=6, has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.run_for(1)
        node = cluster.nodes["E"]
        node.disk_delay_seconds = 50.0
        promise = node.plane._shards[LINK].replica.promise
        write_results = []
        for address in range(write_count):
            blocks = [build_block(cluster, address, 0, 8)]
            node.apply_input(partial(promise.sync_records, blocks, write_results.append))
        node.disk_delay_seconds = NORMAL_DISK_DELAY_SECONDS
        begin_change(cluster, joining="F", leaving="E")
        cluster.run_for(8)
        assert node.get_replica_state(LINK) == "handing_over"
        assert write_results == []

        cluster.wait_until(lambda: node.get_replica_state(LINK) is None, 120)
        assert write_results == write_count * [True]
        assert node.store.get_links() == []
        reading_counts = [count_stored_readings(cluster, name) for name in "ABCDF"]
        assert reading_counts.count(8 * write_count) >= 3


def test_former_member_queues_its_deletion_behind_another():
    with run_cluster(node_count=6, has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.run_for(1)
        node, drop_results = cluster.nodes["E"], []
        disk = node.plane._runtime.disk
        reconnect_node = cluster.network.block_routes(product("ABCDF", "E"))
        cluster.run_for(1)
        node.disk_delay_seconds = 500.0
        node.apply_input(partial(disk.submit_drop, "other", drop_results.append))
        node.disk_delay_seconds = NORMAL_DISK_DELAY_SECONDS
        complete_change(cluster, joining="F", leaving="E")
        reconnect_node()
        cluster.run_for(15)
        assert node.get_replica_state(LINK) == "handing_over"
        assert (drop_results, disk._next_write.dropped_links) == ([], [LINK])

        cluster.wait_until(lambda: not node.store.get_links(), 1200)


def test_loss_needs_an_answer_from_every_replica():
    outage = RadioOutage(LINK, start=30, duration=100)
    with run_cluster(sample_count=160, radio_events=[outage], flash_capacity=60) as cluster:
        cluster.kill_nodes("E")
        cluster.run_for(200)
        assert cluster.get_owned_link().summary.lost == {}

        block = build_block(cluster, 0, 40, 48)
        cluster.nodes["E"].write_records(LINK, [block])
        cluster.start_nodes("E")
        cluster.wait_for_convergence()
        lost = cluster.get_owned_link().summary.lost
        assert len(lost) == 6
        assert (lost[0][0][1], lost[0][1][0]) == (block.start, block.end)


@pytest.mark.parametrize("fault", ["crash", "partition"])
def test_link_stays_current_without_the_shard_of_its_neighbours(fault):
    def measure_max_age(cluster, seconds):
        ages = []
        for _ in range(seconds):
            cluster.run_for(1)
            owned = cluster.get_owned_link()
            ages += [owned.second - ranges[0][1] for ranges in owned.summary.covered.values()]
        return max(ages)

    with run_cluster(node_count=2, replica_count=1, link_count=2, sample_count=220) as cluster:
        cluster.run_for(100)
        age_before = measure_max_age(cluster, 40)
        assert cluster.nodes["A"].counters["side_blocks"] > 0
        if fault == "crash":
            cluster.kill_nodes("B")
        else:
            cluster.network.isolate_group("B")
        assert measure_max_age(cluster, 60) <= age_before + 5
