"""The rows of computed sensors in time order, from polls of their inputs' owners. No I/O.

Only a series' position has to be saved: it reads its inputs again from there. Each series has its
own position in each input, so one that waits delays no other that shares an input.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.cursor import LATEST
from rokstad.delivery.input_chunks import Chunk, Task, compute_tasks
from rokstad.delivery.messages import EntryBlock, LinkDelta, LinkPoll
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.formulas.register import Piece, get_formula_index
from rokstad.formulas.rows import EMPTY_ROWS, Rows
from rokstad.protocol.inventory import SensorInfo, has_radio, is_radio_link
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.records import Block
from rokstad.series.register import has_end

# An input is read ahead of its series by an equal share of this many seconds, within two limits.
_SHARED_LOOKAHEAD_SECONDS = 4_000_000
_MIN_LOOKAHEAD_SECONDS, _MAX_LOOKAHEAD_SECONDS = 300, 50_000
# One call computes about this many rows, and counts each series as so many more.
_MAX_COMPUTED_ROWS, _SERIES_ROWS = 200_000, 100

_get_end = attrgetter("end")


@dataclass(slots=True, eq=False)
class ComputedSeries:
    """An installation's rows from `position`, which can be LATEST, until second `end`."""

    sensor: SensorInfo
    # The second after its last row.
    position: int
    end: int = MAX_SECOND
    # No row is in `[position, scanned_end)`, unless an entry is written there.
    scanned_end: int = MIN_SECOND
    # The piece that is being read, which is None after the last.
    piece: Piece | None = None
    readers: list["_Reader"] = field(default_factory=list)


class ComputedRun(NamedTuple):
    """All rows of `series` in `[start, end)`. `inputs` has the chunks of each."""

    series: ComputedSeries
    start: int
    end: int
    rows: Rows
    has_invalid_input: bool
    inputs: list[list[Chunk]]


@dataclass(slots=True, eq=False)
class _Input:
    sensor: SensorInfo
    readers: dict["_Reader", None] = field(default_factory=dict)
    # The end of the last answer. The next poll is for the readers after it, if there are any.
    answered_end: int = MAX_SECOND


@dataclass(slots=True, eq=False)
class _Reader:
    """`chunks` has all rows that `series` needs of `source` before second `end`."""

    series: ComputedSeries
    source: _Input
    max_age: int
    end: int
    chunks: list[Chunk] = field(default_factory=list)
    # It takes no further rows from this second on, until its series has advanced.
    pause_second: int = MAX_SECOND


@dataclass(slots=True)
class _Link:
    # By address, the position of the last poll, or after its answer.
    polled: IntArray
    # Whether no answer has come since a position was last changed by anything but an answer.
    has_moved: bool = True
    # Whether the last poll has asked for the inputs as selected sensors.
    is_shared: bool = False
    inputs: dict[int, _Input] = field(default_factory=dict)
    # The inputs whose element of `polled` may have to change.
    outdated: set[_Input] = field(default_factory=set)
    # The polled installations that have an end, up to which every second has a state.
    ending_addresses: set[int] = field(default_factory=set)
    waiting: dict[int, int | None] = field(default_factory=dict)


