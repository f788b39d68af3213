"""Creation of a segment's files, with one tile in memory at a time."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.arrays import IntArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.streams import get_address
from rokstad.storage.checksums import compute_file_checksums, write_document
from rokstad.storage.coverage import Coverage, SensorRange, pack_coverage
from rokstad.storage.errors import StorageError
from rokstad.storage.files import sync_path
from rokstad.storage.pages import list_page_offsets
from rokstad.storage.rollups import ROLLUP_SECONDS, compute_rollups
from rokstad.storage.segment import (
    ARCHIVE_VERSION,
    MILLISECONDS,
    OFFSET_TYPE,
    PAGE_ROWS,
    PARQUET_VERSION,
    READINGS_SCHEMA,
    READINGS_SUFFIX,
    ROLLUPS_SCHEMA,
    ROLLUPS_SUFFIX,
    TILE_ADDRESSES,
    Segment,
    SegmentIndex,
    Tile,
    create_segment_name,
    list_segment_paths,
    list_tile_runs,
    list_tiles,
)
from rokstad.storage.segment_reader import SegmentReader

_ROLLUPS_PER_ROW_GROUP = 12_000

# Returns the concatenated symbols of runs within a tile.
TileSource = Callable[[Tile, Sequence[SensorRange]], IntArray]


class SegmentPlan(NamedTuple):
    """The content of a new segment. `sensors` is indexed by address."""

    link: str
    sensors: Sequence[SensorInfo]
    period: Range
    coverage: Coverage


def write_segment(directory: Path, plan: SegmentPlan, read_tile: TileSource, now: float) -> Segment:
    """Write, sync and read back the files of a segment."""
    link, sensors, (start, end), coverage = plan
    sensor_ids = [sensor.sensor_id for sensor in sensors]
    if (address := max(map(get_address, coverage))) >= len(sensor_ids):
        raise StorageError(f"the inventory has no sensor for {link=}, {address=}")
    error_bounds = {key: sensors[get_address(key)].error_bound for key in coverage}
    name = create_segment_name(start, end)
    readings_path, rollups_path, index_path = list_segment_paths(directory, name)
    tile_checksums: dict[Tile, int] = {}
    rollup_addresses: list[Range] = []
    with (
        _open_writer(readings_path, READINGS_SCHEMA, link) as readings_writer,
        _open_writer(rollups_path, ROLLUPS_SCHEMA, link) as rollups_writer,
    ):
        for first_address, tiles in itertools.groupby(list_tiles(coverage), key=itemgetter(0)):
            builder = _TableBuilder(first_address, sensor_ids, error_bounds)
            for tile in tiles:
                runs = list_tile_runs(coverage, tile)
                symbols = read_tile(tile, runs)
                tile_checksums[tile] = zlib.crc32(symbols.data)
                readings_writer.write_table(builder.add_tile(runs, symbols))
            rollup_addresses += builder.write_rollups(rollups_writer, end - start)
    # Only synced pages can be evicted, so that the checksums are of what the disk holds.
    sync_path(readings_path)
    sync_path(rollups_path)
    checksums = {
        READINGS_SUFFIX: compute_file_checksums(readings_path),
        ROLLUPS_SUFFIX: compute_file_checksums(rollups_path),
    }
    byte_count = sum(file.size for file in checksums.values())
    segment = Segment(name, link, start, end, pack_coverage(coverage), byte_count, now, now)
    page_offsets = _locate_pages(readings_path, tile_checksums)
    index = SegmentIndex(segment, page_offsets, rollup_addresses, checksums)
    write_document(index_path, ARCHIVE_VERSION, index)
    sync_path(index_path)
    # The sources are deleted next, so a fault between them and the file checksums must show now.
    reader = SegmentReader(directory, name)
    for tile, checksum in tile_checksums.items():
        if zlib.crc32(reader.read_tile(tile).data) != checksum:
            raise StorageError(f"{readings_path}: {tile=} differs from the symbols written")
    return segment


class _TableBuilder:
    """Builds the row groups of the tiles that begin at one address."""

    def __init__(
        self, first_address: int, sensor_ids: Sequence[str], error_bounds: Mapping[int, float]
    ) -> None:
        self._error_bounds = error_bounds
        self._first_address = first_address
        self._dictionary = pa.array(
            sensor_ids[get_address(first_address) :][:TILE_ADDRESSES], pa.string()
        )
        self._rollup_columns: list[list[np.ndarray]] = []

    def add_tile(self, runs: Sequence[SensorRange], symbols: IntArray) -> pa.Table:
        """Keep the tile's rollups, and return its readings."""
        addresses, starts, rollups = compute_rollups(runs, symbols, self._error_bounds)
        self._rollup_columns.append(
            [starts, addresses, rollups.count, rollups.minimum, rollups.mean, rollups.maximum]
        )
        run_addresses, run_starts, run_ends = np.array(runs).T
        timestamps = np.concatenate(
            [
                np.arange(start * MILLISECONDS, end * MILLISECONDS, MILLISECONDS)
                for _, start, end in runs
            ]
        )
        sensor_ids = self._encode_sensor_ids(run_addresses, run_ends - run_starts)
        run_bounds = np.array([self._error_bounds[run[0]] for run in runs], np.float64)
        columns = [sensor_ids, timestamps, symbols, run_bounds.repeat(run_ends - run_starts)]
        return pa.Table.from_arrays(columns, schema=READINGS_SCHEMA)

    def write_rollups(self, writer: pq.ParquetWriter, period_seconds: int) -> list[Range]:
        """Write the kept rollups by address, and return the address range of each row group."""
        columns = [np.concatenate(parts) for parts in zip(*self._rollup_columns, strict=True)]
        order = np.argsort(columns[1], kind="stable")
        addresses_per_group = max(1, _ROLLUPS_PER_ROW_GROUP * ROLLUP_SECONDS // period_seconds)
        groups = (columns[1][order] - self._first_address) // addresses_per_group
        address_ranges = []
        for rows in np.split(order, np.flatnonzero(np.diff(groups)) + 1) if order.size else ():
            starts, addresses, *statistics = (column[rows] for column in columns)
            arrays = [self._encode_sensor_ids(addresses, 1), starts * MILLISECONDS, addresses]
            writer.write_table(pa.Table.from_arrays(arrays + statistics, schema=ROLLUPS_SCHEMA))
            address_ranges.append((int(addresses[0]), int(addresses[-1]) + 1))
        return address_ranges

    def _encode_sensor_ids(self, addresses: IntArray, row_counts: IntArray | int) -> pa.Array:
        indices = np.repeat((addresses - self._first_address).astype(np.int32), row_counts)
        return pa.DictionaryArray.from_arrays(indices, self._dictionary, safe=False)


def _locate_pages(readings_path: Path, tiles: Iterable[Tile]) -> dict[int, dict[int, bytes]]:
    page_offsets: dict[int, dict[int, bytes]] = defaultdict(dict)
    with readings_path.open("rb") as file:
        footer = pq.read_metadata(file)
        for row_group, (first_address, hour) in enumerate(tiles):
            column = footer.row_group(row_group).column(READINGS_SCHEMA.get_field_index("symbol"))
            start = file.seek(column.data_page_offset)
            offsets = list_page_offsets(file.read(column.total_compressed_size), PAGE_ROWS)
            page_offsets[first_address][hour] = np.add(offsets, start).astype(OFFSET_TYPE).tobytes()
    return page_offsets


def _open_writer(path: Path, schema: pa.Schema, link: str) -> pq.ParquetWriter:
    integer_columns = {"timestamp", "symbol", "address", "count"}.intersection(schema.names)
    writer = pq.ParquetWriter(
        path,
        schema,
        compression="zstd",
        use_dictionary=["sensor_id", "error_bound", "minimum", "maximum"],
        column_encoding=dict.fromkeys(integer_columns, "DELTA_BINARY_PACKED"),
        write_statistics=["sensor_id", "timestamp"],
        write_page_checksum=True,
        # The default depends on the release of PyArrow, and every reader supports this one.
        data_page_version="1.0",
        write_batch_size=PAGE_ROWS,
        max_rows_per_page=PAGE_ROWS,
    )
    writer.add_key_value_metadata({"rokstad.version": str(PARQUET_VERSION), "rokstad.link": link})
    return writer
