"""Times and zones in requests and options."""

from zoneinfo import ZoneInfo

import pytest

from rokstad.delivery.times import parse_time, parse_zone
from rokstad.errors import InvalidInputError


@pytest.mark.parametrize(
    "text",
    [
        "2026-01-01+01:00",
        "2026-01-01-05:00",
        "1771101200000",
        "20260101",
        "2026-01-01T12.5",
        "2026-01-01T12:30.5",
        "2026-03-29T02:30",
        "2026-10-25T02:30",
    ],
)
def test_text_that_is_not_one_time_is_refused(text):
    with pytest.raises(InvalidInputError, match="start"):
        parse_time("start", text, ZoneInfo("Europe/Oslo"))


@pytest.mark.parametrize(
    "text", ["1970-01-02", "1970-01-02 00:00", "1970-01-02t00:00:00.0z", "1970-01-02T01:00:00+0100"]
)
def test_usual_forms_of_a_time_are_accepted(text):
    assert parse_time("start", text) == 86_400


@pytest.mark.parametrize(
    "name", ["__init__/x", "Europe/__init__/x", "Europe", "a/" * 2000 + "b"], ids=len
)
def test_path_that_is_no_zone_is_refused(name):
    with pytest.raises(InvalidInputError, match="IANA"):
        parse_zone(name)
