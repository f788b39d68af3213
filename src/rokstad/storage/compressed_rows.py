"""Append-only tables in memory, of which a node keeps several for each of hundreds of links."""

import copy

import numpy as np
import pyarrow as pa

_MAX_CHUNK_BYTES = 4096
_codec = pa.Codec("zstd")


class CompressedRows:
    """Rows of `row_size` bytes. The caller serializes all calls.

    Consecutive rows are similar, so all but the newest are transposed and compressed in chunks.
    """

    __slots__ = ("_chunk_size", "_chunks", "_newest_rows", "_row_size", "byte_count")

    def __init__(self, row_size: int) -> None:
        self.byte_count = 0
        self._row_size = row_size
        self._chunk_size = _MAX_CHUNK_BYTES // row_size * row_size
        self._chunks: list[bytes] = []
        self._newest_rows = bytearray()

    def append_rows(self, rows: bytes) -> None:
        """Append one or more whole rows."""
        self._newest_rows += rows
        self.byte_count += len(rows)
        while len(self._newest_rows) > self._chunk_size:
            chunk = np.frombuffer(self._newest_rows[: self._chunk_size], np.uint8)
            columns = chunk.reshape(-1, self._row_size).T.tobytes()
            self._chunks.append(_codec.compress(columns).to_pybytes())
            self._newest_rows = self._newest_rows[self._chunk_size :]

    def get_last_row(self) -> bytearray:
        """Return the newest row, without decompression."""
        return self._newest_rows[-self._row_size :]

    def copy(self) -> "CompressedRows":
        """Return an independent table that shares the compressed chunks."""
        other = copy.copy(self)
        other._chunks, other._newest_rows = self._chunks.copy(), self._newest_rows.copy()
        return other

    def decompress_rows(self, offset: int = 0) -> bytes:
        """Return the bytes of the rows from `offset` to `byte_count`."""
        first_chunk = min(offset // self._chunk_size, len(self._chunks))
        chunks, offset = self._chunks[first_chunk:], offset - first_chunk * self._chunk_size
        if not chunks:
            return bytes(self._newest_rows[offset:])
        # Concatenated Zstandard frames take one call, which releases the GIL only once.
        data = _codec.decompress(b"".join(chunks), len(chunks) * self._chunk_size)
        columns = np.frombuffer(data, np.uint8).reshape(len(chunks), self._row_size, -1)
        return columns.swapaxes(1, 2).tobytes()[offset:] + self._newest_rows
