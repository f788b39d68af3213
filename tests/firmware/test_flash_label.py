"""The C sensor's flash belongs to one sensor, link, address and error bound."""

import subprocess

import msgspec
import numpy as np
import pytest

from rokstad.devices.device_files import SensorFile, read_device_file, write_device_files
from rokstad.devices.file_flash import FileDevice
from rokstad.sensor.flash import Flash
from tests.firmware.test_posix_host import CONFIG, open_gateway_socket
from tests.support.firmware import FIRMWARE, run_compiler

# The label's slots end before this byte of sector 0.
LABEL_BYTES = 3072


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    directory = tmp_path_factory.mktemp("label")
    run_compiler(directory, *FIRMWARE.glob("posix/*.c"), "-lm", "-pthread", "-o", "sensor")
    return directory / "sensor"


class Device:
    """A flash file with one sample, which the C sensor has created."""

    def __init__(self, program, directory):
        self.program, self.path = program, directory / "flash"
        (self.sensor_path,) = write_device_files(CONFIG, directory)
        self.sensor_file = read_device_file(self.sensor_path, SensorFile)
        assert self.start_sensor()
        with self.path.open("r+b") as file:
            (flash := Flash(FileDevice(file), 1)).append_symbols(0, np.array([7]))
            flash.write_settings(b"rate")

    def start_sensor(self, *options, **changes):
        """Return whether the sensor accepts the flash, with `changes` to its provisioning."""
        document = msgspec.to_builtins(self.sensor_file)
        for key, value in changes.items():
            (document if key in document else document["provisioning"])[key] = value
        self.sensor_path.write_bytes(msgspec.toml.encode(document))
        with open_gateway_socket() as gateway_socket:
            address = map(str, gateway_socket.getsockname())
            command = [self.program, self.sensor_path, self.path, *address, *options]
            # The sensor refuses a piped recording after it has opened its flash.
            result = subprocess.run(command, input=b"1\n2\n", capture_output=True, timeout=30)
        is_accepted = b"replay a recording" in result.stderr
        assert result.returncode == 2 and (is_accepted or b"belongs to another" in result.stderr)
        return is_accepted

    def erase_label(self):
        """Leave the flash as release 0.2.0 wrote it."""
        with self.path.open("r+b") as file:
            FileDevice(file).overwrite_bytes(0, 0, b"\xff" * LABEL_BYTES)

    def read_series(self):
        """Return the stream id, the link settings and the first symbol."""
        with self.path.open("rb") as file:
            flash = Flash(FileDevice(file), 0)
            return flash.stream_id, flash.settings, *flash.read_block(0, 1)


@pytest.fixture
def device(program, tmp_path):
    return Device(program, tmp_path)


@pytest.mark.parametrize("changes", [{"sensor_id": "b"}, {"error_bound": 0.01}])
@pytest.mark.parametrize("options", [(), ("--reassign-flash",)])
def test_flash_of_another_sensor_or_error_bound_is_refused_unchanged(device, changes, options):
    content = device.path.read_bytes()
    assert not device.start_sensor(*options, **changes)
    assert device.path.read_bytes() == content


@pytest.mark.parametrize("changes", [{"link": "m"}, {"address": 1}])
def test_flash_of_another_address_must_be_reassigned(device, changes):
    original_id, *_ = device.read_series()
    assert not device.start_sensor(**changes)
    assert device.start_sensor("--reassign-flash", **changes)
    assert (series := device.read_series()) == (original_id, b"", 7)
    assert device.start_sensor("--reassign-flash", **changes) and not device.start_sensor()
    assert device.read_series() == series


def test_flash_without_a_label_gets_one_and_stays_valid_with_new_keys(device):
    series = device.read_series()
    device.erase_label()
    assert device.start_sensor() and not device.start_sensor(sensor_id="b")
    assert device.start_sensor(sensor_key="A" * 43 + "=", beacon_key="A" * 43 + "=")
    assert device.read_series() == series


def test_flash_without_a_label_can_be_reassigned(device):
    device.erase_label()
    assert device.start_sensor("--reassign-flash", address=1)
    assert device.read_series()[1:] == (b"", 7)


@pytest.mark.xfail(strict=True, reason="N173: a flash of 0.2.0 does not record its installation")
def test_flash_without_a_label_is_refused_under_another_error_bound(device):
    device.erase_label()
    assert not device.start_sensor(error_bound=0.01)
