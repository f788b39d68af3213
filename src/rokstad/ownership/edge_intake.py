"""A node's end of the protocol with edge collectors. It performs no I/O.

An owner keeps its link's edge ready with a snapshot and the committed records, and replicates the
edge's uploads. Nothing about a spool is stored: the edge reports it to each owner.
"""

import hashlib
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from rokstad.configuration.model import NodeInfo
from rokstad.ownership import edge_messages as messages
from rokstad.ownership.edge_uploads import (
    UploadPlan,
    create_risk_record,
    plan_upload,
    validate_chunk,
)
from rokstad.ownership.events import OwnedLink
from rokstad.ownership.remote_collector import RemoteCollector
from rokstad.ownership.spool_chunks import Chunk
from rokstad.ownership.upload_replay import create_replay_start
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.ranges import add_range, add_ranges
from rokstad.protocol.records import (
    Block,
    Branch,
    LinkSummary,
    LostRange,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
)
from rokstad.sensor.flash import DEFAULT_CAPACITY
from rokstad.series.view import SeriesView
from rokstad.storage.coverage import MAX_SECOND, Coverage, clip_ranges
from rokstad.storage.summary import HORIZON_KEY, get_newest_second

# Further uploads of a link are refused, so that they leave room for the owner's other writes.
_MAX_PENDING_UPLOADS = 24
# A subscriber gets no records after this long without a report.
_SUBSCRIPTION_TIMEOUT_SECONDS = 10.0
# The states that a collector reads.
_STATE_PREFIXES = ("collector/", HORIZON_KEY)


class IntakeNode(Protocol):
    """What the intake needs of its node."""

    @property
    def owned_links(self) -> Mapping[str, OwnedLink]: ...

    def get_time(self) -> float:
        """Return the monotonic time in seconds."""

    def get_nodes(self) -> dict[str, NodeInfo]: ...

    def get_elected_owner(self, link: str) -> str | None: ...

    def build_link_config(self, link: str) -> LinkConfig: ...

    def authorize_edge(self, peer: str, link: str) -> str | None:
        """Return why `peer` is not the edge collector of `link`, or None if it is."""

    def write_records(
        self, link: str, records: list[Record], on_result: Callable[[bool], None]
    ) -> None:
        """Call `on_result` once: with True if a majority has `records`, otherwise with False."""

    def record_drained_spool(self, link: str, second: int) -> None:
        """Note that the link's edge held nothing and was idle at or after link time `second`."""


@dataclass(slots=True)
class Subscription:
    """An edge's last report to the owner of `owned`."""

    owned: OwnedLink
    peer: str
    report: messages.LinkReport
    report_time: float
    sequence: int = 0
    # A snapshot is sent whenever this changes.
    snapshot_key: tuple[int, bool, bool, bool, Sequence[SensorInfo]] | None = None


def compute_key_id(master_key: bytes) -> bytes:
    """Return a checksum that tells a link's keys apart, and reveals nothing of them."""
    return hashlib.blake2s(key=master_key, person=b"key id", digest_size=8).digest()


