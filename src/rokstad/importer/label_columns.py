"""The roles of the columns that do not form the time: which series a row belongs to.

Only an option or a conventional name makes a column a label. Any other column that could be one
must be constant within each series.
"""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import IntArray
from rokstad.formats.delimited import DITTO_PATTERN, normalize_column_name, unescape_cell
from rokstad.importer.label_names import (
    ANNOTATION_NAME_PATTERN,
    IDENTIFIER_NAME_PATTERN,
    LABEL_NAME_PATTERN,
    split_words,
)
from rokstad.importer.mapping import ColumnMapping, Role, format_options
from rokstad.importer.numbers import has_only_integers, is_numeric
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import MISSING_MARKERS, SAMPLED_CELLS, Column, Logger, Table

# The names of a long table's column of readings.
_VALUE_COLUMNS = ("value", "reading", "measurement")
# The names of a long table's column of sensor ids.
_SENSOR_COLUMNS = ("sensor_id", "sensor", "sensor_name", "instrument", "channel", "tag", "variable")
# These name the sensor only beside a value column; otherwise they tend to name the row or logger.
_GENERIC_SENSOR_COLUMNS = ("parameter", "name", "id")
# The names of a column that identifies each row's station.
_STATION_COLUMNS = ("site_no", "site_id", "site", "station_no", "station_id", "station", "location")
# These stand for the station in a table without any other label.
_DEVICE_COLUMNS = ("logger_id", "device_id", "serial_number", "serial_no", "serial")
# The names of a column with each row's unit.
_UNIT_NAME_PATTERN = re.compile(r"units?|uom|unit of measure(ment)?|einheit|enhet")
# The names of columns that number the rows.
_RECORD_COLUMNS = ("record", "recnbr", "record_number", "row", "index", "#", "__index_level_0__")
# The names of columns that number the rows if their values count. "NO" is also a gas.
_COUNTER_NAME_PATTERN = re.compile(
    r"(row|line|rec(ord)?|sample|scan|seq(uence)?|entry|lfd)? ?(n[orº]?|num(ber)?|id|#)?"
)


def assign_option_roles(mapping: ColumnMapping, options: ImportOptions) -> None:
    """Assign the roles that `options` state, except that of `--time-column`."""
    table = mapping.table
    excluded, included = (
        set(map(normalize_column_name, names)) for names in (options.exclude, options.include)
    )
    for column in table.columns:
        if (name := normalize_column_name(column.name)) in excluded | included:
            mapping.assign_role(column, Role.EXCLUDED if name in excluded else Role.READINGS)
    line_keys = {key for key, _ in table.info.logger.labels}
    names = [name for name in options.sensor_columns if split_words(name) not in line_keys]
    roles = [(name, Role.LABEL if index else Role.SENSOR) for index, name in enumerate(names)]
    if table.info.is_export and not names:
        roles.append((table.columns[0].name, Role.SENSOR))
    for name, role in roles:
        if selected := table.find_column(name):
            mapping.assign_role(selected, role)
    if selected := table.find_column(options.value_column):
        mapping.assign_role(selected, Role.READINGS)


def find_value_column(mapping: ColumnMapping, options: ImportOptions) -> Column | None:
    """Return the column of a long table's readings."""
    if options.value_column:
        return mapping.table.find_column(options.value_column)
    return _find_free_column(mapping, _VALUE_COLUMNS)


