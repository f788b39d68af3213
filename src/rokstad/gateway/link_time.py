"""A real gateway's link time, from a vote of the nodes' clocks. It performs no I/O.

Link time is the gateway's monotonic clock plus an offset. Each node reports its system clock and
its *established* time: the link time last verified, continued on the node's monotonic clock.
All `now_us` are monotonic. `docs/time.md` states the rules.
"""

from collections import deque
from collections.abc import Collection, Mapping, Sequence
from typing import Annotated, NamedTuple

import msgspec

from rokstad.gateway.offsets import Offset, compute_median_offset, measure_offset
from rokstad.gateway.reference_clocks import ClockReference, encode_references
from rokstad.gateway.stalls import StallCounter, compute_max_slew
from rokstad.protocol.link import MICROSECONDS

# A slower reply bounds a node's clock too loosely, and is ignored.
MAX_ROUND_TRIP_US = MICROSECONDS
# The fewest nodes that can outvote one wrong clock.
_MIN_VOTERS = 3
# Two clocks agree unless they certainly differ by more than this.
_TOLERANCE_US = 500_000
# A running link follows a step of all system clocks up to this size, such as a leap second.
_MAX_FOLLOWED_STEP_US = 5 * MICROSECONDS
# After a longer interval between two reads, the clock may have jumped.
_MAX_READ_INTERVAL_US = 3 * MICROSECONDS
# The limit of the sensors' times that count in one vote. The oldest is dropped first.
_MAX_SENSOR_TIMES = 64
# The name of the gateway's own system clock. No node's name contains a space.
_GATEWAY = "the gateway"
# The limit of an alarm message.
MAX_PROBLEM_LENGTH = 500

_Time = Annotated[int, msgspec.Meta(ge=-(1 << 60), le=1 << 60)]


class ClockQuery(msgspec.Struct, frozen=True):
    """Asks a node for its clocks, and reports the outcome of the previous vote."""

    link: str
    # Verified link time minus each node's monotonic time, by the node's incarnation.
    offsets_us: dict[int, _Time]
    # The disagreement as one line for operators, empty if there is none, or None if unknown.
    problem: Annotated[str, msgspec.Meta(max_length=MAX_PROBLEM_LENGTH)] | None
    gateway_name: Annotated[str, msgspec.Meta(max_length=100)] = ""


class RawTime(msgspec.Struct, frozen=True):
    """A read of a machine's oscillator. A `clock_id` of 0 means that there is none."""

    clock_id: Annotated[int, msgspec.Meta(ge=0)]
    time_us: _Time


_NO_RAW_TIME = RawTime(0, 0)


class ClockReport(msgspec.Struct, frozen=True):
    """A node's clocks at one instant. `incarnation` is random for each start of the node."""

    incarnation: int
    monotonic_us: _Time
    system_us: _Time
    established_us: _Time | None
    # The node's `StallCounter.total_us`.
    stall_us: _Time = 0
    raw: RawTime = _NO_RAW_TIME


class ClockSample(NamedTuple):
    """A report, and the gateway's monotonic times before the query and after the reply."""

    report: ClockReport
    sent_us: int
    received_us: int

    def measure_clock(self, remote_us: int) -> Offset:
        """Return the offset of the clock that read `remote_us` in `report`."""
        return measure_offset(remote_us, self.sent_us, self.received_us)


def select_voters(replicas: Sequence[str], nodes: Collection[str]) -> list[str]:
    """Return the link's `replicas`, with further `nodes` if they are fewer than three."""
    return list(dict.fromkeys((*replicas, *sorted(nodes))))[: max(len(replicas), _MIN_VOTERS)]


