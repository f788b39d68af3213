"""Runs a `rokstad` command with the patches that the environment variables select."""

import os
import runpy
import time
from pathlib import Path

import numpy as np

from tests.faults.disk import DiskModel

DISK_VARIABLE = "FAULT_RUN_DISK"
CLOCK_VARIABLE = "FAULT_RUN_CLOCK"
FIELD_VARIABLE = "FAULT_RUN_FIELD"
SENSOR_VARIABLE = "FAULT_RUN_SENSOR"
LINK_VARIABLE = "FAULT_RUN_LINK"
DEFECT_VARIABLE = "FAULT_RUN_DEFECT"


def install_clock_offset(path: Path) -> None:
    """Add the seconds in the shared file `path` to `time.time` and `time.time_ns`."""
    offset, get_time_ns = np.memmap(path, np.int64, "r"), time.time_ns
    time.time_ns = lambda: get_time_ns() + int(offset[0]) * 10**9
    time.time = lambda: time.time_ns() / 1e9


if __name__ == "__main__":
    if directory := os.environ.get(DISK_VARIABLE):
        DiskModel(Path(directory)).install_hooks()
    if path := os.environ.get(CLOCK_VARIABLE):
        install_clock_offset(Path(path))
    if directory := os.environ.get(FIELD_VARIABLE):
        from tests.faults.faulty_field import install_field_faults
        from tests.faults.schedules import install_schedule_log
        from tests.faults.stale_sensors import install_stale_senders

        install_field_faults(Path(directory))
        install_stale_senders(Path(directory))
        install_schedule_log(Path(directory))
    if path := os.environ.get(SENSOR_VARIABLE):
        from tests.faults.sensor_log import install_sensor_log

        install_sensor_log(Path(path))
    if directory := os.environ.get(LINK_VARIABLE):
        from tests.faults.schedules import install_device_schedule_log

        install_device_schedule_log(Path(directory))
    if defect := os.environ.get(DEFECT_VARIABLE):
        from tests.faults.defects import DEFECTS

        DEFECTS[defect].install()
    runpy.run_module("rokstad", run_name="__main__")
