"""The sensors' series in a wide table (a column per sensor) or a long one (a row per reading)."""

import re
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, replace

import numpy as np
import pyarrow.compute as pc

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import normalize_column_name, unescape_cell
from rokstad.importer.label_columns import (
    LabelColumns,
    find_label_columns,
    has_only_names,
    is_counter,
    validate_other_column,
)
from rokstad.importer.label_names import ATTRIBUTE_SUBJECT
from rokstad.importer.numbers import infer_decimal_separator, list_sentinels, parse_values
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import Column, Logger, Table, format_names
from rokstad.importer.time_column import TimeColumn, extract_time_column
from rokstad.importer.time_selection import find_index_column
from rokstad.importer.time_text import TIME_COLUMN_PATTERN

# The names of a long table's column of readings.
_VALUE_COLUMNS = ("value", "reading", "measurement")
# The names of a column with each row's unit.
_UNIT_COLUMNS = (
    "unit",
    "units",
    "uom",
    "unit_of_measure",
    "unit_of_measurement",
    "einheit",
    "enhet",
)
# The names of columns that number the rows.
_RECORD_COLUMNS = ("record", "recnbr", "record_number", "row", "index", "#", "__index_level_0__")
# The unit at the end of a name such as "Level (m)".
_UNIT_SUFFIX = re.compile(r"\s[(\[]([^()\[\]]*[^\d,()\[\]][\d,]*)[)\]]$")


@dataclass(frozen=True)
class Series:
    """One sensor's samples in one file, in file order. `times` is in Unix microseconds."""

    sensor_id: str
    unit: str
    logger: Logger
    times: IntArray
    values: FloatArray
    table: Table
    rows: IntArray


def extract_series(table: Table, options: ImportOptions) -> list[Series]:
    """Return the series of `table`, whose columns are consumed."""
    _remove_columns(table, set(map(normalize_column_name, options.exclude)), "excluded columns")
    value_column = table.find_column(options.value_column, _VALUE_COLUMNS)
    index_column = find_index_column(table, options)
    columns = [column for column in table.columns if column is not index_column]
    labels = find_label_columns(replace(table, columns=columns), value_column, options)
    sensor_column = labels.sensor
    unit_column = _find_unit_column(table, is_long=bool(sensor_column or value_column))
    label_columns = (sensor_column, unit_column, *labels.subjects)
    sensor_ids = _unescape_ids(table, sensor_column)
    time_column = extract_time_column(table, (value_column, *label_columns), options)
    valid_rows = time_column.get_valid_rows()
    labels.validate_numbers(table, valid_rows, time_column.candidates[valid_rows, 0])
    if value_column:
        labels = _remove_attributes(table, labels, time_column, value_column)
    groups = _group_rows(table, [sensor_column, *labels.subjects], valid_rows)
    labels.validate_groups(table, groups)
    _remove_columns(table, _RECORD_COLUMNS, "record numbers")
    _remove_columns(table, [""], "columns without a name")
    columns = [column for column in table.columns if column not in label_columns]
    if counters := [each for each in columns if each is not value_column and is_counter(each)]:
        names = [column.name for column in counters]
        table.notes.append(f"skipped record numbers: {format_names(names)}")
        columns = [column for column in columns if column not in counters]
    is_wide = not (value_column and (sensor_column or options.value_column))
    row_groups = list(groups.values())
    for column in columns:
        if column is not value_column and len(columns) > 1 and not table.is_export:
            validate_other_column(
                table, column, row_groups, may_have_readings=is_wide or not sensor_column
            )
    if value_column and not is_wide:
        if others := [column.name for column in columns if column is not value_column]:
            table.notes.append(f"skipped columns beside the value column: {format_names(others)}")
        columns = [value_column]
    values = _parse_columns(table, columns, valid_rows, options)
    names = _make_names_unique(table, list(values))
    has_row_units = sensor_column is not None or len(values) == 1
    if unit_column and not (has_row_units or value_column):
        _validate_one_unit(table, unit_column, row_groups)

    series = []
    for (sensor_text, *label_texts), rows in groups.items():
        group_name = sensor_ids.get(sensor_text, sensor_text)
        logger = labels.build_logger(table.logger, label_texts)
        times = time_column.resolve_times(rows, values.values())
        for unit, unit_rows in _group_by_unit(table, unit_column, rows).items():
            unit_times = times[rows.searchsorted(unit_rows)]
            for (column, column_values), name in zip(values.items(), names, strict=True):
                sensor_id = group_name or name
                if group_name and len(values) > 1:
                    sensor_id = f"{group_name}/{name}"
                samples = (unit_times, column_values[unit_rows], table, unit_rows)
                row_unit = unit if has_row_units or column is value_column else ""
                series.append(Series(sensor_id, row_unit or _get_unit(column), logger, *samples))
    table.columns.clear()
    return series


