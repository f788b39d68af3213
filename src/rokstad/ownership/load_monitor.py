"""Measures the lag of a node's event loop and the delay of its workers."""

import statistics
import time
from bisect import bisect_left
from collections import deque
from collections.abc import Callable
from itertools import accumulate

from prometheus_client.core import HistogramMetricFamily

# The upper bounds of the histogram's buckets, in seconds.
_LAG_BUCKETS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 5.0)
# Overload is judged by the medians of this many probes, so that one stall or fit is none.
_WINDOW_PROBE_COUNT = 100
# The median lag of an overloaded event loop.
_MAX_LAG_SECONDS = 0.05
# The median delay of an overloaded worker. At twice this, its links fall behind real time.
_MAX_WORKER_DELAY_SECONDS = 0.5


class LoadMonitor:
    """The `load` problem and the histogram of the lag."""

    def __init__(self, get_worker_delay: Callable[[], float]) -> None:
        self._get_worker_delay = get_worker_delay
        self._lags = deque([0.0] * _WINDOW_PROBE_COUNT, _WINDOW_PROBE_COUNT)
        self._worker_delays = self._lags.copy()
        self._bucket_counts, self._lag_sum_seconds = [0] * (len(_LAG_BUCKETS) + 1), 0.0
        self._created_at = time.time()

    def build_histogram(self) -> HistogramMetricFamily:
        """Return the metric of all probes so far."""
        bounds = *map(str, _LAG_BUCKETS), "+Inf"
        histogram = HistogramMetricFamily(
            "rokstad_node_event_loop_lag_seconds",
            "Lateness of a periodic timer on the event loop.",
            list(zip(bounds, accumulate(self._bucket_counts), strict=True)),
            self._lag_sum_seconds,
        )
        histogram.add_sample(f"{histogram.name}_created", {}, self._created_at)
        return histogram

    def record_probe(self, lag_seconds: float) -> None:
        """Record the lateness of one step of the data plane's timer."""
        self._bucket_counts[bisect_left(_LAG_BUCKETS, lag_seconds)] += 1
        self._lag_sum_seconds += lag_seconds
        self._lags.append(lag_seconds)
        self._worker_delays.append(self._get_worker_delay())

    def check_load(self) -> str | None:
        """Return the node's problem, if it is overloaded."""
        if (lag := statistics.median(self._lags)) > _MAX_LAG_SECONDS:
            return f"is overloaded: its event loop lags by {1000 * lag:.0f} ms"
        if (delay := statistics.median(self._worker_delays)) > _MAX_WORKER_DELAY_SECONDS:
            return f"is overloaded: packets wait {delay:.1f} s for a worker process"
        return None
