"""A sensor's timeline on a machine whose true time is known. Each symbol is its sample's index."""

import random

import numpy as np

from rokstad.codec.quantizer import MISSING
from rokstad.devices.timeline import Measurement, Timeline
from rokstad.gateway.offsets import Offset, measure_offset
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR
from rokstad.sensor.flash import Flash, create_memory_flash

START = 1_798_761_600
HOUR = 3600
DAY = 86_400


def list_time_errors(flash):
    """Return the `time_error` of each second of the flash."""
    first, end = flash.bounds
    errors, depth = np.zeros(end - first, np.int64), 0
    while end > first and (stream := flash.find_stream(depth)):
        errors[max(stream.start - first, 0) : end - first] = stream.time_error
        end, depth = min(end, stream.start), depth + 1
    return errors


class PythonTimeline(Timeline):
    def __init__(self, device, nonce, clock_id, now_us, system_us):
        self.flash = Flash(device, nonce)
        super().__init__(self.flash, clock_id, now_us=now_us, system_us=system_us)

    def store_sample(self, symbol, input_offset, measurement):
        self.add_sample(input_offset, measurement)
        symbols = np.array([symbol])
        self.flash.append_symbols(self.second, symbols, self.flash_clock_id, self.time_error)


class Machine:
    """`line_phase_us` is that of an instrument with one line a second, or None for a probe."""

    def __init__(self, seed=1, *, drift_ppm=0, line_phase_us=None, create_timeline=PythonTimeline):
        self.rng, self.drift_ppm, self.line_phase_us = random.Random(seed), drift_ppm, line_phase_us
        self.device = create_memory_flash(random.Random(1)).device
        self.true_us, self.clock_id, self.max_round_trip_us = START * MICROSECONDS, 0, 30_000
        # Link time minus true time, and the bound on that which the gateway reports.
        self.link_offset_us = self.link_error_us = 0
        # The true time of each sample.
        self.sample_times_us = []
        self._create_timeline = create_timeline
        self.reboot_machine(0)

    def reboot_machine(self, downtime_seconds, system_error_seconds=0):
        self.true_us += round(downtime_seconds * MICROSECONDS)
        self.clock_id, self.local_us = self.clock_id + 1, self.rng.randrange(1 << 32)
        self.set_system_clock(system_error_seconds)
        self.restart_process(0)

    def restart_process(self, downtime_seconds):
        self.stall_process(downtime_seconds)
        times_us = round(self.local_us), round(self.local_us) + self._system_offset_us
        nonce = self.rng.getrandbits(24)
        self.timeline = self._create_timeline(self.device, nonce, self.clock_id, *times_us)

    def stall_process(self, seconds):
        self.true_us += round(seconds * MICROSECONDS)
        self.local_us += seconds * (MICROSECONDS + self.drift_ppm)

    def pause_machine(self, seconds):
        self.true_us += round(seconds * MICROSECONDS)

    def jump_clock(self, seconds):
        self.local_us += seconds * MICROSECONDS

    def set_system_clock(self, error_seconds=0):
        self._system_offset_us = round(self.true_us + error_seconds * MICROSECONDS - self.local_us)

    def run_outage(self, seconds):
        self.run_seconds(seconds, loss=1)

    def run_seconds(self, seconds, loss=0):
        """Take a sample in each of `seconds`. A round trip fails with the probability `loss`."""
        timeline, rate = self.timeline, 1 + self.drift_ppm / MICROSECONDS
        while seconds > 0:
            sample_us = timeline.get_sample_time()
            if sample_us < self.local_us - MICROSECONDS // 2:
                timeline.advance_second(None)
                continue
            true_us = self.true_us + round((sample_us - self.local_us) / rate)
            line_us = 0
            if self.line_phase_us is not None:
                line_us = (self.line_phase_us - true_us + 600_000) % MICROSECONDS - 600_000
            self.stall_process(max(0, sample_us + 450_000 - self.local_us) / rate / MICROSECONDS)
            now_us = round(self.local_us)
            timeline.record_system_time(now_us + self._system_offset_us, now_us)
            measurement = None if self.rng.random() < loss else self._measure_link_time(now_us)
            input_offset = Offset(line_us - 1000, line_us + 1000)
            self.sensor_time = tuple(timeline.estimate_time(now_us))
            self.sample_times_us.append(true_us + line_us)
            timeline.store_sample(len(self.sample_times_us) - 1, input_offset, measurement)
            timeline.advance_second(measurement)
            seconds -= 1

    def check_samples(self, *, has_torn_write=False):
        """Get link time, and return each sample's `time_error`, or -1 if it has no second.

        Each sample's true time must be within the bound of its class.
        """
        self.run_seconds(6)
        flash = self.timeline.flash
        assert not flash.has_unstamped_samples
        symbols, errors = flash.read_block(*flash.bounds), list_time_errors(flash)
        assert has_torn_write or symbols.max() <= MISSING, "a second is lost"
        (indices,) = np.nonzero(symbols < MISSING)
        times_us = np.array(self.sample_times_us)[symbols[indices]]
        actual = np.abs(times_us / MICROSECONDS - (flash.bounds.first_second + indices))
        is_wrong = (actual > 2.0 ** errors[indices]) & (errors[indices] < UNKNOWN_TIME_ERROR)
        assert not is_wrong.any(), f"samples {symbols[indices][is_wrong]}: {actual[is_wrong]} s"
        assert (np.diff(symbols[indices]) > 0).all()
        classes = np.full(len(self.sample_times_us), -1)
        classes[symbols[indices]] = errors[indices]
        return classes

    def _measure_link_time(self, sent_us):
        uplink_us, downlink_us = (self.rng.randrange(self.max_round_trip_us // 2) for _ in "ud")
        link_us = self.true_us + self.link_offset_us + uplink_us
        offset = measure_offset(link_us, sent_us, sent_us + uplink_us + downlink_us)
        verified_us = link_us - link_us % (2 * MICROSECONDS)
        return Measurement(sent_us, offset, link_us, verified_us, self.link_error_us)


def run_ordinary_day(machine):
    """Lost replies, outages, stalls, restarts, wrong system clocks and single power cuts."""
    rng = machine.rng
    for _ in range(6):
        machine.run_seconds(rng.choice([0, 40, 200]), loss=rng.choice([0, 0.3]))
        machine.run_seconds(6)
        events = rng.choices(["stall", "restart", "outage", "system"], k=rng.randrange(5))
        if rng.random() < 0.5:
            events = [each for each in events if each != "system"]
            events.insert(rng.randint(0, len(events)), "reboot")
        for event in events:
            seconds = rng.choice([1.3, 5, 60]) * rng.uniform(1, 2)
            if event == "reboot":
                machine.reboot_machine(seconds * rng.choice([1, 1000]), rng.choice([0, -DAY, 7.3]))
            elif event == "system":
                machine.set_system_clock(rng.choice([-30, 0, DAY]))
            elif event != "outage":
                getattr(machine, f"{event}_process")(seconds)
            machine.run_outage(rng.choice([0, 3, 100]))


def run_bad_day(machine, *, has_single_jumps=True):
    """Each outage has pauses, or jumps, or power cuts, or a link time with an error."""
    rng = machine.rng
    for _ in range(6):
        machine.run_seconds(rng.choice([6, 40, 700]), loss=rng.choice([0, 0.3]))
        machine.run_seconds(6)
        fault = rng.choice(["pause", "jump", "reboot", "gateway"])
        for _ in range(rng.randint(1, 3)):
            machine.run_outage(rng.choice([0, 3, 100]))
            seconds = 10 ** rng.uniform(0, 3.5)
            if fault == "pause":
                machine.pause_machine(seconds)
            elif fault == "jump":
                machine.jump_clock(seconds)
                fault = None if has_single_jumps else fault
            elif fault == "reboot":
                machine.reboot_machine(seconds, rng.choice([0, -DAY, 7.3]))
            elif fault == "gateway":
                machine.stall_process(seconds)
                machine.link_offset_us = -round(rng.uniform(0, seconds) * MICROSECONDS)
                machine.link_error_us = -machine.link_offset_us * rng.choice([1, 3, 1 << 10])
                machine.run_seconds(rng.choice([3, 50]))
                machine.run_outage(rng.choice([0, 30]))
                machine.link_offset_us = machine.link_error_us = 0
                machine.run_seconds(6)
            if rng.random() < 0.4:
                machine.run_outage(rng.choice([0, 3, 100]))
                rng.choice([machine.stall_process, machine.restart_process])(
                    10 ** rng.uniform(0, 3)
                )
        machine.run_outage(rng.choice([0, 3, 100]))


def draw_machine(seed, **options):
    rng = random.Random(seed)
    line_phase_us = rng.choice([None, rng.randrange(MICROSECONDS)])
    machine = Machine(seed, drift_ppm=rng.uniform(-50, 50), line_phase_us=line_phase_us, **options)
    machine.max_round_trip_us = rng.choice([2000, 30_000, 300_000])
    return machine
