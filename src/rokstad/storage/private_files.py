"""Durable files that only their owner can read."""

import os
from pathlib import Path

from rokstad.storage.files import create_directory, sync_path


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably. Writers of one path must not overlap."""
    create_directory(path.parent)
    temporary = path.with_name(f".{path.name}.tmp")
    temporary.unlink(missing_ok=True)
    with os.fdopen(os.open(temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
    sync_path(temporary)
    temporary.replace(path)
    sync_path(path.parent)
