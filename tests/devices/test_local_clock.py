"""A sensor's local clock, on a machine whose monotonic clock is slewed or counts a suspend."""

import random

import pytest

from rokstad.devices import local_clock
from rokstad.devices.local_clock import LocalClock


class Machine:
    def __init__(self):
        self.rng, self.monotonic_us, self.raw_us = random.Random(1), 0, 0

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


@pytest.mark.xfail(strict=True, reason="only a running process measures a slew")
def test_slew_between_two_processes_is_excluded(machine):
    machine.advance_clocks(10, 0, earlier_clock := LocalClock())
    machine.advance_clocks(30, -0.1)
    assert LocalClock().read_time_us() - earlier_clock.slew_us == pytest.approx(40e6, abs=500_000)
