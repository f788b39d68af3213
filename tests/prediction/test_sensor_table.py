"""How a sensor's drift reference carries over to a new model."""

import numpy as np
import pytest

from rokstad.prediction import drift
from rokstad.prediction.factor_fit import FactorModel
from rokstad.prediction.sensor_table import SensorTable


def create_model(loadings):
    return FactorModel(np.zeros(20), loadings, np.ones(20), loadings, np.eye(1), False, 500)


def test_reference_of_a_stuck_sensor_ignores_the_change_of_its_loadings():
    loadings, stuck_loadings = np.full((20, 1), 10.0), np.full((20, 1), 10.0)
    stuck_loadings[0] = 0.0
    recent = loadings * np.linspace(2, 4, 64)
    recent[0] = 0.0
    table = SensorTable(sensor_count=20, head=0)
    table.detectors[0, [drift.IS_DRIFTING, drift.READING_COUNT]] = 1, 500

    table.adopt_model(
        create_model(stuck_loadings),
        create_model(loadings),
        recent,
        table.find_reliable(),
        np.zeros(20, bool),
        is_after_gap=False,
    )
    assert table.detectors[0, drift.LEVEL] == pytest.approx(0, abs=0.01)
