"""The C host and the product's sensor find the same bursts, and stamp alike around a pause."""

import ctypes
import random
from ctypes import c_int64

import numpy as np
import pytest

from rokstad.devices.input_clock import InputClock
from rokstad.devices.unverified_samples import UnverifiedSamples
from rokstad.gateway.offsets import Offset
from rokstad.sensor.flash import create_memory_flash
from tests.support.firmware import FIRMWARE, ROOT, CSensor, run_compiler
from tests.support.protocol_vectors import OWN

HOST_SOURCE = """
#include "input_clock.c"
#include "unverified_samples.c"
void overwrite_nor(uint32_t address, const uint8_t *bytes, size_t size) {
    (void)address, (void)bytes, (void)size;
}
void resolve_pause(Flash *flash, int64_t end, int64_t gain_us, int64_t offset_us) {
    RadioClock clock = {.low_us = offset_us, .high_us = offset_us};
    add_unverified_sample(1, 0, 0, clock.references, 0);
    record_burst(end / 2, end / 2 + 3, gain_us);
    unstamp_unverified_samples(flash);
    resolve_samples(flash, end, &clock);
}
"""


class Burst(ctypes.Structure):
    _fields_ = (("start_us", c_int64), ("gain_us", c_int64))


@pytest.fixture(scope="module")
def host_library(tmp_path_factory):
    directory = tmp_path_factory.mktemp("host")
    (directory / "host.c").write_text(HOST_SOURCE)
    sources = "host.c", ROOT / "tests" / "firmware" / "harness.c", f"-I{FIRMWARE / 'posix'}"
    run_compiler(directory, *sources, "-shared", "-fPIC", "-lm", "-o", "host.so")
    library = ctypes.CDLL(str(directory / "host.so"))
    library.record_lines.restype, library.get_flash.restype = Burst, ctypes.c_void_p
    library.read_second.restype = c_int64
    return library


def test_random_input_has_the_same_bursts(host_library):
    clock, rng, bursts, line_count, now_us = InputClock(), random.Random(1), [], 0, 0
    for lines_per_poll in [1] * 2000 + [5] * 2000:
        line_count += lines_per_poll + rng.choices([0, 7, 300], [200, 1, 1])[0]
        now_us += rng.choices([200_000, 3_000_000], [200, 1])[0]
        clock.record_lines(line_count, now_us=now_us)
        burst = host_library.record_lines(c_int64(line_count), c_int64(now_us))
        bursts += [(burst.start_us, burst.gain_us)] * bool(burst.gain_us)
    assert len(bursts) > 20
    np.testing.assert_allclose(bursts, clock.bursts, rtol=0, atol=5)


@pytest.mark.parametrize("offset_us", [18_400_000, 20_700_000, 22_700_000, 40_000_000])
def test_samples_around_a_pause_get_the_same_seconds(host_library, offset_us):
    sensor, flash = CSensor(host_library, OWN), create_memory_flash(random.Random(1))
    gain_us, end = 20_600_000, 12_000
    for each in (sensor, flash):
        each.append_symbols(0, np.arange(end))
    host_library.resolve_pause(sensor._flash, *map(c_int64, (end, gain_us, offset_us)))
    unverified = UnverifiedSamples(flash, 1)
    unverified.add_sample(0, 0)
    unverified.record_burst(end // 2, end // 2 + 3, gain_us)
    unverified.unstamp_samples()
    unverified.resolve_samples(end, Offset(offset_us, offset_us))
    assert (flash.bounds.next_second > 0) == (offset_us < 40_000_000)
    expected = flash.read_block(-1, end + 50)
    assert sensor.read_symbols(-1, end + 50) == expected.tolist()