def assign_label_roles(
    mapping: ColumnMapping, value_column: Column | None, options: ImportOptions
) -> None:
    """Assign the roles that the names of the remaining columns state."""
    table = mapping.table
    if value_column:
        mapping.assign_role(value_column, Role.READINGS)
    for column in mapping.list_columns(None):
        if normalize_column_name(column.name) in _RECORD_COLUMNS or _is_counter(table, column):
            mapping.assign_role(column, Role.RECORD_NUMBER)
    sensor = mapping.get_column(Role.SENSOR) or _find_free_column(
        mapping, _SENSOR_COLUMNS + (_GENERIC_SENSOR_COLUMNS if value_column else ())
    )
    has_sensor_ids = bool(sensor and split_words(sensor.name) == "sensor id")
    if sensor and (value_column or _names_ids(sensor, options)):
        mapping.assign_role(sensor, Role.SENSOR)
    for column in mapping.list_columns(None):
        name = normalize_column_name(column.name)
        match = LABEL_NAME_PATTERN.fullmatch(split_words(column.name))
        # The name or channel of a sensor id can change over time.
        if not match or (has_sensor_ids and match["subject"] in ("sensor", "channel")):
            continue
        is_conventional = name in (*_SENSOR_COLUMNS, "parameter")
        if (
            match["suffix"]
            or name in _STATION_COLUMNS
            or (is_conventional and (value_column or _names_ids(column, options)))
        ):
            mapping.assign_role(column, Role.LABEL)
    has_label = mapping.get_column(Role.SENSOR) or mapping.get_column(Role.LABEL)
    if not has_label and (device := _find_free_column(mapping, _DEVICE_COLUMNS)):
        mapping.assign_role(device, Role.LABEL)


def assign_remaining_roles(
    mapping: ColumnMapping,
    value_column: Column | None,
    groups: Mapping[tuple[str, ...], IntArray],
    options: ImportOptions,
) -> None:
    """Assign every other column a role. `groups` has the rows of each series."""
    table = mapping.table
    annotation_names = {f"{column.name}_cd" for column in table.columns}
    has_sensor = bool(mapping.get_column(Role.SENSOR))
    for column in mapping.list_columns(None):
        words = split_words(column.name)
        has_values = is_numeric(column, options)
        may_be_label = LABEL_NAME_PATTERN.fullmatch(words) or IDENTIFIER_NAME_PATTERN.search(words)
        if _is_empty(column):
            mapping.assign_role(column, Role.EMPTY)
        elif table.info.is_export or (
            (ANNOTATION_NAME_PATTERN.search(words) or column.name in annotation_names)
            and (not has_values or has_only_integers(table, column))
        ):
            mapping.assign_role(column, Role.ANNOTATION)
        elif not has_values:
            continue
        elif not column.name:
            mapping.assign_role(column, Role.UNNAMED)
        elif options.value_column:
            if not (may_be_label and has_only_integers(table, column)):
                mapping.assign_role(column, Role.UNSELECTED)
        # The numbers in a Campbell table are the variables of the logger's program.
        elif table.info.logger.is_campbell or not (
            (value_column and has_sensor)
            or normalize_column_name(column.name) in _SENSOR_COLUMNS
            or ((value_column or may_be_label) and has_only_integers(table, column))
        ):
            mapping.assign_role(column, Role.READINGS)
    readings = mapping.list_columns(Role.READINGS)
    for column in mapping.list_columns(None):
        is_unit = _UNIT_NAME_PATTERN.fullmatch(split_words(column.name))
        if (
            is_unit
            and not (mapping.get_column(Role.UNIT) or is_numeric(column, options))
            and len(readings) == 1
            and (value_column or not readings[0].get_unit())
        ):
            mapping.assign_role(column, Role.UNIT)
        else:
            _assign_constant_role(mapping, column, groups, options)


def build_logger(mapping: ColumnMapping, key: tuple[str, ...]) -> Logger:
    """Return the logger of the series that has the texts `key` in the key columns."""
    logger = mapping.table.info.logger
    columns = mapping.list_columns(Role.LABEL)
    texts = (unicodedata.normalize("NFC", unescape_cell(text)) for text in key[1:])
    values = dict(zip(columns, texts, strict=True))
    by_name = {normalize_column_name(column.name): value for column, value in values.items()}
    stations = (by_name[name] for name in _STATION_COLUMNS + _DEVICE_COLUMNS if name in by_name)
    # The ids of a long table get the station only where they collide.
    station = "" if mapping.get_column(Role.SENSOR) else next(stations, "")
    labels = [(split_words(column.name), value) for column, value in values.items() if value]
    return replace(
        logger,
        station=station or logger.station,
        labels=(*logger.labels, *labels),
        properties=(*logger.properties, *mapping.constants[key]),
    )


