"""Reads of the alarm log's chunks from the owner's store."""

import asyncio
from collections.abc import Iterable, Sequence

from rokstad.alarms.chunks import ChunkContent, KnownChunks, decode_content, find_overlaps
from rokstad.alarms.model import AlarmEvent, LogEntry
from rokstad.errors import UnavailableError
from rokstad.protocol.ranges import Range
from rokstad.protocol.records import ChunkHeader
from rokstad.storage.store import Store


class LogReader:
    """The entries that `headers`, from the summary of an owned link, show to be on a majority."""

    def __init__(
        self,
        store: Store,
        link: str,
        headers: Iterable[ChunkHeader],
        diverged_ranges: Sequence[Range] = (),
    ) -> None:
        self._store, self.link, self.headers = store, link, list(headers)
        self._overlaps = find_overlaps(self.headers, diverged_ranges)
        self._event_ids: dict[str, set[str]] = {}

    async def read_entries(self, header: ChunkHeader) -> list[LogEntry]:
        """Return the entries of a chunk, or raise `UnavailableError`."""
        return (await self.read_content(header)).entries

    async def read_content(self, header: ChunkHeader) -> ChunkContent:
        """Return the content of a chunk, or raise `UnavailableError`."""
        return await asyncio.to_thread(self._read_chunk, header)

    async def read_own_entries(self, known: KnownChunks, start: int) -> list[LogEntry]:
        """Return one chunk's entries of the own branch from `start`, or the next that exist."""
        headers = [
            each for each in self.headers if known.get_own_end(each) > max(start, each.start)
        ]
        if not headers:
            return []
        # Of overlapping chunks from an earlier release, the newest is that of the checkpoint.
        header = min(headers, key=lambda each: (max(start, each.start), -each.recorded[1]))
        entries, end = await self.read_entries(header), known.get_own_end(header)
        return [each for each in entries if start <= each.sequence < end]

    async def read_original_entries(self, header: ChunkHeader) -> list[LogEntry]:
        """Return `read_entries(header)` without the events that an earlier owner has logged too."""
        entries, group = await self.read_entries(header), self._overlaps.get(header.key, [header])
        for earlier in group[: group.index(header)]:
            if (ids := self._event_ids.get(earlier.key)) is None:
                others = await self.read_entries(earlier)
                ids = {
                    each.id for each in others if isinstance(each, AlarmEvent) and not each.is_copy
                }
                self._event_ids[earlier.key] = ids
            entries = [e for e in entries if not (isinstance(e, AlarmEvent) and e.id in ids)]
        return entries

    def _read_chunk(self, header: ChunkHeader) -> ChunkContent:
        for chunk in self._store.read_chunks(self.link, [header.key]):
            if chunk.header.end >= header.end:
                content = decode_content(chunk)
                del content.entries[header.end - header.start :]
                return content
        raise UnavailableError(f"the owner of link {self.link!r} is repairing its alarm log")
