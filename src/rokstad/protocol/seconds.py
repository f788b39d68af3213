"""The range of Unix seconds that a series can have, and their text."""

from datetime import UTC, datetime, timedelta

# The start of an open-ended range: the first second of the year 1.
MIN_SECOND = -62_135_596_800
# The end of an open-ended range: the last second of the year 9999.
MAX_SECOND = 253_402_300_799

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_SECOND = timedelta(seconds=1)


def convert_to_datetime(second: int) -> datetime:
    """Return the UTC datetime of a Unix second."""
    return UNIX_EPOCH + second * _SECOND


def format_time(second: int) -> str:
    """Return a Unix second as RFC 3339 text in UTC."""
    return convert_to_datetime(second).isoformat().replace("+00:00", "Z")
