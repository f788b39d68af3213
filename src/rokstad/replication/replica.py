"""One node's copy of a link: it votes for owners and answers its peers."""

import math
from functools import partial

from rokstad.protocol.rates import NO_EPOCH
from rokstad.protocol.records import ENTRY_PART_PREFIX, Block, LogChunk
from rokstad.replication import messages
from rokstad.replication.comparison import answer_query
from rokstad.replication.disk import MAX_BATCH_READINGS, ReadOperation
from rokstad.replication.epochs import admits_epoch
from rokstad.replication.promise import Promise
from rokstad.replication.repair import Repairer
from rokstad.replication.runtime import LinkContext
from rokstad.replication.timers import BATCH_DELAY_SECONDS
from rokstad.replication.tokens import create_token
from rokstad.replication.transfers import TransferScheduler

_OWNER_TIMEOUT_SECONDS = 2.5
# About 1 MB of entries.
_MAX_REPLY_PARTS = 4
# The history of 360 sensors' predictor. Each further batch would decode the same log entries again.
_MAX_HISTORY_READINGS = 360_000


def answer_summary_request(
    context: LinkContext, peer: str, request: messages.SummaryRequest, replica: "Replica | None"
) -> None:
    """Send a page of the summary to `peer`. `replica` is None on a node that has left the set."""
    page = answer_query(context.get_local_summary(), request.query)
    promised = replica.promise.epoch if replica else NO_EPOCH
    is_recovered = replica is not None and replica.is_recovered
    sealed_end = context.runtime.store.archive.get_sealed_end(context.link)
    reply = messages.SummaryReply(request.request_id, promised, is_recovered, page, sealed_end)
    context.send_message(peer, reply)


def answer_block_request(
    context: LinkContext, peer: str, request: messages.BlockRequest, *, is_recovered: bool
) -> None:
    """Read one batch of blocks and chunks, and send it to `peer`."""

    def send_blocks(blocks: list[Block], chunks: list[LogChunk]) -> None:
        reply = messages.BlockReply(
            request.request_id, blocks, request.is_history, is_recovered, chunks
        )
        context.send_message(peer, reply)

    has_parts = any(key.startswith(ENTRY_PART_PREFIX) for key in request.chunk_keys)
    chunk_keys = request.chunk_keys[: _MAX_REPLY_PARTS if has_parts else None]
    max_readings = _MAX_HISTORY_READINGS if request.is_history else MAX_BATCH_READINGS
    read = ReadOperation(context.link, request.ranges, send_blocks, chunk_keys, max_readings)
    context.runtime.disk.submit_read(read, is_urgent=request.is_history)


