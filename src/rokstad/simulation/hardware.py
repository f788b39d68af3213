"""The hardware around a simulated sensor: its probe, oscillator, flash and power supply."""

from collections.abc import Iterator, Sequence

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.codec.quantizer import compute_step
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Limits
from rokstad.sensor.clock import BILLION
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning


class Probes:
    """The true values of a link's sensors, read from `chunks` as link time reaches them."""

    def __init__(self, chunks: Iterator[FloatArray], start: int, sensor_count: int) -> None:
        self._chunks, self._start = chunks, start
        self._rows: FloatArray = np.empty((0, sensor_count))
        self.end = start
        self.is_exhausted = False

    def load_until(self, end: int, keep_from: int) -> None:
        """Make the seconds before `end` readable, and release those before `keep_from`."""
        while self.end <= end and not self.is_exhausted:
            if (chunk := next(self._chunks, None)) is None:
                self.is_exhausted = True
            else:
                released = max(0, keep_from - self._start)
                self._rows = np.concatenate([self._rows[released:], chunk])
                self._start += released
                self.end += len(chunk)

    def read_values(self, address: int, start: int, end: int) -> FloatArray:
        """Return one sensor's values in `[start, end)`, as far as the input reaches."""
        return np.ascontiguousarray(self._rows[start - self._start : end - self._start, address])

    def read_row(self, second: int) -> FloatArray:
        """Return every sensor's value in `second`."""
        row: FloatArray = self._rows[second - self._start]
        return row


class LimitWatch:
    """Finds the sensors that are near a limit, which must be simulated every second."""

    def __init__(self, sensors: Sequence[SensorInfo]) -> None:
        self.has_limits = False
        self._steps = [compute_step(sensor.error_bound) for sensor in sensors]
        self._lows, self._highs = np.full(len(sensors), -np.inf), np.full(len(sensors), np.inf)

    def set_limits(self, address: int, limits: Limits) -> None:
        """Watch the sensor's values from one step inside its `limits`."""
        (low, high), step, self.has_limits = limits, self._steps[address], True
        self._lows[address] = -np.inf if low is None else max(low + 1, -(2**29)) * step
        self._highs[address] = np.inf if high is None else min(high - 1, 2**29) * step

    def list_near(self, values: FloatArray) -> list[int]:
        """Return the addresses whose entry of `values` may cross a limit."""
        return np.flatnonzero((values <= self._lows) | (values >= self._highs)).tolist()


class Device:
    """One sensor with its own flash and clock. Local time is true time, drifted and offset."""

    def __init__(
        self, provisioning: Provisioning, flash: Flash, start: int, valid_from: int | None
    ) -> None:
        self._provisioning, self.address = provisioning, provisioning.address
        self.flash = flash
        self.sensor = Sensor(provisioning, self.flash)
        self.on_air_from = start if valid_from is None else max(start, valid_from)
        self._sampled_until = self.on_air_from
        self.drift_ppb = self.offset_us = self._boot_count = 0

    def reboot(self, on_air_from: int) -> None:
        """Lose RAM, and stay off the air until the second `on_air_from`."""
        self._boot_count += 1
        self.flash = Flash(self.flash.device, self._boot_count)
        self.sensor = Sensor(self._provisioning, self.flash)
        self.on_air_from = max(self.on_air_from, on_air_from)

    def continue_series(self) -> None:
        """Give the empty flash an unknown parent stream, so that it is no second device."""
        self.flash.import_series(self.on_air_from, self.on_air_from, np.empty(0, np.int64))
        self.reboot(self.on_air_from)

    def take_samples(self, probes: Probes, end: int) -> None:
        """Record the samples before `end`. Batching them changes nothing that the sensor sends."""
        if self._sampled_until < min(end, probes.end):
            values = probes.read_values(self.address, self._sampled_until, end)
            self.sensor.record_samples(self._sampled_until, values)
            self._sampled_until += len(values)

    def to_local_time(self, true_us: int) -> int:
        """Return the oscillator's reading at `true_us`."""
        return true_us + true_us * self.drift_ppb // BILLION + self.offset_us

    def to_true_time(self, local_us: int) -> int:
        """Return when the oscillator reads `local_us`."""
        return (local_us - self.offset_us) * BILLION // (BILLION + self.drift_ppb)
