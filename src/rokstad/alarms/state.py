"""A link's replicated alarm state and its encoding as state records.

The alarms, the evaluated ranges and the unsent notifications are in one record, so a new owner
always loads a consistent checkpoint: it evaluates exactly the readings that the alarms lack.
"""

import hashlib
from bisect import bisect_left
from collections.abc import Mapping
from typing import Literal, TypeVar

import msgspec
import pyarrow as pa

from rokstad.alarms.boundaries import RangeBoundaries
from rokstad.alarms.chunks import KnownChunks
from rokstad.alarms.event_ids import RecurringCauses
from rokstad.alarms.event_log import EventLog, select_own_pages
from rokstad.alarms.legacy_notifications import RefusedEvent, convert_cursors
from rokstad.alarms.model import Alarm, Condition, LogEntry, Sample, Threshold
from rokstad.alarms.moves import Predecessor
from rokstad.alarms.persistence import Run
from rokstad.alarms.shelves import SeriesShelves
from rokstad.alarms.table import AlarmTable
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.records import NewestReading, Revision
from rokstad.storage.coverage import MIN_SECOND

CHECKPOINT_KEY = "alarms/checkpoint"
UNSENT_KEY = "alarms/unsent"
_PAGE_KEY_PREFIX = "alarms/log/"

_codec = pa.Codec("zstd", compression_level=1)

_Value = TypeVar("_Value")


class ComparedRanges(msgspec.Struct, array_like=True):
    """The seconds whose readings were compared with those `window_seconds` earlier."""

    window_seconds: int
    ranges: list[Range]


class Progress(msgspec.Struct, array_like=True):
    """How far evaluation has come. Keys are addresses, and ends are exclusive seconds."""

    evaluated: dict[int, list[Range]] = {}
    compared: dict[int, ComparedRanges] = {}
    boundaries: dict[int, dict[Condition, RangeBoundaries]] = {}
    # Unused. Version 1 has this field at this position.
    drift_revisions: dict[int, Revision] = {}
    # For a sensor whose newest seconds have no value: the second since which it has had none.
    silent_since: dict[int, int] = {}
    # The end of the link's newest block, and the second from which no-data timeouts count.
    newest_end: int | None = None
    resumed_at: int = 0
    # The addresses for which each threshold is in force, so that a new owner detects a change.
    threshold_addresses: dict[Threshold, list[int]] = {}
    # The start of the newest alarm condition that was applied, by condition and address.
    condition_starts: dict[Condition, dict[int, int]] = {}
    # The id of the last action that was taken from the configuration's queue.
    action_id: str = ""
    # For conditions with a persistence time: the extensible runs, by a series' newest address.
    runs: dict[int, dict[Condition, list[Run]]] = {}
    # The first known value after the silence of a no-data alarm, until none can precede it.
    return_seconds: dict[int, int] = {}
    # The second of the last `NewestReading` that was evaluated.
    newest_seconds: dict[int, int] = {}
    # The link time that decides which installations are in service.
    service_second: int | None = None
    # The pauses between the link's blocks that can delay a no-data alarm: (start, end, was_dead).
    outages: list[tuple[int, int, bool]] = []
    # For how long owners have observed that the link is overdue, without raising `dead_link`.
    overdue_seconds: int = 0
    # The `newest_end` of the last checkpoint before version 4. No alarm spans an earlier change.
    legacy_end: int = MIN_SECOND
    # For each threshold: the `newest_end` when it last came into force for evaluated sensors.
    threshold_starts: dict[Threshold, int] = {}
    # The addresses that a move has begun, and whose series has its former silence or a value.
    known_silence_addresses: list[int] = []
    # For an address that a move has begun: the `newest_samples` of its complete `StateTransfer`.
    moved_samples: dict[int, dict[int, Sample]] = {}
    # On a link that has never delivered: (second, `overdue_seconds`) of each clock's last check.
    overdue_checks: dict[bool, tuple[int, int]] = {}
    # For an address that a move has begun: the shelves of its series on the former link.
    moved_shelves: dict[int, SeriesShelves] = {}
    # For a series without a value yet: the thresholds that have been in force since before its
    # start. They do not apply to `moved_samples`.
    move_thresholds: dict[int, list[Threshold]] = {}
    # Evaluated readings that no block may have stored yet, with which a new limit is compared.
    newest_readings: dict[int, list[NewestReading]] = {}
    # For a limit that was loosened: the end of the seconds before that, and the level below which
    # a reading of those seconds clears.
    former_clear_levels: dict[int, dict[Condition, tuple[int, float]]] = {}
    # See `AlarmTable.get_forgotten_end`.
    forgotten_ends: dict[int, int] = {}
    # The (valid_min, valid_max) of the addresses that have one. None before the first update.
    valid_ranges: dict[int, tuple[float | None, float | None]] | None = None
    # On a link without a radio: the revisions that the evaluated rows have, of the entries on each
    # link of their inputs, and of the register.
    entry_revisions: dict[str, int] = {}
    register_revision: int | None = None
    # Its addresses whose rows follow from entries alone.
    entered_addresses: list[int] = []

    def get_value_end(self, address: int) -> int | None:
        """Return the second after the newest value of `address`, or that of its first silence."""
        ranges = self.evaluated.get(address)
        return self.silent_since.get(address, ranges[-1][1] if ranges else None)

    def get_ranges(self, address: int, condition: Condition) -> list[Range]:
        """Return the evaluated ranges of a limit or rate-of-change `condition` that is in force."""
        if condition == "rate_of_change":
            return self.compared[address].ranges
        return self.evaluated.get(address, [])

    def replace_newest_reading(self, address: int, second: int) -> None:
        """Note that the newest reading of `second` is evaluated, and forget the previous one.

        That one stays only if it raised or cleared a condition, so a backlog adds no other ranges.
        """
        previous = self.newest_seconds.get(address, second)
        self.newest_seconds[address] = max(previous, second)
        self._forget_second(address, previous, self.evaluated[address])
        if compared := self.compared.get(address):
            self._forget_second(address, previous, compared.ranges)

    def forget_series(self, address: int) -> None:
        """Count no second of `address` as evaluated."""
        tables = self.evaluated, self.boundaries, self.silent_since, self.newest_seconds
        for table in (*tables, self.newest_readings):
            table.pop(address, None)
        self.runs.get(address, {}).clear()
        if compared := self.compared.get(address):
            compared.ranges.clear()

    def fill_gap(self, address: int, ranges: list[Range], gap: Range) -> None:
        """Join two of the evaluated or the compared `ranges` over a `gap` without readings."""
        add_range(ranges, *gap)
        by_condition = self.boundaries.get(address, {})
        for condition, boundaries in list(by_condition.items()):
            if self.get_ranges(address, condition) is ranges:
                boundaries.insert_range(ranges, *gap, None)
                if not boundaries.by_start:
                    del by_condition[condition]
        if not by_condition:
            self.boundaries.pop(address, None)

    def _forget_second(self, address: int, second: int, ranges: list[Range]) -> None:
        index = bisect_left(ranges, (second, second + 1))
        if index + 1 >= len(ranges) or ranges[index] != (second, second + 1):
            return
        boundaries = [
            each
            for condition, each in self.boundaries.get(address, {}).items()
            if self.get_ranges(address, condition) is ranges
        ]
        if not all(each.is_redundant(ranges, index) for each in boundaries):
            return
        del ranges[index]
        for each in boundaries:
            each.by_start.pop(second, None)
        for condition, runs in self.runs.get(address, {}).items():
            if self.get_ranges(address, condition) is ranges:
                runs[:] = [run for run in runs if run.start != second]


