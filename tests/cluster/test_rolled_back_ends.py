"""An old disk hides the end of an installation, and its abandonment, from a majority."""

from contextlib import closing

import pytest

from rokstad.configuration.register import Author
from rokstad.configuration.sensor_changes import abandon_backlogs, retire_sensors
from rokstad.configuration.sensor_commands import EndInstallations
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.reader import read_blocks
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.series.register import needs_seal
from tests.support.delivery import list_rows
from tests.support.simulated_cluster.cluster import LINK, ClusterOptions, SimulatedCluster
from tests.support.simulated_cluster.register_run import seal_installations


@pytest.fixture
def cluster():
    options = ClusterOptions(node_count=3, replica_count=3, sample_count=600)
    with closing(SimulatedCluster(options)) as cluster:
        cluster.clients.is_enabled = cluster.site.checks_beacons = False
        yield cluster


def abandon_sensor(cluster):
    """Retire the sensor at address 0, give up its backlog, and return it once that is sealed."""
    second, node = cluster.site.fields[LINK].second, cluster.nodes["A"]

    def edit_configuration(base):
        retired = retire_sensors(base, [f"{LINK}/0"], second)
        return abandon_backlogs(retired, retired.links[LINK][:1], None)

    cluster.coordinator.submit_edit("A", edit_configuration)
    cluster.run_for(5)
    seal_installations(cluster, node, LINK)
    cluster.run_for(25)
    sensor = node.configuration.links[LINK][0]
    assert not needs_seal(sensor) and sensor.is_abandoned
    return sensor


def restart_gateway(cluster):
    cluster.site.kill_process()
    cluster.site.start_process()


def get_source(cluster):
    node = cluster.nodes[cluster.coordinator.owners[LINK]]
    return node.sources[LINK], node.configuration


def serves_rows(cluster):
    source, configuration = get_source(cluster)
    return source.has_all_seals(configuration)


def hide_abandonment(cluster, *, has_gateway_restarted):
    """Return the sealed installation, whose device returns while B and C lack the change."""
    # Clocks in 1970 would let the rollback repeat an epoch number, which sensors may refuse.
    for node in cluster.nodes.values():
        node.clock_offset = 1.8e9
    cluster.run_for(300)
    field = cluster.site.fields[LINK]
    field.devices[0].reboot(field.second + 50)
    cluster.run_for(15)
    cluster.kill_nodes("B")
    snapshot = cluster.nodes["C"].take_snapshot()
    sealed = abandon_sensor(cluster)
    cluster.kill_nodes("A")
    cluster.nodes["C"].replace_disk(snapshot)
    if has_gateway_restarted:
        restart_gateway(cluster)
    cluster.start_nodes("BC")
    cluster.run_for(60)
    assert not cluster.get_owned_link().sensors[0].is_abandoned
    return sealed


@pytest.mark.parametrize("restart", [None, "after_rollback", "with_rollback"])
def test_hidden_seal_stops_only_the_rows_past_it(cluster, restart):
    sealed = hide_abandonment(cluster, has_gateway_restarted=restart == "with_rollback")
    if restart == "after_rollback":
        cluster.kill_nodes("BC")
        restart_gateway(cluster)
        cluster.start_nodes("BC")
        cluster.run_for(60)
    source, configuration = get_source(cluster)
    lost_start, now = sealed.sealed_gaps.ranges[-1][0], cluster.site.fields[LINK].second
    stream = OrderedStream(Cursor(Selection()), Catalog(configuration.links, 1))
    store, ends = cluster.nodes[cluster.coordinator.owners[LINK]].store, {}
    for _ in range(3):
        poll = stream.build_poll(LINK)
        assert source.accepts_poll(poll, configuration)
        delta, plans, _ = source.plan_poll(poll, 10**6, has_read_quorum=False)
        delta.blocks += read_blocks(store, LINK, plans)
        ends |= {row[0]: row[1] + 1 for row in list_rows([stream.apply_deltas({LINK: delta})])}
    assert ends.pop(f"{LINK}/0") == lost_start
    assert len(ends) == 5 and min(ends.values()) > now - 30
    assert source.get_series(0).is_sealed(lost_start - 10, lost_start)
    assert not source.get_series(0).is_sealed(lost_start - 10, lost_start + 1)


def test_gateway_shows_a_rollback_past_the_advance_of_a_scheduled_end(cluster):
    def retire_sensor(second):
        node = cluster.nodes["A"]
        command = EndInstallations("retired", (f"{LINK}/0",), second, Author("admin", 1))
        cluster.coordinator.submit_edit("A", command.apply_to)
        cluster.wait_until(lambda: node.configuration.links[LINK][0].valid_until == second)
        cluster.run_for(5)
        seal_installations(cluster, node, LINK)
        cluster.run_for(25)
        assert not needs_seal(node.configuration.links[LINK][0])

    cluster.run_for(60)
    retire_sensor(scheduled_end := cluster.site.fields[LINK].second + 10_000)
    cluster.kill_nodes("B")
    snapshot = cluster.nodes["C"].take_snapshot()
    retire_sensor(cluster.site.fields[LINK].second)
    cluster.kill_nodes("A")
    cluster.nodes["C"].replace_disk(snapshot)
    cluster.start_nodes("BC")
    cluster.run_for(60)
    assert cluster.get_owned_link().sensors[0].valid_until == scheduled_end
    assert not serves_rows(cluster)


@pytest.mark.parametrize("has_gateway_restarted", [False, True])
def test_readings_that_are_collected_during_the_rollback_stay_excluded(
    cluster, has_gateway_restarted
):
    sealed = hide_abandonment(cluster, has_gateway_restarted=has_gateway_restarted)
    cluster.start_nodes("A")
    cluster.run_for(60)
    assert serves_rows(cluster)
    series, lost = get_source(cluster)[0].get_series(0), sealed.sealed_gaps.ranges[-1]
    assert series.plan_span(*lost).lost == [lost]
    assert series.list_excluded()


@pytest.mark.parametrize("has_gateway_restarted", [False, True])
def test_restart_without_one_node_after_an_end_is_no_rollback(cluster, has_gateway_restarted):
    cluster.run_for(60)
    abandon_sensor(cluster)
    cluster.kill_nodes("ABC")
    cluster.run_for(40)
    if has_gateway_restarted:
        restart_gateway(cluster)
    cluster.start_nodes("BC")
    cluster.run_for(80)
    owned = cluster.get_owned_link()
    assert owned.blocked_since is None and serves_rows(cluster)
    assert len(owned.summary.covered[1]) == 1
