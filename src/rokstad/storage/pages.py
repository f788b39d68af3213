"""Access to single data pages of a Parquet column, where PyArrow reads only whole row groups.

Pages of DELTA_BINARY_PACKED values are independent, so any sequence of them followed by a footer
is a Parquet file that PyArrow decodes. The structures here are the necessary fields of
`parquet.thrift` in the Apache Parquet format specification.
"""

from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray
from thrift.protocol.TBase import TBase
from thrift.protocol.TCompactProtocol import TCompactProtocolAcceleratedFactory
from thrift.Thrift import TType
from thrift.transport.TTransport import TMemoryBuffer
from thrift.TSerialization import serialize

from rokstad.arrays import IntArray
from rokstad.storage.errors import StorageError

_Scalar = TypeVar("_Scalar", np.int64, np.float64)
# A Thrift type code and its parameters.
_FieldType = tuple[int, object]

_MAGIC = b"PAR1"
# A value of Parquet's enumeration `Type`.
_INT64 = 2
# A value of Parquet's enumeration `FieldRepetitionType`.
_REQUIRED = 0
# A value of Parquet's enumeration `Encoding`.
_DELTA_BINARY_PACKED = 5
# Values of Parquet's enumeration `CompressionCodec`.
UNCOMPRESSED, ZSTD = 0, 6
# Thrift's 32-bit integer.
_I32 = (TType.I32, None)
# Thrift's 64-bit integer.
_I64 = (TType.I64, None)
# Thrift's text string.
_STRING = (TType.STRING, "UTF8")
_PROTOCOL = TCompactProtocolAcceleratedFactory()


def _define_struct(**fields: tuple[int, _FieldType]) -> Any:
    """Return a Thrift class with the id and type of each field. It skips others when reading."""
    specs = {
        key: (key, code, name, options, None) for name, (key, (code, options)) in fields.items()
    }
    thrift_spec = tuple(map(specs.get, range(max(specs) + 1)))
    struct: Any = type("Struct", (SimpleNamespace, TBase), {"thrift_spec": thrift_spec})
    struct.field_type = TType.STRUCT, [struct, thrift_spec]
    return struct


def _define_list(element_type: _FieldType) -> _FieldType:
    return TType.LIST, (*element_type, False)


_DataPageHeader = _define_struct(num_values=(1, _I32))
_PageHeader = _define_struct(
    compressed_page_size=(3, _I32), data_page_header=(5, _DataPageHeader.field_type)
)
_SchemaElement = _define_struct(
    type=(1, _I32), repetition_type=(3, _I32), name=(4, _STRING), num_children=(5, _I32)
)
_ColumnMetaData = _define_struct(
    type=(1, _I32),
    encodings=(2, _define_list(_I32)),
    path_in_schema=(3, _define_list(_STRING)),
    codec=(4, _I32),
    num_values=(5, _I64),
    total_uncompressed_size=(6, _I64),
    total_compressed_size=(7, _I64),
    data_page_offset=(9, _I64),
)
_ColumnChunk = _define_struct(file_offset=(2, _I64), meta_data=(3, _ColumnMetaData.field_type))
_RowGroup = _define_struct(
    columns=(1, _define_list(_ColumnChunk.field_type)),
    total_byte_size=(2, _I64),
    num_rows=(3, _I64),
)
_FileMetaData = _define_struct(
    version=(1, _I32),
    schema=(2, _define_list(_SchemaElement.field_type)),
    num_rows=(3, _I64),
    row_groups=(4, _define_list(_RowGroup.field_type)),
)


def list_page_offsets(column_chunk: bytes, page_rows: int) -> list[int]:
    """Return the offset of each page's header in `column_chunk`, and then its end.

    Raises `StorageError` unless each page has `page_rows` rows. The last may have fewer.
    """
    transport = TMemoryBuffer(column_chunk)
    protocol, stream = _PROTOCOL.getProtocol(transport), transport.cstringio_buf
    offsets = [0]
    while offsets[-1] < len(column_chunk):
        header = _PageHeader()
        header.read(protocol)
        offsets.append(stream.seek(stream.tell() + header.compressed_page_size))
        row_count, is_last = header.data_page_header.num_values, offsets[-1] == len(column_chunk)
        if row_count > page_rows or (row_count < page_rows and not is_last):
            raise StorageError(f"a page must have {page_rows} rows, got {row_count}")
    return offsets


def view_array(array: pa.Array, dtype: type[_Scalar]) -> NDArray[_Scalar]:
    """Like `array.to_numpy()`, which imports pandas where that is installed."""
    return np.frombuffer(array.buffers()[1], dtype, array.offset + len(array))[array.offset :]


def decode_pages(pages: Sequence[memoryview], row_count: int, codec: int = ZSTD) -> IntArray:
    """Return the values in pages of required, delta-encoded int64 columns."""
    size = sum(map(len, pages))
    # Decoding takes the uncompressed sizes from the page headers, and not from the footer.
    column = _ColumnMetaData(
        type=_INT64,
        encodings=[_DELTA_BINARY_PACKED],
        path_in_schema=["value"],
        codec=codec,
        num_values=row_count,
        total_uncompressed_size=size,
        total_compressed_size=size,
        data_page_offset=len(_MAGIC),
    )
    columns = [_ColumnChunk(file_offset=0, meta_data=column)]
    metadata = _FileMetaData(
        version=1,
        schema=[
            _SchemaElement(type=None, repetition_type=None, name="root", num_children=1),
            _SchemaElement(type=_INT64, repetition_type=_REQUIRED, name="value", num_children=None),
        ],
        num_rows=row_count,
        row_groups=[_RowGroup(columns=columns, total_byte_size=size, num_rows=row_count)],
    )
    footer = serialize(metadata, _PROTOCOL)
    file = b"".join([_MAGIC, *pages, footer, len(footer).to_bytes(4, "little"), _MAGIC])
    reader = pq.ParquetFile(pa.BufferReader(file), pre_buffer=False)
    [values] = reader.read_row_group(0, use_threads=False)[0].chunks
    # Kernels index the result without bounds checks.
    return view_array(values, np.int64).reshape(row_count)
