"""A rollback that hides a device, or its restart, merges no two devices' readings."""

import copy
import random
from contextlib import closing

import pytest

from rokstad.protocol.ranges import find_gaps
from rokstad.protocol.streams import get_address
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash, create_memory_flash
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)


@pytest.fixture
def cluster():
    options = ClusterOptions(node_count=3, replica_count=3, sample_count=900)
    with closing(SimulatedCluster(options)) as cluster:
        cluster.clients.is_enabled = False
        yield cluster


def exchange_flash(cluster, flash):
    """Run the device at address 0 from `flash`, and return its former one."""
    field = cluster.site.fields[LINK]
    device = field.devices[0]
    device.take_samples(field._probes, field.second)
    former, device.flash = device.flash, flash
    device.sensor = Sensor(device._provisioning, flash)
    return former


def create_second_flash(cluster, *, is_copy):
    field = cluster.site.fields[LINK]
    field.devices[0].take_samples(field._probes, field.second)
    if is_copy:
        return Flash(copy.deepcopy(field.devices[0].flash.device), 77)
    return create_memory_flash(random.Random(1))


def roll_back_majority(cluster, snapshot):
    """Leave only node B, which has been down, and node C with an old or empty disk."""
    cluster.kill_nodes("AC")
    cluster.nodes["C"].replace_disk(snapshot)
    cluster.site.kill_process()
    cluster.start_nodes("BC")
    cluster.site.start_process()


def get_branch_coverage(cluster, flash):
    """Return the stored ranges of the branch that the newest stream of `flash` ends."""
    stored = cluster.get_owned_link().view.stored
    keys = [
        key
        for key, branch in stored.branches.items()
        if get_address(key) == 0 and branch.streams[-1].stream_id == flash.stream_id
    ]
    assert len(keys) == 1
    return keys[0], stored.covered.get(keys[0], [])


@pytest.mark.parametrize("is_disk_empty", [False, True])
@pytest.mark.parametrize("is_copy", [False, True], ids=["new_flash", "copied_flash"])
def test_replaced_device_that_returns_in_a_rollback_is_stored_apart(
    cluster, is_copy, is_disk_empty
):
    cluster.run_for(40)
    cluster.kill_nodes("B")
    snapshot = None if is_disk_empty else cluster.nodes["C"].take_snapshot()
    successor = create_second_flash(cluster, is_copy=is_copy)
    former = exchange_flash(cluster, successor)
    cluster.run_for(100)
    field, start = cluster.site.fields[LINK], cluster.site.fields[LINK].second
    exchange_flash(cluster, former)
    roll_back_majority(cluster, snapshot)
    cluster.run_for(100)

    # The successor has sampled unheard, so both devices have these seconds.
    exchange_flash(cluster, successor)
    sensor = field.devices[0].sensor
    sensor.record_samples(start, field._probes.read_values(0, start, field.second))
    cluster.start_nodes("A")
    cluster.run_for(250)
    key, covered = get_branch_coverage(cluster, successor)
    until = sensor.settings.acknowledged_until
    assert until > field.second - 60 and not find_gaps(covered, START_SECOND + 45, until)
    former_key, former_covered = get_branch_coverage(cluster, former)
    assert former_key != key and not find_gaps(former_covered, start, start + 60)


def test_restart_that_a_rollback_hid_continues_the_series(cluster):
    cluster.run_for(40)
    cluster.kill_nodes("B")
    device = cluster.site.fields[LINK].devices[0]
    for _ in range(3):
        device.reboot(cluster.site.fields[LINK].second)
        cluster.run_for(40)
    roll_back_majority(cluster, None)
    cluster.run_for(80)
    cluster.start_nodes("A")
    cluster.run_for(100)
    key, ((start, end),) = get_branch_coverage(cluster, device.flash)
    assert (key, start) == (0, START_SECOND) and end > cluster.site.fields[LINK].second - 30
    assert device.sensor.settings.acknowledged_until > end - 60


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


def test_new_sensor_is_collected_after_a_restart_without_one_node(cluster):
    cluster.site.fields[LINK].devices[0].reboot(START_SECOND + 80)
    cluster.run_for(40)
    cluster.kill_nodes("ABC")
    cluster.start_nodes("BC")
    cluster.run_for(160)
    owned = cluster.get_owned_link()
    assert not owned.has_read_quorum and owned.summary.covered[0][0][0] == START_SECOND
