"""A durable table of numbered, checksummed values in SQLite.

All writes and checkpoints use one connection. That excludes the WAL-reset race, which needs a
checkpoint and a write on two connections and is present in the SQLite releases that Debian 12
ships. Readers use a second connection, which in WAL mode never blocks the writer.
"""

import os
import sqlite3
import threading
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from rokstad.storage.errors import (
    CorruptDatabaseError,
    DiskFullError,
    StorageError,
    SyncFailedError,
    UnsupportedFormatError,
    translate_os_errors,
)
from rokstad.storage.files import evict_cached_pages, sync_path

DATABASE_NAME = "log.sqlite"
# Versions 2 and 3 only add record types and fields, which an earlier reader would lose.
DATABASE_VERSION = 3

# The offset of the write version in SQLite's file header.
_WRITE_VERSION_OFFSET = 18
# The write version of a database in WAL mode.
_WAL_WRITE_VERSION = 2
_SCHEMA = "CREATE TABLE log (id INTEGER PRIMARY KEY, data BLOB)"
# The sqlite3 module releases the GIL at every step, and a busy thread can then hold it for 5 ms.
# So each statement handles many rows in one step.
_ROWS_PER_STATEMENT = 400
_MAX_WAL_BYTES = 4 << 20
_PREFETCH_BYTES = 1 << 20
_WRITER_PRAGMAS = (
    "journal_mode = WAL",
    # In WAL mode, NORMAL does not sync a commit.
    "synchronous = FULL",
    # On macOS, fsync does not flush the drive's cache.
    "fullfsync = ON",
    "secure_delete = OFF",
    "cell_size_check = ON",
    # SQLite ignores the errors of an automatic checkpoint, including a failed fsync.
    "wal_autocheckpoint = 0",
    # The first commit after a complete checkpoint truncates the WAL to this size.
    f"journal_size_limit = {_MAX_WAL_BYTES}",
)


def compute_application_id(version: int) -> int:
    """Return the header field that tells another format version from a flipped bit."""
    return zlib.crc32(f"rokstad log {version}".encode()) >> 1


