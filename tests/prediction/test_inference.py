"""The SIMD kernels against dense linear algebra, at sizes around multiples of the vector length."""

import numpy as np
import pytest
from scipy.linalg import block_diag

from rokstad.prediction.evidence import CONTEXT_SECONDS, DIFFUSE_PRECISION, compute_evidence
from rokstad.prediction.factor_filter import filter_factors
from rokstad.prediction.factor_smoother import smooth_factors
from rokstad.prediction.regression_kernels import RIDGE, factorize_gram

VOLATILITY = 1.7
SENSOR_COUNT = 60
SHAPES = [(1, 1), (3, 2), (7, 11), (8, 26), (9, 19), (17, 20)]


def run_inference(infer, rank, length):
    """Return the moments, the transition, the loading, and each second's information."""
    rng, count = np.random.default_rng([rank, length]), CONTEXT_SECONDS + length
    loadings = rng.normal(size=(SENSOR_COUNT, rank))
    weights = 1.0 * (np.arange(count) < rng.integers(CONTEXT_SECONDS, count, (SENSOR_COUNT, 1)))
    deviations = loadings @ rng.normal(size=(rank, count))
    transition = 0.7 * np.eye(rank) + 0.05 * rng.normal(size=(rank, rank))
    # A result that depends on a column outside the block and its context is NaN.
    evidence = compute_evidence(loadings, weights, deviations)
    evidence = np.pad(evidence, ((0, 0), (3, 9)), constant_values=np.nan)
    moments = np.full((2, length), np.nan)
    infer(evidence, 3 + CONTEXT_SECONDS, transition, VOLATILITY, loadings[0], moments)
    matrices = [loadings.T * column @ loadings for column in weights.T]
    return moments, transition, loadings[0], matrices, (weights * deviations).T @ loadings


@pytest.mark.parametrize(("rank", "length"), SHAPES)
def test_the_filter_matches_a_sequential_solution(rank, length):
    moments, transition, loading, matrices, vectors = run_inference(filter_factors, rank, length)
    mean, expected = np.zeros(rank), []
    for time, (matrix, vector) in enumerate(zip(matrices, vectors, strict=True)):
        prior = (1.0 if time else DIFFUSE_PRECISION) / VOLATILITY
        covariance = np.linalg.inv(matrix + prior * np.eye(rank))
        mean = covariance @ (vector + prior * transition @ mean)
        expected.append((loading @ mean, loading @ covariance @ loading))
    means, variances = np.transpose(expected[CONTEXT_SECONDS:])
    np.testing.assert_allclose(moments[1], variances)
    assert (np.abs(moments[0] - means) < 0.01 * np.sqrt(variances)).all()


@pytest.mark.parametrize(("rank", "length"), SHAPES)
def test_the_smoother_matches_the_joint_posterior(rank, length):
    moments, transition, loading, matrices, vectors = run_inference(smooth_factors, rank, length)
    count = len(matrices)
    innovations = np.eye(count * rank) - np.kron(np.eye(count, k=-1), transition)
    innovations[:rank] *= DIFFUSE_PRECISION**0.5
    covariance = np.linalg.inv(innovations.T @ innovations / VOLATILITY + block_diag(*matrices))
    readout = np.kron(np.eye(count), loading)[CONTEXT_SECONDS:]
    np.testing.assert_allclose(moments[0], readout @ covariance @ vectors.ravel(), atol=1e-8)
    # The kernel truncates the series of each variance.
    np.testing.assert_allclose(moments[1], np.diag(readout @ covariance @ readout.T), rtol=0.1)


@pytest.mark.parametrize("infer", [filter_factors, smooth_factors])
def test_a_model_without_factors_predicts_zero(infer):
    np.testing.assert_array_equal(run_inference(infer, 0, 5)[0], 0.0)


@pytest.mark.parametrize(("size", "length"), [(1, 0), (8, 0), (9, 7), (23, 26)])
def test_a_factorization_whitens_the_appended_columns(size, length):
    rng, row_count = np.random.default_rng(size), 100.0
    design, columns = rng.normal(size=(size, 100)), rng.normal(size=(size, length))
    gram, root = design @ design.T, np.hstack([np.zeros((size, size)), columns])
    factorize_gram(gram, row_count, np.arange(size), root)
    ridges = RIDGE * gram[0, 0] / row_count * (np.arange(size) > 0)
    lower = np.linalg.cholesky(gram + np.diag(ridges))
    expected = np.hstack([lower.T, np.linalg.solve(lower, columns)])
    np.testing.assert_allclose(root, expected, atol=1e-8)
