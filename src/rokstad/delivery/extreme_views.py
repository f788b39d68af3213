"""The body of /extremes, shared by the server and the client."""

from dataclasses import dataclass
from datetime import datetime
from typing import Literal

from rokstad.delivery.views import JsonFloat

ExtremesOrder = Literal["excursion", "change"]


@dataclass(slots=True)
class SensorExtremes:
    """A sensor's valid readings and envelopes, which lie in `[start, end)`.

    An envelope is indivisible, so that range can exceed the requested period. `baseline` is the
    last valid sample before the period, or else the first in it. `change` is `last` minus
    `baseline`, and `excursion` is the same for the farther of `min` and `max`.

    With the state `partial` or `unknown`, the true extremes can be wider. `pending_seconds` may
    still arrive, and `lost_seconds` never will. Both are null while the link is unavailable.
    `time_error_seconds` is null unless the time of one of its readings is uncertain.
    """

    sensor_id: str
    dam: str
    link: str
    kind: str
    unit: str
    position: tuple[float, float, float] | None
    error_bound: float
    state: Literal["complete", "partial", "unknown"] = "unknown"
    start: datetime | None = None
    end: datetime | None = None
    min: JsonFloat | None = None
    max: JsonFloat | None = None
    baseline: JsonFloat | None = None
    baseline_at: datetime | None = None
    last: JsonFloat | None = None
    last_at: datetime | None = None
    excursion: JsonFloat | None = None
    change: JsonFloat | None = None
    pending_seconds: int | None = None
    lost_seconds: int | None = None
    time_error_seconds: JsonFloat | None = None


@dataclass(slots=True)
class ExtremesList:
    """Body of /extremes. `unavailable_links` is empty unless the request had `partial=true`."""

    extremes: list[SensorExtremes]
    unavailable_links: list[str]
