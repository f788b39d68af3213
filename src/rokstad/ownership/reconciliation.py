"""How an owner learns what earlier owners stored.

The replicas' votes for the owner's claim carry their summaries. Metadata that some of them lack
is written back before it is used. The owner copies no block or chunk: it is durable once a
quorum reports it, and the replicas that lack it are told where to get it. The cost depends on the
number of sensors, gaps and chunks, and not on the amount of stored or missing data.
"""

from collections.abc import Callable, Iterable
from functools import partial

from rokstad.ownership.publication import Publisher
from rokstad.ownership.quorum import QuorumWriter
from rokstad.ownership.runtime import ShardContext
from rokstad.protocol.records import (
    ALL_BACKLOGS,
    DEFERRED_BACKLOGS_KEY,
    NO_BACKLOGS,
    LinkSummary,
    Record,
    StateRecord,
)
from rokstad.replication import messages
from rokstad.replication.coverage import (
    find_missing_coverage,
    find_missing_metadata,
    find_quorum_chunks,
    find_quorum_coverage,
)
from rokstad.replication.timers import RetryTimer
from rokstad.storage.coverage import Coverage, subtract_coverage
from rokstad.storage.summary import (
    find_missing_chunks,
    merge_chunks,
    merge_coverage,
    merge_records,
    merge_summary,
)

_Reports = dict[str, messages.ClaimVote]
# The sequence number of a revision that supersedes those of the same epoch's collector.
_LAST_SEQUENCE = 1 << 62


