"""A query that is continued after its series have changed."""

import random

import pytest

from rokstad.delivery.snapshots import decode_snapshot
from rokstad.errors import ConflictError, InvalidInputError
from rokstad.protocol.records import SeriesStart
from tests.support.delivery import DeliveryHarness, create_block, create_sensor, list_rows

SENSORS = [create_sensor("a", "x", 0), create_sensor("b", "x", 1), create_sensor("c", "y", 0)]
# The series cross an hour, at which the order of the rows returns to the first sensor.
FIRST = 3590
LAST = 3620


def create_harness(ends, sensors=SENSORS, first=FIRST):
    harness = DeliveryHarness(sensors)
    for sensor, end in zip(sensors, ends, strict=True):
        block = create_block(sensor.address, first, range(first, end))
        harness.commit_records(sensor.link, SeriesStart(sensor.address, first), block)
    return harness


def continue_query(harness, last_row, snapshot=None, **options):
    plan = harness.plan_query(**options)
    plan.continue_result(harness.catalog, last_row[:2], snapshot)
    return list_rows(harness.execute_query(plan))


@pytest.mark.parametrize("step", [None, 1, 7])
@pytest.mark.parametrize("seed", range(3))
def test_snapshot_gives_the_remaining_rows_of_the_first_result(seed, step):
    first = create_harness(random.Random(seed).choices(range(FIRST + 1, LAST), k=3))
    snapshot = decode_snapshot(first.plan_query(step=step).encode_snapshot())
    extended = [*SENSORS[:2], create_sensor("added", "x", 2), SENSORS[2]]
    later, rows = create_harness([LAST] * 4, extended), first.read_rows(step=step)
    sensors = snapshot.select_installations(extended)
    for index, row in enumerate(rows):
        expected = [pytest.approx(each) for each in rows[index + 1 :]]
        assert continue_query(later, row, snapshot, step=step, sensors=sensors) == expected


def test_result_whose_remaining_rows_have_expired_fails():
    snapshot = decode_snapshot(create_harness([LAST] * 3).plan_query().encode_snapshot())
    with pytest.raises(ConflictError):
        continue_query(create_harness([LAST] * 3, first=3600), ("c", FIRST), snapshot)


@pytest.mark.parametrize("last_row", [("b", FIRST), ("a", 3600)])
def test_row_alone_does_not_continue_other_series_in_a_later_hour(last_row):
    with pytest.raises(InvalidInputError, match="snapshot is required"):
        continue_query(create_harness([LAST] * 3), last_row)


@pytest.mark.parametrize("options", [{"sensors": SENSORS[:1]}, {"end": 3600}])
def test_row_alone_continues_one_series_or_one_hour(options):
    harness = create_harness([LAST] * 3)
    rows = harness.read_rows(**options)
    for index, row in enumerate(rows):
        assert continue_query(harness, row, **options) == rows[index + 1 :]
