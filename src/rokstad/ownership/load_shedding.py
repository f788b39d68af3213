"""When an owner that is too slow for its links gives some of them to other replicas. No I/O.

A link's beacon must be ready within a second of its tick. An owner that needs longer transmits
none, so its links stall although it has a majority and a lease.
"""

import math
import random
from collections.abc import Mapping

# A node is slow while an input waits this long for its event loop and its worker.
_MAX_DELAY_SECONDS = 0.5
# It sheds links after this much more slow than normal time.
_OVERLOAD_SECONDS = 10.0
# It sheds this share of its links first, and after each further interval twice the previous one.
_FIRST_SHARE = 0.1
_SHED_INTERVAL_SECONDS = 5.0


class LoadShedder:
    """Measures the delay by the steps of the clock, which wait in the same queue as the ticks."""

    def __init__(self, name: str, rng: random.Random) -> None:
        self._name, self._rng = name, rng
        self._links: set[str] = set()
        self._step_time = math.inf
        self._slow_seconds = 0.0
        self._share = _FIRST_SHARE

    def set_owners(self, owners: Mapping[str, str]) -> None:
        """Follow an election. The training of a new link's predictor is no lasting overload."""
        links = {link for link, owner in owners.items() if owner == self._name}
        if links - self._links and self._share == _FIRST_SHARE:
            self._slow_seconds = 0.0
        self._links = links

    def record_step(self, now: float, worker_delay_seconds: float) -> list[str]:
        """Return the links to shed. `now` is the machine's monotonic time."""
        step_seconds, self._step_time = max(now - self._step_time, 0.0), now
        is_slow = step_seconds + worker_delay_seconds > _MAX_DELAY_SECONDS
        # Nor is one pause of the process, or a jump of the clock.
        step_seconds = min(step_seconds, _SHED_INTERVAL_SECONDS)
        self._slow_seconds += step_seconds if is_slow else -step_seconds
        if self._slow_seconds <= 0:
            self._slow_seconds, self._share = 0.0, _FIRST_SHARE
        if self._slow_seconds < _OVERLOAD_SECONDS:
            return []
        share, self._share = self._share, min(2 * self._share, 1.0)
        self._slow_seconds = _OVERLOAD_SECONDS - _SHED_INTERVAL_SECONDS
        # They are random, since some may have no replica with spare capacity.
        return self._rng.sample(sorted(self._links), math.ceil(share * len(self._links)))
