"""Runs `configuration.paxos` on a node's transport and disk."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import TypeVar, cast

import structlog
from msgspec.structs import replace

from rokstad.configuration.encoding import (
    decode_inventory,
    remove_inventories,
)
from rokstad.configuration.local_copy import (
    ConfigurationCopy,
    CopyReport,
    CopyStatus,
    CopyUpdate,
    DiskState,
)
from rokstad.configuration.model import Configuration, Freshness
from rokstad.configuration.paxos import Operation, Reports, Round, synchronize_copy
from rokstad.errors import InvalidInputError, RokstadError, UnavailableError
from rokstad.net.calls import Call
from rokstad.net.configuration_calls import GET_CONFIGURATION, GET_INVENTORY, CompressedCall
from rokstad.net.connection import Hello
from rokstad.net.transport import PeerKind, Transport, get_peer_kind
from rokstad.node.control.configuration_store import NodeConfigurationStore
from rokstad.node.control.copy_comparison import CopyComparison
from rokstad.node.control.read_barrier import ReadBarrier
from rokstad.node.control.removal import NOTIFY_REMOVAL

PUT_INVENTORY = Call("inventory.put", bytes, type(None))
_UPDATE_COPY = CompressedCall("configuration.update", CopyUpdate, CopyReport)

# The node itself waits at most this long for its disk, which may have stalled.
_LOCAL_SYNC_SECONDS = 3.0
# Nodes compare their copies more often than this.
_DIVERGENCE_TIMEOUT_SECONDS = 12.0

_Result = TypeVar("_Result")

_logger = structlog.get_logger()


class ConfigurationReplica:
    """Calls `on_change()` after the configuration or the freshness of `copy` has changed."""

    def __init__(
        self,
        copy: ConfigurationCopy,
        store: NodeConfigurationStore,
        transport: Transport,
        on_change: Callable[[], None],
    ) -> None:
        self.copy = copy
        self._store = store
        self._transport = transport
        self._on_change = on_change
        # What this process has written. It starts empty, which rewrites missing or damaged files.
        self._synced = CopyUpdate()
        self._synced_state = copy.disk_state
        self._sync_error = ""
        # The digest and the encoding of the last fetched inventory, which the disk may still lack.
        self._adopted_inventory = "", b""
        # The monotonic time at which each member of another history was last seen.
        self._divergence_times: dict[str, float] = {}
        self._sync_task: asyncio.Task[None] | None = None
        self._lock, self._inventory_lock = asyncio.Lock(), asyncio.Lock()
        self.comparison = CopyComparison(copy, transport)
        self.read_barrier = ReadBarrier(self._confirm_copy)
        self._published_state = copy.configuration, copy.freshness
        self._configure_transport()
        # The copies decide themselves what they accept from another incarnation.
        transport.unfenced_channels |= {_UPDATE_COPY.channel, GET_INVENTORY.channel}
        # An unchecked copy may be of a history that the cluster has abandoned.
        transport.is_removal_confirmed = lambda: copy.freshness >= Freshness.CURRENT
        _UPDATE_COPY.register_peer_handler(transport, self._answer_update)
        NOTIFY_REMOVAL.register_handler(transport, self._answer_removal)
        GET_CONFIGURATION.register_peer_handler(transport, self._answer_get)
        GET_INVENTORY.register_handler(transport, self._answer_get_inventory)
        PUT_INVENTORY.register_handler(transport, self._save_inventory)

    @property
    def is_recovered(self) -> bool:
        return self.copy.freshness is Freshness.RECOVERED

    def check_files(self) -> str | None:
        """Return the problem if the last write of the copy failed."""
        return f"cannot store the configuration: {self._sync_error}" if self._sync_error else None

    def list_diverged_peers(self) -> list[str]:
        """Return the running nodes whose history the copy cannot continue, or join."""
        oldest_time = time.monotonic() - _DIVERGENCE_TIMEOUT_SECONDS
        return sorted(name for name, seen in self._divergence_times.items() if seen > oldest_time)

    async def run_operation(self, operation: Operation[_Result]) -> _Result:
        """Perform the rounds of `operation`, and return its result."""
        try:
            next_round = next(operation)
            while True:
                next_round = operation.send(await self._perform_round(next_round))
        except StopIteration as stop:
            return cast(_Result, stop.value)
        finally:
            self.publish_state()

    def publish_state(self) -> None:
        """Tell the transport and the listener of any change of `copy`."""
        (configuration, freshness), copy = self._published_state, self.copy
        if configuration is not copy.configuration or freshness != copy.freshness:
            self._published_state = copy.configuration, copy.freshness
            self._configure_transport()
            self._on_change()

    async def synchronize_copy(self) -> bool:
        """Adopt the newest copy. Return whether no confirmed change can have been missed."""
        return await self.run_operation(synchronize_copy(self.copy))

    async def apply_update(self, update: CopyUpdate, source: str) -> None:
        """Merge `update` from node `source`, and wait briefly for the disk to have the copy."""
        await self._merge_update(update, source)
        if self._sync_error or not self._is_synced:
            await asyncio.wait([self._start_sync(source)], timeout=_LOCAL_SYNC_SECONDS)

    async def _confirm_copy(self) -> bool:
        return await self.comparison.confirm_majority() or await self.run_operation(
            synchronize_copy(self.copy, Freshness.CURRENT)
        )

    async def _merge_update(self, update: CopyUpdate, source: str) -> None:
        """Write nothing, so that a node with a full or stalled disk still follows changes."""
        async with self._lock:
            previous = self.copy.configuration
            if update.configuration and self.copy.is_replaced_by(update):
                configuration = await self._attach_inventory(update.configuration, source)
                update = replace(update, configuration=configuration)
            self.copy.merge_update(update)
            if self.copy.configuration is not previous:
                self.publish_state()
                _logger.info("configuration_changed", generation=self.copy.configuration.generation)

    @property
    def _is_synced(self) -> bool:
        content = CopyUpdate(self.copy.acceptor, self.copy.configuration)
        return (self._synced, self._synced_state) == (content, self.copy.disk_state)

    def _start_sync(self, source: str) -> asyncio.Task[None]:
        """Return the only task that writes the copy. It ends when all is synced, or at an error."""
        if self._sync_task is None or self._sync_task.done():
            self._sync_task = asyncio.create_task(self._sync_copy(source))
        return self._sync_task

    async def _sync_copy(self, source: str) -> None:
        try:
            while not self._is_synced:
                await self._sync_files(source)
            self._sync_error = ""
        except (OSError, UnavailableError) as error:
            if str(error) != self._sync_error:
                _logger.error("configuration_not_saved", error=str(error))
            self._sync_error = str(error)

    def _configure_transport(self) -> None:
        copy, transport = self.copy, self._transport
        transport.set_nodes(copy.configuration.nodes)
        # The history that a rejoining node has given up may have removed nodes of the cluster.
        is_rejoining = copy.disk_state is DiskState.REJOINING
        removed_nodes = copy.configuration.removed_nodes - {copy.name}
        transport.removed_nodes = () if is_rejoining else removed_nodes
        is_confirmed = copy.freshness >= Freshness.CURRENT
        configuration = copy.configuration
        transport.set_hello(
            Hello(configuration.incarnation, is_confirmed, configuration.cluster_version)
        )

    def _observe_status(self, peer: str, status: CopyStatus) -> None:
        if peer != self.copy.name:
            self.copy.observe_status(peer, status)
            self._divergence_times.pop(peer, None)
            if self.copy.conflicts_with(status):
                self._divergence_times[peer] = time.monotonic()
            self.publish_state()

    async def _perform_round(self, next_round: Round) -> Reports:
        origin = next_round.update.origin or self.copy.create_status()
        reports = await _UPDATE_COPY.gather_replies(
            self._transport,
            next_round.nodes,
            remove_inventories(replace(next_round.update, origin=origin)),
            next_round.timeout_seconds,
            next_round.is_sufficient,
        )
        for name, report in reports.items():
            self._observe_status(name, report.status)
        return reports

    async def _attach_inventory(self, offered: Configuration, source: str) -> Configuration:
        current = self.copy.configuration
        if offered.cluster_id != current.cluster_id:
            raise InvalidInputError(
                f"cluster_id must be {current.cluster_id!r}, got {offered.cluster_id!r}"
            )
        if offered.inventory_digest == current.inventory_digest:
            return replace(offered, links=current.links)
        self._transport.set_nodes(current.nodes | offered.nodes)
        data = await self._fetch_inventory(offered, source)
        self._adopted_inventory = offered.inventory_digest, data
        return replace(
            offered, links=await asyncio.to_thread(decode_inventory, data, current.links)
        )

    async def _sync_files(self, source: str) -> None:
        store, configuration, acceptor = self._store, self.copy.configuration, self.copy.acceptor
        state = self.copy.disk_state
        if acceptor != self._synced.acceptor:
            await asyncio.to_thread(store.save_acceptor, acceptor)
            self._synced = replace(self._synced, acceptor=acceptor)
        if configuration is not self._synced.configuration:
            if not await asyncio.to_thread(store.has_inventory, configuration.inventory_digest):
                await self._save_inventory(await self._fetch_inventory(configuration, source))
            await asyncio.to_thread(store.save_configuration, configuration, acceptor.proposal)
            self._synced = replace(self._synced, configuration=configuration)
        # This comes last, so that a crash leaves no member with the configuration of a backup.
        if state is not self._synced_state:
            await asyncio.to_thread(store.save_disk_state, state)
            self._synced_state = state

    async def _save_inventory(self, data: bytes) -> None:
        async with self._inventory_lock:
            await asyncio.to_thread(self._store.save_inventory, data)

    async def _fetch_inventory(self, configuration: Configuration, source: str) -> bytes:
        digest = configuration.inventory_digest
        for node in dict.fromkeys([self.copy.name, source, *configuration.nodes]):
            with contextlib.suppress(RokstadError):
                return await GET_INVENTORY.send_request(
                    self._transport, node, digest, timeout_seconds=10
                )
        raise UnavailableError(f"no reachable node has the inventory {digest}")

    async def _answer_update(self, peer: str, update: CopyUpdate) -> CopyReport:
        if update.origin:
            self._observe_status(peer, update.origin)
        if update.acceptor or update.configuration or update.invitation:
            await asyncio.shield(self._merge_update(update, peer))
            await asyncio.shield(self._start_sync(peer))
        report = self.copy.create_report(update, is_synced=self._is_synced)
        if report.content:
            report = replace(report, content=remove_inventories(report.content))
        return report

    async def _answer_removal(self, _request: None) -> None:
        self._transport.is_removed = True

    async def _answer_get(self, peer: str, _request: None) -> Configuration:
        configuration = replace(self.copy.configuration, links={})
        if self.copy.freshness is Freshness.UNCHECKED:
            raise UnavailableError("it has not yet reached a majority of the nodes")
        if get_peer_kind(peer) is PeerKind.GATEWAY:
            return replace(
                configuration,
                tokens={},
                token_events=(),
                incomplete_revocations=(),
                documents={},
                request_outcomes=(),
            ).replace_incarnation(configuration.incarnation)
        return configuration

    async def _answer_get_inventory(self, digest: str) -> bytes:
        try:
            return await asyncio.to_thread(self._store.read_inventory, digest)
        except (OSError, InvalidInputError):
            if digest == self.copy.configuration.inventory_digest:
                self._synced = replace(self._synced, configuration=None)
            if digest and digest == self._adopted_inventory[0]:
                return self._adopted_inventory[1]
            raise
