"""Paces the loading of drift history, because a site's loss gives a node many links at once."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

# The pause after a load, over its duration. A load that waits for the GIL or a core takes longer,
# so a busy node gives less than a fifth of its time to them.
_PAUSE_RATIO = 4.0
# The same while the node's ticks need the time. A new owner judges the minutes before its load.
_BUSY_PAUSE_RATIO = 40.0
# A stalled disk must not delay the next link for minutes.
_MAX_PAUSE_SECONDS = 10.0


class HistoryLoader:
    """Loads one link at a time."""

    def __init__(self, is_node_busy: Callable[[], bool] = lambda: False) -> None:
        self._is_node_busy = is_node_busy
        self._lock, self._resume_time = asyncio.Lock(), 0.0

    @asynccontextmanager
    async def take_turn(self) -> AsyncIterator[None]:
        """Wait for the earlier loads and their pause. The body calls `run_load`."""
        async with self._lock:
            await asyncio.sleep(self._resume_time - time.monotonic())
            yield

    async def run_load(self, load: Callable[[], None]) -> None:
        """Call `load` in a thread."""
        start_time = time.monotonic()
        await asyncio.to_thread(load)
        now = time.monotonic()
        ratio = _BUSY_PAUSE_RATIO if self._is_node_busy() else _PAUSE_RATIO
        self._resume_time = now + min(ratio * (now - start_time), _MAX_PAUSE_SECONDS)
