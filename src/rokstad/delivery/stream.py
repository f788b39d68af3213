"""The consumer's side of an ordered stream: its positions, polls and checkpoints. No I/O.

A position advances only together with the batch that holds the readings before it, so the cursor
of a batch resumes the stream with no gap or repeat.
"""

from bisect import insort
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain, islice
from operator import attrgetter

import numpy as np
import pyarrow as pa

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.batches import (
    DEFAULT_ROW_OPTIONS,
    RowOptions,
    Run,
    build_reading_batch,
    expand_time_errors,
)
from rokstad.delivery.computed_rows import convert_rows
from rokstad.delivery.computed_stream import ComputedSeries, ComputedStream
from rokstad.delivery.cursor import LATEST, Cursor, encode_cursor
from rokstad.delivery.messages import LinkDelta, LinkPoll
from rokstad.delivery.packed_readings import PACKED_SCHEMA, pack_blocks
from rokstad.delivery.positions import StreamPositions
from rokstad.delivery.selection import Catalog, group_addresses
from rokstad.delivery.sparse_rows import build_sparse_batch
from rokstad.delivery.times import (
    MAX_SECOND,
    MIN_SECOND,
    convert_optional_second,
    convert_to_datetime,
)
from rokstad.delivery.views import ChangedRange, Checkpoint, WaitingSensor
from rokstad.errors import UnavailableError
from rokstad.formulas.register import get_formula_index
from rokstad.formulas.rows import Rows
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range, add_range, add_ranges
from rokstad.protocol.records import Block, TimeErrorRange
from rokstad.series.register import find_changed_ranges
from rokstad.storage.coverage import clip_ranges

MAX_LISTED_WAITING = 100


