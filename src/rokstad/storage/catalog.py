"""The segments of one link, and the atomic changes to their directory.

The index files are the source of truth. The manifest caches their `Segment` entries, so that
start-up reads one file per link, and it needs no sync. Segments may overlap, so a crash between
the installation of a merged segment and the removal of its sources needs no recovery step.
"""

import hashlib
import os
import re
import secrets
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import structlog

from rokstad.storage.checksums import encode_document, read_document, write_document
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.files import (
    ARCHIVE_DIRECTORY,
    DROPPED_DIRECTORY,
    create_directory,
    quarantine_files,
    sync_path,
)
from rokstad.storage.private_files import write_private_file
from rokstad.storage.segment import (
    ARCHIVE_VERSION,
    INDEX_SUFFIX,
    READINGS_SUFFIX,
    ROLLUPS_SUFFIX,
    Segment,
    list_segment_paths,
)
from rokstad.storage.segment_reader import SegmentReader

MANIFEST_NAME = "manifest"

_logger = structlog.get_logger()


def derive_directory_name(link: str) -> str:
    """Return a file name that is unique to `link`, which may be any text."""
    digest = hashlib.sha256(link.encode()).hexdigest()[:16]
    return f"{re.sub(r'[^A-Za-z0-9-]', '_', link[:40])}_{digest}"


class Catalog:
    """A link's archive directory. `segments` is replaced on each change, never mutated."""

    def __init__(self, store_directory: Path, directory_name: str) -> None:
        self.directory = store_directory / ARCHIVE_DIRECTORY / directory_name
        self.segments: dict[str, Segment] = {}
        self._store_directory = store_directory
        self._lock = threading.Lock()
        self._is_detached = False

    def load_segments(self) -> None:
        """List the directory, and quarantine the segments that are incomplete or unreadable."""
        try:
            manifest = read_document(self.directory / MANIFEST_NAME, ARCHIVE_VERSION, list[Segment])
        except DamagedDataError:
            manifest = []
        cached = {segment.name: segment for segment in manifest}
        file_names = {entry.name for entry in os.scandir(self.directory)}
        suffixes = (READINGS_SUFFIX, ROLLUPS_SUFFIX, INDEX_SUFFIX)
        segments = {}
        for name in sorted(
            {item.partition(".")[0] for item in file_names if item.endswith(suffixes)}
        ):
            try:
                if not {name + INDEX_SUFFIX, name + READINGS_SUFFIX} <= file_names:
                    raise DamagedDataError(f"{self.directory / name}: a file is missing")
                segments[name] = cached.get(name) or self._read_segment(name)
            except DamagedDataError as error:
                _logger.warning("segment_quarantined", error=str(error))
                quarantine_files(self._store_directory, list_segment_paths(self.directory, name))
        self.segments = segments
        if segments != cached:
            # A killed process can leave a segment whose directory entries were never synced.
            sync_path(self.directory)
            self._publish_segments(segments)

    def find_segments(self, start: int, end: int) -> list[Segment]:
        """Return the segments whose period intersects `[start, end)`."""
        return [item for item in self.segments.values() if item.start < end and item.end > start]

    def install_segment(
        self, segment: Segment, source_directory: Path, *, writes_manifest: bool = True
    ) -> bool:
        """Move the synced files of `segment` here. Return False if the link has been dropped.

        A copy of a whole archive omits the manifest, whose size grows with each segment.
        """
        with self._lock:
            if self._is_detached:
                return False
            create_directory(self.directory)
            for path in list_segment_paths(source_directory, segment.name):
                path.rename(self.directory / path.name)
            sync_path(self.directory)
            self.segments = self.segments | {segment.name: segment}
            if writes_manifest:
                self._publish_segments(self.segments)
            return True

    def remove_segments(self, names: Sequence[str], *, is_synced: bool = False) -> None:
        """Delete the files of intact segments, and quarantine those of damaged ones."""
        with self._lock:
            remaining = self.segments.copy()
            removed = [remaining.pop(name) for name in names if name in remaining]
            if removed and is_synced:
                # A backup would report the segments of an outdated manifest as lost.
                manifest = encode_document(ARCHIVE_VERSION, list(remaining.values()))
                write_private_file(self.directory / MANIFEST_NAME, manifest)
                self.segments = remaining
            elif removed:
                self._publish_segments(remaining)
        for segment in removed:
            paths = list_segment_paths(self.directory, segment.name)
            if segment.is_damaged:
                quarantine_files(self._store_directory, paths)
            for path in reversed(paths):
                path.unlink(missing_ok=True)
        if removed and is_synced:
            sync_path(self.directory)

    def update_segment(self, name: str, update: Callable[[Segment], Segment]) -> bool:
        """Replace the entry of a segment. Return False if the segment has been removed."""
        with self._lock:
            if name not in self.segments:
                return False
            self._publish_segments(self.segments | {name: update(self.segments[name])})
            return True

    def detach_directory(self) -> None:
        """Move the directory out of the archive atomically. The archiver syncs and deletes it."""
        with self._lock:
            if self.directory.exists():
                parent = self._store_directory / DROPPED_DIRECTORY
                parent.mkdir(exist_ok=True)
                self.directory.rename(parent / secrets.token_hex(8))
            self._is_detached = True
            self.segments = {}

    def _read_segment(self, name: str) -> Segment:
        segment = SegmentReader(self.directory, name).index.segment
        if derive_directory_name(segment.link) != self.directory.name:
            raise DamagedDataError(f"{self.directory / name} belongs to link {segment.link!r}")
        return segment

    def _publish_segments(self, segments: dict[str, Segment]) -> None:
        self.segments = segments
        # A full disk must not prevent the removal of expired or damaged segments.
        with suppress(OSError):
            temporary_path = self.directory / f"{MANIFEST_NAME}.tmp"
            write_document(temporary_path, ARCHIVE_VERSION, list(segments.values()))
            temporary_path.replace(self.directory / MANIFEST_NAME)
