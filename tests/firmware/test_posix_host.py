"""The C sensor's POSIX host, with a gateway that sends no beacons."""

import shutil
import socket
import subprocess
import time
from contextlib import suppress

import numpy as np
import pytest

from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.devices import slew_mark
from rokstad.devices.datagram import (
    TimeReply,
    decode_datagram,
    derive_datagram_key,
    encode_datagram,
)
from rokstad.devices.device_files import write_device_files
from rokstad.devices.file_flash import FileDevice
from rokstad.devices.local_clock import ClockState
from rokstad.gateway.reference_clocks import ClockReference, encode_references
from rokstad.machine_clocks import read_monotonic_us
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.sensor.flash import Flash, UnformattedFlashError
from tests.support.cluster import wait_until
from tests.support.firmware import FIRMWARE, run_compiler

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
    if (clock_id != CLOCK_MONOTONIC && !access("resumed", F_OK)) now->tv_sec += {SUSPEND_SECONDS};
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


def test_a_copied_flash_takes_a_related_series_id_once(start_sensor, tmp_path):
    def run_sensor(path):
        pipe_recording(start_sensor(path))
        with path.open("r+b") as file:
            device = FileDevice(file)
            device.write_mark()
            (flash := Flash(device)).append_symbols(0, np.array([7]))
            return flash.series_id, device.read_inherited_count()

    original_id, _ = run_sensor(tmp_path / "flash")
    copy_id, inherited_count = run_sensor(shutil.copy(tmp_path / "flash", tmp_path / "copy"))
    assert 0 < original_id ^ copy_id < 1 << 16 and inherited_count
    assert run_sensor(tmp_path / "copy") == (copy_id, inherited_count)


def test_samples_after_a_suspend_keep_their_distance_from_earlier_ones(start_sensor, tmp_path):
    def find_sample(symbol):
        """Write one line, and return the seconds of the flash that have `symbol`."""
        process.stdin.write(f"{0.0999 * symbol}\n".encode())
        with shutil.copy(path, tmp_path / "copy").open("r+b") as file:
            try:
                flash = Flash(FileDevice(file))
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


def answer_subscriptions(gateway_socket, count, offset_seconds, references=b""):
    """Reply with the monotonic time plus `offset_seconds`, or not at all if that is None."""
    key = derive_datagram_key(CONFIG.derive_beacon_key())
    for _ in range(count):
        data, address = gateway_socket.recvfrom(1024)
        if offset_seconds is not None:
            link_us = round((time.monotonic() + offset_seconds) * 1e6)
            reply = TimeReply(decode_datagram(data, key).nonce, link_us, link_us, references)
            gateway_socket.sendto(encode_datagram(reply, key), address)


def test_pause_in_an_outage_makes_its_samples_lost_and_a_future_flash_exits(
    start_sensor, gateway_socket, tmp_path
):
    def read_current_symbols(offset_seconds):
        answer_subscriptions(gateway_socket, 1, offset_seconds)
        with shutil.copy(path, tmp_path / "copy").open("r+b") as file:
            flash = Flash(FileDevice(file))
            if flash.bounds and flash.bounds.next_second > time.monotonic() + offset_seconds - 5:
                return flash.read_block(*flash.bounds).tolist()
        return None

    def has_exited():
        with suppress(TimeoutError):
            answer_subscriptions(gateway_socket, 1, 0)
        return process.poll() is not None

    with start_sensor(path := tmp_path / "flash", gateway_socket) as process:
        try:
            wait_until(lambda: read_current_symbols(1000), 60)
            answer_subscriptions(gateway_socket, 1, None)
            for _ in range(3):
                process.stdin.write(b"0\n")
                answer_subscriptions(gateway_socket, 1, None)
            symbols = wait_until(lambda: read_current_symbols(1020), 60)
            assert 0 not in symbols and symbols.count(OVERWRITTEN) >= 24
            gateway_socket.settimeout(1)
            wait_until(has_exited, 30)
            assert process.returncode == 1 and b"after link time" in process.stderr.read()
        finally:
            process.kill()


@pytest.mark.parametrize(("step_seconds", "has_references"), [(-1, False), (20, True)])
def test_step_of_link_time_in_an_outage_keeps_the_backlog(
    start_sensor, gateway_socket, tmp_path, step_seconds, has_references
):
    def read_stamped_symbols(offset_seconds):
        references = encode_references([ClockReference(1, offset_seconds * 1_000_000)])
        answer_subscriptions(
            gateway_socket, 3, offset_seconds, references if has_references else b""
        )
        with shutil.copy(path, tmp_path / "copy").open("r+b") as file:
            flash = Flash(FileDevice(file))
            if flash.bounds and not flash.has_unstamped_samples:
                return flash.read_block(*flash.bounds).tolist()
        return None

    with start_sensor(path := tmp_path / "flash", gateway_socket) as process:
        try:
            wait_until(lambda: read_stamped_symbols(1000), 60)
            for _ in range(3):
                process.stdin.write(b"0\n")
                answer_subscriptions(gateway_socket, 1, None)
            assert 0 in wait_until(lambda: read_stamped_symbols(1000 + step_seconds), 60)
        finally:
            process.kill()


