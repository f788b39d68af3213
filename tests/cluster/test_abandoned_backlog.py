"""An abandoned backlog of which only a dead replica holds blocks, in virtual time."""

from contextlib import closing

from msgspec.structs import replace

from rokstad.series.seals import compute_seals
from rokstad.series.stored import StoredSeries
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.fixtures import build_block


def test_lost_seconds_stay_lost_when_a_replica_returns_with_unacknowledged_blocks():
    with closing(SimulatedCluster(ClusterOptions(node_count=3, replica_count=3))) as cluster:
        cluster.site.kill_process()
        cluster.clients.is_enabled = False
        cluster.run_for(5)
        cluster.kill_nodes("C")
        cluster.nodes["C"].write_records(LINK, [build_block(cluster, 0, 0, 4)])
        cluster.run_for(5)
        installed = cluster.initial_configuration.links[LINK][0]
        sensor = replace(installed, valid_until=START_SECOND + 10, is_abandoned=True)
        cluster.wait_until(lambda: cluster.get_owned_link().has_read_quorum)
        [seal] = compute_seals([sensor], cluster.get_owned_link().summary)
        sensor = replace(sensor, sealed_gaps=seal.gaps)
        series = StoredSeries(sensor, cluster.get_owned_link().summary)
        delivered = series.plan_span(START_SECOND, sensor.valid_until).lost
        cluster.start_nodes("C")
        cluster.run_for(20)
        series = StoredSeries(sensor, cluster.get_owned_link().summary)
        assert series.plan_span(START_SECOND, sensor.valid_until).lost == delivered != []
        assert series.list_excluded() == [(START_SECOND, START_SECOND + 4)]
