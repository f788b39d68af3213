"""When to seal, merge, scrub and expire, as pure functions.

`newest_second` is link time, from the link's newest reading. `now` is the machine's clock. A wrong
`now` changes only when work is done, and can delay an expiry but not advance it beyond link time.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from rokstad.protocol.ranges import Range
from rokstad.protocol.records import LinkSummary
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, unpack_coverage
from rokstad.storage.segment import Segment
from rokstad.storage.summary import get_newest_second
from rokstad.storage.tier_set import MAX_PERIOD_SECONDS, TierSet

SEGMENT_PERIODS = (HOUR_SECONDS, DAY_SECONDS, 10 * DAY_SECONDS)
SCRUB_INTERVAL_SECONDS = 14 * DAY_SECONDS

_SEAL_LAG_SECONDS = 120
_CLOSED_HOUR_IDLE_SECONDS = 10
_OPEN_HOUR_IDLE_SECONDS = 120
# A period with gaps is merged once it has been idle for this fraction of its length, so that a
# backfill in progress does not cause a rewrite per block.
_MERGE_IDLE_FRACTION = 1 / 60
_MAX_SEGMENTS_PER_HOUR = 16
# A backfill causes at most one rewrite of a tier set in this fraction of its period.
_TIER_AGE_FRACTION = 1 / 2000


class Compaction(NamedTuple):
    """The replacement of `sources` by one segment of `period`."""

    period: Range
    sources: list[Segment]


def is_seal_due(
    hour: int, *, newest_second: int, idle_seconds: float, is_node_busy: bool = False
) -> bool:
    """Return whether to seal an hour that has had no write for `idle_seconds`.

    A busy node seals no open hour: its link may be idle only because it is late.
    """
    if newest_second >= hour + HOUR_SECONDS + _SEAL_LAG_SECONDS:
        return idle_seconds >= _CLOSED_HOUR_IDLE_SECONDS
    return idle_seconds >= _OPEN_HOUR_IDLE_SECONDS and not is_node_busy


def plan_compaction(
    segments: Collection[Segment], *, newest_second: int, now: float
) -> Compaction | None:
    """Return the next rewrite of a link's `segments`: a damaged one, or the longest due period."""
    for segment in segments:
        if segment.is_damaged:
            return Compaction((segment.start, segment.end), [segment])
    for length in reversed(SEGMENT_PERIODS):
        groups: dict[int, list[Segment]] = defaultdict(list)
        for segment in segments:
            if segment.end - segment.start <= length:
                groups[segment.start - segment.start % length].append(segment)
        for start, sources in groups.items():
            if len(sources) > 1:
                compaction = Compaction((start, start + length), sources)
                if _is_merge_due(compaction, newest_second, now):
                    return compaction
    return None


def group_tier_sources(
    segments: Collection[Segment], newest_second: int
) -> dict[Range, list[Segment]]:
    """Return the period of each tier set that a link should have, newest first, with its segments.

    Besides the closed periods of `MAX_PERIOD_SECONDS`, one set has the later merged 10 days, one
    the later merged days, and one each day that is still being sealed.
    """
    merged_end = newest_second - HOUR_SECONDS
    ends = [
        merged_end - merged_end % length for length in (MAX_PERIOD_SECONDS, *SEGMENT_PERIODS[:0:-1])
    ]
    groups: dict[Range, list[Segment]] = defaultdict(list)
    for segment in segments:
        second = segment.start
        while second < segment.end and not segment.is_damaged:
            if ends[0] <= second < ends[-1]:
                index = bisect_right(ends, second)
                period = ends[index - 1], ends[index]
            else:
                length = MAX_PERIOD_SECONDS if second < ends[0] else DAY_SECONDS
                period = second - second % length, second - second % length + length
            groups[period].append(segment)
            second = period[1]
    return dict(sorted(groups.items(), reverse=True))


def is_tier_update_due(tier_set: TierSet, now: float) -> bool:
    """Return whether a tier set that lacks new segments is old enough to be written again."""
    return abs(now - tier_set.written_at) >= (tier_set.end - tier_set.start) * _TIER_AGE_FRACTION


def select_scrub_target(segments: Collection[Segment], now: float) -> Segment | None:
    """Return the segment whose verification is most overdue."""
    segment = max(segments, key=lambda item: abs(now - item.verified_at), default=None)
    is_due = segment is not None and abs(now - segment.verified_at) >= SCRUB_INTERVAL_SECONDS
    return segment if is_due else None


def compute_horizon(second: int, retention_days: int) -> int:
    """Return the last midnight UTC that is at least `retention_days` before `second`."""
    return (second // DAY_SECONDS - retention_days) * DAY_SECONDS


def plan_horizon(summary: LinkSummary, retention_days: int, now: float) -> int | None:
    """Return a horizon, at midnight UTC, if it would expire readings of `summary`.

    A reading expires only when it is older than the retention by both the machine's clock and the
    link's newest reading, so that a jump of either one deletes nothing.
    """
    if retention_days < 1:
        raise ValueError(f"retention_days must be at least 1, got {retention_days}")
    horizon = compute_horizon(min(int(now), get_newest_second(summary)), retention_days)
    has_expired = any(ranges and ranges[0][0] < horizon for ranges in summary.covered.values())
    has_expired |= any(header.is_expired(horizon) for header in summary.chunks.values())
    return horizon if has_expired else None


def _is_merge_due(compaction: Compaction, newest_second: int, now: float) -> bool:
    (start, end), sources = compaction
    idle_seconds = min(abs(now - source.written_at) for source in sources)
    is_idle = idle_seconds >= (end - start) * _MERGE_IDLE_FRACTION
    if end - start == HOUR_SECONDS:
        return is_idle or len(sources) >= _MAX_SEGMENTS_PER_HOUR
    if newest_second < end + HOUR_SECONDS:
        return False
    if is_idle or any((source.start, source.end) == (start, end) for source in sources):
        return is_idle
    coverage = unpack_coverage(*(source.coverage for source in sources))
    return all(ranges == [(start, end)] for ranges in coverage.values())
