"""Background work on a store: sealing, compaction, tiers, scrubbing and expiry.

Each step installs its synced and verified output before it removes its input, so a crash at any
point leaves at worst a duplicate, which a later step removes.
"""

import shutil
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from operator import attrgetter

import structlog

from rokstad.arrays import IntArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import LinkSummary
from rokstad.steps import run_all_steps
from rokstad.storage import policy
from rokstad.storage.batches import BlockTable
from rokstad.storage.buffer import ReadBuffer, require_complete
from rokstad.storage.catalog import Catalog
from rokstad.storage.coverage import (
    DAY_SECONDS,
    HOUR_SECONDS,
    MIN_SECOND,
    Coverage,
    SensorRange,
    subtract_coverage,
    unpack_coverage,
)
from rokstad.storage.errors import (
    StorageError,
    translate_os_errors,
)
from rokstad.storage.files import (
    ARCHIVE_DIRECTORY,
    DROPPED_DIRECTORY,
    create_directory,
    create_staging_directory,
    require_free_space,
    sync_path,
)
from rokstad.storage.segment import Tile
from rokstad.storage.segment_writer import SegmentPlan, TileSource, write_segment
from rokstad.storage.store import Store
from rokstad.storage.summary import merge_coverage, merge_hour
from rokstad.storage.tier_builder import TierPlan, TierPlanner, write_tier_set
from rokstad.storage.tier_set import MAX_PERIOD_SECONDS

# Metadata entries lie between block entries, so deleting them alone rewrites most pages of the log.
_MAX_METADATA_BYTES = 1 << 20
# A tier set usually has a fiftieth of the size of its sources.
_MIN_SEGMENT_BYTES_PER_TIER_BYTE = 10
# On a busy node, a step is followed by a pause of this many times its CPU time. The hourly work
# for 150,000 sensors takes 4% of a core.
_BUSY_PAUSE_FACTOR = 9

_logger = structlog.get_logger()


class _StoppedError(Exception):
    pass


