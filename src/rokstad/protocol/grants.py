"""Single grants: a beacon's orders to send one packet each, coded relative to the earlier ones.

They are listed in the order in which sensors complete blocks. The distances between them are a
run-length code of the bitmap of the blocks that need a packet.
"""

import enum
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec

from rokstad.codec.hash_tree import MAX_INCREMENTS
from rokstad.protocol import fields
from rokstad.protocol.bits import BitReader, BitWriter
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Mode
from rokstad.protocol.schedule import MAX_FRAME_SECONDS, Rotation

# An adaptive syndrome's `parameter` is its activity offset in this unit.
OFFSET_UNIT_BITS = 4
# A granted block is at most this many block lengths long.
_MAX_BLOCK_LENGTHS = 8
# Nor is it longer than this, so that the size of its body fits `BODY_SIZE_BITS`.
_MAX_BLOCK_SECONDS = 2400
# An envelope covers at most the 72 hours that a flash holds.
MAX_ENVELOPE_SECONDS = 72 * 3600
# The size of the longest trailer.
MAX_TRAILER_BYTES = 3
# The size of a claim.
CLAIM_BYTES = 2
# The first grant's position is relative to the blocks that ended this long before the beacon.
_ORIGIN_SECONDS = 7
# The code of a distance of zero. Lower codes are the distance minus one.
_SAME_POSITION_CODE = 6
# A block starts at most this many seconds before or after its beacon.
_MAX_DISTANCE_SECONDS = 1 << 35
# A grant can refer to this many distinct earlier terms.
_HISTORY_LENGTH = 6
# The unary code of new terms, if as many are known. Later indices have their value plus one.
_NEW_TERMS_CODE = 2
# The width of a selector.
_SELECTOR_BITS = 16
# The width of the profile of a grant that has a range.
_RANGE_PROFILE_BITS = 7
# The order of the exponential Golomb codes of a beacon's first range.
_FIRST_RANGE_ORDER = 6


class GrantKind(enum.IntEnum):
    """What a sensor is to send."""

    SYNDROME = 0
    INCREMENT = 1
    ADAPTIVE_SYNDROME = 2
    # A message that continues from the symbol before it.
    CONTINUATION = 3
    MESSAGE = 4
    FRAGMENT = 5
    INTRODUCTION = 6
    CALL = 7
    NEWEST_REPORT = 8
    # Only a device that is not admitted sends it.
    STREAM_REPORT = 9
    # A stream report that any device sends half of the time, so that each of two is heard.
    IDENTITY_REPORT = 10
    RATE_REPORT = 11
    # A cell that all devices without an admission share, whatever their addresses.
    CLAIM = 12
    ENVELOPE = 13
    BOUNDS_REPORT = 15
    # A message of a device that does not supply the series.
    BRANCH = 16


# These kinds are answered with the first packet of a block.
FIRST_PACKET_MODES = {
    GrantKind.SYNDROME: Mode.SYNDROME,
    GrantKind.ADAPTIVE_SYNDROME: Mode.SYNDROME,
    GrantKind.CONTINUATION: Mode.SELF_CONTAINED,
    GrantKind.MESSAGE: Mode.SELF_CONTAINED,
    GrantKind.INTRODUCTION: Mode.SELF_CONTAINED,
}
BLOCK_KINDS = frozenset((*FIRST_PACKET_MODES, GrantKind.INCREMENT, GrantKind.FRAGMENT))
RANGE_KINDS = BLOCK_KINDS | {GrantKind.BRANCH}
STREAM_KINDS = frozenset((GrantKind.STREAM_REPORT, GrantKind.IDENTITY_REPORT))
# Only a device whose newest stream has the selector in the grant's `offset` answers these.
SELECTIVE_KINDS = frozenset((GrantKind.BOUNDS_REPORT, GrantKind.BRANCH))
FIXED_SIZES = {GrantKind.CALL: 1, GrantKind.CLAIM: CLAIM_BYTES}
_TAGGED_KINDS = frozenset(GrantKind) - BLOCK_KINDS - FIXED_SIZES.keys()
REPORT_KINDS = _TAGGED_KINDS - {GrantKind.ENVELOPE, GrantKind.BRANCH}
_TAG_MODES = FIRST_PACKET_MODES | dict.fromkeys(_TAGGED_KINDS, Mode.SELF_CONTAINED)
# These kinds can have a trailer.
TRAILER_KINDS = frozenset(FIRST_PACKET_MODES) - {GrantKind.INTRODUCTION}
# The order of the exponential Golomb code of `offset`.
_OFFSET_ORDERS = {GrantKind.FRAGMENT: 4} | dict.fromkeys(STREAM_KINDS, 0)
# The code in place of a kind that changes the tag lengths.
_TAG_BITS_CODE = 14


