"""When an owner that is too slow offers links to other replicas, and when one accepts. No I/O.

A link's beacon must be ready within a second of its tick, so the links of a slow owner stall
although it has a majority and a lease. But a change of owner costs a claim and the training of its
models. So a link moves only to a node that has spare time, and to each a few at a time.
"""

import math
import random
from collections.abc import Callable, Mapping

# A node is slow in a second in which an input waits this long for its event loop and its worker.
# That includes a step of the clock. Such a tick gets no beacon.
_MAX_DELAY_SECONDS = 0.7
# It has spare time if none has waited this long for that many seconds.
_SPARE_DELAY_SECONDS, _MIN_SPARE_SECONDS = 0.5, 5.0
# It is busy for as long after a wait of this length. All ticks of a second arrive at once, so the
# longest wait is about the share of the time that they take.
_BUSY_DELAY_SECONDS = 0.4
# One step counts as at most this long, since a pause of the process is no overload.
_MAX_STEP_SECONDS = 5.0
# It offers links after this much more slow than normal time.
_OVERLOAD_SECONDS = 10.0
# At this interval it offers a share of its links, and accepts one of another node.
_INTERVAL_SECONDS = 1.0
_OFFERED_SHARE = 0.25
# A node that is not busy accepts this many instead, which its workers can train in that time.
_IDLE_ACCEPTANCE_COUNT = 3


class LoadShedder:
    """Measures the delay by the steps of the clock, which wait in the same queue as the ticks."""

    def __init__(self, name: str, rng: random.Random) -> None:
        self._name, self._rng = name, rng
        self._links: set[str] = set()
        self._step_time, self._slow_time, self._busy_time = math.inf, -math.inf, -math.inf
        self._slow_seconds = 0.0
        self._spare_seconds = 0.0

    @property
    def is_busy(self) -> bool:
        """Whether further work could make ticks late."""
        return self._step_time - self._busy_time < _MIN_SPARE_SECONDS

    def set_owners(self, owners: Mapping[str, str]) -> None:
        """Follow an election. The training of a new link's predictor is no lasting overload."""
        links = {link for link, owner in owners.items() if owner == self._name}
        if links - self._links:
            self._slow_seconds = 0.0
        self._links = links

    def accept_link(self) -> bool:
        """Return whether this node takes a link that another one offers."""
        if self._spare_seconds < _MIN_SPARE_SECONDS or self._slow_seconds:
            return False
        seconds = _INTERVAL_SECONDS if self.is_busy else _INTERVAL_SECONDS / _IDLE_ACCEPTANCE_COUNT
        self._spare_seconds = min(self._spare_seconds, _MIN_SPARE_SECONDS + _INTERVAL_SECONDS)
        self._spare_seconds -= seconds
        return True

    def record_step(self, now: float, worker_delay_seconds: float) -> bool:
        """Return whether to offer links. `now` is the machine's monotonic time."""
        step_seconds, self._step_time = max(now - self._step_time, 0.0), now
        delay_seconds = step_seconds + worker_delay_seconds
        step_seconds = min(step_seconds, _MAX_STEP_SECONDS)
        is_spare = delay_seconds <= _SPARE_DELAY_SECONDS
        self._spare_seconds = self._spare_seconds + step_seconds if is_spare else 0.0
        self._busy_time = now if delay_seconds > _BUSY_DELAY_SECONDS else self._busy_time
        self._slow_time = now if delay_seconds > _MAX_DELAY_SECONDS else self._slow_time
        change = step_seconds if now - self._slow_time < 1 else -step_seconds
        self._slow_seconds = max(self._slow_seconds + change, 0.0)
        if self._slow_seconds < _OVERLOAD_SECONDS:
            return False
        self._slow_seconds = _OVERLOAD_SECONDS - _INTERVAL_SECONDS
        return True

    def choose_offers(self, is_late: Callable[[str], bool]) -> list[str]:
        """Return links to offer. A late one takes the most time here, and loses none by moving."""
        # They are random, since some may have no replica with spare time.
        links = self._rng.sample(sorted(self._links), len(self._links))
        links.sort(key=is_late, reverse=True)
        return links[: math.ceil(_OFFERED_SHARE * len(links))]
