"""A CPU profiler that Python loads into each process that has this directory on its path.

SIGUSR1 starts it. SIGUSR2 writes the CPU seconds per stack to PROFILE_DIRECTORY/PID.profile.
The main thread is sampled on its own CPU clock, and every other thread counts as one stack.
Wall-clock profilers such as py-spy count part of a thread's waits as work.
"""

import ctypes
import json
import os
import signal
import threading
import time
from collections import Counter
from pathlib import Path

_INTERVAL_NANOSECONDS = 4_000_000

_samples: Counter[tuple] = Counter()
_start_seconds: Counter[str] = Counter()
_sample_time = 0.0


def _read_thread_seconds() -> Counter[str]:
    seconds: Counter[str] = Counter()
    for thread in threading.enumerate():
        clock = time.pthread_getcpuclockid(thread.ident)
        seconds[f"thread/{thread.name.partition('_')[0]}"] += time.clock_gettime(clock)
    return seconds


def _record_sample(_signal_number, frame) -> None:
    """Signals during one kernel coalesce, so a sample weighs the time since the last."""
    global _sample_time
    stack, previous_time, _sample_time = [], _sample_time, time.thread_time()
    while frame:
        stack.append((frame.f_code.co_filename, frame.f_code.co_qualname))
        frame = frame.f_back
    _samples[tuple(stack)] += _sample_time - (previous_time or _sample_time)


def _start_sampling(*_arguments) -> None:
    _start_seconds.update(_read_thread_seconds())
    signal.signal(signal.SIGALRM, _record_sample)
    libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
    libc.timer_create(time.CLOCK_THREAD_CPUTIME_ID, None, ctypes.byref(timer))
    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(*[0, _INTERVAL_NANOSECONDS] * 2), None)


def _write_profile(*_arguments) -> None:
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    seconds = _read_thread_seconds() - _start_seconds
    sample_seconds = seconds.pop("thread/MainThread") / _samples.total()
    for stack, count in _samples.items():
        frames = [
            f"{path.rpartition('/rokstad/')[2].removesuffix('.py')}:{function}"
            for path, function in stack
            if "/rokstad/" in path
        ]
        seconds[";".join(frames)] += count * sample_seconds
    path = Path(os.environ["PROFILE_DIRECTORY"], str(os.getpid()))
    path.write_text(json.dumps(seconds))
    path.rename(path.with_suffix(".profile"))


signal.signal(signal.SIGUSR1, _start_sampling)
signal.signal(signal.SIGUSR2, _write_profile)