class _Checkpoint(msgspec.Struct, array_like=True):
    # Earlier versions lack only trailing fields, which have defaults.
    version: Literal[1, 2, 3, 4, 5] = 5
    progress: Progress = msgspec.field(default_factory=Progress)
    alarms: list[Alarm] = []
    tail: list[LogEntry] = []
    # Empty from version 5, like the three fields before `unsent_ranges`.
    cursors: dict[str, int] = {}
    archived_sequence: int = 0
    page_checksums: dict[int, int] = {}
    recurring_causes: list[RecurringCauses] = []
    chunks: KnownChunks = msgspec.field(default_factory=KnownChunks)
    refused_events: dict[str, list[RefusedEvent]] = {}
    early_sequences: dict[str, set[int]] = {}
    spilled_ranges: dict[str, list[Range]] = {}
    unsent_ranges: dict[str, list[Range]] = {}


class _UnsentRanges(msgspec.Struct, array_like=True):
    """Replaces the `unsent_ranges` of the checkpoint whose value has `checkpoint_digest`."""

    version: Literal[1]
    checkpoint_digest: bytes
    ranges: dict[str, list[Range]]


class _Page(msgspec.Struct, array_like=True):
    version: Literal[1, 2, 3, 4]
    events: list[LogEntry]


class _Compressed(msgspec.Struct):
    """It is encoded as a map, which tells it from the plain array of an earlier release."""

    size: int
    zstd: bytes


_value_decoder = msgspec.msgpack.Decoder(_Compressed | list[msgspec.Raw])


