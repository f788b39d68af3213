"""The C sensor's POSIX host, with a gateway that sends no beacons."""

import shutil
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress

import numpy as np
import pytest

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.devices.datagram import (
    TimeReply,
    decode_datagram,
    derive_datagram_key,
    encode_datagram,
)
from rokstad.devices.device_files import write_device_files
from rokstad.devices.file_flash import FileDevice
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.sensor.flash import Flash, UnformattedFlashError
from tests.support.cluster import wait_until
from tests.support.firmware import FIRMWARE, run_compiler
from tests.support.timeline import list_time_errors

SENSORS = (SensorInfo("a", "d", "l", "k", address=0),)
CONFIG = LinkConfig("l", SENSORS, bytes(32), budget=RADIO_PROFILES["fsk"])
SUSPEND_SECONDS = 100
# Once the file `resumed` exists, the clocks read as Linux's do after a suspend.
CLOCK_SOURCE = f"""
#include <time.h>
#include <unistd.h>
int __real_clock_gettime(clockid_t clock_id, struct timespec *now);
int __wrap_clock_gettime(clockid_t clock_id, struct timespec *now) {{
    int status = __real_clock_gettime(clock_id, now);
    int is_stopped = clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_MONOTONIC_RAW;
    if (!is_stopped && !access("resumed", F_OK)) now->tv_sec += {SUSPEND_SECONDS};
    return status;
}}
"""


@pytest.fixture(scope="module")
def start_sensor(tmp_path_factory):
    def start_process(flash_path, gateway_socket=None):
        address = (gateway_socket or gateway).getsockname()
        command = [directory / "sensor", path, flash_path, *map(str, address)]
        return subprocess.Popen(
            command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0, cwd=flash_path.parent
        )

    directory = tmp_path_factory.mktemp("posix")
    (directory / "suspend.c").write_text(CLOCK_SOURCE)
    sources = *FIRMWARE.glob("posix/*.c"), "suspend.c"
    run_compiler(directory, *sources, "-Wl,--wrap=clock_gettime", "-lm", "-pthread", "-o", "sensor")
    (path,) = write_device_files(CONFIG, directory)
    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        yield start_process


def test_samples_after_a_suspend_keep_their_distance_from_earlier_ones(start_sensor, tmp_path):
    def find_sample(symbol):
        """Write one line, and return the seconds of the flash that have `symbol`."""
        process.stdin.write(f"{0.0999 * symbol}\n".encode())
        with shutil.copy(path, tmp_path / "copy").open("r+b") as file:
            try:
                flash = Flash(FileDevice(file), 0)
            except UnformattedFlashError:
                return []
            if not flash.has_unstamped_samples:
                return []
            flash.stamp_samples(flash._head.clock_id, 0, 0)
            return np.flatnonzero(flash.read_block(*flash.bounds) == symbol).tolist()

    with start_sensor(path := tmp_path / "flash") as process:
        try:
            wait_until(lambda: path.exists() and path.stat().st_size, 30)
            earlier_seconds = wait_until(lambda: find_sample(10), 30)
            (tmp_path / "resumed").touch()
            later_seconds = wait_until(lambda: find_sample(20), 30)
        finally:
            process.kill()
    assert later_seconds[0] - earlier_seconds[0] >= SUSPEND_SECONDS - 1


def open_gateway_socket():
    gateway_socket = socket.socket(type=socket.SOCK_DGRAM)
    gateway_socket.bind(("127.0.0.1", 0))
    gateway_socket.settimeout(30)
    return gateway_socket


@pytest.fixture
def gateway_socket():
    with open_gateway_socket() as gateway_socket:
        yield gateway_socket


def serve_link_time(gateway_socket, seconds, offset_seconds, error_us=0):
    """Reply with the monotonic time plus `offset_seconds`, or not at all if that is None."""
    key, end_time = derive_datagram_key(CONFIG.derive_beacon_key()), time.monotonic() + seconds
    gateway_socket.settimeout(0.1)
    while time.monotonic() < end_time:
        with suppress(TimeoutError):
            data, address = gateway_socket.recvfrom(1024)
            if offset_seconds is not None:
                link_us = round((time.monotonic() + offset_seconds) * 1e6)
                reply = TimeReply(decode_datagram(data, key).nonce, link_us, link_us, error_us)
                gateway_socket.sendto(encode_datagram(reply, key), address)


def wait_for_stamps(gateway_socket, path, offset_seconds, error_us=0):
    """Return the symbols and their time errors, once they reach the present link time."""

    def read_flash():
        serve_link_time(gateway_socket, 1, offset_seconds, error_us)
        with shutil.copy(path, path.with_name("copy")).open("r+b") as file:
            flash = Flash(FileDevice(file), 0)
            if flash.bounds and flash.bounds.next_second > time.monotonic() + offset_seconds - 2:
                return flash.read_block(*flash.bounds), list_time_errors(flash)
        return None

    # The flash is formatted before the first subscription.
    gateway_socket.settimeout(30)
    gateway_socket.recv(1024)
    return wait_until(read_flash, 60)


def write_lines_in_outage(gateway_socket, process):
    for _ in range(4):
        serve_link_time(gateway_socket, 1, None)
        process.stdin.write(b"0\n")
    serve_link_time(gateway_socket, 2, None)


@contextmanager
def run_sensor(start_sensor, *arguments):
    with start_sensor(*arguments) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(("pause_seconds", "expected"), [(0, 0), (20, 4)])
@pytest.mark.parametrize("has_restart", [False, True])
def test_samples_of_an_outage_are_kept_with_their_time_error(
    start_sensor, gateway_socket, tmp_path, pause_seconds, expected, has_restart
):
    with ExitStack() as stack:
        arguments = start_sensor, (path := tmp_path / "flash"), gateway_socket
        process = stack.enter_context(run_sensor(*arguments))
        wait_for_stamps(gateway_socket, path, 1000)
        write_lines_in_outage(gateway_socket, process)
        if has_restart:
            stack.close()
            stack.enter_context(run_sensor(*arguments))
            serve_link_time(gateway_socket, 3, 1000 + pause_seconds)
        symbols, errors = wait_for_stamps(gateway_socket, path, 1000 + pause_seconds)
    assert OVERWRITTEN not in symbols and set(errors[symbols == 0]) == {expected}


def test_error_of_link_time_is_recorded_and_a_future_flash_exits(
    start_sensor, gateway_socket, tmp_path
):
    with run_sensor(start_sensor, path := tmp_path / "flash", gateway_socket) as process:
        _, errors = wait_for_stamps(gateway_socket, path, 1000, error_us=5_000_000)
        assert set(errors) == {3}
        wait_until(lambda: serve_link_time(gateway_socket, 1, 0) or process.poll() is not None, 30)
        assert process.returncode == 1 and b"after link time" in process.stderr.read()
