"""Changes of owner, in virtual time."""

from itertools import product

import numpy as np
import pytest

from rokstad.collector.link import LinkCollector
from rokstad.configuration.local_copy import CopyUpdate
from rokstad.protocol.beacon import Acknowledgement
from rokstad.protocol.records import Block, SeriesStart
from rokstad.replication.coverage import count_readings
from tests.support.simulated_cluster.cluster import LINK, START_SECOND, ClusterOptions
from tests.support.simulated_cluster.fixtures import (
    begin_change,
    build_block,
    count_delivered_readings,
    count_stored_readings,
    list_rate_commands,
    run_cluster,
    wait_for_delivery,
)
from tests.support.simulated_cluster.neighbour_faults import measure_neighbour_age
from tests.support.simulated_cluster.node import GATEWAY_NAME


@pytest.mark.parametrize("killed", ["A", "AB"])
def test_collection_resumes_within_ten_seconds(killed):
    with run_cluster() as cluster:
        cluster.run_for(40)
        cluster.kill_nodes(killed)
        wait_for_delivery(cluster, 10)
        assert cluster.nodes[cluster.coordinator.owners[LINK]].counters["history_blocks"] > 0


def test_failover_causes_no_rate_command():
    with run_cluster(sample_count=440) as cluster:
        cluster.run_for(400)
        old_epoch = cluster.get_owned_link().epoch
        assert len({each.address for each in list_rate_commands(cluster) if each.coding}) == 6
        cluster.kill_nodes("A")
        cluster.run_for(30)
        assert count_delivered_readings(cluster) > 6 * 420
        assert {each.version.epoch for each in list_rate_commands(cluster)} == {old_epoch}


@pytest.mark.parametrize("hears_gateway", [False, True])
def test_resumed_owner_with_an_old_rate_table_is_fenced(hears_gateway):
    with run_cluster(sample_count=400) as cluster:
        cluster.wait_for_rate_command()
        cluster.coordinator.disconnected.add("A")
        reconnect_node = cluster.network.block_routes(product("BCDE", "A"))
        cluster.nodes["A"].pause_process()
        cluster.run_for(2)
        routes = [] if hears_gateway else [(GATEWAY_NAME, "A")]
        reconnect_gateway = cluster.network.block_routes(routes)
        cluster.run_for(98)
        successor = cluster.get_owned_link()
        assert successor.summary.rates != cluster.nodes["A"].store.get_summary(LINK).rates

        # The old owner finds ticks in its socket buffer, and answers them, unless a later
        # message of the gateway fences it first.
        cluster.nodes["A"].resume_process()
        cluster.run_for(2)
        gateway = cluster.site.host.gateways[LINK]
        assert gateway.epoch == successor.epoch
        assert hears_gateway or gateway.refused_reply_count > 0
        reconnect_node()
        reconnect_gateway()
        cluster.run_for(40)
        assert cluster.nodes["A"].get_owner(LINK) is None
        assert cluster.get_owned_link() is successor


@pytest.mark.parametrize("fault", [{"is_disk_full": True}, {"disk_delay_seconds": 100.0}])
def test_owner_with_a_failed_disk_acknowledges_and_then_resigns(fault):
    with run_cluster() as cluster:
        cluster.run_for(40)
        durable = cluster.nodes["A"].get_owner(LINK).publisher.durable
        vars(cluster.nodes["A"]).update(fault)
        cluster.run_for(8)
        assert count_readings(durable.covered) >= count_stored_readings(cluster, "A") + 6 * 7
        wait_for_delivery(cluster, 10)
        assert cluster.coordinator.owners[LINK] != "A"


@pytest.mark.parametrize(
    "routes",
    [[(GATEWAY_NAME, "A")], [("A", GATEWAY_NAME)], list(product("BCD", "A"))],
    ids=["from_gateway", "to_gateway", "from_replicas"],
)
def test_partitioned_owner_with_a_lease_resigns(routes):
    with run_cluster() as cluster:
        cluster.run_for(40)
        cluster.network.block_routes(routes)
        cluster.wait_until(lambda: cluster.coordinator.owners[LINK] != "A", 15)
        wait_for_delivery(cluster, 10)


