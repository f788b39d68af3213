"""Sizes that follow from a sensor's past blocks."""

import pytest

from rokstad.collector.cost_history import Forecast, KindCosts, SensorCosts


def test_message_size_follows_the_activity_of_syndrome_blocks():
    costs = SensorCosts(KindCosts(56))
    costs.record_body_size(30, 56, activity=170)
    costs.restart_line(activity=290)
    assert costs.estimate_body_bits(56) == pytest.approx(8 * 30 + 120)


@pytest.mark.parametrize(("youth", "is_raised"), [(0.0, True), (5.0, False)])
def test_only_errors_of_a_settled_model_raise_later_grants(youth, is_raised):
    costs = SensorCosts(KindCosts(56))
    for _ in range(20):
        costs.record_grant(200.0, Forecast(150.0, youth), activity=300, count=1.0)
    assert (costs.kind.grant_error.mean > 10) == is_raised
