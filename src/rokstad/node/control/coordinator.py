"""The periodic decisions of the node with the oldest lease."""

import asyncio
import contextlib
import time
from collections.abc import Iterable
from functools import partial

import structlog

from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.node_changes import reconcile_nodes
from rokstad.configuration.paxos import (
    find_holders,
    find_settled_changes,
    update_outdated_nodes,
)
from rokstad.configuration.revocations import (
    confirm_node_stopped,
    confirm_revocations,
    list_unstopped_nodes,
)
from rokstad.configuration.zones import find_awaited_nodes
from rokstad.context.node_context import ConfigurationEdit, NodeContext
from rokstad.errors import RokstadError
from rokstad.node.control.configuration_replica import ConfigurationReplica
from rokstad.node.control.membership import Membership
from rokstad.node.control.removal import is_node_stopped
from rokstad.node.etcd.client import EtcdClient
from rokstad.node.etcd.process import get_peer_url
from rokstad.processes import run_concurrently, wait_for_period

_INTERVAL_SECONDS = 0.5
_RECENT_JOIN_SECONDS = 30.0
# A node compares its copy with all others at this interval, or after one second for each of them.
_COMPARISON_INTERVAL_SECONDS = 5.0

_logger = structlog.get_logger()


class Coordinator:
    """Runs on every node, and acts while `membership` shows that node as the coordinator."""

    def __init__(
        self,
        context: NodeContext,
        membership: Membership,
        replica: ConfigurationReplica,
        etcd: EtcdClient,
    ) -> None:
        self._context = context
        self._membership = membership
        self._replica, self._copy = replica, replica.copy
        self._etcd = etcd

    async def run(self) -> None:
        await run_concurrently(
            self._update_absent_nodes(),
            self._update_all_nodes(),
            self._settle_changes(),
            self._propagate_revocations(),
            self._probe_removed_nodes(),
            self._remove_former_etcd_members(),
            self._coordinate_nodes(),
        )

    async def _update_absent_nodes(self) -> None:
        """A node whose disk is from a smaller cluster may not know whom to ask."""
        context = self._context
        while True:
            await wait_for_period(_INTERVAL_SECONDS)
            if self._membership.is_coordinator() or not context.has_lease():
                await self._update_nodes(context.configuration.nodes.keys() - context.live_nodes)

    async def _update_all_nodes(self) -> None:
        """Such a node may also be live, be the coordinator, or be unreachable from it."""
        context = self._context
        live_nodes, deadline = set[str](), 0.0
        while True:
            if time.monotonic() > deadline or not live_nodes.issuperset(context.live_nodes):
                live_nodes = set(context.live_nodes)
                peers = context.configuration.nodes.keys() - {context.name}
                deadline = time.monotonic() + max(_COMPARISON_INTERVAL_SECONDS, len(peers))
                comparison = self._replica.comparison.find_equal_peers(peers, _INTERVAL_SECONDS)
                await self._update_nodes(peers - await comparison)
            await wait_for_period(_INTERVAL_SECONDS)

    async def _update_nodes(self, names: Iterable[str]) -> None:
        """Use one operation for each of `names`, so that a silent node delays no other."""
        operations = [update_outdated_nodes(self._copy, [name]) for name in names]
        await asyncio.gather(*map(self._replica.run_operation, operations))

    async def _settle_changes(self) -> None:
        while True:
            await wait_for_period(_INTERVAL_SECONDS)
            configuration = self._copy.configuration
            if self._membership.is_coordinator() and configuration.find_unsettled_changes():
                changes = await self._replica.run_operation(find_settled_changes(configuration))
                if changes:
                    await self._commit_decision(
                        partial(Configuration.settle_changes, changes=changes)
                    )
                else:
                    _logger.warning("placement_change_delayed", error="too few nodes stored it")
                    await asyncio.sleep(4 * _INTERVAL_SECONDS)

    async def _propagate_revocations(self) -> None:
        while True:
            await wait_for_period(_INTERVAL_SECONDS)
            configuration = self._copy.configuration
            if self._membership.is_coordinator() and configuration.incomplete_revocations:
                holders = await self._replica.run_operation(
                    find_holders(configuration, configuration.voters.issubset)
                )
                edit = partial(
                    confirm_revocations, generation=configuration.generation, holders=holders
                )
                if edit(configuration) != configuration:
                    await self._commit_decision(edit)
                else:
                    await asyncio.sleep(4 * _INTERVAL_SECONDS)

    async def _probe_removed_nodes(self) -> None:
        while True:
            await asyncio.sleep(4 * _INTERVAL_SECONDS)
            if self._membership.is_coordinator():
                for node in (each.node for each in list_unstopped_nodes(self._copy.configuration)):
                    if self._is_address_reused(node) or await is_node_stopped(node):
                        await self._commit_decision(partial(confirm_node_stopped, name=node.name))

    def _is_address_reused(self, removed: NodeInfo) -> bool:
        return any(
            node.api_url == removed.api_url and name in self._context.live_nodes
            for name, node in self._copy.configuration.nodes.items()
        )

    async def _commit_decision(self, edit: ConfigurationEdit) -> None:
        try:
            await self._context.update_configuration(edit)
        except RokstadError as error:
            _logger.warning("placement_change_delayed", error=str(error))

    async def _remove_former_etcd_members(self) -> None:
        """A member that left the configuration would otherwise count toward every quorum."""
        verified_urls: set[str] = set()
        while True:
            await wait_for_period(_INTERVAL_SECONDS)
            if not self._membership.is_coordinator():
                verified_urls = set()
            elif verified_urls != self._get_peer_urls():
                with contextlib.suppress(RokstadError):
                    members, urls = await self._etcd.list_members(), self._get_peer_urls()
                    for member in members:
                        if urls.isdisjoint(member.peer_urls):
                            await self._etcd.remove_member(member.member_id)
                    verified_urls = urls

    def _get_peer_urls(self) -> set[str]:
        return set(map(get_peer_url, self._context.configuration.etcd_nodes))

    async def _coordinate_nodes(self) -> None:
        """Every node tracks how long the others have been dead; the coordinator acts on it."""
        context = self._context
        last_live_times: dict[str, float] = {}
        pending: Configuration | None = None
        voters, join_deadline = context.configuration.voters, 0.0

        def reconcile(configuration: Configuration) -> Configuration:
            deadline = time.monotonic() - configuration.rebuild_after_seconds
            expired = {name for name, last_time in last_live_times.items() if last_time < deadline}
            if configuration.links is not context.configuration.links:
                return configuration
            groups = self._membership.get_groups()
            return reconcile_nodes(
                configuration,
                groups,
                context.live_nodes,
                expired,
                context.owners,
                has_recent_join=time.monotonic() < join_deadline,
            )

        while True:
            await wait_for_period(2 * _INTERVAL_SECONDS)
            # A zone's nodes return one by one, so their timeouts start when the first one does.
            awaited = find_awaited_nodes(context.configuration, context.live_nodes)
            for name in context.configuration.nodes:
                is_known_dead = context.has_lease() and name not in context.live_nodes
                if not is_known_dead or name in awaited or name not in last_live_times:
                    last_live_times[name] = time.monotonic()
            if context.configuration.voters - voters:
                join_deadline = time.monotonic() + _RECENT_JOIN_SECONDS
            voters = context.configuration.voters
            is_active = self._membership.is_coordinator() and self._replica.is_recovered
            # A commit first finishes the proposal of a node that failed in the middle of its own.
            is_interrupted = pending is not None and pending is self._copy.get_pending_proposal()
            pending = self._copy.get_pending_proposal()
            if is_active and (
                is_interrupted or reconcile(context.configuration) != context.configuration
            ):
                await self._commit_decision(reconcile)
