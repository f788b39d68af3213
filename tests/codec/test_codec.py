"""The error bound, and the round trips of each coder."""

import numpy as np
import pytest
from hypothesis import given

from rokstad.codec.activity import measure_activity
from rokstad.codec.hash_tree import PROFILE_COUNT, WEIGHT_UNIT, Layout, encode_lane, get_targets
from rokstad.codec.lanes import Lanes
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.codec.quantizer import (
    ABSENT,
    ERROR_BOUND,
    MAX_ERROR_BOUND,
    MIN_ERROR_BOUND,
    MISSING,
    OVERWRITTEN,
    compute_step,
    quantize_values,
    reconstruct_runs,
    reconstruct_values,
)
from rokstad.codec.search import Search
from rokstad.codec.self_contained import decode_block, encode_block
from rokstad.prediction.group import Group
from rokstad.prediction.readings import Readings
from rokstad.protocol.bodies import get_max_body_size
from tests.support.strategies import seeded, symbol_lists


@pytest.mark.parametrize(
    "error_bound", [ERROR_BOUND, MIN_ERROR_BOUND, MAX_ERROR_BOUND, 0.001, 1 / 3, 7, 2e-9 / 7]
)
def test_every_kind_of_float64_is_reconstructed_within_the_bound(error_bound):
    rng = np.random.default_rng(1)
    indices = np.concatenate([np.arange(-999, 999), rng.integers(-(2**31), 2**31, 50_000)])
    limits = [0, 2e9 * error_bound, np.inf]
    edges = np.concatenate(
        [(indices + 0.5) * compute_step(error_bound), limits, 2.0 ** np.arange(-1074, 1024)]
    )
    with np.errstate(invalid="ignore", over="ignore"):
        patterns = np.frombuffer(rng.bytes(1_600_000), np.float64)
        values = np.concatenate(
            [edges, np.nextafter(edges, 0), np.nextafter(edges, np.inf), patterns]
        )
        values = np.concatenate([values, -values])
        symbols = quantize_values(values, error_bound)
        assert not np.isin(symbols, [ABSENT, OVERWRITTEN]).any()
        actual = reconstruct_values(symbols, error_bound)
        np.testing.assert_allclose(actual, values, rtol=0, atol=error_bound)


def test_default_bound_keeps_the_stored_symbols_and_values():
    values = np.random.default_rng(2).uniform(-1e8, 1e8, 10_000)
    symbols = quantize_values(values)
    assert np.array_equal(symbols, np.rint(values / 0.0999))
    assert np.array_equal(reconstruct_values(symbols), symbols * 999.0 / 10_000)


def test_each_run_is_reconstructed_with_its_own_bound():
    values = reconstruct_runs(np.array([3, MISSING, 3, 3]), [0.05, 9, 0.001], [2, 0, 2])
    np.testing.assert_array_equal(values, [0.2997, np.nan, 0.005994, 0.005994])


@seeded
@given(symbol_lists)
def test_symbols_round_trip(symbols):
    array = np.array(symbols)
    code = encode_block(array)
    assert decode_block(code, len(symbols)).tolist() == symbols
    assert decode_block(code + bytes(5), len(symbols)).tolist() == symbols
    assert unpack_symbols([pack_symbols(array)] * 2).tolist() == symbols * 2


@seeded
@given(symbol_lists)
def test_continuation_round_trip(symbols):
    for previous in (symbols[-1], 1 - 2**30, ABSENT, OVERWRITTEN, -(2**63)):
        code = encode_block(np.array(symbols), previous)
        assert decode_block(code, len(symbols), previous).tolist() == symbols


@pytest.mark.parametrize("spread", [2, 200])
def test_continuation_saves_the_first_literal_only_after_an_index(spread):
    symbols = 10**7 + np.random.default_rng(1).integers(0, spread, 56)
    code = encode_block(symbols)
    assert len(encode_block(symbols, 10**7)) <= len(code) - 2
    assert {encode_block(symbols, each) for each in (ABSENT, OVERWRITTEN, 2**62)} == {code}


@pytest.mark.parametrize("length", [1, 4, 58, 3 * 598])
def test_self_contained_code_fits_its_buffer_at_every_scale(length):
    rng = np.random.default_rng(length)
    for exponent in range(64):
        symbols = rng.integers(-(2**exponent), 2**exponent, length)
        symbols[0] = rng.integers(2**30)
        code = encode_block(symbols)
        assert len(code) < get_max_body_size(length)
        assert (decode_block(code, length) == symbols).all()


def test_random_bytes_decode_to_some_block():
    rng = np.random.default_rng(1)
    for size in rng.integers(0, 200, 3000):
        code = rng.bytes(size) + b"\xff" * (size % 3 * 20)
        assert len(decode_block(code, 174)) == 174
        assert len(unpack_symbols([code])) <= len(code)


@pytest.mark.parametrize(("length", "bit_count"), [(1, 7), (4, 8), (58, 1), (58, 71), (2990, 9000)])
def test_profiles_allocate_every_bit(length, bit_count):
    for profile in range(PROFILE_COUNT):
        counts = np.diff(get_targets(length, bit_count, profile), prepend=0)
        assert counts.min() >= 0 and counts.sum() == bit_count


@pytest.mark.parametrize("marker", [None, MISSING, ABSENT])
def test_increments_resolve_an_ambiguous_syndrome(marker):
    rng, group = (
        np.random.default_rng(1),
        Group(Readings(np.zeros(1, np.int64), 40, 0), slice(0, 1)),
    )
    for start in range(0, 400, 40):
        group.observe_block(0, start, quantize_values(rng.normal(5, 0.1, 40)))
    prediction = group.predict_block(0, 400, 440)
    symbols, layout, results = quantize_values(rng.normal(5, 0.1, 40)), Layout(40, 0), []
    if marker:
        symbols[30:] = marker
    lanes = Lanes(encode_lane(symbols, layout, seed=9, lane=0), layout, 40)
    for lane in range(1, 6):
        candidate = Search(lanes, prediction, seed=9, node_limit=5000).find_candidate()
        results.append(np.array_equal(candidate, symbols))
        lanes.add_increment(encode_lane(symbols, layout, seed=9, lane=lane), 40, 0)
    assert results[-1] and not results[0]


def test_paced_bits_resolve_a_late_burst():
    rng, group = (
        np.random.default_rng(1),
        Group(Readings(np.zeros(1, np.int64), 40, 0), slice(0, 1)),
    )
    for start in range(0, 400, 40):
        group.observe_block(0, start, quantize_values(rng.normal(0, 0.03, 40)))
    prediction = group.predict_block(0, 400, 440)
    symbols = np.array([0] * 28 + [1, 0, -1, 0] * 3)
    activity = measure_activity(symbols)

    def count_successes(layout):
        count = 0
        for seed in range(20):
            lanes = Lanes(encode_lane(symbols, layout, seed=seed, lane=0), layout, 40)
            candidate = Search(lanes, prediction, seed=seed, node_limit=2000).find_candidate()
            count += np.array_equal(candidate, symbols)
        return count

    even = Layout(activity + 28, 0)
    paced = Layout(even.bit_count, 0, activity_weight=WEIGHT_UNIT, paced_bits=activity)
    assert count_successes(paced) > count_successes(even) + 5
