"""The downlink packet: time, announcements and grants for a whole link."""

import hmac
import struct
from collections.abc import Iterator
from typing import get_args

import msgspec

from rokstad.codec.tags import compute_tag
from rokstad.protocol import fields
from rokstad.protocol.bits import BitReader, BitWriter, MalformedPacketError
from rokstad.protocol.grants import RANGE_KINDS, Grant, GrantCoder
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.link import MAX_BYTES_PER_SECOND, MICROSECONDS
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Coding, Epoch, Limits, Rate, RateVersion, Session, StandingGrant
from rokstad.protocol.schedule import MAX_FRAME_SECONDS, Airtime, Rotation
from rokstad.protocol.streams import STREAM_ID_BITS, UNKNOWN_TIME_ERROR

# The length of a beacon's MAC.
MAC_BYTES = 4
# The most times that one beacon is transmitted.
MAX_COPY_COUNT = 6
# The size of an ordinary beacon that carries nothing.
EMPTY_BEACON_BYTES = 5
# A sync beacon of this size has room for its header.
SYNC_BEACON_BYTES = 20
# An admission names a stream by this many low bits of its id.
ADMISSION_BITS = 24
# The width of a bias group.
BIAS_GROUP_BITS = 2
# A bias is a multiple of this.
BIAS_UNIT_BITS = 2
# The width of a standing grant's start.
_START_BITS = 10
_CONTEXT = struct.Struct(">qIIQII")


class RateCommand(msgspec.Struct, frozen=True, gc=False):
    """The next rate of the sensor at `address`. It has a `grant` if it has a `coding`.

    `limits` of None stay as they are.
    """

    address: int
    version: RateVersion
    coding: Coding | None
    grant: StandingGrant | None = None
    limits: Limits | None = None

    def apply_to(self, rate: Rate) -> Rate:
        """Return the rate that follows `rate`."""
        limits = self.limits or rate.limits
        return Rate(self.version, self.coding, grant=self.grant, limits=limits, is_commanded=1)


class Bias(msgspec.Struct, frozen=True, gc=False):
    """The syndromes in the standing grants of `group` get `bit_count` more bits."""

    group: int
    bit_count: int


class Acknowledgement(msgspec.Struct, frozen=True):
    """Renews the admissions at the address `ranges`, and says that all before `until` is saved.

    None of those addresses has had another stream from the beacon of `since` on. So it applies to
    the devices that were confirmed by that or a later beacon, or without `since` by any.
    """

    until: int | None
    ranges: tuple[Range, ...]
    since: int | None = None


class AlertAcknowledgement(msgspec.Struct, frozen=True, gc=False):
    """The reading of `second` is saved, so the sensor at `address` stops repeating its alert."""

    address: int
    second: int


class Admission(msgspec.Struct, frozen=True, gc=False):
    """Admits the device whose newest stream's id ends with `id_bits`, and displaces any other.

    If it `is_provisional`, as an edge's is, no acknowledgement follows from it.
    """

    address: int
    id_bits: int
    is_provisional: bool = False


class BranchAcknowledgement(msgspec.Struct, frozen=True, gc=False):
    """Every reading before `until` is saved, for the device whose newest stream is `stream_id`."""

    address: int
    stream_id: int
    until: int


Announcement = (
    RateCommand | Bias | Acknowledgement | AlertAcknowledgement | Admission | BranchAcknowledgement
)
# By unary code, from 1. Code 0 ends the announcements.
_ANNOUNCEMENT_TYPES = get_args(Announcement)


class Beacon(msgspec.Struct, frozen=True):
    """One of `copy_count` consecutive copies of the beacon that starts `second`.

    Only a sync beacon carries `second` and `session` on air; the MAC always covers them.
    """

    second: int
    session: Session
    is_sync: bool = False
    renews_lease: bool = False
    copy_count: int = 1
    copy_index: int = 0
    announcements: tuple[Announcement, ...] = ()
    grants: tuple[Grant, ...] = ()

    def create_grant_coder(self, rotation: Rotation) -> GrantCoder:
        """Return the coder for this beacon's grants."""
        sensor_count = self.session.sensor_count
        return GrantCoder(rotation, self.second, sensor_count, are_sparse=self.renews_lease)

    def list_grantable_starts(self, size: int, airtime: Airtime, second_count: int) -> list[int]:
        """Return where the first cell of each second can start, after a beacon of `size` bytes."""
        start_us = self.second * MICROSECONDS
        ready_us = start_us + self.copy_count * airtime.get_cell(size) + airtime.delay_us
        return [max(start_us + index * MICROSECONDS, ready_us) for index in range(second_count)]

    def locate_answers(self, size: int, airtime: Airtime) -> Iterator[tuple[Grant, int]]:
        """Yield each grant whose cell ends within its second, and the start of its packet."""
        cursors = self.list_grantable_starts(size, airtime, MAX_FRAME_SECONDS)
        for grant in self.grants:
            start_us = cursors[grant.delay]
            if grant.terms.kind in RANGE_KINDS:
                start_us = max(start_us, airtime.get_ready_time(grant.end))
            end_us = start_us + airtime.get_cell(grant.size)
            if end_us <= (self.second + grant.delay + 1) * MICROSECONDS:
                cursors[grant.delay] = end_us
                yield grant, start_us + airtime.margin_us


