"""Queries of computed sensors on a real store, against a model that works second by second."""

import asyncio
import math
import random
from itertools import pairwise

import msgspec
import numpy as np
import pytest

from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.delivery import computed_scans, computed_spans, overview
from rokstad.delivery.annotations import Annotation
from rokstad.delivery.grids import CalendarGrid, FixedGrid
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving.service import AnnotationLog
from rokstad.delivery.snapshots import ResultChangedError, decode_snapshot
from rokstad.protocol.inventory import Formula, SensorInfo
from rokstad.protocol.records import LostRange, SeriesStart
from tests.support.delivery import create_block
from tests.support.entries import AUTHOR, EntryNode, build_table, list_rows

# Shortly before a midnight, and before the time of `AUTHOR`.
START = 1_767_139_200 - 5000
LENGTH = 9000
REDATED = START + 4321
INPUTS = {
    "P": SensorInfo("P", "dam", "a", "vw", valid_max=125),
    "T": SensorInfo("T", "dam", "b", "thermistor"),
    "slow": SensorInfo("slow", "dam", "b", "barometer", interval_seconds=60),
    "manual": SensorInfo("manual", "dam", "", "weir", interval_seconds=600),
}
# By id: the expression, its inputs, and the same function in Python.
FORMULAS = {
    "linear": ('-0.25 * ("P" - 90)', ["P"], lambda p: -0.25 * (p - 90)),
    "limited": ('"P" / 2', ["P"], lambda p: p / 2 if p / 2 <= 55 else math.nan),
    "root": ('sqrt("P" - 95)', ["P"], lambda p: math.sqrt(p - 95) if p >= 95 else math.nan),
    "pair": ('"P" ^ 2 / 100 + 0.04 * "T"', ["P", "T"], lambda p, t: p * p / 100 + 0.04 * t),
    "held": ('"linear" - "slow"', ["P", "slow"], lambda p, s: -0.25 * (p - 90) - s),
    "mixed": ('"manual" * "slow"', ["manual", "slow"], lambda m, s: m * s),
    "entered": ('3 * "manual"', ["manual"], lambda m: 3 * m),
    "dated": ('2 * "T"', ["T"], lambda t: 2 * t),
}
PRIORITY = "undecoded", "lost", "invalid", "no_reading", "ok"


