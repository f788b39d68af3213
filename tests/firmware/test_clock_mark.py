"""The C sensor's clock mark stamps and gives up the same samples as the product's."""

import random
from ctypes import c_int64, c_void_p

import numpy as np
import pytest

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.devices.unverified_samples import UnverifiedSamples
from rokstad.gateway.offsets import Offset
from rokstad.gateway.reference_clocks import ClockReference, encode_references
from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.flash import create_memory_flash
from tests.support.firmware import CSensor
from tests.support.protocol_vectors import OWN

CLOCK_ID = 7
SHIFT_SECONDS = 1000
OFFSET_US = SHIFT_SECONDS * MICROSECONDS + 200_000
REFERENCES = encode_references([ClockReference(1 << 56, 0)])


class SensorPair:
    """Begins with one verified sample, at the local second 0."""

    def __init__(self, library):
        self.library, self.c_sensor = library, CSensor(library, OWN)
        library.create_clock.restype = c_void_p
        self.flash = create_memory_flash(random.Random(1))
        self.restart_process(CLOCK_ID, 0)
        self.call_both("record_system_offset", 0, OFFSET_US)
        self.append_symbols(SHIFT_SECONDS, [0], 0)
        library.save_offset(c_int64(CLOCK_ID), c_int64(0), self.create_clock(OFFSET_US))
        self.unverified.save_offset(0, OFFSET_US, REFERENCES)

    def create_clock(self, offset_us, references=REFERENCES):
        return c_void_p(self.library.create_clock(c_int64(offset_us), references))

    def resolve_samples(self, end, offset_us, references=REFERENCES):
        clock = self.create_clock(offset_us, references)
        self.library.resolve_samples(self.c_sensor._flash, c_int64(end), clock, False)
        self.unverified.resolve_samples(end, Offset(offset_us, offset_us), references)

    def restart_process(self, clock_id, second):
        self.library.restart_process(self.c_sensor._flash, c_int64(clock_id), c_int64(second))
        self.unverified = UnverifiedSamples(self.flash, clock_id)

    def call_both(self, name, *arguments):
        getattr(self.library, name)(*map(c_int64, arguments))
        getattr(self.unverified, name)(*arguments)

    def append_symbols(self, start, symbols, clock_id):
        for each in (self.c_sensor, self.flash):
            each.append_symbols(start, np.array(symbols), clock_id)

    def stamp_samples(self, clock_id, local_second, link_second):
        """Return the symbols of the whole series, which must be equal in both sensors."""
        for each in (self.c_sensor, self.flash):
            each.stamp_samples(clock_id, local_second, link_second)
        symbols = self.flash.read_block(*self.flash.bounds).tolist()
        assert self.c_sensor.read_symbols(*self.flash.bounds) == symbols
        return symbols


@pytest.mark.parametrize(
    ("drift_us", "is_system_clock_set", "first_second"),
    [(3_000_000, False, 5001), (-3_000_000, False, 4999), (3_000_000, True, 5003)],
)
def test_drift_after_a_restart_is_corrected_unless_the_system_clock_rules_it_out(
    library, drift_us, is_system_clock_set, first_second
):
    pair, start, end, offset_us = SensorPair(library), 5000, 20_000, OFFSET_US + drift_us
    pair.restart_process(CLOCK_ID, start)
    if is_system_clock_set:
        pair.call_both("record_system_offset", start + 1, offset_us)
    pair.call_both("record_restart", start, start + 1)
    pair.append_symbols(start, range(start, end), CLOCK_ID)
    pair.resolve_samples(end, offset_us)
    symbols = pair.stamp_samples(CLOCK_ID, 0, round(offset_us / MICROSECONDS))
    assert symbols.index(start) == first_second and OVERWRITTEN not in symbols
    assert symbols.index(end - 1) == end - 1 + drift_us // MICROSECONDS


@pytest.mark.parametrize(("step_seconds", "is_lost"), [(20, True), (-20, False), (0, False)])
def test_reboot_gives_up_unverified_samples_after_a_corrected_pause(library, step_seconds, is_lost):
    pair = SensorPair(library)
    library.add_unverified_sample(*map(c_int64, (CLOCK_ID, 1, OFFSET_US)), REFERENCES, c_int64(0))
    pair.unverified.add_sample(1, OFFSET_US, REFERENCES)
    pair.append_symbols(SHIFT_SECONDS + 1, [1, 2], 0)
    pair.call_both("record_system_offset", 3, OFFSET_US + step_seconds * MICROSECONDS)
    pair.restart_process(CLOCK_ID + 2, 0)
    pair.append_symbols(0, [3], CLOCK_ID + 2)
    symbols = pair.stamp_samples(CLOCK_ID + 2, 0, SHIFT_SECONDS + 3)
    assert symbols == ([0, OVERWRITTEN, OVERWRITTEN, 3] if is_lost else [0, 1, 2, 3])


