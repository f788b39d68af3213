"""Owner epochs, rate parameters and their versions."""

import enum
import struct
from typing import NamedTuple

import msgspec

# The quantizer indices at or beyond which a sensor sends an alert: (low, high).
Limits = tuple[int | None, int | None]
NO_LIMITS: Limits = (None, None)
# Stands for a missing limit in `pack_rate`.
_NO_LIMIT = -(1 << 63)
_RATE = struct.Struct(">IIQBIBBBiHIBqq")


class Epoch(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """One ownership of a link. `number` is in [1, 2**32) and `nonce` in [0, 2**32)."""

    number: int
    nonce: int


class Session(NamedTuple):
    """What the beacons of one collector share.

    `generation` is 0 except at an edge. `time_error` is that of link time, as in a stream.
    """

    epoch: Epoch
    generation: int
    sensor_count: int
    time_error: int = 0


class RateVersion(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """The owner that issued a sensor's rate, and the sensor's count of rate changes."""

    epoch: Epoch
    counter: int


class Mode(enum.IntEnum):
    """How a block is coded."""

    SELF_CONTAINED = 0
    SYNDROME = 1


class Coding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The parameters of a block's first packet.

    `size` is that of the grant, and 0 in a rate. A syndrome with an `activity_weight` has
    `activity_offset` bits more than that many sevenths of the block's activity, and any other
    fills its grant. `profile` selects how the bits are distributed over the block.
    """

    mode: Mode
    size: int
    tag_bits: int
    profile: int = 0
    activity_weight: int = 0
    activity_offset: int = 0


class CodingFields(NamedTuple):
    """A `Coding` as kernels take it. All fields are zero for none."""

    mode: int
    size: int
    tag_bits: int
    profile: int
    activity_weight: int
    activity_offset: int


class StandingGrant(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A cell for `size` bytes, which starts `start_ms` into the last second of every block.

    The sensor adds the bias of `bias_group` to the bits of its syndromes.
    """

    start_ms: int
    size: int
    bias_group: int = 0


class GrantFields(NamedTuple):
    """A `StandingGrant` as kernels take it. All fields are zero for none."""

    start_ms: int
    size: int
    bias_group: int


class Rate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All that the collector has told one sensor. It has both `coding` and `grant`, or neither.

    `is_commanded` is not on air. It is 0 in a rate of which only the version is known, and in the
    stored rates of radio formats 1 and 2, and otherwise any nonzero number.
    """

    version: RateVersion
    coding: Coding | None = None
    # Unused. The stored rates of radio format 1 have an integer at this index.
    slot_offset: int = 0
    grant: StandingGrant | None = None
    limits: Limits = NO_LIMITS
    is_commanded: int = 0


NO_EPOCH = Epoch(0, 0)
NO_SESSION = Session(NO_EPOCH, 0, 1)
INITIAL_RATE = Rate(RateVersion(NO_EPOCH, 0))
_NO_CODING = Coding(Mode.SELF_CONTAINED, 0, 0)
_NO_GRANT = StandingGrant(0, 0)


def pack_rate(rate: Rate) -> bytes:
    """Return every field of `rate`, as tags cover them."""
    version, coding, grant = rate.version, rate.coding or _NO_CODING, rate.grant or _NO_GRANT
    low, high = rate.limits
    return _RATE.pack(
        version.epoch.number, version.epoch.nonce, version.counter,
        coding.mode, coding.size, coding.tag_bits, coding.profile,
        coding.activity_weight, coding.activity_offset,
        grant.start_ms, grant.size, grant.bias_group,
        _NO_LIMIT if low is None else low, _NO_LIMIT if high is None else high,
    )  # fmt: skip


def unpack_rate(data: bytes) -> Rate:
    """Return the rate that `pack_rate` turned into the start of `data`."""
    number, nonce, counter, mode, *values, low, high = _RATE.unpack_from(data)
    coding, grant = Coding(Mode(mode), *values[:5]), StandingGrant(*values[5:])
    limits = (None if low == _NO_LIMIT else low), (None if high == _NO_LIMIT else high)
    version = RateVersion(Epoch(number, nonce), counter)
    rate = Rate(version, limits=limits, is_commanded=int(number > 0))
    return msgspec.structs.replace(rate, coding=coding, grant=grant) if grant.size else rate
