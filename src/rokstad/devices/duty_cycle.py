"""The gateway's own limit on its transmit time. The collector plans to stay within it."""

import errno
import math
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import structlog

from rokstad.errors import InvalidInputError
from rokstad.protocol.link import MICROSECONDS
from rokstad.storage.private_files import write_private_file

# The period over which a duty cycle is measured.
_PERIOD_US = 3600 * MICROSECONDS
# The stored transmissions lack at most this share of an hour's allowance.
_UNSTORED_SHARE = 0.01

# The link time of a transmission's end, and its duration, in microseconds.
Transmission = tuple[int, int]


class _AirtimeFile(msgspec.Struct, frozen=True):
    version: Literal[1]
    transmissions: Sequence[Transmission]


class DutyCycle:
    """Admits transmissions while they fill at most `share` of any hour.

    `stored` is what the previous process last passed to `store_transmissions`. Unless it
    `has_credit`, the transmissions also fill at most `share` of the time since the first request,
    so that restarts gain no airtime while nothing can be stored.
    """

    def __init__(
        self,
        share: float,
        stored: Sequence[Transmission] = (),
        store_transmissions: Callable[[Sequence[Transmission]], None] = lambda _: None,
        *,
        has_credit: bool = True,
    ) -> None:
        self._share, self._has_credit = share, has_credit
        # The time from which airtime has been earned and not yet used, or None before a request.
        self._credit_start_us: int | None = None
        self._available_us = round(share * _PERIOD_US)
        self._max_unstored_us = round(_UNSTORED_SHARE * self._available_us)
        self._unstored_us = math.inf
        self._stored, self._store_transmissions = stored, store_transmissions
        # Those that ended within the last hour.
        self._transmissions: deque[Transmission] = deque()

    def reserve_airtime(self, start_us: int, duration_us: int) -> bool:
        """Record a transmission and return True, unless it would exceed the limit."""
        end_us, transmissions = start_us + duration_us, self._transmissions
        if self._stored:
            self._inherit_transmissions(start_us)
        while transmissions and transmissions[0][0] <= end_us - _PERIOD_US:
            self._available_us += transmissions.popleft()[1]
        if duration_us > self._available_us or not self._spend_credit(start_us, duration_us):
            return False
        self._unstored_us += duration_us
        if self._unstored_us > self._max_unstored_us:
            self._store_transmissions([*transmissions, (end_us, duration_us)])
            self._unstored_us = 0
        self._available_us -= duration_us
        transmissions.append((end_us, duration_us))
        return True

    def shift_time(self, step_us: int) -> None:
        """Keep the transmissions' ages across a step of the clock by `step_us`."""
        self._transmissions = deque(
            (end_us + step_us, duration_us) for end_us, duration_us in self._transmissions
        )
        if self._credit_start_us is not None:
            self._credit_start_us += step_us

    def _spend_credit(self, start_us: int, duration_us: int) -> bool:
        if self._has_credit:
            return True
        if self._credit_start_us is None:
            self._credit_start_us = start_us
        earned_at_us = self._credit_start_us + math.ceil(duration_us / self._share)
        if earned_at_us > start_us:
            return False
        self._credit_start_us = earned_at_us
        return True

    def _inherit_transmissions(self, now_us: int) -> None:
        """Count the stored transmissions, and the most that can have followed them."""
        for end_us, duration_us in (*self._stored, (now_us, self._max_unstored_us)):
            self._transmissions.append((min(end_us, now_us), duration_us))
            self._available_us -= duration_us
        self._stored = ()


def _is_disk_fault(error: OSError, path: Path) -> bool:
    """Return whether the disk is full, or has become read-only since `path` was written."""
    is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
    return is_full or (error.errno == errno.EROFS and path.exists())


def load_duty_cycle(share: float, path: Path) -> DutyCycle:
    """Return a limit that continues from the airtime file `path`, and keeps it current."""

    def write_file(transmissions: Sequence[Transmission]) -> None:
        write_private_file(path, msgspec.json.encode(_AirtimeFile(1, transmissions)))

    def log_failure(error: OSError) -> None:
        structlog.get_logger().error("airtime_not_stored", path=str(path), error=str(error))

    def store_transmissions(transmissions: Sequence[Transmission]) -> None:
        try:
            write_file(transmissions)
        except OSError as error:
            # A full disk must not stop collection. The limit still holds until a restart.
            log_failure(error)

    if share == 1:
        return DutyCycle(share)
    stored: Sequence[Transmission] = ()
    try:
        if path.exists():
            stored = msgspec.json.decode(path.read_bytes(), type=_AirtimeFile).transmissions
        write_file(stored)
    except (OSError, msgspec.DecodeError) as error:
        if isinstance(error, OSError) and _is_disk_fault(error, path):
            log_failure(error)
            return DutyCycle(share, stored, store_transmissions, has_credit=False)
        raise InvalidInputError(f"--airtime-file: cannot use {path}: {error}") from error
    return DutyCycle(share, stored, store_transmissions)