@pytest.mark.parametrize("drift_seconds", [-3, 0, 3])
@pytest.mark.parametrize("reference", [(1, -3_000_000), (1, 3_000_000), (2, 0)])
def test_drift_after_a_restart_is_measured_against_link_time(library, drift_seconds, reference):
    """The oscillator of the `reference` has drifted too, or its machine has rebooted."""
    pair, start, end = SensorPair(library), 10, 60_000
    pair.restart_process(CLOCK_ID, start)
    pair.call_both("record_system_offset", start, OFFSET_US + 20 * MICROSECONDS)
    pair.call_both("record_restart", start, start + 1)
    pair.append_symbols(start, range(start, end), CLOCK_ID)
    references = encode_references([ClockReference(reference[0] << 56, reference[1])])
    pair.resolve_samples(end, OFFSET_US + drift_seconds * MICROSECONDS, references)
    symbols = pair.stamp_samples(CLOCK_ID, 0, SHIFT_SECONDS + drift_seconds)
    assert (symbols.index(start), symbols.index(end - 1)) == (start, end - 1 + drift_seconds)


@pytest.mark.parametrize(
    ("stalls", "first_kept_second"),
    [
        ([], 10),
        ([(10, 14)], 10),
        ([(20, 21)], 10),
        ([(20, 26)], 25),
        ([(10, 14), (20, 26)], 25),
        ([(20, 26), (30, 35)], 40),
    ],
)
def test_samples_after_every_possible_time_of_a_jump_are_kept(library, stalls, first_kept_second):
    """The jump of 4 s fits the downtime. The start-up of the process ends at the second 14."""
    pair = SensorPair(library)
    pair.restart_process(CLOCK_ID, 10)
    pair.call_both("record_restart", 10, 14)
    for stall in stalls:
        pair.call_both("record_stall", *stall)
    pair.append_symbols(10, range(10, 45), CLOCK_ID)
    pair.resolve_samples(40, OFFSET_US - 4 * MICROSECONDS)
    symbols = pair.stamp_samples(CLOCK_ID, 0, SHIFT_SECONDS - 4)
    kept = {symbol: index for index, symbol in enumerate(symbols) if symbol in range(10, 45)}
    assert kept == {second: second - 4 for second in range(first_kept_second, 45)}


def resolve_restarted_outage(library, change_seconds, system_step_second):
    """Return the symbols of a process that had no reply from the second 10 to 20,000.

    From `system_step_second`, unless that is None, the system clock agrees with link time.
    """
    pair, start, end = SensorPair(library), 10, 20_000
    offset_us = OFFSET_US + change_seconds * MICROSECONDS
    pair.restart_process(CLOCK_ID, start)
    pair.call_both("record_restart", start, start + 1)
    if system_step_second is not None:
        pair.call_both("record_system_offset", system_step_second, offset_us)
    pair.append_symbols(start, range(start, end), CLOCK_ID)
    pair.resolve_samples(end, offset_us)
    return pair.stamp_samples(CLOCK_ID, 0, SHIFT_SECONDS + change_seconds)


@pytest.mark.parametrize(
    ("change_seconds", "system_step_second"),
    [
        (-3, 16),
        (3, 16),
        (-3, 5000),
        (3, 5000),
        pytest.param(
            3, None, marks=pytest.mark.xfail(strict=True, reason="drift gives the same offsets")
        ),
    ],
)
def test_clock_change_in_the_downtime_is_not_corrected_as_drift(
    library, change_seconds, system_step_second
):
    symbols = resolve_restarted_outage(library, change_seconds, system_step_second)
    assert symbols[10 + change_seconds :] == list(range(10, 20_000))


@pytest.mark.parametrize("drift_seconds", [-3, 3])
def test_drift_after_a_restart_is_corrected_only_before_the_system_clock_agrees(
    library, drift_seconds
):
    symbols = resolve_restarted_outage(library, drift_seconds, 15_000)
    assert symbols.index(10) == 10
    assert symbols[15_000 + drift_seconds :] == list(range(15_000, 20_000))
