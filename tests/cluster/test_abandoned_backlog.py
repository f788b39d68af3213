"""An abandoned backlog of which only a dead replica holds blocks, in virtual time."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from rokstad.series.stored import StoredSeries
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.fixtures import build_block


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N144: repair spreads blocks that were given up"
)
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

        def list_lost_ranges():
            cluster.wait_until(lambda: cluster.get_owned_link().has_read_quorum)
            series = StoredSeries(sensor, cluster.get_owned_link().summary)
            return series.plan_span(START_SECOND, sensor.valid_until).lost

        delivered = list_lost_ranges()
        cluster.start_nodes("C")
        cluster.run_for(20)
        assert list_lost_ranges() == delivered
