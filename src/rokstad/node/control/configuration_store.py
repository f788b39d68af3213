"""The files of the configuration. All functions block."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import structlog
from msgspec.structs import replace

from rokstad.configuration.encoding import (
    compute_digest,
    decode_compressed,
    decode_inventory,
    encode_compressed,
    encode_configuration,
    refuse_unknown_version,
)
from rokstad.configuration.legacy_revocations import remove_revoked_tokens
from rokstad.configuration.lineage import may_descend_from
from rokstad.configuration.local_copy import AcceptorState, ConfigurationCopy, DiskState
from rokstad.configuration.model import Configuration, Inventory
from rokstad.configuration.placement import place_new_links
from rokstad.configuration.versions import decode_configuration
from rokstad.context.settings import CONFIGURATION_DIRECTORY, NodeSettings
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.storage.files import sync_path
from rokstad.storage.private_files import write_private_file

# An inventory that nothing refers to may belong to a change that is still being committed.
_UNUSED_INVENTORY_SECONDS = 3600
READ_ERRORS = (OSError, InvalidInputError)

# Each of these states has a file of its name. The first that exists applies.
_MARKED_STATES = (DiskState.SUPERSEDED, DiskState.REJOINING, DiskState.RESTORED)

_logger = structlog.get_logger()


class DiskSupersededError(RokstadError):
    """The cluster has continued without the history of a node's disk."""

    def __init__(self, settings: NodeSettings) -> None:
        super().__init__(
            f"the cluster has continued without the history of {settings.data_directory}, as after "
            f"a restore or a forced recovery. To give up this disk's settings and import its "
            f"readings, run `rokstad rejoin {settings.directory}`, and start the node. If the node "
            f"was given up, run `rokstad restore {settings.data_directory} NODE` for another node"
        )


class ConfigurationStore:
    """A directory with one configuration and its inventories."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._path = directory / "configuration.bin"

    def load_configuration(self) -> Configuration:
        return self.attach_inventory(self.read_configuration())

    def read_configuration(self) -> Configuration:
        """Return the configuration without its inventory."""
        configuration = decode_configuration(self._directory.parent, self._path.read_bytes())
        return remove_revoked_tokens(configuration, self._directory.parent)

    def save_configuration(
        self, configuration: Configuration, proposal: Configuration | None = None
    ) -> None:
        """Sync `configuration`, whose inventory must have been saved.

        Old inventories are deleted, except that of `proposal`.
        """
        write_private_file(self._path, encode_configuration(configuration))
        digests = configuration.inventory_digest, (proposal or configuration).inventory_digest
        used = set(map(self._get_inventory_path, digests))
        for path in set(self._directory.glob("inventory-*.bin")) - used:
            if path.stat().st_mtime < time.time() - _UNUSED_INVENTORY_SECONDS:
                path.unlink()

    def copy_configuration(
        self, configuration: Configuration, source: "ConfigurationStore"
    ) -> None:
        """Sync a configuration of `source`. A new encoding could change the inventory digest."""
        self.save_inventory(source.read_inventory(configuration.inventory_digest))
        self.save_configuration(configuration)

    def has_inventory(self, digest: str) -> bool:
        """Return whether the inventory is intact in this directory."""
        try:
            return compute_digest(self._get_inventory_path(digest).read_bytes()) == digest
        except OSError:
            return False

    def read_inventory(self, digest: str) -> bytes:
        data = self._get_inventory_path(digest).read_bytes()
        if compute_digest(data) != digest:
            raise InvalidInputError(f"{self._get_inventory_path(digest)} is damaged")
        return data

    def read_stored_inventory(self) -> Inventory:
        """Return the configuration's inventory, or the newest intact one, or an empty one."""
        with contextlib.suppress(*READ_ERRORS):
            return self.attach_inventory(self.read_configuration()).links
        paths = self._directory.glob("inventory-*.bin")
        for path in sorted(paths, key=lambda each: -each.stat().st_mtime):
            with contextlib.suppress(*READ_ERRORS):
                return decode_inventory(path.read_bytes(), {})
        return {}

    def iterate_files(self) -> Iterator[bytes]:
        """Yield the content of each readable file."""
        for path in self._directory.glob("*.bin"):
            with contextlib.suppress(OSError):
                yield path.read_bytes()

    def save_inventory(self, data: bytes) -> str:
        """Sync an encoded inventory, and return its digest."""
        digest = compute_digest(data)
        write_private_file(self._get_inventory_path(digest), data)
        return digest

    def attach_inventory(self, configuration: Configuration) -> Configuration:
        inventory_data = self.read_inventory(configuration.inventory_digest)
        configuration = replace(configuration, links=decode_inventory(inventory_data, {}))
        # Release 0.1.0 could commit a link without a replica set. Every node chooses the same one.
        is_placed = configuration.links.keys() <= configuration.placements.keys()
        return configuration if is_placed else place_new_links(configuration)

    def _get_inventory_path(self, digest: str) -> Path:
        if not digest.isalnum():
            raise InvalidInputError(f"digest must be hexadecimal, got {digest!r}")
        return self._directory / f"inventory-{digest}.bin"


