"""Separation and transfer of the records of histories whose addresses denote other installations.

Readings can move to another address. States and the alarm log contain addresses in formats of
higher layers, so they are used only where those addresses keep their installations.
"""

from collections.abc import Callable, Mapping
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from rokstad.protocol.records import (
    HAS_ENTRIES_KEY,
    UNNAMED_PARTS_KEY,
    Branch,
    LinkSummary,
    LogChunk,
    RateRecord,
    Record,
    StateRecord,
    Stream,
)
from rokstad.protocol.streams import get_address, replace_address
from rokstad.storage.buffer import require_complete
from rokstad.storage.coverage import (
    DAY_SECONDS,
    Coverage,
    clip_ranges,
    list_periods,
    subtract_coverage,
    unpack_coverage,
)
from rokstad.storage.files import STORE_DIRECTORY, SUPERSEDED_DIRECTORY, create_staging_directory
from rokstad.storage.identities import (
    UNKNOWN_IDENTITY,
    Identities,
    IdentityMap,
    count_common_addresses,
    create_sensors,
    derive_superseded_name,
    is_prefix,
    map_addresses,
)
from rokstad.storage.segment import Segment
from rokstad.storage.segment_writer import SegmentPlan, write_segment
from rokstad.storage.store import Store
from rokstad.storage.summary import (
    HORIZON_KEY,
    list_metadata_records,
)

# Returns the highest address to which an entry of a chunk refers, or -1.
ChunkInspector = Callable[[LogChunk], int]
# The keys of the states that contain no address.
_LINK_STATE_KEYS = {HORIZON_KEY, HAS_ENTRIES_KEY, UNNAMED_PARTS_KEY}


def identify_addresses(store: Store, inventory: IdentityMap) -> None:
    """Save the identities that `store` lacks, from the `inventory` with which it was written."""
    for link in store.get_links():
        identities = store.identities.links.get(link) or inventory.get(link, ())
        unknown_count = _find_highest_address(store.get_summary(link)) + 1 - len(identities)
        store.identities.extend_link(link, identities + (UNKNOWN_IDENTITY,) * unknown_count)


def readdress_link(
    store: Store, link: str, identities: Identities, inspect_chunk: ChunkInspector, now: float
) -> Path | None:
    """Make the link's addresses denote `identities`. Nothing else may use the link meanwhile.

    The records of reassigned addresses move to a new backup beside `store`, whose directory is
    returned. Readings of installations that have another address are copied to that address.
    The call can be repeated after an interruption.
    """
    assert store.directory
    complete_transfer(store, link, inspect_chunk, now)
    stored, summary = store.identities.links.get(link, ()), store.get_summary(link)
    common_count = count_common_addresses(stored, identities)
    chunks = [
        chunk
        for chunk in store.read_chunks(link, _list_alarm_keys(summary))
        if inspect_chunk(chunk) >= common_count
    ]
    directory = store.directory.parent / SUPERSEDED_DIRECTORY / derive_superseded_name(link, stored)
    has_records = bool(chunks) or _find_highest_address(summary) >= common_count
    if common_count == len(stored) or not (has_records or directory.exists()):
        store.erase_released_entries()
        store.identities.replace_link(link, identities)
        return None
    addresses = {key: key for key in _list_keys(summary)}
    common = {
        key: ranges for key, ranges in summary.covered.items() if get_address(key) < common_count
    }
    with closing(Store(directory / STORE_DIRECTORY)) as superseded:
        superseded.identities.extend_link(link, stored)
        superseded.write({link: [*list_metadata_records(summary), *chunks]})
        reassigned = subtract_coverage(summary.covered, common)
        unsaved = subtract_coverage(reassigned, superseded.get_summary(link).covered)
        _write_segments(store, superseded, link, unsaved, addresses, now)

        catalog = store.archive.get_catalog(link)
        retained = _list_segments_below(store, link, common_count)
        obsolete_names = list(catalog.segments.keys() - {segment.name for segment in retained})
        sealed = unpack_coverage(*(segment.coverage for segment in retained))
        _write_segments(store, store, link, subtract_coverage(common, sealed), addresses, now)
        catalog.remove_segments(obsolete_names, is_synced=True)
        common_addresses = {key: key for key in addresses if get_address(key) < common_count}
        store.replace_log_entries(link, _translate_metadata(summary, common_addresses), chunks)
        store.erase_released_entries()
    store.identities.begin_transfer(link)
    store.identities.replace_link(link, identities)
    complete_transfer(store, link, inspect_chunk, now)
    return directory


def complete_transfer(store: Store, link: str, inspect_chunk: ChunkInspector, now: float) -> None:
    """Copy the readings that `readdress_link` has yet to copy to their new addresses, if any."""
    assert store.directory
    if (name := store.identities.get_pending_transfer(link)) is None:
        return
    directory = store.directory.parent / SUPERSEDED_DIRECTORY / name / STORE_DIRECTORY
    if directory.exists():
        with closing(Store(directory)) as superseded:
            previous = superseded.identities.links.get(link, ())
            # Otherwise the identities were not replaced, and `readdress_link` starts again.
            if not is_prefix(previous, store.identities.links.get(link, previous)):
                transfer_link(superseded, store, link, inspect_chunk, now)
    store.identities.end_transfer(link)


