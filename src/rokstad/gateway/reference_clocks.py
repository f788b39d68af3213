"""Link time's offsets from the oscillators of the gateway and the voters.

A step of link time changes all of these offsets, and a fault of a sensor's clock changes none.
`docs/devices.md` specifies the encoding, in which the gateway's oscillator is the first.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

# The limit of the references in a time reply: the gateway and three voters.
MAX_REFERENCE_COUNT = 4
# The fields of `ClockReference`.
_REFERENCE = struct.Struct(">Qq")
# The size of the encoded references. Unused entries are zero.
REFERENCES_BYTES = MAX_REFERENCE_COUNT * _REFERENCE.size


class ClockReference(NamedTuple):
    """Link time minus the raw clock `clock_id`, which identifies one boot of a machine."""

    clock_id: int
    offset_us: int


def encode_references(references: Sequence[ClockReference]) -> bytes:
    """Return `REFERENCES_BYTES` bytes with the first `MAX_REFERENCE_COUNT` references."""
    data = b"".join(_REFERENCE.pack(*each) for each in references[:MAX_REFERENCE_COUNT])
    return data.ljust(REFERENCES_BYTES, b"\0")


def measure_offset_changes(earlier: bytes, later: bytes) -> dict[int, int]:
    """Return the change in microseconds for each clock that both have, by index in `earlier`."""
    offsets_us = dict(_REFERENCE.iter_unpack(later))
    return {
        index: offsets_us[clock_id] - offset_us
        for index, (clock_id, offset_us) in enumerate(_REFERENCE.iter_unpack(earlier))
        if clock_id and clock_id in offsets_us
    }
