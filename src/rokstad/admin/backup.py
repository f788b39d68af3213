"""Backup and restore of a node's store and of its copy of the cluster's configuration."""

import time
from collections.abc import Callable, Iterable
from pathlib import Path

import structlog
from msgspec.structs import replace

from rokstad.admin.backup_configuration import (
    CONFIGURATION_DIRECTORIES,
    BackupConfiguration,
    extends_inventory,
    includes_settings,
    read_node_configuration,
)
from rokstad.admin.backup_secrets import (
    ENCRYPTED_DOCUMENT,
    decrypt_secrets,
    encrypt_secrets,
    lacks_secrets,
)
from rokstad.configuration.ancestry import (
    get_user_change,
    has_common_ancestor,
    may_descend_from,
    may_lack_user_change,
)
from rokstad.configuration.model import Configuration
from rokstad.configuration.revoked_tokens import list_revoked_digests
from rokstad.context.settings import NodeSettings, load_settings, read_radio_key
from rokstad.errors import InvalidInputError
from rokstad.node.backup_records import list_superseded_backups, record_backup_time
from rokstad.node.control.configuration_store import (
    ConfigurationStore,
    NodeConfigurationStore,
    create_superseded_backup,
)
from rokstad.node.control.revoked_token_store import (
    REVOKED_TOKENS_NAME,
    add_revoked_tokens,
    read_revoked_tokens,
)
from rokstad.node.store_identities import find_highest_address
from rokstad.storage.backup import MergeInventories, MergeReport, merge_store
from rokstad.storage.errors import translate_os_errors
from rokstad.storage.files import STORE_DIRECTORY, SUPERSEDED_DIRECTORY, block_deletions
from rokstad.storage.identities import (
    UNKNOWN_IDENTITY,
    IdentityTable,
    build_identity_map,
    derive_superseded_name,
)

# All that a backup's directory may contain.
_BACKUP_NAMES = {
    STORE_DIRECTORY,
    SUPERSEDED_DIRECTORY,
    *CONFIGURATION_DIRECTORIES,
    REVOKED_TOKENS_NAME,
    "lost+found",
}
_DIVERGENCE_MESSAGE = (
    "the backup's configuration, since it and the node's may have changed separately; repeat its "
    "changes, token revocations first, or to give up the node's changes, back up every node to a "
    "new directory, delete each data/configuration, and restore again before you start a node"
)

ProgressCallback = Callable[[MergeReport], None]

_logger = structlog.get_logger()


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
            report.damage += _copy_superseded_configuration(settings, directory, destination)
            if directory.name in pending_names:
                # The previous merge has reported any damage, and has copied what this one omits.
                merge_store(
                    directory / STORE_DIRECTORY,
                    backup_directory / STORE_DIRECTORY,
                    now=time.time(),
                    inventories=MergeInventories(inspect_chunk=find_highest_address),
                )
    if not report.damage:
        record_backup_time(settings.data_directory, start_time)
    return report


def restore_backup(
    backup_directory: Path, node_directory: Path, report_progress: ProgressCallback
) -> MergeReport:
    """Add a backup's data to a stopped node, which keeps whatever it has that is newer."""
    settings = load_settings(node_directory)
    node_store, radio_key = NodeConfigurationStore(settings), read_radio_key(settings.directory)
    current = read_node_configuration(settings, [])
    source = _require_store(backup_directory)
    backup = BackupConfiguration(backup_directory, current.cluster_id, node_store)
    configuration, damage = backup.configuration, backup.damage
    if configuration is None and backup_directory.resolve().parent.name == SUPERSEDED_DIRECTORY:
        damage.clear()
    has_own_changes = (
        configuration is not None
        and node_store.has_own_copy()
        and may_lack_user_change(configuration, get_user_change(current))
        and not includes_settings(configuration, current, radio_key)
    )
    if configuration is None or configuration.version <= current.version:
        if configuration and not (
            may_descend_from(current, configuration)
            or includes_settings(current, configuration, radio_key)
        ):
            damage.append(_DIVERGENCE_MESSAGE)
        configuration = current
    elif not extends_inventory(configuration, current):
        configuration = current
        damage.append(
            "the backup's configuration, since the node has installations that it lacks or has at "
            "other addresses"
        )
    elif has_own_changes and configuration.membership_version == current.membership_version:
        configuration = current
        damage.append(_DIVERGENCE_MESSAGE)
    elif has_own_changes or configuration.recovery_epoch < current.recovery_epoch:
        damage.append(
            "the changes of one configuration, since the backup's has a later set of nodes and "
            "lacks the node's changes since a restore or a rollback; either can prevail, so start "
            "the node, check status, and repeat the changes of both that the cluster then lacks, "
            "token revocations first"
        )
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
            {
                (link, sensor.address): sensor.valid_from
                for link, sensors in backup.read_inventory().items()
                for sensor in sensors
                if sensor.valid_from is not None and configuration is current
            },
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
            # A complete copy of this generation, on any node, must take precedence.
            configuration = replace(configuration, updated_at_ns=configuration.updated_at_ns - 1)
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
    _copy_revocations(
        backup_directory, settings.data_directory, (current, backup.configuration), report.damage
    )
    node_store.record_restore(configuration)
    if configuration.version > current.version:
        node_store.copy_configuration(configuration, backup.inventory_store)
    return report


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
        _save_encrypted_copies(directory, configuration, origin, radio_key)

    backup_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    report = merge_store(
        settings.data_directory / STORE_DIRECTORY,
        backup_directory / STORE_DIRECTORY,
        now=time.time(),
        inventories=MergeInventories(
            build_identity_map(node_store.read_stored_inventory() or current.links),
            build_identity_map(backup.read_inventory() or node_store.read_provisioned_inventory()),
            build_identity_map(_choose_configuration(current, previous, node_store, []).links),
            find_highest_address,
        ),
        is_backup=True,
        verify_destination=verify,
        report_progress=report_progress,
    )
    # It is read after the store, so that it has the sensors that were added meanwhile.
    current = read_node_configuration(settings, report.damage)
    chosen = _choose_configuration(current, previous, node_store, report.damage)
    _copy_revocations(settings.data_directory, backup_directory, (current, previous), report.damage)
    if previous and not (
        chosen.version >= previous.version
        and may_descend_from(chosen, previous)
        and extends_inventory(chosen, previous)
    ):
        save_configuration(create_superseded_backup(backup_directory, previous), previous)
    save_configuration(backup_directory, chosen)
    return report


