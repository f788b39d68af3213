"""Quorum writes under one epoch.

A vote says that a replica has synced a write, but the replica may lose its disk before the other
votes arrive, and then recover from peers that do not have the write yet. To detect this, every
vote carries the replica's token: a random number that changes when the replica restarts, and when
it first answers a peer that is recovering. A changed token starts a new round, which discards all
votes and sends the uncommitted writes again. So either a recovery copies the write, or the lost
vote is never counted together with a vote of the peer that served that recovery.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from rokstad.ownership.publication import Publisher
from rokstad.ownership.runtime import ShardContext
from rokstad.protocol.records import Record
from rokstad.replication import messages
from rokstad.replication.timers import BATCH_DELAY_SECONDS, RetryTimer
from rokstad.replication.tokens import has_same_records
from rokstad.storage.batches import PackedRecord, pack_records, unpack_records

_HEARTBEAT_INTERVAL_SECONDS = 1.2
_PEER_TIMEOUT_SECONDS = 4.0
_MAX_PENDING_WRITES = 64
# A held write waits at most this long for the link's next tick.
_MAX_HOLD_SECONDS = 1.2
# A younger write causes no probe, since it may be waiting for a shared frame or fsync.
_MIN_PROBE_AGE_SECONDS = 3 * BATCH_DELAY_SECONDS


@dataclass(slots=True)
class _Peer:
    token: int | None
    contact_time: float
    is_recovered: bool = False
    # Whether all that the peer reported, with these records and after recovering, is durable.
    is_reconciled: bool = False
    heartbeat_sequence: int = 0


@dataclass(slots=True)
class _PendingWrite:
    records: list[PackedRecord]
    on_commit: Callable[[], None]
    sent_time: float
    # By node, the time of the last repetition.
    resent_times: dict[str, float] = field(default_factory=dict)
    voters: set[str] = field(default_factory=set)


class QuorumWriter:
    """Sends an owner's requests, counts the votes and commits writes in submission order."""

    def __init__(self, context: ShardContext, publisher: Publisher, tokens: dict[str, int]) -> None:
        """`tokens` are those of the replicas that answered the candidate's query."""
        self._context = context
        self._clock = clock = context.runtime.clock
        self._publisher = publisher
        self._epoch = publisher.owned.epoch
        self._peers = {
            node: _Peer(tokens.get(node), clock.now if node in tokens else -math.inf)
            for node in context.replica_set.nodes
        }
        self._pending: dict[int, _PendingWrite] = {}
        # The records and callback of each write that has no sequence number yet.
        self._held_writes: list[tuple[Sequence[PackedRecord], Callable[[], None]]] = []
        self._hold_deadline = math.inf
        self._resend_timer = RetryTimer(clock, 0.5, 2.0)
        self._heartbeat_timer = RetryTimer(clock, _HEARTBEAT_INTERVAL_SECONDS)
        self._heartbeat_sequence = 0
        # By node, when the newest heartbeat was last sent.
        self._heartbeat_times: dict[str, float] = {}
        self.committed_sequence = 0
        self.round_number = 0

    @property
    def is_congested(self) -> bool:
        """Whether the owner should stop producing writes."""
        return len(self._pending) + len(self._held_writes) >= _MAX_PENDING_WRITES

    def get_reachable_replicas(self) -> dict[str, bool]:
        """Return whether each replica that has voted recently had recovered."""
        oldest_time = self._clock.now - _PEER_TIMEOUT_SECONDS
        return {
            node: peer.is_recovered
            for node, peer in self._peers.items()
            if peer.contact_time > oldest_time
        }

    def submit_write(
        self,
        records: Sequence[PackedRecord],
        on_commit: Callable[[], None],
        *,
        may_wait: bool = False,
    ) -> None:
        """Call `on_commit` once `records` and all earlier writes are synced on a quorum.

        With `may_wait`, the write waits for others with which it can share frames and fsyncs.
        """
        self.release_held_writes(may_wait=may_wait)
        if not self._pending:
            self._resend_timer.restart_interval(2 * BATCH_DELAY_SECONDS * may_wait)
        # A backlog must not stall on its own delayed writes.
        may_wait &= len(self._pending) < _MAX_PENDING_WRITES // 2
        self._context.runtime.counters["batched_writes" if may_wait else "immediate_writes"] += 1
        sequence, packed = self.committed_sequence + len(self._pending) + 1, pack_records(records)
        self._pending[sequence] = _PendingWrite(packed, on_commit, self._clock.now)
        request = messages.Write(self._epoch, self.round_number, sequence, packed, may_wait)
        self._context.broadcast_message(request, may_wait=may_wait)

    def list_pending_records(self) -> list[Record]:
        """Return the records of the writes that are not yet committed, in order."""
        return [each for write in self._pending.values() for each in unpack_records(write.records)]

    def hold_write(self, records: Sequence[PackedRecord], on_commit: Callable[[], None]) -> None:
        """Submit a write before the link's next one, whose frames and fsyncs it then shares."""
        self._held_writes.append((records, on_commit))
        self._hold_deadline = min(self._hold_deadline, self._clock.now + _MAX_HOLD_SECONDS)

    def release_held_writes(self, *, may_wait: bool = True) -> None:
        """Submit the writes of `hold_write`."""
        writes, self._held_writes, self._hold_deadline = self._held_writes, [], math.inf
        for records, on_commit in writes:
            self.submit_write(records, on_commit, may_wait=may_wait)

    def send_heartbeat(self, *, may_wait: bool = False) -> int:
        """Ask every replica to confirm the epoch, and return the heartbeat's sequence number."""
        self._heartbeat_sequence += 1
        self._heartbeat_times = dict.fromkeys(self._peers, self._clock.now)
        heartbeat = self._create_heartbeat(may_wait=may_wait)
        self._context.broadcast_message(heartbeat, may_wait=may_wait)
        return self._heartbeat_sequence

    def resend_lost_heartbeats(self) -> None:
        """Repeat the newest heartbeat to each replica whose vote for it will not arrive."""
        for node, sent_time in self._heartbeat_times.items():
            is_answered = self._peers[node].heartbeat_sequence >= self._heartbeat_sequence
            if not is_answered and self._context.runtime.probes.has_processed(node, sent_time):
                self._heartbeat_times[node] = self._clock.now
                self._context.send_message(node, self._create_heartbeat())

    def mark_reconciled(self, node: str, token: int) -> None:
        """Record that everything in a recovered replica's report is durable."""
        if has_same_records(self._peers[node].token, token):
            self._peers[node].is_reconciled = True

    def is_reconciled(self, node: str) -> bool:
        return self._peers[node].is_reconciled

    def has_reconciled_replicas(self) -> bool:
        """Return whether every replica is reachable and reconciled."""
        reconciled = filter(self.is_reconciled, self.get_reachable_replicas())
        return set(reconciled).issuperset(self._context.replica_set.nodes)

    def has_read_quorum(self, heartbeat_sequence: int = 0, *, needs_newcomer: bool = False) -> bool:
        """Return whether a reachable, reconciled quorum has answered this or a later heartbeat.

        Every write that another owner committed before that heartbeat is then known, because it
        has a voter in this quorum. Without `needs_newcomer`, a newcomer that the quorum needs only
        has to answer, which shows that the new set has committed nothing on its own.
        """
        replica_set = self._context.replica_set
        answered = [
            node
            for node in self.get_reachable_replicas()
            if self._peers[node].heartbeat_sequence >= heartbeat_sequence
        ]
        reconciled = [node for node in answered if self._peers[node].is_reconciled]
        return replica_set.is_quorum(reconciled) or (
            not needs_newcomer
            and replica_set.is_quorum(answered)
            and replica_set.is_quorum_without_newcomer(reconciled)
        )

    def receive_vote(self, node: str, vote: messages.Vote) -> None:
        """Count a vote of this epoch. It may start a new round."""
        peer = self._peers[node]
        if vote.token != peer.token:
            if not has_same_records(peer.token, vote.token):
                peer = self._peers[node] = _Peer(vote.token, self._clock.now)
            peer.token = vote.token
            self._start_round()
        peer.contact_time, peer.is_recovered = self._clock.now, vote.is_recovered
        if isinstance(vote, messages.WriteVote):
            write = self._pending.get(vote.sequence)
            if write and vote.round_number == self.round_number:
                write.voters.add(node)
                if vote.sequence == self.committed_sequence + 1:
                    self._commit_writes()
            elif node == self._context.runtime.name:
                self._publisher.confirm_local_write(vote.sequence)
        elif isinstance(vote, messages.HeartbeatVote):
            peer.heartbeat_sequence = max(peer.heartbeat_sequence, vote.sequence)

    def advance_time(self) -> None:
        if self._clock.now >= self._hold_deadline:
            self.release_held_writes()
        if (
            self._pending
            and (lost := self._list_lost_writes())
            and self._resend_timer.poll_expiry()
        ):
            self._resend_writes(lost)
        if self._heartbeat_timer.poll_expiry():
            self.send_heartbeat(may_wait=True)

    def _start_round(self) -> None:
        self.round_number += 1
        for write in self._pending.values():
            write.voters.clear()
        self._resend_writes([(each, node) for each in self._pending for node in self._peers])

    def _create_heartbeat(self, *, may_wait: bool = False) -> messages.Heartbeat:
        return messages.Heartbeat(
            self._epoch,
            self.round_number,
            self._heartbeat_sequence,
            self.committed_sequence,
            may_wait,
        )

    def _list_lost_writes(self) -> list[tuple[int, str]]:
        """Return the (sequence number, node) pairs whose votes will not arrive."""
        has_processed = self._context.runtime.probes.has_processed
        return [
            (sequence, node)
            for sequence, write in self._pending.items()
            if self._clock.now - write.sent_time > _MIN_PROBE_AGE_SECONDS
            for node in self._peers
            if node not in write.voters
            and has_processed(node, write.resent_times.get(node, write.sent_time))
        ]

    def _resend_writes(self, pairs: list[tuple[int, str]]) -> None:
        for sequence, node in pairs:
            self._context.runtime.counters["resent_writes"] += 1
            write = self._pending[sequence]
            write.resent_times[node] = self._clock.now
            request = messages.Write(self._epoch, self.round_number, sequence, write.records)
            self._context.send_message(node, request)

    def _commit_writes(self) -> None:
        is_quorum = self._context.replica_set.is_quorum
        while (write := self._pending.get(self.committed_sequence + 1)) and is_quorum(write.voters):
            self.committed_sequence += 1
            del self._pending[self.committed_sequence]
            self._resend_timer.restart_interval()
            self._heartbeat_timer.restart_interval()
            is_local = self._context.runtime.name in write.voters
            if not is_local:
                # Consumers now wait for the local replica.
                self._context.runtime.disk.expedite_writes()
            records = unpack_records(write.records)
            self._publisher.add_committed_write(self.committed_sequence, records, is_local)
            write.on_commit()
