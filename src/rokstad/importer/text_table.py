"""Reading of TOA5 and CSV recordings. A file has one table for each distinct header."""

import re
from array import array
from collections import defaultdict
from collections.abc import Iterator, Sequence
from copy import copy
from itertools import chain, islice, takewhile, tee
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import (
    BYTE_ORDER_MARK,
    DEFAULT_ENCODING,
    Row,
    UnclosedQuoteError,
    UnterminatedRow,
    iterate_rows,
    validate_quotes,
)
from rokstad.importer.numbers import has_numbers
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import (
    SAMPLED_CELLS,
    Column,
    Table,
    format_names,
    is_export_header,
    validate_cell_count,
)
from rokstad.importer.text_header import (
    NUMBER_PATTERN,
    Header,
    find_header,
    fits_record,
    has_data,
    has_timestamp,
    has_units_label,
    is_property,
    is_signature,
    is_time_name,
    join_labels,
    parse_header,
)
from rokstad.importer.time_text import TIME_COLUMN_PATTERN, TIMESTAMP_PATTERN
from rokstad.importer.zones import ZONE_LABEL_PATTERN

# The number of cells that are converted to Arrow together.
_BATCH_CELLS = 50_000
# The start of a time cell, as opposed to a name or a comment such as "3 rows". For `re` and Arrow.
_TIME_START_PATTERN = re.compile(r"^([A-Za-z]{3,9} )?[0-9]([^ ]*$|.*[^0-9][0-9])")
# A cell that may be a reading, in any notation.
_READING_PATTERN = re.compile(r"[^\w\s]*\d[\d\s.,']*(e\W?\d+)?", re.IGNORECASE)
# The rows below a header that are searched for its units and its first record.
_MAX_SUBHEADER_ROWS = 20
# The note for a line that a power failure or an interrupted copy left incomplete.
_TRUNCATED_ROW_NOTE = "skipped a truncated row"


