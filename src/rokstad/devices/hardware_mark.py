"""The machine that last used a flash file, which shows a clone of a whole disk."""

import struct
import zlib
from pathlib import Path
from typing import NamedTuple

from rokstad.machine_clocks import derive_clock_id
from rokstad.sensor.nor import CHECKSUM_BYTES, NorDevice, compute_checksum

SYSFS_DIRECTORY = Path("/sys")

# The fields of `HardwareMark`.
_MARK = struct.Struct("<QII")
# The byte offset of the mark in sector 0.
_MARK_OFFSET = 3800


class HardwareMark(NamedTuple):
    """A machine's boot, and the CRC-32 of each of its serial numbers, or 0 if it is unreadable."""

    clock_id: int
    product_id: int
    device_tree_id: int


def create_hardware_mark() -> HardwareMark:
    """Return the mark of this machine. It has ids only on Linux."""
    return HardwareMark(
        derive_clock_id(),
        _read_hardware_id("class/dmi/id/product_uuid"),
        _read_hardware_id("firmware/devicetree/base/serial-number"),
    )


def read_hardware_mark(device: NorDevice) -> HardwareMark | None:
    """Return the stored mark, or None if its checksum is invalid."""
    data = device.read_bytes(0, _MARK_OFFSET, _MARK.size + CHECKSUM_BYTES)
    mark = HardwareMark(*_MARK.unpack_from(data))
    return mark if data == _encode_mark(mark) else None


def write_hardware_mark(device: NorDevice, mark: HardwareMark) -> None:
    """Replace the stored mark."""
    device.overwrite_bytes(0, _MARK_OFFSET, _encode_mark(mark))


def update_hardware_mark(device: NorDevice, own: HardwareMark) -> None:
    """Store `own`, but keep the ids of this machine that only an earlier process could read."""
    stored = read_hardware_mark(device)
    if stored is None or is_other_machine(device, own):
        write_hardware_mark(device, own)
    elif any(own[1:]):
        ids = (own_id or stored_id for own_id, stored_id in zip(own[1:], stored[1:], strict=True))
        write_hardware_mark(device, HardwareMark(own.clock_id, *ids))


def is_other_machine(device: NorDevice, own: HardwareMark) -> bool:
    """Return whether the stored mark is of another boot, and every id that both have differs.

    Another user or container can read other ids, so only those of one kind are compared.
    """
    stored = read_hardware_mark(device)
    if stored is None or stored.clock_id == own.clock_id:
        return False
    pairs = [pair for pair in zip(stored[1:], own[1:], strict=True) if all(pair)]
    return bool(pairs) and all(stored_id != own_id for stored_id, own_id in pairs)


def _encode_mark(mark: HardwareMark) -> bytes:
    body = _MARK.pack(*mark)
    return body + compute_checksum(body)


def _read_hardware_id(name: str) -> int:
    try:
        return zlib.crc32((SYSFS_DIRECTORY / name).read_bytes())
    except OSError:
        return 0
