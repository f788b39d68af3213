"""Write-once objects in a directory or in an S3-compatible bucket.

The library's blocking calls run in threads. Its asynchronous ones complete in threads of its own,
which can still need the GIL while the interpreter exits, and then abort the process.
"""

import asyncio
import os
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

from obstore.exceptions import AlreadyExistsError, BaseError
from obstore.store import LocalStore, S3Store

from rokstad.errors import InvalidInputError, RokstadError
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.files import create_directory, sync_path

if TYPE_CHECKING:
    from obstore.store import ClientConfig, S3Config

_CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
# A segment is one request, so that it can be conditional. A stalled response fails much sooner.
_REQUEST_TIMEOUT = timedelta(hours=1)
_READ_TIMEOUT = timedelta(minutes=10)


class ObjectStoreError(RokstadError):
    """The backup's store has failed or refused a request, which says nothing about its data."""


class ObjectStore:
    """`location` is a path or `s3://BUCKET/PREFIX`. A missing object raises `DamagedDataError`."""

    def __init__(self, location: str, *, creates_directory: bool = False) -> None:
        self.location = location
        self.directory: Path | None = None
        self._store: LocalStore | S3Store
        if location.partition("/")[0].endswith(":"):
            self._store = _open_bucket(location)
            return
        self.directory = Path(location).absolute()
        if creates_directory:
            self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not self.directory.is_dir():
            raise InvalidInputError(f"{location} holds no backup: it is not a directory")
        self._store = LocalStore(self.directory)

    async def list_sizes(self, prefix: str | None = None) -> dict[str, int]:
        """Return the size of each object under the directory `prefix`, by name."""
        with self._translate_errors(prefix or ""):
            objects = await asyncio.to_thread(lambda: self._store.list(prefix).collect())
            return {each["path"]: each["size"] for each in objects}

    async def create_object(self, name: str, data: bytes | bytearray) -> bool:
        """Store `data` atomically and durably. Return False if `name` exists instead."""
        with self._translate_errors(name):
            if self.directory:
                return await asyncio.to_thread(_create_file, self.directory / name, data)
            try:
                await asyncio.to_thread(self._store.put, name, data, mode="create")
            except AlreadyExistsError:
                return False
            return True

    async def read_object(self, name: str) -> bytes:
        with self._translate_errors(name):
            return await asyncio.to_thread(lambda: bytes(self._store.get(name).bytes()))

    async def read_range(self, name: str, start: int, end: int) -> memoryview:
        """Return the bytes `[start, end)`, which must exist."""
        with self._translate_errors(name):
            data = await asyncio.to_thread(self._store.get_range, name, start=start, end=end)
            return memoryview(data)

    async def delete_objects(self, names: list[str]) -> None:
        with self._translate_errors(""):
            await asyncio.to_thread(self._store.delete, names)

    @contextmanager
    def _translate_errors(self, name: str) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError:
            raise DamagedDataError(f"{name} is missing") from None
        except (BaseError, OSError) as error:
            # The library appends a dump of its own structures.
            reason = str(error).partition("\n\nDebug source")[0]
            raise ObjectStoreError(f"{self.location.rstrip('/')}/{name}: {reason}") from error


def _create_file(path: Path, data: bytes | bytearray) -> bool:
    """The library's own writes are not synced, and need hard links."""
    create_directory(path.parent)
    if path.exists():
        return False
    # The library's listings omit a name with this suffix.
    temporary_path = path.with_name(f"{path.name}#{os.getpid()}")
    try:
        temporary_path.write_bytes(data)
        sync_path(temporary_path)
        temporary_path.rename(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_path(path.parent)
    return True


def _open_bucket(location: str) -> S3Store:
    """The credentials must be explicit, so that no other service is asked for any."""
    url, environment = urlsplit(location), os.environ
    if url.scheme != "s3" or not url.netloc or "@" in url.netloc or url.query or url.fragment:
        # The rest of a URL can have a password.
        raise InvalidInputError(
            f"the backup must be a path or s3://BUCKET/PREFIX, got another URL ({url.scheme}:)"
        )
    if missing := [name for name in _CREDENTIAL_VARIABLES if not environment.get(name)]:
        raise InvalidInputError(f"{location} needs the variable(s) {' and '.join(missing)}")
    config: S3Config = {
        "access_key_id": environment["AWS_ACCESS_KEY_ID"],
        "secret_access_key": environment["AWS_SECRET_ACCESS_KEY"],
        # A bucket with Object Lock refuses an upload without a checksum.
        "checksum_algorithm": "SHA256",
    }
    options: ClientConfig = {
        "allow_http": environment.get("AWS_ENDPOINT_URL", "").startswith("http://"),
        "timeout": _REQUEST_TIMEOUT,
        "read_timeout": _READ_TIMEOUT,
    }
    if path := environment.get("AWS_CA_BUNDLE"):
        options["root_certificate"] = Path(path).read_bytes()
    try:
        # The library reads the endpoint, the region and a session token from the environment.
        return S3Store(
            url.netloc, prefix=url.path.strip("/") or None, config=config, client_options=options
        )
    except BaseError as error:
        raise InvalidInputError(f"{location}: {error}") from error
