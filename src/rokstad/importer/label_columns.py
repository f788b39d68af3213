"""The columns that tell which series a row belongs to."""

import re
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np
import pyarrow.compute as pc

from rokstad.arrays import IntArray
from rokstad.formats.delimited import DITTO_PATTERN, normalize_column_name, unescape_cell
from rokstad.importer.label_names import (
    ATTRIBUTE_SUBJECT,
    LABEL_NAME_PATTERN,
    METADATA_NAME_PATTERN,
    SERIAL_SUBJECT,
    TAG_PATTERN,
    get_subject,
)
from rokstad.importer.numbers import MISSING_MARKERS
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import SAMPLED_CELLS, Column, Logger, Table

# The names of a long table's column of sensor ids.
_SENSOR_COLUMNS = ("sensor_id", "sensor", "sensor_name", "instrument", "channel", "tag", "variable")
# These name the sensor only beside a value column; otherwise they tend to name the row or logger.
_GENERIC_SENSOR_COLUMNS = ("parameter", "name", "id")
# The names of a column that identifies each row's station or logger.
_STATION_COLUMNS = (
    *("site_no", "site_id", "site", "station_no", "station_id", "station", "location"),
    *("logger_id", "device_id", "serial_number", "serial_no", "serial"),
)
# The names of columns that number the rows if their values count. "NO" is also a gas.
_COUNTER_NAME = re.compile(
    r"(row|line|rec(ord)?|sample|scan|seq(uence)?|entry|point|lfd)?[\W_]*(n[or°º]?|num(ber)?|id)?\W*",
    re.IGNORECASE,
)
# A value of such a column.
_COUNT = re.compile(r"\d{1,15}(\.0)?")
# The end of the name of a column that identifies something, which need not be the series.
_IDENTIFIER_NAME_PATTERN = re.compile(r"(?:(?i:(?<![a-z])(?:id|name))|(?<=[a-z])(?:I[Dd]|Name))$")
# The names of columns that are labels if they have text, and readings if they have numbers.
_QUANTITY_NAME_PATTERN = re.compile(
    r"quantity|measur\w+|metric|component|axis|series|position|type"
)
# The name of a column with the positions along one instrument, unless it has readings.
_POSITION_NAME_PATTERN = re.compile(r"(depth|elevation|height)(_?[(\[].*|_c?m|_ft)?")
# The names of columns whose integers are more often the numbers of instruments than readings.
_NUMBERED_SUBJECTS = ("well", "borehole", "hole", "standpipe", "point")
# The name of a column that can have a key for each row.
_ROW_KEY_PATTERN = re.compile(r"(row|record|sample|entry|reading|measurement|event)?_?id")
# The names of columns whose integers are readings, although their texts are labels.
_FLOW_SUBJECTS = ("weir", "flume", "drain")
# The names of columns that describe the sensor in a column "sensor_id". "S/N" is also a ratio.
_ATTRIBUTE_NAME_PATTERN = re.compile(r"channel.*|sensor(_?name)?|s/?n")
# A cell that says how a reading was taken, and not what was measured.
_ACQUISITION_PATTERN = re.compile(
    r"(auto(mat(ic|ed|isk))?|manu[ae]ll?|logger|logged|telemetry|scheduled|periodic|routine|regular"
    r"|normal|event|triggered|alarm|check|control|live|backfill(ed)?|reading|measurement)?",
    re.IGNORECASE,
)
# A cell that gives the state of an instrument, and not its name.
_STATE_PATTERN = re.compile(
    r"(partly |partially |fully |half |not )?(open(ed)?|closed|shut|on|off|yes|(?-i:[Nn]o)|true"
    r"|false|ok|good|bad|faulty?|fail(ed)?|error|(on|off)line|running|stopped|dry|wet|damp|no flow"
    r"|(over)?flowing|dripping|seeping|clear|blocked|clogged|frozen|flooded|submerged"
    r"|åpen|stengt|lukket|tørr|våt)",
    re.IGNORECASE,
)
# A cell that is a number, in any notation.
_NUMBER_PATTERN = re.compile(r"[^\w\s]?[\d.,][\d\s.,']*(e\W?\d+)?", re.IGNORECASE)