class Reconciler:
    """Merges the replicas' reports into `Publisher.durable`, throughout an epoch."""

    def __init__(
        self,
        context: ShardContext,
        writer: QuorumWriter,
        publisher: Publisher,
        on_merge: Callable[[list[Record], Coverage], None],
    ) -> None:
        """`on_merge` receives the metadata and the ranges that a merge found to be durable."""
        self._context = context
        self._writer = writer
        self._durable = publisher.durable
        self._epoch_number = publisher.owned.epoch.number
        self._on_merge = on_merge
        self._claim_timer = RetryTimer(context.runtime.clock, 0.5, 2.0)
        self._reports: _Reports = {}
        self._needs_merge = self._is_merging = False
        self._repairing: Coverage = {}
        self._has_repairing_chunks = False
        # The durable blocks and chunks that no majority of a change's new members holds yet.
        self._uncopied = LinkSummary()
        # Whether the metadata that earlier owners committed, such as the rate table, is durable.
        self.has_complete_metadata = False

    @property
    def has_uncopied_records(self) -> bool:
        """Whether a replica set change must wait for its newcomer to copy durable records."""
        return bool(self._uncopied.covered or self._uncopied.chunks)

    def get_repairing_coverage(self) -> Coverage:
        """Return the ranges that a reachable replica holds, but no quorum yet."""
        return find_missing_coverage(self._durable, self._repairing)

    def has_merged_reports(self, nodes: Iterable[str]) -> bool:
        """Return whether a report of each of `nodes` has been merged in the current round."""
        is_idle = not (self._needs_merge or self._is_merging)
        return is_idle and all(node in self._reports for node in nodes)

    def request_reports(self) -> None:
        """Discard the reports of earlier rounds, and claim the epoch from every replica."""
        self._reports = {}
        self._needs_merge = True
        self._claim_timer.restart_interval()
        for node in self._context.replica_set.nodes:
            self._writer.send_claim(node)

    def receive_report(self, node: str, report: messages.ClaimVote) -> None:
        self._reports[node] = report
        self._needs_merge = True
        has_all_reports = len(self._reports) == len(self._context.replica_set.nodes)
        if has_all_reports and not self.has_complete_metadata:
            self._start_merge()

    def advance_time(self, reachable: dict[str, bool]) -> None:
        """`reachable` tells whether each replica that has voted recently had recovered."""
        for node in self._reports.keys() - reachable.keys():
            del self._reports[node]
            self._needs_merge = True
        if self._needs_merge:
            self._start_merge()
        outdated = [
            node
            for node, is_recovered in reachable.items()
            if self._repairing
            or self._has_repairing_chunks
            or self.has_uncopied_records
            or node not in self._reports
            or self._reports[node].is_recovered != is_recovered
        ]
        if outdated and self._claim_timer.poll_expiry():
            for node in outdated:
                self._writer.send_claim(node)

    def _start_merge(self) -> None:
        if self._is_merging or not self._context.replica_set.is_quorum(self._reports):
            return
        self._needs_merge, self._is_merging = False, True
        reports = self._reports.copy()
        union = LinkSummary()
        for report in reports.values():
            merge_summary(union, report.summary)
        merge_records(union, self._update_deferral(reports, union))
        metadata = find_missing_metadata(self._durable, union)
        added = LinkSummary()
        merge_records(added, metadata)
        lacking = dict.fromkeys(
            record
            for report in (reports.values() if metadata else ())
            for record in find_missing_metadata(report.summary, added)
        )
        self._send_repair_hints(reports, union)
        self._writer.submit_write(
            list(lacking),
            partial(self._finish_merge, reports, metadata, union),
        )

    def _update_deferral(self, reports: _Reports, union: LinkSummary) -> list[Record]:
        """Return the record that defers backlogs for an empty disk, or that ends a deferral."""
        is_quorum = self._context.replica_set.is_quorum_without_newcomer
        saved = union.states.get(DEFERRED_BACKLOGS_KEY)
        recovered = {node for node, report in reports.items() if report.is_recovered}
        nonempty = {node for node, report in reports.items() if not report.has_empty_disk}
        if self.has_complete_metadata or is_quorum(recovered):
            if saved and saved.value != NO_BACKLOGS:
                revision = self._epoch_number, _LAST_SEQUENCE
                return [StateRecord(DEFERRED_BACKLOGS_KEY, revision, NO_BACKLOGS)]
        # If all disks are empty, the link is new unless its gateway or its sensors show otherwise.
        elif nonempty and not is_quorum(recovered | nonempty):
            value = saved.value if saved and saved.value.startswith(ALL_BACKLOGS) else ALL_BACKLOGS
            return [StateRecord(DEFERRED_BACKLOGS_KEY, (self._epoch_number, 0), value)]
        return []

    def _finish_merge(self, reports: _Reports, metadata: list[Record], stored: LinkSummary) -> None:
        self._is_merging = False
        replica_set = self._context.replica_set
        is_copying = (
            replica_set.joining in reports and not reports[replica_set.joining].is_recovered
        )
        is_quorum = replica_set.is_quorum_without_newcomer if is_copying else replica_set.is_quorum
        merge_records(self._durable, metadata)
        additions = {
            node: find_missing_coverage(self._durable, report.summary.covered)
            for node, report in reports.items()
        }
        covered = find_quorum_coverage(additions, is_quorum)
        merge_coverage(self._durable, covered)
        self._repairing = find_missing_coverage(self._durable, stored.covered)
        added_chunks = {
            node: find_missing_chunks(self._durable, report.summary.chunks.values())
            for node, report in reports.items()
        }
        chunks = find_quorum_chunks(added_chunks, is_quorum)
        merge_chunks(self._durable, chunks)
        if is_copying:
            merge_coverage(self._uncopied, covered)
            merge_chunks(self._uncopied, chunks)
        if self.has_uncopied_records:
            self._remove_copied_records(reports)
        repairing_nodes = {
            node for node in reports if find_missing_chunks(self._durable, added_chunks[node])
        }
        self._has_repairing_chunks = bool(repairing_nodes)
        # Every committed record is on a member of each recovered quorum.
        recovered = [node for node, report in reports.items() if report.is_recovered]
        self.has_complete_metadata |= is_quorum(recovered)
        for node in recovered:
            if not (node in repairing_nodes or subtract_coverage(additions[node], covered)):
                self._writer.mark_reconciled(node, reports[node].token)
        self._on_merge(metadata, covered)

    def _remove_copied_records(self, reports: _Reports) -> None:
        is_quorum = self._context.replica_set.is_quorum
        coverages = {node: report.summary.covered for node, report in reports.items()}
        headers = {node: list(report.summary.chunks.values()) for node, report in reports.items()}
        copied = LinkSummary(
            find_quorum_coverage(coverages, is_quorum), states=self._durable.states
        )
        merge_chunks(copied, find_quorum_chunks(headers, is_quorum))
        chunks = find_missing_chunks(copied, self._uncopied.chunks.values())
        self._uncopied = LinkSummary(find_missing_coverage(copied, self._uncopied.covered))
        merge_chunks(self._uncopied, chunks)

    def _send_repair_hints(self, reports: _Reports, stored: LinkSummary) -> None:
        for node, report in reports.items():
            missing = find_missing_coverage(report.summary, stored.covered)
            chunks = find_missing_chunks(report.summary, stored.chunks.values())
            sources = []
            for source, source_report in reports.items():
                remainder = subtract_coverage(missing, source_report.summary.covered)
                other_chunks = find_missing_chunks(source_report.summary, chunks)
                if (remainder, other_chunks) != (missing, chunks):
                    sources.append(source)
                    missing, chunks = remainder, other_chunks
            if sources:
                self._context.send_message(node, messages.RepairHint(sources))
