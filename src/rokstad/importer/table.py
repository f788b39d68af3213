"""The columns of one input file, before their cells are interpreted."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import tzinfo
from pathlib import Path

import pyarrow as pa

from rokstad.arrays import IntArray
from rokstad.delivery.schemas import READING_SCHEMA
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import normalize_column_name
from rokstad.formats.readings_file import translate_parquet_errors

# The limit of the input, and of the resulting scenario.
MAX_CELLS = 100_000_000
# The number of cells from which a column's kind of content is inferred.
SAMPLED_CELLS = 20
# The number of names that a message lists.
_MAX_LISTED_NAMES = 8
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


@dataclass
class Table:
    """`line_numbers` has each row's line, or its number in a Parquet file (no `delimiter`).

    `comments` has lines of text around the rows. `notes` has all that was skipped or assumed.
    `is_export` marks Rokstad's own format, whose ids and times are exact. `zones` has the zones
    of the times, once they are parsed.
    """

    path: Path
    columns: list[Column]
    line_numbers: IntArray
    delimiter: str | None = None
    logger: Logger = field(default_factory=Logger)
    comments: Sequence[str] = ()
    notes: list[str] = field(default_factory=list)
    is_export: bool = False
    zones: set[tzinfo] = field(default_factory=set)

    def describe_row(self, row: int) -> str:
        """Return the file and line of the row with index `row`."""
        return f"{self.path}: {'line' if self.delimiter else 'row'} {self.line_numbers[row]}"

    def create_cell_error(self, column: Column, row: int, problem: str) -> InvalidInputError:
        """Return an error that names the file, line, column and value."""
        text = str(column.cells[row])[:60]
        return InvalidInputError(
            f"{self.describe_row(row)}: column {column.name!r}: {text!r} {problem}"
        )

    def convert_to_text(self, column: Column, rows: IntArray | None = None) -> pa.ChunkedArray:
        """Return the cells of `column` in `rows`, by default all of them, as strings."""
        with translate_parquet_errors(self.path):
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
            raise InvalidInputError(f"{self.path}: no column {name!r} among {names}")
        return None


def is_export_header(names: Sequence[str]) -> bool:
    """Return whether `names` are the columns of Rokstad's own export of readings."""
    return list(names[: len(_EXPORT_NAMES)]) == _EXPORT_NAMES


def validate_cell_count(source: object, cell_count: int) -> None:
    """Raise `InvalidInputError` if `cell_count` exceeds `MAX_CELLS`."""
    if cell_count > MAX_CELLS:
        raise InvalidInputError(
            f"{source}: an import holds at most {MAX_CELLS:,} cells, got {cell_count:,} or more"
        )


def format_names(names: Sequence[object]) -> str:
    """Return the first few of `names`, and the number of the others."""
    listed = ", ".join(repr(name)[:80] for name in names[:_MAX_LISTED_NAMES])
    omitted_count = len(names) - _MAX_LISTED_NAMES
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed
