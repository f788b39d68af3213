"""What backups and restores leave in a node's data directory."""

import os
from pathlib import Path

import structlog

from rokstad.storage.files import STORE_DIRECTORY, SUPERSEDED_DIRECTORY

# An empty file, whose modification time is the start of the last backup that skipped nothing.
_BACKUP_MARKER = "last-backup"


_logger = structlog.get_logger()


def list_superseded_backups(directory: Path) -> list[Path]:
    """Return the backups of other histories within a backup or a node's data directory."""
    paths = directory.glob(f"{SUPERSEDED_DIRECTORY}/*/{STORE_DIRECTORY}")
    return sorted(path.parent for path in paths)


def read_backup_time(data_directory: Path) -> float:
    """Return the Unix time at which the last successful backup began, or 0 if there is none."""
    try:
        return (data_directory / _BACKUP_MARKER).stat().st_mtime
    except FileNotFoundError:
        return 0.0


def record_backup_time(data_directory: Path, start_time: float) -> None:
    """The source may be a read-only snapshot or a failing disk, which must not fail its backup."""
    temporary = data_directory / f".{_BACKUP_MARKER}.tmp"
    try:
        temporary.touch()
        os.utime(temporary, (start_time, start_time))
        temporary.replace(data_directory / _BACKUP_MARKER)
    except OSError as error:
        _logger.warning("backup_time_not_saved", error=str(error))
