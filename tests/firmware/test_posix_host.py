"""The C sensor's POSIX host, with a gateway that never answers."""

import socket
import subprocess
import time

import numpy as np
import pytest

from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.devices.device_files import write_device_files
from rokstad.devices.file_flash import FileDevice
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.sensor.flash import Flash
from tests.support.firmware import FIRMWARE, run_compiler

SENSORS = (SensorInfo("a", "d", "l", "k", address=0),)


@pytest.fixture(scope="module")
def start_sensor(tmp_path_factory):
    def start_process(flash_path):
        command = [directory / "sensor", path, flash_path, *map(str, gateway.getsockname())]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)

    directory = tmp_path_factory.mktemp("posix")
    run_compiler(directory, *FIRMWARE.glob("posix/*.c"), "-lm", "-o", "sensor")
    config = LinkConfig("l", SENSORS, bytes(32), budget=RADIO_PROFILES["fsk"])
    (path,) = write_device_files(config, directory)
    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        yield start_process


def pipe_recording(process):
    _, error_output = process.communicate(b"1\n2\n3\n", timeout=30)
    assert process.returncode == 2 and b"replay a recording" in error_output


@pytest.mark.parametrize(("is_restored", "expected"), [(False, MISSING), (True, OVERWRITTEN)])
def test_the_gap_after_a_restored_flash_is_lost(start_sensor, tmp_path, is_restored, expected):
    path = tmp_path / "flash"
    pipe_recording(start_sensor(path))
    with path.open("r+b") as file:
        device = FileDevice(file)
        device.write_mark()
        Flash(device).append_symbols(0, np.array([7]))
        if is_restored:
            time.sleep(2.1)
            path.write_bytes(path.read_bytes())
        pipe_recording(start_sensor(path))
        flash = Flash(device)
        flash.append_symbols(2, np.array([8]))
        assert flash.read_block(0, 3).tolist() == [7, expected, 8]
