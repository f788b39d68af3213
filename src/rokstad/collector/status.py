"""What a link's collector reports about itself. Times are Unix seconds of link time."""

from dataclasses import dataclass
from typing import Literal

import msgspec


class SensorStatus(msgspec.Struct, frozen=True, gc=False):
    """One sensor's state. A duplicate device has its key, but is not stored."""

    mode: Literal["syndrome", "self_contained", "polled", "unknown"]
    rate_version: str | None
    newest_second: int | None
    has_duplicate_device: bool


@dataclass(frozen=True)
class RadioHealth:
    """A link's health. Rates and fractions are averages over about five minutes.

    `counters` are totals since this collector started.
    """

    budget_used: float
    bits_per_reading: float | None
    loss: float
    late_fraction: float
    backlog_readings: int
    catch_up_seconds: float | None
    is_overloaded: bool
    counters: dict[str, int]


@dataclass(frozen=True)
class LinkStatus(RadioHealth):
    """A link's health at link time `second`."""

    second: int
    last_arrival_second: int | None
