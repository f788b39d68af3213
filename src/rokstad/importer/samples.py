"""The parsed samples of each series, held in a temporary file and read back in time order."""

import os
import tempfile
import threading
from array import array
from collections.abc import Iterator, Sequence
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


# A number of consecutive rows, and the series of each column in them.
RowGroup = tuple[int, list[Series]]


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

    def add_rows(
        self,
        times: IntArray,
        line_numbers: IntArray,
        columns: Sequence[FloatArray],
        groups: Sequence[RowGroup],
    ) -> None:
        """Add rows that are ordered by their `groups`. A NaN in `columns` is no sample."""
        ends = np.cumsum([row_count for row_count, _ in groups], dtype=np.int64)
        is_reversed = times[1:] < times[:-1]
        is_reversed[ends[:-1] - 1] = False
        order: IntArray | slice = slice(None)
        if is_reversed.any():
            order = np.lexsort([times, np.arange(len(ends)).repeat(np.diff(ends, prepend=0))])
        for index, column in enumerate(columns):
            values = column[order]
            is_present = ~np.isnan(values)
            present_times = times[order][is_present]
            records = np.empty((len(present_times), 3), np.int64)
            records[:, 0] = np.diff(present_times, prepend=0)
            records[:, 1] = np.diff(line_numbers[order][is_present], prepend=0)
            records[:, 2] = values[is_present].view(np.int64)
            present_ends = ends - np.flatnonzero(~is_present).searchsorted(ends)
            series = [group_series[index] for _, group_series in groups]
            self._write_blocks(records, series, present_ends.tolist())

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

    def _write_blocks(self, records: IntArray, series: list[Series], ends: list[int]) -> None:
        """A record has the steps of the time and of the line number, and the bits of the value."""
        blocks = [
            (part, first, min(first + _BLOCK_SAMPLES, end))
            for part, (start, end) in zip(series, pairwise([0, *ends]), strict=True)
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
        starts = records[:, :2].cumsum(axis=0)[[first for _, first, _ in blocks]].tolist()
        for (part, first, end), content, start in zip(blocks, contents, starts, strict=True):
            part.blocks.extend((*start, end - first, offset, len(content)))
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
