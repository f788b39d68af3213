"""Code a cold start with loadings that are learned within each block (journal 250).

Usage: PYTHONPATH=benchmarks python journal/experiments/in_block_learning.py DIRECTORY

Each reading is predicted by a ridge regression on the neighbours that are known in its second,
fitted to all earlier seconds, including those of its own block. The scale of a block is fitted
with hindsight and a series' first symbol is free, so the code lengths are optimistic.
"""

import sys
from itertools import pairwise
from pathlib import Path

import numpy as np
from code_length import LINK, MAX_AGE, measure_code_length, read_scenario
from scipy.special import stdtr

from rokstad.codec.hash_tree import PROFILE_COUNT, get_targets
from rokstad.protocol.schedule import BlockGrid

EDGES = (0, 28, 56, 63, 70, 84, 112)
MAX_NEIGHBOURS = 64
# In squared steps.
RIDGE = 8.0
# The search cannot follow a path whose code length exceeds its received bits by more than this.
MAX_DEFICIT_BITS = 11.0


def compute_costs(target, neighbours, known_ends, start):
    """Return the bits of each of `target[start:]`. `neighbours` are sorted by `known_ends`."""
    errors, variances = [], []
    for second in range(max(start, 1), len(target)):
        known = neighbours[known_ends > second][-MAX_NEIGHBOURS:, : second + 1]
        known = known - known[:, :-1].mean(axis=1, keepdims=True)
        own = target[: second + 1] - target[:second].mean()
        past, present = known[:, :-1], known[:, -1]
        inverse = np.linalg.inv(past @ past.T + RIDGE * np.eye(len(past)))
        residuals = own - inverse @ past @ own[:-1] @ known
        errors.append(residuals[-1])
        variances.append((0.15 + np.mean(residuals[:-1] ** 2)) * (1 + present @ inverse @ present))
    distances = np.abs(errors)
    scales = np.sqrt(variances) * 2.0 ** np.arange(-3, 2, 0.25)[:, None]
    masses = stdtr(6, (0.5 - distances) / scales) - stdtr(6, (-0.5 - distances) / scales)
    costs = -np.log2(masses)
    return np.pad(costs[costs.sum(axis=1).argmin()], (int(start == 0), 0))


def count_searchable_bits(costs):
    """Return the smallest syndrome, under any profile, that keeps the deficit within reach."""
    for bit_count in range(int(costs.sum()) + 1, 32 * len(costs), 2):
        for profile in range(PROFILE_COUNT):
            excess = np.append(0, costs.cumsum() - get_targets(len(costs), bit_count, profile))
            if (excess - np.minimum.accumulate(excess)).max() <= MAX_DEFICIT_BITS:
                return bit_count
    return 32 * len(costs)


def main():
    """Print bits per reading of the first sensor's kind, by the end of the block."""
    sensors, symbols = read_scenario(Path(sys.argv[1]))
    sensors = [sensor for sensor in sensors if sensor.kind == sensors[0].kind]
    symbols, grid = symbols[: len(sensors), : EDGES[-1]], BlockGrid(LINK, len(sensors), MAX_AGE)
    product_bits = measure_code_length(sensors, symbols).bits
    known_ends = np.zeros(len(sensors), int)
    print("| Block ends | Product | In-block learning | Its searchable syndrome |")
    for first, last in pairwise(EDGES):
        totals = np.zeros(4)
        for end in range(first + 1, last + 1):
            start = max(0, end - grid.block_length)
            for address in grid.get_addresses(end):
                order = known_ends.argsort()
                if end > 2:
                    target = symbols[address, :end]
                    costs = compute_costs(target, symbols[order], known_ends[order], start)
                    product = product_bits[address, start:end].sum()
                    totals += end - start, product, costs.sum(), count_searchable_bits(costs)
                known_ends[address] = end
        print(f"| {first} to {last} |", *(f"{total / totals[0]:.2f} |" for total in totals[1:]))


if __name__ == "__main__":
    main()
