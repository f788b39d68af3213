"""Dead-link, no-data and drift alarms under the default rules."""

import dataclasses
import math

import msgspec
import pytest

from rokstad.alarms.health import MAX_CHECK_INTERVAL_SECONDS
from rokstad.alarms.rules import DEFAULT_RULES, DeadLinkRule
from tests.support.alarm_owner import run_owners
from tests.support.alarms import NOW, MonitorHarness
from tests.support.delivery import create_block


def run_link(harness, start, end, values_by_address):
    for second in range(start, end, 50):
        harness.add_blocks(
            [
                create_block(address, second, [value] * 50)
                for address, value in values_by_address.items()
            ]
        )
        harness.monitor.check_timeouts(second + 50, now=NOW)


def test_dead_link_raises_one_alarm_also_while_sensors_return_in_turn():
    harness = MonitorHarness(DEFAULT_RULES, 300)
    run_link(harness, 0, 100, dict.fromkeys(range(300), 1.0))
    run_link(harness, 100, 5000, {})
    assert [alarm.started_at for alarm in harness.get_open_alarms()] == [100]
    run_link(harness, 5000, 5200, {0: 1.0})
    run_link(harness, 5200, 5800, dict.fromkeys(range(300), 1.0))
    assert harness.get_events() == [("raised", "dead_link"), ("cleared", "dead_link")]