class Terms(NamedTuple):
    """What grants have in common. A field that `kind` does not use is 0.

    `parameter` is the lane of an increment, the activity offset of an adaptive syndrome, or 1 for
    a fragment of a continuation. A packet that `has_trailer` also states the newest reading.
    """

    kind: GrantKind
    tag_bits: int = 0
    profile: int = 0
    parameter: int = 0
    has_trailer: bool = False


class Grant(msgspec.Struct, frozen=True, gc=False):
    """Airtime for up to `size` bytes, `delay` seconds after the start of the beacon's second.

    Only the `RANGE_KINDS` and an envelope have the seconds `[start, end)`. `offset` is a fragment's
    first byte, a selector, or the depth of a reported stream below the newest. An envelope whose
    `end` is 0 ends at its cell's second. One that has `bounds` omits the samples below the first
    of these symbols, and those above the second.
    """

    address: int
    terms: Terms
    size: int
    start: int = 0
    end: int = 0
    offset: int = 0
    delay: int = 0
    bounds: Range | None = None


def get_min_size(terms: Terms) -> int:
    """Return the smallest size that a grant can have."""
    if not terms.tag_bits:
        return 1
    return fields.get_min_packet_size(terms.tag_bits) + MAX_TRAILER_BYTES * terms.has_trailer


def get_selector(stream_id: int) -> int:
    """Return the `offset` of a grant that only the device with `stream_id` answers."""
    return stream_id % (1 << _SELECTOR_BITS)


def get_max_block_seconds(block_length: int) -> int:
    """Return the length of the longest block that a grant can have."""
    return min(_MAX_BLOCK_LENGTHS * block_length, _MAX_BLOCK_SECONDS)


class _Order(NamedTuple):
    """A link's (phase, address) in the order of their boundaries, and each address's index."""

    members: list[tuple[int, int]]
    indices: dict[int, int]


@lru_cache(maxsize=256)
def _get_order(rotation: Rotation, sensor_count: int) -> _Order:
    members = [
        (phase, address)
        for phase in range(rotation.block_length)
        for address in range(rotation.get_address(phase, 0), sensor_count, rotation.block_length)
    ]
    return _Order(members, {address: index for index, (_, address) in enumerate(members)})