class Database:
    """The SQLite file at `path`, or a database in memory. The caller serializes writes."""

    def __init__(self, path: Path | None, snapshot: bytes | None = None) -> None:
        # Once this is set, every write fails until the database is opened again.
        self.fatal_error: StorageError | None = None
        self._wal_path = path and _get_wal_path(path)
        self._name = str(path or ":memory:")
        self._reader_lock = threading.Lock()
        if path is not None and path.exists():
            _prepare_files(path)
        with self._translate_errors(), ExitStack() as cleanup:
            self._writer = self._reader = cleanup.enter_context(closing(_connect(self._name)))
            if snapshot is not None:
                self._writer.deserialize(snapshot)
            self._prepare_schema()
            if path is not None:
                # A checkpoint fails unless a read has opened the WAL since it was enabled.
                self._writer.execute("SELECT max(id) FROM log").fetchall()
                # A killed process can leave a commit that is readable but was never synced.
                # On a full disk only the WAL can be synced, and the store opens for reads.
                self._checkpoint_wal("TRUNCATE")
                sync_path(_get_wal_path(path))
                sync_path(path.parent)
                self._reader = cleanup.enter_context(closing(_connect_read_only(path)))
            self._cleanup = cleanup.pop_all()

    def close(self) -> None:
        """Close both connections."""
        with self._reader_lock:
            self._cleanup.close()

    def take_snapshot(self) -> bytes:
        """Return the pages of a database in memory."""
        return self._writer.serialize()

    def change_rows(self, inserted: Sequence[tuple[int, bytes]], deleted: Sequence[int]) -> None:
        """Insert and delete rows in one transaction, which is synced on return."""
        if self.fatal_error:
            raise StorageError(f"writes are refused after this error: {self.fatal_error}")
        try:
            self._commit_rows(inserted, deleted)
        except DiskFullError:
            # A checkpoint lets later transactions reuse the space of the WAL.
            self._checkpoint_wal()
            raise
        with translate_os_errors():
            if self._wal_path and self._wal_path.stat().st_size > _MAX_WAL_BYTES:
                self._checkpoint_wal()

    def erase_free_space(self) -> None:
        """Rewrite the files, so that they contain no bytes of deleted rows."""
        with self._translate_errors():
            self._writer.execute("VACUUM")
        self._checkpoint_wal("TRUNCATE")

    def read_values(self, row_ids: list[int]) -> Iterator[bytes]:
        """Yield the values of those of `row_ids` that exist, in any order."""
        for index in range(0, len(row_ids), _ROWS_PER_STATEMENT):
            with self._reader_lock, self._translate_errors():
                [(text,)] = self._reader.execute(
                    "SELECT group_concat(hex(data)) FROM log "
                    "WHERE id IN (SELECT value FROM json_each(?))",
                    (str(row_ids[index : index + _ROWS_PER_STATEMENT]),),
                ).fetchall()
            if text:
                yield from map(bytes.fromhex, text.split(","))

    def scan_rows(self) -> Iterator[tuple[int, bytes]]:
        """Yield every row in the order of its id."""
        with self._translate_errors():
            yield from self._writer.execute(
                "SELECT id, CAST(coalesce(data, '') AS BLOB) FROM log ORDER BY id"
            )

    def _checkpoint_wal(self, mode: str = "PASSIVE") -> None:
        with suppress(DiskFullError), self._translate_errors():
            self._writer.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()

    def _commit_rows(self, inserted: Sequence[tuple[int, bytes]], deleted: Sequence[int]) -> None:
        with self._translate_errors(), self._writer:
            if deleted or len(inserted) > _ROWS_PER_STATEMENT:
                self._writer.execute("BEGIN IMMEDIATE")
            for index in range(0, len(inserted), _ROWS_PER_STATEMENT):
                rows = inserted[index : index + _ROWS_PER_STATEMENT]
                self._writer.execute(
                    f"INSERT INTO log VALUES {','.join(['(?,?)'] * len(rows))}",
                    [field for row in rows for field in row],
                )
            if deleted:
                self._writer.execute(
                    "DELETE FROM log WHERE id IN (SELECT value FROM json_each(?))",
                    (str(list(deleted)),),
                )

    def _prepare_schema(self) -> None:
        version = _validate_file(self._writer, self._name)
        is_new = version == 0
        if is_new:
            # Returns the space of sealed entries. It must be set before the first page is written.
            self._writer.execute("PRAGMA auto_vacuum = FULL")
        for pragma in _WRITER_PRAGMAS:
            self._writer.execute(f"PRAGMA {pragma}").fetchall()
        if version != DATABASE_VERSION:
            self._writer.executescript(
                f"BEGIN; {_SCHEMA if is_new else ''};"
                f"PRAGMA user_version = {DATABASE_VERSION};"
                f"PRAGMA application_id = {compute_application_id(DATABASE_VERSION)}; COMMIT"
            )

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            translated = _translate_error(self._name, error)
            if isinstance(translated, CorruptDatabaseError | SyncFailedError):
                self.fatal_error = translated
            raise translated from error


def copy_database(source: Path, destination: Path) -> None:
    """Write a consistent, synced copy of a database that another process may be writing.

    Raises `CorruptDatabaseError` if `source` is missing, is empty or has an invalid structure.
    """
    if not source.is_file():
        raise CorruptDatabaseError(f"{source}: the file is missing")
    # SQLite would delete the WAL of an empty file.
    if not source.stat().st_size:
        raise CorruptDatabaseError(f"{source}: the file is empty")
    try:
        with closing(_connect_read_only(source)) as connection:
            if not _validate_file(connection, str(source)):
                raise CorruptDatabaseError(f"{source}: the file has no table")
            connection.execute("VACUUM INTO ?", (str(destination.absolute()),))
    except sqlite3.DatabaseError as error:
        is_full = getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_FULL
        raise _translate_error(str(destination if is_full else source), error) from error
    sync_path(destination)


