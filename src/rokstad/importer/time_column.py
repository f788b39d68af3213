"""The time of each row of a table, in Unix microseconds."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.delivery.times import UNIX_EPOCH
from rokstad.formats.readings_file import MAX_TIMESTAMP
from rokstad.importer.mapping import ColumnMapping, Role
from rokstad.importer.options import ImportOptions
from rokstad.importer.repeated_hour import find_clock_change
from rokstad.importer.stated_zones import assign_zones
from rokstad.importer.table import Column, Table, format_names
from rokstad.importer.time_arrays import (
    INVALID_TIME,
    convert_local_times,
    parse_numeric_times,
    parse_second_fractions,
    parse_timestamps,
    split_timestamps,
)
from rokstad.importer.time_selection import join_time_parts
from rokstad.importer.time_text import list_distinct_formats, select_date_formats
from rokstad.importer.zones import parse_timezone
from rokstad.protocol.link import MICROSECONDS

# YYYYMMDDHH, which has the magnitude of Unix seconds.
_COMPACT_HOUR_PATTERN = r"^(19|20)\d\d[01]\d[0-3]\d[0-2]\d$"
# "08:00-09:00", which is either a period or a clock time with a UTC offset.
_PERIOD_PATTERN = r"\s\d\d?[:.]\d\d(?i:\s?[AP]M)?\s*- ?\d\d?(:\d\d)?$"


@dataclass(frozen=True)
class TimeColumn:
    """`candidates` is [rows, 2]. The two differ in the hour that repeats after summer time."""

    table: Table
    column: Column
    candidates: IntArray

    def get_valid_rows(self) -> IntArray:
        """Return the indices of the rows that have a time."""
        return np.flatnonzero(self.candidates[:, 0] != INVALID_TIME)

    def count_unresolved_rows(self, rows: IntArray) -> int:
        """Return the number of one sensor's last `rows` whose times depend on the next chunk."""
        if self.candidates[rows[-1], 0] == self.candidates[rows[-1], 1]:
            return 0
        times, later_times = self.candidates[rows[::-1]].T
        # The row before the repeated hour shows the direction and the step.
        return int(np.append(times == later_times, True).argmax()) + 1

    def resolve_times(self, rows: IntArray, columns: Collection[FloatArray]) -> IntArray:
        """Return the times of one sensor's `rows`. Their order resolves a repeated hour.

        `columns` has the values of the table, which identify duplicate rows.
        """
        times, later_times = self.candidates[rows].T
        ambiguous = np.flatnonzero(times != later_times)
        if not len(ambiguous):
            return np.array(times)
        steps = np.diff(times)
        direction = -1 if np.sign(steps).sum() < 0 else 1
        ambiguous = ambiguous[::direction]
        forward_steps = np.abs(steps[steps * direction > 0])
        usual_step = float(np.median(forward_steps)) if len(forward_steps) else 0.0
        is_new_year = np.abs(np.diff(times[ambiguous])) > 86_400 * MICROSECONDS
        for indices in np.split(ambiguous, np.flatnonzero(is_new_year) + 1):
            last, next_index = indices[-1], indices[-1] + direction
            change = find_clock_change(
                times[indices],
                np.column_stack([values[rows[indices]] for values in columns]),
                later_times[last] - times[last],
                usual_step,
                is_followed=0 <= next_index < len(times) and times[next_index] > times[last],
            )
            if change is None:
                raise self.table.create_cell_error(
                    self.column,
                    rows[indices[0]],
                    "occurs twice when summer time ends, and the row order does not show which "
                    "is meant; add UTC offsets, or pass a fixed offset as --timezone",
                )
            times[indices[change:]] = later_times[indices[change:]]
        return np.array(times)


def parse_time_column(
    mapping: ColumnMapping,
    options: ImportOptions,
    later_chunks: Iterable[ColumnMapping],
    *,
    is_first: bool,
) -> TimeColumn:
    """Parse the parts of the time. `later_chunks` are read only if the dates are ambiguous."""
    table, column = mapping.table, join_time_parts(mapping)
    min_time = convert_time(datetime(options.first_year, 1, 1, tzinfo=UTC))
    if pa.types.is_timestamp(column.cells.type):
        times, is_local = _convert_timestamps(table, column)
    else:
        texts, indices = _encode_texts(table, column)
        times, is_local = _parse_texts(table, column, texts, options, later_chunks)
        times, is_local = times[indices], is_local[indices]
    is_local &= (times >= min_time) & (times < MAX_TIMESTAMP * MICROSECONDS)
    for role, ticks_per_second in ((Role.MILLISECONDS, 1000), (Role.SECOND_FRACTION, 1)):
        if fractions := mapping.get_column(role):
            times += parse_second_fractions(table.convert_to_text(fractions), ticks_per_second)
    candidates = np.column_stack([times, times])
    for zone, has_zone in assign_zones(mapping, is_local, options):
        table.info.zones.add(zone)
        candidates[has_zone] = convert_local_times(times[has_zone], zone)
        for row in np.flatnonzero(candidates[:, 0] > candidates[:, 1])[:1]:
            raise table.create_cell_error(
                column,
                row,
                f"does not exist in {zone}; if the logger ignores summer time, "
                "pass a fixed offset such as --timezone +01:00",
            )

    is_invalid = (candidates[:, 0] < min_time) | (candidates[:, 0] >= MAX_TIMESTAMP * MICROSECONDS)
    if (is_first and is_invalid.all()) or (is_invalid.any() and not options.skip_invalid_rows):
        raise table.create_cell_error(
            column,
            int(is_invalid.argmax()),
            f"is not a date and time in the years {options.first_year} to 2099; "
            "see --time-column, --date-format and --skip-invalid-rows",
        )
    if is_invalid.any():
        candidates[is_invalid] = INVALID_TIME
        lines = format_names(table.line_numbers[is_invalid].tolist())
        table.info.add_note(f"skipped a row without a valid time on line {lines}")
    return TimeColumn(table, column, candidates)


