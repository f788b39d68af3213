"""The files that `rokstad provision` writes for a link's gateway and for each of its sensors."""

import math
import time
from pathlib import Path
from typing import Annotated, Final, Literal, TypeVar

import msgspec

from rokstad.codec.quantizer import MAX_ERROR_BOUND, MIN_ERROR_BOUND
from rokstad.devices.datagram import derive_datagram_key
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.link import MAX_MAX_AGE, LinkConfig, RadioBudget
from rokstad.protocol.radio_limits import validate_budget
from rokstad.sensor.provisioning import Provisioning, provision_sensors
from rokstad.storage.private_files import write_private_file

# The name of the gateway's file.
GATEWAY_FILE = "gateway.toml"
# The version of both kinds of file.
FORMAT_VERSION: Final = 2

# The size of each key.
_KEY_BYTES = 32
# No more of a file is read.
_MAX_FILE_BYTES = 1 << 16


class GatewayFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`datagram_key` can forge neither a beacon nor a reading."""

    format_version: Literal[2]
    link: str
    datagram_key: Annotated[bytes, msgspec.Meta(min_length=_KEY_BYTES, max_length=_KEY_BYTES)]
    budget: RadioBudget

    def __post_init__(self) -> None:
        validate_budget(self.budget)


class SensorFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One sensor's identity, its own key and its link's beacon key."""

    format_version: Literal[2]
    sensor_id: str
    link: str
    provisioning: Provisioning

    def __post_init__(self) -> None:
        own = self.provisioning
        validate_budget(own.budget)
        if {len(own.sensor_key), len(own.beacon_key)} != {_KEY_BYTES}:
            raise ValueError(f"sensor_key and beacon_key must have {_KEY_BYTES} bytes")
        if not 0 <= own.rotation.offset < own.rotation.block_length <= MAX_MAX_AGE:
            raise ValueError(f"invalid {own.rotation}")
        if math.gcd(own.rotation.stride, own.rotation.block_length) != 1:
            raise ValueError(f"stride and block_length must be coprime, got {own.rotation}")
        if not 0 <= own.address < MAX_LINK_ADDRESSES:
            raise ValueError(f"address must be in [0, {MAX_LINK_ADDRESSES}), got {own.address}")
        if not (MIN_ERROR_BOUND <= own.error_bound <= MAX_ERROR_BOUND and own.interval_seconds > 0):
            raise ValueError(
                f"invalid error_bound {own.error_bound} or interval_seconds {own.interval_seconds}"
            )


_File = TypeVar("_File", GatewayFile, SensorFile)


def write_device_files(
    config: LinkConfig, output_directory: Path, *, includes_former: bool = False
) -> dict[Path, str]:
    """Write files that only their owner can read. Return the sensor id of each sensor's file.

    `includes_former` adds the installations that have ended by now, unless they are abandoned.
    """
    datagram_key = derive_datagram_key(config.derive_beacon_key())
    gateway = GatewayFile(FORMAT_VERSION, config.link, datagram_key, config.budget)
    write_private_file(output_directory / GATEWAY_FILE, msgspec.toml.encode(gateway))
    sensor_ids = {}
    for sensor, provisioning in zip(config.sensors, provision_sensors(config), strict=True):
        has_ended = sensor.valid_until is not None and sensor.valid_until <= time.time()
        if (includes_former or not has_ended) and not sensor.is_abandoned:
            path = output_directory / f"sensor-{sensor.address:04d}.toml"
            content = SensorFile(FORMAT_VERSION, sensor.sensor_id, config.link, provisioning)
            write_private_file(path, msgspec.toml.encode(content))
            sensor_ids[path] = sensor.sensor_id
    return sensor_ids


def read_device_file(path: Path, file_type: type[_File]) -> _File:
    """Read and validate a gateway's or a sensor's file."""
    try:
        with path.open("rb") as file:
            document = msgspec.toml.decode(file.read(_MAX_FILE_BYTES))
        if document.get("format_version") != 1:
            return msgspec.convert(document, file_type)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        device = "gateway" if file_type is GatewayFile else "sensor"
        raise InvalidInputError(
            f"{path}: not a {device} file from `rokstad provision`: {error}"
        ) from error
    raise InvalidInputError(
        f"{path}: format_version is 1, from release 0.1.0; run `rokstad provision` again and "
        "replace the link's files. Keep each sensor's flash file: its backlog is migrated."
    )
