"""`python -m tests.support.wrong_clock SECONDS ARGUMENT...` runs `rokstad` with a wrong clock."""

import sys
import time

if __name__ == "__main__":
    error_ns, read_true_ns = round(float(sys.argv.pop(1)) * 1e9), time.time_ns
    time.time_ns = lambda: read_true_ns() + error_ns
    time.time = lambda: time.time_ns() / 1e9

    from rokstad.cli.main import main

    main()