def test_collection_continues_without_etcd():
    with run_cluster() as cluster:
        cluster.coordinator.disconnected.update(cluster.nodes)
        cluster.run_for(20)
        cluster.site.kill_process()
        cluster.site.start_process()
        cluster.kill_nodes("DE")
        cluster.wait_until(lambda: count_delivered_readings(cluster) == 6 * 120, 150)


def test_owner_collects_before_the_archive_is_copied():
    archived_count = 25_000
    with run_cluster(archived_count=archived_count, sample_count=50, has_gateway=False) as cluster:
        cluster.clients.is_enabled = False
        cluster.kill_nodes("ABCDE")
        archive = [build_block(cluster, address, -archived_count, 0) for address in range(6)]
        starts = [SeriesStart(address, START_SECOND - archived_count) for address in range(6)]
        for name in "ABC":
            cluster.nodes[name].write_records(LINK, [*archive, *starts])
        cluster.network.frame_filter = lambda _sender, _recipient, frame: len(frame) < 10_000
        cluster.coordinator.owners[LINK] = "E"
        cluster.start_nodes("CDE")
        cluster.site.start_process()
        cluster.run_for(5)
        assert cluster.get_owned_link().second is not None
        cluster.run_for(40)
        assert 6 * 25 < count_readings(cluster.get_owned_link().summary.covered) < archived_count

        frame_sizes = []
        cluster.network.frame_filter = lambda *route: frame_sizes.append(len(route[2])) is None
        cluster.run_for(15)
        assert count_readings(cluster.get_owned_link().summary.covered) > 6 * archived_count
        assert max(frame_sizes) < 130_000


def test_owner_without_a_quorum_does_not_blame_the_gateway():
    with run_cluster(sample_count=40) as cluster:
        reasons = set()
        cluster.nodes["A"].send_control_event = lambda _, event: reasons.add(event.reason)
        cluster.kill_nodes("CDE")
        cluster.run_for(30)
        assert reasons == {"no_quorum"}


def test_collector_and_its_pending_writes_survive_a_replica_set_change(monkeypatch):
    with run_cluster(node_count=6, sample_count=40) as cluster:
        cluster.run_for(20)
        owned = cluster.get_owned_link()
        reconnect_nodes = cluster.network.block_routes(product("A", "BCDE"))
        cluster.run_for(3)
        pending_count = count_stored_readings(cluster, "A")
        assert pending_count > count_stored_readings(cluster, "B")
        begin_change(cluster, writer="B", joining="F", leaving="E")
        cluster.wait_until(lambda: cluster.get_owned_link() is None)
        confirmed, confirm_records = [], LinkCollector.confirm_records
        monkeypatch.setattr(
            LinkCollector,
            "confirm_records",
            lambda collector, each: confirmed.extend(each) or confirm_records(collector, each),
        )
        reconnect_nodes()
        cluster.run_for(10)
        successor = cluster.get_owned_link()
        assert successor.epoch.number == owned.epoch.number + 2
        assert successor.collector is owned.collector
        # A write that the new epoch omitted would delay every later confirmation for good.
        cluster.run_for(20)
        ends = [each.end for each in confirmed if isinstance(each, Block)]
        assert ends.count(START_SECOND + 40) == len(owned.sensors)
        assert count_stored_readings(cluster, "B") > pending_count


def test_collector_is_replaced_if_another_owner_intervened():
    with run_cluster(node_count=6, sample_count=40) as cluster:
        coordinator, collector = cluster.coordinator, cluster.get_owned_link().collector
        coordinator.disconnected.add("A")
        reconnect_node = cluster.network.block_routes(product([*"BCDE", GATEWAY_NAME], "A"))
        cluster.run_for(10)
        assert cluster.get_owned_link().collector is not collector
        begin_change(cluster, writer="B", joining="F", leaving="E")
        update = CopyUpdate(configuration=coordinator.configuration)
        cluster.nodes["A"].control.receive_update(update, lambda _: None)
        coordinator.disconnected.update(cluster.nodes)
        cluster.run_for(5)
        coordinator.owners[LINK] = "A"
        coordinator.disconnected.clear()
        reconnect_node()
        cluster.run_for(10)
        assert cluster.nodes["A"].get_owner(LINK).publisher.owned.collector not in (None, collector)