class Model:
    """`rows` has each input's state and value by second."""

    def __init__(self, seed):
        computed = {
            name: SensorInfo(name, "dam", "", "computed", formulas=(Formula(each[0]),))
            for name, each in FORMULAS.items()
        }
        computed["limited"] = msgspec.structs.replace(computed["limited"], valid_max=55)
        formulas = Formula('2 * "T"'), Formula('"P" - "T"', REDATED)
        computed["dated"] = msgspec.structs.replace(computed["dated"], formulas=formulas)
        self.node = EntryNode([*INPUTS.values(), *computed.values()])
        self.rng, self.rows, self.ends = random.Random(seed), {name: {} for name in INPUTS}, {}
        self.flags = {"P": range(START + 700, START + 800), "pair": range(START, START + 3000)}
        annotations = tuple(
            Annotation(name, "flag", name, "dam", each.start, each.stop, "fault", "kari", 0)
            for name, each in self.flags.items()
        )
        documents = self.node.context.configuration.documents
        documents["annotations"] = msgspec.msgpack.encode(AnnotationLog(annotations=annotations))

    async def write_inputs(self):
        for name in ("P", "T", "slow"):
            await self.write_readings(name, START + self.rng.randrange(200), is_first=True)
        seconds = self.rng.sample(range(START - 3000, START + LENGTH + 500), 25)
        entries = [("manual", second, self.rng.uniform(1, 2)) for second in seconds]
        entries += [
            ("P", second, self.rng.uniform(90, 130)) for second in range(START - 900, START, 7)
        ]
        await self.node.writer.write_entries(build_table(entries), AUTHOR)
        for name, second, value in entries:
            self.rows[name][second] = "ok", value

    async def write_readings(self, name, start, *, is_first=False):
        [sensor] = await self.node.select_sensors(name)
        rng, records = self.rng, [SeriesStart(sensor.address, start)] * is_first
        end = start + LENGTH - rng.randrange(200)
        edges = sorted({start, end, *rng.sample(range(start, end), 30)})
        for first, last in pairwise(edges):
            state = (
                rng.choice(["ok"] * 8 + ["lost", "undecoded"])
                if start < first and last < end
                else "ok"
            )
            if state != "ok":
                records += [LostRange(sensor.address, first, last)] * (state == "lost")
                self.rows[name] |= dict.fromkeys(range(first, last), (state, math.nan))
                continue
            values = np.array(
                [
                    rng.choices([105 + 21 * math.sin(second / 500), math.nan, -9999], [98, 1, 1])[0]
                    if second % sensor.interval_seconds == 0
                    else math.nan
                    for second in range(first, last)
                ]
            )
            records.append(create_block(sensor.address, first, values))
            for second, value in enumerate(
                reconstruct_values(quantize_values(values)).tolist(), first
            ):
                self.rows[name][second] = "no_reading" if math.isnan(value) else "ok", value
        await self.node.write_records(sensor.link, records)
        self.ends[name] = end

    def find_sample(self, name, second):
        interval = INPUTS[name].interval_seconds
        for each in range(second, second - interval, -1):
            state, value = self.rows[name].get(each, ("no_reading", math.nan))
            if state != "no_reading":
                is_faulty = value < -9000 or (name == "P" and value > 125)
                is_faulty |= each in self.flags.get(name, ())
                return "invalid" if state == "ok" and is_faulty else state, value, each
        return "no_reading", math.nan, None

    def list_expected(self, sensor_id):
        """Return the second, the state and the value of each row."""
        _, names, function = FORMULAS[sensor_id]
        periods = [(-math.inf, math.inf, names, function)]
        if sensor_id == "dated":
            later = REDATED, math.inf, ["P", "T"], lambda p, t: p - t
            periods = [(-math.inf, REDATED, names, function), later]
        rows = []
        for start, end, names, function in periods:
            end = min([end, *(self.ends[name] for name in names if name in self.ends)])
            for second in sorted(
                {s for name in names for s in self.rows[name] if start <= s < end}
            ):
                states, values, seconds = zip(
                    *(self.find_sample(n, second) for n in names), strict=True
                )
                state = min(states, key=PRIORITY.index) if second in seconds else "no_reading"
                value = function(*values) if state == "ok" else math.nan
                state = "invalid" if state == "ok" and math.isnan(value) else state
                rows.append((second, state, pytest.approx(value) if state == "ok" else None))
        return rows

    def list_valid(self, sensor_id):
        return [
            (second, value.expected)
            for second, state, value in self.list_expected(sensor_id)
            if state == "ok" and second not in self.flags.get(sensor_id, ())
        ]


@pytest.fixture(params=[1, 2])
def run_with_model(request, monkeypatch):
    """The second seed divides each query into many pages and scans."""
    if request.param == 2:
        monkeypatch.setattr(computed_scans, "_SCAN_READINGS", 5000)
        monkeypatch.setattr(computed_spans, "_PAGE_ROWS", 50)

    async def run_check(check):
        model = Model(request.param)
        await model.write_inputs()
        await check(model, model.node)

    return lambda check: asyncio.run(run_check(check))


def test_rows(run_with_model):
    async def check(model, node):
        for start, end in (START - 10**6, START + 10**6), (START + 1830, START + 5000):
            table = await node.read_table(start=start, end=end, columns=["error_bound"])
            rows = list_rows(table, "state", "value", "error_bound")
            for name in FORMULAS:
                expected = [each for each in model.list_expected(name) if start <= each[0] < end]
                assert [row[1:4] for row in rows if row[0] == name] == expected, name
            bounds = {row[1]: row[4] for row in rows if row[0] == "linear" and row[2] == "ok"}
            for second, bound in bounds.items():
                assert bound == pytest.approx(0.0125 * (second >= START), abs=1e-9)
            assert all(row[4] is None for row in rows if row[0] in FORMULAS and row[3] is None)

    run_with_model(check)


