"""The C sensor's timeline gives each sample the same second and time error as the product's."""

import ctypes
from ctypes import c_int64
from functools import partial

import pytest

from rokstad.sensor.flash import Flash
from rokstad.sensor.nor import SECTOR_BYTES, MemoryDevice
from tests.support.firmware import CSensor, read_image
from tests.support.protocol_vectors import OWN
from tests.support.timeline import DAY, draw_machine, run_bad_day, run_ordinary_day


def pack_integers(*values):
    return (c_int64 * len(values))(*values)


def pack_measurement(measurement):
    return measurement and pack_integers(measurement[0], *measurement[1], *measurement[2:])


class CTimeline:
    def __init__(self, sensor, _device, nonce, *arguments):
        self._sensor, self._library = sensor, sensor.library
        self._timeline = ctypes.byref(ctypes.c_char.in_dll(self._library, "timeline"))
        sensor.reboot_sensor(nonce)
        self._library.start_timeline(self._timeline, sensor._flash, *map(c_int64, arguments))

    @property
    def flash(self):
        device, image = MemoryDevice(), self._sensor.chip.raw
        for sector, start in enumerate(range(0, len(image), SECTOR_BYTES)):
            device.program_bytes(sector, 0, image[start : start + SECTOR_BYTES])
        return Flash(device, 0)

    def get_sample_time(self):
        return self._library.get_sample_time(self._timeline)

    def estimate_time(self, now_us):
        self._library.estimate_time(self._timeline, c_int64(now_us), time := pack_integers(0, 0, 0))
        return time

    def record_system_time(self, *times_us):
        self._library.record_system_time(self._timeline, *map(c_int64, times_us))

    def store_sample(self, symbol, input_offset, measurement):
        arguments = pack_integers(*input_offset), pack_measurement(measurement)
        self._library.store_sample(c_int64(symbol), *arguments)

    def advance_second(self, measurement):
        self._library.advance_second(self._timeline, pack_measurement(measurement))


def run_long_outages(machine):
    for _ in range(4):
        machine.run_seconds(6)
        machine.stall_process(DAY)
    machine.run_seconds(6)
    change_ppm = machine.rng.choice([0, 1, -9])
    machine.drift_ppm += change_ppm
    for _ in range(3):
        machine.run_outage(9)
        machine.restart_process(DAY)
    if abs(change_ppm) < 2:
        machine.reboot_machine(machine.rng.choice([5, DAY]))
    machine.run_outage(9)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    "run_day", [run_ordinary_day, partial(run_bad_day, has_single_jumps=False), run_long_outages]
)
def test_random_faults_give_identical_images(library, monkeypatch, run_day, seed):
    def run_machine(**options):
        machine = draw_machine(seed, **options)
        if run_day is run_long_outages:
            machine.drift_ppm /= 20
        run_day(machine)
        sensor_time = machine.sensor_time
        classes = machine.check_samples().tolist()
        # Sector 0 has the clock mark in another place.
        return classes, sensor_time, read_image(machine.timeline.flash.device)[SECTOR_BYTES:]

    monkeypatch.setattr(MemoryDevice, "discard_sector", lambda *_: None)
    expected = run_machine()
    actual = run_machine(create_timeline=partial(CTimeline, CSensor(library, OWN)))
    assert actual[:2] == expected[:2]
    is_identical = actual[2] == expected[2]
    assert is_identical
