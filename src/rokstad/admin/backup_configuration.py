"""Reads the configurations of a backup and of a node, and describes their damage."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from rokstad.admin.backup_secrets import ENCRYPTED_DOCUMENT, decrypt_secrets
from rokstad.configuration.encoding import refuse_unknown_version
from rokstad.configuration.model import Configuration, Inventory
from rokstad.context.settings import CONFIGURATION_DIRECTORY, NodeSettings
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.node.control.configuration_store import (
    READ_ERRORS,
    ConfigurationStore,
    NodeConfigurationStore,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.storage.identities import is_prefix, list_identities

# A backup has two copies, since no reading is served without its sensor's installation.
# Earlier releases wrote only the first.
CONFIGURATION_DIRECTORIES = (CONFIGURATION_DIRECTORY, "configuration-copy")
_SETTING_NAMES = (
    "membership_version",
    "replica_count",
    "link_key_versions",
    "radio_key_indices",
    "tokens",
    "retention_days",
    "rebuild_after_seconds",
    "user_documents",
)


class BackupConfiguration:
    """The first intact `configuration` in a backup, or None, and the `damage` of its copies.

    `inventory_store` has its inventory. That is `node_store` if no copy of the backup is intact.
    Raises `InvalidInputError` if the backup is of another cluster than `cluster_id`.
    """

    def __init__(self, directory: Path, cluster_id: str, node_store: ConfigurationStore) -> None:
        self.configuration: Configuration | None = None
        self.inventory_store = node_store
        self.damage: list[str] = []
        first, second = (directory / name for name in CONFIGURATION_DIRECTORIES)
        self._stores = {
            path: ConfigurationStore(path)
            for path in (first, second)
            if path.exists() or path == first
        }
        files = (data for store in self._stores.values() for data in store.iterate_files())
        refuse_unknown_version(directory, files)
        for path, store in self._stores.items():
            configuration = None
            try:
                configuration = store.read_configuration()
                store.read_inventory(configuration.inventory_digest)
            except READ_ERRORS as error:
                self.damage.append(f"{path}: {error}")
            if configuration and configuration.cluster_id != cluster_id:
                raise InvalidInputError(
                    f"{directory}: cluster_id must be {cluster_id!r}, "
                    f"got {configuration.cluster_id!r}"
                )
            for candidate in (*self._stores.values(), node_store):
                if configuration and self.configuration is None:
                    with suppress(*READ_ERRORS):
                        self.configuration = candidate.attach_inventory(configuration)
                        self.inventory_store = candidate

    def read_inventory(self) -> Inventory:
        """Return the backup's inventory, or an empty one if no copy of it is intact."""
        if self.configuration:
            return self.configuration.links
        inventories = (store.read_stored_inventory() for store in self._stores.values())
        return next(filter(None, inventories), {})


def read_node_configuration(settings: NodeSettings, damage: list[str]) -> Configuration:
    """Return the configuration with which the node would start. Add its damage to `damage`."""
    store = NodeConfigurationStore(settings)
    directory = settings.data_directory / CONFIGURATION_DIRECTORY
    try:
        store.read_inventory(store.read_configuration().inventory_digest)
    except READ_ERRORS as error:
        # A node writes its own copy only after it has reached a majority.
        if store.has_own_copy():
            damage.append(f"{directory}: {error}")
    with suppress(RokstadError):
        return store.load_copy().configuration
    return store.load_configuration()


def extends_inventory(configuration: Configuration, other: Configuration) -> bool:
    """Return whether `configuration` has every installation of `other`, at the same address."""
    return all(
        is_prefix(list_identities(sensors), list_identities(configuration.links.get(link, ())))
        for link, sensors in other.links.items()
    )


def includes_settings(configuration: Configuration, other: Configuration, radio_key: bytes) -> bool:
    """Return whether `configuration` has the settings and, at any address, sensors of `other`."""
    configuration, other = (
        decrypt_secrets(each, radio_key)[0] if ENCRYPTED_DOCUMENT in each.documents else each
        for each in (configuration, other)
    )
    present, required = (
        {_normalize_installation(sensor) for link in each.links.values() for sensor in link}
        for each in (configuration, other)
    )
    return required <= present and all(
        getattr(configuration, name) == getattr(other, name) for name in _SETTING_NAMES
    )


def _normalize_installation(sensor: SensorInfo) -> SensorInfo:
    """Clear the fields that differ when an operator repeats the same changes after a restore."""
    return replace(
        sensor,
        address=-1,
        valid_from=None,
        valid_until=None if sensor.valid_until is None else 0,
        is_start_provisional=False,
        is_end_redated=False,
        is_end_provisional=False,
        changes=(),
    )
