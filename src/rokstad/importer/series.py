"""The sensors' series in a wide table (a column per sensor) or a long one (a row per reading)."""

from collections import Counter
from collections.abc import Hashable, Iterable
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
import pyarrow.compute as pc

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import unescape_cell
from rokstad.formats.number_text import DecimalSeparator
from rokstad.importer.label_columns import (
    assign_label_roles,
    assign_option_roles,
    assign_remaining_roles,
    build_logger,
    find_value_column,
    list_key_columns,
    validate_groups,
)
from rokstad.importer.mapping import ColumnMapping, Role, format_options
from rokstad.importer.numbered_sensors import mark_numbered_sensors
from rokstad.importer.numbers import (
    OVERFLOW_CODES,
    find_separators,
    infer_decimal_separator,
    list_error_codes,
    list_overflow_codes,
    parse_values,
)
from rokstad.importer.options import ImportOptions
from rokstad.importer.samples import ParsedRows, Series
from rokstad.importer.stated_zones import assign_zone_role
from rokstad.importer.table import Column, Logger, Table, TableInfo, format_names
from rokstad.importer.time_column import TimeColumn, parse_time_column
from rokstad.importer.time_selection import assign_time_roles

# The roles that depend on all the cells of a column, so that each chunk must confirm them.
_PROVISIONAL_ROLES = (Role.EMPTY, Role.CONSTANT, Role.ANNOTATION)
# The rows of an earlier chunk that take part in choosing a chunk's decimal separator.
_DECIMAL_SAMPLE_ROWS = 100

# The rows of each series, by their texts in the sensor column and the label columns.
_Groups = dict[tuple[str, ...], IntArray]


@dataclass
class _ReadingsColumn:
    """`maximum` is that of the measurements, and `code_counts` has the possible sentinels."""

    name: str
    code_counts: Counter[float]
    maximum: float = 0.0


