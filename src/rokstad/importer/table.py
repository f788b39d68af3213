"""The columns of one input file, before their cells are interpreted.

A table is read in chunks of consecutive rows, so that memory does not grow with the file.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from datetime import tzinfo
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import FloatArray, IntArray
from rokstad.delivery.schemas import READING_SCHEMA
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import normalize_column_name
from rokstad.formats.readings_file import translate_parquet_errors

# The size of a chunk. With fewer rows, the work per column would dominate.
CHUNK_CELLS = 8_000_000
MIN_CHUNK_ROWS = 256
MAX_CHUNK_ROWS = 1_000_000
# Cells that mean no reading, in lower case.
MISSING_MARKERS = ("", "nan", "-nan", "na", "n/a", "#n/a", "null", "none", "-", "--")
# The number of cells from which a column's kind of content is inferred.
SAMPLED_CELLS = 20
# The number of names that a message lists.
MAX_LISTED_NAMES = 8
# The unit at the end of a name such as "Level (m)".
_UNIT_SUFFIX_PATTERN = re.compile(r"\s[(\[]([^()\[\]]*[^\d,()\[\]][\d,]*)[)\]]$")
# The first columns of an export.
_EXPORT_NAMES: list[str] = READING_SCHEMA.names


@dataclass(frozen=True, eq=False)
class Column:
    """A named column. Text cells are never null, and are stripped except for an export's ids."""

    name: str
    cells: pa.ChunkedArray
    unit: str = ""

    @property
    def is_text(self) -> bool:
        """Whether the cells are strings, as opposed to typed Parquet values."""
        return bool(pa.types.is_string(self.cells.type))

    @cached_property
    def plain_values(self) -> FloatArray | None:
        """The text cells as numbers, if each is a missing value or in a program's notation.

        That is the usual case, and ten times faster than matching every other notation.
        """
        markers = pa.array([*MISSING_MARKERS, *map(str.upper, MISSING_MARKERS)])
        try:
            # A cast reports an error only after its last cell.
            for cells in (self.cells[:SAMPLED_CELLS], self.cells):
                numbers = pc.if_else(pc.is_in(cells, markers), None, cells).cast(pa.float64())
        except pa.ArrowInvalid:
            return None
        return np.asarray(numbers)

    def get_unit(self) -> str:
        """Return the unit below the name, or the one that ends a name such as "Level (m)"."""
        match = _UNIT_SUFFIX_PATTERN.search(self.name[-40:])
        return self.unit or (match[1] if match else "")

    def sample_texts(self) -> list[str]:
        """Return the first cells of a text column."""
        return self.cells[:SAMPLED_CELLS].to_pylist() if self.is_text else []

    def list_distinct_texts(self) -> list[str]:
        """Return the distinct cells of a text column, except the empty one."""
        return list(filter(None, self.cells.unique().to_pylist())) if self.is_text else []


@dataclass(frozen=True)
class Logger:
    """The device that recorded a table, as far as the file identifies it.

    `labels` has every `(name, value)` that identifies a series, such as `("well", "PZ-1")`.
    `properties` has the other header lines and constant columns, which may do so.
    """

    station: str = ""
    is_campbell: bool = False
    labels: tuple[tuple[str, str], ...] = ()
    properties: tuple[tuple[str, str], ...] = ()


@dataclass(eq=False)
class TableInfo:
    """What the chunks of one table share. `index` counts the tables of the file.

    A Parquet file has no `delimiter`. `is_export` marks Rokstad's own format, whose ids and times
    are exact. `notes` has all that was skipped or assumed, and `zones` the zones of the times.
    `date_formats` and `default_zone` are those of the chunks that have been parsed.
    """

    path: Path
    index: int = 0
    delimiter: str | None = None
    logger: Logger = field(default_factory=Logger)
    is_export: bool = False
    notes: list[str] = field(default_factory=list)
    zones: set[tzinfo] = field(default_factory=set)
    date_formats: Sequence[str] = ()
    default_zone: tzinfo | None = None

    def add_note(self, note: str) -> None:
        """Record `note`, unless an earlier chunk has."""
        if note not in self.notes:
            self.notes.append(note)

    def describe_line(self, line_number: int) -> str:
        """Return the file and the line, or the row of a Parquet file."""
        return f"{self.path}: {'line' if self.delimiter else 'row'} {line_number}"


@dataclass
class Table:
    """A chunk. `line_numbers` has each row's line, or its number in a Parquet file.

    `comments` has the lines of text around the rows so far. The last chunk has the `notes` on
    all lines that were skipped.
    """

    info: TableInfo
    columns: list[Column]
    line_numbers: IntArray
    comments: Sequence[str] = ()
    notes: Sequence[str] = ()
    is_last: bool = True

    def select_rows(self, rows: IntArray) -> "Table":
        """Return a copy of the rows with the indices `rows`."""
        columns = [replace(column, cells=column.cells.take(rows)) for column in self.columns]
        return replace(self, columns=columns, line_numbers=self.line_numbers[rows])

    def prepend_rows(self, earlier: "Table | None") -> "Table":
        """Return this chunk below the rows of an `earlier` one."""
        if earlier is None:
            return self
        columns = [
            replace(column, cells=pa.chunked_array(other.cells.chunks + column.cells.chunks))
            for other, column in zip(earlier.columns, self.columns, strict=True)
        ]
        line_numbers = np.concatenate([earlier.line_numbers, self.line_numbers])
        return replace(self, columns=columns, line_numbers=line_numbers)

    def create_cell_error(self, column: Column, row: int, problem: str) -> InvalidInputError:
        """Return an error that names the file, line, column and value."""
        text = str(column.cells[row])[:60]
        return InvalidInputError(
            f"{self.info.describe_line(self.line_numbers[row])}: column {column.name!r}: "
            f"{text!r} {problem}"
        )

    def convert_to_text(self, column: Column, rows: IntArray | None = None) -> pa.ChunkedArray:
        """Return the cells of `column` in `rows`, by default all of them, as strings."""
        with translate_parquet_errors(self.info.path):
            cells = column.cells if rows is None else column.cells.take(rows)
            return cells.cast(pa.string()).fill_null("")

    def find_column(self, name: str | None, default_names: Sequence[str] = ()) -> Column | None:
        """Return the column `name`, which must exist, or else the first of `default_names`."""
        for candidate in default_names if name is None else [normalize_column_name(name)]:
            for column in self.columns:
                if normalize_column_name(column.name) == candidate:
                    return column
        if name is not None:
            names = format_names([column.name for column in self.columns])
            raise InvalidInputError(f"{self.info.path}: no column {name!r} among {names}")
        return None


def is_export_header(names: Sequence[str]) -> bool:
    """Return whether `names` are the columns of Rokstad's own export of readings."""
    return list(names[: len(_EXPORT_NAMES)]) == _EXPORT_NAMES


def get_chunk_row_count(column_count: int) -> int:
    """Return the number of rows in a chunk of a table with `column_count` columns."""
    return min(max(CHUNK_CELLS // max(column_count, 1), MIN_CHUNK_ROWS), MAX_CHUNK_ROWS)


def format_names(names: Sequence[object], count: int | None = None) -> str:
    """Return the first few of `names`, and the number of the others, which total `count`."""
    listed = ", ".join(repr(name)[:80] for name in names[:MAX_LISTED_NAMES])
    omitted_count = (count or len(names)) - MAX_LISTED_NAMES
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed
