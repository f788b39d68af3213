"""The `load` problem of a node."""

from rokstad.ownership.load_monitor import LoadMonitor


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
