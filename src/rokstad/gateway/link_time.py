"""A real gateway's link time and the bound on its error. It performs no I/O.

A majority of system clocks verifies link time. Without one, link time is the earliest time that a
credible clock shows, and its error covers all the others. A time that is too early can step
forward later, but one that is too late takes seconds that the sensors will need.
All `now_us` are of the gateway's local clock. `docs/reference/time.md` has the reasons.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from rokstad.gateway.anchors import Anchor, create_anchor
from rokstad.gateway.clock_messages import MAX_PROBLEM_LENGTH, ClockQuery, ClockReport, SensorTime
from rokstad.gateway.offsets import (
    UNKNOWN_ERROR_US,
    Offset,
    compute_median_offset,
    create_offset,
    measure_offset,
)
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.link import MICROSECONDS

# A slower reply bounds a clock too loosely, and is ignored.
MAX_ROUND_TRIP_US = MICROSECONDS
# The interval at which the driver calls `read_time`.
POLL_INTERVAL_SECONDS = 0.2
# The names of the machines that are not nodes. No node's name contains a space.
EDGE, _GATEWAY = "the edge collector", "the gateway"
# Two clocks agree unless they certainly differ by more than this.
_TOLERANCE_US = 500_000
# A running link follows a step of all system clocks up to this size, such as a leap second.
_MAX_FOLLOWED_STEP_US = 5 * MICROSECONDS
# What an interval between two reads has beyond this may be a jump of the clock.
_MAX_POLL_INTERVAL_US = 300_000
# After a longer interval, link time awaits a vote.
_MAX_STALL_US = 3 * MICROSECONDS
# A sensor's time can be this far ahead, after a jump that was too short to skip a sample.
_SENSOR_ERROR_US = 2 * MICROSECONDS
# Without any reply for this long, no collector is in reach. Sensors then get no time, and so keep
# their samples for a verified one.
_MAX_ISOLATION_US = 60 * MICROSECONDS
# Stands for no lower bound on link time.
_NO_TIME = -(1 << 62)


class ClockSample(NamedTuple):
    """A report, and the gateway's local times before the query and after the reply."""

    report: ClockReport
    sent_us: int
    received_us: int

    def measure_clock(self, remote_us: int) -> Offset:
        """Return the offset of the clock that read `remote_us` in `report`."""
        return measure_offset(remote_us, self.sent_us, self.received_us)


class SavedTime(msgspec.Struct, frozen=True):
    """The state for the next process. Only `min_link_us` outlasts the local clock `clock_id`."""

    clock_id: int
    anchor: Anchor
    error_us: int
    min_link_us: int


class _Witness(NamedTuple):
    """Unless a clock has a fault, true time is within `error_us` of the one that it shows."""

    offset: Offset
    error_us: int


