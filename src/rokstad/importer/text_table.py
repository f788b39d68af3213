"""Reading of TOA5 and CSV recordings. A file has one table for each distinct header."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterator
from copy import copy
from itertools import chain, islice, takewhile, tee
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import IntArray
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import (
    Row,
    UnclosedQuoteError,
    UnterminatedRow,
    open_text,
    parse_rows,
    validate_quotes,
)
from rokstad.importer.numbers import has_numbers
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import (
    MAX_LISTED_NAMES,
    SAMPLED_CELLS,
    Column,
    Table,
    TableInfo,
    format_names,
    get_chunk_row_count,
    is_export_header,
)
from rokstad.importer.text_blocks import LineBuffer, parse_block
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
# The rows without a time that are held, since a header may follow them.
_MAX_HELD_ROWS = 1000
# The note for a line that a power failure or an interrupted copy left incomplete.
_TRUNCATED_ROW_NOTE = "skipped a truncated row"


class _TableBuilder:
    """Collects the rows below one header, and its repetitions, as columns."""

    def __init__(self, info: TableInfo, header: Header, options: ImportOptions) -> None:
        self.header = header
        self.row_count = 0
        self.chunk_row_count = get_chunk_row_count(len(header.names))
        self._info, self._path, self._options = info, info.path, options
        self._noted_lines: dict[str, list[int]] = defaultdict(list)
        self._note_counts = Counter[str]()
        self._comments: list[Row] = []
        self._line_numbers: list[IntArray] = [np.empty(0, np.int64)]
        self._arrays: list[list[pa.Array]] = [[] for _ in header.names]
        self._batch: list[Row] = []
        self._shortest_row: Row | None = None
        # The number of columns up to the last one that has had a number.
        self._numeric_width = 0
        for action, line_number in header.notes:
            self.add_note(action, line_number)

    def add_note(self, action: str, line_number: int) -> None:
        self._note_counts[action] += 1
        if self._note_counts[action] <= MAX_LISTED_NAMES:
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
        self.row_count += 1
        cells = cells[:column_count] + [""] * (column_count - len(cells))
        self._batch.append(Row(row.line_number, cells))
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
        self.row_count += len(columns[0])
        self._line_numbers.append(first_line_number + np.arange(len(columns[0])))
        for arrays, column in zip(self._arrays, columns, strict=True):
            arrays += column.chunks

    def take_chunk(self, *, is_last: bool) -> Table:
        """Remove the collected rows, except some for a last chunk, which is thus never empty."""
        self._flush_batch()
        row_count = self.row_count - (0 if is_last else SAMPLED_CELLS)
        line_numbers, columns = np.concatenate(self._line_numbers), []
        for arrays, name, unit in zip(
            self._arrays, self.header.names, self.header.units, strict=True
        ):
            cells = pa.chunked_array(arrays, pa.string())
            columns.append(Column(name, cells[:row_count], unit))
            arrays[:] = [] if is_last else [pa.concat_arrays(cells[row_count:].chunks)]
        self._line_numbers = [line_numbers[row_count:].copy()]
        self.row_count -= row_count
        if self._shortest_row or not is_last:
            self._validate_short_rows(columns)
        notes = [
            f"{note} on line {format_names(lines, self._note_counts[note])}"
            for note, lines in self._noted_lines.items()
            if is_last
        ]
        comments = [*self.header.zone_lines, *join_labels(self._comments)]
        return Table(self._info, columns, line_numbers[:row_count], comments, notes, is_last)

    def _validate_short_rows(self, columns: list[Column]) -> None:
        widths = range(len(columns), self._numeric_width, -1)
        numeric_widths = (width for width in widths if has_numbers(columns[width - 1]))
        self._numeric_width = next(numeric_widths, self._numeric_width)
        row = None if self._options.pad_short_rows else self._shortest_row
        if row and len(row.cells) < self._numeric_width:
            raise InvalidInputError(
                f"{self._path}: line {row.line_number}: the row has {len(row.cells)} of "
                f"{len(columns)} cells, and any reading may be the absent one; add a header above "
                "it, or pass --pad-short-rows if short rows lack their last cells"
            )

    def _flush_batch(self) -> None:
        self._line_numbers.append(np.array([row.line_number for row in self._batch], np.int64))
        for index, cells in enumerate(zip(*(row.cells for row in self._batch), strict=True)):
            self._arrays[index].append(pa.array(cells, pa.string()))
        self._batch = []

    def _may_be_truncated(self, cell: str) -> bool:
        """Judge the last cell of a file that does not end with a line break.

        A logger ends every line, so its cell must have all the decimals of the numbers above it, or
        else all their digits. Editors do not, so elsewhere it is suspect only with fewer decimals
        than each of those, or without any if it is shorter than each.
        """
        if not cell:
            return False
        self._flush_batch()
        cells = pa.chunked_array(self._arrays[-1], pa.string())[-SAMPLED_CELLS:].to_pylist()
        if not self.header.logger.is_campbell:
            measure = _count_decimals if _count_decimals(cell) else len
            lengths = map(measure, filter(NUMBER_PATTERN.fullmatch, cells))
            return measure(cell) < min(lengths, default=0)
        numbers = list(filter(_READING_PATTERN.fullmatch, cells))
        if not numbers or not all(map(NUMBER_PATTERN.fullmatch, [cell, *numbers])):
            return True
        if decimal_count := max(map(_count_decimals, numbers)):
            return _count_decimals(cell) < decimal_count
        return len(cell) < max(map(len, numbers))


class _TextReader:
    """Splits the rows of a file at its headers."""

    def __init__(self, path: Path, lines: LineBuffer, options: ImportOptions) -> None:
        self._path, self._lines, self._options = path, lines, options
        self._delimiter, self._header_index = find_header(path, options)
        self._builders: dict[Header, _TableBuilder] = {}
        self._header: Header | None = None
        self._time_name = ""
        self._is_export = False
        # The line after the last block that Arrow could not parse.
        self._next_block_line_number = 0
        self._truncated_line_number: int | None = None
        (self._rows,) = tee(self._iterate_stripped_rows(1), 1)

    def iterate_chunks(self) -> Iterator[Table]:
        header_rows = list(islice(self._rows, self._header_index + 1))
        while header_rows:
            builder, record = self._read_header(header_rows)
            yield from self._evict_tables(builder)
            header_rows = (yield from self._read_records(builder, record)) if record else []
        if self._truncated_line_number:
            builder.add_note(_TRUNCATED_ROW_NOTE, self._truncated_line_number)
        for builder in self._builders.values():
            yield builder.take_chunk(is_last=True)

    def _evict_tables(self, current: _TableBuilder) -> Iterator[Table]:
        """Yield the rows below the other headers, once they add up to a chunk."""
        builders = [
            builder
            for builder in self._builders.values()
            if builder is not current and builder.row_count > 2 * SAMPLED_CELLS
        ]
        if sum(builder.row_count / builder.chunk_row_count for builder in builders) >= 1:
            for builder in builders:
                yield builder.take_chunk(is_last=False)

    def _iterate_stripped_rows(self, first_line_number: int) -> Iterator[Row]:
        lines = self._lines.iterate_lines(first_line_number)
        try:
            for row in parse_rows(self._path, lines, self._delimiter, first_line_number):
                stripped = row._replace(cells=list(map(str.strip, row.cells)))
                self._is_export = self._is_export or is_export_header(row.cells)
                if self._is_export and any(map(TIMESTAMP_PATTERN.fullmatch, row.cells[1:2])):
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
            is_export = is_export_header(header.names)
            info = TableInfo(
                self._path, len(self._builders), self._delimiter, header.logger, is_export
            )
            self._builders[header] = _TableBuilder(info, header, self._options)
        return self._builders[header], first_record

    def _precedes_units(self, row: Row) -> bool:
        """Return whether a labelled row of units follows `row`, before any time or header."""
        for each in islice(chain([row], copy(self._rows)), _MAX_SUBHEADER_ROWS):
            if has_units_label(each):
                return True
            if has_timestamp(each) or self._list_time_names(each):
                break
        return False

    def _read_records(
        self, builder: _TableBuilder, first_record: Row
    ) -> Generator[Table, None, list[Row]]:
        """Read up to the next header. Return its rows as far as the names, or none at the end."""
        names = builder.header.names
        time_index = self._find_time_index(names, first_record)
        self._time_name = names[time_index]
        rows_without_time: list[Row] = []
        row: Row | None = first_record
        while row:
            if builder.row_count >= builder.chunk_row_count + SAMPLED_CELLS:
                yield builder.take_chunk(is_last=False)
            self._lines.discard_lines(row.line_number)
            cells = row.cells
            if len(cells) > max(1, time_index) and _TIME_START_PATTERN.match(cells[time_index]):
                builder.add_rows_without_time(rows_without_time, len(cells))
                rows_without_time.clear()
                if not self._read_block(builder, row.line_number, time_index):
                    builder.add_record(row)
            elif row is not first_record and self._is_header(row):
                records, preamble = _split_preamble(rows_without_time, len(names))
                builder.add_rows_without_time(records)
                return [*preamble, row]
            else:
                rows_without_time.append(row)
                if len(rows_without_time) > _MAX_HELD_ROWS:
                    builder.add_rows_without_time([rows_without_time.pop(0)])
            row = next(self._rows, None)
        builder.add_rows_without_time(rows_without_time)
        return []

    def _read_block(self, builder: _TableBuilder, line_number: int, time_index: int) -> bool:
        """Read many lines from the given one at once, if each is a complete record."""
        if line_number < self._next_block_line_number:
            return False
        lines = self._lines.get_block(line_number)
        self._next_block_line_number = line_number + len(lines)
        columns = parse_block(lines, self._delimiter, builder.header.names)
        if not (columns and _has_only_times(columns[time_index])):
            return False
        builder.add_columns(line_number, columns)
        (self._rows,) = tee(self._iterate_stripped_rows(self._next_block_line_number), 1)
        return True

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


def iterate_text_chunks(
    path: Path, options: ImportOptions, report_bytes: Callable[[int], None]
) -> Iterator[Table]:
    """Yield the chunks of the table below each distinct header of the file, as text."""
    with open_text(path, options.encoding) as file:
        yield from _TextReader(path, LineBuffer(path, file, report_bytes), options).iterate_chunks()


def _count_decimals(number: str) -> int:
    return len(number.replace(",", ".").partition(".")[2])


def _split_preamble(rows: list[Row], column_count: int) -> tuple[list[Row], list[Row]]:
    """Split the `rows` between two tables into invalid records and the second one's preamble."""

    def is_record(row: Row) -> bool:
        has_key = is_property(row) or next(filter(None, row.cells)).endswith(":")
        return len(row.cells) == column_count and not has_key and has_data(row)

    records = list(takewhile(is_record, rows))
    return records, rows[len(records) :]


def _has_only_times(cells: pa.ChunkedArray) -> bool:
    return bool(pc.all(pc.match_substring_regex(cells, _TIME_START_PATTERN.pattern)).as_py())
