"""An old disk hides the end of an installation, and its abandonment, from a majority."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from rokstad.collector.inventory_guard import collect_ends, decode_ends, get_saved_ends
from rokstad.configuration.sensor_changes import abandon_backlogs, retire_sensors
from rokstad.delivery.source import LinkSource
from rokstad.protocol.ranges import find_gaps
from tests.support.simulated_cluster.cluster import LINK, ClusterOptions, SimulatedCluster


@pytest.fixture
def cluster():
    options = ClusterOptions(node_count=3, replica_count=3, sample_count=600)
    with closing(SimulatedCluster(options)) as cluster:
        cluster.clients.is_enabled = cluster.site.checks_beacons = False
        yield cluster


def abandon_sensor(cluster):
    """Retire the sensor at address 0, give up its backlog, and return the first lost second."""
    second = cluster.site.fields[LINK].second

    def edit_configuration(base):
        retired = retire_sensors(base, [f"{LINK}/0"], second)
        return abandon_backlogs(retired, retired.links[LINK][:1], None)

    cluster.coordinator.submit_edit("A", edit_configuration)
    cluster.wait_until(lambda: cluster.nodes["A"].configuration.links[LINK][0].is_abandoned)
    cluster.run_for(30)
    return cluster.get_owned_link().summary.covered[0][-1][1]


def restart_gateway(cluster):
    cluster.site.kill_process()
    cluster.site.start_process()


@pytest.mark.parametrize("evidence", ["gateway", "other_sensors"])
def test_backlog_that_a_rollback_hides_the_abandonment_of_is_not_collected(cluster, evidence):
    # Clocks in 1970 would let the rollback repeat an epoch number, which sensors may refuse.
    for node in cluster.nodes.values():
        node.clock_offset = 1.8e9
    cluster.run_for(300)
    field = cluster.site.fields[LINK]
    field.devices[0].reboot(field.second + 50)
    cluster.run_for(15)
    cluster.kill_nodes("B")
    snapshot = cluster.nodes["C"].take_snapshot()
    lost_start = abandon_sensor(cluster)

    cluster.kill_nodes("A")
    cluster.nodes["C"].replace_disk(snapshot)
    if evidence != "gateway":
        restart_gateway(cluster)
    for _ in range(2):
        cluster.start_nodes("BC")
        cluster.run_for(60)
        owned = cluster.get_owned_link()
        assert not owned.sensors[0].is_abandoned
        assert find_gaps(owned.summary.covered[0], lost_start, lost_start + 1)
        assert owned.blocked_since is not None
        abandoned = decode_ends(get_saved_ends(owned.summary)).abandoned
        assert abandoned == ({0} if evidence == "gateway" else set())
        cluster.kill_nodes("BC")
        restart_gateway(cluster)


def test_gateway_shows_a_rollback_past_the_advance_of_a_scheduled_end(cluster):
    def retire_sensor(second):
        def edit_configuration(base):
            first, *others = base.links[LINK]
            return replace(base, links={LINK: (replace(first, valid_until=second), *others)})

        cluster.coordinator.submit_edit("A", edit_configuration)
        cluster.wait_until(
            lambda: cluster.nodes["A"].configuration.links[LINK][0].valid_until == second
        )
        cluster.run_for(30)

    cluster.run_for(60)
    retire_sensor(cluster.site.fields[LINK].second + 10_000)
    cluster.kill_nodes("B")
    snapshot = cluster.nodes["C"].take_snapshot()
    retire_sensor(end := cluster.site.fields[LINK].second)
    cluster.kill_nodes("A")
    cluster.nodes["C"].replace_disk(snapshot)
    cluster.start_nodes("BC")
    cluster.run_for(60)
    owned = cluster.get_owned_link()
    assert LinkSource(owned.summary, owned.sensors).find_hidden_ends() == {0: end}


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
    assert owned.blocked_since is None
    assert decode_ends(get_saved_ends(owned.summary)) == collect_ends(owned.sensors)
    assert len(owned.summary.covered[1]) == 1
