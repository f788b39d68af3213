"""The set of `configuration.revoked_tokens` in a node's memory and data directory, or a backup."""

import asyncio
import hashlib
from pathlib import Path

import structlog

from rokstad.configuration.encoding import decode_compressed, encode_compressed
from rokstad.configuration.revoked_tokens import TokenDigests
from rokstad.node.control.configuration_store import READ_ERRORS
from rokstad.storage.private_files import write_private_file

# Outside `data/configuration`, which an operator deletes to give up one side of a fork.
REVOKED_TOKENS_NAME = "revoked-tokens.bin"
_VERIFICATION_INTERVAL_SECONDS = 10.0

_logger = structlog.get_logger()


def read_revoked_tokens(directory: Path, damage: list[str]) -> TokenDigests:
    """Return the set in `directory`. If it is unreadable, add the error to `damage`."""
    path = directory / REVOKED_TOKENS_NAME
    try:
        return decode_compressed(path.read_bytes(), frozenset[bytes])
    except FileNotFoundError:
        return frozenset()
    except READ_ERRORS as error:
        damage.append(f"{path}: {error}")
        return frozenset()


def add_revoked_tokens(directory: Path, digests: TokenDigests) -> None:
    """Add `digests` to the set in `directory`, and replace a damaged file."""
    damage: list[str] = []
    stored = read_revoked_tokens(directory, damage)
    if damage or not digests <= stored:
        data = encode_compressed(sorted(stored | digests))
        write_private_file(directory / REVOKED_TOKENS_NAME, data)


class RevokedTokenStore:
    """Writes in the background, so that a node with a stalled disk still follows revocations."""

    def __init__(self, directory: Path, initial_digests: TokenDigests) -> None:
        self._directory = directory
        damage: list[str] = []
        stored = read_revoked_tokens(directory, damage)
        for error in damage:
            _logger.error("stored_configuration_unreadable", error=error)
        self.digests = stored | initial_digests
        # Equal on two nodes only if their `digests` are.
        self.checksum = _compute_checksum(self.digests)
        self._saved_checksum = None if damage else _compute_checksum(stored)
        self._save_task: asyncio.Task[None] | None = None
        self._save_error = ""

    def add_digests(self, digests: TokenDigests) -> None:
        """Merge `digests`, and start to write whatever the disk lacks."""
        if not digests <= self.digests:
            self.digests |= digests
            self.checksum = _compute_checksum(self.digests)
        is_saving = self._save_task is not None and not self._save_task.done()
        if self._saved_checksum != self.checksum and not is_saving:
            self._save_task = asyncio.create_task(self._save_digests())

    async def maintain_file(self) -> None:
        """Read the file periodically, and rewrite it if it is damaged or lacks any of `digests`."""
        while True:
            await asyncio.sleep(_VERIFICATION_INTERVAL_SECONDS)
            self._saved_checksum = None
            self.add_digests(frozenset())

    async def _save_digests(self) -> None:
        try:
            while self._saved_checksum != (checksum := self.checksum):
                await asyncio.to_thread(add_revoked_tokens, self._directory, self.digests)
                self._saved_checksum = checksum
            self._save_error = ""
        except OSError as error:
            if str(error) != self._save_error:
                _logger.error("configuration_not_saved", error=str(error))
            self._save_error = str(error)


def _compute_checksum(digests: TokenDigests) -> bytes:
    return hashlib.blake2s(b"".join(sorted(digests)), digest_size=16).digest()
