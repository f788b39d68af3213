"""Error bounds, invalid values, flags, calendar steps, slow sensors and single readings."""

from collections import defaultdict
from contextlib import closing
from unittest.mock import patch
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.delivery import reader
from rokstad.delivery.annotations import Annotation, AnnotationIndex
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.grids import CalendarGrid
from rokstad.delivery.latest import LatestSamples
from rokstad.delivery.overview import build_latest_list
from rokstad.delivery.schemas import get_result_schema
from rokstad.delivery.selection import Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, convert_to_datetime, parse_time
from rokstad.protocol.records import LostRange, SeriesStart
from rokstad.protocol.validity import get_validity
from rokstad.storage.store import Store
from tests.support.delivery import DeliveryHarness, create_block, create_sensor, list_rows
from tests.support.storage import LINK, run_maintenance


@pytest.fixture
def store(tmp_path):
    with closing(Store(tmp_path)) as opened:
        yield opened


def create_annotation(annotation_type, sensor_id, start, end, text="text", dam="dam-x", **fields):
    return Annotation("id", annotation_type, sensor_id, dam, start, end, text, "kari", 0, **fields)


def read_latest(harness, latest, now):
    """Return the `LatestReading` of the harness's only sensor."""
    [sensor] = harness.catalog.select_installations(Selection())
    reports, plans = latest.plan_reads([0], now)
    while plans:
        [block] = reader.read_blocks(harness.store, sensor.link, plans)
        latest.examine_block(block, plans[0].list_covered())
        reports, plans = latest.plan_reads([0], now)
    return build_latest_list([sensor], {sensor.link: reports}, 60, AnnotationIndex()).readings[0]


@pytest.mark.parametrize(
    ("fields", "valid", "invalid"),
    [
        ({}, [0, -7998.8, 7999, np.nan, -np.inf], [-7999, -9999, -2147483648]),
        ({"error_bound": 1e-9}, [-7999.000001], [-7999]),
        ({"error_bound": 1e5}, [0], [-2147483648]),
        ({"valid_min": 0.03, "valid_max": 0.97}, [0.03, 0.97], [-0.08, 1.08, np.inf]),
        ({"valid_min": -10_000}, [-7999, 1e300], [-99_999]),
        ({"valid_max": 5}, [-8000], [-7999, 6]),
    ],
)
def test_invalid_values(fields, valid, invalid):
    sensor = create_sensor("a", "x", 0, **fields)
    symbols = quantize_values(np.array([*valid, *invalid], np.float64), sensor.error_bound)
    actual = get_validity(sensor).find_invalid(reconstruct_values(symbols, sensor.error_bound))
    assert actual.tolist() == [False] * len(valid) + [True] * len(invalid)


@pytest.mark.parametrize("step", [7, 600, 3600])
def test_aggregates_omit_invalid_and_flagged_readings_before_and_after_sealing(store, step):
    sensors = [
        create_sensor("weir", LINK, 0, error_bound=0.0001),
        create_sensor("joint", LINK, 1, error_bound=2, valid_min=-100, valid_max=100),
    ]
    harness = DeliveryHarness(sensors)
    harness.store = store
    values = np.random.default_rng(0).uniform(-9, 9, 3600)
    values[[5, 1000]], values[1500:2100], values[50::97] = -7999, -9999, np.nan
    is_invalid = values < -100
    is_invalid[2050:2800] = ~np.isnan(values[2050:2800])
    flags = [
        create_annotation("flag", each.sensor_id, 2050, 2800, dam=each.dam) for each in sensors
    ]
    expected = []
    for sensor in sensors:
        block = create_block(sensor.address, 0, values, sensor.error_bound)
        harness.commit_records(LINK, SeriesStart(sensor.address, 0), block)
        for start in range(0, 3600, step):
            part, mask = values[start : start + step], is_invalid[start : start + step]
            valid, missing_count = part[~mask & ~np.isnan(part)], np.isnan(part).sum()
            statistics = (valid.min(), valid.mean(), valid.max()) if valid.size else (None,) * 3
            counts = (part.size - missing_count, missing_count, 0, 0, mask.sum())
            expected.append((pytest.approx(statistics, abs=sensor.error_bound), counts))
    for _ in range(2):
        rows = harness.read_rows(step=step, annotations=AnnotationIndex(flags))
        assert [(row[2:5], row[5:]) for row in rows] == expected
        run_maintenance(store, sensors=sensors)
        assert store.archive.list_segments()


def test_rows_show_invalid_values_flags_and_notes():
    harness = DeliveryHarness([create_sensor("a", "x", 0, error_bound=0.5)])
    harness.commit_records(
        "x", SeriesStart(0, 0), create_block(0, 0, [-7999, 1, 1, np.nan, 1], 0.5)
    )
    annotations = [
        create_annotation("flag", "a", 2, 4, "cable"),
        create_annotation("flag", "a", 0, 9, "mistake", undone_at=1),
        create_annotation("flag", "other", 0, 9),
        create_annotation("note", "a", -5, 2, "rain"),
        create_annotation("note", None, 1, 3, "gate open"),
    ]
    rows = harness.read_rows(
        schema=get_result_schema(None, ["note", "flag", "error_bound"]),
        annotations=AnnotationIndex(annotations),
    )
    assert [row[3:] for row in rows] == [
        ("ok", True, 0.5, "", "rain"),
        ("ok", False, 0.5, "", "rain; gate open"),
        ("ok", True, 0.5, "cable", "gate open"),
        ("no_reading", False, 0.5, "cable", ""),
        ("ok", False, 0.5, "", ""),
    ]


