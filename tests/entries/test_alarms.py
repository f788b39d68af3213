"""Alarms of entered and computed sensors."""

import random
import time
from itertools import groupby

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.formula_screen import FormulaScreen
from rokstad.alarms.model import Acknowledgement
from rokstad.alarms.raw_limits import describe_delay
from rokstad.alarms.rule_effects import check_rule_change
from rokstad.alarms.rules import DEFAULT_RULES, LimitRule, RateOfChangeRule
from rokstad.alarms.settings import iterate_sensors
from rokstad.formulas.register import get_formula_index
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Envelope, NewestReading
from rokstad.protocol.seconds import MIN_SECOND
from tests.support.delivery import create_block
from tests.support.entries import AUTHOR
from tests.support.live import GROUP, LiveNode

DAY, WEEK = 86_400, 604_800
NOW = int(time.time())
# The step of the radio sensors is 0.999.
SENSORS = [
    SensorInfo("p", "A", "L", "strain", error_bound=0.5),
    SensorInfo("baro", "A", "M", "strain", error_bound=0.5),
    SensorInfo("level", "A", GROUP, "manual", valid_max=1000),
    SensorInfo("weekly", "A", GROUP, "manual", interval_seconds=WEEK),
]


async def create_node(sensor_id, expression=None, **limits):
    node = LiveNode(SENSORS)
    if expression:
        node.set_formula(sensor_id, expression)
    if limits:
        node.rules = (*DEFAULT_RULES, LimitRule(name="limit", sensor=sensor_id, **limits))
    assert await node.evaluate_alarms() == []
    return node


def list_occurrences(node, link=GROUP):
    return [
        (each.trigger.condition, each.started_at, each.cleared_at, each.occurrence_count)
        for each in node.workers[link].state.table.get_open_alarms()
        if not each.is_cancelled
    ]


def acknowledge_alarms(node, link=GROUP):
    table = node.workers[link].state.table
    alarm_ids = [each.id for each in table.get_open_alarms()]
    table.acknowledge_alarms(alarm_ids, Acknowledgement("kari", time.time()))


async def test_old_readings_raise_no_alarm_even_the_newest():
    node = await create_node("level", high=10)
    await node.enter_rows(("level", NOW - 400 * DAY, 50.0), ("level", NOW - 5 * DAY, 5000.0))
    await node.enter_rows(("weekly", NOW - 400 * DAY, 50.0), ("p", NOW - 9 * DAY, 50.0))
    assert await node.evaluate_alarms() == []
    node.set_formula("c", '2 * "level"')
    node.set_formula("d", '2 * "p"')
    node.rules = (*DEFAULT_RULES, LimitRule(name="all", high=9))
    assert await node.evaluate_alarms() == []


async def test_recent_entry_raises_and_clears_at_the_exact_limit_once():
    node = await create_node("level", high=0.012)
    await node.enter_rows(("level", NOW - 300, 0.0119999), ("level", NOW - 200, 0.012))
    assert await node.evaluate_alarms() == [("level", "high", "raised", NOW - 200)]
    assert node.events[-1].message == "H limit 0.012 reached, peak 0.012"
    node.begin_epoch()
    assert await node.evaluate_alarms() == []
    await node.enter_rows(("level", NOW - 100, 0.0119))
    assert await node.evaluate_alarms() == [("level", "high", "cleared", NOW - 100)]


async def test_new_limit_is_compared_with_a_recent_newest_entry():
    node = await create_node("level")
    await node.enter_rows(("level", NOW - 200, 12.0))
    assert await node.evaluate_alarms() == []
    node.rules = (LimitRule(name="limit", sensor="level", high=10),)
    assert await node.evaluate_alarms() == [("level", "high", "raised", NOW - 200)]


async def test_backdated_recent_entry_is_an_occurrence_of_its_own_time():
    node = await create_node("level", high=10)
    await node.enter_rows(("level", NOW - 100, 1.0))
    await node.evaluate_alarms()
    await node.enter_rows(("level", NOW - DAY, 12.0))
    assert await node.evaluate_alarms() == [("level", "high", "raised", NOW - DAY)]
    assert node.events[-1].alarm.cleared_at.timestamp() == NOW - 100