def pack_context(second: int, session: Session) -> bytes:
    """Return the bytes that bind a MAC to one beacon."""
    epoch, generation, sensor_count, time_error = session
    return _CONTEXT.pack(second, epoch.number, epoch.nonce, generation, time_error, sensor_count)


def _compute_mac(key: bytes, second: int, session: Session, body: bytes) -> bytes:
    message = pack_context(second, session) + body
    return compute_tag(key, b"beacon/5", message, 8 * MAC_BYTES).to_bytes(MAC_BYTES)


def _get_address_bits(session: Session) -> int:
    return (session.sensor_count - 1).bit_length()


def write_beacon(beacon: Beacon, rotation: Rotation) -> BitWriter:
    """Return the fields of the packet, without its padding and MAC."""
    writer, session = BitWriter(), beacon.session
    writer.write_bits(beacon.is_sync, 1)
    if beacon.is_sync:
        fields.write_second(writer, beacon.second)
        fields.write_epoch(writer, session.epoch)
        writer.write_number(session.generation)
        writer.write_number(session.sensor_count - 1, 5)
        writer.write_number(session.time_error)
    writer.write_bits(beacon.renews_lease, 1)
    writer.write_unary(beacon.copy_count - 1, MAX_COPY_COUNT - 1)
    writer.write_bits(beacon.copy_index, (beacon.copy_count - 1).bit_length())
    for announcement in beacon.announcements:
        write_announcement(writer, announcement, beacon)
    writer.write_unary(0, len(_ANNOUNCEMENT_TYPES))
    if beacon.grants:
        beacon.create_grant_coder(rotation).write_grants(writer, beacon.grants)
    return writer


