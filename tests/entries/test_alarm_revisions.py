"""Alarms after readings have changed, and of formulas whose inputs are in a backlog."""

import math
import random
from itertools import groupby

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.exact_series import fill_block
from rokstad.alarms.rules import LimitRule, RateOfChangeRule
from rokstad.configuration.model import Incarnation
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.overview import build_latest_list
from rokstad.formulas.register import get_formula_index
from rokstad.protocol.records import Envelope, NewestReading
from tests.entries.test_alarms import (
    DAY,
    NOW,
    SENSORS,
    acknowledge_alarms,
    create_node,
    list_occurrences,
)
from tests.support.entries import AUTHOR
from tests.support.live import GROUP, LiveNode

SECONDS = [NOW - 3 * DAY + 3600 * index for index in range(12)]


def edit_sensor(node, sensor_id, **fields):
    sensor, links = node.find_sensor(sensor_id), node.context.configuration.links
    edited = tuple(replace(e, **fields) if e is sensor else e for e in links[sensor.link])
    node.set_configuration(replace(node.context.configuration, links=links | {sensor.link: edited}))


@pytest.mark.parametrize("is_failover", [False, True])
@pytest.mark.parametrize(("sensor_id", "expression"), [("level", None), ("c", '"level" + 1')])
async def test_correction_of_an_earlier_entry_raises_and_its_reversal_cancels(
    sensor_id, expression, is_failover
):
    node = await create_node(sensor_id, expression, high=10)
    await node.enter_rows(*(("level", second, 1.0) for second in SECONDS))
    assert await node.evaluate_alarms() == []
    await node.workers[GROUP].committer.commit_state()
    for value, event_type, index in [
        (12.0, "raised", 1),
        (2.0, "cancelled", 2),
        (13.0, "raised", 1),
    ]:
        await node.enter_rows(("level", SECONDS[1], value), is_correction=True)
        if is_failover:
            node.begin_epoch()
        assert await node.evaluate_alarms() == [(sensor_id, "high", event_type, SECONDS[index])]
    assert list_occurrences(node) == [("high", SECONDS[1], SECONDS[2], 1)]


async def test_correction_repeats_no_acknowledged_occurrence():
    node = await create_node("level", high=10)
    for index, second in enumerate(SECONDS):
        await node.enter_rows(("level", second, 12.0 if index % 3 == 1 else 1.0))
        await node.evaluate_alarms()
        acknowledge_alarms(node)
    await node.evaluate_alarms()
    await node.enter_rows(("level", SECONDS[0], 2.0), is_correction=True)
    assert await node.evaluate_alarms() == []
    await node.enter_rows(("level", SECONDS[4], 50.0), is_correction=True)
    assert await node.evaluate_alarms() == [("level", "high", "raised", SECONDS[4])]


async def test_correction_raises_a_rate_of_change():
    node = await create_node("level")
    node.rules = (RateOfChangeRule(name="rate", sensor="level", max_change=5, window_seconds=3600),)
    await node.enter_rows(*(("level", second, 1.0) for second in SECONDS))
    assert await node.evaluate_alarms() == []
    await node.enter_rows(("level", SECONDS[3], 9.0), is_correction=True)
    await node.evaluate_alarms()
    assert list_occurrences(node) == [("rate_of_change", SECONDS[3], SECONDS[5], 1)]


async def test_corrected_entry_that_a_formula_holds_raises_for_the_earlier_radio_rows():
    node = LiveNode(SENSORS)
    node.set_formula("c", '"p" - "level"', max_age=1000)
    node.rules = (LimitRule(name="limit", sensor="c", high=20),)
    await node.enter_rows(("level", 0, 15.0))
    await node.collect_values("p", 0, [0])
    await node.evaluate_alarms()
    await node.collect_values("p", 1, [0] * 9 + [30] * 5 + [0] * 5)
    assert await node.evaluate_alarms() == []
    await node.enter_rows(("level", 0, 1.5), is_correction=True)
    await node.evaluate_alarms()
    assert list_occurrences(node) == [("high", 10, 15, 1)]


