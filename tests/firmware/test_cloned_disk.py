"""The flash file of either sensor keeps its write mark, and starts on another machine."""

import random
import socket
import subprocess

import pytest

from rokstad.devices import hardware_mark
from rokstad.devices.device_files import write_device_files
from rokstad.devices.file_flash import FileDevice, Installation, open_flash
from rokstad.protocol.reports import is_copy_id
from rokstad.sensor.flash import Flash
from tests.firmware.test_posix_host import CONFIG
from tests.support.firmware import FIRMWARE, run_compiler

UUID = "class/dmi/id/product_uuid"
SERIAL = "firmware/devicetree/base/serial-number"


def describe_interface(address):
    files = {"device": "", "address": address, "addr_assign_type": 0}
    return {f"class/net/usb0/{key}": value for key, value in files.items()}


def change_marked_boot(path):
    with path.open("r+b") as file:
        device = FileDevice(file)
        mark = hardware_mark.read_hardware_mark(device)
        device.write_mark()
        hardware_mark.write_hardware_mark(device, mark._replace(clock_id=mark.clock_id ^ 2))


@pytest.fixture(scope="module")
def build_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cloned")
    sources = FIRMWARE.glob("posix/*.c")
    run_compiler(directory, *sources, '-DSYSFS_DIRECTORY="."', "-lm", "-pthread", "-o", "sensor")
    write_device_files(CONFIG, directory)
    return directory


@pytest.fixture(params=["python", "c"])
def start_sensor(request, build_directory, tmp_path, monkeypatch):
    def open_on_machine(sysfs_directory, files):
        """Return the series id after a start on a machine that has `files`."""
        sysfs_directory.mkdir(exist_ok=True)
        for name, value in files.items():
            (sysfs_directory / name).parent.mkdir(parents=True, exist_ok=True)
            (sysfs_directory / name).write_text(f"{value}\n")
        if request.param == "python":
            monkeypatch.setattr(hardware_mark, "SYSFS_DIRECTORY", sysfs_directory)
            with open_flash(path, Installation("a", "a"), rng) as flash:
                return flash.series_id
        with socket.socket(type=socket.SOCK_DGRAM) as gateway:
            gateway.bind(("127.0.0.1", 0))
            command = [build_directory / "sensor", build_directory / "sensor-0000.toml", path]
            command += map(str, gateway.getsockname())
            # The sensor refuses a piped recording after it has opened its flash.
            subprocess.run(command, input=b"1\n2\n", cwd=sysfs_directory, timeout=30)
        with path.open("rb") as file:
            return Flash(FileDevice(file)).series_id

    path, rng = tmp_path / "flash", random.Random(1)
    return open_on_machine


@pytest.mark.parametrize(
    ("first_files", "second_files", "has_rebooted", "is_clone"),
    [
        ({UUID: "a"}, {UUID: "b"}, True, True),
        ({UUID: "a", SERIAL: "c"}, {SERIAL: "d"}, True, True),
        ({UUID: "a"}, {UUID: "b"}, False, False),
        ({UUID: "a", SERIAL: "c"}, {UUID: "b", SERIAL: "c"}, True, False),
        ({UUID: "a"}, {SERIAL: "c"}, True, False),
        ({UUID: "a"}, {}, True, False),
        ({}, {UUID: "a"}, True, False),
        (*map(describe_interface, ["00:11:22:33:44:55", "00:11:22:33:44:66"]), True, False),
    ],
)
def test_only_another_boot_with_another_serial_number_takes_a_new_series_id(
    start_sensor, tmp_path, first_files, second_files, has_rebooted, is_clone
):
    path = tmp_path / "flash"
    original_id = start_sensor(tmp_path / "first", first_files)
    if has_rebooted:
        change_marked_boot(path)
    series_id = start_sensor(tmp_path / "second", second_files)
    assert is_copy_id(series_id, original_id) == is_clone
    change_marked_boot(path)
    assert start_sensor(tmp_path / "second", second_files) == series_id


@pytest.mark.parametrize("last_uuid", ["a", "b"])
@pytest.mark.parametrize(("user_files", "reboot_index"), [({}, 0), ({}, 1), ({SERIAL: "c"}, 1)])
def test_start_without_root_keeps_the_stored_uuid(
    start_sensor, tmp_path, user_files, reboot_index, last_uuid
):
    original_id = start_sensor(tmp_path / "root", {UUID: "a"})
    for index, files in enumerate([user_files, {UUID: last_uuid}]):
        if index == reboot_index:
            change_marked_boot(tmp_path / "flash")
        series_id = start_sensor(tmp_path / str(index), files)
    assert is_copy_id(series_id, original_id) == (last_uuid == "b")
