"""The role of each column of a table, and the options that settle an ambiguous one."""

import shlex
from collections import defaultdict
from collections.abc import Mapping
from enum import StrEnum

from rokstad.errors import InvalidInputError
from rokstad.importer.table import Column, Table, format_names


class Role(StrEnum):
    """What a column is taken for. The value is its description in notes and errors."""

    TIME = "time"
    CLOCK = "clock time"
    MERIDIEM = "AM or PM"
    MILLISECONDS = "milliseconds"
    SECOND_FRACTION = "fraction of the second"
    ZONE = "time zone"
    SENSOR = "sensor id"
    LABEL = "label of the sensor"
    UNIT = "unit"
    READINGS = "readings"
    CONSTANT = "skipped, constant for each sensor"
    RECORD_NUMBER = "skipped, record number"
    ANNOTATION = "skipped, quality code or comment"
    OTHER_TIME = "skipped, another time"
    EMPTY = "skipped, empty"
    UNNAMED = "skipped, numbers without a name"
    UNSELECTED = "skipped, not the value column"
    EXCLUDED = "skipped, excluded"
    AMBIGUOUS = "ambiguous"


class ColumnMapping:
    """Assigns one role to each column of `table`, and collects the ambiguities."""

    def __init__(self, table: Table, roles: Mapping[int, Role] | None = None) -> None:
        """`roles` has those that an earlier chunk has settled, by the index of the column."""
        self.table = table
        # The name and the text of each constant column, by the key of the series.
        self.constants: dict[tuple[str, ...], list[tuple[str, str]]] = defaultdict(list)
        self._roles = {table.columns[index]: role for index, role in (roles or {}).items()}
        self._problems: list[str] = []

    def get_roles(self) -> dict[int, Role]:
        """Return each role by the index of its column."""
        columns = enumerate(self.table.columns)
        return {index: self._roles[column] for index, column in columns if column in self._roles}

    def assign_role(self, column: Column, role: Role) -> None:
        """Give `column` its `role`, in place of any earlier one."""
        self._roles[column] = role

    def mark_ambiguous(self, column: Column, problem: str, row: int = 0) -> None:
        """Record the `problem` of the cell of `column` in `row`, which names its remedy."""
        self._roles[column] = Role.AMBIGUOUS
        self._problems.append(str(self.table.create_cell_error(column, row, problem)))

    def list_columns(self, role: Role | None) -> list[Column]:
        """Return the columns that have `role`, or with None those that have no role yet."""
        return [column for column in self.table.columns if self._roles.get(column) is role]

    def get_column(self, role: Role) -> Column | None:
        """Return the first column that has `role`."""
        return next(iter(self.list_columns(role)), None)

    def describe_roles(self) -> list[str]:
        """Return a text for each role that a column has, in the order of `Role`."""
        names = defaultdict(list)
        for column in self.table.columns:
            names[self._roles.get(column)].append(column.name)
        return [f"{role}: {format_names(names[role])}" for role in Role if role in names]

    def validate_roles(self) -> None:
        """Raise `InvalidInputError` with every ambiguity, and the whole mapping."""
        if self._problems:
            roles = (f"  {text}" for text in self.describe_roles())
            raise InvalidInputError("\n".join([*self._problems, "columns:", *roles]))


def format_options(option: str, *names: str) -> str:
    """Return `option` with each of `names`, quoted for a shell."""
    return " ".join(f"{option} {shlex.quote(name)}" for name in names)