@dataclass(frozen=True)
class LabelColumns:
    """`subjects` has the subject of each label column other than `sensor`, including `station`."""

    sensor: Column | None
    station: Column | None
    subjects: dict[Column, str]
    # The columns of numbers that could also be readings.
    uncertain_columns: tuple[Column, ...] = ()

    def build_logger(self, logger: Logger, texts: list[str]) -> Logger:
        """Return the table's `logger` for the rows that have `texts` in `subjects`."""
        for (column, subject), text in zip(self.subjects.items(), texts, strict=True):
            if not (value := unescape_cell(text)):
                continue
            # The ids of a long table get the station only where they collide.
            if column is self.station and not self.sensor:
                logger = replace(logger, station=value)
            if subject == SERIAL_SUBJECT:
                logger = replace(logger, serial_number=value)
            else:
                logger = replace(logger, labels=(*logger.labels, (subject, value)))
        return logger

    def validate_numbers(self, table: Table, rows: IntArray, times: IntArray) -> None:
        """Refuse an uncertain column that varies in `rows`, unless it varies as ids do.

        Ids share most of their `times` with another id, or recur in a fixed order.
        """
        for column in self.uncertain_columns:
            encoded = table.convert_to_text(column, rows).combine_chunks().dictionary_encode()
            indices = encoded.indices.to_numpy()
            pairs = np.unique(np.column_stack([times, indices]), axis=0)
            id_counts = np.unique(pairs[:, 0], return_counts=True)[1]
            has_shared_times = 2 * id_counts[id_counts > 1].sum() > len(pairs)
            period = len(encoded.dictionary)
            is_cyclic = len(rows) >= 2 * period and (indices[period:] == indices[:-period]).all()
            if period > 1 and not (has_shared_times or is_cyclic):
                raise table.create_cell_error(
                    column,
                    rows[indices.argmax()],
                    f"may be a sensor id or a reading; pass --sensor-column {column.name!r} if it "
                    "is an id, or else rename the column",
                )

    def validate_groups(self, table: Table, groups: Mapping[tuple[str, ...], IntArray]) -> None:
        """Refuse cells that stand for another. A key has the texts in `sensor` and `subjects`."""
        for index, column in enumerate([self.sensor, *self.subjects]):
            if column is None:
                continue
            texts = defaultdict(set)
            for key in groups:
                texts[key[0]].add(key[index])
            for key, rows in groups.items():
                is_omitted = not key[index] and (index == 0 or len(texts[key[0]]) > 2)
                if is_omitted or (DITTO_PATTERN.fullmatch(key[index]) and not table.is_export):
                    remedy = ", or --exclude the column" if index else ""
                    problem = "does not identify a series" if index else "is not a sensor id"
                    raise table.create_cell_error(
                        column, rows[0], f"{problem}; write the name in every row{remedy}"
                    )


def find_label_columns(
    table: Table, value_column: Column | None, options: ImportOptions
) -> LabelColumns:
    """Return the columns whose names say that they identify a sensor, a station or a logger."""
    sensor = table.find_column(
        options.sensor_column, _SENSOR_COLUMNS + (_GENERIC_SENSOR_COLUMNS if value_column else ())
    )
    station = table.find_column(None, _STATION_COLUMNS)
    has_sensor_ids = sensor is not None and normalize_column_name(sensor.name) == "sensor_id"
    subjects, uncertain_columns = {}, []
    if (
        sensor
        and not (options.sensor_column or value_column or has_sensor_ids)
        and not _has_no_fraction(table, sensor)
    ):
        uncertain_columns.append(sensor)
    for column in table.columns:
        match = LABEL_NAME_PATTERN.fullmatch(normalize_column_name(column.name))
        if not match or column in (sensor, value_column):
            continue
        if match["suffix"] != "id" and is_counter(column):
            continue
        # In a wide table, a name such as "Well" can also be that of a sensor.
        is_label = match["suffix"] or match[0] in _STATION_COLUMNS + _SENSOR_COLUMNS
        if not is_label and any(map(_STATE_PATTERN.fullmatch, column.list_distinct_texts())):
            continue
        if not (is_label or has_only_names(column)):
            if not (value_column and _has_no_fraction(table, column)):
                continue
            if not (sensor or options.value_column or match[0] in _NUMBERED_SUBJECTS):
                uncertain_columns.append(column)
        is_attribute = has_sensor_ids and _ATTRIBUTE_NAME_PATTERN.fullmatch(match[0])
        subjects[column] = ATTRIBUTE_SUBJECT if is_attribute else get_subject(match)
    return LabelColumns(sensor, station, subjects, tuple(uncertain_columns))


