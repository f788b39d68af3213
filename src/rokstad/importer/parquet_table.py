"""Reading of a Parquet recording."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from rokstad.formats.readings_file import translate_parquet_errors
from rokstad.importer.table import Column, Table, is_export_header, validate_cell_count


def read_parquet_table(path: Path) -> Table:
    """Return the file's columns, with every kind of text column as plain strings."""
    with (
        translate_parquet_errors(path),
        pq.ParquetFile(path, page_checksum_verification=True) as file,
    ):
        validate_cell_count(path, file.metadata.num_rows * file.metadata.num_columns)
        data = file.read()
        is_export = is_export_header(data.column_names)
        columns = []
        for name, cells in zip(data.column_names, data.columns, strict=True):
            if pa.types.is_dictionary(cells.type):
                cells = cells.cast(cells.type.value_type)
            if cells.type in (pa.string(), pa.large_string(), pa.string_view()) or (
                pa.types.is_date(cells.type) or pa.types.is_time(cells.type)
            ):
                cells = cells.cast(pa.string()).fill_null("")
                cells = cells if is_export else pc.utf8_trim_whitespace(cells)
            columns.append(Column(name, cells))
    return Table(path, columns, np.arange(1, data.num_rows + 1), is_export=is_export)