class Archiver:
    """Maintains `store`, from one thread at a time, while other threads read and write it."""

    def __init__(self, store: Store) -> None:
        if store.directory is None:
            raise ValueError("store must have a directory, got None")
        self.failure_count = 0
        # By link: repair is copying segments before this second, which would outdate its tiers.
        self.incomplete_ends: Mapping[str, int] = {}
        self.is_node_busy: Callable[[], bool] = lambda: False
        self._store = store
        self._directory = store.directory
        self._stop_event = threading.Event()
        self._scrubbed_hours: dict[str, int] = {}
        self._tier_planner = TierPlanner(store)
        # When each (hour, id of its newest entry) was first seen, by link.
        self._first_seen: dict[str, dict[tuple[int, int], float]] = {}

    def stop(self) -> None:
        """Make a pass in another thread return after its current tile."""
        self._stop_event.set()

    def run_pass(self, inventory: Mapping[str, Sequence[SensorInfo]], now: float) -> bool:
        """Seal every due hour, then do one compaction and some tiers, or else one scrub.

        Returns whether it did more than seal. `inventory` lists each link's sensors by address;
        other links are not changed. A failure is logged and counted, and does not keep the other
        links from being maintained.
        """
        with self.isolate_failure(None):
            self._delete_dropped_directories()
        self._store.merge_summaries()
        links = [link for link in self._store.get_links() if link in inventory]
        with suppress(_StoppedError):
            for link in links:
                with self.isolate_failure(link):
                    self._seal_link(link, inventory[link], now)
            with self.isolate_failure(None):
                # The wait lets a blocked write take the lock between two transactions.
                while self._store.delete_released_entries() and not self._stop_event.wait(0.001):
                    pass
            has_compacted = False
            for link in links:
                with self.isolate_failure(link):
                    has_compacted = has_compacted or self._compact_link(link, inventory[link], now)
            if self._update_tiers(inventory, now) or has_compacted:
                return True
            if segment := policy.select_scrub_target(self._store.archive.list_segments(), now):
                with self.isolate_failure(segment.link), self._store.handle_damage(segment.link):
                    self._store.archive.verify_segment(segment, now)
                    return True
        return False

    def _delete_dropped_directories(self) -> None:
        for directory in (self._directory / DROPPED_DIRECTORY).glob("*"):
            # A power loss must not return a half-deleted directory to the archive.
            create_directory(self._directory / ARCHIVE_DIRECTORY)
            sync_path(self._directory / ARCHIVE_DIRECTORY)
            shutil.rmtree(directory, ignore_errors=True)
        archive = self._store.archive
        archive.tiers.remove_other_links(
            filter(None, map(archive.find_catalog, archive.get_links()))
        )

    def _seal_link(self, link: str, sensors: Sequence[SensorInfo], now: float) -> None:
        # The catalog is taken first: if the link is dropped after this, it refuses the segment.
        catalog = self._store.archive.get_catalog(link)
        horizon, newest_second = self._store.get_time_bounds(link)
        catalog.remove_segments(
            [name for name, item in catalog.segments.items() if item.end <= horizon]
        )
        headers = self._store.log.list_chunk_headers(link, horizon)
        self._store.log.release_chunks(link, [each for each in headers if each.is_expired(horizon)])
        previous = self._first_seen.get(link, {})
        first_seen = {
            key: previous.get(key, now) for key in self._store.log.list_hours(link).items()
        }
        self._first_seen[link] = first_seen
        has_sealed = False
        for (hour, last_row_id), seen_at in first_seen.items():
            if policy.is_seal_due(
                hour,
                newest_second=newest_second,
                idle_seconds=abs(now - seen_at),
                is_node_busy=self.is_node_busy(),
            ):
                if not self._seal_hour(catalog, link, hour, sensors, now):
                    return
                self._store.log.release_hour(link, hour, last_row_id)
                has_sealed = True
                # Seconds that were skipped as duplicates may have been found damaged since.
                if any(item.is_damaged for item in catalog.find_segments(hour, hour + 1)):
                    self._store.rebuild_coverage(link)
        # The rewrite also replaces entries that were damaged after start-up.
        # A rebuild adds the lost ranges of one period after another, and none replaces another.
        is_rebuilding = self.incomplete_ends.get(link, MIN_SECOND) > MIN_SECOND
        is_large = self._store.log.get_metadata_bytes(link) > _MAX_METADATA_BYTES
        if has_sealed or (is_large and not is_rebuilding):
            self._store.rewrite_metadata(link)
        current_hour = int(now // HOUR_SECONDS)
        if self._scrubbed_hours.setdefault(link, current_hour) != current_hour:
            self._scrubbed_hours[link] = current_hour
            # Every chunk is read once a day, so that damage is found while other copies remain.
            headers = self._store.log.list_chunk_headers(link)
            hour_count = DAY_SECONDS // HOUR_SECONDS
            for header in headers[current_hour % hour_count :: hour_count]:
                self._store.read_chunks(link, [header.key])

    def _seal_hour(
        self, catalog: Catalog, link: str, hour: int, sensors: Sequence[SensorInfo], now: float
    ) -> bool:
        blocks, coverage = read_unsealed_blocks(self._store, link, hour)

        def read_tile(_tile: Tile, runs: Sequence[SensorRange]) -> IntArray:
            buffer = ReadBuffer(runs)
            buffer.fill_blocks(hour, blocks)
            return buffer.symbols

        period = (hour, hour + HOUR_SECONDS)
        return self._add_segment(
            catalog, SegmentPlan(link, sensors, period, coverage), read_tile, now
        )

    def _compact_link(self, link: str, sensors: Sequence[SensorInfo], now: float) -> bool:
        catalog = self._store.archive.get_catalog(link)
        _, newest_second = self._store.get_time_bounds(link)
        compaction = policy.plan_compaction(
            catalog.segments.values(), newest_second=newest_second, now=now
        )
        if compaction is None:
            return False
        period, sources = compaction
        require_free_space(
            self._directory, "compaction", sum(source.byte_count for source in sources)
        )
        merged = LinkSummary(states=self._store.get_states(link))
        merge_coverage(merged, unpack_coverage(*(source.coverage for source in sources)))

        def read_tile(_tile: Tile, runs: Sequence[SensorRange]) -> IntArray:
            buffer = ReadBuffer(runs)
            with self._store.handle_damage(link):
                self._store.archive.fill_buffer(link, buffer)
            return buffer.symbols

        if self._add_segment(
            catalog, SegmentPlan(link, sensors, period, merged.covered), read_tile, now
        ):
            catalog.remove_segments([source.name for source in sources])
        return True

    def list_tier_plans(
        self, inventory: Mapping[str, Sequence[SensorInfo]], now: float
    ) -> list[TierPlan]:
        """Return the tier sets that are due, newest first."""
        plans: list[TierPlan] = []
        for link in filter(inventory.__contains__, self._store.get_links()):
            with self.isolate_failure(link):
                plans += self._tier_planner.list_plans(link, inventory[link], now)
        ends = self.incomplete_ends
        plans = [each for each in plans if each.period[0] >= ends.get(each.link, MIN_SECOND)]
        return sorted(plans, key=attrgetter("period"), reverse=True)

    def _update_tiers(self, inventory: Mapping[str, Sequence[SensorInfo]], now: float) -> bool:
        """Write the newest due tier sets, for about one longest period. Return whether any was."""
        written_seconds = 0
        for plan in self.list_tier_plans(inventory, now):
            if written_seconds < MAX_PERIOD_SECONDS:
                with self.isolate_failure(plan.link):
                    self._add_tier_set(plan, now)
                    written_seconds += plan.period[1] - plan.period[0]
        return written_seconds > 0

    def _add_tier_set(self, plan: TierPlan, now: float) -> None:
        source_bytes = sum(source.byte_count for source in plan.sources)
        byte_count = source_bytes // _MIN_SEGMENT_BYTES_PER_TIER_BYTE
        require_free_space(self._directory, "a tier set", byte_count)
        archive = self._store.archive
        if catalog := archive.find_catalog(plan.link):
            with create_staging_directory(self._directory) as directory:
                steps = write_tier_set(self._store, directory, plan, now)
                tier_set = run_all_steps(steps, self._raise_if_stopped)
                archive.tiers.install_tier_set(catalog, tier_set, directory)

    def _raise_if_stopped(self) -> None:
        if self._stop_event.is_set():
            raise _StoppedError

    def _add_segment(
        self, catalog: Catalog, plan: SegmentPlan, read_tile: TileSource, now: float
    ) -> bool:
        """Archive `plan.coverage`. Return False if the link has been dropped."""

        def read_complete_tile(tile: Tile, runs: Sequence[SensorRange]) -> IntArray:
            self._raise_if_stopped()
            return require_complete(read_tile(tile, runs), plan.link)

        if not plan.coverage:
            return True
        with create_staging_directory(self._directory) as directory:
            segment = write_segment(directory, plan, read_complete_tile, now)
            return catalog.install_segment(segment, directory)

    @contextmanager
    def isolate_failure(self, link: str | None) -> Iterator[None]:
        """Log and count a storage error of the body, instead of raising it."""
        start_seconds = time.thread_time()
        try:
            with translate_os_errors():
                yield
        except StorageError as error:
            self.failure_count += 1
            _logger.warning("maintenance_failed", link=link, error=str(error))
        if self.is_node_busy():
            self._stop_event.wait(_BUSY_PAUSE_FACTOR * (time.thread_time() - start_seconds))


def read_unsealed_blocks(store: Store, link: str, hour: int) -> tuple[BlockTable, Coverage]:
    """Return the log's blocks of an hour, and their unexpired seconds that the archive lacks."""
    with store.handle_damage(link):
        blocks = store.log.read_blocks(link, hour)
    logged = LinkSummary(states=store.get_states(link))
    merge_hour(logged, hour, blocks.list_runs())
    segments = store.archive.get_catalog(link).find_segments(hour, hour + HOUR_SECONDS)
    sealed = unpack_coverage(*(segment.coverage for segment in segments))
    return blocks, subtract_coverage(logged.covered, sealed)
