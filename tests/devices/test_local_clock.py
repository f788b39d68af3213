"""A sensor's local clock, on a machine whose monotonic clock is slewed or counts a suspend."""

import random

import pytest

from rokstad.devices import local_clock
from rokstad.devices.local_clock import LocalClock
from rokstad.devices.slew_mark import read_slew, save_slew_mark
from rokstad.sensor.nor import MemoryDevice


class Machine:
    def __init__(self):
        self.rng, self.monotonic_us, self.raw_us = random.Random(1), 0, 0
        self.suspended_us = 0

    def advance_clocks(self, seconds, rate_error, clock=None):
        """Read `clock` at irregular intervals, and return its times."""
        end_us, times_us = self.raw_us + seconds * 1_000_000, []
        while step_us := min(self.rng.choice([30, 50_000, 3_000_000]), end_us - self.raw_us):
            self.raw_us += step_us
            self.monotonic_us += step_us * (1 + rate_error)
            if clock:
                times_us.append(clock.read_time_us())
        return times_us


@pytest.fixture
def machine(monkeypatch):
    machine = Machine()
    monkeypatch.setattr(local_clock, "read_monotonic_us", lambda: round(machine.monotonic_us))
    monkeypatch.setattr(local_clock, "read_raw_us", lambda: machine.raw_us)
    monkeypatch.setattr(local_clock, "read_suspended_us", lambda: machine.suspended_us)
    return machine


@pytest.mark.parametrize("rate_error", [-0.1, -500e-6, 500e-6, 1 / 12, 0.1])
def test_slew_is_excluded(machine, rate_error):
    times_us = machine.advance_clocks(100, rate_error, LocalClock())
    assert times_us == sorted(times_us) and times_us[-1] == pytest.approx(100e6, abs=100)


@pytest.mark.parametrize("drift_ppm", [-150, 20])
def test_correction_of_the_oscillator_is_included(machine, drift_ppm):
    times_us = machine.advance_clocks(1000, drift_ppm / 1e6, LocalClock())
    assert times_us[-1] == round(machine.monotonic_us)


@pytest.mark.parametrize("suspend_us", [2e6, 86_400e6])
def test_suspend_during_a_slew_is_included(machine, suspend_us):
    machine.advance_clocks(30, 0.1, clock := LocalClock())
    machine.monotonic_us += suspend_us
    assert clock.read_time_us() == pytest.approx(30e6 + suspend_us, abs=100_000)


@pytest.mark.parametrize(
    ("rate_error", "suspend_us", "expected_us"),
    [
        (-0.1, 0, 0),
        (0.1, 0, 0),
        (0.1, 2e6, 2e6),
        (-0.1, 2e6, 2e6),
        (-0.1, 3600e6, 3600e6),
        (0, 2e6, 2e6),
        (150e-6, 0, 4500),
    ],
)
def test_slew_between_two_processes_is_excluded(machine, rate_error, suspend_us, expected_us):
    device, clock = MemoryDevice(), LocalClock()
    for _ in range(1000):
        machine.advance_clocks(30, 0, clock)
        save_slew_mark(device, 1, clock.state)
    machine.advance_clocks(30, rate_error)
    machine.monotonic_us += suspend_us
    machine.suspended_us += round(suspend_us)
    local_us = (clock := LocalClock()).read_time_us() - read_slew(device, 1, clock.initial_state)
    assert local_us - machine.raw_us == pytest.approx(expected_us, abs=100)
