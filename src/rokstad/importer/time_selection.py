"""Selection of the columns that form the time of a row."""

import re
from collections.abc import Collection
from itertools import pairwise

import pyarrow as pa
import pyarrow.compute as pc

from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import normalize_column_name
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import SAMPLED_CELLS, Column, Table, format_names
from rokstad.importer.time_arrays import parse_numeric_times
from rokstad.importer.time_text import CLOCK_PATTERN, TIME_COLUMN_PATTERN, TIMESTAMP_PATTERN
from rokstad.importer.zones import (
    ORDINARY_WORDS,
    ZONE_LABEL_PATTERN,
    ZONE_PATTERN,
    find_zones,
    names_reading_time,
)

# Names that mean the whole time of a row, whatever other columns it has.
_TIMESTAMP_NAMES = ("timestamp", "tmstamp", "datetime")
# A word in the name of a column of clock times.
_CLOCK_NAME_PATTERN = re.compile(r"time|clock|hour|hr|hhmm|tid|kl|zeit|heure|hora", re.IGNORECASE)
# The names of two adjacent columns. Alone, "H" and "HH" are also a height and a limit.
_HOUR_AND_MINUTE_PATTERN = re.compile(r"hh?,(mm?|nn|mi(n(ute?)?s?)?)", re.IGNORECASE)
# A clock time that is also a number.
_NUMERIC_CLOCK_PATTERN = re.compile(r"([01]?\d|2[0-4])\.?[0-5]\d")
# The start of any other clock time, duration or period.
_CLOCK_START_PATTERN = re.compile(r"\d\d?([:h]\d\d| ?[ap]\.?m\b)", re.IGNORECASE)
# The clock time that a spreadsheet or a Parquet timestamp adds to a date.
_MIDNIGHT_PATTERN = r"[T ](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)$"
# The name of a column of AM and PM, which can also be empty.
_MERIDIEM_NAME_PATTERN = re.compile(r"(a\W?m[\W_]*p\W?m\W?|meridiem)?", re.IGNORECASE)
# A cell of such a column.
_MERIDIEM_PATTERN = re.compile(r"[ap]\.?m\.?", re.IGNORECASE)
# A clock time to which a column can add milliseconds.
_WHOLE_SECOND_PATTERN = r"[ T]\d\d?[:.]\d\d[:.]\d\d([.,]0+)?([^.,\d]|$)|^\d{9,10}$"
# "mS" is a conductance.
_MILLISECOND_NAME_PATTERN = re.compile(r"ms|(?i:msecs?|millis|milliseconds?)")
# What a spreadsheet or pandas appends to a repeated name, as in "Date2" and "Date.1".
_DUPLICATE_SUFFIX_PATTERN = re.compile(r"(?<=[^\d ._(])[ ._(]*\d{1,3}\)?$")
_SEPARATE_TIMES_REMEDY = "If it dates other columns, import those from a file of their own"


def extract_time_parts(
    table: Table, reserved: Collection[Column | None], options: ImportOptions
) -> tuple[Column, Column | None]:
    """Remove and return the date and clock time as one text column, and any milliseconds."""
    selected = table.find_column(options.time_column)
    columns = [column for column in table.columns if column not in (*reserved, selected)]
    clock = None
    if selected and not _has_times(table, selected) and any(map(_has_dates, columns)):
        selected, clock = None, selected
    date = selected or _select_date_column(table, columns)
    columns = [column for column in columns if column is not date]
    parts, cells = [date], table.convert_to_text(date)
    dates = pc.replace_substring_regex(cells, _MIDNIGHT_PATTERN, "")
    if clock is None and _has_only_dates(dates):
        if _is_complete_timestamp(table, date, cells, dates):
            if selected is None:
                _validate_midnight(table, date, dates, columns)
        else:
            clock = _select_clock_column(table, columns)
    if clock:
        parts.append(clock)
        cells = pc.binary_join_element_wise(dates, _format_clocks(table, clock), " ")
    for part in parts:
        _validate_unique_time(table, part, columns, options)
    name, unit = " ".join(part.name for part in parts), " ".join(part.unit for part in parts)
    if meridiem := _select_meridiem_column(table, columns, cells):
        parts.append(meridiem)
        cells = pc.binary_join_element_wise(
            cells, pc.replace_substring(meridiem.cells, ".", ""), " "
        )
    if len(parts) > 1 or any(map(_has_dates, columns)):
        table.notes.append(f"read times from {format_names([part.name for part in parts])}")
    next_index = table.columns.index(parts[-1]) + 1
    milliseconds = None
    has_whole_seconds = pc.any(
        pc.match_substring_regex(cells[:SAMPLED_CELLS], _WHOLE_SECOND_PATTERN)
    ).as_py()
    for following in table.columns[next_index : next_index + 1] if has_whole_seconds else []:
        if following in columns and _MILLISECOND_NAME_PATTERN.fullmatch(following.name):
            table.notes.append(f"read {following.name!r} as the milliseconds of the time")
            milliseconds = following
    table.columns = [column for column in table.columns if column not in (*parts, milliseconds)]
    return Column(name, cells, unit), milliseconds


