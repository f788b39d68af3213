"""What a run did, in the order in which it happened."""

from dataclasses import dataclass, field

from rokstad.arrays import FloatArray
from rokstad.configuration.model import Configuration
from rokstad.protocol.beacon import RateCommand
from rokstad.protocol.records import Block, LinkSummary, Record

# The state key whose values clients write in increasing order.
COUNTER_KEY = "counter"


@dataclass(frozen=True, slots=True)
class Sync:
    """`records` reached the disk of `node`."""

    link: str
    node: str
    records: list[Record]


@dataclass(frozen=True, slots=True)
class Acknowledgement:
    """A sensor, a collector or a client was told that `records` are saved. Payloads are unused."""

    link: str
    records: list[Record]


@dataclass(frozen=True, slots=True)
class SentCommand:
    """A gateway transmitted `command` to a sensor."""

    link: str
    command: RateCommand


@dataclass(frozen=True, slots=True)
class Delivery:
    """The consumer of the stream received the readings of `block`."""

    link: str
    block: Block


@dataclass(slots=True)
class Read:
    """A read of everything began. `result` stays None unless it succeeds."""

    link: str
    result: LinkSummary | None = None


HistoryEvent = Sync | Acknowledgement | SentCommand | Delivery | Read


@dataclass
class History:
    """`samples` has an array of shape [seconds, sensors] per link, beginning at `start`."""

    start: int
    samples: dict[str, FloatArray]
    # The smallest majority of any replica set of the run.
    majority_size: int
    events: list[HistoryEvent] = field(default_factory=list)
    # Every configuration on which a node acted.
    configurations: list[Configuration] = field(default_factory=list)
