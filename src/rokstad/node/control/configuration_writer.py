"""Commits the edits of this node and the commands of administrators."""

import asyncio
import contextlib
import random
import time
from collections.abc import Collection
from functools import partial

import msgspec
from msgspec.structs import replace

from rokstad.configuration.encoding import (
    compute_digest,
    encode_compressed,
    encode_configuration,
)
from rokstad.configuration.incarnations import Recovery
from rokstad.configuration.lineage import advance_generation
from rokstad.configuration.local_copy import CopyUpdate
from rokstad.configuration.model import Configuration
from rokstad.configuration.node_commands import RemoveNode
from rokstad.configuration.paxos import (
    TRANSFER_TIMEOUT_SECONDS,
    commit_change,
    prepare_change,
)
from rokstad.configuration.requests import CommandRequest
from rokstad.configuration.validation import validate_successor
from rokstad.context.node_context import EDIT_GUARD, ConfigurationEdit
from rokstad.errors import InvalidInputError, RokstadError, UnavailableError
from rokstad.net.configuration_calls import EXECUTE_COMMAND
from rokstad.net.transport import Transport
from rokstad.node.control.configuration_replica import PUT_INVENTORY, ConfigurationReplica
from rokstad.node.control.recovery import RecoveryService
from rokstad.node.etcd.client import EtcdClient
from rokstad.node.etcd.keys import LOCK_KEY, VERSION_KEY
from rokstad.node.etcd.lock import hold_lock
from rokstad.node.etcd.process import get_peer_url

# Every change sends the whole configuration to every node.
MAX_CONFIGURATION_BYTES = 4 << 20

_Change = ConfigurationEdit | CommandRequest
_PendingChange = tuple[_Change, asyncio.Future[Configuration]]


class _RouteEdit(partial[Configuration]):
    """The edit of an HTTP request, inside its guard."""