def is_counter(column: Column) -> bool:
    """Return whether `column` has a counter's name, and integers that mostly step by one."""
    texts = list(map(str, column.cells[:SAMPLED_CELLS].to_pylist()))
    if not (_COUNTER_NAME.fullmatch(column.name[:40]) and all(map(_COUNT.fullmatch, texts))):
        return False
    # Numbered instruments that are read in turn also step by one.
    if _has_label_name(column) and len(column.cells.unique()) <= len(column.cells) / 2:
        return False
    steps = np.diff(list(map(float, texts)))
    if not steps.size:
        return texts in (["0"], ["1"])
    return bool(max(np.mean(steps == 1), np.mean(steps == -1)) > 0.5)


def validate_other_column(
    table: Table, column: Column, groups: list[IntArray], *, may_have_readings: bool
) -> None:
    """Refuse a `column` that looks like a label, and that varies within one of `groups` of rows."""
    name = normalize_column_name(column.name)
    if METADATA_NAME_PATTERN.search(column.name):
        return
    is_position = not may_have_readings and _POSITION_NAME_PATTERN.fullmatch(name)
    is_named = _has_label_name(column) or is_position or _QUANTITY_NAME_PATTERN.fullmatch(name)
    if not is_named and not any(map(TAG_PATTERN.fullmatch, column.sample_texts()[:1])):
        return
    encoded = table.convert_to_text(column).combine_chunks().dictionary_encode()
    texts, indices = encoded.dictionary.to_pylist(), encoded.indices.to_numpy()
    is_repetitive = len(texts) <= len(indices) / 2
    has_tags = all(map(TAG_PATTERN.fullmatch, texts))
    has_states = LABEL_NAME_PATTERN.fullmatch(name) and all(
        _STATE_PATTERN.fullmatch(text) or text.lower() in MISSING_MARKERS for text in texts
    )
    if has_states or all(map(_ACQUISITION_PATTERN.fullmatch, texts)):
        may_be_label = False
    elif not is_named:
        may_be_label = has_tags
    elif is_position or has_only_names(column):
        may_be_label = is_repetitive or has_tags or not _ROW_KEY_PATTERN.fullmatch(name)
    else:
        # The numbers in a Campbell table are the variables of the logger's program.
        is_numbered = all(map(str.isdecimal, texts)) and not table.logger.is_campbell
        may_be_label = is_numbered and (
            name in _NUMBERED_SUBJECTS
            or (is_repetitive and _has_label_name(column) and name not in _FLOW_SUBJECTS)
        )
    for rows in groups if may_be_label else []:
        for row in rows[indices[rows] != indices[rows[0]]][:1]:
            raise table.create_cell_error(
                column,
                row,
                f"may be another sensor than {texts[indices[rows[0]]][:60]!r}; pass "
                f"--sensor-column {column.name!r} if it is, or else --exclude or rename the column",
            )


def _has_label_name(column: Column) -> bool:
    return bool(
        LABEL_NAME_PATTERN.fullmatch(column.name) or _IDENTIFIER_NAME_PATTERN.search(column.name)
    )


def _has_no_fraction(table: Table, column: Column) -> bool:
    return not pc.any(
        pc.match_substring_regex(table.convert_to_text(column), r"^-?\d*[.,]\d+$")
    ).as_py()


def has_only_names(column: Column) -> bool:
    """Return whether `column` has text, and no number."""
    texts = [text for text in column.list_distinct_texts() if text.lower() not in MISSING_MARKERS]
    return bool(texts) and not any(map(_NUMBER_PATTERN.fullmatch, texts))
