"""The C and the Python sensor as processes, while a time daemon slews their machine's clocks."""

import os
import select
import socket
import subprocess
import time
from contextlib import ExitStack

import numpy as np

from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.devices.device_files import write_device_files
from rokstad.devices.file_flash import FileDevice
from rokstad.sensor.flash import Flash
from tests.firmware.test_posix_host import CONFIG
from tests.support.cluster import ROKSTAD
from tests.support.firmware import FIRMWARE, run_compiler

# The monotonic clock is 10% slower than the raw one, which is the limit of Linux.
SLEW_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *now) {
    int status = syscall(SYS_clock_gettime, clock_id, now);
    long slewed_ns = (now->tv_sec * 1000000000 + now->tv_nsec) / 10 * 9;
    struct timespec slewed = {slewed_ns / 1000000000, slewed_ns % 1000000000};
    if (clock_id == CLOCK_BOOTTIME || clock_id == CLOCK_MONOTONIC) *now = slewed;
    return status;
}
"""


def run_sensors(commands, environment, subscription_count, start_time):
    """Pipe the elapsed time to each sensor, until all have sent `subscription_count`."""
    with ExitStack() as stack:
        processes, counts = [], {}
        for command in commands:
            gateway = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            gateway.bind(("127.0.0.1", 0))
            arguments = [*command[:-1], command[-1].format(port=gateway.getsockname()[1])]
            process = subprocess.Popen(arguments, env=environment, stdin=subprocess.PIPE, bufsize=0)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            counts[gateway] = 0
        while min(counts.values()) < subscription_count:
            assert time.monotonic() < start_time + 120
            for process in processes:
                process.stdin.write(b"%.3f\n" % (time.monotonic() - start_time))
            for gateway in select.select(list(counts), [], [], 0.05)[0]:
                gateway.recv(1024)
                counts[gateway] += 1


def test_slew_and_restart_keep_the_distances_between_samples(tmp_path):
    (tmp_path / "slew.c").write_text(SLEW_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "slew.c", "-o", "slew.so"], cwd=tmp_path, check=True)
    run_compiler(tmp_path, *FIRMWARE.glob("posix/*.c"), "-lm", "-pthread", "-o", "sensor")
    (path,) = write_device_files(CONFIG, tmp_path)
    flash_paths = tmp_path / "c.flash", path.with_suffix(".flash")
    commands = (
        [tmp_path / "sensor", path, flash_paths[0], "127.0.0.1", "{port}"],
        [*ROKSTAD, "sensor", path, "--gateway", "127.0.0.1:{port}"],
    )
    environment = {**os.environ, "LD_PRELOAD": str(tmp_path / "slew.so")}
    start_time = time.monotonic()
    # A sample without a reply has up to four subscriptions.
    for subscription_count in (48, 16):
        run_sensors(commands, environment, subscription_count, start_time)
    errors_seconds = []
    for flash_path in flash_paths:
        with flash_path.open("r+b") as file:
            flash = Flash(FileDevice(file), 0)
            flash.stamp_samples(flash.clock_id, 0, 0)
            symbols = flash.read_block(*flash.bounds)
        seconds = np.flatnonzero(~np.isin(symbols, [MISSING, OVERWRITTEN]))
        offsets = 0.0999 * symbols[seconds] - seconds
        errors_seconds.append(abs(np.median(offsets[-3:]) - np.median(offsets[:3])))
    assert all(error < 0.7 for error in errors_seconds), errors_seconds
