"""Follows a node's TLS files, and tells the administrator which keys the node has in use."""

import hashlib
import time
from datetime import UTC, datetime

import msgspec
import structlog

from rokstad.context.node_context import NodeContext
from rokstad.net.calls import Call
from rokstad.net.identities import EXPIRY_WARNING, get_expiry_time
from rokstad.net.transport import PeerKind
from rokstad.processes import wait_for_period

_CHECK_SECONDS = 2.0
_WARNING_INTERVAL_SECONDS = 3600.0

_logger = structlog.get_logger()


class KeyStatus(msgspec.Struct, frozen=True):
    """SHA-256 digests of a node's TLS files and of its radio keys."""

    tls_digest: bytes
    radio_key_digest: bytes


KEY_STATUS = Call("keys.status", type(None), KeyStatus, senders=(PeerKind.ADMIN,))


class KeyService:
    """New connections use new TLS files by themselves. This service handles the open ones."""

    def __init__(self, context: NodeContext) -> None:
        self._transport, self._credentials = context.transport, context.settings.credentials
        self._radio_key_digest = hashlib.sha256(context.radio_key).digest()
        self._loaded_digest = self._checked_digest = self._credentials.compute_digest()
        self._authorities = self._credentials.read_authorities()
        self.expiry_time = get_expiry_time(self._credentials.identity_file.read_bytes())
        context.health_checks["certificates"] = self._check_certificates
        KEY_STATUS.register_handler(context.transport, self._answer_status)

    async def run(self) -> None:
        """Check the files until cancelled."""
        warning_deadline = time.monotonic()
        while True:
            if (digest := self._credentials.compute_digest()) != self._checked_digest:
                self._checked_digest = digest
                self._load_files()
            if self._is_expiring() and time.monotonic() >= warning_deadline:
                warning_deadline = time.monotonic() + _WARNING_INTERVAL_SECONDS
                _logger.error("certificate_expiring", expires_at=self.expiry_time.isoformat())
            await wait_for_period(_CHECK_SECONDS)

    def _is_expiring(self) -> bool:
        return self.expiry_time - datetime.now(UTC) < EXPIRY_WARNING

    def _check_certificates(self) -> str | None:
        if self._loaded_digest != self._checked_digest:
            return "cannot load its .pem files; copy them again"
        if self._is_expiring():
            return f"has a certificate that expires on {self.expiry_time:%Y-%m-%d}; renew it"
        return None

    def _load_files(self) -> None:
        try:
            authorities = self._credentials.read_authorities()
            self.expiry_time = get_expiry_time(self._credentials.identity_file.read_bytes())
        except (OSError, ValueError) as error:
            _logger.error("certificates_not_loaded", error=str(error))
            return
        if self._authorities - authorities:
            # A peer is verified only when it connects.
            self._transport.close_connections()
        self._authorities, self._loaded_digest = authorities, self._checked_digest
        _logger.info("certificates_loaded", expires_at=self.expiry_time.isoformat())

    async def _answer_status(self, _request: None) -> KeyStatus:
        return KeyStatus(self._loaded_digest, self._radio_key_digest)
