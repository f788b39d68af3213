"""Code lengths of staggered blocks that are fed straight to the model."""

import math

import numpy as np
import pytest
from scipy.signal import lfilter

from rokstad.codec.hash_tree import Layout, encode_lane
from rokstad.codec.lanes import Lanes
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import INDEX_LIMIT, MISSING
from rokstad.codec.search import Search
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block
from rokstad.protocol.schedule import BlockGrid

LINK = "link"


class Feed:
    """Feeds `values` [sensor, second], in steps. A block without a model costs infinite bits."""

    def __init__(self, values, kinds=("strain",), max_age=60):
        noisy = values + np.random.default_rng(0).normal(0, 1 / 3, values.shape)
        self.symbols = np.where(np.isnan(noisy), MISSING, np.rint(noisy)).astype(np.int64, "C")
        sensors = [
            SensorInfo(str(index), "dam", LINK, kinds[index % len(kinds)], address=index)
            for index in range(len(values))
        ]
        self.neighbourhood = Neighbourhood({LINK: sensors}, max_age)
        self.grid, self.second = BlockGrid(LINK, len(values), max_age), 0
        self.bits = np.full(values.shape, np.nan)

    def observe_block(self, address, start, end):
        group, index = self.neighbourhood.find_group(LINK, address, start, end)
        cost = group and group.observe_block(index, start, self.symbols[address, start:end])
        assert cost is None or math.isfinite(cost)
        self.bits[address, start:end] = math.inf if cost is None else cost / (end - start)

    def run_until(self, second, skipped=()):
        for end in range(self.second + 1, second + 1):
            for address in self.grid.get_addresses(end):
                if address not in skipped:
                    self.observe_block(address, max(0, end - self.grid.block_length), end)
        self.second = second
        return self

    def measure_bits(self, start, sensors=slice(None)):
        self.run_until(self.symbols.shape[1])
        return np.nanmean(self.bits[sensors, start:])


def create_drivers(count, row_count, seed=1, pole=0.8):
    innovations = np.random.default_rng(seed).normal(0, 8, (count, row_count))
    return lfilter([1], [1, -pole], innovations)


def create_shared_field(count, row_count, seed=1):
    """Two drivers: about 5 bits per reading alone, and 1.1 with neighbours."""
    loadings = np.random.default_rng(seed).uniform(-1, 1, (count, 2))
    return 4000 + loadings @ create_drivers(2, row_count, seed)


