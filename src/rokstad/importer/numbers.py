"""Numbers and missing-value markers as loggers and spreadsheets write them."""

import re
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.formats.number_text import DecimalSeparator
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import MISSING_MARKERS, Column, Logger, Table
from rokstad.protocol.validity import ERROR_CODES

# Values that loggers write above their range. Unlike `ERROR_CODES`, they can be measurements.
OVERFLOW_CODES = (6999.0, 7999.0, 9999.0, 99999.0, 2147483647.0, 9.9e37, 9.91e37)
# The most common numbers, which need no search of a column.
_NUMBER_PATTERN = re.compile(r"-?[0-9]+([.,][0-9]+)?\Z")
_AMBIGUITY_MESSAGE = "is ambiguous; pass --decimal comma or --decimal point"


def has_numbers(column: Column) -> bool:
    """Return whether `column` has a numeric type, or a cell that is a number in any notation."""
    if not column.is_text:
        predicates = (pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal)
        return any(predicate(column.cells.type) for predicate in predicates)
    return any(map(_NUMBER_PATTERN.match, column.sample_texts())) or any(
        _match_numbers(_deduplicate_cells(column), each).any() for each in DecimalSeparator
    )


def is_numeric(column: Column, options: ImportOptions) -> bool:
    """Return whether `column` has a number, or only missing values."""
    return has_numbers(column) or (
        column.is_text and bool(_match_markers(_deduplicate_cells(column), options).all())
    )


def has_only_integers(table: Table, column: Column) -> bool:
    """Return whether no cell of `column` has a fraction, other than the ".0" of a data frame."""
    cells = table.convert_to_text(column)
    return not pc.any(pc.match_substring_regex(cells, r"[.,](\d\d|[1-9])")).as_py()


def infer_decimal_separator(table: Table, columns: Sequence[Column]) -> DecimalSeparator:
    """Return the separator under which more cells are numbers.

    A column is read with thousands separators only if one of its cells with such a separator
    rules out the alternative.
    """
    text_columns = [column for column in columns if column.is_text]
    irregular_columns = (column for column in text_columns if column.plain_values is None)
    if not any(_match_cells(column, r",|\..*\.").any() for column in irregular_columns):
        _validate_decimal_points(table, text_columns)
        return DecimalSeparator.POINT
    has_point = (pc.any(pc.match_substring(each.cells, ".")).as_py() for each in columns)
    if table.info.is_export and table.info.delimiter == ";" and not any(has_point):
        return DecimalSeparator.COMMA
    matches = {
        column: {separator: _match_numbers(column, separator) for separator in DecimalSeparator}
        for column in text_columns
    }
    separator, alternative = sorted(
        DecimalSeparator, key=lambda item: -sum(masks[item].sum() for masks in matches.values())
    )
    for column, masks in matches.items():
        has_group_mark = pc.match_substring(column.cells, separator.group_mark).to_numpy()
        is_grouped = masks[separator] & has_group_mark
        if is_grouped.any() and masks[alternative][is_grouped].all():
            problem = _AMBIGUITY_MESSAGE
            if not masks[alternative][masks[separator]].all():
                problem = (
                    f"is ambiguous; write it with a decimal {separator} like its column, or pass "
                    f"--decimal {separator} if {separator.group_mark!r} separates thousands"
                )
            raise table.create_cell_error(column, int(is_grouped.argmax()), problem)
    if separator is DecimalSeparator.COMMA:
        table.info.add_note("read numbers with a decimal comma")
    else:
        _validate_decimal_points(table, text_columns)
    return separator


