"""Messages of the data plane. Any of them may be lost, duplicated, delayed or reordered."""

from typing import Annotated, ClassVar

import msgspec

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.protocol.link import (
    Packet,
    RadioBudget,
)
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.radio_limits import validate_budget
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LogChunk
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR
from rokstad.protocol.witness import Witness, WitnessUpdate
from rokstad.replication.comparison import SummaryPage, SummaryQuery
from rokstad.replication.epochs import EPOCH_FIELD_LIMIT
from rokstad.storage.batches import PackedRecord
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND
from rokstad.storage.segment_transfer import Piece

CHANNEL = "collection"
MAX_REQUEST_RANGES = 4096
# About 500 kB of the alarm log.
MAX_REQUEST_CHUNKS = 16
# The number of ticks that a gateway sends ahead of the owner's answers.
TICK_WINDOW = 16
# The number of ticks over which a gateway counts the packets that it receives.
RECENT_TICKS = 30
# A gateway's epoch number is below this, so that an owner can always pick a higher one.
GATEWAY_EPOCH_LIMIT = EPOCH_FIELD_LIMIT // 2

_Second = Annotated[int, msgspec.Meta(ge=MIN_SECOND, le=MAX_SECOND)]


class _Message(msgspec.Struct, frozen=True, array_like=True, gc=False):
    # Whether the message serves repair or a history load, and so yields to all others.
    is_bulk: ClassVar[bool] = False


class _BulkMessage(_Message, frozen=True):
    is_bulk: ClassVar[bool] = True


class EpochQuery(_Message, frozen=True, tag=0):
    """A candidate asks a replica for its promise."""

    request_id: int


class EpochReport(_Message, frozen=True, tag=1):
    """`active_owner` is the owner from which the replica has heard recently."""

    request_id: int
    promised: Epoch
    token: int
    active_owner: str | None
    unix_second: _Second


class OwnerRequest(_Message, frozen=True):
    """A request that a replica executes only if its promise admits `epoch`."""

    epoch: Epoch
    round_number: int
    sequence: int


class Claim(OwnerRequest, frozen=True, tag=2):
    """Sync the epoch and answer `query`. An owner repeats it to refresh the replica's report."""

    query: SummaryQuery


class Write(OwnerRequest, frozen=True, tag=3):
    """Sync `records`. The writes of an epoch have consecutive sequence numbers from 1.

    With `may_wait`, the replica can delay the sync by `BATCH_DELAY_SECONDS`.
    """

    records: list[PackedRecord]
    may_wait: bool = False


class Heartbeat(OwnerRequest, frozen=True, tag=4):
    """Confirm the epoch. `committed_sequence` reveals writes that the replica has missed."""

    committed_sequence: int
    # Whether the vote may wait for those of the same frame's writes.
    may_wait: bool = False


class Vote(_Message, frozen=True):
    """The answer to an `OwnerRequest`. See `cluster.quorum` for `token` and `round_number`."""

    epoch: Epoch
    round_number: int
    sequence: int
    token: int
    is_recovered: bool


class ClaimVote(Vote, frozen=True, tag=5):
    """`page` reflects every write of a lower epoch that the replica will ever confirm."""

    page: SummaryPage
    # Whether the replica started without the link on its disk, and has synced no write since.
    has_empty_disk: bool = False


class WriteVote(Vote, frozen=True, tag=6):
    """The write is on the replica's disk."""


class HeartbeatVote(Vote, frozen=True, tag=7):
    """The replica has promised no higher epoch."""


class Refusal(_Message, frozen=True, tag=8):
    """The replica has refused a request because it has promised another epoch."""

    promised: Epoch


class SummaryRequest(_BulkMessage, frozen=True, tag=9):
    """Asks for a page of a summary. A recovering sender names its `incarnation`."""

    request_id: int
    incarnation: int | None
    query: SummaryQuery


class SummaryReply(_BulkMessage, frozen=True, tag=10):
    """What a replica has on disk. It has no segment with a second from `sealed_end` on."""

    request_id: int
    promised: Epoch
    is_recovered: bool
    page: SummaryPage
    sealed_end: _Second


class LinkAbsent(_BulkMessage, frozen=True, tag=30):
    """Answers a `SummaryRequest` for a link that the node does not store."""

    request_id: int


class Probe(_Message, frozen=True, tag=40):
    """Asks for an echo after the votes for all earlier requests. See `replication.probes`.

    `nonce` is random for each start of the node that probes, and `time` is its clock.
    """

    nonce: int
    time: float
    is_echo: bool = False


class BulkProbe(Probe, frozen=True, tag=41):
    """Asks for an echo after the replies to all earlier bulk requests."""

    is_bulk: ClassVar[bool] = True


class RepairHint(_BulkMessage, frozen=True, tag=11):
    """`sources` hold records that the receiver lacks."""

    sources: list[str]


class BlockRequest(_BulkMessage, frozen=True, tag=12):
    """Asks for a bounded prefix of the stored (address, start, end) ranges, and for chunks."""

    request_id: int
    ranges: Annotated[
        list[tuple[int, _Second, _Second]], msgspec.Meta(max_length=MAX_REQUEST_RANGES)
    ]
    is_history: bool
    chunk_keys: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_REQUEST_CHUNKS)] = ()


