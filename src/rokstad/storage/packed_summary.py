"""A link's summary as immutable, encoded periods with digests.

A period is as long as the archive's longest segment, and is aligned with it. Its encoding is a
function of the set of its seconds, so replicas that cut their blocks or segments differently have
equal digests. A new record replaces only its own period, and an operation decodes only the periods
that it needs.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple, cast

import msgspec

from rokstad.protocol.records import (
    Branch,
    ChunkHeader,
    Envelope,
    LinkSummary,
    NewestReading,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
    TimeErrorRange,
)
from rokstad.storage import chunk_index
from rokstad.storage.chunk_index import (
    decode_headers,
    find_key_periods,
    get_period_start,
)
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, Coverage, list_periods
from rokstad.storage.range_table import RangeTable, decode_table, encode_table
from rokstad.storage.summary import find_missing_chunks, get_horizon, merge_records

PERIOD_SECONDS = chunk_index.PERIOD_SECONDS

_summary_decoder = msgspec.msgpack.Decoder(LinkSummary)
_fields_decoder = msgspec.msgpack.Decoder(dict[str, msgspec.Raw])
_table_decoder = msgspec.msgpack.Decoder(dict[int, msgspec.Raw])
# The field of `LinkSummary` that has each type of record.
_TABLE_NAMES: dict[type, str] = {
    SeriesStart: "series_starts",
    RateRecord: "rates",
    NewestReading: "newest",
    Envelope: "envelopes",
    Branch: "branches",
    TimeErrorRange: "time_errors",
}


class Period(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The covered and the lost seconds from `start` on, and the chunks that were begun then."""

    start: int
    digest: int = 0
    covered: bytes = b""
    lost: bytes = b""
    chunks: bytes = b""
    reading_count: int = 0

    @property
    def byte_count(self) -> int:
        """The encoded size. It is 0 only for an empty period."""
        return len(self.covered) + len(self.lost) + len(self.chunks)

    def decode_covered(self) -> RangeTable:
        """Return the seconds that have a block."""
        return decode_table(self.covered, self.start)

    def decode_lost(self) -> RangeTable:
        """Return the seconds that are recorded as lost."""
        return decode_table(self.lost, self.start)

    def decode_chunks(self) -> list[ChunkHeader]:
        """Return the headers of the chunks."""
        return decode_headers(self.chunks)

    def replace_parts(
        self,
        covered: RangeTable | None = None,
        lost: RangeTable | None = None,
        chunks: bytes | None = None,
    ) -> "Period":
        """Return a period with the parts that are not None, which must be within this one."""
        parts = (
            self.covered if covered is None else encode_table(covered, self.start),
            self.lost if lost is None else encode_table(lost, self.start),
            self.chunks if chunks is None else chunks,
        )
        digest = _compute_digest(msgspec.msgpack.encode((self.start, *parts)))
        reading_count = self.reading_count if covered is None else covered.count_seconds()
        return Period(self.start, digest, *parts, reading_count)


