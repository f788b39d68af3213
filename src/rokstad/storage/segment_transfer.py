"""The two ends of a segment's copy: a source offers indexes, and serves the files in pieces.

Replicas seal on their own, so equal content has different names and cuts. An offer is therefore
chosen by the seconds that it adds. The receiver checks every piece against the offered index.
"""

import os
import shutil
import tempfile
from operator import attrgetter
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace

from rokstad.protocol.ranges import Range
from rokstad.storage.checksums import (
    EXTENT_BYTES,
    decode_document,
    encode_document,
    open_stored_file,
    read_verified_ranges,
    split_extents,
    verify_extents,
    write_document,
)
from rokstad.storage.errors import DamagedDataError, StorageError
from rokstad.storage.files import STAGING_DIRECTORY, evict_cached_pages, sync_path
from rokstad.storage.range_table import RangeTable
from rokstad.storage.segment import (
    ARCHIVE_VERSION,
    SegmentIndex,
    create_segment_name,
    list_segment_paths,
)
from rokstad.storage.store import Store

PIECE_BYTES = 32 * EXTENT_BYTES
# A block costs about 20 times as much per reading as a file, which may duplicate other readings.
_MIN_NEW_FRACTION = 1 / 8
# An offer ends with the index that takes it beyond this size.
_MAX_OFFER_BYTES = 1 << 20


class Piece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Up to `PIECE_BYTES` of the file with `suffix` of the source's segment `name`."""

    name: str
    suffix: str
    offset: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]


def list_pieces(index: SegmentIndex) -> list[Piece]:
    """Return the pieces of a segment's Parquet files, in file order."""
    return [
        Piece(index.segment.name, suffix, offset)
        for suffix, checksums in index.checksums.items()
        for offset in range(0, checksums.size, PIECE_BYTES)
    ]


def verify_piece(index: SegmentIndex, piece: Piece, data: bytes | memoryview) -> None:
    """Raise `DamagedDataError` unless `data` is that of `piece`."""
    checksums, extents = index.checksums[piece.suffix], split_extents(data, piece.offset)
    is_complete = len(data) == min(PIECE_BYTES, checksums.size - piece.offset)
    if not (is_complete and verify_extents(checksums, extents)):
        raise DamagedDataError(
            f"{piece.name}{piece.suffix}: checksum mismatch from {piece.offset} on"
        )


def decode_offer(offer: bytes, origin: str = "an offered index") -> SegmentIndex:
    """Return an index of `encode_offer`, or raise `DamagedDataError`."""
    return decode_document(offer, origin, ARCHIVE_VERSION, SegmentIndex)


def offer_segments(store: Store, link: str, period: Range, held: RangeTable) -> list[bytes]:
    """Return indexes of intact segments that add enough to `held` in `period`, newest first."""
    if (catalog := store.archive.find_catalog(link)) is None:
        return []
    selected = []
    # The largest go first, so that the sources of an unfinished compaction add nothing.
    for segment in sorted(catalog.find_segments(*period), key=lambda each: -each.byte_count):
        if not segment.is_damaged:
            covered = segment.decode_coverage()
            added = covered.clip_seconds(*period).subtract_table(held)
            if added.count_seconds() >= _MIN_NEW_FRACTION * covered.count_seconds():
                selected.append(segment)
                held = RangeTable.from_tables([held, added])
    offers: list[bytes] = []
    for segment in sorted(selected, key=attrgetter("end"), reverse=True):
        if sum(map(len, offers)) > _MAX_OFFER_BYTES:
            break
        offers += filter(None, [encode_offer(store, link, segment.name)])
    return offers


def encode_offer(store: Store, link: str, name: str) -> bytes:
    """Return the index of a segment, or nothing if it is gone. Damage is recorded, then raised."""
    catalog = store.archive.find_catalog(link)
    if catalog and (segment := catalog.segments.get(name)):
        with store.handle_damage(link), store.archive.detect_damage(catalog, segment):
            index = store.archive.open_reader(catalog, segment).index
            entry = replace(index.segment, verified_at=segment.verified_at)
            return encode_document(ARCHIVE_VERSION, replace(index, segment=entry))
    return b""


