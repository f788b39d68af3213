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
from rokstad.protocol.rates import Mode
from rokstad.protocol.schedule import MAX_FRAME_SECONDS, Rotation

# An adaptive syndrome's `parameter` is its activity offset in this unit.
OFFSET_UNIT_BITS = 4
# A granted block is at most this many block lengths long.
MAX_SPAN = 4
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
# By unary code: the block lengths that a grant covers up to its position, or 0 for any range.
_SPANS = (1, 0, 4, 2, 3)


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
    SERIES_REPORT = 9
    # A series report that a device sends only half of the time, so that each of two is heard.
    IDENTITY_REPORT = 10
    RATE_REPORT = 11
    # A cell that all displaced devices share, whatever their addresses.
    CLAIM = 12


# These kinds are answered with the first packet of a block.
FIRST_PACKET_MODES = {
    GrantKind.SYNDROME: Mode.SYNDROME,
    GrantKind.ADAPTIVE_SYNDROME: Mode.SYNDROME,
    GrantKind.CONTINUATION: Mode.SELF_CONTAINED,
    GrantKind.MESSAGE: Mode.SELF_CONTAINED,
    GrantKind.INTRODUCTION: Mode.SELF_CONTAINED,
}
BLOCK_KINDS = frozenset((*FIRST_PACKET_MODES, GrantKind.INCREMENT, GrantKind.FRAGMENT))
FIXED_SIZES = {GrantKind.CALL: 1, GrantKind.CLAIM: CLAIM_BYTES}
REPORT_KINDS = frozenset(GrantKind) - BLOCK_KINDS - FIXED_SIZES.keys()
_TAG_MODES = FIRST_PACKET_MODES | dict.fromkeys(REPORT_KINDS, Mode.SELF_CONTAINED)
# The code in place of a kind that changes the tag lengths.
_TAG_BITS_CODE = len(GrantKind)


class Terms(NamedTuple):
    """What grants have in common. A field that `kind` does not use is 0.

    `parameter` is the lane of an increment, the activity offset of an adaptive syndrome, or 1 for
    a fragment of a continuation.
    """

    kind: GrantKind
    tag_bits: int = 0
    profile: int = 0
    parameter: int = 0


class Grant(msgspec.Struct, frozen=True, gc=False):
    """Airtime for up to `size` bytes, `delay` seconds after the start of the beacon's second.

    Only the kinds of a block have the seconds `[start, end)`, and only a fragment has an `offset`.
    """

    address: int
    terms: Terms
    size: int
    start: int = 0
    end: int = 0
    offset: int = 0
    delay: int = 0