@pytest.mark.parametrize(
    ("zone", "first_day"),
    [
        ("Europe/Oslo", "2026-03-27"),
        ("Europe/Oslo", "2026-10-23"),
        ("Australia/Lord_Howe", "2026-03-30"),  # The clock changes by half an hour.
        ("America/Sao_Paulo", "2018-10-30"),  # A day has no midnight.
        ("America/Sao_Paulo", "2018-02-15"),
    ],
)
@pytest.mark.parametrize(("unit", "date_format"), [("day", "%Y-%m-%d"), ("month", "%Y-%m")])
def test_calendar_steps_follow_the_local_date(zone, first_day, unit, date_format):
    harness, start = DeliveryHarness([create_sensor("a", "x", 0)]), parse_time("", first_day)
    seconds = range(start, start + 10 * 86_400, 1800)
    blocks = [create_block(0, second, [index]) for index, second in enumerate(seconds)]
    lost = [LostRange(0, second + 1, second + seconds.step) for second in seconds]
    harness.commit_records("x", SeriesStart(0, start), *lost, *blocks)
    groups = defaultdict(list)
    for index, second in enumerate(seconds):
        local = convert_to_datetime(second).astimezone(ZoneInfo(zone))
        groups[local.strftime(date_format)].append(index)
    plan = harness.plan_query(step=CalendarGrid(unit, zone))
    rows = list_rows(harness.execute_query(plan))
    assert [row[2:] for row in rows] == [
        pytest.approx(
            (each[0], np.mean(each), each[-1], len(each), 0, 0, 1799 * len(each), 0), abs=0.05
        )
        for each in groups.values()
    ]
    assert [row[1] for row in rows[1:]] == [seconds[each[0]] for each in groups.values()][1:]
    plan.skip_rows(harness.catalog, "a", MIN_SECOND)
    assert plan.count_rows() == len(rows)
    plan.skip_rows(harness.catalog, *rows[0][:2])
    assert list_rows(harness.execute_query(plan)) == rows[1:]
    plan.skip_rows(harness.catalog, "a", MAX_SECOND)
    assert plan.count_rows() == 0


@pytest.mark.parametrize("is_cached", [True, False])
def test_latest_has_the_newest_sample_of_a_slow_sensor(is_cached):
    harness = DeliveryHarness([create_sensor("a", "x", 0, interval_seconds=900, error_bound=0.001)])
    values = np.full(1700, np.nan)
    values[[0, 900]] = 1.5, 1.504
    for start in range(0, 1700, 100):
        harness.commit_records("x", create_block(0, start, values[start : start + 100], 0.001))
    if not is_cached:
        harness.replace_owner()
    latest = LatestSamples(harness.sources["x"])
    reading = read_latest(harness, latest, now=1850)
    assert (reading.timestamp, reading.age) == (convert_to_datetime(900), 950)
    assert (reading.value, reading.is_stale) == (pytest.approx(1.504, abs=0.001), False)
    with patch.object(harness.store, "read_ranges", side_effect=AssertionError):
        harness.commit_records("x", create_block(0, 2500, [np.nan] * 50))
        assert read_latest(harness, latest, now=2600).is_stale
    # A backfilled block, which is too long to be cached, has a newer sample.
    harness.commit_records("x", create_block(0, 1800, [-7999] + [np.nan] * 699, 0.001))
    reading = read_latest(harness, latest, now=2600)
    assert (reading.age, reading.is_stale, reading.is_invalid) == (800, False, True)


def test_latest_reports_a_missed_sample_of_a_sensor_that_samples_every_second():
    harness = DeliveryHarness([create_sensor("a", "x", 0)])
    harness.commit_records("x", create_block(0, 0, [1, np.nan]))
    reading = read_latest(harness, LatestSamples(harness.sources["x"]), now=3)
    assert (reading.state, reading.value, reading.age) == ("no_reading", None, 2)


def test_single_readings_ahead_of_their_blocks_need_no_disk_read_and_are_sealed_once(store):
    sensors = [create_sensor("a", LINK, 0)]
    harness = DeliveryHarness(sensors)
    harness.store = store
    harness.commit_records(LINK, SeriesStart(0, 0))
    stream = OrderedStream(Cursor(Selection(), 0), harness.catalog)
    latest, rows = LatestSamples(harness.sources[LINK]), []
    with patch.object(store.log, "read_blocks", side_effect=AssertionError):
        for start in range(0, 600, 50):
            for second in (start, start + 9, start + 20, start + 30, start + 55):
                harness.commit_records(LINK, create_block(0, second, [second]))
                rows += harness.drain_stream(stream)
            assert read_latest(harness, latest, now=0).value == pytest.approx(start + 55, abs=0.05)
            harness.commit_records(LINK, create_block(0, start, range(start, start + 50)))
            rows += harness.drain_stream(stream)
    assert [(row[1], round(row[2])) for row in rows] == [(each, each) for each in range(600)]
    run_maintenance(store, sensors=sensors)
    assert store.archive.get_coverage(LINK) == {0: [(0, 600), (605, 606)]}
    assert harness.read_rows(0, 600) == rows
    assert harness.read_rows(step=3600)[0][5:] == (601, 0, 5, 0, 0)
