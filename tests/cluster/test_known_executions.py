"""Executions that break simpler protocols: journal/003-replication.md and 020-quorum-votes.md.

Sensors keep acknowledged readings, so a test of durability stops the gateway: otherwise a
retransmission would hide the loss. `run_cluster` checks every promise at the end of each test.
"""

from itertools import product

import pytest
from msgspec.structs import replace

from rokstad.protocol.rates import Epoch, RateVersion
from rokstad.protocol.records import SeriesStart
from rokstad.replication.coverage import count_readings
from tests.support.simulated_cluster.cluster import LINK, START_SECOND
from tests.support.simulated_cluster.fixtures import (
    begin_change,
    build_block,
    count_delivered_readings,
    count_stored_readings,
    list_rate_commands,
    run_cluster,
    stop_writes,
)


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_rollback_sequence_keeps_readings_rates_and_states(is_disk_empty):
    with run_cluster(node_count=3, replica_count=3, sample_count=300) as cluster:
        snapshot = None if is_disk_empty else cluster.nodes["C"].take_snapshot()
        cluster.kill_nodes("B")
        cluster.wait_for_rate_command()
        committed = stop_writes(cluster)
        assert committed.covered and committed.rates and committed.states

        cluster.kill_nodes("A")
        cluster.nodes["C"].replace_disk(snapshot)
        cluster.start_nodes("BC")
        cluster.run_for(20)
        assert not cluster.get_owned_link().has_read_quorum
        read = cluster.clients.start_read(cluster.nodes[cluster.coordinator.owners[LINK]], LINK)
        cluster.run_for(10)
        assert read.result is None

        cluster.start_nodes("A")
        cluster.wait_until(lambda: cluster.get_owned_link().has_read_quorum)
        summary = cluster.get_owned_link().summary
        assert summary == committed


def test_dead_majority_is_not_replaced():
    with run_cluster(node_count=10) as cluster:
        cluster.kill_nodes("DE")
        cluster.run_for(40)
        committed = stop_writes(cluster)
        cluster.kill_nodes("ABC")
        cluster.start_nodes("DE")
        begin_change(cluster, joining="F", leaving="A")
        cluster.run_for(40)
        assert cluster.coordinator.configuration.placements[LINK].is_changing
        assert cluster.nodes["F"].get_replica_state(LINK) == "recovering"

        cluster.start_nodes("ABC")
        cluster.run_for(30)
        assert cluster.coordinator.configuration.placements[LINK].members == tuple("BCDEF")
        assert count_stored_readings(cluster, "F") == count_readings(committed.covered) > 0


def test_recovering_peer_does_not_count_toward_recovery():
    with run_cluster() as cluster:
        reconnect_minority = cluster.network.isolate_group("D", "E")
        cluster.run_for(40)
        committed = stop_writes(cluster)
        reconnect_owner = cluster.network.isolate_group("A")
        for name in "BC":
            cluster.nodes[name].replace_disk()
        reconnect_minority()
        cluster.start_nodes("BC")
        cluster.run_for(30)
        assert [cluster.nodes[name].get_replica_state(LINK) for name in "BC"] == 2 * ["recovering"]

        reconnect_owner()
        cluster.wait_until(lambda: cluster.nodes["C"].get_replica_state(LINK) == "recovered")
        assert count_stored_readings(cluster, "C") == count_readings(committed.covered) > 0


def test_replica_does_not_recover_from_a_stale_owner():
    with run_cluster() as cluster:
        cluster.run_for(20)
        snapshot = cluster.nodes["C"].take_snapshot()
        cluster.coordinator.disconnected.update("AB")
        reconnect_nodes = cluster.network.isolate_group("A", "B")
        cluster.coordinator.owners[LINK] = "D"
        cluster.run_for(20)

        cluster.nodes["C"].replace_disk(snapshot)
        reconnect_nodes()
        cluster.network.isolate_group("A", "B", "C")
        cluster.run_for(1)
        cluster.start_nodes("C")
        cluster.run_for(10)
        stale_owner = cluster.nodes["A"].get_owner(LINK)
        assert stale_owner.writer.get_reachable_replicas() == {"A": True, "B": True, "C": False}
        read = cluster.clients.start_read(cluster.nodes["A"], LINK)
        cluster.run_for(10)
        assert read.result is None and not stale_owner.publisher.owned.has_read_quorum


def test_restarted_cluster_recovers_and_serves_without_sensors():
    with run_cluster() as cluster:
        cluster.run_for(40)
        committed = stop_writes(cluster)
        cluster.kill_nodes("ABCDE")
        cluster.start_nodes("ABCDE")
        cluster.run_for(3)
        assert {node.get_replica_state(LINK) for node in cluster.nodes.values()} == {"recovered"}
        read = cluster.clients.start_read(cluster.nodes["A"], LINK)
        cluster.run_for(0.1)
        assert read.result == committed and committed.series_starts


