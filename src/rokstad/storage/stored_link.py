"""What a store keeps in memory about one link."""

import copy

import msgspec

from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.protocol.records import LinkSummary, Record, StateRecord
from rokstad.storage.batches import HEADER_BYTES, BlockBatch, BlockTable
from rokstad.storage.compressed_rows import CompressedRows
from rokstad.storage.log import BlockEntry, Entry, MetadataEntry
from rokstad.storage.summary import get_horizon, get_newest_second, merge_hour, merge_records

# The block headers of about 11 minutes of a link of 300 sensors.
_MAX_UNMERGED_HEADER_BYTES = 1 << 16
# About 600 rate records.
_MAX_UNMERGED_RECORD_BYTES = 1 << 15
# At this multiple of either size a write merges, which bounds a store that has no archiver.
_FORCED_MERGE_FACTOR = 4
_ARRAY_32_MARKER = b"\xdd"

_decoder = msgspec.msgpack.Decoder(LinkSummary)
_records_decoder = msgspec.msgpack.Decoder(list[Record])
_encoder = msgspec.msgpack.Encoder()


class StoredLink:
    """A link's promised epoch and summary, without chunks. The caller serializes all calls.

    A replica rarely needs its summary. It is kept encoded, in an eighth of the memory, and new
    records are merged in bulk. Consecutive blocks of a sensor then cost one merge together.
    """

    __slots__ = (
        "_encoded_summary",
        "_entry_count",
        "_state_summary",
        "_unmerged_headers",
        "_unmerged_record_count",
        "_unmerged_records",
        "epoch",
        "is_merge_due",
        "newest_second",
    )

    def __init__(self, summary: LinkSummary | None = None, epoch: Epoch = NO_EPOCH) -> None:
        summary = summary or LinkSummary()
        # The states are always current, and are not part of the encoded summary.
        self._state_summary = LinkSummary(states=summary.states)
        self._encode_summary(summary)
        self._entry_count = 0
        self.epoch = epoch
        self.newest_second = get_newest_second(summary)

    def get_horizon(self) -> int:
        """Return the first second that has not expired."""
        return get_horizon(self._state_summary)

    def get_states(self) -> dict[str, StateRecord]:
        """Return a copy of the state records, by key."""
        return self._state_summary.states.copy()

    def build_summary(self) -> LinkSummary:
        """Merge everything that was added, and return a new copy of the summary."""
        summary = _decoder.decode(self._encoded_summary)
        array_header = _ARRAY_32_MARKER + self._unmerged_record_count.to_bytes(4)
        records = _records_decoder.decode(array_header + self._unmerged_records.decompress_rows())
        merge_records(summary, [*self._state_summary.states.values(), *records])
        for hour, headers in self._unmerged_headers.items():
            merge_hour(
                summary, hour, BlockTable.from_headers(headers.decompress_rows()).list_runs()
            )
        if self._unmerged_headers or self._unmerged_record_count:
            self._encode_summary(summary)
        return summary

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
            self._set_summary(snapshot._encoded_summary)

    def add_entry(self, entry: Entry) -> None:
        """Account for a synced entry."""
        self._entry_count += 1
        if isinstance(entry, BlockEntry):
            self._add_batch(entry.batch)
        elif isinstance(entry, MetadataEntry):
            self._add_metadata(entry)

    def _add_batch(self, batch: BlockBatch) -> None:
        if (headers := self._unmerged_headers.get(batch.hour)) is None:
            headers = self._unmerged_headers[batch.hour] = CompressedRows(HEADER_BYTES)
        headers.append_rows(batch.headers)
        if batch.end > self.newest_second:
            self.newest_second = batch.end
        header_bytes = headers.byte_count * len(self._unmerged_headers)
        self._check_backlog(header_bytes, _MAX_UNMERGED_HEADER_BYTES)

    def _add_metadata(self, entry: MetadataEntry) -> None:
        for record in entry.records:
            if isinstance(record, StateRecord):
                merge_records(self._state_summary, [record])
            else:
                self._unmerged_records.append_rows(_encoder.encode(record))
                self._unmerged_record_count += 1
        self._check_backlog(self._unmerged_records.byte_count, _MAX_UNMERGED_RECORD_BYTES)
        if entry.epoch is not NO_EPOCH:
            self.epoch = max(self.epoch, entry.epoch)

    def _check_backlog(self, byte_count: int, max_byte_count: int) -> None:
        if byte_count > _FORCED_MERGE_FACTOR * max_byte_count:
            self.build_summary()
        elif byte_count > max_byte_count:
            self.is_merge_due = True

    def _encode_summary(self, summary: LinkSummary) -> None:
        self._set_summary(_encoder.encode(msgspec.structs.replace(summary, states={})))

    def _set_summary(self, encoded_summary: bytes) -> None:
        self.is_merge_due = False
        self._encoded_summary = encoded_summary
        self._unmerged_headers: dict[int, CompressedRows] = {}
        # The elements of a MessagePack array.
        self._unmerged_records = CompressedRows(1)
        self._unmerged_record_count = 0
