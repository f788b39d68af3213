"""What an edge collector and the nodes exchange. Any message may be lost, repeated or reordered.

A frame is a Zstandard-compressed MessagePack array of (link, message), after its 4-byte size.
"""

from typing import Annotated, TypeVar

import msgspec
import pyarrow as pa

from rokstad.configuration.model import NodeInfo
from rokstad.errors import DECODE_ERRORS
from rokstad.ownership.spool_chunks import Chunk
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LinkSummary, Record
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND

NODE_CHANNEL = "edge/node"
# From this `used_share` on, a spool counts as filling.
FILLING_SHARE = 0.8
# A snapshot's summary has this state if it covers every reading that the cluster has.
COMPLETE_KEY = "edge/complete"

_SIZE_BYTES = 4
# The limit of a decompressed value.
_MAX_VALUE_BYTES = 32 << 20
_codec = pa.Codec("zstd", compression_level=3)

_Second = Annotated[int, msgspec.Meta(ge=MIN_SECOND, le=MAX_SECOND)]
_Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]
_Value = TypeVar("_Value")


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class SpoolStatus(msgspec.Struct, frozen=True, array_like=True):
    """One link of an edge collector. `used_share` and `catch_up_seconds` are of all its links."""

    is_collecting: bool = False
    has_current_key: bool = True
    byte_count: _Count = 0
    reading_count: _Count = 0
    # The earliest spooled second, if the spool has more than the blocks of the last seconds.
    backlog_start: _Second | None = None
    used_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    catch_up_seconds: _Count | None = None
    # The readings that no owner could place. The other figures of the link exclude them.
    unplaced_count: _Count = 0
    # The Unix time at which the edge's certificate expires.
    expiry_second: _Second | None = None

    @property
    def is_drained(self) -> bool:
        """Whether the edge holds nothing that the cluster lacks."""
        return not (self.is_collecting or self.byte_count)


class LinkReport(_Message, frozen=True):
    """Asks for an `Update`, with a snapshot if `subscription` is new.

    `status` is from after the edge received an update with `owner_second`.
    """

    subscription: int
    owner_second: _Second | None
    status: SpoolStatus


class Upload(_Message, frozen=True):
    """Asks the owner to replicate what it lacks of `chunk`."""

    upload_id: int
    chunk: Chunk


class Redirect(_Message, frozen=True):
    """From a node that does not own the link. `owner` is the elected one."""

    owner: str | None
    nodes: dict[str, NodeInfo]


class Refusal(_Message, frozen=True):
    """The edge's certificate is not registered for the link."""

    message: str


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """All that a collector needs, except the key whose checksum is `key_id`."""

    sensors: tuple[SensorInfo, ...]
    max_age: int
    key_id: bytes
    summary: LinkSummary
    nodes: dict[str, NodeInfo]


class Update(_Message, frozen=True):
    """Committed records. The updates of a subscription and epoch have consecutive numbers."""

    subscription: int
    epoch: Epoch
    sequence: int
    # The link time that the owner's collector has reached.
    second: int | None
    records: list[Record]
    snapshot: Snapshot | None = None


class UploadResult(_Message, frozen=True):
    """`is_saved` means that a majority has the upload, after `processing_seconds` at the owner.

    That excludes the devices with `unplaced_indices`, which the register does not know.
    """

    upload_id: int
    is_saved: bool
    processing_seconds: float = 0.0
    unplaced_indices: list[int] = []


EdgeMessage = LinkReport | Upload
OwnerMessage = Redirect | Refusal | Update | UploadResult

EDGE_DECODER = msgspec.msgpack.Decoder(list[tuple[str, EdgeMessage]])
OWNER_DECODER = msgspec.msgpack.Decoder(list[tuple[str, OwnerMessage]])


def compress_value(value: object) -> bytes:
    """Return the encoding of a frame or of a spooled value."""
    data = msgspec.msgpack.encode(value)
    return len(data).to_bytes(_SIZE_BYTES) + bytes(_codec.compress(data))


def decompress_value(data: bytes, decoder: "msgspec.msgpack.Decoder[_Value]") -> _Value | None:
    """Return the argument of `compress_value`, or None if `data` is malformed."""
    if (size := int.from_bytes(data[:_SIZE_BYTES])) > _MAX_VALUE_BYTES:
        return None
    try:
        return decoder.decode(_codec.decompress(data[_SIZE_BYTES:], size, asbytes=True))
    except (OSError, *DECODE_ERRORS):
        return None
