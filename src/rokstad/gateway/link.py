"""The gateway of one link: it buffers ticks until their records are durable."""

import math
import random
from collections import deque
from collections.abc import Callable, Sequence
from itertools import islice

from msgspec.structs import replace

from rokstad.gateway.discovery import OwnerDiscovery
from rokstad.gateway.edge_messages import EdgeQuery, EdgeReply, EdgeReport, EdgeRequest, EdgeTicks
from rokstad.gateway.edge_selection import EdgeSelector
from rokstad.protocol.link import MICROSECONDS, Packet, RadioBudget
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.rates import Epoch
from rokstad.protocol.witness import Witness
from rokstad.replication import messages
from rokstad.replication.frames import Outbox
from rokstad.replication.timers import Clock, RetryTimer

# Older ticks are dropped. Their readings are unacknowledged, so the owner requests them again.
MAX_BUFFERED_TICKS = 900
# Ticks are dropped once this many processes have got them and fallen silent. If a defect makes a
# tick crash its collector, offering it to every successor would stop the whole replica set.
_MAX_SILENT_OWNERS = 2
_QUERY_AFTER_SECONDS = 1.0
_STALLED_AFTER_SECONDS = 4.0
# A node that has not answered a query gets no other for this long.
_QUERY_TIMEOUT_SECONDS = 2.0
# The interval of the queries to the edge collector, and while that is selected to the nodes.
_EDGE_QUERY_SECONDS = 1.0


