"""The parsed samples of each series, held in a temporary file and read back in time order."""

import os
import tempfile
import threading
from array import array
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.errors import RokstadError
from rokstad.importer.table import Logger, TableInfo

# A merge holds one block for each chunk whose times overlap, and one window.
_BLOCK_SAMPLES = 8192
_BLOCK_FIELDS = 5
WINDOW_SAMPLES = 1 << 18
_CODEC = pa.Codec("lz4_raw")


@dataclass(eq=False)
class Series:
    """One sensor's samples in one table, the first of them on `line_number`.

    `sensor_id` and `overflow_codes`, the values that are no readings, need the whole table.
    `blocks` has each block's first time and line number, sample count, offset and size.
    """

    table: TableInfo
    line_number: int
    logger: Logger
    unit: str
    sensor_id: str = ""
    overflow_codes: Sequence[float] = ()
    blocks: "array[int]" = field(default_factory=lambda: array("q"))

    def describe_origin(self) -> str:
        """Return the file and the line of the first sample."""
        return self.table.describe_line(self.line_number)


class ParsedRows(NamedTuple):
    """Rows in `groups`, each with its row count and the series of each column. NaN is no sample."""

    times: IntArray
    line_numbers: IntArray
    columns: Sequence[FloatArray]
    groups: Sequence[tuple[int, list[Series]]]


class Samples(NamedTuple):
    """Samples of several series. `times` is in Unix microseconds."""

    times: IntArray
    values: FloatArray
    line_numbers: IntArray
    series_indices: IntArray

    def select_rows(self, rows: IntArray | BoolArray | slice) -> "Samples":
        """Return the samples that `rows` indexes."""
        times, values, line_numbers, series_indices = self
        return Samples(times[rows], values[rows], line_numbers[rows], series_indices[rows])


class SampleStore:
    """An unnamed file in the directory `TMPDIR`. Its methods can run in several threads."""

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        self._lock = threading.Lock()
        self._size = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._file.close()

    def add_rows(self, rows: ParsedRows) -> None:
        """Add the samples of a chunk to their series."""
        times, line_numbers, columns, groups = rows
        ends = np.cumsum([row_count for row_count, _ in groups], dtype=np.int64)
        is_reversed = times[1:] < times[:-1]
        is_reversed[ends[:-1] - 1] = False
        if is_reversed.any():
            order = np.lexsort([times, np.arange(len(ends)).repeat(np.diff(ends, prepend=0))])
            times, line_numbers = times[order], line_numbers[order]
            columns = [values[order] for values in columns]
        for index, values in enumerate(columns):
            is_missing = np.isnan(values)
            present = np.flatnonzero(~is_missing) if is_missing.any() else slice(None)
            present_ends = ends - np.flatnonzero(is_missing).searchsorted(ends)
            series = [group_series[index] for _, group_series in groups]
            samples = times[present], line_numbers[present], values[present]
            self._write_blocks(
                *samples, zip(series, pairwise([0, *present_ends.tolist()]), strict=True)
            )

    def iterate_samples(
        self, parts: Sequence[Series], *, start: int = 0, interval: int = 1
    ) -> Iterator[Samples]:
        """Yield the samples of `parts` in windows, each in time order.

        Times that are nearest to the same `start + i * interval` are in the same window.
        """
        blocks = sorted(
            (*part.blocks[offset : offset + _BLOCK_FIELDS], index)
            for index, part in enumerate(parts)
            for offset in range(0, len(part.blocks), _BLOCK_FIELDS)
        )
        rest, first_index, sample_count = None, 0, 0
        for end_index, (_, _, block_count, *_) in enumerate(blocks, 1):
            sample_count += block_count
            if end_index < len(blocks) and sample_count < WINDOW_SAMPLES:
                continue
            samples = self._read_blocks(parts, blocks[first_index:end_index])
            if rest:
                samples = Samples._make(map(np.concatenate, zip(rest, samples, strict=True)))
            if (samples.times[1:] < samples.times[:-1]).any():
                samples = samples.select_rows(np.argsort(samples.times, kind="stable"))
            end = len(samples.times)
            for next_time, *_ in blocks[end_index : end_index + 1]:
                limit = next_time - (next_time - start + interval // 2) % interval
                end = int(samples.times.searchsorted(limit))
            yield samples.select_rows(slice(end))
            rest, first_index, sample_count = samples.select_rows(slice(end, None)), end_index, 0

    def _write_blocks(
        self,
        times: IntArray,
        line_numbers: IntArray,
        values: FloatArray,
        ranges: Iterable[tuple[Series, tuple[int, int]]],
    ) -> None:
        """A record has the steps of the time and of the line number, and the bits of the value."""
        records = np.zeros((len(times), 3), np.int64)
        np.subtract(times[1:], times[:-1], out=records[1:, 0])
        np.subtract(line_numbers[1:], line_numbers[:-1], out=records[1:, 1])
        records[:, 2] = values.view(np.int64)
        blocks = [
            (part, first, min(first + _BLOCK_SAMPLES, end))
            for part, (start, end) in ranges
            for first in range(start, end, _BLOCK_SAMPLES)
        ]
        contents = [_CODEC.compress(records[first:end], asbytes=True) for _, first, end in blocks]
        data = b"".join(contents)
        with self._lock:
            offset, self._size = self._size, self._size + len(data)
        try:
            if os.pwrite(self._file.fileno(), data, offset) < len(data):
                raise OSError("the disk is full")
        except OSError as error:
            raise RokstadError(
                f"cannot write a temporary file in {tempfile.gettempdir()}: {error}; "
                "set TMPDIR to a directory with 10 free bytes for each value"
            ) from error
        for (part, first, end), content in zip(blocks, contents, strict=True):
            part.blocks.extend(
                (times[first], line_numbers[first], end - first, offset, len(content))
            )
            offset += len(content)

    def _read_blocks(self, parts: Sequence[Series], blocks: list[tuple[int, ...]]) -> Samples:
        descriptor = self._file.fileno()
        data = bytearray().join(
            _CODEC.decompress(os.pread(descriptor, size, offset), 24 * count, asbytes=True)
            for _, _, count, offset, size, _ in blocks
        )
        records = np.frombuffer(data, np.int64).reshape(-1, 3)
        first_times, first_lines, counts, _, _, indices = np.array(blocks).T
        first_rows = counts.cumsum() - counts
        times, line_numbers = (
            (sums := steps.cumsum()) + (firsts - sums[first_rows]).repeat(counts)
            for steps, firsts in ((records[:, 0], first_times), (records[:, 1], first_lines))
        )
        values = records[:, 2].view(np.float64).copy()
        samples = Samples(times, values, line_numbers, indices.repeat(counts))
        codes = {code for index in set(indices.tolist()) for code in parts[index].overflow_codes}
        if not codes:
            return samples
        is_valid = np.ones(len(values), bool)
        for code in codes:
            has_code = np.array([code in part.overflow_codes for part in parts])
            is_valid &= (values != code) | ~has_code[samples.series_indices]
        return samples.select_rows(is_valid)
