"""The comparison of a group's new short rows with its `Baseline`, in one compiled call."""

import numpy as np

from rokstad.arrays import Float32Array, FloatArray, IntArray, kernel
from rokstad.drift.baseline import LEVEL_PERIOD_ROWS, compute_age_ratios
from rokstad.drift.factors import NORMAL_BULK_SCORE, compute_bulk_score, estimate_rows

# A level is from before an outage if its age has raised the noise by this ratio.
_STALE_SCALE_RATIO = 1.6


@kernel
def score_rows(
    slots: IntArray,
    rows: IntArray,
    values: FloatArray,
    min_count: int,
    outage_row: int,
    outage_ratio: float,
    levels: FloatArray,
    level_rows: FloatArray,
    loadings: FloatArray,
    base_scales: FloatArray,
    factors: FloatArray,
    scores: Float32Array,
    residuals: Float32Array,
    bulk_scores: FloatArray,
) -> tuple[int, float]:
    """Score [rows, sensors] of `values`, and store the results at `slots` of the last four arrays.

    A row with fewer than `min_count` values gets NaN. `outage_row` is the last row with levels from
    before an outage, and `outage_ratio` the ratio of its noise to the usual, which decays while the
    levels are replaced. Return the new values of both.
    """
    sensor_count, outage = len(levels), (outage_row, outage_ratio)
    deviations, scales = np.empty((1, sensor_count)), np.empty((1, sensor_count))
    row_scores, variances = np.empty((1, sensor_count)), np.empty((1, sensor_count))
    stale_ratios = np.empty(sensor_count)
    for index, slot in enumerate(slots):
        distance = abs(rows[index] - outage_row) / LEVEL_PERIOD_ROWS
        min_ratio, value_count, stale_count = outage_ratio * 0.5 ** min(distance, 64.0), 0, 0
        for sensor in range(sensor_count):
            age_ratio = compute_age_ratios(abs(rows[index] - level_rows[sensor]))
            scales[0, sensor] = base_scales[sensor] * max(age_ratio, min_ratio)
            deviations[0, sensor] = values[index, sensor] - levels[sensor]
            if not np.isnan(deviations[0, sensor]):
                value_count += 1
                if age_ratio > _STALE_SCALE_RATIO:
                    stale_ratios[stale_count] = max(age_ratio, min_ratio)
                    stale_count += 1
        if value_count < min_count:
            factors[slot], scores[slot], residuals[slot] = np.nan, np.nan, np.nan
            continue
        estimate_rows(deviations, loadings, scales, factors[slot : slot + 1], row_scores, variances)
        bulk_score, inflation = compute_bulk_score(row_scores[0]), 1.0
        if 2 * stale_count > value_count:
            # What most sensors have moved during an outage is not a change of the link.
            inflation = max(bulk_score / NORMAL_BULK_SCORE, 1.0)
            if rows[index] >= outage[0]:
                outage = rows[index], inflation * float(np.median(stale_ratios[:stale_count]))
        bulk_scores[slot] = bulk_score / inflation
        for sensor in range(sensor_count):
            scores[slot, sensor] = row_scores[0, sensor] / inflation
            residuals[slot, sensor] = row_scores[0, sensor] / inflation * base_scales[sensor]
    return outage
