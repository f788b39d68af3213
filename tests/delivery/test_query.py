"""Range queries, against a model that has one entry per reading."""

from collections import Counter, defaultdict
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.overview import build_gap_list
from rokstad.delivery.query import QueryPlan
from rokstad.delivery.schemas import STATES
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, parse_time, parse_time_range
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.records import LostRange, SeriesStart
from tests.support.delivery import DeliveryHarness, create_block, create_sensor, list_rows

# The first second of the series.
FIRST = 3570
# The second at which a sensor moves to another link.
MOVE = 3605
# The end of the series.
LAST = 3640
# The length of a block.
BLOCK_SECONDS = 7
SENSORS = [
    create_sensor("a", "x", 0),
    create_sensor("moved", "x", 1, valid_until=MOVE),
    create_sensor("c", "y", 0),
    create_sensor("moved", "y", 1, valid_from=MOVE),
]


def create_history(seed):
    """Return a harness, and the (value, state) of every (sensor id, second) in it."""
    rng, harness, model = np.random.default_rng(seed), DeliveryHarness(SENSORS), {}
    for sensor in SENSORS:
        first, last = sensor.valid_from or FIRST, sensor.valid_until or LAST
        harness.commit_records(sensor.link, SeriesStart(sensor.address, first))
        for start in range(first, last, BLOCK_SECONDS):
            values = np.where(
                rng.random(BLOCK_SECONDS) < 0.2, np.nan, rng.normal(0, 9, BLOCK_SECONDS)
            )
            block = create_block(sensor.address, start, values)
            kind = "ok" if block.end == last else str(rng.choice(["ok", "ok", "undecoded", "lost"]))
            harness.store.write({sensor.link: [block]})  # Stored locally, but not yet durable.
            if kind != "undecoded":
                lost = LostRange(block.stream_id, block.start, block.end)
                harness.commit_records(sensor.link, block if kind == "ok" else lost)
            for second, value in enumerate(values, start):
                state = "no_reading" if kind == "ok" and np.isnan(value) else kind
                model[sensor.sensor_id, second] = (value if state == "ok" else None, state)
    return harness, model


def aggregate_model(model, step):
    groups, rows = defaultdict(list), {}
    for (sensor_id, second), reading in model.items():
        groups[sensor_id, second // step * step].append(reading)
    for key, readings in groups.items():
        values = [value for value, state in readings if state == "ok"]
        counts = Counter(state for _, state in readings)
        statistics = (min(values), np.mean(values), max(values)) if values else (None,) * 3
        rows[key] = (*statistics, *(counts[state] for state in STATES[:4]), 0)
    return rows


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    seed=st.integers(0, 10**6),
    start=st.integers(FIRST - 10, MOVE + 5),
    duration=st.integers(11, 100),
    step=st.sampled_from([None, None, 1, 4, 11, 300, 86_400]),
)
def test_result_and_its_continuation_match_the_model(seed, start, duration, step):
    harness, model = create_history(seed)
    expected = {key: row for key, row in model.items() if start <= key[1] < start + duration}
    expected = aggregate_model(expected, step) if step else expected
    plan = harness.plan_query(start, start + duration, step)
    rows = list_rows(harness.execute_query(plan))
    assert plan.count_rows() == len(rows)
    assert [row[:2] for row in sorted(rows, key=lambda row: row[0])] == sorted(expected)
    for row in rows:
        assert row[2:] == pytest.approx(expected[row[:2]], abs=0.05)

    index = seed % len(rows)
    plan.skip_rows(harness.catalog, *rows[index][:2])
    # A mean can differ in its last digit, since the order of summation depends on the page.
    remaining = [pytest.approx(row, abs=1e-12) for row in rows[index + 1 :]]
    assert list_rows(harness.execute_query(plan)) == remaining
    assert plan.count_rows() == len(rows) - index - 1


