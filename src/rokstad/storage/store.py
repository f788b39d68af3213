"""One node's records: recent ones in the log, sealed ones in the archive."""

import sys
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import structlog

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols
from rokstad.protocol.ranges import find_gaps
from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.protocol.records import (
    Block,
    ChunkHeader,
    LinkSummary,
    LogChunk,
    Record,
    StateRecord,
    Stream,
)
from rokstad.storage.alarm_log_migration import list_segment_files, read_segment_files
from rokstad.storage.archive import Archive
from rokstad.storage.batches import BlockBatch, PackedRecord, compute_address_mask, pack_records
from rokstad.storage.buffer import MAX_READ_SYMBOLS, ReadBuffer, require_complete
from rokstad.storage.catalog import Catalog
from rokstad.storage.coverage import (
    MAX_SECOND,
    MIN_SECOND,
    Coverage,
    SensorRange,
    clip_ranges,
    select_oldest_ranges,
    split_symbols,
    subtract_coverage,
)
from rokstad.storage.database import DATABASE_NAME, Database
from rokstad.storage.errors import (
    CorruptDatabaseError,
    DamagedDataError,
    StorageError,
    translate_os_errors,
)
from rokstad.storage.files import acquire_deletion_lock, lock_directory, quarantine_files, sync_path
from rokstad.storage.identities import IdentityTable
from rokstad.storage.log import BlockEntry, ChunkEntry, Entry, MetadataEntry, RecordLog
from rokstad.storage.packed_summary import PackedSummary
from rokstad.storage.private_files import write_private_file
from rokstad.storage.salvage import salvage_entries
from rokstad.storage.segment import Segment
from rokstad.storage.stored_link import StoredLink
from rokstad.storage.summary import (
    list_metadata_records,
    merge_coverage,
    merge_hour,
)

__all__ = ["MAX_READ_SYMBOLS", "Store"]

# SQLite has one writer, so a write can wait for one deletion of at most this many rows.
_DELETED_ROWS_PER_TRANSACTION = 1000
# Each run of consecutive ids dirties its own page. So do the rows of a dropped link, one by one.
_DELETED_RUNS_PER_TRANSACTION = 64
# The complete replacement of a corrupt log, until that log has been quarantined.
_SALVAGED_LOG_NAME = "salvaged.sqlite"

_logger = structlog.get_logger()


