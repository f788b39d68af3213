"""A burst of input lines does not show when a sensor's machine paused in a radio outage."""

import os

import numpy as np
import pytest

from rokstad.devices.sample_input import LiveInput
from tests.devices.test_sensor_host import MICROSECONDS, VirtualLink

PERIOD_US = 50_000


class InstrumentLink(VirtualLink):
    """The instrument writes its true time into a pipe, and catches up after a pause."""

    def __init__(self, reader, writer):
        self.writer, self.next_line_us = writer, 130_000
        self.is_polling = True
        self.input = LiveInput(reader, lambda: self.monotonic_us, refuses_recordings=True)
        super().__init__(1)

    def read_sample(self, sample_us, until_us):
        if not self.has_input:
            return None
        sample = self.input.read_sample(sample_us, until_us)
        if not np.isnan(sample.value):
            self.samples.append(sample.value)
        return sample

    def write_lines(self, line_count):
        os.write(self.writer, b"%.3f\n" % (self.true_us / MICROSECONDS) * line_count)

    def _run_sensor(self):
        while self.has_input and self.next_line_us <= self.true_us:
            os.write(self.writer, b"%.3f\n" % (self.next_line_us / MICROSECONDS))
            self.next_line_us += PERIOD_US
        if self.is_polling:
            self.input.poll_lines()
        return super()._run_sensor()


def get_input_end(link):
    return link.host._get_due_time() - link.host._subscription_delay_us


@pytest.fixture
def link():
    descriptors = os.pipe()
    link = InstrumentLink(*descriptors)
    link.run_seconds(20)
    link.run_outage(15)
    yield link
    for descriptor in descriptors:
        os.close(descriptor)


def test_instrument_that_catches_up_at_a_step_of_the_system_clock_shifts_no_timestamp(link):
    link.pause_sensor(10)
    link.next_line_us = link.true_us
    start = len(link.samples)
    link.run_outage(25)
    link.set_system_clock()
    link.write_lines(10 * MICROSECONDS // PERIOD_US)
    link.run_outage(12)
    link.run_seconds(20)
    assert set(link.collect_states()[start : start + 20]) == {"uncertain"}


def test_short_pauses_before_a_long_one_shift_no_timestamp(link):
    start = len(link.samples)
    for pause_seconds in [0.4] * 6 + [30]:
        link.pause_sensor(pause_seconds)
        link.run_outage(5)
    link.run_seconds(20)
    assert set(link.collect_states()[start : start + 30]) == {"uncertain"}


def test_extra_lines_lose_no_sample_after_a_pause(link):
    link.pause_sensor(15)
    link.set_system_clock()
    link.run_outage(5)
    start = len(link.samples)
    link.run_outage(30)
    link.write_lines(20)
    link.run_outage(10)
    link.run_seconds(20)
    assert set(link.collect_states()[start:]) == {"ok", "uncertain"}


def test_line_of_a_pause_just_before_a_subscription_gets_no_later_timestamp(link):
    link.run_seconds(20)
    while not get_input_end(link) < link.run_times[-1][0] < link.host._get_due_time():
        link.run_seconds(0.001)
    # A slow instrument writes one line at the start of the pause.
    link.write_lines(1)
    link.pause_sensor(3)
    link.next_line_us = link.true_us + 5 * MICROSECONDS
    link.run_seconds(20)
    assert link.collect_states().count("uncertain") <= 4


def test_line_of_a_pause_during_a_round_trip_gets_no_earlier_timestamp(link):
    link.run_seconds(20)
    link.next_line_us = np.inf
    link.run_seconds(2)
    # The input thread's last poll precedes the end of the input, and the subscription follows it.
    while not link.run_times[-1][0] < get_input_end(link) < link.monotonic_us - 100_000:
        link.run_seconds(0.001)
    link.is_polling = False
    link.run_seconds(0.001)
    link.is_polling = True
    link.pause_sensor(4)
    link.write_lines(1)
    link.run_seconds(20)
    assert link.collect_states()[-1] == "uncertain"
