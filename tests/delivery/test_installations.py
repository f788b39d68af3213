"""Streams, queries and gaps across the end of an installation."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rokstad.delivery.cursor import LATEST, Cursor, decode_cursor
from rokstad.delivery.selection import Catalog, Selection, select_device
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.records import SeriesStart, StateRecord
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.delivery import DeliveryHarness, create_block, create_sensor

OLD = create_sensor("a", "x", 0, valid_until=10)
NEW = create_sensor("a", "y", 0, valid_from=10, error_bound=0.001)


def commit_series(harness, sensor, start, end, value=1.0):
    block = create_block(sensor.address, start, [value] * (end - start), sensor.error_bound)
    harness.commit_records(sensor.link, SeriesStart(sensor.address, start), block)


def change_inventory(harness, stream, *sensors):
    """Apply a new inventory, and return the resumed stream."""
    harness.catalog = Catalog(group_by_link(sensors), harness.catalog.generation + 1)
    harness.replace_owner()
    return OrderedStream(decode_cursor(stream.build_checkpoint().cursor), harness.catalog)


def open_stream(harness, start=MIN_SECOND):
    return OrderedStream(Cursor(Selection(), start), harness.catalog)


def list_states(rows):
    return [(row[1], row[3]) for row in rows]


def expand_states(*runs):
    return [(second, state) for start, end, state in runs for second in range(start, end)]


def list_gaps(harness, sensor, now):
    gaps = harness.get_series(sensor).list_gaps(MIN_SECOND, MAX_SECOND, now)
    return [(gap.start, gap.end, gap.is_lost) for gap in gaps]


def test_readings_after_a_backdated_end_stay_visible():
    harness = DeliveryHarness([replace(OLD, is_end_unsealed=True), NEW])
    commit_series(harness, OLD, 0, 15)
    assert list_states(harness.read_rows()) == expand_states((0, 15, "ok"))
    commit_series(harness, NEW, 17, 20)
    expected = expand_states((0, 15, "ok"), (15, 17, "no_reading"), (17, 20, "ok"))
    assert list_states(harness.read_rows()) == expected
    assert list_states(harness.drain_stream(open_stream(harness))) == expected


def test_seconds_before_the_new_first_sample_are_counted_and_each_bound_applies():
    harness = DeliveryHarness([OLD, NEW])
    commit_series(harness, OLD, 0, 10, 1.0)
    commit_series(harness, NEW, 14, 20, 2.012)
    [row] = harness.read_rows(step=60)
    assert row[2:] == pytest.approx((0.999, 1.379, 2.012, 16, 4, 0, 0, 0), abs=0.001)
    assert harness.drain_stream(open_stream(harness))[-1][2] == pytest.approx(2.012, abs=0.001)


@pytest.mark.parametrize("old_end", [None, 7])
def test_stream_waits_for_the_backlog_until_it_is_delivered(old_end):
    harness = DeliveryHarness([OLD, NEW])
    if old_end:
        commit_series(harness, OLD, 0, old_end)
    commit_series(harness, NEW, 10, 5000)
    stream = open_stream(harness)
    rows = harness.drain_stream(stream)
    assert len(rows) == (old_end or 0)
    assert [each.sensor_id for each in stream.build_checkpoint().waiting] == ["a"]
    assert list_gaps(harness, OLD, now=9) == []
    assert list_gaps(harness, OLD, now=10) == [(old_end or MIN_SECOND, 10, False)]
    assert list_states(harness.read_rows(7, 10)) == expand_states((old_end or 9, 10, "undecoded"))
    commit_series(harness, OLD, 0, 10)
    assert list_states(rows + harness.drain_stream(stream)) == expand_states((0, 5000, "ok"))


@pytest.mark.parametrize(("old_end", "lost_start"), [(None, 9), (7, 7)])
def test_abandoned_backlog_is_lost_once_the_owner_has_a_read_quorum(old_end, lost_start):
    harness = DeliveryHarness([OLD, NEW])
    if old_end:
        commit_series(harness, OLD, 0, old_end)
    commit_series(harness, NEW, 10, 12)
    stream = open_stream(harness)
    harness.drain_stream(stream)
    stream = change_inventory(harness, stream, replace(OLD, is_abandoned=True), NEW)
    assert harness.drain_stream(stream, has_read_quorum=False) == []
    expected = expand_states((lost_start, 10, "lost"), (10, 12, "ok"))
    assert list_states(harness.drain_stream(stream)) == expected
    assert list_states(harness.read_rows(7)) == expected
    assert list_gaps(harness, OLD, now=10) == [(lost_start, 10, True)]


def test_waiting_stream_follows_a_boundary_that_moves_back():
    harness = DeliveryHarness([OLD, NEW])
    commit_series(harness, OLD, 0, 4)
    commit_series(harness, NEW, 10, 12)
    stream = open_stream(harness)
    rows = harness.drain_stream(stream)
    moved = replace(OLD, valid_until=4), replace(NEW, valid_from=4)
    stream = change_inventory(harness, stream, *moved)
    commit_series(harness, NEW, 4, 10)
    assert list_states(rows + harness.drain_stream(stream)) == expand_states((0, 12, "ok"))


@pytest.mark.parametrize("old_end", [4, 17, 20])
def test_stream_and_query_follow_a_replacement_that_is_repeated_after_a_restore(old_end):
    harness = DeliveryHarness([OLD, NEW])
    commit_series(harness, OLD, 0, 10)
    commit_series(harness, NEW, 10, 14, 2.0)
    stream = open_stream(harness)
    rows = harness.drain_stream(stream)

    # The restored cluster has collected the old device until `old_end`.
    repeated = replace(OLD, valid_until=20), replace(NEW, valid_from=20)
    harness = DeliveryHarness(repeated)
    commit_series(harness, OLD, 0, old_end)
    harness.commit_records("y", SeriesStart(0, 10), create_block(0, 20, [2.0] * 5, NEW.error_bound))
    stream = change_inventory(harness, stream, *repeated)
    rows += harness.drain_stream(stream)

    stream = change_inventory(harness, stream, OLD, NEW)
    commit_series(harness, OLD, 0, 10)
    commit_series(harness, NEW, 10, 20, 2.0)
    assert list_states(rows + harness.drain_stream(stream)) == expand_states((0, 25, "ok"))
    for result in (harness.read_rows(), harness.drain_stream(open_stream(harness))):
        assert [round(row[2]) for row in result] == [1] * 10 + [2] * 15
    old_rows = harness.read_rows(sensors=select_device(harness.catalog.links["x"], OLD.address))
    assert [round(row[2]) for row in old_rows] == [1] * max(10, old_end)


@pytest.mark.parametrize("has_new_readings", [False, True])
def test_latest_begins_in_the_newest_installation_that_has_readings(has_new_readings):
    harness = DeliveryHarness([OLD, NEW])
    commit_series(harness, OLD, 0, 7)
    if has_new_readings:
        commit_series(harness, NEW, 10, 12)
    stream = open_stream(harness, LATEST)
    rows = harness.drain_stream(stream) + harness.drain_stream(stream)
    commit_series(harness, OLD, 0, 10)
    commit_series(harness, NEW, 10, 14)
    rows += harness.drain_stream(stream)
    assert [row[1] for row in rows] == list(range(11 if has_new_readings else 6, 14))


def test_expired_installation_that_never_reported_delays_nothing():
    harness = DeliveryHarness([OLD, NEW])
    commit_series(harness, NEW, 10, 30)
    for link in "xy":
        harness.commit_records(link, StateRecord(HORIZON_KEY, (1, 1), encode_horizon(20)))
    harness.replace_owner()
    assert list_states(harness.drain_stream(open_stream(harness))) == expand_states((20, 30, "ok"))
    assert list_states(harness.read_rows()) == expand_states((20, 30, "ok"))
    assert list_gaps(harness, OLD, now=30) == []


@settings(derandomize=True, deadline=None, max_examples=100)
@given(st.randoms())
def test_any_chain_of_installations_has_one_row_per_second_and_every_stored_reading(rng):
    boundaries = [None, *sorted(rng.randrange(5, 40) for _ in range(3)), None]
    links = [rng.choice("xy") for _ in range(4)]
    sensors = [
        create_sensor(
            "a",
            link,
            links[:index].count(link),
            valid_from=boundaries[index],
            valid_until=boundaries[index + 1],
        )
        for index, link in enumerate(links)
    ]
    harness, stored, position = DeliveryHarness(sensors), set(), 0
    stream, rows = open_stream(harness), []
    for sensor in sensors:
        start = max(position, sensor.valid_from or 0) + rng.randrange(3)
        end = (sensor.valid_until or 60) - rng.randrange(5)
        if start < end and (sensor is sensors[-1] or rng.random() < 0.7):
            commit_series(harness, sensor, start, end)
            stored, position = stored | set(range(start, end)), end
        rows += harness.drain_stream(stream, max_rows=rng.choice([1, 100]))
    abandoned = [replace(sensor, is_abandoned=True) for sensor in sensors[:-1]]
    rows += harness.drain_stream(change_inventory(harness, stream, *abandoned, sensors[-1]))
    assert [row[1] for row in rows] == list(range(rows[0][1], position))
    assert {row[1] for row in rows if row[3] == "ok"} == stored
    assert rows == harness.read_rows()
