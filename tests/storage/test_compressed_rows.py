import random

import pytest

from rokstad.storage.compressed_rows import CompressedRows


@pytest.mark.parametrize("row_size", [1, 18, 20])
def test_rows_are_returned_unchanged_across_chunks(row_size):
    rng, rows, expected = random.Random(0), CompressedRows(row_size), b""
    assert rows.decompress_rows() == b""
    for row_count in [1, 5000, 1, 1, *[70] * 70]:
        data = rng.randbytes(row_count * row_size)
        rows.append_rows(data)
        expected += data
        assert rows.decompress_rows() == expected
        assert (rows.byte_count, rows.get_last_row()) == (len(expected), expected[-row_size:])


@pytest.mark.parametrize("byte_count", [0, 1, 4095, 4096, 4097, 8192])
@pytest.mark.parametrize("added_count", [0, 1, 9000])
def test_copy_and_later_rows_are_separate(byte_count, added_count):
    rng, rows = random.Random(0), CompressedRows(1)
    earlier, later = rng.randbytes(byte_count), rng.randbytes(added_count)
    rows.append_rows(earlier)
    snapshot = rows.copy()
    rows.append_rows(later)
    assert snapshot.decompress_rows() == earlier
    assert rows.decompress_rows(snapshot.byte_count) == later
