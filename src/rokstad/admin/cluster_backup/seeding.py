"""The first step of a restore: each node's data directory gets what collection needs.

That is the configuration, and of each of its links the metadata, the newest hour and the record of
the history that is pending. The configuration is written last, and marks a node as complete.
"""

import asyncio
import time
from collections.abc import Mapping
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from msgspec.structs import replace

from rokstad.admin.backup_secrets import ENCRYPTED_DOCUMENT, decrypt_secrets, matches_key_check
from rokstad.admin.cluster_backup.nodes import gather_results
from rokstad.admin.cluster_backup.repository import (
    LinkContent,
    PeriodContent,
    Repository,
    Snapshot,
)
from rokstad.admin.cluster_backup.verification import SegmentDownloader
from rokstad.admin.directory import ClusterDirectory
from rokstad.configuration.encoding import decode_inventory
from rokstad.configuration.lineage import may_descend_from
from rokstad.configuration.local_copy import DiskState
from rokstad.configuration.model import ABANDONED_DISK_PREFIX, REMOVED_NODE_PREFIX, Configuration
from rokstad.configuration.placement import place_new_links
from rokstad.context import settings
from rokstad.errors import InvalidInputError
from rokstad.node.control.configuration_store import ConfigurationStore, NodeConfigurationStore
from rokstad.protocol.link import MASTER_KEY_BYTES
from rokstad.protocol.records import UNVERIFIED_RATES_KEY, LinkSummary, Record, StateRecord
from rokstad.storage.coverage import HOUR_SECONDS
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.files import STORE_DIRECTORY
from rokstad.storage.packed_summary import Period, unpack_periods
from rokstad.storage.pending_history import PENDING_HISTORY_KEY, encode_pending_history
from rokstad.storage.range_table import decode_table
from rokstad.storage.segment import Segment
from rokstad.storage.segment_transfer import IncomingSegment, Piece
from rokstad.storage.store import Store
from rokstad.storage.summary import merge_records

_MAX_ACTIVE_LINKS = 8
# The alarm state refers to its newest chunks, which can have begun in the previous period.
_RECENT_PERIOD_COUNT = 2
# Above every sequence number of the epoch that the backup has.
_LAST_SEQUENCE = (1 << 63) - 1