class TableParser:
    """Turns the chunks of one table into the samples of series.

    The first chunk decides the roles and notations. A later one that contradicts them is refused.
    """

    def __init__(self, info: TableInfo, options: ImportOptions) -> None:
        self.info, self._options = info, options
        self._roles: dict[int, Role] = {}
        self._value_index: int | None = None
        self._description = ""
        self._may_have_numbered_sensors = True
        self._has_validity = False
        self._decimal_sample: Table | None = None
        self._separator: DecimalSeparator | None = None
        # The rows that end a chunk in the hour that repeats after summer time.
        self._unresolved_rows: Table | None = None
        self._columns: dict[int, _ReadingsColumn] = {}
        # By the sensor column's text, the logger, the unit and the index of the column.
        self._series: dict[tuple[str, Logger, str, int], Series] = {}
        self._series_by_group: dict[Hashable, list[Series]] = {}

    def parse_chunk(self, table: Table, later_chunks: Iterable[Table]) -> ParsedRows | None:
        """Return the rows of `table`. `later_chunks` are read only if its dates are ambiguous."""
        self.info.notes[:0] = table.notes
        if not len(table.line_numbers):
            self.info.add_note("skipped a table that has no data rows")
            return None
        table, options = table.prepend_rows(self._unresolved_rows), self._options
        mapping, value_column = self._assign_named_roles(table)
        time_column, valid_rows = None, np.arange(len(table.line_numbers))
        if not mapping.get_column(Role.AMBIGUOUS):
            later = (ColumnMapping(chunk, mapping.get_roles()) for chunk in later_chunks)
            time_column = parse_time_column(mapping, options, later, is_first=not self._roles)
            valid_rows = time_column.get_valid_rows()
        if not len(valid_rows):
            return None
        groups = _group_rows(table, list_key_columns(mapping), valid_rows)
        assign_remaining_roles(mapping, value_column, groups, options)
        self._mark_changed_roles(mapping)
        mapping.validate_roles()
        assert time_column is not None
        validate_groups(mapping, groups)
        self._record_roles(mapping)
        sensor_ids = _unescape_ids(table, mapping.get_column(Role.SENSOR))
        values = self._parse_columns(mapping, valid_rows)
        if self._may_have_numbered_sensors:
            self._may_have_numbered_sensors = mark_numbered_sensors(
                mapping, values, groups, time_column.candidates[:, 0], options
            )
            mapping.validate_roles()
        return self._order_rows(mapping, groups, sensor_ids, time_column, values)

    def list_series(self) -> list[Series]:
        """Return the series after the last chunk, which completes their ids and sentinels."""
        if self._roles and not self._columns:
            raise InvalidInputError(
                f"{self.info.path}: found no column of numbers among [{self._description}]; "
                "see --include"
            )
        columns = dict(sorted(self._columns.items()))
        counts, codes = Counter[float](), {}
        for index, column in columns.items():
            overflow_codes = list_overflow_codes(self.info.logger, column.maximum, self._options)
            codes[index] = [code for code in overflow_codes if code in column.code_counts]
            sentinels = {*codes[index], *list_error_codes(self._options)}
            counts.update({code: n for code, n in column.code_counts.items() if code in sentinels})
        for sentinel, count in counts.items():
            self.info.add_note(f"read {sentinel:.12g} as a missing value in {count:,} cells")
        unique_names = _make_names_unique(self.info, [column.name for column in columns.values()])
        names = dict(zip(columns, unique_names, strict=True))
        for (group_name, _, _, index), series in self._series.items():
            series.sensor_id = group_name or names[index]
            if group_name and len(names) > 1:
                series.sensor_id = f"{group_name}/{names[index]}"
            # An export states which of its values are valid.
            series.overflow_codes = [] if self._has_validity else codes[index]
        return list(self._series.values())

    def _assign_named_roles(self, table: Table) -> tuple[ColumnMapping, Column | None]:
        """Return the roles that need no groups of rows, and the value column of a long table."""
        if self._roles:
            settled = {
                index: role
                for index, role in self._roles.items()
                if role not in _PROVISIONAL_ROLES or self.info.is_export
            }
            value_column = None if self._value_index is None else table.columns[self._value_index]
            return ColumnMapping(table, settled), value_column
        mapping = ColumnMapping(table)
        assign_option_roles(mapping, self._options)
        value_column = find_value_column(mapping, self._options)
        assign_time_roles(mapping, self._options)
        assign_label_roles(mapping, value_column, self._options)
        assign_zone_role(mapping)
        self._value_index = table.columns.index(value_column) if value_column else None
        return mapping, value_column

    def _mark_changed_roles(self, mapping: ColumnMapping) -> None:
        for index, role in mapping.get_roles().items():
            if role is Role.READINGS and self._roles.get(index) in (Role.CONSTANT, Role.ANNOTATION):
                column = mapping.table.columns[index]
                problem = (
                    f"is among readings, but the rows above it were {self._roles[index]}; pass "
                    f"{format_options('--include', column.name)} if it has readings, or else "
                    f"{format_options('--exclude', column.name)}"
                )
                mapping.mark_ambiguous(column, problem)

    def _record_roles(self, mapping: ColumnMapping) -> None:
        roles = mapping.get_roles()
        self._roles = roles | {i: r for i, r in self._roles.items() if roles[i] is Role.EMPTY}
        notes, previous = self.info.notes, f"columns: {self._description}"
        self._description = "; ".join(ColumnMapping(mapping.table, self._roles).describe_roles())
        index = notes.index(previous) if previous in notes else len(notes)
        notes[index : index + 1] = [f"columns: {self._description}"]

    def _select_separator(self, table: Table, indices: list[int]) -> DecimalSeparator:
        if self._options.decimal:
            return self._options.decimal
        sample = table.prepend_rows(self._decimal_sample)
        separator = infer_decimal_separator(sample, [sample.columns[index] for index in indices])
        if self._separator not in (None, separator):
            raise InvalidInputError(
                f"{self.info.describe_line(table.line_numbers[0])}: the numbers below have a "
                f"decimal {separator}, and those above were read with a decimal {self._separator}; "
                "pass --decimal, or split the file"
            )
        if not (self._separator or table.is_last):
            rows = (find_separators(table.columns[index]) for index in indices)
            if (found := next(filter(len, rows), None)) is not None:
                self._separator = separator
                self._decimal_sample = table.select_rows(found[:_DECIMAL_SAMPLE_ROWS])
        return separator

    def _parse_columns(
        self, mapping: ColumnMapping, valid_rows: IntArray
    ) -> dict[Column, FloatArray]:
        """Return the values by column. Overflow codes stay until the table's range is known."""
        table, options = mapping.table, self._options
        indices = [index for index, role in mapping.get_roles().items() if role is Role.READINGS]
        separator = self._select_separator(table, indices)
        is_used = np.zeros(len(table.line_numbers), bool)
        is_used[valid_rows] = True
        may_be_invalid = np.ones(len(is_used), bool)
        if self.info.is_export and (validity := table.find_column(None, ["is_invalid"])):
            self._has_validity = True
            texts = pc.utf8_lower(table.convert_to_text(validity))
            may_be_invalid = np.array(pc.not_equal(texts, "false"))
        is_new = may_be_invalid.copy()
        is_new[: len(self._unresolved_rows.line_numbers) if self._unresolved_rows else 0] = False
        parsed, error_codes = {}, list_error_codes(options)
        for index in indices:
            column = table.columns[index]
            state = self._columns.setdefault(index, _ReadingsColumn(column.name, Counter()))
            values = parse_values(table, column, is_used, separator, options)
            is_code = np.isin(values, [*OVERFLOW_CODES, *error_codes]) | np.isinf(values)
            state.maximum = np.fmax.reduce(values, where=~is_code, initial=state.maximum)
            if is_code.any():
                state.code_counts.update(values[is_code & is_new].tolist())
                codes = list_overflow_codes(self.info.logger, state.maximum, options)
                is_missing = np.isin(values, error_codes + (codes if self._has_validity else []))
                values = np.where(is_missing & may_be_invalid, np.nan, values)
            parsed[column] = values
        return parsed

    def _order_rows(
        self,
        mapping: ColumnMapping,
        groups: _Groups,
        sensor_ids: dict[str, str],
        time_column: TimeColumn,
        values: dict[Column, FloatArray],
    ) -> ParsedRows | None:
        table, unit_column = mapping.table, mapping.get_column(Role.UNIT)
        indices = tuple(i for i, column in enumerate(table.columns) if column in values)
        times, later_times = time_column.candidates.T
        if has_repeated_hour := bool((times != later_times).any()):
            times = times.copy()
        unresolved, group_rows, row_groups = [], [], []
        for key, rows in groups.items():
            if has_repeated_hour:
                if not table.is_last and (row_count := time_column.count_unresolved_rows(rows)):
                    unresolved.append(rows[-row_count:])
                    if not len(rows := rows[:-row_count]):
                        continue
                times[rows] = time_column.resolve_times(rows, values.values())
            for unit, unit_rows in _group_by_unit(table, unit_column, rows).items():
                identity = (key, unit, tuple(mapping.constants[key]), indices)
                if identity not in self._series_by_group:
                    group_name = sensor_ids.get(key[0], key[0])
                    logger = build_logger(mapping, key)
                    line_number = int(table.line_numbers[unit_rows[0]])
                    self._series_by_group[identity] = [
                        self._series.setdefault(
                            (group_name, logger, unit, index),
                            Series(self.info, line_number, logger, unit or column.get_unit()),
                        )
                        for index, column in zip(indices, values, strict=True)
                    ]
                group_rows.append(unit_rows)
                row_groups.append((len(unit_rows), self._series_by_group[identity]))
        self._unresolved_rows = None
        if unresolved:
            self._unresolved_rows = table.select_rows(np.sort(np.concatenate(unresolved)))
        if not (row_groups and values):
            return None
        rows = np.concatenate(group_rows)
        columns = [each[rows] for each in values.values()]
        return ParsedRows(times[rows], table.line_numbers[rows], columns, row_groups)


