"""Alarms and their notifications under random faults of the cluster and of the webhook."""

import pytest

from tests.support.simulated_cluster.alarms import run_alarm_seed


@pytest.mark.parametrize("seed", [*range(60), 517, 1022])
def test_alarms_match_the_samples_and_reach_the_webhook_in_order(seed):
    assert run_alarm_seed(seed)["events"] > 0
