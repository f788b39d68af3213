"""The links that this node serves to consumers, kept current from the collection's events."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import suppress
from copy import copy
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from rokstad.context.node_context import NodeContext
from rokstad.delivery.early_records import EarlyRecords
from rokstad.delivery.entry_source import EntrySource
from rokstad.delivery.latest import LatestSamples
from rokstad.delivery.messages import LinkDelta, LinkPoll
from rokstad.delivery.serving.link_entries import LinkEntries
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.delivery.source import LinkSource
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import (
    LinkEvent,
    OwnedLink,
    OwnershipEnded,
    OwnershipStarted,
    RecordsCommitted,
    SensorsEdited,
)
from rokstad.processes import wait_for_event
from rokstad.protocol.inventory import is_radio_link
from rokstad.protocol.records import Block, LostRange, Record, SeriesStart
from rokstad.series.entry_commits import HAS_ENTRIES_RECORD, Boundary
from rokstad.series.entry_index import EntryIndex
from rokstad.series.stored import SpanPlan

# How long a query waits for a silent sensor to report its first sample, in units of max_age.
_SILENCE_FACTOR = 10
# The positions of a few selections, and of their inputs.
_MAX_SHARED_PLANS = 6


class DriftVerdicts(Protocol):
    """What drift surveillance has found on a link. `drifting_since` is by address."""

    @property
    def drifting_since(self) -> Mapping[int, int]: ...

    def get_score(self, address: int) -> float | None: ...


class _SharedPlan(NamedTuple):
    inputs: tuple[int, bool, set[int]]
    delta: LinkDelta
    row_count: int


@dataclass
class ServedLink:
    """An owned link, with a clock that keeps running while its gateway is silent."""

    owned: OwnedLink
    source: LinkSource
    latest: LatestSamples
    entries: LinkEntries = field(init=False)
    has_quorum: bool = True
    # Whether a device's first sample or the entries have changed since `boundary_check` began.
    are_boundaries_stale: bool = True
    boundary_check: asyncio.Task[None] | None = None
    # None until the link's drift state is loaded.
    drift: DriftVerdicts | None = None
    # The monotonic nanoseconds of the last change that can affect a stream.
    version: int = field(default_factory=time.monotonic_ns)
    # What else the answer to a poll depended on when `version` was last checked.
    _poll_inputs: tuple[bool, int] | None = None
    # By the positions of a poll.
    _shared_plans: dict[bytes, _SharedPlan] = field(default_factory=dict)
    _entry_source: EntrySource | None = None
    early: EarlyRecords = field(default_factory=lambda: EarlyRecords(time.monotonic_ns()))
    # Before the first tick: the nodes' vote on link time, minus the monotonic time.
    _voted_offset: float | None = None
    _sampled_second: int | None = None
    _sampled_at: float = field(default_factory=time.monotonic)

    @property
    def has_read_quorum(self) -> bool:
        """Whether the summary is known to have everything that was acknowledged until recently."""
        return self.owned.has_read_quorum and self.has_quorum

    def check_version(self, generation: int) -> None:
        """Begin a new `version` if the read quorum or the configuration has changed."""
        if (inputs := (self.has_read_quorum, generation)) != self._poll_inputs:
            self._poll_inputs, self.version = inputs, time.monotonic_ns()

    def plan_poll(self, poll: LinkPoll, max_rows: int) -> tuple[LinkDelta, list[SpanPlan], int]:
        """Like `LinkSource.plan_poll`. The streams that keep up share one complete answer."""
        inputs = self.version, self.has_read_quorum, poll.superseded
        shared = self._shared_plans.get(poll.positions)
        if shared and shared.inputs == inputs and shared.row_count < max_rows:
            return copy(shared.delta), [], shared.row_count
        delta, plans, row_count = self.source.plan_poll(poll, max_rows, has_read_quorum=inputs[1])
        if not (plans or delta.has_more):
            if len(self._shared_plans) >= _MAX_SHARED_PLANS:
                del self._shared_plans[next(iter(self._shared_plans))]
            self._shared_plans[poll.positions] = _SharedPlan(inputs, copy(delta), row_count)
        return delta, plans, row_count

    def get_entry_source(self) -> EntrySource:
        """Return the source of the newest revision of the entries."""
        source, revision = self._entry_source, self.entries.revision
        if source is None or source.revision != revision:
            source = self._entry_source = EntrySource(self.source, revision)
        return source

    @property
    def may_have_overlaps(self) -> bool:
        """Whether the link has entries and devices, and their complete records."""
        is_complete = self.has_read_quorum and self.owned.restored_from is None
        return bool(self.entries.revision) and is_complete and is_radio_link(self.owned.link)

    def list_moved_boundaries(self, index: EntryIndex, addresses: Iterable[int]) -> list[Boundary]:
        """Return the changes of the seconds that entries supply, as far as `index` lacks them."""
        boundaries = []
        for address in addresses:
            if index.has_sensor(sensor_id := self.source.sensors[address].sensor_id):
                start, end = self.source.get_series(address).get_entry_range()
                if start < end and (boundary := index.find_moved_boundary(sensor_id, end)):
                    boundaries.append(boundary)
        return boundaries

    def note_boundary_records(self, records: list[Record]) -> None:
        """Set `are_boundaries_stale` if `records` can move a first sample. A repair has none."""
        if self.entries.revision and not self.are_boundaries_stale:
            starts = self.owned.summary.series_starts
            self.are_boundaries_stale = not records or any(
                type(each) is SeriesStart
                or (isinstance(each, Block | LostRange) and each.stream_id not in starts)
                for each in records
            )

    def sample_idle_seconds(self) -> float:
        """Return the time since a call first saw the current link time."""
        now = time.monotonic()
        if self.owned.second != self._sampled_second:
            self._sampled_second, self._sampled_at = self.owned.second, now
        return now - self._sampled_at

    def estimate_gateway_idle_seconds(self) -> float:
        """Return the time since the gateway's last tick, which may have gone to a former owner."""
        idle_seconds, end = self.sample_idle_seconds(), self.source.get_link_end()
        if self.owned.second is None and end > MIN_SECOND:
            return max(idle_seconds, time.time() - end)
        return idle_seconds

    def record_voted_second(self, second: int) -> None:
        self._voted_offset = second - time.monotonic()

    def estimate_second(self) -> int:
        """Return the extrapolated link time, or before the first tick the nodes' vote on it."""
        if self.owned.second is None and self._voted_offset is not None:
            return int(time.monotonic() + self._voted_offset)
        return self.estimate_own_second()

    def estimate_own_second(self) -> int:
        """Return the extrapolated link time, without a vote.

        Before the first tick, that is the wall clock. But all stored readings then precede this
        ownership, so link time is at least the newest stored second plus the ownership's duration.
        """
        if self.owned.second is None:
            earliest = self.source.get_link_end() - 1 + int(self.sample_idle_seconds())
            return max(int(time.time()), earliest)
        return self.owned.second + int(self.sample_idle_seconds())

    def compute_silence_threshold(self, max_age: int) -> int:
        """Return the second before which a series must end for its sensor to count as silent."""
        if not self.has_read_quorum:
            return MIN_SECOND
        second = self.source.get_link_end() if self.owned.second is None else self.owned.second
        return second + int(self.sample_idle_seconds()) - _SILENCE_FACTOR * max_age


