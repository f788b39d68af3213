"""`dead_link` under a new owner that has no tick from the gateway and a wrong system clock."""

import dataclasses
from types import SimpleNamespace

import pytest

from rokstad.alarms.rules import DEFAULT_RULES
from rokstad.node.alarms import link_clock, worker
from tests.support.alarm_owner import run_owners
from tests.support.alarms import NOW, MonitorHarness, create_sensors

LAST_READING_END, OWNERSHIP_START = 10_000, 10_050


@pytest.mark.parametrize(
    ("clock_error", "median_errors", "has_readings", "expected_silence"),
    [
        pytest.param(0, (0, 0), True, 180, id="correct"),
        pytest.param(-3600, (0, 0), True, 180, id="slow"),
        pytest.param(3600, (0, 0), True, 180, id="fast"),
        pytest.param(0, (0, 3600), True, 180, id="other of two is fast"),
        pytest.param(-3600, (-3600, 0), True, 230, id="slow with two voters"),
        pytest.param(-3600, (0, 0), False, 230, id="slow before any reading"),
        pytest.param(3600, (0, 0), False, 230, id="fast before any reading"),
    ],
)
def test_dead_link_raises_on_time(
    tmp_path, monkeypatch, clock_error, median_errors, has_readings, expected_silence
):
    async def vote_link_time(*_):
        return tuple(clock.second + error for error in median_errors)

    async def run_scenario(owner, _):
        owner.rules, owner.sensors = DEFAULT_RULES, create_sensors(1, valid_from=9000)
        await owner.take_over(1)
        if has_readings:
            await owner.add_values(LAST_READING_END - 10, [0] * 10)
        resources = dataclasses.replace(
            owner.worker._resources, get_second=lambda _: clock.second + clock_error
        )
        owner.stop_sending()
        owner.worker = worker.LinkWorker(resources, owner.worker.owned)
        owner.worker._load_state(owner._group)
        while not owner.worker.state.table.active_conditions and clock.second < 10_300:
            clock.second += 1
            await owner.worker._evaluate_readings()
        assert clock.second - LAST_READING_END == pytest.approx(expected_silence, abs=3)
        [alarm] = owner.worker.state.table.get_open_alarms()
        expected_start = LAST_READING_END if has_readings else OWNERSHIP_START
        assert alarm.trigger.condition == "dead_link"
        assert alarm.started_at == pytest.approx(expected_start, abs=3)

    clock = SimpleNamespace(second=OWNERSHIP_START, monotonic=lambda: clock.second - 7000.0)
    monkeypatch.setattr(link_clock, "time", clock)
    for module in link_clock, worker:
        monkeypatch.setattr(module, "vote_link_time", vote_link_time)
    run_owners(tmp_path, run_scenario)


def test_delivery_timed_by_a_fast_clock_does_not_delay_dead_link():
    harness = MonitorHarness(DEFAULT_RULES)
    harness.monitor.check_timeouts(3600, now=NOW, is_link_time=False)
    harness.add_values(0, [0] * 10)
    harness.monitor.check_timeouts(3602, now=NOW, is_link_time=False)
    for second in range(10, 200):
        harness.monitor.check_timeouts(second, now=NOW)
    assert harness.get_events() == [("raised", "dead_link")]