class _TableBuilder:
    """Collects the rows below one header, and its repetitions, as columns."""

    def __init__(self, path: Path, delimiter: str, header: Header, options: ImportOptions) -> None:
        self.header = header
        self._path, self._delimiter, self._options = path, delimiter, options
        self._noted_lines: dict[str, list[int]] = defaultdict(list)
        self._comments: list[Row] = []
        self._line_numbers = array("q")
        self._chunks: list[list[pa.Array]] = [[] for _ in header.names]
        self._batch: list[list[str]] = []
        self._shortest_row: Row | None = None
        for action, line_number in header.notes:
            self.add_note(action, line_number)

    def add_note(self, action: str, line_number: int) -> None:
        self._noted_lines[action].append(line_number)

    def add_record(self, row: Row) -> None:
        column_count, cells = len(self.header.names), row.cells
        if any(cells[column_count:]):
            if not self._options.skip_invalid_rows:
                raise InvalidInputError(
                    f"{self._path}: line {row.line_number}: the header has {column_count} cells, "
                    f"but this row has {len(cells)}; see --skip-invalid-rows"
                )
            return self.add_note("skipped a row with too many cells", row.line_number)
        if len(cells) < column_count:
            # Other programs omit empty cells at the end of a line.
            if self.header.logger.is_campbell or isinstance(row, UnterminatedRow):
                return self.add_note(_TRUNCATED_ROW_NOTE, row.line_number)
            self.add_note("padded a short row with missing values", row.line_number)
            self._shortest_row = min(
                self._shortest_row or row, row, key=lambda each: len(each.cells)
            )
        elif isinstance(row, UnterminatedRow) and self._may_be_truncated(cells[-1]):
            self.add_note(
                f"skipped {cells[-1][:60]!r}, which may be truncated as no line break follows,",
                row.line_number,
            )
            cells = cells[:-1]
        self._line_numbers.append(row.line_number)
        self._batch.append(cells[:column_count] + [""] * (column_count - len(cells)))
        if len(self._batch) >= max(64, _BATCH_CELLS // column_count):
            self._flush_batch()
        return None

    def add_rows_without_time(self, rows: list[Row], next_cell_count: int = 0) -> None:
        """Skip lines of text. Other rows may have readings, so their time is reported later.

        So is that of text with the cell count of the next record, which it may rename.
        """
        for row in rows:
            first = next(filter(None, row.cells))
            is_text = not (
                _TIME_START_PATTERN.match(first)
                or has_timestamp(row)
                or any(map(_READING_PATTERN.fullmatch, row.cells))
            )
            is_text &= len(row.cells) != next_cell_count or sum(map(bool, row.cells)) == 1
            if is_text or first.startswith("#") or ZONE_LABEL_PATTERN.match(first):
                if next_cell_count and not self._options.skip_invalid_rows:
                    raise InvalidInputError(
                        f"{self._path}: line {row.line_number}: {first[:60]!r} may begin another "
                        "series or zone; repeat the header below it, or pass --skip-invalid-rows "
                        "if it is a remark"
                    )
                self.add_note("skipped text", row.line_number)
                self._comments.append(row)
            else:
                self.add_record(row)

    def add_columns(self, first_line_number: int, columns: list[pa.ChunkedArray]) -> None:
        """Add complete records from consecutive lines."""
        self._flush_batch()
        self._line_numbers.extend(range(first_line_number, first_line_number + len(columns[0])))
        for chunks, column in zip(self._chunks, columns, strict=True):
            chunks += column.chunks

    def build_table(self) -> Table:
        self._flush_batch()
        cells = (pa.chunked_array(chunks, pa.string()) for chunks in self._chunks)
        columns = list(map(Column, self.header.names, cells, self.header.units))
        row = None if self._options.pad_short_rows else self._shortest_row
        if row and any(map(has_numbers, columns[len(row.cells) :])):
            raise InvalidInputError(
                f"{self._path}: line {row.line_number}: the row has {len(row.cells)} of "
                f"{len(columns)} cells, and any reading may be the absent one; add a header above "
                "it, or pass --pad-short-rows if short rows lack their last cells"
            )
        return Table(
            self._path,
            columns,
            np.array(self._line_numbers, np.int64),
            self._delimiter,
            self.header.logger,
            [*self.header.zone_lines, *join_labels(self._comments)],
            [f"{note} on line {format_names(lines)}" for note, lines in self._noted_lines.items()],
            is_export_header(self.header.names),
        )

    def _flush_batch(self) -> None:
        validate_cell_count(self._path, len(self._line_numbers) * len(self._chunks))
        for index, cells in enumerate(zip(*self._batch, strict=True)):
            self._chunks[index].append(pa.array(cells, pa.string()))
        self._batch = []

    def _may_be_truncated(self, cell: str) -> bool:
        """Judge the last cell of a file that does not end with a line break.

        A logger ends every line, so its cell must have all the decimals of the numbers above it, or
        else all their digits. Editors do not, so elsewhere it must be shorter than each of those.
        """
        if not cell:
            return False
        self._flush_batch()
        cells = pa.chunked_array(self._chunks[-1], pa.string())[-SAMPLED_CELLS:].to_pylist()
        if not self.header.logger.is_campbell:
            return len(cell) < min(map(len, filter(NUMBER_PATTERN.fullmatch, cells)), default=0)
        numbers = list(filter(_READING_PATTERN.fullmatch, cells))
        if not numbers or not all(map(NUMBER_PATTERN.fullmatch, [cell, *numbers])):
            return True
        if decimal_count := max(map(_count_decimals, numbers)):
            return _count_decimals(cell) < decimal_count
        return len(cell) < max(map(len, numbers))


class _TextReader:
    """Splits the rows of a file at its headers."""

    def __init__(self, path: Path, options: ImportOptions) -> None:
        self._path, self._options = path, options
        self._delimiter, self._header_index = find_header(path, options)
        (self._rows,) = tee(self._iterate_stripped_rows(), 1)
        self._builders: dict[Header, _TableBuilder] = {}
        self._header: Header | None = None
        self._time_name = ""
        self._may_be_regular = options.encoding == DEFAULT_ENCODING
        self._truncated_line_number: int | None = None

    def read_tables(self) -> list[Table]:
        header_rows = list(islice(self._rows, self._header_index + 1))
        while header_rows:
            builder, first_record = self._read_header(header_rows)
            header_rows = self._read_records(builder, first_record) if first_record else []
        if self._truncated_line_number:
            builder.add_note(_TRUNCATED_ROW_NOTE, self._truncated_line_number)
        return [builder.build_table() for builder in self._builders.values()]

    def _iterate_stripped_rows(self) -> Iterator[Row]:
        is_export = False
        try:
            for row in iterate_rows(self._path, self._delimiter, self._options.encoding):
                stripped = row._replace(cells=list(map(str.strip, row.cells)))
                is_export = is_export or is_export_header(row.cells)
                if is_export and any(map(TIMESTAMP_PATTERN.fullmatch, row.cells[1:2])):
                    stripped.cells[0] = row.cells[0]
                elif self._delimiter in "".join(row.cells) and has_data(stripped):
                    validate_quotes(self._path, row, self._delimiter)
                yield stripped
        except UnclosedQuoteError as error:
            if not error.is_truncated_line:
                raise
            self._truncated_line_number = error.line_number

    def _read_header(self, rows: list[Row]) -> tuple[_TableBuilder, Row | None]:
        """Continue after `rows`, of which the last has the names. Also return the first record."""
        name_index, first_record = len(rows) - 1, None
        for row in self._rows:
            # "TS" is the unit of the time column in a Campbell table.
            has_units = row.cells[0] == "TS" and TIME_COLUMN_PATTERN.match(
                rows[name_index].cells[0]
            )
            if has_data(row) and not has_units and not self._precedes_units(row):
                first_record = row
                break
            # The supposed names were those of an empty table, or metadata.
            if is_signature(rows[-1]) or (self._header and self._is_header(row)):
                name_index = len(rows)
            rows.append(row)
        header = self._header = parse_header(
            rows[:name_index], rows[name_index], rows[name_index + 1 :], self._header, self._options
        )
        if header in self._builders:
            self._builders[header].add_note("skipped a repeated header", rows[0].line_number)
        else:
            self._builders[header] = _TableBuilder(
                self._path, self._delimiter, header, self._options
            )
        return self._builders[header], first_record

    def _precedes_units(self, row: Row) -> bool:
        """Return whether a labelled row of units follows `row`, before any time or header."""
        for each in islice(chain([row], copy(self._rows)), _MAX_SUBHEADER_ROWS):
            if has_units_label(each):
                return True
            if has_timestamp(each) or self._list_time_names(each):
                break
        return False

    def _read_records(self, builder: _TableBuilder, first_record: Row) -> list[Row]:
        """Read up to the next header. Return its rows as far as the names, or none at the end."""
        names = builder.header.names
        time_index = self._find_time_index(names, first_record)
        self._time_name = names[time_index]
        if self._may_be_regular:
            self._may_be_regular = False
            line_number = first_record.line_number
            columns = _read_regular_rows(self._path, self._delimiter, line_number, names)
            if columns and _has_only_times(columns[time_index]):
                builder.add_columns(line_number, columns)
                return []
        rows_without_time: list[Row] = []
        for row in chain([first_record], self._rows):
            cells = row.cells
            if len(cells) > max(1, time_index) and _TIME_START_PATTERN.match(cells[time_index]):
                builder.add_rows_without_time(rows_without_time, len(cells))
                rows_without_time.clear()
                builder.add_record(row)
            elif row is not first_record and self._is_header(row):
                records, preamble = _split_preamble(rows_without_time, len(names))
                builder.add_rows_without_time(records)
                return [*preamble, row]
            else:
                rows_without_time.append(row)
        builder.add_rows_without_time(rows_without_time)
        return []

    def _find_time_index(self, names: tuple[str, ...], record: Row) -> int:
        ranks = [
            (bool(TIMESTAMP_PATTERN.match(cell)), is_time_name(name, self._options))
            for name, cell in zip(names, record.cells, strict=False)
        ]
        return ranks.index(max(ranks))

    def _list_time_names(self, row: Row) -> list[str]:
        """Return the names of time columns in `row`, if it has the form of a header."""
        names = list(filter(None, row.cells))
        if len(names) < 2 or is_signature(row) or has_timestamp(row):
            return []
        return [
            name for name in names if name == self._time_name or is_time_name(name, self._options)
        ]

    def _is_header(self, row: Row) -> bool:
        """Return whether `row`, the last one read, names the columns of the next record."""
        if not (time_names := self._list_time_names(row)):
            return False
        record = next(filter(has_timestamp, islice(copy(self._rows), _MAX_SUBHEADER_ROWS)), None)
        # With the known time name, a misfit is an invalid record, which is reported.
        return (
            self._time_name in time_names or record is None or fits_record(row, time_names, record)
        )


def read_text_tables(path: Path, options: ImportOptions) -> list[Table]:
    """Return the columns below each distinct header of the file, as text."""
    return _TextReader(path, options).read_tables()


def _count_decimals(number: str) -> int:
    return len(number.replace(",", ".").partition(".")[2])


def _split_preamble(rows: list[Row], column_count: int) -> tuple[list[Row], list[Row]]:
    """Split the `rows` between two tables into invalid records and the second one's preamble."""

    def is_record(row: Row) -> bool:
        has_key = is_property(row) or next(filter(None, row.cells)).endswith(":")
        return len(row.cells) == column_count and not has_key and has_data(row)

    records = list(takewhile(is_record, rows))
    return records, rows[len(records) :]


def _read_regular_rows(
    path: Path, delimiter: str, first_line_number: int, header_names: Sequence[str]
) -> list[pa.ChunkedArray] | None:
    """Read with Arrow, which is faster, if each line from the given one is a complete row."""
    names, is_export = list(map(str, range(len(header_names)))), is_export_header(header_names)
    skipped_count = first_line_number - 1
    with pa.OSFile(str(path)) as file:
        file.seek(file.size() - 1)
        if file.read(1) != b"\n":
            return None
        file.seek(0)
        try:
            table = csv.read_csv(
                file,
                csv.ReadOptions(
                    use_threads=False,
                    block_size=16 << 20,
                    skip_rows=skipped_count,
                    column_names=names,
                ),
                csv.ParseOptions(
                    delimiter=delimiter, newlines_in_values=True, ignore_empty_lines=False
                ),
                csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
            )
        except (pa.ArrowInvalid, UnicodeError):
            return None
    if any(_has_line_boundary(chunk) for column in table.columns for chunk in column.chunks):
        return None
    columns = [pc.utf8_trim_whitespace(column) for column in table.columns]
    return None if is_export and columns[0] != table.columns[0] else columns


def _has_only_times(cells: pa.ChunkedArray) -> bool:
    return bool(pc.all(pc.match_substring_regex(cells, _TIME_START_PATTERN.pattern)).as_py())


def _has_line_boundary(cells: pa.StringArray) -> bool:
    text = bytes(cells.buffers()[2] or b"")
    return b"\n" in text or b"\r" in text or BYTE_ORDER_MARK.encode() in text
