"""A restored cluster lacks readings that its edge has uploaded and deleted, in virtual time."""

from contextlib import closing
from functools import partial

import pytest

from rokstad.protocol.ranges import find_gaps
from tests.support.simulated_cluster.cluster import LINK, START_SECOND, ClusterOptions
from tests.support.simulated_cluster.edge import EDGE_NAME, EdgeCluster
from tests.support.simulated_cluster.node import GATEWAY_NAME

# The round trip is then too long for an owner's beacons.
SATELLITE_DELAY_SECONDS = 1.2


def delay_backhaul(cluster):
    field, dam = cluster.site.fields[LINK], (GATEWAY_NAME, EDGE_NAME)
    send_frame, transmit_beacon = cluster.network.send_frame, field.transmit_beacon

    def send_delayed_frame(sender, recipient, frame):
        delay = SATELLITE_DELAY_SECONDS * ((sender in dam) != (recipient in dam))
        cluster.scheduler.call_later(delay, partial(send_frame, sender, recipient, frame))

    def transmit_and_record(beacon):
        is_on_time = transmit_beacon(beacon)
        cluster.site.host.gateways[LINK].record_transmission(beacon, is_late=not is_on_time)
        return is_on_time

    cluster.network.send_frame, field.transmit_beacon = send_delayed_frame, transmit_and_record


def count_missing_seconds(cluster, end):
    covered = cluster.get_owned_link().summary.covered
    return sum(
        high - low
        for address in range(cluster.options.sensor_count)
        for low, high in find_gaps(covered.get(address, []), START_SECOND, START_SECOND + end)
    )


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("backup_second", [0, 100])
def test_edge_behind_a_slow_backhaul_collects_what_a_restore_has_lost(backup_second, seed):
    options = ClusterOptions(seed=seed, node_count=3, replica_count=3, sample_count=900)
    with closing(EdgeCluster(options)) as cluster:
        cluster.clients.is_enabled = False
        delay_backhaul(cluster)
        cluster.run_for(backup_second)
        stores = {name: node.store.take_snapshot() for name, node in cluster.nodes.items()}
        cluster.run_for(300 - backup_second)
        assert cluster.uses_edge() and not count_missing_seconds(cluster, 200)
        epoch = max(node.store.get_epoch(LINK) for node in cluster.nodes.values())
        cluster.kill_nodes(cluster.nodes)
        for name, node in cluster.nodes.items():
            node.replace_disk((stores[name], node.take_snapshot()[1]))
            node.store.write({}, {LINK: epoch})
        cluster.run_for(60)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until(cluster.get_owned_link)
        assert count_missing_seconds(cluster, 200)
        cluster.run_for(240)
        assert cluster.uses_edge() and not count_missing_seconds(cluster, 500)
        # One restart of the collection suffices, and later snapshots cause none.
        collection = cluster.edge.host.links[LINK].collection
        cluster.kill_nodes([cluster.coordinator.owners[LINK]])
        cluster.run_for(60)
        assert cluster.edge.host.links[LINK].collection is collection
