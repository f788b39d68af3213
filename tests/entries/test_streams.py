"""Ordered streams of entered and computed sensors."""

import asyncio
import json
import random

import pytest

from rokstad.delivery.cursor import LATEST, Cursor
from rokstad.delivery.formats import NdjsonEncoder
from rokstad.delivery.schemas import get_stream_schema
from rokstad.delivery.selection import Selection
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import LostRange
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from tests.support.entries import AUTHOR, list_rows
from tests.support.live import GROUP, LiveNode

# The step of these sensors is 0.999.
SENSORS = [
    SensorInfo("p", "A", "L", "strain", error_bound=0.5),
    SensorInfo("q", "A", "L", "strain", error_bound=0.5),
    SensorInfo("baro", "A", "M", "strain", error_bound=0.5),
    SensorInfo("level", "A", GROUP, "manual", interval_seconds=10),
    SensorInfo("weir", "A", GROUP, "manual", interval_seconds=10),
]


async def test_entries_are_exact_sparse_and_resumable():
    node = LiveNode(SENSORS)
    consumer = await node.open_consumer("level", "weir")
    rows = [("level", -2_000_000_000, 0.1), ("level", 3600, 1e-300), ("weir", 7, -2.5)]
    await node.enter_rows(*rows)
    assert sorted(await consumer.drain_rows(max_rows=1)) == rows
    await node.enter_rows(("level", 7200, 3.0))
    node.begin_epoch()
    await consumer.resume_stream()
    assert await consumer.drain_rows(is_packed=True) == [("level", 7200, 3.0)]
    assert not consumer.changed and not consumer.checkpoint.waiting


async def test_change_before_the_position_is_announced_once_and_reorders_nothing():
    node = LiveNode(SENSORS)
    load = await node.enter_rows(("level", 100, 1.0), ("level", 200, 2.0), ("weir", 5, 1.0))
    consumer = await node.open_consumer("level")
    await consumer.drain_rows()
    revision = consumer.checkpoint.revision
    await node.enter_rows(("level", 150, 1.5), ("level", 300, 3.0), ("weir", 1, 1.0))
    assert await consumer.drain_rows() == [("level", 300, 3.0)]
    assert consumer.take_changed() == [("level", 150, 201)]
    assert consumer.checkpoint.revision > revision
    await node.enter_rows(("level", 300, 4.0), is_correction=True)
    await node.writer.withdraw_load(load.load_id, AUTHOR)
    await consumer.resume_stream()
    assert await consumer.drain_rows() == []
    assert consumer.take_changed() == [("level", 100, 201), ("level", 300, 301)]
    await consumer.resume_stream()
    assert await consumer.drain_rows() == consumer.changed == []


async def test_history_precedes_the_radio_readings_or_is_announced():
    node = LiveNode(SENSORS)
    await node.collect_values("p", 100, [0], series_start=100)
    early = await node.open_consumer("p")
    assert await early.drain_rows() == [("p", 100, 0.0)]
    await node.enter_rows(("p", 10, 1.25))
    assert await early.drain_rows() == [] and early.take_changed() == [("p", 10, 11)]
    late = await node.open_consumer("p")
    assert await late.drain_rows() == [("p", 10, 1.25), ("p", 100, 0.0)]


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_earlier_first_sample_announces_the_delivered_entries_that_it_hides(is_withdrawn):
    node = LiveNode(SENSORS)
    node.set_formula("double", '2 * "p"')
    await node.enter_rows(("p", 10, 1.25), ("p", 20, 2.5))
    consumer = await node.open_consumer("p", "double")
    assert ("p", 20, 2.5) in await consumer.drain_rows()
    if is_withdrawn:
        await node.writer.withdraw_entries("p", 20, 21, AUTHOR)
        await consumer.drain_rows()
        consumer.take_changed()
    revision = consumer.checkpoint.revision
    await node.collect_values("p", 15, [0] * 7, series_start=15)
    rows = await consumer.drain_rows()
    await node.delivery.served.links["L"].boundary_check
    assert ("p", 21, 0.0) in rows + await consumer.drain_rows()
    changed = consumer.take_changed()
    assert ("p", 15, 21) in changed and {each[:2] for each in changed} == {
        ("p", 15),
        ("double", 15),
    }
    assert consumer.checkpoint.revision == revision + 1


async def test_stream_with_an_age_limit_announces_a_loaded_archive_instead():
    node = LiveNode(SENSORS)
    node.set_formula("c", '2 * "level"')
    consumer = await node.open_consumer("level", "c")
    await consumer.drain_rows()
    consumer.stream.first_entry_second = 9990
    await node.enter_rows(*(("level", second, 1.0) for second in range(0, 10_001, 10)))
    rows = [
        (name, s, value) for name, value in (("c", 2.0), ("level", 1.0)) for s in (9990, 10_000)
    ]
    assert sorted(await consumer.drain_rows(max_rows=100)) == rows
    assert consumer.take_changed() == [("c", MIN_SECOND, 9990), ("level", MIN_SECOND, 9990)]


