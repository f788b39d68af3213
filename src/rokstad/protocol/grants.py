"""Grants: a beacon's orders to send one packet each, coded relative to the earlier ones.

In a round of polls, the next sensor with the terms of a similar one takes about seven bits.
"""

import enum
from typing import NamedTuple

import msgspec

from rokstad.codec.hash_tree import MAX_INCREMENTS
from rokstad.protocol import fields
from rokstad.protocol.bits import BitReader, BitWriter
from rokstad.protocol.rates import Mode
from rokstad.protocol.schedule import Rotation

# An adaptive syndrome's `parameter` is its activity offset in this unit.
OFFSET_UNIT_BITS = 4
# The most blocks that one grant covers.
MAX_SPAN = 4
# The length of an admission token.
TOKEN_BITS = 32
# A grant is at most this many steps of the rotation after the previous one, or states its end.
_MAX_STEPS = 126
# A grant can refer to this many distinct earlier terms.
_HISTORY_LENGTH = 6

# The quantizer indices at or beyond which a sensor sends an alert: (low, high).
Limits = tuple[int | None, int | None]
NO_LIMITS: Limits = (None, None)


class GrantKind(enum.IntEnum):
    """What a sensor is to send."""

    SYNDROME = 0
    INCREMENT = 1
    ADAPTIVE_SYNDROME = 2
    MESSAGE = 3
    FRAGMENT = 4
    NEWEST_REPORT = 5
    SETUP = 6
    INTRODUCTION = 7
    SERIES_REPORT = 8
    RATE_REPORT = 9


# These kinds are answered with the first packet of a block.
FIRST_PACKET_MODES = {
    GrantKind.SYNDROME: Mode.SYNDROME,
    GrantKind.ADAPTIVE_SYNDROME: Mode.SYNDROME,
    GrantKind.MESSAGE: Mode.SELF_CONTAINED,
    GrantKind.INTRODUCTION: Mode.SELF_CONTAINED,
}
REPORT_KINDS = (GrantKind.NEWEST_REPORT, GrantKind.SERIES_REPORT, GrantKind.RATE_REPORT)
_TAG_MODES = FIRST_PACKET_MODES | dict.fromkeys(REPORT_KINDS, Mode.SELF_CONTAINED)
_BLOCK_KINDS = frozenset((*FIRST_PACKET_MODES, GrantKind.INCREMENT, GrantKind.FRAGMENT))
# The unary code that changes the span and the tag lengths. Later kinds have their value plus one.
_DEFAULTS_CODE = 4


class Terms(NamedTuple):
    """What grants have in common. A field that `kind` does not use is 0.

    `span` blocks are coded as one. `parameter` is the lane of an increment, or the activity
    offset of an adaptive syndrome.
    """

    kind: GrantKind
    span: int = 0
    tag_bits: int = 0
    profile: int = 0
    parameter: int = 0


class Grant(msgspec.Struct, frozen=True, gc=False):
    """Airtime for up to `size` bytes. `end` is a block boundary of the sensor at `address`.

    Only a fragment has an `offset`, and only a setup has a `token` and `limits`.
    """

    address: int
    end: int
    terms: Terms
    size: int
    offset: int = 0
    token: int | None = None
    limits: Limits = NO_LIMITS


def get_min_size(terms: Terms) -> int:
    """Return the smallest size that a grant can have."""
    return fields.get_min_packet_size(terms.tag_bits) if terms.tag_bits else 1


