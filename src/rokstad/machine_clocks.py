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


def read_raw_us() -> int:
    """Return the oscillator's microseconds, which no time daemon steps or slews."""
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) // 1000


def read_suspended_us() -> int:
    """Return the part of the monotonic time in which the machine was suspended, on Linux."""
    return read_monotonic_us() - time.clock_gettime_ns(time.CLOCK_MONOTONIC) // 1000


def read_system_us() -> int:
    """Return the system clock, in microseconds since 1970."""
    return time.time_ns() // 1000


@functools.cache
def derive_clock_id(scope: str = "") -> int:
    """Return a nonzero id of the monotonic clocks, which differs for each `scope`.

    It is random if the system has no boot id.
    """
    identity = b"".join(path.read_bytes() for path in _IDENTITY_FILES if path.exists())
    if not _IDENTITY_FILES[0].exists():
        identity = secrets.token_bytes(16)
    return int.from_bytes(hashlib.blake2s(identity + scope.encode(), digest_size=8).digest()) | 1
