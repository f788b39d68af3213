"""An edge collector with the production gateway and data plane, in seeded virtual time."""

import pytest

from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_changes import edit_sensors
from rokstad.formats.scenario import RadioOutage
from rokstad.protocol.ranges import find_gaps
from rokstad.series.stored import StoredSeries
from tests.support.simulated_cluster.cluster import LINK, START_SECOND, ClusterOptions
from tests.support.simulated_cluster.edge import EDGE_NAME, EdgeCluster, run_edge_seed

FLASH_SECONDS = 100


@pytest.fixture
def start_cluster():
    clusters = []

    def create_cluster(*, warm_up_seconds=60, **options):
        options = {"node_count": 3, "replica_count": 3, "sample_count": 400} | options
        clusters.append(EdgeCluster(ClusterOptions(**options)))
        clusters[-1].run_for(warm_up_seconds)
        return clusters[-1]

    yield create_cluster
    for cluster in clusters:
        cluster.close()


def measure_edge_age(cluster):
    """Return the age of the oldest second that neither the edge nor the cluster has."""
    covered, now = (
        cluster.edge.host.links[LINK].state.saved.summary.covered,
        cluster.site.fields[LINK].second,
    )
    addresses = range(cluster.options.sensor_count)
    return max(
        now - find_gaps(covered.get(each, []), START_SECOND, now + 1)[0][0] for each in addresses
    )


def count_lost_seconds(cluster):
    summary = cluster.get_owned_link().summary
    return sum(
        high - low
        for address, ranges in summary.lost.items()
        for each in ranges
        for low, high in find_gaps(summary.covered.get(address, []), *each)
    )


@pytest.mark.parametrize("fault", ["both", "upstream", "downstream", "no_majority"])
def test_outage_of_three_times_the_flash_loses_nothing(start_cluster, fault):
    cluster = start_cluster(flash_capacity=FLASH_SECONDS)
    if fault == "no_majority":
        cluster.kill_nodes("BC")
    else:
        cluster.cut_backhaul(upstream=fault != "downstream", downstream=fault != "upstream")
    cluster.wait_until(cluster.uses_edge, 10)
    rates = [device.sensor.settings.rate for device in cluster.site.fields[LINK].devices]
    cluster.run_for(3 * FLASH_SECONDS)
    assert measure_edge_age(cluster) <= cluster.options.max_age
    assert [device.sensor.settings.rate for device in cluster.site.fields[LINK].devices] == rates
    cluster.finish_run()
    assert count_lost_seconds(cluster) == 0 and cluster.site.edge_beacon_count > 0


def test_outage_from_the_first_second_binds_the_devices(start_cluster):
    radio_outage = RadioOutage(LINK, start=0, duration=10)
    cluster = start_cluster(warm_up_seconds=5, radio_events=[radio_outage], sample_count=200)
    cluster.cut_backhaul()
    cluster.run_for(150)
    assert not cluster.get_owned_link().summary.rates
    assert measure_edge_age(cluster) <= cluster.options.max_age
    cluster.finish_run()


@pytest.mark.parametrize("period_seconds", [3, 8, 20])
def test_flapping_backhaul_causes_few_switches(start_cluster, period_seconds):
    cluster, selections = start_cluster(), [False]
    while cluster.scheduler.now < 360:
        repair = cluster.cut_backhaul()
        for action in repair, lambda: None:
            for _ in range(period_seconds):
                cluster.run_for(1)
                selections += [cluster.uses_edge()] * (cluster.uses_edge() != selections[-1])
            action()
    assert len(selections) <= 8
    cluster.finish_run()


def test_collection_resumes_after_a_power_cut_with_no_node_in_reach(start_cluster):
    cluster = start_cluster(warm_up_seconds=0, sample_count=700, flash_capacity=FLASH_SECONDS)
    cluster.wait_for_rate_command()
    cluster.run_for(30)
    cluster.cut_backhaul()
    for _ in range(2):
        for process in cluster.edge, cluster.site:
            process.kill_process()
        cluster.run_for(20)
        for process in cluster.edge, cluster.site:
            process.start_process()
        cluster.run_for(180)
        assert measure_edge_age(cluster) <= cluster.options.max_age
    cluster.finish_run()
    assert count_lost_seconds(cluster) == 0


