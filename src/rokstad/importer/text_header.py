"""The header of a text recording, and what the lines around it say about the table."""

import re
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, pairwise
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
from rokstad.importer.label_names import ANNOTATION_NAME_PATTERN, LABEL_NAME_PATTERN, split_words
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import Logger, is_export_header
from rokstad.importer.time_text import CLOCK_PATTERN, TIME_COLUMN_PATTERN, TIMESTAMP_PATTERN
from rokstad.importer.zones import ZONE_LABEL_PATTERN, find_zone_statements

# The first cell of a Campbell Scientific table.
_CAMPBELL_SIGNATURES = ("TOA5", "TOACI1")
# A cell that a row of units does not have.
NUMBER_PATTERN = re.compile(r"[+-]?\d[\d.,]*")
# Unix seconds to nanoseconds since 2001.
_UNIX_TIME_PATTERN = re.compile(r"[1-4]\d{9}(\d{3})*([.,]\d+)?")
# The first cell of a row that is labelled as the units.
_UNITS_LABEL_PATTERN = re.compile(r"\W*(units?|uom|einheit(en)?|enhet(er)?|unités?)\W*", re.I)
# A column's width and type, which USGS RDB files have in the position of a unit.
_RDB_TYPE_PATTERN = re.compile(r"\d+[sdn]")
# A key and its value. A line can have several, in separate cells.
_PROPERTY_PATTERN = re.compile(
    r"(?:^|\t)[^\w\t]*(?P<key>[^\W\d][^:=\t]{0,40})[:=\t][:=\s]*"
    r"(?![^\t]*:(?:\t|$))(?P<value>[^\t]+)"
)
# The key of a logger's serial number.
_SERIAL_KEY_PATTERN = re.compile(r"((logger|device) )?(serial|s ?n)( (no|nr|number|#))?")
# The key of a row that summarizes the readings.
_STATISTIC_KEY_PATTERN = re.compile(
    r"(mean|average|standard deviation|(min|max)(imum)?|total)( value)?"
)
# The key of a line that has none.
_TITLE_KEY = "title"
# The subjects of the labels whose value can precede a sensor id.
_STATION_SUBJECTS = ("location", "station", "site", "well", "plot title")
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
    preamble: Sequence[Row],
    name_row: Row,
    subheader: Sequence[Row],
    previous: Header | None,
    options: ImportOptions,
) -> Header:
    """Interpret the rows above and below `name_row`. What they omit continues from `previous`."""
    names = tuple(map(unescape_cell, name_row.cells))
    lines = join_labels([*preamble, *(row for row in subheader if not any(row.cells[1:]))])
    labelled_units = {
        name: match[1] for name, line in pairwise(lines) if (match := _UNIT_PATTERN.match(line))
    }
    units = [labelled_units.get(name, "") for name in names]
    if unit_row := _find_unit_row(names, subheader):
        units = [*unit_row.cells, *[""] * len(names)][: len(names)]
    notes = []
    if preamble and is_signature(preamble[-1]):
        cells = preamble[-1].cells
        pairs = [("station", cells[1]), *(("serial", cell) for cell in cells[3:4] if cell)]
        logger = replace(_create_logger(pairs, options), is_campbell=True)
        skipped_rows = [*preamble[:-1], *subheader[2:]]
        lines = join_labels(skipped_rows)
    else:
        logger = _create_logger(_parse_properties(lines), options)
        skipped_rows = [*preamble, *(row for row in subheader if row is not unit_row)]
        if unit_row:
            notes.append(("read units", unit_row.line_number))
    notes += [("skipped text above the data", row.line_number) for row in skipped_rows]
    zone_lines = tuple(find_zone_statements(lines).values())
    if previous:
        notes.append(("read a changed header", name_row.line_number))
        if logger == Logger(properties=logger.properties):
            keys = dict(logger.properties)
            inherited = [pair for pair in previous.logger.properties if pair[0] not in keys]
            logger = replace(previous.logger, properties=(*inherited, *logger.properties))
        zone_lines = zone_lines or previous.zone_lines
        if names == previous.names and not any(units):
            units = list(previous.units)
    return Header(names, tuple(units), logger, zone_lines, tuple(notes))