class ComputedStream:
    """Computes `series`. At most one poll per link may be outstanding.

    A position LATEST refers to the formula that is in force at the Unix second `now`.
    """

    def __init__(
        self,
        inventory: Mapping[str, Sequence[SensorInfo]],
        series: Iterable[ComputedSeries],
        now: int,
    ) -> None:
        self._index, self._now = get_formula_index(inventory), now
        self.series = list(series)
        # Every link of an input of any time, since a change of its entries must be announced.
        self.links: dict[str, _Link] = {}
        self._dependants: dict[str, dict[ComputedSeries, None]] = defaultdict(dict)
        self._ready: dict[ComputedSeries, None] = {}
        self._unresolved: dict[ComputedSeries, None] = {}
        for each in self.series:
            for piece in self._index.list_pieces(each.sensor):
                for sensor, _ in piece.inputs:
                    self._add_input(sensor, len(inventory[sensor.link]))
                    self._dependants[sensor.sensor_id][each] = None
        input_count = sum(len(link.inputs) for link in self.links.values())
        share = _SHARED_LOOKAHEAD_SECONDS // max(input_count, 1)
        self._lookahead_seconds = min(max(share, _MIN_LOOKAHEAD_SECONDS), _MAX_LOOKAHEAD_SECONDS)
        for each in self.series:
            self.seek_series(each, each.position)

    @property
    def has_ready_rows(self) -> bool:
        """Whether `compute_runs` has work without a further answer."""
        return bool(self._ready)

    def seek_series(self, series: ComputedSeries, position: int) -> None:
        """Continue `series` at `position`, with inputs that are read again."""
        series.position = series.scanned_end = position
        pieces = self._index.list_pieces(series.sensor)
        if position == LATEST and pieces:
            begun = [each for each in pieces if each.start <= self._now]
            self._unresolved[series] = None
            self._begin_piece(series, begun[-1] if begun else pieces[0])
        else:
            self._unresolved.pop(series, None)
            series.position = series.scanned_end = max(position, MIN_SECOND)
            self._select_piece(series)

    def add_inputs(self, link: str, poll: LinkPoll, positions: IntArray | None = None) -> None:
        """Add the positions of the inputs on `link` to `poll`, unless its `positions` have them."""
        if (state := self.links.get(link)) is None:
            return
        state.outdated = {each for each in state.outdated if self._update_position(state, each)}
        if state.has_moved:
            poll.known_version = None
        # A stream of both the gauges and their calibrations gets each block once.
        state.is_shared = (
            positions is not None
            and is_radio_link(link)
            and not (state.ending_addresses or self._unresolved)
            and not ((state.polled != positions) & (state.polled < MAX_SECOND)).any()
        )
        if state.is_shared:
            return
        poll.input_positions = pack_symbols(state.polled)
        poll.ending_inputs = state.ending_addresses.copy()

    def apply_inputs(self, link: str, delta: LinkDelta) -> None:
        """Take the answer to the outstanding poll of `link`."""
        if (state := self.links.get(link)) is None:
            return
        chunks = defaultdict[int, list[Chunk]](list)
        delta = delta if state.is_shared else delta.inputs or LinkDelta()
        state.waiting, state.has_moved, polled = delta.waiting, False, state.polled.data
        records: list[EntryBlock | Block] = [*delta.entries, *delta.blocks]
        for record in records:
            if polled[address := record.stream_id] < MAX_SECOND:
                chunks[address].append(Chunk(state.inputs[address].sensor, record))
        for error in sorted(delta.time_errors, key=attrgetter("start")):
            for chunk in chunks.get(error.stream_id, ()):
                chunk.time_errors = [*chunk.time_errors, error]
        if self._unresolved:
            addresses = (state.polled == LATEST).nonzero()[0].tolist()
            starts = {each: chunks[each][0].record.start for each in addresses if each in chunks}
            self.resolve_inputs(link, starts)
        for address, added in chunks.items():
            if (position := polled[address]) != LATEST:
                end = added[-1].record.end
                if not self._add_chunks(state.inputs[address], (position, end), added):
                    state.outdated.add(state.inputs[address])
                polled[address] = end

    def resolve_inputs(
        self, link: str, starts: Mapping[int, int], max_second: int = MAX_SECOND
    ) -> list[ComputedSeries]:
        """Take the newest second of each input of `link` that was polled at LATEST, if it has any.

        Return the series whose position that has resolved. With `max_second`, none waits for
        another link, or starts later.
        """
        state, answered = self.links[link], dict[ComputedSeries, None]()
        for address in (state.polled == LATEST).nonzero()[0].tolist():
            state.outdated.add(state.inputs[address])
            for reader in state.inputs[address].readers:
                if reader.end == LATEST:
                    reader.end = starts.get(address, MIN_SECOND)
                    answered[reader.series] = None
        for series in answered:
            if max_second < MAX_SECOND or all(each.end != LATEST for each in series.readers):
                known = [each for each in series.readers if each.end > MIN_SECOND]
                radio_ends = [each.end for each in known if has_radio(each.source.sensor)]
                # MIN_SECOND would mean that the sensor was added after the stream had begun.
                start = max(series.piece.start if series.piece else MIN_SECOND, MIN_SECOND + 1)
                empty_second = start if max_second == MAX_SECOND else max_second
                newest = max((each.end for each in known), default=empty_second)
                self.seek_series(series, min(max_second, *(radio_ends or [newest])))
        return [each for each in answered if each.position != LATEST]

    def list_unresolved_links(self) -> set[str]:
        """Return the links that must answer before no position is LATEST."""
        readers = (each for series in self._unresolved for each in series.readers)
        return {each.source.sensor.link for each in readers if each.end == LATEST}

    def map_changes(
        self, changes: Mapping[str, Sequence[Range]]
    ) -> dict[ComputedSeries, list[Range]]:
        """Return the seconds of each series that can depend on ranges of inputs, given by id."""
        mapped: dict[ComputedSeries, list[Range]] = defaultdict(list)
        for sensor_id, ranges in changes.items():
            for series in self._dependants.get(sensor_id, ()):
                pieces = self._index.list_pieces(series.sensor)
                # A correction can also have moved the boundaries of the pieces.
                max_age = max(
                    each.max_age
                    for piece in pieces
                    for each in piece.inputs
                    if each.sensor.sensor_id == sensor_id
                )
                for start, end in ranges:
                    add_range(mapped[series], start, min(end + max_age, MAX_SECOND))
        return dict(mapped)

    def apply_changes(
        self, changes: Mapping[str, Sequence[Range]]
    ) -> dict[ComputedSeries, list[Range]]:
        """Like `map_changes`, and discard what those series have read. Call it before the rows."""
        mapped = self.map_changes(changes)
        for series in mapped.keys() - self._unresolved.keys():
            self.seek_series(series, series.position)
        return mapped

    def is_read(self, link: str) -> bool:
        """Return whether the current piece of any series has an input on `link`."""
        return link in self.links and any(e.readers for e in self.links[link].inputs.values())

    def list_inputs(self) -> Iterator[SensorInfo]:
        """Yield each installation that any series has as an input at any time."""
        return (each.sensor for link in self.links.values() for each in link.inputs.values())

    def list_readers(self, link: str, address: int) -> list[ComputedSeries]:
        """Return the series whose current piece has an installation as an input."""
        return [each.series for each in self.links[link].inputs[address].readers]

    def find_waiting_series(self) -> dict[ComputedSeries, int]:
        """Return the second of each series that needs an undecoded reading of an input next."""
        return {
            reader.series: reader.series.scanned_end
            for link in self.links.values()
            for address in link.waiting.keys() & link.inputs.keys()
            for reader in link.inputs[address].readers
            if link.polled[address] == reader.end <= reader.series.scanned_end
        }

    def compute_runs(
        self,
        annotations: AnnotationIndex | None = None,
        *,
        has_bounds: bool = True,
        skip_tasks: Callable[[Mapping[ComputedSeries, Task]], list[ComputedSeries]] = lambda _: [],
    ) -> list[ComputedRun]:
        """Advance some of the series whose inputs have arrived. Flagged inputs are invalid.

        The series that `skip_tasks` returns must have a row for each second, which is omitted.
        """
        tasks, runs, row_count = dict[ComputedSeries, Task](), [], 0
        for series in self._ready:
            start, end = series.scanned_end, self._get_input_end(series)
            if (row_count := row_count + _SERIES_ROWS) > _MAX_COMPUTED_ROWS:
                break
            if series.piece and start < end:
                inputs = [each.chunks for each in series.readers]
                tasks[series] = Task(series.piece, start, end, inputs)
                if (size := end - start) > _SERIES_ROWS:
                    # Entries have far fewer rows than seconds.
                    size = min(size, sum(len(each.record.payload) for each in chain(*inputs)))
                row_count += size
            else:
                runs.append(ComputedRun(series, start, end, EMPTY_ROWS, False, []))
        for series in skip_tasks(tasks):
            _, start, series.position, inputs = tasks.pop(series)
            runs.append(ComputedRun(series, start, series.position, EMPTY_ROWS, False, inputs))
        flags = annotations if annotations and annotations.log else None
        results = compute_tasks(list(tasks.values()), flags, has_bounds=has_bounds)
        for (series, task), result in zip(tasks.items(), results, strict=True):
            runs.append(ComputedRun(series, task.start, task.end, *result, task.inputs))
        for series, start, end, rows, _, _ in runs:
            del self._ready[series]
            if size := len(rows.seconds):
                series.position = end if size == end - start else int(rows.seconds[-1]) + 1
            self._advance_series(series, end)
        return runs

    def _add_input(self, sensor: SensorInfo, address_count: int) -> None:
        if (state := self.links.get(sensor.link)) is None:
            state = self.links[sensor.link] = _Link(np.full(address_count, MAX_SECOND))
        if sensor.address not in state.inputs:
            state.inputs[sensor.address] = _Input(sensor)

    def _select_piece(self, series: ComputedSeries) -> None:
        """Begin the piece of `scanned_end`. The next run reports it, even without rows."""
        pieces = self._index.list_pieces(series.sensor)
        piece = next((each for each in pieces if series.scanned_end < each.end), None)
        if piece and max(series.scanned_end, piece.start) >= series.end:
            piece = None
        if piece:
            series.scanned_end = max(series.scanned_end, piece.start)
        self._begin_piece(series, piece)
        self._ready[series] = None

    def _begin_piece(self, series: ComputedSeries, piece: Piece | None) -> None:
        for reader in series.readers:
            del reader.source.readers[reader]
            self.links[reader.source.sensor.link].outdated.add(reader.source)
        series.piece, series.readers, second = piece, [], series.scanned_end
        self._ready.pop(series, None)
        for sensor, max_age in piece.inputs if piece else ():
            state = self.links[sensor.link]
            start = LATEST if second == LATEST else max(second - max_age, MIN_SECOND)
            reader = _Reader(series, state.inputs[sensor.address], max_age, start)
            reader.source.readers[reader] = None
            reader.pause_second = MIN_SECOND if second == LATEST else self._get_pause_second(series)
            series.readers.append(reader)
            state.outdated.add(reader.source)

    def _get_pause_second(self, series: ComputedSeries) -> int:
        assert series.piece is not None
        return min(series.scanned_end + self._lookahead_seconds, series.piece.end, series.end)

    def _get_input_end(self, series: ComputedSeries) -> int:
        if series.piece is None:
            return series.scanned_end
        end: int = min(series.piece.end, series.end, *map(_get_end, series.readers))
        return max(end, series.scanned_end)

    def _update_position(self, state: _Link, source: _Input) -> bool:
        """Set the position of the next poll, and return whether readers at others take turns."""
        ends = {each.end for each in source.readers if each.end < each.pause_second}
        address, position, polled = (
            source.sensor.address,
            min(ends, default=MAX_SECOND),
            state.polled.data,
        )
        if len(ends) > 1 and position != LATEST:
            position = min((each for each in ends if each > source.answered_end), default=position)
        state.has_moved |= polled[address] != position
        polled[address] = source.answered_end = position
        if has_end(source.sensor) and LATEST < position < MAX_SECOND:
            state.ending_addresses.add(address)
        else:
            state.ending_addresses.discard(address)
        return len(ends) > 1

    def _add_chunks(self, source: _Input, seconds: Range, chunks: list[Chunk]) -> bool:
        """Pass `chunks`, which have all rows of `seconds`, to the readers that they continue.

        Return whether all readers of `source` then ask for the rows after those.
        """
        (start, end), is_continued = seconds, True
        source.answered_end = end
        for reader in source.readers:
            if start <= (previous := reader.end) < end and previous < reader.pause_second:
                for chunk in chunks:
                    if chunk.record.end > previous and chunk.record.payload:
                        reader.chunks.append(chunk)
                reader.end, series = end, reader.series
                if previous <= series.scanned_end < min(map(_get_end, series.readers)):
                    self._ready[series] = None
            is_continued &= reader.end == end < reader.pause_second
        return is_continued

    def _advance_series(self, series: ComputedSeries, end: int) -> None:
        series.scanned_end = end
        if series.piece is None:
            return
        if end >= min(series.piece.end, series.end):
            return self._select_piece(series)
        pause_second = self._get_pause_second(series)
        for reader in series.readers:
            if reader.pause_second <= reader.end < pause_second:
                self.links[reader.source.sensor.link].outdated.add(reader.source)
            reader.pause_second, start = pause_second, end - reader.max_age
            reader.chunks = [
                each
                for each in reader.chunks
                if end < each.record.end or (start < each.record.end and each.has_samples())
            ]
