"""The read barrier of the configuration, which concurrent requests share."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from rokstad.errors import RokstadError


class ReadBarrier:
    """Runs one `synchronize` at a time. A caller never joins one that began before its call."""

    def __init__(self, synchronize: Callable[[], Awaitable[bool]]) -> None:
        self._synchronize = synchronize
        self._lock = asyncio.Lock()
        self._next_round: asyncio.Task[bool] | None = None

    async def confirm_configuration(self, timeout_seconds: float) -> bool:
        """Return whether the node has every change that was confirmed before the call."""
        task = self._next_round = self._next_round or asyncio.create_task(self._run_round())
        await asyncio.wait([task], timeout=timeout_seconds)
        return task.done() and task.result()

    async def _run_round(self) -> bool:
        async with self._lock:
            self._next_round = None
            with contextlib.suppress(RokstadError):
                return await self._synchronize()
        return False
