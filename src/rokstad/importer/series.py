"""The sensors' series in a wide table (a column per sensor) or a long one (a row per reading)."""

from collections import Counter
from dataclasses import dataclass

import numpy as np
import pyarrow.compute as pc

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import unescape_cell
from rokstad.importer.label_columns import (
    assign_label_roles,
    assign_option_roles,
    assign_remaining_roles,
    build_logger,
    find_value_column,
    list_key_columns,
    validate_groups,
)
from rokstad.importer.mapping import ColumnMapping, Role
from rokstad.importer.numbered_sensors import mark_numbered_sensors
from rokstad.importer.numbers import infer_decimal_separator, list_sentinels, parse_values
from rokstad.importer.options import ImportOptions
from rokstad.importer.stated_zones import assign_zone_role
from rokstad.importer.table import Column, Logger, Table, format_names
from rokstad.importer.time_column import parse_time_column
from rokstad.importer.time_selection import assign_time_roles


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
    mapping = ColumnMapping(table)
    assign_option_roles(mapping, options)
    value_column = find_value_column(mapping, options)
    date_column = assign_time_roles(mapping, options)
    assign_label_roles(mapping, value_column, options)
    assign_zone_role(mapping)
    time_column, valid_rows = None, np.arange(len(table.line_numbers))
    if not mapping.get_column(Role.AMBIGUOUS):
        time_column = parse_time_column(mapping, date_column, options)
        valid_rows = time_column.get_valid_rows()
    groups = _group_rows(table, list_key_columns(mapping), valid_rows)
    assign_remaining_roles(mapping, value_column, groups, options)
    mapping.validate_roles()
    assert time_column is not None
    validate_groups(mapping, groups)
    description = "; ".join(mapping.describe_roles())
    if not (columns := mapping.list_columns(Role.READINGS)):
        raise InvalidInputError(
            f"{table.path}: found no column of numbers among [{description}]; see --include"
        )
    table.notes.append(f"columns: {description}")
    sensor_ids = _unescape_ids(table, mapping.get_column(Role.SENSOR))
    values = _parse_columns(table, columns, valid_rows, options)
    mark_numbered_sensors(mapping, values, groups, time_column.candidates[:, 0], options)
    mapping.validate_roles()
    names = _make_names_unique(table, columns)
    unit_column = mapping.get_column(Role.UNIT)

    series = []
    for key, rows in groups.items():
        group_name = sensor_ids.get(key[0], key[0])
        logger = build_logger(mapping, key)
        times = time_column.resolve_times(rows, values.values())
        for unit, unit_rows in _group_by_unit(table, unit_column, rows).items():
            unit_times = times[rows.searchsorted(unit_rows)]
            for (column, column_values), name in zip(values.items(), names, strict=True):
                sensor_id = group_name or name
                if group_name and len(values) > 1:
                    sensor_id = f"{group_name}/{name}"
                samples = (unit_times, column_values[unit_rows], table, unit_rows)
                series.append(Series(sensor_id, unit or column.get_unit(), logger, *samples))
    table.columns.clear()
    return series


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
        is_sentinel = np.isin(values, list_sentinels(table, values, options)) & may_be_invalid
        sentinel_counts.update(values[is_sentinel].tolist())
        parsed[column] = np.where(is_sentinel, np.nan, values)
    for sentinel, count in sentinel_counts.items():
        table.notes.append(f"read {sentinel:.12g} as a missing value in {count:,} cells")
    return parsed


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
