"""Incremental encoders of query results. Only Parquet's memory use grows with the result."""

import codecs
import io
from collections.abc import Iterator
from enum import StrEnum
from typing import Protocol
from zoneinfo import ZoneInfo

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.delivery.local_times import localize_times
from rokstad.delivery.schemas import CHECKPOINT_KEY
from rokstad.delivery.text import CsvDialect, format_csv_rows, format_json_rows
from rokstad.delivery.views import Checkpoint

Chunk = bytes | memoryview


class ResultFormat(StrEnum):
    """The formats of a query result."""

    JSON = "json"
    CSV = "csv"
    ARROW = "arrow"
    PARQUET = "parquet"


class ResultEncoder(Protocol):
    """Converts record batches to the chunks of one document."""

    media_type: str

    def encode_batch(self, batch: pa.RecordBatch) -> Iterator[Chunk]:
        """Yield the chunks of the next rows."""

    def encode_end(self) -> bytes:
        """Return the last chunk."""


class JsonEncoder:
    """Writes `{"readings": [...]}`."""

    media_type = "application/json"
    _OPENING = b'{"readings":[\n'
    _SEPARATOR = ",\n"

    def __init__(self) -> None:
        self._has_rows = False

    def encode_batch(self, batch: pa.RecordBatch) -> Iterator[Chunk]:
        for rows in format_json_rows(batch, self._SEPARATOR, ""):
            yield rows if self._has_rows else self._OPENING + rows[len(self._SEPARATOR) :]
            self._has_rows = True

    def encode_end(self) -> bytes:
        return (b"\n" if self._has_rows else self._OPENING) + b"]}\n"


class NdjsonEncoder:
    """Writes a line per reading, and a line with the checkpoint after each batch."""

    media_type = "application/x-ndjson"

    def encode_batch(self, batch: pa.RecordBatch, checkpoint: Checkpoint) -> Iterator[Chunk]:
        yield from format_json_rows(batch, "", "\n")
        yield msgspec.json.encode(checkpoint) + b"\n"


class CsvEncoder:
    """Writes UTF-8 CSV with a header.

    Excel needs a byte order mark to read UTF-8, while many programs take it for part of the first
    column name. The standard dialect therefore has one only if `is_ascii` is false.
    The dialects for spreadsheets write the times in `zone`, if it is given.
    """

    media_type = "text/csv"

    def __init__(
        self,
        schema: pa.Schema,
        dialect: CsvDialect,
        *,
        is_ascii: bool,
        zone: ZoneInfo | None = None,
    ) -> None:
        self._zone = zone if dialect.is_for_spreadsheets else None
        if self._zone:
            schema = localize_times(pa.RecordBatch.from_pylist([], schema), self._zone).schema
        has_mark = dialect.is_for_spreadsheets or (dialect is CsvDialect.STANDARD and not is_ascii)
        self._dialect = dialect
        self._header = (codecs.BOM_UTF8 if has_mark else b"") + (
            f"{dialect.delimiter.join(schema.names)}\r\n".encode()
        )

    def encode_batch(self, batch: pa.RecordBatch) -> Iterator[Chunk]:
        if self._zone:
            batch = localize_times(batch, self._zone)
        for rows in format_csv_rows(batch, self._dialect):
            header, self._header = self._header, b""
            yield header + rows if header else rows

    def encode_end(self) -> bytes:
        return self._header


class ArrowEncoder:
    """Writes the Arrow IPC streaming format."""

    media_type = "application/vnd.apache.arrow.stream"

    def __init__(self, schema: pa.Schema, compression: str | None = None) -> None:
        self._sink = _ChunkSink()
        options = pa.ipc.IpcWriteOptions(compression=compression, use_threads=False)
        self._writer = pa.ipc.new_stream(self._sink, schema, options=options)
        self._names = schema.names

    def encode_batch(self, batch: pa.RecordBatch) -> Iterator[Chunk]:
        has_more_columns = batch.num_columns > len(self._names)
        self._writer.write_batch(batch.select(self._names) if has_more_columns else batch)
        del batch  # This frame lives until the consumer has accepted the chunk.
        yield self._sink.drain_bytes()

    def encode_end(self) -> bytes:
        self._writer.close()
        return self._sink.drain_bytes()


