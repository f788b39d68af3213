"""Streaming access to `readings.parquet`, which has one column per sensor."""

import shutil
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from zlib import crc32

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.arrays import FloatArray
from rokstad.errors import InvalidInputError
from rokstad.formats.inventory_file import MAX_SENSORS
from rokstad.protocol.inventory import TIMESTAMP_COLUMN

# 2100-01-01T00:00:00Z
MAX_TIMESTAMP = 4_102_444_800
CHUNK_ROWS = 256

_ROW_GROUP_ROWS = 14_400
# The number of values that all iterators of a file hold together, if each column has one.
_BUFFERED_VALUES = 32_000_000
_TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


class ReadingsFile:
    """An open file whose iterators share one parsed footer."""

    def __init__(self, path: Path, sensor_ids: Sequence[str]) -> None:
        self.path = path
        self._window_rows = max(CHUNK_ROWS, _BUFFERED_VALUES // len(sensor_ids))
        with translate_parquet_errors(self.path):
            self._file = pq.ParquetFile(
                path,
                pre_buffer=False,
                page_checksum_verification=True,
                buffer_size=1 << 14,
                thrift_string_size_limit=1 << 30,
                thrift_container_size_limit=2 * MAX_SENSORS,
            )
            self._validate_columns(sensor_ids)
            self.row_count: int = self._file.metadata.num_rows
            self.start = self._read_start()

    def iterate_chunks(self, sensor_ids: Sequence[str]) -> Iterator[FloatArray]:
        """Yield consecutive arrays [at most `CHUNK_ROWS` seconds, `sensor_ids`]."""
        # Links get different window lengths, so that they do not all refill in the same second.
        window_rows = self._window_rows - crc32(sensor_ids[0].encode()) % (self._window_rows // 2)
        for row_group in range(self._file.num_row_groups):
            row_count = self._file.metadata.row_group(row_group).num_rows
            for index in range(-(-row_count // window_rows)):
                window = self._read_window(sensor_ids, row_group, window_rows, index)
                for offset in range(0, len(window), CHUNK_ROWS):
                    yield window[offset : offset + CHUNK_ROWS]

    def _read_window(
        self, sensor_ids: Sequence[str], row_group: int, window_rows: int, index: int
    ) -> FloatArray:
        # An open batch reader holds a page of every column, which can be the whole file.
        # Each window therefore has its own reader, which skips the earlier windows.
        with translate_parquet_errors(self.path):
            batches = self._file.iter_batches(
                window_rows, [row_group], list(sensor_ids), use_threads=False
            )
            batch = next(islice(batches, index, None), None)
            remaining_rows = self._file.metadata.row_group(row_group).num_rows - index * window_rows
            if batch is None or batch.num_rows != min(window_rows, remaining_rows):
                raise self._create_error(f"row group {row_group} is truncated")
            window = np.empty((batch.num_rows, len(sensor_ids)))
            for column_index, sensor_id in enumerate(sensor_ids):
                window[:, column_index] = batch[sensor_id].to_numpy(zero_copy_only=False)
            return window

    def _validate_columns(self, sensor_ids: Sequence[str]) -> None:
        schema = self._file.schema_arrow
        names = schema.names
        counts = Counter(names)
        types = dict(zip(names, schema.types, strict=True))
        for name in (TIMESTAMP_COLUMN, *sensor_ids):
            if counts[name] != 1:
                raise self._create_error(f"expected one column {name!r}, got {counts[name]}")
        if not pa.types.is_timestamp(types[TIMESTAMP_COLUMN]):
            raise self._create_error(
                f"column 'timestamp' must have a timestamp type, got {types[TIMESTAMP_COLUMN]}"
            )
        predicates = (pa.types.is_floating, pa.types.is_integer, pa.types.is_null)
        for name in sensor_ids:
            if not any(predicate(types[name]) for predicate in predicates):
                raise self._create_error(f"column {name!r} must be numeric, got {types[name]}")

    def _read_start(self) -> int:
        """Return the first Unix second, after checking that the rows are one second apart."""
        start, row_offset = None, 0
        for batch in self._file.iter_batches(columns=[TIMESTAMP_COLUMN], use_threads=False):
            column = batch.column(0)
            ticks_per_second = _TICKS_PER_SECOND[column.type.unit]
            times = column.to_numpy(zero_copy_only=False)
            ticks = times.astype(np.int64)
            if start is None:
                start = int(ticks[0]) // ticks_per_second
                if not 0 <= start <= MAX_TIMESTAMP - self.row_count:
                    raise self._create_error(
                        f"timestamp must stay within the years 1970 to 2099, got {times[0]}"
                    )
            expected = start + row_offset + np.arange(len(ticks))
            for index in np.flatnonzero(ticks != expected * ticks_per_second)[:1]:
                raise self._create_error(
                    f"row {row_offset + index + 1}: timestamp must be "
                    f"{expected[index].astype('datetime64[s]')} (whole seconds, 1 s apart), "
                    f"got {times[index]}; `rokstad import` converts other recordings"
                )
            row_offset += len(ticks)
        if start is None:
            raise self._create_error("expected at least 1 row, got 0")
        metadata = self._file.metadata
        row_groups = map(metadata.row_group, range(metadata.num_row_groups))
        if not self.row_count == row_offset == sum(group.num_rows for group in row_groups):
            raise self._create_error(f"the footer disagrees with the {row_offset} timestamps")
        return start

    def _create_error(self, message: str) -> InvalidInputError:
        return InvalidInputError(f"{self.path}: {message}")


@contextmanager
def translate_parquet_errors(path: Path) -> Iterator[None]:
    """Raise `InvalidInputError` if the Parquet file at `path` is missing or corrupt."""
    try:
        yield
    except (OSError, UnicodeError, pa.ArrowException) as error:
        reason = " ".join(str(error).split())
        raise InvalidInputError(f"{path}: cannot read the Parquet file: {reason}") from error


def allocate_series(directory: Path, sensor_count: int, row_count: int) -> FloatArray:
    """Return a zeroed array [sensors, seconds] backed by an unnamed file in `directory`."""
    directory.mkdir(parents=True, exist_ok=True)
    # The array and the Parquet file written from it each take 8 bytes per value.
    required_bytes = 16 * sensor_count * row_count
    free_bytes = shutil.disk_usage(directory).free
    if required_bytes > free_bytes:
        raise InvalidInputError(
            f"{directory}: {sensor_count} sensors for {row_count} rows need "
            f"{required_bytes / 1e9:.1f} GB of disk space, but {free_bytes / 1e9:.1f} GB are free"
        )
    with tempfile.TemporaryFile(dir=directory) as file:
        return np.asarray(np.memmap(file, np.float64, "w+", shape=(sensor_count, row_count)))


def write_readings(path: Path, sensor_ids: Sequence[str], start: int, series: FloatArray) -> None:
    """Write `series` [sensors, seconds]. A C-contiguous memory map is not copied into memory."""
    timestamps = pa.array(start + np.arange(series.shape[1]), pa.timestamp("s", "UTC"))
    table = pa.table([timestamps, *map(pa.array, series)], [TIMESTAMP_COLUMN, *sensor_ids])
    # The footer grows with columns times row groups, so row groups are long and pages short.
    pq.write_table(
        table,
        path,
        row_group_size=_ROW_GROUP_ROWS,
        data_page_size=1 << 13,
        use_dictionary=False,
        write_statistics=False,
        write_page_checksum=True,
        store_schema=False,
    )
