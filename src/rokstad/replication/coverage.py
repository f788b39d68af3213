"""Set operations on the seconds that replicas hold. Results share no list with the arguments."""

from collections.abc import Callable, Collection, Mapping
from typing import TypeVar

from msgspec.structs import replace

from rokstad.protocol.ranges import Range, add_ranges, subtract_ranges
from rokstad.protocol.records import ChunkHeader, LinkSummary, Record
from rokstad.storage.coverage import (
    MAX_SECOND,
    MIN_SECOND,
    Coverage,
    SensorRange,
    clip_ranges,
    subtract_coverage,
)
from rokstad.storage.summary import (
    copy_summary,
    get_horizon,
    list_metadata_records,
    merge_summary,
)

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


def clip_coverage(coverage: Coverage, start: int, end: int = MAX_SECOND) -> Coverage:
    """Return the seconds of `coverage` within `[start, end)`."""
    return {
        address: clipped
        for address, ranges in coverage.items()
        if (clipped := clip_ranges(ranges, start, end))
    }


def list_sensor_ranges(coverage: Coverage) -> list[SensorRange]:
    """Return the ranges of `coverage`, ordered by address and time."""
    return [(address, *each) for address in sorted(coverage) for each in coverage[address]]


def count_readings(coverage: Coverage) -> int:
    """Return the number of (address, second) pairs in `coverage`."""
    return sum(end - start for ranges in coverage.values() for start, end in ranges)


def find_missing_coverage(summary: LinkSummary, coverage: Coverage) -> Coverage:
    """Return the seconds of `coverage` that `summary` lacks and has not expired."""
    missing = subtract_coverage(coverage, summary.covered)
    horizon = get_horizon(summary)
    return missing if horizon == MIN_SECOND else clip_coverage(missing, horizon)


def find_missing_metadata(summary: LinkSummary, other: LinkSummary) -> list[Record]:
    """Return the states, rates, starts and newest readings that `other` adds to `summary`."""
    added = _omit_equal_metadata(other, summary)
    if added == LinkSummary():
        return []
    merged = copy_summary(replace(summary, covered={}, lost={}, chunks={}))
    merge_summary(merged, added)
    return list_metadata_records(_omit_equal_metadata(merged, summary))


def find_quorum_coverage(
    coverages: Mapping[str, Coverage], is_quorum: Callable[[Collection[str]], bool]
) -> Coverage:
    """Return the seconds whose holders, among the keys of `coverages`, form a quorum."""
    result = {}
    for address in sorted(set[int]().union(*coverages.values())):
        ranges = {node: coverage.get(address, []) for node, coverage in coverages.items()}
        if held := _find_quorum_ranges(ranges, is_quorum):
            result[address] = held
    return result


def find_quorum_chunks(
    headers: Mapping[str, list[ChunkHeader]], is_quorum: Callable[[Collection[str]], bool]
) -> list[ChunkHeader]:
    """Return the longest version of each chunk whose entries a quorum of the nodes holds."""
    versions = [(header, node) for node in headers for header in headers[node]]
    holders: dict[str, set[str]] = {}
    result: dict[str, ChunkHeader] = {}
    for header, node in sorted(versions, key=lambda version: -version[0].end):
        holders.setdefault(header.key, set()).add(node)
        if is_quorum(holders[header.key]):
            result.setdefault(header.key, header)
    return list(result.values())


def _omit_equal_metadata(summary: LinkSummary, other: LinkSummary) -> LinkSummary:
    return LinkSummary(
        series_starts=_omit_equal_items(summary.series_starts, other.series_starts),
        rates=_omit_equal_items(summary.rates, other.rates),
        states=_omit_equal_items(summary.states, other.states),
        newest=_omit_equal_items(summary.newest, other.newest),
        branches=_omit_equal_items(summary.branches, other.branches),
        time_errors=_omit_equal_items(summary.time_errors, other.time_errors),
        envelopes=_omit_equal_items(summary.envelopes, other.envelopes),
    )


def _omit_equal_items(items: dict[_Key, _Value], other: dict[_Key, _Value]) -> dict[_Key, _Value]:
    return {key: value for key, value in items.items() if other.get(key) != value}


def _find_quorum_ranges(
    ranges: Mapping[str, list[Range]], is_quorum: Callable[[Collection[str]], bool]
) -> list[Range]:
    # The seconds that each set of nodes holds. Replicas mostly agree, so there are few such sets.
    parts: dict[tuple[str, ...], list[Range]] = {}
    for node, added in ranges.items():
        for holders, held in list(parts.items()):
            parts[holders] = subtract_ranges(held, added)
            if shared := subtract_ranges(held, parts[holders]):
                parts[*holders, node] = shared
                added = subtract_ranges(added, shared)
        parts[node,] = added
    result: list[Range] = []
    for holders in filter(is_quorum, parts):
        add_ranges(result, parts[holders])
    return result
