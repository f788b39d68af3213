"""A gateway's query for the clocks of a node or edge collector, and the state behind the reply."""

import secrets
from collections.abc import Collection, Sequence
from typing import Annotated, NamedTuple

import msgspec

from rokstad.gateway.anchors import compute_max_drift

# The limit of an alarm message.
MAX_PROBLEM_LENGTH = 500
# The fewest nodes that can outvote one wrong clock.
_MIN_VOTERS = 3

_Time = Annotated[int, msgspec.Meta(ge=-(1 << 60), le=1 << 60)]
_Error = Annotated[int, msgspec.Meta(ge=0, le=1 << 60)]


class ClockQuery(msgspec.Struct, frozen=True):
    """Asks a machine for its clocks, and reports the outcome of the previous vote."""

    link: str
    # Link time minus each recipient's monotonic time, by the recipient's incarnation.
    offsets_us: dict[int, _Time]
    # The disagreement as one line for operators, empty if there is none, or None if unknown.
    problem: Annotated[str, msgspec.Meta(max_length=MAX_PROBLEM_LENGTH)] | None
    gateway_name: Annotated[str, msgspec.Meta(max_length=100)] = ""
    # The bound on the error of that link time.
    error_us: _Error = 0


class ClockReport(msgspec.Struct, frozen=True):
    """A machine's clocks at one instant. `incarnation` is random for each start of its process.

    `established_us` continues the gateway's last link time, and is within `error_us` of true time.
    `has_reference` says that the system clock may vote.
    """

    incarnation: int
    monotonic_us: _Time
    system_us: _Time
    established_us: _Time | None
    error_us: _Error = 0
    has_reference: bool = True


class SensorTime(NamedTuple):
    """A sensor's continuation of link time, which is within `error_us` of true time.

    `min_link_us` is the earliest link time that leaves a second for each of its samples.
    """

    min_link_us: int
    link_us: int
    error_us: int


class EstablishedTimes:
    """Continues each link's time on the monotonic clock of another machine than its gateway."""

    def __init__(self) -> None:
        self._incarnation = secrets.randbits(63)
        # By link: the offset, its error, and the monotonic time at which they were received.
        self._links: dict[str, tuple[int, int, int]] = {}

    def record_query(self, query: ClockQuery, now_us: int) -> None:
        if self._incarnation in query.offsets_us:
            self._links[query.link] = query.offsets_us[self._incarnation], query.error_us, now_us

    def create_report(
        self, link: str, now_us: int, system_us: int, *, has_reference: bool = True
    ) -> ClockReport:
        established_us, error_us = None, 0
        if link in self._links:
            offset_us, error_us, received_us = self._links[link]
            established_us = now_us + offset_us
            error_us += compute_max_drift(now_us - received_us)
        return ClockReport(
            self._incarnation, now_us, system_us, established_us, error_us, has_reference
        )


def select_voters(replicas: Sequence[str], nodes: Collection[str]) -> list[str]:
    """Return the link's `replicas`, with further `nodes` if they are fewer than three."""
    return list(dict.fromkeys((*replicas, *sorted(nodes))))[: max(len(replicas), _MIN_VOTERS)]