@pytest.mark.parametrize("seed", range(12))
async def test_alarm_equals_one_pass_after_random_entries_corrections_and_withdrawals(seed):
    rng, values = random.Random(seed), {}
    sensor_id, expression = rng.choice([("level", None), ("c", '"level" + 1')])
    node = await create_node(sensor_id, expression, high=10)
    for _ in range(25):
        second, value = rng.choice(SECONDS), rng.choice([1.0, 2.0, 20.0, 21.0, None])
        if value is not None:
            await node.enter_rows(("level", second, value), is_correction=second in values)
            values[second] = value
        elif values.pop(second, None):
            await node.writer.withdraw_entries("level", second, second + 1, AUTHOR)
        if rng.random() < 0.2:
            node.begin_epoch()
        await node.evaluate_alarms()
        rows = sorted(values.items())
        runs = [list(run) for is_high, run in groupby(rows, lambda row: row[1] > 10) if is_high]
        actual = list_occurrences(node)
        assert bool(actual) == bool(runs)
        if runs:
            end = next((second for second, _ in rows if second > runs[-1][-1][0]), None)
            expected = "high", runs[0][0][0], end, len(runs)
            # A new entry continues the count of a cancelled alarm, until the next revision.
            assert actual[0][2] == end and actual[0][3] >= len(runs)
    await node.enter_rows(("level", SECONDS[0] - 1, 1.0))
    await node.evaluate_alarms()
    assert list_occurrences(node) == ([expected] if runs else [])


async def test_revision_of_yearly_entries_builds_no_block_of_their_gaps(monkeypatch):
    def fill_short_block(address, rows, start, end):
        assert end - start <= DAY
        return fill_block(address, rows, start, end)

    monkeypatch.setattr("rokstad.node.alarms.series_feed.fill_block", fill_short_block)
    node, seconds = await create_node("level", high=10), [NOW - 300 * DAY, NOW - 100 * DAY]
    edit_sensor(node, "level", interval_seconds=366 * DAY)
    await node.enter_rows(*(("level", second, 1.0) for second in (*seconds, NOW - DAY)))
    assert await node.evaluate_alarms() == []
    for second in seconds:
        await node.enter_rows(("level", second, 50.0), is_correction=True)
        await node.evaluate_alarms()
    assert list_occurrences(node) == [("high", seconds[0], NOW - DAY, 1)]
    await node.writer.withdraw_entries("level", seconds[0], seconds[1] + 1, AUTHOR)
    assert [event[2] for event in await node.evaluate_alarms()] == ["cancelled"]


async def test_wider_valid_range_raises_for_earlier_readings_and_cancels_their_alarm():
    node = await create_node("p", high=20)
    edit_sensor(node, "p", valid_max=25)
    await node.collect_values("p", 0, [0, 22, 0, 0, 30, 30, 0, 30, 0])
    await node.evaluate_alarms()
    assert list_occurrences(node, "L") == [("invalid_value", 4, 8, 2), ("high", 1, 2, 1)]
    edit_sensor(node, "p", valid_max=100)
    assert await node.evaluate_alarms() == [
        ("p", "invalid_value", "cancelled", 8),
        ("p", "high", "raised", 4),
    ]
    assert list_occurrences(node, "L") == [("high", 1, 8, 3)]
    node.begin_epoch()
    assert await node.evaluate_alarms() == []


async def test_infinite_reading_of_the_only_input_of_a_formula_is_an_alarm():
    node = await create_node("c", '2 * "p"', high_high=100)
    await node.collect_values("p", 0, [0, math.inf])
    node.begin_epoch()
    assert await node.evaluate_alarms() == [("p", "invalid_value", "raised", 1)]


@pytest.mark.parametrize(
    ("expression", "is_stale"), [('2 * "level"', False), ('2 * "weekly"', False), ('2 * "p"', True)]
)
async def test_formula_is_stale_only_if_an_input_is_due(expression, is_stale):
    node = await create_node("c", expression)
    await node.enter_rows(("level", NOW - DAY, 1.0), ("weekly", NOW - DAY, 1.0))
    await node.collect_values("p", 0, [1])
    node.owned_links["L"].second = 1000
    sensor, index = node.find_sensor("c"), get_formula_index(node.context.configuration.links)
    replies, _ = await node.delivery.answers.gather_latest(GatherRequest({GROUP: [sensor.address]}))
    body = build_latest_list([sensor], replies, 60, node.delivery.get_annotations(), index)
    assert body.readings[0].value is not None and body.readings[0].is_stale == is_stale


async def test_crossing_after_a_restore_has_the_same_alarm_id_and_another_event_id():
    events = []
    for incarnation in (Incarnation(), Incarnation(NOW, 1)):
        node = await create_node("p", high=20)
        node.set_configuration(node.context.configuration.replace_incarnation(incarnation))
        await node.collect_values("p", 0, [0, 30])
        await node.evaluate_alarms()
        events += node.events
    assert events[0].alarm.id == events[1].alarm.id and events[0].id != events[1].id


