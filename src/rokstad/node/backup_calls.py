"""The requests with which the administrator backs up a running cluster, and restores one."""

import hashlib
from typing import TypeVar, cast

import msgspec

from rokstad.configuration.model import Configuration
from rokstad.net.calls import Call
from rokstad.net.transport import PeerKind
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LogChunk
from rokstad.replication.comparison import SummaryPage, SummaryQuery
from rokstad.storage.coverage import SensorRange
from rokstad.storage.identities import list_identities
from rokstad.storage.segment import Segment
from rokstad.storage.segment_transfer import Piece

_Request = TypeVar("_Request")
_Reply = TypeVar("_Reply")


class _Message(msgspec.Struct, frozen=True, array_like=True):
    pass


class LinkView(_Message, frozen=True):
    """A link, with a hash of the sender's replica set and addresses. A node needs the same."""

    link: str
    fingerprint: bytes


def create_link_view(configuration: Configuration, link: str) -> LinkView:
    fields = configuration.placements[link].fingerprint, list_identities(configuration.links[link])
    return LinkView(link, hashlib.blake2s(msgspec.msgpack.encode(fields), digest_size=8).digest())


class PageRequest(_Message, frozen=True):
    view: LinkView
    query: SummaryQuery


class PageReply(_Message, frozen=True):
    is_recovered: bool
    epoch: Epoch
    page: SummaryPage


class PeriodRequest(_Message, frozen=True):
    view: LinkView
    start: int
    end: int


class IndexRequest(_Message, frozen=True):
    view: LinkView
    name: str


class PieceRequest(_Message, frozen=True):
    """See `storage.segment_transfer.read_piece`."""

    link: str
    piece: Piece
    verifies: bool


class RecordsRequest(_Message, frozen=True):
    """Asks for a bounded prefix of `ranges`, and for chunks."""

    view: LinkView
    ranges: list[SensorRange]
    chunk_keys: list[str]


class RecordsReply(_Message, frozen=True):
    blocks: list[Block]
    chunks: list[LogChunk]


class Upload(_Message, frozen=True):
    """Begins the copy of a segment, whose addresses are below `address_count`."""

    view: LinkView
    address_count: int
    upload_id: bytes
    offer: bytes


class UploadedPiece(_Message, frozen=True):
    upload_id: bytes
    piece: Piece
    data: bytes


class LostRanges(_Message, frozen=True):
    """`data` is encoded as the `Period.lost` from `start` on."""

    view: LinkView
    address_count: int
    start: int
    data: bytes


class PeriodCheck(_Message, frozen=True):
    """Asks whether a replica has all of `known`, encoded as `Period.covered`, as stored or lost."""

    view: LinkView
    start: int
    known: bytes


class RestoreUpdate(_Message, frozen=True):
    """For a link's owner. It writes `chunks` to a majority."""

    view: LinkView
    chunks: list[LogChunk] = []
    # Seconds that the backup cannot supply, encoded as `Period.covered`, by the period's start.
    abandoned: dict[int, bytes] = {}
    # Whether to have the other replicas copy from the owner's, and whether to compare them all.
    requests_copies: bool = False
    compares_replicas: bool = False
    # Whether to end the restore, if a majority has everything.
    is_final: bool = False


def _create_call(
    name: str, request_type: type[_Request], reply_type: type[_Reply], *, is_bulk: bool = True
) -> Call[_Request, _Reply]:
    channel = f"backup/1/{name}"
    return Call(channel, request_type, reply_type, senders=(PeerKind.ADMIN,), is_bulk=is_bulk)


READ_PAGE = _create_call("read_page", PageRequest, PageReply)
# The reply has the intact ones.
LIST_SEGMENTS = _create_call("list_segments", PeriodRequest, list[Segment])
READ_INDEX = _create_call("read_index", IndexRequest, bytes)
READ_PIECE = _create_call("read_piece", PieceRequest, bytes)
READ_RECORDS = _create_call("read_records", RecordsRequest, RecordsReply)
# The request is the start time of a complete backup.
RECORD_BACKUP = _create_call("record_backup", float, type(None), is_bulk=False)
BEGIN_UPLOAD = _create_call("begin_upload", Upload, type(None))
# The reply tells whether the piece is intact.
WRITE_PIECE = _create_call("write_piece", UploadedPiece, bool)
# The request has the id, and whether to install the segment.
END_UPLOAD = _create_call("end_upload", tuple[bytes, bool], type(None))
WRITE_LOST_RANGES = _create_call("write_lost_ranges", LostRanges, type(None))
CHECK_PERIOD = _create_call("check_period", PeriodCheck, bool, is_bulk=False)
# The reply is that of `RestoreProgress.get_incomplete_end`.
UPDATE_RESTORE = _create_call(
    "update_restore", RestoreUpdate, cast(type[int | None], int | None), is_bulk=False
)
