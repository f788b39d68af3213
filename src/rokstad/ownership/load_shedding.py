"""When an owner that is too slow offers links to other replicas, and when one accepts. No I/O.

A link's beacon must be ready within a second of its tick, so the links of a slow owner stall
although it has a majority and a lease. But a change of owner costs a claim and the training of its
models. So a link moves only to a node that has spare time, and to each a few at a time.
"""

import math
import random
import statistics
from collections import deque
from collections.abc import Callable, Mapping

from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS

# The load of a beacon period is the longest wait of an input for the event loop and its worker.
# All ticks of a second arrive at once, so that is about the share of the time that they take.
# A worker skips the beacons that are overdue, which bounds the wait. So a period with a missed
# beacon has the largest load instead.
_MAX_LOAD = 1.5
# In a period with a higher load than this, a node is late.
_LATE_LOAD = 1.1
# It offers links after this many more late periods than others, and then in each late one.
_LATE_PERIOD_COUNT = 4
# It offers as many links as have missed a beacon, up to this share.
_OFFERED_SHARE = 0.25
# It accepts links while the mean load of this many periods is below `_SPARE_LOAD`.
_MEAN_PERIOD_COUNT = 3
_SPARE_LOAD = 0.9
# The links that it accepts per period and unit of spare load, most of which their training takes.
_ACCEPTANCE_RATE = 10.0
# It is busy for `_BUSY_SECONDS` after a wait of this length.
_BUSY_DELAY_SECONDS, _BUSY_SECONDS = 0.4, 5.0


class LoadShedder:
    """Measures the waits by the steps of the clock, which are in the same queue as the ticks."""

    def __init__(self, name: str, rng: random.Random) -> None:
        self._name, self._rng = name, rng
        self._links: set[str] = set()
        self._step_time, self._busy_time = math.inf, -math.inf
        self._loads = deque([_MAX_LOAD] * _MEAN_PERIOD_COUNT, _MEAN_PERIOD_COUNT)
        # The longest waits of the current period: any, and one behind short requests.
        self._delay_seconds = self._queueing_seconds = 0.0
        self._missed_total = self._late_count = 0
        # The number of links that it may still accept in the current period.
        self._acceptance_credit = 0.0

    @property
    def is_busy(self) -> bool:
        """Whether further work could make ticks late."""
        return self._step_time - self._busy_time < _BUSY_SECONDS

    def set_owners(self, owners: Mapping[str, str]) -> None:
        """Follow an election. The training of a new link's predictor is no lasting overload."""
        links = {link for link, owner in owners.items() if owner == self._name}
        if links - self._links:
            self._late_count = 0
        self._links = links

    def accept_link(self) -> bool:
        """Return whether this node takes a link that another one offers."""
        if self._acceptance_credit < 1:
            return False
        self._acceptance_credit -= 1
        return True

    def record_step(
        self, now: float, delay_seconds: float, queueing_seconds: float, missed_total: int
    ) -> int:
        """Return the number of links to offer. `now` is the machine's monotonic time.

        The delays are those of `WorkerPool`: one long request leaves no spare time, but is no
        overload. `missed_total` counts the beacons that its workers have skipped since the start.
        """
        previous_time, self._step_time = min(self._step_time, now), now
        self._delay_seconds = max(self._delay_seconds, now - previous_time + delay_seconds)
        self._queueing_seconds = max(self._queueing_seconds, now - previous_time + queueing_seconds)
        if now - previous_time + queueing_seconds > _BUSY_DELAY_SECONDS:
            self._busy_time = now
        period_count = int(now // BEACON_PERIOD_SECONDS - previous_time // BEACON_PERIOD_SECONDS)
        if not period_count:
            return 0
        missed_count, self._missed_total = missed_total - self._missed_total, missed_total
        self._loads.append(_MAX_LOAD if missed_count else min(self._delay_seconds, _MAX_LOAD))
        earned_credit = _ACCEPTANCE_RATE * (_SPARE_LOAD - statistics.fmean(self._loads))
        self._acceptance_credit = max(self._acceptance_credit % 1 + earned_credit, 0)
        has_queue = self._queueing_seconds > _LATE_LOAD
        self._delay_seconds = self._queueing_seconds = 0.0
        # A pause of the process is no overload, so one step counts as two periods at most.
        change = min(period_count, 2) if has_queue or missed_count else -1
        self._late_count = min(max(self._late_count + change, 0), _LATE_PERIOD_COUNT)
        if self._late_count < _LATE_PERIOD_COUNT:
            return 0
        max_count = math.ceil(_OFFERED_SHARE * len(self._links))
        return max_count if has_queue else min(missed_count, max_count)

    def choose_offers(self, count: int, is_late: Callable[[str], bool]) -> list[str]:
        """Return links to offer. A late one takes the most time here, and loses none by moving."""
        # They are random, since some may have no replica with spare time.
        links = self._rng.sample(sorted(self._links), len(self._links))
        return sorted(links, key=is_late, reverse=True)[:count]
