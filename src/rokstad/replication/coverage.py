"""Set operations on the seconds that replicas hold. Results share no list with the arguments."""

from collections.abc import Callable, Collection, Mapping

from rokstad.protocol.ranges import Range, add_range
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
    merge_records,
)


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


def find_missing_metadata(summary: LinkSummary, records: list[Record]) -> list[Record]:
    """Return the records that merging the metadata `records` would add to `summary`."""
    present = set(list_metadata_records(summary))
    if present.issuperset(records):
        return []
    merged = copy_summary(summary)
    merge_records(merged, records)
    return [record for record in list_metadata_records(merged) if record not in present]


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


def _find_quorum_ranges(
    ranges: Mapping[str, list[Range]], is_quorum: Callable[[Collection[str]], bool]
) -> list[Range]:
    boundaries: dict[int, set[str]] = {}
    for node, node_ranges in ranges.items():
        for start, end in node_ranges:
            boundaries.setdefault(start, set()).add(node)
            boundaries.setdefault(end, set()).add(node)
    result: list[Range] = []
    holders: set[str] = set()
    previous = 0
    for second in sorted(boundaries):
        if holders and is_quorum(holders):
            add_range(result, previous, second)
        holders ^= boundaries[second]
        previous = second
    return result
