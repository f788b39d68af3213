"""The `load` problem of a node."""

import asyncio
import time

from rokstad.ownership.load_monitor import LoadMonitor
from rokstad.processes import run_until_first_result


def test_stall_is_exported_but_is_no_overload():
    monitor = LoadMonitor(lambda: 0.0)

    async def stall_event_loop():
        time.sleep(0.2)  # noqa: ASYNC251
        await asyncio.sleep(0.01)

    asyncio.run(run_until_first_result(monitor.run(), stall_event_loop()))
    (family,) = monitor.lag_histogram.collect()
    assert next(each.value for each in family.samples if each.name.endswith("_sum")) >= 0.15
    assert monitor.check_load() is None


def test_sustained_lag_or_worker_delay_is_an_overload_until_it_ends():
    delays = []
    monitor = LoadMonitor(lambda: delays[-1])
    for lag, delay, expected in (
        (0.08, 0.0, "is overloaded: its event loop lags by 80 ms"),
        (0.001, 2.0, "is overloaded: packets wait 2.0 s for a worker process"),
        (0.001, 0.1, None),
    ):
        delays.append(delay)
        for _ in range(150):
            monitor.record_probe(lag)
        assert monitor.check_load() == expected
