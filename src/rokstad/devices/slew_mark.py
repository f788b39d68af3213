"""Monotonic time minus local time in a flash, from which the next process continues the clock."""

import struct

from rokstad.devices.local_clock import ClockState, compute_slew
from rokstad.sensor.nor import CHECKSUM_BYTES, NorDevice, compute_checksum

# The clock's id, and the fields of `ClockState`.
_MARK = struct.Struct("<Q4q")
# The byte offset of the mark in sector 0.
_MARK_OFFSET = 3880
# A smaller change of the sum is not written.
_MAX_UNSAVED_SLEW_US = 20_000
# An older mark is rewritten, since a slew after it must exceed the drift that its age allows.
_MAX_MARK_AGE_US = 60_000_000


def read_slew_mark(device: NorDevice, clock_id: int) -> ClockState | None:
    """Return the saved state, or None if `device` has no valid mark of `clock_id`."""
    data = device.read_bytes(0, _MARK_OFFSET, _MARK.size + CHECKSUM_BYTES)
    state = ClockState(*_MARK.unpack_from(data)[1:])
    return state if data == _encode_mark(clock_id, state) else None


def read_slew(device: NorDevice, clock_id: int, until: ClockState) -> int:
    """Return the microseconds of slew from the first process on `device` to `until`."""
    saved = read_slew_mark(device, clock_id)
    return saved.slew_us + compute_slew(saved, until) if saved else 0


def save_slew_mark(device: NorDevice, clock_id: int, state: ClockState) -> None:
    """Replace the mark, unless it is recent and its sum is within `_MAX_UNSAVED_SLEW_US`."""
    saved = read_slew_mark(device, clock_id)
    if (
        saved is None
        or abs(state.slew_us - saved.slew_us) > _MAX_UNSAVED_SLEW_US
        or abs(state.monotonic_us - saved.monotonic_us) > _MAX_MARK_AGE_US
    ):
        device.overwrite_bytes(0, _MARK_OFFSET, _encode_mark(clock_id, state))


def _encode_mark(clock_id: int, state: ClockState) -> bytes:
    body = _MARK.pack(clock_id, *state)
    return body + compute_checksum(body)
