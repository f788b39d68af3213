"""A burst of input lines does not show when a sensor's machine paused in a radio outage."""

import os

import numpy as np
import pytest

from rokstad.devices.sample_input import LiveInput
from tests.devices.test_sensor_host import MICROSECONDS, VirtualLink
from tests.devices.test_unverified_samples import pause_sensor, run_outage

PERIOD_US = 50_000


class InstrumentLink(VirtualLink):
    """The instrument writes its true time into a pipe, and catches up after a pause."""

    def __init__(self, reader, writer):
        self.writer, self.next_line_us = writer, 130_000
        self.is_polling = True
        self.input = LiveInput(reader, lambda: self.monotonic_us, refuses_recordings=True)
        super().__init__(1)
        self.host._get_arrival_us = lambda: self.input.arrival_us
        self.host._poll_input = self.input.poll_lines

    def read_sample(self, sample_us, until_us):
        if not self.has_input:
            return None
        if not np.isnan(value := self.input.read_sample(sample_us, until_us)):
            self.samples.append(value)
        return value

    def write_lines(self, line_count):
        os.write(self.writer, b"%.3f\n" % (self.true_us / MICROSECONDS) * line_count)

    def _run_sensor(self):
        while self.has_input and self.next_line_us <= self.true_us:
            os.write(self.writer, b"%.3f\n" % (self.next_line_us / MICROSECONDS))
            self.next_line_us += PERIOD_US
        if self.is_polling:
            self.input.poll_lines()
        return super()._run_sensor()


@pytest.fixture
def link():
    descriptors = os.pipe()
    link = InstrumentLink(*descriptors)
    link.run_seconds(20)
    run_outage(link, 15)
    yield link
    for descriptor in descriptors:
        os.close(descriptor)


def test_instrument_that_catches_up_at_a_step_of_the_system_clock_shifts_no_timestamp(link):
    pause_sensor(link, 10)
    link.next_line_us = link.true_us
    start = len(link.samples)
    run_outage(link, 25)
    link.set_system_clock()
    link.write_lines(10 * MICROSECONDS // PERIOD_US)
    run_outage(link, 12)
    link.run_seconds(20)
    assert set(link.collect_states()[start : start + 20]) == {"lost"}


def test_short_pauses_before_a_long_one_shift_no_timestamp(link):
    start = len(link.samples)
    for pause_seconds in [0.4] * 6 + [30]:
        pause_sensor(link, pause_seconds)
        run_outage(link, 5)
    link.run_seconds(20)
    assert set(link.collect_states()[start : start + 30]) == {"lost"}


def test_extra_lines_lose_no_sample_after_the_correction_of_the_system_clock(link):
    pause_sensor(link, 15)
    link.set_system_clock()
    run_outage(link, 5)
    start = len(link.samples)
    run_outage(link, 30)
    link.write_lines(20)
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()[start:]) == {"ok"}


def test_line_of_a_pause_just_before_a_subscription_gets_no_later_timestamp(link):
    link.run_seconds(20)
    while not link.host._get_input_end() < link.run_times[-1][0] < link.host._get_due_time():
        link.run_seconds(0.001)
    # A slow instrument writes one line at the start of the pause.
    link.write_lines(1)
    pause_sensor(link, 3)
    link.next_line_us = link.true_us + 5 * MICROSECONDS
    link.run_seconds(20)
    assert link.collect_states().count("lost") <= 4


def test_line_of_a_pause_during_a_round_trip_gets_no_earlier_timestamp(link):
    link.run_seconds(20)
    link.next_line_us = np.inf
    link.run_seconds(2)
    # The input thread's last poll precedes the end of the input, and the subscription follows it.
    while not link.run_times[-1][0] < link.host._get_input_end() < link.monotonic_us - 100_000:
        link.run_seconds(0.001)
    link.is_polling = False
    link.run_seconds(0.001)
    link.is_polling = True
    pause_sensor(link, 4)
    link.write_lines(1)
    link.run_seconds(20)
    assert link.collect_states()[-1] == "lost"
