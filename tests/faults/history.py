"""The record of a fault run: what was sampled, acknowledged, transmitted and delivered.

A `second` is link time since the first sample. A field that ends in `_at` is monotonic wall time.
"""

import math
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from tests.support.entry_history import EntryHistory

ERROR_BOUND = 0.05
# One of the values that docs/readings.md calls invalid.
ERROR_CODE = -7999.0
# A real device's value is its index times this, plus the second at which it was sampled.
DEVICE_VALUE_RANGE = 100_000
READING_DTYPE = np.dtype([("sensor", "i4"), ("second", "i8"), ("value", "f8"), ("state", "i1")])
AGGREGATE_DTYPE = np.dtype(
    [
        ("sensor", "i4"),
        ("second", "i8"),
        ("statistics", "f8", 3),
        ("state_counts", "i8", 4),
        ("invalid_count", "i8"),
    ]
)


class State(IntEnum):
    OK = 0
    NO_READING = 1
    UNDECODED = 2
    LOST = 3
    UNCERTAIN = 4


@dataclass(frozen=True)
class Workload:
    sensor_ids: list[str]
    sensor_links: list[str]
    start: int
    samples: np.ndarray  # [sensors, seconds]; NaN is no sample.
    bytes_per_second: int
    # By sensor index, the capacity of each flash ring that is small enough to overflow in a run.
    ring_seconds: dict[int, int] = field(default_factory=dict)
    # By sensor index, the first second of each series that does not start at second 0.
    first_seconds: dict[int, int] = field(default_factory=dict)

    def get_links(self) -> list[str]:
        return sorted(set(self.sensor_links))

    def get_sensors(self, link: str | None) -> list[int]:
        """Return the sensor indices of `link`, or of all links if it is None."""
        return [index for index, name in enumerate(self.sensor_links) if link in (None, name)]


class Batch(NamedTuple):
    received_at: float
    readings: np.ndarray


@dataclass
class Stream:
    """One consumer's batches from the first reading, across all its reconnections."""

    name: str
    sensors: list[int]
    batches: list[Batch] = field(default_factory=list)

    def get_readings(self) -> np.ndarray:
        return np.concatenate([np.empty(0, READING_DTYPE), *(b.readings for b in self.batches)])


class Query(NamedTuple):
    """A successful range query. `end` is None if it was open-ended."""

    started_at: float
    received_at: float
    sensors: list[int]
    start: int
    end: int | None
    readings: np.ndarray


class LatestResult(NamedTuple):
    """A successful request for each sensor's newest reading."""

    started_at: float
    received_at: float
    sensors: list[int]
    readings: np.ndarray


class Gap(NamedTuple):
    sensor: int
    start: int
    end: int
    state: State


class GapResult(NamedTuple):
    """A successful request for all gaps of `sensors`."""

    started_at: float
    received_at: float
    sensors: list[int]
    gaps: list[Gap]


class AggregateResult(NamedTuple):
    """A successful query of all readings with a `step`. The statistics are min, mean and max."""

    started_at: float
    sensors: list[int]
    step: int
    rows: np.ndarray


class Audit(NamedTuple):
    """A query of all readings after a fault, with the gateways disconnected since the fault.

    Acknowledgements received up to `completed_at` were sent before the fault.
    """

    fault: str
    completed_at: float
    readings: np.ndarray
    disconnected_at: float = 0.0


class Acknowledgement(NamedTuple):
    sensor: int
    start: int
    end: int
    received_second: float


class RateVersion(NamedTuple):
    epoch: int
    nonce: str
    counter: int


class RateTable(NamedTuple):
    """The versions in use on a link, by sensor id, as its owner of `epoch` reported them."""

    link: str
    epoch: int
    versions: dict[str, RateVersion]
    started_at: float
    received_at: float


class StalePacket(NamedTuple):
    """An authentic packet of a superseded rate version, with an altered sample at `second`."""

    sensor: int
    second: int


class Schedule(NamedTuple):
    """The copies of one beacon and its grants, or the standing and alert cells of one second.

    Each is a start in Unix microseconds, or None for a grant that fits no second, and a size.
    `is_on_air` is false for a beacon that reached the gateway after its time.
    """

    link: str
    source: str
    transmissions: list[tuple[int | None, int]]
    is_on_air: bool = True


@dataclass
class Device:
    """A real sensor with one flash file. Its installation ends at second `end`."""

    index: int
    sensor: int
    sample_times: np.ndarray = field(default_factory=lambda: np.empty(0))
    acknowledgements: list[Acknowledgement] = field(default_factory=list)
    end: float = math.inf
    is_abandoned: bool = False
    # When backups that precede `end` had been restored, and no node had started from them.
    end_undone_at: float | None = None

    @property
    def name(self) -> str:
        return f"device-{self.index}"