class SensorTables(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The records that belong to no period, except states, as an encoded `LinkSummary`."""

    digest: int
    data: bytes

    @classmethod
    def from_summary(cls, summary: LinkSummary) -> "SensorTables":
        """Return the tables of `summary`."""
        tables = LinkSummary(
            series_starts=dict(sorted(summary.series_starts.items())),
            rates=dict(sorted(summary.rates.items())),
            newest=dict(sorted(summary.newest.items())),
            envelopes=dict(sorted(summary.envelopes.items())),
            branches=dict(sorted(summary.branches.items())),
            time_errors=dict(sorted(summary.time_errors.items())),
        )
        data = msgspec.msgpack.encode(tables)
        return cls(_compute_digest(data), data)

    def decode_summary(self) -> LinkSummary:
        """Return a new summary that has only these tables."""
        return _summary_decoder.decode(self.data)

    def merge_records(
        self, records: Sequence[Record], states: Mapping[str, StateRecord], *, has_new_horizon: bool
    ) -> "SensorTables":
        """Return the tables with `records`, without what `states` make obsolete.

        Unless a state has changed, this decodes only the entries that `records` can replace.
        """
        if has_new_horizon or not _TABLE_NAMES.keys() >= set(map(type, records)):
            summary = self.decode_summary()
            merge_records(summary, [*states.values(), *records])
            return self.from_summary(summary)
        keys: dict[str, set[int]] = defaultdict(set)
        for each in cast(Sequence[Any], records):
            key = each.address if type(each) is RateRecord else each.stream_id
            keys[_TABLE_NAMES[type(each)]].add(key)
        fields: dict[str, Any] = _fields_decoder.decode(self.data)
        tables = {name: _table_decoder.decode(fields[name]) for name in keys}
        entries = {
            name: {key: table[key] for key in keys[name] & table.keys()}
            for name, table in tables.items()
        }
        summary = _summary_decoder.decode(msgspec.msgpack.encode(entries))
        summary.states = dict(states)
        merge_records(summary, records)
        for name, table in tables.items():
            fields[name] = dict(sorted((table | getattr(summary, name)).items()))
        data = msgspec.msgpack.encode(fields)
        return SensorTables(_compute_digest(data), data)


class PackedSummary(NamedTuple):
    """A `LinkSummary`. `periods` has the non-empty ones by their start. No field may be changed."""

    states: Mapping[str, StateRecord]
    tables: SensorTables
    periods: Mapping[int, Period]

    @property
    def horizon(self) -> int:
        """The first second that has not expired."""
        return get_horizon(LinkSummary(states=dict(self.states)))

    def get_period(self, start: int) -> Period:
        """Return the period that begins at `start`, which may be empty."""
        return self.periods.get(start) or Period(start)

    def count_readings(self) -> int:
        """Return the number of covered (stream, second) pairs."""
        return sum(period.reading_count for period in self.periods.values())

    def find_missing_chunks(self, headers: Iterable[ChunkHeader]) -> list[ChunkHeader]:
        """Return the unexpired `headers` that have entries which this summary lacks."""
        if not (headers := list(headers)):
            return []
        chunks = _index_chunks(map(self.get_period, set(map(get_period_start, headers))))
        if absent_keys := {each.key for each in headers} - chunks.keys():
            encoded = {start: period.chunks for start, period in self.periods.items()}
            starts = {start for key in absent_keys for start in find_key_periods(encoded, key)}
            chunks |= _index_chunks(map(self.get_period, starts))
        return find_missing_chunks(LinkSummary(states=dict(self.states), chunks=chunks), headers)

    def unpack_coverage(self, start: int = MIN_SECOND, end: int = MAX_SECOND) -> Coverage:
        """Return the covered seconds within `[start, end)`."""
        parts = {
            first: period.covered
            for first, period in self.periods.items()
            if start - PERIOD_SECONDS < first < end
        }
        return _decode_tables(parts).clip_seconds(start, end).build_coverage()

    def unpack_metadata(self) -> LinkSummary:
        """Return a new summary with everything that belongs to no period."""
        return msgspec.structs.replace(self.tables.decode_summary(), states=dict(self.states))

    def unpack_summary(self) -> LinkSummary:
        """Return a new, complete summary."""
        summary = unpack_periods(self.periods.values(), self.tables)
        summary.states = dict(self.states)
        return summary


def unpack_periods(periods: Iterable[Period], tables: SensorTables | None = None) -> LinkSummary:
    """Return a new summary of `tables` and of `periods`, whose starts are distinct."""
    periods, summary = list(periods), tables.decode_summary() if tables else LinkSummary()
    summary.covered = _decode_tables({p.start: p.covered for p in periods}).build_coverage()
    summary.lost = _decode_tables({p.start: p.lost for p in periods}).build_coverage()
    summary.chunks = _index_chunks(periods)
    return summary


def unpack_history(periods: Sequence[Period]) -> LinkSummary:
    """Like `unpack_periods`, for an owner: the long lists stay packed."""
    covered = _decode_tables({each.start: each.covered for each in periods})
    lost = _decode_tables({each.start: each.lost for each in periods})
    coverages = covered.build_packed_coverage(), lost.build_packed_coverage()
    return LinkSummary(*coverages, chunks=_index_chunks(periods))


def list_used_periods(summary: LinkSummary) -> set[int]:
    """Return the starts of the periods in which `summary` has a block or a chunk."""
    starts = set(map(get_period_start, summary.chunks.values()))
    for ranges in summary.covered.values():
        for start, end in ranges:
            starts.update(list_periods(start, end, PERIOD_SECONDS))
    return starts


def _index_chunks(periods: Iterable[Period]) -> dict[str, ChunkHeader]:
    return {header.key: header for period in periods for header in period.decode_chunks()}


def _compute_digest(data: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(data, digest_size=8).digest())


def _decode_tables(parts: Mapping[int, bytes]) -> RangeTable:
    """Return the union of `parts`, by period start. A run of full periods is decoded once."""
    tables: list[RangeTable] = []
    # The start and the data with which a period would continue the run that ends `tables`.
    continuation = None
    for start, data in sorted(parts.items()):
        if (start, data) == continuation:
            tables[-1].ends[:] = start + PERIOD_SECONDS
        elif data:
            tables.append(table := decode_table(data, start))
            if table.count_seconds() != table.range_count * PERIOD_SECONDS:
                continue
        else:
            continue
        continuation = start + PERIOD_SECONDS, data
    return RangeTable.from_periods(tables)
