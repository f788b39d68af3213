"""The replicated facts of a link. Times are Unix seconds, and `end` is exclusive.

Records merge in any order with the same result, so replicas need no agreed log. Except in `Stream`,
`stream_id` is the id of a branch, which `protocol.streams` defines.
"""

import msgspec
import numpy as np

from rokstad.codec.packing import pack_symbols
from rokstad.protocol.rates import INITIAL_RATE, Rate, RateVersion
from rokstad.protocol.streams import get_address

# (epoch number, sequence number within the epoch)
Revision = tuple[int, int]
# Rate records up to the revision of this empty state record may have successors that are lost.
UNVERIFIED_RATES_KEY = "collector/unverified/1"
# The keys of the chunks that hold loaded and manual readings instead of the alarm log.
ENTRY_KEY_PREFIX = "entries/"
ENTRY_PART_PREFIX, ENTRY_PAGE_PREFIX = ENTRY_KEY_PREFIX + "part/", ENTRY_KEY_PREFIX + "page/"
# An empty state record that is written with a link's commits of entries. A restore brings it back
# first, so it shows that the entries are incomplete until the restore has ended.
HAS_ENTRIES_KEY = ENTRY_KEY_PREFIX + "mark/1"
# The state record with `series.part_deletion.Candidates`.
UNNAMED_PARTS_KEY = ENTRY_KEY_PREFIX + "unnamed/1"


class _Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class Block(_Record, frozen=True, tag=0):
    """Verified symbols of one sensor, in the format of `codec.packing`. Merged by union."""

    stream_id: int
    start: int
    end: int
    payload: bytes


class Stream(_Record, frozen=True, tag=8):
    """A device's stream, which a collector has verified. An owner stores it within a `Branch`.

    `start` is the end of the parent in the device's flash, or the first sample. A stream can be
    empty. Its id is unique only at its `address`.
    """

    stream_id: int
    address: int
    parent_id: int
    nonce: int
    start: int
    time_error: int


class Branch(_Record, frozen=True, tag=10):
    """The streams whose records are stored under `stream_id`. The greatest revision wins.

    `streams` has the newest ones and those with uncollected seconds, oldest first. Each supplies
    the seconds up to the start of the next.
    """

    stream_id: int
    revision: Revision
    streams: tuple[Stream, ...]

    @property
    def address(self) -> int:
        """The address of its installation."""
        return get_address(self.stream_id)


class TimeErrorRange(_Record, frozen=True, tag=11):
    """Seconds with a `time_error` above 0. Merged by union; the greatest error of a second wins.

    It is in the same write as the records that it describes.
    """

    stream_id: int
    start: int
    end: int
    time_error: int


class SeriesStart(_Record, frozen=True, tag=1):
    """The authenticated first timestamp of a branch. Merged by minimum."""

    stream_id: int
    start: int


class LostRange(_Record, frozen=True, tag=2):
    """Seconds that the sensor no longer holds. Merged by union; blocks take precedence."""

    stream_id: int
    start: int
    end: int


class RateRecord(_Record, frozen=True, tag=3):
    """A sensor's rate in use and its pending change. The greatest revision wins."""

    address: int
    revision: Revision
    active: Rate
    pending: Rate | None
    # The flash that a release before 0.3.0 has bound to the address, or 0.
    series_id: int = 0
    # The highest version that was active before. A new or restored flash has a lower one.
    previous_version: RateVersion = INITIAL_RATE.version
    # The stream that may be admitted. No beacon from `stream_second` on has confirmed another.
    stream_id: int = 0
    stream_second: int = 0

    @property
    def highest_version(self) -> RateVersion:
        """The highest version that any device at the address has confirmed."""
        return max(self.previous_version, self.active.version)


class StateRecord(_Record, frozen=True, tag=4):
    """A value that the owner keeps for its successors. The greatest revision of a key wins."""

    key: str
    revision: Revision
    value: bytes


class NewestReading(_Record, frozen=True, tag=6):
    """A verified reading ahead of its sensor's blocks. The greatest second of a sensor wins.

    It covers nothing: its second is requested, acknowledged and streamed as part of a block.
    """

    stream_id: int
    second: int
    symbol: int

    @property
    def start(self) -> int:
        """See `Block`."""
        return self.second

    @property
    def end(self) -> int:
        """See `Block`."""
        return self.second + 1

    @property
    def payload(self) -> bytes:
        """See `Block`."""
        return pack_symbols(np.array([self.symbol], np.int64))


class Envelope(_Record, frozen=True, tag=9):
    """The least, the greatest and the last symbol of a device's samples in `[start, end)`.

    It covers nothing, and is no reading. The range is within one installation, and can begin in an
    ancestor of the stream. Unless `is_complete`, some samples were overwritten or out of bounds.
    Merged by union, until `storage.envelopes` removes it.
    """

    stream_id: int
    start: int
    end: int
    minimum: int
    maximum: int
    last: int
    last_second: int
    is_complete: bool


class ChunkHeader(_Record, frozen=True):
    """Describes the entries with the sequence numbers `[start, end)` of one owner's alarm log.

    `recorded` and `sampled` are their least and greatest times by the two clocks.
    """

    key: str
    start: int
    end: int
    recorded: tuple[float, float]
    sampled: tuple[float, float]

    @property
    def has_readings(self) -> bool:
        """Whether it is a part of `storage.entry_parts` or a page of `series.entry_commits`."""
        return self.key.startswith(ENTRY_KEY_PREFIX)

    @property
    def is_tombstone(self) -> bool:
        """Whether it is the version of a part that `series.part_deletion` has deleted."""
        return self.start == self.end and self.key.startswith(ENTRY_PART_PREFIX)

    def is_expired(self, horizon: int) -> bool:
        """Return whether every entry precedes the retention `horizon` by both clocks."""
        return max(self.recorded[1], self.sampled[1]) < horizon


class LogChunk(_Record, frozen=True, tag=7):
    """Consecutive entries of the alarm log, or loaded readings. The greatest `end` of a key wins.

    A key has one writer, which only appends, so no merge can remove an entry.
    """

    header: ChunkHeader
    payload: bytes


# The records that hold symbols.
SymbolRecord = Block | NewestReading
Record = (
    Block
    | Stream
    | Branch
    | TimeErrorRange
    | SeriesStart
    | LostRange
    | RateRecord
    | StateRecord
    | NewestReading
    | LogChunk
    | Envelope
)


class LinkSummary(msgspec.Struct):
    """The merged records of a link, without payloads.

    The keys of `rates` are addresses, and the other integer keys are ids of branches.
    `covered` and `lost` hold sorted, disjoint `(start, end)` ranges.
    """

    covered: dict[int, list[tuple[int, int]]] = {}
    lost: dict[int, list[tuple[int, int]]] = {}
    series_starts: dict[int, int] = {}
    rates: dict[int, RateRecord] = {}
    states: dict[str, StateRecord] = {}
    newest: dict[int, NewestReading] = {}
    chunks: dict[str, ChunkHeader] = {}
    branches: dict[int, Branch] = {}
    time_errors: dict[int, tuple[TimeErrorRange, ...]] = {}
    envelopes: dict[int, tuple[Envelope, ...]] = {}

    @property
    def rate_revision(self) -> Revision:
        """The revision of the newest rate record."""
        return max((record.revision for record in self.rates.values()), default=(0, 0))
