"""Time zones as options, cells and the text around a table state them."""

import re
from collections.abc import Iterable
from datetime import UTC, timedelta, timezone, tzinfo
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from rokstad.errors import InvalidInputError

# The UTC offset in hours of each abbreviation that has one meaning.
_OFFSET_HOURS = {
    **{"Z": 0, "UTC": 0, "GMT": 0, "WET": 0, "WEST": 1, "CET": 1, "CEST": 2, "MEZ": 1, "MESZ": 2},
    **{"EET": 2, "EEST": 3, "AWST": 8, "JST": 9, "ACST": 9.5, "ACDT": 10.5, "AEST": 10},
    **{"AEDT": 11, "NZST": 12, "NZDT": 13, "HST": -10, "AKST": -9, "AKDT": -8, "PST": -8},
    **{"PDT": -7, "MST": -7, "MDT": -6, "CDT": -5, "EST": -5, "EDT": -4},
}
# Abbreviations that name different zones in different countries.
_AMBIGUOUS_NAMES = ("AST", "BST", "CST", "IST")
# The first parts of IANA names.
_REGIONS = "Africa|America|Antarctica|Arctic|Asia|Atlantic|Australia|Europe|Indian|Pacific|Etc|US"
# An offset such as "+01:00" or "GMT-5".
_OFFSET = r"(?:UTC|GMT)? ?(?P<sign>[+-]) ?(?P<hours>[01]?\d)(?::?(?P<minutes>[0-5]\d))?"
# The zone at the end of a clock time.
ZONE_SUFFIX = "|".join([_OFFSET, *_OFFSET_HOURS])
# A zone within other text. It includes malformed offsets, so that no prefix of one is accepted.
ZONE_PATTERN = re.compile(
    rf"(?<![A-Za-z])(?:(?:{_REGIONS})/[\w/+-]+|(?i:UTC|GMT) ?[+\N{{MINUS SIGN}}-] ?\d+(?:[:.]\d+)*"
    rf"|(?:(?i:UTC|GMT)|{'|'.join([*_OFFSET_HOURS.keys() - {'Z'}, *_AMBIGUOUS_NAMES])})"
    r"(?![A-Za-z]|[ _](?i:offset)))|(?<![\w.])[+-]\d\d:\d\d"
)
# The name of a column or property whose value is a zone.
ZONE_LABEL_PATTERN = re.compile(
    r"(?<![a-z])(time[ _-]?zone|tz(_cd)?|(utc|gmt)[ _-]?offset|offset (from|to) (utc|gmt)"
    r"|tidssone|zeitzone)(?![a-z])",
    re.IGNORECASE,
)
# Text about times. Elsewhere, words such as "WEST" are not zones.
_TIME_WORD_PATTERN = re.compile(
    r"time|clock|\btid|zeit|utc|gmt|\b(readings|data|dates)( are)? in\b", re.IGNORECASE
)
# Abbreviations that are also the states and locations of instruments.
ORDINARY_WORDS = frozenset({"WET", "WEST"})
# What can precede the zone in the name of a time column, as in "Time (CET)" and "Date Time, UTC".
_HEADER_PREFIX_PATTERN = re.compile(r"(^|[(\[,]|time|date|stamp|dato|tid|zeit|8601)[ _]*$", re.I)
# A line that only states the zone of the times.
_ZONE_LINE_PATTERN = re.compile(
    rf"\W*(?:{ZONE_LABEL_PATTERN.pattern}(?: \(h\))?|(?:all )?time(?:stamp)?s(?: are)?(?: in)?)"
    r"[:=\s]+(?P<zone>[^\t]+?)\.?",
    re.IGNORECASE,
)
# A clock time, such as that of an export.
_CLOCK_PATTERN = re.compile(r"(?<![+\d:-])(?<![+-] )\d\d?:\d\d")


def find_timezone(name: str) -> tzinfo | None:
    """Return the zone for an IANA name, an unambiguous abbreviation or an offset, or else None."""
    name = name.replace("\N{MINUS SIGN}", "-")
    if name.upper() in _OFFSET_HOURS:
        return timezone(timedelta(hours=_OFFSET_HOURS[name.upper()]))
    if match := re.fullmatch(_OFFSET, name, re.IGNORECASE):
        offset = timedelta(hours=int(match["hours"]), minutes=int(match["minutes"] or 0))
        return timezone(-offset if match["sign"] == "-" else offset)
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, TypeError, OSError):
        return None


def parse_timezone(name: str | None) -> tzinfo:
    """Return the zone for the option `--timezone`, which is UTC by default."""
    if (zone := find_timezone(name or "UTC")) is None:
        raise InvalidInputError(
            f"--timezone must be a name such as Europe/Oslo or an offset such as +01:00, "
            f"got {name!r}"
        )
    return zone


def find_header_zones(texts: Iterable[str]) -> dict[tzinfo | None, str]:
    """Like `find_zone_statements`, for the names and units of the time's columns."""
    statements: dict[tzinfo | None, str] = {}
    for text in filter(_mentions_zone, texts):
        spaced = _separate_words(text)
        match = ZONE_PATTERN.search(spaced)
        is_plain = (
            match
            and _HEADER_PREFIX_PATTERN.search(spaced[: match.start()])
            and spaced[match.end() :] in ("", ")", "]")
        )
        statements[find_timezone(match[0]) if match and is_plain else None] = text
    return statements


def find_zone_statements(lines: Iterable[str]) -> dict[tzinfo | None, str]:
    """Return each zone that `lines` state for a table, with its line. None is an unclear zone."""
    statements: dict[tzinfo | None, str] = {}
    for line in lines:
        if (match := _ZONE_LINE_PATTERN.fullmatch(line)) and (zone := find_timezone(match["zone"])):
            statements[zone] = line
        elif ZONE_LABEL_PATTERN.search(line):
            statements[None] = line
        elif _CLOCK_PATTERN.search(line):
            # The zone of an export time may differ from that of the readings.
            if set(map(find_timezone, ZONE_PATTERN.findall(line))) - {UTC}:
                statements[None] = line
        elif _TIME_WORD_PATTERN.search(line) and _mentions_zone(line):
            statements[None] = line
    return statements


def _separate_words(text: str) -> str:
    """Return `text` with "TimeCET" as "Time CET"."""
    return re.sub(r"(?<=[a-z])(?=[A-Z]{3})", " ", text)


def _mentions_zone(text: str) -> bool:
    """Return whether `text` has a zone, also in another letter case."""
    spaced = _separate_words(text)
    names = set(ZONE_PATTERN.findall(f"{spaced.upper()} {spaced.title()}")) - {
        *ORDINARY_WORDS,
        "EST",
    }
    return bool(names or ZONE_PATTERN.search(spaced))
