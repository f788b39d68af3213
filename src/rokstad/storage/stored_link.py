"""What a store keeps in memory about one link."""

import copy
from collections.abc import Mapping, Sequence

import msgspec

from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.protocol.records import LinkSummary, LostRange, Record, StateRecord
from rokstad.storage.batches import HEADER_BYTES, BlockBatch, BlockTable
from rokstad.storage.chunk_index import decode_headers, encode_headers
from rokstad.storage.compressed_rows import CompressedRows
from rokstad.storage.coverage import HOUR_SECONDS, MIN_SECOND, unpack_coverage
from rokstad.storage.envelopes import OBSOLETE_ENVELOPES_KEY
from rokstad.storage.log import BlockEntry, Entry, MetadataEntry
from rokstad.storage.packed_summary import (
    PERIOD_SECONDS,
    PackedSummary,
    Period,
    SensorTables,
)
from rokstad.storage.range_table import EMPTY_TABLE, RangeTable, decode_table
from rokstad.storage.segment import Segment
from rokstad.storage.summary import get_horizon, get_newest_second, merge_records

# The block headers of about 11 minutes of a link of 300 sensors.
_MAX_UNMERGED_HEADER_BYTES = 1 << 16
# About 600 rate records.
_MAX_UNMERGED_RECORD_BYTES = 1 << 15
# At this multiple of either size a write merges, which bounds a store that has no archiver.
_FORCED_MERGE_FACTOR = 4
_ARRAY_32_MARKER = b"\xdd"
_EMPTY_TABLES = SensorTables.from_summary(LinkSummary())

_records_decoder = msgspec.msgpack.Decoder(list[Record])
_encoder = msgspec.msgpack.Encoder()


