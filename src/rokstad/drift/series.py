"""A sensor's expected values and residuals, computed from stored readings and its reference."""

import math
from collections.abc import Sequence
from datetime import UTC, datetime

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.codec.quantizer import INDEX_LIMIT, compute_step
from rokstad.delivery.times import convert_optional_second, convert_to_datetime
from rokstad.drift import views
from rokstad.drift.factors import OUTLIER_SCORE, compute_row_medians
from rokstad.drift.reference import Reference
from rokstad.drift.state import Acceptance
from rokstad.protocol.inventory import SensorInfo

# Means are compared only if their sample counts differ by at most this fraction.
_COUNT_TOLERANCE = 0.01


class SensorDrift(msgspec.Struct, array_like=True):
    """What a link's owner knows about one sensor's drift."""

    reference: Reference | None
    drifting_since: int | None
    acceptance: Acceptance | None


def build_series(
    drift: SensorDrift, sensors: Sequence[SensorInfo], intervals: pa.Table, step: int
) -> views.DriftSeries:
    """Return the series of `sensors[0]`, which its neighbours follow in the reference's order.

    `intervals` is the result of a query of `sensors` with `step`.
    """
    sensor, reference, accepted = sensors[0], drift.reference, None
    if acceptance := drift.acceptance:
        time = datetime.fromtimestamp(acceptance.wall_time, UTC)
        accepted = views.AcceptanceView(acceptance.user, time, acceptance.comment)
    since = convert_optional_second(drift.drifting_since)
    result = views.DriftSeries(
        sensor.sensor_id, sensor.dam, sensor.unit, step, since is not None, since, accepted
    )
    if reference:
        result.reference_time = convert_to_datetime(reference.second)
        result.tolerance = reference.compute_tolerance()
        neighbour_ids = [each.sensor_id for each in sensors[1:]]
        neighbours = map(views.Neighbour, neighbour_ids, reference.compute_weights().tolist())
        result.neighbours = sorted(neighbours, key=lambda each: -abs(each.weight))
        result.series = _compute_points(reference, sensors, intervals, step)
    return result


def _compute_points(
    reference: Reference, sensors: Sequence[SensorInfo], intervals: pa.Table, step: int
) -> list[views.DriftPoint]:
    sensor_ids = pa.array([sensor.sensor_id for sensor in sensors])
    columns = pc.index_in(intervals["sensor_id"].cast(pa.string()), sensor_ids).to_numpy()
    timestamps = intervals["timestamp"].to_numpy().astype("datetime64[s]").astype(np.int64)
    seconds, rows = np.unique(timestamps, return_inverse=True)
    means, counts = np.full((2, len(seconds), len(sensors)), np.nan)
    means[rows, columns] = intervals["mean"].to_numpy()
    counts[rows, columns] = intervals["ok_count"].to_numpy() - intervals["invalid_count"].to_numpy()
    own_rows = rows[columns == 0]
    seconds, means, counts = seconds[own_rows], means[own_rows], counts[own_rows]

    # A mean of other seconds, as in the newest interval, would differ by the field's motion.
    usual_counts = compute_row_medians(counts, counts > 0)[:, None]
    is_comparable = np.abs(counts - usual_counts) <= _COUNT_TOLERANCE * usual_counts
    limits = np.array([INDEX_LIMIT * compute_step(sensor.error_bound) for sensor in sensors])
    values = np.where(is_comparable, np.clip(means, -limits, limits), np.nan)
    expected, _, scales, _ = reference.compare_values(seconds + step / 2, values)
    residuals = np.where(is_comparable[:, 0], means[:, 0] - expected, np.nan)
    tolerances = np.where(np.isnan(expected), np.nan, OUTLIER_SCORE * scales)
    points = np.column_stack([means[:, 0], expected, residuals, tolerances]).tolist()
    return [
        views.DriftPoint(
            convert_to_datetime(second), *(each if math.isfinite(each) else None for each in point)
        )
        for second, point in zip(seconds.tolist(), points, strict=True)
    ]
