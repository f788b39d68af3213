"""Which changes of the cost per reading begin a new regime."""

import numpy as np
import pytest

from rokstad.prediction.history import History
from rokstad.prediction.readings import Readings
from rokstad.prediction.sensor_model import READING_COUNT, TOTAL_COST


@pytest.mark.parametrize(("costly_seconds", "expected"), [(120, None), (400, (400, 1.5))])
def test_falling_cost_ends_a_disturbance_but_not_a_young_model(costly_seconds, expected):
    costs = np.repeat([6.0, 1.5], [costly_seconds, 90])
    history = History(Readings(np.arange(60), 56, len(costs)), slice(0, 60))
    activity = history.activity.get_columns(0, len(costs))
    activity[READING_COUNT], activity[TOTAL_COST] = 60, 60 * costs
    for cost in costs:
        history.record_cost(cost)
    assert history.find_change() == expected