class GrantCoder:
    """Writes or reads the grants of the beacon of `second`.

    Without periodic slots, most grants follow the rotation, so `has_rounds` shortens those.
    """

    def __init__(
        self, rotation: Rotation, second: int, sensor_count: int, *, has_rounds: bool
    ) -> None:
        self._rotation, self._sensor_count = rotation, sensor_count
        self._step_order = 0 if has_rounds else 3
        self._rank_bits = ((sensor_count - 1) // rotation.block_length).bit_length()
        self._end, self._rank = second - 5, 0
        self._span, self._tag_bits = 1, list(fields.DEFAULT_TAG_BITS)
        self._limits = NO_LIMITS
        # Most recently used first, and the last size of each.
        self.history: list[Terms] = []
        self._sizes: dict[Terms, int] = {}

    def write_grant(self, writer: BitWriter, grant: Grant) -> None:
        """Append `grant`."""
        self._write_position(writer, grant.end, grant.address // self._rotation.block_length)
        terms, is_known = grant.terms, grant.terms in self.history
        writer.write_bits(is_known, bool(self.history))
        if is_known:
            writer.write_unary(self.history.index(terms), len(self.history) - 1)
            writer.write_signed(grant.size - self._sizes[terms], terms.span.bit_length())
        else:
            self._write_terms(writer, terms)
            writer.write_number(grant.size - get_min_size(terms), _get_size_order(terms))
        self._remember_terms(terms, grant.size)
        if terms.kind == GrantKind.FRAGMENT:
            writer.write_number(grant.offset, 5)
        elif terms.kind == GrantKind.SETUP:
            self._write_setup(writer, grant)

    def read_grant(self, reader: BitReader) -> Grant:
        """Return the next grant."""
        self._read_position(reader)
        if reader.read_bits(bool(self.history)):
            terms = self.history[reader.read_unary(len(self.history) - 1)]
            size = self._sizes[terms] + reader.read_signed(terms.span.bit_length())
        else:
            terms = self._read_terms(reader)
            size = get_min_size(terms) + reader.read_number(_get_size_order(terms))
        self._remember_terms(terms, fields.validate_field("size", size, get_min_size(terms)))
        address = self._rotation.get_address(self._end, self._rank)
        if terms.kind == GrantKind.SETUP:
            return Grant(address, self._end, terms, size, 0, *self._read_setup(reader))
        offset = reader.read_number(5) if terms.kind == GrantKind.FRAGMENT else 0
        return Grant(address, self._end, terms, size, offset)

    def _remember_terms(self, terms: Terms, size: int) -> None:
        if terms in self.history:
            self.history.remove(terms)
        self.history.insert(0, terms)
        del self.history[_HISTORY_LENGTH:]
        self._sizes[terms] = size

    def _advance_position(self) -> None:
        """Move to the next sensor of the rotation."""
        self._rank += 1
        while self._rotation.get_address(self._end, self._rank) >= self._sensor_count:
            self._end, self._rank = self._end + 1, 0

    def _write_position(self, writer: BitWriter, end: int, rank: int) -> None:
        previous_end, step_count = self._end, 0
        while self.history and (self._end, self._rank) < (end, rank) and step_count < _MAX_STEPS:
            self._advance_position()
            step_count += 1
        if step_count and (self._end, self._rank) == (end, rank):
            writer.write_number(step_count * (step_count > 1), self._step_order)
            return
        if self.history:
            writer.write_number(1, self._step_order)
        writer.write_signed(end - previous_end, 2)
        writer.write_bits(rank, self._rank_bits)
        self._end, self._rank = end, rank

    def _read_position(self, reader: BitReader) -> None:
        code = reader.read_number(self._step_order) if self.history else 1
        if code == 1:
            self._end += reader.read_signed(2)
            self._rank = reader.read_bits(self._rank_bits)
            return
        for _ in range(fields.validate_field("step_count", code or 1, 1, _MAX_STEPS)):
            self._advance_position()

    def _write_terms(self, writer: BitWriter, terms: Terms) -> None:
        kind, tag_bits = terms.kind, self._tag_bits.copy()
        if kind in _TAG_MODES:
            tag_bits[_TAG_MODES[kind]] = terms.tag_bits
        if terms.span not in (0, self._span) or tag_bits != self._tag_bits:
            self._span, self._tag_bits = terms.span or self._span, tag_bits
            writer.write_unary(_DEFAULTS_CODE, len(GrantKind))
            writer.write_bits(self._span - 1, 2)
            for mode in Mode:
                fields.write_tag_bits(writer, mode, tag_bits[mode])
        writer.write_unary(kind + (kind >= _DEFAULTS_CODE), len(GrantKind))
        if kind == GrantKind.SYNDROME:
            writer.write_bits(terms.profile, fields.PROFILE_BITS)
        elif kind == GrantKind.INCREMENT:
            writer.write_bits(terms.profile > 0, 1)
            writer.write_bits(terms.profile, fields.PROFILE_BITS * (terms.profile > 0))
            writer.write_unary(terms.parameter - 1, MAX_INCREMENTS - 1)
        elif kind == GrantKind.ADAPTIVE_SYNDROME:
            writer.write_number(terms.parameter, 3)

    def _read_terms(self, reader: BitReader) -> Terms:
        while (code := reader.read_unary(len(GrantKind))) == _DEFAULTS_CODE:
            self._span = reader.read_bits(2) + 1
            self._tag_bits = [fields.read_tag_bits(reader, mode) for mode in Mode]
        kind, profile, parameter = GrantKind(code - (code > _DEFAULTS_CODE)), 0, 0
        if kind == GrantKind.SYNDROME:
            profile = reader.read_bits(fields.PROFILE_BITS)
        elif kind == GrantKind.INCREMENT:
            profile = reader.read_bits(fields.PROFILE_BITS * reader.read_bits(1))
            parameter = reader.read_unary(MAX_INCREMENTS - 1) + 1
        elif kind == GrantKind.ADAPTIVE_SYNDROME:
            parameter = fields.validate_field("parameter", reader.read_number(3), 0)
        tag_bits = self._tag_bits[_TAG_MODES[kind]] if kind in _TAG_MODES else 0
        return Terms(kind, self._span * (kind in _BLOCK_KINDS), tag_bits, profile, parameter)

    def _write_setup(self, writer: BitWriter, grant: Grant) -> None:
        writer.write_bits(grant.token is not None, 1)
        if grant.token is not None:
            writer.write_bits(grant.token, TOKEN_BITS)
        writer.write_bits(grant.limits != self._limits, 1)
        for limit in grant.limits if grant.limits != self._limits else ():
            writer.write_bits(limit is not None, 1)
            if limit is not None:
                fields.write_symbol(writer, limit)
        self._limits = grant.limits

    def _read_setup(self, reader: BitReader) -> tuple[int | None, Limits]:
        token = reader.read_bits(TOKEN_BITS) if reader.read_bits(1) else None
        if reader.read_bits(1):
            low, high = (fields.read_symbol(reader) if reader.read_bits(1) else None for _ in "lh")
            self._limits = low, high
        return token, self._limits


def _get_size_order(terms: Terms) -> int:
    """Return the order of the exponential Golomb code of a size that has no predecessor."""
    return 1 if terms.kind in (GrantKind.INCREMENT, GrantKind.SETUP) else 4