class ConfigurationWriter:
    """Applies each change to the newest configuration, and commits it as one generation."""

    def __init__(
        self,
        replica: ConfigurationReplica,
        recovery: RecoveryService,
        transport: Transport,
        etcd: EtcdClient,
    ) -> None:
        self._replica, self._recovery = replica, recovery
        self._transport = transport
        self._etcd = etcd
        self._rng = random.Random()
        self._queue: asyncio.Queue[_PendingChange] = asyncio.Queue()
        EXECUTE_COMMAND.register_handler(transport, self._answer_request)

    async def update_configuration(self, change: _Change) -> Configuration:
        if not isinstance(change, CommandRequest) and (guard := EDIT_GUARD.get(None)):
            change = _RouteEdit(guard, change)
        result = asyncio.Future[Configuration]()
        self._queue.put_nowait((change, result))
        return await result

    async def run(self) -> None:
        while True:
            pending = [await self._queue.get()]
            pending += [self._queue.get_nowait() for _ in range(self._queue.qsize())]
            try:
                async with hold_lock(self._etcd, LOCK_KEY):
                    for change, result in pending:
                        if not result.cancelled():
                            await self._resolve_change(change, result)
            except RokstadError as error:
                for _, result in pending:
                    if not result.done():
                        result.set_exception(error)

    async def commit_without_lock(self, edit: ConfigurationEdit) -> None:
        """Commit `edit` while etcd is unavailable. It fails if it contends with another change."""
        await self._commit_generation(edit)

    def encode_version(self) -> bytes:
        """Return the value that `VERSION_KEY` has if it agrees with this node."""
        configuration = self._replica.copy.configuration
        return msgspec.json.encode((configuration.generation, configuration.updated_at_ns))

    async def publish_version(self) -> None:
        """Write this node's version to etcd, where nodes that have missed it notice it."""
        entry = await self._etcd.get_entry(VERSION_KEY)
        if entry.value != self.encode_version():
            await self._etcd.compare_and_put(entry, self.encode_version())

    async def _resolve_change(self, change: _Change, result: asyncio.Future[Configuration]) -> None:
        try:
            await self._commit_generation(change)
        except InvalidInputError as error:
            if not result.cancelled():
                result.set_exception(error)
            return
        with contextlib.suppress(UnavailableError):
            await self.publish_version()
        if not result.cancelled():
            result.set_result(self._replica.copy.configuration)

    async def _commit_generation(self, change: _Change) -> None:
        replica = self._replica
        ballot, base = await replica.run_operation(prepare_change(replica.copy, self._rng))
        # A user's change can scan the whole inventory.
        if isinstance(change, CommandRequest):
            edited = await asyncio.to_thread(_apply_request, change, base)
        elif isinstance(change, _RouteEdit):
            edited = await asyncio.to_thread(_apply_edit, change, base)
        else:
            edited = _apply_edit(change, base)
        if edited == base:
            return
        if edited.links is not base.links:
            edited = replace(edited, inventory_digest=await self._store_inventory(base, edited))
        edited = advance_generation(edited, time.time_ns())
        await replica.run_operation(commit_change(ballot, base, edited))
        await replica.apply_update(CopyUpdate(configuration=edited), replica.copy.name)

    async def _store_inventory(self, base: Configuration, edited: Configuration) -> str:
        """Sync the inventory of `edited` on a majority, and return its digest."""

        def is_confirmed(nodes: Collection[str]) -> bool:
            return base.is_majority(nodes) and edited.is_majority(nodes)

        data = await asyncio.to_thread(encode_compressed, edited.links)
        replies = await PUT_INVENTORY.gather_replies(
            self._transport, base.nodes, data, TRANSFER_TIMEOUT_SECONDS, is_confirmed
        )
        if not is_confirmed(replies):
            raise UnavailableError(
                f"only {len(replies)} of {len(base.voters)} nodes stored the new inventory"
            )
        return compute_digest(data)

    async def _answer_request(self, request: CommandRequest) -> Configuration:
        if request.recovery:
            await self._force_recovery(request, request.recovery)
        if isinstance(request.command, RemoveNode):
            await self._remove_etcd_member(request.command.name)
        committed = await self.update_configuration(request)
        outcome = request.find_outcome(committed)
        if outcome is None:
            raise UnavailableError("a forced recovery discarded the change; try again")
        if outcome.refusal is not None:
            raise InvalidInputError(outcome.refusal)
        return replace(committed, links={})

    async def _remove_etcd_member(self, name: str) -> None:
        """A removed node exits at once, so the quorum must no longer depend on its member."""
        node = self._replica.copy.configuration.nodes.get(name)
        if node and not node.has_etcd:
            for member in await self._etcd.list_members():
                if get_peer_url(node) in member.peer_urls:
                    await self._etcd.remove_member(member.member_id)

    async def _force_recovery(self, request: CommandRequest, recovery: Recovery) -> None:
        """Force a recovery unless `request` is refused, since a refusal must change nothing."""
        await self._replica.synchronize_copy()
        edited = await asyncio.to_thread(_apply_request, request, self._replica.copy.configuration)
        if (outcome := request.find_outcome(edited)) and outcome.refusal is None:
            await self._recovery.force_recovery(recovery)


def _apply_edit(edit: ConfigurationEdit, base: Configuration) -> Configuration:
    """Return the validated result of `edit`."""
    edited = edit(base)
    validate_successor(base, edited)
    # The other fields are bounded, and a revocation or a replica move must never be refused.
    is_extended = (
        edited.user_documents != base.user_documents
        or len(edited.links) > len(base.links)
        or len(edited.tokens) > len(base.tokens)
    )
    if is_extended and (size := len(encode_configuration(edited))) > max(
        MAX_CONFIGURATION_BYTES, len(encode_configuration(base))
    ):
        raise InvalidInputError(
            f"the compressed configuration must be at most {MAX_CONFIGURATION_BYTES} bytes, "
            f"got {size}"
        )
    return edited


def _apply_request(request: CommandRequest, base: Configuration) -> Configuration:
    """Return a configuration that has the outcome of `request`, or refuse a first attempt."""
    if request.find_outcome(base):
        return base
    try:
        return request.record_outcome(_apply_edit(request.command.apply_to, base))
    except InvalidInputError as error:
        if not request.is_retry:
            raise
        return request.record_outcome(base, str(error))
