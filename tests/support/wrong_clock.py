"""`python -m tests.support.wrong_clock SECONDS ARGUMENT...` runs `rokstad` with a wrong clock.

SIGUSR1 pauses the process for `PAUSE_SECONDS` together with its clocks, like a virtual machine.
With `BOOT_NUMBER` in the environment, it runs as in another boot, without a time reference.
"""

import os
import signal
import sys
import time

PAUSE_SECONDS = 4


def pause_machine(*_):
    read_clock_ns, read_system_ns = time.clock_gettime_ns, time.time_ns
    start_ns = read_clock_ns(time.CLOCK_BOOTTIME)
    # Other threads keep running.
    time.clock_gettime_ns = lambda _: start_ns
    time.sleep(PAUSE_SECONDS)
    pause_ns = read_clock_ns(time.CLOCK_BOOTTIME) - start_ns
    time.clock_gettime_ns = lambda clock: read_clock_ns(clock) - pause_ns
    time.time_ns = lambda: read_system_ns() - pause_ns


def simulate_boot(boot_number):
    from rokstad import machine_clocks
    from rokstad.edge import clock_voter

    read_clock_ns = time.clock_gettime_ns
    time.clock_gettime_ns = lambda clock: read_clock_ns(clock) + boot_number * 1_234_567_890_123
    machine_clocks.derive_clock_id = lambda: boot_number
    clock_voter.has_time_reference = lambda: False


if __name__ == "__main__":
    error_ns, read_true_ns = round(float(sys.argv.pop(1)) * 1e9), time.time_ns
    time.time_ns = lambda: read_true_ns() + error_ns
    time.time = lambda: time.time_ns() / 1e9
    signal.signal(signal.SIGUSR1, pause_machine)
    if boot_number := int(os.environ.get("BOOT_NUMBER", 0)):
        simulate_boot(boot_number)

    from rokstad.cli.main import main

    main()
