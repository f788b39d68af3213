"""Tells rows that omit their empty last cells from those of a table that has lost a column."""

from pathlib import Path

from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import Row
from rokstad.importer.text_header import NUMBER_PATTERN


class ShortRowRuns:
    """Counts the runs of rows that lack a cell in which the row before the run has a number.

    A program that omits empty cells writes single short rows, or many runs. One long run is also
    the result of removing a column, which can be any of them.
    """

    def __init__(self) -> None:
        self._previous_cells: list[str] = []
        self._first_row: Row | None = None
        self._is_in_run = False
        self._run_length = self._completed_run_count = 0

    def add_row(self, row: Row) -> None:
        """Add the next record of the table."""
        cell_count = len(row.cells)
        if (
            any(map(NUMBER_PATTERN.match, self._previous_cells[cell_count:]))
            and not self._is_in_run
        ):
            self._first_row, self._is_in_run, self._run_length = row, True, 0
        elif self._is_in_run and self._first_row and cell_count > len(self._first_row.cells):
            self._is_in_run = False
            self._completed_run_count += 1
        self._run_length += self._is_in_run
        if cell_count != len(self._previous_cells) or NUMBER_PATTERN.match(row.cells[-1]):
            self._previous_cells = row.cells

    def validate_layout(self, path: Path) -> None:
        """Raise `InvalidInputError` if a column may have been removed without a new header."""
        run_count = self._completed_run_count + self._is_in_run
        if self._first_row and run_count == 1 and self._run_length > 1:
            raise InvalidInputError(
                f"{path}: line {self._first_row.line_number}: {self._run_length:,} consecutive "
                f"rows have only {len(self._first_row.cells)} cells, and any column may be the "
                "absent one; add a header above them, or pass --pad-short-rows if it is the last"
            )
