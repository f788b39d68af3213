"""The mean activity of a kind's sensors in each second."""

import math

import numba
import numpy as np
import pytest

from rokstad.codec.activity import measure_activity
from rokstad.collector.activity_timeline import ActivityTimeline


@numba.njit(_nrt=False)
def add_block(timeline, samples, end):
    timeline.add_block(samples, end)


def create_samples(amplitude, length):
    return amplitude * (np.arange(length) % 2)


def test_level_follows_the_seconds_and_continues_the_newest_ones():
    timeline = ActivityTimeline()
    samples = np.concatenate([create_samples(100, 60), create_samples(1, 40)])
    add_block(timeline, samples, 5100)
    assert timeline.block_bits == measure_activity(samples)
    assert timeline.estimate_level(5010, 5050) == 8
    assert timeline.estimate_level(5040, 5080) == pytest.approx(4.5, abs=0.2)
    assert timeline.estimate_level(5090, 5200) == pytest.approx(1, abs=0.01)
    assert math.isnan(timeline.estimate_level(4000, 4056))
    assert math.isnan(timeline.estimate_level(5200, 5256))


def test_old_block_does_not_overwrite_the_newest_seconds():
    timeline = ActivityTimeline()
    add_block(timeline, create_samples(1, 56), 9000)
    add_block(timeline, samples := create_samples(100, 56), 9000 - 1024)
    assert math.isnan(timeline.block_level) and timeline.block_bits == measure_activity(samples)
    assert timeline.estimate_level(8960, 9000) == 1
