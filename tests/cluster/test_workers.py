"""Failing collectors, register edits and planned transfers, in virtual time."""

from collections import Counter

import pytest

from rokstad.collector.link import LinkCollector
from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_changes import edit_sensors, retire_sensors
from rokstad.prediction.neighbourhood import Neighbourhood
from tests.support.simulated_cluster.cluster import LINK, START_SECOND
from tests.support.simulated_cluster.fixtures import begin_change, run_cluster
from tests.support.simulated_cluster.workers import WorkerCrash, WorkerHang

SIBLING = "link-1"


@pytest.fixture
def start_counts(monkeypatch):
    """Count the collectors of each link, and give each the attribute `link_name`."""
    counts, create_collector = Counter(), LinkCollector.__init__

    def create_and_count(self, config, **options):
        create_collector(self, config, **options)
        self.link_name = config.link
        counts[config.link] += 1

    monkeypatch.setattr(LinkCollector, "__init__", create_and_count)
    return counts


@pytest.fixture
def observed_blocks(monkeypatch):
    """List the (link, address, start) of the blocks that predictors get from other collectors."""
    observed, observe_blocks = [], Neighbourhood.observe_blocks

    def observe_and_record(self, link, blocks):
        observed.extend((link, block.stream_id, block.start) for block in blocks)
        observe_blocks(self, link, blocks)

    monkeypatch.setattr(Neighbourhood, "observe_blocks", observe_and_record)
    return observed


def inject_fault(monkeypatch, fault_type, is_triggered):
    advance = LinkCollector.advance

    def advance_or_fail(self, second, arrivals, **options):
        if self.link_name == SIBLING and is_triggered(arrivals):
            raise fault_type
        return advance(self, second, arrivals, **options)

    monkeypatch.setattr(LinkCollector, "advance", advance_or_fail)


def collect_both_links_on_one_node(cluster, start_counts):
    cluster.coordinator.owners[SIBLING] = "A"
    cluster.run_for(20)
    start_counts.clear()
    return cluster.nodes["A"]


@pytest.mark.parametrize(
    ("fault_type", "restart_count"), [(ZeroDivisionError, 0), (WorkerCrash, 1), (WorkerHang, 1)]
)
def test_link_that_always_fails_restarts_its_sibling_at_most_once(
    monkeypatch, start_counts, fault_type, restart_count
):
    with run_cluster(node_count=3, replica_count=3, link_count=2) as cluster:
        node = collect_both_links_on_one_node(cluster, start_counts)
        node.expected_failures, end_time = [], cluster.scheduler.now + 70
        inject_fault(monkeypatch, fault_type, lambda _: cluster.scheduler.now < end_time)
        cluster.run_for(70)
        assert {event.link for event in node.expected_failures} == {SIBLING}
        assert 2 <= len(node.expected_failures) <= 8
        assert start_counts[LINK] == restart_count
        assert cluster.clients.delivered_counts[LINK] > 6 * 80
        assert set(cluster.coordinator.owners.values()) == {"A"}


def test_packet_that_crashes_a_collector_is_not_offered_again(monkeypatch, start_counts):
    with run_cluster(node_count=3, replica_count=3, link_count=2, sample_count=60) as cluster:
        node, packets = collect_both_links_on_one_node(cluster, start_counts), []

        def has_first_packet(arrivals):
            packets.extend(arrivals)
            return bool(packets) and packets[0] in arrivals

        node.expected_failures = []
        inject_fault(monkeypatch, WorkerCrash, has_first_packet)
    assert len(node.expected_failures) == 1


def test_inventory_change_restarts_no_other_collector(start_counts, observed_blocks):
    with run_cluster(node_count=3, replica_count=3, link_count=2, sample_count=60) as cluster:
        collect_both_links_on_one_node(cluster, start_counts)
        owned = cluster.get_owned_link()
        observed_blocks.clear()
        cluster.coordinator.submit_edit(
            "A", lambda base: retire_sensors(base, [f"{SIBLING}/0"], START_SECOND + 60)
        )
        cluster.run_for(20)
        assert cluster.get_owned_link() is owned
        assert start_counts == {SIBLING: 1}
        assert {link for link, _, _ in observed_blocks} == {LINK, SIBLING}


@pytest.mark.parametrize(
    ("name", "value"),
    [("description", "crest"), ("unit", "mm"), ("valid_min", -1.0), ("valid_max", 1.0)],
)
def test_edit_restarts_no_epoch_and_no_collector(start_counts, name, value):
    with run_cluster(node_count=3, replica_count=3, link_count=2, sample_count=40) as cluster:
        collect_both_links_on_one_node(cluster, start_counts)
        owned, fields = cluster.get_owned_link(), SensorFields(**{name: value})
        cluster.coordinator.submit_edit(
            "A", lambda base: edit_sensors(base, [f"{LINK}/0"], fields, Author("admin", 0))
        )
        cluster.run_for(5)
        assert cluster.get_owned_link() is owned
        assert getattr(owned.sensors[0], name) == value
        assert cluster.nodes["A"].sources[LINK].sensors == owned.sensors
        assert not start_counts


@pytest.mark.parametrize("is_prepared", [False, True])
def test_prepared_successor_collects_without_waiting_for_its_fit(is_prepared, observed_blocks):
    with run_cluster(node_count=3, replica_count=3, sample_count=70) as cluster:
        cluster.run_for(30)
        successor = cluster.nodes["B"]
        successor.workers.fit_seconds = 12.0
        if is_prepared:
            cluster.wait_until(lambda: successor.plane.prepare_ownership(LINK))
            assert len(set(observed_blocks)) == len(observed_blocks) >= 6
        start_time = cluster.scheduler.now
        cluster.coordinator.owners[LINK] = "B"
        cluster.wait_until(lambda: (owned := cluster.get_owned_link()) and owned.second)
        assert (cluster.scheduler.now - start_time < 2) == is_prepared
        cluster.run_for(1)
        assert not cluster.nodes["A"].workers.hosts


def test_cancelled_transfer_frees_the_worker_of_the_successor():
    with run_cluster(node_count=3, replica_count=3, sample_count=40) as cluster:
        successor = cluster.nodes["B"]
        cluster.wait_until(lambda: successor.plane.prepare_ownership(LINK))
        assert successor.workers.hosts
        cluster.wait_until(lambda: not successor.workers.hosts, 40)


def test_leaving_owner_collects_until_its_successor_is_elected():
    with run_cluster(node_count=6, sample_count=40) as cluster:
        coordinator = cluster.coordinator
        coordinator.deferred_links.add(LINK)
        begin_change(cluster, writer="B", joining="F", leaving="A")
        cluster.run_for(30)
        assert coordinator.configuration.placements[LINK].is_settled
        assert cluster.clients.delivered_counts[LINK] > 6 * 20
        coordinator.deferred_links.clear()