class Store:
    """A thread-safe store in `directory`, or in memory and without an archive if that is None.

    The `get_` methods answer from memory and describe only synced records. The `read_` methods
    use the disk and do not block writes. A read that finds damage removes the affected coverage,
    notifies the damage listeners and raises `DamagedDataError`.
    """

    def __init__(self, directory: Path | None, *, snapshot: bytes | None = None) -> None:
        self.directory = directory
        # The locks are taken in this order. A write takes the last two, so every other operation
        # copies what it needs under them, and does its work outside.
        self._rebuild_lock = threading.Lock()
        self._write_lock = threading.Lock()
        self._state_lock = threading.Lock()
        # The entries written during a rebuild of their link. A drop removes the link's key.
        self._rebuild_entries: dict[str, list[Entry]] = {}
        self._links: dict[str, StoredLink] = defaultdict(StoredLink)
        self._damage_listeners: list[Callable[[str], None]] = []
        # The directory to which this constructor has moved a corrupt log, if any.
        self.quarantined_log: Path | None = None
        with translate_os_errors(), ExitStack() as cleanup:
            if directory is not None:
                cleanup.enter_context(lock_directory(directory))
            database = self._open_database(directory) if directory else Database(None, snapshot)
            cleanup.callback(database.close)
            self.log = RecordLog(database, directory)
            self.archive = Archive(directory)
            self.identities = IdentityTable(directory)
            for link in self.archive.get_links():
                self._links[link] = StoredLink.from_segments(self.archive.list_link_segments(link))
            self._apply_entries(self.log.replay_entries())
            if directory is not None:
                for path in self.import_segment_files(directory):
                    path.unlink()
            self._cleanup = cleanup.pop_all()
        if self.log.damaged_entry_count:
            _logger.error("log_entries_damaged", count=self.log.damaged_entry_count)

    def close(self) -> None:
        """Close the database and unlock the directory."""
        with self._write_lock:
            self._cleanup.close()

    def take_snapshot(self) -> bytes:
        """Return the content of a store in memory, for `Store(None, snapshot=...)`."""
        with self._write_lock:
            return self.log.database.take_snapshot()

    def add_damage_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener(link)`, in any thread, after damage has reduced a link's coverage."""
        self._damage_listeners.append(listener)

    def get_links(self) -> list[str]:
        """Return the links that have a record or an epoch."""
        with self._state_lock:
            return sorted(self._links)

    def get_epoch(self, link: str) -> Epoch:
        """Return the greatest epoch written for `link`, or `Epoch(0, 0)`."""
        return self._get_link(link).epoch

    def get_summary(self, link: str) -> LinkSummary:
        """Return a copy of the merged records of `link`. Its cost grows with the link's gaps."""
        return self.get_packed_summary(link).unpack_summary()

    def get_packed_summary(self, link: str) -> PackedSummary:
        """Return the merged records of `link`, at a cost that depends on the new ones."""
        return self._build_summary(link, self.log.get_chunk_periods(link))

    def get_coverage(self, link: str, start: int, end: int) -> Coverage:
        """Return the seconds of `link` within `[start, end)` that have a block."""
        return self._build_summary(link).unpack_coverage(start, end)

    def get_states(self, link: str) -> dict[str, StateRecord]:
        """Return `get_summary(link).states`, in a time that does not depend on the sensors."""
        with self._state_lock:
            return self._get_link(link).get_states()

    def get_time_bounds(self, link: str) -> tuple[int, int]:
        """Return the link's first unexpired second, and the end of its newest covered range."""
        with self._state_lock:
            stored = self._get_link(link)
            return stored.get_horizon(), stored.newest_second

    def write(
        self,
        records: Mapping[str, Sequence[PackedRecord]],
        epochs: Mapping[str, Epoch] | None = None,
    ) -> None:
        """Merge `records` and promised `epochs`, by link, atomically and with one fsync.

        A `Block` is validated, and skipped if it is stored. A `BlockBatch` is appended unread.
        """
        with self._write_lock:
            entries: list[Entry] = [
                MetadataEntry(link, epoch, [])
                for link, epoch in (epochs or {}).items()
                if epoch > self.get_epoch(link)
            ]
            for link, link_records in records.items():
                self._add_entries(entries, link, link_records)
            if entries:
                self.log.append_entries(entries)
                self._apply_entries(entries)

    def install_segment(self, catalog: Catalog, segment: Segment, source_directory: Path) -> bool:
        """Add a segment of another store, and remove those of which it has every second.

        Its files must be synced. Returns False if the link of `catalog` has been dropped.
        """
        link, covered = segment.link, segment.decode_coverage()
        with self._track_rebuild(link):
            # A later listing could include a compaction of `segment`, which then replaces it.
            redundant_names = [
                each.name
                for each in catalog.find_segments(segment.start, segment.end)
                if not each.decode_coverage().subtract_table(covered).range_count
            ]
            if not catalog.install_segment(segment, source_directory, writes_manifest=False):
                return False
            with self._state_lock:
                if link not in self._rebuild_entries:
                    return False
                self._links[link].add_coverage(covered)
            catalog.remove_segments(redundant_names)
        self._build_summary(link)
        return True

    def write_lost_period(self, link: str, start: int, data: bytes) -> None:
        """Sync lost ranges, which are encoded as the `Period.lost` from second `start` on."""
        entries = [MetadataEntry(link, NO_EPOCH, [], {start: data})]
        with self._write_lock:
            self.log.append_entries(entries)
            self._apply_entries(entries)

    def import_segment_files(self, directory: Path) -> list[Path]:
        """Store the alarm log files of the store in `directory` as chunks, and return the paths."""
        paths = []
        for link in self.get_links() if list_segment_files(directory) else ():
            chunks = read_segment_files(directory, link, self.get_states(link))
            self.write({link: list(chunks.values())})
            paths += list(chunks)
        return paths

    def drop_link(self, link: str) -> bool:
        """Remove the records, epoch and segments of `link`. The archiver frees the space.

        A restart before the archiver's next pass has ended can restore any part of them.
        While a backup is reading the store, this removes nothing and returns False.
        """
        with (
            translate_os_errors(),
            acquire_deletion_lock(self.directory) as is_acquired,
            self._write_lock,
        ):
            if not is_acquired:
                return False
            with self._state_lock:
                self._links.pop(link, None)
                self._rebuild_entries.pop(link, None)
            self.log.release_link(link)
            self.archive.detach_link(link)
            self.log.part_files.detach_link(link)
            return True

    def replace_log_entries(
        self, link: str, metadata: list[Record], removed_chunks: Sequence[LogChunk]
    ) -> None:
        """Reduce `link` to its archive, its epoch, `metadata` and its other chunks."""
        with self._write_lock:
            last_metadata_id = self.log.get_last_metadata_id(link) or 0
            entry = MetadataEntry(link, self.get_epoch(link), metadata)
            self.log.append_entries([entry])
            self.log.release_metadata(link, last_metadata_id)
            self.log.release_chunks(link, [chunk.header for chunk in removed_chunks])
            for hour, last_row_id in self.log.list_hours(link).items():
                self.log.release_hour(link, hour, last_row_id)
            replacement = StoredLink.from_segments(self.archive.list_link_segments(link))
            replacement.add_entry(entry)
            with self._state_lock:
                self._links[link] = replacement

    def erase_released_entries(self) -> None:
        """Delete all obsolete log entries, so that neither a restart nor a salvage finds one."""
        with self._write_lock:
            released_ids = self.log.collect_released_ids()
            row_ids = released_ids.list_highest_ids(sys.maxsize, sys.maxsize)
            self.log.database.change_rows([], row_ids)
            released_ids.remove_ids(row_ids)
            self.log.database.erase_free_space()

    def read_ranges(self, link: str, ranges: Sequence[SensorRange]) -> IntArray:
        """Return the concatenated symbols of `ranges`, with `ABSENT` where none is stored."""
        buffer = ReadBuffer(ranges, self.get_time_bounds(link)[0])
        # Sealing adds to the archive before it removes from the log, so this order misses nothing.
        with self.handle_damage(link):
            for hour in self.log.list_hours(link).keys() & buffer.targets.keys():
                targets = buffer.targets[hour]
                start = min(target[0] for parts in targets.values() for target in parts)
                end = max(target[1] for parts in targets.values() for target in parts)
                address_mask = compute_address_mask(targets)
                buffer.fill_blocks(hour, self.log.read_blocks(link, hour, start, end, address_mask))
            self.archive.fill_buffer(link, buffer)
        return buffer.symbols

    def read_blocks(
        self, link: str, ranges: Iterable[SensorRange], max_readings: int = 1_000_000
    ) -> list[Block]:
        """Return up to `max_readings` covered seconds of `ranges`, oldest hour first.

        The blocks are cut at the ends of `ranges` and at whole hours, not as they were written.
        """
        runs = select_oldest_ranges(
            self._clip_to_coverage(link, ranges), min(max_readings, MAX_READ_SYMBOLS)
        )
        return [
            Block(*run, pack_symbols(symbols))
            for run, symbols in split_symbols(
                runs, require_complete(self.read_ranges(link, runs), link)
            )
        ]

    def read_chunks(self, link: str, keys: Iterable[str]) -> list[LogChunk]:
        """Return the stored chunks among `keys`."""
        try:
            return [chunk for key in keys if (chunk := self.log.read_chunk(link, key))]
        except DamagedDataError as error:
            _logger.error("stored_data_damaged", link=link, error=str(error))
            self._report_loss(link)
            raise

    def read_part(self, link: str, key: str) -> bytes:
        """Return the payload of a part. Its key is its hash, so an intact file needs no header."""
        with suppress(DamagedDataError):
            if chunk := self.log.part_files.read_file(link, key):
                return chunk.payload
        for chunk in self.read_chunks(link, [key]):
            if not chunk.header.is_tombstone:
                return chunk.payload
        raise StorageError(f"a replica of link {link!r} is repairing its copy of the entries")

    def delete_part_files(self, link: str, tombstones: Sequence[ChunkHeader]) -> None:
        """Delete the files of the parts that still have `tombstones`, unless a backup reads."""
        # A backup would report an obsolete row of a part without a file as damage.
        while self.delete_released_entries():
            pass
        with translate_os_errors(), acquire_deletion_lock(self.directory) as is_acquired:
            for header in tombstones if is_acquired else ():
                with self._write_lock:
                    if (row := self.log.find_chunk_row(link, header.key)) and row[1] == header:
                        self.log.part_files.delete_file(link, header.key)

    def merge_summaries(self) -> None:
        """Merge the summaries that have many new entries, so that no write has to."""
        for link in self.get_links():
            if self._get_link(link).is_merge_due:
                self._build_summary(link)

    def rewrite_metadata(self, link: str) -> None:
        """Replace the link's metadata entries by one entry."""
        with self._track_rebuild(link):
            # This waits for a write that is in the log's index but not yet in the summary.
            with self._write_lock:
                last_row_id = self.log.get_last_metadata_id(link)
            if last_row_id is None:
                return
            summary = self._build_summary(link)
            records = list_metadata_records(summary.unpack_metadata())
            lost = {start: period.lost for start, period in summary.periods.items() if period.lost}
            with self._write_lock:
                if link not in self._rebuild_entries:
                    return
                self.log.append_entries([MetadataEntry(link, self.get_epoch(link), records, lost)])
            self.log.release_metadata(link, last_row_id)

    def delete_released_entries(self) -> bool:
        """Delete obsolete log entries in one short transaction. Return whether more remain."""
        released_ids = self.log.collect_released_ids()
        # The links' entries are interleaved, so id order dirties the fewest pages.
        if row_ids := released_ids.list_highest_ids(
            _DELETED_ROWS_PER_TRANSACTION, _DELETED_RUNS_PER_TRANSACTION
        ):
            with self._write_lock:
                self.log.database.change_rows([], row_ids)
            released_ids.remove_ids(row_ids)
        return bool(released_ids)

    @contextmanager
    def handle_damage(self, link: str) -> Iterator[None]:
        """Rebuild the link's coverage before a `DamagedDataError` of the body propagates."""
        try:
            yield
        except DamagedDataError as error:
            _logger.error("stored_data_damaged", link=link, error=str(error))
            self.rebuild_coverage(link)
            raise

    def rebuild_coverage(self, link: str) -> None:
        """Recompute the link's coverage from intact data, and notify the listeners of a loss."""
        has_loss = None
        while has_loss is None:
            # Each failure removes at least one entry from the index, so the loop terminates.
            with suppress(DamagedDataError), self._track_rebuild(link):
                has_loss = self._replace_coverage(link)
        if has_loss:
            self._report_loss(link)

    def _open_database(self, directory: Path) -> Database:
        """Return the log's database. A corrupt one is replaced by one with its intact entries."""
        path, salvaged_path = directory / DATABASE_NAME, directory / _SALVAGED_LOG_NAME
        reason = "an earlier replacement of the corrupt log was interrupted"
        if not salvaged_path.exists():
            # SQLite reports some failed reads as corruption, so a second attempt must confirm it.
            with suppress(CorruptDatabaseError):
                return Database(path)
            try:
                return Database(path)
            except CorruptDatabaseError as error:
                reason = str(error)
            entries = salvage_entries(directory)
            with closing(Database(None)) as database:
                RecordLog(database).append_entries(entries)
                write_private_file(salvaged_path, database.take_snapshot())
            _logger.warning("log_salvaged", salvaged_entry_count=len(entries))
        paths = [directory / f"{DATABASE_NAME}{suffix}" for suffix in ("-wal", "-shm", "")]
        self.quarantined_log = quarantine_files(directory, paths)
        _logger.error("database_quarantined", error=reason, directory=str(self.quarantined_log))
        # A power loss must not pair the new database with the old WAL, or repeat the replacement.
        sync_path(directory)
        salvaged_path.rename(path)
        sync_path(directory)
        return Database(path)

    def _report_loss(self, link: str) -> None:
        for listener in self._damage_listeners:
            listener(link)

    @contextmanager
    def _track_rebuild(self, link: str) -> Iterator[None]:
        """Record the link's writes, or its drop, in `_rebuild_entries` while the body runs."""
        with self._rebuild_lock:
            # The write lock excludes a drop that has not yet reached the archive.
            with self._write_lock:
                self._rebuild_entries[link] = []
            try:
                yield
            finally:
                with self._state_lock:
                    self._rebuild_entries.pop(link, None)

    def _replace_coverage(self, link: str) -> bool:
        """Return whether coverage was lost. Call this within `_track_rebuild`."""
        summary = self.get_summary(link)
        summary.covered, summary.chunks = {}, {}
        # Sealing adds to the archive before it removes from the log, so this order misses nothing.
        for hour in self.log.list_hours(link):
            merge_hour(summary, hour, self.log.read_blocks(link, hour).list_runs())
        merge_coverage(summary, self.archive.get_coverage(link))
        rebuilt = StoredLink(summary, self.get_epoch(link))
        with self._state_lock:
            if link not in self._rebuild_entries or not (summary.covered or link in self._links):
                return False
            for entry in self._rebuild_entries[link]:
                rebuilt.add_entry(entry)
            previous, current = self._get_link(link).copy(), rebuilt.copy()
            self._links[link] = rebuilt
        coverages = (each.build_summary().unpack_coverage() for each in (previous, current))
        return bool(subtract_coverage(*coverages))

    def _build_summary(
        self, link: str, chunk_periods: Mapping[int, bytes] | None = None
    ) -> PackedSummary:
        with self._state_lock:
            stored = self._get_link(link)
            snapshot = stored.copy()
        summary = snapshot.build_summary(chunk_periods)
        with self._state_lock:
            stored.adopt_summary(snapshot)
        return summary

    def _get_link(self, link: str) -> StoredLink:
        return self._links.get(link) or StoredLink()

    def _add_entries(
        self, entries: list[Entry], link: str, records: Sequence[PackedRecord]
    ) -> None:
        if Block in map(type, records):
            records = pack_records(self._omit_stored_blocks(link, records))
        metadata: list[Record] = []
        for record in records:
            if isinstance(record, BlockBatch):
                entries.append(BlockEntry(link, record))
            elif isinstance(record, LogChunk):
                entries.append(ChunkEntry(link, record))
            elif not isinstance(record, Stream):
                metadata.append(record)
        if metadata:
            entries.append(MetadataEntry(link, NO_EPOCH, metadata))

    def _apply_entries(self, entries: Iterable[Entry]) -> None:
        with self._state_lock:
            for entry in entries:
                self._links[entry.link].add_entry(entry)
                if entry.link in self._rebuild_entries:
                    self._rebuild_entries[entry.link].append(entry)

    def _clip_to_coverage(self, link: str, ranges: Iterable[SensorRange]) -> list[SensorRange]:
        ranges = list(ranges)
        covered = self._get_spanned_coverage(link, ranges)
        return [
            (address, *part)
            for address, start, end in ranges
            for part in clip_ranges(covered.get(address, ()), start, end)
        ]

    def _omit_stored_blocks(self, link: str, records: Sequence[PackedRecord]) -> list[PackedRecord]:
        """Return `records` without the single blocks that would add no coverage to `link`."""
        ranges = [(each.stream_id, each.start, each.end) for each in records if type(each) is Block]
        covered, horizon = self._get_spanned_coverage(link, ranges), self.get_time_bounds(link)[0]
        return [
            record
            for record in records
            if not isinstance(record, Block)
            or find_gaps(covered.get(record.stream_id, ()), max(record.start, horizon), record.end)
        ]

    def _get_spanned_coverage(self, link: str, ranges: Sequence[SensorRange]) -> Coverage:
        if not ranges:
            return {}
        _, starts, ends = zip(*ranges, strict=True)
        return self.get_coverage(link, max(min(starts), MIN_SECOND), min(max(ends), MAX_SECOND))