def encode_stream_batch(
    batch: pa.RecordBatch, checkpoint: Checkpoint, compression: str | None
) -> bytes:
    """Return Arrow IPC messages that can follow any others of their schema, for any consumer.

    They include all dictionaries. `checkpoint` is the batch's custom metadata.
    """
    sink, schema = pa.BufferOutputStream(), batch.schema
    options = pa.ipc.IpcWriteOptions(compression=compression, use_threads=False)
    metadata = {CHECKPOINT_KEY: msgspec.json.encode(checkpoint)}
    pa.ipc.new_stream(sink, schema, options=options).write_batch(batch, custom_metadata=metadata)
    data: bytes = sink.getvalue().to_pybytes()
    # The first message is the schema: a marker and a length of 4 bytes each, and its metadata.
    return data[8 + int.from_bytes(data[4:8], "little") :]


class ParquetEncoder:
    """Writes row groups that become larger as the result grows.

    The footer stays in memory, at about 4 KiB per row group, and some readers refuse a file with
    more than 32,767 row groups.
    """

    media_type = "application/vnd.apache.parquet"
    _INITIAL_GROUP_ROWS = 100_000
    _GROUPS_PER_DOUBLING = 2048

    def __init__(self, schema: pa.Schema) -> None:
        self._sink = _ChunkSink()
        self._batches: list[pa.RecordBatch] = []
        self._buffered_row_count = self._group_count = 0
        self._writer = pq.ParquetWriter(
            self._sink,
            schema,
            use_dictionary=[name for name in schema.names if name != "timestamp"],
            column_encoding={"timestamp": "DELTA_BINARY_PACKED"},
            write_page_checksum=True,
            # The default depends on the release of PyArrow, and every reader supports this one.
            data_page_version="1.0",
            # Statistics of dictionary columns are computed per write batch, by default 1,024 rows.
            write_batch_size=32_768,
            # Readers then get plain strings instead of categories that differ by row group.
            store_schema=False,
        )

    def encode_batch(self, batch: pa.RecordBatch) -> Iterator[Chunk]:
        self._batches.append(batch)
        self._buffered_row_count += batch.num_rows
        doubling_count = self._group_count // self._GROUPS_PER_DOUBLING
        if self._buffered_row_count >= self._INITIAL_GROUP_ROWS << doubling_count:
            self._write_row_group()
            yield self._sink.drain_bytes()

    def encode_end(self) -> bytes:
        if self._buffered_row_count:
            self._write_row_group()
        self._writer.close()
        return self._sink.drain_bytes()

    def _write_row_group(self) -> None:
        table = pa.Table.from_batches(self._batches).unify_dictionaries()
        self._writer.write_table(table, row_group_size=table.num_rows)
        self._batches, self._buffered_row_count = [], 0
        self._group_count += 1


def create_encoder(
    result_format: ResultFormat,
    schema: pa.Schema,
    dialect: CsvDialect = CsvDialect.STANDARD,
    *,
    is_ascii: bool = True,
    zone: ZoneInfo | None = None,
    arrow_compression: str | None = None,
) -> ResultEncoder:
    """Return an encoder. `dialect`, `zone` and `is_ascii`, which describes the ids, affect CSV."""
    match result_format:
        case ResultFormat.JSON:
            return JsonEncoder()
        case ResultFormat.CSV:
            return CsvEncoder(schema, dialect, is_ascii=is_ascii, zone=zone)
        case ResultFormat.ARROW:
            return ArrowEncoder(schema, arrow_compression)
        case ResultFormat.PARQUET:
            return ParquetEncoder(schema)


class _ChunkSink(io.RawIOBase):
    """A file that retains only what was written since it was last drained."""

    def __init__(self) -> None:
        self._chunks: list[bytes] = []

    def writable(self) -> bool:
        return True

    def write(self, data: bytes) -> int:  # type: ignore[override]
        self._chunks.append(data)
        return len(data)

    def drain_bytes(self) -> bytes:
        chunks, self._chunks = self._chunks, []
        return b"".join(chunks)