@pytest.mark.parametrize("is_failover", [False, True])
@pytest.mark.parametrize(("value", "condition"), [(125.0, "high"), (1250.0, "invalid_value")])
async def test_correction_or_withdrawal_ends_the_alarm_of_a_mistyped_entry(
    value, condition, is_failover
):
    node, second = await create_node("level", high=20), NOW - 100
    await node.enter_rows(("level", second, value))
    assert await node.evaluate_alarms() == [("level", condition, "raised", second)]
    correction = await node.enter_rows(("level", second, 12.5), is_correction=True)
    if is_failover:
        node.begin_epoch()
    assert await node.evaluate_alarms() == [("level", condition, "cancelled", second)]
    await node.writer.withdraw_load(correction.load_id, AUTHOR)
    assert await node.evaluate_alarms() == [("level", condition, "raised", second)]
    await node.writer.withdraw_entries("level", second, second + 1, AUTHOR)
    assert await node.evaluate_alarms() == [("level", condition, "cancelled", second)]


async def test_overdue_entry_raises_a_reminder_until_the_next():
    node = LiveNode(SENSORS)
    await node.enter_rows(("weekly", NOW - 10 * DAY, 1.0), ("level", NOW - 10 * DAY, 1.0))
    assert await node.evaluate_alarms() == [("weekly", "no_data", "raised", NOW - 10 * DAY + 1)]
    assert node.events[-1].message.startswith("An entry is overdue since ")
    node.begin_epoch()
    assert await node.evaluate_alarms() == []
    await node.enter_rows(("weekly", NOW - DAY, 1.0))
    assert await node.evaluate_alarms() == [("weekly", "no_data", "cleared", NOW - DAY)]


@pytest.mark.parametrize("offset_years", [(100, -50, 0), (-50, 0), (100, 0), (-50,)])
async def test_entries_raise_after_steps_of_the_clock(monkeypatch, offset_years):
    node = await create_node("level", high=10)
    await node.enter_rows(("level", NOW - 300, 1.0), ("level", NOW - 200, 5.0))
    await node.evaluate_alarms()
    for index, years in enumerate(offset_years):
        rows = [("level", NOW - 290 + index, 1.0)]
        if index == len(offset_years) - 1:
            rows += [("level", NOW - 280, 50.0), ("level", NOW - 220, 50.0)]
        await node.enter_rows(*rows)
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda years=years: NOW + years * 365.0 * DAY)
            node.begin_epoch()
            await node.evaluate_alarms()
    assert list_occurrences(node) == [("high", NOW - 280, NOW - 200, 1)]


async def test_pending_run_is_not_revised_up_to_a_clock_that_is_far_ahead(monkeypatch):
    node = await create_node("level", high=10, persistence_seconds=60)
    await node.enter_rows(("level", NOW - 200, 50.0))
    assert await node.evaluate_alarms() == []
    await node.enter_rows(("level", NOW - 300, 1.0))
    monkeypatch.setattr(time, "time", lambda: NOW + 36_500.0 * DAY)
    node.begin_epoch()
    assert await node.evaluate_alarms() == []


async def test_weekly_entries_have_a_rate_of_change_and_a_persistence_time(monkeypatch):
    node = LiveNode(SENSORS)
    node.rules = (
        RateOfChangeRule(name="rate", sensor="weekly", max_change=5, window_seconds=WEEK),
        LimitRule(name="limit", sensor="weekly", high=10, persistence_seconds=WEEK),
    )
    seconds, events = [NOW - 4 * WEEK, NOW - 3 * WEEK + 3000, NOW - 2 * WEEK - 900], []
    for second, value in zip(seconds, (1.0, 2.0, 12.0), strict=True):
        monkeypatch.setattr(time, "time", lambda second=second: second + 60.0)
        await node.enter_rows(("weekly", second, value))
        events += await node.evaluate_alarms()
    assert sorted(events) == [
        ("weekly", "high", "raised", seconds[2]),
        ("weekly", "rate_of_change", "raised", seconds[2]),
    ]