@pytest.mark.parametrize(
    "grid", [FixedGrid(7), FixedGrid(3600), FixedGrid(10**6), CalendarGrid("day", "UTC")]
)
def test_aggregates_are_those_of_the_rows(run_with_model, grid):
    async def check(model, node):
        table = await node.read_table(*FORMULAS, grid=grid)
        counts = ["no_reading_count", "undecoded_count", "lost_count", "ok_count", "invalid_count"]
        rows = list_rows(table, "min", "mean", "max", *counts)
        for name in FORMULAS:
            groups, valid = {}, dict(model.list_valid(name))
            for second, state, _ in model.list_expected(name):
                groups.setdefault(grid.get_start(grid.find_index(second)), []).append(
                    (second, state)
                )
            expected = []
            for start, members in groups.items():
                values = [valid[second] for second, _ in members if second in valid]
                states = [state for _, state in members]
                ok_count = states.count("ok") + states.count("invalid")
                statistics = [
                    pytest.approx(f(values)) if values else None for f in (min, np.mean, max)
                ]
                gap_counts = map(states.count, ("no_reading", "undecoded", "lost"))
                expected.append(
                    (name, start, *statistics, *gap_counts, ok_count, ok_count - len(values))
                )
            assert [row for row in rows if row[0] == name] == expected

    run_with_model(check)


def test_continued_result_has_the_rows_of_its_snapshot(run_with_model):
    async def check(model, node):
        names = "P", "manual", "pair", "mixed"
        plan = await node.plan_query(*names)
        snapshot = decode_snapshot(plan.encode_snapshot())
        rows = list_rows(await node.execute_query(plan), "value", "state")
        for name in ("P", "T", "slow"):
            await model.write_readings(name, model.ends[name])
        await node.writer.write_entries(build_table([("manual", START + 8001, 1.5)]), AUTHOR)
        catalog = await node.delivery.get_catalog()
        for index in model.rng.sample(range(len(rows)), 8):
            plan = await node.plan_query(*names, entry_revisions=snapshot.entry_revisions)
            plan.continue_result(catalog, rows[index][:2], snapshot)
            assert list_rows(await node.execute_query(plan), "value", "state") == rows[index + 1 :]
        plan = await node.plan_query(*names, entry_revisions=snapshot.entry_revisions)
        with pytest.raises(ResultChangedError):
            plan.continue_result(catalog, None, msgspec.structs.replace(snapshot, input_revision=1))

    run_with_model(check)


def test_latest_and_sensors(run_with_model):
    async def check(model, node):
        sensors = await node.select_sensors(*FORMULAS)
        request = GatherRequest(group_addresses(sensors))
        replies, _ = await node.delivery.answers.gather_latest(request)
        body = overview.build_latest_list(sensors, replies, 60, node.delivery.get_annotations())
        reports, _ = await node.delivery.answers.gather_sensors(request)
        views = overview.build_sensor_list(sensors, reports, 60).sensors
        for latest, view in zip(body.readings, views, strict=True):
            rows = model.list_expected(latest.sensor_id)
            omitted = {"lost", "undecoded"}
            omitted |= {"no_reading"} if latest.sensor_id in ("mixed", "entered") else set()
            expected = [row for row in rows if row[1] not in omitted][-1]
            assert (latest.timestamp.timestamp(), latest.state, latest.value) == expected
            assert view.series_start.timestamp() == rows[0][0], view.sensor_id
            assert view.formula and view.error_bound is None

    run_with_model(check)


