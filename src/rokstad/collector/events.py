"""What the receiver, the rate controller and the scheduler of a link tell each other."""

import enum
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from rokstad.arrays import IntArray
from rokstad.protocol.envelopes import EnvelopeReport
from rokstad.protocol.grants import Grant
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import NO_SESSION, Rate, Session
from rokstad.protocol.reports import Reading, Report, StreamReport


class BlockId(NamedTuple):
    """The seconds `[start, end)` of a sensor, coded as one. Blocks sort in decoding order."""

    end: int
    address: int
    start: int


def get_block_id(grant: Grant) -> BlockId:
    """Return the block that `grant` is for."""
    return BlockId(grant.end, grant.address, grant.start)


class _Event(msgspec.Struct, frozen=True, gc=False):
    pass


class Slot(_Event, frozen=True):
    """From the scheduler: airtime in which a sensor may send `size` bytes.

    That of a standing grant has no `grant`, and two `starts_us` while it moves. A syndrome that
    fails waits for neighbours until `search_second`, and for up to `predecessor_seconds` longer
    for those that it was sized for. `sampled_until` is where the series ended.
    """

    address: int
    starts_us: Sequence[int]
    size: int
    block: BlockId | None = None
    search_second: int = 0
    beacon_second: int | None = None
    copy_count: int = 0
    session: Session = NO_SESSION
    grant: Grant | None = None
    sampled_until: int | None = None
    predecessor_seconds: int = 0
    # Whether its sensor will have no new request if the block decodes. See `RoutinePath`.
    is_routine: bool = False


class SyndromeProgress(_Event, frozen=True):
    """The hash bits that have arrived for each symbol of a block."""

    symbol_bits: IntArray
    increment_count: int
    is_truncated: bool
    is_second_syndrome: bool


class MessageProgress(_Event, frozen=True):
    """The byte ranges of a body that have not arrived."""

    missing: list[Range]
    is_continuation: bool


Progress = SyndromeProgress | MessageProgress | None


class Transfer(msgspec.Struct, gc=False):
    """What a block took on air. Retries are its increments and the packets of its fallback.

    `rate` is that of its standing grant, and `abandoned_bits` the size of a discarded syndrome.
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
    """From the receiver. `body_size` is that of a continuation, or None after a syndrome."""

    block: BlockId
    symbols: IntArray
    # The sensor's rate, whose version or version bit the verified tag covers.
    verified_rate: Rate | None
    body_size: int | None
    transfer: Transfer
    fit: ModelFit | None
    # The reading that its trailer states.
    newest: Reading | None = None
    # The stream that an introduction states, and under which it has been verified.
    stream: StreamReport | None = None


class BlockIncomplete(_Event, frozen=True):
    """From the receiver: a block needs another packet."""

    block: BlockId
    progress: Progress


class ReportVerified(_Event, frozen=True):
    """From the receiver: an authentic report. `depth` is that of a reported stream.

    After one that `is_restart`, the device sends no block until it is admitted.
    """

    address: int
    report: Report
    depth: int = 0
    is_restart: bool = False


class EnvelopeVerified(_Event, frozen=True):
    """From the receiver: an authentic envelope."""

    address: int
    report: EnvelopeReport


class AlertVerified(_Event, frozen=True):
    """From the receiver: an authentic reading that crossed a limit."""

    address: int
    reading: Reading


class PresenceReceived(_Event, frozen=True):
    """From the receiver: a sensor answered `slot` with its presence byte."""

    slot: Slot
    has_new_samples: bool


class CommandMissed(_Event, frozen=True):
    """From the receiver: a packet shows that its sensor still has the rate before the pending."""

    address: int


class Refusal(enum.Enum):
    """Why the receiver doubts a sensor's rate or identity."""

    STALE_VERSION = enum.auto()
    WRONG_TAG = enum.auto()
    # A standing grant was empty, or its block did not decode at once.
    UNVERIFIED_RATE = enum.auto()
    # Two devices have answered.
    SECOND_DEVICE = enum.auto()
    # A device has asked to be identified, by its presence byte or a claim.
    UNKNOWN_DEVICE = enum.auto()
    # The device that has asked lacks the key of the address, whose own device is known.
    FOREIGN_DEVICE = enum.auto()
    # It may come from a device that has just restarted.
    WRONG_ALERT = enum.auto()


class PacketRefused(_Event, frozen=True):
    """From the receiver."""

    address: int
    reason: Refusal
    # The block of a message with a wrong tag.
    block: BlockId | None = None


ReceiverEvent = (
    BlockDecoded
    | BlockIncomplete
    | ReportVerified
    | EnvelopeVerified
    | AlertVerified
    | PresenceReceived
    | CommandMissed
    | PacketRefused
)
