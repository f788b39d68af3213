"""The uplink packets of blocks. The slot identifies the sensor and block, and the tag binds both.

    syndrome:            version bit | tag | lane 0
    message:             version bit | 0 | tag | body
    fragmented message:  version bit | 1 | tag | body size | padding | start of the body
    introduction:        stream header | padding | message
    with a trailer:      trailer | syndrome or message

A body is a self-contained block. Increments and fragments have no header. A trailer states the
newest reading, which follows the block in time. It comes first, since only it has a coded length.
"""

from typing import NamedTuple

import numpy as np

from rokstad.arrays import ByteArray, IntArray, allocation_free_kernel, shared_function
from rokstad.codec.activity import measure_activity
from rokstad.codec.hash_tree import WEIGHT_UNIT, Layout, encode_lane
from rokstad.codec.quantizer import INDEX_LIMIT
from rokstad.codec.tags import compute_tag
from rokstad.protocol.bits import BitReader, BitWriter, MalformedPacketError
from rokstad.protocol.fields import BODY_SIZE_BITS, get_min_packet_size
from rokstad.protocol.grants import (
    FIRST_PACKET_MODES,
    MAX_TRAILER_BYTES,
    OFFSET_UNIT_BITS,
    Grant,
    GrantKind,
)
from rokstad.protocol.rates import (
    NO_EPOCH,
    Coding,
    CodingFields,
    Mode,
    Rate,
    RateVersion,
    pack_rate,
)
from rokstad.protocol.streams import STREAM_ID_BITS

# The fewest bits of lane 0 that an adaptive syndrome asks for.
_MIN_LANE_BITS = 8
# From this weight on, the activity also says where in the block the information is.
_MIN_PACED_WEIGHT = 5
# The order of a trailer's exponential Golomb code.
_TRAILER_ORDER = 7
# A trailer states only a difference of a smaller magnitude.
_TRAILER_LIMIT = 1 << 14


