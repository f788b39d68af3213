"""Merging of records into a `LinkSummary`. Every merge is commutative and idempotent.

The retention horizon is a replicated `StateRecord`. A summary describes no second before its
horizon, so merging the summary of a stale replica cannot bring expired readings back.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from rokstad.protocol.ranges import add_range, add_ranges
from rokstad.protocol.records import (
    Block,
    Branch,
    ChunkHeader,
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
from rokstad.storage.coverage import (
    HOUR_SECONDS,
    MAX_SECOND,
    MIN_SECOND,
    Coverage,
    SensorRange,
    clip_ranges,
)
from rokstad.storage.envelopes import (
    OBSOLETE_ENVELOPES_KEY,
    list_envelopes,
    merge_envelopes,
    remove_obsolete_envelopes,
)
from rokstad.storage.range_list import remove_seconds_before
from rokstad.storage.time_errors import add_time_error, clip_time_errors

HORIZON_KEY = "retention/horizon/1"
# The generation of the configuration from which the link's newest seal was computed, as a
# big-endian integer. An owner with an earlier one may lack that boundary; see `series.seal_log`.
SEALED_GENERATION_KEY = "register/generation/1"
# An empty record: an edge collector has uploaded readings for lost seconds of the link. From then
# on, a lost second stays lost until an operator includes its reading.
LATE_UPLOAD_KEY = "edge/late-upload/1"


def encode_generation(generation: int) -> bytes:
    """Return a value of `SEALED_GENERATION_KEY`."""
    return generation.to_bytes(8)


def get_sealed_generation(summary: LinkSummary) -> int:
    """Return the generation under `SEALED_GENERATION_KEY`, or 0."""
    return int.from_bytes(get_seal_log(summary)[:8])


def get_seal_log(summary: LinkSummary) -> bytes:
    """Return the value under `SEALED_GENERATION_KEY`, which is empty without a seal."""
    record = summary.states.get(SEALED_GENERATION_KEY)
    return record.value if record else b""


def encode_horizon(second: int) -> bytes:
    """Return the value of the `StateRecord` that expires the seconds before `second`."""
    return second.to_bytes(8, "big", signed=True)


def get_horizon(summary: LinkSummary) -> int:
    """Return the first second that has not expired."""
    record = summary.states.get(HORIZON_KEY)
    return MIN_SECOND if record is None else _decode_horizon(record)


def get_newest_second(summary: LinkSummary) -> int:
    """Return the end of the newest covered range."""
    return max((ranges[-1][1] for ranges in summary.covered.values() if ranges), default=MIN_SECOND)


def merge_records(summary: LinkSummary, records: Iterable[Record]) -> None:
    """Merge `records` into `summary` in place."""
    horizon = get_horizon(summary)
    for record in records:
        if type(record) is Block:
            ranges = summary.covered.get(record.stream_id)
            if ranges and ranges[-1][1] == record.start:
                ranges[-1] = (ranges[-1][0], record.end)
            else:
                _merge_range(
                    summary.covered, record.stream_id, max(record.start, horizon), record.end
                )
        elif type(record) is LostRange:
            _merge_range(summary.lost, record.stream_id, max(record.start, horizon), record.end)
        elif type(record) is SeriesStart:
            start = min(record.start, summary.series_starts.get(record.stream_id, record.start))
            summary.series_starts[record.stream_id] = max(start, horizon)
        elif type(record) is Branch:
            branch = summary.branches.get(record.stream_id)
            if branch is None or record.revision > branch.revision:
                summary.branches[record.stream_id] = record
        elif type(record) is TimeErrorRange:
            for part in clip_time_errors([record], horizon, MAX_SECOND):
                errors = summary.time_errors.get(part.stream_id, ())
                summary.time_errors[part.stream_id] = add_time_error(errors, part)
        elif type(record) is RateRecord:
            rate = summary.rates.get(record.address)
            if rate is None or record.revision > rate.revision:
                summary.rates[record.address] = record
        elif type(record) is NewestReading:
            newest = summary.newest.get(record.stream_id)
            if record.second >= (newest.end if newest else horizon):
                summary.newest[record.stream_id] = record
        elif type(record) is Envelope:
            merge_envelopes(summary, [record], horizon)
        elif type(record) is LogChunk:
            merge_chunks(summary, [record.header])
        elif isinstance(record, StateRecord):
            _merge_state(summary, record)
            horizon = get_horizon(summary)


def merge_hour(summary: LinkSummary, hour: int, runs: Iterable[SensorRange]) -> None:
    """Add the unexpired seconds of `runs` within `hour` to `summary` in place."""
    first_second, hour_end = max(hour, get_horizon(summary)), hour + HOUR_SECONDS
    for address, start, end in runs:
        _merge_range(summary.covered, address, max(start, first_second), min(end, hour_end))


def merge_coverage(summary: LinkSummary, covered: Coverage) -> None:
    """Add the unexpired part of `covered` to `summary` in place."""
    _merge_ranges(summary.covered, covered, get_horizon(summary))


def find_missing_chunks(summary: LinkSummary, headers: Iterable[ChunkHeader]) -> list[ChunkHeader]:
    """Return the unexpired `headers` that have entries which `summary` lacks."""
    horizon = get_horizon(summary)
    return [
        header
        for header in headers
        if ((stored := summary.chunks.get(header.key)) is None or stored.end < header.end)
        and not header.is_expired(horizon)
    ]


def merge_chunks(summary: LinkSummary, headers: Iterable[ChunkHeader]) -> None:
    """Add the unexpired `headers`, whose keys are distinct, to `summary` in place."""
    summary.chunks.update((header.key, header) for header in find_missing_chunks(summary, headers))


def merge_summary(summary: LinkSummary, other: LinkSummary) -> None:
    """Merge `other` into `summary` in place."""
    merge_records(summary, list_metadata_records(replace(other, lost={})))
    _merge_ranges(summary.lost, other.lost, get_horizon(summary))
    merge_coverage(summary, other.covered)
    merge_chunks(summary, other.chunks.values())


def copy_summary(summary: LinkSummary) -> LinkSummary:
    """Return a copy that shares no mutable object with `summary`."""
    return LinkSummary(
        covered={address: ranges.copy() for address, ranges in summary.covered.items()},
        lost={address: ranges.copy() for address, ranges in summary.lost.items()},
        series_starts=summary.series_starts.copy(),
        rates=summary.rates.copy(),
        states=summary.states.copy(),
        newest=summary.newest.copy(),
        chunks=summary.chunks.copy(),
        branches=summary.branches.copy(),
        time_errors=summary.time_errors.copy(),
        envelopes=summary.envelopes.copy(),
    )


def list_metadata_records(summary: LinkSummary) -> list[Record]:
    """Return records that reproduce all of `summary` except `covered` and `chunks`."""
    return [
        *summary.states.values(),
        *summary.branches.values(),
        *(each for ranges in summary.time_errors.values() for each in ranges),
        *summary.rates.values(),
        *summary.newest.values(),
        *list_envelopes(summary),
        *(SeriesStart(address, start) for address, start in summary.series_starts.items()),
        *(LostRange(address, *lost) for address, ranges in summary.lost.items() for lost in ranges),
    ]


def _decode_horizon(record: StateRecord) -> int:
    return int.from_bytes(record.value, "big", signed=True)


def _merge_range(coverage: Coverage, address: int, start: int, end: int) -> None:
    if start < end:
        add_range(coverage.setdefault(address, []), start, end)


def _merge_ranges(coverage: Coverage, added: Coverage, horizon: int) -> None:
    for address, ranges in added.items():
        is_expired = ranges and ranges[0][0] < horizon
        if unexpired := clip_ranges(ranges, horizon, MAX_SECOND) if is_expired else ranges:
            if present := coverage.get(address):
                add_ranges(present, unexpired)
            else:
                coverage[address] = unexpired.copy()


def _merge_state(summary: LinkSummary, record: StateRecord) -> None:
    current = summary.states.get(record.key)
    if current is not None and _rank_state(record) <= _rank_state(current):
        return
    summary.states[record.key] = record
    if record.key == HORIZON_KEY:
        _expire_seconds(summary, _decode_horizon(record))
    if record.key in (HORIZON_KEY, OBSOLETE_ENVELOPES_KEY):
        remove_obsolete_envelopes(summary, get_horizon(summary))


def _rank_state(record: StateRecord) -> tuple[int, ...]:
    # Deletion is irreversible, so the latest horizon wins regardless of its revision.
    if record.key == HORIZON_KEY:
        return (_decode_horizon(record), *record.revision)
    return record.revision


def _expire_seconds(summary: LinkSummary, horizon: int) -> None:
    for coverage in (summary.covered, summary.lost):
        for address, ranges in list(coverage.items()):
            remove_seconds_before(ranges, horizon)
            if not ranges:
                del coverage[address]
    for address, start in summary.series_starts.items():
        summary.series_starts[address] = max(start, horizon)
    summary.newest = {key: each for key, each in summary.newest.items() if each.second >= horizon}
    summary.time_errors = {
        key: tuple(unexpired)
        for key, ranges in summary.time_errors.items()
        if (unexpired := clip_time_errors(ranges, horizon, MAX_SECOND))
    }
    summary.chunks = {
        key: each for key, each in summary.chunks.items() if not each.is_expired(horizon)
    }
