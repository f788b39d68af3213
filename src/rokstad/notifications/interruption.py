"""Cancellation of a request for which a more urgent one must not wait."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

_Result = TypeVar("_Result")


async def run_until_interrupted(
    operation: Coroutine[Any, Any, _Result], interruption: Coroutine[Any, Any, None]
) -> _Result | None:
    """Return the result of `operation`, or cancel it once `interruption` returns."""
    task = asyncio.create_task(operation)
    tasks = task, asyncio.create_task(interruption)
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        while not all(each.done() for each in tasks):
            for each in tasks:
                each.cancel()
            # A task that is connecting can absorb a cancellation, so it is repeated.
            await asyncio.wait(tasks, timeout=0.1)
    return None if task.cancelled() else task.result()
