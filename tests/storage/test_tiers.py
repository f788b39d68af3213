"""Tier sets answer long queries alone, follow the segments, and can be lost at any time."""

import random
import shutil
from contextlib import closing
from itertools import pairwise
from unittest.mock import patch

import duckdb
import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.errors import UnavailableError
from rokstad.protocol.ranges import subtract_ranges
from rokstad.series.reads import SeriesStore
from rokstad.steps import run_all_steps
from rokstad.storage import aggregation
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, split_range
from rokstad.storage.policy import group_tier_sources
from rokstad.storage.segment import Segment
from rokstad.storage.store import Store
from rokstad.storage.tier_set import MAX_PERIOD_SECONDS, TierSetReader
from tests.support.storage import (
    LINK,
    SENSORS,
    START,
    flip_bit,
    generate_symbols,
    install_segment,
    run_maintenance,
    write_symbols,
)

DAY_COUNT = 3
END = START + DAY_COUNT * DAY_SECONDS
# The second sensor has a gap, an error code, no sample and a huge value in every day.
GAPS = [(day + 1000, day + 1007) for day in range(START, END, DAY_SECONDS)]
COVERED = {0: [(START, END)], 1: subtract_ranges([(START, END)], GAPS)}
INVENTORY = [replace(sensor, address=address) for address, sensor in enumerate(SENSORS[:2])]


def fill_store(store, seed=0):
    symbols = generate_symbols(2, END - START, seed)
    for offset, value in (5000, -9999.0), (9000, np.nan), (20_000, 1e20):
        symbols[1, offset::DAY_SECONDS] = quantize_values(np.array([value]))

    def get_symbols(address, start, end):
        return symbols[address, start - START : end - START]

    for period in split_range(START, END, DAY_SECONDS):
        install_segment(store, LINK, INVENTORY, period, COVERED, get_symbols)
    store.rebuild_coverage(LINK)
    return symbols


def check_maxima(store, symbols, step=DAY_SECONDS, sensors=INVENTORY, covered=COVERED):
    edges = np.arange(START, END + 1, step)
    rollups = SeriesStore(store, LINK).read_rollups(sensors, edges, list(covered.values()))
    for sensor, ranges in zip(sensors, covered.values(), strict=True):
        values = reconstruct_values(symbols[sensor.address])
        for start, end in subtract_ranges([(START, END)], ranges):
            values[start - START : end - START] = np.nan
        values[values > (sensor.valid_max or np.inf)] = np.nan
        expected = np.nanmax(values.reshape(-1, step), axis=1)
        assert rollups.maximum[sensor.address].tolist() == expected.tolist()


def list_read_tiers(store, *arguments, **options):
    """Check a query that must read no segment, and return the tiers of which it read rows."""
    read_rows = TierSetReader.read_rows
    with (
        patch.object(TierSetReader, "read_rows", autospec=True, side_effect=read_rows) as spy,
        patch.object(store, "read_ranges", side_effect=AssertionError),
        patch.object(store.archive, "read_rollups", side_effect=AssertionError),
    ):
        check_maxima(store, *arguments, **options)
    return {call.args[1] for call in spy.call_args_list}


@pytest.mark.parametrize(
    ("step", "tier"), [(DAY_SECONDS, DAY_SECONDS), (8 * HOUR_SECONDS, HOUR_SECONDS), (900, 300)]
)
def test_only_the_coarsest_tier_is_read_despite_gaps_and_invalid_values(store, step, tier):
    symbols = fill_store(store)
    run_maintenance(store)
    assert list_read_tiers(store, symbols, step) == {tier}
    store.close()
    with closing(Store(store.directory)) as reopened:
        assert list_read_tiers(reopened, symbols, step) == {tier}


def test_edited_valid_range_applies_at_once_and_is_then_built_in(store):
    symbols = fill_store(store)
    run_maintenance(store)
    sensors = [replace(sensor, valid_max=0.999) for sensor in INVENTORY]
    check_maxima(store, symbols, sensors=sensors)
    run_maintenance(store, sensors=sensors)
    assert list_read_tiers(store, symbols, sensors=sensors) == {DAY_SECONDS}
    check_maxima(store, symbols)


def test_backfill_applies_at_once_and_is_then_built_in(store):
    symbols, covered = fill_store(store), dict.fromkeys(range(2), ((START, END),))
    run_maintenance(store)
    with pytest.raises(UnavailableError):
        edges = np.array([START, END])
        run_all_steps(
            aggregation.read_statistics(store, LINK, INVENTORY, edges, [*covered.values()])
        )
    symbols[1, 1003::DAY_SECONDS] = quantize_values(np.array([1e30]))
    for start, end in GAPS:
        write_symbols(store, symbols[:, start - START : end - START], start)
    check_maxima(store, symbols, covered=covered)
    run_maintenance(store, now=1000)
    assert list_read_tiers(store, symbols, covered=covered) == {DAY_SECONDS}


@pytest.mark.parametrize("is_dropped", [False, True])
def test_tiers_of_replaced_segments_never_answer(store, is_dropped):
    fill_store(store)
    run_maintenance(store)
    catalog = store.archive.get_catalog(LINK)
    store.drop_link(LINK) if is_dropped else catalog.remove_segments(list(catalog.segments))
    symbols = fill_store(store, seed=1)
    check_maxima(store, symbols, 300)
    store.close()
    with closing(Store(store.directory)) as reopened:
        check_maxima(reopened, symbols, 300)
        run_maintenance(reopened)
        assert list_read_tiers(reopened, symbols, 300) == {300}
    assert len(list(store.directory.glob("tiers/*/*"))) == 2 * 4


@pytest.mark.parametrize("fault", ["flip", "truncate", "delete", "delete all"])
def test_damaged_tiers_change_no_answer_and_are_rebuilt(store, fault):
    symbols, rng = fill_store(store), random.Random(0)
    for _ in range(6):
        run_maintenance(store)
        path = rng.choice(sorted(store.directory.glob("tiers/*/*")))
        if fault == "flip":
            flip_bit(path, rng.randrange(path.stat().st_size))
        elif fault == "truncate":
            path.write_bytes(b"")
        else:
            path.unlink() if fault == "delete" else shutil.rmtree(store.directory / "tiers")
        for step in DAY_SECONDS, HOUR_SECONDS, 300:
            check_maxima(store, symbols, step)
    assert store.archive.damaged_segment_count == 0
    run_maintenance(store)
    assert list_read_tiers(store, symbols) == {DAY_SECONDS}


def test_tiers_are_plain_parquet(store):
    symbols = fill_store(store)
    run_maintenance(store)
    paths = list(map(str, store.directory.glob("tiers/*/*.86400s.parquet")))
    query = "SELECT sum(valid_count), sum(sum) FROM read_parquet(?) WHERE stream_id = 0"
    assert duckdb.execute(query, [paths]).fetchall() == [(END - START, symbols[0].sum())]


@pytest.mark.parametrize("day_count", [0, 1, 10, 119, 120, 121, 3657])
def test_ten_years_have_few_tier_sets_that_do_not_overlap(day_count):
    end = day_count * DAY_SECONDS + 5 * HOUR_SECONDS
    periods = split_range(0, end + DAY_SECONDS - end % DAY_SECONDS, DAY_SECONDS)
    segments = [Segment(str(period), LINK, *period, (), 0, 0, 0) for period in periods]
    groups = group_tier_sources(segments, end)
    assert len(groups) <= end // MAX_PERIOD_SECONDS + 3
    assert [each for period in sorted(groups) for each in groups[period]] == segments
    assert all(left[1] == right[0] for left, right in pairwise(sorted(groups)))
