"""What the data plane tells the rest of a node."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

from rokstad.configuration.replica_set import ChangeReady
from rokstad.errors import UnavailableError
from rokstad.ownership.gateway_selection import GatewaySelector
from rokstad.ownership.remote_collector import RemoteCollector
from rokstad.ownership.worker_messages import Failure
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Epoch, Limits
from rokstad.protocol.records import LinkSummary, Record
from rokstad.protocol.seconds import format_time
from rokstad.replication.progress import RepairBacklog
from rokstad.series.branches import BranchRecorder
from rokstad.series.view import SeriesView

ResignationReason = Literal[
    "no_quorum", "local_replica_behind", "gateway_unreachable", "overloaded"
]


@dataclass(eq=False, slots=True)
class OwnedLink:
    """A link under one epoch of this node. Its `Publisher` updates it in place."""

    link: str
    epoch: Epoch
    # The records in `view` that are on a majority of replicas, by address. Its blocks are also in
    # the local store.
    summary: LinkSummary
    # Whether a recovered majority confirms that `summary` has all that earlier owners
    # acknowledged. Otherwise a range that it does not cover may exist elsewhere.
    has_read_quorum: bool = False
    # While a backup's history is being restored, that holds only from this second on.
    restored_from: int | None = None
    # Link time and the collector are None until the gateway's first tick.
    second: int | None = None
    collector: RemoteCollector | None = None
    # The inventory with which the link is collected. Only `SensorsEdited` changes it in an epoch.
    sensors: Sequence[SensorInfo] = ()
    gateways: GatewaySelector = field(default_factory=GatewaySelector)
    # Each sensor's critical limits, by address. None while the alarm rules are unknown.
    limits: Sequence[Limits] | None = None
    # The link time since which some streams wait for an absent replica.
    blocked_since: int | None = None
    # The branches under which the store has the records of `summary`, and those of other devices.
    view: SeriesView = field(init=False)
    branches: BranchRecorder = field(init=False)

    def __post_init__(self) -> None:
        self.view = SeriesView(self.sensors, self.summary)
        self.branches = BranchRecorder(self.view)

    def is_complete_from(self, second: int) -> bool:
        """Like `has_read_quorum`, for the seconds from `second` on."""
        return self.has_read_quorum if self.restored_from is None else second >= self.restored_from

    def require_restored(self, second: int) -> None:
        """Raise `UnavailableError` if a restore has yet to bring back history from `second` on."""
        if self.restored_from is not None and second < self.restored_from:
            raise UnavailableError(
                f"the history of link {self.link!r} before {format_time(self.restored_from)} is "
                "still being restored; retry later, or use that as start"
            )

    def set_limits(self, limits: Sequence[Limits]) -> None:
        """Pass changed `limits` to the collector, or keep them until there is one."""
        if self.collector and limits != self.limits:
            self.collector.set_limits(limits)
        self.limits = limits


@dataclass(frozen=True, slots=True)
class ReplicaStatus:
    """A local replica."""

    state: Literal["recovering", "recovered", "handing_over"]
    epoch: Epoch
    backlog: RepairBacklog = field(default_factory=RepairBacklog)
    # The silent peers without which a recovering replica cannot recover.
    awaited_peers: tuple[str, ...] = ()


@dataclass(frozen=True, slots=True)
class OwnershipStarted:
    """A majority has synced this node's epoch and the merged metadata of the link."""

    link: str
    owned: OwnedLink


@dataclass(frozen=True, slots=True)
class OwnershipEnded:
    """The epoch has ended. Its pending writes may still become durable."""

    link: str


@dataclass(frozen=True, slots=True)
class RecordsCommitted:
    """`records` were merged into `OwnedLink.summary`.

    An empty list means that repair changed the summary, or that `has_read_quorum` changed.
    """

    link: str
    records: list[Record]


@dataclass(frozen=True, slots=True)
class SensorsEdited:
    """A unit, description, valid range or attribute of `OwnedLink.sensors` has changed."""

    link: str
    sensors: Sequence[SensorInfo]


@dataclass(frozen=True, slots=True)
class ResignationRequested:
    """Another replica would be a better owner."""

    link: str
    reason: ResignationReason


@dataclass(frozen=True, slots=True)
class CollectorFailed:
    """The collector or predictor of `link` has failed, and will be restarted."""

    link: str
    failure: Failure


LinkEvent = OwnershipStarted | OwnershipEnded | RecordsCommitted | SensorsEdited
Event = LinkEvent | ResignationRequested | ChangeReady | CollectorFailed
