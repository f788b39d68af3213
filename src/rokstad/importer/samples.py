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
WINDOW_SAMPLES = 1 << 18
_CODEC = pa.Codec("lz4_raw")


@dataclass(eq=False)
class Series:
    """One sensor's samples in one table, the first of them on `line_number`.

    `sensor_id` and `overflow_codes`, the values that are no readings, need the whole table.
    `blocks` has the first time, the number of samples, the offset and the size of each block.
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

    def count_samples(self) -> int:
        """Return the number of samples, with repetitions and overflow codes."""
        return sum(self.blocks[1::4])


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
        self, times: IntArray, line_numbers: IntArray, columns: dict[Series, FloatArray]
    ) -> None:
        """Add the values of each series in some rows. NaN is no sample."""
        order = slice(None) if _is_sorted(times) else np.argsort(times, kind="stable")
        rows = np.stack([times[order], line_numbers[order], times])
        for series, values in columns.items():
            rows[2] = values[order].view(np.int64)
            is_missing = np.isnan(rows[2].view(np.float64))
            present = rows[:, ~is_missing] if is_missing.any() else rows
            for start in range(0, present.shape[1], _BLOCK_SAMPLES):
                self._write_block(series, present[:, start : start + _BLOCK_SAMPLES])

    def iterate_samples(
        self, parts: Sequence[Series], *, start: int = 0, interval: int = 1
    ) -> Iterator[Samples]:
        """Yield the samples of `parts` in windows, each in time order.

        Times that are nearest to the same `start + i * interval` are in the same window.
        """
        blocks = sorted(
            (*part.blocks[offset : offset + 4], index)
            for index, part in enumerate(parts)
            for offset in range(0, len(part.blocks), 4)
        )
        pending: list[Samples] = []
        sample_count = 0
        for block, next_block in pairwise([*blocks, ()]):
            _, block_count, offset, size, index = block
            pending.append(self._read_block(parts[index], index, block_count, offset, size))
            sample_count += block_count
            if next_block and sample_count < WINDOW_SAMPLES:
                continue
            samples = Samples(*map(np.concatenate, zip(*pending, strict=True)))
            if not _is_sorted(samples.times):
                samples = samples.select_rows(np.argsort(samples.times, kind="stable"))
            end = len(samples.times)
            if next_block:
                limit = next_block[0] - (next_block[0] - start + interval // 2) % interval
                end = int(samples.times.searchsorted(limit))
            yield samples.select_rows(slice(end))
            pending, sample_count = [samples.select_rows(slice(end, None))], 0

    def _write_block(self, series: Series, rows: IntArray) -> None:
        """`rows` is [3, samples]: the times, the line numbers and the bits of the values."""
        encoded = rows.copy()
        encoded[:2, 1:] -= rows[:2, :-1]
        data = _CODEC.compress(encoded)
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
        series.blocks.extend((rows[0, 0], rows.shape[1], offset, len(data)))

    def _read_block(
        self, series: Series, index: int, count: int, offset: int, size: int
    ) -> Samples:
        data = _CODEC.decompress(os.pread(self._file.fileno(), size, offset), 24 * count)
        times, line_numbers, bits = np.frombuffer(data, np.int64).reshape(3, count)
        values = bits.view(np.float64)
        samples = Samples(times.cumsum(), values, line_numbers.cumsum(), np.full(count, index))
        if series.overflow_codes:
            return samples.select_rows(~np.isin(values, series.overflow_codes))
        return samples


def _is_sorted(times: IntArray) -> bool:
    return bool((times[1:] >= times[:-1]).all())