class LinkTime:
    """The time of one link."""

    def __init__(
        self,
        link: str,
        *,
        now_us: int,
        gateway_name: str = "",
        clock_id: int = 0,
        saved: SavedTime | None = None,
    ) -> None:
        # The link time at which the newest counted vote began.
        self.verified_us = 0
        # How often link time was set or stepped.
        self.step_count = 0
        self.problem: str | None = None
        self._link, self._gateway_name, self._clock_id = link, gateway_name, clock_id
        self._anchor = saved.anchor if saved and saved.clock_id == clock_id else None
        # An anchor of an earlier boot still has the oscillator's drift.
        self._saved_anchor = saved and saved.anchor
        self._anchor_error_us = saved.error_us if saved else 0
        # Whether a vote of this process has verified the anchor.
        self._was_verified = False
        # The last link time plus the time that has certainly elapsed since.
        self._min_link_us = saved.min_link_us if saved else _NO_TIME
        # The greatest offset that a sensor has reported since the last vote.
        self._sensor_offset_us = _NO_TIME
        # The sensors' continuations, while link time awaits a vote. Otherwise they only echo it.
        self._sensors: dict[str, _Witness] = {}
        # Whether a vote was counted since `_continuous_since_us`.
        self._is_running = False
        self._read_us = self._continuous_since_us = self._vote_us = now_us
        self._peer_offsets_us: dict[int, int] = {}
        # Each system clock minus link time, as last measured.
        self._errors_us: dict[str, int] = {}

    def read_time(self, now_us: int) -> int | None:
        """Return link time, or None while it awaits a vote. Call it every `POLL_INTERVAL_SECONDS`.

        A pause of the machine is invisible to it, so times after `verified_us` may be early.
        """
        interval_us, self._read_us = now_us - self._read_us, now_us
        self._min_link_us += max(0, min(interval_us, _MAX_POLL_INTERVAL_US))
        if not 0 <= interval_us <= _MAX_STALL_US:
            self._is_running, self._continuous_since_us = False, now_us
            self._sensor_offset_us, self._sensors = _NO_TIME, {}
        if not (self._anchor and self._is_running) or now_us - self._vote_us > _MAX_ISOLATION_US:
            return None
        return now_us + self._anchor.predict_offset(now_us)

    def compute_error(self) -> int:
        """Return the bound on link time's error at the last vote: 0 if that has verified it."""
        if self._anchor is None:
            return UNKNOWN_ERROR_US
        drift_us = self._anchor.bound_drift(self._vote_us - self._anchor.local_us)
        return min(self._anchor_error_us + drift_us, UNKNOWN_ERROR_US)

    def record_sensor_time(self, name: str, time: SensorTime, *, now_us: int) -> None:
        """Note the time in a subscription of the sensor `name`."""
        if time.min_link_us > 0:
            self._sensor_offset_us = max(self._sensor_offset_us, time.min_link_us - now_us)
        is_needed = not self._is_running and len(self._sensors) < MAX_LINK_ADDRESSES
        if is_needed and 0 <= time.error_us < UNKNOWN_ERROR_US:
            self._sensors[name] = _Witness(create_offset(time.link_us - now_us, time.error_us), 0)

    def is_behind(self, sample: ClockSample) -> bool:
        """Return whether an established time is later, as after a pause of the gateway."""
        if self._anchor is None or sample.report.established_us is None:
            return False
        lead_us = sample.measure_clock(sample.report.established_us).low_us
        lead_us -= self._anchor.predict_offset(sample.received_us)
        return lead_us > _TOLERANCE_US + self._anchor_error_us

    def create_query(self) -> ClockQuery:
        """Return the query of the next vote."""
        error_us = self.compute_error()
        return ClockQuery(
            self._link, self._peer_offsets_us, self.problem, self._gateway_name, error_us
        )

    def export_state(self) -> SavedTime | None:
        """Return what the next process continues from, once there is a link time."""
        if self._anchor is None:
            return None
        return SavedTime(self._clock_id, self._anchor, self._anchor_error_us, self._min_link_us)

    def count_votes(
        self,
        replies: Mapping[str, ClockSample | None],
        voters: Collection[str],
        *,
        system_us: int,
        now_us: int,
        is_outage: bool = False,
    ) -> None:
        """Apply the `replies` of the nodes and of `EDGE`. `system_us` is read at `now_us`.

        Without replies from half of the `voters`, the vote counts only if `is_outage`.
        """
        self.read_time(now_us)
        samples = {
            name: sample
            for name, sample in replies.items()
            if sample
            and self._continuous_since_us <= sample.sent_us <= sample.received_us <= now_us
            and sample.received_us - sample.sent_us <= MAX_ROUND_TRIP_US
        }
        has_quorum = 2 * len(samples.keys() & voters) >= max(len(voters), 1)
        if not has_quorum and not (is_outage and samples):
            return
        if not has_quorum and EDGE in samples:
            voters, has_quorum = [EDGE], samples[EDGE].report.has_reference
        clocks = {_GATEWAY: create_offset(system_us - now_us)}
        continued = {}
        for name, sample in samples.items():
            if name in voters:
                clocks[name] = sample.measure_clock(sample.report.system_us)
            if (established_us := sample.report.established_us) is not None:
                offset = sample.measure_clock(established_us)
                continued[name] = _Witness(offset, sample.report.error_us)
        self._vote_us = now_us
        if self._anchor:
            offset = create_offset(self._anchor.predict_offset(now_us))
            continued[_GATEWAY] = _Witness(offset, self.compute_error())
        credible = self._select_credible(clocks)
        # If the others are certainly slow, the remaining clocks are right.
        is_unanimous = credible.keys() - {_GATEWAY} and _select_largest_group(credible) == credible
        majority = compute_median_offset(credible.values()) if is_unanimous else None
        if has_quorum and (majority := _find_majority(clocks, len(voters)) or majority):
            self._follow_majority(majority, clocks, continued)
            self._complete_vote(samples.values())
        elif witnesses := self._select_witnesses(
            clocks, continued | self._select_sensors(), has_quorum=has_quorum
        ):
            is_disputed = self._cover_witnesses(witnesses, clocks if has_quorum else {})
            # The other machines keep their own times while one disagrees.
            self._complete_vote(samples.values(), is_shared=not is_disputed)
        self._sensor_offset_us, self._sensors = _NO_TIME, {}
        if has_quorum or not self._is_running:
            self.problem = self._describe_problem(clocks, voters)[:MAX_PROBLEM_LENGTH]

    def _follow_majority(
        self, majority: Offset, clocks: Mapping[str, Offset], continued: Mapping[str, _Witness]
    ) -> None:
        """Take the majority's time, unless it has stepped against the voters' monotonic clocks."""
        if self._was_verified:
            offsets = {name: each.offset for name, each in continued.items() if name != EDGE}
            own = offsets.pop(_GATEWAY)
            is_supported = 2 * len(_select_agreeing(offsets, own)) >= len(clocks) - 1
            if is_supported and majority.compute_distance(own) > _MAX_FOLLOWED_STEP_US:
                if not (agreeing := _select_agreeing(clocks, own)):
                    # Either all system clocks have become wrong, or all machines have paused.
                    self._anchor_error_us = majority.compute_error(own.low_us)
                    return
                majority = compute_median_offset(agreeing.values())
        self._set_anchor(majority, 0)

    def _select_sensors(self) -> dict[str, _Witness]:
        """Return the two median sensors, so that a faulty one among many has no effect."""
        items = sorted(self._sensors.items(), key=lambda item: item[1].offset.midpoint_us)
        return dict(items[(len(items) - 1) // 2 :][:2])

    def _select_credible(self, offsets: Mapping[str, Offset]) -> dict[str, Offset]:
        """Omit the clocks that are behind a time which has certainly been reached."""
        floor_us = max(self._min_link_us - self._vote_us, self._sensor_offset_us - _SENSOR_ERROR_US)
        if self._anchor:
            floor_us -= self._anchor.bound_drift(self._vote_us - self._anchor.local_us)
        return {
            name: each for name, each in offsets.items() if each.high_us + _TOLERANCE_US >= floor_us
        }

    def _select_witnesses(
        self, clocks: Mapping[str, Offset], continued: Mapping[str, _Witness], *, has_quorum: bool
    ) -> list[_Witness]:
        """Return the clocks of which one is right, or none if the gateway must wait."""
        credible = self._select_credible(clocks)
        names = self._select_credible({name: each.offset for name, each in continued.items()})
        witnesses = {name: continued[name] for name in names}
        if len(witnesses) > 1:
            return list(witnesses.values())
        for name, witness in witnesses.items():
            # One continuation needs another machine's system clock, unless those all run freely.
            agreeing = _select_agreeing(credible, witness.offset)
            if agreeing.keys() - {name} or (
                name == _GATEWAY and self._is_running and not has_quorum
            ):
                return [witness]
            return [witness, *(_Witness(credible[each], 0) for each in credible.keys() - agreeing)]
        floor_us = max(self._min_link_us - self._vote_us, self._sensor_offset_us)
        has_floor = floor_us > _NO_TIME // 2
        if not (self.step_count or (EDGE in clocks and has_floor)):
            # Waiting costs nothing but delay, and the sensors' samples then get exact times.
            is_unanimous = len(_select_largest_group(credible)) == len(credible) > 0
            if not (is_unanimous and (has_quorum or EDGE in clocks)):
                return []
        if has_quorum and credible:
            return [_Witness(each, 0) for each in credible.values()]
        # A machine without a battery restarts at the time of its power cut, so nothing is certain.
        earliest_us = min(each.midpoint_us for each in clocks.values())
        return [_Witness(create_offset(max(floor_us, earliest_us)), UNKNOWN_ERROR_US)]

    def _cover_witnesses(
        self, witnesses: Collection[_Witness], clocks: Mapping[str, Offset]
    ) -> bool:
        """Take the earliest time, verified by any of `clocks`. Return whether one is later."""
        first = min((each.offset for each in witnesses), key=lambda each: each.high_us)
        agreeing, dissent_us = [], 0
        for offset, error_us in witnesses:
            if offset.compute_distance(first) <= _TOLERANCE_US:
                agreeing.append((error_us + offset.compute_error(offset.midpoint_us), offset))
            else:
                dissent_us = max(dissent_us, offset.high_us - first.low_us + error_us)
        error_us, earliest = min(agreeing)
        # An agreeing continuation can stem from the gateway's own, so only a majority ends a doubt.
        is_near = self._is_near(earliest)
        error_us = max(error_us, dissent_us, self._anchor_error_us * is_near)
        if error_us <= _TOLERANCE_US and (verifying := _select_agreeing(clocks, earliest)):
            self._set_anchor(compute_median_offset(verifying.values()), 0)
        elif is_near:
            self._anchor_error_us = max(self._anchor_error_us, dissent_us)
        else:
            self._set_anchor(earliest, error_us)
        return dissent_us > 0

    def _is_near(self, offset: Offset) -> bool:
        if self._anchor is None:
            return False
        own = create_offset(self._anchor.predict_offset(self._vote_us))
        return offset.compute_distance(own) <= _TOLERANCE_US

    def _set_anchor(self, offset: Offset, error_us: int) -> None:
        if self._anchor and self._is_near(offset):
            self._anchor = self._anchor.add_measurement(offset, self._vote_us)
        else:
            previous = self._anchor or self._saved_anchor or create_anchor(offset, self._vote_us)
            self._anchor = previous.reset_offset(offset, self._vote_us)
            self.step_count += 1
        self._anchor_error_us, self._was_verified = error_us, not error_us

    def _complete_vote(self, samples: Collection[ClockSample], *, is_shared: bool = True) -> None:
        assert self._anchor is not None
        offset_us = self._anchor.predict_offset(self._vote_us)
        self._is_running, self.step_count = True, max(self.step_count, 1)
        self._min_link_us = self._vote_us + offset_us
        self.verified_us = offset_us + min(sample.sent_us for sample in samples)
        self._peer_offsets_us = {
            each.report.incarnation: offset_us
            - each.measure_clock(each.report.monotonic_us).midpoint_us
            for each in (samples if is_shared else ())
        }

    def _describe_problem(self, clocks: Mapping[str, Offset], voters: Collection[str]) -> str:
        if self._anchor is None or not self._is_running:
            errors_us = _measure_errors(clocks, clocks[_GATEWAY].low_us)
            details = _describe_errors(errors_us, "that of the gateway")
            return f"collection waits until a majority of the clocks agree; {details}".rstrip("; ")
        # A voter that missed this vote keeps its error, so that a lost reply clears no alarm.
        kept = {node: error_us for node, error_us in self._errors_us.items() if node in voters}
        self._errors_us = kept | _measure_errors(clocks, self._anchor.predict_offset(self._vote_us))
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
