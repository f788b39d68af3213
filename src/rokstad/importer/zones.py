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
# An offset that only a label identifies as one, such as "-5".
_BARE_OFFSET_PATTERN = re.compile(r"(?<![\w.])[+-](?:\d\d?|\d{4}|\d:\d\d)(?![\d.:])")
# Text about times. Elsewhere, words such as "WEST" are not zones.
_TIME_WORD_PATTERN = re.compile(
    r"time|clock|\btid|zeit|utc|gmt|\b(readings|data|dates)( are)? in\b", re.IGNORECASE
)
# Abbreviations that are also the states and locations of instruments.
ORDINARY_WORDS = ("WET", "WEST", "EST")
# The words of text that refers to the time of the readings and to nothing else.
_READING_TIME_WORD_PATTERN = re.compile(
    r"(date|(date)?time|(time|tm)?stamp)s?|clock|hour|hr|day|(time)?zone|local|standard|coordinated"
    r"|universal|readings?|read|sampled?|sampling|measured|measurements?|observed|observation"
    r"|recorded|reported|logged|given|shown|logger|device|station|site|data"
    r"|all|the|and|are|is|in|at|of|note|24h|(yy|mm|dd|hh|ss)+"
    r"|dato|tid|tider|tidspunkt|kl|klokk(a|en?|eslett)|klockan|klockslag|alle|er|i|oppgitt"
    r"|datum|zeit|zeiten|uhrzeit|heure|hora"
)
# Words that say which time or notation has a zone, and do not qualify the zone.
_NEUTRAL_WORD_PATTERN = re.compile(
    r"(?<![a-z])(start|end|period|interval|iso[ _-]?8601|rfc[ _-]?3339|norsk normaltid"
    r"|values( are)? in (met(re|er)s|[cm]?m|feet|kpa))(?![a-z])",
    re.IGNORECASE,
)
# A remark that confirms a fixed offset.
_NO_SUMMER_TIME_PATTERN = re.compile(
    r"\b(no|without|ingen|uten) (daylight[ -]savings?( time)?|dst|summer ?time|sommertid)\b",
    re.IGNORECASE,
)
# The boundary between two words in camel case.
_WORD_BOUNDARY_PATTERN = re.compile(r"(?<=[a-z])(?=[A-Z])")
# The start of a further label on a line, as in "Time zone: UTC; Interval: 60".
_NEXT_LABEL_PATTERN = re.compile(r"(?<=[\w)])[\t;,] ?[A-Za-z ]{1,40}[:=\t]")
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


def find_zones(text: str) -> set[tzinfo | None]:
    """Return the zones that occur in `text`, with None for an unknown or ambiguous one."""
    return set(map(find_timezone, ZONE_PATTERN.findall(text)))


def _mentions_zone(text: str) -> bool:
    """Return whether `text` has a zone, also in another letter case or as in "TimeCET"."""
    spaced = _WORD_BOUNDARY_PATTERN.sub(" ", text)
    names = set(ZONE_PATTERN.findall(f"{spaced.upper()} {spaced.title()}")) - set(ORDINARY_WORDS)
    return bool(names or find_zones(text))


def names_reading_time(text: str) -> bool:
    """Return whether `text` has only zones and words such as "Reading date" or "Times are in"."""
    spaced = _WORD_BOUNDARY_PATTERN.sub(" ", ZONE_PATTERN.sub(" ", text))
    words = re.findall(r"[^\W_]+", spaced.lower())
    return all(map(_READING_TIME_WORD_PATTERN.fullmatch, words))


def parse_zone_value(text: str) -> tzinfo | None:
    """Return the zone that `text` states, or None if it has several or says anything else."""
    if not (zones := find_zones(text)):
        zones = set(map(find_timezone, _BARE_OFFSET_PATTERN.findall(text)))
        text = _BARE_OFFSET_PATTERN.sub("", text)
    text = _NEUTRAL_WORD_PATTERN.sub(" ", text)
    if all(isinstance(zone, timezone) for zone in zones):
        text = _NO_SUMMER_TIME_PATTERN.sub(" ", text)
    is_plain = names_reading_time(re.sub(r"\b(h|hours)\b", "", text)) and "?" not in text
    return zones.pop() if len(zones) == 1 and is_plain else None


def find_header_zones(name: str, unit: str) -> dict[tzinfo | None, str]:
    """Like `find_zone_statements`, for the `name` and `unit` of a time column."""
    header = f"{name} {unit}".strip()
    if not _mentions_zone(header):
        return {}
    spaced = header if find_zones(header) else _WORD_BOUNDARY_PATTERN.sub(" ", header)
    if len(find_zones(spaced)) != 1:
        return {None: header}
    parts = filter(find_zones, [spaced, unit, *re.findall(r"[(\[]([^()\[\]]*)[)\]]", name)])
    return {next(filter(None, map(parse_zone_value, parts)), None): header}


def find_zone_statements(lines: Iterable[str]) -> dict[tzinfo | None, str]:
    """Return each zone that `lines` state for a table, with its line. None is an unclear zone."""
    statements: dict[tzinfo | None, str] = {}
    for line in lines:
        if label := ZONE_LABEL_PATTERN.search(line):
            qualifier = re.split(r"[\t;,]", line[: label.start()])[-1]
            value = _NEXT_LABEL_PATTERN.split(line[label.end() :])[0]
            statements[parse_zone_value(f"{qualifier} {value}")] = line
        elif _CLOCK_PATTERN.search(line):
            # The zone of an export time may differ from that of the readings.
            if find_zones(line) - {UTC}:
                statements[None] = line
        elif (word := _TIME_WORD_PATTERN.search(line)) and _mentions_zone(line):
            # In "Station WEST time", the abbreviation is a name.
            is_title = any(name.isalpha() for name in ZONE_PATTERN.findall(line[: word.start()]))
            statements[None if is_title else parse_zone_value(line)] = line
    return statements