def _unescape_ids(table: Table, column: Column | None) -> dict[str, str]:
    """Return the id for each cell of `column` that was escaped for a spreadsheet."""
    if column is None or table.info.delimiter is None:
        return {}
    texts = column.list_distinct_texts()
    ids = {text: name for text in texts if (name := unescape_cell(text)) and name != text}
    if table.info.is_export and ids:
        # Only the dialects for spreadsheets write ="007", and their times have no "Z".
        is_rfc_3339 = table.columns[1].sample_texts()[0].endswith("Z")
        plain_texts = (text for text in texts if is_rfc_3339 or text not in ids)
        # Only the raw dialect leaves a formula unescaped.
        if any(text.lstrip().startswith(("=", "+", "-", "@")) for text in plain_texts):
            return {}
    if ids:
        table.info.add_note(f"removed the spreadsheet escapes of {format_names(list(ids))}")
    return ids


def _make_names_unique(info: TableInfo, column_names: list[str]) -> list[str]:
    """Return `column_names` with a number after each repetition."""
    original_names = set(column_names)
    last_numbers: dict[str, int] = {}
    names = []
    for original in column_names:
        name = original
        if name in last_numbers:
            while name in original_names:
                last_numbers[original] += 1
                name = f"{original} ({last_numbers[original]})"
            info.add_note(f"read another column named {original!r} as {name!r}")
        last_numbers.setdefault(original, 1)
        names.append(name)
    return names


def _group_by_unit(table: Table, column: Column | None, rows: IntArray) -> dict[str, IntArray]:
    """Return one sensor's `rows` by unit. If they state only one, it applies to all of them."""
    if column is None:
        return {"": rows}
    groups = {unit: part for (unit,), part in _group_rows(table, [column], rows).items()}
    return groups if len(groups.keys() - {""}) > 1 else {max(groups): rows}


def _group_rows(table: Table, columns: list[Column | None], rows: IntArray) -> _Groups:
    """Return `rows` by their texts in `columns`, in order of first occurrence. None gives ""."""
    if not columns:
        return {(): rows}
    texts, parts = [""], [rows]
    if columns[0]:
        cells = table.convert_to_text(
            columns[0], None if len(rows) == len(table.line_numbers) else rows
        )
        encoded = cells.combine_chunks().dictionary_encode()
        texts, indices = encoded.dictionary.to_pylist(), encoded.indices.to_numpy()
        # NumPy sorts 16-bit integers by radix.
        order = np.argsort(indices.astype(np.min_scalar_type(len(texts))), kind="stable")
        rows, ends = rows[order], np.bincount(indices).cumsum().tolist()
        parts = [rows[start:end] for start, end in pairwise([0, *ends])]
    return {
        (text, *key): group
        for text, part in zip(texts, parts, strict=True)
        for key, group in _group_rows(table, columns[1:], part).items()
    }
