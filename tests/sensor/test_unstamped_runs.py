"""Downtime between the samples of a local clock."""

import random
from contextlib import suppress
from itertools import count

import numpy as np
import pytest

from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.sensor.flash import Flash
from tests.sensor.test_flash import DAY, FaultyDevice, PowerLossError, append_seconds

CLOCK_ID, SHIFT_SECONDS = 7, -500


def create_flash(starts):
    """Return a backlog of 900 s and three unstamped samples per start. Symbols are link times."""
    flash = Flash(FaultyDevice(random.Random(1), 1000), 0)
    append_seconds(flash, 0, 900)
    for start in starts:
        flash = Flash(flash.device, 0)
        flash.append_symbols(start - SHIFT_SECONDS, np.arange(start, start + 3), CLOCK_ID)
    return flash


def assert_samples(flash, starts):
    symbols = flash.read_block(*flash.bounds)
    expected = [*range(900), *(start + index for start in starts for index in range(3))]
    assert np.flatnonzero(symbols != MISSING).tolist() == symbols[expected].tolist() == expected


@pytest.mark.parametrize("gap_seconds", [700, 4 * DAY])
def test_downtime_without_link_time_overwrites_nothing(gap_seconds):
    starts = range(1000, 1000 + 3 * gap_seconds, gap_seconds)
    flash = create_flash(starts)
    flash.stamp_samples(CLOCK_ID, 0, SHIFT_SECONDS)
    assert_samples(flash, starts)


def test_power_loss_while_runs_are_stamped_loses_no_sample():
    for write_count in count():
        flash = create_flash(starts := (1000, 2000, 3000))
        flash.device.remaining_writes = write_count
        with suppress(PowerLossError):
            flash.stamp_samples(CLOCK_ID, 0, SHIFT_SECONDS)
            break
        flash = Flash(flash.device, 0)
        flash.stamp_samples(CLOCK_ID, 0, SHIFT_SECONDS)
        assert_samples(flash, starts)
    assert write_count >= 5


def test_runs_of_an_erased_journal_sector_are_lost_and_not_missing():
    flash = create_flash([1000, 2000])
    flash.device.erase_sector(9)
    flash = Flash(flash.device, 0)
    flash.stamp_samples(CLOCK_ID, 0, SHIFT_SECONDS)
    assert flash.read_block(1000, 2001).tolist() == [*[OVERWRITTEN] * 1000, 2000]
