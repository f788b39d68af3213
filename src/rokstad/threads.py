"""Blocking calls that occupy no thread of a pool, and do not delay the exit of the process."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

_Result = TypeVar("_Result")


def start_daemon_thread(function: Callable[[], _Result]) -> Future[_Result]:
    """Call `function` on a new thread. The returned future ignores cancellation."""
    result = Future[_Result]()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except Exception as error:  # noqa: BLE001 - The future raises it.
            result.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return result


async def run_in_daemon_thread(function: Callable[[], _Result]) -> _Result:
    """Like `asyncio.to_thread`, but after a cancellation nothing waits for the thread."""
    return await asyncio.wrap_future(start_daemon_thread(function))
