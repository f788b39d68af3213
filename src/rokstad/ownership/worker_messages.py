"""What a node and its worker processes exchange. They run the same code, so there is no version.

A request names a collector or a predictor by its object id. Each request has one result, and
neither is lost or reordered.
"""

import msgspec

from rokstad.collector.status import LinkStatus, SensorStatus
from rokstad.configuration.model import Inventory
from rokstad.protocol.link import LinkConfig, Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.rates import Epoch, Limits
from rokstad.protocol.records import Block, LinkSummary, Record
from rokstad.replication.messages import Tick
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


class ProcessTick(_Message):
    """Advance a collector. The result is a `TickResult`."""

    tick: Tick
    can_transmit: bool


class ConfirmRecords(_Message):
    """Tell a collector that `records` are durable."""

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
    """The result is a collector's `StatusReport`."""

    includes_sensors: bool


class Release(_Message):
    """Delete the object."""


class TickResult(_Message):
    """A collector's `Step`, and its duplicate addresses after it."""

    records: list[Record]
    beacons: list[Packet]
    duplicate_addresses: list[int]
    open_grants: OpenGrants
    empty_slot_count: int
    deferred_addresses: list[int]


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
    | ProcessTick
    | ConfirmRecords
    | ConfirmCoverage
    | SetHorizon
    | SetLimits
    | SetUrgentStarts
    | ReportStatus
    | Release
)
Result = TickResult | StatusReport | Failure | None

# A frame is an array of encoded (object id, request) pairs, or of encoded results.
FRAME_DECODER = msgspec.msgpack.Decoder(list[msgspec.Raw])
REQUEST_DECODER = msgspec.msgpack.Decoder(tuple[int, Request])
RESULT_DECODER: msgspec.msgpack.Decoder[Result] = msgspec.msgpack.Decoder(Result)
ENCODER = msgspec.msgpack.Encoder()
