"""Backup and restore of a node's store and of its copy of the cluster's configuration."""

import os
import time
from collections.abc import Callable
from pathlib import Path

import structlog
from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.errors import InvalidInputError
from rokstad.server.backup_secrets import ENCRYPTED_DOCUMENT, decrypt_secrets, encrypt_secrets
from rokstad.server.control.configuration_store import (
    ConfigurationStore,
    NodeConfigurationStore,
    load_node_configuration,
)
from rokstad.server.settings import CONFIGURATION_DIRECTORY, load_settings, read_radio_key
from rokstad.storage.backup import MergeReport, merge_store
from rokstad.storage.database import DATABASE_NAME

STORE_DIRECTORY = "store"
# An empty file, whose modification time is the start of the last backup that skipped nothing.
_BACKUP_MARKER = "last-backup"

ProgressCallback = Callable[[MergeReport], None]

_logger = structlog.get_logger()


def create_backup(
    node_directory: Path, backup_directory: Path, report_progress: ProgressCallback, *, verify: bool
) -> MergeReport:
    """Add a running or stopped node's data to a new backup, or to one of the same cluster."""
    start_time = time.time()
    settings = load_settings(node_directory)
    configuration = load_node_configuration(settings)
    source = _require_store(settings.data_directory)
    if backup_directory.resolve().is_relative_to(settings.data_directory.resolve()):
        raise InvalidInputError(f"--output must be outside the node's data, got {backup_directory}")
    names = {path.name for path in backup_directory.glob("*")}
    if names - {STORE_DIRECTORY, CONFIGURATION_DIRECTORY, "lost+found"}:
        raise InvalidInputError(f"--output must be empty or a backup, got {backup_directory}")
    previous = _load_backup_configuration(backup_directory, configuration.cluster_id)
    backup_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    destination = _open_configuration_store(backup_directory)
    origin: ConfigurationStore = NodeConfigurationStore(settings)
    if previous is not None and previous.version > configuration.version:
        # It is written again, since earlier releases did not encrypt its credentials.
        configuration, origin = previous, destination
    radio_key = read_radio_key(settings.directory)
    destination.copy_configuration(encrypt_secrets(configuration, radio_key), origin)
    report = merge_store(
        source,
        backup_directory / STORE_DIRECTORY,
        now=time.time(),
        verify_destination=verify,
        report_progress=report_progress,
    )
    if not report.damage:
        _record_backup_time(settings.data_directory, start_time)
    return report


def read_backup_time(data_directory: Path) -> float:
    """Return the Unix time at which the last successful backup began, or 0 if there is none."""
    try:
        return (data_directory / _BACKUP_MARKER).stat().st_mtime
    except FileNotFoundError:
        return 0.0


def restore_backup(
    backup_directory: Path, node_directory: Path, report_progress: ProgressCallback
) -> MergeReport:
    """Add a backup's data to a stopped node, which keeps whatever it has that is newer."""
    settings = load_settings(node_directory)
    current = load_node_configuration(settings)
    source = _require_store(backup_directory)
    configuration = _load_backup_configuration(backup_directory, current.cluster_id)
    if configuration is None:
        raise InvalidInputError(f"{backup_directory}: not a backup: it has no configuration")
    settings.data_directory.mkdir(mode=0o700, exist_ok=True)
    report = merge_store(
        source,
        settings.data_directory / STORE_DIRECTORY,
        now=time.time(),
        verify_destination=True,
        report_progress=report_progress,
    )
    if configuration.version > current.version and ENCRYPTED_DOCUMENT in configuration.documents:
        radio_key = read_radio_key(settings.directory)
        configuration, is_decrypted = decrypt_secrets(configuration, radio_key)
        if not is_decrypted:
            # A complete copy of this generation, on any node, must take precedence.
            configuration = replace(configuration, updated_at_ns=configuration.updated_at_ns - 1)
            report.damage.append(
                "the notification channels and the MQTT broker, which the node's radio.key cannot "
                "decrypt; restore again with the current radio.key, or set them again"
            )
    if configuration.version > current.version:
        NodeConfigurationStore(settings).copy_configuration(
            configuration, _open_configuration_store(backup_directory)
        )
    return report


def _record_backup_time(data_directory: Path, start_time: float) -> None:
    """The source may be a read-only snapshot or a failing disk, which must not fail its backup."""
    temporary = data_directory / f".{_BACKUP_MARKER}.tmp"
    try:
        temporary.touch()
        os.utime(temporary, (start_time, start_time))
        temporary.replace(data_directory / _BACKUP_MARKER)
    except OSError as error:
        _logger.warning("backup_time_not_saved", error=str(error))


def _require_store(directory: Path) -> Path:
    path = directory / STORE_DIRECTORY / DATABASE_NAME
    if not path.is_file():
        raise InvalidInputError(f"{directory} holds no store: {path} does not exist")
    return path.parent


def _load_backup_configuration(directory: Path, cluster_id: str) -> Configuration | None:
    try:
        configuration = _open_configuration_store(directory).load_configuration()
    except FileNotFoundError:
        return None
    # Records are keyed by link and address, which denote other sensors in another cluster.
    if configuration.cluster_id != cluster_id:
        raise InvalidInputError(
            f"{directory}: cluster_id must be {cluster_id!r}, got {configuration.cluster_id!r}"
        )
    return configuration


def _open_configuration_store(directory: Path) -> ConfigurationStore:
    return ConfigurationStore(directory / CONFIGURATION_DIRECTORY)
