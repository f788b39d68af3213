"""The fleet benchmark counts each missing alarm and each failed query as a violation."""

from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.fleet.alarms import check_alarms
from benchmarks.fleet.checker import count_violations


@pytest.mark.parametrize(
    ("peak", "conditions", "expected"),
    [
        (9.99, [], 0),
        (9.91, ["high"], 0),
        (9.89, ["high"], 1),
        (10.0, [], 1),
        (15.0, ["high", "high_high"], 1),
        (20.0, ["high", "high_high"], 0),
        (20.0, ["high_high"], 1),
        (20.0, ["high"], 1),
    ],
)
def test_each_reached_limit_needs_its_own_alarm(peak, conditions, expected):
    workload = SimpleNamespace(
        sensor_ids=["a"],
        kinds=["strain"],
        critical_limits={"strain": 20.0},
        map_samples=lambda: np.array([[0.0, peak]]),
        build_sample_mask=lambda _: True,
    )
    alarms = [{"id": name, "sensor_id": "a", "condition": name} for name in conditions]
    counts = check_alarms(SimpleNamespace(workload=workload), 0, np.array([10.0]), alarms)
    assert count_violations(counts) == expected


def test_query_that_exhausts_its_retries_is_a_violation():
    assert count_violations(Counter(checked=5, failed_queries=1)) == 1
