"""Which stored branch supplies each second of a link's installations.

Almost every installation has one branch, whose id is its address. A copied, restored or new flash
begins another, which is stored but outside the view until an operator includes it. The view turns
records that are keyed by branch into records that are keyed by address, so that nothing above it
knows of branches. It omits the chunks of entries, which `series.entry_index` interprets.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range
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
    Stream,
    TimeErrorRange,
)
from rokstad.protocol.streams import MIN_BRANCH_ID, get_address, replace_address
from rokstad.series.time_errors import find_time_errors, list_time_errors
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, Coverage, clip_ranges
from rokstad.storage.summary import list_metadata_records, merge_records

# The id of a source that has no reading. Its seconds are `lost`.
NO_SOURCE = -1
# The id of a first source whose end is the first second of the series.
BEFORE_SERIES = -2
# With an address, the key of the id of its first branch, if that is not the address.
_FIRST_BRANCH_PREFIX = "series/first/1/"

# The fields of a summary that have the data of branches.
_BRANCH_TABLES = "covered", "lost", "series_starts", "newest", "envelopes", "time_errors"

_Record = TypeVar("_Record", bound=Record)


class Source(NamedTuple):
    """The branch `stream_id` supplies the seconds `[start, end)` of an installation."""

    stream_id: int
    start: int
    end: int


def expand_sources(starts: Sequence[tuple[int, int]]) -> list[Source]:
    """Return the sources that a value of `SensorInfo.sources` stands for."""
    pairs = pairwise([*starts, (MAX_SECOND, NO_SOURCE)])
    return [Source(stream_id, start, end) for (start, stream_id), (end, _) in pairs]


def clip_sources(sources: Iterable[Source], start: int, end: int) -> list[Source]:
    """Return the parts of `sources` within `[start, end)`."""
    parts = (Source(each.stream_id, max(each.start, start), min(each.end, end)) for each in sources)
    return [part for part in parts if part.start < part.end]


def slice_block(block: Block, start: int, end: int) -> Block:
    """Return the seconds `[start, end)` of `block`, which has them."""
    if (start, end) == (block.start, block.end):
        return block
    symbols = unpack_symbols([block.payload])[start - block.start : end - block.start]
    return Block(block.stream_id, start, end, pack_symbols(symbols))


class SeriesView:
    """The view of the durable summary `stored`. Call `refresh` after its metadata has changed.

    A collector knows the branch that an installation follows under the address, and the branch with
    that number under the id of the other. The `swap_` methods convert in both directions.
    """

    def __init__(self, sensors: Sequence[SensorInfo], stored: LinkSummary) -> None:
        self.stored = stored
        self._chosen = {
            each.address: expand_sources(each.sources) for each in sensors if each.sources
        }
        # By address, unless the branch with that number supplies all its seconds.
        self._sources = self._chosen.copy()
        # By address: a first branch that an owner without a recovered majority has begun. An absent
        # replica may have an earlier one, so no row of it is delivered.
        self.provisional: dict[int, int] = {}
        # Whether records that have surfaced contradict this view, which must then be replaced.
        self.is_outdated = False
        # By branch: the uncertain seconds that a device may still supply.
        self._time_errors: dict[int, list[TimeErrorRange]] = {}
        self.refresh()

    def refresh(self) -> None:
        """Follow the branches and states of `stored`."""
        stored = self.stored
        others = sorted(key for key in stored.branches if key >= MIN_BRANCH_ID)
        self._other_ids: dict[int, list[int]] = {}
        for key in others:
            self._other_ids.setdefault(get_address(key), []).append(key)
            self._update_first_branch(get_address(key), key)
        self.swapped_ids: dict[int, int] = {}
        for address, sources in self._sources.items():
            if (key := sources[-1].stream_id) != address:
                self.swapped_ids |= {address: key, key: address}
        self._time_errors = {
            key: ranges
            for key, each in stored.branches.items()
            if (ranges := list_time_errors(each))
        }

    def note_records(self, records: Iterable[Record]) -> None:
        """Take `records` that were merged into `stored`."""
        for record in records:
            if type(record) is Branch or (self.provisional and type(record) is StateRecord):
                return self.refresh()
        return None

    @property
    def changes_collected_records(self) -> bool:
        """Whether `convert_collected_records` can return other records than it is given."""
        return bool(self.swapped_ids or self._time_errors)

    def get_sources(self, address: int) -> Sequence[Source]:
        """Return the consecutive sources of all seconds of `address`."""
        return self._sources.get(address) or (Source(address, MIN_SECOND, MAX_SECOND),)

    def list_forked_addresses(self) -> list[int]:
        """Return the addresses that have a branch with another id."""
        return list(self._other_ids)

    def list_branch_ids(self, address: int) -> list[int]:
        """Return the ids that the branches of a forked address can have, and none of any other."""
        return [address, *others] if (others := self._other_ids.get(address)) else []

    def isolate_branch(self, sensor: SensorInfo, stream_id: int) -> "SeriesView":
        """Return a view in which one branch supplies all of `sensor`. It has no other records."""
        stored, part = self.stored, LinkSummary(states=self.stored.states.copy())
        for name in _BRANCH_TABLES:
            if (value := getattr(stored, name).get(stream_id)) is not None:
                getattr(part, name)[stream_id] = value
        return SeriesView([replace(sensor, sources=((MIN_SECOND, stream_id),))], part)

    def get_followed_id(self, address: int) -> int:
        """Return the branch that supplies the future seconds of `address`."""
        return self.swapped_ids.get(address, address)

    def has_records(self, stream_id: int) -> bool:
        """Return whether any device has reported under the id of a branch."""
        tables = self.stored.branches, self.stored.series_starts, self.stored.covered
        return any(stream_id in table for table in tables)

    def list_adoptions(self) -> dict[str, bytes]:
        """Return the states that make the provisional branches final, by key."""
        return {
            f"{_FIRST_BRANCH_PREFIX}{address}": key.to_bytes(8)
            for address, key in self.provisional.items()
        }

    def select_records(self, records: list[Record]) -> list[Record]:
        """Return the part of the stored `records` that is in the view, keyed by address."""
        if LogChunk in map(type, records):
            records = [r for r in records if not (type(r) is LogChunk and r.header.has_readings)]
        if not self._sources and all(getattr(r, "stream_id", 0) < MIN_BRANCH_ID for r in records):
            return records
        return [part for record in records for part in self._select_parts(record)]

    def select_coverage(self, coverage: Coverage) -> Coverage:
        """Like `select_records`, for ranges."""
        selected = {
            key: ranges
            for key, ranges in coverage.items()
            if key < MIN_BRANCH_ID and key not in self._sources
        }
        for address, sources in self._sources.items():
            if ranges := [
                part
                for stream_id, start, end in sources
                for part in clip_ranges(coverage.get(stream_id, ()), start, end)
            ]:
                selected[address] = _join_adjacent(ranges)
        return selected

    def select_summary(self, summary: LinkSummary) -> LinkSummary:
        """Like `select_records`, for a part of `stored`. The result can share lists with it."""
        chunks = {key: each for key, each in summary.chunks.items() if not each.has_readings}
        summary = summary if len(chunks) == len(summary.chunks) else replace(summary, chunks=chunks)
        tables = [getattr(summary, name) for name in _BRANCH_TABLES]
        if not self._sources and all(max(each, default=0) < MIN_BRANCH_ID for each in tables):
            return summary
        selected = LinkSummary(chunks=chunks)
        records = list_metadata_records(replace(summary, lost={}))
        merge_records(selected, [part for each in records for part in self._select_parts(each)])
        selected.covered = self.select_coverage(summary.covered)
        selected.lost = self.select_coverage(summary.lost)
        for address, sources in self._chosen.items():
            if sources[0].stream_id == BEFORE_SERIES:
                merge_records(selected, [SeriesStart(address, sources[0].end)])
            gaps = (each for each in sources if each.stream_id == NO_SOURCE)
            merge_records(selected, [LostRange(address, gap.start, gap.end) for gap in gaps])
        return selected

    def swap_records(self, records: Iterable[_Record]) -> list[_Record]:
        """Convert `records` between the ids of the store and those of a collector."""
        return [self._swap_record(record) for record in records]

    def swap_coverage(self, coverage: Coverage) -> Coverage:
        """Like `swap_records`, for ranges. The result shares its lists with `coverage`."""
        return {self.swapped_ids.get(key, key): ranges for key, ranges in coverage.items()}

    def swap_summary(self, summary: LinkSummary) -> LinkSummary:
        """Like `swap_records`. The result can share any part with `summary`."""
        if not self.swapped_ids:
            return summary
        swapped = LinkSummary(chunks=summary.chunks.copy())
        merge_records(swapped, self.swap_records(list_metadata_records(replace(summary, lost={}))))
        swapped.covered, swapped.lost = map(self.swap_coverage, (summary.covered, summary.lost))
        return swapped

    def convert_collected_records(self, records: Iterable[Record]) -> list[Record]:
        """Return what to store for a collector's `records`, including their time errors."""
        swapped = self.swap_records(records)
        return [*find_time_errors(swapped, self._time_errors), *swapped]

    def _update_first_branch(self, address: int, candidate_id: int) -> None:
        if address in self._chosen:
            return
        if record := self.stored.states.get(f"{_FIRST_BRANCH_PREFIX}{address}"):
            key = replace_address(int.from_bytes(record.value), address)
        elif self.has_records(address):
            key = address
        else:
            key = self.provisional.setdefault(address, candidate_id)
        if address in self._sources and key != self._sources[address][0].stream_id:
            self.is_outdated = True
        elif key != address:
            self._sources[address] = [Source(key, MIN_SECOND, MAX_SECOND)]
            if record:
                self.provisional.pop(address, None)

    def _swap_record(self, record: _Record) -> _Record:
        if isinstance(record, RateRecord | StateRecord | LogChunk | Stream):
            return record
        key = self.swapped_ids.get(record.stream_id)
        return record if key is None else replace(record, stream_id=key)

    def _select_parts(self, record: Record) -> Iterator[Record]:
        if isinstance(record, RateRecord | StateRecord | LogChunk | Stream | Branch):
            yield self._swap_record(record)
            return
        address = get_address(record.stream_id)
        for stream_id, start, end in self.get_sources(address):
            if stream_id != record.stream_id:
                continue
            if isinstance(record, SeriesStart):
                if start == MIN_SECOND:
                    yield SeriesStart(address, record.start)
            elif start <= record.start and record.end <= end:
                yield replace(record, stream_id=address)
            elif not isinstance(record, NewestReading | Envelope):
                low, high = max(record.start, start), min(record.end, end)
                if low < high and isinstance(record, Block):
                    yield replace(slice_block(record, low, high), stream_id=address)
                elif low < high:
                    yield replace(record, stream_id=address, start=low, end=high)


def _join_adjacent(ranges: list[Range]) -> list[Range]:
    joined: list[Range] = []
    for each in ranges:
        add_range(joined, *each)
    return joined
