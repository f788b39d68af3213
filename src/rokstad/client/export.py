"""Writing of a query result to a file that is either complete or absent."""

import os
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from rokstad.client.api import ResultBatch
from rokstad.delivery.formats import Chunk, ResultEncoder, ResultFormat
from rokstad.errors import InvalidInputError
from rokstad.storage.files import evict_cached_pages


def choose_file_format(path: Path) -> ResultFormat:
    """Return the format that the extension of `path` names."""
    try:
        return ResultFormat(path.suffix.lower().removeprefix("."))
    except ValueError:
        raise InvalidInputError(
            f"--output must end in .parquet, .csv, .json or .arrow, got {str(path)!r}"
        ) from None


def write_result(
    path: Path,
    batches: Iterator[ResultBatch],
    encoder: ResultEncoder,
    report_progress: Callable[[int, int | None], None],
) -> int:
    """Replace `path` atomically, and return the row count.

    `report_progress` receives the number of rows so far, and their total if it is known.
    """
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        staging = tempfile.TemporaryDirectory(prefix=".rokstad-export-", dir=path.parent)
    except OSError as error:
        raise InvalidInputError(f"--output {str(path)!r} cannot be written: {error}") from None
    with staging as staging_directory:
        staged_path = Path(staging_directory) / "partial"
        with staged_path.open("wb") as file:
            row_count = _write_batches(file, batches, encoder, report_progress)
            file.flush()
            os.fsync(file.fileno())
        staged_path.replace(path)
    return row_count


def _write_batches(
    file: BinaryIO,
    batches: Iterator[ResultBatch],
    encoder: ResultEncoder,
    report_progress: Callable[[int, int | None], None],
) -> int:
    row_count = 0
    batch = next(batches, None)
    chunks: list[Chunk] = []
    # Arrow and the file release the GIL, so receiving, encoding and writing overlap.
    with ThreadPoolExecutor(2) as executor:
        while batch is not None:
            write = executor.submit(_write_chunks, file, chunks)
            encoding = executor.submit(list[Chunk], encoder.encode_batch(batch.readings))
            row_count += batch.readings.num_rows
            remaining = batch.remaining_row_count
            report_progress(row_count, None if remaining is None else row_count + remaining)
            batch = next(batches, None)
            write.result()
            chunks = encoding.result()
    _write_chunks(file, [*chunks, encoder.encode_end()])
    return row_count


def _write_chunks(file: BinaryIO, chunks: list[Chunk]) -> None:
    file.writelines(chunks)
    # Otherwise the final fsync would have to write the whole file.
    evict_cached_pages(file)