def find_index_column(table: Table, options: ImportOptions) -> Column | None:
    """Return the column that has the times even if it has a label's name, as in a pivot table."""
    if options.time_column or not table.columns:
        return table.find_column(options.time_column)
    first, *others = table.columns
    has_other_time = any(
        _has_dates(each) or TIME_COLUMN_PATTERN.match(each.name) for each in others
    )
    return first if _has_dates(first) and not (has_other_time or options.sensor_column) else None


def _validate_unique_time(
    table: Table, part: Column, columns: list[Column], options: ImportOptions
) -> None:
    """Refuse other times under the name of `part`, as in adjacent pairs of time and value."""
    is_selected = part is table.find_column(options.time_column)

    def get_base_name(column: Column) -> str:
        name = column.name if is_selected else _DUPLICATE_SUFFIX_PATTERN.sub("", column.name)
        return normalize_column_name(name)

    inner_columns = table.columns[table.columns.index(part) + 2 : -1]
    for other in columns:
        if get_base_name(other) == get_base_name(part):
            is_named = TIME_COLUMN_PATTERN.match(other.name)
            has_times = _has_times(table, other) if is_named else _has_dates(other)
            is_time = has_times or _may_have_clocks(other)
        else:
            is_time = (
                not is_selected
                and other in inner_columns
                and _may_be_renamed_duplicate(other.name, get_base_name(part))
                and _has_dates(other)
                and len(other.cells[:SAMPLED_CELLS].unique()) > 1
            )
        if is_time and other.cells != part.cells:
            problem = (
                f"may be the time, as may column {part.name!r}. {_SEPARATE_TIMES_REMEDY}; "
                "otherwise --exclude it under a name of its own"
            )
            raise table.create_cell_error(other, 0, problem)


def _may_be_renamed_duplicate(name: str, base_name: str) -> bool:
    """Return whether `name` is empty, or is `base_name` with a number or a join's suffix."""
    name = normalize_column_name(ZONE_PATTERN.sub("", name))
    return not name or (base_name in name and bool(re.search(r"\d|_(right|y)$", name)))


def _has_dates(column: Column) -> bool:
    is_timestamp = bool(pa.types.is_timestamp(column.cells.type))
    return is_timestamp or any(map(TIMESTAMP_PATTERN.match, column.sample_texts()))


def _has_times(table: Table, column: Column) -> bool:
    """Return whether `column` has dates, Unix times or serial dates."""
    sample = table.convert_to_text(Column(column.name, column.cells[:SAMPLED_CELLS]))
    return _has_dates(column) or bool((parse_numeric_times(sample.combine_chunks())[0] >= 0).any())


def _has_only_dates(cells: pa.ChunkedArray) -> bool:
    sample = cells[:SAMPLED_CELLS].to_pylist()
    if matches := list(filter(None, map(TIMESTAMP_PATTERN.fullmatch, sample))):
        return not any(match["clock"] for match in matches)
    return all(re.fullmatch(r"\d{5}", text) for text in sample)


def _has_later_clocks(dates: pa.ChunkedArray) -> bool:
    """Return whether any of `dates`, from which midnight was removed, has a time of day."""
    return bool(
        pc.any(pc.match_substring_regex(dates, r"[T ]\d\d?[:.]\d\d|^\d{5}[.,]0*[1-9]")).as_py()
    )


def _is_complete_timestamp(
    table: Table, date: Column, cells: pa.ChunkedArray, dates: pa.ChunkedArray
) -> bool:
    """Return whether the first `cells` mean midnight. `dates` has them without that clock time."""
    has_midnight = cells[:SAMPLED_CELLS] != dates[:SAMPLED_CELLS]
    if _CLOCK_NAME_PATTERN.search(date.name):
        return has_midnight or table.logger.is_campbell or _has_later_clocks(dates)
    return has_midnight and _has_later_clocks(dates)


def _validate_midnight(
    table: Table, date: Column, dates: pa.ChunkedArray, columns: list[Column]
) -> None:
    """Refuse a clock column in the zone of `date` whose first cells are not at midnight."""
    is_named = _CLOCK_NAME_PATTERN.search(date.name)
    if table.logger.is_campbell or (is_named and _has_later_clocks(dates)):
        return
    for column in _list_named_clock_columns(columns):
        texts = column.sample_texts()
        has_hours = all(re.fullmatch(r"[01]?\d|2[0-4]", text) for text in texts)
        is_midnight = all(re.fullmatch(r"(?i)[0:.]*|12:00(:00)? ?AM", text) for text in texts)
        is_same_zone = _describe_zone(column.name) == _describe_zone(date.name)
        if is_same_zone and not is_midnight and (has_hours or _may_have_clocks(column)):
            raise _create_clock_error(table, column)


