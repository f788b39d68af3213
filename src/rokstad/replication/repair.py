"""When a replica merges from its peers, and when it has recovered after a restart.

A replica has recovered once it has merged from recovered peers that intersect every majority, or
from all peers. It then holds every record and epoch that its earlier votes helped to commit.
Its configuration must have recovered too: otherwise these may be the peers of a former replica set.
A silent peer that the administrator is removing by force counts as one with an empty disk.
So does any silent peer of a link that was created while this node ran: it has no earlier votes.

After a restore, a former member can hold records that no member has. So a replica without a
recovered peer also asks all other nodes, and none counts as recovered while it copies from one.
"""

import math
from collections.abc import Callable

from rokstad.configuration.model import Freshness
from rokstad.replication import messages
from rokstad.replication.merges import Merge, Merger
from rokstad.replication.progress import RepairBacklog
from rokstad.replication.promise import Promise
from rokstad.replication.runtime import LinkContext
from rokstad.replication.timers import RetryTimer
from rokstad.replication.transfers import TransferScheduler

# The interval of the periodic merges after a start or a missed write.
_MIN_ANTI_ENTROPY_SECONDS = 8.0
# It is at least this long for each link of the node, since all of them start together.
_ANTI_ENTROPY_SECONDS_PER_LINK = 0.8
# The interval doubles up to this while no write is missed.
_MAX_ANTI_ENTROPY_SECONDS = 600.0
# A recovery waits for a node outside the replica set until it has been silent for this long.
_NON_MEMBER_TIMEOUT_SECONDS = 2.0
# A peer that has sent no summary to a recovering replica for this long is silent.
_SILENCE_SECONDS = 15.0
# The same for a new link, whose silent peers hold no committed records.
_NEW_LINK_SILENCE_SECONDS = 2.0


