"""Feeds a drift monitor with the staggered blocks of a link, without simulating its radio."""

import time
from collections import defaultdict

import numpy as np
from scipy.signal import lfilter

from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.state import STATE_KEY, decode_retained_references, decode_state, encode_state
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, StateRecord
from rokstad.series.reads import SeriesStore
from rokstad.storage.store import Store

START = 1_798_761_600
BLOCK_SECONDS = 56
LINK = "link"


class DriftRun:
    """`alarms` has `[raised, cleared]` seconds by sensor index, or by `LINK` for the link's."""

    def __init__(self, sensors, block_seconds=BLOCK_SECONDS):
        self.sensors, self.block_seconds = sensors, block_seconds
        self.monitor = DriftMonitor(sensors)
        self.alarms = defaultdict(list)
        self.second, self.cpu_seconds = 0, 0.0
        names = [sensor.sensor_id for sensor in sensors]
        self._indices = {sensor.address: names.index(sensor.sensor_id) for sensor in sensors}
        self._unsent = [np.empty(0, np.int64)] * len(sensors)
        self._departures = None

    def create_ticks(self, series):
        """Return the blocks that end in each second of [sensors, seconds] of further readings."""
        ticks = [[] for _ in range(series.shape[1])]
        for index, (sensor, values) in enumerate(zip(self.sensors, series, strict=True)):
            symbols = np.r_[self._unsent[index], quantize_values(values, sensor.error_bound)]
            start = origin = self.second - len(self._unsent[index])
            first_end = self.second + 1 + (index * 37 - self.second) % self.block_seconds
            for end in range(first_end, self.second + len(ticks) + 1, self.block_seconds):
                payload = pack_symbols(symbols[start - origin : end - origin])
                block = Block(sensor.address, START + start, START + end, payload)
                ticks[end - 1 - self.second].append(block)
                start = end
            self._unsent[index] = symbols[start - origin :]
        return ticks

    def feed_series(self, series):
        return self.feed_ticks(self.create_ticks(series))

    def feed_ticks(self, ticks):
        started = time.process_time()
        for blocks in ticks:
            self.second += 1
            self.monitor.receive_records(blocks)
            if self.monitor.departures is not self._departures:
                self._record_alarms()
        self.cpu_seconds += time.process_time() - started
        return self

    def get_active(self):
        return {key for key, alarms in self.alarms.items() if alarms and alarms[-1][1] is None}

    def _record_alarms(self):
        self._departures, previous = self.monitor.departures, self.get_active()
        active = {
            LINK if each.is_link_wide else self._indices[each.address]
            for each in self._departures
            if each.end is None
        }
        for key in active - previous:
            self.alarms[key].append([self.second, None])
        for key in previous - active:
            self.alarms[key][-1][1] = self.second


def create_sensors(count, kind="seepage", **fields):
    return [
        SensorInfo(f"s{index}", "dam", "link", kind, address=index, **fields)
        for index in range(count)
    ]


class DailyField:
    """A smooth field with fast motion, noise, a random walk in each sensor, and daily cycles.

    Each sensor has its own gain and thermal lag for the daily cycle and its second harmonic.
    """

    def __init__(
        self, count, seed, *, amplitude=5.0, lag_hours=3.0, motion=0.5, noise=0.03, wander=0.001
    ):
        rng = self._rng = np.random.default_rng(seed)
        x, z = rng.uniform(-1, 1, (2, count))
        self._loadings = motion * np.c_[rng.normal(1, 0.05, count), 0.3 * x, 0.15 * z, 0.05 * x * x]
        self._amplitudes = amplitude * rng.uniform(0.3, 1.7, (count, 1))
        self._lags = rng.uniform(0, lag_hours * 3600, (count, 1)) + rng.uniform(0, 86_400)
        self._biases, self._modes = rng.normal(100, 5, (count, 1)), np.zeros((4, 1))
        self._noise, self._wander, self.second = noise, wander, 0

    def generate_series(self, duration):
        """Return [sensors, seconds] of the next readings."""
        rng, shape = self._rng, (len(self._biases), duration)
        innovations = rng.normal(size=(4, duration))
        modes, self._modes = lfilter([1.0], [1.0, -0.8], innovations, zi=self._modes)
        biases = self._biases + self._wander * rng.normal(size=shape).cumsum(axis=1)
        phases = (self.second + np.arange(duration) - self._lags) * (2 * np.pi / 86_400)
        cycles = self._amplitudes * np.sin(phases) * (1 + 0.4 * np.cos(phases))
        self._biases, self.second = biases[:, -1:], self.second + duration
        return biases + cycles + self._loadings @ modes + self._noise * rng.normal(size=shape)


def fail_over(run, ticks):
    """Replace the monitor by one that has only the state record and the stored blocks."""
    store = Store(None)
    store.write({"link": [block for blocks in ticks[: run.second] for block in blocks]})
    value = encode_state(run.monitor.departures, run.monitor.list_retained_references())
    records = {STATE_KEY: StateRecord(STATE_KEY, (1, 1), value)}
    retained = decode_retained_references(records)
    run.monitor = DriftMonitor(run.sensors, decode_state(records), retained)
    run.monitor.load_history(SeriesStore(store, "link"), store.get_summary("link").covered)
    store.close()