async def create_backlog(expression='"p" - "baro"'):
    node = await create_node("c", expression, high=20)
    for sensor_id in ("p", "baro"):
        await node.collect_values(sensor_id, 0, [0])
    assert await node.evaluate_alarms() == []
    return node


async def add_newest_readings(node, *readings):
    events = []
    for link, second, value in readings:
        await node.write_records(link, [NewestReading(0, second, value)])
        events += await node.evaluate_alarms()
    return events


async def test_newest_reading_raises_with_the_stored_row_of_a_current_input():
    node = await create_backlog()
    await node.collect_values("baro", 1, [0] * 4999 + [-30] + [0] * 500)
    assert await add_newest_readings(node, ("L", 4900, 0), ("L", 5000, 0)) == [
        ("c", "high", "raised", 5000)
    ]


async def test_newest_reading_raises_with_a_held_entry():
    node = LiveNode(SENSORS)
    node.set_formula("c", '"p" - "weekly"')
    node.rules = (LimitRule(name="limit", sensor="c", high=20),)
    await node.enter_rows(("weekly", 0, 1.0), ("weekly", 4000, 5.0))
    await node.collect_values("p", 0, [0])
    await node.evaluate_alarms()
    events = await add_newest_readings(node, ("L", 4900, 22), ("L", 5000, 26))
    assert events == [("c", "high", "raised", 5000)]


async def test_newest_readings_of_different_seconds_raise_and_the_backlog_corrects_the_start():
    node = await create_backlog()
    readings = [("L", 1000, 0), ("M", 1050, 1), ("L", 1100, 30), ("M", 1150, 2)]
    assert await add_newest_readings(node, *readings) == []
    events = await add_newest_readings(node, ("L", 1200, 30), ("M", 1250, 1))
    assert events == [("c", "high", "raised", 1200)]
    await node.collect_values("p", 1, [0] * 1069 + [30] * 200 + [0] * 30)
    await node.collect_values("baro", 1, [1] * 1299)
    assert "raised" not in [event[2] for event in await node.evaluate_alarms()]
    assert list_occurrences(node) == [("high", 1070, 1270, 1)]


async def test_newest_readings_raise_while_one_backlog_is_far_ahead_of_the_other():
    node = await create_backlog()
    await node.collect_values("p", 1, [0] * 70_000)
    await node.evaluate_alarms()
    readings = [("LM"[index % 2], 90_000 + 50 * index, 30 * (1 - index % 2)) for index in range(8)]
    assert [event[2] for event in await add_newest_readings(node, *readings)] == ["raised"]


async def test_crossing_of_one_input_raises_nothing_between_newest_readings_of_the_other():
    node = await create_backlog()
    await node.collect_values("p", 1, [0] * 1049)
    await node.collect_values("p", 1060, [500] * 4)
    assert await add_newest_readings(node, ("M", 1000, 0), ("M", 1150, 0)) == []
    await node.collect_values("p", 1050, [0] * 10 + [500] * 4 + [0] * 200)
    assert await add_newest_readings(node, ("M", 1250, 0)) == []


async def test_input_that_has_been_shaken_is_not_taken_to_rest_between_newest_readings():
    node = await create_backlog()
    for link in "LM":
        await node.write_records(link, [Envelope(0, 1, 950, -50, 50, 0, 949, True)])
    readings = [("L", 1000, 30), ("M", 1050, 0), ("L", 1100, 30), ("M", 1150, 0), ("L", 1200, 0)]
    assert await add_newest_readings(node, *readings) == []


async def test_inputs_that_move_together_raise_nothing_in_a_backlog():
    node = await create_backlog()
    readings = [("LM"[index % 2], 1000 + 50 * index, 30 * index) for index in range(12)]
    assert await add_newest_readings(node, *readings) == []


@pytest.mark.parametrize("is_failover", [False, True])
async def test_backlog_cancels_the_alarm_of_a_wrong_provisional_row(is_failover):
    node = await create_backlog()
    readings = [("L", 1000, 30), ("M", 1050, 0), ("L", 1100, 30), ("M", 1150, 0)]
    assert await add_newest_readings(node, *readings) == [("c", "high", "raised", 1100)]
    if is_failover:
        node.begin_epoch()
    values = [30 * (second in (1000, 1100)) for second in range(1, 1300)]
    for sensor_id in ("p", "baro"):
        await node.collect_values(sensor_id, 1, values)
    assert (await node.evaluate_alarms())[-1][2] == "cancelled"
    assert list_occurrences(node) == []