async def test_limit_on_inputs_of_two_links_raises_once_through_failovers():
    node = await create_node("c", '"p" - "baro"', high=20)
    await node.collect_values("p", 0, [0] * 10 + [30] * 5 + [0] * 5)
    await node.collect_values("baro", 0, [0] * 8)
    assert await node.evaluate_alarms() == []
    node.begin_epoch()
    await node.collect_values("baro", 8, [0] * 4)
    assert await node.evaluate_alarms() == [("c", "high", "raised", 10)]
    node.begin_epoch()
    await node.collect_values("baro", 12, [0] * 8)
    assert await node.evaluate_alarms() == [("c", "high", "cleared", 15)]


async def test_corrected_value_of_a_formula_raises_although_a_later_row_lacks_an_input():
    node, second = await create_node("c", '"level" + "weekly"', high=100), NOW - DAY
    await node.enter_rows(("level", second, 10.0), ("weekly", second, 10.0))
    await node.enter_rows(("weekly", NOW - 100, 10.0))
    assert await node.evaluate_alarms() == []
    await node.enter_rows(("level", second, 95.0), is_correction=True)
    assert await node.evaluate_alarms() == [("c", "high", "raised", second)]


@pytest.mark.parametrize("is_failover", [False, True])
async def test_rows_of_a_formula_raise_when_their_last_input_is_entered(is_failover):
    node = await create_node("c", '"level" + "weekly"', high=100)
    seconds = [NOW - 3 * DAY, NOW - 2 * DAY, NOW - DAY]
    for second in seconds:
        await node.enter_rows(("weekly", second, 10.0))
        assert await node.evaluate_alarms() == []
    if is_failover:
        node.begin_epoch()
    await node.enter_rows(*zip(["level"] * 3, seconds, [10.0, 95.0, 10.0], strict=True))
    expected = [("c", "high", "raised", seconds[1]), ("c", "high", "cleared", seconds[2])]
    # A revision sends one event for an occurrence that has already ended.
    assert await node.evaluate_alarms() == expected[: 1 + is_failover]
    assert list_occurrences(node) == [("high", seconds[1], seconds[2], 1)]


async def test_computed_value_raises_if_the_limit_is_within_its_bound():
    node = await create_node("c", '10 * "p"', high=104)
    await node.collect_values("p", 0, [9, 10, 9, 8, 7])
    assert await node.evaluate_alarms() == [("c", "high", "raised", 1), ("c", "high", "cleared", 3)]
    assert node.events[-1].message.endswith("99.9, which is within its error bound of the limit")


async def test_crossing_newest_reading_and_envelope_raise_ahead_of_a_backlog():
    node = await create_node("c", '100 - "p"', low_low=50, low=70, high=150)
    await node.collect_values("p", 0, [0])
    await node.evaluate_alarms()
    await node.write_records("L", [NewestReading(0, 500, 40)])
    assert await node.evaluate_alarms() == [("c", "low", "raised", 500)]
    await node.collect_values("p", 600, [60])
    assert await node.evaluate_alarms() == [("c", "low_low", "raised", 600)]
    await node.write_records("L", [Envelope(0, 1, 400, -70, 0, 0, 399, True)])
    assert ("c", "high", "raised", 1) in await node.evaluate_alarms()
    values = np.zeros(600)
    values[99], values[499:], values[-1] = -70 * 0.999, 40, 60
    await node.collect_values("p", 1, values)
    assert "raised" not in [event[2] for event in await node.evaluate_alarms()]


async def test_changed_formula_cancels_or_continues_its_alarm():
    node = await create_node("c", '10 * "p"', high=100)
    await node.collect_values("p", 0, [20] * 5)
    assert await node.evaluate_alarms() == [("c", "high", "raised", 0)]
    node.set_formula("c", '11 * "p"')
    assert await node.evaluate_alarms() == []
    node.set_formula("c", '1 * "p"')
    assert [event[2] for event in await node.evaluate_alarms()] == ["cancelled"]
    node.set_formula("c", '10 * "p"', start=4)
    assert await node.evaluate_alarms() == [("c", "high", "raised", 4)]


