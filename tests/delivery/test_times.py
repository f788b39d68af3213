"""Times and zones in requests and options."""

from zoneinfo import ZoneInfo

import pytest

from rokstad.delivery.times import parse_step, parse_time, parse_zone
from rokstad.errors import InvalidInputError


@pytest.mark.parametrize(
    "text",
    [
        "2026-01-01+01:00",
        "2026-01-01-05:00",
        "20260101120000",
        "2026",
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


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("0", 0),
        ("1771101200", 1771101200),
        ("1771101199.25", 1771101200),
        ("1771101200000", 1771101200),
        ("1771101199001", 1771101200),
        ("1771101200000000", 1771101200),
        ("1771101199000000001", 1771101200),
        ("946684800000", 946684800),
        ("-315619200", -315619200),
    ],
)
def test_unix_time_has_the_unit_of_its_length(text, expected):
    assert parse_time("start", text) == expected


@pytest.mark.parametrize(
    ("text", "expected"),
    [("30", 30), ("30s", 30), ("200ms", 1), ("1h30m", 5400), ("5 min", 300), ("2w", 1_209_600)],
)
def test_step_is_seconds_or_a_duration(text, expected):
    assert parse_step("step", text) == expected


@pytest.mark.parametrize(
    "text", ["", "0", "-5", "1.5", "1M", "367d", "s", "٣", "9" * 5000], ids=len
)
def test_other_steps_are_refused_with_examples(text):
    with pytest.raises(InvalidInputError, match=r"step must be .* such as 30, 30s"):
        parse_step("step", text)