def write_announcement(writer: BitWriter, item: Announcement, beacon: Beacon) -> None:
    """Append one announcement of `beacon`."""
    writer.write_unary(_ANNOUNCEMENT_TYPES.index(type(item)) + 1, len(_ANNOUNCEMENT_TYPES))
    if not isinstance(item, Bias | Acknowledgement):
        writer.write_bits(item.address, _get_address_bits(beacon.session))
    match item:
        case RateCommand():
            _write_command(writer, item)
        case Bias():
            writer.write_bits(item.group, BIAS_GROUP_BITS)
            writer.write_signed(item.bit_count // BIAS_UNIT_BITS, 2)
        case Acknowledgement():
            for second in item.since, item.until:
                writer.write_bits(second is not None, 1)
                if second is not None:
                    writer.write_number(beacon.second - second, 7)
            is_for_all = item.ranges == ((0, beacon.session.sensor_count),)
            fields.write_ranges(writer, () if is_for_all else item.ranges)
        case AlertAcknowledgement():
            writer.write_number(beacon.second - item.second, 2)
        case Admission():
            writer.write_bits(item.id_bits, ADMISSION_BITS)
            writer.write_bits(item.is_provisional, 1)
        case BranchAcknowledgement():
            writer.write_bits(item.stream_id, STREAM_ID_BITS)
            writer.write_number(beacon.second - item.until, 7)


def _write_command(writer: BitWriter, command: RateCommand) -> None:
    writer.write_number(command.version.counter, 2)
    fields.write_coding(writer, command.coding)
    if command.coding:
        grant = command.grant
        assert grant is not None
        writer.write_bits(grant.start_ms, _START_BITS)
        writer.write_number(grant.size - fields.get_min_packet_size(command.coding.tag_bits), 4)
        writer.write_bits(grant.bias_group, BIAS_GROUP_BITS)
    writer.write_bits(bool(command.limits), 1)
    for limit in command.limits or ():
        writer.write_bits(limit is not None, 1)
        if limit is not None:
            fields.write_symbol(writer, limit)


def get_beacon_size(beacon: Beacon, rotation: Rotation) -> int:
    """Return the size of the packet in bytes, which is the same for each copy."""
    return (write_beacon(beacon, rotation).bit_count + 7) // 8 + MAC_BYTES


def encode_beacon(beacon: Beacon, key: bytes, rotation: Rotation) -> bytes:
    """Return the packet, authenticated with the link's beacon key."""
    body = write_beacon(beacon, rotation).to_bytes()
    return body + _compute_mac(key, beacon.second, beacon.session, body)


def decode_beacon(
    payload: bytes, key: bytes, rotation: Rotation, second: int, session: Session
) -> Beacon | None:
    """Return the beacon, or None unless it is authentic and well formed.

    `second` and `session` are the receiver's own. A sync beacon replaces them.
    """
    body, mac = payload[:-MAC_BYTES], payload[-MAC_BYTES:]
    reader = BitReader(body)
    try:
        if is_sync := bool(reader.read_bits(1)):
            second, epoch = fields.read_second(reader), fields.read_epoch(reader)
            generation, sensor_count = reader.read_number(), reader.read_number(5) + 1
            session = Session(epoch, generation, sensor_count, reader.read_number())
            fields.validate_field("sensor_count", sensor_count, 1, MAX_LINK_ADDRESSES)
            fields.validate_field("time_error", session.time_error, 0, UNKNOWN_TIME_ERROR)
        if not hmac.compare_digest(mac, _compute_mac(key, second, session, body)):
            return None
        renews_lease, copy_count = reader.read_bits(1), reader.read_unary(MAX_COPY_COUNT - 1) + 1
        copy_index = reader.read_bits((copy_count - 1).bit_length())
        beacon = Beacon(second, session, is_sync, bool(renews_lease), copy_count, copy_index)
        announcements = tuple(iter(lambda: _read_announcement(reader, beacon), None))
        grants = tuple(beacon.create_grant_coder(rotation).read_grants(reader))
        return msgspec.structs.replace(beacon, announcements=announcements, grants=grants)
    except MalformedPacketError:
        return None


def _read_announcement(reader: BitReader, beacon: Beacon) -> Announcement | None:
    if not (code := reader.read_unary(len(_ANNOUNCEMENT_TYPES))):
        return None
    item_type, session = _ANNOUNCEMENT_TYPES[code - 1], beacon.session
    all_addresses = ((0, session.sensor_count),)
    if item_type is Bias:
        group, units = reader.read_bits(BIAS_GROUP_BITS), reader.read_signed(2)
        fields.validate_field("bias", units, -MAX_BYTES_PER_SECOND)
        return Bias(group, BIAS_UNIT_BITS * units)
    if item_type is Acknowledgement:
        since, until = (
            beacon.second - reader.read_number(7) if reader.read_bits(1) else None for _ in "su"
        )
        return Acknowledgement(until, fields.read_ranges(reader) or all_addresses, since)
    address = reader.read_bits(_get_address_bits(session))
    if item_type is AlertAcknowledgement:
        return AlertAcknowledgement(address, beacon.second - reader.read_number(2))
    if item_type is Admission:
        return Admission(address, reader.read_bits(ADMISSION_BITS), bool(reader.read_bits(1)))
    if item_type is BranchAcknowledgement:
        stream_id = reader.read_bits(STREAM_ID_BITS)
        return BranchAcknowledgement(address, stream_id, beacon.second - reader.read_number(7))
    return _read_command(reader, address, session.epoch)


def _read_command(reader: BitReader, address: int, epoch: Epoch) -> RateCommand:
    version, coding = RateVersion(epoch, reader.read_number(2)), fields.read_coding(reader)
    grant = limits = None
    if coding:
        start_ms = fields.validate_field("start_ms", reader.read_bits(_START_BITS), 0, 999)
        size = fields.get_min_packet_size(coding.tag_bits) + reader.read_number(4)
        fields.validate_field("size", size, 1)
        grant = StandingGrant(start_ms, size, reader.read_bits(BIAS_GROUP_BITS))
    if reader.read_bits(1):
        low, high = (fields.read_symbol(reader) if reader.read_bits(1) else None for _ in "lh")
        limits = low, high
    return RateCommand(address, version, coding, grant, limits)
