"""Backup and restore. A backup is itself a store, and both directions are the same union."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from shutil import copyfileobj

from msgspec.structs import replace

from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import UNVERIFIED_RATES_KEY, LinkSummary, Record, StateRecord
from rokstad.storage.alarm_log_migration import list_segment_files, read_segment_file
from rokstad.storage.archiver import read_unsealed_blocks
from rokstad.storage.batches import unpack_records
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.checksums import open_stored_file
from rokstad.storage.contents import (
    CONTENTS_NAME,
    Contents,
    describe_missing_contents,
    read_contents,
    read_manifests,
    write_contents,
)
from rokstad.storage.coverage import subtract_coverage, unpack_coverage
from rokstad.storage.database import DATABASE_NAME, Database, copy_database
from rokstad.storage.errors import CorruptDatabaseError, DamagedDataError, translate_os_errors
from rokstad.storage.files import (
    ARCHIVE_DIRECTORY,
    STORE_DIRECTORY,
    block_deletions,
    create_staging_directory,
    sync_path,
)
from rokstad.storage.identities import (
    Identities,
    IdentityMap,
    IdentityTable,
    is_prefix,
)
from rokstad.storage.log import BlockEntry, ChunkEntry, Entry, RecordLog
from rokstad.storage.part_files import PartFiles
from rokstad.storage.readdressing import (
    ChunkInspector,
    complete_transfer,
    identify_addresses,
    readdress_link,
    transfer_link,
)
from rokstad.storage.salvage import WAL_NAME, has_damaged_wal, rebuild_segment, salvage_entries
from rokstad.storage.segment import INDEX_SUFFIX, READINGS_SUFFIX, Segment, list_segment_paths
from rokstad.storage.segment_reader import SegmentReader
from rokstad.storage.store import Store
from rokstad.storage.summary import (
    find_missing_chunks,
    merge_records,
)

_ENTRIES_PER_TRANSACTION = 2000
# Up to 32 MB of entries.
_CHUNKS_PER_TRANSACTION = 64


@dataclass
class MergeReport:
    """What a merge copied. `damage` describes each part that is damaged or was not copied."""

    segment_count: int = 0
    byte_count: int = 0
    log_entry_count: int = 0
    damage: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class MergeInventories:
    """The identities of addresses according to configurations.

    `source` and `destination` apply to the links for which that store has saved none. `target` is
    from the configuration that the destination has after the merge.
    """

    source: IdentityMap = field(default_factory=dict)
    destination: IdentityMap = field(default_factory=dict)
    target: IdentityMap = field(default_factory=dict)
    inspect_chunk: ChunkInspector = lambda _: MAX_LINK_ADDRESSES


@dataclass
class _LogMetadata:
    """The highest epoch and the metadata records of a log, by link."""

    epochs: dict[str, Epoch] = field(default_factory=dict)
    summaries: dict[str, LinkSummary] = field(default_factory=lambda: defaultdict(LinkSummary))


def merge_store(
    source: Path,
    destination: Path,
    *,
    now: float,
    inventories: MergeInventories | None = None,
    is_backup: bool = False,
    verify_destination: bool = False,
    report_progress: Callable[[MergeReport], None] = lambda _: None,
) -> MergeReport:
    """Add to the store in `destination` every record that `source` held when this was called.

    A node may be running on `source`, but not on `destination`. Segments that `destination`
    already has are not copied, unless `verify_destination` finds them damaged. The merge deletes
    only duplicates, and can be repeated after an interruption.

    If an address denotes different installations in the two stores, a backup adopts the addresses
    of its source. Any other destination keeps its own.
    """
    inventories = inventories or MergeInventories()
    with translate_os_errors(), block_deletions(source):
        # Opening a store removes the missing segments from its manifests.
        previous_contents = read_contents(destination, []) if is_backup else {}
        with closing(Store(destination)) as store:
            if verify_destination:
                for segment in store.archive.list_segments():
                    with suppress(DamagedDataError), store.handle_damage(segment.link):
                        store.archive.verify_segment(segment, now)
                for link in store.get_links():
                    for header in store.log.list_chunk_headers(link):
                        with suppress(DamagedDataError):
                            store.read_chunks(link, [header.key])
            if inventories.destination:
                identify_addresses(store, inventories.destination)
            with create_staging_directory(destination) as staging_directory:
                merge = _Merge(source, staging_directory, inventories, report_progress)
                if is_backup:
                    merge.back_up_links(store, previous_contents, now)
                else:
                    merge.restore_links(store, now)
                    if store.quarantined_log:
                        merge.report.damage.append(
                            "any unreadable entries of the node's own log, which was corrupt and "
                            f"is now in {store.quarantined_log}"
                        )
    return merge.report


class _Merge:
    """Copies from a source whose deletions are blocked."""

    def __init__(
        self,
        source: Path,
        staging_directory: Path,
        inventories: MergeInventories,
        report_progress: Callable[[MergeReport], None],
    ) -> None:
        self.report, self._metadata = MergeReport(), _LogMetadata()
        self._source, self._staging_directory = source, staging_directory
        self._inventories, self._report_progress = inventories, report_progress
        self._unindexed_paths = _find_unindexed_paths(source)
        self._contents = read_contents(source, self.report.damage)
        # Readings move from the log to the archive, so the log is copied first.
        self._log_path = staging_directory / DATABASE_NAME
        log_damage = []
        if has_damaged_wal(source):
            log_damage.append(f"{source / WAL_NAME}: a frame is damaged")
        try:
            copy_database(source / DATABASE_NAME, self._log_path)
        except CorruptDatabaseError as error:
            log_damage.append(str(error))
            self._log_path.unlink(missing_ok=True)
        self._salvaged_entries = salvage_entries(source) if log_damage else []
        # An identity is saved before the records of its address, so these cover the log's copy.
        self._saved_identities = IdentityTable(source)
        self._identities = inventories.source | self._saved_identities.links
        self.report.damage += log_damage + self._saved_identities.damage

    def back_up_links(self, store: Store, previous_contents: Contents, now: float) -> None:
        """Give `store` the source's addresses and records, and list what it has lost."""
        write_contents(store, previous_contents)
        losses = []
        for link, stored in list(store.identities.links.items()):
            complete_transfer(store, link, self._inventories.inspect_chunk, now)
            target = _choose_identities(self._inventories.target, self._identities, link)
            if target and not is_prefix(stored, target):
                listed = previous_contents.pop(link, LinkSummary())
                losses += describe_missing_contents(store, {link: listed})
                write_contents(store, previous_contents, excluded_link=link)
                readdress_link(store, link, target, self._inventories.inspect_chunk, now)
        self._copy_links(store, lambda _: True)
        losses += describe_missing_contents(store, previous_contents)
        self.report.damage += [
            f"{loss}, which the backup has lost and the node does not hold; to accept that, "
            f"delete {store.directory}/{CONTENTS_NAME}"
            for loss in losses
        ]
        write_contents(store, previous_contents)

    def restore_links(self, store: Store, now: float) -> None:
        """Add the source's records to `store`, at the addresses that its node uses."""
        targets = {}
        for link in sorted({*self._identities, *self._inventories.target}):
            identities = self._identities.get(link, ())
            target = _choose_identities(self._inventories.target, store.identities.links, link)
            if link not in self._inventories.target and is_prefix(target, identities):
                continue
            # Without saved identities, the source can have addresses that its inventory lacks.
            is_saved = link in self._saved_identities.links
            if not (is_prefix(identities, target) if is_saved else identities == target):
                targets[link] = target
        restored_links = self._inventories.target.keys() & self._identities.keys()
        directory_names = set(map(derive_directory_name, targets))
        self._copy_links(store, lambda name: name not in directory_names)
        if targets:
            self._transfer_links(store, targets, now)
        for link in restored_links.intersection(store.get_links()):
            # The sensors may have taken other rates since the backup.
            revision = store.get_summary(link).rate_revision
            store.write({link: [StateRecord(UNVERIFIED_RATES_KEY, revision, b"")]})

    def _transfer_links(self, store: Store, targets: IdentityMap, now: float) -> None:
        """Copy links to a temporary store, and from there to the addresses of `targets`."""
        directory_names = set(map(derive_directory_name, targets))
        with closing(Store(self._staging_directory / STORE_DIRECTORY)) as staged:
            self._copy_links(staged, directory_names.__contains__)
            identify_addresses(staged, self._identities)
            for link in staged.identities.links.keys() & staged.get_links():
                store.identities.extend_link(link, targets[link])
                self.report.damage += transfer_link(
                    staged, store, link, self._inventories.inspect_chunk, now
                )

    def _copy_links(self, store: Store, is_selected: Callable[[str], bool]) -> None:
        """Copy the links whose directory names satisfy `is_selected`, with their addresses."""
        source, report = self._source, self.report

        @functools.cache
        def select_link(link: str) -> bool:
            if is_link_selected := is_selected(derive_directory_name(link)):
                store.identities.extend_link(link, self._identities.get(link, ()))
            return is_link_selected

        intact_names = {item.name for item in store.archive.list_segments() if not item.is_damaged}
        unreadable_names = {
            path.name.removesuffix(READINGS_SUFFIX) for path in self._unindexed_paths
        }
        for index_path in _iterate_index_paths(source):
            if index_path.stem in intact_names or not is_selected(index_path.parent.name):
                continue
            try:
                report.byte_count += self._copy_segment(index_path, store)
                report.segment_count += 1
            except DamagedDataError as error:
                # Compaction deletes the index first, and a later listing has the replacement.
                if index_path.exists():
                    unreadable_names.add(index_path.stem)
                    report.damage.append(f"{index_path.with_suffix('')}: {error}")
            self._report_progress(report)
        for link, segments in read_manifests(source).items():
            for segment in segments:
                if segment.name in unreadable_names and select_link(link):
                    self._rebuild_segment(segment, store)
        source_names = {path.stem for path in _list_paths(source, INDEX_SUFFIX)}
        for link in store.archive.get_links():
            if is_selected(derive_directory_name(link)):
                _remove_duplicates(store, link, source_names)
                store.rebuild_coverage(link)
        _merge_log(
            self._log_path,
            PartFiles(source),
            self._salvaged_entries,
            select_link,
            store,
            report,
            self._metadata,
        )
        store.import_segment_files(source)
        if self._inventories.target:
            identify_addresses(store, self._identities)
        self._report_missing_files(store, is_selected)

    def _copy_segment(self, index_path: Path, store: Store) -> int:
        name, staging_directory = index_path.stem, self._staging_directory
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
        if segment.address_limit > len(self._identities.get(segment.link, ())):
            # A running node has added sensors since its log was copied.
            self._identities |= IdentityTable(self._source).links
        store.identities.extend_link(segment.link, self._identities.get(segment.link, ()))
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

    def _rebuild_segment(self, segment: Segment, store: Store) -> None:
        """Copy the readings of a segment whose index is damaged or missing, if they are intact."""
        link, catalog = segment.link, store.archive.get_catalog(segment.link)
        missing = subtract_coverage(
            unpack_coverage(segment.coverage), store.archive.get_coverage(link)
        )
        # The coverage of a damaged segment no longer gives the order of its row groups.
        if not missing or segment.is_damaged or segment.name in catalog.segments:
            return
        directory = self._source / ARCHIVE_DIRECTORY / catalog.directory.name
        readings_path = list_segment_paths(directory, segment.name)[0]
        with suppress(DamagedDataError):
            rebuilt = rebuild_segment(
                readings_path, segment, self._identities.get(link, ()), self._staging_directory
            )
            catalog.install_segment(rebuilt, self._staging_directory)

    def _report_missing_files(self, store: Store, is_selected: Callable[[str], bool]) -> None:
        source, damage = self._source, self.report.damage
        keys = {key for link in store.get_links() for key in store.get_summary(link).chunks}
        damage += [
            f"{path}: the digest does not match"
            for path in list_segment_files(source)
            if path.name not in keys and read_segment_file(path) is None
        ]
        # A segment also lacks its index for a moment while it is installed or removed.
        unindexed_paths = self._unindexed_paths & _find_unindexed_paths(source)
        damage += [f"{path}: the index is missing" for path in sorted(unindexed_paths)]
        expected = {}
        for link, current in read_contents(source, []).items():
            if link in self._contents and is_selected(derive_directory_name(link)):
                # A running node's manifests gain sealed segments and lose expired ones.
                added = subtract_coverage(current.covered, self._contents[link].covered)
                expected[link] = replace(current, covered=subtract_coverage(current.covered, added))
        # With other damage, these descriptions would count the same readings again.
        damage[:] = dict.fromkeys(damage) or [
            f"{loss}, whose files are missing from {source}"
            for loss in describe_missing_contents(store, expected)
        ]


