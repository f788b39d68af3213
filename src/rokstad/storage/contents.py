"""What a store is known to have held. It reveals files that are missing, which no checksum does."""

from contextlib import suppress
from pathlib import Path

from rokstad.protocol.records import LinkSummary
from rokstad.storage.catalog import MANIFEST_NAME
from rokstad.storage.checksums import encode_document, read_document
from rokstad.storage.coverage import subtract_coverage, unpack_coverage
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.files import ARCHIVE_DIRECTORY
from rokstad.storage.private_files import write_private_file
from rokstad.storage.segment import ARCHIVE_VERSION, Segment
from rokstad.storage.store import Store
from rokstad.storage.summary import find_missing_chunks, merge_coverage, merge_summary

# In the directory of a backup's store: the coverage and the chunk headers of each link.
CONTENTS_NAME = "contents"
# The format version of that file.
_VERSION = 1

Contents = dict[str, LinkSummary]


def read_contents(store_directory: Path, damage: list[str]) -> Contents:
    """Return the union of the contents file, if any, and of the archive's manifests."""
    contents: Contents = {}
    if (path := store_directory / CONTENTS_NAME).exists():
        try:
            contents = read_document(path, _VERSION, Contents)
        except DamagedDataError as error:
            damage.append(str(error))
    for link, segments in read_manifests(store_directory).items():
        coverage = unpack_coverage(*(segment.coverage for segment in segments))
        merge_coverage(contents.setdefault(link, LinkSummary()), coverage)
    return contents


def read_manifests(store_directory: Path) -> dict[str, list[Segment]]:
    """Return the segments of each link whose manifest, a cache that is not synced, is intact."""
    manifests = {}
    for path in store_directory.glob(f"{ARCHIVE_DIRECTORY}/*/{MANIFEST_NAME}"):
        with suppress(DamagedDataError):
            if segments := read_document(path, ARCHIVE_VERSION, list[Segment]):
                manifests[segments[0].link] = segments
    return manifests


def write_contents(store: Store, previous: Contents, excluded_link: str | None = None) -> None:
    """Sync the list of what `store` holds, and of the unexpired part of `previous`."""
    assert store.directory
    contents = {}
    for link in sorted({*store.get_links(), *previous} - {excluded_link}):
        summary = store.get_summary(link)
        merge_summary(summary, previous.get(link, LinkSummary()))
        contents[link] = LinkSummary(summary.covered, chunks=summary.chunks)
    write_private_file(store.directory / CONTENTS_NAME, encode_document(_VERSION, contents))


def describe_missing_contents(store: Store, contents: Contents) -> list[str]:
    """Describe, by link, the unexpired part of `contents` that `store` lacks."""
    descriptions = []
    for link, listed in sorted(contents.items()):
        summary = store.get_summary(link)
        unexpired = LinkSummary(states=summary.states)
        merge_coverage(unexpired, listed.covered)
        missing = subtract_coverage(unexpired.covered, summary.covered)
        reading_count = sum(end - start for ranges in missing.values() for start, end in ranges)
        chunk_count = len(find_missing_chunks(summary, listed.chunks.values()))
        if reading_count or chunk_count:
            descriptions.append(
                f"{reading_count:,} readings and {chunk_count:,} chunks of alarms or entries "
                f"of link {link!r}"
            )
    return descriptions