async def test_successor_of_a_gauge_raises_while_the_old_one_has_a_backlog():
    node = await create_node("c", '10 * "p"', high=100)
    await node.collect_values("p", 0, [0] * 5)
    assert await node.evaluate_alarms() == []
    old, links = node.find_sensor("p"), node.context.configuration.links
    chain = replace(old, valid_until=100), replace(old, address=1, valid_from=100)
    node.set_configuration(replace(node.context.configuration, links=links | {"L": chain}))
    await node.collect_values("p", 100, [20] * 5, series_start=100)
    assert await node.evaluate_alarms() == [("c", "high", "raised", 100)]
    await node.write_records("L", [create_block(0, 5, [0] * 90 + [20] * 5, 0.5)])
    assert await node.evaluate_alarms() == [("c", "high", "corrected", 95)]
    assert node.workers[GROUP].state.progress.evaluated[2] == [(MIN_SECOND, 105)]
    chain = chain[0], replace(chain[1], valid_until=105)
    node.set_configuration(replace(node.context.configuration, links=links | {"L": chain}))
    assert await node.evaluate_alarms() == [
        ("c", "high", "cancelled", 104),
        ("c", "no_data", "raised", 105),
    ]


async def test_limit_that_a_stale_input_keeps_from_raising_is_an_alarm():
    node = LiveNode(SENSORS)
    node.set_formula("c", '"p" - "level"', max_age=60)
    node.rules = (*DEFAULT_RULES, LimitRule(name="limit", sensor="c", high_high=100))
    await node.enter_rows(("level", 0, 1.0))
    await node.collect_values("p", 0, [0])
    assert await node.evaluate_alarms() == []
    await node.collect_values("p", 1, [0] * 599)
    assert await node.evaluate_alarms() == []
    await node.collect_values("p", 600, [0] * 100)
    assert await node.evaluate_alarms() == [("c", "no_data", "raised", 61)]
    await node.enter_rows(("level", 710, 1.0))
    await node.collect_values("p", 700, [0] * 20)
    assert await node.evaluate_alarms() == [("c", "no_data", "cleared", 710)]


async def test_listed_sensor_that_gets_a_formula_begins_at_its_newest_row():
    node = await create_node("level", high=100)
    await node.collect_values("p", 0, [20, 0, 20])
    node.set_formula("level", '10 * "p"')
    assert await node.evaluate_alarms() == [("level", "high", "raised", 2)]


async def test_rate_of_change_of_a_formula_reaches_before_its_rule():
    node = await create_node("c", '"p" - "baro"')
    for sensor_id in ("p", "baro"):
        await node.collect_values(sensor_id, 0, [0] * 1000)
    node.rules = (RateOfChangeRule(name="rate", sensor="c", max_change=9, window_seconds=900),)
    assert await node.evaluate_alarms() == []
    await node.collect_values("p", 1000, [5, 5])
    await node.collect_values("baro", 1000, [0, -5])
    assert await node.evaluate_alarms() == [("c", "rate_of_change", "raised", 1001)]


async def test_formula_without_a_result_for_valid_inputs_is_an_alarm():
    node = await create_node("c", 'ln("p")', low_low=0)
    await node.collect_values("p", 0, [5, -5])
    assert await node.evaluate_alarms() == [("c", "invalid_value", "raised", 1)]
    assert (node.events[-1].value, node.events[-1].alarm.severity) == (None, "warning")


async def test_critical_limits_of_a_calibration_reach_its_gauge_and_follow_its_formula():
    node = await create_node("c", '0.5 * (8000 - "p")', low_low=-50, high_high=1000)
    assert node.owned_links["L"].limits == [(round(6000 / 0.999), round(8100 / 0.999))]
    node.rules = (*node.rules, LimitRule(name="raw", sensor="p", low_low=7000, high_high=9000))
    await node.evaluate_alarms()
    assert node.owned_links["L"].limits == [(round(7000 / 0.999), round(8100 / 0.999))]
    node.set_formula("c", '"p" - "baro"')
    await node.evaluate_alarms()
    assert node.owned_links["L"].limits == [(round(7000 / 0.999), round(9000 / 0.999))]


