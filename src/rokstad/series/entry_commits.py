"""The commits that make parts visible or withdraw them, and the pages that store the commits.

A page is a chunk to which one owner appends, so replicas merge pages by union and by length. A
link's summary has a header per page, not per commit.
"""

from collections.abc import Sequence
from typing import Literal

import msgspec
import pyarrow as pa

from rokstad.configuration.register import Author
from rokstad.protocol.records import HAS_ENTRIES_KEY, ChunkHeader, LogChunk, StateRecord
from rokstad.series.entries import LoadKind
from rokstad.storage.entry_parts import ALL_SECONDS, Part, Run

# It ends the write of each page.
HAS_ENTRIES_RECORD = StateRecord(HAS_ENTRIES_KEY, (0, 0), b"")

_codec = pa.Codec("zstd")


class Load(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the commits of one command share, on all its links."""

    load_id: str
    kind: LoadKind
    author: Author
    source: str
    # Random. The copies of a request that was repeated after a lost reply have the same one.
    request_id: int


class Boundary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Entries now supply a sensor only before `second`, which has changed the rows of `run`."""

    second: int
    run: Run


class Commit(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One link's share of a load.

    A write has the runs of its staged `parts` by key, or one small part `inline`. A withdrawal
    removes the earlier commits of `withdrawn_load_id`, or the earlier entries in `withdrawn_run`.
    An overlap changes no entry: it gives a revision to the new `boundaries`.
    """

    load: Load
    parts: dict[str, list[Run]] = {}
    inline: Part | None = None
    withdrawn_load_id: str | None = None
    withdrawn_run: Run | None = None
    epoch_number: int = 0
    # One more than the number of commits that the owner had.
    revision: int = 0
    # The numbers of rows, of new rows, of unchanged rows and of corrected rows.
    counts: tuple[int, int, int, int] = (0, 0, 0, 0)
    boundaries: list[Boundary] = []
    # The rows that a load does not write, because they repeat a corrected or withdrawn value.
    skipped_runs: list[Run] = []

    @property
    def rank(self) -> tuple[int, int, int]:
        """The greatest wins. A write that timed out can surface later, below its successors."""
        return self.epoch_number, self.revision, self.load.request_id

    def count_skipped_rows(self) -> int:
        return sum(run.row_count for run in self.skipped_runs)

    def list_runs(self) -> list[Run]:
        """Return the runs that it writes, `withdrawn_run`, or those of `boundaries`."""
        if self.boundaries:
            return [each.run for each in self.boundaries]
        if self.withdrawn_run:
            return [self.withdrawn_run]
        return (
            self.inline.runs if self.inline else [r for runs in self.parts.values() for r in runs]
        )


def encode_page(key: str, recorded_at: float, commits: Sequence[Commit]) -> LogChunk:
    """Return the chunk of a page that was begun at `recorded_at`."""
    data = msgspec.msgpack.encode(commits)
    payload = msgspec.msgpack.encode((1, len(data), _codec.compress(data, asbytes=True)))
    header = ChunkHeader(key, 0, len(commits), (recorded_at, recorded_at), ALL_SECONDS)
    return LogChunk(header, payload)


def decode_page(chunk: LogChunk) -> list[Commit]:
    """Return the commits of a result of `encode_page`."""
    return msgspec.msgpack.decode(_decompress_page(chunk), type=list[Commit])


class _CommitParts(msgspec.Struct, array_like=True, gc=False):
    """The first fields of a `Commit`."""

    load: msgspec.Raw
    parts: dict[str, msgspec.Raw] = {}


def list_part_keys(chunk: LogChunk) -> list[str]:
    """Return the keys of the parts that a page names, without decoding their runs."""
    commits = msgspec.msgpack.decode(_decompress_page(chunk), type=list[_CommitParts])
    return [key for commit in commits for key in commit.parts]


def _decompress_page(chunk: LogChunk) -> pa.Buffer:
    _, byte_count, data = msgspec.msgpack.decode(chunk.payload, type=tuple[Literal[1], int, bytes])
    return _codec.decompress(data, byte_count)
