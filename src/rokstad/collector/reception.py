"""The packets that have arrived for one block."""

import math

from rokstad.arrays import IntArray, shared_function
from rokstad.codec.lanes import Lanes
from rokstad.codec.path_model import Prediction
from rokstad.codec.quantizer import MISSING
from rokstad.collector.events import BlockId
from rokstad.collector.grants import LITERAL_BITS
from rokstad.prediction.group import Group
from rokstad.protocol import uplink
from rokstad.protocol.bits import MalformedPacketError
from rokstad.protocol.bodies import get_max_body_size
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.ranges import Range, subtract_ranges
from rokstad.protocol.rates import Coding, CodingFields, Mode, Rate
from rokstad.protocol.reports import StreamReport


@shared_function
def is_cut(coding: Coding | CodingFields, size: int, max_size: int) -> bool:
    """Return whether a syndrome that its sensor sizes may have been cut to its grant."""
    return coding.activity_weight > 0 and size == max_size


@shared_function
def get_continuation_size(body_size: int, has_literal: bool) -> int:
    """Return the size that a body would have if it continued from the symbol before it."""
    return max(body_size - has_literal * LITERAL_BITS // 8, 0)


class Reception:
    """A syndrome with its increments in `lanes`, or a message's `body` and its `missing` bytes.

    The constructor takes the first packet, whose tag covers `rate` and `trailer`, and raises
    MalformedPacketError. A message continues from the `previous` symbol, if that is an index.
    """

    # The rate in the table that has the packet's version bit.
    sensor_rate: Rate | None = None
    stream: StreamReport | None = None
    lanes: Lanes | None = None
    is_searched, searched_entropy = False, math.inf
    # Once it is decoded: the verified symbols, and the size of a continuation, or -1 for none.
    symbols: IntArray | None = None
    body_size = -1
    # The model of the last attempt to decode it, its sensor's index there, and the prediction.
    group: Group | None = None
    index = 0
    prediction: Prediction | None = None

    def __init__(
        self, block: BlockId, identity: uplink.Identity, rate: Rate, payload: bytes,
        previous: int = MISSING, trailer: uplink.Trailer | None = None,
    ) -> None:  # fmt: skip
        coding = rate.coding
        assert coding is not None
        self.identity, self.rate, self.coding, self.previous = identity, rate, coding, previous
        self.trailer, max_size = trailer, rate.grant.size if rate.grant else coding.size
        self.is_truncated = is_cut(coding, len(payload), max_size)
        self.missing: list[Range] = []
        # The candidates that did not match the tag.
        self.rejected: list[bytes] = []
        length = block.end - block.start
        if coding.mode == Mode.SYNDROME:
            self.tag, lane, layout = uplink.decode_syndrome(payload, coding)
            self.lanes = Lanes(lane, layout, length)
            self.seed = uplink.derive_seed(identity.key, block.start)
            return
        self.tag, body, body_size = uplink.decode_message(payload, coding, max_size)
        if body_size > get_max_body_size(length):
            raise MalformedPacketError(f"body_size is {body_size} for {length} symbols")
        self.body = bytearray(body.ljust(body_size, b"\0"))
        if len(body) < body_size:
            self.missing, self.is_truncated = [(len(body), body_size)], True

    def add_packet(self, payload: bytes, grant: Grant) -> None:
        """Take an increment or a fragment. Raises MalformedPacketError."""
        if grant.terms.kind == GrantKind.FRAGMENT and self.missing:
            start, end = grant.offset, grant.offset + len(payload)
            self.body[start:end] = payload[: max(len(self.body) - start, 0)]
            if len(payload) < grant.size:  # The stated size was corrupted, or the body has changed.
                self.missing = subtract_ranges(self.missing, [(end, max(end, len(self.body)) + 1)])
                del self.body[end:]
            self.missing = subtract_ranges(self.missing, [(start, end)])
            return
        lanes = self.lanes
        if not lanes or (len(payload), len(lanes.increments) + 1) != (
            grant.size,
            grant.terms.parameter,
        ):
            raise MalformedPacketError(f"a packet of {len(payload)} bytes does not answer {grant}")
        lanes.add_increment(int.from_bytes(payload), 8 * grant.size, grant.terms.profile)
        self.is_searched, self.searched_entropy = False, math.inf