def test_successor_waits_for_slow_history():
    with run_cluster(sample_count=60) as cluster:
        cluster.run_for(40)
        for node in cluster.nodes.values():
            node.read_delay_seconds = 4.0
        cluster.coordinator.owners[LINK] = "B"
        cluster.wait_until(lambda: (owned := cluster.get_owned_link()) and owned.collector)
        assert cluster.nodes["B"].counters["history_blocks"] > 0


@pytest.mark.parametrize("outage_seconds", [1, 20])
def test_restart_of_all_nodes_uses_the_rate_table_that_recovers_late(outage_seconds):
    with run_cluster(sensor_count=60, sample_count=20, max_age=60) as cluster:
        cluster.kill_nodes("ABCDE")
        cluster.run_for(outage_seconds)
        cluster.start_nodes("ABC")
        cluster.run_for(8)
        assert (cluster.get_owned_link().collector is None) == (outage_seconds == 20)
        cluster.start_nodes("DE")
        cluster.run_for(5)
        statuses = cluster.get_owned_link().collector.get_sensor_statuses()
        assert "unknown" not in {status.mode for status in statuses}


def test_loss_of_a_remote_neighbour_adds_at_most_five_seconds():
    options = ClusterOptions(node_count=3, replica_count=3, link_count=2, sample_count=400)
    healthy_age, degraded_age = (
        measure_neighbour_age(options, fault, range(300, 360))
        for fault in ("none", "crash_without_failover")
    )
    assert degraded_age <= healthy_age + 5 <= options.max_age + 5


def test_successor_transmits_nothing_into_the_frame_of_its_predecessor():
    with run_cluster(sensor_count=100, sample_count=40, max_age=6) as cluster:
        for owner in "BCDEABC":
            cluster.run_for(5)
            cluster.coordinator.owners[LINK] = owner
        cluster.run_for(5)
        radio = cluster.site.fields[LINK].radio
        assert not (radio.counters["collisions"] or radio.violations)
        assert cluster.get_owned_link() and count_delivered_readings(cluster)


def test_successor_avoids_a_lease_whose_record_was_not_yet_durable(monkeypatch):
    monkeypatch.setattr(LinkCollector, "_save_state", lambda _: None)
    with run_cluster(sensor_count=100, sample_count=170, max_age=10) as cluster:
        cluster.run_for(150)
        sensors = [device.sensor for device in cluster.site.fields[LINK].devices]
        assert sum(each._lease_end > START_SECOND + 155 for each in sensors) > 50
        cluster.kill_nodes("A")
        cluster.run_for(20)
        assert not cluster.site.fields[LINK].radio.counters["collisions"]


OUTLASTS_NO_GRANT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N145: no collector outlasts a single grant"
)


@pytest.mark.parametrize(
    ("restart_seconds", "is_persistent"),
    [(6, False), (4, True), pytest.param(2, False, marks=OUTLASTS_NO_GRANT)],
)
def test_mispredicted_block_is_collected_although_no_collector_outlasts_its_retries(
    restart_seconds, is_persistent
):
    rng = np.random.default_rng(0)
    samples = rng.normal(size=(400, 1)).cumsum(axis=0) + 0.04 * rng.normal(size=(1, 400, 6))
    samples[0, 323 : None if is_persistent else 325, 0] += 50
    options = {"node_count": 3, "replica_count": 3, "sample_count": 400, "max_age": 8}
    with run_cluster(samples=samples, **options) as cluster:
        cluster.run_for(296.5)
        for _ in range(84 // restart_seconds):
            cluster.nodes["A"].get_owner(LINK).driver._is_outdated = True
            cluster.run_for(restart_seconds)
        assert cluster.get_owned_link().summary.covered[0][0][1] > START_SECOND + 325


def test_sensor_that_missed_the_renewals_of_a_new_owner_is_acknowledged_after_its_last_reading():
    with run_cluster(sample_count=200, max_age=60) as cluster:
        cluster.run_for(160)
        field = cluster.site.fields[LINK]
        sensor = field.devices[0].sensor
        update_settings = sensor._update_settings
        sensor._update_settings = lambda beacon, items: update_settings(
            beacon, [item for item in items if not isinstance(item, Acknowledgement)]
        )
        cluster.coordinator.owners[LINK] = "B"
        cluster.run_for(220)
        assert count_delivered_readings(cluster) == 6 * 200 and not field.is_finished
        del sensor._update_settings
        cluster.wait_until(lambda: field.is_finished, 60)
