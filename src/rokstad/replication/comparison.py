"""The comparison of two summaries by their digests, page by page from the newest period back.

A query lists the digests of some periods, and one combined digest of all earlier ones. The page
that answers it has the listed periods that differ. The comparison ends as soon as the earlier
periods are equal, so replicas that differ only in recent days need one round trip, at any age.
"""

import operator
from collections.abc import Iterable
from functools import reduce

import msgspec

from rokstad.protocol.records import Revision, StateRecord
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND
from rokstad.storage.packed_summary import PERIOD_SECONDS, PackedSummary, Period, SensorTables

# The first query lists this many periods, and a later one lists all that remain.
_RECENT_PERIOD_COUNT = 4
# A page ends with the period that takes it beyond this size.
_PAGE_BYTES = 256 << 10
_FIRST_PERIOD = MIN_SECOND - PERIOD_SECONDS


class SummaryQuery(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sender's summary. `digests` has its periods within `[start, end)`, by their start."""

    state_revisions: dict[str, Revision]
    tables_digest: int
    start: int
    end: int
    digests: dict[int, int]
    earlier_digest: int


class SummaryPage(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The parts of a summary that differ from a query. An absent state is None.

    `periods` is ordered newest first, and includes empty ones. `next_end` is the `end` of the next
    query, or None after the last page. `reading_count` is that of the whole summary.
    """

    states: dict[str, StateRecord | None]
    tables: SensorTables | None
    periods: list[Period]
    next_end: int | None
    reading_count: int


def build_query(summary: PackedSummary, end: int = MAX_SECOND) -> SummaryQuery:
    """Return the query for the differences from `summary` before second `end`."""
    starts = sorted(start for start in summary.periods if start < end)
    earlier = starts[:-_RECENT_PERIOD_COUNT] if end == MAX_SECOND else []
    return SummaryQuery(
        {key: record.revision for key, record in summary.states.items()},
        summary.tables.digest,
        earlier[-1] + PERIOD_SECONDS if earlier else _FIRST_PERIOD,
        end,
        {start: summary.periods[start].digest for start in starts[len(earlier) :]},
        _combine_digests(summary, earlier),
    )


def answer_query(summary: PackedSummary, query: SummaryQuery) -> SummaryPage:
    """Return the page of `summary` that `query` asks for."""
    earlier = (start for start in summary.periods if start < query.start)
    next_end = None if _combine_digests(summary, earlier) == query.earlier_digest else query.start
    listed = {start for start in summary.periods if query.start <= start < query.end}
    periods: list[Period] = []
    byte_count = 0
    for period in map(summary.get_period, sorted(listed.union(query.digests), reverse=True)):
        if period.digest != query.digests.get(period.start):
            if byte_count > _PAGE_BYTES:
                next_end = periods[-1].start
                break
            periods.append(period)
            byte_count += period.byte_count
    states: dict[str, StateRecord | None] = {
        key: record
        for key, record in summary.states.items()
        if record.revision != query.state_revisions.get(key)
    }
    states |= {key: None for key in query.state_revisions if key not in summary.states}
    tables = None if summary.tables.digest == query.tables_digest else summary.tables
    return SummaryPage(states, tables, periods, next_end, summary.count_readings())


def apply_page(summary: PackedSummary, page: SummaryPage) -> PackedSummary:
    """Return `summary` with the parts of `page`, which answers a query about `summary`.

    After the last page, the result is the summary of the node that sent the pages.
    """
    states = {key: each for key, each in {**summary.states, **page.states}.items() if each}
    periods = {**summary.periods, **{period.start: period for period in page.periods}}
    for period in page.periods:
        if not period.byte_count:
            del periods[period.start]
    return PackedSummary(states, page.tables or summary.tables, periods)


def _combine_digests(summary: PackedSummary, starts: Iterable[int]) -> int:
    return reduce(operator.xor, (summary.periods[start].digest for start in starts), 0)
