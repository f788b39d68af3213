"""A backlog is one gap per sensor, however many newest readings arrive ahead of it."""

import pytest

from rokstad.delivery.cursor import LATEST, Cursor
from rokstad.delivery.latest import LatestSamples
from rokstad.delivery.selection import Selection
from rokstad.delivery.stream import OrderedStream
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N79: latest keeps a newest reading after valid_until, for which queries have no row",
)
def test_query_has_a_row_for_the_latest_reading_of_a_retired_sensor():
    harness = create_backlog(valid_until=290)
    reading = read_latest(harness, LatestSamples(harness.sources["x"]), 305)
    assert 305 - reading.age in [row[1] for row in harness.read_rows()]


def test_latest_omits_an_installation_that_was_emptied_before_it_began():
    harness = create_backlog(valid_from=290, valid_until=290, is_end_redated=True)
    assert LatestSamples(harness.sources["x"]).plan_reads([0], 305) == ({}, [])
