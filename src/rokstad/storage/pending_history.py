"""The record of a link whose history is still being restored from a backup."""

import msgspec

from rokstad.protocol.records import StateRecord
from rokstad.storage.coverage import Coverage

# The seconds that the backup has as readings or as lost. It is empty once the restore has ended.
PENDING_HISTORY_KEY = "restore/pending/1"


def encode_pending_history(coverage: Coverage) -> bytes:
    """Return a value of `PENDING_HISTORY_KEY`, which is not empty."""
    return msgspec.msgpack.encode(coverage)


def decode_pending_history(record: StateRecord | None) -> Coverage | None:
    """Return the seconds of the restore in progress, if there is one."""
    return msgspec.msgpack.decode(record.value, type=Coverage) if record and record.value else None