def transfer_link(
    source: Store, destination: Store, link: str, inspect_chunk: ChunkInspector, now: float
) -> list[str]:
    """Add the link's records to `destination`, at its addresses, and describe those omitted.

    Segments that need no change are moved out of `source`.
    """
    stored, identities = source.identities.links[link], destination.identities.links[link]
    common_count = count_common_addresses(stored, identities)
    moves, summary = map_addresses(stored, identities), source.get_summary(link)
    addresses = {
        key: replace_address(key, moves[get_address(key)])
        for key in _list_keys(summary)
        if get_address(key) in moves
    }
    unchanged = _list_segments_below(source, link, common_count)
    remaining = subtract_coverage(
        summary.covered, unpack_coverage(*(segment.coverage for segment in unchanged))
    )
    missing = subtract_coverage(
        {addresses[key]: ranges for key, ranges in remaining.items() if key in addresses},
        destination.get_summary(link).covered,
    )
    _write_segments(source, destination, link, missing, addresses, now)
    catalog = destination.archive.get_catalog(link)
    for segment in unchanged:
        catalog.install_segment(segment, source.archive.get_catalog(link).directory)
    destination.rebuild_coverage(link)

    chunks = source.read_chunks(link, _list_alarm_keys(summary))
    # Entries name their sensors by id.
    for header in summary.chunks.values():
        if header.has_readings:
            destination.write({link: list(source.read_chunks(link, [header.key]))})
    common_chunks = [chunk for chunk in chunks if inspect_chunk(chunk) < common_count]
    records = [*_translate_metadata(summary, addresses), *common_chunks]
    omissions = [
        f"the readings of sensor {stored[address][0]!r} with error_bound={stored[address][1]} on "
        f"link {link!r}, which the node's inventory lacks; repeat the command that installed it"
        + (f" with --installation-id {each:016x}" if (each := stored[address][2]) else "")
        + ", and restore again"
        if stored[address] != UNKNOWN_IDENTITY
        else f"the readings at {address=} of link {link!r}, whose sensor is unknown"
        for address in sorted(set(map(get_address, summary.covered.keys() - addresses.keys())))
    ]
    if common_chunks == chunks and _find_highest_address(summary) < common_count:
        records += summary.states.values()
    elif chunks or summary.states.keys() - _LINK_STATE_KEYS:
        omissions.append(
            f"the alarm, drift and MQTT state of link {link!r}, and "
            f"{len(chunks) - len(common_chunks)} chunks of its alarm log, since its addresses from "
            f"{common_count} on denote other installations on the node"
        )
    destination.write({link: records}, {link: source.get_epoch(link)})
    return omissions


def _list_alarm_keys(summary: LinkSummary) -> list[str]:
    return [key for key, header in summary.chunks.items() if not header.has_readings]


def _list_keys(summary: LinkSummary) -> set[int]:
    """Return the addresses and the ids of branches that have a record."""
    ranges = summary.covered, summary.lost, summary.time_errors, summary.envelopes
    return set[int]().union(
        *ranges, summary.series_starts, summary.rates, summary.newest, summary.branches
    )


def _find_highest_address(summary: LinkSummary) -> int:
    return max(map(get_address, _list_keys(summary)), default=-1)


def _list_segments_below(store: Store, link: str, address_limit: int) -> list[Segment]:
    """The files of a damaged segment can have addresses that its coverage omits."""
    return [
        segment
        for segment in store.archive.get_catalog(link).segments.values()
        if segment.address_limit <= address_limit and not segment.is_damaged
    ]


def _translate_metadata(summary: LinkSummary, addresses: Mapping[int, int]) -> list[Record]:
    """Return the link's own states, and the records of `addresses` at their new addresses."""
    # A rate is valid only at the address for which it was sent.
    rates = {key: rate for key, rate in summary.rates.items() if addresses.get(key) == key}
    records: list[Record] = []
    for record in list_metadata_records(replace(summary, rates=rates)):
        if isinstance(record, StateRecord):
            records += [record] if record.key in _LINK_STATE_KEYS else []
        elif isinstance(record, RateRecord):
            records.append(record)
        elif not isinstance(record, LogChunk | Stream) and record.stream_id in addresses:
            moved = replace(record, stream_id=addresses[record.stream_id])
            if isinstance(moved, Branch):
                streams = tuple(replace(each, address=moved.address) for each in moved.streams)
                moved = replace(moved, streams=streams)
            records.append(moved)
    return records


def _write_segments(
    source: Store,
    destination: Store,
    link: str,
    coverage: Coverage,
    addresses: Mapping[int, int],
    now: float,
) -> None:
    """Archive `coverage` in `destination`. `addresses` maps those of `source` to its keys."""
    assert destination.directory
    source_addresses = {new: old for old, new in addresses.items()}
    sensors = create_sensors(link, destination.identities.links[link])
    parts = {part for ranges in coverage.values() for part in ranges}
    for start in sorted({day for part in parts for day in list_periods(*part, DAY_SECONDS)}):
        period = start, start + DAY_SECONDS
        day_coverage = {
            address: clipped
            for address, ranges in coverage.items()
            if (clipped := clip_ranges(ranges, *period))
        }
        with create_staging_directory(destination.directory) as directory:
            segment = write_segment(
                directory,
                SegmentPlan(link, sensors, period, day_coverage),
                lambda _, runs: require_complete(
                    source.read_ranges(
                        link, [(source_addresses[run[0]], *run[1:]) for run in runs]
                    ),
                    link,
                ),
                now,
            )
            destination.archive.get_catalog(link).install_segment(segment, directory)
    destination.rebuild_coverage(link)
