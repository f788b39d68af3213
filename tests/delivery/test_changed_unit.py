"""A retired sensor id that was added again with another unit."""

from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.messages import LatestReport
from rokstad.delivery.overview import build_latest_list
from rokstad.protocol.records import SeriesStart
from tests.support.delivery import DeliveryHarness, create_block, create_sensor

SENSORS = [
    create_sensor("weir", "x", 0, unit="m3/s", valid_until=15),
    create_sensor("weir", "x", 1, unit="l/s", valid_from=15, valid_until=18),
    create_sensor("weir", "x", 2, unit="l/s", valid_from=18),
]


def read_means(old_values):
    """Return the rounded mean and the `ok_count` per 10 s."""
    harness = DeliveryHarness(SENSORS)
    for address, start, values in (0, 0, old_values), (1, 15, [2000] * 3), (2, 18, [2000] * 12):
        block = create_block(address, start, values)
        harness.commit_records("x", SeriesStart(address, start), block)
    return [(row[3] and round(row[3]), row[5]) for row in harness.read_rows(step=10)]


def test_interval_with_values_in_two_units_has_no_statistics():
    assert read_means([2] * 15) == [(2, 10), (None, 10), (2000, 10)]
    assert read_means([2] * 10 + [float("nan")] * 5) == [(2, 10), (2000, 5), (2000, 10)]


def test_latest_has_no_reading_in_an_earlier_unit():
    body = build_latest_list(SENSORS, {"x": {0: LatestReport(14, 2.0, 0)}}, 60, AnnotationIndex())
    assert body.readings[0].value is None


def test_latest_has_the_present_unit_until_a_scheduled_change():
    body = build_latest_list(SENSORS, {"x": {0: LatestReport(5, 2.0, 3)}}, 60, AnnotationIndex())
    assert body.readings[0].value == 2.0
