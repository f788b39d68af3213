"""Threads for consumers' disk reads and encoding, so that neither runs on the event loop."""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import TypeVar, TypeVarTuple

from rokstad.errors import UnavailableError
from rokstad.steps import Steps

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

# Work on at most this many sensors or rows takes about a millisecond. A handoff to a thread and
# back takes longer on a busy node, since it waits for the GIL and then for a round of replication.
_MAX_INLINE_SENSORS = 32
MAX_INLINE_ROWS = 4000
# The time after which a long computation returns to the end of the queue.
_SLICE_SECONDS = 0.025
# A pool pauses for another for at most this long at a time.
_MAX_PAUSE_SECONDS = 0.2
# It then works for this fraction of the pause, so that it keeps a quarter of its speed.
_WORK_PER_PAUSE = 1 / 3


class WorkerPool:
    """A fixed number of threads that replication never waits for.

    They pause between steps while `preferred` has work, since the threads of both share the GIL.
    """

    def __init__(self, name: str, thread_count: int, preferred: "WorkerPool | None" = None) -> None:
        self._preferred, self._next_pause_time = preferred, 0.0
        self._call_count = 0
        self._is_idle = threading.Event()
        self._is_idle.set()
        self._executor = ThreadPoolExecutor(thread_count, thread_name_prefix=name)
        self._is_closed = False

    async def run_function(
        self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        """Return the result of `function`, or raise UnavailableError if the pool closes first."""

        def run_if_open() -> _Result:
            self._require_open()
            self._pause_if_preferred()
            return function(*arguments)

        self._require_open()
        with self._count_call():
            return await asyncio.get_running_loop().run_in_executor(self._executor, run_if_open)

    async def run_sized(
        self,
        function: Callable[[*_Arguments], _Result],
        *arguments: *_Arguments,
        sensor_count: int = 0,
        row_count: int = 0,
    ) -> _Result:
        """Like `run_function`, but on the event loop if the counts are small. It must do no I/O."""
        if sensor_count <= _MAX_INLINE_SENSORS and row_count <= MAX_INLINE_ROWS:
            return function(*arguments)
        return await self.run_function(function, *arguments)

    async def run_steps(self, steps: Steps[_Result], note_progress: Callable[[], None]) -> _Result:
        """Return the result of `steps`, which take turns with other work until cancelled."""
        results: list[_Result] = []

        def run_slice() -> None:
            deadline = time.monotonic() + _SLICE_SECONDS
            try:
                while time.monotonic() < deadline:
                    next(steps)
                    self._pause_if_preferred()
            except StopIteration as stop:
                results.append(stop.value)

        with self._count_call():
            while not results:
                await self.run_function(run_slice)
                note_progress()
        return results[0]

    @contextmanager
    def keep_preference(self) -> Iterator[None]:
        """Count a request as work between its calls too, for at most `_MAX_PAUSE_SECONDS`."""
        with ExitStack() as call:
            call.enter_context(self._count_call())
            timer = asyncio.get_running_loop().call_later(_MAX_PAUSE_SECONDS, call.close)
            call.callback(timer.cancel)
            yield

    def close(self) -> None:
        """Fail queued work, and wait for running work so that the store can be closed."""
        self._is_closed = True
        self._executor.shutdown()

    @contextmanager
    def _count_call(self) -> Iterator[None]:
        self._call_count += 1
        self._is_idle.clear()
        try:
            yield
        finally:
            self._call_count -= 1
            if not self._call_count:
                self._is_idle.set()

    def _pause_if_preferred(self) -> None:
        if self._preferred is None or self._preferred._is_idle.is_set():
            return
        if (start_time := time.monotonic()) >= self._next_pause_time:
            self._preferred._is_idle.wait(_MAX_PAUSE_SECONDS)
            now = time.monotonic()
            self._next_pause_time = max(
                self._next_pause_time, now + (now - start_time) * _WORK_PER_PAUSE
            )

    def _require_open(self) -> None:
        if self._is_closed:
            raise UnavailableError("the node is stopping")