async def test_live_computed_rows_do_not_wait_for_a_load():
    node = LiveNode(SENSORS)
    node.set_formula("c", '2 * "p"')
    consumer = await node.open_consumer("level", "c")
    await node.enter_rows(*(("level", second, 1.0) for second in range(5000)))
    for second in range(5):
        await node.collect_values("p", second, [0])
        await consumer.poll_once(100)
    assert len(consumer.rows["c"]) >= 4 and len(consumer.rows["level"]) <= 500


async def test_latest_begins_at_the_newest_row_of_each_kind_of_sensor():
    node = LiveNode(SENSORS)
    node.set_formula("sum", '"p" + "baro"')
    node.set_formula("head", '2 * "level"')
    await node.collect_values("p", 0, [0] * 9)
    await node.collect_values("baro", 0, [0] * 5)
    await node.enter_rows(("level", 10, 1.0), ("level", 20, 2.0), ("q", 1, 1.0), ("q", 2, 5.0))
    consumer = await node.open_consumer(start=LATEST)
    assert sorted(await consumer.drain_rows()) == [
        ("baro", 4, 0.0),
        ("head", 20, 4.0),
        ("level", 20, 2.0),
        ("p", 8, 0.0),
        ("q", 2, 5.0),
        ("sum", 4, 0.0),
    ]
    assert not consumer.changed


async def test_formula_that_is_added_to_a_live_stream_does_not_repeat_its_history():
    node = LiveNode(SENSORS)
    await node.collect_values("p", 0, [0] * 9)
    live, whole = await node.open_consumer(start=LATEST), await node.open_consumer()
    await live.drain_rows(), await whole.drain_rows()
    node.set_formula("c", '"p" + 1')
    assert await live.drain_rows() == [("c", 8, 1.0)]
    assert await whole.drain_rows() == [("c", second, 1.0) for second in range(9)]


async def test_computed_series_waits_at_an_undecoded_input_and_delays_no_other():
    node = LiveNode(SENSORS)
    node.set_formula("late", '"p" + "baro"')
    node.set_formula("current", '"q" + "baro"')
    consumer = await node.open_consumer("late", "current")
    await node.collect_values("p", 0, [0])
    await node.collect_values("p", 3, [0] * 199_997)
    for sensor_id in ("q", "baro"):
        await node.collect_values(sensor_id, 0, [0] * 200_000)
    await consumer.drain_rows()
    assert [len(consumer.rows[each]) for each in ("late", "current")] == [1, 200_000]
    assert [each.sensor_id for each in consumer.checkpoint.waiting] == ["late"]
    await node.write_records("L", [LostRange(0, 1, 3)])
    await consumer.drain_rows()
    assert len(consumer.rows["late"]) == 200_000 and consumer.rows["late"][2] == (None, "lost")


async def test_entry_and_redated_formula_announce_the_rows_computed_from_them():
    node = LiveNode(SENSORS)
    node.set_formula("c", '"p" + "level"')
    await node.collect_values("p", 0, [0] * 50)
    consumer = await node.open_consumer("c")
    await consumer.drain_rows()
    assert set(consumer.rows["c"].values()) == {(None, "no_reading")}
    await node.enter_rows(("level", 45, 7.0))
    await node.collect_values("p", 50, [0] * 6)
    assert await consumer.drain_rows() == [*(("c", s, 7.0) for s in range(50, 55)), ("c", 55, None)]
    assert consumer.take_changed() == [("c", 45, 50)]
    node.set_formula("c", '"p" + 1', start=20)
    await node.collect_values("p", 56, [0])
    assert await consumer.drain_rows() == [("c", 56, 1.0)]
    assert consumer.take_changed() == [("c", 20, MAX_SECOND)]


async def test_waiting_stream_gets_a_computed_entry_with_its_bound():
    node = LiveNode(SENSORS)
    node.set_formula("c", '2 * "p" + "level"')
    await node.enter_rows(("level", 0, 7.0))
    batches = node.delivery.follow_stream(
        Cursor(Selection(("c",))), get_stream_schema(["error_bound"])
    )
    assert not (await anext(batches)).readings.num_rows
    await node.collect_values("p", 0, [0])
    async with asyncio.timeout(60):
        while not (batch := await anext(batches)).readings.num_rows:
            pass
    await batches.aclose()
    assert list_rows(batch.readings, "value", "error_bound") == [("c", 0, 7.0, pytest.approx(1))]