def convert_time(time: datetime) -> int:
    """Return an aware `time` in Unix microseconds."""
    return (time - UNIX_EPOCH) // timedelta(microseconds=1)


def format_time(time_us: int) -> str:
    """Return Unix microseconds in RFC 3339."""
    return (UNIX_EPOCH + timedelta(microseconds=int(time_us))).isoformat().replace("+00:00", "Z")


def _convert_timestamps(table: Table, column: Column) -> tuple[IntArray, BoolArray]:
    timestamp_type = column.cells.type
    if timestamp_type.tz:
        table.info.zones.add(parse_timezone(timestamp_type.tz))
    ticks = column.cells.cast(pa.int64()).fill_null(0).to_numpy()
    factor = {"s": MICROSECONDS, "ms": 1000}.get(timestamp_type.unit, 1)
    if timestamp_type.unit == "ns":
        times = ticks // 1000
    else:
        times = ticks.clip(INVALID_TIME // factor, -INVALID_TIME // factor) * factor
    if column.cells.null_count:
        times[column.cells.is_null().to_numpy()] = INVALID_TIME
    return times, np.full(len(times), timestamp_type.tz is None)


def _encode_texts(table: Table, column: Column) -> tuple[pa.Array, IntArray]:
    """Return the distinct cells of `column` as text, and the index of each row's."""
    encoded = table.convert_to_text(column).combine_chunks().dictionary_encode()
    return encoded.dictionary, encoded.indices.to_numpy()


def _infer_date_formats(
    table: Table, dates: Collection[str], later_chunks: Iterable[ColumnMapping]
) -> list[str]:
    """Return a format for each way to read `dates` that the table does not rule out."""
    info, mappings = table.info, iter(later_chunks)
    info.date_formats = select_date_formats(dates, info.date_formats)
    while len(formats := list_distinct_formats(dates, info.date_formats)) > 1:
        if (mapping := next(mappings, None)) is None:
            break
        texts, _ = _encode_texts(mapping.table, join_time_parts(mapping))
        later_dates = split_timestamps(texts, None)[0].dictionary.to_pylist()
        info.date_formats = select_date_formats(later_dates, info.date_formats)
    return formats


def _parse_texts(
    table: Table,
    column: Column,
    unique_cells: pa.Array,
    options: ImportOptions,
    later_chunks: Iterable[ColumnMapping],
) -> tuple[IntArray, BoolArray]:
    date_cells, clock_cells = split_timestamps(unique_cells, options.date_format)
    dates = list(filter(None, date_cells.dictionary.to_pylist()))
    is_compact = pc.all(pc.match_substring_regex(unique_cells, _COMPACT_HOUR_PATTERN)).as_py()
    if is_compact and not dates:
        raise table.create_cell_error(
            column, 0, "is YYYYMMDDHH or Unix seconds; pass --date-format %Y%m%d%H, or use ISO 8601"
        )
    if not dates:
        table.info.add_note(f"read {column.name!r} as Unix times or spreadsheet serial dates")
        may_be_old = options.first_year < 1970 and column.name.lower().startswith("dat")
        times, is_local = parse_numeric_times(unique_cells, may_be_old=may_be_old)
        if (times[~is_local] >= 0).any():
            table.info.zones.add(UTC)
        return times, is_local
    if pc.any(pc.match_substring_regex(unique_cells, _PERIOD_PATTERN)).as_py():
        raise table.create_cell_error(
            column,
            pc.index(pc.match_substring_regex(column.cells, _PERIOD_PATTERN), True).as_py(),
            "may be a period or have a UTC offset; write one clock time and pass --timezone, "
            "or write the offset after seconds, as in 08:00:00-09:00",
        )
    date_formats = (
        [options.date_format]
        if options.date_format
        else _infer_date_formats(table, dates, later_chunks)
    )
    if len(date_formats) > 1:
        choices = " or ".join(f"--date-format '{date_format}'" for date_format in date_formats)
        raise table.create_cell_error(column, 0, f"is ambiguous; pass {choices}")
    is_decided = table.is_last or len(table.info.date_formats) == 1
    if is_decided and not options.date_format and not date_formats[0].startswith("%Y"):
        table.info.add_note(f"read dates as {date_formats[0]}")
    times, is_local, zones = parse_timestamps(date_cells, clock_cells, date_formats[0])
    table.info.zones |= zones
    return times, is_local
