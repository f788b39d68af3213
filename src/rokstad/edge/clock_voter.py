"""An edge collector's part in the vote on link time, for a gateway that reaches no node."""

import ctypes
import sys
from collections.abc import Collection

from rokstad.gateway.clock_messages import ClockQuery, ClockReport, EstablishedTimes
from rokstad.machine_clocks import read_monotonic_us, read_system_us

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
    """Verifies link time only with a reference: free-running clocks can agree and be wrong."""

    def __init__(self, links: Collection[str], *, trusts_clock: bool) -> None:
        self._links, self._trusts_clock = links, trusts_clock
        self._established = EstablishedTimes()

    @property
    def can_vote(self) -> bool:
        return self._trusts_clock or has_time_reference()

    async def answer_query(self, query: ClockQuery) -> ClockReport:
        now_us = read_monotonic_us()
        if query.link in self._links:
            self._established.record_query(query, now_us)
        return self._established.create_report(
            query.link, now_us, read_system_us(), has_reference=self.can_vote
        )
