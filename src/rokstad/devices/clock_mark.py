"""What a sensor knows about the time of its unverified samples (`docs/reference/flash.md`)."""

import struct
from typing import NamedTuple

from rokstad.gateway.anchors import Anchor
from rokstad.gateway.offsets import UNKNOWN_ERROR_US, Offset
from rokstad.sensor.nor import CHECKSUM_BYTES, NorDevice, compute_checksum

# Stands for a second that does not exist.
NO_SECOND = -(1 << 62)
# Stands for the offsets of no sample.
NO_INPUT = Offset(-1, 1)

# The fields of `ClockMark`, with those of its anchor and intervals in their order.
_MARK = struct.Struct("<Q21q")
# The byte offset of the mark in sector 0.
_MARK_OFFSET = 3400


class ClockMark(NamedTuple):
    """Seconds are those of the timeline, which `anchor` derives from the local clock `clock_id`."""

    clock_id: int
    anchor: Anchor
    # The bounds of a sample's time minus its second, for this boot's unverified samples.
    input_offset: Offset = NO_INPUT
    # The bounds of link time minus the timeline before `first_end`, apart from drift.
    first_offset: Offset = Offset(0, 0)
    # The last verified second, and then the error of link time and system time minus local time.
    verified_second: int = NO_SECOND
    link_error_us: int = UNKNOWN_ERROR_US
    system_offset_us: int = 0
    # The first of the unverified samples that are stored as link time.
    tail_start: int = NO_SECOND
    # After a reboot: the end of the boot that had `verified_second`, and the start of this one.
    first_end: int = NO_SECOND
    last_start: int = NO_SECOND
    # The longest gap in which the process did not run. Then the longest jump of the clock that
    # fits in it, and the sum of those that fit in the other gaps.
    gap_start: int = 0
    gap_seconds: int = 0
    other_gap_seconds: int = 0

    @property
    def is_measured(self) -> bool:
        """Whether `anchor` is a measurement of link time, and not the guess of a reboot."""
        return self.verified_second != NO_SECOND and self.last_start == NO_SECOND


def read_clock_mark(device: NorDevice) -> ClockMark | None:
    """Return the mark, or None if it has no valid checksum."""
    data = device.read_bytes(0, _MARK_OFFSET, _MARK.size + CHECKSUM_BYTES)
    if not data.endswith(compute_checksum(data[: _MARK.size])):
        return None
    clock_id, *fields = _MARK.unpack_from(data)
    intervals = Offset(*fields[8:10]), Offset(*fields[10:12])
    return ClockMark(clock_id, Anchor(*fields[:8]), *intervals, *fields[12:])


def write_clock_mark(device: NorDevice, mark: ClockMark) -> None:
    body = _MARK.pack(
        mark.clock_id, *mark.anchor, *mark.input_offset, *mark.first_offset, *mark[4:]
    )
    device.overwrite_bytes(0, _MARK_OFFSET, body + compute_checksum(body))