@pytest.mark.parametrize(
    ("expression", "expected_delay"),
    [
        ('2 * "p" + 1', ""),
        ('1e-7 * "p" ^ 2 + 0.1 * "p"', ""),
        ('abs("p")', "up to 65 s after the sample"),
        ('"p" - "baro"', "up to 65 s after the sample"),
        ('2 * "level"', "when an input is entered"),
    ],
)
async def test_setting_a_critical_limit_states_its_delay(expression, expected_delay):
    links = (await create_node("c", expression)).context.configuration.links
    [change] = check_rule_change(
        (),
        [LimitRule(name="limit", sensor="c", high_high=0.01)],
        iterate_sensors(links),
        NOW,
        lambda sensor, trigger: describe_delay(sensor, trigger, get_formula_index(links), NOW, 60),
    )
    assert "hysteresis" not in change.message
    assert expected_delay in change.delay and change.message.endswith(change.delay)
    assert ("an edge collector cannot warn of it" in change.message) == bool(expected_delay)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("expression", ['2 * "p"', '2 * "p" + "baro"'])
async def test_occurrences_equal_one_pass_in_any_order_and_through_failovers(expression, seed):
    rng = random.Random(seed)
    persistence = rng.choice([0, 3])
    node = await create_node("c", expression, high=20, persistence_seconds=persistence)
    values = np.repeat([0, *rng.choices([0, 30], k=99)], rng.choices([1, 2, 4], k=100))[:150]
    blocks = [(name, start) for name in ("p", "baro") for start in range(0, values.size, 10)]
    for name, start in sorted(blocks, key=lambda block: block[1] + rng.randrange(50)):
        if (ahead := start + rng.randrange(40)) < values.size and rng.random() < 0.3:
            await node.write_records("L", [NewestReading(0, ahead, int(values[ahead]))])
        await node.collect_values(name, start, values[start : start + 10] * (name == "p"))
        if rng.random() < 0.2:
            node.begin_epoch()
        if rng.random() < 0.7:
            await node.evaluate_alarms()
    await node.evaluate_alarms()
    lengths = [len(list(run)) for value, run in groupby(values) if value]
    [alarm] = node.workers[GROUP].state.table.get_open_alarms()
    assert alarm.occurrence_count == sum(length >= persistence for length in lengths)
    assert alarm.is_active == bool(values[-1] and lengths[-1] >= persistence)
    assert len({event.id for event in node.events}) == len(node.events)


@pytest.mark.parametrize(
    "expression",
    [
        '2 * "p"',
        '"p" * "baro"',
        'sqrt("p" + 40)',
        '900 / ("p" + 50)',
        'abs("p") - "baro"',
        '"p" ^ 2',
    ],
)
async def test_screen_changes_no_event(expression, monkeypatch):
    rng = np.random.default_rng(1)
    inputs = {name: rng.normal(0, 0.7, 3000).cumsum().round() for name in ("p", "baro")}
    for value, count in [(np.nan, 20), (-7999, 2), (-45, 2), (400, 2)]:
        inputs["p"][rng.integers(1, 3000, count)] = value
    skip_normal_series, skipped, results = FormulaScreen.skip_normal_series, [], []

    def record_skipped_series(screen, tasks):
        skipped.append(skip_normal_series(screen, tasks))
        return skipped[-1]

    for skip_series in (record_skipped_series, lambda *_: []):
        monkeypatch.setattr(FormulaScreen, "skip_normal_series", skip_series)
        node = await create_node("c", expression, low=-300, high=300)
        for start in range(0, 3000, 20):
            for name, values in inputs.items():
                await node.collect_values(name, start, values[start : start + 20])
            await node.evaluate_alarms()
        results.append([(each.id, each.value) for each in node.events])
    assert results[0] == results[1] != [] and any(skipped)
