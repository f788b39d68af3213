"""Runs `rokstad` with the sample log, the boot and the defect that the environment selects."""

import contextlib
import gc
import os
import runpy
import shutil
import signal
import socket
import threading
import time
from pathlib import Path


class SampleLog:
    """The path in the environment, which a clone changes."""

    def open(self, mode):
        return Path(os.environ["SAMPLE_LOG"]).open(mode)


def clone_sensor(*_):
    """Fork a sensor. The child gets a copy of its flash, a socket and an input of its own."""
    from rokstad.devices.sample_input import LiveInput

    stem = Path(os.environ["SAMPLE_LOG"]).with_name("clone").readlink()
    live = next(each for each in gc.get_objects() if isinstance(each, LiveInput))
    shutil.copy(Path(os.environ["SAMPLE_LOG"]).with_suffix(".flash"), stem.with_suffix(".flash"))
    with live._lock:
        if os.fork():
            return
    os.environ["SAMPLE_LOG"] = str(stem.with_suffix(".samples"))
    os.dup2(os.open(stem.with_suffix(".input"), os.O_RDONLY), 0)
    for path in list(Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(FileNotFoundError):
            if str(path.readlink()).endswith(".flash"):
                os.dup2(os.open(stem.with_suffix(".flash"), os.O_RDWR), int(path.name))
            elif str(path.readlink()).startswith("socket:"):
                with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as own:
                    os.dup2(own.fileno(), int(path.name))

    def poll_input():
        while live.poll_lines():
            time.sleep(0.05)

    threading.Thread(target=poll_input, daemon=True).start()


if __name__ == "__main__":
    if boot_number := int(os.environ.get("BOOT_NUMBER", 0)):
        from tests.support.wrong_clock import simulate_boot

        simulate_boot(boot_number)
    if "SAMPLE_LOG" in os.environ:
        from tests.faults.sensor_log import install_sensor_log

        install_sensor_log(SampleLog())
        signal.signal(signal.SIGUSR2, clone_sensor)
    if defect := os.environ.get("DEFECT"):
        from tests.faults.defects import DEFECTS

        DEFECTS[defect].install()
    runpy.run_module("rokstad", run_name="__main__")
