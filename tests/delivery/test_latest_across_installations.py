"""`latest` of a slow sensor whose newest installation has reported no sample yet."""

import math

import pytest
from msgspec.structs import replace

from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.messages import LatestReport
from rokstad.delivery.overview import build_latest_list, find_unselected_predecessors
from rokstad.delivery.selection import Catalog, Selection
from tests.support.delivery import create_sensor


def read_latest(now, value=math.nan, links="xyz", **fields):
    """The first of three installations, each on its own link, has sampled 12.5 at second 50."""
    fields = {"interval_seconds": 3600} | fields
    sensors = [
        create_sensor("a", "x", 0, valid_until=100, interval_seconds=3600, error_bound=0.5),
        create_sensor("a", "y", 0, valid_from=100, valid_until=200, interval_seconds=3600),
        create_sensor("a", "z", 0, valid_from=200, **fields),
    ]
    samples = {"x": (50, 12.5), "y": (199, math.nan), "z": (now, value)}
    reports = {link: {0: LatestReport(*samples[link], now - samples[link][0])} for link in links}
    return build_latest_list(sensors, reports, 60, AnnotationIndex()).readings[0]


@pytest.mark.parametrize(("now", "is_stale"), [(300, False), (4000, True), (90_049, True)])
def test_latest_keeps_the_sample_of_an_earlier_installation(now, is_stale):
    reading = read_latest(now)
    assert (reading.value, reading.state, reading.error_bound) == (12.5, "ok", 0.5)
    assert (reading.age, reading.is_stale) == (now - 50, is_stale)


@pytest.mark.parametrize(
    ("now", "arguments", "expected"),
    [
        pytest.param(300, {"value": 1.0}, 1.0, id="newer sample"),
        pytest.param(90_050, {}, None, id="overdue by a day"),
        pytest.param(300, {"interval_seconds": 1}, None, id="samples every second"),
        pytest.param(300, {"unit": "other"}, None, id="other unit"),
        pytest.param(300, {"links": "xz"}, None, id="unavailable link between"),
    ],
)
def test_latest_omits_an_outdated_sample_of_an_earlier_installation(now, arguments, expected):
    assert read_latest(now, **arguments).value == expected


@pytest.mark.parametrize(
    ("now", "arguments", "has_timestamp"),
    [
        pytest.param(300, {"links": "yz"}, False, id="first link"),
        pytest.param(300, {"links": "xz"}, False, id="second link"),
        pytest.param(300, {"links": "z", "value": 1.0}, True, id="newer sample"),
        pytest.param(300, {"links": "z", "interval_seconds": 1}, True, id="samples every second"),
        pytest.param(300, {"links": "z", "unit": "other"}, True, id="other unit"),
        pytest.param(90_200, {"links": "z"}, True, id="overdue by a day"),
    ],
)
def test_latest_has_no_reading_while_the_sample_can_be_on_an_unavailable_link(
    now, arguments, has_timestamp
):
    assert (read_latest(now, **arguments).timestamp is not None) == has_timestamp


@pytest.mark.parametrize(
    ("selection", "report", "expected_links"),
    [
        (Selection(links=("y",)), LatestReport(300, math.nan, 0), ["x"]),
        (Selection(links=("y",)), LatestReport(300, 1.0, 0), []),
        (Selection(links=("y",)), LatestReport(300, math.nan, 90_000), []),
        (Selection(links=("y",), dams=("other",)), LatestReport(300, math.nan, 0), []),
        (Selection(links=("x", "y")), LatestReport(300, math.nan, 0), []),
    ],
)
def test_former_link_is_surveyed_only_for_a_missing_sample(selection, report, expected_links):
    earlier = create_sensor("a", "x", 0, valid_until=100, interval_seconds=3600)
    later = replace(earlier, link="y", dam="other", valid_from=100, valid_until=None)
    catalog = Catalog({"x": [earlier], "y": [later]}, 1)
    sensors = catalog.select_installations(selection)
    predecessors = find_unselected_predecessors(catalog, selection, sensors, {"y": {0: report}})
    assert [sensor.link for sensor in predecessors] == expected_links


def test_former_link_is_not_surveyed_after_a_sample_on_the_new_one():
    earlier = create_sensor("a", "x", 0, valid_until=100, interval_seconds=3600)
    moved = replace(earlier, link="y", valid_from=100, valid_until=200)
    reconfigured = replace(moved, address=1, valid_from=200, valid_until=None)
    catalog = Catalog({"x": [earlier], "y": [moved, reconfigured]}, 1)
    selection = Selection(links=("y",))
    reports = {"y": {0: LatestReport(150, 1.0, 150), 1: LatestReport(300, math.nan, 0)}}
    sensors = catalog.select_installations(selection)
    assert not find_unselected_predecessors(catalog, selection, sensors, reports)
