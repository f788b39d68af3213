"""Vectorized formatting of record batches as JSON and CSV rows.

Arrow has no JSON writer, and its CSV writer has no control over timestamps, decimal separators
or formulas. Python code runs once per distinct string, never once per row.

Each distinct value of a column is formatted once, with the punctuation around it. One `take` of
these strings in row order then has the text of the rows as its data buffer.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from enum import StrEnum
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray


class CsvDialect(StrEnum):
    """How a CSV file is written.

    - `standard`: RFC 4180 and RFC 3339. Text that would run as a formula gets an apostrophe.
    - `raw`: the same, with all text unchanged. Not safe to open in a spreadsheet.
    - `excel`: like `standard`, with times that spreadsheets recognize, and `007` kept as text.
    - `excel-semicolon`: like `excel`, for locales with a decimal comma.
    """

    STANDARD = "standard"
    RAW = "raw"
    EXCEL = "excel"
    EXCEL_SEMICOLON = "excel-semicolon"

    @property
    def delimiter(self) -> str:
        """The field separator."""
        return ";" if self is CsvDialect.EXCEL_SEMICOLON else ","

    @property
    def is_for_spreadsheets(self) -> bool:
        """Whether the dialect gives up exact parsing by programs."""
        return self in (CsvDialect.EXCEL, CsvDialect.EXCEL_SEMICOLON)


# Text is up to five times larger than Arrow, so it is produced in slices of a batch.
_SLICE_ROWS = 16_384
# Text that already looks escaped is escaped again, so that different ids stay different.
_FORMULA_PATTERN = re.compile(r"'*([\t\r\n]|\s*[=+\-@])")
# Text that a spreadsheet would convert to a number, a date such as SEP-01, a time or a Boolean.
_MONTH_PATTERN = r"(?:jan|feb|mar|apr|ma[iy]|jun|jul|aug|sep|o[ck]t|nov|de[cs])[a-z]*"
_NUMERIC_PATTERN = re.compile(
    rf"true|false|(?=.*\d)(?:{_MONTH_PATTERN}|[\d.,:/e+\- %$€£()]|[ap]m)++", re.IGNORECASE
)
_QUOTING_PATTERN = re.compile(r'[",;\t\r\n\ufeff]')


def format_json_rows(batch: pa.RecordBatch, prefix: str, suffix: str) -> Iterator[memoryview]:
    """Yield whole rows as JSON objects. The infinities are "Infinity" and "-Infinity"."""
    first_name, *names = batch.schema.names
    punctuation = [f'{prefix}{{"{first_name}":', *(f',"{name}":' for name in names), "}" + suffix]
    return _format_rows(batch, _format_json_values, punctuation)


def format_csv_rows(batch: pa.RecordBatch, dialect: CsvDialect) -> Iterator[memoryview]:
    """Yield whole CSV records, with their line terminators."""
    punctuation = ["", *[dialect.delimiter] * (batch.num_columns - 1), "\r\n"]
    return _format_rows(batch, partial(_format_csv_fields, dialect), punctuation)


def _format_rows(
    batch: pa.RecordBatch,
    format_values: Callable[[pa.Array], pa.StringArray],
    punctuation: Sequence[str],
) -> Iterator[memoryview]:
    """`punctuation` has the text before each column, and then that after the last."""
    if not batch.num_rows:
        return
    strings, indices = _format_distinct_fields(batch, format_values, punctuation)
    for offset in range(0, batch.num_rows, _SLICE_ROWS):
        fields = pc.take(strings, indices[offset : offset + _SLICE_ROWS].ravel(), boundscheck=False)
        _, field_offsets, text = fields.buffers()
        yield memoryview(text).cast("B")[: np.frombuffer(field_offsets, np.int32)[len(fields)]]


def _format_distinct_fields(
    batch: pa.RecordBatch,
    format_values: Callable[[pa.Array], pa.StringArray],
    punctuation: Sequence[str],
) -> tuple[pa.StringArray, NDArray[np.int32]]:
    """Return strings, and for each row the indices of those that form it."""
    index_columns = []
    parts: list[pa.StringArray] = []
    for index, column in enumerate(batch.columns):
        is_encoded = pa.types.is_dictionary(column.type)
        distinct = column if is_encoded else column.dictionary_encode(null_encoding="encode")
        suffix = punctuation[-1] if index == batch.num_columns - 1 else ""
        # The dictionary of the states has all of them, although most batches use only the first.
        used_count = int(distinct.indices.to_numpy().max()) + 1
        values = format_values(distinct.dictionary[:used_count])
        texts = pc.binary_join_element_wise(punctuation[index], values, suffix, "")
        if parts and len(texts) == 1:  # A constant column becomes a suffix of the previous one.
            parts[-1] = pc.binary_join_element_wise(parts[-1], texts[0], "")
        else:
            index_columns.append(distinct.indices.to_numpy() + np.int32(sum(map(len, parts))))
            parts.append(texts)
    return pa.concat_arrays(parts), np.stack(index_columns, axis=1)


def _escape_csv_text(text: str, dialect: CsvDialect) -> str:
    if dialect is not CsvDialect.RAW and _FORMULA_PATTERN.match(text):
        text = f"'{text}"
    elif dialect.is_for_spreadsheets and _NUMERIC_PATTERN.fullmatch(text):
        text = f'="{text}"'
    return '"' + text.replace('"', '""') + '"' if _QUOTING_PATTERN.search(text) else text


def _format_json_values(values: pa.Array) -> pa.StringArray:
    if pa.types.is_string(values.type):
        return pa.array(map(msgspec.json.encode, values.to_pylist()), pa.string())
    if pa.types.is_timestamp(values.type):
        return pc.binary_join_element_wise('"', _format_timestamps(values), '"', "")
    return _format_numbers(values, null="null", quote='"')


def _format_csv_fields(dialect: CsvDialect, values: pa.Array) -> pa.StringArray:
    if pa.types.is_string(values.type):
        return pa.array(
            [_escape_csv_text(text, dialect) for text in values.to_pylist()], pa.string()
        )
    if pa.types.is_timestamp(values.type):
        return _format_timestamps(values, is_rfc_3339=not dialect.is_for_spreadsheets).fill_null("")
    text = _format_numbers(values, null="", quote="")
    return pc.replace_substring(text, ".", ",") if dialect is CsvDialect.EXCEL_SEMICOLON else text


def _format_timestamps(values: pa.TimestampArray, *, is_rfc_3339: bool = True) -> pa.StringArray:
    # The cast gives "2026-01-31 12:00:00", and is many times faster than strftime.
    text = values.cast(pa.timestamp("s")).cast(pa.string())
    if not is_rfc_3339:
        return text
    return pc.binary_join_element_wise(pc.binary_replace_slice(text, 10, 11, "T"), "Z", "")


def _format_numbers(column: pa.Array, *, null: str, quote: str) -> pa.StringArray:
    text = column.cast(pa.string())
    values = column.to_numpy(zero_copy_only=False) if pa.types.is_floating(column.type) else None
    if values is not None and (np.floor(values) == values).any():
        # A reader that infers types from the first rows would take the column for integers.
        is_whole = pc.ascii_is_decimal(pc.ascii_ltrim(text, "-"))
        text = pc.binary_join_element_wise(text, pc.if_else(is_whole, ".0", ""), "")
        if np.isinf(values).any():
            text = pc.replace_substring_regex(text, "^(-?)inf$", rf"{quote}\1Infinity{quote}")
    return text.fill_null(null)