class LinkAlarmState:
    """The state decoded from the values of a link's state records, by key."""

    def __init__(self, link: str, values: Mapping[str, bytes]) -> None:
        checkpoint = _Checkpoint()
        if CHECKPOINT_KEY in values:
            checkpoint = _decode_value(values[CHECKPOINT_KEY], _Checkpoint)
            if UNSENT_KEY in values:
                unsent = msgspec.msgpack.decode(values[UNSENT_KEY], type=_UnsentRanges)
                if unsent.checkpoint_digest == _compute_digest(values[CHECKPOINT_KEY]):
                    checkpoint.unsent_ranges = unsent.ranges
        pages = {
            int(key.removeprefix(_PAGE_KEY_PREFIX)): _decode_value(data, _Page).events
            for key, data in values.items()
            if key.startswith(_PAGE_KEY_PREFIX)
        }
        if checkpoint.version >= 4:
            pages = select_own_pages(pages, checkpoint.page_checksums, checkpoint.tail)
        self.progress, self.chunks = checkpoint.progress, checkpoint.chunks
        self.log = EventLog(
            pages,
            checkpoint.tail,
            checkpoint.unsent_ranges,
            checkpoint.archived_sequence,
            checkpoint.recurring_causes,
        )
        convert_cursors(
            self.log,
            checkpoint.cursors,
            checkpoint.refused_events,
            checkpoint.early_sequences,
            checkpoint.spilled_ranges,
        )
        if checkpoint.version < 4:
            self.chunks.legacy_sequence = self.log.next_sequence
            self.progress.legacy_end = self.progress.newest_end or MIN_SECOND
        # The first timestamp of each address for which it is known. It is not encoded.
        self.series_starts: Mapping[int, int] = {}
        # See `LinkMoves`. They follow from the configuration, and are not encoded either.
        self.predecessors: dict[int, list[Predecessor]] = {}
        self.waiting_addresses: frozenset[int] = frozenset()
        shelves, forgotten_ends = self.progress.moved_shelves, self.progress.forgotten_ends
        self.table = AlarmTable(link, checkpoint.alarms, self.log, shelves, forgotten_ends)

    def encode_checkpoint(self) -> bytes:
        """Return the value of `CHECKPOINT_KEY`."""
        self.table.remove_closed_alarms(self._can_late_block_extend)
        alarms = self.table.get_alarms()
        self.log.save_old_causes()
        checkpoint = _Checkpoint(
            progress=self.progress,
            alarms=alarms,
            tail=self.log.get_tail(),
            archived_sequence=self.log.archived_sequence,
            page_checksums=self.log.page_checksums,
            recurring_causes=list(filter(self._can_cause_recur, self.log.ids.saved.values())),
            chunks=self.chunks,
            unsent_ranges=self.log.unsent_ranges,
        )
        return _encode_value(checkpoint)

    def encode_unsent_ranges(self, checkpoint: bytes) -> bytes:
        """Return the value of `UNSENT_KEY`. `checkpoint` must have all committed entries."""
        digest = _compute_digest(checkpoint)
        return msgspec.msgpack.encode(_UnsentRanges(1, digest, self.log.unsent_ranges))

    def _can_cause_recur(self, causes: RecurringCauses) -> bool:
        """An alarm can be raised again with an old start, but does not end before newer values."""
        if causes.type == "raised" or isinstance(causes.scope, str):
            return True
        end = self.progress.get_value_end(causes.address)
        return end is None or end <= causes.scope + 1

    def _can_late_block_extend(self, alarm: Alarm) -> bool:
        if alarm.peak.value is None:
            return False
        ranges = self.progress.evaluated.get(alarm.address, ())
        has_gaps = len(ranges) > 1 or any(
            self.series_starts.get(alarm.address, start) < start for start, _ in ranges
        )
        compared = self.progress.compared.get(alarm.address)
        return (
            has_gaps
            or (compared is not None and len(compared.ranges) > 1)
            or alarm.trigger.condition in self.progress.boundaries.get(alarm.address, ())
        )


def encode_page(slot: int, events: list[LogEntry]) -> tuple[str, bytes]:
    """Return the key and value of the state record of a log page."""
    return f"{_PAGE_KEY_PREFIX}{slot}", _encode_value(_Page(4, events))


def _compute_digest(checkpoint: bytes) -> bytes:
    return hashlib.blake2b(checkpoint, digest_size=8).digest()


def _encode_value(value: _Checkpoint | _Page) -> bytes:
    data = msgspec.msgpack.encode(value)
    return msgspec.msgpack.encode(_Compressed(len(data), _codec.compress(data, asbytes=True)))


def _decode_value(data: bytes, value_type: type[_Value]) -> _Value:
    if isinstance(compressed := _value_decoder.decode(data), _Compressed):
        data = _codec.decompress(compressed.zstd, compressed.size, asbytes=True)
    return msgspec.msgpack.decode(data, type=value_type)
