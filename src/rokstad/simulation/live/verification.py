"""Checks delivered readings against the scenario that was sampled."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import FloatArray
from rokstad.errors import RokstadError
from rokstad.formats.scenario import Scenario
from rokstad.protocol.link import MICROSECONDS


def count_wrong_values(values: FloatArray, samples: FloatArray, error_bounds: FloatArray) -> int:
    """Return how many `values` are not within `error_bounds` of `samples`. NaN matches NaN."""
    return int((~np.isclose(values, samples, rtol=0, atol=error_bounds, equal_nan=True)).sum())


def verify_readings(scenario: Scenario, readings: pa.Table) -> float:
    """Return the largest error, if each reading is there once, in order and within the bound."""
    sensor_ids = [sensor.sensor_id for sensor in scenario.sensors]
    expected = np.concatenate(list(scenario.iterate_readings(sensor_ids))).T
    indices = pc.index_in(readings["sensor_id"], pa.array(sensor_ids)).fill_null(len(sensor_ids))
    if np.bincount(indices).tolist() != [scenario.row_count] * len(sensor_ids):
        raise RokstadError(
            f"expected {scenario.row_count} readings of each of {len(sensor_ids)} sensors, "
            f"got {readings.num_rows} in all"
        )
    rows = np.argsort(indices.to_numpy(), kind="stable").reshape(expected.shape)
    times_us = readings["timestamp"].cast(pa.int64()).to_numpy()[rows]
    if (times_us != (scenario.start + np.arange(scenario.row_count)) * MICROSECONDS).any():
        raise RokstadError("a sensor's readings are not in consecutive timestamp order")
    values = readings["value"].to_numpy()[rows]
    error_bounds = np.array([[sensor.error_bound] for sensor in scenario.sensors])
    if wrong_count := count_wrong_values(values, expected, error_bounds):
        raise RokstadError(f"{wrong_count} readings differ from the samples by over their bound")
    is_finite = np.isfinite(expected)
    return float(np.abs(values[is_finite] - expected[is_finite]).max(initial=0.0))
