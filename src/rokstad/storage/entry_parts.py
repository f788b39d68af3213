"""Parts: immutable sets of entries, which are readings that did not arrive by radio.

A part is a chunk whose key is the hash of its rows, so a repeated load stores nothing twice. Chunks
are replicated, repaired and backed up by their headers, whatever their payload is.
"""

import hashlib
from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.arrays import FloatArray, IntArray
from rokstad.protocol.records import ENTRY_PART_PREFIX, ChunkHeader, LogChunk
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND

# At most 0.5 MB, so that a part delays the link's other writes by a few milliseconds.
MAX_PART_ROWS = 1 << 15
# As `ChunkHeader.sampled`, this exempts a chunk from every retention.
ALL_SECONDS = (float(MIN_SECOND), float(MAX_SECOND))

# The Parquet footer would be larger than this many rows.
_MAX_PLAIN_ROWS = 64
_MAX_DECIMAL_PLACES = 12
_SAMPLE_ROWS = 256


class Entries(NamedTuple):
    """Exact `values` and their `seconds`."""

    seconds: IntArray
    values: FloatArray

    def select_rows(self, rows: slice | IntArray) -> "Entries":
        return Entries(self.seconds[rows], self.values[rows])


NO_ENTRIES = Entries(np.empty(0, np.int64), np.empty(0))


class Run(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive rows of a part: one sensor's entries, by strictly increasing second."""

    sensor_id: str
    start: int
    end: int
    row_count: int


class Part(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The rows of `runs`: as Parquet, or if they are few as two little-endian arrays.

    With `decimal_places`, the Parquet column has the values times that power of ten, as integers.
    """

    version: Literal[1]
    digest: str
    runs: list[Run]
    decimal_places: int | None
    data: bytes

    @property
    def key(self) -> str:
        return ENTRY_PART_PREFIX + self.digest

    @property
    def row_count(self) -> int:
        return sum(run.row_count for run in self.runs)

    def decode_entries(self) -> Entries:
        """Return the concatenated rows of the runs."""
        if self.row_count <= _MAX_PLAIN_ROWS:
            seconds, bits = np.frombuffer(self.data, "<i8").reshape(2, -1)
            return Entries(seconds, bits.view("<f8"))
        table = pq.ParquetFile(pa.BufferReader(self.data)).read_row_group(0, use_threads=False)
        seconds, values = (column.chunk(0).to_numpy() for column in table.columns)
        places = self.decimal_places
        return Entries(seconds, values if places is None else values / 10.0**places)

    def build_chunk(self) -> LogChunk:
        """Return the record that stores this part.

        Its header depends only on the rows. The hash spreads a load's parts over the periods of
        their seconds, so that no period of a summary or a backup is large.
        """
        start, end = min(run.start for run in self.runs), max(run.end for run in self.runs)
        second = float(start + int(self.digest, 16) % (end - start))
        header = ChunkHeader(self.key, 0, self.row_count, (second, second), ALL_SECONDS)
        return LogChunk(header, msgspec.msgpack.encode(self))


decode_part = msgspec.msgpack.Decoder(Part).decode


def encode_parts(
    sensor_ids: Sequence[str], row_counts: Sequence[int], entries: Entries
) -> Iterator[Part]:
    """Yield the parts of `entries`, which has `row_counts` rows of each sensor, sorted by second.

    A part ends with a sensor's last row unless that sensor fills it, so the parts of a long series
    do not depend on the other sensors.
    """
    runs: list[Run] = []
    first_row = row = 0
    for sensor_id, remaining_count in zip(sensor_ids, row_counts, strict=True):
        while remaining_count:
            count = min(remaining_count, MAX_PART_ROWS)
            if row - first_row + count > MAX_PART_ROWS:
                yield _encode_part(runs, entries.select_rows(slice(first_row, row)))
                runs, first_row = [], row
            start, last = int(entries.seconds[row]), int(entries.seconds[row + count - 1])
            runs.append(Run(sensor_id, start, last + 1, count))
            row, remaining_count = row + count, remaining_count - count
    if runs:
        yield _encode_part(runs, entries.select_rows(slice(first_row, row)))


def _encode_part(runs: list[Run], entries: Entries) -> Part:
    plain = entries.seconds.astype("<i8").tobytes() + entries.values.astype("<f8").tobytes()
    digest = hashlib.sha256(msgspec.msgpack.encode(runs) + plain).hexdigest()[:32]
    if entries.seconds.size <= _MAX_PLAIN_ROWS:
        return Part(1, digest, runs, None, plain)
    places, column = _scale_decimals(entries.values)
    encoding = "BYTE_STREAM_SPLIT" if places is None else "DELTA_BINARY_PACKED"
    schema = [("second", pa.int64()), ("value", pa.from_numpy_dtype(column.dtype))]
    output = pa.BufferOutputStream()
    pq.write_table(
        pa.table([entries.seconds, column], pa.schema(pa.field(*each, False) for each in schema)),
        output,
        use_dictionary=False,
        column_encoding={"second": "DELTA_BINARY_PACKED", "value": encoding},
        compression="zstd",
        write_statistics=False,
        store_schema=False,
    )
    return Part(1, digest, runs, places, output.getvalue().to_pybytes())


def _scale_decimals(values: FloatArray) -> tuple[int | None, IntArray | FloatArray]:
    """Return the fewest decimal places that give every value bit for bit, and those integers."""

    def scale_values(selected: FloatArray, places: int) -> IntArray | None:
        with np.errstate(invalid="ignore", over="ignore"):
            integers = np.rint(selected * 10.0**places).astype(np.int64)
        is_exact = np.array_equal((integers / 10.0**places).view(np.int64), selected.view(np.int64))
        return integers if is_exact else None

    sample = values[:: -(-values.size // _SAMPLE_ROWS)].copy()
    for places in range(_MAX_DECIMAL_PLACES + 1):
        if scale_values(sample, places) is not None and (
            (integers := scale_values(values, places)) is not None
        ):
            return places, integers
    return None, values
