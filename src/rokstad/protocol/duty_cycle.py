"""A transmitter's share of any hour, as a token bucket that needs no history."""

from rokstad.protocol.link import MICROSECONDS, RadioBudget
from rokstad.structs import compiled_struct

# The bucket holds the allowance of this many seconds, a tenth of an hour.
_BURST_SECONDS = 360


@compiled_struct
class DutyCredit:
    """It fills at nine tenths of the duty cycle, so its depth and rate stay within an hour's limit.

    It starts empty unless it `has_credit`, so that restarts gain no airtime.
    """

    depth_us: int
    _credit_us: int
    _rate_us: int
    _second: int

    def __init__(self, budget: RadioBudget, second: int, *, has_credit: bool = False) -> None:
        duty_us = round(budget.downlink_duty_cycle * MICROSECONDS)
        self._rate_us = duty_us * 9 // 10 if duty_us < MICROSECONDS else duty_us
        # The last packet may overdraw the credit by up to a second.
        self.depth_us = max(_BURST_SECONDS * duty_us - MICROSECONDS, 1)
        self._credit_us, self._second = has_credit * self.depth_us // 2, second

    def get_credit(self, second: int) -> int:
        """Return the microseconds available in `second`. An overdraft is negative."""
        earned_us = max(second + 1 - self._second, 0) * self._rate_us
        return min(self._credit_us + earned_us, self.depth_us)

    def get_credit_share(self, second: int) -> float:
        """Return how full the bucket is in `second`."""
        return self.get_credit(second) / self.depth_us

    def covers_packet(self, second: int, duration_us: int) -> bool:
        """Return whether the bucket is full, or a packet leaves no debt for a restart to erase."""
        return self.get_credit(second) >= min(duration_us, self.depth_us)

    def spend_credit(self, second: int, duration_us: int) -> None:
        """Note a transmission in `second`."""
        self._credit_us, self._second = self.get_credit(second) - duration_us, second + 1
