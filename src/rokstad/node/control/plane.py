"""Assembles the control plane of a node, and keeps its configuration current."""

import asyncio
import contextlib
import time
from typing import TYPE_CHECKING

from rokstad.configuration.incarnations import begin_restore_revision
from rokstad.configuration.local_copy import CopyUpdate, DiskState
from rokstad.configuration.model import NodeInfo
from rokstad.configuration.versions import validate_cluster_version
from rokstad.context.node_context import NodeContext
from rokstad.context.settings import NodeSettings, read_radio_key
from rokstad.errors import RokstadError
from rokstad.net.transport import NodeRemovedError, Transport
from rokstad.node.control.configuration_replica import ConfigurationReplica
from rokstad.node.control.configuration_store import DiskSupersededError, NodeConfigurationStore
from rokstad.node.control.configuration_writer import ConfigurationWriter
from rokstad.node.control.coordinator import Coordinator
from rokstad.node.control.membership import Membership
from rokstad.node.control.recovery import RecoveryService
from rokstad.node.etcd.client import EtcdClient
from rokstad.node.etcd.lease import Lease
from rokstad.node.etcd.relocation import watch_etcd_majority
from rokstad.node.etcd.supervisor import EtcdSupervisor
from rokstad.processes import run_concurrently, wait_for_period

if TYPE_CHECKING:
    from rokstad.storage.store import Store

_INTERVAL_SECONDS = 0.5
# A version in etcd that differs for less than this may belong to a commit in progress.
_VERSION_MISMATCH_SECONDS = 1.5


class ControlPlane:
    """The service that creates the `NodeContext` and keeps it up to date."""

    def __init__(self, settings: NodeSettings, store: "Store") -> None:
        configuration_store = NodeConfigurationStore(settings)
        self._copy = configuration_store.load_copy()
        configuration = self._copy.configuration
        if self._copy.disk_state is DiskState.SUPERSEDED:
            raise DiskSupersededError(settings)
        if settings.name not in configuration.nodes:
            raise NodeRemovedError(settings.name)
        self._settings = settings
        transport = Transport(settings.name, settings.credentials, configuration.nodes)
        self._etcd = self._create_etcd_client()
        self._replica = ConfigurationReplica(
            self._copy, configuration_store, transport, self._publish_change
        )
        self._recovery = RecoveryService(
            self._replica, transport, configuration_store.read_kept_token_hash()
        )
        self._writer = ConfigurationWriter(self._replica, self._recovery, transport, self._etcd)
        self.context: NodeContext = NodeContext(
            settings=settings,
            radio_key=read_radio_key(settings.directory),
            transport=transport,
            store=store,
            configuration=configuration,
            update_configuration=self._writer.update_configuration,
            confirm_configuration=self._replica.read_barrier.confirm_configuration,
            has_lease=lambda: self._membership.has_lease(),
            check_history=self._recovery.check_history,
        )
        self.context.health_checks["configuration"] = lambda: (
            self._recovery.check_history() or self._replica.check_files()
        )
        lease = Lease(self._create_etcd_client)
        self._membership: Membership = Membership(self.context, self._etcd, lease)
        self._supervisor = EtcdSupervisor(self.context)

    async def run(self) -> None:
        context = self.context
        port = context.configuration.nodes[context.name].transport_port
        await context.transport.listen(self._settings.listen_host, port)
        supervisor = asyncio.create_task(self._supervisor.run())

        async def watch_supervisor() -> None:
            await asyncio.shield(supervisor)

        try:
            await run_concurrently(
                watch_supervisor(),
                self._run_membership(),
                self._writer.run(),
                self._follow_configuration(),
                watch_etcd_majority(context, self._writer),
                Coordinator(context, self._membership, self._replica, self._etcd).run(),
            )
        finally:
            # The local member stops last, because revoking the lease may need its vote.
            context.transport.close()
            supervisor.cancel()
            await asyncio.wait([supervisor])
            await self._etcd.aclose()

    def _create_etcd_client(self) -> EtcdClient:
        def get_nodes() -> list[NodeInfo]:
            nodes = self._copy.configuration.etcd_nodes
            return sorted(nodes, key=lambda node: node.name != self._settings.name)

        return EtcdClient(self._settings.credentials.create_context(is_server=False), get_nodes)

    def _publish_change(self) -> None:
        if self._settings.name in self._copy.configuration.nodes:
            self.context.configuration = self._copy.configuration
            self.context.configuration_freshness = self._copy.freshness
            self.context.notify_listeners()
            self._membership.request_refresh()

    async def _run_membership(self) -> None:
        """A node that waits for the operator must not be elected as an owner or the coordinator."""
        while self._copy.disk_state is not DiskState.MEMBER:
            await wait_for_period(_INTERVAL_SECONDS)
        await self._membership.run()

    async def _follow_configuration(self) -> None:
        name, membership = self._settings.name, self._membership
        versions, change_time = (b"", b""), 0.0
        while self._copy.disk_state is not DiskState.SUPERSEDED and not self._is_removed():
            self._validate_cluster_version()
            previous, versions = versions, (membership.version_value, self._writer.encode_version())
            change_time = change_time if versions == previous else time.monotonic()
            is_overdue = time.monotonic() > change_time + _VERSION_MISMATCH_SECONDS
            with contextlib.suppress(RokstadError):
                if self._copy.disk_state is not DiskState.MEMBER:
                    await self._recovery.attach_copy()
                if not (self._replica.is_recovered and membership.has_lease()):
                    await self._replica.synchronize_copy()
                elif versions[0] != versions[1] and is_overdue:
                    await self._replica.synchronize_copy()
                    await self._writer.publish_version()
                if self._copy.is_revision_due and self.context.is_configuration_current:
                    await self._writer.update_configuration(begin_restore_revision)
                    self._copy.is_revision_due = False
            # This writes the files at start-up, and again after a failed write.
            if self.context.is_configuration_current:
                await self._replica.apply_update(CopyUpdate(), name)
            await wait_for_period(_INTERVAL_SECONDS)
        await self._replica.apply_update(CopyUpdate(), name)
        if self._copy.disk_state is DiskState.SUPERSEDED:
            raise DiskSupersededError(self._settings)
        raise NodeRemovedError(name)

    def _validate_cluster_version(self) -> None:
        """Exit if the other nodes refuse this release, so that it is not elected as an owner."""
        transport, nodes = self.context.transport, self._copy.configuration.nodes
        hellos = [hello for peer, hello in transport.list_peer_hellos().items() if peer in nodes]
        for hello in transport.hello, *hellos:
            if hello.incarnation >= transport.hello.incarnation:
                validate_cluster_version("the cluster", hello.cluster_version)

    def _is_removed(self) -> bool:
        is_listed = self._settings.name in self._copy.configuration.nodes
        return self.context.transport.is_removed or not is_listed
