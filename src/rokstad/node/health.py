"""Collects the problems of a node from its services."""

import shutil
from collections.abc import Callable

from rokstad.configuration.model import Freshness
from rokstad.context.components import Component
from rokstad.context.node_context import NodeContext
from rokstad.delivery.health import NodeHealth
from rokstad.delivery.serving.calls import NODE_HEALTH
from rokstad.net.transport import PeerKind, get_peer_kind
from rokstad.node.alarms.service import AlarmService
from rokstad.node.etcd.binary import find_etcd
from rokstad.notifications.mqtt.service import MqttService
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.edge_messages import SpoolStatus
from rokstad.storage.files import RESERVED_BYTES


class HealthReporter:
    """Runs its own checks and `NodeContext.health_checks` for each request."""

    def __init__(
        self,
        context: NodeContext,
        data_plane: DataPlaneService,
        alarms: AlarmService,
        mqtt: MqttService,
        collect_spools: Callable[[], dict[str, SpoolStatus]] = dict,
    ) -> None:
        self._collect_spools = collect_spools
        self._context = context
        self._data_plane = data_plane
        self._alarms = alarms
        # Read once, because an upgrade replaces the files before the process restarts.
        self._etcd_version = ".".join(map(str, find_etcd().version))
        self._checks: dict[Component, Callable[[], str | None]] = {
            "disk_space": self._check_disk_space,
            "disk_writes": self._check_disk_writes,
            "disk_integrity": self._check_disk_integrity,
            "replicas": self._check_replicas,
            "etcd_lease": self._check_lease,
            "notifications": self._check_notifications,
            "mqtt": mqtt.describe_problem,
        }
        NODE_HEALTH.register_handler(context.transport, self._answer_request)

    def create_report(self) -> NodeHealth:
        checks = self._checks | self._context.health_checks
        problems = {component: text for component, check in checks.items() if (text := check())}
        # The configuration of an old or empty disk can omit the node's replicas and etcd member.
        is_joining = (
            self._context.configuration_freshness is not Freshness.RECOVERED
            or self._context.is_etcd_member_joining()
        )
        transport = self._context.transport
        peers = {
            (kind.value, hello.program)
            for peer, hello in transport.list_peer_hellos().items()
            if (kind := get_peer_kind(peer)) in (PeerKind.GATEWAY, PeerKind.EDGE)
        }
        program, spools = transport.hello.program, self._collect_spools()
        return NodeHealth(program, self._etcd_version, problems, is_joining, spools, peers)

    async def _answer_request(self, _request: None) -> NodeHealth:
        return self.create_report()

    def _check_disk_space(self) -> str | None:
        free_bytes = shutil.disk_usage(self._context.settings.data_directory).free
        if free_bytes < RESERVED_BYTES:
            return f"has a full disk: {free_bytes >> 20} MiB are free"
        return None

    def _check_disk_writes(self) -> str | None:
        return None if self._data_plane.is_disk_healthy else "has disk writes that fail or stall"

    def _check_disk_integrity(self) -> str | None:
        if count := count_checksum_failures(self._context):
            return f"has found {count} damaged entries or files since it started; check its disk"
        return None

    def _check_replicas(self) -> str | None:
        statuses = self._data_plane.get_replica_statuses().values()
        count = sum(status.state == "recovering" for status in statuses)
        if peers := sorted({peer for status in statuses for peer in status.awaited_peers}):
            return (
                f"is recovering {count} link(s), and waits for {', '.join(peers)}. Start each, "
                "or if its disk is lost, run replace-node or remove-node for it with --force"
            )
        missing_count = sum(status.backlog.missing_readings for status in statuses)
        if count and missing_count and (text := self._data_plane.describe_repair(missing_count)):
            return f"is recovering {count} link(s): {text}"
        return f"is recovering {count} link(s)" if count else None

    def _check_lease(self) -> str | None:
        if self._context.has_lease():
            return None
        return "has no lease in etcd, so it cannot take over links"

    def _check_notifications(self) -> str | None:
        workers = (worker for worker in self._alarms.workers.values() if worker.is_loaded)
        if names := {name for worker in workers for name in worker.notifier.failing_channels}:
            return f"cannot send alarms to the channel(s) {', '.join(sorted(names))}"
        return None


def count_checksum_failures(context: NodeContext) -> int:
    return context.store.log.damaged_entry_count + context.store.archive.damaged_segment_count