def test_edge_with_outdated_rates_collects_and_has_delayed_no_change(start_cluster):
    cluster = start_cluster(warm_up_seconds=20, sample_count=500, has_varying_noise=True)
    cluster.edge.kill_process()
    cluster.wait_for_rate_command()
    cluster.run_for(30)
    cluster.cut_backhaul()
    cluster.edge.start_process()
    known_rates = cluster.edge.host.links[LINK].state.saved.summary.rates
    assert known_rates != cluster.get_owned_link().summary.rates
    cluster.run_for(500 - 10 - cluster.scheduler.now)
    assert measure_edge_age(cluster) <= 2 * cluster.options.max_age
    cluster.finish_run()


def test_destroyed_disk_loses_nothing_that_the_sensors_hold(start_cluster):
    cluster = start_cluster()
    repair = cluster.cut_backhaul()
    cluster.run_for(200)
    cluster.edge.destroy_disk()
    repair()
    cluster.wait_for_convergence()
    assert count_lost_seconds(cluster) == 0


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_streams_wait_for_a_dead_edge_until_it_returns_or_is_abandoned(start_cluster, is_abandoned):
    cluster = start_cluster(flash_capacity=FLASH_SECONDS, sample_count=600)
    repair = cluster.cut_backhaul()
    cluster.run_for(3 * FLASH_SECONDS)
    cluster.edge.kill_process()
    repair()
    cluster.run_for(120)
    assert not cluster.get_owned_link().summary.lost
    assert cluster.clients.delivered_counts[LINK] <= 60 * cluster.options.sensor_count
    if is_abandoned:
        cluster.abandon_spool()
        cluster.run_for(10)
        assert count_lost_seconds(cluster) > FLASH_SECONDS * cluster.options.sensor_count
        assert cluster.clients.delivered_counts[LINK] > 400 * cluster.options.sensor_count
    lost_count = count_lost_seconds(cluster)
    cluster.finish_run()
    assert count_lost_seconds(cluster) == 0
    # The spool is stored, but the rows that were delivered as `lost` remain so.
    owned = cluster.get_owned_link()
    series = [StoredSeries(sensor, owned.summary) for sensor in owned.sensors]
    assert sum(end - start for each in series for start, end in each.list_excluded()) == lost_count
    for each in series:
        assert each.plan_span(START_SECOND, START_SECOND + 600).lost == each.list_excluded()
        assert not each.list_recoveries()


def test_edit_reaches_the_edge_without_a_new_epoch(start_cluster):
    cluster = start_cluster()
    owned, fields = cluster.get_owned_link(), SensorFields(unit="mm")
    cluster.coordinator.submit_edit(
        "A", lambda base: edit_sensors(base, [f"{LINK}/0"], fields, Author("admin", 0))
    )
    cluster.run_for(5)
    assert cluster.get_owned_link() is owned
    assert cluster.edge.host.links[LINK].state.saved.sensors[0].unit == "mm"


def test_what_a_live_edge_lacks_becomes_lost(start_cluster):
    radio_outage = RadioOutage(LINK, start=70, duration=2 * FLASH_SECONDS)
    cluster = start_cluster(flash_capacity=FLASH_SECONDS, radio_events=[radio_outage])
    cluster.finish_run()
    assert count_lost_seconds(cluster) >= FLASH_SECONDS * cluster.options.sensor_count


def test_link_returns_from_an_edge_that_cannot_upload(start_cluster):
    cluster = start_cluster()
    repair = cluster.cut_backhaul()
    cluster.network.block_routes((EDGE_NAME, node) for node in cluster.nodes)
    cluster.run_for(100)
    repair()
    cluster.wait_for_convergence()
    assert cluster.edge.spool.byte_count and not cluster.uses_edge()
    cluster.finish_run()


def test_full_spool_stops_the_collection_and_keeps_its_readings(start_cluster):
    cluster = start_cluster(flash_capacity=2 * FLASH_SECONDS)
    cluster.cut_backhaul()
    cluster.run_for(150)
    cluster.edge.host.capacity_bytes = cluster.edge.spool.byte_count
    cluster.run_for(120)
    assert cluster.edge.host.used_share == 1 and measure_edge_age(cluster) > 100
    cluster.finish_run()
    assert count_lost_seconds(cluster) == 0


@pytest.mark.parametrize("seed", [*range(8), 128, 711102])
def test_promises_hold_under_random_faults(seed):
    assert run_edge_seed(seed)["readings"] > 0


def test_seed_replays_exactly():
    runs = ((seed, run_edge_seed(seed)) for seed in range(1, 9))
    seed, counts = next(each for each in runs if each[1]["edge_beacons"])
    assert counts == run_edge_seed(seed)
