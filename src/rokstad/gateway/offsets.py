"""Intervals that contain the offset between two clocks."""

import statistics
from collections.abc import Collection
from typing import NamedTuple

from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR

# The error of a time for which no bound is known.
UNKNOWN_ERROR_US = MICROSECONDS << UNKNOWN_TIME_ERROR


class Offset(NamedTuple):
    """The remote clock minus the local clock is within `[low_us, high_us]`."""

    low_us: int
    high_us: int

    @property
    def midpoint_us(self) -> int:
        """The estimate with the least maximum error."""
        return (self.low_us + self.high_us) // 2

    def clamp_estimate(self, estimate_us: int) -> int:
        """Return the possible offset that is nearest to `estimate_us`."""
        return max(self.low_us, min(estimate_us, self.high_us))

    def compute_distance(self, other: "Offset") -> int:
        """Return the least possible difference from `other`, in microseconds."""
        return max(0, self.low_us - other.high_us, other.low_us - self.high_us)

    def compute_error(self, estimate_us: int) -> int:
        """Return the greatest possible difference from `estimate_us`."""
        return max(estimate_us - self.low_us, self.high_us - estimate_us)

    def compute_hull(self, other: "Offset") -> "Offset":
        """Return the least interval that contains this one and `other`."""
        return Offset(min(self.low_us, other.low_us), max(self.high_us, other.high_us))

    def add_interval(self, other: "Offset") -> "Offset":
        """Return the bounds of the sum of this offset and `other`."""
        return Offset(self.low_us + other.low_us, self.high_us + other.high_us)


def create_offset(offset_us: int, error_us: int = 0) -> Offset:
    """Return the offsets within `error_us` of `offset_us`."""
    return Offset(offset_us - error_us, offset_us + error_us)


def measure_offset(remote_us: int, sent_us: int, received_us: int) -> Offset:
    """Return the offset of a clock that read `remote_us` between two local times."""
    return Offset(remote_us - received_us, remote_us - sent_us)


def compute_median_offset(offsets: Collection[Offset]) -> Offset:
    """Return the bounds of the median of `offsets`."""
    return Offset(*(int(statistics.median(bounds)) for bounds in zip(*offsets, strict=True)))


def classify_error(error_us: int) -> int:
    """Return the least `time_error` whose bound, `2**time_error` seconds, covers `error_us`."""
    return min((max(error_us - 1, 0) // MICROSECONDS).bit_length(), UNKNOWN_TIME_ERROR)
