"""The owner's end of the stream of ticks from a gateway."""

import math
from collections import deque

from rokstad.ownership.runtime import ShardContext
from rokstad.ownership.witness import WitnessTracker
from rokstad.protocol.link import Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.witness import WitnessUpdate
from rokstad.replication import messages

# A beacon is due a second after its tick. The rest is for the answer's way to the radio.
_PLANNING_SECONDS = 0.6


class GatewaySession:
    """Orders and deduplicates the ticks of one gateway session."""

    def __init__(
        self, context: ShardContext, peer: str, batch: messages.TickBatch, witness_key: bytes
    ) -> None:
        self._context, self.witness = context, WitnessTracker(witness_key)
        self._peer = peer
        self._epoch = batch.epoch
        # Whether the gateway waits for each commit.
        self.reports_commits = batch.reports_commits
        self.session = batch.session
        self.budget, self.time_error = batch.budget, batch.time_error
        self.start_second = batch.ticks[0].second - 1
        self.inherited_grants = self._open_grants = batch.open_grants
        self.start_time = self.contact_time = context.runtime.clock.now
        # The gateway's oldest unanswered tick. If it stays the same, replies do not arrive.
        self._oldest_second, self.progress_time = self.start_second, self.start_time
        self.ticks: deque[messages.Tick] = deque()
        # The second of the gateway's newest tick, as far as it is known.
        self.current_second: int | None = None
        self._receipt_time = self.start_time
        self._received_second = self._answered_second = self.start_second
        # The seconds of the processed ticks whose records are not yet durable.
        self._uncommitted_seconds: deque[int] = deque()

    def receive_batch(self, peer: str, batch: messages.TickBatch) -> None:
        self._peer, self._epoch = peer, batch.epoch
        self.contact_time = self._context.runtime.clock.now
        self.witness.record_report(batch.witness_tag, batch.witness)
        if batch.previous_second is None and batch.ticks[0].second > self._oldest_second:
            self._oldest_second, self.progress_time = batch.ticks[0].second, self.contact_time
        is_after_gap = (
            batch.previous_second is not None and batch.previous_second > self._received_second
        )
        if is_after_gap or len(self.ticks) >= messages.TICK_WINDOW:
            return
        if batch.ticks[-1].second <= self._answered_second:
            self.send_reply([])
            return
        for tick in batch.ticks:
            if tick.second > self._received_second:
                self.ticks.append(tick)
                self._received_second, self._receipt_time = tick.second, self.contact_time
        self.current_second = batch.ticks[-1].second if batch.is_current else None

    def get_beacon_deadline(self, second: int) -> float:
        """Return the latest time to plan the beacon of a tick that has been taken from `ticks`."""
        if second != self.current_second or self.ticks:
            return -math.inf
        # An accelerated radio waits for the answer.
        return math.inf if self.reports_commits else self._receipt_time + _PLANNING_SECONDS

    def mark_processed(self, second: int, *, has_records: bool) -> None:
        self._answered_second = second
        if has_records:
            self._uncommitted_seconds.append(second)

    def mark_committed(self) -> None:
        """Record that the oldest uncommitted tick's records are durable."""
        self._uncommitted_seconds.popleft()
        # Otherwise the reply to the next tick reports it, which saves a message per second.
        if self.reports_commits:
            self.send_reply([])

    def send_reply(
        self,
        beacons: list[Packet],
        grants: OpenGrants | None = None,
        witness_update: WitnessUpdate | None = None,
        *,
        requests_witness: bool = False,
    ) -> None:
        self._open_grants = grants or self._open_grants
        uncommitted = self._uncommitted_seconds
        committed_second = uncommitted[0] - 1 if uncommitted else self._answered_second
        reply = messages.TickReply(
            self.session,
            self._epoch,
            self._answered_second,
            committed_second,
            beacons,
            self._open_grants,
            witness_update,
            requests_witness,
        )
        self._context.runtime.outbox.add_message(self._peer, self._context.link, reply)
