"""What the decoded readings say about the factors of each second, in information form.

Each decoded reading adds to its second's column of an evidence array, in any order. A prediction
therefore conditions on whichever neighbours are known, and never waits for one. The first `rank`
rows of the array hold the information vector, and the others the packed lower triangle of the
information matrix.
"""

from functools import cache

import numpy as np

from rokstad.arrays import FloatArray, IntArray, allocation_free_kernel, inline_kernel
from rokstad.vectors import LANE_COUNT, add_multiple, load_prefix, store_prefix

# Inference starts this many seconds before a block, from a diffuse prior.
CONTEXT_SECONDS = 6
DIFFUSE_PRECISION = 1e-4
_MAX_MEAN = 2.0**31
# Rows of a block's trace. A reading's WEIGHT is its inverse variance, and its COST is in bits.
WEIGHT, WEIGHTED_DEVIATION, IS_DISPUTED, CLEANED, COST, STARTS_GAP = range(6)
TRACE_ROWS = 6
_get_triangle = cache(np.tril_indices)


def count_evidence_rows(rank: int) -> int:
    """Return the number of rows of an evidence array."""
    return rank + rank * (rank + 1) // 2


def compute_evidence(
    loadings: FloatArray, weights: FloatArray, deviations: FloatArray
) -> FloatArray:
    """Return the evidence of `deviations` [sensor, second] with inverse variances `weights`."""
    rows, columns = _get_triangle(loadings.shape[1])
    factors = np.ascontiguousarray(loadings.T)
    products = factors.take(rows, axis=0) * factors.take(columns, axis=0)
    return np.concatenate([factors @ (weights * deviations), products @ weights])


@allocation_free_kernel
def add_evidence(evidence: FloatArray, offset: int, loading: FloatArray, trace: FloatArray) -> None:
    """Add one sensor's `trace` from column `offset`. It replaces the evidence that it disputes.

    The seconds before column 0 are left out.
    """
    first, offset = max(-offset, 0), max(offset, 0)
    for time in range(first, trace.shape[1]):
        for row in range(len(evidence) if trace[IS_DISPUTED, time] else 0):
            evidence[row, offset + time - first] = 0.0
    weights, weighted = trace[WEIGHT, first:], trace[WEIGHTED_DEVIATION, first:]
    entry = loading.size
    for row in range(loading.size):
        add_multiple(evidence[row, offset:], loading[row], weighted)
        for column in range(row + 1):
            add_multiple(evidence[entry, offset:], loading[row] * loading[column], weights)
            entry += 1


@allocation_free_kernel
def add_expected_evidence(
    evidence: FloatArray, origin: int, loadings: FloatArray, noise: FloatArray, blocks: IntArray
) -> None:
    """Add the information of `blocks` [block, (sensor, start, end)] from second `origin` on."""
    rank = loadings.shape[1]
    for block in range(len(blocks)):
        sensor, entry = blocks[block, 0], rank
        first, end = max(blocks[block, 1] - origin, 0), max(blocks[block, 2] - origin, 0)
        for row in range(rank):
            weighted = loadings[sensor, row] / noise[sensor]
            for column in range(row + 1):
                target, product = evidence[entry, first:end], weighted * loadings[sensor, column]
                for time in range(0, target.size, LANE_COUNT):
                    count = target.size - time
                    store_prefix(target, time, count, load_prefix(target, time, count) + product)
                entry += 1


@allocation_free_kernel
def add_scheduled_evidence(
    evidence: FloatArray,
    loadings: FloatArray,
    weights: FloatArray,
    phases: IntArray,
    index: int,
    end: int,
) -> None:
    """Fill zero `evidence` for the block of sensor `index` at `end`, and for its context.

    It is that of the blocks that precede this one in the periodic order.
    """
    rank, count = loadings.shape[1], evidence.shape[1]
    for other in range(len(phases)):
        delay = int(other >= index)
        delay += (end - delay - phases[other]) % (count - CONTEXT_SECONDS)
        entry, target = rank, evidence[:, count - 1 - delay]
        for row in range(rank):
            weighted = weights[other] * loadings[other, row]
            for column in range(row + 1):
                target[entry] += weighted * loadings[other, column]
                entry += 1
    for entry in range(rank, len(evidence)):
        for time in range(count - 2, -1, -1):
            evidence[entry, time] += evidence[entry, time + 1]


@inline_kernel
def store_moments(moments: FloatArray, time: int, mean: float, variance: float) -> None:
    """Store the result for a second after the context. A numerical failure predicts nothing."""
    is_valid = abs(mean) < _MAX_MEAN and 0 <= variance < _MAX_MEAN**2
    if time >= CONTEXT_SECONDS:
        moments[0, time - CONTEXT_SECONDS] = mean if is_valid else 0.0
        moments[1, time - CONTEXT_SECONDS] = variance if is_valid else _MAX_MEAN**2