async def test_backlog_raises_for_the_second_of_a_provisional_row():
    node = await create_backlog()
    await add_newest_readings(node, ("L", 1000, 0), ("M", 1050, 0), ("L", 1100, 0), ("M", 1150, 0))
    await node.collect_values("p", 1, [0] * 1299)
    await node.collect_values("baro", 1, [-30 * (second == 1100) for second in range(1, 1300)])
    await node.evaluate_alarms()
    assert list_occurrences(node) == [("high", 1100, 1101, 1)]


async def test_envelope_raises_with_the_stored_rows_of_a_current_input():
    node = await create_backlog()
    await node.collect_values("baro", 1, [5] * 500)
    await node.write_records("L", [Envelope(0, 1, 400, 0, 70, 0, 399, True)])
    assert (await node.evaluate_alarms())[0] == ("c", "high", "raised", 1)


@pytest.mark.parametrize(
    ("baro_maximum", "end", "is_raised"), [(5, 410, True), (60, 410, False), (5, 390, False)]
)
async def test_envelopes_raise_if_they_prove_a_crossing(baro_maximum, end, is_raised):
    node = await create_backlog()
    await node.write_records("L", [Envelope(0, 1, 400, 0, 70, 0, 399, True)])
    await node.write_records("M", [Envelope(0, 1, end, 0, baro_maximum, 0, end - 1, True)])
    await node.evaluate_alarms()
    await add_newest_readings(node, ("L", 500, 0), ("M", 510, 0))
    assert bool(list_occurrences(node)) == is_raised


def find_occurrences(is_raising, persistence_seconds):
    """Return what `list_occurrences` gives for one pass over `is_raising`."""
    edges = np.flatnonzero(np.diff(is_raising, prepend=False, append=False)).reshape(-1, 2)
    if not (runs := [each for each in edges.tolist() if each[1] - each[0] >= persistence_seconds]):
        return []
    return [("high", runs[0][0], runs[-1][1] if runs[-1][1] < is_raising.size else None, len(runs))]


@pytest.mark.parametrize("seed", range(12))
async def test_provisional_rows_leave_the_occurrences_of_one_pass(seed):
    rng, count = random.Random(seed), 200
    persistence, lengths = rng.choice([0, 0, 3]), rng.choice([[1, 2, 4], [5, 20, 40]])
    node = await create_node("c", '"p" - "baro"', high=20, persistence_seconds=persistence)
    values, positions, newest_second = {}, {"p": 1, "baro": 1}, 60
    for name in positions:
        levels = [0, *rng.choices([0, 30], k=count)]
        values[name] = np.repeat(levels, rng.choices(lengths, k=count + 1))[:count]
        await node.collect_values(name, 0, [0])
    await node.evaluate_alarms()
    while names := [name for name, position in positions.items() if position < count]:
        name, newest_second = rng.choice(names), newest_second + rng.randrange(1, 6)
        if (start := positions[name]) + 10 < newest_second < count:
            reading = NewestReading(0, newest_second, int(values[name][newest_second]))
            await node.write_records(node.find_sensor(name).link, [reading])
        if rng.random() < 0.7:
            await node.collect_values(name, start, values[name][start : start + 8])
            positions[name] += 8
        if rng.random() < 0.1:
            node.begin_epoch()
        if rng.random() < 0.8:
            await node.evaluate_alarms()
    await node.evaluate_alarms()
    assert list_occurrences(node) == find_occurrences(
        values["p"] - values["baro"] > 20, persistence
    )


@pytest.mark.parametrize("seed", range(20))
async def test_range_that_is_widened_in_a_backlog_leaves_the_occurrences_of_one_pass(seed):
    rng = random.Random(seed)
    persistence = rng.choice([0, 3])
    node = await create_node("p", high=20, persistence_seconds=persistence)
    edit_sensor(node, "p", valid_max=35)
    values = np.repeat([0, *rng.choices([0, 0, 30, 50], k=30)], rng.choices([1, 2, 4], k=31))
    starts = sorted(range(0, values.size, 6), key=lambda start: start + rng.randrange(30))
    edit_start = rng.choice(starts)
    for start in starts:
        await node.collect_values("p", start, values[start : start + 6])
        node.begin_epoch()
        await node.evaluate_alarms()
        await node.workers["L"].committer.commit_state()
        if start == edit_start:
            edit_sensor(node, "p", valid_max=100)
            await node.evaluate_alarms()
    assert list_occurrences(node, "L") == find_occurrences(values > 20, persistence)
