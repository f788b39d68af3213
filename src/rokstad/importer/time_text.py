"""Dates, clock times and time zones as loggers and spreadsheets write them."""

import re
from collections.abc import Collection, Sequence
from datetime import datetime, timedelta
from functools import lru_cache
from itertools import islice

from rokstad.importer.zones import ZONE_SUFFIX, parse_timezone

_CLOCK = (
    r"(?P<hour>\d\d?)[:.](?P<minute>[0-5]\d)(?:[:.](?P<second>[0-5]\d(?:[.,]\d{1,9})?))?"
    rf"\s?(?P<meridiem>[AP]M)?\s?(?P<zone>{ZONE_SUFFIX})?"
)
_DATE = (
    r"\d{1,4}[-/]\d\d?[-/]\d{1,4}|\d{1,4}\.\d\d?\.\d{1,4}"
    r"|\d\d?[- ][a-z]{3,9}[- ]\d{2,4}|[a-z]{3,9} \d\d?, \d{4}"
)
# YYYYMMDD HHMM, with or without seconds and colons.
COMPACT_TIME = r"((?:19|20)\d\d)([01]\d)([0-3]\d)[ T_-]([0-2]\d):?([0-5]\d):?([0-5]\d)?"
CLOCK_PATTERN = re.compile(_CLOCK, re.IGNORECASE)
TIMESTAMP_PATTERN = re.compile(
    rf"(?P<date>{_DATE})(?:(?:T|,?\s{{1,3}})(?P<clock>{_CLOCK}))?|{COMPACT_TIME}", re.IGNORECASE
)
# For Arrow, whose \s matches only ASCII. `parse_clock` validates the clock time.
DATE_AND_CLOCK_PATTERN = rf"(?i)^(?P<date>{_DATE})(?:(?:T|,?[\s\p{{Zs}}]{{1,3}})(?P<clock>.+))?$"
TIME_COLUMN_PATTERN = re.compile(
    r"(timestamp|tmstamp|datetime|date|time|dato|tid|tidspunkt)(?![a-z])", re.IGNORECASE
)

_FOUR_DIGIT_FORMATS = (
    *("%Y-%m-%d", "%d-%m-%Y", "%m-%d-%Y", "%d/%m/%Y", "%m/%d/%Y", "%d.%m.%Y"),
    *("%d-%b-%Y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%Y/%m/%d", "%Y.%m.%d"),
)
_DATE_FORMATS = (
    *_FOUR_DIGIT_FORMATS,
    *(date_format.replace("%Y", "%y") for date_format in _FOUR_DIGIT_FORMATS),
)
_MAX_SAMPLED_DATES = 1000


def select_date_formats(dates: Collection[str], candidates: Sequence[str] = ()) -> list[str]:
    """Return those of the `candidates`, by default of all formats, that parse the most `dates`."""
    sample = list(islice(dates, _MAX_SAMPLED_DATES))
    formats: list[str] = []
    min_failure_count = len(sample)
    for date_format in candidates or _DATE_FORMATS:
        failures = (date for date in sample if parse_date(date, date_format) is None)
        failure_count = len(list(islice(failures, min_failure_count + 1)))
        if failure_count < min_failure_count:
            formats, min_failure_count = [], failure_count
        if failure_count == min_failure_count:
            formats.append(date_format)
    return formats


def list_distinct_formats(dates: Collection[str], date_formats: Sequence[str]) -> list[str]:
    """Return the first of `date_formats` for each distinct way to read `dates`."""
    formats: dict[tuple[datetime | None, ...], str] = {}
    for date_format in date_formats:
        formats.setdefault(tuple(parse_date(date, date_format) for date in dates), date_format)
    return list(formats.values())


def parse_clock(text: str) -> tuple[timedelta, timedelta | None] | None:
    """Return the time since midnight and any UTC offset in `text`, or None if it is invalid."""
    if (match := CLOCK_PATTERN.fullmatch(text)) is None:
        return None
    hour = int(match["hour"])
    if match["meridiem"]:
        is_afternoon = match["meridiem"].upper() == "PM"
        if hour > (23 if is_afternoon else 12):
            return None
        hour = hour % 12 + 12 * is_afternoon
    seconds = float((match["second"] or "0").replace(",", "."))
    clock = timedelta(hours=hour, minutes=int(match["minute"]), seconds=seconds)
    # Campbell loggers can write midnight as 24:00 of the previous day.
    if clock > timedelta(days=1):
        return None
    return clock, parse_timezone(match["zone"]).utcoffset(None) if match["zone"] else None


@lru_cache(maxsize=1 << 16)
def parse_date(text: str, date_format: str) -> datetime | None:
    """Return the midnight of the date in `text`, or None if it is invalid."""
    try:
        return datetime.strptime(text, date_format)
    except (ValueError, re.error):
        return None
