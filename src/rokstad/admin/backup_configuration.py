"""Reads the configurations of a backup and of a node, and describes their damage."""

from contextlib import suppress
from pathlib import Path

from rokstad.configuration.encoding import refuse_unknown_version
from rokstad.configuration.lineage import may_descend_from
from rokstad.configuration.model import Configuration, Inventory
from rokstad.context.settings import CONFIGURATION_DIRECTORY, NodeSettings
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.node.control.configuration_store import (
    READ_ERRORS,
    ConfigurationStore,
    NodeConfigurationStore,
)
from rokstad.storage.identities import is_prefix, list_identities

# A backup has two copies, since no reading is served without its sensor's installation.
# Earlier releases wrote only the first.
CONFIGURATION_DIRECTORIES = (CONFIGURATION_DIRECTORY, "configuration-copy")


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


def may_continue(configuration: Configuration, other: Configuration) -> bool:
    """Return whether nothing shows that `other` is not `configuration` or an ancestor of it.

    Earlier releases recorded no hashes, so there only the installations can show that.
    """
    return may_descend_from(configuration, other) and all(
        is_prefix(list_identities(sensors), list_identities(configuration.links.get(link, ())))
        for link, sensors in other.links.items()
    )
