"""The certificate files of one identity, and the TLS contexts that use them."""

import contextlib
import hashlib
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from rokstad.errors import InvalidInputError
from rokstad.net.tls import ReloadingContext

AUTHORITY_FILE = "ca.pem"
CLIENT_AUTHORITY_FILE = "client-ca.pem"
IDENTITY_FILE = "identity.pem"


@dataclass(frozen=True)
class Credentials:
    """The TLS files in the directory of a node, a gateway or the administrator."""

    directory: Path

    @property
    def ca_file(self) -> Path:
        return self.directory / AUTHORITY_FILE

    @property
    def client_ca_file(self) -> Path:
        """The authority of gateways and administrators. etcd does not trust it."""
        return self.directory / CLIENT_AUTHORITY_FILE

    @property
    def identity_file(self) -> Path:
        """The private key and the certificate, in one file so that they change atomically."""
        return self.directory / IDENTITY_FILE

    def create_context(self, *, is_server: bool, protocols: Sequence[str] = ()) -> ssl.SSLContext:
        """Return a mutual TLS context that follows the files.

        A server also trusts the client authority. ALPN `protocols` imply TLS 1.3.
        """
        paths = [self.identity_file, *self._list_authority_files(is_server)]
        return self._follow_files(lambda: self._load_context(is_server, protocols), paths)

    def create_api_context(self) -> ssl.SSLContext:
        """Return a server context that follows the identity and asks for no client certificate."""

        def load_context() -> ssl.SSLContext:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(self.identity_file)
            return context

        return self._follow_files(load_context, [self.identity_file])

    def read_authorities(self) -> set[bytes]:
        """Return a node's trusted certificates. Raise `OSError` unless all its TLS files load."""
        return set(self._load_context(True, ()).get_ca_certs(binary_form=True))

    def compute_digest(self) -> bytes:
        """Return a digest of those of a node's TLS files that are readable."""
        digest = hashlib.sha256()
        for path in (self.identity_file, *self._list_authority_files(True)):
            with contextlib.suppress(OSError):
                digest.update(path.read_bytes())
        return digest.digest()

    def _list_authority_files(self, is_server: bool) -> list[Path]:
        return [self.ca_file, self.client_ca_file] if is_server else [self.ca_file]

    def _load_context(self, is_server: bool, protocols: Sequence[str]) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self.identity_file)
        for path in self._list_authority_files(is_server):
            context.load_verify_locations(path)
        if protocols:
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.set_alpn_protocols(protocols)
        return context

    def _follow_files(
        self, load_context: Callable[[], ssl.SSLContext], paths: list[Path]
    ) -> ssl.SSLContext:
        try:
            return ReloadingContext(load_context, paths)
        except OSError as error:
            names = ", ".join(path.name for path in paths)
            raise InvalidInputError(f"{self.directory}: cannot load {names}: {error}") from error
