"""One epoch of a link's owner."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from rokstad.configuration.replica_set import ChangeReady
from rokstad.errors import UnavailableError
from rokstad.ownership.collector_driver import CollectorDriver
from rokstad.ownership.publication import Publisher
from rokstad.ownership.quorum import QuorumWriter
from rokstad.ownership.reconciliation import Reconciler
from rokstad.ownership.runtime import ShardContext
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LinkSummary, Record, StateRecord
from rokstad.replication import messages
from rokstad.replication.timers import RetryTimer
from rokstad.series.branches import BranchRecorder
from rokstad.storage.coverage import MAX_SECOND

REQUEST_TIMEOUT_SECONDS = 5.0


@dataclass(frozen=True, slots=True)
class _ReadBarrier:
    heartbeat_sequence: int
    write_sequence: int
    deadline: float
    on_success: Callable[[], None]
    needs_newcomer: bool


class Owner:
    """Claims an epoch and, once a quorum has synced it, collects and serves the link."""

    def __init__(
        self,
        context: ShardContext,
        driver: CollectorDriver,
        epoch: Epoch,
        tokens: dict[str, int],
        sensors: Sequence[SensorInfo],
    ) -> None:
        self._context = context
        self._clock = context.runtime.clock
        self.epoch = epoch
        self.publisher = Publisher(context, epoch, sensors)
        self.writer = QuorumWriter(context, self.publisher, tokens)
        self.publisher.owned.branches = BranchRecorder(
            self.publisher.view, epoch.number, self.writer.list_pending_records
        )
        self._adopted_keys: set[str] = set()
        self._reconciler = Reconciler(context, self.writer, self.publisher, self._apply_merge)
        self.driver = driver
        self._state_sequence = 0
        self._barriers: list[_ReadBarrier] = []
        self._change_timer = RetryTimer(self._clock, 2.0)
        driver.begin_epoch(self.writer, self.publisher, self._reconciler)
        self._reconciler.request_reports()

    def write_state(
        self, key: str, value: bytes, on_success: Callable[[], None], *, may_wait: bool = False
    ) -> None:
        """Replicate a `StateRecord`, and call `on_success` if a quorum syncs it."""
        self._state_sequence += 1
        # A bare majority with an old disk can repeat an epoch number; the nonce breaks the tie.
        revision = (self.epoch.number, self._state_sequence << 32 | self.epoch.nonce)
        self.write_records([StateRecord(key, revision, value)], on_success, may_wait=may_wait)

    def write_records(
        self, records: list[Record], on_success: Callable[[], None], *, may_wait: bool = False
    ) -> None:
        """Replicate `records`, and call `on_success` if a quorum syncs them.

        With `may_wait`, they join the batch of the link's next tick, or else any batch.
        """
        if self.writer.is_congested:
            raise UnavailableError(f"link {self._context.link!r} has too many pending writes")
        if may_wait and self.driver.expects_tick:
            self.writer.hold_write(records, on_success)
        else:
            self.writer.submit_write(records, on_success, may_wait=may_wait)

    def confirm_ownership(
        self, on_success: Callable[[], None], *, needs_newcomer: bool = False
    ) -> None:
        """Call `on_success` once the published summary has all that was acknowledged until now.

        It is not called if that cannot be shown within `REQUEST_TIMEOUT_SECONDS`. With
        `needs_newcomer`, a majority of a changing replica set's new members must hold it too.
        """
        deadline = self._clock.now + REQUEST_TIMEOUT_SECONDS
        heartbeat_sequence = self.writer.send_heartbeat()
        self._barriers.append(
            _ReadBarrier(
                heartbeat_sequence,
                self.writer.committed_sequence,
                deadline,
                on_success,
                needs_newcomer,
            )
        )

    def request_copies(self) -> None:
        """Have the other replicas merge from the local one."""
        for peer in self._context.list_peers():
            self._context.send_message(peer, messages.RepairHint([self._context.runtime.name]))

    def compare_replicas(self) -> None:
        """Find the records that a replica has got from elsewhere, and have the others copy them."""
        self._reconciler.request_reports()

    def receive_vote(self, node: str, vote: messages.Vote) -> None:
        round_number = self.writer.round_number
        self.writer.receive_vote(node, vote)
        if self.writer.round_number != round_number:
            self._reconciler.begin_round()
        if type(vote) is messages.ClaimVote:
            self._reconciler.receive_vote(node, vote)
        if self._barriers:
            self._resolve_barriers()

    def advance_time(self) -> None:
        replica_set = self._context.replica_set
        reachable = self.writer.get_reachable_replicas()
        self.writer.advance_time()
        self._reconciler.advance_time(reachable)
        self.publisher.advance_time()
        self.publisher.set_read_quorum(self.writer.has_read_quorum())
        self.driver.has_quorum = replica_set.is_quorum(reachable)
        drained_second = self._context.runtime.drained_seconds.get(self._context.link, MAX_SECOND)
        self.publisher.owned.branches.drained_second = drained_second
        self.driver.process_ticks()
        if self.publisher.view.provisional and self._reconciler.knows_first_branches:
            self._adopt_branches()
        if self._barriers:
            self._resolve_barriers()
            self.writer.resend_lost_heartbeats()
        if (
            replica_set.is_settled
            # A leaving owner collects until its successor is warm, and so must remain a member.
            and self._context.runtime.name in replica_set.owner_candidates
            and self.publisher.has_read_quorum
            and (replica_set.joining is None or reachable.get(replica_set.joining))
            and self._change_timer.poll_expiry()
        ):
            # Under a joint quorum, the barrier shows that a majority of the new set has all data,
            # including what the old set alone committed before the change was settled.
            runtime, event = self._context.runtime, ChangeReady(self._context.link, replica_set)
            self.confirm_ownership(lambda: runtime.events.append(event), needs_newcomer=True)

    def _apply_merge(self, added: LinkSummary) -> None:
        self.publisher.set_read_quorum(self.writer.has_read_quorum())
        self.publisher.owned.branches.knows_first_branches = self._reconciler.knows_first_branches
        if not self.publisher.is_started:
            self._context.runtime.counters["epochs"] += 1
            self.publisher.announce_ownership()
        self.driver.confirm_merge(added)

    def _adopt_branches(self) -> None:
        """Record the first branches that were begun without a recovered majority."""
        adoptions = self.publisher.view.list_adoptions()
        keys = sorted(adoptions.keys() - self._adopted_keys)
        if keys and not self.publisher.view.is_outdated:
            self._adopted_keys.update(keys)
            revision = self.epoch.number, self.epoch.nonce
            records = [StateRecord(key, revision, adoptions[key]) for key in keys]
            self.writer.submit_write(records, lambda: None)

    def _resolve_barriers(self) -> None:
        barriers, self._barriers = self._barriers, []
        for barrier in barriers:
            if (
                self.publisher.has_read_quorum
                and self.publisher.is_published(barrier.write_sequence)
                and self.writer.has_read_quorum(
                    barrier.heartbeat_sequence, needs_newcomer=barrier.needs_newcomer
                )
                and not (barrier.needs_newcomer and self._reconciler.has_uncopied_records)
            ):
                barrier.on_success()
            elif self._clock.now < barrier.deadline:
                self._barriers.append(barrier)