class ServedLinks:
    """The served links by name, and the polls that are waiting for their next records."""

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, workers: WorkerPool
    ) -> None:
        self._context, self._workers = context, workers
        # Commits the result of `list_moved_boundaries`. The write path of entries sets it.
        self.commit_boundaries: Callable[[ServedLink], Awaitable[None]]
        self._data_plane = data_plane
        self.links: dict[str, ServedLink] = {}
        # By link, and by whether they wait only for a crossing, an entry or another owner.
        self._waiters: dict[tuple[str, bool], set[asyncio.Event]] = defaultdict(set)
        data_plane.add_listener(self.handle_event)

    def get_link(self, link: str) -> ServedLink:
        """Return a served link, or raise UnavailableError."""
        if (served := self.links.get(link)) is None:
            raise UnavailableError("its elected owner has no majority of replicas")
        return served

    async def confirm_link(self, link: str) -> ServedLink:
        """Like `get_link`, once it has all that was acknowledged before this call."""
        owned = await self._data_plane.confirm_ownership(link)
        owned.require_restored(MIN_SECOND)
        if (served := self.get_link(link)).owned is not owned or not owned.has_read_quorum:
            raise UnavailableError("a majority of its replicas has not recovered")
        return served

    async def confirm_boundaries(self, served: ServedLink, addresses: Collection[int]) -> None:
        """Return once the revision covers each entry of `addresses` that a device has hidden."""
        while served.may_have_overlaps and served.list_moved_boundaries(
            await served.entries.get_index(), addresses
        ):
            await self.commit_boundaries(served)

    def start_boundary_check(self, served: ServedLink) -> None:
        """Run `confirm_boundaries` in the background, so that no live reading waits for it."""

        async def check_boundaries() -> None:
            with suppress(UnavailableError):
                while served.are_boundaries_stale and served.may_have_overlaps:
                    served.are_boundaries_stale = False
                    await self.confirm_boundaries(served, range(len(served.source.sensors)))
                if served.may_have_overlaps:
                    return
            served.are_boundaries_stale = True

        is_idle = served.boundary_check is None or served.boundary_check.done()
        if served.are_boundaries_stale and is_idle and served.may_have_overlaps:
            served.boundary_check = asyncio.create_task(check_boundaries())

    def publish_entries(self, served: ServedLink) -> None:
        """Announce the commits that have become durable."""
        if served.entries.scan_pages():
            served.are_boundaries_stale = True
            self._announce_change(served.owned.link, is_urgent=True)

    def sample_links(self) -> None:
        """Update each link's clock, and whether a majority of its replicas answered recently."""
        for link, served in self.links.items():
            served.sample_idle_seconds()
            placement = self._context.configuration.placements.get(link)
            reachable = self._data_plane.get_reachable_replicas(link)
            served.has_quorum = placement is not None and placement.is_quorum(reachable)
            served.check_version(self._context.configuration.generation)

    def get_drained_second(self, link: str) -> int:
        """Return the second before which no edge collector holds a reading of `link`."""
        return self._data_plane.drained_seconds.get(link, MAX_SECOND)

    def handle_event(self, event: LinkEvent) -> None:
        is_urgent = True
        match event:
            case RecordsCommitted() if event.link in self.links:
                source = self.links[event.link].source
                is_urgent = self.links[event.link].early.add_records(event.records)
                self.links[event.link].note_boundary_records(event.records)
                if not event.records or event.records[-1] == HAS_ENTRIES_RECORD:
                    self.publish_entries(self.links[event.link])
                if not event.records:
                    source.scan_summary()
                elif not (source.note_records(event.records) or is_urgent):
                    return
            case SensorsEdited() if event.link in self.links:
                self.links[event.link].source.set_edited_sensors(event.sensors)
            case OwnershipStarted():
                source = LinkSource(event.owned.summary, event.owned.sensors, event.owned.view)
                self.links[event.link] = ServedLink(event.owned, source, LatestSamples(source))
                self.links[event.link].entries = LinkEntries(
                    self._context.store, event.owned, self._workers
                )
            case OwnershipEnded():
                self.links.pop(event.link, None)
            case _:
                return
        self._announce_change(event.link, is_urgent=is_urgent)

    def _announce_change(self, link: str, *, is_urgent: bool) -> None:
        if served := self.links.get(link):
            served.version = time.monotonic_ns()
        for key in {(link, False), (link, is_urgent)}:
            for waiter in self._waiters.get(key, ()):
                waiter.set()

    def is_unchanged(self, polls: Mapping[str, LinkPoll]) -> bool:
        """Return whether the links of all `polls` are served, and have their known versions."""
        return all(
            link in self.links and self.links[link].version == poll.known_version
            for link, poll in polls.items()
        )

    def has_urgent_news(self, polls: Mapping[str, LinkPoll]) -> bool:
        """Return whether `polls` have new positions, or their sender lacks a crossing or entry."""
        return any(
            poll.known_version is None
            or poll.entry_revision != served.entries.revision
            or served.early.has_urgent_record(poll.early_sequence or 0)
            for link, poll in polls.items()
            if (served := self.links.get(link))
        )

    async def wait_for_change(
        self, links: Collection[str], timeout_seconds: float, *, is_urgent: bool = False
    ) -> bool:
        """Wait until one of `links` changes. Return False after a timeout."""
        waiter = asyncio.Event()
        for link in links:
            self._waiters[link, is_urgent].add(waiter)
        try:
            return await wait_for_event(waiter, timeout_seconds)
        finally:
            for link in links:
                self._waiters[link, is_urgent].discard(waiter)