@pytest.mark.parametrize("sensor_ids", [("c",), ("c", "p", "level")])
async def test_ndjson_has_the_states_and_bounds_of_mixed_rows(sensor_ids):
    node, schema = LiveNode(SENSORS), get_stream_schema(["is_invalid", "error_bound", "flag"])
    node.set_formula("c", 'ln("p")')
    await node.collect_values("p", 0, [-1, float("nan"), 1])
    await node.enter_rows(("level", 5, -9999.0))
    batches, rows = node.delivery.follow_stream(Cursor(Selection(sensor_ids)), schema), {}
    async with asyncio.timeout(60):
        while len(rows) < {1: 3, 3: 7}[len(sensor_ids)]:
            batch = await anext(batches)
            text = b"".join(NdjsonEncoder().encode_batch(batch.readings, batch.checkpoint))
            for row in map(json.loads, text.splitlines()[:-1]):
                rows[row["sensor_id"], row["timestamp"][-2]] = row
    await batches.aclose()
    computed = [rows["c", second] for second in "012"]
    assert [each["state"] for each in computed] == ["invalid", "no_reading", "ok"]
    assert [each["error_bound"] for each in computed] == [
        None,
        None,
        pytest.approx(0.694, abs=1e-3),
    ]
    if len(sensor_ids) > 1:
        assert (rows["level", "5"]["is_invalid"], rows["level", "5"]["error_bound"]) == (True, 0)
        assert (rows["p", "2"]["value"], rows["p", "2"]["error_bound"]) == (0.999, 0.5)


FORMULAS = {
    "linear": ['3 * "p" + 1', '"p" - 2'],
    "cross": ['"p" - "baro"', '"q" * "baro"'],
    "mixed": ['"q" + "level"', '"baro" + "weir"'],
    "manual": ['"level" / "weir"', '"level" + "weir"'],
    "nested": ['"cross" + "manual"', 'sqrt("linear")'],
}


@pytest.mark.parametrize("seed", range(12))
async def test_stream_and_its_announced_ranges_equal_a_query(seed):
    rng, node = random.Random(seed), LiveNode(SENSORS)
    for sensor_id, expressions in FORMULAS.items():
        node.set_formula(sensor_id, expressions[0])
    blocks = [(name, start) for start in range(100, 400, 20) for name in ("p", "q", "baro")]
    blocks.sort(key=lambda block: block[1] + rng.randrange(70))
    consumer, loads = await node.open_consumer(), []

    async def read_query(sensor_id, start=-1, end=500):
        table = await node.read_table(sensor_id, start=max(start, -1), end=min(end, 500))
        return {row[1]: row[2:] for row in list_rows(table, "value", "state")}

    async def query_changed_ranges():
        for name, start, end in consumer.take_changed():
            end = min(end, consumer.stream._positions.get_position(name))
            # The inputs of a new formula can have yet to arrive for seconds that were delivered.
            if any(block_start < end for _, block_start in blocks):
                consumer.changed.append((name, start, end))
            elif max(start, -1) < end:
                kept = {s: row for s, row in consumer.rows[name].items() if not start <= s < end}
                consumer.rows[name] = kept | await read_query(name, start, end)

    while blocks:
        sensor_id, start = blocks.pop(0)
        values = [rng.choice([float("nan"), *range(-3, 9)]) for _ in range(20)]
        await node.collect_values(sensor_id, start, values, series_start=100)
        action = rng.random()
        if action < 0.5:
            name = rng.choice(["level", "weir", "level", "weir", sensor_id])
            second = rng.randrange(100) if name == sensor_id else start + rng.randrange(-60, 15)
            loads.append(await node.enter_rows((name, second, rng.random()), is_correction=True))
        elif action < 0.6 and loads:
            await node.writer.withdraw_load(loads.pop(rng.randrange(len(loads))).load_id, AUTHOR)
        elif action < 0.7:
            name = rng.choice(list(FORMULAS))
            node.set_formula(name, rng.choice(FORMULAS[name]), start=rng.randrange(400))
        elif action < 0.8:
            node.begin_epoch()
        if rng.random() < 0.2:
            await consumer.resume_stream()
        for _ in range(rng.randrange(4)):
            await consumer.poll_once(rng.choice([1, 30, 1000]), is_packed=rng.random() < 0.5)
        await query_changed_ranges()
    await consumer.drain_rows()
    await query_changed_ranges()
    for sensor_id in (*FORMULAS, *(each.sensor_id for each in SENSORS)):
        assert consumer.rows[sensor_id] == await read_query(sensor_id), sensor_id
