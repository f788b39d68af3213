"""The packets that have arrived for one block."""

import math

from rokstad.codec.lanes import Lanes
from rokstad.codec.quantizer import MISSING
from rokstad.collector.events import BlockId
from rokstad.protocol import uplink
from rokstad.protocol.bits import MalformedPacketError
from rokstad.protocol.bodies import get_max_body_size
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.ranges import Range, subtract_ranges
from rokstad.protocol.rates import Mode, Rate
from rokstad.protocol.reports import StreamReport


class Reception:
    """A syndrome with its increments in `lanes`, or a message's `body` and its `missing` bytes.

    The constructor takes the first packet, whose tag covers `rate` and `trailer`, and raises
    MalformedPacketError. A message continues from the `previous` symbol, if that is an index.
    """

    def __init__(
        self, block: BlockId, identity: uplink.Identity, rate: Rate, payload: bytes,
        previous: int = MISSING, trailer: uplink.Trailer | None = None,
    ) -> None:  # fmt: skip
        coding = rate.coding
        assert coding is not None
        self.identity, self.rate, self.coding, self.previous = identity, rate, coding, previous
        self.trailer = trailer
        self.max_size = max_size = rate.grant.size if rate.grant else coding.size
        # The rate in the table that has the packet's version bit.
        self.sensor_rate: Rate | None = None
        self.stream: StreamReport | None = None
        self.lanes: Lanes | None = None
        self.missing: list[Range] = []
        length = block.end - block.start
        if coding.mode == Mode.SYNDROME:
            self.tag, lane, layout = uplink.decode_syndrome(payload, coding)
            self.lanes = Lanes(lane, layout, length)
            self.seed = uplink.derive_seed(identity.key, block.start)
            # The candidates that did not match the tag.
            self.rejected: list[bytes] = []
            self.is_searched, self.searched_entropy = False, math.inf
            return
        self.tag, body, body_size = uplink.decode_message(payload, coding, max_size)
        if body_size > get_max_body_size(length):
            raise MalformedPacketError(f"body_size is {body_size} for {length} symbols")
        self.body = bytearray(body.ljust(body_size, b"\0"))
        if len(body) < body_size:
            self.missing.append((len(body), body_size))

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
