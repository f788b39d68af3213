"""An edge collector's part in the vote on link time, for a gateway that reaches no node."""

import ctypes
import secrets
import sys

from rokstad.errors import UnavailableError
from rokstad.gateway.link_time import ClockQuery, ClockReport, RawTime
from rokstad.machine_clocks import derive_clock_id, read_monotonic_us, read_raw_us, read_system_us

# The result of adjtimex(2) for a clock that is not synchronized.
_TIME_ERROR = 5
# The index of `maxerror` among the longs of `struct timex`, and a size that holds that struct.
_MAX_ERROR_INDEX, _TIMEX_LONGS = 3, 64
# The tolerance of the vote. Without updates, the kernel's bound grows by that much in 1,000 s.
_MAX_ERROR_US = 500_000


def has_time_reference() -> bool:
    """Return whether a time daemon has told the kernel that the system clock is right."""
    if sys.platform != "linux":
        return False
    timex = (ctypes.c_long * _TIMEX_LONGS)()
    state = ctypes.CDLL(None).adjtimex(timex)
    return bool(0 <= state < _TIME_ERROR and timex[_MAX_ERROR_INDEX] <= _MAX_ERROR_US)


class EdgeClockVoter:
    """Votes only with a reference: two free-running clocks at a dam can agree and be wrong."""

    def __init__(self, *, trusts_clock: bool) -> None:
        self._trusts_clock, self._incarnation = trusts_clock, secrets.randbits(63)

    @property
    def can_vote(self) -> bool:
        return self._trusts_clock or has_time_reference()

    async def answer_query(self, _query: ClockQuery) -> ClockReport:
        if not self.can_vote:
            raise UnavailableError("its clock has no reference")
        raw = RawTime(derive_clock_id("edge"), read_raw_us())
        return ClockReport(self._incarnation, read_monotonic_us(), read_system_us(), None, 0, raw)
