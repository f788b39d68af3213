"""Repair by union, and recovery after a restart.

A merge from a peer fetches its summary, syncs its epoch and metadata, and then copies the blocks
and the chunks that the local disk lacks, in bounded batches. Nothing is ever removed.

A replica has recovered once it has merged from recovered peers that intersect every majority, or
from all peers. It then holds every record and epoch that its earlier votes helped to commit.
Its configuration must have recovered too: otherwise these may be the peers of a former replica set.
"""

import math
from dataclasses import dataclass
from functools import partial

from rokstad.configuration.model import Freshness
from rokstad.protocol.records import ChunkHeader
from rokstad.replication import messages
from rokstad.replication.coverage import (
    count_readings,
    find_missing_coverage,
    find_missing_metadata,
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


@dataclass(eq=False)
class _Transfer:
    peer: str
    request_id: int
    deadline: float = math.inf


class Repairer:
    """Pulls what a replica lacks from its peers."""

    def __init__(
        self, context: LinkContext, promise: Promise, transfers: TransferScheduler
    ) -> None:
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
        self.restart_recovery()

    def restart_recovery(self) -> None:
        self.is_recovered = False
        self.restart_merges()

    def restart_merges(self) -> None:
        """Discard the merges so far, for example because the replica set has changed."""
        self._incarnation = self._rng.getrandbits(63)
        self._request_timer = RetryTimer(self._clock, 0.25, 2.0)
        # The replies whose metadata is synced and whose blocks are being copied.
        self._sources: dict[str, messages.SummaryReply] = {}
        # Whether each completely merged peer had recovered.
        self._merged_peers: dict[str, bool] = {}
        self.cancel_transfer()
        self._update_recovery()

    def cancel_transfer(self) -> None:
        self._transfer = None
        self._transfers.release_slot(self._context.link)

    def schedule_merge(self, peer: str) -> None:
        """Merge from `peer` soon. If that is this node, merge from all peers."""
        if self.is_recovered and not self._scheduled_peers:
            self._request_timer.restart_interval()
        self._schedule_anti_entropy(_MIN_ANTI_ENTROPY_SECONDS)
        is_local = peer == self._context.runtime.name
        self._scheduled_peers.update(self._context.list_peers() if is_local else (peer,))

    def request_summary(self, *peers: str) -> None:
        states = self._context.runtime.store.get_states(self._context.link)
        revisions = {key: record.revision for key, record in states.items()}
        request = messages.SummaryRequest(self._incarnation, not self.is_recovered, revisions)
        for peer in peers:
            self._context.send_message(peer, request)

    def advance_time(self) -> None:
        if self._transfer and self._clock.now >= self._transfer.deadline:
            self._finish_transfer(self._transfer, False)
        if self._clock.now >= self._anti_entropy_time:
            self._start_anti_entropy()
        self._update_recovery()
        if (self._scheduled_peers or not self.is_recovered) and self._request_timer.poll_expiry():
            peers = set(self._scheduled_peers)
            if not self.is_recovered:
                peers.update(p for p in self._context.list_peers() if not self._merged_peers.get(p))
            self.request_summary(*sorted(peers.difference(self._sources)))

    def receive_summary(self, peer: str, reply: messages.SummaryReply) -> None:
        if reply.incarnation != self._incarnation:
            return
        self._promise.merge_epoch(reply.promised)
        records = find_missing_metadata(self._context.get_local_summary(), reply.summary)

        def copy_blocks(is_written: bool) -> None:
            if is_written and reply.incarnation == self._incarnation:
                self._scheduled_peers.discard(peer)
                self._sources[peer] = reply
                self._continue_merges()

        self._promise.sync_records(records, copy_blocks)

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
                del self._sources[peer]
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
            del self._sources[transfer.peer]
            self._scheduled_peers.add(transfer.peer)
        self._continue_merges()

    def _update_recovery(self) -> None:
        if self.is_recovered or self._context.runtime.configuration_freshness < Freshness.RECOVERED:
            return
        recovered = [peer for peer, is_recovered in self._merged_peers.items() if is_recovered]
        has_all_peers = all(peer in self._merged_peers for peer in self._context.list_peers())
        replica_set = self._context.replica_set
        self.is_recovered = has_all_peers or replica_set.intersects_every_majority(recovered)
