"""Monotonic time minus local time in a flash, from which the next process continues the clock."""

import struct

from rokstad.sensor.nor import CHECKSUM_BYTES, NorDevice, compute_checksum

# The clock's id, and the sum of its slews in microseconds.
_MARK = struct.Struct("<Qq")
# The byte offset of the mark in sector 0.
_MARK_OFFSET = 3880
# A smaller change of the sum is not written.
_MAX_UNSAVED_SLEW_US = 20_000


def read_slew(device: NorDevice, clock_id: int) -> int:
    """Return the saved microseconds, or 0 if `device` has no valid mark of `clock_id`."""
    data = device.read_bytes(0, _MARK_OFFSET, _MARK.size + CHECKSUM_BYTES)
    slew_us: int = _MARK.unpack_from(data)[1]
    return slew_us if data == _encode_mark(clock_id, slew_us) else 0


def save_slew(device: NorDevice, clock_id: int, slew_us: int) -> None:
    """Replace the mark, unless it is within `_MAX_UNSAVED_SLEW_US` of `slew_us`."""
    if abs(slew_us - read_slew(device, clock_id)) > _MAX_UNSAVED_SLEW_US:
        device.overwrite_bytes(0, _MARK_OFFSET, _encode_mark(clock_id, slew_us))


def _encode_mark(clock_id: int, slew_us: int) -> bytes:
    body = _MARK.pack(clock_id, slew_us)
    return body + compute_checksum(body)
