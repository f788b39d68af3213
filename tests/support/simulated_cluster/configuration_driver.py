"""Runs the production configuration protocol on the simulated network and disks."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, Any

from rokstad.configuration.local_copy import (
    AcceptorState,
    ConfigurationCopy,
    CopyReport,
    CopyUpdate,
)
from rokstad.configuration.model import Configuration
from rokstad.configuration.paxos import QUERY_TIMEOUT_SECONDS, Operation, Round
from rokstad.errors import UnavailableError
from tests.support.simulated_cluster.history import History
from tests.support.simulated_cluster.network import Network

if TYPE_CHECKING:
    from tests.support.simulated_cluster.node import SimulatedNode


@dataclass(eq=False)
class _ActiveRound:
    task_name: str
    operation: Operation[Any]
    request: Round
    pending_nodes: set[str]
    reports: dict[str, CopyReport] = field(default_factory=dict)


class ConfigurationDriver:
    """The counterpart of `ConfigurationReplica`. `stored` is what survives a restart."""

    def __init__(
        self, node: "SimulatedNode", network: Network, history: History, initial: Configuration
    ) -> None:
        self._node = node
        self._network = network
        self._history = history
        self.provisioned = self.stored = CopyUpdate(AcceptorState(), initial)
        self.load_copy()

    @property
    def is_synced(self) -> bool:
        return self.stored == CopyUpdate(self.copy.acceptor, self.copy.configuration)

    def load_copy(self) -> None:
        stored = self.stored
        self.copy = ConfigurationCopy(self._node.name, stored.configuration, stored.acceptor)
        self.copy.is_provisioned = stored is self.provisioned
        self._rounds: dict[str, _ActiveRound] = {}

    def start_task(self, task_name: str, operation: Operation[Any]) -> None:
        """Run `operation`, unless the previous one of that name is still running."""
        if task_name not in self._rounds and self._node.is_running and not self._node.is_paused:
            self._start_round(task_name, operation, None)

    def receive_update(self, update: CopyUpdate, reply: Callable[[CopyReport], object]) -> None:
        previous = self.copy.configuration
        self.copy.merge_update(update)
        if not self._node.is_disk_full:
            self.stored = CopyUpdate(self.copy.acceptor, self.copy.configuration)
        if self.copy.configuration is not previous:
            self._history.configurations.append(self.copy.configuration)
            self._node.apply_view(self._node.owners)
        reply(self.copy.create_report(update, is_synced=self.is_synced))

    def _start_round(
        self, task_name: str, operation: Operation[Any], reports: dict[str, CopyReport] | None
    ) -> None:
        node, freshness = self._node, self.copy.freshness
        try:
            request = operation.send(reports)
        except (StopIteration, UnavailableError):
            self._rounds.pop(task_name, None)
            return
        finally:
            if self.copy.freshness != freshness:
                node.apply_view(node.owners)
        active = _ActiveRound(task_name, operation, request, set(request.nodes))
        self._rounds[task_name] = active
        for name in sorted(request.nodes):
            self._send_request(active, self._network.processes[name])
        timeout_seconds = QUERY_TIMEOUT_SECONDS if request.nodes else 0.0
        finish_round = partial(node.apply_input, partial(self._finish_round, active))
        node.scheduler.call_later(timeout_seconds, finish_round)

    def _send_request(self, active: _ActiveRound, peer: "SimulatedNode") -> None:
        name, send_input = self._node.name, self._network.send_input

        def send_report(report: CopyReport | None) -> None:
            send_input(peer.name, name, partial(self._receive_report, active, peer.name, report))

        if peer.is_running:
            update = active.request.update
            send_input(name, peer.name, partial(peer.control.receive_update, update, send_report))
        else:
            send_report(None)  # The connection is refused.

    def _receive_report(self, active: _ActiveRound, name: str, report: CopyReport | None) -> None:
        if name in active.pending_nodes:
            active.pending_nodes.remove(name)
            if report:
                active.reports[name] = report
            if not active.pending_nodes or active.request.is_sufficient(active.reports):
                self._finish_round(active)

    def _finish_round(self, active: _ActiveRound) -> None:
        if self._rounds.get(active.task_name) is active:
            self._start_round(active.task_name, active.operation, dict(active.reports))
