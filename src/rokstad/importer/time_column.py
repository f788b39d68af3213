"""The time of each row of a table, in Unix microseconds."""

import re
from dataclasses import dataclass
from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import BoolArray, IntArray
from rokstad.delivery.times import UNIX_EPOCH
from rokstad.errors import InvalidInputError
from rokstad.formats.readings_file import MAX_TIMESTAMP
from rokstad.importer.options import ImportOptions
from rokstad.importer.stated_zones import assign_zones, extract_zone_column
from rokstad.importer.table import Column, Table, format_names
from rokstad.importer.time_arrays import (
    INVALID_TIME,
    convert_local_times,
    parse_milliseconds,
    parse_numeric_times,
    parse_timestamps,
    split_timestamps,
)
from rokstad.importer.time_text import (
    CLOCK_PATTERN,
    TIME_COLUMN_PATTERN,
    TIMESTAMP_PATTERN,
    infer_date_formats,
)
from rokstad.protocol.link import MICROSECONDS

# YYYYMMDDHH, which has the magnitude of Unix seconds.
_COMPACT_HOUR_PATTERN = r"^(19|20)\d\d[01]\d[0-3]\d[0-2]\d$"
# "mS" is a conductance.
_MILLISECOND_NAME_PATTERN = re.compile(r"ms|(?i:msecs?|millis|milliseconds?)")


@dataclass(frozen=True)
class TimeColumn:
    """`candidates` is [rows, 2]. The two differ in the hour that repeats after summer time."""

    table: Table
    column: Column
    candidates: IntArray

    def get_valid_rows(self) -> IntArray:
        """Return the indices of the rows that have a time."""
        return np.flatnonzero(self.candidates[:, 0] != INVALID_TIME)

    def resolve_times(self, rows: IntArray) -> IntArray:
        """Return the times of one sensor's `rows`. Their order resolves a repeated hour."""
        times, later_times = self.candidates[rows].T
        ambiguous = np.flatnonzero(times != later_times)
        if not len(ambiguous):
            return np.array(times)
        if np.median(np.diff(times, append=times[-1])) < 0:
            ambiguous = ambiguous[::-1]
        is_new_year = np.abs(np.diff(times[ambiguous])) > 86_400 * MICROSECONDS
        for indices in np.split(ambiguous, np.flatnonzero(is_new_year) + 1):
            restarts = np.flatnonzero(np.diff(times[indices]) <= 0) + 1
            if len(restarts) != 1:
                raise self.table.create_cell_error(
                    self.column,
                    rows[indices[0]],
                    "occurs twice when summer time ends, and the row order does not show which "
                    "is meant; add UTC offsets, or pass a fixed offset as --timezone",
                )
            times[indices[restarts[0] :]] = later_times[indices[restarts[0] :]]
        return np.array(times)


def extract_time_column(table: Table, options: ImportOptions) -> TimeColumn:
    """Remove the columns that form the time from `table`, and parse them."""
    zone_column = extract_zone_column(table)
    column, millisecond_column = _extract_columns(table, options)
    encoded = column.cells.combine_chunks().dictionary_encode()
    times, is_local = _parse_texts(table, column, encoded.dictionary, options)
    is_local &= (times >= 0) & (times < MAX_TIMESTAMP * MICROSECONDS)
    times, is_local = times[encoded.indices.to_numpy()], is_local[encoded.indices.to_numpy()]
    if millisecond_column:
        times += parse_milliseconds(table.convert_to_text(millisecond_column))
    candidates = np.column_stack([times, times])
    for zone, has_zone in assign_zones(table, column, zone_column, is_local, options):
        candidates[has_zone] = convert_local_times(times[has_zone], zone)
        for row in np.flatnonzero(candidates[:, 0] > candidates[:, 1])[:1]:
            raise table.create_cell_error(
                column,
                row,
                f"does not exist in {zone}; if the logger ignores summer time, "
                "pass a fixed offset such as --timezone +01:00",
            )

    is_invalid = (candidates[:, 0] < 0) | (candidates[:, 0] >= MAX_TIMESTAMP * MICROSECONDS)
    if is_invalid.all() or (is_invalid.any() and not options.skip_invalid_rows):
        raise table.create_cell_error(
            column,
            int(is_invalid.argmax()),
            "is not a date and time in the years 1970 to 2099; "
            "see --time-column, --date-format and --skip-invalid-rows",
        )
    if is_invalid.any():
        candidates[is_invalid] = INVALID_TIME
        lines = format_names(table.line_numbers[is_invalid].tolist())
        table.notes.append(f"skipped a row without a valid time on line {lines}")
    return TimeColumn(table, column, candidates)


