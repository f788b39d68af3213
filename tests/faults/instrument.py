"""`python -m tests.faults.instrument OFFSET` prints the Unix time plus OFFSET 20 times a second."""

import signal
import sys
import time

if __name__ == "__main__":
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    while True:
        print(f"{time.time() + int(sys.argv[1]):.3f}", flush=True)
        time.sleep(0.05)
