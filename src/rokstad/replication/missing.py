"""What a peer's page of its summary adds to the local summary."""

from typing import NamedTuple

from rokstad.protocol.records import ChunkHeader, LinkSummary, Record
from rokstad.replication.comparison import SummaryPage
from rokstad.replication.coverage import find_missing_metadata
from rokstad.storage.packed_summary import PackedSummary, Period
from rokstad.storage.range_table import EMPTY_TABLE, RangeTable


class MissingRecords(NamedTuple):
    """The part of a period that a summary lacks."""

    covered: RangeTable
    lost: RangeTable
    chunks: list[ChunkHeader]


def find_missing_records(summary: PackedSummary, period: Period) -> MissingRecords | None:
    """Return the unexpired part of `period` that `summary` lacks, if there is any."""
    own, horizon = summary.get_period(period.start), summary.horizon
    if own.digest == period.digest:
        return None
    covered = lost = EMPTY_TABLE
    if own.covered != period.covered:
        covered = period.decode_covered().subtract_table(own.decode_covered())
    if own.lost != period.lost:
        lost = period.decode_lost().subtract_table(own.decode_lost())
    missing = MissingRecords(
        covered.clip_seconds(horizon),
        lost.clip_seconds(horizon),
        summary.find_missing_chunks(period.decode_chunks() if period.chunks != own.chunks else ()),
    )
    is_empty = not (missing.covered.range_count or missing.lost.range_count or missing.chunks)
    return None if is_empty else missing


def find_page_metadata(summary: PackedSummary, page: SummaryPage) -> list[Record]:
    """Return the states, rates, series starts and newest readings that `page` adds to `summary`."""
    if page.tables is None or page.tables.digest == summary.tables.digest:
        own, other = LinkSummary(states=dict(summary.states)), LinkSummary()
    else:
        own, other = summary.unpack_metadata(), page.tables.decode_summary()
    other.states = {key: record for key, record in page.states.items() if record}
    return find_missing_metadata(own, other)
