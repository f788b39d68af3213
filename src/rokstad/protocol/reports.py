"""The uplink packets that carry no block: reports, alerts, claims and the presence byte.

    report:  tag | body
    alert:   address | age | tag | symbol
    restart: complement of the address | tag | nonce | age | time error
    claim:   address

Each fits one packet. A report's tag binds it to the beacon that granted it.
"""

import enum
import struct
import zlib

import msgspec

from rokstad.arrays import shared_function
from rokstad.codec.tags import compute_tag
from rokstad.protocol import fields
from rokstad.protocol.beacon import pack_context
from rokstad.protocol.bits import BitReader, BitWriter
from rokstad.protocol.grants import CLAIM_BYTES, STREAM_KINDS, GrantKind, Terms
from rokstad.protocol.rates import Rate, RateVersion, Session, pack_rate
from rokstad.protocol.streams import (
    NO_PARENT,
    NONCE_BITS,
    STREAM_ID_BITS,
    UNKNOWN_TIME_ERROR,
    StreamHeader,
)
from rokstad.protocol.uplink import Identity

# The `next_second` of a sensor that has taken no sample.
NEVER_SAMPLED = -(1 << 35)
# The bits of the longest body of a stream, bounds or rate report.
MAX_BODY_BITS = 112
# The usual size of the stream header in an introduction.
INTRODUCTION_BYTES = 5
# The width of a rate's digest.
_DIGEST_BITS = 16
# The tag length of an alert.
ALERT_TAG_BITS = 40
# The width of an alert's address.
_ADDRESS_BITS = 12
_READING = struct.Struct(">qq")


class Parent(enum.IntEnum):
    """What a flash has of a stream's parent."""

    NONE = 0
    # The flash has samples from before the stream.
    HELD = 1
    # Only the journal has it.
    OVERWRITTEN = 2
    UNKNOWN = 3


class StreamReport(msgspec.Struct, frozen=True):
    """One stream of a device. The report's tag covers the id of that stream."""

    header: StreamHeader
    parent: Parent


class BoundsReport(msgspec.Struct, frozen=True):
    """A device's first timestamp, and the oldest one that its flash holds."""

    first_second: int
    oldest_second: int


class RateReport(msgspec.Struct, frozen=True):
    """The version of a sensor's rate, and a digest of all its fields."""

    version: RateVersion
    digest: int


class Reading(msgspec.Struct, frozen=True, gc=False):
    """The symbol of one second."""

    second: int
    symbol: int


Report = StreamReport | BoundsReport | RateReport | Reading


def create_rate_report(rate: Rate) -> RateReport:
    """Return the report of a sensor that has `rate`."""
    return RateReport(rate.version, zlib.crc32(pack_rate(rate)) % (1 << _DIGEST_BITS))


def _write_header(writer: BitWriter, header: StreamHeader, second: int) -> None:
    writer.write_bits(header.nonce, NONCE_BITS)
    fields.write_symbol(writer, second - header.start)
    writer.write_number(header.time_error)


def _write_report(writer: BitWriter, report: Report, second: int) -> BitWriter:
    match report:
        case StreamReport(header=header):
            _write_header(writer, header, second)
            writer.write_unary(report.parent, max(Parent))
            if report.parent:
                writer.write_bits(header.parent_id, STREAM_ID_BITS)
        case BoundsReport():
            fields.write_symbol(writer, second - report.oldest_second)
            fields.write_symbol(writer, report.oldest_second - report.first_second)
        case RateReport():
            fields.write_epoch(writer, report.version.epoch)
            writer.write_number(report.version.counter, 2)
            writer.write_bits(report.digest, _DIGEST_BITS)
        case Reading():
            writer.write_number(second - 1 - report.second)
            fields.write_symbol(writer, report.symbol)
    return writer


def compute_report_tag(
    identity: Identity, second: int, session: Session, terms: Terms, report: Report
) -> int:
    """Return the tag of a report that answers the beacon of `second` and `session`."""
    body = _write_report(BitWriter(), report, second).to_bytes()
    message = pack_context(second, session) + bytes([terms.kind]) + body
    return identity.compute_tag(b"report/5", message, terms.tag_bits)


def encode_report(report: Report, second: int, tag: int, tag_bits: int) -> bytes:
    """Return the packet of a report that answers the beacon of `second`."""
    writer = BitWriter()
    writer.write_bits(tag, tag_bits)
    return _write_report(writer, report, second).to_bytes()


def decode_report(payload: bytes, second: int, terms: Terms) -> tuple[int, Report]:
    """Return the tag and the unverified report. Raises MalformedPacketError."""
    reader = BitReader(payload)
    tag = reader.read_bits(terms.tag_bits)
    if terms.kind == GrantKind.RATE_REPORT:
        version = RateVersion(fields.read_epoch(reader), reader.read_number(2))
        return tag, RateReport(version, reader.read_bits(_DIGEST_BITS))
    if terms.kind == GrantKind.NEWEST_REPORT:
        return tag, Reading(second - 1 - reader.read_number(), fields.read_symbol(reader))
    if terms.kind in STREAM_KINDS:
        return tag, _read_stream_report(reader, second)
    oldest_second = second - fields.validate_field("age", fields.read_symbol(reader), 0, 2**36)
    lost_count = fields.validate_field("lost_count", fields.read_symbol(reader), 0, 2**36)
    return tag, BoundsReport(oldest_second - lost_count, oldest_second)