def _choose_identities(configured: IdentityMap, stored: IdentityMap, link: str) -> Identities:
    """Return those of the configuration, unless it lacks an address of the store."""
    preferred, required = configured.get(link, ()), stored.get(link, ())
    return preferred if is_prefix(required, preferred) else required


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


def _copy_chunks(
    entries: list[ChunkEntry], part_files: PartFiles, store: Store, report: MergeReport
) -> None:
    for offset in range(0, len(entries), _CHUNKS_PER_TRANSACTION):
        records: dict[str, list[Record]] = {}
        for entry in entries[offset : offset + _CHUNKS_PER_TRANSACTION]:
            try:
                chunk = part_files.load_payload(entry.link, entry.chunk)
                records.setdefault(entry.link, []).append(chunk)
                report.byte_count += len(chunk.payload) - len(entry.chunk.payload)
            except DamagedDataError as error:
                report.damage.append(str(error))
        store.write(records)


def _merge_log(
    path: Path,
    part_files: PartFiles,
    salvaged_entries: list[Entry],
    select_link: Callable[[str], bool],
    store: Store,
    report: MergeReport,
    metadata: _LogMetadata,
) -> None:
    with closing(Database(path)) as database:
        log = RecordLog(database)
        entries = (
            entry
            for entry in itertools.chain(log.replay_entries(), salvaged_entries)
            if select_link(entry.link)
        )
        get_summary = functools.cache(store.get_summary)
        while batch := list(itertools.islice(entries, _ENTRIES_PER_TRANSACTION)):
            records: dict[str, list[Record]] = {}
            epochs: dict[str, Epoch] = {}
            chunk_entries: list[ChunkEntry] = []
            for entry in batch:
                if isinstance(entry, BlockEntry):
                    unpacked = list(unpack_records([entry.batch]))
                    records.setdefault(entry.link, []).extend(unpacked)
                elif isinstance(entry, ChunkEntry):
                    summary, header = get_summary(entry.link), entry.chunk.header
                    # A commit of the source can name a part that the destination has deleted.
                    is_deleted = summary.chunks.get(header.key, header).is_tombstone
                    if find_missing_chunks(summary, [header]) or is_deleted > header.is_tombstone:
                        chunk_entries.append(entry)
                else:
                    listed = entry.list_records()
                    records.setdefault(entry.link, []).extend(listed)
                    epochs[entry.link] = max(entry.epoch, epochs.get(entry.link, entry.epoch))
                    merge_records(metadata.summaries[entry.link], listed)
            store.write(records, epochs)
            _copy_chunks(chunk_entries, part_files, store, report)
            for link, epoch in epochs.items():
                metadata.epochs[link] = max(epoch, metadata.epochs.get(link, epoch))
            report.log_entry_count += len(batch)
    if log.damaged_entry_count:
        report.damage.append(f"{DATABASE_NAME}: {log.damaged_entry_count} entries are damaged")
    for link in store.get_links():
        store.rewrite_metadata(link)
    while store.delete_released_entries():
        pass