def _copy_superseded_configuration(
    settings: NodeSettings, source: Path, destination: Path
) -> list[str]:
    """Copy the configuration that lost a fork, if `source` has one. Return its damage."""
    if not (source / CONFIGURATION_DIRECTORIES[0]).exists():
        return []
    cluster_id = read_node_configuration(settings, []).cluster_id
    stored = BackupConfiguration(source, cluster_id, NodeConfigurationStore(settings))
    if stored.configuration:
        radio_key = read_radio_key(settings.directory)
        _save_encrypted_copies(destination, stored.configuration, stored.inventory_store, radio_key)
    return stored.damage


def _save_encrypted_copies(
    directory: Path, configuration: Configuration, origin: ConfigurationStore, radio_key: bytes
) -> None:
    encrypted = encrypt_secrets(configuration, radio_key)
    for name in CONFIGURATION_DIRECTORIES:
        ConfigurationStore(directory / name).copy_configuration(encrypted, origin)


def _copy_revocations(
    source: Path,
    destination: Path,
    configurations: Iterable[Configuration | None],
    damage: list[str],
) -> None:
    """Add the revocations of `source` and of all `configurations`, whichever of them prevails."""
    logged = map(list_revoked_digests, filter(None, configurations))
    add_revoked_tokens(destination, read_revoked_tokens(source, damage).union(*logged))


def _list_pending_transfers(store_directory: Path) -> set[str]:
    """Return the names in `superseded/` to which an incomplete readdressing moves records."""
    table = IdentityTable(store_directory)
    # The records leave the store before the transfer is recorded and the identities are replaced.
    return {
        table.get_pending_transfer(link) or derive_superseded_name(link, identities)
        for link, identities in table.links.items()
    }


def _choose_configuration(
    current: Configuration,
    previous: Configuration | None,
    node_store: NodeConfigurationStore,
    damage: list[str],
) -> Configuration:
    """Return the node's `current` one, unless the node has lost the backup's `previous` one."""
    if previous is None:
        return current
    # The node has started again from the administrator's copy, and nothing has been restored since.
    is_erased = (
        current.recovery_epoch <= previous.recovery_epoch
        and may_lack_user_change(current, get_user_change(previous))
        and not has_common_ancestor(current, previous, node_store.read_provisioned_generation() + 1)
    )
    if not extends_inventory(previous, current):
        if is_erased:
            damage.append(
                "the backup's earlier configuration, which the node has lost; it is now in "
                f"{SUPERSEDED_DIRECTORY}/ of the backup"
            )
        return current
    is_older = current.version < previous.version
    if not (is_older or is_erased) and extends_inventory(current, previous):
        return current
    if not is_older or current.updated_at_ns > previous.updated_at_ns:
        damage.append(
            "the node's configuration, which lacks installations or other changes of the backup's; "
            "restore the backup to the node, or give --output a new directory"
        )
    return previous


def _require_store(directory: Path) -> Path:
    path = directory / STORE_DIRECTORY
    if not path.is_dir():
        raise InvalidInputError(f"{directory} holds no store: {path} does not exist")
    return path
