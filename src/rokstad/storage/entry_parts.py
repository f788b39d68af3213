"""Parts: immutable sets of entries, which are readings that did not arrive by radio.

A part is a chunk whose key is the hash of its rows, so a repeated load stores nothing twice. Chunks
are replicated, repaired and backed up by their headers, whatever their payload is.
"""

import hashlib
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.protocol.records import ENTRY_PART_PREFIX, ChunkHeader, LogChunk
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.storage.chunk_index import PERIOD_SECONDS
from rokstad.storage.columns import decode_columns, encode_columns

# At most 0.5 MB, so that a part delays the link's other writes by a few milliseconds.
MAX_PART_ROWS = 1 << 15
# The unit of decoding: half a year of hourly readings.
BLOCK_ROWS = 1 << 12
# As `ChunkHeader.sampled`, this exempts a chunk from every retention.
ALL_SECONDS = (float(MIN_SECOND), float(MAX_SECOND))

# The periods of the headers: seven years from 1887 on.
_FIRST_PERIOD, _PERIOD_COUNT = -3000, 256
_ROW_INDICES = np.arange(BLOCK_ROWS)
# Values with up to 12 decimal places are stored as integers. A sample suggests how many they have.
_SCALES = np.array([[10.0**exponent] for exponent in range(13)])
_SAMPLE_ROWS, _TRIED_EXPONENT_COUNT = 32, 4
_codec = pa.Codec("zstd")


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


class RowBlock(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`data` has two columns of `storage.columns`, in Zstandard.

    One is the seconds minus `start + step * row`. The other is the values times `10 ** exponent`,
    or for a negative `exponent` their bits without `~exponent` trailing zeros.
    """

    start: int
    step: int
    exponent: int
    byte_count: int
    data: bytes

    def decode_entries(self) -> Entries:
        seconds, integers = decode_columns(_codec.decompress(self.data, self.byte_count))
        seconds += self.start + self.step * _ROW_INDICES[: seconds.size]
        if self.exponent < 0:
            integers <<= ~self.exponent
        else:
            np.divide(integers, 10.0**self.exponent, out=integers.view(np.float64))
        return Entries(seconds, integers.view(np.float64))


class PartRows(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The rows of a part, in blocks of `BLOCK_ROWS` that are decoded separately."""

    version: Literal[1]
    blocks: list[RowBlock]

    def decode_block(self, index: int) -> Entries:
        return self.blocks[index].decode_entries()


class Part(PartRows, frozen=True):
    """The rows of `runs`. A reader that has the runs from a commit decodes only `PartRows`."""

    digest: str
    runs: list[Run]

    @property
    def key(self) -> str:
        return ENTRY_PART_PREFIX + self.digest

    @property
    def row_count(self) -> int:
        return sum(run.row_count for run in self.runs)

    @property
    def byte_count(self) -> int:
        return sum(len(block.data) for block in self.blocks)

    def decode_entries(self) -> Entries:
        """Return the concatenated rows of the runs."""
        return concatenate_entries(map(self.decode_block, range(len(self.blocks))))

    def build_chunk(self) -> LogChunk:
        """Return the record that stores this part.

        Its header depends only on the rows. The hash spreads parts over periods that have no radio
        reading, so that no period of a summary or a backup is large.
        """
        second = float((_FIRST_PERIOD + int(self.digest, 16) % _PERIOD_COUNT) * PERIOD_SECONDS)
        header = ChunkHeader(self.key, 0, self.row_count, (second, second), ALL_SECONDS)
        return LogChunk(header, msgspec.msgpack.encode(self))


decode_part = msgspec.msgpack.Decoder(Part).decode
decode_part_rows = msgspec.msgpack.Decoder(PartRows).decode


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


def concatenate_entries(parts: Iterable[Entries]) -> Entries:
    """Return the rows of `parts`, without a copy if there is only one."""
    parts = list(parts) or [NO_ENTRIES]
    return Entries(*map(np.concatenate, zip(*parts, strict=True))) if parts[1:] else parts[0]


def encode_block(entries: Entries) -> RowBlock:
    """Return the encoding of 1 to `BLOCK_ROWS` rows."""
    seconds, values = entries
    start, middle = int(seconds[0]), seconds.size // 2
    step = int(seconds[middle] - seconds[middle - 1])
    exponent, integers = _convert_values(values)
    data = encode_columns([seconds - (start + step * _ROW_INDICES[: seconds.size]), integers])
    return RowBlock(start, step, exponent, len(data), _codec.compress(data, asbytes=True))


def _encode_part(runs: list[Run], entries: Entries) -> Part:
    digest = hashlib.sha256(msgspec.msgpack.encode(runs))
    digest.update(np.ascontiguousarray(entries.seconds, "<i8").data)
    digest.update(np.ascontiguousarray(entries.values, "<f8").data)
    blocks = [
        encode_block(entries.select_rows(slice(row, row + BLOCK_ROWS)))
        for row in range(0, entries.seconds.size, BLOCK_ROWS)
    ]
    return Part(1, blocks, digest.hexdigest()[:32], runs)


def _convert_values(values: FloatArray) -> tuple[int, IntArray]:
    """Return a `RowBlock.exponent` that gives every value bit for bit, and its integers."""

    def scale_values(selected: FloatArray, scale: FloatArray) -> tuple[IntArray, BoolArray]:
        with np.errstate(invalid="ignore", over="ignore"):
            integers = np.rint(selected * scale).astype(np.int64)
        return integers, ((integers / scale).view(np.int64) == selected.view(np.int64)).all(axis=-1)

    is_possible = scale_values(values[:: -(-values.size // _SAMPLE_ROWS)].copy(), _SCALES)[1]
    for exponent in np.flatnonzero(is_possible)[:_TRIED_EXPONENT_COUNT].tolist():
        integers, is_exact = scale_values(values, _SCALES[exponent])
        if is_exact:
            return exponent, integers
    # Loggers that compute in single precision leave 29 such bits.
    used_bits = int(np.bitwise_or.reduce(values.view(np.int64))) | 1 << 52
    shift = (used_bits & -used_bits).bit_length() - 1
    return ~shift, values.view(np.int64) >> shift
