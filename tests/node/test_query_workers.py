"""Small work stays on the event loop, and large work never does."""

import asyncio
import threading
from contextlib import closing

import pytest

from rokstad.delivery.serving.workers import WorkerPool


@pytest.mark.parametrize(
    ("sensor_count", "row_count", "is_inline"),
    [(1, 3600, True), (1000, 0, False), (1, 100_000, False)],
)
def test_only_small_work_runs_on_the_event_loop(sensor_count, row_count, is_inline):
    with closing(WorkerPool("query", 1)) as pool:
        call = pool.run_sized(threading.get_ident, sensor_count=sensor_count, row_count=row_count)
        assert (asyncio.run(call) == threading.get_ident()) == is_inline
