"""A backlog that begins before the retention horizon, in virtual time."""

import pytest

from rokstad.formats.scenario import RadioOutage
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)


@pytest.mark.parametrize("horizon_offset", [50, 100])
def test_sensor_whose_lost_range_has_partly_or_wholly_expired_is_acknowledged(horizon_offset):
    outage = RadioOutage(LINK, start=30, duration=140)
    cluster = SimulatedCluster(
        ClusterOptions(sample_count=160, radio_events=[outage], flash_capacity=60)
    )
    cluster.clients.is_enabled = False
    cluster.run_for(165)
    horizon = encode_horizon(START_SECOND + horizon_offset)
    cluster.nodes["A"].get_owner(LINK).write_state(HORIZON_KEY, horizon, lambda: None)
    cluster.run_for(120)
    assert cluster.site.fields[LINK].is_finished
    cluster.close()
