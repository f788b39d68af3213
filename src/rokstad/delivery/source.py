"""The owner's side of streams: what the majority-durable summary of a link allows it to serve."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.configuration.model import Configuration
from rokstad.delivery.cursor import LATEST
from rokstad.delivery.messages import LinkDelta, LinkPoll, ReadRequest, Span
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.delivery.waits import StreamWaits
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, SensorInfo
from rokstad.protocol.records import (
    Block,
    Branch,
    Envelope,
    LinkSummary,
    LogChunk,
    LostRange,
    NewestReading,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
    TimeErrorRange,
)
from rokstad.protocol.value_batches import ValueRecord
from rokstad.series.recoveries import Recovery
from rokstad.series.register import (
    get_installed_range,
    get_revision,
    has_end,
    has_start,
    has_unsealed_gaps,
    needs_seal,
)
from rokstad.series.seal_log import find_hidden_seconds
from rokstad.series.stored import SpanPlan, StoredSeries
from rokstad.series.view import SeriesView
from rokstad.storage.summary import LATE_UPLOAD_KEY, get_sealed_generation
from rokstad.storage.time_errors import clip_time_errors

# Streams that keep up are served from each sensor's newest blocks, with no disk read.
_CACHED_BLOCK_COUNT = 3
_MAX_CACHED_SECONDS = 600
# A stream that is catching up reads a sensor up to the next multiple, as the archive stores it.
_CATCH_UP_SECONDS = 3600
# The records that change neither the rows of a stream nor the seconds at which it waits.
_UNSTREAMED_TYPES = frozenset({RateRecord, LogChunk, Envelope, Branch, TimeErrorRange})
# The prefixes of such state records: those of alarms, drift and the MQTT feed.
_UNSTREAMED_KEYS = ("alarms/", "departures", "mqtt/")


class LinkSource:
    """Plans the reads of one owned link. It does no I/O.

    The caller keeps `summary` current, and passes each record that it merged to `note_records`.
    `sensors` is the inventory with which the link is being collected.
    """

    def __init__(
        self, summary: LinkSummary, sensors: Sequence[SensorInfo], view: SeriesView | None = None
    ) -> None:
        self.view = view or SeriesView((), summary)
        self.set_edited_sensors(sensors)
        self.revision = get_revision(sensors)
        # The newest generation of the configuration that is known to have `sensors`.
        self._generation = 0
        # By address: the first second that depends on a seal which `sensors` lacks.
        self._hidden_seconds: dict[int, int] = {}
        self._summary = summary
        self._recent_blocks: dict[int, list[Block]] = defaultdict(list)
        self._installation_ends = {
            sensor.address: get_installed_range(sensor)[1] for sensor in filter(has_end, sensors)
        }
        # A device's readings before these seconds are stored, but are not part of the series.
        self._installation_starts = {
            sensor.address: get_installed_range(sensor)[0] for sensor in filter(has_start, sensors)
        }
        # The end of the last covered or lost range. No position is below the initial value.
        self._series_ends = np.full(MAX_LINK_ADDRESSES, LATEST, np.int64)
        self._waits = StreamWaits(summary)
        # The addresses that deliver nothing until a seal is recorded.
        self._withheld_addresses = {
            each.address for each in sensors if each.is_start_unsealed or has_unsealed_gaps(each)
        }
        # The addresses that may have readings in lost ranges, which no revision has yet.
        self.unchecked_addresses: set[int] = set()
        self.scan_summary()

    def set_edited_sensors(self, sensors: Sequence[SensorInfo]) -> None:
        """Take `sensors`, whose boundaries, seals and revisions must be the previous ones."""
        self.sensors = sensors
        self.unsealed = list(filter(needs_seal, sensors))

    def scan_summary(self) -> None:
        """Take a change of the summary for which there are no records, such as a repair."""
        self._waits.is_stale, series_ends = True, self._series_ends.data
        self.unchecked_addresses.update(self._summary.lost)
        for address, ranges in (*self._summary.covered.items(), *self._summary.lost.items()):
            is_later = ranges and (end := ranges[-1][1]) > series_ends[address]
            if is_later and end > self._installation_starts.get(address, MIN_SECOND):
                series_ends[address] = end
        for address, newest in self._summary.newest.items():
            series_ends[address] = max(series_ends[address], newest.end)

    def note_records(self, records: Iterable[Record]) -> bool:
        """Take records that became durable on a majority. Return whether streams depend on any."""
        series_ends = self._series_ends.data  # Faster than NumPy for single elements.
        is_changed = False
        for record in records:
            if type(record) in _UNSTREAMED_TYPES or (
                type(record) is StateRecord and record.key.startswith(_UNSTREAMED_KEYS)
            ):
                continue
            is_changed = True
            if type(record) is SeriesStart:
                self._waits.release_wait(record.stream_id)
                continue
            if not isinstance(record, (Block, LostRange, NewestReading)):
                self._waits.is_stale = True
                continue
            if record.end <= self._installation_starts.get(record.stream_id, MIN_SECOND):
                continue
            self._waits.release_wait(record.stream_id, record.start)
            if record.end > series_ends[record.stream_id]:
                series_ends[record.stream_id] = record.end
            if (lost := self._summary.lost.get(record.stream_id)) and record.start < lost[-1][1]:
                self.unchecked_addresses.add(record.stream_id)
            elif isinstance(record, Block) and record.end - record.start <= _MAX_CACHED_SECONDS:
                blocks = self._recent_blocks[record.stream_id]
                blocks.append(record)
                del blocks[:-_CACHED_BLOCK_COUNT]
        return is_changed

    def get_series(
        self, address: int, *, is_device_query: bool = False, branch_id: int | None = None
    ) -> StoredSeries:
        """Return the series of `address`, which a sender with a newer inventory may name."""
        if not 0 <= address < len(self.sensors):
            raise UnavailableError(f"its owner's inventory has no address {address} yet")
        sensor, summary, view = self.sensors[address], self._summary, self.view
        if branch_id is not None:
            view = view.isolate_branch(sensor, branch_id)
            summary = view.select_summary(view.stored)
        series = StoredSeries(sensor, summary, view, is_device_query=is_device_query)
        series.hidden_second = self._hidden_seconds.get(address, MAX_SECOND)
        return series

    def has_all_seals(self, configuration: Configuration) -> bool:
        """Return whether `sensors` has every boundary that an owner of the link has sealed.

        `configuration` is this node's. A node that lags, or whose disk is old, can lack some.
        """
        generation = get_sealed_generation(self._summary)
        if self._generation < generation and self.sensors == configuration.links.get(
            self.sensors[0].link
        ):
            self._generation = configuration.generation
        return generation <= self._generation

    def may_serve_rows(self, configuration: Configuration) -> bool:
        """Return whether the rows that depend on a missing seal are known, and withhold those."""
        is_current = self.has_all_seals(configuration)
        seconds = {} if is_current else find_hidden_seconds(self._summary, self._generation)
        self._hidden_seconds = seconds or {}
        return seconds is not None

    def check_next_address(self) -> list[Recovery]:
        """Return the recovery of one of `unchecked_addresses`, if it has any."""
        if (address := self.unchecked_addresses.pop()) >= len(self.sensors):
            return []
        series = self.get_series(address)
        return [Recovery(series.sensor, ranges)] if (ranges := series.list_recoveries()) else []

    def find_first_late_second(self) -> int | None:
        """Return the first lost second of the link that has an excluded reading from a spool."""
        if LATE_UPLOAD_KEY not in self._summary.states:
            return None
        series = (self.get_series(each) for each in self._summary.lost if each < len(self.sensors))
        return min((each.late[0][0] for each in series if each.late), default=None)

    def get_recent_blocks(self, address: int) -> Sequence[Block]:
        """Return the cached blocks of `address` that are wholly in its series."""
        blocks = self._recent_blocks.get(address, [])
        if self._is_withheld(address) or self.sensors[address].is_abandoned:
            return ()
        if (end := self._installation_ends.get(address)) is not None:
            return [block for block in blocks if block.end <= end]
        return blocks

    def get_newest_reading(self, address: int) -> NewestReading | None:
        """Return the last reading of the installation that arrived ahead of its block.

        It can be after `valid_until`, if it was stored before the owner learned of that end and the
        installation has no correction.
        """
        sensor, newest = self.sensors[address], self._summary.newest.get(address)
        start, end = get_installed_range(sensor)
        if newest is None or start <= newest.second < end:
            return newest
        is_late = newest.second >= max(end, sensor.scheduled_start or end)
        return newest if is_late and not sensor.corrections else None

    def get_link_end(self) -> int:
        """Return the end of the newest series."""
        return int(self._series_ends.max())

    def plan_spans(self, request: ReadRequest, *, has_read_quorum: bool = True) -> list[SpanPlan]:
        """Return the state of each span, or raise UnavailableError if one is not yet certain."""
        plans = []
        for address, start, end in request.spans:
            series = self.get_series(
                address, is_device_query=request.is_device_query, branch_id=request.branch_id
            )
            sensor = request.sensors.get(address, series.sensor)
            is_installed = series.start <= start and end <= series.end
            if not is_installed or sensor.corrections != series.sensor.corrections:
                raise UnavailableError(f"the installations of {sensor.sensor_id!r} have changed")
            if not series.is_sealed(start, end):
                raise UnavailableError(f"a change of {sensor.sensor_id!r} is not yet sealed")
            if not has_read_quorum and series.list_unsealed_gaps(start, end):
                raise UnavailableError("a majority of its replicas has not recovered")
            # The sender can have a newer valid range.
            series.sensor = replace(sensor, sealed_gaps=series.sensor.sealed_gaps)
            plans.append(series.plan_span(start, end))
        return plans

    def accepts_poll(self, poll: LinkPoll, configuration: Configuration) -> bool:
        """Return whether this owner has the rows of the revision that `poll` names."""
        return poll.revision == self.revision and self.may_serve_rows(configuration)

    def plan_poll(
        self, poll: LinkPoll, max_rows: int, *, has_read_quorum: bool = True
    ) -> tuple[LinkDelta, list[SpanPlan], int]:
        """Return the cached part of the answer, the spans to read for the rest, and the row count.

        The most delayed sensors come first. The row count exceeds `max_rows` by less than an hour
        of one sensor, plus a row for each position that is LATEST, since all those are resolved.

        Without a read quorum, the summary may lack acknowledged blocks. Then only sealed gaps of an
        abandoned installation are lost, and none is read from before an unverified start.
        """
        positions = unpack_symbols([poll.positions])[: len(self.sensors)]
        ends = self._series_ends[: positions.size].copy()
        delta, plans, row_count = LinkDelta(), [], 0
        for address, end in self._installation_ends.items():
            if address >= positions.size or (position := positions[address]) == MAX_SECOND:
                continue
            sensor, is_superseded = self.sensors[address], address in poll.superseded
            if position != LATEST and (is_superseded or sensor.is_abandoned):
                ends[address] = end
            else:
                stored_end = self.get_series(address).get_stored_end()
                ends[address] = LATEST if stored_end == MIN_SECOND else stored_end
            is_sealed = not (sensor.is_end_unsealed or sensor.is_start_unsealed)
            is_sealed &= address not in self._hidden_seconds
            if is_superseded and is_sealed and position >= end:
                delta.completed.append(address)
        for address, second in self._hidden_seconds.items():
            if address < positions.size and ends[address] > second:
                # An empty block resolves LATEST without a row.
                if positions[address] == LATEST:
                    positions[address] = start = int(ends[address]) - 1
                    delta.blocks.append(Block(address, start, start, b""))
                ends[address] = second
                if second <= positions[address] < MAX_SECOND:
                    position = int(positions[address])
                    delta.waiting[address] = None if position == MIN_SECOND else position
        waiting, addresses = self._waits.split_addresses((positions < ends).nonzero()[0], positions)
        delta.waiting = waiting | delta.waiting if delta.waiting else waiting
        pending = zip(positions[addresses].tolist(), addresses.tolist(), strict=True)
        for position, address in sorted(pending):
            if row_count >= max_rows and position != LATEST:
                delta.has_more = True
                break
            end = int(ends[address])
            start = end - 1 if position == LATEST else position
            if blocks := self._find_cached_blocks(address, start, end):
                delta.blocks += blocks
                stop = blocks[-1].end
            elif plan := self._plan_read(
                delta, (address, start, end), has_read_quorum=has_read_quorum
            ):
                plans.append(plan)
                start, stop = plan.start, plan.end
            else:
                if position == LATEST and address in delta.waiting:
                    delta.blocks.append(Block(address, start, start, b""))  # Sets the position.
                continue
            if (errors := self._summary.time_errors.get(address)) and start < errors[-1].end:
                delta.time_errors += clip_time_errors(errors, start, stop)
            row_count += stop - start
            if address in self._installation_ends:
                delta.has_more |= stop < end or address in poll.superseded
            elif stop < end:
                delta.has_more |= not self._wait_at_gap(delta, address, stop)
        delta.has_more |= bool(delta.completed)
        return delta, plans, row_count

    def select_early_records(
        self, records: Iterable[ValueRecord], positions: bytes, blocks: Iterable[Block]
    ) -> list[ValueRecord]:
        """Return the `records` of the series that follow a gap after `positions` and `blocks`."""
        ends = unpack_symbols([positions])[: len(self.sensors)].tolist()
        for block in blocks:
            ends[block.stream_id] = block.end
        return [
            each
            for each in records
            if (address := each.stream_id) < len(ends)
            and each.end > ends[address] > LATEST
            and each.start >= self._installation_starts.get(address, MIN_SECOND)
            and each.end <= self._installation_ends.get(address, MAX_SECOND)
        ]

    def _plan_read(self, delta: LinkDelta, span: Span, *, has_read_quorum: bool) -> SpanPlan | None:
        """Return the readable prefix of `span`, or record in `delta` why it has none."""
        address, start, end = span
        if self._is_withheld(address):
            delta.waiting[address] = None if start == MIN_SECOND else start
            return None
        series = self.get_series(address)
        start = series.clamp_to_start(start)
        if start >= end:
            delta.blocks.append(Block(address, end, end, b""))  # Only advances the position.
            return None
        plan = series.plan_span(
            start, min(end, (start // _CATCH_UP_SECONDS + 1) * _CATCH_UP_SECONDS)
        )
        blocking = plan.undecoded
        if series.sensor.is_abandoned and not has_read_quorum:
            blocking = series.list_unsealed_gaps(plan.start, plan.end)
        blocking = sorted([*blocking[:1], *series.list_recoveries(plan.start, plan.end)[:1]])
        if not blocking:
            return plan
        if blocking[0][0] > start:
            return series.plan_span(start, blocking[0][0])
        delta.waiting[address] = None if start == MIN_SECOND else start
        if not series.sensor.is_abandoned:
            self._waits.add_wait(address, span[1], start)
        return None

    def _wait_at_gap(self, delta: LinkDelta, address: int, second: int) -> bool:
        """Record in `delta` that `second`, which follows its rows, is undecoded, if it is."""
        start = self._summary.series_starts.get(address, MAX_SECOND)
        if is_gap := start <= second and self._waits.is_missing(address, second):
            delta.waiting[address] = second
            self._waits.add_wait(address, second, second)
        return is_gap

    def _is_withheld(self, address: int) -> bool:
        return address in self._withheld_addresses or address in self.view.provisional

    def _find_cached_blocks(self, address: int, start: int, end: int) -> list[Block]:
        blocks: list[Block] = []
        for block in sorted(self.get_recent_blocks(address), key=attrgetter("start")):
            if block.start < start < block.end:
                symbols = unpack_symbols([block.payload])[start - block.start :]
                block = Block(address, start, block.end, pack_symbols(symbols))
            if block.start == start and block.end <= end:
                blocks.append(block)
                start = block.end
        return blocks
