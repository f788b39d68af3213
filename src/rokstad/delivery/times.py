"""Conversion between RFC 3339 text, datetimes and Unix seconds."""

import math
import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta, tzinfo
from fractions import Fraction
from typing import Literal, cast, get_args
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

# Unix time, whose unit follows from its length. Shorter numbers could be years or dates.
_EPOCH_PATTERN = re.compile(
    r"0|-?(?P<digits>\d{9,10}|\d{12,13}|\d{16}|\d{19})(\.\d{1,9})?", re.ASCII
)
_DURATION_UNITS = {"ms": 0.001, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86_400}
_DURATION_UNITS |= {"w": 7 * 86_400, "y": 365 * 86_400}
_DURATION_PART = r"(\d{1,12}) ?(ms|min|[smhdwy]) ?"

CalendarUnit = Literal["day", "week", "month", "year"]
MAX_STEP_SECONDS = 366 * 86_400


def convert_optional_second(second: int | None) -> datetime | None:
    """Return the UTC datetime of a Unix second, or None for None."""
    return None if second is None else convert_to_datetime(second)


def format_duration(seconds: int) -> str:
    """Return `seconds` in the largest unit that divides them, such as "90 min"."""
    units = (86_400, "d"), (3600, "h"), (60, "min"), (1, "s")
    return next(f"{seconds // length} {unit}" for length, unit in units if seconds % length == 0)


def parse_step(name: str, step: int | str) -> int | CalendarUnit:
    """Return a calendar unit, or the seconds of a number or of a duration such as "1h30m"."""
    if (text := str(step)) in get_args(CalendarUnit):
        return cast(CalendarUnit, text)
    seconds, duration = 0, f"{text}s" if text.isdecimal() else text
    if re.fullmatch(f"({_DURATION_PART}){{1,8}}", duration, re.ASCII):
        parts = re.findall(_DURATION_PART, duration)
        # Grafana asks for fractions of a second when it is zoomed in.
        seconds = math.ceil(sum(int(count) * _DURATION_UNITS[unit] for count, unit in parts))
    if not 1 <= seconds <= MAX_STEP_SECONDS:
        raise InvalidInputError(
            f"{name} must be from 1 s to 366 days, such as 30, 30s, 5m, 1h or 7d, or one of day, "
            f"week, month and year, got {text[:80]!r}"
        )
    return seconds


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
    if epoch := _EPOCH_PATTERN.fullmatch(text):
        scale: int = 1000 ** max((len(epoch["digits"] or "") - 8) // 3, 0)
        return math.ceil(Fraction(text) / scale)
    parsed = None
    if match := _TIME_PATTERN.fullmatch(text.upper()):
        with suppress(ValueError):
            parsed = datetime.fromisoformat(match[0])
    if match is None or parsed is None:
        raise InvalidInputError(
            f"{name} must be an RFC 3339 time such as 2026-01-31T12:00:00Z, or Unix seconds or "
            f"milliseconds, got {text[:80]!r}"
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
