"""Order, completeness and resumption of streams."""

import itertools
from unittest.mock import Mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.alarms.state import CHECKPOINT_KEY
from rokstad.delivery.cursor import LATEST, Cursor, decode_cursor
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MIN_SECOND, convert_to_datetime
from rokstad.delivery.views import WaitingSensor
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.records import LostRange, SeriesStart, StateRecord
from rokstad.storage.store import Store
from tests.support.delivery import DeliveryHarness, create_block, create_sensor

SENSORS = [create_sensor("a", "x", 0), create_sensor("b", "x", 1), create_sensor("c", "y", 0)]
MOVED = [create_sensor("a", "x", 0, valid_until=10), create_sensor("a", "y", 0, valid_from=10)]
# The series cross an hour, at which catch-up reads are cut.
FIRST = 3580
# The end of the series.
LAST = 3620


def open_stream(harness, start=MIN_SECOND):
    return OrderedStream(Cursor(Selection(), start), harness.catalog)


def resume_stream(stream, catalog):
    return OrderedStream(decode_cursor(stream.build_checkpoint().cursor), catalog)


def list_keys(rows):
    return [row[:2] for row in rows]


@st.composite
def generate_commits(draw):
    """Return the records of all sensors in any order, with overlapping retransmissions."""
    commits = []
    for index, sensor in enumerate(SENSORS):
        commits.append((sensor.link, SeriesStart(sensor.address, FIRST)))
        for _ in range(draw(st.integers(1, 2))):
            edges = sorted({FIRST, LAST, *draw(st.lists(st.integers(FIRST, LAST), max_size=5))})
            for start, end in itertools.pairwise(edges):
                values = np.arange(start, end) + 1000 * index
                commits.append((sensor.link, create_block(sensor.address, start, values)))
    return draw(st.permutations(commits))


@settings(derandomize=True, deadline=None, max_examples=80)
@given(generate_commits(), st.sampled_from([MIN_SECOND, FIRST - 5, FIRST + 7]), st.randoms())
def test_any_commit_order_failover_and_resumption_give_each_reading_once(commits, start, rng):
    harness = DeliveryHarness(SENSORS)
    stream, rows = open_stream(harness, start), []
    for link, record in commits:
        harness.commit_records(link, record)
        action = rng.choice(["poll", "resume", "fail_over", "drop_batch"])
        if action == "fail_over":
            harness.replace_owner()
        elif action == "drop_batch":
            resumed = resume_stream(stream, harness.catalog)
            harness.poll_stream(stream)
            stream = resumed
        else:
            rows += harness.poll_stream(stream, max_rows=rng.choice([1, 1000]))[0]
            stream = resume_stream(stream, harness.catalog) if action == "resume" else stream
    rows += harness.drain_stream(stream)
    for index, sensor in enumerate(SENSORS):
        series = [row for row in rows if row[0] == sensor.sensor_id]
        assert [row[1] for row in series] == list(range(max(start, FIRST), LAST))
        assert all(abs(row[2] - row[1] - 1000 * index) <= 0.05 for row in series)


def test_only_the_undecoded_sensor_waits_and_the_checkpoint_names_it():
    harness = DeliveryHarness(SENSORS)
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1]), create_block(0, 2, [3]))
    harness.commit_records("x", SeriesStart(1, 0), create_block(1, 0, [1, 2, 3]))
    harness.commit_records("y", create_block(0, 5, [1]))
    stream = open_stream(harness)
    assert sorted(list_keys(harness.drain_stream(stream))) == [
        ("a", 0),
        ("b", 0),
        ("b", 1),
        ("b", 2),
    ]
    assert stream.build_checkpoint().waiting == [
        WaitingSensor("a", convert_to_datetime(1)),
        WaitingSensor("c", None),
    ]


def test_block_that_only_the_owner_has_stored_is_withheld():
    harness = DeliveryHarness(SENSORS)
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 1, [2]))
    harness.store.write({"x": [create_block(0, 0, [1])]})
    assert harness.drain_stream(open_stream(harness)) == []


def test_states_and_special_values():
    harness = DeliveryHarness(SENSORS)
    block = create_block(0, 1, [np.nan, -np.inf, 1.7e308])
    harness.commit_records("x", SeriesStart(0, 0), LostRange(0, 0, 1), block)
    assert [row[2:] for row in harness.drain_stream(open_stream(harness))] == [
        (None, "lost"),
        (None, "no_reading"),
        (-np.inf, "ok"),
        (1.7e308, "ok"),
    ]


