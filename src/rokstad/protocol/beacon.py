"""The downlink packet: time, acknowledgement, rate commands and grants for a whole link."""

import hmac
import struct
from collections.abc import Iterator

import msgspec

from rokstad.codec.tags import compute_tag
from rokstad.protocol import fields
from rokstad.protocol.bits import BitReader, BitWriter, MalformedPacketError
from rokstad.protocol.grants import Grant, GrantCoder
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Rate, Session
from rokstad.protocol.schedule import Frame, Rotation

# The length of a beacon's MAC.
MAC_BYTES = 4
# The most times that one beacon is transmitted.
MAX_COPY_COUNT = 6
# The size of an ordinary beacon that carries nothing.
EMPTY_BEACON_BYTES = 6
# A sync beacon of this size has room for its header.
SYNC_BEACON_BYTES = 20
# The width of a slot level.
_LEVEL_BITS = 3
_CONTEXT = struct.Struct(">qIIQQ")


class RateCommand(msgspec.Struct, frozen=True, gc=False):
    """The absolute rate of the sensor at `address`."""

    address: int
    rate: Rate


class Acknowledgement(msgspec.Struct, frozen=True):
    """Every reading before `until` is saved, for the admitted sensors in the address `ranges`."""

    until: int
    ranges: tuple[Range, ...]


class Beacon(msgspec.Struct, frozen=True):
    """One of `copy_count` consecutive copies of the beacon that starts `second`.

    Only a sync beacon carries `second` and `session` on air; the MAC always covers them. The
    sensors in the address ranges of `roll_call` answer with one byte each.
    """

    second: int
    session: Session
    is_sync: bool = False
    slot_level: int = 0
    has_alerts: bool = False
    copy_count: int = 1
    copy_index: int = 0
    acknowledgement: Acknowledgement | None = None
    commands: tuple[RateCommand, ...] = ()
    roll_call: tuple[Range, ...] = ()
    grants: tuple[Grant, ...] = ()

    def create_grant_coder(self, rotation: Rotation) -> GrantCoder:
        """Return the coder for this beacon's first grant."""
        sensor_count = self.session.sensor_count
        return GrantCoder(rotation, self.second, sensor_count, has_rounds=not self.slot_level)

    def allocate_answers(self, frame: Frame) -> Iterator[tuple[int, Grant | None, int | None]]:
        """Yield each answer's address, grant and start. A roll call has no grant."""
        for first, end in self.roll_call:
            for address in range(first, end):
                yield address, None, frame.allocate_packet(1, self.second)
        for grant in self.grants:
            yield grant.address, grant, frame.allocate_packet(grant.size, grant.end)


def pack_context(second: int, session: Session) -> bytes:
    """Return the bytes that bind a MAC to one beacon."""
    epoch = session.epoch
    return _CONTEXT.pack(
        second, epoch.number, epoch.nonce, session.generation, session.sensor_count
    )


def _compute_mac(key: bytes, second: int, session: Session, body: bytes) -> bytes:
    message = pack_context(second, session) + body
    return compute_tag(key, b"beacon/2", message, 8 * MAC_BYTES).to_bytes(MAC_BYTES)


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
    writer.write_bits(beacon.slot_level, _LEVEL_BITS)
    writer.write_bits(beacon.has_alerts, 1)
    writer.write_unary(beacon.copy_count - 1, MAX_COPY_COUNT - 1)
    writer.write_bits(beacon.copy_index, (beacon.copy_count - 1).bit_length())
    writer.write_bits(beacon.acknowledgement is not None, 1)
    if acknowledgement := beacon.acknowledgement:
        writer.write_number(beacon.second - acknowledgement.until, 7)
        is_for_all = acknowledgement.ranges == ((0, session.sensor_count),)
        fields.write_ranges(writer, () if is_for_all else acknowledgement.ranges)
    writer.write_number(len(beacon.commands))
    for command in beacon.commands:
        writer.write_bits(command.address, _get_address_bits(session))
        fields.write_rate(writer, command.rate)
    fields.write_ranges(writer, beacon.roll_call)
    writer.write_number(len(beacon.grants), 1)
    coder = beacon.create_grant_coder(rotation)
    for grant in beacon.grants:
        coder.write_grant(writer, grant)
    return writer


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
            session = Session(epoch, reader.read_number(), reader.read_number(5) + 1)
        if not hmac.compare_digest(mac, _compute_mac(key, second, session, body)):
            return None
        return _read_contents(reader, rotation, second, session, is_sync)
    except MalformedPacketError:
        return None


def _read_contents(
    reader: BitReader, rotation: Rotation, second: int, session: Session, is_sync: bool
) -> Beacon:
    slot_level, has_alerts = reader.read_bits(_LEVEL_BITS), bool(reader.read_bits(1))
    copy_count = reader.read_unary(MAX_COPY_COUNT - 1) + 1
    copy_index, acknowledgement = reader.read_bits((copy_count - 1).bit_length()), None
    if reader.read_bits(1):
        until, ranges = second - reader.read_number(7), fields.read_ranges(reader)
        acknowledgement = Acknowledgement(until, ranges or ((0, session.sensor_count),))
    address_bits = _get_address_bits(session)
    commands = tuple(
        RateCommand(reader.read_bits(address_bits), fields.read_rate(reader, session.epoch))
        for _ in range(reader.read_number())
    )
    beacon = Beacon(
        second, session, is_sync, slot_level, has_alerts, copy_count, copy_index,
        acknowledgement, commands, fields.read_ranges(reader),
    )  # fmt: skip
    coder = beacon.create_grant_coder(rotation)
    grants = tuple(coder.read_grant(reader) for _ in range(reader.read_number(1)))
    return msgspec.structs.replace(beacon, grants=grants)
