"""The JSON bodies of the drift routes."""

from dataclasses import dataclass, field
from datetime import datetime


@dataclass(slots=True)
class DepartureView:
    """A sensor that disagrees with its reference. `residual` is its recent mean, in `unit`."""

    sensor_id: str
    dam: str
    link: str
    since: datetime
    is_link_wide: bool
    residual: float | None
    unit: str


@dataclass(slots=True)
class DepartureList:
    """Body of /drift."""

    departures: list[DepartureView]
    unavailable_links: list[str]


@dataclass(slots=True)
class AcceptedList:
    """Body of /drift/acceptances."""

    accepted: list[DepartureView]


@dataclass(slots=True)
class AcceptanceView:
    """Who accepted a sensor's new behaviour, and when."""

    user: str
    time: datetime
    comment: str


@dataclass(slots=True)
class Neighbour:
    """The expected value changes by `weight` per unit of this sensor."""

    sensor_id: str
    weight: float


@dataclass(slots=True)
class DriftPoint:
    """The means of one interval. A healthy sensor's `residual` is within ±`tolerance`."""

    timestamp: datetime
    measured: float | None
    expected: float | None
    residual: float | None
    tolerance: float | None


@dataclass(slots=True)
class DriftSeries:
    """Body of /drift/series. Without a reference, it has no neighbours, tolerance or points."""

    sensor_id: str
    dam: str
    unit: str
    step: int
    is_drifting: bool
    drifting_since: datetime | None
    accepted: AcceptanceView | None
    reference_time: datetime | None = None
    tolerance: float | None = None
    neighbours: list[Neighbour] = field(default_factory=list)
    series: list[DriftPoint] = field(default_factory=list)