class StoredLink:
    """A link's promised epoch and summary. The caller serializes all calls.

    A replica rarely needs its summary, so new records are merged in bulk. A merge encodes only the
    periods that they change, and replaces `_periods` instead of changing it.
    """

    __slots__ = (
        "_chunk_periods",
        "_entry_count",
        "_merged_horizon",
        "_periods",
        "_state_summary",
        "_tables",
        "_unmerged_headers",
        "_unmerged_record_count",
        "_unmerged_records",
        "_unmerged_tables",
        "epoch",
        "is_merge_due",
        "newest_second",
    )

    def __init__(self, summary: LinkSummary | None = None, epoch: Epoch = NO_EPOCH) -> None:
        # The states are always current.
        self._state_summary = LinkSummary(states=summary.states if summary else {})
        self._merged_horizon = self.get_horizon()
        self._tables = SensorTables.from_summary(summary) if summary else _EMPTY_TABLES
        self._periods: dict[int, Period] = {}
        # The `ChunkIndex.periods` that `_periods` reflects, or None if the horizon has moved since.
        self._chunk_periods: Mapping[int, bytes] | None = None
        self._clear_backlog()
        self._entry_count = 0
        self.epoch = epoch
        self.newest_second = get_newest_second(summary) if summary else MIN_SECOND
        if summary:
            self._merge_ranges(*map(RangeTable.from_coverage, (summary.covered, summary.lost)))

    @classmethod
    def from_segments(cls, segments: Sequence[Segment]) -> "StoredLink":
        """Return a link that has the coverage of `segments`."""
        plain = (each.coverage for each in segments if not isinstance(each.stored_coverage, bytes))
        link = cls(LinkSummary(unpack_coverage(*plain)))
        tables = []
        for segment in segments:
            if isinstance(data := segment.stored_coverage, bytes):
                start, table = segment.start, decode_table(data, segment.start)
                link.newest_second = max(link.newest_second, int(table.ends.max()))
                if start % PERIOD_SECONDS or start in link._periods:
                    tables.append(table)
                else:
                    period = Period(start, covered=data, reading_count=table.count_seconds())
                    link._periods[start] = period.replace_parts()
        link._merge_ranges(RangeTable.from_tables(tables), EMPTY_TABLE)
        return link

    def get_horizon(self) -> int:
        """Return the first second that has not expired."""
        return get_horizon(self._state_summary)

    def get_states(self) -> dict[str, StateRecord]:
        """Return a copy of the state records, by key."""
        return self._state_summary.states.copy()

    def build_summary(self, chunk_periods: Mapping[int, bytes] | None = None) -> PackedSummary:
        """Merge everything that was added. Without `chunk_periods`, the chunks may be outdated."""
        has_new_horizon = self.get_horizon() != self._merged_horizon
        if has_new_horizon:
            self._expire_seconds()
        has_new_blocks = self._unmerged_headers or self._unmerged_tables
        if has_new_horizon or has_new_blocks or self._unmerged_record_count:
            self._merge_ranges(self._list_unmerged_blocks(), self._merge_records(has_new_horizon))
            self._clear_backlog()
        if chunk_periods is not None and chunk_periods is not self._chunk_periods:
            self._set_chunks(chunk_periods)
        return PackedSummary(self.get_states(), self._tables, self._periods)

    def copy(self) -> "StoredLink":
        """Return an independent snapshot, without decoding anything."""
        other = copy.copy(self)
        other._state_summary = LinkSummary(states=self.get_states())
        other._unmerged_records = self._unmerged_records.copy()
        other._unmerged_headers = {key: rows.copy() for key, rows in self._unmerged_headers.items()}
        return other

    def adopt_summary(self, snapshot: "StoredLink") -> None:
        """Keep the result of `snapshot.build_summary()`, unless an entry was added after `copy`."""
        if snapshot._entry_count == self._entry_count:
            self._tables, self._periods = snapshot._tables, snapshot._periods
            self._merged_horizon = snapshot._merged_horizon
            self._chunk_periods = snapshot._chunk_periods
            self._clear_backlog()

    def add_entry(self, entry: Entry) -> None:
        """Account for a synced entry."""
        self._entry_count += 1
        if isinstance(entry, BlockEntry):
            self._add_batch(entry.batch)
        elif isinstance(entry, MetadataEntry):
            self._add_metadata(entry)

    def add_coverage(self, covered: RangeTable) -> None:
        """Account for the seconds of a segment that did not come from this store's log."""
        self._entry_count += 1
        self._unmerged_tables += (covered,)
        self.newest_second = max(self.newest_second, int(covered.ends.max()))

    def _add_batch(self, batch: BlockBatch) -> None:
        if (headers := self._unmerged_headers.get(key := (batch.hour, batch.id_offset))) is None:
            headers = self._unmerged_headers[key] = CompressedRows(HEADER_BYTES)
        headers.append_rows(batch.headers)
        if batch.end > self.newest_second:
            self.newest_second = batch.end
        header_bytes = headers.byte_count * len(self._unmerged_headers)
        self._check_backlog(header_bytes, _MAX_UNMERGED_HEADER_BYTES)

    def _add_metadata(self, entry: MetadataEntry) -> None:
        for record in entry.records:
            if isinstance(record, StateRecord):
                merge_records(self._state_summary, [record])
            # The state of obsolete envelopes also changes the tables.
            if not isinstance(record, StateRecord) or record.key == OBSOLETE_ENVELOPES_KEY:
                self._unmerged_records.append_rows(_encoder.encode(record))
                self._unmerged_record_count += 1
        if entry.lost_periods:
            self._add_lost_periods(entry.lost_periods)
        self._check_backlog(self._unmerged_records.byte_count, _MAX_UNMERGED_RECORD_BYTES)
        if entry.epoch is not NO_EPOCH:
            self.epoch = max(self.epoch, entry.epoch)

    def _add_lost_periods(self, lost_periods: dict[int, bytes]) -> None:
        """Adopt the encoded ranges. They are decoded only to merge them, or to cut expired ones."""
        adopted, merged = [], []
        for start, data in lost_periods.items():
            period = self._get_period(start)
            if not period.lost and start >= self._merged_horizon:
                adopted.append(msgspec.structs.replace(period, lost=data).replace_parts())
            elif period.lost != data:
                merged.append(Period(start, lost=data).decode_lost())
        self._replace_periods(adopted)
        self._merge_ranges(EMPTY_TABLE, RangeTable.from_tables(merged))

    def _check_backlog(self, byte_count: int, max_byte_count: int) -> None:
        if byte_count > _FORCED_MERGE_FACTOR * max_byte_count:
            self.build_summary()
        elif byte_count > max_byte_count:
            self.is_merge_due = True

    def _clear_backlog(self) -> None:
        self.is_merge_due = False
        self._unmerged_headers: dict[tuple[int, int], CompressedRows] = {}
        self._unmerged_tables: tuple[RangeTable, ...] = ()
        # The elements of a MessagePack array.
        self._unmerged_records = CompressedRows(1)
        self._unmerged_record_count = 0

    def _list_unmerged_blocks(self) -> RangeTable:
        tables = list(self._unmerged_tables)
        for (hour, id_offset), headers in self._unmerged_headers.items():
            columns = BlockTable.from_headers(headers.decompress_rows(), b"", id_offset).columns[:3]
            tables.append(RangeTable.from_columns(*columns).clip_seconds(hour, hour + HOUR_SECONDS))
        return RangeTable.from_tables(tables)

    def _merge_records(self, has_new_horizon: bool) -> RangeTable:
        """Merge the unmerged records into `_tables`, and return the lost ranges among them."""
        array_header = _ARRAY_32_MARKER + self._unmerged_record_count.to_bytes(4)
        records = _records_decoder.decode(array_header + self._unmerged_records.decompress_rows())
        lost = [
            (each.stream_id, each.start, each.end) for each in records if type(each) is LostRange
        ]
        if has_new_horizon or len(lost) < len(records):
            self._tables = self._tables.merge_records(
                [each for each in records if type(each) is not LostRange],
                self._state_summary.states,
                has_new_horizon=has_new_horizon,
            )
        return RangeTable.from_ranges(lost) if lost else EMPTY_TABLE

    def _merge_ranges(self, covered: RangeTable, lost: RangeTable) -> None:
        self._periods = self._periods.copy()
        for start, added in self._split_unexpired(covered):
            period = self._get_period(start)
            merged = RangeTable.from_tables([period.decode_covered(), added])
            self._periods[start] = period.replace_parts(covered=merged)
        for start, added in self._split_unexpired(lost):
            period = self._get_period(start)
            merged = RangeTable.from_tables([period.decode_lost(), added])
            self._periods[start] = period.replace_parts(lost=merged)

    def _split_unexpired(self, table: RangeTable) -> list[tuple[int, RangeTable]]:
        if not table.range_count:
            return []
        return list(table.clip_seconds(self._merged_horizon).split_periods(PERIOD_SECONDS))

    def _expire_seconds(self) -> None:
        horizon = self._merged_horizon = self.get_horizon()
        self._chunk_periods = None
        self._replace_periods(
            [
                period.replace_parts(
                    period.decode_covered().clip_seconds(horizon),
                    period.decode_lost().clip_seconds(horizon),
                )
                for start, period in self._periods.items()
                if start < horizon
            ]
        )

    def _set_chunks(self, chunk_periods: Mapping[int, bytes]) -> None:
        self._chunk_periods, horizon, changed = chunk_periods, self._merged_horizon, []
        for period in map(self._get_period, chunk_periods.keys() | self._periods.keys()):
            data = chunk_periods.get(period.start, b"")
            if period.start < horizon:
                headers = decode_headers(data)
                data = encode_headers([each for each in headers if not each.is_expired(horizon)])
            if data != period.chunks:
                changed.append(period.replace_parts(chunks=data))
        self._replace_periods(changed)

    def _get_period(self, start: int) -> Period:
        return self._periods.get(start) or Period(start)

    def _replace_periods(self, periods: list[Period]) -> None:
        merged = self._periods | {period.start: period for period in periods}
        self._periods = {start: period for start, period in merged.items() if period.byte_count}
