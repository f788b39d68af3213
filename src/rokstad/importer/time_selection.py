"""The roles of the columns that form the time of a row. A second time is ambiguous."""

import re

import pyarrow as pa
import pyarrow.compute as pc

from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import normalize_column_name
from rokstad.importer.label_names import split_words
from rokstad.importer.mapping import ColumnMapping, Role, format_options
from rokstad.importer.numbers import has_numbers
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import SAMPLED_CELLS, Column, Table
from rokstad.importer.time_arrays import format_serial_dates, parse_numeric_times
from rokstad.importer.time_text import CLOCK_PATTERN, TIME_COLUMN_PATTERN, TIMESTAMP_PATTERN
from rokstad.importer.zones import ZONE_LABEL_PATTERN, ZONE_PATTERN

# The whole name of the clock time of a date, without its zone and its text in brackets.
_CLOCK_NAME_PATTERN = re.compile(
    r"((local|reading|sample) )?(time|clock|hour|tid|tidspunkt|kl|klokk[ae]|klokkeslett|(uhr)?zeit"
    r"|heure|hora)( of day| local)?"
)
# A word in a name under which numbers can be times.
_TIME_WORD_PATTERN = re.compile(
    r"(^| )(date|(date)?time|(time)?stamp|dato|datum|tid|zeit|clock|kl|hours?|hr|hh(mm)?)\d*( |$)"
)
# A clock time or an hour that is also a number.
_NUMERIC_CLOCK_PATTERN = re.compile(r"([01]?\d|2[0-4])(\.?[0-5]\d)?")
# The start of any other clock time, duration or period.
_CLOCK_START_PATTERN = re.compile(r"\d\d?([:h]\d\d| ?[ap]\.?m\b)", re.IGNORECASE)
# The clock time that a spreadsheet or a Parquet timestamp adds to a date.
_MIDNIGHT_PATTERN = r"[T ](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)$"
# A time of day after a date, or in a serial date or a Unix time.
_TIME_OF_DAY_PATTERN = r"[T\s\p{Zs}]\d\d?[:.]\d\d|^\d{5}[.,]0*[1-9]|^\d{8}[T _]?\d"
# The name of a column of AM and PM, which can also be empty.
_MERIDIEM_NAME_PATTERN = re.compile(r"(a\W?m[\W_]*p\W?m\W?|meridiem)?", re.IGNORECASE)
# A cell of such a column.
_MERIDIEM_PATTERN = re.compile(r"[ap]\.?m\.?", re.IGNORECASE)
# A clock time to which a column can add a fraction of a second.
_WHOLE_SECOND_PATTERN = re.compile(r"\d[:.]\d\d[:.]\d\d([.,]0+)?([^.,\d]|$)|^\d{9,10}$")
# The names of such a column. "mS" is a conductance.
_FRACTION_NAME_PATTERNS = {
    Role.MILLISECONDS: re.compile(r"ms|(?i:msecs?|millis|milliseconds?)"),
    Role.SECOND_FRACTION: re.compile(r"(?i)(time\W*)?fract(ional|ion)?\W*sec(ond)?s?\W*"),
}


def assign_time_roles(mapping: ColumnMapping, options: ImportOptions) -> None:
    """Assign the roles of the time's parts and of all other times."""
    table = mapping.table
    selected = table.columns[1] if table.info.is_export else table.find_column(options.time_column)
    columns = [column for column in mapping.list_columns(None) if column is not selected]
    named = [column for column in columns if TIME_COLUMN_PATTERN.match(column.name)]
    dates = [column for column in named if _has_times(table, column)]
    dates += [column for column in columns if column not in named and _has_dates(column)]
    clock = None
    if selected and dates and not _has_times(table, selected):
        date, clock = dates[0], selected
    elif candidates := [selected] if selected else dates + named:
        date = candidates[0]
    else:
        raise InvalidInputError(f"{table.info.path}: found no time column; pass --time-column")
    mapping.assign_role(date, Role.TIME)
    if table.info.is_export:
        return
    lacks_clock = _lacks_clock(table, date)
    if clock is None and lacks_clock:
        clock = next(filter(_is_clock_column, mapping.list_columns(None)), None)
    if clock:
        mapping.assign_role(clock, Role.CLOCK)
    _assign_clock_details(mapping, clock or date)
    needs_clock = lacks_clock and not clock
    for column in mapping.list_columns(None):
        is_named = _TIME_WORD_PATTERN.search(split_words(column.name))
        has_dates = _has_times(table, column) if is_named else _has_dates(column)
        if not (has_dates or _may_have_clocks(column, include_numbers=lacks_clock)):
            continue
        part = date if has_dates else clock or date
        is_settled = (
            (part is selected or table.info.logger.is_campbell)
            and normalize_column_name(column.name) != normalize_column_name(part.name)
            and (has_dates or not needs_clock)
        )
        if is_settled or column.cells == part.cells:
            mapping.assign_role(column, Role.OTHER_TIME)
        else:
            _mark_other_time(mapping, column, part, is_clock=needs_clock and not has_dates)


def join_time_parts(mapping: ColumnMapping) -> Column:
    """Return the date, the clock time and AM or PM as one column."""
    table, (date,) = mapping.table, mapping.list_columns(Role.TIME)
    if not (mapping.get_column(Role.CLOCK) or mapping.get_column(Role.MERIDIEM)):
        return date
    name, cells = date.name, table.convert_to_text(date)
    if clock := mapping.get_column(Role.CLOCK):
        dates = format_serial_dates(pc.replace_substring_regex(cells, _MIDNIGHT_PATTERN, ""))
        name = f"{name} {clock.name}"
        cells = pc.binary_join_element_wise(dates, _format_clocks(table, clock), " ")
    if meridiem := mapping.get_column(Role.MERIDIEM):
        if (row := pc.index(meridiem.cells, "").as_py()) >= 0:
            raise table.create_cell_error(meridiem, row, "must be AM or PM")
        meridiems = pc.replace_substring(meridiem.cells, ".", "")
        cells = pc.binary_join_element_wise(cells, meridiems, " ")
    return Column(name, cells)


