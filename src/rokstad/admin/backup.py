"""Backup and restore of a node's store and of its copy of the cluster's configuration."""

import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from rokstad.admin.backup_configuration import (
    CONFIGURATION_DIRECTORIES,
    BackupConfiguration,
    may_continue,
    read_node_configuration,
)
from rokstad.admin.backup_secrets import (
    ENCRYPTED_DOCUMENT,
    decrypt_secrets,
    encrypt_secrets,
    lacks_secrets,
)
from rokstad.admin.directory import ClusterDirectory
from rokstad.configuration.legacy_revocations import REVOKED_TOKENS_NAME
from rokstad.configuration.lineage import descends_from
from rokstad.configuration.local_copy import DiskState
from rokstad.configuration.model import Configuration
from rokstad.context.settings import NodeSettings, load_settings, read_radio_key
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.node.backup_records import list_superseded_backups, record_backup_time
from rokstad.node.control.configuration_store import ConfigurationStore, NodeConfigurationStore
from rokstad.node.store_identities import find_highest_address
from rokstad.series.part_deletion import PartFileCleaner
from rokstad.storage.backup import MergeInventories, MergeReport, merge_store
from rokstad.storage.errors import translate_os_errors
from rokstad.storage.files import (
    ENTRIES_DIRECTORY,
    STORE_DIRECTORY,
    SUPERSEDED_DIRECTORY,
    block_deletions,
)
from rokstad.storage.identities import (
    UNKNOWN_IDENTITY,
    IdentityTable,
    build_identity_map,
    derive_superseded_name,
)
from rokstad.storage.store import Store

# All that a backup's directory may contain.
_BACKUP_NAMES = {
    STORE_DIRECTORY,
    SUPERSEDED_DIRECTORY,
    *CONFIGURATION_DIRECTORIES,
    REVOKED_TOKENS_NAME,
    "lost+found",
}

ProgressCallback = Callable[[MergeReport], None]


def create_backup(
    node_directory: Path, backup_directory: Path, report_progress: ProgressCallback, *, verify: bool
) -> MergeReport:
    """Add a running or stopped node's data to a new backup, or to one of the same cluster."""
    start_time = time.time()
    settings = load_settings(node_directory)
    source = _require_store(settings.data_directory)
    if backup_directory.resolve().is_relative_to(settings.data_directory.resolve()):
        raise InvalidInputError(f"--output must be outside the node's data, got {backup_directory}")
    if {path.name for path in backup_directory.glob("*")} - _BACKUP_NAMES:
        raise InvalidInputError(f"--output must be empty or a backup, got {backup_directory}")
    with translate_os_errors(), block_deletions(source):
        pending_names = _list_pending_transfers(source)
        report = _copy_node(settings, backup_directory, report_progress, verify=verify)
        for directory in list_superseded_backups(settings.data_directory):
            destination = backup_directory / SUPERSEDED_DIRECTORY / directory.name
            report.damage += merge_store(
                directory / STORE_DIRECTORY,
                destination / STORE_DIRECTORY,
                now=time.time(),
                is_backup=True,
                verify_destination=verify,
            ).damage
            if directory.name in pending_names:
                # The previous merge has reported any damage, and has copied what this one omits.
                merge_store(
                    directory / STORE_DIRECTORY,
                    backup_directory / STORE_DIRECTORY,
                    now=time.time(),
                    inventories=MergeInventories(inspect_chunk=find_highest_address),
                )
    if not report.damage:
        _delete_part_files(backup_directory / STORE_DIRECTORY)
        record_backup_time(settings.data_directory, start_time)
    return report


def restore_backup(
    backup_directory: Path,
    node_directory: Path,
    report_progress: ProgressCallback,
    *,
    keeps_token: bool = False,
) -> MergeReport:
    """Add a backup's data to a stopped node, which keeps whatever it has that is newer.

    A node that had no configuration, or that takes the backup's, is marked as restored. With
    `keeps_token`, an incarnation that it begins does not suspend the token of client.toml.
    """
    settings = load_settings(node_directory)
    cluster_directory = ClusterDirectory(settings.directory.parent)
    token_hash = cluster_directory.read_token_hash() if keeps_token else ""
    if keeps_token and not token_hash:
        raise InvalidInputError(
            f"--keep-token needs a token in {cluster_directory.path}/client.toml"
        )
    node_store, radio_key = NodeConfigurationStore(settings), read_radio_key(settings.directory)
    node_damage: list[str] = []
    current = read_node_configuration(settings, node_damage)
    source = _require_store(backup_directory)
    backup = BackupConfiguration(backup_directory, current.cluster_id, node_store)
    damage = backup.damage
    if (
        backup.configuration is None
        and backup_directory.resolve().parent.name == SUPERSEDED_DIRECTORY
    ):
        damage.clear()
    is_empty = not node_store.has_own_copy() or bool(node_damage)
    configuration = _choose_restored_configuration(
        current, backup.configuration, node_store, damage
    )
    if configuration.version == current.version and not (
        is_empty or node_store.read_disk_state() is DiskState.RESTORED
    ):
        configuration = current
    settings.data_directory.mkdir(mode=0o700, exist_ok=True)
    report = merge_store(
        source,
        settings.data_directory / STORE_DIRECTORY,
        now=time.time(),
        inventories=MergeInventories(
            build_identity_map(backup.read_inventory() or node_store.read_provisioned_inventory()),
            build_identity_map(node_store.read_stored_inventory() or configuration.links),
            build_identity_map(configuration.links),
            find_highest_address,
        ),
        verify_destination=True,
        report_progress=report_progress,
    )
    report.damage += damage + [
        f"link {link!r}, which is restored but not served until its sensors are added again"
        for link, identities in IdentityTable(source).links.items()
        if link not in configuration.links and set(identities) != {UNKNOWN_IDENTITY}
    ]
    if configuration is not current and ENCRYPTED_DOCUMENT in configuration.documents:
        configuration, is_decrypted = decrypt_secrets(configuration, radio_key)
        if not is_decrypted:
            report.damage.append(
                "the notification channels and the MQTT broker, which the node's radio.key cannot "
                "decrypt; restore again with the current radio.key before you start a node, or set "
                "them again"
            )
    elif backup.configuration and lacks_secrets(configuration, backup.configuration, radio_key):
        report.damage.append(
            "the notification channels and the MQTT broker, since the configuration has changed "
            "after a restore without them; set them again"
        )
    if is_empty or configuration is not current:
        node_store.save_disk_state(DiskState.RESTORED, token_hash)
        origin = node_store if configuration is current else backup.inventory_store
        node_store.copy_configuration(configuration, origin)
    return report


