"""What the owners of a node's links share, in addition to what its replicas do."""

from dataclasses import dataclass, field

from rokstad.ownership.events import Event
from rokstad.ownership.gateway_selection import GatewaySelector
from rokstad.ownership.workers import WorkerPool
from rokstad.replication.runtime import LinkContext, Runtime


@dataclass(eq=False)
class NodeRuntime(Runtime):
    """A `Runtime` with the node's workers, and the events for its services."""

    events: list[Event] = field(default_factory=list)
    max_worker_count: int = 1
    cluster_incarnation: tuple[int, int] = (0, 0)
    # For each link with an edge collector: the link time at which it last had an empty spool.
    drained_seconds: dict[str, int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        super().__post_init__()
        self.workers = WorkerPool(self.clock, self.max_worker_count)


@dataclass(eq=False)
class ShardContext(LinkContext):
    """A `NodeRuntime` bound to one link."""

    runtime: NodeRuntime
    gateways: GatewaySelector = field(default_factory=GatewaySelector)