class Replica:
    """A member of a replica set, from the start of its process or of its membership."""

    def __init__(self, context: LinkContext, transfers: TransferScheduler) -> None:
        self._context = context
        self._clock = context.runtime.clock
        self.promise = Promise(context)
        self._has_empty_disk = self.promise.epoch == NO_EPOCH
        self.repairer = Repairer(context, self.promise, transfers, self._renew_token)
        self._peer_incarnations: dict[str, int | None] = {}
        self._owner: str | None = None
        self._owner_contact_time = -math.inf
        self._owner_epoch = NO_EPOCH
        self._received_sequence = 0
        self._renew_token()

    @property
    def is_recovered(self) -> bool:
        return self.repairer.is_recovered

    def get_active_owner(self) -> str | None:
        """Return the owner from which this replica has accepted a request recently."""
        is_active = self._clock.now - self._owner_contact_time < _OWNER_TIMEOUT_SECONDS
        return self._owner if is_active else None

    def restart_recovery(self) -> None:
        """Leave read quorums, because the disk has lost records that this replica confirmed."""
        self._renew_token()
        self.repairer.restart_recovery()

    def receive_epoch_query(self, peer: str, query: messages.EpochQuery) -> None:
        report = messages.EpochReport(
            query.request_id,
            self.promise.epoch,
            self._token,
            self.get_active_owner(),
            int(self._context.runtime.get_unix_time()),
        )
        self._context.send_message(peer, report)

    def receive_summary_request(self, peer: str, request: messages.SummaryRequest) -> None:
        if request.incarnation not in (None, self._peer_incarnations.get(peer)):
            # The peer may have lost a write for which it voted. This summary cannot restore a
            # write that arrives later, so that write's votes must not be counted together.
            self._peer_incarnations[peer] = request.incarnation
            self._token += 1
            if not self.is_recovered:
                self.repairer.start_merges(peer)
        answer_summary_request(self._context, peer, request, self)

    def receive_write(self, owner: str, write: messages.Write) -> None:
        if not self._admit_request(owner, write):
            return
        self._detect_missed_writes(owner, write.sequence - 1)
        if write.sequence > self._received_sequence:
            self._received_sequence = write.sequence
        delay_seconds = 0.0
        if write.may_wait:
            # The writes of other owners, which can share the fsync, first wait for a frame.
            delay_seconds = BATCH_DELAY_SECONDS * (2 if owner == self._context.runtime.name else 1)
        send_vote = partial(self._send_vote, owner, write)
        self.promise.sync_records(write.records, send_vote, delay_seconds)

    def receive_owner_request(self, owner: str, request: messages.OwnerRequest) -> None:
        """Answer a claim or a heartbeat."""
        if not self._admit_request(owner, request):
            return
        if type(request) is messages.Heartbeat and self.promise.is_synced:
            self._detect_missed_writes(owner, request.committed_sequence)
            self._send_vote(owner, request, True)
        else:
            self.promise.sync_records((), partial(self._send_vote, owner, request))

    def _admit_request(self, owner: str, request: messages.OwnerRequest) -> bool:
        """Follow the epoch of `request`, or refuse it and return False."""
        if not admits_epoch(self.promise.epoch, request.epoch):
            self._context.runtime.counters["refused_requests"] += 1
            self._context.send_message(owner, messages.Refusal(self.promise.epoch))
            return False
        if request.epoch != self._owner_epoch:
            self.promise.merge_epoch(request.epoch)
            self._owner, self._owner_epoch, self._received_sequence = owner, request.epoch, 0
        self._owner_contact_time = self._clock.now
        return True

    def _detect_missed_writes(self, owner: str, sent_sequence: int) -> None:
        if sent_sequence > self._received_sequence:
            self._received_sequence = sent_sequence
            self.repairer.schedule_merge(owner)

    def _send_vote(self, owner: str, request: messages.OwnerRequest, is_written: bool) -> None:
        if not is_written:
            self.repairer.schedule_merge(owner)
            return
        fields = (
            request.epoch,
            request.round_number,
            request.sequence,
            self._token,
            self.repairer.is_recovered,
        )
        vote: messages.NodeMessage
        if isinstance(request, messages.Write):
            self._has_empty_disk = False
            vote = messages.WriteVote(*fields)
        elif isinstance(request, messages.Heartbeat):
            vote = messages.HeartbeatVote(*fields)
        elif isinstance(request, messages.Claim) and admits_epoch(
            self.promise.epoch, request.epoch
        ):
            page = answer_query(self._context.get_local_summary(), request.query)
            vote = messages.ClaimVote(*fields, page, self._has_empty_disk)
        else:
            # A higher epoch has superseded the claim while it waited for the disk.
            vote = messages.Refusal(self.promise.epoch)
        if type(request) is messages.Write and request.may_wait:
            self._context.defer_message(owner, vote, 0.0)
        elif type(request) is messages.Heartbeat and request.may_wait:
            self._context.defer_message(owner, vote, BATCH_DELAY_SECONDS)
        else:
            self._context.send_message(owner, vote)

    def _renew_token(self) -> None:
        self._token = create_token(self._context.runtime.rng)
