"""Overloads that must end with their cause, and the cost of a recovery, in virtual time."""

from collections import Counter
from contextlib import contextmanager
from itertools import cycle, product
from unittest.mock import Mock

import pytest

from rokstad.ownership import data_plane
from rokstad.protocol.records import ChunkHeader, LogChunk, LostRange, SeriesStart
from rokstad.replication import frames, merges, messages, transfers
from rokstad.storage.range_list import RangeList
from rokstad.storage.summary import get_newest_second
from tests.support.simulated_cluster.cluster import LINK, START_SECOND
from tests.support.simulated_cluster.fixtures import (
    build_block,
    complete_change,
    run_cluster,
    stop_writes,
)
from tests.support.simulated_cluster.scheduler import CpuCosts

# A slow CPU, on which 20 links suffice to show what hundreds do on a real one.
CPU_COSTS = CpuCosts(input_seconds=0.0005, byte_seconds=15e-6)
LINK_COUNT = 20
HISTORY_SECONDS = 3650 * 86_400


def scale_costs(factor):
    return CpuCosts(factor * CPU_COSTS.input_seconds, factor * CPU_COSTS.byte_seconds)


def list_history_seconds(count):
    return [START_SECOND - HISTORY_SECONDS * (index + 1) // count for index in range(count)]


def create_chunks(count):
    headers = (
        ChunkHeader(f"chunk-{second}", 0, 1, (second, second), (second, second))
        for second in map(float, list_history_seconds(count))
    )
    return [LogChunk(header, b"") for header in headers]


def write_history(cluster, records):
    for node in cluster.nodes.values():
        for link in cluster.links:
            node.write_records(link, records)


@contextmanager
def limit_cpus(cluster):
    for node in cluster.nodes.values():
        node.cpu_costs = CPU_COSTS
    yield
    for node in cluster.nodes.values():
        node.cpu_costs = None


def is_healthy(cluster):
    """Return whether every replica has recovered, and every link is served and current."""
    second = cluster.site.fields[LINK].second
    return all(
        (owned := cluster.get_owned_link(link))
        and owned.has_read_quorum
        and (owned.second or 0) >= second - 2
        and all(node.get_replica_state(link) == "recovered" for node in cluster.nodes.values())
        for link in cluster.links
    )


def measure_recovery_seconds(cluster, limit_seconds):
    for second in range(limit_seconds):
        if is_healthy(cluster):
            return second
        cluster.run_for(1)
    return None


def count_messages(cluster, recipient):
    """Return a counter that receives the number of each type of message to `recipient`."""
    counts = Counter()

    def count_frame(_sender, name, frame):
        if name == recipient:
            counts.update(
                type(each[2]) for each in frames.decode_frame(frame, frames.NODE_DECODER) or ()
            )
        return True

    cluster.network.frame_filter = count_frame
    return counts


@pytest.mark.parametrize("chunk_count", [0, 500])
def test_busy_cluster_recovers_from_the_return_of_two_nodes(chunk_count):
    with run_cluster(link_count=LINK_COUNT, sensor_count=3, sample_count=150) as cluster:
        cluster.clients.is_enabled = False
        cluster.kill_nodes("DE")
        write_history(cluster, create_chunks(chunk_count))
        cluster.run_for(25)
        with limit_cpus(cluster):
            cluster.run_for(5)
            cluster.start_nodes("DE")
            assert measure_recovery_seconds(cluster, 30) is not None


def test_overload_ends_with_the_slowness_that_caused_it():
    with run_cluster(link_count=LINK_COUNT, sensor_count=3, sample_count=150) as cluster:
        cluster.clients.is_enabled = False
        write_history(cluster, create_chunks(200))
        with limit_cpus(cluster):
            cluster.run_for(10)
            for node in cluster.nodes.values():
                node.cpu_costs = scale_costs(10)
            cluster.kill_nodes("E")
            cluster.start_nodes("E")
            cluster.run_for(30)
            assert not is_healthy(cluster)
            for node in cluster.nodes.values():
                node.cpu_costs = CPU_COSTS
            assert measure_recovery_seconds(cluster, 45) is not None


def test_busy_member_of_a_bare_majority_stalls_no_link():
    with run_cluster(link_count=LINK_COUNT, sensor_count=20, sample_count=200) as cluster:
        cluster.clients.is_enabled = False
        cluster.run_for(100)
        node = cluster.nodes["C"]
        node.cpu_costs = scale_costs(4)
        cluster.run_for(20)
        assert node.busy_seconds > 0.5 * 20
        cluster.kill_nodes("DE")
        cluster.run_for(70)
        second = cluster.site.fields[LINK].second
        ends = [get_newest_second(cluster.get_owned_link(link).summary) for link in cluster.links]
        assert second - min(ends) < 20
        node.cpu_costs = None


def test_owner_without_the_cpu_for_its_links_sheds_them():
    with run_cluster(link_count=LINK_COUNT, sensor_count=20, sample_count=300) as cluster:
        cluster.clients.is_enabled = False
        cluster.coordinator.owners.update(zip(cluster.links, cycle("ABCDE")))
        cluster.run_for(100)
        node = cluster.nodes["C"]
        node.cpu_costs = scale_costs(6)
        cluster.run_for(8)
        assert node.busy_seconds > 0.8 * 8
        cluster.kill_nodes("DE")
        cluster.run_for(120)
        second = cluster.site.fields[LINK].second
        ends = [get_newest_second(cluster.get_owned_link(link).summary) for link in cluster.links]
        assert second - min(ends) < 20
        node.cpu_costs = None


def test_owner_keeps_a_link_whose_majority_is_only_slow():
    with run_cluster(link_count=2, sensor_count=2, sample_count=60) as cluster:
        cluster.clients.is_enabled = False
        owners = dict(zip(cluster.links, "DC", strict=True))
        cluster.coordinator.owners.update(owners)
        cluster.run_for(5)
        cluster.kill_nodes("DE")
        cluster.nodes["C"].disk_delay_seconds = 15.0
        successors = set()
        for _ in range(25):
            cluster.run_for(1)
            successors.add(cluster.coordinator.owners.get(cluster.links[0]))
        assert len(successors - {"D", None}) == 1
        cluster.nodes["C"].disk_delay_seconds = 0.0


def test_probes_do_not_hold_up_the_slow_reads_that_caused_them():
    with run_cluster(link_count=60, sensor_count=1, sample_count=25) as cluster:
        cluster.clients.is_enabled = False
        cluster.kill_nodes("DE")
        cluster.run_for(20)
        for name in "ABC":
            cluster.nodes[name].read_delay_seconds = 0.25
        cluster.start_nodes("DE")
        # It takes 13 to 25 s, depending on the seed, and 85 s if each probe is a read.
        assert measure_recovery_seconds(cluster, 35) is not None


def test_no_request_to_a_paused_node_is_repeated():
    with run_cluster(link_count=40, sensor_count=1, sample_count=5, has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.coordinator.owners = dict.fromkeys(cluster.links, "A")
        cluster.run_for(5)
        cluster.nodes["B"].pause_process()
        cluster.kill_nodes("ACDE")
        counts = count_messages(cluster, "B")
        cluster.start_nodes("ACDE")
        cluster.run_for(30)
        assert counts[messages.EpochQuery] == counts[messages.Claim] == 40
        # Each of the four recovering nodes has one window of requests.
        assert counts[messages.SummaryRequest] == 4 * 16


def test_write_that_waits_for_slow_disks_is_not_repeated():
    with run_cluster(has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.run_for(1)
        for node in cluster.nodes.values():
            node.disk_delay_seconds = 3.0
        counts, commits = count_messages(cluster, "B"), []
        cluster.nodes["A"].get_owner(LINK).write_state("key", b"", lambda: commits.append(True))
        cluster.wait_until(lambda: commits)
        assert counts[messages.Write] == 1 and counts[messages.Probe] > 0


def test_failover_and_recovery_carry_no_history():
    def count_bytes(history_count):
        with run_cluster(sample_count=30) as cluster:
            cluster.wait_for_convergence()
            stop_writes(cluster)
            seconds = list_history_seconds(history_count)
            lost = [LostRange(address, each, each + 1) for address in range(6) for each in seconds]
            write_history(cluster, [*lost, *create_chunks(history_count)])
            start_count = cluster.network.byte_count
            cluster.kill_nodes("AB")
            cluster.run_for(10)
            cluster.start_nodes("AB")
            cluster.run_for(10)
            owned = cluster.get_owned_link()
            assert owned.has_read_quorum and len(owned.summary.chunks) == history_count
            assert sum(map(len, owned.summary.lost.values())) == len(lost)
            return cluster.network.byte_count - start_count

    assert count_bytes(1000) < 1.5 * count_bytes(0)


def test_empty_replica_copies_the_history_that_its_owner_does_not_write_back():
    with run_cluster(sample_count=30) as cluster:
        cluster.wait_for_convergence()
        stop_writes(cluster)
        lost = [LostRange(0, second, second + 1) for second in list_history_seconds(1000)]
        write_history(cluster, [*lost, *create_chunks(1000)])
        expected = cluster.nodes["A"].store.get_summary(LINK)
        cluster.nodes["B"].replace_disk()
        cluster.coordinator.owners[LINK] = "B"
        counts = count_messages(cluster, "C")
        cluster.start_nodes("B")
        cluster.wait_until(lambda: cluster.nodes["B"].get_replica_state(LINK) == "recovered")
        summary = cluster.nodes["B"].store.get_summary(LINK)
        assert (summary.lost, summary.chunks) == (expected.lost, expected.chunks)
        assert counts[messages.SummaryRequest] < 5
        syncs = [each for each in cluster.history.events if getattr(each, "node", None) == "C"]
        assert sum(type(r) is LostRange for each in syncs for r in each.records) == len(lost)


def test_new_owner_collects_and_serves_a_link_with_many_lost_ranges():
    archived_count = 400
    with run_cluster(node_count=6, archived_count=archived_count, has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.kill_nodes("ABCDE")
        records = [SeriesStart(address, START_SECOND - archived_count) for address in range(6)]
        for address, row in product(range(6), range(-archived_count, 0, 4)):
            records.append(LostRange(address, START_SECOND + row, START_SECOND + row + 1))
            records.append(build_block(cluster, address, row + 1, row + 4))
        for name in "ABCDE":
            cluster.nodes[name].write_records(LINK, records)
        cluster.heal_faults()
        cluster.run_for(40)
        collector = cluster.get_owned_link().collector
        complete_change(cluster, joining="F", leaving="E")
        cluster.run_for(5)
        assert cluster.get_owned_link().collector is collector
        cluster.kill_nodes("A")
        cluster.run_for(20)
        summary = cluster.get_owned_link().summary
        assert type(summary.lost[0]) is RangeList and len(summary.lost[0]) == archived_count // 4


def test_source_that_dies_during_a_recovery_delays_it_by_one_timeout(monkeypatch):
    monkeypatch.setattr(merges, "_SMALL_REPAIR_READINGS", 0)
    monkeypatch.setattr(transfers, "_MAX_ACTIVE_READINGS", 1)
    with run_cluster(link_count=LINK_COUNT, sensor_count=2, sample_count=20) as cluster:
        cluster.wait_for_convergence()
        stop_writes(cluster)
        for node in cluster.nodes.values():
            node.read_delay_seconds = 0.1
        returning = cluster.nodes["E"]
        returning.replace_disk()
        returning.start_process()
        cluster.wait_until(lambda: returning.counters["repaired_blocks"])
        shards = returning.plane._shards.values()
        batches = filter(None, (each.replica.repairer._merger._batch for each in shards))
        [(source, batch_count)] = Counter(each.merge.peer for each in batches).most_common(1)
        assert batch_count >= 5
        cluster.kill_nodes(source)
        cluster.wait_until(
            lambda: {returning.get_replica_state(link) for link in cluster.links} == {"recovered"},
            9,
        )


def test_no_link_moves_while_every_node_is_overloaded():
    with run_cluster(link_count=LINK_COUNT, sensor_count=20, sample_count=200) as cluster:
        cluster.clients.is_enabled = False
        owners = dict(zip(cluster.links, cycle("ABCDE")))
        cluster.coordinator.owners.update(owners)
        cluster.run_for(30)
        for node in cluster.nodes.values():
            node.workers.byte_seconds = 0.005
            node.plane.accept_link = Mock(wraps=node.plane.accept_link)
        cluster.run_for(60)
        assert all(node.workers.busy_seconds > 30 for node in cluster.nodes.values())
        assert sum(node.plane.accept_link.call_count for node in cluster.nodes.values()) >= 20
        assert cluster.coordinator.owners == owners
        for node in cluster.nodes.values():
            node.workers.byte_seconds = 0.0


def test_overloaded_worker_plans_no_late_beacon():
    options = {"node_count": 1, "replica_count": 1, "max_age": 60, "sample_count": 200}
    with run_cluster(link_count=40, sensor_count=10, **options) as cluster:
        workers = cluster.nodes["A"].workers
        workers.byte_seconds = 0.0008
        cluster.run_for(100)
        assert workers.busy_seconds > 60
        assert cluster.site.late_beacon_count == 0
        workers.byte_seconds = 0.0


def test_return_of_two_replicas_keeps_the_read_quorum_and_costs_one_claim():
    with run_cluster(link_count=10, sensor_count=2, sample_count=60) as cluster:
        cluster.clients.is_enabled = False
        cluster.coordinator.owners = dict.fromkeys(cluster.links, "A")
        cluster.run_for(5)
        cluster.kill_nodes("DE")
        cluster.run_for(20)
        counts = count_messages(cluster, "B")
        for name in "ABC":
            cluster.nodes[name].read_delay_seconds = 0.2
        cluster.start_nodes("DE")
        for _ in range(300):
            cluster.run_for(0.05)
            assert all(cluster.get_owned_link(link).has_read_quorum for link in cluster.links)
        assert is_healthy(cluster) and counts[messages.Claim] == len(cluster.links)
        writers = [cluster.nodes["A"].get_owner(link).writer for link in cluster.links]
        assert all(each.is_reconciled("D") and each.is_reconciled("E") for each in writers)


def test_replicas_that_return_together_rarely_ask_each_other():
    with run_cluster(link_count=10, sensor_count=2, sample_count=40) as cluster:
        cluster.clients.is_enabled = False
        cluster.kill_nodes("DE")
        cluster.run_for(20)
        counts = count_messages(cluster, "E")
        for name in "ABC":
            cluster.nodes[name].read_delay_seconds = 2.5
        cluster.start_nodes("DE")
        cluster.run_for(9)
        assert "recovering" in map(cluster.nodes["D"].get_replica_state, cluster.links)
        assert counts[messages.SummaryRequest] <= 5 * len(cluster.links)


def test_node_is_catching_up_only_until_most_replicas_have_recovered(monkeypatch):
    monkeypatch.setattr(data_plane, "_MAX_RECOVERING_COUNT", 1)
    with run_cluster(link_count=2, has_gateway=False) as cluster:
        cluster.kill_nodes("ABC")
        cluster.start_nodes("A")
        cluster.run_for(5)
        assert cluster.nodes["A"].plane.is_catching_up()
        cluster.start_nodes("BC")
        cluster.wait_until(lambda: not cluster.nodes["A"].plane.is_catching_up())