class Seeding:
    """Prepares the nodes of a cluster directory that have no configuration of their own."""

    def __init__(
        self, directory: ClusterDirectory, repository: Repository, snapshot: Snapshot
    ) -> None:
        self.problems: list[str] = []
        self._directory, self._repository, self._snapshot = directory, repository, snapshot
        self._downloader = SegmentDownloader(repository)
        self._limit = asyncio.Semaphore(_MAX_ACTIVE_LINKS)

    async def prepare_nodes(
        self, contents: Mapping[str, LinkContent], radio_key_path: Path | None, kept_token_hash: str
    ) -> tuple[Configuration, list[str]]:
        """Return the configuration with which the nodes start, and those that were prepared."""
        configuration, inventory_data = await self._choose_configuration()
        if missing := [name for name in configuration.nodes if not self._has_settings(name)]:
            raise InvalidInputError(
                f"{self._directory.path} lacks {', '.join(missing)} of the backup's cluster; use a "
                "current copy of it, or one from `rokstad cluster init` with --radio-key"
            )
        nodes = {
            name: settings.load_settings(self._directory.path / name)
            for name in configuration.nodes
        }
        files = {name: NodeConfigurationStore(each) for name, each in nodes.items()}
        if not (names := [name for name in nodes if not files[name].has_own_copy()]):
            return configuration, []
        configuration = self._apply_radio_key(configuration, radio_key_path)
        with ExitStack() as cleanup:
            stores = {}
            for name in names:
                nodes[name].data_directory.mkdir(mode=0o700, exist_ok=True)
                store = Store(nodes[name].data_directory / STORE_DIRECTORY)
                stores[name] = cleanup.enter_context(closing(store))
            await gather_results(
                self._seed_link(
                    link, content, [stores[name] for name in replicas.members if name in stores]
                )
                for link, content in contents.items()
                if (replicas := configuration.placements.get(link))
            )
        for name in names:
            files[name].save_disk_state(DiskState.RESTORED, kept_token_hash)
            files[name].save_inventory(inventory_data)
            files[name].save_configuration(configuration)
        return configuration, names

    def _has_settings(self, name: str) -> bool:
        return (self._directory.path / name / settings.SETTINGS_FILE).exists()

    async def _choose_configuration(self) -> tuple[Configuration, bytes]:
        """Return the backup's, or the directory's if that continues it, and its inventory."""
        saved = self._snapshot.decode_configuration()
        name = self._directory.read_nodes()[0].name
        files = ConfigurationStore(self._directory.path / name / settings.CONFIGURATION_DIRECTORY)
        own = files.load_configuration()
        is_same_cluster = own.cluster_id == saved.cluster_id
        is_later = own.incarnation == saved.incarnation and own.version > saved.version
        if is_same_cluster and is_later and may_descend_from(own, saved):
            return own, files.read_inventory(own.inventory_digest)
        inventory_data = await self._repository.read_inventory(
            self._snapshot.inventory_object, saved.inventory_digest
        )
        saved = replace(saved, links=decode_inventory(inventory_data, {}))
        return saved if is_same_cluster else _move_to_nodes(saved, own), inventory_data

    def _apply_radio_key(self, configuration: Configuration, path: Path | None) -> Configuration:
        """Install the key at `path`, if any, and decrypt the credentials of `configuration`."""
        if path:
            key = settings.read_key_file(path)
            if not matches_key_check(self._snapshot.key_check, key):
                raise InvalidInputError(
                    f"--radio-key must be that of the backup's cluster, got {path}"
                )
            self._directory.write_radio_key(path.read_text(), configuration.nodes)
        key = settings.read_radio_key(self._directory.path / settings.SENSOR_DIRECTORY)
        if not matches_key_check(self._snapshot.key_check, key):
            self.problems.append(
                "the radio key, without which no sensor is collected, and the notification "
                "channels and the MQTT broker; to have those, restore with --radio-key"
            )
            count = len(key) // MASTER_KEY_BYTES
            indices = {link: i for link, i in configuration.radio_key_indices.items() if i < count}
            configuration = replace(configuration, radio_key_indices=indices)
        if ENCRYPTED_DOCUMENT in configuration.documents:
            configuration, _ = decrypt_secrets(configuration, key)
        return configuration

    async def _seed_link(self, link: str, content: LinkContent, stores: list[Store]) -> None:
        metadata = LinkSummary()
        merge_records(metadata, content.metadata)
        periods = [Period(start, covered=entry.known) for start, entry in content.periods.items()]
        pending = encode_pending_history(unpack_periods(periods).covered)
        records: list[Record] = [
            *content.metadata,
            StateRecord(PENDING_HISTORY_KEY, (content.epoch.number, _LAST_SEQUENCE), pending),
            # The sensors may have taken other rates since the backup.
            StateRecord(UNVERIFIED_RATES_KEY, metadata.rate_revision, b""),
        ]
        starts = sorted(content.periods)[-_RECENT_PERIOD_COUNT:]
        tables = [decode_table(content.periods[start].known, start) for start in starts]
        end = max((int(table.ends.max()) for table in tables if table.range_count), default=0)
        async with self._limit:
            for store in stores:
                store.identities.extend_link(link, content.identities)
                await asyncio.to_thread(store.write, {link: records}, {link: content.epoch})
            for start in starts:
                # The second step meets the same damage, and reports it.
                with suppress(DamagedDataError):
                    period = await self._repository.read_document(
                        content.periods[start].name, PeriodContent
                    )
                    for store in stores:
                        await asyncio.to_thread(store.write, {link: period.chunks})
                        if period.lost:
                            await asyncio.to_thread(
                                store.write_lost_period, link, start, period.lost
                            )
                    for segment in period.segments:
                        if segment.end > end - HOUR_SECONDS:
                            await self._install_segment(segment, stores)

    async def _install_segment(self, segment: Segment, stores: list[Store]) -> None:
        offer, index = await self._repository.read_index(segment)
        copies = [IncomingSegment(store, segment.link, offer, time.time()) for store in stores]

        async def write_piece(piece: Piece, data: memoryview) -> None:
            for copy in copies:
                if not await asyncio.to_thread(copy.write_piece, piece, data):
                    raise DamagedDataError(f"checksum mismatch in {piece.name}{piece.suffix}")

        await self._downloader.read_pieces(index, write_piece)
        await gather_results(asyncio.to_thread(copy.install_files) for copy in copies)


def _move_to_nodes(saved: Configuration, own: Configuration) -> Configuration:
    """Return the settings and sensors of `saved`, on the nodes of the other cluster `own`."""
    prefixes = ABANDONED_DISK_PREFIX, REMOVED_NODE_PREFIX
    moved = replace(
        saved,
        cluster_id=own.cluster_id,
        nodes=own.nodes,
        next_node_index=own.next_node_index,
        replica_count=own.replica_count,
        placements={},
        placement_targets={},
        placement_nodes=own.placement_nodes,
        incomplete_revocations=(),
        revoked_serial_numbers=(),
        documents={
            key: data for key, data in saved.documents.items() if not key.startswith(prefixes)
        },
    )
    return place_new_links(moved)
