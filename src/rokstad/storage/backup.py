"""Backup and restore. A backup is itself a store, and both directions are the same union."""

import functools
import itertools
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from shutil import copyfileobj

from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Record
from rokstad.storage.alarm_log_migration import list_segment_files, read_segment_file
from rokstad.storage.archiver import read_unsealed_blocks
from rokstad.storage.batches import unpack_records
from rokstad.storage.checksums import open_stored_file
from rokstad.storage.coverage import subtract_coverage, unpack_coverage
from rokstad.storage.database import DATABASE_NAME, Database, copy_database
from rokstad.storage.errors import CorruptDatabaseError, DamagedDataError, translate_os_errors
from rokstad.storage.files import ARCHIVE_DIRECTORY, create_staging_directory, sync_path
from rokstad.storage.log import BlockEntry, ChunkEntry, RecordLog
from rokstad.storage.segment import INDEX_SUFFIX, READINGS_SUFFIX, list_segment_paths
from rokstad.storage.segment_reader import SegmentReader
from rokstad.storage.store import Store
from rokstad.storage.summary import find_missing_chunks

_ENTRIES_PER_TRANSACTION = 2000


@dataclass
class MergeReport:
    """What a merge copied. `damage` describes each part of the source that it could not copy."""

    segment_count: int = 0
    byte_count: int = 0
    log_entry_count: int = 0
    damage: list[str] = field(default_factory=list)


def merge_store(
    source: Path,
    destination: Path,
    *,
    now: float,
    verify_destination: bool = False,
    report_progress: Callable[[MergeReport], None] = lambda _: None,
) -> MergeReport:
    """Add to the store in `destination` every record that `source` held when this was called.

    A node may be running on `source`, but not on `destination`. Segments that `destination`
    already has are not copied, unless `verify_destination` finds them damaged. The merge deletes
    only duplicates, and can be repeated after an interruption.
    """
    report = MergeReport()
    unindexed_paths = _find_unindexed_paths(source)
    with (
        translate_os_errors(),
        closing(Store(destination)) as store,
        create_staging_directory(destination) as staging_directory,
    ):
        if verify_destination:
            for segment in store.archive.list_segments():
                with suppress(DamagedDataError):
                    store.archive.verify_segment(segment, now)
        # Readings move from the log to the archive, so the log is copied first.
        log_path = staging_directory / DATABASE_NAME
        try:
            copy_database(source / DATABASE_NAME, log_path)
        except CorruptDatabaseError as error:
            report.damage.append(str(error))
            log_path.unlink(missing_ok=True)
        intact_names = {item.name for item in store.archive.list_segments() if not item.is_damaged}
        for index_path in _iterate_index_paths(source):
            if index_path.stem in intact_names:
                continue
            try:
                report.byte_count += _copy_segment(index_path, staging_directory, store)
                report.segment_count += 1
            except DamagedDataError as error:
                # Compaction deletes the index first, and a later listing has the replacement.
                if index_path.exists():
                    report.damage.append(f"{index_path.with_suffix('')}: {error}")
            report_progress(report)
        source_names = {path.stem for path in _list_paths(source, INDEX_SUFFIX)}
        for link in store.archive.get_links():
            _remove_duplicates(store, link, source_names)
            store.rebuild_coverage(link)
        _merge_log(log_path, store, report)
        store.import_segment_files(source)
        keys = {key for link in store.get_links() for key in store.get_summary(link).chunks}
        report.damage += [
            f"{path}: the digest does not match"
            for path in list_segment_files(source)
            if path.name not in keys and read_segment_file(path) is None
        ]
    # A segment also lacks its index for a moment while it is installed or removed.
    unindexed_paths &= _find_unindexed_paths(source)
    report.damage += [f"{path}: the index is missing" for path in sorted(unindexed_paths)]
    return report


def _list_paths(source: Path, suffix: str) -> set[Path]:
    return set(source.glob(f"{ARCHIVE_DIRECTORY}/*/*{suffix}"))


def _find_unindexed_paths(source: Path) -> set[Path]:
    return {
        path
        for path in _list_paths(source, READINGS_SUFFIX)
        if not path.with_name(path.name.replace(READINGS_SUFFIX, INDEX_SUFFIX)).exists()
    }


def _iterate_index_paths(source: Path) -> Iterator[Path]:
    """Yield each segment's index once, until two consecutive listings are equal."""
    seen: set[Path] = set()
    previous = None
    while (listing := _list_paths(source, INDEX_SUFFIX)) != previous:
        yield from sorted(listing - seen)
        seen |= listing
        previous = listing


def _copy_segment(index_path: Path, staging_directory: Path, store: Store) -> int:
    name = index_path.stem
    for path in list_segment_paths(index_path.parent, name):
        # The verification below detects an incomplete copy.
        with (
            (staging_directory / path.name).open("wb") as output,
            suppress(DamagedDataError),
            open_stored_file(path) as file,
        ):
            copyfileobj(file, output)
        sync_path(staging_directory / path.name)
    reader = SegmentReader(staging_directory, name)
    segment = reader.index.segment
    catalog = store.archive.get_catalog(segment.link)
    try:
        reader.verify_files()
    except DamagedDataError:
        if name not in catalog.segments:
            catalog.install_segment(segment, staging_directory)
            store.archive.record_damage(catalog, segment)
        raise
    catalog.install_segment(segment, staging_directory)
    return segment.byte_count


def _remove_duplicates(store: Store, link: str, source_names: set[str]) -> None:
    """Remove the segments and log entries whose readings are in the segments of the source."""
    catalog = store.archive.get_catalog(link)
    copied = unpack_coverage(
        *(item.coverage for name, item in catalog.segments.items() if name in source_names)
    )
    catalog.remove_segments(
        [
            name
            for name, segment in catalog.segments.items()
            if name not in source_names
            and not subtract_coverage(unpack_coverage(segment.coverage), copied)
        ]
    )
    for hour, last_row_id in store.log.list_hours(link).items():
        _, unsealed = read_unsealed_blocks(store, link, hour)
        if not unsealed:
            store.log.release_hour(link, hour, last_row_id)


def _merge_log(path: Path, store: Store, report: MergeReport) -> None:
    with closing(Database(path)) as database:
        log = RecordLog(database)
        entries, get_summary = log.replay_entries(), functools.cache(store.get_summary)
        while batch := list(itertools.islice(entries, _ENTRIES_PER_TRANSACTION)):
            records: dict[str, list[Record]] = {}
            epochs: dict[str, Epoch] = {}
            for entry in batch:
                if isinstance(entry, BlockEntry):
                    records.setdefault(entry.link, []).extend(unpack_records([entry.batch]))
                elif isinstance(entry, ChunkEntry):
                    if find_missing_chunks(get_summary(entry.link), [entry.chunk.header]):
                        records.setdefault(entry.link, []).append(entry.chunk)
                else:
                    records.setdefault(entry.link, []).extend(entry.records)
                    epochs[entry.link] = max(entry.epoch, epochs.get(entry.link, entry.epoch))
            store.write(records, epochs)
            report.log_entry_count += len(batch)
    if log.damaged_entry_count:
        report.damage.append(f"{DATABASE_NAME}: {log.damaged_entry_count} entries are damaged")
    for link in store.get_links():
        store.rewrite_metadata(link)
    while store.delete_released_entries():
        pass
