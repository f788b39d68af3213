"""Random operations on a store, checked against a matrix of symbols."""

from contextlib import closing
from fractions import Fraction

import numpy as np
import pytest

from rokstad.codec.quantizer import MISSING, quantize_values, reconstruct_values
from rokstad.protocol.records import StateRecord
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.store import Store
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.storage import (
    LINK,
    START,
    check_covered_symbols,
    create_block,
    generate_symbols,
    read_rollups,
    run_maintenance,
    write_symbols,
)

ADDRESSES = [0, 31, 32]
SECOND_COUNT = DAY_SECONDS + 9000


def check_rollups(store, symbols, is_stored, rng):
    alignment = int(rng.choice([1, 300]))
    start, step = (int(value) // alignment * alignment for value in rng.integers(300, 20_000, 2))
    addresses = [32, 0, 5, 0]
    rollups = read_rollups(store, addresses, START + start, START + SECOND_COUNT, step)
    values = np.where(is_stored[addresses], reconstruct_values(symbols[addresses]), np.nan)
    offsets = range(start, SECOND_COUNT, step)
    count = np.add.reduceat(~np.isnan(values), offsets, axis=1)
    np.testing.assert_array_equal(rollups.count, count)
    np.testing.assert_array_equal(rollups.minimum, np.fmin.reduceat(values, offsets, axis=1))
    np.testing.assert_array_equal(rollups.maximum, np.fmax.reduceat(values, offsets, axis=1))
    total = np.add.reduceat(np.nan_to_num(values), offsets, axis=1)
    np.testing.assert_allclose(rollups.mean, total / np.where(count, count, np.nan), atol=1e-9)


@pytest.mark.parametrize("seed", range(6))
def test_store_matches_the_model(tmp_path, seed):
    rng = np.random.default_rng(seed)
    symbols = generate_symbols(max(ADDRESSES) + 1, SECOND_COUNT, seed)
    symbols[:, ::7] = symbols[:, 5000:6000] = MISSING
    is_stored = np.zeros(symbols.shape, bool)
    store, horizon = Store(tmp_path), 0
    for iteration in range(8):
        for address in rng.choice(ADDRESSES, 8).tolist():
            start = int(rng.integers(SECOND_COUNT))
            seconds = slice(start, start + int(rng.choice([1, 58, 700, 20_000])))
            store.write({LINK: [create_block(address, START + start, symbols[address, seconds])]})
            is_stored[address, seconds] = True
        if rng.random() < 0.2:
            second = int(rng.integers(30_000))
            value = encode_horizon(START + second)
            store.write({LINK: [StateRecord(HORIZON_KEY, (1, iteration), value)]})
            horizon = max(horizon, second)
        if rng.random() < 0.6:
            assert run_maintenance(store, now=iteration * DAY_SECONDS).failure_count == 0
        if rng.random() < 0.4:
            store.close()
            store = Store(tmp_path)
        is_stored[:, :horizon] = False
        assert check_covered_symbols(store, symbols) == is_stored.sum()
        check_rollups(store, symbols, is_stored, rng)
    with closing(store), closing(Store(None)) as replica:
        replica.write({LINK: store.read_blocks(LINK, [(item, 0, 1 << 40) for item in ADDRESSES])})
        assert check_covered_symbols(replica, symbols) == is_stored.sum()


@pytest.mark.parametrize("is_sealed", [False, True])
def test_extreme_values_are_exact_and_their_mean_does_not_overflow(store, is_sealed):
    largest = np.finfo(np.float64).max
    values = np.tile([[largest, 1e308], [-largest, 1e8], [np.inf, 0], [np.inf, -np.inf]], 300)
    symbols = quantize_values(values)
    write_symbols(store, symbols)
    if is_sealed:
        run_maintenance(store)
    assert check_covered_symbols(store, symbols) == symbols.size
    rollups = read_rollups(store, range(4), START, START + 600, 600)
    means = [float(sum(map(Fraction, row)) / 600) for row in values[:2]]
    np.testing.assert_allclose(rollups.mean[:, 0], [*means, np.inf, np.nan])
    np.testing.assert_array_equal(rollups.minimum[:, 0], values.min(axis=1))
    np.testing.assert_array_equal(rollups.maximum[:, 0], values.max(axis=1))
