"""An owner without a recovered majority does not know which device an address has."""

import random

import numpy as np
import pytest

from rokstad.protocol.ranges import find_gaps
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import create_memory_flash
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)


@pytest.fixture
def cluster():
    cluster = SimulatedCluster(ClusterOptions(node_count=3, replica_count=3, sample_count=600))
    # The site decodes only the first session of an epoch, and a takeover begins another.
    cluster.clients.is_enabled = cluster.site.checks_beacons = False
    yield cluster
    cluster.close()


def exchange_flash(cluster, flash):
    """Run the device at address 0 from `flash`, and return its former one."""
    field = cluster.site.fields[LINK]
    device = field.devices[0]
    device.take_samples(field._probes, field.second)
    former, device.flash = device.flash, flash
    device.sensor = Sensor(device._provisioning, flash)
    return former


def empty_one_disk(cluster):
    """Leave only node B, which has been down, and node C with an empty disk."""
    cluster.kill_nodes("A")
    cluster.nodes["C"].replace_disk(None)
    cluster.start_nodes("BC")


@pytest.mark.parametrize("has_takeover", [False, True])
def test_other_device_does_not_supply_seconds_that_an_absent_replica_holds(cluster, has_takeover):
    other = create_memory_flash(random.Random(1))
    cluster.run_for(40)
    cluster.kill_nodes("B")
    if has_takeover:
        other = exchange_flash(cluster, other)
    else:
        cluster.nodes["B"].replace_disk(None)
    cluster.run_for(100)
    start, end = cluster.get_owned_link().summary.covered[0][-1]
    assert end - start > 50

    second = cluster.site.fields[LINK].second
    other.append_symbols(START_SECOND, np.full(second - START_SECOND, 99_999))
    exchange_flash(cluster, other)
    empty_one_disk(cluster)
    cluster.run_for(80)
    covered = cluster.get_owned_link().summary.covered
    assert find_gaps(covered.get(0, []), start, end) == [(start, end)]
    assert not has_takeover or covered[1][-1][1] > second + 50


def test_replaced_device_that_returns_in_a_rollback_takes_no_acknowledgement(cluster):
    cluster.run_for(40)
    cluster.kill_nodes("B")
    former = exchange_flash(cluster, create_memory_flash(random.Random(1)))
    cluster.run_for(100)
    exchange_flash(cluster, former)
    empty_one_disk(cluster)
    cluster.run_for(60)
    cluster.start_nodes("A")
    cluster.run_for(60)
    settings = cluster.site.fields[LINK].devices[0].sensor.settings
    assert settings.acknowledged_until <= START_SECOND + 40


def test_successor_that_a_rollback_hid_is_collected_after_the_recovery(cluster):
    cluster.run_for(40)
    cluster.kill_nodes("B")
    exchange_flash(cluster, create_memory_flash(random.Random(1)))
    cluster.run_for(100)
    field = cluster.site.fields[LINK]
    field.devices[0].reboot(field.second + 60)
    empty_one_disk(cluster)
    cluster.run_for(30)
    cluster.start_nodes("A")
    cluster.run_for(150)
    assert field.devices[0].sensor.settings.acknowledged_until > field.second - 40


def test_backlog_is_collected_after_a_restart_without_one_node(cluster):
    cluster.run_for(40)
    cluster.kill_nodes("ABC")
    cluster.site.kill_process()
    cluster.run_for(100)
    cluster.start_nodes("BC")
    cluster.site.start_process()
    cluster.run_for(200)
    field = cluster.site.fields[LINK]
    assert field.devices[0].sensor.settings.acknowledged_until > START_SECOND + 140
    assert cluster.get_owned_link().blocked_since is None


def test_new_link_is_collected_from_its_first_sample_without_one_node(cluster):
    cluster.site.kill_process()
    for node in cluster.nodes.values():
        node.replace_disk(None)
    cluster.run_for(60)
    cluster.start_nodes("BC")
    cluster.site.start_process()
    cluster.run_for(80)
    for device in cluster.site.fields[LINK].devices:
        assert (device.sensor.settings.acknowledged_until or 0) > START_SECOND + 60


NO_EVIDENCE = pytest.param(
    None,
    marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the owner's inputs equal those of a power cut"
    ),
)


@pytest.mark.parametrize("evidence", ["empty_disk", "gateway", "other_sensors", NO_EVIDENCE])
def test_any_evidence_of_a_rollback_defers_backlogs_across_restarts(cluster, evidence):
    cluster.run_for(60)
    cluster.kill_nodes("B")
    snapshot = cluster.nodes["C"].take_snapshot()
    former = exchange_flash(cluster, create_memory_flash(random.Random(1)))
    cluster.run_for(70)
    start, end = START_SECOND + 65, START_SECOND + 115
    assert not find_gaps(cluster.get_owned_link().summary.covered[0], start, end)

    field = cluster.site.fields[LINK]
    cluster.kill_nodes("A")
    cluster.nodes["C"].replace_disk(None if evidence == "empty_disk" else snapshot)
    exchange_flash(cluster, former)
    for device in field.devices[1:] if evidence != "other_sensors" else ():
        device.reboot(field.second + 200)
    if evidence != "gateway":
        cluster.site.kill_process()
        cluster.site.start_process()
    for _ in range(2):
        cluster.start_nodes("BC")
        cluster.run_for(70)
        owned = cluster.get_owned_link()
        assert find_gaps(owned.summary.covered[0], start, end) == [(start, end)]
        assert owned.blocked_since is not None
        cluster.kill_nodes("BC")
        cluster.site.kill_process()
        cluster.site.start_process()


def test_new_flash_takes_over_after_a_restart_without_one_node(cluster):
    cluster.run_for(40)
    cluster.kill_nodes("ABC")
    exchange_flash(cluster, create_memory_flash(random.Random(1)))
    cluster.run_for(40)
    cluster.start_nodes("BC")
    cluster.run_for(100)
    covered = cluster.get_owned_link().summary.covered
    assert covered[0][-1][1] > cluster.site.fields[LINK].second - 30


LIVE_READINGS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N1: a replaced device's live readings stay stored"
)


@pytest.mark.parametrize("has_returned", [False, pytest.param(True, marks=LIVE_READINGS)])
def test_unheard_successor_is_not_acknowledged_seconds_of_another_device(cluster, has_returned):
    cluster.run_for(40)
    cluster.kill_nodes("B")
    successor = create_memory_flash(random.Random(1))
    former = exchange_flash(cluster, successor)
    cluster.run_for(70)
    field = cluster.site.fields[LINK]
    device, start = field.devices[0], field.second
    exchange_flash(cluster, former)
    if not has_returned:
        device.reboot(start + 60)
    empty_one_disk(cluster)
    cluster.run_for(60)
    covered = cluster.get_owned_link().summary.covered[0]
    other_starts = [max(first, start) for first, end in covered if end > start]

    exchange_flash(cluster, successor)
    device.sensor.record_samples(start, field._probes.read_values(0, start, field.second))
    cluster.start_nodes("A")
    cluster.run_for(100)
    assert [each for each in other_starts if each < device.sensor.settings.acknowledged_until] == []
