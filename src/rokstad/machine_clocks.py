"""A machine's clocks."""

import functools
import hashlib
import secrets
import time
from pathlib import Path

# The monotonic clock that continues while the machine is suspended, on Linux and on macOS.
_MONOTONIC_CLOCK: int = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
# On Linux, the boot and the time namespace determine the origin of the monotonic clock.
_IDENTITY_FILES = (Path("/proc/sys/kernel/random/boot_id"), Path("/proc/self/timens_offsets"))


def read_monotonic_us() -> int:
    """Return the microseconds since the machine booted."""
    return time.clock_gettime_ns(_MONOTONIC_CLOCK) // 1000


class LocalClock:
    """The machine's oscillator plus its suspends. No time daemon steps or slews it."""

    def __init__(self) -> None:
        self._suspended_us = _read_suspended_us()

    def read_time_us(self) -> int:
        # A delay between the two reads of `_read_suspended_us` can only lower its result.
        self._suspended_us = max(self._suspended_us, _read_suspended_us())
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) // 1000 + self._suspended_us


def _read_suspended_us() -> int:
    """The raw clock stops in a suspend on Linux. On macOS it continues, and this is 0."""
    return read_monotonic_us() - time.clock_gettime_ns(time.CLOCK_MONOTONIC) // 1000


def read_system_us() -> int:
    """Return the system clock, in microseconds since 1970."""
    return time.time_ns() // 1000


@functools.cache
def derive_clock_id() -> int:
    """Return a nonzero id of the monotonic clocks. It is random if the system has no boot id."""
    identity = b"".join(path.read_bytes() for path in _IDENTITY_FILES if path.exists())
    if not _IDENTITY_FILES[0].exists():
        identity = secrets.token_bytes(16)
    return int.from_bytes(hashlib.blake2s(identity, digest_size=8).digest()) | 1