class BlockReply(_BulkMessage, frozen=True, tag=13):
    """`request_id` and `is_history` are those of the request."""

    request_id: int
    blocks: list[Block]
    is_history: bool
    is_recovered: bool
    chunks: list[LogChunk] = []


class SegmentRequest(_BulkMessage, frozen=True, tag=50):
    """Asks for segments with seconds of `[start, end)`. `held` is the sender's `Period.covered`."""

    request_id: int
    period_start: _Second
    held: bytes
    start: _Second
    end: _Second


class SegmentReply(_BulkMessage, frozen=True, tag=51):
    """See `storage.segment_transfer.offer_segments`."""

    request_id: int
    offers: list[bytes]


class PieceRequest(_BulkMessage, frozen=True, tag=52):
    """See `storage.segment_transfer.read_piece`."""

    request_id: int
    piece: Piece
    verifies: bool


class PieceReply(_BulkMessage, frozen=True, tag=53):
    """`data` is empty if the segment is damaged or has been replaced."""

    request_id: int
    data: bytes


class SideBlocks(_Message, frozen=True, tag=14):
    """Newly verified blocks, for the owners of the other links of a neighbourhood."""

    blocks: list[Block]


class GatewayStalled(_Message, frozen=True, tag=15):
    """A replica tells the owner that the link's gateway gets no answers."""


class _GatewayRequest(_Message, frozen=True):
    """`session` is random for each start of a gateway, and `epoch` is the highest it knows."""

    session: int
    epoch: Epoch

    def __post_init__(self) -> None:
        if not 0 <= self.epoch.number < GATEWAY_EPOCH_LIMIT:
            raise ValueError(f"epoch number must be in [0, 2**31), got {self.epoch.number}")


class OwnerQuery(_GatewayRequest, frozen=True, tag=16):
    """A gateway asks a node for the link's replica set, epoch and owner."""

    is_stalled: bool


class OwnerReport(_Message, frozen=True, tag=17):
    """`promised` is None unless the node is a replica, and `owned_epoch` unless it is the owner.

    `incarnation` is random for each start of the node. `uses_other_gateway` says that the owner's
    collector takes its ticks from another session than `session`.
    """

    session: int
    replica_set: ReplicaSet
    promised: Epoch | None
    is_recovered: bool
    owned_epoch: Epoch | None
    incarnation: int
    uses_other_gateway: bool = False


class Tick(_Message, frozen=True):
    """Link time has reached `second`. `arrivals` are the packets since the previous tick."""

    second: _Second
    arrivals: list[Packet]


class TickBatch(_GatewayRequest, frozen=True, tag=18):
    """Consecutive ticks.

    `previous_second` is that of the preceding tick, or None if these are the gateway's oldest
    unanswered ticks. `is_current` tells whether the last one is the gateway's newest.
    `recent_packet_count` covers the gateway's newest `RECENT_TICKS` ticks, sent or not.
    `open_grants` are those of the newest beacons that it has accepted from any owner.
    `time_error` is the class of link time's error, which is constant in a session.
    `witness_tag` is that of the gateway's witness, and `witness` all of it if a reply requested it.
    """

    budget: RadioBudget
    previous_second: int | None
    ticks: Annotated[list[Tick], msgspec.Meta(min_length=1, max_length=TICK_WINDOW)]
    is_current: bool
    reports_commits: bool
    gateway_name: Annotated[str, msgspec.Meta(max_length=100)]
    recent_packet_count: int
    open_grants: OpenGrants | None = None
    time_error: Annotated[int, msgspec.Meta(ge=0, le=UNKNOWN_TIME_ERROR)] = 0
    witness_tag: bytes = b""
    witness: Witness | None = None

    def __post_init__(self) -> None:
        _GatewayRequest.__post_init__(self)
        validate_budget(self.budget)


class TickReply(_Message, frozen=True, tag=19):
    """The newest tick that the owner has processed, and the newest whose records are durable."""

    session: int
    epoch: Epoch
    answered_second: int
    committed_second: int
    beacons: list[Packet]
    open_grants: OpenGrants | None = None
    witness_update: WitnessUpdate | None = None
    requests_witness: bool = False


# From a node to a node.
NodeMessage = (
    EpochQuery
    | EpochReport
    | Claim
    | Write
    | Heartbeat
    | ClaimVote
    | WriteVote
    | HeartbeatVote
    | Refusal
    | SummaryRequest
    | SummaryReply
    | LinkAbsent
    | Probe
    | BulkProbe
    | RepairHint
    | BlockRequest
    | BlockReply
    | SegmentRequest
    | SegmentReply
    | PieceRequest
    | PieceReply
    | SideBlocks
    | GatewayStalled
)
RepairReply = SummaryReply | LinkAbsent | BlockReply | SegmentReply | PieceReply
GatewayRequest = OwnerQuery | TickBatch
GatewayReply = OwnerReport | TickReply
Message = NodeMessage | GatewayRequest | GatewayReply