def test_gaps(run_with_model):
    async def check(model, node):
        end = min(model.ends.values())
        for name in ("linear", "pair", "held", "dated", "entered"):
            [sensor] = await node.select_sensors(name)
            request = GatherRequest(group_addresses([sensor]), end=end)
            replies, _ = await node.delivery.answers.gather_gaps(request)
            actual = {
                second: "lost" if gap.is_lost else "undecoded"
                for gap in replies[sensor.link]
                for second in range(gap.start, gap.end)
            }
            rows = model.list_expected(name)
            expected = {s: state for s, state, _ in rows if state in PRIORITY[:2] and s < end}
            assert actual.keys() >= expected.keys() if name == "held" else actual == expected

    run_with_model(check)


def test_extremes(run_with_model):
    async def check(model, node):
        period = START + 3500, START + 7000
        sensors = await node.select_sensors(*FORMULAS)
        request = GatherRequest(group_addresses(sensors), *period)
        replies, _ = await node.delivery.answers.gather_extremes(request)
        for sensor in sensors:
            report, valid = replies[sensor.link][sensor.address], model.list_valid(sensor.sensor_id)
            inside = [each for each in valid if period[0] <= each[0] < period[1]]
            baseline = [each for each in valid if each[0] < period[0]][-1:] or inside[:1]
            assert report.baseline == pytest.approx(baseline[0]), sensor.sensor_id
            assert report.last == pytest.approx(inside[-1]), sensor.sensor_id
            assert report.error_bound > 0
            rows = model.list_expected(sensor.sensor_id)
            states = [state for second, state, _ in rows if period[0] <= second < period[1]]
            counts = report.pending_seconds, report.lost_seconds
            assert counts == (states.count("undecoded"), states.count("lost")), sensor.sensor_id
            if report.is_scanned:
                values = [value for _, value in inside]
                assert report.envelope_values == pytest.approx([min(values), max(values)])
            else:
                assert sensor.sensor_id in ("linear", "limited", "entered")

    run_with_model(check)


def test_unavailable_input_withholds_only_its_dependants(run_with_model):
    async def check(model, node):
        del node.context.owners["b"]
        linear, pair = sensors = await node.select_sensors("linear", "pair")
        request = GatherRequest(group_addresses(sensors), is_partial=True)
        answers = node.delivery.answers
        replies, unavailable = await answers.gather_latest(request)
        assert (list(replies[linear.link]), unavailable) == ([linear.address], {"b"})
        replies, unavailable = await answers.gather_extremes(request)
        reports = replies[linear.link]
        assert reports[linear.address].known and not reports[pair.address].known
        assert unavailable == (await answers.gather_gaps(request))[1] == {"b"}
        replies, _ = await answers.gather_sensors(request)
        assert replies[pair.link][pair.address].age is None

    run_with_model(check)


def test_replaced_gauge_brings_its_own_factor():
    gauge = SensorInfo("P", "dam", "a", "vw", error_bound=0.5)
    replace = msgspec.structs.replace
    sensors = [
        replace(gauge, valid_until=START + 4, attributes=(("G", "10"),)),
        replace(gauge, link="b", valid_from=START + 4, attributes=(("G", "100"),)),
        SensorInfo("kPa", "dam", "", "computed", formulas=(Formula('"P".G * "P"', START + 1),)),
    ]

    async def check():
        node = EntryNode(sensors)
        for link, start in ("a", START), ("b", START + 4):
            block = create_block(0, start, [0.999] * 2, 0.5)
            await node.write_records(link, [SeriesStart(0, start), block])
        rows = list_rows(
            await node.read_table("kPa", columns=["error_bound"]), "state", "value", "error_bound"
        )
        assert [row[1:] for row in rows] == [
            (START + 1, "ok", pytest.approx(9.99), pytest.approx(5)),
            (START + 2, "undecoded", None, None),
            (START + 3, "undecoded", None, None),
            *((START + each, "ok", pytest.approx(99.9), pytest.approx(50)) for each in (4, 5)),
        ]
        assert (await node.read_table("kPa", start=START + 2, end=START + 3)).num_rows == 1
        table = await node.read_table("kPa", grid=FixedGrid(100))
        [row] = list_rows(table, "min", "mean", "max", "undecoded_count")
        assert row[2:] == pytest.approx((9.99, 69.93, 99.9, 2))

    asyncio.run(check())
