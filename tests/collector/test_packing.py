"""Dividing a frame's cells among its seconds."""

import random

import pytest

from rokstad.collector.packing import assign_bins, fill_second
from rokstad.protocol.grants import Grant, GrantKind, Terms
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.schedule import Airtime

AIRTIME = Airtime(RADIO_PROFILES["fsk"])
SYNDROME = Terms(GrantKind.SYNDROME, 40)


def test_items_that_defeat_first_fit_get_bins():
    assert assign_bins([3, 3, 6, 6], [9, 9]) == [0, 1, 0, 1]
    assert assign_bins([5, 5, 5], [9, 9]) is None


def test_no_bin_is_overfilled():
    rng, success_count = random.Random(1), 0
    for _ in range(300):
        capacities = [rng.randrange(1000), 1000, 1000, 1000]
        sizes = [rng.randint(40, 380) for _ in range(rng.randint(1, 17))]
        if bins := assign_bins(sizes, capacities):
            success_count += 1
            for index, capacity in enumerate(capacities):
                assert sum(n for n, at in zip(sizes, bins, strict=True) if at == index) <= capacity
    assert success_count > 200


@pytest.mark.parametrize("free_us", [800_000, 850_000, 900_001])
def test_syndromes_take_the_whole_second_and_a_report_keeps_its_size(free_us):
    report = Grant(2, Terms(GrantKind.NEWEST_REPORT, 32), 7)
    grants = fill_second(
        [Grant(0, SYNDROME, 100), Grant(1, SYNDROME, 70), report], free_us, AIRTIME
    )
    assert 0 <= free_us - sum(AIRTIME.get_cell(each.size) for each in grants) <= 4000
    assert grants[2] == report


def test_second_that_is_far_too_short_is_refused():
    assert fill_second([Grant(0, SYNDROME, 100)], 300_000, AIRTIME) is None
