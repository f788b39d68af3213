"""Reading of a Parquet recording."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from rokstad.formats.delimited import normalize_column_name
from rokstad.formats.readings_file import translate_parquet_errors
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import Column, Table, TableInfo, get_chunk_row_count, is_export_header
from rokstad.importer.time_text import TIME_COLUMN_PATTERN

# Without a buffer, the reader holds a whole row group.
_BUFFER_BYTES = 64 << 10
MAX_FLOAT_COLUMNS = 128


def iterate_parquet_chunks(
    path: Path, options: ImportOptions, report_bytes: Callable[[int], None]
) -> Iterator[Table]:
    """Yield the chunks of the file, with every kind of text column as plain strings."""
    with (
        translate_parquet_errors(path),
        pq.ParquetFile(
            path, page_checksum_verification=True, buffer_size=_BUFFER_BYTES, pre_buffer=False
        ) as file,
    ):
        row_count, size, schema = file.metadata.num_rows, path.stat().st_size, file.schema_arrow
        if not row_count:
            yield Table(TableInfo(path), [], np.empty(0, np.int64))
        selections = _split_columns(schema, options)
        for index, names in enumerate(selections):
            info, end = TableInfo(path, index, is_export=is_export_header(schema.names)), 0
            chunk_row_count = get_chunk_row_count(len(names or schema))
            for batch in file.iter_batches(chunk_row_count, columns=names, use_threads=False):
                start, end = end, end + batch.num_rows
                report_bytes(int(size * (index + end / row_count) / len(selections)))
                columns = list(_convert_columns(batch, is_export=info.is_export))
                yield Table(info, columns, np.arange(start + 1, end + 1), is_last=end == row_count)


def _split_columns(schema: pa.Schema, options: ImportOptions) -> list[list[str] | None]:
    """Return the columns of each table. None is all of them.

    A reader holds a megabyte for each column, so a wide file is read as several tables. Each has
    some of the columns of floats, and all that can be a time or a label.
    """
    stated = (options.time_column, options.value_column, *options.sensor_columns)
    stated_names = set(map(normalize_column_name, filter(None, stated)))
    floats = [
        field.name
        for field in schema
        if pa.types.is_floating(field.type)
        and not TIME_COLUMN_PATTERN.match(field.name)
        and normalize_column_name(field.name) not in stated_names
    ]
    if len(floats) <= MAX_FLOAT_COLUMNS or len(set(schema.names)) < len(schema):
        return [None]
    shared = set(schema.names).difference(floats)
    parts = map(set, np.array_split(np.array(floats, object), -(-len(floats) // MAX_FLOAT_COLUMNS)))
    return [[name for name in schema.names if name in part or name in shared] for part in parts]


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
