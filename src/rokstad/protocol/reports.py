"""The uplink packets that carry no block: reports, alerts and the presence byte.

    report:  tag | body
    alert:   address | age | tag | symbol

Each fits one packet. A report's tag binds it to the beacon that granted it.
"""

import struct

import msgspec

from rokstad.codec.tags import compute_tag
from rokstad.protocol import fields
from rokstad.protocol.beacon import pack_context
from rokstad.protocol.bits import BitReader, BitWriter
from rokstad.protocol.grants import TOKEN_BITS, GrantKind, Terms
from rokstad.protocol.rates import Rate, Session
from rokstad.protocol.uplink import SERIES_ID_BYTES, Identity

# The `next_second` of a sensor that has taken no sample.
NEVER_SAMPLED = -(1 << 35)
# An alert is repeated until its sample is this old.
MAX_ALERT_AGE_SECONDS = 15
# The tag length of an alert.
ALERT_TAG_BITS = 40
# The width of an alert's address.
_ADDRESS_BITS = 12
_READING = struct.Struct(">qq")


class SeriesReport(msgspec.Struct, frozen=True):
    """A device's series, its first timestamp, and the oldest one that its flash holds."""

    series_id: int
    first_second: int
    oldest_second: int


class Reading(msgspec.Struct, frozen=True, gc=False):
    """The symbol of one second."""

    second: int
    symbol: int


Report = SeriesReport | Rate | Reading


def _write_report(writer: BitWriter, report: Report, second: int) -> BitWriter:
    match report:
        case SeriesReport():
            writer.write_bits(report.series_id, 8 * SERIES_ID_BYTES)
            fields.write_symbol(writer, second - report.oldest_second)
            fields.write_symbol(writer, report.oldest_second - report.first_second)
        case Rate():
            fields.write_epoch(writer, report.version.epoch)
            fields.write_rate(writer, report)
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
    return identity.compute_tag(b"report/2", message, terms.tag_bits)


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
        return tag, fields.read_rate(reader, fields.read_epoch(reader))
    if terms.kind == GrantKind.NEWEST_REPORT:
        return tag, Reading(second - 1 - reader.read_number(), fields.read_symbol(reader))
    series_id = fields.validate_field("series_id", reader.read_bits(8 * SERIES_ID_BYTES), 1, 2**32)
    oldest_second = second - fields.validate_field("age", fields.read_symbol(reader), 0, 2**36)
    lost_count = fields.validate_field("lost_count", fields.read_symbol(reader), 0, 2**36)
    return tag, SeriesReport(series_id, oldest_second - lost_count, oldest_second)


def compute_alert_tag(identity: Identity, reading: Reading) -> int:
    """Return the tag of a reading that crossed a limit."""
    message = _READING.pack(reading.second, reading.symbol)
    return identity.compute_tag(b"alert/2", message, ALERT_TAG_BITS)


def encode_alert(address: int, second: int, reading: Reading, tag: int) -> bytes:
    """Return the alert that is transmitted in `second`."""
    writer = BitWriter()
    writer.write_bits(address, _ADDRESS_BITS)
    writer.write_bits(second - reading.second, MAX_ALERT_AGE_SECONDS.bit_length())
    writer.write_bits(tag, ALERT_TAG_BITS)
    fields.write_symbol(writer, reading.symbol)
    return writer.to_bytes()


def read_alert_address(payload: bytes) -> int:
    """Return the address that `payload` would have as an alert."""
    return int.from_bytes(payload[:2]) >> 16 - _ADDRESS_BITS


def decode_alert(payload: bytes, second: int) -> tuple[int, Reading]:
    """Return the tag and the unverified reading. Raises MalformedPacketError."""
    reader = BitReader(payload)
    reader.read_bits(_ADDRESS_BITS)
    age = reader.read_bits(MAX_ALERT_AGE_SECONDS.bit_length())
    tag, symbol = reader.read_bits(ALERT_TAG_BITS), fields.read_symbol(reader)
    fields.validate_field("remaining_bits", reader.remaining_bits, 0, 7)
    return tag, Reading(second - age, symbol)


def compute_token(identity: Identity, session: Session) -> int:
    """Return the proof that the owner of `session` stores the readings of this device."""
    return identity.compute_tag(b"admit/2", pack_context(0, session), TOKEN_BITS)


def encode_presence(key: bytes, second: int, next_second: int, *, is_admitted: bool) -> bytes:
    """Return the byte that shows whether a series still ends at `next_second`.

    It is too short to be authentic, so it only decides what the collector asks for next.
    """
    digest = compute_tag(key, b"next/2", _READING.pack(second, min(next_second, second)), 7)
    return bytes([digest << 1 | is_admitted])
