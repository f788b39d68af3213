"""Messages between the node that serves a consumer and the owners of the links.

Every request is self-contained and read-only. An owner keeps no state per consumer, so a request
can be repeated to any later owner. The version is part of the channel names.
"""

import msgspec
import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.packing import unpack_symbols
from rokstad.collector.status import LinkStatus, SensorStatus
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.grids import Grid
from rokstad.delivery.radio_paths import PathSummary
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.records import Block, TimeErrorRange
from rokstad.protocol.value_batches import ValueRecord
from rokstad.series.entry_index import Piece

# (address, start, end)
Span = tuple[int, int, int]


class _Message(msgspec.Struct, array_like=True):
    pass


class EntryBlock(_Message, gc=False):
    """All entries of an address in `[start, end)`. `payload` has their packed seconds."""

    stream_id: int
    start: int
    end: int
    payload: bytes = b""
    values: bytes = b""

    def unpack_rows(self) -> tuple[IntArray, FloatArray]:
        """Return the seconds and the values."""
        return unpack_symbols([self.payload]), np.frombuffer(self.values)


class LinkPoll(_Message):
    """A stream's next second per address, in the format of `codec.packing`.

    An address that the stream does not read has MAX_SECOND. `superseded` lists the installations
    whose successor the stream cannot read until they are complete. `revision` is that of the link's
    newest correction. An owner with another one does not answer. `known_version` is that of the
    previous answer, if that left nothing to read at these positions.

    `entry_revision` is the revision of the link's entries that the stream has, if any.
    `input_positions` and `ending_inputs` are like `positions` and `superseded`, for the inputs of
    its formulas. With `early_sequence`, it also asks for their records that follow a gap.
    """

    positions: bytes
    superseded: set[int]
    revision: int = 0
    known_version: int | None = None
    entry_revision: int | None = None
    input_positions: bytes = b""
    ending_inputs: set[int] = set()
    early_sequence: int | None = None


class PollRequest(_Message):
    """Asks for about `max_rows` readings at most, waiting up to `wait_seconds` for the first.

    One that `is_deferrable` waits that long in any case, unless a crossing or an entry arrives.
    """

    links: dict[str, LinkPoll]
    max_rows: int
    wait_seconds: float
    is_deferrable: bool = False


class LinkDelta(_Message):
    """The readings that follow a `LinkPoll`, contiguous and in time order per address.

    `waiting` has the undecoded second that blocks an address, or None if its series start is
    unknown. `has_more` is true if another poll would return readings at once. `completed` lists
    the superseded installations that have no second at or after the polled position.
    `link_second` is the owner's estimate of the link's current time. `time_errors` has the
    seconds of `blocks` with an uncertain time. `version` identifies the link's state. With
    `is_unchanged`, that is the poll's `known_version`: the previous waits hold, and nothing is new.

    An address has `entries` or `blocks`, not both. `changes` has, by sensor id, the seconds whose
    entries may differ between the poll's `entry_revision` and this one.
    """

    blocks: list[Block] = []
    waiting: dict[int, int | None] = {}
    has_more: bool = False
    completed: list[int] = []
    link_second: int = 0
    time_errors: list[TimeErrorRange] = []
    version: int | None = None
    is_unchanged: bool = False
    entries: list[EntryBlock] = []
    entry_revision: int = 0
    changes: dict[str, list[Range]] = {}
    inputs: "LinkDelta | None" = None
    early_records: list[ValueRecord] = []
    early_sequence: int = 0


class ReadRequest(_Message):
    """Asks for the readings of `spans`, or with `grid` for their aggregates.

    Aggregates count the readings in `flagged`, which is keyed by address, as invalid. `sensors`
    has the sender's installations by address, since the owner may lack a confirmed change.
    The sender asks for its progress by `read_id`.
    """

    link: str
    spans: list[Span]
    grid: Grid | None
    flagged: dict[int, list[Range]] = {}
    sensors: dict[int, SensorInfo] = {}
    read_id: int = 0
    is_device_query: bool = False
    branch_id: int | None = None
    # Unless None, the reply has `delivery.sparse_rows`, as of this revision of the link's entries.
    entry_revision: int | None = None

    def add_span(self, sensor: SensorInfo, start: int, end: int, flags: AnnotationIndex) -> None:
        """Ask for the seconds `[start, end)` of `sensor` too."""
        self.spans.append((sensor.address, start, end))
        if sensor.address not in self.sensors:
            self.sensors[sensor.address] = msgspec.structs.replace(
                sensor,
                description="",
                attributes=(),
                changes=(),
                sealed_gaps=None,
                recovered_ranges=(),
            )
        for flagged in flags.find_flagged_ranges(sensor, start, end):
            add_range(self.flagged.setdefault(sensor.address, []), *flagged)


class GatherRequest(_Message):
    """Asks for metadata of several links. The reply omits links for which it has no answer."""

    addresses: dict[str, list[int]]
    start: int = MIN_SECOND
    end: int = MAX_SECOND
    # Whether an owner may answer without a read quorum.
    is_partial: bool = False
    # By link: the checksum of the installations at `addresses`. An owner whose inventory gives
    # another one does not answer.
    checksums: dict[str, int] = {}
    # Whether extents include excluded readings, and the one branch that they are to have.
    is_device_query: bool = False
    branch_id: int | None = None
    # By link and address: the seconds whose readings extremes omit.
    flagged: dict[str, dict[int, list[Range]]] = {}
    # For `SHORT_READ`: the only address's span from `start` to `end`.
    read: ReadRequest | None = None
    # By link: the revision of its entries that extents are to have, instead of the newest.
    entry_revisions: dict[str, int] | None = None


class LinkExtents(_Message):
    """By address, the seconds that each have a row, and the pieces of those that have few.

    `content` is the reply to a `ReadRequest` of `spans`, if it has any.
    """

    ranges: dict[int, Range]
    pieces: dict[int, list[Piece]] = {}
    entry_revision: int = 0
    spans: list[Span] = []
    content: bytes = b""


class SensorReport(_Message):
    """The state of one installation at the link time `link_second`."""

    status: SensorStatus | None
    series_start: int | None
    age: int | None
    is_drifting: bool | None = None
    drift_score: float | None = None
    is_weak: bool = False
    link_second: int | None = None
    # The retention has deleted the link's seconds before this one.
    horizon: int = MIN_SECOND


class LatestReport(_Message):
    """The newest verified reading of one installation. `value` is NaN for no sample."""

    second: int
    value: float
    age: int
    time_error: int = 0
    # That of an exact or a computed value. None stands for the installation's.
    error_bound: float | None = None
    # A formula has no value for its inputs.
    is_invalid: bool = False


class LinkReport(_Message):
    """The state of a link whose owner has just heard from a majority of its replicas."""

    epoch: int
    is_recovered: bool
    status: LinkStatus | None
    gateway_idle_seconds: float | None
    age: int | None
    drifting_count: int | None
    paths: PathSummary | None = None
    link_second: int | None = None


class NodeReport(_Message):
    """The links that a node serves, and those of which its replica is not yet recovered."""

    links: dict[str, LinkReport]
    recovering_links: list[str]