def test_repeated_election_does_not_repeat_an_epoch():
    with run_cluster(node_count=3, replica_count=3, has_gateway=False) as cluster:
        snapshot = cluster.nodes["B"].take_snapshot()
        cluster.kill_nodes("A")
        cluster.coordinator.owners[LINK] = "B"
        cluster.wait_until(cluster.get_owned_link)
        first = cluster.get_owned_link().epoch

        cluster.kill_nodes("C")
        cluster.nodes["B"].replace_disk(snapshot)
        cluster.run_for(1)
        cluster.start_nodes("AB")
        cluster.wait_until(cluster.get_owned_link)
        second = cluster.get_owned_link().epoch
        assert second.number == first.number and second != first

        cluster.start_nodes("C")
        cluster.run_for(8)
        assert cluster.get_owned_link().epoch.number > first.number


def test_longer_block_with_the_same_start_is_stored_and_repaired():
    with run_cluster(has_gateway=False) as cluster:
        writer = cluster.nodes["A"].get_owner(LINK).writer
        writer.submit_write([build_block(cluster, 0, 0, 2)], lambda: None)
        cluster.run_for(20)
        cluster.kill_nodes("E")
        writer.submit_write([build_block(cluster, 0, 0, 20)], lambda: None)
        cluster.run_for(1)
        cluster.start_nodes("E")
        cluster.run_for(2)
        assert [count_stored_readings(cluster, name) for name in "ABCDE"] == 5 * [20]


def test_stream_waits_for_the_first_block_of_a_series():
    with run_cluster(has_gateway=False) as cluster:
        cluster.run_for(20)
        records = [SeriesStart(0, START_SECOND), build_block(cluster, 0, 8, 16)]
        cluster.nodes["A"].get_owner(LINK).writer.submit_write(records, lambda: None)
        cluster.run_for(1)
        cluster.kill_nodes("A")
        cluster.run_for(10)
        assert cluster.get_owned_link().summary.series_starts == {0: START_SECOND}
        assert count_delivered_readings(cluster) == 0


def test_bare_majority_with_a_wrong_rate_table_collects_every_sensor():
    with run_cluster(sample_count=320) as cluster:
        cluster.wait_for_rate_command()
        cluster.run_for(30)
        cluster.kill_nodes("ABCDE")
        for name in "CDE":
            store = cluster.nodes[name].store
            records = []
            for record in store.get_summary(LINK).rates.values():
                # The counter, and so any shortened version, still matches the sensor's.
                version = RateVersion(Epoch(1, 0), record.active.version.counter)
                active, revision = replace(record.active, version=version), (1, 1 << 30)
                records.append(replace(record, revision=revision, active=active, pending=None))
            cluster.nodes[name].write_records(LINK, records)
        assert records
        cluster.start_nodes("CDE")
        cluster.wait_until(lambda: count_delivered_readings(cluster) == 6 * 320, 320)
        assert not cluster.get_owned_link().has_read_quorum


def test_restarted_gateway_does_not_follow_a_resumed_owner():
    with run_cluster(sample_count=320) as cluster:
        cluster.wait_for_rate_command()
        old_epoch = cluster.get_owned_link().epoch
        cluster.coordinator.disconnected.update("AB")
        cluster.nodes["A"].pause_process()
        reconnect_nodes = cluster.network.isolate_group("A", "B")
        cluster.run_for(50)
        assert cluster.site.host.gateways[LINK].epoch > old_epoch

        cluster.site.kill_process()
        reconnect_nodes()
        cluster.network.isolate_group("C", "D", "E")
        cluster.site.start_process()
        cluster.nodes["A"].resume_process()
        command_count = len(list_rate_commands(cluster))
        cluster.run_for(20)
        assert cluster.nodes["A"].get_owner(LINK).epoch == old_epoch
        assert not cluster.site.host.gateways[LINK].is_attached
        assert len(list_rate_commands(cluster)) == command_count


def test_vote_of_a_lost_disk_is_not_counted():
    with run_cluster(has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.run_for(10)
        network, commits = cluster.network, []
        reconnect_second_voter = network.block_routes([("A", "B")])
        network.block_routes(product("A", "DE"))
        writer = cluster.nodes["A"].get_owner(LINK).writer
        writer.submit_write([build_block(cluster, 0, 0, 8)], lambda: commits.append(True))
        cluster.run_for(0.3)
        assert [count_stored_readings(cluster, name) for name in "ABC"] == [8, 0, 8]

        network.block_routes([("A", "C"), ("C", "A")])
        cluster.nodes["C"].replace_disk()
        cluster.start_nodes("C")
        cluster.wait_until(lambda: cluster.nodes["C"].get_replica_state(LINK) == "recovered")
        reconnect_second_voter()
        cluster.run_for(3)
        assert [count_stored_readings(cluster, name) for name in "ABCDE"] == [8, 8, 0, 0, 0]
        assert not commits