def parse_values(
    table: Table,
    column: Column,
    is_used: BoolArray,
    separator: DecimalSeparator,
    options: ImportOptions,
) -> FloatArray:
    """Return the values, with NaN for missing ones.

    Only the rows that `is_used` selects are validated.
    """
    if not column.is_text:
        if not has_numbers(column):
            raise table.create_cell_error(column, 0, "is not a number")
        # Arrow's direct conversion of a decimal can miss the nearest float.
        is_decimal = pa.types.is_decimal(column.cells.type)
        cells = column.cells.cast(pa.string()) if is_decimal else column.cells
        values = np.array(cells.cast(pa.float64(), safe=False))
        if pa.types.is_float32(column.cells.type):
            for code in OVERFLOW_CODES:
                values = np.where(values == float(np.float32(code)), code, values)
        return values
    if separator is DecimalSeparator.POINT and column.plain_values is not None:
        return np.where(is_used, column.plain_values, np.nan)
    is_number = is_used & _match_numbers(column, separator)
    is_invalid = is_used & ~_match_markers(column, options) & ~is_number
    if is_invalid.any():
        raise table.create_cell_error(
            column,
            int(is_invalid.argmax()),
            f"is not a number with a decimal {separator}; pass it as --missing if it marks a "
            "missing value, or pass the column as --sensor-column or --exclude",
        )
    cells = pc.if_else(is_number, column.cells, "nan")
    cells = pc.replace_substring_regex(cells, separator.group_pattern, "")
    cells = pc.replace_substring(cells, separator.decimal_mark, ".")
    cells = pc.replace_substring(cells, "\N{MINUS SIGN}", "-")
    return np.array(cells.cast(pa.float64()))


def list_error_codes(options: ImportOptions) -> list[float]:
    """Return the numbers that denote a missing value in any column."""
    codes = [] if options.keep_sentinels else list(ERROR_CODES)
    for marker in options.missing:
        with suppress(ValueError):
            codes.append(float(marker.replace(",", ".")))
    return codes


def list_overflow_codes(logger: Logger, maximum: float, options: ImportOptions) -> list[float]:
    """Return those that do so in a column whose other values do not exceed `maximum`.

    A Campbell logger saturates at its code. Elsewhere, a code must be twice every other value.
    """
    if options.keep_sentinels:
        return []
    if logger.is_campbell:
        return [-np.inf, np.inf, *(code for code in OVERFLOW_CODES if code > maximum)]
    return [code for code in OVERFLOW_CODES if code / 2 > maximum]


def find_separators(column: Column) -> IntArray:
    """Return the rows of `column` whose values can depend on the decimal separator."""
    return np.flatnonzero(_match_cells(column, "[.,]") if column.is_text else [])


def _validate_decimal_points(table: Table, columns: Sequence[Column]) -> None:
    """Refuse a column such as 999 and 1.000, unless a cell shows that the point is decimal."""
    if table.info.delimiter in (None, ",") or table.info.is_export:
        return
    is_point_number = {}
    for column in columns:
        is_point_number[column] = _match_numbers(column, DecimalSeparator.POINT)
        if (is_point_number[column] & ~_match_numbers(column, DecimalSeparator.COMMA)).any():
            return
    for column, is_number in is_point_number.items():
        is_grouped = is_number & _match_cells(column, r"\.")
        if is_grouped.any() and _match_cells(column, r"^\D?[1-9]\d{0,2}$").any():
            raise table.create_cell_error(column, int(is_grouped.argmax()), _AMBIGUITY_MESSAGE)


def _deduplicate_cells(column: Column) -> Column:
    return Column(column.name, pa.chunked_array([column.cells.unique()]))


def _match_markers(column: Column, options: ImportOptions) -> BoolArray:
    markers = pa.array([*MISSING_MARKERS, *(marker.lower() for marker in options.missing)])
    return np.array(pc.is_in(pc.utf8_lower(column.cells), markers))


def _match_numbers(column: Column, separator: DecimalSeparator) -> BoolArray:
    return _match_cells(column, separator.number_pattern)


def _match_cells(column: Column, pattern: str) -> BoolArray:
    return np.array(pc.match_substring_regex(column.cells, pattern))