def validate_groups(mapping: ColumnMapping, groups: Mapping[tuple[str, ...], IntArray]) -> None:
    """Refuse cells that stand for another. A key has the sensor id and the labels."""
    table = mapping.table
    for index, column in enumerate(list_key_columns(mapping)):
        if column is None:
            continue
        texts = defaultdict(set)
        for key in groups:
            texts[key[0]].add(key[index])
        for key, rows in groups.items():
            is_omitted = not key[index] and (index == 0 or len(texts[key[0]]) > 2)
            if is_omitted or (DITTO_PATTERN.fullmatch(key[index]) and not table.info.is_export):
                remedy = ", or --exclude the column" if index else ""
                problem = "does not identify a series" if index else "is not a sensor id"
                raise table.create_cell_error(
                    column, rows[0], f"{problem}; write the name in every row{remedy}"
                )


def list_key_columns(mapping: ColumnMapping) -> list[Column | None]:
    """Return the sensor column, or None in a wide table, and then the label columns."""
    return [mapping.get_column(Role.SENSOR), *mapping.list_columns(Role.LABEL)]


def _assign_constant_role(
    mapping: ColumnMapping,
    column: Column,
    groups: Mapping[tuple[str, ...], IntArray],
    options: ImportOptions,
) -> None:
    """Skip `column` if it is constant in each of `groups`. Otherwise it is ambiguous."""
    encoded = mapping.table.convert_to_text(column).combine_chunks().dictionary_encode()
    normalized = [unicodedata.normalize("NFC", text) for text in encoded.dictionary.to_pylist()]
    distinct = pa.array(normalized).dictionary_encode()
    texts, indices = (
        distinct.dictionary.to_pylist(),
        distinct.indices.take(encoded.indices).to_numpy(),
    )
    # A Campbell logger writes NAN where a text variable has no value. Elsewhere, NA can be a name.
    markers = set(MISSING_MARKERS) if mapping.table.info.logger.is_campbell else set()
    is_marker = np.array([text.lower() in markers for text in texts])
    for key, group in groups.items():
        if not len(rows := group[~is_marker[indices[group]]]):
            continue
        if text := texts[indices[rows[0]]]:
            mapping.constants[key].append((column.name, text))
        for row in rows[indices[rows] != indices[rows[0]]][:1]:
            names = [each.name for each in [*mapping.list_columns(Role.SENSOR), column]]
            prefix, include = "is no number, and ", ""
            if is_numeric(column, options):
                prefix, include = (
                    "",
                    f"{format_options('--include', column.name)} if it has readings, ",
                )
            problem = (
                f"{prefix}may be another sensor than {text[:60]!r}; pass "
                f"{format_options('--sensor-column', *names)} if it is, {include}"
                f"or else {format_options('--exclude', column.name)}"
            )
            return mapping.mark_ambiguous(column, problem, row)
    return mapping.assign_role(column, Role.CONSTANT)


def _find_free_column(mapping: ColumnMapping, names: tuple[str, ...]) -> Column | None:
    return replace(mapping.table, columns=mapping.list_columns(None)).find_column(None, names)


def _names_ids(column: Column, options: ImportOptions) -> bool:
    """Return whether `column` has ids although its table has no value column."""
    return split_words(column.name) == "sensor id" or not is_numeric(column, options)


def _is_empty(column: Column) -> bool:
    """Return whether `column` has only empty cells, or a nested Parquet type."""
    if column.is_text:
        return not pc.max(pc.binary_length(column.cells)).as_py()
    return bool(
        column.cells.null_count == len(column.cells) or pa.types.is_nested(column.cells.type)
    )


def _is_counter(table: Table, column: Column) -> bool:
    """Return whether `column` has a counter's name, and distinct integers that mostly step by 1."""
    if not (_COUNTER_NAME_PATTERN.fullmatch(split_words(column.name)) and column.name):
        return False
    texts = table.convert_to_text(column)[:SAMPLED_CELLS].to_pylist()
    if not all(re.fullmatch(r"\d{1,15}(\.0)?", text) for text in texts):
        return False
    # Numbered instruments that are read in turn also step by one.
    if split_words(column.name) == "id" and len(column.cells.unique()) < len(column.cells):
        return False
    steps = np.diff(list(map(float, texts)))
    if not steps.size:
        return texts in (["0"], ["1"])
    return bool(max(np.mean(steps == 1), np.mean(steps == -1)) > 0.5)