def _describe_zone(column_name: str) -> tuple[object, bool]:
    return find_zones(column_name), "local" in column_name.lower()


def _select_date_column(table: Table, columns: list[Column]) -> Column:
    named = [column for column in columns if TIME_COLUMN_PATTERN.match(column.name)]
    dated = [
        column
        for column in columns
        if _has_dates(column) or (column in named and _has_times(table, column))
    ]
    candidates = (
        [column for column in dated if column.name.lower() in _TIMESTAMP_NAMES]
        or [
            column
            for column in dated
            if (names_reading_time(column.name) if column.name else column is table.columns[0])
        ]
        or dated
        or named[:1]
    )
    if not candidates:
        raise InvalidInputError(f"{table.path}: found no time column; pass --time-column")
    for other in candidates[1:]:
        if other.cells != candidates[0].cells:
            problem = (
                f"may be the time, as may column {candidates[0].name!r}. "
                f"{_SEPARATE_TIMES_REMEDY}; otherwise pass --time-column, or --exclude it"
            )
            raise table.create_cell_error(other, 0, problem)
    return candidates[0]


def _list_named_clock_columns(columns: list[Column]) -> list[Column]:
    """Return the columns with a name such as "Time", or else the clock times under a zone."""
    hour_columns = [
        first
        for first, second in pairwise(columns)
        if _HOUR_AND_MINUTE_PATTERN.fullmatch(f"{first.name},{second.name}")
    ]
    return [
        column
        for column in columns
        if (_CLOCK_NAME_PATTERN.search(column.name) or column in hour_columns)
        and names_reading_time(column.name)
        and not ZONE_LABEL_PATTERN.match(column.name)
        and (not column.is_text or column.list_distinct_texts())
    ] or [
        column
        for column in columns
        if ZONE_PATTERN.fullmatch(column.name)
        and column.name not in ORDINARY_WORDS
        and _may_have_clocks(column)
    ]


def _select_clock_column(table: Table, columns: list[Column]) -> Column | None:
    """Return the column whose name and cells are both those of clock times."""
    named = _list_named_clock_columns(columns)
    if len(named) == 1 and any(map(CLOCK_PATTERN.fullmatch, named[0].sample_texts())):
        return named[0]
    for column in named or filter(_may_have_clocks, columns):
        raise _create_clock_error(table, column)
    return None


def _create_clock_error(table: Table, column: Column) -> InvalidInputError:
    return table.create_cell_error(
        column,
        0,
        f"may be the clock time of the date; pass --time-column {column.name!r} if it is, "
        f"as HH:MM or HHMM, or else --exclude {column.name!r}",
    )


def _may_have_clocks(column: Column) -> bool:
    texts = column.sample_texts()
    if texts and all(map(_NUMERIC_CLOCK_PATTERN.fullmatch, texts)):
        return bool(re.search(r"(?i)(?<![a-z])(time|tid|zeit)(?![a-z])", column.name))
    return any(map(_CLOCK_START_PATTERN.match, texts))


def _format_clocks(table: Table, column: Column) -> pa.ChunkedArray:
    """Return the cells of a column of clock times, with HHMM as HH:MM."""
    cells = table.convert_to_text(column)
    if not pc.any(pc.match_substring_regex(cells, r"^\d{3,4}$")).as_py():
        return cells
    padded = pc.if_else(pc.utf8_is_decimal(cells), pc.utf8_lpad(cells, 4, "0"), cells)
    return pc.replace_substring_regex(padded, r"^(\d\d)(\d\d)$", r"\1:\2")


def _select_meridiem_column(
    table: Table, columns: list[Column], times: pa.ChunkedArray
) -> Column | None:
    """Return the column of AM and PM, if `times` are on a 12-hour clock and lack them."""
    candidates = [
        column
        for column in columns
        if (texts := list(filter(None, column.sample_texts())))
        and (
            all(map(_MERIDIEM_PATTERN.fullmatch, texts))
            or (column.name and _MERIDIEM_NAME_PATTERN.fullmatch(column.name))
        )
    ]
    if not candidates or not pc.any(pc.match_substring_regex(times, r"[ T][\d:.,]+$")).as_py():
        return None
    for column in candidates:
        if _MERIDIEM_NAME_PATTERN.fullmatch(column.name):
            if (row := pc.index(column.cells, "").as_py()) >= 0:
                raise table.create_cell_error(column, row, "must be AM or PM")
            return column
    if pc.any(pc.match_substring_regex(times, r"[ T](0?0|1[3-9]|2\d)[:.][\d:.,]+$")).as_py():
        return None
    problem = "may be part of the time; name the column 'AM/PM' if it is, or else --exclude it"
    raise table.create_cell_error(candidates[0], 0, problem)