class Repairer:
    """Schedules a replica's merges, and counts them toward its recovery."""

    def __init__(
        self,
        context: LinkContext,
        promise: Promise,
        transfers: TransferScheduler,
        on_handover: Callable[[], None],
    ) -> None:
        """`on_handover` runs when a copy from a former member begins, and when it ends."""
        self._on_handover = on_handover
        self._context = context
        self._promise = promise
        self._transfers = transfers
        self._clock = context.runtime.clock
        self._scheduled_peers: set[str] = set()
        # Those of them that are scheduled only for a periodic check.
        self._periodic_peers: set[str] = set()
        self._anti_entropy_count = 0
        self._anti_entropy_time = math.inf
        self._schedule_anti_entropy(_MIN_ANTI_ENTROPY_SECONDS)
        self._has_merged_peers = False
        self._begin_merges()

    @property
    def is_recovered(self) -> bool:
        return self._has_merged_peers and not self._merger.has_handover

    @property
    def has_caught_up(self) -> bool:
        """Whether it has recovered, or at least holds what one recovered peer held."""
        return self.is_recovered or any(self._merged_peers.values())

    @property
    def is_idle(self) -> bool:
        """Whether `advance_time` has no short timeout to run."""
        merger = self._merger
        is_waiting = not merger.is_active and all(map(merger.is_busy, self._scheduled_peers))
        return self._has_merged_peers and is_waiting

    def get_backlog(self) -> RepairBacklog:
        """Return what the merges in progress have yet to copy."""
        merger = self._merger
        return RepairBacklog(merger.count_missing_readings(), merger.find_incomplete_end())

    def list_awaited_peers(self) -> tuple[str, ...]:
        """Return the peers that have been silent during a recovery in progress."""
        is_new_link = self._context.is_new_link
        timeout_seconds = _NEW_LINK_SILENCE_SECONDS if is_new_link else _SILENCE_SECONDS
        oldest_time = self._clock.now - timeout_seconds
        return tuple(
            peer
            for peer in (() if self._has_merged_peers else self._context.list_peers())
            if peer not in self._merged_peers and self._get_contact_time(peer) < oldest_time
        )

    def restart_recovery(self) -> None:
        self._has_merged_peers = self._context.is_new_link = False
        self.restart_merges()

    def restart_merges(self) -> None:
        """Discard the merges so far, for example because the replica set has changed."""
        self._merger.close()
        self._begin_merges()

    def close(self) -> None:
        """Stop the merges in progress."""
        self._merger.close()

    def schedule_merge(self, peer: str) -> None:
        """Merge from `peer` soon. If that is this node, merge from all peers."""
        if self.is_idle:
            self._request_timer.restart_interval()
        self._schedule_anti_entropy(_MIN_ANTI_ENTROPY_SECONDS)
        self._periodic_peers.clear()
        is_local = peer == self._context.runtime.name
        self._scheduled_peers.update(self._context.list_peers() if is_local else (peer,))

    def start_merges(self, *peers: str) -> None:
        """Merge from those of `peers` with which no merge or request is in progress."""
        for peer in peers:
            if not self._merger.is_busy(peer):
                self._scheduled_peers.discard(peer)
                is_periodic = self._has_merged_peers and peer in self._periodic_peers
                self._periodic_peers.discard(peer)
                self._merger.start_merge(peer, is_periodic=is_periodic)

    def advance_time(self) -> None:
        if self._context.runtime.configuration_freshness is Freshness.UNCHECKED:
            # Replies are dropped until then.
            self._start_time = self._clock.now
            return
        if self._merger.is_active:
            self._merger.advance_time()
        if self._clock.now >= self._anti_entropy_time:
            self._start_anti_entropy()
        self._update_recovery()
        if (
            self._scheduled_peers or not self._has_merged_peers
        ) and self._request_timer.poll_expiry():
            peers = set(self._scheduled_peers)
            if not self._has_merged_peers:
                if self._non_member_time is not None:
                    peers.update(self._list_unanswered_non_members())
                peers.update(self._list_needed_peers())
            self.start_merges(*sorted(peers))

    def _list_needed_peers(self) -> list[str]:
        """Return the unmerged peers, and if one is unresponsive, those that had not recovered.

        Otherwise the replicas of a returning site would ask each other again and again.
        """
        peers = [each for each in self._context.list_peers() if each not in self._merged_peers]
        is_blocked = not peers or any(
            self._context.runtime.repair_requests.is_unresponsive(each)
            or (each in self._contact_times and each not in self._merger.merges)
            for each in peers
        )
        if is_blocked and self._repetition_timer.poll_expiry():
            peers += [each for each in self._context.list_peers() if each in self._merged_peers]
        return [each for each in peers if not self._merged_peers.get(each)]

    def _begin_merges(self) -> None:
        self._merger = Merger(
            self._context,
            self._promise,
            self._transfers,
            is_recovering=lambda: not self._has_merged_peers,
            on_handover=self._on_handover,
            on_end=self._finish_merge,
        )
        self._request_timer = RetryTimer(self._clock, 0.25, 2.0)
        self._repetition_timer = RetryTimer(self._clock, 1.0, 30.0)
        # Whether each completely merged peer had recovered.
        self._merged_peers: dict[str, bool] = {}
        # The nodes that do not store the link, and when those outside the set were first asked.
        self._absent_nodes: set[str] = set()
        self._non_member_time: float | None = None
        self._start_time = self._clock.now
        # By node: when it was last known to answer, as of the failure of a merge from it.
        self._contact_times: dict[str, float] = {}
        self._update_recovery()

    def _finish_merge(self, peer: str, result: Merge | messages.LinkAbsent | None) -> None:
        if isinstance(result, Merge) and result.is_complete:
            self._merged_peers[peer] = result.is_recovered or self._merged_peers.get(peer, False)
        elif isinstance(result, messages.LinkAbsent):
            self._absent_nodes.add(peer)
        else:
            self._scheduled_peers.add(peer)
        if isinstance(result, Merge):
            self._contact_times[peer] = self._clock.now
        else:
            self._contact_times.setdefault(peer, self._get_queue_time(peer))
        self._update_recovery()

    def _get_contact_time(self, peer: str) -> float:
        if peer in self._merger.merges:
            return self._clock.now
        return self._contact_times.get(peer, self._get_queue_time(peer))

    def _get_queue_time(self, peer: str) -> float:
        """A peer is not silent while it answers the requests that precede this link's first."""
        return max(self._start_time, self._context.runtime.repair_requests.get_reply_time(peer))

    def _start_anti_entropy(self) -> None:
        self._anti_entropy_time = math.inf
        self._schedule_anti_entropy(min(2 * self._anti_entropy_seconds, _MAX_ANTI_ENTROPY_SECONDS))
        self._anti_entropy_count += 1
        peers = self._context.list_peers()
        # A former member repeats its hint for as long as it has data to hand over.
        self._scheduled_peers.intersection_update(peers)
        if peers:
            peer = peers[self._anti_entropy_count % len(peers)]
            self._periodic_peers |= {peer} - self._scheduled_peers
            self._scheduled_peers.add(peer)

    def _schedule_anti_entropy(self, interval_seconds: float) -> None:
        min_seconds = _ANTI_ENTROPY_SECONDS_PER_LINK * self._context.runtime.link_count
        interval_seconds = self._anti_entropy_seconds = max(interval_seconds, min_seconds)
        deadline = self._clock.now + interval_seconds * self._context.runtime.rng.uniform(0.5, 1.0)
        self._anti_entropy_time = min(self._anti_entropy_time, deadline)

    def _list_unanswered_non_members(self) -> list[str]:
        excluded = self._absent_nodes.union(self._merged_peers, self._context.replica_set.nodes)
        return sorted(self._context.runtime.nodes.keys() - excluded)

    def _awaits_non_members(self) -> bool:
        """Ask the nodes outside the replica set, and return whether one of them may yet answer."""
        unanswered = self._list_unanswered_non_members()
        if unanswered and self._non_member_time is None:
            self._non_member_time = self._clock.now
            self._request_timer.restart_interval()
            self.start_merges(*unanswered)
        oldest_time = self._clock.now - _NON_MEMBER_TIMEOUT_SECONDS
        return any(
            max(self._get_contact_time(node), self._non_member_time or 0.0) > oldest_time
            for node in unanswered
        )

    def _update_recovery(self) -> None:
        runtime, replica_set = self._context.runtime, self._context.replica_set
        if self._has_merged_peers or runtime.configuration_freshness < Freshness.RECOVERED:
            return
        recovered = [peer for peer, is_recovered in self._merged_peers.items() if is_recovered]
        merged = {runtime.name, *self._merged_peers}
        has_all_peers = False
        if replica_set.is_quorum(merged):
            removed = set(self.list_awaited_peers())
            if not self._context.is_new_link:
                removed &= runtime.abandoned_nodes
            has_all_peers = (merged | removed).issuperset(replica_set.nodes)
        if has_all_peers and not recovered and self._awaits_non_members():
            return
        if has_all_peers or (recovered and replica_set.intersects_every_majority(recovered)):
            self._has_merged_peers, self._context.is_new_link = True, False