class GrantCoder:
    """Writes or reads the grants of the beacon of `second`, once.

    A position numbers the block boundaries of all sensors. A beacon that renews the lease mostly
    grants retries, which `are_sparse` among them.
    """

    def __init__(
        self, rotation: Rotation, second: int, sensor_count: int, *, are_sparse: bool
    ) -> None:
        self._length, self._second, self._count = rotation.block_length, second, sensor_count
        self._members, self._indices = _get_order(rotation, sensor_count)
        cycle, phase = divmod(second - _ORIGIN_SECONDS, self._length)
        self._position = cycle * sensor_count + bisect_left(self._members, (phase, 0))
        self._first_order = (sensor_count // self._length).bit_length() + 1
        self._distance_order = self._first_order - 1 if are_sparse else 0
        self._tag_bits = list(fields.DEFAULT_TAG_BITS)
        self._delay, self._envelope_start = 0, second
        # The last range that a grant has stated, and the boundary of that grant's position.
        self._range: tuple[Range, int] | None = None
        # The terms and whether they have a range, most recently used first, and their last sizes.
        self._history: list[tuple[Terms, bool]] = []
        self._sizes: dict[tuple[Terms, bool], int] = {}

    def locate_grant(self, grant: Grant) -> tuple[int, bool]:
        """Return the position of `grant`, which must not decrease, and whether it has a range."""
        index, length = self._indices[grant.address], self._length
        phase = self._members[index][0]
        has_range = grant.terms.kind in RANGE_KINDS
        if has_range and grant.end - grant.start == length and (grant.end - phase) % length == 0:
            return (grant.end - phase) // length * self._count + index, False
        return (self._second - phase) // length * self._count + index, has_range

    def write_grants(self, writer: BitWriter, grants: Sequence[Grant]) -> None:
        """Append `grants`. Consecutive calls in one second share an entry."""
        locations, index = [self.locate_grant(grant) for grant in grants], 0
        while index < len(grants):
            grant, (position, has_range) = grants[index], locations[index]
            self._write_grant(writer, grant, position, has_range)
            first = index = index + 1
            if grant.terms.kind == GrantKind.CALL:
                while (
                    index < len(grants)
                    and (grants[index].terms, grants[index].delay) == (grant.terms, grant.delay)
                    and locations[index][0] == self._position + 1
                ):
                    index, self._position = index + 1, self._position + 1
                writer.write_number(index - first)

    def read_grants(self, reader: BitReader) -> Iterator[Grant]:
        """Yield the grants up to the padding."""
        while not reader.is_at_padding:
            yield (grant := self._read_grant(reader))
            if grant.terms.kind == GrantKind.CALL:
                for _ in range(
                    fields.validate_field("calls", reader.read_number(), 0, self._count)
                ):
                    self._position += 1
                    address = self._members[self._position % self._count][1]
                    yield msgspec.structs.replace(grant, address=address)

    def _write_grant(self, writer: BitWriter, grant: Grant, position: int, has_range: bool) -> None:
        distance, history, terms = position - self._position, self._history, grant.terms
        if history:
            code = distance - (distance <= _SAME_POSITION_CODE) if distance else _SAME_POSITION_CODE
            writer.write_number(code, self._distance_order)
        else:
            writer.write_signed(distance, self._first_order)
        change = grant.delay - self._delay
        writer.write_unary(2 * abs(change) - (change > 0), 2 * MAX_FRAME_SECONDS)
        if has_own_profile := _has_own_profile(terms, has_range):
            terms = terms._replace(profile=0)
        key, new_code = (terms, has_range), min(len(history), _NEW_TERMS_CODE)
        if key in history:
            index = history.index(key)
            writer.write_unary(index + (index >= new_code), len(history))
            if terms.kind not in FIXED_SIZES:
                writer.write_signed(grant.size - self._sizes[key], _get_change_order(*key))
        else:
            writer.write_unary(new_code, len(history))
            self._write_terms(writer, terms, has_range)
            if terms.kind not in FIXED_SIZES:
                writer.write_number(grant.size - get_min_size(terms), _get_size_order(terms))
        if has_range:
            end, length = self._predict_range(position)
            errors = grant.end - end, grant.end - grant.start - length
            writer.write_bits(any(errors), 1)
            for error in errors if any(errors) else ():
                writer.write_signed(error, 0 if self._range else _FIRST_RANGE_ORDER)
            self._range = (grant.start, grant.end), self._get_block(position)[1]
        if has_own_profile:
            writer.write_bits(grant.terms.profile, _RANGE_PROFILE_BITS)
        if terms.kind in _OFFSET_ORDERS:
            writer.write_number(grant.offset, _OFFSET_ORDERS[terms.kind])
        elif terms.kind in SELECTIVE_KINDS:
            writer.write_bits(grant.offset, _SELECTOR_BITS)
        elif terms.kind == GrantKind.ENVELOPE:
            self._write_envelope(writer, grant)
        self._position, self._delay = position, grant.delay
        self._remember_terms(key, grant.size)

    def _read_grant(self, reader: BitReader) -> Grant:
        if history := self._history:
            code = reader.read_number(self._distance_order)
            self._position += (code != _SAME_POSITION_CODE) * (code + (code < _SAME_POSITION_CODE))
        else:
            self._position += reader.read_signed(self._first_order)
        code = reader.read_unary(2 * MAX_FRAME_SECONDS)
        self._delay += (code + 1) // 2 if code % 2 else -code // 2
        fields.validate_field("delay", self._delay, 0, MAX_FRAME_SECONDS - 1)
        code, new_code = reader.read_unary(len(history)), min(len(history), _NEW_TERMS_CODE)
        if code == new_code:
            terms, has_range = key = self._read_terms(reader)
            size = FIXED_SIZES.get(terms.kind) or (
                get_min_size(terms) + reader.read_number(_get_size_order(terms))
            )
        else:
            terms, has_range = key = history[code - (code > new_code)]
            size = FIXED_SIZES.get(terms.kind) or (
                self._sizes[key] + reader.read_signed(_get_change_order(*key))
            )
        self._remember_terms(key, fields.validate_field("size", size, get_min_size(terms)))
        address = self._members[self._position % self._count][1]
        if terms.kind == GrantKind.ENVELOPE:
            return self._read_envelope(reader, Grant(address, terms, size, delay=self._delay))
        start, end = self._read_block(reader, has_range) if terms.kind in RANGE_KINDS else (0, 0)
        if _has_own_profile(terms, has_range):
            terms = terms._replace(profile=reader.read_bits(_RANGE_PROFILE_BITS))
        offset = reader.read_bits(_SELECTOR_BITS) if terms.kind in SELECTIVE_KINDS else 0
        if terms.kind in _OFFSET_ORDERS:
            offset = reader.read_number(_OFFSET_ORDERS[terms.kind])
        return Grant(address, terms, size, start, end, offset, self._delay)

    def _write_envelope(self, writer: BitWriter, grant: Grant) -> None:
        writer.write_signed(grant.start - self._envelope_start)
        self._envelope_start = grant.start
        writer.write_unary(bool(grant.end) + 2 * bool(grant.bounds), 3)
        if grant.end:
            writer.write_number(self._second - grant.end)
        for symbol in grant.bounds or ():
            fields.write_symbol(writer, symbol)

    def _read_envelope(self, reader: BitReader, grant: Grant) -> Grant:
        start = self._envelope_start = self._envelope_start + reader.read_signed()
        has_bounds, has_end = divmod(reader.read_unary(3), 2)
        end = self._second - reader.read_number() if has_end else self._second + grant.delay
        fields.validate_field("length", end - start, 1, MAX_ENVELOPE_SECONDS)
        fields.validate_field("distance", self._second - start, 1, _MAX_DISTANCE_SECONDS)
        bounds = (fields.read_symbol(reader), fields.read_symbol(reader)) if has_bounds else None
        return msgspec.structs.replace(grant, start=start, end=end * has_end, bounds=bounds)

    def _get_block(self, position: int) -> Range:
        """Return the block of one block length that ends at the boundary of `position`."""
        cycle, index = divmod(position, self._count)
        boundary = cycle * self._length + self._members[index][0]
        return boundary - self._length, boundary

    def _predict_range(self, position: int) -> tuple[int, int]:
        """Return the end and the length from which a range is coded.

        A backlog's ends are staggered like the boundaries, and stretched like its blocks.
        """
        block, period = self._get_block(position), self._length
        (start, end), boundary = self._range or (block, block[1])
        distance = (block[1] - boundary + period // 2) % period - period // 2
        return end + (distance * (end - start) + period // 2) // period, end - start

    def _read_block(self, reader: BitReader, has_range: bool) -> Range:
        start, end = _, boundary = self._get_block(self._position)
        if has_range:
            end, length = self._predict_range(self._position)
            if reader.read_bits(1):
                order = 0 if self._range else _FIRST_RANGE_ORDER
                end, length = end + reader.read_signed(order), length + reader.read_signed(order)
            start = end - length
            self._range = (start, end), boundary
        fields.validate_field("length", end - start, 1, get_max_block_seconds(self._length))
        fields.validate_field("distance", abs(start - self._second), 0, _MAX_DISTANCE_SECONDS)
        return start, end

    def _remember_terms(self, key: tuple[Terms, bool], size: int) -> None:
        if key in self._history:
            self._history.remove(key)
        self._history.insert(0, key)
        del self._history[_HISTORY_LENGTH:]
        self._sizes[key] = size

    def _write_terms(self, writer: BitWriter, terms: Terms, has_range: bool) -> None:
        kind = terms.kind
        if kind in _TAG_MODES and terms.tag_bits != self._tag_bits[_TAG_MODES[kind]]:
            self._tag_bits[_TAG_MODES[kind]] = terms.tag_bits
            writer.write_number(_TAG_BITS_CODE, 1)
            for mode in Mode:
                fields.write_tag_bits(writer, mode, self._tag_bits[mode])
        writer.write_number(kind, 1)
        if kind in RANGE_KINDS:
            writer.write_bits(has_range, 1)
        if kind in TRAILER_KINDS:
            writer.write_bits(terms.has_trailer, 1)
        if kind == GrantKind.SYNDROME and not has_range:
            writer.write_bits(terms.profile, fields.PROFILE_BITS)
        elif kind == GrantKind.INCREMENT:
            writer.write_bits(terms.profile > 0, 1)
            writer.write_bits(terms.profile, _get_profile_bits(has_range) * (terms.profile > 0))
            writer.write_unary(terms.parameter - 1, MAX_INCREMENTS - 1)
        elif kind == GrantKind.ADAPTIVE_SYNDROME:
            writer.write_number(terms.parameter, 3)
        elif kind == GrantKind.FRAGMENT:
            writer.write_bits(terms.parameter, 1)

    def _read_terms(self, reader: BitReader) -> tuple[Terms, bool]:
        while (code := reader.read_number(1)) == _TAG_BITS_CODE:
            self._tag_bits = [fields.read_tag_bits(reader, mode) for mode in Mode]
        kind = GrantKind(fields.validate_field("kind", code, 0, max(GrantKind)))
        has_range = kind in RANGE_KINDS and bool(reader.read_bits(1))
        has_trailer = kind in TRAILER_KINDS and bool(reader.read_bits(1))
        profile = parameter = 0
        if kind == GrantKind.SYNDROME and not has_range:
            profile = reader.read_bits(fields.PROFILE_BITS)
        elif kind == GrantKind.INCREMENT:
            profile = reader.read_bits(_get_profile_bits(has_range) * reader.read_bits(1))
            parameter = reader.read_unary(MAX_INCREMENTS - 1) + 1
        elif kind == GrantKind.ADAPTIVE_SYNDROME:
            parameter = fields.validate_field("parameter", reader.read_number(3), 0)
        elif kind == GrantKind.FRAGMENT:
            parameter = reader.read_bits(1)
        tag_bits = self._tag_bits[_TAG_MODES[kind]] if kind in _TAG_MODES else 0
        return Terms(kind, tag_bits, profile, parameter, has_trailer), has_range


def _get_profile_bits(has_range: bool) -> int:
    return _RANGE_PROFILE_BITS if has_range else fields.PROFILE_BITS


def _has_own_profile(terms: Terms, has_range: bool) -> bool:
    """Return whether the profile follows the range. Long blocks rarely have the same one."""
    return has_range and terms.kind == GrantKind.SYNDROME


def _get_size_order(terms: Terms) -> int:
    """Return the order of the exponential Golomb code of a size that has no predecessor."""
    return 1 if terms.kind == GrantKind.INCREMENT else 3


def _get_change_order(terms: Terms, has_range: bool) -> int:
    """Return the order of the exponential Golomb code of the change of a size."""
    return (terms.kind in FIRST_PACKET_MODES) + 2 * has_range
