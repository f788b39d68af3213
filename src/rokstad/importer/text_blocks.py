"""Blocks of lines. Arrow parses a block of complete records, and Python any other line."""

from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TextIO

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from rokstad.formats.delimited import BYTE_ORDER_MARK, iterate_line_blocks
from rokstad.importer.table import is_export_header

BLOCK_CHARACTERS = 8 << 20


class LineBuffer:
    """The lines of a file that may still be parsed, by their numbers from 1."""

    def __init__(self, path: Path, file: TextIO, report_bytes: Callable[[int], None]) -> None:
        self._blocks = iterate_line_blocks(path, file, BLOCK_CHARACTERS)
        self._file, self._report_bytes = file, report_bytes
        self._lines: list[str] = []
        self._first_number = 1
        self._first_needed_number = 1

    def discard_lines(self, end_number: int) -> None:
        """Declare that no line before `end_number` is read again."""
        self._first_needed_number = end_number

    def iterate_lines(self, number: int) -> Iterator[str]:
        """Yield the lines from `number` to the end of the file."""
        while number - self._first_number < len(self._lines) or self._read_lines():
            yield self._lines[number - self._first_number]
            number += 1

    def get_block(self, number: int) -> list[str]:
        """Return the buffered lines from `number`, without a last one that has no line break."""
        lines = self._lines[number - self._first_number :]
        return lines if lines[-1].endswith(("\n", "\r")) else lines[:-1]

    def _read_lines(self) -> bool:
        del self._lines[: self._first_needed_number - self._first_number]
        self._first_number = self._first_needed_number
        lines = next(self._blocks, [])
        self._lines += lines
        self._report_bytes(self._file.buffer.tell())
        return bool(lines)


def parse_block(
    lines: Sequence[str], delimiter: str, header_names: Sequence[str]
) -> list[pa.ChunkedArray] | None:
    """Return the stripped columns of `lines`, or None unless each line is a complete row."""
    text, names = "".join(lines), list(map(str, range(len(header_names))))
    if BYTE_ORDER_MARK in text:
        return None
    try:
        data = text.encode()
        table = csv.read_csv(
            pa.BufferReader(data),
            csv.ReadOptions(use_threads=False, block_size=len(data) + 1, column_names=names),
            csv.ParseOptions(
                delimiter=delimiter, newlines_in_values=True, ignore_empty_lines=False
            ),
            csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
        )
    except (pa.ArrowInvalid, UnicodeError):
        return None
    raw_columns = table.columns
    # A line break within quotes joins lines, or else ends the last cell.
    if table.num_rows != len(lines) or raw_columns[-1][-1].as_py().endswith(("\n", "\r")):
        return None
    columns = list(map(pc.utf8_trim_whitespace, raw_columns))
    return None if is_export_header(header_names) and columns[0] != raw_columns[0] else columns
