"""Repair by union, and recovery after a restart.

A merge from a peer fetches its summary, syncs its epoch and metadata, and then copies the blocks
and the chunks that the local disk lacks, in bounded batches. Nothing is ever removed.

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
from dataclasses import dataclass
from functools import partial

from rokstad.configuration.model import Freshness
from rokstad.protocol.records import ChunkHeader
from rokstad.replication import messages
from rokstad.replication.coverage import (
    count_readings,
    find_missing_coverage,
    find_missing_metadata,
    lacks_payloads,
)
from rokstad.replication.promise import Promise
from rokstad.replication.runtime import LinkContext
from rokstad.replication.timers import RetryTimer
from rokstad.replication.transfers import TransferScheduler, plan_batch
from rokstad.storage.coverage import Coverage
from rokstad.storage.summary import find_missing_chunks

# The interval of the periodic merges after a start or a missed write.
_MIN_ANTI_ENTROPY_SECONDS = 8.0
# The interval doubles up to this while no write is missed.
_MAX_ANTI_ENTROPY_SECONDS = 600.0
_TRANSFER_TIMEOUT_SECONDS = 3.0
# A repair of at most this size, as after a failover, does not queue behind bulk transfers.
_SMALL_REPAIR_READINGS = 20_000
# A recovery waits this long for nodes outside the replica set.
_NON_MEMBER_TIMEOUT_SECONDS = 2.0
# A peer that has sent no summary to a recovering replica for this long is silent.
_SILENCE_SECONDS = 15.0
# The same for a new link, whose silent peers hold no committed records.
_NEW_LINK_SILENCE_SECONDS = 2.0


@dataclass(eq=False)
class _Transfer:
    peer: str
    request_id: int
    deadline: float = math.inf


class Repairer:
    """Pulls what a replica lacks from its peers."""

    def __init__(
        self,
        context: LinkContext,
        promise: Promise,
        transfers: TransferScheduler,
        on_former_member_copy: Callable[[], None],
    ) -> None:
        """`on_former_member_copy` runs when a copy from a former member begins or ends."""
        self._on_former_member_copy = on_former_member_copy
        self._context = context
        self._promise = promise
        self._transfers = transfers
        self._clock = context.runtime.clock
        self._rng = context.runtime.rng
        self._scheduled_peers: set[str] = set()
        self._transfer: _Transfer | None = None
        self._anti_entropy_count = 0
        self._anti_entropy_time = math.inf
        self._schedule_anti_entropy(_MIN_ANTI_ENTROPY_SECONDS)
        self.missing_readings = 0
        self._has_merged_peers = False
        self.restart_merges()

    @property
    def is_recovered(self) -> bool:
        return self._has_merged_peers and not self._former_member_sources

    def list_awaited_peers(self) -> tuple[str, ...]:
        """Return the peers that have been silent during a recovery in progress."""
        is_new_link = self._context.is_new_link
        timeout_seconds = _NEW_LINK_SILENCE_SECONDS if is_new_link else _SILENCE_SECONDS
        oldest_time = self._clock.now - timeout_seconds
        return tuple(
            peer
            for peer in (() if self._has_merged_peers else self._context.list_peers())
            if peer not in self._merged_peers
            and peer not in self._sources
            and self._contact_times.get(peer, self._start_time) < oldest_time
        )

    def restart_recovery(self) -> None:
        self._has_merged_peers = self._context.is_new_link = False
        self.restart_merges()

    def restart_merges(self) -> None:
        """Discard the merges so far, for example because the replica set has changed."""
        self._incarnation = self._rng.getrandbits(63)
        self._request_timer = RetryTimer(self._clock, 0.25, 2.0)
        # The replies whose metadata is synced and whose blocks are being copied.
        self._sources: dict[str, messages.SummaryReply] = {}
        # Whether each completely merged peer had recovered.
        self._merged_peers: dict[str, bool] = {}
        # The former members among `_sources` that hold records which this replica lacked.
        self._former_member_sources: set[str] = set()
        # The nodes outside the replica set that have answered, and the end of the wait for others.
        self._answered_non_members: set[str] = set()
        self._non_member_deadline: float | None = None
        self._start_time = self._clock.now
        self._contact_times: dict[str, float] = {}
        self.cancel_transfer()
        self._update_recovery()

    def cancel_transfer(self) -> None:
        self._transfer = None
        self._transfers.release_slot(self._context.link)

    def schedule_merge(self, peer: str) -> None:
        """Merge from `peer` soon. If that is this node, merge from all peers."""
        if self._has_merged_peers and not self._scheduled_peers:
            self._request_timer.restart_interval()
        self._schedule_anti_entropy(_MIN_ANTI_ENTROPY_SECONDS)
        is_local = peer == self._context.runtime.name
        self._scheduled_peers.update(self._context.list_peers() if is_local else (peer,))

    def request_summary(self, *peers: str) -> None:
        states = self._context.runtime.store.get_states(self._context.link)
        revisions = {key: record.revision for key, record in states.items()}
        request = messages.SummaryRequest(self._incarnation, not self._has_merged_peers, revisions)
        for peer in peers:
            self._context.send_message(peer, request)

    def advance_time(self) -> None:
        if self._transfer and self._clock.now >= self._transfer.deadline:
            self._finish_transfer(self._transfer, False)
        if self._clock.now >= self._anti_entropy_time:
            self._start_anti_entropy()
        self._update_recovery()
        if (
            self._scheduled_peers or not self._has_merged_peers
        ) and self._request_timer.poll_expiry():
            peers = set(self._scheduled_peers)
            if not self._has_merged_peers:
                if self._non_member_deadline is not None:
                    peers.update(self._list_unanswered_non_members())
                peers.update(p for p in self._context.list_peers() if not self._merged_peers.get(p))
            self.request_summary(*sorted(peers.difference(self._sources)))

    def receive_summary(self, peer: str, reply: messages.SummaryReply) -> None:
        if reply.incarnation != self._incarnation:
            return
        self._promise.merge_epoch(reply.promised)
        self._contact_times[peer] = self._clock.now
        local = self._context.get_local_summary()
        records = find_missing_metadata(local, reply.summary)

        def copy_blocks(is_written: bool) -> None:
            if is_written and reply.incarnation == self._incarnation:
                self._scheduled_peers.discard(peer)
                self._sources[peer] = reply
                if peer not in self._context.replica_set.nodes:
                    self._answered_non_members.add(peer)
                    if records or lacks_payloads(local, reply.summary):
                        self._former_member_sources.add(peer)
                        self._on_former_member_copy()
                self._continue_merges()

        self._promise.sync_records(records, copy_blocks)

    def receive_absence(self, node: str, reply: messages.LinkAbsent) -> None:
        if reply.incarnation == self._incarnation:
            self._answered_non_members.add(node)
            self._update_recovery()

    def receive_blocks(self, reply: messages.BlockReply) -> None:
        """Store the blocks, even if the request has timed out, so that a slow peer still helps."""
        transfer = self._transfer
        if transfer and transfer.request_id == reply.request_id:
            transfer.deadline = math.inf
        else:
            transfer = None
        if reply.blocks or reply.chunks:
            self._context.runtime.counters["repaired_blocks"] += len(reply.blocks)
            self._promise.sync_records(
                [*reply.blocks, *reply.chunks], partial(self._finish_transfer, transfer)
            )
        else:
            self._finish_transfer(transfer, False)

    def _start_anti_entropy(self) -> None:
        self._anti_entropy_time = math.inf
        self._schedule_anti_entropy(min(2 * self._anti_entropy_seconds, _MAX_ANTI_ENTROPY_SECONDS))
        self._anti_entropy_count += 1
        peers = self._context.list_peers()
        # A former member repeats its hint for as long as it has data to hand over.
        self._scheduled_peers.intersection_update(peers)
        if peers:
            self._scheduled_peers.add(peers[self._anti_entropy_count % len(peers)])

    def _schedule_anti_entropy(self, interval_seconds: float) -> None:
        self._anti_entropy_seconds = interval_seconds
        deadline = self._clock.now + interval_seconds * self._rng.uniform(0.5, 1.0)
        self._anti_entropy_time = min(self._anti_entropy_time, deadline)

    def _continue_merges(self) -> None:
        if self._transfer:
            return
        local = self._context.get_local_summary()
        remaining: dict[str, Coverage] = {}
        for peer, reply in list(self._sources.items()):
            missing = find_missing_coverage(local, reply.summary.covered)
            if missing or find_missing_chunks(local, reply.summary.chunks.values()):
                remaining[peer] = missing
            else:
                self._remove_source(peer)
                self._merged_peers[peer] = reply.is_recovered or self._merged_peers.get(peer, False)
        self._update_recovery()
        self.missing_readings = max(map(count_readings, remaining.values()), default=0)
        if remaining:
            peer = self._rng.choice(list(remaining))
            chunks = find_missing_chunks(local, self._sources[peer].summary.chunks.values())
            self._schedule_transfer(peer, remaining[peer], chunks)

    def _schedule_transfer(self, peer: str, missing: Coverage, chunks: list[ChunkHeader]) -> None:
        transfer = self._transfer = _Transfer(peer, self._rng.getrandbits(63))
        request = messages.BlockRequest(
            transfer.request_id,
            plan_batch(missing) if missing else [],
            is_history=False,
            chunk_keys=tuple(each.key for each in chunks[: messages.MAX_REQUEST_CHUNKS]),
        )

        def start_transfer() -> None:
            transfer.deadline = self._clock.now + _TRANSFER_TIMEOUT_SECONDS
            self._context.send_message(peer, request)

        if self.missing_readings <= _SMALL_REPAIR_READINGS and len(chunks) == len(
            request.chunk_keys
        ):
            start_transfer()
        else:
            self._transfers.acquire_slot(self._context.link, start_transfer)

    def _finish_transfer(self, transfer: _Transfer | None, is_successful: bool) -> None:
        if transfer is None or transfer is not self._transfer:
            return
        self.cancel_transfer()
        if not is_successful:
            # The peer may have lost the blocks, so its summary is requested again.
            self._remove_source(transfer.peer)
            self._scheduled_peers.add(transfer.peer)
        self._continue_merges()

    def _remove_source(self, peer: str) -> None:
        del self._sources[peer]
        self._contact_times[peer] = self._clock.now
        if peer in self._former_member_sources:
            self._former_member_sources.remove(peer)
            self._on_former_member_copy()

    def _list_unanswered_non_members(self) -> list[str]:
        excluded = self._answered_non_members.union(self._context.replica_set.nodes)
        return sorted(self._context.runtime.nodes.keys() - excluded)

    def _update_recovery(self) -> None:
        runtime, replica_set = self._context.runtime, self._context.replica_set
        if self._has_merged_peers:
            return
        if runtime.configuration_freshness is Freshness.UNCHECKED:
            # Replies are dropped until then.
            self._start_time = self._clock.now
        if runtime.configuration_freshness < Freshness.RECOVERED:
            return
        recovered = [peer for peer, is_recovered in self._merged_peers.items() if is_recovered]
        removed = set(self.list_awaited_peers())
        if not self._context.is_new_link:
            removed &= runtime.abandoned_nodes
        merged = {runtime.name, *self._merged_peers}
        has_all_peers = replica_set.is_quorum(merged) and (merged | removed).issuperset(
            replica_set.nodes
        )
        if has_all_peers and not recovered and (unanswered := self._list_unanswered_non_members()):
            if self._non_member_deadline is None:
                self._non_member_deadline = self._clock.now + _NON_MEMBER_TIMEOUT_SECONDS
                self._request_timer.restart_interval()
                self.request_summary(*unanswered)
            if self._clock.now < self._non_member_deadline:
                return
        if has_all_peers or replica_set.intersects_every_majority(recovered):
            self._has_merged_peers, self._context.is_new_link = True, False
