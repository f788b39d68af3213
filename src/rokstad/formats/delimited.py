"""Rows of delimited text files, with errors that name the file and line."""

import csv
import io
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import chain, compress, islice
from pathlib import Path
from typing import NamedTuple, TextIO

from rokstad.errors import InvalidInputError

DELIMITERS = (",", ";", "\t", "|")
# UTF-8 with an optional byte order mark.
DEFAULT_ENCODING = "utf-8-sig"
# Each part of a concatenated file can begin with one.
BYTE_ORDER_MARK = "\ufeff"
MAX_PREAMBLE_ROWS = 100
# While delimiters are tried, a whole line of a wide file can be one cell.
MAX_CELL_LENGTH = MAX_LINE_LENGTH = 1 << 24

# A lone surrogate, which no decoded text contains.
_END_MARKER = "\ud800"
# Text that an export protects from a spreadsheet: ="007", or an apostrophe before a formula.
_ESCAPED_PATTERN = re.compile(r"""="([^"]*)"|'('*(?:[\t\r\n]|\s*[=+\-@]).*)""", re.DOTALL)
# A cell that stands for the one above it.
DITTO_PATTERN = re.compile(r"""[-\s]*(["\u201c-\u201e\u3003\u00ab\u00bb]|''|ditto)[-\s]*""", re.I)


class TextEncodingError(InvalidInputError):
    """A file is not valid in the given text encoding."""


class UnclosedQuoteError(InvalidInputError):
    """A quoted cell extends to the end of the file.

    `is_truncated_line` tells whether its row is the last line, and has no line break.
    """

    def __init__(self, path: Path, line_number: int, *, is_truncated_line: bool) -> None:
        super().__init__(f"{path}: line {line_number}: a quote is not closed")
        self.line_number = line_number
        self.is_truncated_line = is_truncated_line


class Row(NamedTuple):
    """The cells of one record, and the line on which it begins."""

    line_number: int
    cells: list[str]


class UnterminatedRow(Row):
    """The last row of a file that does not end with a line break."""


def iterate_rows(path: Path, delimiter: str, encoding: str = DEFAULT_ENCODING) -> Iterator[Row]:
    """Yield each row that has a non-blank cell."""
    with open_text(path, encoding) as file:
        blocks = iterate_line_blocks(path, file, io.DEFAULT_BUFFER_SIZE)
        yield from parse_rows(path, chain.from_iterable(blocks), delimiter)


def iterate_line_blocks(path: Path, file: TextIO, block_length: int) -> Iterator[list[str]]:
    """Yield the lines of `file` in blocks of at least `block_length` characters.

    Unlike `readlines`, it reads a bounded part of a line that exceeds `MAX_LINE_LENGTH`.
    """
    line_count = 0
    while text := file.read(block_length) + file.readline(MAX_LINE_LENGTH + 1):
        lines = io.StringIO(text, newline="").readlines()
        line_count += len(lines)
        if len(lines[-1]) > MAX_LINE_LENGTH:
            raise InvalidInputError(
                f"{path}: line {line_count} has over {MAX_LINE_LENGTH:,} characters; "
                "expected text with one row per line"
            )
        yield lines


@contextmanager
def open_text(path: Path, encoding: str) -> Iterator[TextIO]:
    """Open a file whose lines keep their endings. Errors in reading it name `path`."""
    try:
        with path.open(encoding=encoding, newline="") as file:
            yield file
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error
    except UnicodeError as error:
        raise TextEncodingError(
            f"{path}: the file is not {encoding.removesuffix('-sig')} text ({error}); "
            'save it as "CSV UTF-8"'
        ) from error


