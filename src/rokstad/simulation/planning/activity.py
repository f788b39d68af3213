"""Estimates of the bits that each row of a recording takes, with and without side information."""

from collections import deque

import numpy as np

from rokstad.arrays import FloatArray, IntArray

# No reading takes more bits than a raw float64.
_MAX_READING_BITS = 64
# The number of preceding sensors on which a sensor is regressed.
_NEIGHBOUR_COUNT = 8
# The number of readings that share one set of regression coefficients.
_WINDOW_READINGS = 64
# The ridge penalty for regressors of unit norm. It keeps collinear neighbours solvable.
_RIDGE_PENALTY = 1e-9


class ActivityEstimator:
    """Sums the bits of each row over the sensors, in `activity`.

    With `uses_neighbours`, only changes that the previously added sensors do not predict count.
    """

    def __init__(self, row_count: int, *, uses_neighbours: bool) -> None:
        self.activity = np.zeros(row_count)
        self._neighbours: deque[tuple[IntArray, FloatArray]] = deque(
            maxlen=_NEIGHBOUR_COUNT if uses_neighbours else 0
        )

    def add_sensor(self, rows: IntArray, values: FloatArray, error_bound: float) -> None:
        """Add a sensor that has the finite `values` in `rows`."""
        if len(rows) < 2:
            return
        limit = 2.0 ** (_MAX_READING_BITS - 1)
        with np.errstate(over="ignore"):
            levels = np.clip(values / error_bound, -limit, limit)
        changes = np.diff(levels)
        if self._neighbours:
            regressors = [np.diff(np.interp(rows, *neighbour)) for neighbour in self._neighbours]
            changes = _compute_residuals(changes, regressors)
        self.activity[rows[1:]] += np.log2(2 + np.abs(changes))
        self._neighbours.append((rows, levels))


def _compute_residuals(changes: FloatArray, regressors: list[FloatArray]) -> FloatArray:
    """Return `changes` minus their least-squares fit to `regressors` in each window."""
    padded = np.pad([changes, *regressors], ((0, 0), (0, -len(changes) % _WINDOW_READINGS)))
    windows = padded.T.reshape(-1, _WINDOW_READINGS, len(padded))
    targets, design = windows[..., :1], windows[..., 1:]
    design /= np.maximum(np.linalg.norm(design, axis=1, keepdims=True), 1)
    transposed = design.swapaxes(1, 2)
    gram = transposed @ design + _RIDGE_PENALTY * np.eye(len(regressors))
    residuals: FloatArray = targets - design @ np.linalg.solve(gram, transposed @ targets)
    return residuals.ravel()[: len(changes)]
