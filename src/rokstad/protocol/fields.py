"""Fields that several kinds of packet share."""

from collections.abc import Sequence

from rokstad.codec.tags import MAX_TAG_BITS, MIN_TAG_BITS
from rokstad.protocol.bits import BitReader, BitWriter, MalformedPacketError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.link import MAX_BYTES_PER_SECOND
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Coding, Epoch, Mode

# By mode: the tag length that takes the fewest bits to state.
DEFAULT_TAG_BITS = (32, 40)
# The width of a fragmented message's byte count.
BODY_SIZE_BITS = 15
# The width of a profile.
PROFILE_BITS = 5
# The width of an activity weight.
_WEIGHT_BITS = 3
# The width of a Unix second.
_SECOND_BITS = 36
# The width of a symbol's bit length.
_SYMBOL_LENGTH_BITS = 5
# The bit length that announces a symbol of 64 bits.
_RAW_SYMBOL_LENGTH = 31


def get_min_packet_size(tag_bits: int) -> int:
    """Return the smallest valid size of a coding: the header of a fragmented message."""
    return (2 + tag_bits + BODY_SIZE_BITS + 7) // 8


def validate_field(name: str, value: int, minimum: int, maximum: int = MAX_BYTES_PER_SECOND) -> int:
    """Return `value`, or raise MalformedPacketError if it is out of range."""
    if not minimum <= value <= maximum:
        raise MalformedPacketError(f"{name} must be in [{minimum}, {maximum}], got {value}")
    return value


def write_second(writer: BitWriter, second: int) -> None:
    """Append a Unix second within about 1,000 years of 1970."""
    writer.write_bits(second + (1 << _SECOND_BITS - 1), _SECOND_BITS)


def read_second(reader: BitReader) -> int:
    """Return a Unix second."""
    return reader.read_bits(_SECOND_BITS) - (1 << _SECOND_BITS - 1)


def write_epoch(writer: BitWriter, epoch: Epoch) -> None:
    """Append a full epoch."""
    width = max(1, epoch.number.bit_length())
    writer.write_bits(width - 1, 5)
    writer.write_bits(epoch.number, width)
    writer.write_bits(epoch.nonce, 32)


def read_epoch(reader: BitReader) -> Epoch:
    """Return a full epoch."""
    return Epoch(reader.read_bits(reader.read_bits(5) + 1), reader.read_bits(32))


def write_symbol(writer: BitWriter, symbol: int) -> None:
    """Append any signed 64-bit integer."""
    code = 2 * symbol + 1 if symbol >= 0 else -2 * symbol
    length = min(code.bit_length() - 1, _RAW_SYMBOL_LENGTH)
    writer.write_bits(length, _SYMBOL_LENGTH_BITS)
    if length == _RAW_SYMBOL_LENGTH:
        writer.write_bits(symbol + 2**63, 64)
    else:
        writer.write_bits(code - (1 << length), length)


def read_symbol(reader: BitReader) -> int:
    """Return a signed 64-bit integer."""
    length = reader.read_bits(_SYMBOL_LENGTH_BITS)
    if length == _RAW_SYMBOL_LENGTH:
        return reader.read_bits(64) - 2**63
    code = reader.read_bits(length) + (1 << length)
    return code // 2 if code % 2 else -code // 2


def write_ranges(writer: BitWriter, ranges: Sequence[Range]) -> None:
    """Append sorted, disjoint ranges of addresses."""
    writer.write_number(len(ranges))
    previous_end = 0
    for start, end in ranges:
        writer.write_number(start - previous_end, 2)
        writer.write_number(end - start - 1, 2)
        previous_end = end


def read_ranges(reader: BitReader) -> tuple[Range, ...]:
    """Return ranges of addresses."""
    ranges, end = [], 0
    for _ in range(reader.read_number()):
        start = end + reader.read_number(2)
        end = validate_field("end", start + reader.read_number(2) + 1, 1, MAX_LINK_ADDRESSES)
        ranges.append((start, end))
    return tuple(ranges)


def write_tag_bits(writer: BitWriter, mode: Mode, tag_bits: int) -> None:
    """Append a tag length."""
    writer.write_signed(tag_bits - DEFAULT_TAG_BITS[mode])


def read_tag_bits(reader: BitReader, mode: Mode) -> int:
    """Return a tag length."""
    tag_bits = DEFAULT_TAG_BITS[mode] + reader.read_signed()
    return validate_field("tag_bits", tag_bits, MIN_TAG_BITS, MAX_TAG_BITS)


def write_coding(writer: BitWriter, coding: Coding | None) -> None:
    """Append the coding of a standing grant, or its absence."""
    writer.write_unary(1 - coding.mode if coding else 2, 2)
    if coding:
        write_tag_bits(writer, coding.mode, coding.tag_bits)
        if coding.mode == Mode.SYNDROME:
            writer.write_bits(coding.profile, PROFILE_BITS)
            writer.write_bits(coding.activity_weight, _WEIGHT_BITS)
            writer.write_signed(coding.activity_offset, 7)


def read_coding(reader: BitReader) -> Coding | None:
    """Return the coding of a standing grant, if there is one."""
    if (code := reader.read_unary(2)) == 2:
        return None
    mode = Mode(1 - code)
    tag_bits = read_tag_bits(reader, mode)
    if mode == Mode.SELF_CONTAINED:
        return Coding(mode, 0, tag_bits)
    profile = reader.read_bits(PROFILE_BITS)
    weight = validate_field("activity_weight", reader.read_bits(_WEIGHT_BITS), 1)
    offset = validate_field("activity_offset", reader.read_signed(7), -MAX_BYTES_PER_SECOND)
    return Coding(mode, 0, tag_bits, profile, weight, offset)