def _is_index_name_row(names: Sequence[str], row: Row) -> bool:
    """Return whether `row` names the times of a pandas pivot table, below its columns' label."""
    return bool(
        len(row.cells) == len(names) > 1
        and LABEL_NAME_PATTERN.fullmatch(split_words(names[0]))
        and TIME_COLUMN_PATTERN.match(row.cells[0])
        and not any(row.cells[1:])
    )


def _find_unit_row(names: Sequence[str], subheader: Sequence[Row]) -> Row | None:
    """Return the row that is labelled as the units, or else the first with text under a name."""
    unlabelled = (
        row
        for row in subheader
        if len(row.cells) > 1
        and any(name and cell for name, cell in zip(names, row.cells, strict=False))
        and not all(map(_RDB_TYPE_PATTERN.fullmatch, row.cells))
        and not is_property(row)
    )
    return next(chain(filter(has_units_label, subheader), unlabelled), None)


def has_units_label(row: Row) -> bool:
    """Return whether `row` says that it has the units."""
    return bool(_UNITS_LABEL_PATTERN.fullmatch(next(filter(None, row.cells)))) and not _has_time(
        row
    )


def is_signature(row: Row) -> bool:
    """Return whether `row` is the first line of a Campbell Scientific table."""
    return len(row.cells) > 1 and row.cells[0] in _CAMPBELL_SIGNATURES and not _has_time(row)


def is_property(row: Row) -> bool:
    """Return whether `row` gives a logger's station, serial number or time zone."""
    line = "\t".join(row.cells)
    key = split_words(match["key"]) if (match := _PROPERTY_PATTERN.match(line)) else ""
    is_label = LABEL_NAME_PATTERN.fullmatch(key) or _SERIAL_KEY_PATTERN.fullmatch(key)
    return bool(is_label or ZONE_LABEL_PATTERN.match(line))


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


def _parse_properties(lines: Sequence[str]) -> list[tuple[str, str]]:
    """Return each key and value in `lines`, except times, zones, annotations and statistics."""
    pairs = []
    for line in lines:
        text = TIMESTAMP_PATTERN.sub("", line).strip()
        if matches := list(_PROPERTY_PATTERN.finditer(text)):
            pairs += [(match["key"].strip(), match["value"].strip(":= ")) for match in matches]
        elif text and not find_zone_statements([line]):
            pairs.append((_TITLE_KEY, text))
    return [
        (key, value)
        for key, value in pairs
        if not ZONE_LABEL_PATTERN.search(key)
        and not ANNOTATION_NAME_PATTERN.search(split_words(key))
        and not _STATISTIC_KEY_PATTERN.fullmatch(split_words(key))
    ]


def _create_logger(pairs: Sequence[tuple[str, str]], options: ImportOptions) -> Logger:
    """Return the logger that keys and values such as `("Well", "PZ-1")` describe."""
    selected, excluded = (
        set(map(split_words, names)) for names in (options.sensor_columns, options.exclude)
    )
    labels, properties = [], []
    for key, value in pairs:
        if (words := split_words(key)) in excluded:
            continue
        if match := LABEL_NAME_PATTERN.fullmatch(words):
            labels.append((words if words in selected else match["subject"], value))
        elif words in selected:
            labels.append((words, value))
        else:
            properties.append((key, value))
    station = next((value for key, value in labels if key in _STATION_SUBJECTS), "")
    return Logger(station, labels=tuple(labels), properties=tuple(properties))


