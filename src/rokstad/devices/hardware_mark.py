"""The ids of the machine that last used a flash file, which show a clone of a whole disk."""

import zlib
from contextlib import suppress
from pathlib import Path

from rokstad.sensor.nor import CHECKSUM_BYTES, NorDevice, compute_checksum

SYSFS_DIRECTORY = Path("/sys")

# The files with a machine's serial number. Only root can read the first.
_SERIAL_FILES = ("class/dmi/id/product_uuid", "firmware/devicetree/base/serial-number")
# The mark holds this many ids, each the CRC-32 of a file. Unused ones are zero.
_MAX_ID_COUNT = 8
_ID_BYTES = 4
# The byte offset of the mark in sector 0.
_MARK_OFFSET = 3800
# The second digits of a manufacturer's MAC address. Any other address can change at each boot.
_UNIVERSAL_DIGITS = b"048c"


def read_hardware_ids() -> list[int]:
    """Return ids of this machine's serial numbers and permanent network addresses, on Linux."""
    values = [_read_file(SYSFS_DIRECTORY / name) for name in _SERIAL_FILES]
    for path in sorted(SYSFS_DIRECTORY.glob("class/net/*/device")):
        address = _read_file(path.with_name("address"))
        is_permanent = _read_file(path.with_name("addr_assign_type")) == b"0\n"
        if is_permanent and address[1:2] in _UNIVERSAL_DIGITS:
            values.append(address)
    return [zlib.crc32(value) for value in values if value][:_MAX_ID_COUNT]


def is_other_machine(device: NorDevice, hardware_ids: list[int]) -> bool:
    """Return whether the mark and `hardware_ids` both have ids, and none in common."""
    data = device.read_bytes(0, _MARK_OFFSET, _MAX_ID_COUNT * _ID_BYTES + CHECKSUM_BYTES)
    marked_ids = [
        int.from_bytes(data[_ID_BYTES * index :][:_ID_BYTES], "little")
        for index in range(_MAX_ID_COUNT)
    ]
    is_valid = data == _encode_mark(marked_ids)
    return is_valid and bool(hardware_ids) and set(marked_ids).isdisjoint(hardware_ids)


def write_hardware_mark(device: NorDevice, hardware_ids: list[int]) -> None:
    """Replace the mark, unless `hardware_ids` is empty."""
    if hardware_ids:
        device.overwrite_bytes(0, _MARK_OFFSET, _encode_mark(hardware_ids))


def _encode_mark(hardware_ids: list[int]) -> bytes:
    body = b"".join(each.to_bytes(_ID_BYTES, "little") for each in hardware_ids)
    body = body.ljust(_MAX_ID_COUNT * _ID_BYTES, b"\0")
    return body + compute_checksum(body)


def _read_file(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""
