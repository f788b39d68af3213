"""The moments at which a saturated node syncs its log."""

import asyncio
import time
from collections.abc import Callable

from rokstad.ownership.workers import WorkerPool
from rokstad.replication.disk import DiskQueue

# The node is saturated if a worker is busy for this share of the time. Below it, holding a write
# would delay a critical reading, and save little.
_SATURATED_SHARE = 0.5
# That share is averaged over about this many samples.
_SAMPLE_COUNT = 10
# The longest time for which a write is held.
_MAX_HOLD_SECONDS = 0.035


class WritePacer:
    """Holds a saturated node's writes until a worker answers, since that causes an fsync anyway.

    This matters for writes that cannot wait for a batch, as those of an accelerated replay.
    """

    def __init__(
        self, workers: WorkerPool, disk: DiskQueue, request_round: Callable[[], None]
    ) -> None:
        self._workers, self._disk, self._request_round = workers, disk, request_round
        self._busy_share = 0.0
        self._answer_count = 0
        self._deadline = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def sample_load(self) -> None:
        """Call this at each step of the clock."""
        self._busy_share += (self._workers.is_busy - self._busy_share) / _SAMPLE_COUNT

    def update_hold(self) -> None:
        """Call this in each round, before it starts disk operations."""
        has_answer = self._answer_count != self._workers.answer_count
        self._answer_count, now = self._workers.answer_count, time.monotonic()
        self._disk.is_held = (
            self._busy_share > _SATURATED_SHARE
            and now < self._deadline
            and not has_answer
            and self._workers.is_busy
        )
        if not self._disk.is_held:
            self._deadline = now + _MAX_HOLD_SECONDS
            if self._timer:
                self._timer.cancel()
                self._timer = None
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(
                self._deadline - now, self._end_hold
            )

    def _end_hold(self) -> None:
        self._deadline = 0.0
        self._request_round()