class LinkTime:
    """The time of one link. The clocks of one machine alone never set or step it."""

    def __init__(self, link: str, *, now_us: int, gateway_name: str = "") -> None:
        # The link time at which the newest successful vote began.
        self.verified_us = 0
        # The encoded `ClockReference`s of that vote.
        self.references = encode_references([])
        # How often link time was set or stepped.
        self.step_count = 0
        self.problem: str | None = None
        self._link, self._gateway_name = link, gateway_name
        self._offset_us: int | None = None
        # Whether a vote has verified the offset since `_continuous_since_us`.
        self._is_running = False
        self._continuous_since_us = now_us
        self._stalls = StallCounter(now_us=now_us)
        # The stall totals at the last successful vote: the gateway's, and by node incarnation.
        self._verified_stall_us = 0
        self._node_stalls_us: dict[int, int] = {}
        self._node_offsets_us: dict[int, int] = {}
        # The times that sensors have reported since the last vote.
        self._sensor_offsets: deque[Offset] = deque(maxlen=_MAX_SENSOR_TIMES)
        # Each system clock minus link time, as last measured.
        self._errors_us: dict[str, int] = {}

    def read_time(self, now_us: int) -> int | None:
        """Return link time, or None while it awaits a vote. Call it every `POLL_INTERVAL_SECONDS`.

        A pause of the machine is invisible to it, so times after `verified_us` may be early.
        """
        if not 0 <= self._stalls.record_read(now_us) <= _MAX_READ_INTERVAL_US:
            self._is_running, self._continuous_since_us = False, now_us
            self._sensor_offsets.clear()
        if self._offset_us is None or not self._is_running:
            return None
        return now_us + self._offset_us

    def record_sensor_time(self, link_us: int, *, now_us: int) -> None:
        """Note a sensor's continuation of link time, which no jump of its clock has advanced."""
        self._sensor_offsets.append(measure_offset(link_us, now_us, now_us))

    def is_behind(self, sample: ClockSample) -> bool:
        """Return whether a voter's established time is later, as after a pause of the gateway."""
        if self._offset_us is None or sample.report.established_us is None:
            return False
        established = sample.measure_clock(sample.report.established_us)
        return established.low_us - self._offset_us > _TOLERANCE_US

    def create_query(self) -> ClockQuery:
        """Return the query of the next vote."""
        return ClockQuery(self._link, self._node_offsets_us, self.problem, self._gateway_name)

    def count_votes(
        self,
        replies: Mapping[str, ClockSample | None],
        *,
        system_us: int,
        now_us: int,
        raw: RawTime = _NO_RAW_TIME,
    ) -> None:
        """Apply each voter's reply. `system_us` and `raw` are the gateway's clocks at `now_us`."""
        self.read_time(now_us)
        samples = {
            node: sample
            for node, sample in replies.items()
            if sample
            and self._continuous_since_us <= sample.sent_us <= sample.received_us <= now_us
            and sample.received_us - sample.sent_us <= MAX_ROUND_TRIP_US
        }
        if 2 * len(samples) < len(replies):
            return
        clocks = {node: each.measure_clock(each.report.system_us) for node, each in samples.items()}
        clocks[_GATEWAY] = measure_offset(system_us, now_us, now_us)
        established = {
            node: each.measure_clock(each.report.established_us)
            for node, each in samples.items()
            if each.report.established_us is not None
        }
        stalls_us = {
            node: each.report.stall_us - self._node_stalls_us.get(each.report.incarnation, 0)
            for node, each in samples.items()
        }
        reference = self._choose_reference(clocks, established, stalls_us, len(replies), now_us)
        self._sensor_offsets.clear()
        if reference:
            self._adopt_reference(reference, samples.values(), raw, now_us)
        self.problem = self._describe_problem(clocks, replies)[:MAX_PROBLEM_LENGTH]

    def _choose_reference(
        self,
        clocks: Mapping[str, Offset],
        established: Mapping[str, Offset],
        stalls_us: Mapping[str, int],
        voter_count: int,
        now_us: int,
    ) -> Offset | None:
        """Return the verified bounds of link time's offset, if there are any."""
        majority = _find_majority(clocks, voter_count)
        if self._offset_us is not None:
            current = Offset(self._offset_us, self._offset_us)
            if majority and majority.compute_distance(current) <= _MAX_FOLLOWED_STEP_US:
                return majority
            if not majority:
                # Link time has paused if a system clock agrees with a sensor's later time.
                for sensor in self._sensor_offsets:
                    agreeing = _select_agreeing(clocks, sensor)
                    if agreeing and sensor.low_us - self._offset_us > _TOLERANCE_US:
                        return compute_median_offset(agreeing.values())
            supporters = {
                *_select_agreeing(clocks, current),
                *_select_agreeing(established, current),
            }
            is_unopposed = _GATEWAY in supporters and not established and not majority
            if is_unopposed or 2 * len(supporters - {_GATEWAY}) >= len(clocks) - 1:
                return current
        if majority:
            return majority
        candidates = _select_largest_group(established)
        if 2 * len(candidates) <= len(established):
            return None
        reference = compute_median_offset(candidates.values())
        if self._offset_us is not None:
            # A clock can pause unnoticed, but a forward jump shows as a stall. So of two
            # continuations of one verified time, the later is right unless its stalls and its
            # rate error can explain the difference.
            current = Offset(self._offset_us, self._offset_us)
            slew_us = compute_max_slew(abs(now_us + self._offset_us - self.verified_us))
            excess_us = reference.compute_distance(current) - _TOLERANCE_US - slew_us
            if reference.low_us > self._offset_us:
                later, stall_us = reference, min(stalls_us[node] for node in candidates)
            else:
                later, stall_us = current, self._stalls.total_us - self._verified_stall_us
            if excess_us > stall_us and _select_agreeing(clocks, later):
                return later
        if self._is_running:
            return None
        return reference if _select_agreeing(clocks, reference) else None

    def _adopt_reference(
        self, reference: Offset, samples: Collection[ClockSample], raw: RawTime, now_us: int
    ) -> None:
        previous_us = self._offset_us
        offset_us = None if previous_us is None else reference.clamp_estimate(previous_us)
        if previous_us is None or offset_us is None or abs(offset_us - previous_us) > _TOLERANCE_US:
            offset_us = reference.midpoint_us
            self.step_count += 1
        self._offset_us, self._is_running = offset_us, True
        self.verified_us = offset_us + min(sample.sent_us for sample in samples)
        self._verified_stall_us = self._stalls.total_us
        self._node_stalls_us = {each.report.incarnation: each.report.stall_us for each in samples}
        self._node_offsets_us = {
            each.report.incarnation: offset_us
            - each.measure_clock(each.report.monotonic_us).midpoint_us
            for each in samples
        }
        reads = [(raw, now_us)]
        reads += [(each.report.raw, (each.sent_us + each.received_us) // 2) for each in samples]
        self.references = encode_references(
            [
                ClockReference(each.clock_id, read_us + offset_us - each.time_us)
                for each, read_us in reads
            ]
        )

    def _describe_problem(self, clocks: Mapping[str, Offset], voters: Collection[str]) -> str:
        if self._offset_us is None or not self._is_running:
            errors_us = _measure_errors(clocks, clocks[_GATEWAY].low_us)
            details = _describe_errors(errors_us, "that of the gateway")
            return f"collection waits until a majority of the clocks agree; {details}".rstrip("; ")
        # A voter that missed this vote keeps its error, so that a lost reply clears no alarm.
        kept = {node: error_us for node, error_us in self._errors_us.items() if node in voters}
        self._errors_us = kept | _measure_errors(clocks, self._offset_us)
        return _describe_errors(self._errors_us, "link time")


def _select_agreeing(offsets: Mapping[str, Offset], reference: Offset) -> dict[str, Offset]:
    return {
        name: offset
        for name, offset in offsets.items()
        if offset.compute_distance(reference) <= _TOLERANCE_US
    }


def _count_half_votes(names: Collection[str]) -> int:
    """A node has one vote. The gateway has half a vote, which only breaks a tie."""
    return 2 * len(names) - (_GATEWAY in names)


def _select_largest_group(offsets: Mapping[str, Offset]) -> dict[str, Offset]:
    groups = (_select_agreeing(offsets, offset) for offset in offsets.values())
    return max(groups, key=_count_half_votes, default={})


def _find_majority(clocks: Mapping[str, Offset], voter_count: int) -> Offset | None:
    """Return the median of two or more agreeing clocks that have a majority of all votes."""
    group = _select_largest_group(clocks)
    if len(group) < 2 or _count_half_votes(group) <= voter_count:
        return None
    return compute_median_offset(group.values())


def _measure_errors(clocks: Mapping[str, Offset], reference_us: int) -> dict[str, int]:
    return {name: each.clamp_estimate(reference_us) - reference_us for name, each in clocks.items()}


def _describe_errors(errors_us: Mapping[str, int], reference_name: str) -> str:
    return "; ".join(
        f"the clock of {name} is {abs(error_us) / MICROSECONDS:,.0f} s "
        f"{'ahead of' if error_us > 0 else 'behind'} {reference_name}"
        for name, error_us in sorted(errors_us.items())
        if abs(error_us) > _TOLERANCE_US
    )
