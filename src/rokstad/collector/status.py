"""What a link's collector reports about itself. Times are Unix seconds of link time."""

from dataclasses import dataclass, field
from typing import Literal

import msgspec


class SensorStatus(msgspec.Struct, frozen=True, gc=False):
    """One sensor's state. A duplicate device has its key, but is not stored.

    `loss` is the fraction of its recent slots that stayed empty, and `airtime_share` the fraction
    of the link's airtime that is reserved for it. The averages are None until they are measured.
    `has_weak_path` says that it has missed too many slots for the link's loss to explain.
    """

    mode: Literal["syndrome", "self_contained", "polled", "unknown"]
    rate_version: str | None
    newest_second: int | None
    has_duplicate_device: bool
    loss: float | None = None
    retries_per_block: float | None = None
    airtime_share: float | None = None
    has_weak_path: bool = False


@dataclass(frozen=True)
class RadioHealth:
    """A link's health. Rates and fractions are averages over about five minutes.

    `counters` are totals since this collector started. `saving` is the fraction of the bits of
    self-contained coding that side information saves, and `spare_sensors` the number of further
    sensors like the present ones that the airtime would carry.
    """

    budget_used: float
    bits_per_reading: float | None
    loss: float
    late_fraction: float
    backlog_readings: int
    catch_up_seconds: float | None
    is_overloaded: bool
    counters: dict[str, int]
    saving: float | None = field(default=None, kw_only=True)
    spare_sensors: int | None = field(default=None, kw_only=True)


@dataclass(frozen=True)
class LinkStatus(RadioHealth):
    """A link's health at link time `second`."""

    second: int
    last_arrival_second: int | None
