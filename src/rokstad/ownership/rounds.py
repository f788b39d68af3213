"""The queues of a data plane's inputs, and the rounds in which the event loop applies them."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

Input = Callable[[], object]

# After this long, a round sends its output and lets other tasks run.
_MAX_ROUND_SECONDS = 0.025
# Bulk inputs get this share of the time since their last turn, within these bounds. An overloaded
# node must still let its peers recover, since only then can they take its links.
_BULK_SHARE, _MIN_BULK_SECONDS, _MAX_BULK_SECONDS = 0.25, 0.005, 0.05
# A longer queue is processed without reading the sockets, which slows down its senders.
_MAX_DEFERRED_INPUTS = 256
# A bulk input is dropped while this many bytes are queued.
_MAX_BULK_BYTES = 32 << 20
# The memory of a queued input, apart from its frame.
_INPUT_BYTES = 512


class RoundScheduler:
    """Applies queued inputs, and then calls `finish_round` to perform their output.

    The inputs of a round share their frames and their fsync. Use this on the event loop only.
    """

    def __init__(self) -> None:
        self._inputs: deque[Input] = deque()
        self._bulk_inputs: deque[tuple[Input, int]] = deque()
        self._bulk_bytes, self._bulk_end_time = 0, time.monotonic()
        self._finish_round: Callable[[], None] | None = None
        self._is_round_scheduled = False

    async def run(self, finish_round: Callable[[], None]) -> None:
        """Run rounds until cancelled. The first exception of a round is raised."""
        self._loop = asyncio.get_running_loop()
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self._finish_round = finish_round
        self.request_round()
        try:
            await self._failure
        finally:
            self._finish_round = None

    def request_round(self) -> None:
        """Run a round as soon as the event loop has read its sockets."""
        if self._finish_round and not self._is_round_scheduled:
            self._is_round_scheduled = True
            self._loop.call_soon(self._run_round)

    def queue_input(self, apply_input: Input) -> None:
        self._inputs.append(apply_input)
        self.request_round()

    def defer_input(self, apply_input: Input) -> None:
        """Queue an input for the next round that another causes, which finds the caches warm."""
        self._inputs.append(apply_input)
        if len(self._inputs) > _MAX_DEFERRED_INPUTS:
            self.request_round()

    def queue_bulk_frame(self, apply_frame: Input, byte_count: int) -> bool:
        """Queue an input behind all others. Return False if it is dropped instead."""
        if self._bulk_bytes >= _MAX_BULK_BYTES:
            return False
        self._bulk_inputs.append((apply_frame, byte_count + _INPUT_BYTES))
        self._bulk_bytes += byte_count + _INPUT_BYTES
        self.request_round()
        return True

    def _run_round(self) -> None:
        """Consumers must not run between a commit and its event, so this is no coroutine."""
        if self._finish_round is None or self._failure.done():
            return
        try:
            self._apply_inputs()
            self._is_round_scheduled = False
            self._finish_round()
        except Exception as error:  # noqa: BLE001
            self._failure.set_exception(error)
        if self._inputs or self._bulk_inputs:
            self.request_round()

    def _apply_inputs(self) -> None:
        inputs, start_time = self._inputs, time.monotonic()
        while inputs and (
            time.monotonic() - start_time < _MAX_ROUND_SECONDS or len(inputs) > _MAX_DEFERRED_INPUTS
        ):
            inputs.popleft()()
        seconds = _BULK_SHARE * ((now := time.monotonic()) - self._bulk_end_time)
        deadline = now + min(max(seconds, _MIN_BULK_SECONDS), _MAX_BULK_SECONDS)
        while self._bulk_inputs and time.monotonic() < deadline:
            apply_frame, byte_count = self._bulk_inputs.popleft()
            self._bulk_bytes -= byte_count
            apply_frame()
        self._bulk_end_time = time.monotonic()
