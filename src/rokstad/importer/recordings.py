"""Files as the readings of sensors, which `import` and `load` share."""

import re
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, tzinfo
from itertools import chain
from pathlib import Path

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.errors import InvalidInputError
from rokstad.importer.options import ConflictPolicy, ImportOptions
from rokstad.importer.parquet_table import iterate_parquet_chunks
from rokstad.importer.samples import Samples, SampleStore, Series
from rokstad.importer.sensor_ids import group_by_sensor
from rokstad.importer.series import TableParser
from rokstad.importer.table import Table, TableInfo
from rokstad.importer.text_table import iterate_text_chunks
from rokstad.importer.time_column import convert_time, format_time
from rokstad.importer.zones import parse_timezone
from rokstad.protocol.link import MICROSECONDS

# Each has up to three chunks in memory. More would wait for the interpreter's lock.
_CONCURRENT_FILES = 4


@dataclass(frozen=True)
class Recordings:
    """The series of each sensor. `[start, end)` is the selected range, in Unix microseconds."""

    sensors: dict[str, list[Series]]
    notes: list[str]
    start: int
    end: int
    store: SampleStore
    policy: ConflictPolicy

    def iterate_readings(
        self, sensor_id: str, counts: Counter[str], *, start: int = 0, interval: int = MICROSECONDS
    ) -> Iterator[tuple[IntArray, FloatArray]]:
        """Yield increasing rows, which by default are Unix seconds, and the value of each.

        A sample is in the row i whose time, `start + i * interval`, is nearest. `counts` gets the
        number of adjusted samples, by action.
        """
        parts = self.sensors[sensor_id]
        for window in self.store.iterate_samples(parts, start=start, interval=interval):
            samples = window.select_rows(slice(*window.times.searchsorted([self.start, self.end])))
            skipped_count = len(window.times) - len(samples.times)
            counts["skipped readings outside --start and --end"] += skipped_count
            rows = (samples.times + (interval // 2 - start)) // interval
            is_first = np.ones(len(rows), bool)
            is_first[1:] = rows[1:] != rows[:-1]
            repeat_count, conflict_count = int(np.count_nonzero(~is_first)), 0
            if repeat_count:
                sign = -1 if self.policy is ConflictPolicy.LAST else 1
                keys = (sign * samples.line_numbers, sign * samples.series_indices, rows)
                samples = samples.select_rows(np.lexsort(keys))
                is_conflict = samples.values[is_first][is_first.cumsum() - 1] != samples.values
                conflict_count = int(np.count_nonzero(is_conflict))
                if conflict_count and self.policy is ConflictPolicy.ERROR:
                    index = int(is_conflict.argmax())
                    pair = samples.select_rows(slice(index - 1, index + 1))
                    time = start + rows[index] * interval
                    raise _create_conflict_error(sensor_id, parts, time, pair)
                rows, samples = rows[is_first], samples.select_rows(is_first)
            counts["merged repeated readings"] += repeat_count - conflict_count
            counts[f"skipped readings that conflict with the {self.policy} one"] += conflict_count
            is_moved = samples.times != start + rows * interval
            counts["moved readings to the nearest row"] += int(np.count_nonzero(is_moved))
            yield rows, samples.values

    def find_origin(self, sensor_id: str, second: int) -> str:
        """Return the file and the line of a sensor's reading at a Unix second."""
        parts = self.sensors[sensor_id]
        return next(
            parts[int(samples.series_indices[row])].table.describe_line(samples.line_numbers[row])
            for samples in self.store.iterate_samples(parts)
            for row in np.flatnonzero((samples.times + MICROSECONDS // 2) // MICROSECONDS == second)
        )


def read_recordings(
    paths: Sequence[Path],
    options: ImportOptions,
    store: SampleStore,
    report_progress: Callable[[float], None],
    known_ids: Container[str] | None = None,
) -> Recordings:
    """Parse the files into `store`. `report_progress` gets the share of their bytes."""
    for path in paths:
        if not path.is_file():
            raise InvalidInputError(f"{path}: not an existing regular file")
    total_bytes = sum(path.stat().st_size for path in paths) or 1
    read_bytes, is_stopped = [0] * len(paths), threading.Event()

    def parse_file(index: int) -> list[tuple[TableInfo, list[Series]]]:
        def report_bytes(byte_count: int) -> None:
            if is_stopped.is_set():
                raise CancelledError
            read_bytes[index] = byte_count
            report_progress(sum(read_bytes) / total_bytes)

        return _parse_file(paths[index], options, store, report_bytes)

    with ThreadPoolExecutor(_CONCURRENT_FILES) as executor:
        try:
            tables = list(chain.from_iterable(executor.map(parse_file, range(len(paths)))))
        finally:
            is_stopped.set()
    if not (series := [part for _, parts in tables for part in parts]):
        raise InvalidInputError(f"{paths[0]}: the file has no data rows")
    notes = _merge_notes([info for info, _ in tables])
    sensors = group_by_sensor(series, known_ids, options.similar_ids, notes, store)
    zones = {zone for info, _ in tables for zone in info.zones}
    if options.timezone:
        zones = {parse_timezone(options.timezone)}
    start = _parse_bound("--start", options.start or f"{options.first_year}-01-01T00:00Z", zones)
    end = _parse_bound("--end", options.end or "2100-01-01T00:00Z", zones)
    return Recordings(sensors, notes, start, end, store, options.on_conflict)


def _parse_file(
    path: Path, options: ImportOptions, store: SampleStore, report_bytes: Callable[[int], None]
) -> list[tuple[TableInfo, list[Series]]]:
    """Return each table of the file, with its series."""

    def iterate_chunks(report: Callable[[int], None]) -> Iterator[Table]:
        if path.suffix.lower() in (".parquet", ".parq", ".pq"):
            return iterate_parquet_chunks(path, options, report)
        return iterate_text_chunks(path, options, report)

    def iterate_later_chunks(current: Table) -> Iterator[Table]:
        for chunk in () if current.is_last else iterate_chunks(lambda _: None):
            is_same_table = chunk.info.index == current.info.index
            if is_same_table and chunk.line_numbers[0] > current.line_numbers[0]:
                yield chunk

    parsers: dict[int, TableParser] = {}
    chunks = iterate_chunks(report_bytes)
    # Reading the next chunk and storing the previous one overlap the parsing of this one.
    with ThreadPoolExecutor(2) as executor:
        reading, storing = executor.submit(next, chunks, None), None
        while chunk := reading.result():
            reading = executor.submit(next, chunks, None)
            if chunk.info.index not in parsers:
                parsers[chunk.info.index] = TableParser(chunk.info, options)
            rows = parsers[chunk.info.index].parse_chunk(chunk, iterate_later_chunks(chunk))
            if storing:
                storing.result()
            storing = rows and executor.submit(store.add_rows, rows)
        if storing:
            storing.result()
    return [(parser.info, parser.list_series()) for _, parser in sorted(parsers.items())]


def _merge_notes(tables: list[TableInfo]) -> list[str]:
    """Return each distinct note once, with the first file that has it."""
    paths_by_note = defaultdict(list)
    for table in tables:
        for note in dict.fromkeys(table.notes):
            paths_by_note[note].append(table.path)
    return [
        f"{first} and {len(others):,} more: {note}" if others else f"{first}: {note}"
        for note, (first, *others) in paths_by_note.items()
    ]


def _parse_bound(option: str, text: str, zones: set[tzinfo]) -> int:
    try:
        time = datetime.fromisoformat(text)
    except ValueError as error:
        raise InvalidInputError(f"{option} must be an ISO 8601 time, got {text!r}") from error
    # `fromisoformat` accepts any separator, so it reads an offset after a date as a clock time.
    if re.match(r"(\d{4}-\d\d-\d\d|\d{8})[+-]", text):
        raise InvalidInputError(f"{option} must have a clock time before its offset, got {text!r}")
    bounds = {convert_time(time.replace(tzinfo=time.tzinfo or zone)) for zone in zones}
    if len(bounds) > 1:
        raise InvalidInputError(
            f"{option} {text} is ambiguous, because the files have times in several zones; "
            "add a UTC offset to it, or pass --timezone"
        )
    return bounds.pop()


def _create_conflict_error(
    sensor_id: str, parts: list[Series], time: int, pair: Samples
) -> InvalidInputError:
    first, second = (
        f"{value} ({parts[index].table.describe_line(line_number)})"
        for _, value, line_number, index in zip(*pair, strict=True)
    )
    return InvalidInputError(
        f"sensor {sensor_id!r} has two values for {format_time(time)}: {first} and "
        f"{second}; pass --on-conflict first or last, the logger's --timezone, or to `import` a "
        "shorter --interval; if they are from different sensors, pass --sensor-column"
    )
