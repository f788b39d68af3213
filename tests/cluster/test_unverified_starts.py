"""A sensor reports its first sample to an owner that has no recovered majority."""

import random
from contextlib import closing

import pytest

from rokstad.delivery.cursor import Cursor
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.source import LinkSource
from rokstad.delivery.stream import OrderedStream
from rokstad.node.replica_waits import has_undecided_change
from rokstad.sensor.flash import create_memory_flash
from tests.cluster.test_rolled_back_devices import exchange_flash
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


def inspect_owner(cluster):
    """Return a new stream's first seconds by address, the owner's source, and if it has a wait."""
    owned = cluster.get_owned_link()
    source, catalog = LinkSource(owned.summary, owned.sensors), Catalog({LINK: owned.sensors}, 1)
    poll = OrderedStream(Cursor(Selection()), catalog).build_poll(LINK)
    _, plans, _ = source.plan_poll(poll, 10**6, has_read_quorum=owned.has_read_quorum)
    starts = {plan.address: plan.start for plan in plans}
    return starts, source, has_undecided_change(source, catalog, owned.second)


@pytest.mark.parametrize("evidence", ["empty_disk", "gateway", "empty_disk_alone"])
def test_stream_waits_for_the_readings_of_an_earlier_flash(cluster, evidence):
    field = cluster.site.fields[LINK]
    field.devices[0].reboot(START_SECOND + 50)
    cluster.run_for(40)
    cluster.kill_nodes("B")
    snapshot = cluster.nodes["C"].take_snapshot()
    cluster.run_for(100)
    expected_starts, _, _ = inspect_owner(cluster)
    assert 0 in expected_starts

    cluster.kill_nodes("AC")
    exchange_flash(cluster, create_memory_flash(random.Random(1)))
    cluster.nodes["C"].replace_disk(snapshot if evidence == "gateway" else None)
    if evidence == "empty_disk_alone":
        # A restarted gateway knows no rate revision.
        cluster.site.kill_process()
        cluster.site.start_process()
    for _ in range(2):
        cluster.start_nodes("BC")
        cluster.run_for(70)
        starts, source, has_wait = inspect_owner(cluster)
        series = source.get_series(0)
        assert series.first_sample > expected_starts[0]
        assert starts == {key: start for key, start in expected_starts.items() if key != 0}
        assert has_wait
        assert not source.has_unverified_prefix(0, series.first_sample)
        cluster.kill_nodes("BC")
    cluster.start_nodes("ABC")
    cluster.run_for(30)
    starts, _, has_wait = inspect_owner(cluster)
    assert (starts, has_wait) == (expected_starts, False)


FORGETS_EMPTY_DISK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N250: a restart forgets that the disk was empty"
)


@pytest.mark.parametrize("has_restart", [False, pytest.param(True, marks=FORGETS_EMPTY_DISK)])
def test_empty_disk_is_evidence_after_a_late_election(cluster, has_restart):
    # B has the other sensors' rates, so that none of them shows the loss.
    cluster.site.fields[LINK].devices[0].reboot(START_SECOND + 310)
    cluster.run_for(300)
    cluster.kill_nodes("B")
    cluster.run_for(70)
    assert 0 in inspect_owner(cluster)[0]
    cluster.kill_nodes("AC")
    cluster.site.kill_process()
    exchange_flash(cluster, create_memory_flash(random.Random(1)))
    cluster.nodes["C"].replace_disk(None)
    cluster.coordinator.deferred_links.add(LINK)
    cluster.start_nodes("BC")
    cluster.site.start_process()
    cluster.run_for(5)
    if has_restart:
        cluster.kill_nodes("C")
        cluster.start_nodes("C")
    cluster.coordinator.deferred_links.clear()
    cluster.run_for(70)
    starts, _, _ = inspect_owner(cluster)
    assert 0 not in starts


def test_new_sensor_is_streamed_after_a_restart_without_one_node(cluster):
    cluster.site.fields[LINK].devices[0].reboot(START_SECOND + 80)
    cluster.run_for(40)
    assert 0 not in cluster.get_owned_link().summary.series_starts
    cluster.kill_nodes("ABC")
    cluster.start_nodes("BC")
    cluster.run_for(160)
    assert not cluster.get_owned_link().has_read_quorum
    starts, _, has_wait = inspect_owner(cluster)
    assert 0 in starts
    assert not has_wait