def _find_unit_column(table: Table, *, is_long: bool) -> Column | None:
    """Return the column with each row's unit. Its name can also mean a device or a sensor."""
    if is_long and (column := table.find_column(None, ("unit", "units"))):
        return column
    if any(_get_unit(each) and not TIME_COLUMN_PATTERN.match(each.name) for each in table.columns):
        return None
    column = table.find_column(None, _UNIT_COLUMNS)
    return column if column and (is_long or has_only_names(column)) else None


def _remove_attributes(
    table: Table, labels: LabelColumns, time_column: TimeColumn, value_column: Column
) -> LabelColumns:
    """Return `labels` without numbers, such as a radio channel, that vary within one sensor id.

    Such a column remains a label if a sensor would otherwise have two values at one time.
    """
    for column, subject in list(labels.subjects.items()):
        if subject != ATTRIBUTE_SUBJECT or not all(
            re.fullmatch(r"[+-]?[\d.,]+", text) for text in column.list_distinct_texts()
        ):
            continue
        subjects = {other: name for other, name in labels.subjects.items() if other is not column}
        groups = _group_rows(table, [labels.sensor, *subjects], time_column.get_valid_rows())
        varying = [
            rows
            for rows in groups.values()
            if len(table.convert_to_text(column, rows).unique()) > 1
        ]
        if varying and not any(_has_conflict(time_column, value_column, rows) for rows in varying):
            table.notes.append(f"skipped {column.name!r}, which varies within one sensor id")
            labels = replace(labels, subjects=subjects)
    return labels


def _has_conflict(time_column: TimeColumn, value_column: Column, rows: IntArray) -> bool:
    """Return whether two of `rows` have one time, outside a repeated hour, and different values."""
    times, later_times = time_column.candidates[rows].T
    texts = time_column.table.convert_to_text(value_column, rows).combine_chunks()
    samples = np.column_stack([times, texts.dictionary_encode().indices.to_numpy()])
    distinct_samples = np.unique(samples[times == later_times], axis=0)
    return bool((np.diff(distinct_samples[:, 0]) == 0).any())


def _unescape_ids(table: Table, column: Column | None) -> dict[str, str]:
    """Return the id for each cell of `column` that was escaped for a spreadsheet."""
    if column is None or table.delimiter is None:
        return {}
    texts = column.list_distinct_texts()
    ids = {text: name for text in texts if (name := unescape_cell(text)) and name != text}
    if table.is_export and ids:
        # Only the dialects for spreadsheets write ="007", and their times have no "Z".
        is_rfc_3339 = table.columns[1].sample_texts()[0].endswith("Z")
        plain_texts = (text for text in texts if is_rfc_3339 or text not in ids)
        # Only the raw dialect leaves a formula unescaped.
        if any(text.lstrip().startswith(("=", "+", "-", "@")) for text in plain_texts):
            return {}
    if ids:
        table.notes.append(f"removed the spreadsheet escapes of {format_names(list(ids))}")
    return ids


