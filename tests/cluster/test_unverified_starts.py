"""A sensor reports its first sample to an owner that has no recovered majority."""

import random
from contextlib import closing

import pytest

from rokstad.delivery.cursor import Cursor
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.node.replica_waits import has_undecided_change
from rokstad.sensor.flash import create_memory_flash
from tests.cluster.test_rolled_back_devices import exchange_flash
from tests.cluster.test_rolled_back_ends import get_source, restart_gateway
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)


@pytest.fixture
def cluster():
    options = ClusterOptions(node_count=3, replica_count=3, sample_count=600)
    with closing(SimulatedCluster(options)) as cluster:
        cluster.clients.is_enabled = cluster.site.checks_beacons = False
        yield cluster


def plan_stream_starts(cluster):
    """Return a new stream's first seconds by address."""
    owned, (source, _) = cluster.get_owned_link(), get_source(cluster)
    poll = OrderedStream(Cursor(Selection()), Catalog({LINK: owned.sensors}, 1)).build_poll(LINK)
    _, plans, _ = source.plan_poll(poll, 10**6, has_read_quorum=owned.has_read_quorum)
    return {plan.address: plan.start for plan in plans}


def has_wait(cluster):
    return has_undecided_change(*get_source(cluster), cluster.get_owned_link().second)


def hide_first_flash(cluster, *, is_disk_empty):
    """Return the stream's starts. Only A has address 0, whose device then gets a new flash."""
    cluster.site.fields[LINK].devices[0].reboot(START_SECOND + 50)
    cluster.run_for(40)
    cluster.kill_nodes("B")
    snapshot = None if is_disk_empty else cluster.nodes["C"].take_snapshot()
    cluster.run_for(100)
    expected_starts = plan_stream_starts(cluster)
    assert 0 in expected_starts

    cluster.kill_nodes("AC")
    exchange_flash(cluster, create_memory_flash(random.Random(1)))
    cluster.nodes["C"].replace_disk(snapshot)
    return expected_starts


@pytest.mark.parametrize("has_gateway_restarted", [False, True])
@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_gateway_shows_an_earlier_flash(cluster, is_disk_empty, has_gateway_restarted):
    expected_starts = hide_first_flash(cluster, is_disk_empty=is_disk_empty)
    if has_gateway_restarted:
        restart_gateway(cluster)
    cluster.start_nodes("BC")
    cluster.run_for(140)
    owned = cluster.get_owned_link()
    assert owned.view.list_forked_addresses() == [0] and 0 not in owned.summary.covered
    assert plan_stream_starts(cluster) == {
        address: start for address, start in expected_starts.items() if address != 0
    }
    cluster.start_nodes("A")
    cluster.run_for(30)
    assert plan_stream_starts(cluster) == expected_starts


@pytest.mark.parametrize("has_old_witness", [False, True])
@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_stream_waits_for_the_readings_of_an_earlier_flash(cluster, is_disk_empty, has_old_witness):
    old_files = {}
    cluster.scheduler.call_later(39, lambda: old_files.update(cluster.site.witness_files))
    expected_starts = hide_first_flash(cluster, is_disk_empty=is_disk_empty)
    assert old_files[LINK].tag
    cluster.site.witness_files = old_files if has_old_witness else {}
    restart_gateway(cluster)
    for _ in range(2):
        cluster.start_nodes("BC")
        cluster.run_for(70)
        assert cluster.get_owned_link().summary.series_starts[0] > expected_starts[0]
        assert plan_stream_starts(cluster) == {
            address: start for address, start in expected_starts.items() if address != 0
        }
        assert has_wait(cluster)
        cluster.kill_nodes("BC")
    cluster.start_nodes("ABC")
    cluster.run_for(30)
    assert plan_stream_starts(cluster) == expected_starts and not has_wait(cluster)


@pytest.mark.parametrize("has_new_gateway", [False, True])
def test_new_sensor_is_streamed_once_a_majority_has_recovered(cluster, has_new_gateway):
    """The owner cannot tell this restart from a rollback that hides an earlier flash."""
    cluster.site.fields[LINK].devices[0].reboot(START_SECOND + 80)
    cluster.run_for(40)
    assert 0 not in cluster.get_owned_link().summary.series_starts
    cluster.kill_nodes("ABC")
    if has_new_gateway:
        cluster.site.witness_files.clear()
        restart_gateway(cluster)
    cluster.start_nodes("BC")
    cluster.run_for(160)
    assert not cluster.get_owned_link().has_read_quorum
    assert sorted(plan_stream_starts(cluster)) == [1, 2, 3, 4, 5]
    assert has_wait(cluster)
    cluster.start_nodes("A")
    cluster.run_for(30)
    assert plan_stream_starts(cluster)[0] == START_SECOND and not has_wait(cluster)
