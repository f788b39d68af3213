"""Runs `cluster.configuration_protocol` on a node's transport and disk."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import TypeVar, cast

import msgspec
import structlog
from msgspec.structs import replace

from rokstad.configuration.encoding import (
    decode_inventory,
    remove_inventories,
)
from rokstad.configuration.local_copy import ConfigurationCopy, CopyReport, CopyUpdate
from rokstad.configuration.model import Configuration, Freshness, Token
from rokstad.configuration.paxos import Operation, Reports, Round, synchronize_copy
from rokstad.configuration.revoked_tokens import (
    TokenDigests,
    are_all_admins_revoked,
    compute_token_digest,
    list_revoked_digests,
)
from rokstad.errors import InvalidInputError, RokstadError, UnavailableError
from rokstad.net.calls import Call
from rokstad.net.configuration_calls import GET_CONFIGURATION, GET_INVENTORY, CompressedCall
from rokstad.net.transport import PeerKind, Transport, get_peer_kind
from rokstad.node.control.configuration_store import NodeConfigurationStore
from rokstad.node.control.read_barrier import ReadBarrier
from rokstad.node.control.removal import NOTIFY_REMOVAL
from rokstad.node.control.revoked_token_store import RevokedTokenStore


class _UpdateRequest(msgspec.Struct, frozen=True, array_like=True):
    update: CopyUpdate
    # The sender's `RevokedTokenStore.checksum`, and its digests if a recipient has lacked any.
    revocation_checksum: bytes
    revoked_digests: TokenDigests


class _UpdateReply(msgspec.Struct, frozen=True, array_like=True):
    # None if the update was refused. Revocations pass between the sides of a fork all the same.
    report: CopyReport | None
    # None if the node's checksum equals the request's.
    revoked_digests: TokenDigests | None


PUT_INVENTORY = Call("inventory.put", bytes, type(None))
_FORCE_RECOVERY = Call("configuration.force", type(None), type(None))
_UPDATE_COPY = CompressedCall("configuration.update", _UpdateRequest, _UpdateReply)

# The node itself waits at most this long for its disk, which may have stalled.
_LOCAL_SYNC_SECONDS = 3.0
# A node with an undecided fork repeats its query more often than this.
_PEER_FORK_TIMEOUT_SECONDS = 10.0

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
        self._sync_error = ""
        # The digest and the encoding of the last fetched inventory, which the disk may still lack.
        self._adopted_inventory = "", b""
        # A configuration that has lost a fork, until the disk no longer has it.
        self._discarded: Configuration | None = None
        # The `undecided_rivals` of peers that list this node, and the monotonic time of expiry.
        self._peer_forks: dict[str, tuple[frozenset[str], float]] = {}
        self._revoked_tokens = RevokedTokenStore(
            store.data_directory, list_revoked_digests(copy.configuration)
        )
        # The nodes whose last reply lacked a revocation, until the next request to them.
        self._peers_lacking_revocations: set[str] = set()
        self._sync_task: asyncio.Task[None] | None = None
        self._lock, self._inventory_lock = asyncio.Lock(), asyncio.Lock()
        self.read_barrier = ReadBarrier(
            lambda: self.run_operation(synchronize_copy(copy, Freshness.CURRENT))
        )
        self._refuse_removed_nodes()
        # An unchecked copy may be of a history that the cluster has abandoned.
        transport.is_removal_confirmed = lambda: copy.freshness >= Freshness.CURRENT
        _UPDATE_COPY.register_peer_handler(transport, self._answer_update)
        _FORCE_RECOVERY.register_handler(transport, self._answer_force)
        NOTIFY_REMOVAL.register_handler(transport, self._answer_removal)
        GET_CONFIGURATION.register_peer_handler(transport, self._answer_get)
        GET_INVENTORY.register_handler(transport, self._answer_get_inventory)
        PUT_INVENTORY.register_handler(transport, self._save_inventory)

    @property
    def is_recovered(self) -> bool:
        return self.copy.freshness is Freshness.RECOVERED

    def is_token_revoked(self, token: Token) -> bool:
        """Return whether any history has revoked `token`, which the copy may still have."""
        return compute_token_digest(token) in self._revoked_tokens.digests

    async def maintain_revocation_file(self) -> None:
        await self._revoked_tokens.maintain_file()

    def check_files(self) -> str | None:
        """Return the problem if the copy has a fork or revoked admins, or its last write failed."""
        if problem := self.check_fork():
            return problem
        if are_all_admins_revoked(self.copy.configuration, self._revoked_tokens.digests):
            return (
                "has only expiring or revoked admin tokens, since a restore or a rollback has "
                "undone the creation of a successor; run `rokstad cluster create-admin-token`"
            )
        return f"cannot store the configuration: {self._sync_error}" if self._sync_error else None

    def check_fork(self) -> str | None:
        """Return the problem and its remedy if the node is on either side of an undecided fork."""
        now = time.monotonic()
        forks = {peer: rivals for peer, (rivals, end) in self._peer_forks.items() if now < end}
        for name, rivals in sorted((forks | {self.copy.name: self.copy.undecided_rivals}).items()):
            if rivals:
                return (
                    f"has a diverged configuration: {name} waits, since it lacks a change of "
                    f"{', '.join(sorted(rivals))}; start the missing nodes, or choose one side: "
                    "stop each node of the other side, delete its data/configuration, and replace "
                    "its configuration directory with a copy of data/configuration from the "
                    "chosen side"
                )
        return None

    async def run_operation(self, operation: Operation[_Result]) -> _Result:
        """Perform the rounds of `operation`, and return its result."""
        freshness = self.copy.freshness
        try:
            next_round = next(operation)
            while True:
                next_round = operation.send(await self._perform_round(next_round))
        except StopIteration as stop:
            return cast(_Result, stop.value)
        finally:
            if self.copy.freshness != freshness:
                self._on_change()

    async def synchronize_copy(self) -> bool:
        """Adopt the newest copy. Return whether no confirmed change can have been missed."""
        return await self.run_operation(synchronize_copy(self.copy))

    async def force_recovery(self) -> None:
        """Declare the reachable copies complete, giving up whatever only the others hold."""
        await _FORCE_RECOVERY.gather_replies(
            self._transport, self.copy.configuration.nodes, None, timeout_seconds=10
        )

    async def apply_update(self, update: CopyUpdate, source: str) -> None:
        """Merge `update` from node `source`, and wait briefly for the disk to have the copy."""
        await self._merge_update(update, source)
        await asyncio.wait([self._start_sync(source)], timeout=_LOCAL_SYNC_SECONDS)

    async def _merge_update(self, update: CopyUpdate, source: str) -> None:
        """Write nothing, so that a node with a full or stalled disk still follows changes."""
        async with self._lock:
            previous = self.copy.configuration
            self._refuse_unresolved_fork(update)
            if update.configuration and self.copy.is_replaced_by(update):
                configuration = await self._attach_inventory(update.configuration, source)
                update = replace(update, configuration=configuration)
            self.copy.merge_update(update)
            if self.copy.configuration is not previous:
                self._revoked_tokens.add_digests(list_revoked_digests(self.copy.configuration))
                if update.discarded_version:
                    _logger.warning("configuration_discarded", generation=previous.generation)
                    self._discarded = previous
                self._transport.set_nodes(self.copy.configuration.nodes)
                self._refuse_removed_nodes()
                _logger.info("configuration_changed", generation=self.copy.configuration.generation)
                self._on_change()

    def _refuse_unresolved_fork(self, update: CopyUpdate) -> None:
        if self.copy.has_unresolved_fork(update):
            raise UnavailableError("the configurations of the two nodes have changed separately")

    @property
    def _is_synced(self) -> bool:
        return self._synced == CopyUpdate(self.copy.acceptor, self.copy.configuration)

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

    def _refuse_removed_nodes(self) -> None:
        self._transport.removed_nodes = self.copy.configuration.removed_nodes - {self.copy.name}

    async def _perform_round(self, next_round: Round) -> Reports:
        origin = next_round.update.origin or self.copy.create_origin()
        revoked, lacking_peers = self._revoked_tokens, self._peers_lacking_revocations
        request = _UpdateRequest(
            remove_inventories(replace(next_round.update, origin=origin)),
            revoked.checksum,
            frozenset() if lacking_peers.isdisjoint(next_round.nodes) else revoked.digests,
        )
        lacking_peers.difference_update(next_round.nodes)
        replies = await _UPDATE_COPY.gather_replies(
            self._transport,
            next_round.nodes,
            request,
            next_round.timeout_seconds,
            lambda replies: next_round.is_sufficient(_select_reports(replies)),
        )
        for name, reply in replies.items():
            if reply.revoked_digests is not None:
                revoked.add_digests(reply.revoked_digests)
                if reply.revoked_digests != revoked.digests:
                    lacking_peers.add(name)
        return _select_reports(replies)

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
        if discarded := self._discarded:
            await asyncio.to_thread(store.save_superseded, discarded)
        if acceptor != self._synced.acceptor:
            await asyncio.to_thread(store.save_acceptor, acceptor)
            self._synced = replace(self._synced, acceptor=acceptor)
        if configuration is not self._synced.configuration:
            if not await asyncio.to_thread(store.has_inventory, configuration.inventory_digest):
                await self._save_inventory(await self._fetch_inventory(configuration, source))
            await asyncio.to_thread(store.save_configuration, configuration, acceptor.proposal)
            if discarded:
                await asyncio.to_thread(store.downgrade_provisioned_copy, configuration)
                self._discarded = None
            self._synced = replace(self._synced, configuration=configuration)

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

    async def _answer_update(self, peer: str, request: _UpdateRequest) -> _UpdateReply:
        revoked, report = self._revoked_tokens, None
        revoked.add_digests(request.revoked_digests)
        with contextlib.suppress(UnavailableError):
            report = await self._apply_peer_update(peer, request.update)
        is_equal = revoked.checksum == request.revocation_checksum
        return _UpdateReply(report, None if is_equal else revoked.digests)

    async def _apply_peer_update(self, peer: str, update: CopyUpdate) -> CopyReport:
        self._peer_forks.pop(peer, None)
        if update.origin and self.copy.name in (rivals := update.origin.undecided_rivals):
            self._peer_forks[peer] = rivals, time.monotonic() + _PEER_FORK_TIMEOUT_SECONDS
        if update.acceptor or update.configuration:
            await asyncio.shield(self._merge_update(update, peer))
            await asyncio.shield(self._start_sync(peer))
        self._refuse_unresolved_fork(update)
        report = self.copy.create_report(update, is_synced=self._is_synced)
        if report.content:
            report = replace(report, content=remove_inventories(report.content))
        return report

    async def _answer_force(self, _request: None) -> None:
        if not await self.synchronize_copy() and self.copy.freshness is Freshness.CURRENT:
            _logger.warning("configuration_recovery_forced")
            self.copy.begin_recovery_epoch(time.time())
            self.copy.freshness = Freshness.RECOVERED
            self._on_change()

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
            )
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


def _select_reports(replies: dict[str, _UpdateReply]) -> Reports:
    return {name: reply.report for name, reply in replies.items() if reply.report}
