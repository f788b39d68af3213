"""How a gateway finds its link's epoch and owner. It stores nothing and does not use etcd."""

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.replication.epochs import merge_epochs
from rokstad.replication.messages import GATEWAY_EPOCH_LIMIT, OwnerReport
from rokstad.replication.timers import Clock

# A recovering replica may report an old promise, so a recovered quorum is worth a short wait.
_RECOVERY_TIMEOUT_SECONDS = 2.0


class OwnerDiscovery:
    """Follows the highest epoch that any node reports, once a quorum of replicas has reported."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.replica_set: ReplicaSet | None = None
        self.epoch = NO_EPOCH
        # The highest epoch that a node has reported to own.
        self.owned_epoch = NO_EPOCH
        self.owner_incarnation = 0
        self._epoch_owner: str | None = None
        self._reports: dict[str, OwnerReport] = {}
        self._superseded_reports: dict[str, OwnerReport] = {}
        self._quorum_time: float | None = None
        self._is_epoch_known = False

    @property
    def owner(self) -> str | None:
        """The node that owns `epoch`, if the gateway may follow it."""
        return self._epoch_owner if self._is_epoch_known else None

    def fence_owner(self) -> None:
        """Follow only an epoch that is yet to begin. Queries then make the owner claim one."""
        if self.epoch.nonce and self.epoch.number + 1 < GATEWAY_EPOCH_LIMIT:
            self.epoch, self._epoch_owner = Epoch(self.epoch.number + 1, 0), None

    def receive_report(self, node: str, report: OwnerReport) -> None:
        if not self._follow_replica_set(node, report):
            return
        epoch = merge_epochs(self.epoch, report.promised or NO_EPOCH)
        epoch = merge_epochs(epoch, report.owned_epoch or NO_EPOCH)
        self.owned_epoch = max(self.owned_epoch, report.owned_epoch or NO_EPOCH)
        if report.owned_epoch == epoch:
            self._epoch_owner, self.owner_incarnation = node, report.incarnation
        elif epoch != self.epoch or node == self._epoch_owner:
            self._epoch_owner = None
        self.epoch = epoch
        if not self._is_epoch_known:
            self._reports[node] = report
            self._count_reports(report.replica_set)

    def _follow_replica_set(self, node: str, report: OwnerReport) -> bool:
        """Return False if the report is about a replica set that must get no more readings.

        A bare majority with an old disk can run such a set. A recovered quorum of it shows that the
        whole cluster was restored from a backup.
        """
        known, reported = self.replica_set, report.replica_set
        if known and known.supersedes_set(reported):
            self._superseded_reports[node] = report
            if not _has_quorum(reported, self._superseded_reports, is_recovery_required=True):
                return False
        elif known and reported.version < known.version:
            return True
        self.replica_set = reported
        self._superseded_reports.clear()
        return True

    def _count_reports(self, replica_set: ReplicaSet) -> None:
        if not _has_quorum(replica_set, self._reports, is_recovery_required=False):
            return
        if self._quorum_time is None:
            self._quorum_time = self._clock.now
        self._is_epoch_known = (
            _has_quorum(replica_set, self._reports, is_recovery_required=True)
            or self._clock.now - self._quorum_time >= _RECOVERY_TIMEOUT_SECONDS
        )


def _has_quorum(
    replica_set: ReplicaSet, reports: dict[str, OwnerReport], *, is_recovery_required: bool
) -> bool:
    voters = [
        node
        for node, report in reports.items()
        if report.replica_set.fingerprint == replica_set.fingerprint
        and (report.is_recovered or not is_recovery_required)
    ]
    return replica_set.is_quorum(voters)