def parse_rows(
    path: Path, lines: Iterable[str], delimiter: str, first_line_number: int = 1
) -> Iterator[Row]:
    """Yield each row of `lines`, the rest of the file `path`, that has a non-blank cell."""
    csv.field_size_limit(MAX_CELL_LENGTH)
    line_number = first_line_number
    is_terminated = True

    def iterate_lines() -> Iterator[str]:
        nonlocal is_terminated
        for number, line in enumerate(lines, first_line_number):
            is_terminated = line.endswith(("\n", "\r"))
            yield line.lstrip(BYTE_ORDER_MARK) if number == line_number else line
        # The lenient parser would take the rest of the file as the content of an open quote.
        yield _END_MARKER

    reader = csv.reader(iterate_lines(), delimiter=delimiter)
    try:
        for cells in reader:
            if cells == [_END_MARKER]:
                return
            next_line_number = first_line_number + reader.line_num
            if cells and cells[-1].endswith(_END_MARKER):
                is_truncated = not is_terminated and next_line_number == line_number + 2
                raise UnclosedQuoteError(path, line_number, is_truncated_line=is_truncated)
            if any(map(str.strip, cells)):
                yield (Row if is_terminated else UnterminatedRow)(line_number, cells)
            line_number = next_line_number
    except csv.Error as error:
        raise InvalidInputError(f"{path}: line {line_number}: {error}") from error


def read_first_rows(path: Path, delimiter: str, encoding: str = DEFAULT_ENCODING) -> list[Row]:
    """Return the rows in which to search for a header, under a `delimiter` that may be wrong."""
    rows: list[Row] = []
    with suppress(UnclosedQuoteError):
        rows.extend(islice(iterate_rows(path, delimiter, encoding), MAX_PREAMBLE_ROWS))
    return rows


def find_header(path: Path, column_names: Sequence[str]) -> tuple[str, Row, Iterator[Row]]:
    """Return the delimiter, the first row that has `column_names[0]`, and the records below it."""
    for delimiter in DELIMITERS:
        for index, row in enumerate(read_first_rows(path, delimiter)):
            if column_names[0] in map(normalize_column_name, row.cells):
                rows = islice(iterate_rows(path, delimiter), index + 1, None)
                return delimiter, row, _iterate_records(path, delimiter, row, column_names[0], rows)
    raise InvalidInputError(
        f"{path}: no column {column_names[0]!r} in the first {MAX_PREAMBLE_ROWS} rows; "
        f"expected the header {','.join(column_names)}"
    )


def _iterate_records(
    path: Path, delimiter: str, header: Row, key_name: str, rows: Iterable[Row]
) -> Iterator[Row]:
    """Yield `rows` without the repetitions of `header` that concatenated files have."""
    names = _list_column_names(header)
    key_index = names.index(key_name)
    for row in rows:
        texts = _list_column_names(row)
        if texts == names:
            continue
        if key_name in texts and 2 * len({*texts} & {*names} - {""}) > min(len(names), 4):
            raise InvalidInputError(
                f"{path}: line {row.line_number}: this header differs from that on line "
                f"{header.line_number}; give all rows the same columns, below one header"
            )
        # A key is unique and opaque, so it is never a ditto mark.
        cells = row.cells[:key_index] + row.cells[key_index + 1 :]
        validate_quotes(path, Row(row.line_number, cells), delimiter)
        yield row


def _list_column_names(row: Row) -> list[str]:
    names = list(map(normalize_column_name, row.cells))
    while names and not names[-1]:
        names.pop()
    return names


def validate_quotes(path: Path, row: Row, delimiter: str) -> None:
    """Raise `InvalidInputError` if a lone quote has joined the following cells into one."""
    boundaries = (delimiter, "\r", "\n")
    for text in (cell.strip(" ") for cell in row.cells if delimiter in cell):
        if text.startswith(boundaries) and text.endswith((*boundaries, '"')):
            raise InvalidInputError(
                f"{path}: line {row.line_number}: a lone quote, such as a ditto mark, joins the "
                f"cells {text[:60]!r}; replace it with the value"
            )


def select_cells(header: Row, rows: Iterable[Row], column_names: Sequence[str]) -> Iterator[str]:
    """Yield the cells of `rows` that are in one of the columns `column_names`."""
    is_selected = [normalize_column_name(cell) in column_names for cell in header.cells]
    for row in rows:
        yield from compress(row.cells, is_selected)


def unescape_cell(cell: str) -> str:
    """Return the text that a spreadsheet shows for a name that was escaped for it."""
    match = _ESCAPED_PATTERN.fullmatch(cell)
    return match[1] or match[2] or "" if match else cell


def normalize_column_name(name: str) -> str:
    """Return `name` in lower snake case, so that "Sensor ID" matches "sensor_id"."""
    return "_".join(name.lower().replace("-", " ").split())
