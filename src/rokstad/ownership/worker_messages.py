"""What a node and its worker processes exchange. They run the same code, so there is no version.

The node sends a round, and the next one once it has all results of that. A round has requests,
each of which names a collector or a predictor by its object id, and then at most one tick of each
collector. Every request and tick has one result, in that order.
"""

import msgspec

from rokstad.collector.status import LinkStatus, SensorStatus
from rokstad.configuration.model import Inventory
from rokstad.protocol.link import LinkConfig, Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.rates import Epoch, Limits
from rokstad.protocol.records import Block, LinkSummary, LostRange, Record
from rokstad.replication.messages import Tick
from rokstad.storage.batches import PackedRecord
from rokstad.storage.coverage import Coverage


class _Message(msgspec.Struct, array_like=True, gc=False, tag=True):
    pass


class CreatePredictor(_Message):
    """Create a `Neighbourhood`."""

    links: Inventory
    max_age: int


class LoadHistory(_Message):
    """Give a predictor stored blocks."""

    link: str
    blocks: list[Block]


class FitHistory(_Message):
    """Train a predictor on its stored blocks."""


class ObserveBlocks(_Message):
    """Give a predictor new blocks, which a collector with another predictor has verified."""

    link: str
    blocks: list[Block]


class CreateCollector(_Message):
    """Create a `LinkCollector`. The result is a `StatusReport`."""

    config: LinkConfig
    predictor_id: int
    epoch: Epoch
    summary: LinkSummary
    repairing: Coverage
    is_rate_table_complete: bool
    second: int
    open_grants: OpenGrants | None
    time_error: int = 0


class ConfirmRecords(_Message):
    """Tell a collector that `records`, which no `TickResult.records` had, are durable."""

    records: list[Record]


class ConfirmCoverage(_Message):
    """Tell a collector that the ranges of `covered` are durable."""

    covered: Coverage


class SetHorizon(_Message):
    """Tell a collector the first second that has not expired."""

    horizon: int


class SetLimits(_Message):
    """Give a collector its sensors' critical limits."""

    limits: list[Limits]


class SetUrgentStarts(_Message):
    """Give a collector the seconds, by address, from which alarms wait for readings."""

    starts: dict[int, int]


class ReportStatus(_Message):
    """The result is a collector's `StatusReport`. See `LinkTick` for `confirmed_second`."""

    includes_sensors: bool
    confirmed_second: int


class Release(_Message):
    """Delete the object."""


class LinkTick(_Message):
    """Advance a collector. The result is a `TickResult`.

    The `TickResult.records` of its ticks up to `confirmed_second` are durable. It may plan a beacon
    only if it starts within `transmit_seconds` of the round's start.
    """

    collector_id: int
    tick: Tick
    transmit_seconds: float
    confirmed_second: int


class TickResult(_Message):
    """A collector's `Step`, and its state after it.

    `records` are in the form that replicas store. They lack `overwritten`, the ranges that sensors
    no longer hold. `is_urgent` says that they must not wait for a batch. A packet of the next tick
    that ends after `alert_time_us` may be an alert. `has_missed_beacon` says that the tick could
    have had a beacon, had the worker reached it in time.
    """

    records: list[PackedRecord]
    overwritten: list[LostRange]
    is_urgent: bool
    beacons: list[Packet]
    duplicate_addresses: list[int]
    open_grants: OpenGrants
    empty_slot_count: int
    alert_time_us: int
    has_missed_beacon: bool = False


class StatusReport(_Message):
    """`sensors` is None unless the request included them."""

    link: LinkStatus
    sensors: list[SensorStatus] | None


class Failure(_Message):
    """A request raised an exception, or with `is_fatal` crashed or blocked its worker.

    `cause` completes a sentence that begins with "the collector". It has no value of any
    variable, so every user may read it.
    """

    cause: str
    traceback: str = ""
    is_fatal: bool = False
    # False if the worker ended or blocked between requests, so that no link is the cause.
    is_attributable: bool = True


Request = (
    CreatePredictor
    | LoadHistory
    | FitHistory
    | ObserveBlocks
    | CreateCollector
    | ConfirmRecords
    | ConfirmCoverage
    | SetHorizon
    | SetLimits
    | SetUrgentStarts
    | ReportStatus
    | Release
)
Result = TickResult | StatusReport | Failure | None

ROUND_DECODER = msgspec.msgpack.Decoder(tuple[list[tuple[int, Request]], list[LinkTick]])
# Results are decoded one by one, so that a malformed one fails only its own link.
ANSWER_DECODER = msgspec.msgpack.Decoder(list[msgspec.Raw])
RESULT_DECODER: msgspec.msgpack.Decoder[Result] = msgspec.msgpack.Decoder(Result)
ENCODER = msgspec.msgpack.Encoder()