def create_local_field(count, row_count, seed=1):
    """Each driver reaches four sensors, with delays and signs: 5 bits alone, and 2.1 at best."""
    drivers = create_drivers(count // 4, row_count, seed)
    copies = [sign * np.roll(drivers, lag, 1) for sign, lag in ((1, 0), (-1, 2), (1, 5), (-1, 9))]
    return 4000 + np.random.default_rng(seed).permutation(np.vstack(copies))


def count_regressions(feed):
    count = 0
    for address in range(len(feed.symbols)):
        start = feed.grid.get_boundary(address, feed.second)
        group, index = feed.neighbourhood.find_group(LINK, address, start, start + 2)
        count += group.predict_block(index, start, start + 2).is_regression
    return count


@pytest.mark.parametrize("max_age", [10, 60])
def test_delays_and_opposite_signs_are_learned(max_age):
    assert Feed(create_local_field(16, 900), max_age=max_age).measure_bits(600) < 2.5


def test_shared_drivers_keep_the_cheaper_factor_model():
    feed = Feed(create_shared_field(60, 900))
    assert feed.measure_bits(500) < 1.2
    assert count_regressions(feed) == 0


def test_sensors_of_another_kind_are_neighbours():
    values = create_drivers(32, 700).repeat(2, axis=0)
    assert Feed(values, kinds=("strain", "seepage")).measure_bits(450) < 3.5


def test_scale_follows_short_bursts():
    values = create_shared_field(12, 1500) - 4000
    values *= 3 * (np.arange(1500) % 83 < 12)
    assert Feed(values).measure_bits(900) < 1.6


def test_second_blocks_of_a_cold_start_are_predicted():
    # A first block of one reading is not stored, so the block that ends at 57 has no context.
    feed = Feed(create_shared_field(60, 112)).run_until(57)
    feed.bits[:] = np.nan
    assert feed.measure_bits(0) < 1.6


def test_new_loadings_are_learned_within_the_block():
    values = np.hstack([create_shared_field(60, 500), create_shared_field(60, 84, seed=2)])
    assert Feed(values).measure_bits(520) < 1.8


@pytest.mark.parametrize(("gap_seconds", "symbol_bits"), [(0, 3), (3, 6)])
def test_search_decodes_blocks_before_the_first_fit(gap_seconds, symbol_bits):
    values = create_shared_field(60, 112)
    values[::2, 30 : 30 + gap_seconds] = np.nan
    feed = Feed(values).run_until(60)
    for end in range(61, 66):
        for address in feed.grid.get_addresses(end):
            group, index = feed.neighbourhood.find_group(LINK, address, end - 56, end)
            prediction = group.predict_block(index, end - 56, end)
            assert prediction.is_adaptive
            symbols, layout = feed.symbols[address, end - 56 : end], Layout(56 * symbol_bits, 8)
            lanes = Lanes(encode_lane(symbols, layout, seed=1, lane=0), layout, 56)
            if gap_seconds:  # The search proposes an unexpected marker only with an increment.
                lanes.add_increment(encode_lane(symbols, Layout(8, 0), seed=1, lane=1), 8, 0)
            candidate = Search(lanes, prediction, 1, 5000).find_candidate()
            # Only a tag can verify the last symbols.
            assert np.array_equal(candidate[:50], symbols[:50])
            assert (
                group.observe_block(index, end - 56, symbols, prediction) < 0.8 * layout.bit_count
            )


def test_regression_learns_a_new_regime():
    values = np.hstack([create_local_field(16, 900), create_local_field(16, 800, seed=2)])
    assert Feed(values).measure_bits(1400) < 2.6


@pytest.mark.parametrize(("seed", "recovery_seconds"), [(1, 30), (2, 60)], ids=["old", "new"])
def test_model_returns_soon_after_shaking(seed, recovery_seconds):
    values, rng = create_shared_field(60, 900), np.random.default_rng(3)
    values[:, 600:] = create_shared_field(60, 900, seed)[:, 600:] + rng.normal(0, 30, (60, 1))
    values[:, 600:720] += 200 * np.exp(-np.arange(120) / 40) * rng.normal(size=(60, 120))
    assert Feed(values).measure_bits(720 + 56 + recovery_seconds) < 1.3


@pytest.mark.parametrize("create_field", [create_shared_field, create_local_field])
def test_garbage_does_not_reach_the_other_sensors(create_field):
    values = np.vstack([create_field(24, 1100), create_field(24, 1100)[:2]])
    expected = Feed(values[:24]).measure_bits(900)
    values[24:, 400:] = np.random.default_rng(2).uniform(-0.9, 0.9, (2, 700)) * INDEX_LIMIT
    assert Feed(values).measure_bits(900, slice(24)) < expected + 0.25


def test_search_decodes_a_regression_block_at_its_forecast_size():
    feed = Feed(create_local_field(16, 1000)).run_until(700)
    decoded, ratios = [], []
    for end in range(701, 925):
        for address in feed.grid.get_addresses(end):
            group, index = feed.neighbourhood.find_group(LINK, address, end - 56, end)
            forecast = group.forecast_entropies(index, end - 56, end, is_typical=True).sum()
            symbols, layout = feed.symbols[address, end - 56 : end], Layout(56 * 7, 0)
            lanes = Lanes(encode_lane(symbols, layout, seed=1, lane=0), layout, 56)
            search = Search(lanes, group.predict_block(index, end - 56, end), 1, 5000)
            decoded.append(np.array_equal(search.find_candidate(), symbols))
            ratios.append(group.observe_block(index, end - 56, symbols) / forecast)
    assert all(decoded)
    assert np.mean(ratios) == pytest.approx(1, abs=0.08)


@pytest.mark.parametrize("create_field", [create_shared_field, create_local_field])
def test_expected_blocks_lower_the_entropy_as_decoded_ones_do(create_field):
    feed = Feed(create_field(16, 800))
    start = feed.grid.get_boundary(0, 700)
    group, index = feed.run_until(start).neighbourhood.find_group(LINK, 0, start, start + 56)
    ends = range(start + 1, start + 56)
    blocks = [(other, end - 56, end) for end in ends for other in feed.grid.get_addresses(end)]
    alone, planned = (group.compute_entropies(index, start, start + 56, b) for b in ([], blocks))
    feed.run_until(start + 55)
    actual = group.compute_entropies(index, start, start + 56)
    assert planned.sum() == pytest.approx(actual.sum(), rel=0.1)
    assert alone.sum() > 1.3 * actual.sum()


def test_newest_reading_far_ahead_moves_no_model():
    feed = Feed(create_shared_field(40, 700)).run_until(400)
    group = feed.neighbourhood.find_group(LINK, 0, 344, 400)[0]
    for second in (600, 90_000):
        blocks = [Block(0, second, second + 1, pack_symbols(np.array([4000])))]
        feed.neighbourhood.observe_blocks(LINK, blocks)
        feed.neighbourhood.load_history(LINK, blocks)
    assert feed.neighbourhood.find_group(LINK, 0, 344, 400)[0] is group
    assert feed.measure_bits(400) == Feed(create_shared_field(40, 700)).measure_bits(400)


@pytest.mark.parametrize("create_field", [create_shared_field, create_local_field])
def test_sensor_that_is_many_blocks_late_still_has_neighbours(create_field):
    feed = Feed(create_field(16, 1500)).run_until(500).run_until(1500, skipped=[0])
    for start in range(feed.grid.get_boundary(0, 500), 1000, 56):
        feed.observe_block(0, start, start + 56)
    assert feed.bits[0, 560:1000].mean() < 2


def test_new_owner_finds_the_regressions_in_stored_history():
    feed = Feed(create_local_field(40, 1100))
    ends = [feed.grid.get_boundary(address, 900) for address in range(40)]
    runs = [Block(i, 0, end, pack_symbols(feed.symbols[i, :end])) for i, end in enumerate(ends)]
    feed.neighbourhood.load_history(LINK, runs)
    feed.second = 900
    assert feed.measure_bits(0) < 2.6


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("seed", "max_age"), [(0, 60), (1, 60), (2, 20), (3, 600)])
def test_faults_gaps_and_any_order_give_finite_code_lengths(seed, max_age):
    rng, row_count = np.random.default_rng(seed), 3000 + 10 * max_age
    values = np.vstack([create_local_field(8, row_count), create_shared_field(4, row_count)])
    for _ in range(40):
        start = rng.integers(200, row_count)
        part = values[rng.integers(12) :: rng.choice([1, 12, 12]), start:][:, : rng.integers(200)]
        fault = rng.choice([np.nan, 0.0, 1e3, 1e5, 1e8, 2.0**55]) * rng.normal(size=part.shape)
        step = rng.choice([1, 1, 2, 50])
        part[:, ::step] = fault[:, ::step]
    feed = Feed(values, max_age=max_age).run_until(row_count // 4)
    feed.second = 4 * row_count // 5
    feed.run_until(row_count).second = row_count // 4
    feed.run_until(row_count // 2)
    for start in rng.integers(row_count - 4 * max_age, size=150).tolist():
        feed.observe_block(int(rng.integers(12)), start, start + int(rng.integers(1, 4 * max_age)))
    assert np.isfinite(feed.bits).mean() > 0.4