def test_covered_range_that_the_store_lacks_is_an_error():
    harness = DeliveryHarness(SENSORS)
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1]))
    harness.replace_owner()
    harness.store = Store(None)
    with pytest.raises(UnavailableError, match="repairing"):
        harness.drain_stream(open_stream(harness))


def test_latest_begins_at_the_newest_reading_and_reads_later_series_in_full():
    harness = DeliveryHarness(SENSORS)
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 5, [1, 2, 3]))
    harness.commit_records("x", SeriesStart(1, 0), create_block(1, 0, [1, 2, 3]))
    stream = open_stream(harness, LATEST)
    assert list_keys(harness.drain_stream(stream, max_rows=1)) == [("a", 7), ("b", 2)]
    harness.commit_records("y", SeriesStart(0, 8), create_block(0, 8, [1, 2]))
    assert list_keys(harness.drain_stream(stream)) == [("c", 8), ("c", 9)]


def test_sensors_added_after_the_cursor_appear():
    harness = DeliveryHarness(SENSORS)
    for sensor in SENSORS:
        records = SeriesStart(sensor.address, 0), create_block(sensor.address, 0, [1])
        harness.commit_records(sensor.link, *records)
    stream = OrderedStream(Cursor(Selection()), Catalog(group_by_link(SENSORS[:1]), generation=0))
    assert list_keys(harness.drain_stream(stream)) == [("a", 0)]
    resumed = resume_stream(stream, harness.catalog)
    assert list_keys(harness.drain_stream(resumed)) == [("b", 0), ("c", 0)]


@pytest.mark.parametrize("generation", [0, 1])
def test_cursor_with_unknown_sensors_gets_a_retryable_error(generation):
    stream = open_stream(DeliveryHarness(SENSORS))
    with pytest.raises(UnavailableError):
        resume_stream(stream, Catalog(group_by_link(SENSORS[:1]), generation))


def test_moved_sensor_continues_only_after_its_old_installation():
    harness = DeliveryHarness(MOVED)
    harness.commit_records("y", SeriesStart(0, 8), create_block(0, 8, [2] * 12))
    stream = open_stream(harness)
    assert harness.drain_stream(stream) == []
    assert stream.build_checkpoint().waiting_count == 1
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 10))
    rows = harness.drain_stream(stream)
    assert [(row[1], round(row[2])) for row in rows] == [(t, 1 + t // 10) for t in range(20)]


def test_backdated_move_repeats_nothing():
    harness = DeliveryHarness(MOVED)
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 13))
    harness.commit_records("y", SeriesStart(0, 10), create_block(0, 10, [2] * 5))
    stream = OrderedStream(Cursor(Selection()), Catalog(group_by_link(SENSORS[:1]), generation=0))
    rows = harness.drain_stream(stream)
    rows += harness.drain_stream(resume_stream(stream, harness.catalog))
    assert [row[1] for row in rows] == list(range(15))


def test_moved_sensor_belongs_to_the_selection_of_its_first_link():
    other = create_sensor("b", "y", 1)
    catalog = Catalog(group_by_link([*MOVED, other]), 1)
    assert catalog.select_installations(Selection(origin_link="x")) == MOVED
    assert catalog.select_installations(Selection(origin_link="y")) == [other]
    assert not Catalog(group_by_link(MOVED), 1).select_installations(Selection(origin_link="y"))


def test_wait_is_planned_again_only_after_a_record_that_can_end_it():
    harness = DeliveryHarness([create_sensor("a", "x", 0)])
    stream, source = OrderedStream(Cursor(Selection()), harness.catalog), harness.sources["x"]
    source.get_series = Mock(side_effect=source.get_series)

    def poll_after(*records):
        source.get_series.reset_mock()
        harness.commit_records("x", *records)
        seconds = [row[1] for row in harness.poll_stream(stream)[0]]
        return seconds, stream.build_checkpoint().waiting_count, source.get_series.called

    checkpoint = StateRecord(CHECKPOINT_KEY, (1, 1), b"")
    assert poll_after(create_block(0, 2, [1])) == ([], 1, True)
    assert poll_after(checkpoint) == ([], 1, False)
    assert poll_after(SeriesStart(0, 0)) == ([], 1, True)
    assert poll_after(create_block(0, 3, [1]), checkpoint) == ([], 1, False)
    assert poll_after(create_block(0, 0, [1])) == ([0], 1, True)
    assert poll_after(StateRecord("other", (1, 1), b"")) == ([], 1, False)
    source.scan_summary()
    assert poll_after() == ([], 1, False)
    source.note_records = Mock()  # A repair changes the summary without any record.
    harness.commit_records("x", create_block(0, 1, [1]))
    source.scan_summary()
    assert [row[1] for row in harness.drain_stream(stream)] == [1, 2, 3]
