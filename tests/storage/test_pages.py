from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from rokstad.storage.errors import StorageError
from rokstad.storage.pages import decode_pages, list_page_offsets

PAGE_ROWS = 100


def encode_column_chunk(values):
    sink = pa.BufferOutputStream()
    pq.write_table(
        pa.table([values], schema=pa.schema([pa.field("value", pa.int64(), nullable=False)])),
        sink,
        compression="zstd",
        use_dictionary=False,
        column_encoding="DELTA_BINARY_PACKED",
        data_page_version="1.0",
        max_rows_per_page=PAGE_ROWS,
    )
    file = sink.getvalue()
    column = pq.read_metadata(file).row_group(0).column(0)
    return file.slice(column.data_page_offset, column.total_compressed_size).to_pybytes()


@pytest.mark.parametrize("row_count", [301, 399, 400])
@pytest.mark.parametrize("indices", [[0], [3], [0, 1, 2, 3], [3, 1, 3, 0]])
def test_any_sequence_of_pages_decodes_to_their_values(row_count, indices):
    values = np.random.default_rng(0).integers(-(2**63), 2**63, row_count)
    chunk = encode_column_chunk(values)
    pages = [chunk[start:end] for start, end in pairwise(list_page_offsets(chunk, PAGE_ROWS))]
    expected = np.concatenate([values[index * PAGE_ROWS :][:PAGE_ROWS] for index in indices])
    actual = decode_pages([pages[index] for index in indices], expected.size)
    assert actual.tolist() == expected.tolist()


@pytest.mark.parametrize(("row_count", "page_rows"), [(150, 99), (150, 101), (100, 99)])
def test_pages_of_another_row_count_are_refused(row_count, page_rows):
    with pytest.raises(StorageError, match=f"must have {page_rows} rows, got 100"):
        list_page_offsets(encode_column_chunk(np.arange(row_count)), page_rows)
