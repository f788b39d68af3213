"""The uplink packets that carry no block: reports, alerts, claims and the presence byte.

    report:  tag | body
    alert:   address | age | tag | symbol
    claim:   address

Each fits one packet. A report's tag binds it to the beacon that granted it.
"""

import struct
import zlib

import msgspec

from rokstad.codec.tags import compute_tag
from rokstad.protocol import fields
from rokstad.protocol.beacon import TOKEN_BITS, pack_context
from rokstad.protocol.bits import BitReader, BitWriter
from rokstad.protocol.grants import CLAIM_BYTES, GrantKind, Terms
from rokstad.protocol.rates import Rate, RateVersion, Session, pack_rate
from rokstad.protocol.uplink import SERIES_ID_BYTES, Identity

# The `next_second` of a sensor that has taken no sample.
NEVER_SAMPLED = -(1 << 35)
# The width of a boot id.
BOOT_ID_BITS = 16
# A copy of a flash replaces this many low bits of its series id, and keeps the others.
COPY_ID_BITS = 16
# Of those bits, this one is set if the flash has inherited samples of another address.
REASSIGNED_MASK = 1
# A grant for a series report with its `Origin` has room for a body of this many bits.
ORIGIN_REPORT_BITS = 176
# The width of a rate's digest.
_DIGEST_BITS = 16
# The tag length of an alert.
ALERT_TAG_BITS = 40
# The width of an alert's address.
_ADDRESS_BITS = 12
_READING = struct.Struct(">qq")


class Origin(msgspec.Struct, frozen=True):
    """The former series of a copied flash, and the second after its last sample in it."""

    series_id: int
    end: int


class SeriesReport(msgspec.Struct, frozen=True):
    """A device's series, its first timestamp, and the oldest one that its flash holds.

    A copied or reassigned flash begins a new series, and has inherited any samples from
    `oldest_second` to `first_second`. `boot_id` is random, and tells apart undetected copies.
    """

    series_id: int
    first_second: int
    oldest_second: int
    boot_id: int = 0
    is_displaced: bool = False
    origin: Origin | None = None

    @property
    def start(self) -> int:
        """The first second of the series or of its inherited samples."""
        return min(self.first_second, self.oldest_second)


class RateReport(msgspec.Struct, frozen=True):
    """The version of a sensor's rate, and a digest of all its fields."""

    version: RateVersion
    digest: int


class Reading(msgspec.Struct, frozen=True, gc=False):
    """The symbol of one second."""

    second: int
    symbol: int


Report = SeriesReport | RateReport | Reading


def is_copy_id(series_id: int, other_id: int) -> bool:
    """Return whether two series ids differ as those of copies of one flash do."""
    return 0 < series_id ^ other_id < 1 << COPY_ID_BITS


def create_rate_report(rate: Rate) -> RateReport:
    """Return the report of a sensor that has `rate`."""
    return RateReport(rate.version, zlib.crc32(pack_rate(rate)) % (1 << _DIGEST_BITS))


def _write_report(writer: BitWriter, report: Report, second: int) -> BitWriter:
    match report:
        case SeriesReport():
            writer.write_bits(report.series_id, 8 * SERIES_ID_BYTES)
            fields.write_symbol(writer, second - report.oldest_second)
            fields.write_symbol(writer, report.oldest_second - report.first_second)
            writer.write_bits(report.boot_id, BOOT_ID_BITS)
            writer.write_bits(report.is_displaced, 1)
            if origin := report.origin:
                writer.write_bits(origin.series_id ^ report.series_id, COPY_ID_BITS)
                fields.write_symbol(writer, report.first_second - origin.end)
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
    series_id = fields.validate_field("series_id", reader.read_bits(8 * SERIES_ID_BYTES), 1, 2**32)
    oldest_second = second - fields.validate_field("age", fields.read_symbol(reader), 0, 2**36)
    lost_count = fields.validate_field("lost_count", fields.read_symbol(reader), -(2**36), 2**36)
    boot_id, is_displaced = reader.read_bits(BOOT_ID_BITS), bool(reader.read_bits(1))
    first_second = oldest_second - lost_count
    origin = None
    if not reader.is_at_padding:
        origin_id = series_id ^ reader.read_bits(COPY_ID_BITS)
        origin = Origin(origin_id, first_second - fields.read_symbol(reader))
    return tag, SeriesReport(series_id, first_second, oldest_second, boot_id, is_displaced, origin)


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


def read_alert_address(payload: bytes) -> int:
    """Return the address that `payload` would have as an alert."""
    return int.from_bytes(payload[:2]) >> 16 - _ADDRESS_BITS


def decode_alert(payload: bytes, second: int) -> tuple[int, Reading]:
    """Return the tag and the unverified reading. Raises MalformedPacketError."""
    reader = BitReader(payload)
    reader.read_bits(_ADDRESS_BITS)
    age = reader.read_number(2)
    tag, symbol = reader.read_bits(ALERT_TAG_BITS), fields.read_symbol(reader)
    fields.validate_field("remaining_bits", reader.remaining_bits, 0, 7)
    return tag, Reading(second - age, symbol)


def compute_token(identity: Identity, admission_id: int) -> int:
    """Return the proof that the session `admission_id` stores the readings of this device."""
    return identity.compute_tag(b"admit/5", admission_id.to_bytes(4), TOKEN_BITS)


def encode_claim(address: int) -> bytes:
    """Return the packet by which a displaced device asks to be identified."""
    return address.to_bytes(CLAIM_BYTES)


def encode_presence(key: bytes, second: int, next_second: int, *, is_displaced: bool) -> bytes:
    """Return the byte that shows whether a series still ends at `next_second`.

    It is too short to be authentic, so it only decides what the collector asks for next.
    """
    digest = compute_tag(key, b"next/5", _READING.pack(second, min(next_second, second)), 7)
    return bytes([digest << 1 | is_displaced])
