"""Reading of a Parquet recording."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from rokstad.formats.readings_file import translate_parquet_errors
from rokstad.importer.table import Column, Table, TableInfo, get_chunk_row_count, is_export_header

# Without a buffer, the reader holds a whole row group.
_BUFFER_BYTES = 64 << 10


def iterate_parquet_chunks(path: Path, report_bytes: Callable[[int], None]) -> Iterator[Table]:
    """Yield the chunks of the file, with every kind of text column as plain strings."""
    with (
        translate_parquet_errors(path),
        pq.ParquetFile(
            path, page_checksum_verification=True, buffer_size=_BUFFER_BYTES, pre_buffer=False
        ) as file,
    ):
        row_count, size = file.metadata.num_rows, path.stat().st_size
        info = TableInfo(path, is_export=is_export_header(file.schema_arrow.names))
        if not row_count:
            yield Table(info, [], np.empty(0, np.int64))
        chunk_row_count, end = get_chunk_row_count(file.metadata.num_columns), 0
        for batch in file.iter_batches(chunk_row_count, use_threads=False):
            start, end = end, end + batch.num_rows
            report_bytes(size * end // row_count)
            columns = list(_convert_columns(batch, is_export=info.is_export))
            yield Table(info, columns, np.arange(start + 1, end + 1), is_last=end == row_count)


def _convert_columns(batch: pa.RecordBatch, *, is_export: bool) -> Iterable[Column]:
    for name, cells in zip(batch.schema.names, batch.columns, strict=True):
        if pa.types.is_dictionary(cells.type):
            cells = cells.cast(cells.type.value_type)
        if cells.type in (pa.string(), pa.large_string(), pa.string_view()) or (
            pa.types.is_date(cells.type) or pa.types.is_time(cells.type)
        ):
            cells = cells.cast(pa.string()).fill_null("")
            cells = cells if is_export else pc.utf8_trim_whitespace(cells)
        yield Column(name, pa.chunked_array([cells]))
