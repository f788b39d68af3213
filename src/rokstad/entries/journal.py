"""What an owner has written of a link's entries in one epoch."""

import asyncio
import secrets
import time
from dataclasses import dataclass, field

from rokstad.errors import InvalidInputError
from rokstad.protocol.records import ENTRY_PAGE_PREFIX, Record
from rokstad.series.entry_commits import HAS_ENTRIES_RECORD, Commit, encode_page

# Each commit rewrites its page, so a page of this size takes no further one.
_FULL_PAGE_BYTES = 16 << 10
# A commit is one write, which must fit in a connection's buffer beside the live ones.
_MAX_PAGE_BYTES = 4 << 20


@dataclass
class _Page:
    """The page to which an owner appends."""

    key: str = field(default_factory=lambda: ENTRY_PAGE_PREFIX + secrets.token_hex(8))
    recorded_at: float = field(default_factory=lambda: float(time.time()))
    commits: list[Commit] = field(default_factory=list)
    byte_count: int = 0


@dataclass
class Journal:
    """`lock` serializes the commits and the deletions of parts."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    page: _Page = field(default_factory=_Page)
    # The write of a page that timed out. It can still commit, so no other may precede it.
    unconfirmed: list[Record] = field(default_factory=list)
    # The parts whose write is in progress, or has timed out.
    pending_keys: set[str] = field(default_factory=set)

    def append_commit(self, commit: Commit) -> None:
        """Set `unconfirmed` to the records that store `commit`."""
        page = self.page if self.page.byte_count < _FULL_PAGE_BYTES else _Page()
        chunk = encode_page(page.key, page.recorded_at, [*page.commits, commit])
        if len(chunk.payload) > _MAX_PAGE_BYTES:
            raise InvalidInputError(
                f"the load has {len(commit.list_runs()):,} runs on one link, whose list exceeds "
                f"{_MAX_PAGE_BYTES} bytes; sort its rows by sensor, or split it"
            )
        page.commits.append(commit)
        page.byte_count, self.page = len(chunk.payload), page
        self.unconfirmed = [chunk, HAS_ENTRIES_RECORD]