class Gateway:
    """Sends ticks to the owner of the highest known epoch, and accepts beacons only from it.

    With `send_to_edge`, an edge collector can take the owner's place. Each switch begins a session,
    which voids the replies of the other side, and makes the next one start a new collector.
    """

    def __init__(
        self,
        link: str,
        budget: RadioBudget,
        *,
        name: str,
        outbox: Outbox,
        clock: Clock,
        rng: random.Random,
        reports_commits: bool,
        send_to_edge: Callable[[EdgeRequest], None] | None = None,
    ) -> None:
        # The class of link time's error. The driver may set it before the first tick.
        self.time_error = 0
        # The driver saves it, and sets it before the first tick.
        self.witness, self._is_witness_requested = Witness(), False
        self._link = link
        self._name = name
        self._budget = budget
        self._outbox = outbox
        self._clock = clock
        self._rng = rng
        self._reports_commits = reports_commits
        self._session = rng.getrandbits(63)
        self._discovery = OwnerDiscovery(clock)
        self._send_to_edge, self._edge = send_to_edge, EdgeSelector(clock)
        self._edge_timer = RetryTimer(clock, _EDGE_QUERY_SECONDS)
        # The ticks that the owner has processed, but whose records are not known to be durable.
        self._answered: deque[messages.Tick] = deque()
        self._unanswered: deque[messages.Tick] = deque()
        # The length of the prefix of `_unanswered` that is in flight.
        self._sent_count = 0
        # The incarnations that have neither answered the ticks nor reported their epoch's end.
        self._silent_owners: set[int] = set()
        self._newest_second: int | None = None
        self._open_grants: OpenGrants | None = None
        # The tick of the newest beacon. A delayed reply must not replace its open grants.
        self._beacon_tick_second = -math.inf
        self._packet_counts: deque[int] = deque(maxlen=messages.RECENT_TICKS)
        self._progress_time = clock.now
        self._resend_timer = RetryTimer(clock, 0.4, 1.6)
        self._query_timer = RetryTimer(clock, 0.25)
        # When each node got the query that it has yet to answer.
        self._query_times: dict[str, float] = {}
        # Whether ticks were sent again, and their recipient has been silent since.
        self._has_pending_resend = False
        self.dropped_tick_count = self.refused_reply_count = 0

    @property
    def epoch(self) -> Epoch:
        return self._discovery.epoch

    @property
    def replicas(self) -> Sequence[str]:
        """The link's replicas, or none until a node has reported them."""
        replica_set = self._discovery.replica_set
        return replica_set.nodes if replica_set else ()

    @property
    def is_attached(self) -> bool:
        """Whether the gateway knows an owner."""
        return self._discovery.owner is not None

    @property
    def uses_edge(self) -> bool:
        """Whether the edge collector gets the ticks."""
        return self._edge.is_selected

    @property
    def unanswered_count(self) -> int:
        """The number of ticks that the current owner has not processed."""
        return len(self._unanswered)

    @property
    def uncommitted_count(self) -> int:
        """The number of ticks that would be offered to the next owner."""
        return len(self._answered) + len(self._unanswered)

    def submit_tick(self, second: int, arrivals: Sequence[Packet]) -> None:
        if self._newest_second is not None and second <= self._newest_second:
            raise ValueError(f"second must be greater than {self._newest_second}, got {second}")
        self._newest_second = second
        self._packet_counts.append(len(arrivals))
        if not self._unanswered:
            self._record_progress()
        if self.uncommitted_count >= MAX_BUFFERED_TICKS:
            self._drop_oldest_tick()
        self._unanswered.append(messages.Tick(second, list(arrivals)))
        if self._edge.count_tick():
            self._start_session()
            if self.uses_edge:
                # The owner then has a new epoch, and no collector, by the time of the handback.
                self._discovery.fence_owner()
        self._send_ticks()

    def receive_reply(self, node: str, reply: messages.GatewayReply) -> list[Packet]:
        """Return the beacons to transmit."""
        if reply.session != self._session:
            return []
        self._has_pending_resend &= node != self._discovery.owner or self.uses_edge
        if isinstance(reply, messages.OwnerReport):
            self._query_times.pop(node, None)
            # No request could carry a higher epoch, so the gateway must not adopt one.
            epochs = filter(None, (reply.promised, reply.owned_epoch))
            if all(epoch.number < messages.GATEWAY_EPOCH_LIMIT for epoch in epochs):
                self._receive_report(node, reply)
            return []
        if reply.epoch != self.epoch or node != self._discovery.owner or self.uses_edge:
            self.refused_reply_count += 1
            return []
        if self._unanswered and self._unanswered[0].second <= reply.answered_second:
            self._edge.record_owner_progress()
        self._is_witness_requested = reply.requests_witness
        if reply.witness_update:
            self.witness = reply.witness_update.apply_to(self.witness)
        return self._apply_reply(reply)

    def receive_edge_reply(self, reply: EdgeReply) -> list[Packet]:
        """Return the beacons to transmit."""
        if reply.session != self._session:
            return []
        self._has_pending_resend &= not self.uses_edge
        if isinstance(reply, EdgeReport):
            has_new_collector = self.uses_edge and reply.token != self._edge.token
            self._edge.record_edge_reply(reply)
            if has_new_collector:
                self._start_session()
                self._send_ticks()
            return []
        self._edge.record_edge_reply()
        return self._apply_reply(reply) if self.uses_edge else []

    def record_transmission(self, beacon: Packet, *, is_late: bool) -> None:
        """Note whether a beacon that this gateway has returned was in time for the radio."""
        self._edge.record_beacon(beacon.time_us // MICROSECONDS, is_late=is_late)

    def _apply_reply(self, reply: messages.TickReply) -> list[Packet]:
        while self._unanswered and self._unanswered[0].second <= reply.answered_second:
            self._answered.append(self._unanswered.popleft())
            self._sent_count = max(self._sent_count - 1, 0)
            self._record_progress()
        while self._answered and self._answered[0].second <= reply.committed_second:
            self._answered.popleft()
        self._send_ticks()
        if not reply.beacons or reply.answered_second <= self._beacon_tick_second:
            return []
        self._beacon_tick_second, self._open_grants = reply.answered_second, reply.open_grants
        return reply.beacons

    def advance_time(self, nodes: Sequence[str]) -> None:
        """Retry what is overdue. `nodes` are all the nodes of the cluster."""
        is_waiting = bool(self._unanswered or (self._reports_commits and self._answered))
        waiting_seconds = self._clock.now - self._progress_time if is_waiting else 0.0
        if is_waiting and not self._has_pending_resend and self._resend_timer.poll_expiry():
            self._sent_count, self._has_pending_resend = 0, True
            if self._unanswered:
                self._send_ticks()
            else:
                self._send_batch(None, [self._answered[-1]])
        is_searching = not self.is_attached or waiting_seconds >= _QUERY_AFTER_SECONDS
        is_edge_query_due = False
        if self._send_to_edge and (is_edge_query_due := self._edge_timer.poll_expiry()):
            epoch = self._discovery.owned_epoch
            self._send_to_edge(EdgeQuery(self._session, epoch, self._edge.has_late_owner))
        if (
            is_edge_query_due
            if self.uses_edge
            else is_searching and self._query_timer.poll_expiry()
        ):
            # The random nodes reveal a replica set that has changed completely.
            others = self._rng.sample(nodes, min(len(nodes), 2))
            is_stalled = waiting_seconds >= _STALLED_AFTER_SECONDS and not self.uses_edge
            self._send_queries(others, is_stalled=is_stalled)

    def _start_session(self) -> None:
        """Refuse all outstanding replies, and offer the uncommitted ticks to a new collector."""
        self._session, self._has_pending_resend = self._rng.getrandbits(63), False
        self._query_times.clear()
        self._unanswered.extendleft(reversed(self._answered))
        self._answered.clear()
        self._sent_count = 0
        self._record_progress()

    def _receive_report(self, node: str, report: messages.OwnerReport) -> None:
        discovery = self._discovery
        epoch, owner, is_first = discovery.epoch, discovery.owner, discovery.replica_set is None
        discovery.receive_report(node, report)
        if report.owned_epoch != epoch:
            self._silent_owners.discard(report.incarnation)
        if report.uses_other_gateway and report.owned_epoch == self.epoch and self._open_grants:
            self._open_grants = replace(self._open_grants, is_outdated=True)
        if is_first:
            self._send_queries((), is_stalled=False)
        if self.uses_edge:
            if node == discovery.owner and report.owned_epoch == self.epoch:
                self._edge.record_owner_report()
            return
        if discovery.epoch != epoch:
            self._unanswered.extendleft(reversed(self._answered))
            self._answered.clear()
        if (discovery.epoch, discovery.owner) != (epoch, owner):
            if discovery.owner and len(self._silent_owners) >= _MAX_SILENT_OWNERS:
                self._silent_owners.clear()
                for _ in range(min(messages.TICK_WINDOW, self.uncommitted_count)):
                    self._drop_oldest_tick()
            self._sent_count, self._has_pending_resend = 0, False
            self._resend_timer.restart_interval()
            self._send_ticks()

    def _record_progress(self) -> None:
        self._silent_owners.clear()
        self._progress_time = self._clock.now
        self._resend_timer.restart_interval()

    def _drop_oldest_tick(self) -> None:
        self.dropped_tick_count += 1
        if self._answered:
            self._answered.popleft()
        else:
            self._unanswered.popleft()
            self._sent_count = max(self._sent_count - 1, 0)

    def _send_queries(self, others: Sequence[str], *, is_stalled: bool) -> None:
        query, now = messages.OwnerQuery(self._session, self.epoch, is_stalled), self._clock.now
        for node in dict.fromkeys((*self.replicas, *others)):
            if now - self._query_times.get(node, -math.inf) >= _QUERY_TIMEOUT_SECONDS:
                self._query_times[node] = now
                self._outbox.add_message(node, self._link, query)

    def _send_ticks(self) -> None:
        first = self._sent_count
        if ticks := list(islice(self._unanswered, first, messages.TICK_WINDOW)):
            self._sent_count += len(ticks)
            self._send_batch(self._unanswered[first - 1].second if first else None, ticks)

    def _send_batch(self, previous_second: int | None, ticks: list[messages.Tick]) -> None:
        batch = messages.TickBatch(
            self._session,
            self._discovery.owned_epoch if self.uses_edge else self.epoch,
            self._budget,
            previous_second,
            ticks,
            is_current=ticks[-1].second == self._newest_second,
            reports_commits=self._reports_commits,
            gateway_name=self._name,
            recent_packet_count=sum(self._packet_counts),
            open_grants=self._open_grants,
            time_error=self.time_error,
            witness_tag=self.witness.tag,
            witness=self.witness if self._is_witness_requested else None,
        )
        self._is_witness_requested = False
        if self._send_to_edge and self.uses_edge:
            self._send_to_edge(EdgeTicks(self._edge.token, batch))
        elif owner := self._discovery.owner:
            self._silent_owners.add(self._discovery.owner_incarnation)
            self._outbox.add_message(owner, self._link, batch)
