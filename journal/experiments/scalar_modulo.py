"""Scalar modulo against the hash tree under the product's predictor.

Usage: python journal/experiments/scalar_modulo.py SCENARIO...
It runs at release 0.1.0 (`88a501c`), whose collector it measured.
"""

import sys
from collections import defaultdict
from pathlib import Path

import numba
import numpy as np
from msgspec.structs import astuple

from rokstad.codec.factor_path import SCALE_GAIN, advance_state, predict_symbol
from rokstad.codec.hash_tree import Layout, encode_lane
from rokstad.codec.lanes import Lanes
from rokstad.codec.path_model import load_state
from rokstad.codec.quantizer import INDEX_LIMIT, quantize_values
from rokstad.codec.search import Search
from rokstad.codec.self_contained import encode_block
from rokstad.collector.sizing import compute_penalties
from rokstad.formats.scenario import load_scenario
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.prediction.sensor_model import compute_entropies
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.schedule import BlockGrid

WARM_UP_SECONDS, END_SECOND, ADDRESS_STRIDE, RETRY_BITS = 700, 1860, 5, 80


@numba.njit
def compute_errors(symbols, side, parameters, state, table):
    errors, state = np.empty(symbols.size), load_state(state)
    for index, symbol in enumerate(symbols):
        location, row = predict_symbol(side[index], parameters, state)
        errors[index] = abs(symbol - location)
        gain = parameters[SCALE_GAIN]
        state = advance_state(table, state, symbol, side[index], location, row, gain)[0]
    return errors


def find_modulo_bits(symbols, prediction, entropies):
    """Return the fewest mixed-radix bits, with even moduli or ones that follow `entropies`."""
    moduli = np.floor(2 * compute_errors(symbols, *astuple(prediction))) + 1
    scaled = np.floor(((moduli - 1) / 2**entropies).max() * 2**entropies + 1e-9) + 1
    return 8 * np.ceil(min(len(symbols) * np.log2(moduli.max()), np.log2(scaled).sum()) / 8)


def find_hash_tree_bits(symbols, prediction, entropies, seed, max_bits):
    """Return the fewest bits with which one of the first two candidates is `symbols`."""
    length = len(symbols)
    for bit_count in range(8, max_bits, 8):
        profile = int(compute_penalties(entropies, bit_count).argmin())
        layout = Layout(bit_count, profile)
        lanes = Lanes(encode_lane(symbols, layout, seed=seed, lane=0), layout, length)
        search = Search(lanes, prediction, seed, node_limit=60 * length)
        if any(np.array_equal(search.find_candidate(), symbols) for _ in range(2)):
            return bit_count
    return max_bits


def compute_fixed_rate_bits(demands):
    """Return the mean cost of the best constant size. A retry adds the shortfall and RETRY_BITS."""
    return min(np.where(demands <= size, size, demands + RETRY_BITS).mean() for size in demands)


def compare_schemes(path):
    scenario, demands = load_scenario(path), defaultdict(list)
    link, sensors = max(group_by_link(scenario.sensors).items(), key=lambda item: len(item[1]))
    values = np.concatenate(list(scenario.iterate_readings([item.sensor_id for item in sensors])))
    neighbourhood, grid = Neighbourhood({link: sensors}, 60), BlockGrid(link, len(sensors), 60)
    for end in range(grid.block_length, END_SECOND):
        start = end - grid.block_length
        for address in grid.get_addresses(end):
            symbols = quantize_values(values[start:end, address].copy())
            group, index = neighbourhood.find_group(link, address, start, end)
            estimate = group.predict_block(index, start, end)
            is_sampled = end >= WARM_UP_SECONDS and address % ADDRESS_STRIDE == 0
            if is_sampled and estimate and np.abs(symbols).max() < INDEX_LIMIT:
                prediction, max_bits = estimate.prediction, 8 * len(encode_block(symbols))
                entropies = compute_entropies(prediction.side, prediction.table, np.nan)
                modulo_bits = min(find_modulo_bits(symbols, prediction, entropies), max_bits)
                tree_bits = find_hash_tree_bits(symbols, prediction, entropies, end, max_bits)
                demands[address].append((modulo_bits, tree_bits))
            group.observe_block(index, start, symbols, estimate)
    for column, scheme in enumerate(("scalar modulo", "hash tree")):
        series = [np.array(rows)[:, column] for rows in demands.values()]
        fewest = np.mean([bits.mean() for bits in series]) / grid.block_length
        fixed = np.mean([compute_fixed_rate_bits(bits) for bits in series]) / grid.block_length
        print(f"{path.name}, {scheme}, {sum(map(len, series))} blocks: {fewest=:.2f} {fixed=:.2f}")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        compare_schemes(Path(argument))
