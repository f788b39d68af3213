"""The service that maintains a node's archive and applies the retention."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import structlog

from rokstad.context.node_context import NodeContext
from rokstad.delivery.extremes import list_needed_envelopes
from rokstad.errors import UnavailableError
from rokstad.node.backup_records import list_superseded_backups
from rokstad.node.retention import PREVIEW_RETENTION, RetentionPreview, preview_retention
from rokstad.node.store_identities import find_highest_address
from rokstad.node.tier_copies import TierCopier
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.processes import run_concurrently
from rokstad.series.entry_checkpoints import CheckpointUpdater
from rokstad.series.part_deletion import PartFileCleaner
from rokstad.series.stored import StoredSeries
from rokstad.storage.archiver import Archiver
from rokstad.storage.envelopes import OBSOLETE_ENVELOPES_KEY, plan_obsolescence
from rokstad.storage.errors import StorageError
from rokstad.storage.files import acquire_deletion_lock
from rokstad.storage.identities import Identities
from rokstad.storage.policy import plan_horizon
from rokstad.storage.readdressing import readdress_link
from rokstad.storage.summary import HORIZON_KEY, encode_horizon

_PASS_INTERVAL_SECONDS = 5.0
# A pass examines every stored link, and finds a new hour in few. So an idle one is repeated after
# this long for each link, up to the maximum.
_IDLE_SECONDS_PER_LINK = 0.4
_MAX_IDLE_SECONDS = 30.0
# The search for a link's obsolete envelopes is followed by a pause of this many times its CPU time.
# Late links have the most, and their number is bounded, so it need not keep up.
_ENVELOPE_PAUSE_FACTOR = 200

_logger = structlog.get_logger()


class MaintenanceService:
    """Runs the `Archiver` in its own thread, and stops the node if its database has failed."""

    def __init__(self, context: NodeContext, data_plane: DataPlaneService) -> None:
        self.archiver = Archiver(context.store)
        self.archiver.is_node_busy = data_plane.is_busy
        self._context = context
        self._data_plane = data_plane
        self._tier_copier = TierCopier(context, data_plane)
        self._checkpoints = CheckpointUpdater(context.store)
        self._part_file_cleaner = PartFileCleaner(context.store)
        self._has_pass_failed = False
        context.health_checks["archive"] = self._check_archive
        PREVIEW_RETENTION.register_handler(context.transport, self._preview_retention)

    async def run(self) -> None:
        """Work until cancelled."""
        # Leaving the executor waits for the pass in progress, so the store can then be closed.
        with ThreadPoolExecutor(1, thread_name_prefix="archiver") as executor:
            try:
                await run_concurrently(
                    self._run_archiver(executor), self._supervise_store(), self._remove_envelopes()
                )
            finally:
                self.archiver.stop()

    async def _run_archiver(self, executor: ThreadPoolExecutor) -> None:
        loop = asyncio.get_running_loop()
        while True:
            start_time, failure_count = loop.time(), self.archiver.failure_count
            await self._readdress_links(executor)
            statuses = self._data_plane.get_replica_statuses()
            self.archiver.incomplete_ends = {
                link: status.backlog.incomplete_end for link, status in statuses.items()
            }
            links = self._context.configuration.links
            plans = await loop.run_in_executor(
                executor, self.archiver.list_tier_plans, links, time.time()
            )
            await self._tier_copier.copy_tier_sets(plans, executor)
            has_worked = await loop.run_in_executor(
                executor, self.archiver.run_pass, self._context.configuration.links, time.time()
            )
            has_worked |= await loop.run_in_executor(executor, self._merge_entries)
            self._has_pass_failed = self.archiver.failure_count > failure_count
            # A backlog of short compactions takes at most half of a core.
            delay = loop.time() - start_time if has_worked else _PASS_INTERVAL_SECONDS
            await asyncio.sleep(min(delay, _PASS_INTERVAL_SECONDS))
            idle_seconds = min(_IDLE_SECONDS_PER_LINK * len(statuses), _MAX_IDLE_SECONDS)
            while not has_worked and loop.time() < start_time + idle_seconds:
                await self._readdress_links(executor)
                await asyncio.sleep(_PASS_INTERVAL_SECONDS)

    def _merge_entries(self) -> bool:
        """Merge a batch of each link's entries and delete parts. Return whether it merged any."""
        has_merged = False
        for link in self._context.store.get_links():
            # A replica that is being repaired can have a commit without its parts.
            with self.archiver.isolate_failure(link), suppress(StorageError):
                has_merged |= self._checkpoints.merge_batch(link)
            with self.archiver.isolate_failure(link):
                self._part_file_cleaner.clean_link(link)
        return has_merged

    async def _readdress_links(self, executor: ThreadPoolExecutor) -> None:
        """Separate the records whose addresses the configuration assigns differently."""
        if conflicts := self._data_plane.lock_conflicting_links():
            for link, identities in conflicts.items():
                await asyncio.get_running_loop().run_in_executor(
                    executor, self._readdress_link, link, identities
                )
            self._data_plane.unlock_conflicting_links()

    def _readdress_link(self, link: str, identities: Identities) -> None:
        store = self._context.store
        with (
            self.archiver.isolate_failure(link),
            acquire_deletion_lock(store.directory) as is_acquired,
        ):
            if is_acquired and (
                directory := readdress_link(
                    store, link, identities, find_highest_address, time.time()
                )
            ):
                _logger.warning("records_superseded", link=link, directory=str(directory))

    def _check_archive(self) -> str | None:
        if self._has_pass_failed:
            return "cannot maintain its archive; see maintenance_failed in its log"
        if list_superseded_backups(self._context.settings.data_directory):
            return (
                "has records or settings in data/superseded that a restore or a rollback has "
                "undone; restore the records, repeat the changes, and move that directory elsewhere"
            )
        return None

    async def _preview_retention(self, retention_days: int) -> dict[str, RetentionPreview]:
        previews = {}

        async def preview_link(link: str) -> None:
            with suppress(UnavailableError):
                owned = await self._data_plane.confirm_ownership(link)
                previews[link] = preview_retention(owned.summary, retention_days, time.time())

        await asyncio.gather(*map(preview_link, self._data_plane.owned_links))
        return previews

    async def _supervise_store(self) -> None:
        while self._context.store.log.database.fatal_error is None:
            await asyncio.sleep(_PASS_INTERVAL_SECONDS)
            for link in list(self._data_plane.owned_links):
                await self._advance_horizon(link)
        raise self._context.store.log.database.fatal_error

    async def _remove_envelopes(self) -> None:
        while True:
            await asyncio.sleep(_PASS_INTERVAL_SECONDS)
            for owned in list(self._data_plane.owned_links.values()):
                if owned.has_read_quorum and owned.summary.envelopes:
                    start_seconds = time.thread_time()
                    value = _plan_envelope_removal(owned)
                    delay = _ENVELOPE_PAUSE_FACTOR * (time.thread_time() - start_seconds)
                    if value:
                        with suppress(UnavailableError):
                            await self._data_plane.write_state(
                                owned.link, OBSOLETE_ENVELOPES_KEY, value
                            )
                    await asyncio.sleep(delay)

    async def _advance_horizon(self, link: str) -> None:
        retention_days = self._context.configuration.retention_days
        owned = self._data_plane.owned_links.get(link)
        if not (
            retention_days and owned and owned.has_read_quorum and self._context.may_delete_data()
        ):
            return
        horizon = plan_horizon(owned.summary, retention_days, time.time())
        if horizon is None:
            return
        try:
            await self._data_plane.write_state(link, HORIZON_KEY, encode_horizon(horizon))
        except UnavailableError as error:
            _logger.warning("expiry_delayed", link=link, error=str(error))
        else:
            _logger.info("readings_expired", link=link, horizon=horizon)


def _plan_envelope_removal(owned: OwnedLink) -> bytes | None:
    needed = [
        envelope
        for sensor in owned.sensors
        if sensor.address in owned.summary.envelopes
        for envelope in list_needed_envelopes(StoredSeries(sensor, owned.summary))
    ]
    return plan_obsolescence(owned.summary, needed)