class Identity(NamedTuple):
    """One device: its sensor's key, and the id of its newest stream, or 0."""

    key: bytes
    stream_id: int

    def __repr__(self) -> str:
        """Omit the key, so that it cannot reach a log."""
        return f"Identity(stream_id={self.stream_id})"

    def compute_tag(self, purpose: bytes, message: bytes, bit_count: int) -> int:
        """Return a MAC that no other device with the same key would send."""
        prefix = self.stream_id.to_bytes(STREAM_ID_BITS // 8)
        return compute_tag(self.key, purpose, prefix + message, bit_count)


class Message(NamedTuple):
    """The start of a message. It is complete once `body` has `body_size` bytes."""

    tag: int
    body: bytes
    body_size: int


class Trailer(NamedTuple):
    """The coded difference of the symbol of `second` from the last symbol of a block."""

    second: int
    data: bytes

    def decode_symbol(self, last_symbol: int) -> int | None:
        """Return the symbol of `second`, if the trailer states one."""
        code = BitReader(self.data).read_number(_TRAILER_ORDER)
        return last_symbol + (-(code // 2) if code % 2 else code // 2) if code else None


def get_trailer_second(grant: Grant, beacon_second: int) -> int:
    """Return the second whose reading the answer to `grant` states: the one before its cell."""
    return beacon_second + grant.delay - 1


def encode_trailer(second: int, symbol: int, last_symbol: int) -> Trailer:
    """Return the trailer for the `symbol` of `second`, in a block that ends with `last_symbol`."""
    writer, difference = BitWriter(), symbol - last_symbol
    is_stated = (
        max(abs(symbol), abs(last_symbol)) < INDEX_LIMIT and abs(difference) < _TRAILER_LIMIT
    )
    writer.write_number(is_stated * (2 * abs(difference) + (difference <= 0)), _TRAILER_ORDER)
    return Trailer(second, writer.to_bytes())


def read_trailer(payload: bytes, second: int) -> Trailer:
    """Return the unverified trailer that `payload` starts with. Raises MalformedPacketError."""
    reader = BitReader(head := payload[:MAX_TRAILER_BYTES])
    reader.read_number(_TRAILER_ORDER)
    return Trailer(second, head[: len(head) - reader.remaining_bits // 8])


def get_version_bit(version: RateVersion) -> int:
    """Return the on-air form of a version. A sensor's consecutive versions differ in it."""
    return version.counter & 1


@shared_function
def read_version_bit(payload: bytes) -> int:
    """Return the version bit of a block's first packet."""
    return payload[0] >> 7


def get_granted_rate(grant: Grant, version_bit: int, prefix_size: int = 0) -> Rate:
    """Return the rate of a granted first packet. Only `version_bit` is of the sensor's own rate.

    `prefix_size` is that of its stream header or trailer.
    """
    kind, tag_bits, profile, parameter, _ = grant.terms
    weight = WEIGHT_UNIT * (kind == GrantKind.ADAPTIVE_SYNDROME)
    mode, offset = FIRST_PACKET_MODES.get(kind, Mode.SELF_CONTAINED), OFFSET_UNIT_BITS * parameter
    coding = Coding(mode, grant.size - prefix_size, tag_bits, profile, weight, offset)
    return Rate(RateVersion(NO_EPOCH, version_bit), coding)


def derive_seed(key: bytes, start: int) -> int:
    """Return the initial hash-tree state of the block at `start`."""
    return compute_tag(key, b"seed/5", start.to_bytes(8, signed=True), 63)


def compute_block_tag(
    identity: Identity, start: int, symbols: IntArray, rate: Rate, trailer: Trailer | None = None
) -> int:
    """Return the tag of a block's absolute time, its whole `rate`, its symbols and `trailer`."""
    assert rate.coding is not None
    return compute_packed_tag(
        identity, start, symbols, pack_rate(rate), rate.coding.tag_bits, trailer
    )


def compute_packed_tag(
    identity: Identity, start: int, symbols: IntArray, packed_rate: bytes, tag_bits: int,
    trailer: Trailer | None,
) -> int:  # fmt: skip
    """Like `compute_block_tag`, for the result of `pack_rate` and that rate's `tag_bits`."""
    message = start.to_bytes(8, signed=True) + packed_rate
    message += symbols.astype("<i8", copy=False).tobytes()
    if trailer:
        message += trailer.second.to_bytes(8, signed=True) + trailer.data
    return identity.compute_tag(b"block/5", message, tag_bits)


@shared_function
def count_syndrome_bits(size: int, tag_bits: int) -> int:
    """Return how many bits of a syndrome packet of `size` bytes are lane 0."""
    return 8 * size - 1 - tag_bits


@shared_function
def get_layout(coding: Coding | CodingFields, size: int) -> Layout:
    """Return the layout of lane 0 in a syndrome packet of `size` bytes."""
    bit_count = count_syndrome_bits(size, coding.tag_bits)
    if coding.activity_weight < _MIN_PACED_WEIGHT:
        return Layout(bit_count, coding.profile, 0, 0)
    paced_bits = max(bit_count - coding.activity_offset, 0)
    return Layout(bit_count, coding.profile, coding.activity_weight, paced_bits)


def get_syndrome_size(coding: Coding, symbols: IntArray, bias_bits: int = 0) -> int:
    """Return the size of the syndrome packet of `symbols`, given enough airtime.

    The layout follows from the packet's length, so the decoder need not know `bias_bits`.
    """
    if not coding.activity_weight:
        return coding.size
    bit_count = coding.activity_weight * measure_activity(symbols) // WEIGHT_UNIT
    bit_count = max(bit_count + coding.activity_offset + bias_bits, _MIN_LANE_BITS)
    return (1 + coding.tag_bits + bit_count + 4) // 8


def encode_syndrome(
    version: RateVersion, coding: Coding, tag: int, symbols: IntArray, seed: int, size: int
) -> bytes:
    """Return a syndrome packet of `size` bytes."""
    layout, header = get_layout(coding, size), get_version_bit(version) << coding.tag_bits | tag
    lane = encode_lane(symbols, layout, seed=seed, lane=0)
    return (header << layout.bit_count | lane).to_bytes(size)


@shared_function
def _read_bits(payload: bytes, first: int, count: int) -> int:
    """Return `count` bits from bit `first` on, which `payload` must have. `count` is in [9, 63]."""
    value, end = payload[first >> 3] & 0xFF >> (first & 7), first + count
    for index in range((first >> 3) + 1, end - 1 >> 3):
        value = value << 8 | payload[index]
    return value << (end - 1 & 7) + 1 | (payload[end - 1 >> 3] & 0xFF) >> (-end & 7)


@shared_function
def read_syndrome_tag(payload: bytes, coding: Coding | CodingFields) -> int:
    """Return the tag of a syndrome packet, or -1 if its size does not fit `coding`."""
    size = len(payload)
    is_valid = count_syndrome_bits(size, coding.tag_bits) > 0
    is_valid &= coding.activity_weight > 0 or size == coding.size
    return _read_bits(payload, 1, coding.tag_bits) if is_valid else -1


def decode_syndrome(payload: bytes, coding: Coding) -> tuple[int, int, Layout]:
    """Return the tag and lane 0 of a syndrome packet, and the lane's layout."""
    if (tag := read_syndrome_tag(payload, coding)) < 0:
        raise MalformedPacketError(f"a packet of {len(payload)} bytes does not fit {coding}")
    layout = get_layout(coding, len(payload))
    return tag, int.from_bytes(payload) % (1 << layout.bit_count), layout


@shared_function
def get_message_size(body_size: int, tag_bits: int) -> int:
    """Return the size of a packet that holds a whole message."""
    return body_size + (2 + tag_bits + 7) // 8


def encode_message(
    version: RateVersion, coding: Coding, tag: int, body: bytes, max_size: int
) -> bytes:
    """Return a message's first packet, of at most `max_size` bytes."""
    header = get_version_bit(version) << coding.tag_bits + 1 | tag
    writer = BitWriter()
    writer.write_bits(header, 2 + coding.tag_bits)
    writer.write_bits(int.from_bytes(body), 8 * len(body))
    payload = writer.to_bytes().rstrip(b"\0").ljust(get_message_size(0, coding.tag_bits), b"\0")
    if len(payload) <= max_size:
        return payload
    writer = BitWriter()
    writer.write_bits(header | 1 << coding.tag_bits, 2 + coding.tag_bits)
    writer.write_bits(len(body), BODY_SIZE_BITS)
    return (writer.to_bytes() + body)[:max_size]


def encode_fragment(body: bytes, grant: Grant) -> bytes:
    """Return the granted part of `body`. Beyond its end, that is one of its implicit zeros."""
    return body[grant.offset :][: grant.size] or b"\0"


@allocation_free_kernel
def read_whole_message(payload: bytes, tag_bits: int, body: ByteArray) -> tuple[int, int]:
    """Fill the start of `body`, and return the tag and the body's size.

    The tag is -1 for a packet that is too short, or that is only the first fragment.
    """
    first = 2 + tag_bits
    if 8 * len(payload) < first or payload[0] & 0x40:
        return -1, 0
    for index in range(first >> 3, len(payload)):
        following = payload[index + 1] & 0xFF if index + 1 < len(payload) else 0
        body[index - (first >> 3)] = (256 * payload[index] + following) >> 8 - (first & 7) & 0xFF
    return _read_bits(payload, 2, tag_bits), len(payload) - (first >> 3)


def decode_message(payload: bytes, coding: Coding, max_size: int) -> Message:
    """Return the contents of a message's first packet."""
    buffer = np.empty(len(payload), np.uint8)
    tag, size = read_whole_message(payload, coding.tag_bits, buffer)
    if tag >= 0:
        return Message(tag, buffer[:size].tobytes(), size)
    reader = BitReader(payload)
    reader.read_bits(2)
    tag, body_size = reader.read_bits(coding.tag_bits), reader.read_bits(BODY_SIZE_BITS)
    body = payload[get_min_packet_size(coding.tag_bits) :]
    if len(payload) != max_size or body_size <= len(body):
        raise MalformedPacketError(f"invalid first fragment of a body of {body_size} bytes")
    return Message(tag, body, body_size)
