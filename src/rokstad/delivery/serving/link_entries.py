"""The entries of an owned link. Their index is built on demand, so no failover waits for it."""

import asyncio
from collections.abc import Iterable
from functools import partial

from rokstad.delivery.serving.workers import WorkerPool
from rokstad.errors import UnavailableError
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.records import ENTRY_PAGE_PREFIX, ChunkHeader
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series import entry_checkpoints as checkpoints
from rokstad.series.entry_index import EntryIndex
from rokstad.series.entry_reader import EntryReader
from rokstad.storage.entry_parts import Entries
from rokstad.storage.store import Store


class LinkEntries:
    """Follows the pages among the majority-durable chunks of `owned`."""

    def __init__(self, store: Store, owned: OwnedLink, workers: WorkerPool) -> None:
        self._store, self._owned, self._link, self._workers = store, owned, owned.link, workers
        self._index = EntryIndex()
        self._durable_pages: list[ChunkHeader] = []
        # By the key of a page: the number of its commits that are indexed.
        self._indexed_counts: dict[str, int] = {}
        # The revision and the replica's merged count when the index last tried the checkpoint.
        self._checkpoint_revision = self._tried_merged_count = 0
        # The number of the link's commits. It needs no index.
        self.revision = 0
        self._update: asyncio.Task[None] | None = None
        # By sensor id and end: the sensor's version in the index, and its last entry.
        self._latest: dict[tuple[str, int], tuple[object, tuple[int, float] | None]] = {}
        self.scan_pages()

    @property
    def index(self) -> EntryIndex | None:
        """The index, unless it lacks a commit."""
        return self._index if self._index.revision >= self.revision else None

    def scan_pages(self) -> bool:
        """Take a change of the headers, and return whether there are new commits."""
        chunks = self._owned.view.stored.chunks  # Each new retention horizon replaces this dict.
        self._durable_pages = [
            header for key, header in chunks.items() if key.startswith(ENTRY_PAGE_PREFIX)
        ]
        previous, self.revision = self.revision, sum(each.end for each in self._durable_pages)
        return self.revision != previous

    async def get_index(self) -> EntryIndex:
        """Return an index with the commits so far, or raise UnavailableError."""
        revision = self.revision
        while self._index.revision < revision or self._index.is_damaged or self._is_unmerged():
            if self._update is None or self._update.done():
                # A cancelled caller must not interrupt it, since its thread would continue.
                self._update = asyncio.create_task(
                    self._workers.run_function(self._index_pages, self._durable_pages)
                )
                self._update.add_done_callback(lambda task: task.cancelled() or task.exception())
            await asyncio.shield(self._update)
        return self._index

    async def create_reader(self, revision: int | None = None) -> EntryReader:
        """Return a reader of `revision`, by default the newest. Use it on a worker thread."""
        if revision is not None and revision > self.revision:
            raise UnavailableError(f"its owner lacks revision {revision} of its entries")
        return EntryReader(self._store, self._link, await self.get_index(), revision)

    async def read_entries(
        self,
        sensor_ids: Iterable[str],
        start: int,
        end: int,
        max_rows: int | None = None,
        revision: int | None = None,
    ) -> dict[str, Entries]:
        """Return each sensor's entries within `[start, end)`, or the first `max_rows` of them."""
        reader = await self.create_reader(revision)
        return await self._workers.run_function(
            lambda: {each: reader.read_entries(each, start, end, max_rows) for each in sensor_ids}
        )

    async def read_latest(
        self, sensor_ids: Iterable[str], end: int = MAX_SECOND
    ) -> dict[str, tuple[int, float]]:
        """Return the second and the value of each sensor's last entry before `end`, if any."""
        found = await self.find_last_entries([(each, end) for each in sensor_ids])
        return {sensor_id: entry for (sensor_id, _), entry in found.items()}

    async def find_last_entries(
        self, keys: Iterable[tuple[str, int]]
    ) -> dict[tuple[str, int], tuple[int, float]]:
        """Like `read_latest`, for pairs of a sensor id and an end."""
        reader = await self.create_reader()
        index = reader.index
        versions = {
            key: index.get_sensor_version(key[0], reader.revision)
            for key in keys
            if index.has_sensor(key[0])
        }
        found = {key: self._latest.get(key, (None, None)) for key in versions}

        def find_entries() -> None:
            for sensor_id, end in outdated:
                entry = reader.find_entry(sensor_id, MIN_SECOND, end, is_last=True)
                found[sensor_id, end] = versions[sensor_id, end], entry

        if outdated := [key for key, version in versions.items() if found[key][0] != version]:
            await self._workers.run_function(find_entries)
            # Each sensor keeps the results of one call, so that arbitrary ends take no memory.
            replaced_ids = {sensor_id for sensor_id, _ in outdated}
            self._latest = {
                k: v for k, v in self._latest.items() if k[0] not in replaced_ids
            } | found
        return {key: entry for key, (_, entry) in found.items() if entry}

    def _get_merged_count(self) -> int:
        return self._store.log.part_files.derived.merged_counts.get(self._link, 0)

    def _is_unmerged(self) -> bool:
        """Return whether the replica has merged what the index could not, as after a restore."""
        known_count = max(self._index.merged_indices.size, self._tried_merged_count)
        return self._get_merged_count() >= known_count + 2 * checkpoints.MERGE_COMMIT_COUNT

    def _index_pages(self, pages: list[ChunkHeader]) -> None:
        counts, indexed_counts = checkpoints.count_page_commits(pages), self._indexed_counts
        read_page = partial(checkpoints.read_page, self._store, self._link)
        revision, checkpoint = sum(counts.values()), None
        if is_damaged := self._index.is_damaged:
            checkpoints.delete_checkpoint(self._store, self._link)
        # By then the replica has usually merged the older half in the background.
        is_due = revision >= self._checkpoint_revision + 2 * checkpoints.MERGE_COMMIT_COUNT
        if is_damaged or is_due or self._is_unmerged():
            self._tried_merged_count = self._get_merged_count()
            checkpoint = checkpoints.update_checkpoint(self._store, self._link, counts)
            if is_damaged or len(checkpoint.commits) > self._index.merged_indices.size:
                indexed_counts = checkpoint.commit_counts
        commits = [
            commit
            for key, count in counts.items()
            if (indexed_count := indexed_counts.get(key, 0)) < count
            for commit in read_page(key, count)[indexed_count:count]
        ]
        if indexed_counts is self._indexed_counts:
            self._index = self._index.add_commits(commits)
        else:
            self._index = EntryIndex(commits, checkpoint, read_page)
        self._indexed_counts = counts
        if checkpoint is not None:
            self._checkpoint_revision = revision