class FaultPeriod(NamedTuple):
    """The time from the injection of a fault until every replica has recovered."""

    fault: str
    started_at: float
    recovered_at: float


class ConfirmedChange(NamedTuple):
    """The creation or removal of an entry, which is a token or the acknowledgement of an alarm."""

    name: str
    is_present: bool
    confirmed_at: float


class EntryList(NamedTuple):
    """The entries that `node` lists once the cluster has recovered from a fault."""

    node: str
    names: set[str]
    started_at: float


class Notification(NamedTuple):
    link: str
    sequence: int | None  # None if the event does not come from the link's log.
    event_id: str
    event_type: str = "raised"
    sampled_at: str | None = None
    sensor_id: str | None = None
    condition: str = "high"
    alarm_id: str = ""
    is_critical: bool = False
    recorded_at: str | None = None


@dataclass
class History:
    workload: Workload
    streams: list[Stream] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)
    latest_results: list[LatestResult] = field(default_factory=list)
    gap_results: list[GapResult] = field(default_factory=list)
    aggregate_results: list[AggregateResult] = field(default_factory=list)
    audits: list[Audit] = field(default_factory=list)
    acknowledgements: list[Acknowledgement] = field(default_factory=list)
    rate_tables: list[RateTable] = field(default_factory=list)
    stale_packets: list[StalePacket] = field(default_factory=list)
    schedules: list[Schedule] = field(default_factory=list)
    # The alarm events that a webhook received, in the order of their arrival.
    notifications: list[Notification] = field(default_factory=list)
    # Indices of the notifications that arrived during a fault which combines a disk rollback with
    # unreachable replicas. docs/guarantees.md lets an owner lose these events and log others.
    revertible_notifications: set[int] = field(default_factory=set)
    # The number of notifications at the start of each fault.
    fault_start_indices: list[int] = field(default_factory=list)
    confirmed_changes: list[ConfirmedChange] = field(default_factory=list)
    entry_lists: list[EntryList] = field(default_factory=list)
    # The loaded and manual readings.
    entries: EntryHistory = field(default_factory=EntryHistory)
    # By link, the monotonic time at which the field had simulated each second.
    tick_times: dict[str, np.ndarray] = field(default_factory=dict)
    fault_periods: list[FaultPeriod] = field(default_factory=list)
    # The link time at which the last fault had ended.
    healed_second: int = 0
    # Timeouts, unexpected process exits, logged exceptions and undocumented HTTP statuses.
    failures: list[str] = field(default_factory=list)
    # The history of the links with real devices, which has the next three fields.
    device_history: "History | None" = None
    devices: list[Device] = field(default_factory=list)
    # The rows of the final query of each installation by its address.
    address_readings: np.ndarray = field(default_factory=lambda: np.empty(0, READING_DTYPE))
    # The times from the loss of all disks until the devices had sent again what no backup had.
    restore_periods: list[tuple[float, float]] = field(default_factory=list)

    def overlaps_restore(self, started_at: float, received_at: float) -> bool:
        return any(start < received_at and started_at < end for start, end in self.restore_periods)

    def get_link_second(self, sensor: int, monotonic_time: float) -> int:
        """Return the link time that the link of `sensor` had reached at `monotonic_time`."""
        tick_times = self.tick_times[self.workload.sensor_links[sensor]]
        return int(np.searchsorted(tick_times, monotonic_time))

    def get_receipt_time(self, acknowledgement: Acknowledgement) -> float:
        """Return a monotonic time at which the sensor had received `acknowledgement`."""
        tick_times = self.tick_times[self.workload.sensor_links[acknowledgement.sensor]]
        return tick_times[math.ceil(acknowledgement.received_second) - 1]

    def list_deliveries(self) -> list[Query | LatestResult | Batch]:
        batches = (batch for stream in self.streams for batch in stream.batches)
        return [*self.queries, *self.latest_results, *batches]

    def is_in_workload(self, readings: np.ndarray) -> np.ndarray:
        return (readings["second"] >= 0) & (readings["second"] < self.workload.samples.shape[1])

    def get_verified_indices(self, readings: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        is_verified = np.isin(readings["state"], [State.OK, State.NO_READING])
        verified = readings[is_verified & self.is_in_workload(readings)]
        return verified["sensor"], verified["second"]

    def mark_verified(self, readings: np.ndarray) -> np.ndarray:
        is_verified = np.zeros(self.workload.samples.shape, bool)
        is_verified[self.get_verified_indices(readings)] = True
        return is_verified
