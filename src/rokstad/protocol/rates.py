"""Owner epochs, rate parameters and their versions."""

import enum
from typing import NamedTuple

import msgspec


class Epoch(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """One ownership of a link. `number` is in [1, 2**32) and `nonce` in [0, 2**32)."""

    number: int
    nonce: int


class Session(NamedTuple):
    """What the beacons of one collector share. A sensor's admission lasts for one session.

    `generation` counts the devices that have taken over an address within `epoch`.
    """

    epoch: Epoch
    generation: int
    sensor_count: int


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


class Rate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a sensor uses its periodic slot. Without a `coding`, it transmits only when polled."""

    version: RateVersion
    coding: Coding | None = None


NO_EPOCH = Epoch(0, 0)
NO_SESSION = Session(NO_EPOCH, 0, 1)
INITIAL_RATE = Rate(RateVersion(NO_EPOCH, 0))
