"""Evidence that a column of numbers, as in `time,Anchor,Load`, identifies several sensors.

The evidence only makes the column ambiguous. An option then gives its role.
"""

import re
from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import FloatArray, IntArray
from rokstad.formats.delimited import normalize_column_name
from rokstad.importer.label_names import split_words
from rokstad.importer.mapping import ColumnMapping, Role, format_options
from rokstad.importer.numbers import has_only_integers
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import Column

# These columns repeat in cycles by themselves.
_CALENDAR_NAME_PATTERN = re.compile(r"\b(second|minute|hour|(week)?day|doy|week|month|quarter)\b")
# A quantity, a unit, or a tag such as "P1" or "RH": names that a column of ids does not have.
_READING_NAME_PATTERN = re.compile(
    r"level|temp|press|head|flow|discharge|seep|leak|rain|precip|snow|humid|moist|wind|speed|angle"
    r"|direction|volt|batt|current|resist|conduct|turbid|freq|digit|count|raw|puls|strain|stress"
    r"|load|force|displace|tilt|height|elevation|value|reading|total|signal|rssi|tip|\d|^\w\w?$"
)
# In a table with more columns of numbers, ids precede the readings.
_MAX_NARROW_COLUMN_COUNT = 3
# The rows of each series that are examined.
_SAMPLED_ROW_COUNT = 10_000
# With fewer rows that repeat an id, one kind of evidence can be chance.
_MIN_REPEAT_COUNT = 20


def mark_numbered_sensors(
    mapping: ColumnMapping,
    values: Mapping[Column, FloatArray],
    groups: Mapping[tuple[str, ...], IntArray],
    times: IntArray,
    options: ImportOptions,
) -> bool:
    """Mark the columns that behave like ids within one of `groups`, the rows of each series.

    Return whether a column has one id so far, which the next chunk can change.
    """
    table, has_one_id = mapping.table, False
    if table.info.is_export or table.info.logger.is_campbell:
        return False
    numeric = {*values, *mapping.list_columns(Role.UNSELECTED), *mapping.list_columns(Role.UNNAMED)}
    columns = [column for column in table.columns if column in numeric]
    stated = set(map(normalize_column_name, filter(None, (*options.include, options.value_column))))
    for column in columns if len(columns) <= _MAX_NARROW_COLUMN_COUNT else columns[:1]:
        others = [each for other, each in values.items() if other is not column]
        if (
            not others
            or normalize_column_name(column.name) in stated
            or _CALENDAR_NAME_PATTERN.search(split_words(column.name))
        ):
            continue
        texts = table.convert_to_text(column).combine_chunks()
        ids = texts.dictionary_encode().indices.to_numpy()
        is_integer = has_only_integers(table, column)
        may_be_id = is_integer and not (
            column.get_unit() or _READING_NAME_PATTERN.search(split_words(column.name) or "0")
        )
        for key, group in groups.items():
            rows = group[np.argsort(times[group], kind="stable")[:_SAMPLED_ROW_COUNT]]
            numbers = values[column][rows] if column in values else None
            readings = [each[rows] for each in others]
            is_constant = len(rows) > 1 and not np.ptp(ids[rows])
            if is_constant and is_integer and column is columns[0]:
                # Another file may have another id. An idle or dead instrument has 0 or no number.
                if (text := texts[rows[0]].as_py()).lstrip("0").isdecimal():
                    mapping.constants[key].append((column.name, text))
                    has_one_id = True
            elif _behaves_like_ids(ids[rows], numbers, readings, is_integer=is_integer) or (
                may_be_id and _has_one_period_each(texts.take(rows))
            ):
                keys = [each.name for each in mapping.list_columns(Role.SENSOR)]
                problem = (
                    "may be the id of one of several sensors; pass "
                    f"{format_options('--sensor-column', *keys, column.name)} if it is, "
                    f"{format_options('--include', column.name)} if it has readings, "
                    f"or else {format_options('--exclude', column.name)}"
                )
                mapping.mark_ambiguous(column, problem, rows[0])
                return False
    return has_one_id


def _behaves_like_ids(
    ids: IntArray, numbers: FloatArray | None, others: list[FloatArray], *, is_integer: bool
) -> bool:
    """The arrays are in time order. `numbers` has the values of `ids`, if they were parsed."""
    id_count = len(np.unique(ids))
    repeat_count = len(ids) - id_count
    if id_count < 2 or repeat_count < max(2, id_count // 2):
        return False
    is_cyclic = _has_complete_rounds(ids, id_count)
    jumping = [each for each in others if _jumps_between_ids(ids, each)]
    if repeat_count < _MIN_REPEAT_COUNT or not is_integer:
        return is_cyclic and bool(jumping)
    # A value that is converted from a raw count also jumps with it.
    return is_cyclic or any(numbers is None or not _is_monotonic(numbers, each) for each in jumping)


def _has_one_period_each(texts: pa.Array) -> bool:
    """Return whether `texts`, in time order, are ids that never return after another one.

    Nothing else tells such ids from readings. Only 0 and 1 are taken for a switch.
    """
    periods = pc.run_end_encode(texts).values.to_pylist()
    numbers = {text.partition(".")[0] for text in periods}
    is_numbered = all(map(str.isdecimal, numbers)) and numbers != {"0", "1"}
    return is_numbered and len(periods) == len(numbers) > 1


def _has_complete_rounds(ids: IntArray, id_count: int) -> bool:
    """Return whether about all ids occur, in any order, before one occurs again."""
    lengths, seen = [], set[int]()
    for each in ids.tolist():
        if each in seen:
            lengths.append(len(seen))
            seen.clear()
        seen.add(each)
    return bool(np.mean(lengths) >= 0.9 * id_count)


def _jumps_between_ids(ids: IntArray, values: FloatArray) -> bool:
    """Return whether `values` step much further between rows than between those of one id."""
    ids, values = ids[np.isfinite(values)], values[np.isfinite(values)]
    order = np.argsort(ids, kind="stable")
    own_steps = np.abs(np.diff(values[order]))[np.diff(ids[order]) == 0]
    return len(own_steps) > 1 and bool(
        np.median(np.abs(np.diff(values))) > 4 * np.median(own_steps)
    )


def _is_monotonic(numbers: FloatArray, values: FloatArray) -> bool:
    """Return whether `values` nearly always step with `numbers`, or nearly always against them."""
    is_finite = np.isfinite(numbers) & np.isfinite(values)
    signs = np.sign(np.diff(numbers[is_finite])) * np.sign(np.diff(values[is_finite]))
    return bool(abs(signs.sum()) >= 0.9 * np.count_nonzero(signs))
