"""The consumer's side of an ordered stream: its positions, polls and checkpoints. No I/O.

A position advances only together with the batch that holds the readings before it, so the cursor
of a batch resumes the stream with no gap or repeat.
"""

from bisect import insort
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, islice
from operator import attrgetter

import pyarrow as pa

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.batches import (
    DEFAULT_ROW_OPTIONS,
    RowOptions,
    Run,
    build_reading_batch,
    expand_time_errors,
)
from rokstad.delivery.cursor import LATEST, Cursor, encode_cursor
from rokstad.delivery.messages import LinkDelta, LinkPoll
from rokstad.delivery.packed_readings import PACKED_SCHEMA, pack_blocks
from rokstad.delivery.positions import StreamPositions
from rokstad.delivery.selection import Catalog
from rokstad.delivery.times import (
    MAX_SECOND,
    MIN_SECOND,
    convert_optional_second,
    convert_to_datetime,
)
from rokstad.delivery.views import ChangedRange, Checkpoint, WaitingSensor
from rokstad.errors import UnavailableError
from rokstad.protocol.records import Block, TimeErrorRange
from rokstad.series.register import find_changed_ranges

MAX_LISTED_WAITING = 100


class OrderedStream:
    """The state of one stream, for one generation of the inventory.

    After a change of the inventory, build a new stream from `get_cursor()`. At most one poll per
    link may be outstanding.
    """

    def __init__(self, cursor: Cursor, catalog: Catalog) -> None:
        self.catalog = catalog
        self._positions = StreamPositions(cursor, catalog)
        # Only the first checkpoint lists them, since its cursor has the new revision.
        self._changed_ranges = _list_changed_ranges(cursor, catalog)
        # By link: the addresses whose position in the outstanding poll is LATEST.
        self._latest_addresses: dict[str, list[int]] = {}
        # By link: `LinkDelta.waiting` of the last answer.
        self._waiting: dict[str, dict[int, int | None]] = {link: {} for link in self.links}
        # By polled link: `LinkPoll.known_version`. Only an answer has changed its positions since.
        self._versions: dict[str, int | None] = {}

    @property
    def links(self) -> Iterable[str]:
        """The links that have a selected sensor."""
        return self._positions.seconds.keys()

    def copy_waiting_sensors(self, previous: "OrderedStream") -> None:
        """Take the waits of `previous` at unchanged positions, until their owners answer again."""
        for link in self._waiting.keys() & previous.links:
            old, new = previous._positions.seconds[link], self._positions.seconds[link]
            self._waiting[link] = {
                address: second
                for address, second in previous._waiting[link].items()
                if address < new.size and old[address] == new[address] < MAX_SECOND
            } | self._waiting[link]

    def count_positions(self) -> int:
        """Return the number of positions in the polls of all links."""
        return sum(seconds.size for seconds in self._positions.seconds.values())

    def build_poll(self, link: str) -> LinkPoll:
        """Return the request for the next readings of `link`."""
        seconds = self._positions.seconds[link]
        self._latest_addresses[link] = (seconds == LATEST).nonzero()[0].tolist()
        superseded = self._positions.superseded[link].copy()
        revision, version = self.catalog.link_revisions[link], self._versions.setdefault(link, None)
        return LinkPoll(pack_symbols(seconds), superseded, revision, version)

    def apply_deltas(
        self, deltas: Mapping[str, LinkDelta], options: RowOptions = DEFAULT_ROW_OPTIONS
    ) -> pa.RecordBatch:
        """Advance by the answers to the outstanding polls, and return their readings."""
        runs, payloads = self.advance_positions(deltas)
        ranges: dict[str, list[TimeErrorRange]] = {}
        for link, delta in deltas.items():
            for each in delta.time_errors:
                sensor_id = self.catalog.links[link][each.stream_id].sensor_id
                insort(ranges.setdefault(sensor_id, []), each, key=attrgetter("start"))
        if options.schema is PACKED_SCHEMA:
            return pack_blocks(runs, payloads, ranges)
        time_errors = expand_time_errors(runs, ranges)
        return build_reading_batch(runs, unpack_symbols(payloads), options, time_errors)

    def advance_positions(self, deltas: Mapping[str, LinkDelta]) -> tuple[list[Run], list[bytes]]:
        """Like `apply_deltas`, but return the run and the payload of each block."""
        runs: list[Run] = []
        payloads = []
        for link, delta in deltas.items():
            if delta.is_unchanged:
                continue
            if link in self._versions:
                self._versions[link] = None if delta.has_more else delta.version
            if delta.completed or self._latest_addresses.get(link):
                self._versions.clear()  # Another installation can be on any link.
            seconds, sensors = self._positions.seconds[link], self.catalog.links[link]
            self._waiting[link] = delta.waiting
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
        """Return the links that have a position LATEST."""
        return [link for link, seconds in self._positions.seconds.items() if LATEST in seconds]

    def resolve_positions(self, link: str, delta: LinkDelta, max_second: int = MAX_SECOND) -> None:
        """Set each position LATEST to its first reading in `delta`, or an earlier `max_second`."""
        starts = {each.stream_id: min(each.start, max_second) for each in reversed(delta.blocks)}
        self._set_latest_positions(link, starts, delta.waiting)

    def skip_scheduled_installations(self, link: str, second: int) -> None:
        """Resolve LATEST before the installations on `link` that start after `second`."""
        self._positions.skip_scheduled_installations(link, second)

    def resolve_from_ends(self, link: str, ends: Sequence[int]) -> None:
        """Set each position LATEST of `link` to the second before its end, by address."""
        self.build_poll(link)
        starts = {address: end - 1 for address, end in enumerate(ends) if end > MIN_SECOND}
        self._set_latest_positions(link, starts, {})

    def _set_latest_positions(
        self, link: str, starts: Mapping[int, int], waiting: dict[int, int | None]
    ) -> None:
        addresses = starts.keys() & self._latest_addresses.get(link, ())
        blocks = [Block(address, starts[address], starts[address], b"") for address in addresses]
        self.apply_deltas({link: LinkDelta(blocks, waiting)})

    def get_cursor(self) -> Cursor:
        """Return the position after the last batch."""
        return self._positions.build_cursor()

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
        waiting_count = sum(map(len, self._waiting.values())) + len(other_waits)
        listed = [
            WaitingSensor(sensor_id, convert_optional_second(second))
            for sensor_id, second in islice(chain(waits, other_waits.items()), MAX_LISTED_WAITING)
        ]
        cursor = encode_cursor(self.get_cursor())
        # A link whose selected sensors are all being read on other links delays nothing.
        positions = self._positions.seconds
        needed = (link for link in unavailable_links if positions[link].min() < MAX_SECOND)
        changed, self._changed_ranges = self._changed_ranges, []
        revision = self.catalog.revision
        return Checkpoint(cursor, waiting_count, listed, sorted(needed), revision, changed)


def _list_changed_ranges(cursor: Cursor, catalog: Catalog) -> list[ChangedRange]:
    """Return the selected rows that may differ from those of the revision of `cursor`."""
    if cursor.generation is None or cursor.revision == catalog.revision:
        return []
    if cursor.revision > catalog.revision:
        raise UnavailableError(
            f"the cursor has revision {cursor.revision} of the register, and this node has only "
            f"{catalog.revision}"
        )
    if cursor.revision < catalog.restore_revision:
        return [ChangedRange(None, None, None)]
    changed = find_changed_ranges(catalog.select_installations(cursor.selection), cursor.revision)
    return [
        ChangedRange(
            sensor_id,
            convert_to_datetime(start),
            None if end == MAX_SECOND else convert_to_datetime(end),
        )
        for sensor_id, ranges in changed.items()
        for start, end in ranges
    ]
