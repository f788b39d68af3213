"""The link time of an owner that has had no tick."""

import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from rokstad.delivery.latest import LatestSamples
from rokstad.delivery.serving.owned import ServedLink
from rokstad.node.installations import InstallationService
from rokstad.protocol.records import SeriesStart
from tests.support.delivery import DeliveryHarness, create_block, create_sensor


def test_slow_clock_hides_no_backlog_that_precedes_a_stored_reading():
    start = int(time.time()) + 3600
    harness = DeliveryHarness(
        [create_sensor("moved", "a", 0, valid_until=start + 20), create_sensor("other", "a", 1)]
    )
    harness.commit_records("a", SeriesStart(0, start), create_block(0, start, [1] * 5))
    harness.commit_records("a", create_block(1, start, [1] * 30))
    source = harness.sources["a"]
    served = ServedLink(SimpleNamespace(second=None), source, LatestSamples(source))
    gaps = source.get_series(0).list_gaps(start, start + 30, served.estimate_second())
    assert [(gap.start, gap.end) for gap in gaps] == [(start + 5, start + 20)]


def test_link_time_advances_despite_a_slow_clock():
    ownership_second, elapsed_seconds = int(time.time()) + 3600, 60
    harness = DeliveryHarness([create_sensor("sensor", "a", 0)])
    harness.commit_records("a", create_block(0, ownership_second, [1]))
    source, start_time = harness.sources["a"], time.monotonic() - elapsed_seconds
    served = ServedLink(
        SimpleNamespace(second=None), source, LatestSamples(source), _sampled_at=start_time
    )
    assert served.estimate_second() == pytest.approx(ownership_second + elapsed_seconds, abs=10)


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize("is_abandoned", [False, True])
def test_slow_clock_clears_no_reported_backlog(is_reported, is_abandoned):
    start = int(time.time()) + 3600
    sensor = create_sensor("sensor", "a", 0, valid_until=start + 100, is_abandoned=is_abandoned)
    harness = DeliveryHarness([sensor])
    harness.commit_records("a", SeriesStart(0, start), create_block(0, start, [1] * 5))
    source = harness.sources["a"]
    owned = SimpleNamespace(link="a", second=None, sensors=[sensor], has_read_quorum=True)
    served = SimpleNamespace(links={"a": ServedLink(owned, source, LatestSamples(source))})
    context = SimpleNamespace(configuration=SimpleNamespace(max_age=8), transport=Mock())
    service = InstallationService(context, SimpleNamespace(served=served))
    alarm_conditions = service.list_overdue_backlogs(owned, [sensor.valid_until] * is_reported)
    expected = [sensor.valid_until] if is_reported and not is_abandoned else []
    assert [alarm_condition.start for alarm_condition in alarm_conditions] == expected


@pytest.mark.parametrize(("second", "expected"), [(None, 600), (1, 0)])
def test_new_owner_continues_the_idle_time_of_a_dead_gateway(second, expected):
    harness = DeliveryHarness([create_sensor("sensor", "a", 0)])
    harness.commit_records("a", create_block(0, int(time.time()) - 600, [1]))
    source = harness.sources["a"]
    served = ServedLink(SimpleNamespace(second=second), source, LatestSamples(source))
    assert served.estimate_gateway_idle_seconds() == pytest.approx(expected, abs=10)
