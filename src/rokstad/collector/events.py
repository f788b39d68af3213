"""What the receiver, the rate controller and the scheduler of a link tell each other."""

import enum
from typing import NamedTuple

import msgspec

from rokstad.arrays import IntArray
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Rate
from rokstad.protocol.reports import Report


class BlockId(NamedTuple):
    """The seconds `[start, end)` of a sensor, coded as one. Blocks sort in decoding order."""

    end: int
    address: int
    start: int


class _Event(msgspec.Struct, frozen=True, gc=False):
    pass


class Slot(_Event, frozen=True):
    """From the scheduler: airtime in which a sensor may send `size` bytes.

    A periodic slot has no `beacon_second`, and a roll call has no `grant`. A syndrome that fails
    waits for neighbours until `search_second`. `sampled_until` is where the series last ended.
    """

    address: int
    start_us: int
    size: int
    block: BlockId | None = None
    search_second: int = 0
    beacon_second: int | None = None
    grant: Grant | None = None
    sampled_until: int | None = None


class SyndromeProgress(_Event, frozen=True):
    """The hash bits that have arrived for each symbol of a block."""

    symbol_bits: IntArray
    increment_count: int
    is_truncated: bool
    is_second_syndrome: bool


class MessageProgress(_Event, frozen=True):
    """The byte ranges of a body that have not arrived."""

    missing: list[Range]


Progress = SyndromeProgress | MessageProgress | None


class Transfer(msgspec.Struct, gc=False):
    """What a block took on air. Retries are its increments and the packets of its fallback.

    `rate` is that of its periodic packet, and `abandoned_bits` the size of a discarded syndrome.
    """

    rate: Rate | None = None
    first_size: int = 0
    is_syndrome: bool = False
    is_truncated: bool = False
    retry_count: int = 0
    retry_bits: int = 0
    abandoned_bits: int = 0


class ModelFit(_Event, frozen=True):
    """A block's code length under the model, and the chance of a spike or step in the next."""

    cost_bits: float
    is_settled: bool
    jump_probability: float


class BlockDecoded(_Event, frozen=True):
    """From the receiver. `body_size` is None if a syndrome gave the symbols."""

    block: BlockId
    symbols: IntArray
    series_id: int
    # The rate whose version the verified tag covers.
    verified_rate: Rate | None
    body_size: int | None
    transfer: Transfer
    fit: ModelFit | None


class BlockIncomplete(_Event, frozen=True):
    """From the receiver: a block needs another packet."""

    block: BlockId
    progress: Progress


class ReportVerified(_Event, frozen=True):
    """From the receiver: an authentic report or alert."""

    address: int
    report: Report


class PresenceReceived(_Event, frozen=True):
    """From the receiver: a sensor answered `slot` with its presence byte."""

    slot: Slot
    is_admitted: bool
    has_new_samples: bool


class PeriodicSlotEnded(_Event, frozen=True):
    """From the receiver. `rate` is the one whose version bit a packet had."""

    address: int
    rate: Rate | None


class Refusal(enum.Enum):
    """Why the receiver doubts a sensor's rate or identity."""

    STALE_VERSION = enum.auto()
    WRONG_TAG = enum.auto()
    SHARED_SLOT = enum.auto()
    NOT_ADMITTED = enum.auto()


class PacketRefused(_Event, frozen=True):
    """From the receiver."""

    address: int
    reason: Refusal


class RateUpdated(_Event, frozen=True):
    """From the rate controller: the durable rate to command, if any, and whether one is in use."""

    address: int
    command: Rate | None
    has_coding: bool


class SizeEstimated(_Event, frozen=True):
    """From the rate controller: the bytes of one block."""

    address: int
    header_size: int
    body_size: float

    def get_packet_size(self, span: int) -> float:
        """Return the bytes of a packet that covers `span` blocks."""
        return self.header_size + span * self.body_size


class ReportNeeded(_Event, frozen=True):
    """To the scheduler: a sensor is to be asked for a report of `kind`."""

    address: int
    kind: GrantKind


class SeriesBound(_Event, frozen=True):
    """From the rate controller: the sensor's series id is on a majority, so it can be admitted."""

    address: int


ReceiverEvent = (
    BlockDecoded
    | BlockIncomplete
    | ReportVerified
    | PresenceReceived
    | PeriodicSlotEnded
    | PacketRefused
)
RateEvent = RateUpdated | SizeEstimated | ReportNeeded | SeriesBound
