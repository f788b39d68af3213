"""A backlog is one gap per sensor, however many newest readings arrive ahead of it."""

import numpy as np
import pytest

from rokstad.collector.coverage import Series
from rokstad.delivery.cursor import LATEST, Cursor
from rokstad.delivery.latest import LatestSamples
from rokstad.delivery.selection import Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.protocol.inventory import Change, Correction
from rokstad.protocol.records import NewestReading, SeriesStart
from tests.delivery.test_instruments import read_latest
from tests.support.delivery import DeliveryHarness, create_block, create_sensor


def create_backlog(**fields):
    harness = DeliveryHarness([create_sensor("a", "x", 0, **fields)])
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [0] * 10))
    for second in (100, 300, 200):
        harness.commit_records("x", NewestReading(0, second, second))
    return harness


def test_newest_reading_overwrites_older_ones_and_ends_one_gap():
    harness = create_backlog()
    assert harness.store.get_summary("x").newest == {0: NewestReading(0, 300, 300)}
    reports, plans = LatestSamples(harness.sources["x"]).plan_reads([0], 305)
    assert not plans and (reports[0].second, reports[0].age) == (300, 5)
    assert reports[0].value == pytest.approx(30, abs=0.05)
    [gap] = harness.sources["x"].get_series(0).list_gaps(0, 1000)
    assert (gap.start, gap.end) == (10, 301)


@pytest.mark.parametrize(("position", "first", "waiting"), [(0, 0, 10), (LATEST, 300, 300)])
def test_stream_delivers_a_newest_reading_only_with_its_block(position, first, waiting):
    harness = create_backlog()
    harness.replace_owner()
    stream = OrderedStream(Cursor(Selection(), position), harness.catalog)
    assert [row[1] for row in harness.drain_stream(stream)] == list(range(first, waiting))
    assert stream.build_checkpoint().waiting_count == 1
    harness.commit_records("x", create_block(0, 10, [30] * 300))
    assert [row[1] for row in harness.drain_stream(stream)] == list(range(waiting, 310))


def test_stream_lists_a_waiting_sensor_across_a_change_of_the_inventory():
    harness = create_backlog()
    previous = OrderedStream(Cursor(Selection(), 0), harness.catalog)
    harness.drain_stream(previous)
    stream = OrderedStream(previous.get_cursor(), harness.catalog)
    stream.copy_waiting_sensors(previous)
    assert stream.build_checkpoint() == previous.build_checkpoint()
    assert stream.build_checkpoint().waiting_count == 1
    harness.commit_records("x", create_block(0, 10, [30] * 300))
    harness.drain_stream(stream)
    assert stream.build_checkpoint().waiting_count == 0


def test_newest_reading_does_not_extend_an_installation():
    harness = create_backlog(valid_until=10)
    stream = OrderedStream(Cursor(Selection(), 0), harness.catalog)
    assert len(harness.drain_stream(stream)) == len(harness.read_rows()) == 10


def test_new_owner_reports_a_slow_sensors_newest_reading_behind_an_empty_block():
    harness = create_backlog(interval_seconds=100)
    harness.commit_records("x", create_block(0, 320, [float("nan")] * 10))
    harness.replace_owner()
    reading = read_latest(harness, LatestSamples(harness.sources["x"]), 330)
    assert (reading.age, reading.value) == (30, pytest.approx(30, abs=0.05))


def test_latest_keeps_a_reading_that_was_stored_before_an_earlier_end_was_committed():
    harness = create_backlog(valid_until=290)
    reading = read_latest(harness, LatestSamples(harness.sources["x"]), 305)
    assert (reading.age, reading.value) == (5, pytest.approx(30, abs=0.05))


def test_retired_sensor_is_collected_up_to_its_latest_reading():
    changes = (Change("retired", "kari", 0),)
    harness = create_backlog(valid_until=290, is_end_unsealed=True, changes=changes)
    reading = read_latest(harness, LatestSamples(harness.sources["x"]), 305)
    assert harness.read_rows()[-1][1] == 305 - reading.age == 300
    series = Series(harness.sources["x"].sensors[0], harness.store.get_summary("x"), ())
    harness.commit_records("x", *series.record_symbols(0, 10, np.full(400, 300)))
    rows = harness.drain_stream(OrderedStream(Cursor(Selection(), 0), harness.catalog))
    assert rows == harness.read_rows()
    assert [(row[1], row[3]) for row in rows] == [(second, "ok") for second in range(301)]


def test_latest_omits_an_installation_that_was_emptied_before_it_began():
    harness = create_backlog(valid_from=290, valid_until=290, scheduled_start=1000)
    assert LatestSamples(harness.sources["x"]).plan_reads([0], 305) == ({}, [])


def test_latest_omits_a_reading_that_a_correction_has_excluded():
    harness = create_backlog(valid_until=10, corrections=(Correction(1, 10, 400),))
    assert read_latest(harness, LatestSamples(harness.sources["x"]), 305).age == 296
