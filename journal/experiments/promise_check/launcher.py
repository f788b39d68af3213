"""Runs `rokstad` with the sample log, the boot and the defect that the environment selects."""

import os
import runpy
from pathlib import Path

if __name__ == "__main__":
    if boot_number := int(os.environ.get("BOOT_NUMBER", 0)):
        from tests.support.wrong_clock import simulate_boot

        simulate_boot(boot_number)
    if path := os.environ.get("SAMPLE_LOG"):
        from tests.faults.sensor_log import install_sensor_log

        install_sensor_log(Path(path))
    if defect := os.environ.get("DEFECT"):
        from tests.faults.defects import DEFECTS

        DEFECTS[defect].install()
    runpy.run_module("rokstad", run_name="__main__")
