"""The progress bar of long commands."""

import time
from collections.abc import Callable

from rich.console import Console
from rich.progress import Progress

_PRINT_INTERVAL_SECONDS = 10


def create_progress() -> Progress:
    """Return a transient display on standard error, disabled unless that is a terminal."""
    console = Console(stderr=True)
    return Progress(console=console, transient=True, disable=not console.is_terminal)


def add_task(progress: Progress, description: str) -> Callable[[float], None]:
    """Add a bar, and return the function that sets its completed share, from 0 to 1.

    Without a terminal, that function prints a line now and then.
    """
    task, printed_at = progress.add_task(description, total=1), time.monotonic()

    def set_share(share: float) -> None:
        nonlocal printed_at
        progress.update(task, completed=share)
        if progress.disable and time.monotonic() > printed_at + _PRINT_INTERVAL_SECONDS:
            printed_at = time.monotonic()
            progress.console.out(f"{description}: {share:.0%}")

    return set_share