class EdgeIntake:
    """After any other calls, the driver sends the result of `drain_frames`."""

    def __init__(self, node: IntakeNode, rng: random.Random) -> None:
        self.counters: Counter[str] = Counter()
        self._node, self._rng = node, rng
        self._subscriptions: dict[str, Subscription] = {}
        self._pending_counts: Counter[str] = Counter()
        self._outbox: dict[str, list[tuple[str, messages.OwnerMessage]]] = defaultdict(list)

    def get_subscription(self, link: str) -> Subscription | None:
        """Return the last report of the link's edge to this node, if that is recent."""
        subscription = self._subscriptions.get(link)
        oldest_time = self._node.get_time() - _SUBSCRIPTION_TIMEOUT_SECONDS
        return subscription if subscription and subscription.report_time > oldest_time else None

    def receive_frame(self, peer: str, frame: bytes) -> None:
        entries = messages.decompress_value(frame, messages.EDGE_DECODER)
        self.counters["malformed_frames"] += entries is None
        node = self._node
        for link, message in entries or ():
            owned, reply = node.owned_links.get(link), None
            if problem := node.authorize_edge(peer, link):
                self._outbox[peer].append((link, messages.Refusal(problem)))
            elif isinstance(message, messages.Upload):
                self._receive_upload(peer, link, message)
            elif owned is None:
                reply = messages.Redirect(node.get_elected_owner(link), node.get_nodes())
                self._outbox[peer].append((link, reply))
            else:
                self._receive_report(peer, owned, message)

    def publish_records(self, link: str, records: Sequence[Record]) -> None:
        """Pass committed `records` to the link's edge, unless they can be its own."""
        subscription = self.get_subscription(link)
        if subscription is None or subscription.owned is not self._node.owned_links.get(link):
            return
        is_drained = subscription.report.status.is_drained
        selected: list[Record] = [
            each
            for each in records
            if (is_drained and type(each) is Block)
            or isinstance(each, RateRecord | Branch | SeriesStart | LostRange)
            or (isinstance(each, StateRecord) and each.key.startswith(_STATE_PREFIXES))
        ]
        if selected and self._node.authorize_edge(subscription.peer, link) is None:
            self._send_update(subscription, selected)

    def drain_frames(self) -> list[tuple[str, bytes]]:
        """Return the (peer, frame) pairs to send."""
        outbox, self._outbox = self._outbox, defaultdict(list)
        return [(peer, messages.compress_value(entries)) for peer, entries in outbox.items()]

    def _receive_report(self, peer: str, owned: OwnedLink, report: messages.LinkReport) -> None:
        node, link = self._node, owned.link
        subscription = self.get_subscription(link)
        if subscription is None or subscription.owned is not owned:
            # An expired subscription has missed records, so it continues with a snapshot.
            subscription = self._subscriptions[link] = Subscription(owned, peer, report, 0.0)
        subscription.peer, subscription.report = peer, report
        subscription.report_time = node.get_time()
        if report.status.is_drained and report.owner_second is not None:
            node.record_drained_spool(link, report.owner_second)
        is_drained, has_backlog = report.status.is_drained, report.status.backlog_start is not None
        key = report.subscription, owned.has_read_quorum, is_drained, has_backlog, owned.sensors
        snapshot = None
        if key != subscription.snapshot_key:
            subscription.snapshot_key, config = key, node.build_link_config(link)
            snapshot = messages.Snapshot(
                tuple(replace(each, description="", attributes=()) for each in owned.sensors),
                config.max_age,
                compute_key_id(config.master_key),
                _reduce_summary(owned.view.swap_summary(owned.view.stored)),
                node.get_nodes(),
            )
            if owned.has_read_quorum:
                record = StateRecord(messages.COMPLETE_KEY, (owned.epoch.number, 0), b"")
                snapshot.summary.states[record.key] = record
        self._send_update(subscription, [], snapshot)

    def _send_update(
        self,
        subscription: Subscription,
        records: list[Record],
        snapshot: messages.Snapshot | None = None,
    ) -> None:
        owned, subscription.sequence = subscription.owned, subscription.sequence + 1
        update = messages.Update(
            subscription.report.subscription, owned.epoch, subscription.sequence, owned.second,
            records, snapshot,
        )  # fmt: skip
        self._outbox[subscription.peer].append((owned.link, update))

    def _receive_upload(self, peer: str, link: str, upload: messages.Upload) -> None:
        start_time, unplaced = self._node.get_time(), list[int]()

        def send_result(is_saved: bool) -> None:
            self._pending_counts[link] -= 1
            elapsed_seconds = self._node.get_time() - start_time
            result = messages.UploadResult(upload.upload_id, is_saved, elapsed_seconds, unplaced)
            self._outbox[peer].append((link, result))

        self._pending_counts[link] += 1
        # Only with a read quorum does the summary have every reading that must not be replaced.
        owned = self._node.owned_links.get(link)
        is_busy = self._pending_counts[link] > _MAX_PENDING_UPLOADS
        start = min((block.start for block in upload.chunk.list_blocks()), default=MAX_SECOND)
        if owned is None or not owned.is_complete_from(start) or is_busy:
            return send_result(False)
        try:
            validate_chunk(chunk := upload.chunk)
        except ValueError:
            self.counters["invalid_uploads"] += 1
            return send_result(False)
        return self._write_chunk(owned, chunk, unplaced, send_result)

    def _write_chunk(
        self, owned: OwnedLink, chunk: Chunk, unplaced: list[int], on_result: Callable[[bool], None]
    ) -> None:
        plan, link = plan_upload(chunk, owned.sensors, owned.view, owned.branches), owned.link
        unplaced[:], records = plan.unplaced_indices, [*plan.branches, *plan.records]
        subscription = self.get_subscription(link)
        if subscription and (start := subscription.report.status.backlog_start) is not None:
            records += filter(None, [create_replay_start(owned.summary, start)])
        if chunk.risk_balance is not None:
            arguments = len(owned.sensors), owned.summary, owned.epoch, self._rng
            records += filter(None, [create_risk_record(chunk.risk_balance, *arguments)])

        def finish_write(is_saved: bool) -> None:
            is_owned = is_saved and owned is self._node.owned_links.get(link)
            if is_owned and owned.collector:
                _confirm_upload(owned.collector, plan, owned.view)
            if is_owned and plan.branches:
                self._write_chunk(owned, chunk, unplaced, on_result)
            else:
                on_result(is_saved and not plan.branches)

        return (
            self._node.write_records(link, records, finish_write) if records else finish_write(True)
        )


def _confirm_upload(collector: RemoteCollector, plan: UploadPlan, view: SeriesView) -> None:
    """Let a running collector acknowledge an upload that has been written."""
    starts = [each for each in plan.records if type(each) is SeriesStart]
    collector.confirm_records(view.swap_records([*plan.branches, *starts]))
    covered: Coverage = defaultdict(list)
    for key, start, end in plan.ranges:
        add_ranges(covered[key], clip_ranges(view.stored.covered.get(key, ()), start, end))
    collector.confirm_coverage(view.swap_coverage(covered))


def _reduce_summary(summary: LinkSummary) -> LinkSummary:
    """Return what a collector needs of `summary`, in a size that does not grow with its age.

    The seconds that a sampling sensor no longer holds count as covered, like the lost ones.
    """
    oldest_second, covered = get_newest_second(summary) - DEFAULT_CAPACITY, {}
    for address, start in summary.series_starts.items():
        ranges = clip_ranges(summary.covered.get(address, ()), oldest_second, MAX_SECOND)
        add_ranges(ranges, clip_ranges(summary.lost.get(address, ()), oldest_second, MAX_SECOND))
        if stored := summary.covered.get(address):
            add_range(ranges, start, min(oldest_second, stored[-1][1]))
        if ranges:
            covered[address] = ranges
    return LinkSummary(
        covered=covered,
        series_starts=summary.series_starts.copy(),
        rates=summary.rates.copy(),
        branches=summary.branches.copy(),
        states={
            key: each for key, each in summary.states.items() if key.startswith(_STATE_PREFIXES)
        },
    )