def get_min_size(terms: Terms) -> int:
    """Return the smallest size that a grant can have."""
    return fields.get_min_packet_size(terms.tag_bits) if terms.tag_bits else 1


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
        self._delay, self._start, self._end = 0, second - self._length, second
        # The terms with their span, most recently used first, and the last size of each.
        self._history: list[tuple[Terms, int]] = []
        self._sizes: dict[tuple[Terms, int], int] = {}

    def locate_grant(self, grant: Grant) -> tuple[int, int]:
        """Return the position and the span of `grant`. A beacon's positions must not decrease."""
        index, length = self._indices[grant.address], self._length
        phase = self._members[index][0]
        if grant.terms.kind not in BLOCK_KINDS:
            return (self._second - phase) // length * self._count + index, 0
        if (grant.start - phase) % length or (grant.end - phase) % length:
            return ((grant.start - phase) // length + 1) * self._count + index, 0
        position = (grant.end - phase) // length * self._count + index
        return position, (grant.end - grant.start) // length

    def write_grants(self, writer: BitWriter, grants: Sequence[Grant]) -> None:
        """Append `grants`. Consecutive calls in one second share an entry."""
        locations, index = [self.locate_grant(grant) for grant in grants], 0
        while index < len(grants):
            grant, (position, span) = grants[index], locations[index]
            self._write_grant(writer, grant, position, span)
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

    def _write_grant(self, writer: BitWriter, grant: Grant, position: int, span: int) -> None:
        distance, history, terms = position - self._position, self._history, grant.terms
        if history:
            code = distance - (distance <= _SAME_POSITION_CODE) if distance else _SAME_POSITION_CODE
            writer.write_number(code, self._distance_order)
        else:
            writer.write_signed(distance, self._first_order)
        change = grant.delay - self._delay
        writer.write_unary(2 * abs(change) - (change > 0), 2 * MAX_FRAME_SECONDS)
        key, new_code = (terms, span), min(len(history), _NEW_TERMS_CODE)
        if key in history:
            index = history.index(key)
            writer.write_unary(index + (index >= new_code), len(history))
            if terms.kind not in FIXED_SIZES:
                writer.write_signed(grant.size - self._sizes[key], _get_change_order(terms, span))
        else:
            writer.write_unary(new_code, len(history))
            self._write_terms(writer, terms, span)
            if terms.kind not in FIXED_SIZES:
                writer.write_number(grant.size - get_min_size(terms), _get_size_order(terms))
        if terms.kind in BLOCK_KINDS and not span:
            writer.write_signed(grant.start - self._start)
            writer.write_signed(grant.end - self._end)
            self._start, self._end = grant.start, grant.end
        if terms.kind == GrantKind.FRAGMENT:
            writer.write_number(grant.offset, 4)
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
            terms, span = self._read_terms(reader)
            size = FIXED_SIZES.get(terms.kind) or (
                get_min_size(terms) + reader.read_number(_get_size_order(terms))
            )
        else:
            terms, span = history[code - (code > new_code)]
            size = FIXED_SIZES.get(terms.kind) or (
                self._sizes[terms, span] + reader.read_signed(_get_change_order(terms, span))
            )
        self._remember_terms(
            (terms, span), fields.validate_field("size", size, get_min_size(terms))
        )
        cycle, index = divmod(self._position, self._count)
        (phase, address), start, end = self._members[index], 0, 0
        if terms.kind in BLOCK_KINDS:
            start, end = self._read_range(reader, cycle * self._length + phase, span)
        offset = reader.read_number(4) if terms.kind == GrantKind.FRAGMENT else 0
        return Grant(address, terms, size, start, end, offset, self._delay)

    def _read_range(self, reader: BitReader, boundary: int, span: int) -> tuple[int, int]:
        start, end = boundary - span * self._length, boundary
        if not span:
            start = self._start = self._start + reader.read_signed()
            end = self._end = self._end + reader.read_signed()
        fields.validate_field("length", end - start, 1, MAX_SPAN * self._length)
        fields.validate_field("distance", abs(start - self._second), 0, _MAX_DISTANCE_SECONDS)
        return start, end

    def _remember_terms(self, key: tuple[Terms, int], size: int) -> None:
        if key in self._history:
            self._history.remove(key)
        self._history.insert(0, key)
        del self._history[_HISTORY_LENGTH:]
        self._sizes[key] = size

    def _write_terms(self, writer: BitWriter, terms: Terms, span: int) -> None:
        kind = terms.kind
        if kind in _TAG_MODES and terms.tag_bits != self._tag_bits[_TAG_MODES[kind]]:
            self._tag_bits[_TAG_MODES[kind]] = terms.tag_bits
            writer.write_number(_TAG_BITS_CODE, 1)
            for mode in Mode:
                fields.write_tag_bits(writer, mode, self._tag_bits[mode])
        writer.write_number(kind, 1)
        if kind in BLOCK_KINDS:
            writer.write_unary(_SPANS.index(span), MAX_SPAN)
        if kind == GrantKind.SYNDROME:
            writer.write_bits(terms.profile, fields.PROFILE_BITS)
        elif kind == GrantKind.INCREMENT:
            writer.write_bits(terms.profile > 0, 1)
            writer.write_bits(terms.profile, fields.PROFILE_BITS * (terms.profile > 0))
            writer.write_unary(terms.parameter - 1, MAX_INCREMENTS - 1)
        elif kind == GrantKind.ADAPTIVE_SYNDROME:
            writer.write_number(terms.parameter, 3)
        elif kind == GrantKind.FRAGMENT:
            writer.write_bits(terms.parameter, 1)

    def _read_terms(self, reader: BitReader) -> tuple[Terms, int]:
        while (code := reader.read_number(1)) == _TAG_BITS_CODE:
            self._tag_bits = [fields.read_tag_bits(reader, mode) for mode in Mode]
        kind = GrantKind(fields.validate_field("kind", code, 0, _TAG_BITS_CODE))
        span = _SPANS[reader.read_unary(MAX_SPAN)] if kind in BLOCK_KINDS else 0
        profile = parameter = 0
        if kind == GrantKind.SYNDROME:
            profile = reader.read_bits(fields.PROFILE_BITS)
        elif kind == GrantKind.INCREMENT:
            profile = reader.read_bits(fields.PROFILE_BITS * reader.read_bits(1))
            parameter = reader.read_unary(MAX_INCREMENTS - 1) + 1
        elif kind == GrantKind.ADAPTIVE_SYNDROME:
            parameter = fields.validate_field("parameter", reader.read_number(3), 0)
        elif kind == GrantKind.FRAGMENT:
            parameter = reader.read_bits(1)
        tag_bits = self._tag_bits[_TAG_MODES[kind]] if kind in _TAG_MODES else 0
        return Terms(kind, tag_bits, profile, parameter), span


def _get_size_order(terms: Terms) -> int:
    """Return the order of the exponential Golomb code of a size that has no predecessor."""
    return 1 if terms.kind == GrantKind.INCREMENT else 3


def _get_change_order(terms: Terms, span: int) -> int:
    """Return the order of the exponential Golomb code of the change of a size."""
    return (terms.kind in FIRST_PACKET_MODES) + (span > 1)