def read_current_symbols(gateway_socket, path, offset_seconds):
    """Answer one subscription. Return the flash's symbols if they reach the present link time."""
    answer_subscriptions(gateway_socket, 1, offset_seconds)
    with shutil.copy(path, path.with_name("copy")).open("r+b") as file:
        flash = Flash(FileDevice(file))
        if flash.bounds and flash.bounds.next_second > time.monotonic() + offset_seconds - 2:
            return flash.read_block(*flash.bounds).tolist()
    return None


@pytest.mark.parametrize("pause_seconds", [0, 20])
def test_chmod_in_an_outage_keeps_its_samples_unless_the_clock_paused(
    start_sensor, gateway_socket, tmp_path, pause_seconds
):
    with start_sensor(path := tmp_path / "flash", gateway_socket) as process:
        try:
            wait_until(lambda: read_current_symbols(gateway_socket, path, 1000), 60)
            for _ in range(2):
                answer_subscriptions(gateway_socket, 1, None)
                process.stdin.write(b"0\n")
            answer_subscriptions(gateway_socket, 2, None)
        finally:
            process.kill()
    time.sleep(2.1)
    path.chmod(0o640)
    offset_seconds = 1000 + pause_seconds
    with start_sensor(path, gateway_socket) as process:
        try:
            symbols = wait_until(
                lambda: read_current_symbols(gateway_socket, path, offset_seconds), 60
            )
        finally:
            process.kill()
    assert OVERWRITTEN in symbols and (0 in symbols) == (not pause_seconds)


def test_pause_after_a_start_in_an_outage_makes_its_samples_lost(
    start_sensor, gateway_socket, tmp_path
):
    with start_sensor(path := tmp_path / "flash", gateway_socket) as process:
        try:
            wait_until(lambda: read_current_symbols(gateway_socket, path, 1000), 60)
            answer_subscriptions(gateway_socket, 1, 1000)
        finally:
            process.kill()
    with start_sensor(path, gateway_socket) as process:
        try:
            for _ in range(2):
                answer_subscriptions(gateway_socket, 1, None)
                process.stdin.write(b"0\n")
            answer_subscriptions(gateway_socket, 1, None)
            symbols = wait_until(lambda: read_current_symbols(gateway_socket, path, 1020), 60)
        finally:
            process.kill()
    assert OVERWRITTEN in symbols and 0 not in symbols


def test_line_after_a_subscription_belongs_to_a_later_sample(
    start_sensor, gateway_socket, tmp_path
):
    """The reply to that subscription cannot show a pause before the line."""
    time.sleep((100_000 - read_monotonic_us()) % MICROSECONDS / MICROSECONDS)
    first_second = read_monotonic_us() // MICROSECONDS + 1
    with start_sensor(path := tmp_path / "flash", gateway_socket) as process:
        try:
            for symbol in range(1, 6):
                answer_subscriptions(gateway_socket, 1, None)
                process.stdin.write(f"{0.0999 * symbol}\n".encode())
            answer_subscriptions(gateway_socket, 1, None)
        finally:
            process.kill()
    with path.open("r+b") as file:
        flash = Flash(FileDevice(file))
        flash.stamp_samples(flash.clock_id, 0, 0)
        symbols = flash.read_block(*flash.bounds)
    (indices,) = np.nonzero(~np.isin(symbols, [MISSING, OVERWRITTEN]))
    assert min(flash.bounds.first_second + indices - symbols[indices]) >= first_second


def test_backward_slew_is_excluded_although_the_downtime_had_a_suspend(start_sensor, tmp_path):
    def run_sensor():
        with open_gateway_socket() as gateway_socket, start_sensor(path, gateway_socket) as process:
            try:
                answer_subscriptions(gateway_socket, 1, None)
            finally:
                process.kill()

    path, slew_us, suspend_us = tmp_path / "flash", -3 * MICROSECONDS, 3600 * MICROSECONDS
    run_sensor()
    with path.open("r+b") as file:
        device, elapsed_us = FileDevice(file), 100 * MICROSECONDS
        clock_id = int.from_bytes(device.read_bytes(0, slew_mark._MARK_OFFSET, 8), "little")
        now = slew_mark.read_slew_mark(device, clock_id)
        monotonic_us = now.monotonic_us - elapsed_us - slew_us - suspend_us
        earlier = ClockState(
            0, monotonic_us, now.raw_us - elapsed_us, now.suspended_us - suspend_us
        )
        device.write_mark()
        slew_mark.save_slew_mark(device, clock_id, earlier)
        run_sensor()
        later = slew_mark.read_slew_mark(device, clock_id)
    assert later.slew_us == pytest.approx(slew_us, abs=100_000)
