"""The offset of a remote clock from a local one, bounded by the round trip that measured it."""

import statistics
from collections.abc import Collection
from typing import NamedTuple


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


def measure_offset(remote_us: int, sent_us: int, received_us: int) -> Offset:
    """Return the offset of a clock that read `remote_us` between two local times."""
    return Offset(remote_us - received_us, remote_us - sent_us)


def compute_median_offset(offsets: Collection[Offset]) -> Offset:
    """Return the bounds of the median of `offsets`."""
    return Offset(*(int(statistics.median(bounds)) for bounds in zip(*offsets, strict=True)))
