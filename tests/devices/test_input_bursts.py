"""A sensor's machine pauses in a radio outage, while its instrument keeps writing lines."""

import os
import random

import numpy as np
import pytest

from rokstad.devices.input_clock import InputClock
from rokstad.devices.sample_input import LiveInput
from rokstad.devices.unverified_samples import UnverifiedSamples
from rokstad.gateway.offsets import Offset
from rokstad.sensor.flash import create_memory_flash
from tests.devices.test_sensor_host import MICROSECONDS, VirtualLink
from tests.devices.test_unverified_samples import pause_sensor, run_outage


class InstrumentLink(VirtualLink):
    """The instrument writes its true time into a pipe, unless it `is_delayed`."""

    def __init__(self, pipe, period_us, seed=1):
        self.writer, self.period_us, self.is_delayed = pipe[1], period_us, False
        self.next_line_us, self.input_clock = 130_000 * seed, InputClock()
        self.input = LiveInput(
            pipe[0], lambda: self.monotonic_us, self.input_clock, refuses_recordings=True
        )
        super().__init__(seed)

    def read_sample(self, sample_us, until_us):
        if not self.has_input:
            return None
        if not np.isnan(value := self.input.read_sample(sample_us, until_us)):
            self.samples.append(value)
        return value

    def _run_sensor(self):
        while self.has_input and self.next_line_us <= self.true_us and not self.is_delayed:
            os.write(self.writer, b"%.3f\n" % (self.next_line_us / MICROSECONDS))
            self.next_line_us += self.period_us
        self.input.poll_lines()
        while self.input_clock.bursts:
            self.host.record_burst(self.input_clock.bursts.popleft(), now_us=self.monotonic_us)
        return super()._run_sensor()


@pytest.fixture
def pipe():
    descriptors = os.pipe()
    yield descriptors
    for descriptor in descriptors:
        os.close(descriptor)


@pytest.mark.parametrize("period_us", [50_000, 1_000_000, 3_000_000])
@pytest.mark.parametrize(("pause_seconds", "seed"), [(1.8, 1), (6.2, 2), (20.6, 3), (200.9, 6)])
def test_pause_makes_only_the_samples_next_to_it_lost(pipe, period_us, pause_seconds, seed):
    link = InstrumentLink(pipe, period_us, seed)
    link.run_seconds(20)
    run_outage(link, 30)
    start = len(link.samples)
    pause_sensor(link, pause_seconds)
    run_outage(link, 30)
    link.run_seconds(20)
    states = link.collect_states()
    assert set(states[: start - 2] + states[start + 5 :]) == {"ok"}


def test_two_pauses_keep_the_samples_before_the_first_and_after_the_second(pipe):
    link = InstrumentLink(pipe, 50_000)
    link.run_seconds(20)
    for pause_seconds in (5, 30):
        run_outage(link, 10)
        end = len(link.samples)
        pause_sensor(link, pause_seconds)
    run_outage(link, 10)
    link.reboot_sensor(keeps_clock=True)
    run_outage(link, 10)
    link.run_seconds(20)
    states = link.collect_states()
    assert set(states[:26] + states[end + 5 :]) == {"ok"}


def test_delayed_lines_do_not_locate_a_pause_of_the_same_length(pipe):
    link = InstrumentLink(pipe, 50_000)
    link.run_seconds(20)
    for link.is_delayed in (False, True, False):
        run_outage(link, 10)
    # The instrument pauses too.
    pause_sensor(link, 10)
    link.next_line_us = link.true_us
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()[21:50]) == {"lost"}


@pytest.mark.parametrize("drift_us", [-2_200_000, 2_200_000])
@pytest.mark.parametrize("pause_us", [20_400_000, 20_600_000])
def test_drift_is_corrected_on_both_sides_of_a_pause(pause_us, drift_us):
    flash = create_memory_flash(random.Random(1))
    unverified = UnverifiedSamples(flash, 1)
    unverified.add_sample(0, 0)
    flash.append_symbols(0, np.arange(20_000))
    unverified.record_burst(9000, 9003, pause_us)
    unverified.unstamp_samples()
    unverified.resolve_samples(20_000, Offset(pause_us + drift_us, pause_us + drift_us))
    symbols = flash.read_block(*flash.bounds)
    seconds = np.flatnonzero((symbols >= 0) & (symbols < 20_000))
    indices = symbols[seconds]
    errors_us = drift_us * indices / 20_000 + pause_us * (indices >= 9000)
    assert len(seconds) >= 19_994
    assert np.abs(seconds - indices - errors_us / MICROSECONDS).max() < 0.51
