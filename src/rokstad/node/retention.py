"""What a retention would delete, so that the administrator can consent to it first."""

from collections.abc import Iterable

import msgspec

from rokstad.delivery.times import convert_to_datetime
from rokstad.net.calls import Call
from rokstad.net.transport import PeerKind
from rokstad.protocol.records import LinkSummary
from rokstad.storage.policy import compute_horizon, plan_horizon


class Expiry(msgspec.Struct, frozen=True):
    """The stored readings of a link before a horizon, which lie in the seconds `[start, end)`."""

    reading_count: int = 0
    sensor_count: int = 0
    start: int = 0
    end: int = 0


class RetentionPreview(msgspec.Struct, frozen=True):
    """A silent link keeps its last days: `immediate` expires now, `eventual` when it resumes."""

    immediate: Expiry
    eventual: Expiry


# From a number of days to the preview of each link that the node owns with a read quorum.
PREVIEW_RETENTION = Call(
    "retention.preview", int, dict[str, RetentionPreview], senders=(PeerKind.ADMIN,)
)


def preview_retention(summary: LinkSummary, retention_days: int, now: float) -> RetentionPreview:
    horizon = plan_horizon(summary, retention_days, now)
    return RetentionPreview(
        Expiry() if horizon is None else _measure_expiry(summary, horizon),
        _measure_expiry(summary, compute_horizon(int(now), retention_days)),
    )


def _measure_expiry(summary: LinkSummary, horizon: int) -> Expiry:
    spans = [
        (address, start, min(end, horizon))
        for address, ranges in summary.covered.items()
        for start, end in ranges
        if start < horizon
    ]
    if not spans:
        return Expiry()
    addresses, starts, ends = zip(*spans, strict=True)
    return Expiry(sum(ends) - sum(starts), len(set(addresses)), min(starts), max(ends))


def describe_expiries(expiries: Iterable[Expiry]) -> str | None:
    """Return a noun phrase for the readings that would expire, or None if there are none."""
    affected = [expiry for expiry in expiries if expiry.reading_count]
    if not affected:
        return None
    first = convert_to_datetime(min(expiry.start for expiry in affected))
    last = convert_to_datetime(max(expiry.end for expiry in affected) - 1)
    return (
        f"{sum(expiry.reading_count for expiry in affected):,} stored sensor-seconds of "
        f"{sum(expiry.sensor_count for expiry in affected):,} sensor(s) on {len(affected)} "
        f"link(s), from {first:%Y-%m-%dT%H:%M:%SZ} to {last:%Y-%m-%dT%H:%M:%SZ}"
    )
