"""The recent failures of a node's collectors, and the precautions that follow from them."""

import math
from dataclasses import dataclass

from rokstad.ownership.events import CollectorFailed
from rokstad.ownership.runtime import NodeRuntime
from rokstad.ownership.worker_messages import Failure
from rokstad.storage.coverage import MIN_SECOND

# A link that has not failed for this long counts as healthy again.
FAULT_EXPIRY_SECONDS = 300.0
# The timeout of a request to a worker. The longest one, a fit, takes about a second.
_TIMEOUT_SECONDS = 15.0
# The timeout grows in proportion to the sensors of a larger predictor than this.
_TIMEOUT_SENSOR_COUNT = 500
# The limit of the backoff before a failed collector restarts.
_MAX_RESTART_DELAY_SECONDS = 60.0


@dataclass(frozen=True)
class LinkFault:
    """A series of failures, of which the last was at `time`. The defaults are a healthy link."""

    count: int = 0
    time: float = -math.inf
    # Whether the link has stopped a worker, and so must not share one again.
    is_fatal: bool = False
    # The packets of the ticks up to this one may be the cause, so they are dropped.
    second: int = MIN_SECOND

    @property
    def restart_time(self) -> float:
        """The time from which the link may have a new collector."""
        return self.time + min(max(self.count - 1, 0) ** 2, _MAX_RESTART_DELAY_SECONDS)

    @property
    def may_use_neighbours(self) -> bool:
        """Whether the link may share a predictor, which it could corrupt, with other links."""
        return self.count == 0

    @property
    def may_load_history(self) -> bool:
        """Whether to train the predictor on stored blocks, which a second failure implicates."""
        return self.count < 2

    def compute_timeout(self, sensor_count: int) -> float:
        """Return the seconds that a request may take. They grow in case the machine is slow."""
        return _TIMEOUT_SECONDS * (1 + self.count) * math.ceil(sensor_count / _TIMEOUT_SENSOR_COUNT)


class LinkFaults:
    """The `LinkFault` of each link."""

    def __init__(self, runtime: NodeRuntime) -> None:
        self._runtime = runtime
        self._faults: dict[str, LinkFault] = {}

    def get_fault(self, link: str) -> LinkFault:
        fault = self._faults.get(link)
        if fault is None or self._runtime.clock.now >= fault.time + FAULT_EXPIRY_SECONDS:
            return LinkFault()
        return fault

    def record_failure(self, link: str, failure: Failure, second: int = MIN_SECOND) -> None:
        """Count and report `failure`. `second` is that of the last tick that the collector got."""
        runtime, previous = self._runtime, self.get_fault(link)
        is_fatal = previous.is_fatal or failure.is_fatal
        if failure.is_attributable:
            self._faults[link] = LinkFault(previous.count + 1, runtime.clock.now, is_fatal, second)
        runtime.counters["collector_failures"] += 1
        runtime.events.append(CollectorFailed(link, failure))
