"""Measure the best offline linear predictor, as a reference for code_length.py.

Each sensor is regressed on 16 own lags, on the past of its best-correlated neighbours or of all
sensors, and on the present of those that precede it in a random order. The first 60% of the rows
fit each candidate, and the next 20% choose one per sensor. That one is fitted again to both parts,
and scored on the last 20% under the best of several error distributions. The scenario must have
no missing readings.
"""

import argparse
import itertools
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from code_length import HELD_BACK_SHARE, read_scenario
from scipy.linalg import cho_factor, cho_solve, cholesky, solve_triangular
from scipy.signal import lfilter
from scipy.special import expit, ndtr

from rokstad.arrays import FloatArray

OWN_LAGS = 16
# (neighbour count, lag count) of the sparse candidates.
SPARSE_SIZES = ((0, 0), (8, 2), (8, 8), (16, 4), (16, 12), (32, 2), (32, 6))
# Lag counts of the candidates that use all sensors.
DENSE_LAGS = (0, 1, 2, 4, 8)
RIDGES = (3.0, 100.0, 1000.0)


def list_residuals(lagged: FloatArray, fit_rows: int, ranking: FloatArray) -> Iterator[FloatArray]:
    """Yield each candidate's residuals [sensor, row] after `fit_rows`.

    `lagged` is [lag, sensor, row], and `ranking` [sensor, sensor] orders each one's neighbours.
    """
    count = lagged.shape[1]
    features = lagged.reshape(-1, lagged.shape[2])
    features = features - features[:, :fit_rows].mean(axis=1, keepdims=True)
    gram, scored = features[:, :fit_rows] @ features[:, :fit_rows].T, features[:, fit_rows:]
    for lag_count, ridge in itertools.product(DENSE_LAGS, RIDGES):
        order = np.r_[count : (lag_count + 1) * count, :count]
        root = cholesky(gram[np.ix_(order, order)] + ridge * np.eye(len(order)), lower=True)
        whitened = solve_triangular(root, scored[order], lower=True)
        yield (whitened * root.diagonal()[:, None])[-count:]
    for (neighbour_count, lag_count), ridge in itertools.product(SPARSE_SIZES, RIDGES[:2]):
        residuals = scored[:count].copy()
        for sensor, others in enumerate(np.argsort(-ranking, axis=1)[:, 1:]):
            earlier = others[others < sensor][:neighbour_count]
            neighbours = np.union1d(earlier, others[: neighbour_count // 2])
            past = count * np.arange(1, lag_count + 1)[:, None] + neighbours
            rows = np.r_[earlier, past.ravel(), sensor + count * np.arange(1, OWN_LAGS + 1)]
            factor = cho_factor(gram[np.ix_(rows, rows)] + ridge * np.eye(len(rows)))
            residuals[sensor] -= cho_solve(factor, gram[rows, sensor]) @ scored[rows]
        yield residuals


def compute_code_lengths(residuals: FloatArray) -> FloatArray:
    """Return each sensor's bits per reading, under its best distribution and scale memory."""
    squares, errors, lengths = residuals**2, np.abs(residuals), []
    mean_squares = squares.mean(axis=1, keepdims=True)
    for gain, (cdf, width) in itertools.product((0, 0.02, 0.08, 0.25), ((ndtr, 1), (expit, 0.55))):
        variances = mean_squares + lfilter([0, gain], [1, gain - 1], squares - mean_squares)
        scales = width * np.sqrt(np.maximum(variances - 1 / 12, 0.3 * variances + 1e-3))
        masses = cdf((0.5 - errors) / scales) - cdf((-0.5 - errors) / scales)
        lengths.append(-np.log2(np.maximum(masses, 2.0**-24)).mean(axis=1))
    return np.asarray(np.min(lengths, axis=0))


def measure_offline_predictor(directory: Path) -> float:
    """Return the bits per reading of the held-back rows."""
    readings = np.random.default_rng(0).permutation(read_scenario(directory)[1]).astype(np.float64)
    count, row_count = readings.shape
    lagged = np.array(
        [readings[:, OWN_LAGS - lag : row_count - lag] for lag in range(OWN_LAGS + 1)]
    )
    scored_count = int(HELD_BACK_SHARE * row_count)
    fit_rows = lagged.shape[2] - 2 * scored_count
    ranking = np.abs(np.corrcoef(np.diff(readings[:, :fit_rows]))) + np.eye(count)
    validation_bits = [
        compute_code_lengths(residuals[:, :scored_count])
        for residuals in list_residuals(lagged, fit_rows, ranking)
    ]
    candidates = np.array(list(list_residuals(lagged, fit_rows + scored_count, ranking)))
    chosen = candidates[np.argmin(validation_bits, axis=0), np.arange(count)]
    return float(compute_code_lengths(chosen).mean())


def main() -> None:
    """Print each scenario's bits per reading."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="scenario directories")
    for directory in parser.parse_args().directories:
        print(f"{directory.name}: {measure_offline_predictor(directory):.3f}", flush=True)


if __name__ == "__main__":
    main()