def test_gaps_match_the_model():
    harness, model = create_history(seed=1)
    reported = {
        (sensor.sensor_id, second): "lost" if gap.is_lost else "undecoded"
        for sensor in SENSORS
        for gap in harness.get_series(sensor).list_gaps(0, 10**6)
        for second in range(gap.start, gap.end)
    }
    assert set(reported.values()) == {"lost", "undecoded"}
    assert reported == {key: row[1] for key, row in model.items() if row[1] in STATES[2:]}


def test_only_a_range_with_a_known_start_and_no_hole_is_fully_covered():
    harness = DeliveryHarness(SENSORS)
    harness.commit_records("x", create_block(0, 10, [1] * 10))
    series = harness.get_series(SENSORS[0])
    assert series.is_fully_covered(10, 20)
    assert not series.is_fully_covered(10, 21)
    assert not harness.get_series(SENSORS[1]).is_fully_covered(10, 20)
    assert not series.is_fully_covered(0, 20)
    harness.commit_records("x", SeriesStart(0, 10))
    assert harness.get_series(SENSORS[0]).is_fully_covered(10, 20)
    # Another owner may have stored entries before the first sample.
    assert not harness.get_series(SENSORS[0]).is_fully_covered(9, 20)


def test_query_fails_while_it_depends_on_an_unknown_series_start():
    harness = DeliveryHarness(SENSORS[:1])
    harness.commit_records("x", create_block(0, 10, [1] * 10))
    for start, end in (MIN_SECOND, MAX_SECOND), (9, 20), (0, 5):
        with pytest.raises(UnavailableError, match=r"sensor 'a' .* before 1970-01-01T00:00:10"):
            harness.plan_query(start, end)
    assert harness.plan_query(10).count_rows() == 10
    reports = {"x": harness.get_series(SENSORS[0]).list_gaps(MIN_SECOND, MAX_SECOND)}
    [gap] = build_gap_list(SENSORS, reports).gaps
    assert (gap.start, gap.end.timestamp(), gap.state) == (None, 10, "undecoded")

    harness.commit_records("x", SeriesStart(0, 4))
    rows = list_rows(harness.execute_query(harness.plan_query()))
    assert [row[3] for row in rows] == ["undecoded"] * 6 + ["ok"] * 10


def test_installation_bounds_an_unknown_series_start():
    harness = DeliveryHarness(SENSORS)
    harness.commit_records("y", create_block(1, MOVE + 2, [1] * 3))
    series = harness.get_series(SENSORS[3])
    assert series.find_extent(0, LAST) == (MOVE, MOVE + 5)
    assert series.plan_span(MOVE, MOVE + 5).undecoded == [(MOVE, MOVE + 2)]


@pytest.mark.parametrize("sensor", SENSORS[:2])
def test_silent_sensor_without_a_series_start_begins_with_an_undecoded_second(sensor):
    harness = DeliveryHarness(SENSORS)
    harness.commit_records("x", create_block(sensor.address, 10, [1] * 10))
    series = harness.get_series(sensor)
    with pytest.raises(UnavailableError, match="has not yet reported"):
        series.find_extent(0, LAST, silent_before=20)
    assert series.find_extent(0, LAST, silent_before=21) == (9, 20)
    assert series.plan_span(9, 20).undecoded == [(9, 10)]


def test_mean_of_huge_values_does_not_overflow():
    harness = DeliveryHarness(SENSORS[:1])
    harness.commit_records("x", SeriesStart(0, 0))
    harness.commit_records("x", *(create_block(0, start, [1.7e308] * 3) for start in (0, 5)))
    [row] = list_rows(harness.execute_query(harness.plan_query(step=10)))
    assert row[2:] == pytest.approx((1.7e308, 1.7e308, 1.7e308, 6, 0, 2, 0, 0))


@pytest.mark.parametrize("step", [None, 1, 301, 3600])
@pytest.mark.parametrize("sensor_count", [1, 4000])
def test_pages_of_ten_years_are_bounded(step, sensor_count):
    sensors = [create_sensor(str(address), "x", address) for address in range(sensor_count)]
    extents = {"x": dict.fromkeys(range(sensor_count), (0, 315_360_000))}
    plan = QueryPlan(sensors, extents, (MIN_SECOND, MAX_SECOND), step and FixedGrid(step))
    segments = next(plan.iterate_pages()).segments
    assert sum(segment.end - segment.start for segment in segments) / (step or 1) <= 220_000


