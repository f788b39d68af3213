"""Child processes that do not outlive their parent, and orderly shutdown on signals."""

import asyncio
import contextlib
import ctypes
import functools
import signal
import subprocess
import sys
import time
from collections.abc import Collection, Coroutine, Mapping, Sequence
from typing import IO, NoReturn, TypeVar

from rokstad.resolver import run_event_loop

_Result = TypeVar("_Result")

_PR_SET_PDEATHSIG = 1
_CLEANUP_SECONDS = 5.0
# A timer of the event loop can expire this much early, since it counts milliseconds.
_TIMER_SLACK_SECONDS = 0.002
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
# Resolved before any fork: the child of a threaded process must not take the loader's lock.
_prctl = ctypes.CDLL(None).prctl if sys.platform == "linux" else None


def request_parent_death_signal() -> None:
    """On Linux, have the kernel kill this process when the thread that started it exits."""
    if _prctl is not None:
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def start_process(
    command: Sequence[str],
    *,
    environment: Mapping[str, str] | None = None,
    output: IO[bytes] | None = None,
    has_own_group: bool = False,
    descriptors: Collection[int] = (),
) -> subprocess.Popen[bytes]:
    """Start a child. Call this from a thread that lives as long as the child should."""
    return subprocess.Popen(
        command,
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=output,
        stderr=output,
        pass_fds=descriptors,
        process_group=0 if has_own_group else None,
        preexec_fn=request_parent_death_signal,
    )


def stop_processes(processes: Collection[subprocess.Popen[bytes]], timeout_seconds: float) -> None:
    """Send SIGTERM to all, then SIGKILL to those that still run after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    try:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(max(0.0, deadline - time.monotonic()))
    except subprocess.TimeoutExpired:
        pass
    finally:
        for process in processes:
            process.kill()
            process.wait()


def interrupt_on_signals(*, delay_seconds: float = 0.0) -> None:
    """Raise `KeyboardInterrupt` on SIGTERM and SIGINT, except during the next `delay_seconds`."""
    start_time = time.monotonic() + delay_seconds

    def handle_signal(*_: object) -> None:
        if time.monotonic() >= start_time:
            _raise_interrupt()

    for signal_number in _STOP_SIGNALS:
        signal.signal(signal_number, handle_signal)


def _raise_interrupt() -> NoReturn:
    # make and the terminal can each deliver the signal, and the second must not abort the cleanup.
    interrupt_on_signals(delay_seconds=_CLEANUP_SECONDS)
    raise KeyboardInterrupt


def run_until_signal(coroutine: Coroutine[object, object, _Result]) -> _Result:
    """Run on a new event loop. SIGINT or SIGTERM cancels it and raises `KeyboardInterrupt`."""

    async def run_task() -> _Result:
        task = asyncio.create_task(coroutine)
        # A second signal must not abort the cleanup.
        cancel_once = functools.cache(task.cancel)
        for signal_number in _STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(signal_number, cancel_once)
        return await task

    try:
        result = run_event_loop(run_task())
    except asyncio.CancelledError:
        _raise_interrupt()
    interrupt_on_signals()
    return result


async def run_concurrently(*coroutines: Coroutine[object, object, None]) -> None:
    """Run all to completion. The first failure cancels the others and is raised unwrapped."""

    async def run_group() -> None:
        async with asyncio.TaskGroup() as group:
            for coroutine in coroutines:
                group.create_task(coroutine)

    try:
        # In Python 3.11, a failed group leaves `cancelling()` of its parent task above zero.
        await asyncio.create_task(run_group())
    except ExceptionGroup as failures:
        error: Exception = failures
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from error.__cause__


async def run_until_first_result(*coroutines: Coroutine[object, object, None]) -> None:
    """Run all until one returns or fails, then cancel the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finished.pop().result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


def compute_period_delay(period_seconds: float) -> float:
    """Return the time until the next multiple of `period_seconds` on the monotonic clock.

    A wakeup from sleep costs more than most periodic checks, so they share those of one grid.
    """
    return (
        period_seconds
        + _TIMER_SLACK_SECONDS
        - ((time.monotonic() + _TIMER_SLACK_SECONDS) % period_seconds)
    )


async def wait_for_period(period_seconds: float) -> None:
    """Sleep for `compute_period_delay(period_seconds)`."""
    await asyncio.sleep(compute_period_delay(period_seconds))


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> bool:
    """Wait until `event` is set, then clear it. Return False if the timeout expired instead."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    is_set = event.is_set()
    event.clear()
    return is_set
