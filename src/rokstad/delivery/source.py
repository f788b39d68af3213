"""The owner's side of streams: what the majority-durable summary of a link allows it to serve."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.collector.backlog_guard import decode_unverified_starts
from rokstad.collector.inventory_guard import collect_ends, decode_ends, get_saved_ends
from rokstad.delivery.cursor import LATEST
from rokstad.delivery.messages import LinkDelta, LinkPoll, Span
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, SensorInfo
from rokstad.protocol.records import (
    DEFERRED_BACKLOGS_KEY,
    Block,
    LinkSummary,
    LostRange,
    NewestReading,
    Record,
)
from rokstad.series.register import get_installed_range
from rokstad.series.stored import SpanPlan, StoredSeries
from rokstad.storage.summary import get_horizon

# Streams that keep up are served from each sensor's newest blocks, with no disk read.
_CACHED_BLOCK_COUNT = 3
_MAX_CACHED_SECONDS = 600
# A stream that is catching up reads a sensor up to the next multiple, as the archive stores it.
_CATCH_UP_SECONDS = 3600


class LinkSource:
    """Plans the reads of one owned link. It does no I/O.

    The caller keeps `summary` current, and passes each record that it merged to `note_records`.
    `sensors` is the inventory with which the link is being collected.
    """

    def __init__(self, summary: LinkSummary, sensors: Sequence[SensorInfo]) -> None:
        self.sensors = sensors
        self._summary = summary
        self._recent_blocks: dict[int, list[Block]] = defaultdict(list)
        self._installation_ends = {
            sensor.address: sensor.valid_until
            for sensor in sensors
            if sensor.valid_until is not None
        }
        # A device's readings before these seconds are stored, but are not part of the series.
        self._installation_starts = {
            sensor.address: sensor.valid_from for sensor in sensors if sensor.valid_from is not None
        }
        # The end of the last covered or lost range. No position is below the initial value.
        self._series_ends = np.full(MAX_LINK_ADDRESSES, LATEST, np.int64)
        # By address: a second at which a stream waits. Newest readings leave one in every series
        # of a backlog, and few of those change between two polls.
        self._undecoded_seconds: dict[int, int] = {}
        # A value of `ENDS_KEY`, and the result of `find_hidden_ends` for it.
        self._hidden_ends: tuple[bytes, dict[int, int]] = b"", {}
        self.scan_summary()

    def scan_summary(self) -> None:
        """Take a change of the summary for which there are no records, such as a repair."""
        self._undecoded_seconds.clear()
        for address, ranges in (*self._summary.covered.items(), *self._summary.lost.items()):
            if ranges and ranges[-1][1] > self._installation_starts.get(address, MIN_SECOND):
                self._series_ends[address] = max(self._series_ends[address], ranges[-1][1])
        for address, newest in self._summary.newest.items():
            self._series_ends[address] = max(self._series_ends[address], newest.end)

    def note_records(self, records: Iterable[Record]) -> None:
        """Take records that became durable on a majority."""
        series_ends = self._series_ends.data  # Faster than NumPy for single elements.
        for record in records:
            if not isinstance(record, (Block, LostRange, NewestReading)):
                self._undecoded_seconds.clear()
                continue
            if record.end <= self._installation_starts.get(record.address, MIN_SECOND):
                continue
            self._undecoded_seconds.pop(record.address, None)
            if record.end > series_ends[record.address]:
                series_ends[record.address] = record.end
            if isinstance(record, Block) and record.end - record.start <= _MAX_CACHED_SECONDS:
                blocks = self._recent_blocks[record.address]
                blocks.append(record)
                del blocks[:-_CACHED_BLOCK_COUNT]

    def get_series(self, address: int) -> StoredSeries:
        """Return the series of `address`, which a sender with a newer inventory may name."""
        if not 0 <= address < len(self.sensors):
            raise UnavailableError(f"its owner's inventory has no address {address} yet")
        return StoredSeries(self.sensors[address], self._summary)

    def list_extensible_installations(self) -> list[SensorInfo]:
        """Return the installations that have a `valid_until`, but no redated or final end."""
        ended = map(self.get_series, self._installation_ends)
        return [series.sensor for series in ended if series.is_extensible]

    def find_hidden_ends(self) -> dict[int, int]:
        """Return, by address, the ends that a gateway has shown to precede the inventory's."""
        if (value := get_saved_ends(self._summary)) != self._hidden_ends[0]:
            ends = decode_ends(value).list_new_ends(collect_ends(self.sensors))
            self._hidden_ends = value, ends
        return self._hidden_ends[1]

    def has_unverified_prefix(self, address: int, start: int, end: int = MAX_SECOND) -> bool:
        """Return whether `[start, end)` has seconds before a first sample that a loss preceded.

        An absent replica may hold readings of an earlier flash for them.
        """
        saved = self._summary.states.get(DEFERRED_BACKLOGS_KEY)
        first_sample = self._summary.series_starts.get(address)
        if saved is None or first_sample is None:
            return False
        valid_from, _ = get_installed_range(self.sensors[address])
        is_prefix = max(start, valid_from, get_horizon(self._summary)) < min(first_sample, end)
        return is_prefix and address in decode_unverified_starts(saved.value)

    def get_recent_blocks(self, address: int) -> Sequence[Block]:
        """Return the cached blocks of `address`."""
        return self._recent_blocks.get(address, ())

    def get_newest_reading(self, address: int) -> NewestReading | None:
        """Return the last reading of the installation that arrived ahead of its block.

        It is after `valid_until` if it was stored before the owner learned of that end.
        """
        start, _ = get_installed_range(self.sensors[address])
        newest = self._summary.newest.get(address)
        return newest if newest and start <= newest.second else None

    def get_link_end(self) -> int:
        """Return the end of the newest series."""
        return int(self._series_ends.max())

    def plan_span(self, span: Span) -> SpanPlan:
        """Return the state of the seconds of `span`."""
        address, start, end = span
        return self.get_series(address).plan_span(start, end)

    def plan_poll(
        self, poll: LinkPoll, max_rows: int, *, has_read_quorum: bool = True
    ) -> tuple[LinkDelta, list[SpanPlan], int]:
        """Return the cached part of the answer, the spans to read for the rest, and the row count.

        The most delayed sensors come first. The row count exceeds `max_rows` by less than an hour
        of one sensor, plus a row for each position that is LATEST, since all those are resolved.

        Without a read quorum, the summary may lack acknowledged blocks. Then an installation is
        complete only at a redated or final end, an abandoned one has no lost seconds, and none is
        read beyond a hidden end or from before an unverified start. An extensible one is complete
        only for a predecessor check.
        """
        positions = unpack_symbols([poll.positions])[: len(self.sensors)]
        ends = self._series_ends[: positions.size].copy()
        delta, plans, row_count = LinkDelta(), [], 0
        for address, end in self._installation_ends.items():
            if address >= positions.size:
                continue
            series = self.get_series(address)
            ends[address] = min(ends[address], series.final_end)
            if positions[address] == LATEST:
                continue
            if address in poll.superseded and series.is_extensible:
                # An absent replica may have a final end that excludes the later readings.
                ends[address] = end
                # Nothing is collected beyond `end`, and no final end follows before a recovery.
                is_passed = positions[address] >= max(end, series.get_stored_end())
                if poll.is_predecessor_check and is_passed and not has_read_quorum:
                    delta.completed.append(address)
                continue
            # Unlike a block, a newest reading after the end extends only a retired series.
            ends[address] = min(ends[address], max(end, series.get_stored_end()))
            if series.sensor.is_end_redated:
                ends[address] = end
            elif address in poll.superseded or self.sensors[address].is_abandoned:
                ends[address] = max(end, ends[address])
            is_end_known = (
                has_read_quorum
                or series.sensor.is_end_redated
                or positions[address] >= series.final_end
            )
            if address in poll.superseded and is_end_known and positions[address] >= ends[address]:
                delta.completed.append(address)
        if not has_read_quorum and (hidden_ends := self.find_hidden_ends()):
            delta.completed = [each for each in delta.completed if each not in hidden_ends]
            for address in hidden_ends.keys() & range(ends.size):
                ends[address] = min(ends[address], hidden_ends[address])
        addresses = np.flatnonzero(positions < ends)
        pending = zip(positions[addresses].tolist(), addresses.tolist(), strict=True)
        for position, address in sorted(pending):
            if row_count >= max_rows and position != LATEST:
                delta.has_more = True
                break
            if self._undecoded_seconds.get(address) == position:
                delta.waiting[address] = position
                continue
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
            row_count += stop - start
            delta.has_more |= stop < end or address in poll.superseded
        delta.has_more |= bool(delta.completed)
        return delta, plans, row_count

    def _plan_read(self, delta: LinkDelta, span: Span, *, has_read_quorum: bool) -> SpanPlan | None:
        """Return the readable prefix of `span`, or record in `delta` why it has none."""
        address, start, end = span
        series = self.get_series(address)
        first = series.get_start()
        if first is not None and start < first and series.may_start_earlier():
            delta.waiting[address] = None
            return None
        if not has_read_quorum and self.has_unverified_prefix(address, start):
            delta.waiting[address] = None if start == MIN_SECOND else start
            return None
        start = max(start, get_horizon(self._summary) if first is None else first)
        if start >= end:
            delta.blocks.append(Block(address, end, end, b""))  # Only advances the position.
            return None
        plan = series.plan_span(
            start, min(end, (start // _CATCH_UP_SECONDS + 1) * _CATCH_UP_SECONDS)
        )
        is_loss_final = has_read_quorum and not series.sensor.is_end_provisional
        blocking = (
            plan.uncovered if series.sensor.is_abandoned and not is_loss_final else plan.undecoded
        )
        if not blocking:
            return plan
        if blocking[0][0] > start:
            return series.plan_span(start, blocking[0][0])
        delta.waiting[address] = None if start == MIN_SECOND else start
        if start != MIN_SECOND and not series.sensor.is_abandoned:
            self._undecoded_seconds[address] = start
        return None

    def _find_cached_blocks(self, address: int, start: int, end: int) -> list[Block]:
        blocks = []
        for block in self._recent_blocks.get(address, ()):
            if block.start < start < block.end:
                symbols = unpack_symbols([block.payload])[start - block.start :]
                block = Block(address, start, block.end, pack_symbols(symbols))
            if block.start == start and block.end <= end:
                blocks.append(block)
                start = block.end
        return blocks
