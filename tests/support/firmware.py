"""The C sensor of examples/firmware and the product's sensor, behind one interface."""

import ctypes
import random
import subprocess
from ctypes import c_double, c_int32, c_int64, c_uint32, c_uint64, c_void_p
from pathlib import Path

import numpy as np

from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.schedule import Airtime
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import DEFAULT_CAPACITY, Flash, count_sectors, create_memory_flash
from rokstad.sensor.nor import SECTOR_BYTES

ROOT = Path(__file__).parents[2]
FIRMWARE = ROOT / "examples" / "firmware"
CORE_SOURCES = sorted(FIRMWARE.glob("core/*.c"))
SERIES_ID = create_memory_flash(random.Random(1)).series_id
NONCE = 0xB00716
_WARNINGS = "-Wall", "-Wextra", "-Wconversion", "-pedantic", "-Werror"


def run_compiler(directory, *arguments):
    command = ["cc", "-std=gnu11", "-Os", *_WARNINGS, f"-I{FIRMWARE / 'core'}", *CORE_SOURCES]
    subprocess.run([*command, *arguments], cwd=directory, check=True)


def load_library(directory):
    harness, path = ROOT / "tests" / "firmware" / "harness.c", directory / "sensor.so"
    checks = "-fsanitize=undefined", "-fno-sanitize-recover=all"
    run_compiler(directory, harness, *checks, "-shared", "-fPIC", "-lm", "-o", path)
    library = ctypes.CDLL(str(path))
    library.receive_beacon.restype, library.get_flash.restype = ctypes.c_bool, c_void_p
    library.get_acknowledged_until.restype = library.read_second.restype = c_int64
    library.get_sample_time.restype = c_int64
    library.get_stream_id.restype = c_uint32
    return library


class _Provisioning(ctypes.Structure):
    _fields_ = (("keys", ctypes.c_uint8 * 64), ("error_bound", c_double), ("fields", c_int32 * 12))


class CSensor:
    """Starts with an erased chip. `library` holds one sensor at a time."""

    def __init__(self, library, own):
        self.library, budget = library, own.budget
        times_ms = budget.guard_ms, budget.sensor_delay_ms, budget.timestamp_jitter_ms
        fields = (
            own.address, own.interval_seconds, *own.rotation,
            budget.bytes_per_second, budget.packet_overhead_bytes,
            *(round(1000 * time_ms) for time_ms in times_ms), budget.max_packet_bytes,
            round(budget.downlink_duty_cycle * MICROSECONDS),
        )  # fmt: skip
        self._own = _Provisioning(tuple(own.sensor_key + own.beacon_key), own.error_bound, fields)
        self._sensor = ctypes.byref(ctypes.c_char.in_dll(library, "sensor"))
        self._flash = c_void_p(library.get_flash())
        chip_type = ctypes.c_char * (count_sectors(DEFAULT_CAPACITY) * SECTOR_BYTES)
        self.chip = chip_type.in_dll(library, "chip")
        ctypes.memset(self.chip, 0xFF, len(self.chip))
        self._callback = ctypes.CFUNCTYPE(None, c_int64, c_void_p, c_int32)(self._record_packet)
        library.set_packet_callback(self._callback)
        self.reboot_sensor()

    def reboot_sensor(self, nonce=NONCE):
        self.library.boot_sensor(self._sensor, ctypes.byref(self._own), c_uint32(SERIES_ID), nonce)

    def record_sample(self, second, value, clock_id=0, time_error=0):
        arguments = c_uint64(clock_id), c_int64(second), c_double(value), time_error
        self.library.record_sample(self._sensor, *arguments)

    def append_symbols(self, start, symbols, clock_id=0, time_error=0):
        for second, symbol in enumerate(symbols, start):
            self.call_flash("append_symbol", clock_id, second, symbol, time_error)

    def call_flash(self, name, *arguments):
        getattr(self.library, name)(self._flash, *map(c_int64, arguments))

    def get_stream_id(self):
        return self.library.get_stream_id()

    def write_settings(self, content):
        self.library.write_settings(self._flash, content, ctypes.c_size_t(len(content)))

    def read_symbols(self, start, end):
        return [self.library.read_second(c_int64(second)) for second in range(start, end)]

    def encode_body(self, start, count, is_continuation=False):
        body = ctypes.create_string_buffer(1 << 16)
        size = self.library.encode_stored_body(
            c_int64(start), count, is_continuation, body, len(body)
        )
        return body.raw[:size]

    def receive_beacon(self, payload, local_us):
        return self.library.receive_beacon(self._sensor, payload, len(payload), c_int64(local_us))

    def get_ungranted_packets(self, second):
        self._packets = []
        self.library.transmit_ungranted_packets(self._sensor, c_int64(second))
        return self._packets

    def get_answers(self, second):
        self._packets = []
        self.library.transmit_answers(self._sensor, c_int64(second))
        return self._packets

    def get_acknowledged_until(self):
        until = self.library.get_acknowledged_until()
        return None if until == -(1 << 63) else until

    def _record_packet(self, time_us, address, size):
        self._packets.append(Packet(time_us, ctypes.string_at(address, size)))


class PythonSensor:
    def __init__(self, own):
        self._own, self._flash = own, create_memory_flash(random.Random(1))
        self.reboot_sensor()

    def reboot_sensor(self, nonce=NONCE):
        self._flash = Flash(self._flash.device, nonce)
        self._sensor = Sensor(self._own, self._flash)

    def record_sample(self, second, value, clock_id=0, time_error=0):
        self._sensor.record_samples(second, np.array([value], float), clock_id, time_error)

    def call_flash(self, name, *arguments):
        getattr(self._flash, name)(*arguments)

    def get_stream_id(self):
        return self._flash.stream_id

    def receive_beacon(self, payload, local_us):
        return self._sensor.receive_beacon(payload, local_us=local_us) is not None

    def get_ungranted_packets(self, second):
        packets = self._sensor.get_slot_packet(second), self._sensor.get_alert_packet(second)
        return list(filter(None, packets))

    def get_answers(self, second):
        return self._sensor.get_granted_packets(second)

    def get_acknowledged_until(self):
        return self._sensor.settings.acknowledged_until


def read_image(device):
    sectors = range(count_sectors(DEFAULT_CAPACITY))
    return b"".join(device.read_bytes(sector, 0, SECTOR_BYTES) for sector in sectors)


def compute_beacon_end(own, beacon, payload):
    margin_us = round(500 * own.budget.guard_ms + 1000 * own.budget.timestamp_jitter_ms) + 500
    cell_us = Airtime(own.budget).get_duration(len(payload)) + 2 * margin_us
    return beacon.second * MICROSECONDS + (beacon.copy_index + 1) * cell_us - margin_us