def find_header(path: Path, options: ImportOptions) -> tuple[str, int]:
    """Return the delimiter, and the index of the first header among the rows.

    The header is a row without a timestamp that fills at least half of the columns. Lines of
    metadata can look like that too, so each is judged by the record below it.
    """
    candidates = []
    for delimiter in DELIMITERS:
        rows = read_first_rows(path, delimiter, options.encoding)
        if rows and is_export_header(rows[0].cells):
            return delimiter, 0
        sample = [Row(row.line_number, [cell.strip() for cell in row.cells]) for row in rows]
        candidates += [
            (score, (delimiter, index)) for score, index in _score_headers(sample, options)
        ]
    if not candidates:
        raise InvalidInputError(
            f"{path}: the first {MAX_PREAMBLE_ROWS} rows have no header that names a time column "
            "and a value column, separated by commas, semicolons, tabs or vertical bars; "
            "add one, or name the time column with --time-column"
        )
    return max(candidates, key=lambda candidate: candidate[0])[1]


def _score_headers(
    rows: Sequence[Row], options: ImportOptions
) -> Iterator[tuple[tuple[int, ...], int]]:
    """Yield the score and the index of each row that may be the first header."""
    widths = [sum(map(bool, row.cells)) * (not is_signature(row)) for row in rows]
    dated_indices = [index for index, row in enumerate(rows) if has_timestamp(row)]
    record_indices = [
        index for index in dated_indices if any(map(NUMBER_PATTERN.fullmatch, rows[index].cells))
    ]
    # The median, because a line above the header can hold an export date.
    data_index = np.median(dated_indices) if dated_indices else 0
    column_count = 0
    for index, row in enumerate(rows):
        if index in record_indices and widths[index] == column_count:
            break
        # A later header can have more columns.
        record_index = next((each for each in record_indices + dated_indices if each > index), 0)
        record = rows[record_index] if record_index else None
        data_width = widths[record_index] if record else max(widths)
        if index in dated_indices or len(row.cells) < 2 or 2 * widths[index] < max(2, data_width):
            continue
        if index and _is_index_name_row(rows[index - 1].cells, row):
            continue
        time_names = [cell for cell in row.cells if is_time_name(cell, options)]
        names_time = bool(time_names) and (record is None or fits_record(row, time_names, record))
        if names_time:
            column_count = widths[index]
        if time_names or index < data_index:
            cell_pairs = zip(row.cells, (record or row).cells, strict=False)
            named_count = sum(bool(name and cell) for name, cell in cell_pairs)
            is_label = is_property(row) or row.cells[0].endswith((":", "="))
            has_width = len(row.cells) == len((record or row).cells)
            fit = named_count, not is_label, has_width
            # Metadata with a time name is above the header, and units without one are below it.
            order = (-record_index, index if names_time and record else -index)
            yield (bool(dated_indices), names_time, *fit, *order), index


def fits_record(header: Row, time_names: Collection[str], record: Row) -> bool:
    """Return whether `record` has a time under one of `time_names`, and no cell beyond `header`."""
    is_time = TIMESTAMP_PATTERN.fullmatch
    return not any(record.cells[len(header.cells) :]) and any(
        name in time_names and (is_time(cell) or (":" in cell and CLOCK_PATTERN.fullmatch(cell)))
        for name, cell in zip(header.cells, record.cells, strict=False)
    )


def has_timestamp(row: Row) -> bool:
    """Return whether a cell of `row` is a date, with or without a clock time."""
    return any(map(TIMESTAMP_PATTERN.fullmatch, row.cells))


def _has_time(row: Row) -> bool:
    return has_timestamp(row) or any(map(_UNIX_TIME_PATTERN.fullmatch, row.cells))


def is_time_name(cell: str, options: ImportOptions) -> bool:
    """Return whether `cell` is the name of a time column."""
    if options.time_column is None:
        return bool(TIME_COLUMN_PATTERN.match(cell)) and not ZONE_LABEL_PATTERN.match(cell)
    return normalize_column_name(cell) == normalize_column_name(options.time_column)


def has_data(row: Row) -> bool:
    """Return whether `row` has a time or a number, unlike the rows of units below a header."""
    return any(
        TIMESTAMP_PATTERN.match(cell) or NUMBER_PATTERN.fullmatch(cell) for cell in row.cells
    ) and not is_signature(row)
