"""The encoding of the int64 columns of a read's reply: narrow differences, and their outliers.

It is as small as `codec.packing`, but NumPy runs it without the GIL, and the client decodes it
without loading a compiled kernel.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from rokstad.arrays import IntArray

# An outlier takes 12 bytes.
_MAX_OUTLIER_FRACTION = 1 / 12


class _Column(msgspec.Struct, array_like=True):
    """`differences` have `width` bytes each. Those at `indices` are replaced by `outliers`."""

    width: int
    differences: memoryview
    indices: memoryview
    outliers: memoryview


_decoder = msgspec.msgpack.Decoder(list[_Column])


def encode_columns(columns: Iterable[IntArray]) -> bytes:
    """Return the encoding of one or more columns of equal length."""
    return msgspec.msgpack.encode(list(map(_encode_column, columns)))


def decode_columns(data: bytes) -> IntArray:
    """Return an array of shape [columns, rows]."""
    encoded = _decoder.decode(data)
    columns = np.empty((len(encoded), len(encoded[0].differences) // encoded[0].width), np.int64)
    for column, each in zip(columns, encoded, strict=True):
        column[:] = np.frombuffer(each.differences, f"<i{each.width}")
        column[np.frombuffer(each.indices, "<i4")] = np.frombuffer(each.outliers, "<i8")
    return columns.cumsum(axis=1, out=columns)


def _encode_column(column: IntArray) -> _Column:
    differences = np.empty(column.size, "<i8")
    differences[:1] = column[:1]
    np.subtract(column[1:], column[:-1], out=differences[1:])  # They wrap, and so does their sum.
    for width in (1, 2, 4, 8):
        narrow = differences.astype(f"<i{width}")
        indices = np.flatnonzero(narrow != differences).astype("<i4")
        if indices.size <= column.size * width * _MAX_OUTLIER_FRACTION:
            break
    return _Column(width, narrow.data, indices.data, differences[indices].data)
