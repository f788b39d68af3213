"""How an owner learns what earlier owners stored.

Each replica reports its summary. Metadata that some of them lack is written back before it is used.
The owner copies no block or chunk: it is durable once a quorum reports it, and the replicas that
lack it are told where to get it. Only the periods in which the reports disagree are compared. Any
other is decoded once per epoch, and is afterwards recognized by its digest.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from rokstad.ownership.publication import Publisher
from rokstad.ownership.quorum import QuorumWriter
from rokstad.ownership.reports import Report, ReportRequester
from rokstad.ownership.runtime import ShardContext
from rokstad.protocol.records import (
    LinkSummary,
    LostRange,
    Record,
    StateRecord,
)
from rokstad.replication import messages
from rokstad.replication.coverage import (
    find_missing_coverage,
    find_missing_metadata,
    find_quorum_chunks,
    find_quorum_coverage,
    list_sensor_ranges,
)
from rokstad.replication.timers import RetryTimer
from rokstad.storage.coverage import Coverage, subtract_coverage
from rokstad.storage.packed_summary import (
    PackedSummary,
    Period,
    list_used_periods,
    unpack_history,
    unpack_periods,
)
from rokstad.storage.summary import (
    find_missing_chunks,
    merge_chunks,
    merge_records,
    merge_summary,
)

# Not empty from an epoch in which all disks were empty, until a majority has recovered.
_NEW_LINK_KEY = "series/new-link/1"
# A steady owner waits this long for recovering replicas, before it requests the reports of a round.
_MAX_POSTPONEMENT_SECONDS = 90.0


@dataclass
class _Comparison:
    """The parts of `reports` that may add to what is durable."""

    reports: dict[str, Report]
    # The periods that a quorum reports identically, and to which no other report adds anything.
    agreed: list[Period]
    # By node: its metadata, and its content of the other periods. Equal parts are shared.
    summaries: dict[str, LinkSummary]
    union: LinkSummary


class Reconciler:
    """Merges the replicas' reports into `Publisher.durable`, throughout an epoch."""

    def __init__(
        self,
        context: ShardContext,
        writer: QuorumWriter,
        publisher: Publisher,
        on_merge: Callable[[LinkSummary], None],
    ) -> None:
        """`on_merge` receives what a merge has newly found to be durable."""
        self._context = context
        self._writer = writer
        self._publisher = publisher
        self._durable = publisher.durable
        self._on_merge = on_merge
        self._requester = ReportRequester(context, writer, publisher.owned.epoch)
        self._claim_timer = RetryTimer(context.runtime.clock, 0.5, 2.0)
        self._reports: dict[str, Report] = {}
        self._needs_merge = self._is_merging = False
        # While the reports of the current round have not been requested, when that is due at last.
        self._postponement_end: float | None = None
        # The digests of the reported periods and tables of which `_durable` has everything.
        self._durable_digests: set[int] = set()
        # The blocks and chunks that a reachable replica holds, but no quorum yet.
        self._repairing = LinkSummary()
        # The durable blocks and chunks that no majority of a change's new members holds yet.
        self._uncopied = LinkSummary()
        # Whether the metadata that earlier owners committed, such as the rate table, is durable.
        self.has_complete_metadata = False

    @property
    def has_uncopied_records(self) -> bool:
        """Whether a replica set change must wait for its newcomer to copy durable records."""
        return bool(self._uncopied.covered or self._uncopied.chunks)

    @property
    def knows_first_branches(self) -> bool:
        """Whether an address without records has none on an absent replica either."""
        record = self._durable.states.get(_NEW_LINK_KEY)
        return self.has_complete_metadata or bool(record and record.value)

    def get_repairing_coverage(self) -> Coverage:
        """Return the ranges that a reachable replica holds, but no quorum yet."""
        return find_missing_coverage(self._durable, self._repairing.covered)

    def has_merged_reports(self, nodes: Iterable[str]) -> bool:
        """Return whether a report of each of `nodes` has been merged in the current round."""
        is_idle = not (self._needs_merge or self._is_merging)
        return is_idle and all(node in self._reports for node in nodes)

    def begin_round(self) -> None:
        """Discard the reports of earlier rounds, and request new ones unless they can wait.

        The return of two replicas begins up to eight rounds, on every link at once.
        """
        if not self._is_steady():
            self.request_reports()
        elif self._postponement_end is None:
            self._postponement_end = self._context.runtime.clock.now + _MAX_POSTPONEMENT_SECONDS
        self._reports, self._needs_merge = {}, True

    def request_reports(self) -> None:
        """Discard the reports of earlier rounds, and claim the epoch from every replica."""
        self._reports, self._needs_merge, self._postponement_end = {}, True, None
        self._claim_timer.restart_interval()
        self._requester.request_reports(list(self._context.replica_set.nodes))

    def receive_vote(self, node: str, vote: messages.ClaimVote) -> None:
        if report := self._requester.receive_vote(node, vote):
            self._reports[node] = report
            self._needs_merge = True
            has_all_reports = len(self._reports) == len(self._context.replica_set.nodes)
            if has_all_reports and not self.has_complete_metadata:
                self._start_merge()

    def advance_time(self, reachable: dict[str, bool]) -> None:
        """`reachable` tells whether each replica that has voted recently had recovered."""
        if self._postponement_end is not None:
            has_recovery_ended = all(reachable.values()) and not all(
                map(self._writer.is_reconciled, reachable)
            )
            is_overdue = self._context.runtime.clock.now >= self._postponement_end
            if has_recovery_ended or is_overdue or not self._is_steady():
                self.request_reports()
            return
        for node in self._reports.keys() - reachable.keys():
            del self._reports[node]
            self._needs_merge = True
        if self._needs_merge and not (len(self._reports) < len(reachable) and self._is_steady()):
            self._start_merge()
        outdated = [
            node
            for node, is_recovered in reachable.items()
            if self._repairing.covered
            or self._repairing.chunks
            or self.has_uncopied_records
            or node not in self._reports
            or self._reports[node].is_recovered != is_recovered
        ]
        if (idle := self._requester.list_idle_nodes(outdated)) and self._claim_timer.poll_expiry():
            self._requester.request_reports(idle)

    def _is_steady(self) -> bool:
        """Return whether no reader, writer or change of the replica set waits for a report."""
        return (
            self.has_complete_metadata
            and self._writer.has_read_quorum()
            and self._publisher.owned.blocked_since is None
            and not (self._repairing.covered or self._repairing.chunks)
            and not self._context.replica_set.is_changing
        )

    def _start_merge(self) -> None:
        if self._is_merging or not self._context.replica_set.is_quorum(self._reports):
            return
        self._needs_merge, self._is_merging = False, True
        comparison = self._compare_reports(self._reports.copy())
        union, summaries = comparison.union, comparison.summaries
        merge_records(union, self._update_new_link(comparison.reports, union))
        added = LinkSummary(lost=subtract_coverage(union.lost, self._durable.lost))
        merge_records(added, find_missing_metadata(self._durable, union))
        lacking = dict.fromkeys(
            record for each in summaries.values() for record in find_missing_metadata(each, added)
        )
        if added.lost:
            reported = {node: each.lost for node, each in summaries.items()}
            saved = find_quorum_coverage(reported, self._context.replica_set.is_quorum)
            unsaved = list_sensor_ranges(subtract_coverage(added.lost, saved))
            lacking |= dict.fromkeys(LostRange(*each) for each in unsaved)
        self._send_repair_hints(comparison)
        self._writer.submit_write(list(lacking), partial(self._finish_merge, comparison, added))

    def _compare_reports(self, reports: dict[str, Report]) -> _Comparison:
        known = self._durable_digests
        # By period and digest, the nodes that report a content which may not be durable.
        holders: dict[int, dict[int, list[str]]] = defaultdict(lambda: defaultdict(list))
        for node, report in reports.items():
            for period in report.summary.periods.values():
                if period.digest not in known:
                    holders[period.start][period.digest].append(node)
        agreed, disputed = [], []
        for start, versions in holders.items():
            nodes, *others = versions.values()
            if not others and self._context.replica_set.is_quorum(nodes):
                agreed.append(reports[nodes[0]].summary.periods[start])
            else:
                disputed.append(start)
        has_new_tables = any(each.summary.tables.digest not in known for each in reports.values())
        comparison = _Comparison(reports, agreed, {}, LinkSummary())
        decoded: dict[tuple[int, ...], LinkSummary] = {}
        for node, report in reports.items():
            periods, tables = list(map(report.summary.get_period, disputed)), report.summary.tables
            key = has_new_tables * tables.digest, *(period.digest for period in periods)
            if key not in decoded:
                decoded[key] = unpack_periods(periods, tables if has_new_tables else None)
                merge_summary(comparison.union, decoded[key])
            comparison.summaries[node] = replace(decoded[key], states=dict(report.summary.states))
            merge_records(comparison.union, report.summary.states.values())
        return comparison

    def _update_new_link(self, reports: dict[str, Report], union: LinkSummary) -> list[Record]:
        epoch_number, saved = self._publisher.owned.epoch.number, union.states.get(_NEW_LINK_KEY)
        recovered = {node for node, report in reports.items() if report.is_recovered}
        if self._context.replica_set.is_quorum_without_newcomer(recovered):
            return (
                [StateRecord(_NEW_LINK_KEY, (epoch_number, 1), b"")]
                if saved and saved.value
                else []
            )
        is_new = not saved and all(report.has_empty_disk for report in reports.values())
        return [StateRecord(_NEW_LINK_KEY, (0, 0), b"new")] if is_new else []

    def _finish_merge(self, comparison: _Comparison, added: LinkSummary) -> None:
        """`added` has the metadata that is now durable, and receives the blocks and chunks."""
        self._is_merging = False
        replica_set, reports = self._context.replica_set, comparison.reports
        is_copying = (
            replica_set.joining in reports and not reports[replica_set.joining].is_recovered
        )
        is_quorum = replica_set.is_quorum_without_newcomer if is_copying else replica_set.is_quorum
        local = self._context.get_local_summary()
        absent = _list_absent_periods(local, comparison.agreed)
        absent_starts = {period.start for period in absent}
        # The long history goes first, so that the rest is merely appended to its lists.
        stored = self._merge_agreed_periods(
            [period for period in comparison.agreed if period.start not in absent_starts]
        )
        merge_summary(added, self._merge_agreed_periods(absent))
        merge_summary(self._durable, added)
        additions = {node: self._find_additions(s) for node, s in comparison.summaries.items()}
        confirmed = _find_quorum_records(additions, is_quorum)
        merge_summary(self._durable, confirmed)
        self._repairing = self._find_additions(comparison.union)
        if is_copying:
            merge_summary(self._uncopied, confirmed)
        if self.has_uncopied_records:
            self._remove_copied_records(comparison)
        # Every committed record is on a member of each recovered quorum.
        recovered = [node for node, report in reports.items() if report.is_recovered]
        self.has_complete_metadata |= is_quorum(recovered)
        for node in recovered:
            if self._find_additions(additions[node]) == LinkSummary():
                self._writer.mark_reconciled(node, reports[node].token)
        merge_summary(added, confirmed)
        self._update_durable_digests(reports)
        self._publisher.publish_merge(stored=stored, unverified=added)
        merge_summary(stored, added)
        self._on_merge(stored)

    def _find_additions(self, summary: LinkSummary) -> LinkSummary:
        """Return the blocks and chunks of `summary` that are not known to be durable."""
        chunks = find_missing_chunks(self._durable, summary.chunks.values())
        covered = find_missing_coverage(self._durable, summary.covered)
        return LinkSummary(covered, chunks={header.key: header for header in chunks})

    def _merge_agreed_periods(self, periods: list[Period]) -> LinkSummary:
        """Make `periods` durable, and return the part of them that is new."""
        added, durable = unpack_history(periods), self._durable
        if durable.covered or durable.lost or durable.chunks:
            lost = subtract_coverage(added.lost, durable.lost)
            added = replace(self._find_additions(added), lost=lost)
        merge_summary(durable, added)
        return added

    def _update_durable_digests(self, reports: dict[str, Report]) -> None:
        pending = list_used_periods(self._repairing) | list_used_periods(self._uncopied)
        self._durable_digests = {report.summary.tables.digest for report in reports.values()} | {
            period.digest
            for report in reports.values()
            for period in report.summary.periods.values()
            if period.start not in pending
        }

    def _remove_copied_records(self, comparison: _Comparison) -> None:
        copied = _find_quorum_records(comparison.summaries, self._context.replica_set.is_quorum)
        merge_summary(copied, unpack_periods(comparison.agreed))
        copied.states = self._durable.states
        chunks = find_missing_chunks(copied, self._uncopied.chunks.values())
        self._uncopied = LinkSummary(find_missing_coverage(copied, self._uncopied.covered))
        merge_chunks(self._uncopied, chunks)

    def _send_repair_hints(self, comparison: _Comparison) -> None:
        union, summaries = comparison.union, comparison.summaries
        for node, summary in summaries.items():
            missing = LinkSummary(
                find_missing_coverage(summary, union.covered),
                subtract_coverage(union.lost, summary.lost),
                chunks={c.key: c for c in find_missing_chunks(summary, union.chunks.values())},
            )
            periods = _list_absent_periods(comparison.reports[node].summary, comparison.agreed)
            sources = []
            for source, held in summaries.items():
                remainder = LinkSummary(
                    subtract_coverage(missing.covered, held.covered),
                    subtract_coverage(missing.lost, held.lost),
                    chunks={c.key: c for c in find_missing_chunks(held, missing.chunks.values())},
                )
                other_periods = _list_absent_periods(comparison.reports[source].summary, periods)
                if source != node and (remainder, other_periods) != (missing, periods):
                    sources.append(source)
                    missing, periods = remainder, other_periods
            if sources:
                self._context.send_message(node, messages.RepairHint(sources))


def _list_absent_periods(summary: PackedSummary, periods: list[Period]) -> list[Period]:
    return [each for each in periods if summary.get_period(each.start).digest != each.digest]


def _find_quorum_records(
    summaries: dict[str, LinkSummary], is_quorum: Callable[[Collection[str]], bool]
) -> LinkSummary:
    """Return the blocks and chunks whose holders form a quorum."""
    coverages = {node: summary.covered for node, summary in summaries.items()}
    headers = {node: list(summary.chunks.values()) for node, summary in summaries.items()}
    chunks = {header.key: header for header in find_quorum_chunks(headers, is_quorum)}
    return LinkSummary(find_quorum_coverage(coverages, is_quorum), chunks=chunks)
