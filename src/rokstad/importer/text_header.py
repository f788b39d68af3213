"""The header of a text recording, and what the lines around it say about the table."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import compress, pairwise
from pathlib import Path

import numpy as np

from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import (
    DELIMITERS,
    MAX_PREAMBLE_ROWS,
    Row,
    normalize_column_name,
    read_first_rows,
    unescape_cell,
)
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import Logger
from rokstad.importer.time_text import TIME_COLUMN_PATTERN, TIMESTAMP_PATTERN
from rokstad.importer.zones import ZONE_LABEL_PATTERN, find_zone_statements

# The first cell of a Campbell Scientific table.
_CAMPBELL_SIGNATURES = ("TOA5", "TOACI1")
# A cell that a row of units does not have.
NUMBER_PATTERN = re.compile(r"[+-]?\d[\d.,]*")
# A column's width and type, which USGS RDB files have in the position of a unit.
_RDB_TYPE_PATTERN = re.compile(r"\d+[sdn]")
# A line that names where a logger is installed.
_STATION_PATTERN = re.compile(
    r"\W*(?:location|station|site|well|plot title)(?:[ _](?:name|id))?\s*[:=\t][:=\s]*([^\t]+)",
    re.IGNORECASE,
)
# A line that identifies a logger.
_SERIAL_PATTERN = re.compile(
    r"\W*(?:(?:logger|device)[ _])?(?:serial(?:[ _](?:number|no\.?))?|s/?n)"
    r"\s*[:=\t][:=\s]*([^\t]+)",
    re.IGNORECASE,
)
# A line with the unit of the column that the preceding line names.
_UNIT_PATTERN = re.compile(r"unit\s*[:=]\s*(.+)", re.IGNORECASE)


@dataclass(frozen=True)
class Header:
    """What gives the rows below it their meaning. Rows under equal headers form one table."""

    names: tuple[str, ...]
    units: tuple[str, ...]
    logger: Logger
    zone_lines: tuple[str, ...]
    notes: tuple[tuple[str, int], ...] = field(compare=False)


def parse_header(
    preamble: Sequence[Row], name_row: Row, subheader: Sequence[Row], previous: Header | None
) -> Header:
    """Interpret the rows above and below `name_row`. What they omit continues from `previous`."""
    names = tuple(map(unescape_cell, name_row.cells))
    lines = join_labels([*preamble, *(row for row in subheader if not any(row.cells[1:]))])
    labelled_units = {
        name: match[1] for name, line in pairwise(lines) if (match := _UNIT_PATTERN.match(line))
    }
    units = [labelled_units.get(name, "") for name in names]
    has_unit_row = subheader and not all(map(_RDB_TYPE_PATTERN.fullmatch, subheader[0].cells))
    if has_unit_row:
        units = [*subheader[0].cells, *[""] * len(names)][: len(names)]
    notes = []
    if preamble and is_signature(preamble[-1]):
        cells = preamble[-1].cells
        logger = Logger(cells[1], "".join(cells[3:4]), is_campbell=True)
        skipped_rows = [*preamble[:-1], *subheader[2:]]
        lines = join_labels(skipped_rows)
    else:
        logger = Logger(_find_value(_STATION_PATTERN, lines), _find_value(_SERIAL_PATTERN, lines))
        skipped_rows = [*preamble, *subheader[1:]]
        if has_unit_row:
            notes.append(("read units", subheader[0].line_number))
    notes += [("skipped text above the data", row.line_number) for row in skipped_rows]
    zone_lines = tuple(find_zone_statements(lines).values())
    if previous:
        notes.append(("read a changed header", name_row.line_number))
        logger = previous.logger if logger == Logger() else logger
        zone_lines = zone_lines or previous.zone_lines
        if names == previous.names and not any(units):
            units = list(previous.units)
    return Header(names, tuple(units), logger, zone_lines, tuple(notes))


def is_signature(row: Row) -> bool:
    """Return whether `row` is the first line of a Campbell Scientific table."""
    return len(row.cells) > 1 and row.cells[0] in _CAMPBELL_SIGNATURES


def is_property(row: Row) -> bool:
    """Return whether `row` gives a logger's station, serial number or time zone."""
    line = "\t".join(row.cells)
    patterns = (_STATION_PATTERN, _SERIAL_PATTERN, ZONE_LABEL_PATTERN)
    return any(pattern.match(line) for pattern in patterns)


def join_labels(rows: Sequence[Row]) -> list[str]:
    """Return each row as tab-separated text. A label such as "Location:" gets the next line."""
    lines: list[str] = []
    for row in rows:
        line = "\t".join(filter(None, row.cells))
        if lines and lines[-1].endswith(":") and not re.search(r":(\s|$)", line):
            lines[-1] += f"\t{line}"
        else:
            lines.append(line)
    return lines


def _find_value(pattern: re.Pattern[str], lines: Sequence[str]) -> str:
    return next((match[1].strip(":= ") for match in map(pattern.match, lines) if match), "")


def find_header(path: Path, options: ImportOptions) -> tuple[str, int]:
    """Return the delimiter, and the index of the first header among the rows.

    The header is a row without a timestamp that fills at least half of the columns. One that
    names a time column is preferred, then the widest, then the first.
    """
    candidates = []
    for delimiter in DELIMITERS:
        rows = read_first_rows(path, delimiter, options.encoding)
        sample = [Row(row.line_number, [cell.strip() for cell in row.cells]) for row in rows]
        widths = [sum(map(bool, row.cells)) * (not is_signature(row)) for row in sample]
        has_timestamp = [any(map(TIMESTAMP_PATTERN.fullmatch, row.cells)) for row in sample]
        # The median, because a line above the header can hold an export date.
        data_index = np.median(np.flatnonzero(has_timestamp)) if any(has_timestamp) else 0
        column_count = 0
        for index, row in enumerate(sample):
            is_record = has_timestamp[index] and any(map(NUMBER_PATTERN.fullmatch, row.cells))
            if is_record and widths[index] == column_count:
                break
            # A later header can have more columns.
            data_width = next(compress(widths[index:], has_timestamp[index:]), max(widths))
            if has_timestamp[index] or len(row.cells) < 2 or 2 * widths[index] < max(2, data_width):
                continue
            has_time_name = any(is_time_name(cell, options) for cell in row.cells)
            if has_time_name:
                column_count = widths[index]
            if has_time_name or index < data_index:
                score = (any(has_timestamp), has_time_name, widths[index], -index)
                candidates.append((score, (delimiter, index)))
    if not candidates:
        raise InvalidInputError(
            f"{path}: the first {MAX_PREAMBLE_ROWS} rows have no header that names a time column "
            "and a value column, separated by commas, semicolons, tabs or vertical bars; "
            "add one, or name the time column with --time-column"
        )
    return max(candidates, key=lambda candidate: candidate[0])[1]


def is_time_name(cell: str, options: ImportOptions) -> bool:
    """Return whether `cell` is the name of a time column."""
    if options.time_column is None:
        return bool(TIME_COLUMN_PATTERN.match(cell)) and not ZONE_LABEL_PATTERN.match(cell)
    return normalize_column_name(cell) == normalize_column_name(options.time_column)


def has_data(row: Row) -> bool:
    """Return whether `row` has a time or a number, unlike the rows of units below a header."""
    return any(
        TIMESTAMP_PATTERN.match(cell) or NUMBER_PATTERN.fullmatch(cell) for cell in row.cells
    ) and not (row.cells[0] == "TS" or is_signature(row))