def _make_names_unique(table: Table, columns: list[Column]) -> list[str]:
    """Return the names of `columns`, with a number after each repetition."""
    original_names = {column.name for column in columns}
    last_numbers: dict[str, int] = {}
    names = []
    for column in columns:
        name = column.name
        if name in last_numbers:
            while name in original_names:
                last_numbers[column.name] += 1
                name = f"{column.name} ({last_numbers[column.name]})"
            table.notes.append(f"read another column named {column.name!r} as {name!r}")
        last_numbers.setdefault(column.name, 1)
        names.append(name)
    return names


def _get_unit(column: Column) -> str:
    """Return the column's unit, or the one that ends a name such as "Level (m)"."""
    match = _UNIT_SUFFIX.search(column.name[-40:])
    return column.unit or (match[1] if match else "")


def _remove_columns(table: Table, names: Collection[str], reason: str) -> None:
    if removed := [each for each in table.columns if normalize_column_name(each.name) in names]:
        table.columns = [column for column in table.columns if column not in removed]
        table.notes.append(f"skipped {reason}: {format_names([column.name for column in removed])}")


def _parse_columns(
    table: Table, columns: list[Column], valid_rows: IntArray, options: ImportOptions
) -> dict[Column, FloatArray]:
    separator = options.decimal or infer_decimal_separator(table, columns)
    is_used = np.zeros(len(table.line_numbers), bool)
    is_used[valid_rows] = True
    may_be_invalid = np.ones(len(is_used), bool)
    if table.is_export and (validity := table.find_column(None, ["is_invalid"])):
        may_be_invalid = np.array(
            pc.not_equal(pc.utf8_lower(table.convert_to_text(validity)), "false")
        )
    sentinel_counts: Counter[float] = Counter()
    parsed = {}
    for column in columns:
        values = parse_values(table, column, is_used, separator, options)
        if values is not None:
            is_sentinel = np.isin(values, list_sentinels(table, values, options)) & may_be_invalid
            sentinel_counts.update(values[is_sentinel].tolist())
            parsed[column] = np.where(is_sentinel, np.nan, values)
    text_names = format_names([column.name for column in columns if column not in parsed])
    if not parsed:
        raise InvalidInputError(f"{table.path}: found no column of numbers among [{text_names}]")
    if text_names:
        table.notes.append(f"skipped columns that are not numeric: {text_names}")
    for sentinel, count in sentinel_counts.items():
        table.notes.append(f"read {sentinel:.12g} as a missing value in {count:,} cells")
    return parsed


def _validate_one_unit(table: Table, column: Column, groups: list[IntArray]) -> None:
    """Refuse a unit that changes in one of `groups` of rows, which have several readings each."""
    for rows in groups:
        for unit_rows in list(_group_by_unit(table, column, rows).values())[1:2]:
            raise table.create_cell_error(
                column,
                unit_rows[0],
                "changes the unit, but does not say of which column; pass that as "
                f"--value-column, or else --exclude {column.name!r}",
            )


def _group_by_unit(table: Table, column: Column | None, rows: IntArray) -> dict[str, IntArray]:
    """Return one sensor's `rows` by unit. If they state only one, it applies to all of them."""
    groups = {unit: part for (unit,), part in _group_rows(table, [column], rows).items()}
    return groups if len(groups.keys() - {""}) > 1 else {max(groups): rows}


def _group_rows(
    table: Table, columns: list[Column | None], rows: IntArray
) -> dict[tuple[str, ...], IntArray]:
    """Return `rows` by their texts in `columns`, in order of first occurrence. None gives ""."""
    if not columns:
        return {(): rows}
    texts, parts = [""], [rows]
    if columns[0]:
        encoded = table.convert_to_text(columns[0], rows).combine_chunks().dictionary_encode()
        texts, indices = encoded.dictionary.to_pylist(), encoded.indices.to_numpy()
        boundaries = np.bincount(indices).cumsum()[:-1]
        parts = np.split(rows[np.argsort(indices, kind="stable")], boundaries)
    return {
        (text, *key): group
        for text, part in zip(texts, parts, strict=True)
        for key, group in _group_rows(table, columns[1:], part).items()
    }
