"""The installation that each address of a store denotes.

Records are keyed by link and address. Within one history of a cluster an address keeps its
installation, but a restore frees addresses, and later commands can assign them differently. So a
store saves the identities of a link's addresses before any record of them.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from rokstad.codec.quantizer import ERROR_BOUND
from rokstad.protocol.inventory import SensorInfo
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.checksums import encode_document, read_document
from rokstad.storage.errors import DamagedDataError, StorageError, translate_os_errors
from rokstad.storage.files import sync_path
from rokstad.storage.private_files import write_private_file


class Identity(NamedTuple):
    """With the link and the address, all that a device's key depends on."""

    sensor_id: str
    error_bound: float
    installation_id: int = 0


# Indexed by address.
Identities = tuple[Identity, ...]
# Keyed by link.
IdentityMap = dict[str, Identities]

# The identity of an address that has records, but is in no known inventory. No sensor id is empty.
UNKNOWN_IDENTITY = Identity("", ERROR_BOUND)
# Within a store's directory. It has one file per link.
_DIRECTORY = "identities"
# The format version of those files.
_VERSION = 1
# Beside `_DIRECTORY`. It has an empty file for each pending transfer, named as its source.
_TRANSFERS_DIRECTORY = "transfers"


def list_identities(sensors: Iterable[SensorInfo]) -> Identities:
    """Return the identities of a link's `sensors`."""
    return tuple(
        Identity(each.sensor_id, float(each.error_bound), each.installation_id) for each in sensors
    )


def create_sensors(link: str, identities: Identities) -> list[SensorInfo]:
    """Return sensors with the fields that a segment's files contain."""
    return [
        SensorInfo(sensor_id, "", link, "", error_bound=error_bound)
        for sensor_id, error_bound, _ in identities
    ]


def build_identity_map(inventory: Mapping[str, Iterable[SensorInfo]]) -> IdentityMap:
    """Return the identities of every link of `inventory`."""
    return {link: list_identities(sensors) for link, sensors in inventory.items()}


def is_prefix(prefix: Identities, identities: Identities) -> bool:
    """Return whether each address of `prefix` denotes the same installation in `identities`."""
    return identities[: len(prefix)] == prefix


def count_common_addresses(first: Identities, second: Identities) -> int:
    """Return the length of the longest common prefix."""
    pairs = enumerate(zip(first, second, strict=False))
    differing = (address for address, (left, right) in pairs if left != right)
    return next(differing, min(len(first), len(second)))


def map_addresses(source: Identities, target: Identities) -> dict[int, int]:
    """Return the address in `target` of each address of `source` whose installation is in both."""
    addresses = {key: address for address, key in enumerate(_number_occurrences(target))}
    return {
        address: addresses[key]
        for address, key in enumerate(_number_occurrences(source))
        if key in addresses and key[0] != UNKNOWN_IDENTITY
    }


def derive_superseded_name(link: str, identities: Identities) -> str:
    """Return the directory name of the backup for the link's records with `identities`."""
    digest = hashlib.blake2s(msgspec.msgpack.encode(identities), digest_size=8).hexdigest()
    return f"{derive_directory_name(link)}_{digest}"


def _number_occurrences(identities: Identities) -> Iterator[tuple[Identity, int]]:
    """Installations from before release 0.3.0 can share an identity. They match in order."""
    counts = Counter[Identity]()
    for identity in identities:
        counts[identity] += 1
        yield identity, counts[identity]


class IdentityTable:
    """The identities of the store in `store_directory`, or of one in memory if that is None.

    A link is absent from `links` if an earlier release stored it, or if its file is damaged.
    The caller serializes the changes of one link.
    """

    def __init__(self, store_directory: Path | None) -> None:
        self._directory = store_directory and store_directory / _DIRECTORY
        self.links: IdentityMap = {}
        self.damage: list[str] = []
        for path in sorted(self._directory.glob("[!.]*")) if self._directory else ():
            try:
                link, identities = read_document(path, _VERSION, tuple[str, Identities])
                self.links[link] = identities
            except DamagedDataError as error:
                self.damage.append(str(error))
        paths = store_directory.glob(f"{_TRANSFERS_DIRECTORY}/*") if store_directory else ()
        # Keyed by the link's directory name.
        self._transfer_paths = {path.name.rpartition("_")[0]: path for path in paths}

    def get_pending_transfer(self, link: str) -> str | None:
        """Return the name of the superseded backup whose readings `link` has yet to receive."""
        path = self._transfer_paths.get(derive_directory_name(link))
        return path.name if path else None

    def begin_transfer(self, link: str) -> None:
        """Sync that the superseded backup of the link's present identities must be transferred."""
        assert self._directory
        name = derive_superseded_name(link, self.links[link])
        path = self._directory.with_name(_TRANSFERS_DIRECTORY) / name
        write_private_file(path, b"")
        self._transfer_paths[derive_directory_name(link)] = path

    def end_transfer(self, link: str) -> None:
        """Sync that the link's pending transfer is complete."""
        path = self._transfer_paths[derive_directory_name(link)]
        path.unlink(missing_ok=True)
        sync_path(path.parent)
        del self._transfer_paths[derive_directory_name(link)]

    def extend_link(self, link: str, identities: Identities) -> None:
        """Sync the addresses that `identities` adds. Raise `StorageError` if it reassigns one."""
        stored = self.links.get(link, ())
        if stored is identities:
            return
        if is_prefix(identities, stored):
            if identities and len(identities) == len(stored):
                # Every later write of the link then skips the comparison.
                self.links[link] = identities
            return
        if not is_prefix(stored, identities):
            address = count_common_addresses(stored, identities)
            raise StorageError(
                f"{address=} of {link=} must denote {stored[address]}, got {identities[address]}"
            )
        self.replace_link(link, identities)

    def replace_link(self, link: str, identities: Identities) -> None:
        """Sync `identities`. The store must have no record of an address that they reassign."""
        if self._directory:
            with translate_os_errors():
                write_private_file(
                    self._directory / derive_directory_name(link),
                    encode_document(_VERSION, (link, identities)),
                )
        self.links[link] = identities