class NodeConfigurationStore(ConfigurationStore):
    """The files in a node's data directory, backed by those with which it was provisioned."""

    def __init__(self, settings: NodeSettings) -> None:
        super().__init__(settings.data_directory / CONFIGURATION_DIRECTORY)
        self._data_directory = settings.data_directory
        self._name = settings.name
        self._acceptor_path = self._directory / "acceptor.bin"
        self._provisioned = ConfigurationStore(settings.directory / CONFIGURATION_DIRECTORY)
        self._is_damaged = self._is_provisioned = self._is_pristine = False

    def load_configuration(self) -> Configuration:
        """Return the stored configuration, unless it is damaged or the provisioned one is newer."""
        self._validate_permissions()
        try:
            stored = self.read_configuration()
            if not self._is_provisioned_successor(stored):
                return self.attach_inventory(stored)
        except READ_ERRORS as error:
            refuse_unknown_version(self._directory, self.iterate_files())
            self._is_pristine = True
            if self._path.exists():
                self._is_damaged = True
                _logger.error("stored_configuration_unreadable", error=str(error))
        self._is_provisioned = True
        return remove_revoked_tokens(self._provisioned.load_configuration(), self._data_directory)

    def load_copy(self) -> ConfigurationCopy:
        """Return what is intact. A node with a damaged file catches up as with an old disk.

        Raises `RokstadError` if there is no other node to catch up from.
        """
        copy = ConfigurationCopy(self._name, self.load_configuration(), self._read_acceptor())
        copy.is_provisioned, copy.disk_state = self._is_provisioned, self.read_disk_state()
        copy.is_pristine = self._is_pristine and copy.disk_state is DiskState.MEMBER
        newest = copy.get_pending_proposal() or copy.configuration
        if len(newest.nodes) > 1:
            return copy
        if newest is not copy.configuration and self.has_inventory(newest.inventory_digest):
            # The only node is its own quorum, so its proposal is chosen.
            copy.configuration = self.attach_inventory(newest)
        elif newest is not copy.configuration or self._is_damaged:
            raise RokstadError(
                f"{self._directory} has a damaged or missing file, and names no other node; delete "
                "that directory to revert to the initial configuration, and restore any backup"
            )
        return copy

    def read_provisioned_inventory(self) -> Inventory:
        """Return the inventory of the administrator's copy."""
        return self._provisioned.read_stored_inventory()

    def has_own_copy(self) -> bool:
        """Return whether the node has stored a configuration, which may be damaged."""
        return bool(set(self._directory.glob("*.bin")) - {self._acceptor_path})

    def has_own_changes(self) -> bool:
        """Return whether the stored configuration is intact, and not the administrator's copy."""
        try:
            stored = self.read_configuration()
            self.read_inventory(stored.inventory_digest)
        except READ_ERRORS:
            return False
        with contextlib.suppress(*READ_ERRORS):
            return stored.version != self._provisioned.read_configuration().version
        return True

    def read_disk_state(self) -> DiskState:
        states = (state for state in _MARKED_STATES if (self._directory / state).exists())
        return next(states, DiskState.MEMBER)

    def read_kept_token_hash(self) -> str:
        """Return the hash of the token that the latest restore exempts from suspension, if any."""
        path = self._directory / DiskState.RESTORED
        return path.read_text(errors="replace") if path.exists() else ""

    def save_disk_state(self, state: DiskState, kept_token_hash: str = "") -> None:
        if state is not DiskState.MEMBER:
            write_private_file(self._directory / state, kept_token_hash.encode())
        for other in set(_MARKED_STATES) - {state}:
            (self._directory / other).unlink(missing_ok=True)
        sync_path(self._directory)

    def save_acceptor(self, acceptor: AcceptorState) -> None:
        write_private_file(self._acceptor_path, encode_compressed(acceptor))

    def read_inventory(self, digest: str) -> bytes:
        try:
            return super().read_inventory(digest)
        except READ_ERRORS:
            with contextlib.suppress(*READ_ERRORS):
                return self._provisioned.read_inventory(digest)
            raise

    def _is_provisioned_successor(self, stored: Configuration) -> bool:
        """Return whether the administrator's copy is a later generation of the same history."""
        try:
            provisioned = self._provisioned.read_configuration()
        except READ_ERRORS:
            return False
        return (
            provisioned.incarnation == stored.incarnation
            and provisioned.version > stored.version
            and may_descend_from(provisioned, stored)
        )

    def _validate_permissions(self) -> None:
        """A file of another user is intact, so it must not be replaced like a damaged one."""
        try:
            for path in [*self._data_directory.iterdir(), *self._directory.iterdir()]:
                if path.suffix == ".bin":
                    path.open("rb").close()
        except PermissionError as error:
            raise RokstadError(
                f"{error.filename}: permission denied; the user that runs the node must own all of "
                f"{self._data_directory}, so run `chown -R` on it after a restore as another user"
            ) from None
        except OSError:
            return

    def _read_acceptor(self) -> AcceptorState:
        with contextlib.suppress(*READ_ERRORS):
            return decode_compressed(self._acceptor_path.read_bytes(), AcceptorState)
        return AcceptorState()


def load_node_configuration(settings: NodeSettings) -> Configuration:
    """Return the configuration with which the node would start."""
    return NodeConfigurationStore(settings).load_configuration()
