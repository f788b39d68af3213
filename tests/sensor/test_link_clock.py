"""A sensor's estimate of link time stays within the margin of its cell."""

import random

import pytest

from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.clock import LinkClock

# The margin of a cell on a radio without guard time and jitter.
MARGIN_US = 500


@pytest.mark.parametrize("delay_us", [100, 600, 1500, 50_000])
def test_a_delayed_beacon_moves_no_packet_out_of_its_cell(delay_us):
    clock = LinkClock(jitter_us=0)
    for second in range(0, 61, 4):
        time_us = second * MICROSECONDS
        clock.synchronize(time_us + (delay_us if second == 60 else 0), time_us)
    assert clock.is_set
    assert abs(clock.to_local_time(61 * MICROSECONDS) - 61 * MICROSECONDS) <= MARGIN_US


@pytest.mark.parametrize("jitter_us", [0, 1000])
@pytest.mark.parametrize("drift_ppm", [-50, 50])
@pytest.mark.parametrize("interval_seconds", [2, 30])
def test_constant_drift_and_jitter_cause_no_refusal(jitter_us, drift_ppm, interval_seconds):
    clock, rng = LinkClock(jitter_us), random.Random(1)
    results = [
        clock.synchronize(
            second * (MICROSECONDS + drift_ppm) + rng.randint(-jitter_us, jitter_us),
            second * MICROSECONDS,
        )
        for second in [0, *range(2, 3000, interval_seconds)]
    ]
    assert all(results[1:])


def test_changed_drift_is_followed_from_the_second_late_beacon():
    clock = LinkClock(jitter_us=0)
    for second in range(0, 601, 30):
        clock.synchronize(second * MICROSECONDS, second * MICROSECONDS)
    results = [
        clock.synchronize(second * MICROSECONDS + 30 * (second - 600), second * MICROSECONDS)
        for second in (630, 632, 634)
    ]
    assert results == [False, True, True]
    assert clock.to_local_time(634 * MICROSECONDS) == 634 * MICROSECONDS + 30 * 34


@pytest.mark.parametrize("drift_ppm", [60, 150])
@pytest.mark.parametrize("interval_seconds", [2, 30, 120])
def test_changed_drift_refuses_no_two_beacons_in_a_row(drift_ppm, interval_seconds):
    clock = LinkClock(jitter_us=0)
    refused_seconds = [
        second
        for second in range(0, 6000, interval_seconds)
        if not clock.synchronize(
            second * MICROSECONDS + drift_ppm * max(0, second - 600), second * MICROSECONDS
        )
    ]
    assert not {second + interval_seconds for second in refused_seconds} & set(refused_seconds)
    assert max(refused_seconds) < 3600