class OrderedStream:
    """The state of one stream, for one generation of the inventory.

    After a change of the inventory, build a new stream from `get_cursor()`. At most one poll per
    link may be outstanding.
    """

    def __init__(self, cursor: Cursor, catalog: Catalog) -> None:
        self.catalog = catalog
        self._positions = StreamPositions(cursor, catalog)
        self._start, self._is_live = cursor.start, cursor.is_live or cursor.start == LATEST
        self._max_entry_age = cursor.max_entry_age
        # Rows before this second that a write adds are skipped, and announced as changed.
        self.first_entry_second = MIN_SECOND
        self._computed = ComputedStream(
            catalog.links, self._list_computed_series(), cursor.request_second or MAX_SECOND
        )
        # By link: the addresses whose rows are computed here, and not asked of its owner.
        self._computed_addresses = {
            link: np.array(addresses)
            for link, addresses in group_addresses(e.sensor for e in self._computed.series).items()
        }
        # The links that have a selected sensor, or an input of one.
        self.links = list(self._positions.seconds | self._computed.links)
        self._entry_revisions = {
            link: None if cursor.generation is None else cursor.entry_revisions.get(link, 0)
            for link in self.links
        }
        # Only the next checkpoint lists them, since its cursor has the new revision.
        self._changed_ranges = self._list_corrected_ranges(cursor)
        # By link: the addresses whose position in the outstanding poll is LATEST.
        self._latest_addresses: dict[str, list[int]] = {}
        # By link: `LinkDelta.waiting` of the last answer.
        self._waiting: dict[str, dict[int, int | None]] = {
            link: {} for link in self._positions.seconds
        }
        # By polled link: `LinkPoll.known_version`. Only an answer has changed its positions since.
        self._versions: dict[str, int | None] = {}

    @property
    def has_ready_rows(self) -> bool:
        """Whether `apply_deltas` can return rows without a further answer."""
        return self._computed.has_ready_rows

    @property
    def has_changed_ranges(self) -> bool:
        """Whether the next checkpoint announces a change."""
        return bool(self._changed_ranges)

    def copy_waiting_sensors(self, previous: "OrderedStream") -> None:
        """Take the waits of `previous` at unchanged positions, until their owners answer again."""
        for link in self._waiting.keys() & previous._waiting.keys():
            old, new = previous._positions.seconds[link], self._positions.seconds[link]
            self._waiting[link] = {
                address: second
                for address, second in previous._waiting[link].items()
                if address < new.size and old[address] == new[address] < MAX_SECOND
            } | self._waiting[link]

    def count_positions(self) -> int:
        """Return the number of positions in the polls of all links."""
        return sum(len(self.catalog.links[link]) for link in self.links)

    def build_poll(self, link: str) -> LinkPoll:
        """Return the request for the next readings of `link`."""
        revision, version = self.catalog.link_revisions[link], self._versions.setdefault(link, None)
        poll = LinkPoll(b"", set(), revision, version, self._entry_revisions[link])
        if (seconds := self._get_stored_positions(link)) is not None:
            self._latest_addresses[link] = (seconds == LATEST).nonzero()[0].tolist()
            poll.positions = pack_symbols(seconds)
            poll.superseded = self._positions.superseded[link].copy()
        self._computed.add_inputs(link, poll, seconds)
        return poll

    def apply_deltas(
        self, deltas: Mapping[str, LinkDelta], options: RowOptions = DEFAULT_ROW_OPTIONS
    ) -> pa.RecordBatch:
        """Advance by the answers to the outstanding polls, and return their readings."""
        ranges: dict[str, list[TimeErrorRange]] = {}
        parts: list[tuple[SensorInfo, Rows]] = []
        for link, delta in deltas.items():
            if delta.is_unchanged:
                continue
            sensors, self._entry_revisions[link] = self.catalog.links[link], delta.entry_revision
            if delta.changes:
                self._announce_entries(link, delta.changes)
            self._computed.apply_inputs(link, delta)
            for each in delta.time_errors:
                sensor_id = sensors[each.stream_id].sensor_id
                insort(ranges.setdefault(sensor_id, []), each, key=attrgetter("start"))
            for block in (each for each in delta.entries if each.payload):
                seconds, values = block.unpack_rows()
                rows = Rows(seconds, values, 0.0, np.zeros(seconds.size, np.int8))
                position = self._positions.seconds[link][block.stream_id]
                if (rows := rows.clip_rows(position, MAX_SECOND)).seconds.size:
                    parts.append((sensors[block.stream_id], rows))
        runs, payloads = self.advance_positions(deltas)
        if self._computed.has_ready_rows:
            parts += self._compute_rows(options)
        sensors, sparse = [each[0] for each in parts], None
        if parts:
            sparse = convert_rows([each[1] for each in parts])
        if options.schema is PACKED_SCHEMA:
            return pack_blocks(runs, payloads, ranges, sensors, sparse)
        time_errors = expand_time_errors(runs, ranges)
        batch = build_reading_batch(runs, unpack_symbols(payloads), options, time_errors)
        if sparse is None:
            return batch
        return pa.concat_batches([batch, build_sparse_batch(sensors, sparse, options)])

    def advance_positions(self, deltas: Mapping[str, LinkDelta]) -> tuple[list[Run], list[bytes]]:
        """Advance the stored series, and return the run and the payload of each radio block."""
        runs: list[Run] = []
        payloads = []
        for link, delta in deltas.items():
            if delta.is_unchanged:
                continue
            if link in self._versions:
                self._versions[link] = None if delta.has_more else delta.version
            if delta.completed or self._latest_addresses.get(link):
                self._versions.clear()  # Another installation can be on any link.
            if (seconds := self._positions.seconds.get(link)) is None:
                continue
            sensors, self._waiting[link] = self.catalog.links[link], delta.waiting
            for entries in delta.entries:
                seconds[entries.stream_id] = max(seconds[entries.stream_id], entries.end)
            for block in delta.blocks:
                seconds[block.stream_id] = block.end
                if block.start < block.end:
                    runs.append((sensors[block.stream_id], block.start, block.end - block.start))
                    payloads.append(block.payload)
            for address in delta.completed:
                self._positions.complete_installation(sensors[address])
                delta.waiting.pop(address, None)
            for address in self._latest_addresses.pop(link, ()):
                if seconds[address] == LATEST:
                    self._positions.skip_empty_installation(sensors[address])
                elif seconds[address] < MAX_SECOND:
                    self._positions.locate_resolved_position(sensors[address])
                if seconds[address] == MAX_SECOND:
                    delta.waiting.pop(address, None)
        return runs, payloads

    def list_unresolved_links(self) -> list[str]:
        """Return the links that must answer before no position is LATEST."""
        inputs = self._computed.list_unresolved_links()
        return [
            link
            for link in self.links
            if link in inputs
            or ((seconds := self._get_stored_positions(link)) is not None and LATEST in seconds)
        ]

    def resolve_positions(self, link: str, delta: LinkDelta, max_second: int = MAX_SECOND) -> None:
        """Set each position LATEST to its first reading in `delta`, or an earlier `max_second`."""
        starts = {each.stream_id: min(each.start, max_second) for each in reversed(delta.blocks)}
        self._set_latest_positions(link, starts, delta.waiting)
        if self._entry_revisions[link] is None:
            self._entry_revisions[link] = delta.entry_revision
        if delta.inputs:
            starts = {each.stream_id: each.start for each in reversed(delta.inputs.blocks)}
            self._resolve_inputs(link, starts, max_second)

    def skip_scheduled_installations(self, link: str, second: int) -> None:
        """Resolve LATEST before the installations on `link` that start after `second`."""
        self._positions.skip_scheduled_installations(link, second)

    def resolve_from_ends(self, link: str, ends: Sequence[int]) -> None:
        """Set each position LATEST of `link` to the second before its end, by address."""
        self.build_poll(link)
        starts = {address: end - 1 for address, end in enumerate(ends) if end > MIN_SECOND}
        self._set_latest_positions(link, starts, {})
        self._resolve_inputs(link, starts, MAX_SECOND)

    def _set_latest_positions(
        self, link: str, starts: Mapping[int, int], waiting: dict[int, int | None]
    ) -> None:
        addresses = starts.keys() & self._latest_addresses.get(link, ())
        blocks = [Block(address, starts[address], starts[address], b"") for address in addresses]
        self.advance_positions({link: LinkDelta(blocks, waiting)})

    def get_cursor(self) -> Cursor:
        """Return the position after the last batch."""
        revisions = {link: each for link, each in self._entry_revisions.items() if each != 0}
        cursor = self._positions.build_cursor()
        return replace(
            cursor,
            entry_revisions=revisions,
            is_live=self._is_live,
            max_entry_age=self._max_entry_age,
        )

    def build_checkpoint(self, unavailable_links: Iterable[str] = ()) -> Checkpoint:
        """Return the cursor and the sensors at which the stream is waiting."""
        # A quarter of a fleet can be waiting, so only the listed sensors are looked up.
        waits = (
            (self.catalog.links[link][address].sensor_id, second)
            for link, seconds in self._waiting.items()
            for address, second in seconds.items()
        )
        other_waits: dict[str, int | None] = {}
        for link, addresses in self._positions.superseded.items():
            for address in addresses - self._waiting[link].keys() if addresses else ():
                position = int(self._positions.seconds[link][address])
                sensor_id = self.catalog.links[link][address].sensor_id
                other_waits[sensor_id] = position if position > MIN_SECOND else None
        other_waits |= self._positions.suspended
        for series, second in self._computed.find_waiting_series().items():
            other_waits[series.sensor.sensor_id] = second if second > MIN_SECOND + 1 else None
        waiting_count = sum(map(len, self._waiting.values())) + len(other_waits)
        listed = [
            WaitingSensor(sensor_id, convert_optional_second(second))
            for sensor_id, second in islice(chain(waits, other_waits.items()), MAX_LISTED_WAITING)
        ]
        cursor = encode_cursor(self.get_cursor())
        # A link whose selected sensors are all being read on other links delays nothing.
        needed = [
            link
            for link in unavailable_links
            if self._computed.is_read(link)
            or ((each := self._get_stored_positions(link)) is not None and each.min() < MAX_SECOND)
        ]
        changed, self._changed_ranges = self._changed_ranges, []
        revision = self.catalog.revision + sum(filter(None, self._entry_revisions.values()))
        return Checkpoint(cursor, waiting_count, listed, sorted(needed), revision, changed)

    def _get_stored_positions(self, link: str) -> IntArray | None:
        """Return the positions of the sensors of `link` whose rows its owner supplies."""
        seconds = self._positions.seconds.get(link)
        if seconds is not None and (addresses := self._computed_addresses.get(link)) is not None:
            if addresses.size == seconds.size:
                return None
            seconds = seconds.copy()
            seconds[addresses] = MAX_SECOND
        return seconds

    def _list_computed_series(self) -> Iterator[ComputedSeries]:
        """Yield the selected installations that have a formula. Only those being read advance."""
        for sensor in self._positions.list_selected(get_formula_index(self.catalog.links).computed):
            seconds = self._positions.seconds[sensor.link]
            if self._is_live and seconds[sensor.address] == MIN_SECOND:
                seconds[sensor.address] = LATEST
            yield ComputedSeries(sensor, int(seconds[sensor.address]))

    def _resolve_inputs(self, link: str, starts: Mapping[int, int], max_second: int) -> None:
        if link in self._computed.links:
            for series in self._computed.resolve_inputs(link, starts, max_second):
                self._positions.seconds[series.sensor.link][series.sensor.address] = series.position

    def _compute_rows(self, options: RowOptions) -> list[tuple[SensorInfo, Rows]]:
        parts, positions = [], self._positions
        has_bounds = "error_bound" in options.schema.names
        for run in self._computed.compute_runs(options.annotations, has_bounds=has_bounds):
            series, sensor, rows = run.series, run.series.sensor, run.rows
            if series.position == MAX_SECOND:
                continue
            positions.seconds[sensor.link][sensor.address] = series.position
            if rows.seconds.size:
                parts.append((sensor, rows))
            if series.piece is None and sensor.address in positions.superseded[sensor.link]:
                self._continue_with_successor(series)
        return parts

    def _continue_with_successor(self, series: ComputedSeries) -> None:
        sensor, seconds = series.sensor, self._positions.seconds
        seconds[sensor.link][sensor.address] = max(
            series.position, sensor.valid_until or MIN_SECOND
        )
        self._positions.complete_installation(sensor)
        self._versions.clear()
        for each in self._computed.series:
            if each.sensor.sensor_id == sensor.sensor_id:
                self._computed.seek_series(
                    each, int(seconds[each.sensor.link][each.sensor.address])
                )

    def _announce_entries(self, link: str, changes: Mapping[str, Sequence[Range]]) -> None:
        """List the changed seconds that the stream has passed. The others will be rows."""
        sensors = self.catalog.links[link]
        stored = (each for each in sensors if each.sensor_id in changes and not each.formulas)
        changed: dict[str, list[Range]] = {}
        for sensor in self._positions.list_selected(stored):
            changed[sensor.sensor_id] = ranges = [*changes[sensor.sensor_id]]
            self._skip_old_rows(sensor, ranges)
        for series, ranges in self._computed.apply_changes(changes).items():
            has_radio_input = any(has_radio(each.source.sensor) for each in series.readers)
            position = None if has_radio_input else self._skip_old_rows(series.sensor, ranges)
            if position is not None:
                self._computed.seek_series(series, position)
            add_ranges(changed.setdefault(series.sensor.sensor_id, []), ranges)
        for sensor_id, ranges in changed.items():
            position = self._positions.get_position(sensor_id)
            self._changed_ranges += _describe_ranges(
                {sensor_id: clip_ranges(ranges, self._start, position)}
            )

    def _skip_old_rows(self, sensor: SensorInfo, ranges: list[Range]) -> int | None:
        """Pass the old part of the written `ranges`, add that to them, and return the position."""
        seconds = self._positions.seconds[sensor.link]
        position, end = int(seconds[sensor.address]), min(ranges[-1][1], self.first_entry_second)
        if not (LATEST < position < end and ranges[0][0] < end):
            return None
        add_range(ranges, position, end)
        seconds[sensor.address] = end
        return end

    def _list_corrected_ranges(self, cursor: Cursor) -> list[ChangedRange]:
        """Return the selected rows that may differ from those of the revision of `cursor`."""
        catalog = self.catalog
        if cursor.generation is None or cursor.revision == catalog.revision:
            return []
        if cursor.revision > catalog.revision:
            raise UnavailableError(
                f"the cursor has revision {cursor.revision} of the register, and this node has "
                f"only {catalog.revision}"
            )
        if cursor.revision < catalog.restore_revision:
            return [ChangedRange(None, None, None)]
        changed = find_changed_ranges(
            catalog.select_installations(cursor.selection), cursor.revision
        )
        inputs = find_changed_ranges(self._computed.list_inputs(), cursor.revision)
        for series, ranges in self._computed.map_changes(inputs).items():
            add_ranges(changed.setdefault(series.sensor.sensor_id, []), ranges)
        return _describe_ranges(changed)


def _describe_ranges(changed: Mapping[str, Iterable[Range]]) -> list[ChangedRange]:
    return [
        ChangedRange(
            sensor_id,
            convert_to_datetime(start),
            None if end == MAX_SECOND else convert_to_datetime(end),
        )
        for sensor_id, ranges in changed.items()
        for start, end in ranges
    ]
