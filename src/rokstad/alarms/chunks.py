"""The permanent alarm log of a link, as append-only records of its replication.

Each owner appends to chunks of its own. One that continues from an old checkpoint repeats sequence
numbers, so its chunks *overlap* those of the branch that it has not seen. The log keeps both.
"""

import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from operator import attrgetter
from typing import Literal

import msgspec

from rokstad.alarms.model import ActionEvent, LogEntry
from rokstad.protocol.ranges import Range
from rokstad.protocol.records import ChunkHeader, LogChunk

# The entries of a full chunk. Each commit writes the open chunk again, at about 28 bytes an entry.
CHUNK_ENTRY_COUNT = 256
# A chunk expires as a whole, so it takes no entry this long after its first.
_MAX_CHUNK_SECONDS = 7 * 86_400
# A checkpoint lists the chunks of this last period by key. A branch that returns later than that
# is in the log, but no longer changes an alarm or sends an event.
_MAX_MERGE_SECONDS = 30 * 86_400

Clock = Literal["recorded", "sampled"]


class ChunkContent(msgspec.Struct, array_like=True):
    """When it was written, every channel had taken the entries before `notified_sequence`."""

    # Earlier versions lack only trailing fields, which have defaults.
    version: Literal[1, 2, 3]
    entries: list[LogEntry]
    notified_sequence: int = 0


class KnownChunks(msgspec.Struct, array_like=True):
    """The chunks that a checkpoint accounts for: by key, the sequence number up to which."""

    # Earlier releases wrote the chunks that end by this sequence number. They count as own.
    legacy_sequence: int = 0
    own_ends: dict[str, int] = {}
    merged_ends: dict[str, int] = {}
    # The own sequence numbers from each divergence to its merge, which can repeat merged events.
    diverged_ranges: list[Range] = []
    # The chunks that end by both this sequence number and this time count as own too.
    settled_sequence: int = 0
    settled_time: float = 0.0

    def get_own_end(self, header: ChunkHeader) -> int:
        """Return the end of the part of a chunk that is in the checkpoint's own branch."""
        is_unlisted = header.end <= self.legacy_sequence or self._is_settled(header)
        return self.own_ends.get(header.key, header.end if is_unlisted else header.start)

    def get_known_end(self, header: ChunkHeader) -> int:
        """Return the end of the part of a chunk that needs no merge."""
        return max(self.get_own_end(header), self.merged_ends.get(header.key, 0))

    def settle_chunks(
        self, headers: Mapping[str, ChunkHeader], notified_sequence: int, *, now: float
    ) -> None:
        """Stop listing the old and the expired chunks. `headers` must be all that the link has.

        A chunk with an entry from `notified_sequence` on stays listed, for the channels to read.
        """
        start = min((each.start for each in headers.values()), default=0)
        max_time = now - _MAX_MERGE_SECONDS
        for header in filter(None, map(headers.get, self.own_ends)):
            if header.end <= notified_sequence and header.recorded[1] <= max_time:
                self.settled_sequence = max(self.settled_sequence, header.end)
                self.settled_time = max(self.settled_time, header.recorded[1])
        self.own_ends, self.merged_ends = (
            {
                key: end
                for key, end in ends.items()
                if end > start and not (key in headers and self._is_settled(headers[key]))
            }
            for ends in (self.own_ends, self.merged_ends)
        )
        self.diverged_ranges = [each for each in self.diverged_ranges if each[1] > start]

    def _is_settled(self, header: ChunkHeader) -> bool:
        return header.end <= self.settled_sequence and header.recorded[1] <= self.settled_time


class ChunkWriter:
    """Divides consecutive entries into chunks. `create_key` never returns a key twice."""

    def __init__(self, create_key: Callable[[], str]) -> None:
        self._create_key = create_key
        self._key = create_key()
        self._entries: list[LogEntry] = []

    def append_entries(
        self, entries: Iterable[LogEntry], notified_sequence: int = 0
    ) -> list[LogChunk]:
        """Return the chunks that `entries` begin or extend."""
        changed = {}
        for entry in entries:
            if self._entries and not self._can_append(entry):
                self._key, self._entries = self._create_key(), []
            self._entries.append(entry)
            changed[self._key] = self._entries
        return [_encode_chunk(key, each, notified_sequence) for key, each in changed.items()]

    def _can_append(self, entry: LogEntry) -> bool:
        age = get_entry_time(entry, "recorded") - get_entry_time(self._entries[0], "recorded")
        is_next = entry.sequence == self._entries[-1].sequence + 1
        return is_next and len(self._entries) < CHUNK_ENTRY_COUNT and age < _MAX_CHUNK_SECONDS


def get_entry_time(entry: LogEntry, clock: Clock) -> float:
    """Return when `entry` was recorded, or the sample time of the occurrence that it concerns."""
    if isinstance(entry, ActionEvent):
        return entry.action.wall_time
    return (
        entry.wall_time if clock == "recorded" else (entry.sample or entry.alarm.last_raise).second
    )


def decode_entries(chunk: LogChunk) -> list[LogEntry]:
    """Return the entries of `chunk`."""
    return decode_content(chunk).entries


def decode_content(chunk: LogChunk) -> ChunkContent:
    """Return the payload of `chunk`."""
    return msgspec.msgpack.decode(zlib.decompress(chunk.payload), type=ChunkContent)


def find_overlaps(
    headers: Iterable[ChunkHeader], joined: Sequence[Range] = ()
) -> dict[str, list[ChunkHeader]]:
    """Return the group of each chunk that shares sequence numbers with another, oldest first.

    The chunks that intersect one of the ranges `joined` are in one group too.
    """
    groups: list[list[ChunkHeader]] = []
    end = 0
    for header in sorted(headers, key=attrgetter("start")):
        if header.start >= end:
            groups.append([])
        groups[-1].append(header)
        end = max(end, header.end, *(last for first, last in joined if first < header.end))
    ordered = (sorted(each, key=attrgetter("recorded", "key")) for each in groups if len(each) > 1)
    return {header.key: group for group in ordered for header in group}


def _encode_chunk(key: str, entries: list[LogEntry], notified_sequence: int) -> LogChunk:
    def get_time_range(clock: Clock) -> tuple[float, float]:
        times = [float(get_entry_time(entry, clock)) for entry in entries]
        return min(times), max(times)

    start, end = entries[0].sequence, entries[-1].sequence + 1
    header = ChunkHeader(key, start, end, get_time_range("recorded"), get_time_range("sampled"))
    content = ChunkContent(3, entries, notified_sequence)
    return LogChunk(header, zlib.compress(msgspec.msgpack.encode(content)))
