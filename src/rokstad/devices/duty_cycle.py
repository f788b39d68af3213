"""The gateway's own limit on its transmit time. The collector plans to stay within it."""

from collections import deque

from rokstad.protocol.link import MICROSECONDS

# The period over which a duty cycle is measured.
_PERIOD_US = 3600 * MICROSECONDS


class DutyCycle:
    """Admits transmissions while they fill at most `share` of any hour."""

    def __init__(self, share: float) -> None:
        self._available_us = round(share * _PERIOD_US)
        # The end and the duration of each transmission that ended within the last hour.
        self._transmissions: deque[tuple[int, int]] = deque()

    def reserve_airtime(self, start_us: int, duration_us: int) -> bool:
        """Record a transmission and return True, unless it would exceed the limit."""
        end_us, transmissions = start_us + duration_us, self._transmissions
        while transmissions and transmissions[0][0] <= end_us - _PERIOD_US:
            self._available_us += transmissions.popleft()[1]
        if duration_us > self._available_us:
            return False
        self._available_us -= duration_us
        transmissions.append((end_us, duration_us))
        return True

    def shift_time(self, step_us: int) -> None:
        """Keep the transmissions' ages across a step of the clock by `step_us`."""
        self._transmissions = deque(
            (end_us + step_us, duration_us) for end_us, duration_us in self._transmissions
        )
