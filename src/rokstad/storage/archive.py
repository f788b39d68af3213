"""Reads of sealed readings and rollups, and the bookkeeping of the damage that they find."""

import functools
import shutil
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from rokstad.protocol.ranges import subtract_ranges
from rokstad.storage.buffer import ReadBuffer
from rokstad.storage.catalog import Catalog, derive_directory_name
from rokstad.storage.coverage import (
    HOUR_SECONDS,
    MIN_SECOND,
    Coverage,
    pack_coverage,
    unpack_coverage,
)
from rokstad.storage.errors import DamagedDataError, translate_os_errors
from rokstad.storage.files import ARCHIVE_DIRECTORY, STAGING_DIRECTORY, create_directory
from rokstad.storage.segment import (
    Segment,
    Tile,
    find_address_ranges,
    list_tile_runs,
    list_tiles,
)
from rokstad.storage.segment_reader import SegmentReader, SegmentRollups
from rokstad.storage.tier_catalog import TierCatalog

# The parsed index of ten days of 300 sensors takes under 1 MB.
_CACHED_READER_COUNT = 16


class Archive:
    """The catalogs of all links in a store's directory. With None, the archive is always empty."""

    def __init__(self, store_directory: Path | None) -> None:
        self.damaged_segment_count = 0
        self._store_directory = store_directory
        self._catalogs: dict[str, Catalog] = {}
        self._open_reader = functools.lru_cache(_CACHED_READER_COUNT)(SegmentReader)
        if store_directory is None:
            return
        self.tiers = TierCatalog(store_directory)
        shutil.rmtree(store_directory / STAGING_DIRECTORY, ignore_errors=True)
        create_directory(store_directory / STAGING_DIRECTORY)
        for directory in filter(Path.is_dir, (store_directory / ARCHIVE_DIRECTORY).glob("*")):
            catalog = Catalog(store_directory, directory.name)
            catalog.load_segments()
            if catalog.segments:
                self._catalogs[next(iter(catalog.segments.values())).link] = catalog

    def get_links(self) -> list[str]:
        """Return the links that have a catalog."""
        return list(self._catalogs)

    def find_catalog(self, link: str) -> Catalog | None:
        """Return the link's catalog, if it has one."""
        return self._catalogs.get(link)

    def get_catalog(self, link: str) -> Catalog:
        """Return the link's catalog, which is created empty on first use."""
        if self._store_directory is None:
            raise ValueError("a store in memory has no archive")
        if catalog := self._catalogs.get(link):
            return catalog
        catalog = Catalog(self._store_directory, derive_directory_name(link))
        return self._catalogs.setdefault(link, catalog)

    def list_segments(self) -> list[Segment]:
        """Return the segments of all links."""
        return [item for each in list(self._catalogs.values()) for item in each.segments.values()]

    def get_coverage(self, link: str) -> Coverage:
        """Return the sealed seconds of `link` that are not known to be damaged."""
        return unpack_coverage(*(segment.coverage for segment in self.list_link_segments(link)))

    def list_link_segments(self, link: str) -> list[Segment]:
        """Return the segments of `link`."""
        catalog = self._catalogs.get(link)
        return list(catalog.segments.values()) if catalog else []

    def get_sealed_end(self, link: str) -> int:
        """Return the end of the period of the link's newest segment."""
        return max((segment.end for segment in self.list_link_segments(link)), default=MIN_SECOND)

    def detach_link(self, link: str) -> None:
        """Remove `link` from the archive, in a time that does not depend on its size."""
        if catalog := self._catalogs.get(link):
            with translate_os_errors():
                catalog.detach_directory()
            del self._catalogs[link]

    def fill_buffer(self, link: str, buffer: ReadBuffer) -> None:
        """Copy sealed symbols to `buffer`. Damage is recorded, then raised."""
        catalog = self._catalogs.get(link)
        if catalog is None or not buffer.targets:
            return
        period = min(buffer.targets), max(buffer.targets) + HOUR_SECONDS
        pending = catalog.find_segments(*period)
        while pending:
            segment = pending.pop()
            try:
                self._fill_from_segment(catalog, segment, buffer)
            except DamagedDataError:
                if self.record_damage(catalog, segment):
                    raise
                # Compaction replaced the segment during the read.
                pending = catalog.find_segments(*period)

    def read_rollups(
        self, catalog: Catalog, segment: Segment, addresses: Collection[int]
    ) -> Iterator[SegmentRollups]:
        """Like `SegmentReader.read_rollups`. It ends early if compaction replaces the segment."""
        if addresses:
            with self.detect_damage(catalog, segment):
                yield from self.open_reader(catalog, segment).read_rollups(addresses)

    @contextmanager
    def detect_damage(self, catalog: Catalog, segment: Segment) -> Iterator[None]:
        """Record a `DamagedDataError` of the body. Suppress it if `segment` has been replaced."""
        try:
            yield
        except DamagedDataError:
            if self.record_damage(catalog, segment):
                raise

    def open_reader(self, catalog: Catalog, segment: Segment) -> SegmentReader:
        """Return the reader of `segment`, or raise `DamagedDataError` without recording it."""
        return self._open_reader(catalog.directory, segment.name)

    def verify_segment(self, segment: Segment, now: float) -> None:
        """Read every byte of `segment` from the disk. Damage is recorded, then raised."""
        catalog = self.get_catalog(segment.link)
        with self.detect_damage(catalog, segment):
            SegmentReader(catalog.directory, segment.name).verify_files()
        catalog.update_segment(
            segment.name, lambda current: msgspec.structs.replace(current, verified_at=now)
        )

    def record_damage(self, catalog: Catalog, segment: Segment) -> bool:
        """Remove the unreadable tiles from a segment's coverage, and mark it for rewriting.

        Returns False if the segment is no longer in `catalog`, so that its absence is no damage.
        """
        if segment.name not in catalog.segments:
            return False
        damaged_tiles = _find_damaged_tiles(catalog.directory, segment)
        is_current = catalog.update_segment(
            segment.name, lambda current: _remove_tiles(current, damaged_tiles)
        )
        self.damaged_segment_count += is_current
        return is_current

    def _fill_from_segment(self, catalog: Catalog, segment: Segment, buffer: ReadBuffer) -> None:
        tiles = {
            (first_address, hour): addresses
            for hour, targets in buffer.targets.items()
            if segment.start <= hour < segment.end
            for first_address, addresses in find_address_ranges(targets).items()
            if segment.has_tile((first_address, hour))
        }
        if tiles:
            for part in self._open_reader(catalog.directory, segment.name).read_tiles(tiles):
                buffer.fill_runs(*part)


def _find_damaged_tiles(directory: Path, segment: Segment) -> list[Tile]:
    tiles = list_tiles(unpack_coverage(segment.coverage))
    try:
        reader = SegmentReader(directory, segment.name)
    except DamagedDataError:
        return tiles
    damaged_tiles = []
    for tile in tiles:
        try:
            reader.read_tile(tile)
        except DamagedDataError:
            damaged_tiles.append(tile)
    return damaged_tiles


def _remove_tiles(segment: Segment, tiles: Iterable[Tile]) -> Segment:
    coverage = unpack_coverage(segment.coverage)
    for tile in tiles:
        for address, start, end in list_tile_runs(coverage, tile):
            coverage[address] = subtract_ranges(coverage[address], [(start, end)])
    return msgspec.structs.replace(
        segment, stored_coverage=pack_coverage(coverage), is_damaged=True
    )
