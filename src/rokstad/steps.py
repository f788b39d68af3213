"""Long computations as generators, so that their caller can interleave or abandon them."""

from collections.abc import Callable, Generator
from contextlib import closing
from typing import TypeVar

_Result = TypeVar("_Result")

# Yields after each few milliseconds of work, with no lock held, and returns its result.
Steps = Generator[None, None, _Result]


def run_all_steps(steps: Steps[_Result], check_step: Callable[[], None] = lambda: None) -> _Result:
    """Return the result of `steps`. `check_step` precedes each one, and may raise to end them."""
    with closing(steps):
        while True:
            check_step()
            try:
                next(steps)
            except StopIteration as stop:
                result: _Result = stop.value
                return result
