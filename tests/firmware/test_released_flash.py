"""The C sensor opens the flashes that `tests/release/firmware_writer.py` made with each release."""

import lzma
import subprocess
import time

import numpy as np
import pytest

from rokstad.codec.quantizer import MISSING, quantize_values
from rokstad.devices.device_files import write_device_files
from rokstad.devices.file_flash import FileDevice
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR
from rokstad.sensor.flash import Flash
from tests.firmware.test_posix_host import CONFIG, open_gateway_socket, wait_for_stamps
from tests.support.firmware import FIRMWARE, ROOT, SERIES_ID, CSensor, run_compiler
from tests.support.protocol_vectors import OWN, START

VALUES = np.array([100 if index == 50 else 20 + index * index % 7 / 4 for index in range(58)])
SYMBOLS = [*quantize_values(VALUES, OWN.error_bound).tolist(), *[MISSING] * 1000, *range(10)]
COMMITS = ["9348237", "a51c5a4", "5d861fb"]


def read_released_image(commit):
    return lzma.decompress((ROOT / "tests" / "release" / f"firmware-{commit}.nor.xz").read_bytes())


@pytest.mark.parametrize("commit", COMMITS)
def test_core_keeps_the_samples_and_the_acknowledged_time(library, commit):
    sensor = CSensor(library, OWN)
    sensor.chip.raw = read_released_image(commit).ljust(len(sensor.chip), b"\xff")
    sensor.reboot_sensor()
    # The exchange of a51c5a4 is shorter.
    expected = [*SYMBOLS[:51], *[MISSING] * 7, *SYMBOLS[58:]] if commit == "a51c5a4" else SYMBOLS
    assert sensor.read_symbols(START, START + len(SYMBOLS)) == expected
    # The settings of radio format 2 are dropped.
    assert sensor.get_acknowledged_until() == (None if commit == "a51c5a4" else START + 32)


def test_host_extends_the_file_and_stamps_the_samples_of_a_local_clock(tmp_path):
    run_compiler(tmp_path, *FIRMWARE.glob("posix/*.c"), "-lm", "-pthread", "-o", "sensor")
    (sensor_path,) = write_device_files(CONFIG, tmp_path)
    (path := tmp_path / "flash").write_bytes(read_released_image(COMMITS[-1]))
    offset_seconds = START + 1500 - time.monotonic()
    with open_gateway_socket() as gateway_socket:
        command = [tmp_path / "sensor", sensor_path, path, *map(str, gateway_socket.getsockname())]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
            try:
                symbols, errors = wait_for_stamps(gateway_socket, path, offset_seconds)
            finally:
                process.kill()
    later = len(SYMBOLS) + np.flatnonzero(symbols[len(SYMBOLS) :] != MISSING)
    assert symbols[: len(SYMBOLS)].tolist() == SYMBOLS and not errors[: len(SYMBOLS)].any()
    assert symbols[later].tolist() == [*range(5)] and set(errors[later]) == {UNKNOWN_TIME_ERROR}
    with path.open("r+b") as file:
        flash = Flash(FileDevice(file), 0)
        *_, oldest = filter(None, map(flash.find_stream, range(9)))
    assert (oldest.parent_id, oldest.start) == (SERIES_ID, START + len(SYMBOLS))