def convert_time(time: datetime) -> int:
    """Return an aware `time` in Unix microseconds."""
    return (time - UNIX_EPOCH) // timedelta(microseconds=1)


def format_time(time_us: int) -> str:
    """Return Unix microseconds in RFC 3339."""
    return (UNIX_EPOCH + timedelta(microseconds=int(time_us))).isoformat().replace("+00:00", "Z")


def _extract_columns(table: Table, options: ImportOptions) -> tuple[Column, Column | None]:
    """Remove and return the date and clock time as one text column, and any milliseconds."""

    def rank_column(column: Column) -> tuple[bool, bool]:
        is_timestamp = pa.types.is_timestamp(column.cells.type)
        has_times = is_timestamp or any(map(TIMESTAMP_PATTERN.fullmatch, column.sample_texts()))
        return has_times, bool(TIME_COLUMN_PATTERN.match(column.name))

    column = table.find_column(options.time_column)
    if column is None:
        column = max(table.columns, key=rank_column, default=None)
        if column is None or not any(rank_column(column)):
            raise InvalidInputError(f"{table.path}: found no time column; pass --time-column")
    next_index = table.columns.index(column)
    del table.columns[next_index]
    matches = list(filter(None, map(TIMESTAMP_PATTERN.fullmatch, column.sample_texts())))
    column = Column(column.name, table.convert_to_text(column), column.unit)
    has_only_dates = matches and not any(match["clock"] for match in matches)
    if has_only_dates and (clock := next(filter(_is_clock_column, table.columns), None)):
        next_index = table.columns.index(clock)
        del table.columns[next_index]
        cells = pc.binary_join_element_wise(column.cells, clock.cells, " ")
        column = Column(f"{column.name} {clock.name}", cells, f"{column.unit} {clock.unit}")
    for following in table.columns[next_index : next_index + 1]:
        if _MILLISECOND_NAME_PATTERN.fullmatch(following.name):
            table.notes.append(f"read {following.name!r} as the milliseconds of the time")
            return column, table.columns.pop(next_index)
    return column, None


def _is_clock_column(column: Column) -> bool:
    # "10.15" is a clock time only under a name such as "Time".
    has_time_name = TIME_COLUMN_PATTERN.fullmatch(column.name)
    return any(
        CLOCK_PATTERN.fullmatch(text) and (":" in text or has_time_name)
        for text in column.sample_texts()
    )


def _parse_texts(
    table: Table, column: Column, unique_cells: pa.Array, options: ImportOptions
) -> tuple[IntArray, BoolArray]:
    date_cells, clock_cells = split_timestamps(unique_cells)
    dates = list(filter(None, date_cells.dictionary.to_pylist()))
    if pc.all(pc.match_substring_regex(unique_cells, _COMPACT_HOUR_PATTERN)).as_py():
        raise table.create_cell_error(column, 0, "is YYYYMMDDHH or Unix seconds; use ISO 8601")
    if not dates:
        table.notes.append(f"read {column.name!r} as Unix times or spreadsheet serial dates")
        return parse_numeric_times(unique_cells)
    date_formats = [options.date_format] if options.date_format else infer_date_formats(dates)
    if len(date_formats) > 1:
        choices = " or ".join(f"--date-format '{date_format}'" for date_format in date_formats)
        raise table.create_cell_error(column, 0, f"is ambiguous; pass {choices}")
    if not options.date_format and not date_formats[0].startswith("%Y"):
        table.notes.append(f"read dates as {date_formats[0]}")
    return parse_timestamps(date_cells, clock_cells, date_formats[0])