def _read_header(reader: BitReader, second: int) -> StreamHeader:
    nonce = reader.read_bits(NONCE_BITS)
    start = second - fields.validate_field("age", fields.read_symbol(reader), -(2**36), 2**36)
    time_error = fields.validate_field("time_error", reader.read_number(), 0, UNKNOWN_TIME_ERROR)
    return StreamHeader(NO_PARENT, nonce, start, time_error)


def _read_stream_report(reader: BitReader, second: int) -> StreamReport:
    header, parent = _read_header(reader, second), Parent(reader.read_unary(max(Parent)))
    parent_id = reader.read_bits(STREAM_ID_BITS) if parent else NO_PARENT
    return StreamReport(header._replace(parent_id=parent_id), parent)


def encode_introduction(report: StreamReport, block_end: int) -> bytes:
    """Return the bytes that precede the message of an introduction."""
    return _write_report(BitWriter(), report, block_end).to_bytes()


def decode_introduction(payload: bytes, block_end: int) -> tuple[StreamReport, int]:
    """Return the unverified stream and its size in bytes. Raises MalformedPacketError."""
    report = _read_stream_report(reader := BitReader(payload), block_end)
    return report, len(payload) - reader.remaining_bits // 8


def compute_alert_tag(identity: Identity, reading: Reading) -> int:
    """Return the tag of a reading that crossed a limit."""
    message = _READING.pack(reading.second, reading.symbol)
    return identity.compute_tag(b"alert/5", message, ALERT_TAG_BITS)


def encode_alert(address: int, second: int, reading: Reading, tag: int) -> bytes:
    """Return the alert that is transmitted in `second`."""
    writer = BitWriter()
    writer.write_bits(address, _ADDRESS_BITS)
    writer.write_number(second - reading.second, 2)
    writer.write_bits(tag, ALERT_TAG_BITS)
    fields.write_symbol(writer, reading.symbol)
    return writer.to_bytes()


@shared_function
def read_alert_address(payload: bytes) -> int:
    """Return the address that `payload` would have as an alert."""
    return (256 * payload[0] + payload[1] if len(payload) > 1 else 0) >> 16 - _ADDRESS_BITS


def decode_alert(payload: bytes, second: int) -> tuple[int, Reading]:
    """Return the tag and the unverified reading. Raises MalformedPacketError."""
    reader = BitReader(payload)
    reader.read_bits(_ADDRESS_BITS)
    age = reader.read_number(2)
    tag, symbol = reader.read_bits(ALERT_TAG_BITS), fields.read_symbol(reader)
    fields.validate_field("remaining_bits", reader.remaining_bits, 0, 7)
    return tag, Reading(second - age, symbol)


@shared_function
def get_restart_prefix(address: int) -> int:
    """Return what a restart report has in place of an alert's address."""
    return (1 << _ADDRESS_BITS) - 1 - address


def compute_restart_tag(identity: Identity, second: int) -> int:
    """Return the tag of a restart report, which covers its fields through the stream's id."""
    return identity.compute_tag(b"boot/5", second.to_bytes(8, signed=True), ALERT_TAG_BITS)


def encode_restart(address: int, second: int, header: StreamHeader, tag: int) -> bytes:
    """Return the report that replaces a block in `second`. It omits the parent."""
    writer = BitWriter()
    writer.write_bits(get_restart_prefix(address), _ADDRESS_BITS)
    writer.write_bits(tag, ALERT_TAG_BITS)
    _write_header(writer, header, second)
    return writer.to_bytes()


def decode_restart(payload: bytes, second: int) -> tuple[int, StreamHeader]:
    """Return the tag, and the unverified header without a parent. Raises MalformedPacketError."""
    reader = BitReader(payload)
    reader.read_bits(_ADDRESS_BITS)
    tag, header = reader.read_bits(ALERT_TAG_BITS), _read_header(reader, second)
    padding = reader.read_bits(fields.validate_field("remaining_bits", reader.remaining_bits, 0, 7))
    fields.validate_field("padding", padding, 0, 0)
    return tag, header


def encode_claim(address: int) -> bytes:
    """Return the packet by which a device without an admission asks to be identified."""
    return address.to_bytes(CLAIM_BYTES)


def encode_presence(key: bytes, second: int, next_second: int, *, is_unknown: bool) -> bytes:
    """Return the byte that shows whether a series still ends at `next_second`.

    An unreported or displaced device `is_unknown`. The byte is too short to be authentic,
    so it only decides what the collector asks for next.
    """
    digest = compute_tag(key, b"next/5", _READING.pack(second, min(next_second, second)), 7)
    return bytes([digest << 1 | is_unknown])
