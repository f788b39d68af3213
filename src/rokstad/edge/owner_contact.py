"""How an edge collector finds a link's owner, and follows its updates without a gap."""

import math
import random
from collections.abc import Sequence

from rokstad.ownership.edge_messages import LinkReport, SpoolStatus, Update
from rokstad.protocol.rates import NO_EPOCH
from rokstad.replication.timers import Clock, RetryTimer

_REPORT_INTERVAL_SECONDS = 1.0
# An owner is searched for after this long without an update.
_CONTACT_TIMEOUT_SECONDS = 5.0
# The cluster counts as collecting for this long after its link time has advanced.
_PROGRESS_TIMEOUT_SECONDS = 3.0


class OwnerContact:
    """Any node may claim to be the owner: an upload counts only once a majority has it."""

    def __init__(self, clock: Clock, rng: random.Random) -> None:
        # The node that has sent an update recently, and its epoch.
        self.owner: str | None = None
        self.epoch = NO_EPOCH
        # Why a node has refused this edge, until the next update.
        self.refusal: str | None = None
        self._clock, self._rng = clock, rng
        self._report_timer = RetryTimer(clock, _REPORT_INTERVAL_SECONDS)
        self._subscription, self._sequence = rng.getrandbits(32), -1
        self._second: int | None = None
        self._update_time = self._progress_time = -math.inf
        self._hinted_node: str | None = None

    @property
    def is_cluster_collecting(self) -> bool:
        """Whether the owner gets ticks, possibly from a gateway that this edge does not know."""
        return self._clock.now - self._progress_time < _PROGRESS_TIMEOUT_SECONDS

    def discard_progress(self) -> None:
        """Note that the owner's ticks so far have put no beacon on air."""
        self._progress_time = -math.inf

    def select_report_node(self, nodes: Sequence[str]) -> str | None:
        """Return the node to which a report is due."""
        if self._clock.now - self._update_time >= _CONTACT_TIMEOUT_SECONDS:
            self.owner = None
        hinted_node, self._hinted_node = self._hinted_node, None
        if hinted_node or not self._report_timer.poll_expiry():
            return hinted_node
        return self.owner or self._rng.choice(nodes)

    def create_report(self, status: SpoolStatus) -> LinkReport:
        return LinkReport(self._subscription, self._second, status)

    def receive_redirect(self, node: str, owner: str | None) -> None:
        if node == self.owner:
            self.owner = None
        if self.owner is None and owner != node:
            self._hinted_node = owner

    def receive_update(self, node: str, update: Update) -> bool:
        """Return whether `update` is a snapshot or continues one. A gap requests a new snapshot."""
        is_deposed = self.owner is not None and update.epoch < self.epoch
        if update.subscription != self._subscription or is_deposed:
            return False
        is_same_epoch = update.epoch == self.epoch
        if update.snapshot is None and is_same_epoch and update.sequence <= self._sequence:
            return False
        self.owner, self.epoch, self.refusal = node, update.epoch, None
        self._update_time = self._clock.now
        if update.second is not None and update.second != self._second:
            self._second, self._progress_time = update.second, self._clock.now
        if update.snapshot or (is_same_epoch and update.sequence == self._sequence + 1):
            self._sequence = update.sequence
            return True
        self._subscription, self._sequence = self._rng.getrandbits(32), -1
        return False
