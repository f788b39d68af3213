"""The configuration of a cluster through restores and forced recoveries, in seeded virtual time.

`RecoveryNode` is the counterpart of `ConfigurationReplica`, `RecoveryService` and the handshake.
It has no data plane, which `tests.support.simulated_cluster` covers.
"""

import dataclasses
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from rokstad.configuration import incarnations, paxos
from rokstad.configuration.lineage import advance_generation
from rokstad.configuration.local_copy import AcceptorState, ConfigurationCopy, DiskState
from rokstad.configuration.model import Configuration, Freshness
from rokstad.errors import InvalidInputError, UnavailableError
from tests.support.simulated_cluster.network import Network
from tests.support.simulated_cluster.scheduler import Process, Scheduler

ADMIN_HASH = "admin"
_START_NS = 1_800_000_000 * 10**9


@dataclass(frozen=True)
class Disk:
    configuration: Configuration
    acceptor: AcceptorState = field(default_factory=AcceptorState)
    state: DiskState = DiskState.MEMBER


class RecoveryNode(Process):
    """`disk` is None while it is empty. `on_adoption` gets the copy's state before each change."""

    def __init__(self, name, scheduler: Scheduler, network: Network, provisioned, on_adoption):
        super().__init__(name, scheduler)
        self.provisioned, self.disk = provisioned, None
        self._network, self._on_adoption = network, on_adoption
        network.processes[name] = self

    @property
    def is_serving(self):
        return self.is_running and self.copy.freshness >= Freshness.CURRENT

    def start_process(self):
        if self.is_running or (self.disk and self.disk.state is DiskState.SUPERSEDED):
            return
        disk, is_empty = self.disk or Disk(self.provisioned), self.disk is None
        self.copy = ConfigurationCopy(self.name, disk.configuration, disk.acceptor)
        self.copy.disk_state, self.copy.is_provisioned = disk.state, is_empty
        self.copy.is_pristine = is_empty
        self._rounds, self._start_time, self._poll_time = {}, self.scheduler.now, 0.0
        self.is_running = self.name in disk.configuration.nodes

    def commit_edit(self, edit, on_confirmation):
        def commit():
            ballot, base = yield from paxos.prepare_change(self.copy, self.scheduler.rng)
            edited = advance_generation(edit(base), self._read_clock())
            yield from paxos.commit_change(ballot, base, edited)
            on_confirmation(edited)

        self._start_task("writer", commit())

    def recover_cluster(self, given_up=(), *, is_forced=False):
        def recover():
            if is_forced and (
                (yield from paxos.synchronize_copy(self.copy))
                or self.copy.freshness is not Freshness.CURRENT
            ):
                return
            yield from self._begin_incarnation(given_up)

        self._start_task("recovery", recover())

    def receive_frame(self, sender, frame):
        raise NotImplementedError

    def advance_time(self, now):
        if now < self._poll_time:
            return
        self._poll_time = now + 0.5
        self._start_task("follower", self._follow_configuration())
        others = self.copy.configuration.nodes.keys() - {self.name}
        self._start_task("updater", paxos.update_outdated_nodes(self.copy, others))

    def flush_output(self):
        copy = self.copy
        if not copy.is_empty:
            self.disk = Disk(copy.configuration, copy.acceptor, copy.disk_state)
        if copy.disk_state is DiskState.SUPERSEDED or self.name not in copy.configuration.nodes:
            self.kill_process()

    def _read_clock(self):
        return _START_NS + int((self.scheduler.now + self.clock_offset) * 1e9)

    def _follow_configuration(self):
        if self.copy.disk_state is not DiskState.MEMBER:
            has_waited = self.scheduler.now > self._start_time + 3
            if (yield from incarnations.attach_copy(self.copy)) and has_waited:
                yield from self._begin_incarnation(())
        yield from paxos.synchronize_copy(self.copy)

    def _begin_incarnation(self, given_up):
        return incarnations.begin_incarnation(
            self.copy,
            incarnations.Recovery(ADMIN_HASH, tuple(given_up)),
            min_number=0,
            nonce=self.scheduler.rng.getrandbits(63) + 1,
            now_ns=self._read_clock(),
        )

    def _start_task(self, task_name, operation):
        if self.is_running and task_name not in self._rounds:
            self._start_round(task_name, operation, None)

    def _start_round(self, task_name, operation, reports):
        try:
            request = operation.send(reports)
        except (StopIteration, UnavailableError, InvalidInputError):
            self._rounds.pop(task_name, None)
            return
        reports = self._rounds[task_name] = {}
        pending = set(request.nodes)

        def finish_round():
            if self._rounds.get(task_name) is reports:
                self._start_round(task_name, operation, dict(reports))

        def receive_report(name, status, report):
            self._observe_hello(name, status)
            if name in pending and self._rounds.get(task_name) is reports:
                pending.remove(name)
                if report:
                    reports[name] = report
                    self.copy.observe_status(name, report.status)
                if not pending or request.is_sufficient(reports):
                    finish_round()

        status = self.copy.create_status()
        update = replace(request.update, origin=request.update.origin or status)
        for peer in map(self._network.processes.get, sorted(request.nodes)):
            answer = partial(peer.answer_update, self.name, status, update, receive_report)
            self._network.send_input(self.name, peer.name, answer)
        timeout_seconds = paxos.QUERY_TIMEOUT_SECONDS if pending else 0.0
        self.scheduler.call_later(timeout_seconds, partial(self.apply_input, finish_round))

    def answer_update(self, sender, status, update, receive_report):
        copy, report = self.copy, None
        self._observe_hello(sender, status)
        if not self._is_removed(sender):
            copy.observe_status(sender, update.origin)
            previous, before = copy.configuration, dataclasses.replace(copy)
            copy.merge_update(update)
            if copy.configuration is not previous:
                self._on_adoption(before, copy.configuration)
            report = copy.create_report(update, is_synced=True)
        reply = partial(receive_report, self.name, copy.create_status(), report)
        self._network.send_input(self.name, sender, reply)

    def _is_removed(self, peer):
        is_rejoining = self.copy.disk_state is DiskState.REJOINING
        return not is_rejoining and peer in self.copy.configuration.removed_nodes - {self.name}

    def _observe_hello(self, peer, status):
        if status.freshness >= Freshness.CURRENT and not self._is_removed(peer):
            self.copy.observe_incarnation(status.version.incarnation)