def _mark_other_time(
    mapping: ColumnMapping, column: Column, part: Column, *, is_clock: bool
) -> None:
    select, exclude = (format_options(each, column.name) for each in ("--time-column", "--exclude"))
    if is_clock:
        problem = (
            f"may be the clock time of the date; pass {select} if it is, as HH:MM or HHMM, "
            f"or else {exclude}"
        )
    else:
        remedy = f"pass {select} if it is the time, or else {exclude}"
        if normalize_column_name(column.name) == normalize_column_name(part.name):
            remedy = "rename it, and --exclude it"
        problem = (
            f"may be the time, as may column {part.name!r}. If it dates other columns, import "
            f"those from a file of their own; otherwise {remedy}"
        )
    if has_numbers(column):
        problem += f" ({format_options('--include', column.name)} if it has readings)"
    mapping.mark_ambiguous(column, problem)


def _assign_clock_details(mapping: ColumnMapping, clock: Column) -> None:
    """Assign the columns that add AM or PM, or a fraction of a second, to the times in `clock`."""
    table = mapping.table
    times = _sample_cells(table, clock)
    if any(re.search(r"(^|[ T])\d\d?[:.][\d:.,]+$", time) for time in times):
        for column in mapping.list_columns(None):
            texts = list(filter(None, column.sample_texts()))
            is_named = _MERIDIEM_NAME_PATTERN.fullmatch(column.name)
            has_meridiems = texts and all(map(_MERIDIEM_PATTERN.fullmatch, texts))
            if is_named and (has_meridiems or (texts and column.name)):
                mapping.assign_role(column, Role.MERIDIEM)
            elif has_meridiems:
                exclude = format_options("--exclude", column.name)
                problem = f"may be part of the time; name it 'AM/PM' if it is, or else {exclude}"
                mapping.mark_ambiguous(column, problem)
    next_index = table.columns.index(mapping.get_column(Role.MERIDIEM) or clock) + 1
    for column in set(table.columns[next_index : next_index + 1]) & {*mapping.list_columns(None)}:
        for role, pattern in _FRACTION_NAME_PATTERNS.items():
            if pattern.fullmatch(column.name) and any(map(_WHOLE_SECOND_PATTERN.search, times)):
                mapping.assign_role(column, role)


def _sample_cells(table: Table, column: Column) -> list[str]:
    sample = Column(column.name, column.cells[:SAMPLED_CELLS])
    return list(table.convert_to_text(sample).to_pylist())


def _has_dates(column: Column) -> bool:
    is_timestamp = bool(pa.types.is_timestamp(column.cells.type))
    return is_timestamp or any(map(TIMESTAMP_PATTERN.match, column.sample_texts()))


def _has_times(table: Table, column: Column) -> bool:
    """Return whether `column` has dates, Unix times or serial dates."""
    times, _ = parse_numeric_times(pa.array(_sample_cells(table, column), pa.string()))
    return _has_dates(column) or bool((times >= 0).any())


def _lacks_clock(table: Table, date: Column) -> bool:
    """Return whether every cell of `date` is a date, or its midnight, that a clock can follow."""
    for part in (date.cells[:SAMPLED_CELLS], date.cells):
        cells = table.convert_to_text(Column(date.name, part)).unique()
        dates = pc.replace_substring_regex(cells, _MIDNIGHT_PATTERN, "")
        if pc.any(pc.match_substring_regex(dates, _TIME_OF_DAY_PATTERN)).as_py():
            return False
    # Under a name such as "Timestamp", midnight is meant.
    is_complete = dates != cells and re.search(r"time|stamp|tid|zeit", date.name.lower())
    return not (is_complete or table.info.logger.is_campbell)


def _is_clock_column(column: Column) -> bool:
    """Return whether the name and the cells of `column` are both those of clock times."""
    name = ZONE_PATTERN.sub("", re.split(r"[(\[]", column.name)[0])
    is_named = _CLOCK_NAME_PATTERN.fullmatch(split_words(name)) or (column.name and not name)
    return bool(is_named) and any(map(CLOCK_PATTERN.fullmatch, column.sample_texts()))


def _may_have_clocks(column: Column, *, include_numbers: bool) -> bool:
    """Return whether `column` has clock times, or with `include_numbers` may have HHMM or hours."""
    if any(map(_CLOCK_START_PATTERN.match, column.sample_texts())):
        return True
    cells = column.cells[:SAMPLED_CELLS].to_pylist()
    texts = [str(cell) for cell in cells if cell not in ("", None)]
    return bool(
        include_numbers
        and _TIME_WORD_PATTERN.search(split_words(column.name))
        and not ZONE_LABEL_PATTERN.match(column.name)
        and texts
        and all(map(_NUMERIC_CLOCK_PATTERN.fullmatch, texts))
    )


def _format_clocks(table: Table, column: Column) -> pa.ChunkedArray:
    """Return the cells of a column of clock times, with HHMM as HH:MM."""
    cells = table.convert_to_text(column)
    if not pc.any(pc.match_substring_regex(cells, r"^\d{3,4}$")).as_py():
        return cells
    padded = pc.if_else(pc.utf8_is_decimal(cells), pc.utf8_lpad(cells, 4, "0"), cells)
    return pc.replace_substring_regex(padded, r"^(\d\d)(\d\d)$", r"\1:\2")