def test_selectors_intersect_and_unknown_names_are_refused():
    catalog = Catalog(group_by_link(SENSORS), generation=1)
    assert catalog.select_installations(Selection(("a", "moved"), ("y",))) == [SENSORS[3]]
    for field in ("sensors", "links", "dams"):
        with pytest.raises(InvalidInputError, match=f"{field[:-1]} '007'"):
            catalog.select_installations(Selection(**{field: ("007",)}))


def test_times_are_rounded_up_to_seconds_in_utc():
    assert parse_time("start", "1970-01-01t01:00:00.001+01:00") == 1
    assert parse_time("start", "1970-01-02") == 86_400
    with pytest.raises(InvalidInputError, match=r"end must be .* got 'yesterday'"):
        parse_time_range(None, "yesterday")
    with pytest.raises(InvalidInputError, match="before start"):
        parse_time_range("2026-01-02", "2026-01-01")


def test_aggregates_over_many_gaps_take_one_read_and_omit_uncommitted_blocks():
    harness = DeliveryHarness(SENSORS[:1])
    harness.commit_records("x", SeriesStart(0, 0))
    harness.commit_records("x", *(create_block(0, start, [0, np.nan]) for start in range(0, 99, 3)))
    harness.store.write({"x": [create_block(0, 2, [50])]})
    with patch.object(harness.store, "read_ranges", wraps=harness.store.read_ranges) as read_ranges:
        rows = list_rows(harness.execute_query(harness.plan_query(1, 90, step=30)))
    assert [row[2:] for row in rows] == [(0, 0, 0, count, 10, 10, 0, 0) for count in (9, 10, 10)]
    assert read_ranges.call_count == 1


@pytest.mark.parametrize("stored_end", [10, 15, 20, 25])
@pytest.mark.parametrize("is_unsealed", [False, True])
def test_gaps_omit_the_seconds_that_a_predecessor_provides(stored_end, is_unsealed):
    sensors = [
        create_sensor("a", "y", 0, valid_until=10, is_end_unsealed=is_unsealed),
        create_sensor("a", "x", 0, valid_from=10, valid_until=20, is_abandoned=True),
        create_sensor("a", "x", 1, valid_from=20),
    ]
    harness = DeliveryHarness(sensors)
    harness.commit_records("y", SeriesStart(0, 0), create_block(0, 0, [1] * stored_end))
    harness.commit_records("x", SeriesStart(1, 20), create_block(1, 30, [2] * 5))
    harness.seal_installations()
    reports = {
        link: [
            gap for each in installations for gap in harness.get_series(each).list_gaps(0, 99, 40)
        ]
        for link, installations in harness.catalog.links.items()
    }
    assert [
        (second, gap.state)
        for gap in build_gap_list(sensors, reports).gaps
        for second in range(int(gap.start.timestamp()), int(gap.end.timestamp()))
    ] == [(row[1], row[3]) for row in harness.read_rows() if row[3] != "ok"]


def test_range_across_a_change_of_device_needs_no_read_barrier():
    sensors = [
        create_sensor("a", "x", 0, valid_until=10),
        create_sensor("a", "x", 1, valid_from=10),
    ]
    harness = DeliveryHarness(sensors)
    for address, start in enumerate((0, 10)):
        harness.commit_records(
            "x", SeriesStart(address, start), create_block(address, start, [1] * 10)
        )

    def is_covered(start, end):
        return all(harness.get_series(each).is_fully_covered(start, end) for each in sensors)

    assert is_covered(12, 15)
    assert is_covered(0, 20)
    assert not is_covered(12, 21)
    assert not harness.sources["x"].get_series(0, is_device_query=True).is_fully_covered(12, 15)
