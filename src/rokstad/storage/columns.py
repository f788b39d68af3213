"""The encoding of int64 columns, in replies and in entries: narrow differences, and their outliers.

It is as small as `codec.packing`, but NumPy runs it without the GIL, and the client decodes it
without loading a compiled kernel.
"""

from collections.abc import Sequence
from itertools import accumulate, pairwise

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


# The number of rows, and the columns. One that is constant, as most counts are, is its value.
_decoder = msgspec.msgpack.Decoder(tuple[int, list[_Column | int]])


def encode_columns(columns: Sequence[IntArray] | IntArray) -> bytes:
    """Return the encoding of one or more columns of equal length."""
    return msgspec.msgpack.encode((len(columns[0]), list(map(_encode_column, columns))))


def decode_columns(*parts: bytes) -> IntArray:
    """Return the concatenated rows of encodings, as an array of shape [columns, rows]."""
    row_counts, tables = zip(*map(_decoder.decode, parts), strict=True)
    columns = np.empty((len(tables[0]), sum(row_counts)), np.int64)
    for (start, end), table in zip(
        pairwise(accumulate(row_counts, initial=0)), tables, strict=True
    ):
        for column, each in zip(columns[:, start:end], table, strict=True):
            if isinstance(each, int):
                column[:] = each
                continue
            column[:] = np.frombuffer(each.differences, f"<i{each.width}")
            column[np.frombuffer(each.indices, "<i4")] = np.frombuffer(each.outliers, "<i8")
            column.cumsum(out=column)
    return columns


def _encode_column(column: IntArray) -> _Column | int:
    if column.size and column[0] == column[-1] and (column == column[0]).all():
        return int(column[0])
    differences = np.empty(column.size, "<i8")
    differences[:1] = column[:1]
    np.subtract(column[1:], column[:-1], out=differences[1:])  # They wrap, and so does their sum.
    for width in (1, 2, 4, 8):
        narrow = differences.astype(f"<i{width}")
        indices = np.flatnonzero(narrow != differences).astype("<i4")
        if indices.size <= column.size * width * _MAX_OUTLIER_FRACTION:
            break
    return _Column(width, narrow.data, indices.data, differences[indices].data)
