"""Conversion between RFC 3339 text, datetimes and Unix seconds."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta, tzinfo
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from rokstad.errors import InvalidInputError
from rokstad.protocol.seconds import MAX_SECOND as MAX_SECOND
from rokstad.protocol.seconds import MIN_SECOND as MIN_SECOND
from rokstad.protocol.seconds import UNIX_EPOCH as UNIX_EPOCH
from rokstad.protocol.seconds import convert_to_datetime as convert_to_datetime
from rokstad.protocol.seconds import format_time as format_time

_SECOND = timedelta(seconds=1)
# `datetime.fromisoformat` takes any character after a date for the separator, even a sign or digit.
_TIME_PATTERN = re.compile(
    r"\d{4}-\d\d-\d\d(?P<time>[T ]\d\d:\d\d(:\d\d([.,]\d+)?)?(Z|[+-]\d\d(:?[0-5]\d){0,2})?)?"
)


def convert_optional_second(second: int | None) -> datetime | None:
    """Return the UTC datetime of a Unix second, or None for None."""
    return None if second is None else convert_to_datetime(second)


def format_duration(seconds: int) -> str:
    """Return `seconds` in the largest unit that divides them, such as "90 min"."""
    units = (86_400, "d"), (3600, "h"), (60, "min"), (1, "s")
    return next(f"{seconds // length} {unit}" for length, unit in units if seconds % length == 0)


def parse_zone(name: str) -> ZoneInfo:
    """Return the IANA time zone `name`."""
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError, TypeError, RecursionError):
        raise InvalidInputError(
            f"timezone must be an IANA name such as Europe/Oslo, got {name[:80]!r}"
        ) from None


def parse_time(name: str, text: str, zone: tzinfo = UTC) -> int:
    """Return the first Unix second at or after `text`. A time with no offset is in `zone`."""
    parsed = None
    if match := _TIME_PATTERN.fullmatch(text.upper()):
        with suppress(ValueError):
            parsed = datetime.fromisoformat(match[0])
    if match is None or parsed is None:
        raise InvalidInputError(
            f"{name} must be an RFC 3339 time such as 2026-01-31T12:00:00Z, got {text[:80]!r}"
        )
    parsed = parsed.replace(tzinfo=parsed.tzinfo or zone)
    if match["time"] and parsed.utcoffset() != parsed.replace(fold=1).utcoffset():
        raise InvalidInputError(
            f"{name} needs an offset, because the clocks of {zone} skip or repeat {text[:80]!r}"
        )
    second = -((UNIX_EPOCH - parsed) // _SECOND)
    return min(max(second, MIN_SECOND), MAX_SECOND)


def parse_time_range(start: str | None, end: str | None) -> tuple[int, int]:
    """Return `[start, end)` in Unix seconds. None leaves that side open."""
    start_second = MIN_SECOND if start is None else parse_time("start", start)
    end_second = MAX_SECOND if end is None else parse_time("end", end)
    if end_second < start_second:
        raise InvalidInputError(f"end must not be before start, got {start=}, {end=}")
    return start_second, end_second