def _validate_file(connection: sqlite3.Connection, name: str) -> int:
    """Check the structure of a database, and return its format version, or 0 if it is new."""
    try:
        [(version, application_id, table_count)] = connection.execute(
            "SELECT *, (SELECT count(*) FROM sqlite_master) "
            "FROM pragma_user_version, pragma_application_id"
        ).fetchall()
        if (version, application_id, table_count) == (0, 0, 0):
            return 0
        if application_id != compute_application_id(version):
            raise CorruptDatabaseError(f"{name}: invalid {application_id=} for {version=}")
        if not 1 <= version <= DATABASE_VERSION:
            raise UnsupportedFormatError(name, version, DATABASE_VERSION)
        # A flipped bit can leave a valid schema in which `id` is no longer the primary key.
        schema = connection.execute("SELECT CAST(sql AS BLOB) FROM sqlite_master").fetchall()
        if schema != [(_SCHEMA.encode(),)]:
            raise CorruptDatabaseError(f"{name}: invalid {schema=}")
        [(result,)] = connection.execute("PRAGMA quick_check(1)").fetchall()
    except (sqlite3.OperationalError, UnicodeDecodeError) as error:
        # A damaged schema or header field gives the generic error code, or invalid UTF-8.
        if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) != sqlite3.SQLITE_ERROR:
            raise
        raise CorruptDatabaseError(f"{name}: {error}") from error
    if result != "ok":
        raise CorruptDatabaseError(f"{name}: {result}")
    return int(version)


def _prepare_files(path: Path) -> None:
    # This must run before any connection is open: closing a file drops the process's locks on it.
    # After a failed fsync, Linux marks the unwritten pages as clean, so the cache is not trusted.
    with suppress(FileNotFoundError), _get_wal_path(path).open("rb") as file:
        evict_cached_pages(file)
    with path.open("rb") as file:
        evict_cached_pages(file)
        # SQLite opens a file with an unknown write version as read-only, without an error.
        file.seek(_WRITE_VERSION_OFFSET)
        if (write_version := int.from_bytes(file.read(1))) > _WAL_WRITE_VERSION:
            raise CorruptDatabaseError(f"{path}: invalid {write_version=}")
        # SQLite's check would read single pages in the order of its tree, at a tenth of the speed.
        with suppress(OSError):
            while file.read(_PREFETCH_BYTES):
                pass


def _connect(name: str, *, is_uri: bool = False) -> sqlite3.Connection:
    return sqlite3.connect(name, isolation_level=None, check_same_thread=False, uri=is_uri)


def _connect_read_only(path: Path) -> sqlite3.Connection:
    # On read-only media, such as a mounted backup, SQLite cannot create the WAL's files.
    is_immutable = not os.access(path.parent, os.W_OK) and not _get_wal_path(path).exists()
    return _connect(f"{path.absolute().as_uri()}?mode=ro&immutable={is_immutable:d}", is_uri=True)


def _get_wal_path(path: Path) -> Path:
    return path.with_name(f"{path.name}-wal")


def _translate_error(name: str, error: sqlite3.DatabaseError) -> StorageError:
    code = getattr(error, "sqlite_errorcode", 0)
    if code in (sqlite3.SQLITE_IOERR_FSYNC, sqlite3.SQLITE_IOERR_DIR_FSYNC):
        return SyncFailedError(f"{name}: fsync failed")
    error_type = {
        sqlite3.SQLITE_FULL: DiskFullError,
        sqlite3.SQLITE_CORRUPT: CorruptDatabaseError,
        sqlite3.SQLITE_NOTADB: CorruptDatabaseError,
    }.get(code & 0xFF, StorageError)
    return error_type(f"{name}: {error}")