def mark_rejoining(node_directory: Path) -> None:
    """Make a stopped node adopt the running cluster's configuration at its next start."""
    settings = load_settings(node_directory)
    # A running node holds the lock of the store.
    with closing(Store(_require_store(settings.data_directory))):
        NodeConfigurationStore(settings).save_disk_state(DiskState.REJOINING)


def _delete_part_files(store_directory: Path) -> None:
    if (store_directory / ENTRIES_DIRECTORY).exists():
        with closing(Store(store_directory)) as store:
            for link in store.get_links():
                PartFileCleaner(store).clean_link(link)


def _copy_node(
    settings: NodeSettings,
    backup_directory: Path,
    report_progress: ProgressCallback,
    *,
    verify: bool,
) -> MergeReport:
    node_store, radio_key = NodeConfigurationStore(settings), read_radio_key(settings.directory)
    current = read_node_configuration(settings, [])
    backup = BackupConfiguration(backup_directory, current.cluster_id, node_store)
    previous = backup.configuration

    def save_configuration(directory: Path, configuration: Configuration) -> None:
        origin = backup.inventory_store if configuration is previous else node_store
        # The previous one is written again, since earlier releases did not encrypt credentials.
        encrypted = encrypt_secrets(configuration, radio_key)
        for name in CONFIGURATION_DIRECTORIES:
            ConfigurationStore(directory / name).copy_configuration(encrypted, origin)

    backup_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    report = merge_store(
        settings.data_directory / STORE_DIRECTORY,
        backup_directory / STORE_DIRECTORY,
        now=time.time(),
        inventories=MergeInventories(
            build_identity_map(node_store.read_stored_inventory() or current.links),
            build_identity_map(backup.read_inventory() or node_store.read_provisioned_inventory()),
            build_identity_map(
                _choose_saved_configuration(current, previous, backup_directory).links
            ),
            find_highest_address,
        ),
        is_backup=True,
        verify_destination=verify,
        report_progress=report_progress,
    )
    # It is read after the store, so that it has the sensors that were added meanwhile.
    current = read_node_configuration(settings, report.damage)
    chosen = _choose_saved_configuration(current, previous, backup_directory)
    if previous and not may_continue(chosen, previous):
        name = f"generation-{previous.generation}_{previous.updated_at_ns}"
        Store(
            (directory := backup_directory / SUPERSEDED_DIRECTORY / name) / STORE_DIRECTORY
        ).close()
        save_configuration(directory, previous)
    save_configuration(backup_directory, chosen)
    return report


def _list_pending_transfers(store_directory: Path) -> set[str]:
    """Return the names in `superseded/` to which an incomplete readdressing moves records."""
    table = IdentityTable(store_directory)
    # The records leave the store before the transfer is recorded and the identities are replaced.
    return {
        table.get_pending_transfer(link) or derive_superseded_name(link, identities)
        for link, identities in table.links.items()
    }


def _choose_saved_configuration(
    current: Configuration, previous: Configuration | None, backup_directory: Path
) -> Configuration:
    """Return the later of the node's `current` one and the backup's `previous` one."""
    if previous is None or current.incarnation > previous.incarnation:
        return current
    earlier, later = sorted((previous, current), key=lambda each: each.version)
    if not may_continue(later, earlier):
        raise RokstadError(
            f"nothing was copied, since the configurations of the node and of {backup_directory} "
            "have changed separately; restore the backup to the node, or give --output a new "
            "directory"
        )
    return later


def _choose_restored_configuration(
    current: Configuration,
    restored: Configuration | None,
    node_store: NodeConfigurationStore,
    damage: list[str],
) -> Configuration:
    """Return the backup's `restored` one if that undoes no change of the node's `current` one."""
    if restored is None or restored.incarnation < current.incarnation:
        return current
    if restored.version >= current.version:
        is_restored = node_store.read_disk_state() is DiskState.RESTORED
        is_replaceable = is_restored or not node_store.has_own_changes()
        is_later = restored.incarnation > current.incarnation or may_continue(restored, current)
        if descends_from(restored, current) or (is_replaceable and is_later):
            return restored
    elif may_continue(current, restored):
        return current
    damage.append(
        "the backup's configuration, since it and the node's may have changed separately; to give "
        "up the node's, move its data/configuration away, and restore again"
    )
    return current


def _require_store(directory: Path) -> Path:
    path = directory / STORE_DIRECTORY
    if not path.is_dir():
        raise InvalidInputError(f"{directory} holds no store: {path} does not exist")
    return path