def read_piece(store: Store, link: str, piece: Piece, *, verifies: bool) -> bytes:
    """Return `piece`, or nothing if its segment is gone. Damage is recorded, then raised.

    The receiver checks the bytes in any case. It sets `verifies` to repeat a piece that failed.
    """
    catalog = store.archive.find_catalog(link)
    if catalog is None or (segment := catalog.segments.get(piece.name)) is None:
        return b""
    paths = {path.name: path for path in list_segment_paths(catalog.directory, piece.name)[:-1]}
    if (path := paths.get(piece.name + piece.suffix)) is None:
        return b""
    with (
        store.handle_damage(link),
        store.archive.detect_damage(catalog, segment),
        open_stored_file(path) as file,
    ):
        if not verifies:
            file.seek(piece.offset)
            if data := file.read(PIECE_BYTES):
                return data
        checksums = store.archive.open_reader(catalog, segment).index.checksums[piece.suffix]
        if piece.offset < checksums.size:
            end = min(piece.offset + PIECE_BYTES, checksums.size)
            return bytes(read_verified_ranges(file, checksums, [(piece.offset, end)])[0])
    return b""


class IncomingSegment:
    """A copy in the store's staging directory. Several threads may write its pieces.

    It gets a new name, since tier sets and backups identify a segment of a store by its name.
    """

    def __init__(self, store: Store, link: str, offer: bytes, now: float) -> None:
        if store.directory is None:
            raise StorageError("a store in memory has no archive")
        self.index = decode_offer(offer)
        source = self.index.segment
        self._name = create_segment_name(source.start, source.end)
        file_names = {path.name for path in list_segment_paths(Path(), self._name)[:-1]}
        if source.link != link or {self._name + key for key in self.index.checksums} != file_names:
            raise DamagedDataError(f"{source.name} is not a segment of {link=}")
        self.pieces = list_pieces(self.index)
        self._unwritten = set(self.pieces)
        self._store, self._now = store, now
        # The catalog is taken first: if the link is dropped after this, it refuses the segment.
        self._catalog = store.archive.get_catalog(link)
        self._directory = Path(tempfile.mkdtemp(dir=store.directory / STAGING_DIRECTORY))
        self._path_prefix = str(self._directory / self._name)

    def write_piece(self, piece: Piece, data: bytes | memoryview) -> bool:
        """Write `data`, unless it fails its checksums. Return whether it was written."""
        try:
            verify_piece(self.index, piece, data)
        except DamagedDataError:
            return False
        # Each call releases the GIL, and regaining it delays the event loop's decryption.
        descriptor = os.open(f"{self._path_prefix}{piece.suffix}", os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            offset = 0
            while offset < len(data):
                offset += os.pwrite(descriptor, data[offset:], piece.offset + offset)
            # Otherwise the final sync would write the whole file, and delay those of the log.
            evict_cached_pages(descriptor)
        finally:
            os.close(descriptor)
        self._unwritten.discard(piece)
        return True

    def install_files(self) -> int:
        """Sync the complete copy and add it to the store. Return its number of readings."""
        if self._unwritten:
            raise StorageError(f"{self.index.segment.name} lacks {len(self._unwritten)} pieces")
        segment = replace(self.index.segment, name=self._name, written_at=self._now)
        paths = list_segment_paths(self._directory, self._name)
        write_document(paths[-1], ARCHIVE_VERSION, replace(self.index, segment=segment))
        for path in paths:
            sync_path(path)
        if not self._store.install_segment(self._catalog, segment, self._directory):
            raise StorageError(f"link {segment.link!r} has been dropped")
        self.delete_files()
        return segment.decode_coverage().count_seconds()

    def delete_files(self) -> None:
        """Delete what has not been installed."""
        shutil.rmtree(self._directory, ignore_errors=True)