def test_link_that_delivers_only_old_readings_is_late_and_not_dead():
    harness = MonitorHarness(DEFAULT_RULES)
    for second in range(10, 1000, 10):
        harness.add_blocks([create_block(0, second // 10, [1.0])])
        harness.monitor.check_timeouts(second, now=NOW)
        if second == 500:
            harness.commit_state()
            harness.fail_over()
    assert harness.get_events() == [("raised", "late_link")]
    run_link(harness, 1000, 1300, {})
    run_link(harness, 1300, 1400, {0: 1.0})
    assert harness.get_events()[1:] == [
        ("raised", "dead_link"),
        ("cleared", "dead_link"),
        ("cleared", "late_link"),
    ]


def test_link_that_never_delivered_is_dead():
    harness = MonitorHarness(DEFAULT_RULES, 3)
    run_link(harness, 0, 1000, {})
    assert harness.get_events() == [("raised", "dead_link")]


def test_failover_keeps_dead_link_alarm_even_if_link_time_is_underestimated():
    harness = MonitorHarness(DEFAULT_RULES)
    run_link(harness, 0, 100, {0: 1.0})
    run_link(harness, 100, 1000, {})
    harness.commit_state()
    harness.fail_over()
    run_link(harness, 100, 1000, {})
    assert harness.get_events() == [("raised", "dead_link")]


@pytest.mark.parametrize("failed", [{}, {1: math.nan}], ids=["no blocks", "no samples"])
def test_sensor_without_values_raises_no_data_across_failover(failed):
    harness = MonitorHarness(DEFAULT_RULES, 2)
    run_link(harness, 0, 100, {0: 1.0, 1: 1.0})
    run_link(harness, 100, 700, {0: 1.0} | failed)
    assert harness.get_events() == []
    harness.fail_over()
    run_link(harness, 700, 750, {0: 1.0} | failed)
    assert [(alarm.address, alarm.started_at) for alarm in harness.get_open_alarms()] == [(1, 100)]
    run_link(harness, 750, 800, {0: 1.0, 1: 1.0})
    assert harness.get_events() == [("raised", "no_data"), ("cleared", "no_data")]


def test_sensor_that_never_delivered_raises_until_it_is_retired():
    harness = MonitorHarness(DEFAULT_RULES, 2)
    run_link(harness, 0, 800, {0: 1.0})
    harness.sensors[1] = msgspec.structs.replace(harness.sensors[1], valid_until=800)
    harness.set_rules(DEFAULT_RULES)
    run_link(harness, 800, 2000, {0: 1.0})
    assert harness.get_events() == [("raised", "no_data"), ("cancelled", "no_data")]


def test_sensor_that_returns_without_samples_keeps_its_no_data_alarm():
    harness = MonitorHarness(DEFAULT_RULES, 2)
    run_link(harness, 0, 100, {0: 1.0, 1: 1.0})
    run_link(harness, 100, 800, {0: 1.0})
    run_link(harness, 800, 900, {0: 1.0, 1: math.nan})
    assert harness.get_events() == [("raised", "no_data")]


@pytest.mark.parametrize("order", [(800, 850), (850, 800)])
def test_no_data_alarm_ends_at_the_first_returning_sample(order):
    harness = MonitorHarness(DEFAULT_RULES, 2)
    run_link(harness, 0, 100, {0: 1.0, 1: 1.0})
    run_link(harness, 100, 800, {0: 1.0, 1: math.nan})
    for start in order:
        values = [math.nan if second < 807 else 1.0 for second in range(start, start + 50)]
        harness.add_values(start, values, 1)
        harness.commit_state()
        harness.fail_over()
    assert [(each.started_at, each.cleared_at) for each in harness.get_open_alarms()] == [
        (100, 807)
    ]


def test_slow_sensors_raise_only_after_a_missed_sample():
    harness = MonitorHarness(DEFAULT_RULES, 2, interval_seconds=900)

    def run_sensors(start, end, addresses):
        for second in range(start, end, 30):
            for address in addresses * (second % 900 == 0):
                harness.add_values(second - 899, [math.nan] * 899 + [1.0], address)
            harness.monitor.check_timeouts(second + 30, now=NOW)

    run_sensors(900, 5400, [0, 1])
    assert harness.get_events() == []
    run_sensors(5400, 7200, [0])
    assert harness.get_events() == [("raised", "no_data")]
    run_sensors(7200, 7500, [])
    assert harness.get_events() == [("raised", "no_data"), ("raised", "dead_link")]


@pytest.mark.parametrize("outage_seconds", [150, 300])
def test_repeated_outages_do_not_hide_a_dead_sensor(outage_seconds):
    harness = MonitorHarness(DEFAULT_RULES, 2)
    run_link(harness, 0, 100, {0: 1.0, 1: 1.0})
    for start in range(100, 3000, 350 + outage_seconds):
        run_link(harness, start, start + 350, {0: 1.0})
        run_link(harness, start + 350, start + 350 + outage_seconds, {})
    alarms = [each for each in harness.get_open_alarms() if each.trigger.condition == "no_data"]
    assert [(each.address, each.started_at) for each in alarms] == [(1, 100)]


@pytest.mark.parametrize("values_by_address", [{}, {0: 1.0}])
def test_link_is_dead_although_no_ownership_lasts_max_age(values_by_address):
    harness = MonitorHarness(DEFAULT_RULES)
    run_link(harness, 0, 100, values_by_address)
    for second in range(100, 400, 2):
        harness.monitor.check_timeouts(second, now=NOW)
        if second % 30 == 0:
            harness.commit_state()
            harness.fail_over()
    assert harness.get_events() == [("raised", "dead_link")]


@pytest.mark.parametrize("turn_seconds", [30, 120, 130, 270])
def test_changes_of_ownership_do_not_delay_dead_link(turn_seconds):
    harness = MonitorHarness(DEFAULT_RULES)
    run_link(harness, 0, 100, {0: 1.0})
    for second in range(100, 284, 2):
        assert harness.get_events() == []
        harness.monitor.check_timeouts(second, now=NOW)
        if second % turn_seconds == 0:
            harness.commit_state()
            harness.fail_over()
    assert harness.get_events() == [("raised", "dead_link")]


@pytest.mark.parametrize("turn_seconds", [1000, 30])
def test_changes_of_ownership_do_not_delay_dead_link_before_any_reading(tmp_path, turn_seconds):
    async def run_scenario(owner, _):
        owner.rules = DEFAULT_RULES
        for second in range(200):
            if second % turn_seconds == 0:
                await owner.take_over(1 + second // turn_seconds)
                worker = owner.worker
                worker._resources = dataclasses.replace(
                    worker._resources, get_second=lambda owned: owned.second
                )
            worker.owned.second = second
            # Unlike `run_step`, this commits only when the worker requests it.
            await worker._evaluate_readings()
            await worker._commit_results()
        assert [each.trigger.condition for each in worker.committer.open_alarms] == ["dead_link"]

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("last_second", range(1000, 1030, 7))
def test_sparse_checks_raise_the_timeouts_on_time(last_second):
    """Sensor 0 stops at `last_second`, and the link 700 s later."""
    harness, queue, raise_seconds = MonitorHarness(DEFAULT_RULES, 2), [], {}
    for second in range(1, 2500):
        for address, end in enumerate((last_second, last_second + 700)):
            if second <= end:
                queue.append(create_block(address, second - 1, [1.0]))
                arrival_second = second
        if second % MAX_CHECK_INTERVAL_SECONDS and second < harness.monitor.get_timeout_second():
            continue
        harness.add_blocks(queue)
        queue = []
        harness.monitor.check_timeouts(second, now=NOW, delivery_age=second - arrival_second)
        for alarm in harness.get_open_alarms():
            raise_seconds.setdefault(alarm.trigger.condition, second - last_second)
    assert raise_seconds == {"no_data": 601, "dead_link": 700 + 181}


def test_sparse_checks_escalate_a_dead_link_on_time():
    rules = [
        DeadLinkRule(name="first", dam="dam", severity="advisory", timeout_seconds=200),
        DeadLinkRule(name="second", dam="other", severity="critical", timeout_seconds=213),
    ]
    harness, raise_seconds = MonitorHarness([], 2), {}
    harness.sensors[1] = msgspec.structs.replace(harness.sensors[1], dam="other")
    harness.set_rules(rules)
    harness.add_blocks([create_block(address, 0, [1.0]) for address in range(2)])
    for second in range(1, 300):
        if second % MAX_CHECK_INTERVAL_SECONDS and second < harness.monitor.get_timeout_second():
            continue
        harness.monitor.check_timeouts(second, now=NOW)
        for alarm in harness.get_open_alarms():
            raise_seconds.setdefault(alarm.trigger.severity, second)
    assert raise_seconds == {"advisory": 202, "critical": 215}
