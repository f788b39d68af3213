"""JSON response bodies of the HTTP API, shared by the server and the client.

These are dataclasses because both FastAPI (for the schema) and msgspec (for encoding) accept them.
Ages are seconds of link time, which is extrapolated while a link's gateway is silent.
"""

import math
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal

from rokstad.collector.status import RadioHealth
from rokstad.delivery.radio_paths import PathSummary

# JSON has no literal for the infinities. float() in Python and Number() in JavaScript parse these.
JsonFloat = float | Literal["Infinity", "-Infinity"]


def convert_to_json_float(value: float | None) -> JsonFloat | None:
    """Return `value` as JSON can hold it. NaN becomes None."""
    if value is None or math.isnan(value):
        return None
    if math.isinf(value):
        return "Infinity" if value > 0 else "-Infinity"
    return value


@dataclass(slots=True)
class SensorView:
    """A sensor's newest installation. The status is null while its link is unavailable.

    `age` is that of the newest verified second, less the time between a slow sensor's samples.
    `loss` is the fraction of its recent slots that stayed empty, and `is_weak` says that this is
    far above its link's median. `airtime_share` is the fraction of the link reserved for it.
    """

    sensor_id: str
    dam: str
    link: str
    kind: str
    position: tuple[float, float, float] | None
    unit: str
    description: str
    retired_at: datetime | None
    error_bound: float | None
    interval_seconds: int
    valid_min: float | None
    valid_max: float | None
    attributes: dict[str, str]
    mode: str = "unknown"
    rate_version: str | None = None
    series_start: datetime | None = None
    age: int | None = None
    is_stale: bool | None = None
    is_drifting: bool | None = None
    drift_score: float | None = None
    loss: float | None = None
    retries_per_block: float | None = None
    airtime_share: float | None = None
    is_weak: bool | None = None
    # A computed sensor's newest expression. Each of its values has its own `error_bound`.
    formula: str | None = None


@dataclass(slots=True)
class SensorList:
    """Body of /sensors."""

    sensors: list[SensorView]
    unavailable_links: list[str]


@dataclass(slots=True)
class LatestReading:
    """A sensor's newest verified reading. The other fields are null if it has none."""

    sensor_id: str
    timestamp: datetime | None = None
    value: JsonFloat | None = None
    state: Literal["ok", "no_reading", "uncertain", "invalid"] | None = None
    age: int | None = None
    is_stale: bool | None = None
    is_invalid: bool | None = None
    error_bound: float | None = None
    time_error_seconds: JsonFloat | None = None


@dataclass(slots=True)
class LatestList:
    """Body of /latest. `unavailable_links` is empty unless the request had `partial=true`."""

    readings: list[LatestReading]
    unavailable_links: list[str]


@dataclass(slots=True)
class Gap:
    """Seconds `[start, end)` before a sensor's newest reading that have no verified reading.

    `start` is null if the gap extends to a first timestamp that the sensor has yet to report.
    """

    sensor_id: str
    link: str
    start: datetime | None
    end: datetime
    state: Literal["undecoded", "lost"]


@dataclass(slots=True)
class GapList:
    """Body of /gaps. `unavailable_links` is empty unless the request had `partial=true`."""

    gaps: list[Gap]
    unavailable_links: list[str]


@dataclass(frozen=True)
class LinkHealth(RadioHealth):
    """A link's radio statistics, averaged over about five minutes."""

    last_arrival: datetime | None


LinkState = Literal[
    "unavailable",
    "gateway_offline",
    "no_packets_yet",
    "radio_silent",
    "overloaded",
    "catching_up",
    "late_sensors",
    "normal",
]


@dataclass(slots=True)
class LinkView:
    """A link's placement and state.

    `is_available`: its owner answered and has a majority of replicas. `is_recovered`: a recovered
    majority also confirms where its series end. `age` is that of its most delayed sensor.
    `health` and `paths` are null until the gateway has contacted the owner.
    """

    link: str
    dams: list[str]
    sensor_count: int
    owner: str | None
    replicas: list[str]
    state: LinkState = "unavailable"
    is_available: bool = False
    is_recovered: bool = False
    epoch: int | None = None
    time: datetime | None = None
    gateway_idle_seconds: float | None = None
    age: int | None = None
    drifting_count: int | None = None
    health: LinkHealth | None = None
    paths: PathSummary | None = None


@dataclass(slots=True)
class LinkList:
    """Body of /links."""

    links: list[LinkView]


@dataclass(slots=True)
class NodeView:
    """A node as the answering node sees it. `recovering_links` is empty if it is unreachable.

    `is_joining`: it is not yet known to have recovered its configuration and, with `has_etcd`, to
    vote in etcd. Meanwhile `recovering_links` has all of `replica_links`.
    """

    name: str
    url: str
    zone: str
    is_reachable: bool
    owned_links: list[str]
    replica_links: list[str]
    recovering_links: list[str]
    state: str
    has_etcd: bool
    version: str | None = None
    etcd_version: str | None = None
    failing_components: list[str] = field(default_factory=list)
    is_joining: bool = False


EdgeState = Literal["standby", "collecting", "uploading", "unreachable", "abandoned", "suspended"]


@dataclass(slots=True)
class EdgeView:
    """An edge collector. The figures are null unless it reaches the owner of one of its links.

    `used_share` is the part of the spool's disk space that is in use.
    """

    name: str
    links: list[str]
    state: EdgeState
    spool_bytes: int | None = None
    spool_readings: int | None = None
    used_share: float | None = None
    catch_up_seconds: int | None = None


@dataclass(slots=True)
class ProcessView:
    """A node, or the gateways or edge collectors of one release on the host `name`."""

    kind: str
    name: str
    release: str
    max_version: int


@dataclass(slots=True)
class UpgradeView:
    """`target_version` is the highest cluster version that a node supports.

    `unreachable` describes the nodes, gateways and edges that `processes` may lack.
    """

    cluster_version: int
    target_version: int
    processes: list[ProcessView]
    unreachable: list[str]


@dataclass(slots=True)
class ClusterView:
    """Body of /cluster.

    `is_healthy`: every link has an owner and a majority of replicas that can write. `problems` has
    a sentence for each fault that needs an operator, also while the cluster tolerates it.
    `upgrade` is null for a token that is limited to some dams.
    """

    answered_by: str
    generation: int
    max_age: int
    is_healthy: bool
    nodes: list[NodeView]
    links: list[LinkView]
    problems: list[str] = field(default_factory=list)
    edges: list[EdgeView] = field(default_factory=list)
    upgrade: UpgradeView | None = None


@dataclass(slots=True)
class WaitingSensor:
    """A sensor whose later readings are withheld until the one at `timestamp` is verified.

    `timestamp` is null while the sensor's first timestamp is unknown.
    """

    sensor_id: str
    timestamp: datetime | None
    state: Literal["undecoded"] = "undecoded"


@dataclass(slots=True)
class ChangedRange:
    """Rows in `[start, end)` that a new revision of the register may have changed.

    Null is unbounded. After a restore, `sensor_id` is null too: any row may have changed.
    """

    sensor_id: str | None
    start: datetime | None
    end: datetime | None


@dataclass(slots=True)
class Checkpoint:
    """The state of a stream after a batch. `waiting` lists at most 100 of `waiting_count`.

    `changed` is empty unless `revision` is newer than that of the previous cursor.
    """

    cursor: str
    waiting_count: int
    waiting: list[WaitingSensor]
    unavailable_links: list[str]
    revision: int = 0
    changed: list[ChangedRange] = field(default_factory=list)
