"""The sensors' series in a wide table (a column per sensor) or a long one (a row per reading)."""

import re
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import normalize_column_name, unescape_cell
from rokstad.importer.numbers import infer_decimal_separator, list_sentinels, parse_values
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import SAMPLED_CELLS, Column, Logger, Table, format_names
from rokstad.importer.time_column import extract_time_column

# The names of a long table's column of sensor ids.
_SENSOR_COLUMNS = ("sensor_id", "sensor", "sensor_name", "instrument", "channel", "tag", "variable")
# These name the sensor only beside a value column; otherwise they tend to name the row or logger.
_GENERIC_SENSOR_COLUMNS = ("parameter", "name", "id")
# The names of a column that identifies each row's station or logger.
_STATION_COLUMNS = (
    *("site_no", "site_id", "site", "station_no", "station_id", "station", "location"),
    *("logger_id", "device_id", "serial_number", "serial_no", "serial"),
)
# The names of a long table's column of readings.
_VALUE_COLUMNS = ("value", "reading", "measurement")
# The names of columns that number the rows.
_RECORD_COLUMNS = ("record", "recnbr", "record_number", "row", "index", "#", "__index_level_0__")
# The names of columns that number the rows if their values count. "NO" is also a gas.
_COUNTER_NAME = re.compile(
    r"(row|line|rec(ord)?|sample|scan|seq(uence)?|entry|point|lfd)?[\W_]*(n[or°º]?|num(ber)?|id)?\W*",
    re.IGNORECASE,
)
# A value of such a column.
_COUNT = re.compile(r"\d{1,15}(\.0)?")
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
    time_column = extract_time_column(table, options)
    valid_rows = time_column.get_valid_rows()
    _remove_ignored_columns(table, options)
    value_column = table.find_column(options.value_column, _VALUE_COLUMNS)
    sensor_column = table.find_column(
        options.sensor_column, _SENSOR_COLUMNS + (_GENERIC_SENSOR_COLUMNS if value_column else ())
    )
    unit_column = table.find_column(None, ("unit", "units")) if sensor_column else None
    station_column = table.find_column(None, _STATION_COLUMNS)
    if station_column in (sensor_column, value_column):
        station_column = None
    label_columns = (sensor_column, unit_column, station_column)
    columns = [column for column in table.columns if column not in label_columns]
    if counters := [each for each in columns if each is not value_column and _is_counter(each)]:
        names = [column.name for column in counters]
        table.notes.append(f"skipped record numbers: {format_names(names)}")
        columns = [column for column in columns if column not in counters]
    if value_column and (sensor_column or options.value_column):
        if others := [column.name for column in columns if column is not value_column]:
            table.notes.append(f"skipped columns beside the value column: {format_names(others)}")
        columns = [value_column]
    values = _parse_columns(table, columns, valid_rows, options)
    names = _make_names_unique(table, list(values))

    series = []
    for key, rows in _group_rows(table, [station_column, sensor_column], valid_rows).items():
        station, group_name = map(unescape_cell, key)
        if sensor_column and not group_name:
            raise table.create_cell_error(sensor_column, rows[0], "is not a sensor id")
        logger = table.logger
        if station:
            # The ids of a long table get the station only where they collide.
            logger = Logger(logger.station, station) if sensor_column else Logger(station)
        times = time_column.resolve_times(rows)
        for unit, unit_rows in _group_by_unit(table, unit_column, rows).items():
            unit_times = times[rows.searchsorted(unit_rows)]
            for (column, column_values), name in zip(values.items(), names, strict=True):
                sensor_id = group_name or name
                if group_name and len(values) > 1:
                    sensor_id = f"{group_name}/{name}"
                samples = (unit_times, column_values[unit_rows], table, unit_rows)
                series.append(Series(sensor_id, unit or _get_unit(column), logger, *samples))
    table.columns.clear()
    return series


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


def _remove_ignored_columns(table: Table, options: ImportOptions) -> None:
    reasons = dict.fromkeys(_RECORD_COLUMNS, "record numbers")
    reasons[""] = "columns without a name"
    reasons |= dict.fromkeys(map(normalize_column_name, options.exclude), "excluded columns")
    groups: dict[str | None, list[Column]] = defaultdict(list)
    for column in table.columns:
        groups[reasons.get(normalize_column_name(column.name))].append(column)
    table.columns = groups.pop(None, [])
    for reason, columns in groups.items():
        table.notes.append(f"skipped {reason}: {format_names([column.name for column in columns])}")


def _is_counter(column: Column) -> bool:
    """Return whether `column` has a counter's name, and integers that mostly step by one."""
    texts = list(map(str, column.cells[:SAMPLED_CELLS].to_pylist()))
    if not (_COUNTER_NAME.fullmatch(column.name[:40]) and all(map(_COUNT.fullmatch, texts))):
        return False
    steps = np.diff(list(map(float, texts)))
    if not steps.size:
        return texts in (["0"], ["1"])
    return bool(max(np.mean(steps == 1), np.mean(steps == -1)) > 0.5)


def _parse_columns(
    table: Table, columns: list[Column], valid_rows: IntArray, options: ImportOptions
) -> dict[Column, FloatArray]:
    separator = options.decimal or infer_decimal_separator(table, columns)
    is_used = np.zeros(len(table.line_numbers), bool)
    is_used[valid_rows] = True
    sentinel_counts: Counter[float] = Counter()
    parsed = {}
    for column in columns:
        values = parse_values(table, column, is_used, separator, options)
        if values is not None:
            is_sentinel = np.isin(values, list_sentinels(table, values, options))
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
