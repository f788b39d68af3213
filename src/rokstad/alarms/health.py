"""Evaluation of the dead-link and no-data rules."""

import math
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Alarm, Trigger
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.rules import SEVERITY_RANKS
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.triggers import list_triggers, select_triggers
from rokstad.arrays import FloatArray
from rokstad.protocol.inventory import has_radio
from rokstad.protocol.ranges import find_gaps
from rokstad.series.register import find_installation, get_installed_range, has_ended

# Takes the role of the dead-link rule on a link that still delivers older readings.
_LATE_LINK_TRIGGER = Trigger("late_link", "warning", BUILT_IN_RULE)

# The caller checks the timeouts this often, and at `get_timeout_second`.
MAX_CHECK_INTERVAL_SECONDS = 30
# The silence that a new owner assumes at most. It spans a commit period and a change of ownership.
_MAX_UNCOMMITTED_SECONDS = 20

# (interval_seconds, valid_until) of a series' former installations that had a longer interval.
_LongerIntervals = tuple[tuple[int, int], ...]


class HealthEvaluator:
    """Detects silence during one ownership of a link. `now` is wall-clock time.

    A sensor's silence is measured against the link's newest reading, not against the clock. That
    reference stops when the link dies, so a dead link raises no alarm for its sensors.
    """

    def __init__(self, state: LinkAlarmState, max_age: int) -> None:
        self._progress, self._table = state.progress, state.table
        self._max_age = max_age
        # The dams of a shared link can have different rules.
        self._dead_link_triggers: list[Trigger] = []
        self._no_data_triggers: dict[int, Trigger] = {}
        self._longer_intervals: dict[int, _LongerIntervals] = {}
        # The distinct ones, each with the excess of its series' interval over the link's shortest.
        self._link_schedules: set[tuple[int, _LongerIntervals]] = set()
        # A longer pause between the link's blocks is an outage.
        self._max_pause_seconds = 2 * max_age
        # The first and the last checked second of each clock, by `is_link_time`.
        self._first_seconds: dict[bool, int] = {}
        self._checked_seconds: dict[bool, int] = {}
        self._checked_end = self._progress.newest_end
        # Whether new readings, of any age, have been evaluated since the last check.
        self._has_new_readings = False
        # The seconds of the last check for which that was true, and of the first after an outage.
        self._delivery_second = self._resumption_second = -math.inf
        self._next_silence_check: int | None = None
        # The second at which a sensor is overdue unless it has reported, if that is soon.
        self._silence_deadline = math.inf

    def apply_update(self, update: RuleUpdate, *, second: int, now: float) -> None:
        """Adopt the timeouts at link time `second`, extended for `max_age` and the intervals."""
        self._set_triggers(update)
        if self._dead_link_triggers:
            self._revise_alarm(LINK_ADDRESS, self._dead_link_triggers, second, now)
        for address, trigger in self._no_data_triggers.items():
            self._revise_alarm(address, [trigger], second, now)

    def find_ending_alarms(
        self, update: RuleUpdate, alarms: Iterable[Alarm], second: int
    ) -> list[Alarm]:
        """Return those of `alarms` that the timeouts of `update` cancel at link time `second`."""
        preview = HealthEvaluator(update.state, self._max_age)
        preview._set_triggers(update)
        return [each for each in alarms if each.is_active and preview._is_ending(each, second)]

    def _is_ending(self, alarm: Alarm, second: int) -> bool:
        address, condition = self._table.get_key(alarm.address, alarm.trigger.condition)
        if condition == "no_data" and address in self._no_data_triggers:
            return not _select_due_triggers(alarm, [self._no_data_triggers[address]], second)
        return condition == "dead_link" and not _select_due_triggers(
            alarm, self._dead_link_triggers, second
        )

    def _set_triggers(self, update: RuleUpdate) -> None:
        self._update = update
        # By the newest address of each series that is in service.
        self._intervals = {
            series[-1].address: current.interval_seconds
            for series in update.series
            if (current := find_installation(series, update.second))
        }
        self._no_data_triggers = {
            address: self._extend_timeout(trigger, self._intervals[address])
            for address, trigger in select_triggers(update.triggers, "no_data").items()
            if has_radio(update.sensors[address])
        }
        # A link is not silent before any of its current series begins.
        self._service_start = min(
            (get_installed_range(update.series[address][0])[0] for address in self._intervals),
            default=0,
        )
        interval = min(self._intervals.values(), default=1)
        self._dead_link_triggers = [
            self._extend_timeout(trigger, interval)
            for trigger in list_triggers(update.triggers, LINK_ADDRESS, "dead_link")
        ]
        self._max_pause_seconds = 2 * self._max_age + interval - 1
        self._next_silence_check = None
        self._longer_intervals = {
            address: tuple(
                (each.interval_seconds, get_installed_range(each)[1])
                for each in update.series[address]
                if each.interval_seconds > current_interval and has_ended(each, update.second)
            )
            for address, current_interval in self._intervals.items()
        }
        self._link_schedules = {
            (self._intervals[address] - interval, longer)
            for address, longer in self._longer_intervals.items()
        }

    def observe_newest_end(self, end: int) -> None:
        """Record that a block of the link ends at second `end`."""
        previous = self._progress.newest_end
        if previous is None:
            self._progress.resumed_at = end
        elif end - previous > self._max_pause_seconds:
            was_dead = self._table.is_active(LINK_ADDRESS, "dead_link")
            self._progress.outages.append((previous, end, was_dead))
        if previous is None or end > previous:
            self._progress.newest_end = end

    def observe_delivery(self) -> None:
        """Record that the link has delivered readings that were not evaluated before."""
        self._has_new_readings = True

    def observe_values(self, address: int, start: int, values: FloatArray, *, now: float) -> None:
        """End the silence of `address` with `values`, which have just become evaluated."""
        progress = self._progress
        seconds = (start + np.flatnonzero(~np.isnan(values))).tolist()
        if seconds and address in progress.silent_since:
            progress.silent_since[address] = max(seconds[-1] + 1, progress.silent_since[address])
            if seconds[-1] + 1 == progress.evaluated[address][-1][1]:
                del progress.silent_since[address]
        return_second = progress.return_seconds.pop(address, None)
        if (alarm := self._table.find_alarm(address, "no_data")) is None:
            return
        since, timeout = alarm.last_raise.second, _get_timeout(alarm.trigger)
        seconds = [second for second in seconds if second >= since]
        if alarm.is_active:
            if seconds and (progress.newest_end or 0) - (seconds[-1] + 1) <= timeout:
                self._table.clear_alarm(address, "no_data", seconds[0], now=now)
                progress.return_seconds[address] = seconds[0]
        elif return_second is not None:
            return_second = min([return_second, *seconds[:1]])
            start = max(since, get_installed_range(self._update.sensors[address])[0])
            if find_gaps(progress.evaluated[address], start, return_second):
                progress.return_seconds[address] = return_second
            elif return_second - since > timeout:
                # Otherwise the sensor sampled throughout, and only its radio was silent.
                self._table.correct_end(alarm, return_second, now=now)

    def is_link_alarmed(self) -> bool:
        """Return whether the link has an active alarm that any reading may end."""
        conditions = self._table.active_conditions.get(LINK_ADDRESS, ())
        return "dead_link" in conditions or "late_link" in conditions

    def get_timeout_second(self) -> float:
        """Return a link time before which `check_timeouts` has no silence to count or to raise."""
        newest_end, second = self._progress.newest_end, math.inf
        if alarm := self._table.find_active_alarm(LINK_ADDRESS, "dead_link"):
            rank = SEVERITY_RANKS[alarm.trigger.severity]
            severer = (
                each for each in self._dead_link_triggers if SEVERITY_RANKS[each.severity] > rank
            )
            return alarm.last_raise.second + min(map(_get_timeout, severer), default=second)
        if self._dead_link_triggers:
            timeout = min(map(_get_timeout, self._dead_link_triggers))
            second = -math.inf if newest_end is None else newest_end + self._get_grace(timeout)
        return min(second, self._silence_deadline)

    def check_timeouts(
        self, second: int, *, now: float, is_link_time: bool, link_second: int, delivery_age: int
    ) -> None:
        """Raise and clear the alarms that depend on the time.

        The clock of `second` measures durations, and `link_second` is compared with timestamps. The
        last of any new readings arrived `delivery_age` seconds ago.
        """
        elapsed = max(second - self._checked_seconds.get(is_link_time, second), 0)
        progress = self._progress
        if is_link_time not in self._checked_seconds and is_link_time in progress.overdue_checks:
            last_second, last_overdue = progress.overdue_checks[is_link_time]
            overdue = last_overdue + min(second - last_second, _MAX_UNCOMMITTED_SECONDS)
            elapsed = max(overdue - progress.overdue_seconds, 0)
        self._checked_seconds[is_link_time] = second
        # A delivery may have been timed by a system clock that was ahead.
        self._delivery_second = min(self._delivery_second, second)
        self._resumption_second = min(self._resumption_second, second)
        first_second = self._first_seconds.setdefault(is_link_time, second)
        # The readings of a new owner's first check come from the store, and can be of any time.
        has_delivered = self._has_new_readings and second > first_second
        self._has_new_readings = False
        if has_delivered:
            if second - self._delivery_second > self._max_pause_seconds:
                self._resumption_second = second
            self._delivery_second = second - delivery_age
        self._check_link(first_second, second, link_second, elapsed, has_delivered, now)
        newest_end = progress.newest_end
        if newest_end is None and progress.overdue_seconds:
            progress.overdue_checks[is_link_time] = second, progress.overdue_seconds
        else:
            progress.overdue_checks.clear()
        if newest_end is None or newest_end == self._checked_end:
            return
        self._checked_end = newest_end
        self._check_sensors(newest_end, now)

    def _get_grace(self, timeout: int) -> int:
        """Return the silence after which owners count for how long they have observed it."""
        return max(timeout - 2 * self._max_age, self._max_age)

    def _extend_timeout(self, trigger: Trigger, interval_seconds: int) -> Trigger:
        """Count from when the next sample is due. A healthy one may be twice `max_age` late."""
        timeout = max(_get_timeout(trigger), 2 * self._max_age) + interval_seconds - 1
        return replace(trigger, limit=timeout)

    def _revise_alarm(self, address: int, triggers: list[Trigger], second: int, now: float) -> None:
        """Continue an active alarm under changed `triggers`, or cancel it if none is due."""
        condition = triggers[0].condition
        alarm = self._table.find_active_alarm(address, condition)
        if alarm is None or alarm.trigger in triggers:
            return
        since = alarm.last_raise.second
        if due := _select_due_triggers(alarm, triggers, second):
            self._table.raise_most_severe(address, due, triggers, since, now=now)
        else:
            self._table.clear_alarm(address, condition, second, now=now, is_cancelled=True)

    def _check_link(
        self,
        first_second: int,
        second: int,
        link_second: int,
        elapsed: int,
        has_delivered: bool,
        now: float,
    ) -> None:
        """A link is dead if it delivers nothing, and late if it delivers only old readings."""
        table, late_condition = self._table, _LATE_LINK_TRIGGER.condition
        overdue_seconds, self._progress.overdue_seconds = self._progress.overdue_seconds, 0
        if not (triggers := self._dead_link_triggers):
            table.clear_alarm(LINK_ADDRESS, late_condition, link_second, now=now, is_cancelled=True)
            return
        timeout, newest_end = min(map(_get_timeout, triggers)), self._progress.newest_end
        if newest_end is None:
            # Without a reading, the silence is the time for which owners have observed the link.
            silent_since = link_second - max(second - first_second, overdue_seconds + elapsed)
            if not table.is_active(LINK_ADDRESS, "dead_link"):
                self._progress.overdue_seconds = overdue_seconds + elapsed
        else:
            starts = (
                _compute_timeout_start(newest_end, longer) + excess
                for excess, longer in self._link_schedules
            )
            silent_since = min(starts, default=newest_end)
        silent_since = max(silent_since, self._service_start)
        if newest_end is not None and not table.is_active(LINK_ADDRESS, "dead_link"):
            silence = min(link_second - silent_since, second - self._delivery_second)
            if newest_end != self._checked_end:
                overdue_seconds = 0
            # Owners must observe `max_age` of silence, since a gateway may have retained packets.
            # The count begins before the timeout, so that a change of ownership adds no delay.
            if silence > self._get_grace(timeout):
                self._progress.overdue_seconds = overdue_seconds + elapsed
        if link_second - silent_since <= timeout:
            if newest_end is not None and newest_end != self._checked_end:
                table.clear_alarm(LINK_ADDRESS, "dead_link", newest_end, now=now)
                if link_second - newest_end <= timeout // 2:
                    table.clear_alarm(LINK_ADDRESS, late_condition, newest_end, now=now)
        elif second - self._delivery_second <= timeout:
            # After an outage, `dead_link` stays until the link has had time to send a new reading.
            if has_delivered and second - self._resumption_second > self._max_age:
                table.clear_alarm(LINK_ADDRESS, "dead_link", link_second, now=now)
                message = f"the link delivers readings, but the newest is over {timeout} s old"
                table.raise_alarm(
                    LINK_ADDRESS, _LATE_LINK_TRIGGER, silent_since, now=now, message=message
                )
        elif (
            table.is_active(LINK_ADDRESS, "dead_link")
            or max(second - first_second, overdue_seconds + elapsed) > self._max_age
        ):
            due = [each for each in triggers if link_second - silent_since > _get_timeout(each)]
            table.raise_most_severe(LINK_ADDRESS, due, triggers, silent_since, now=now)

    def _check_sensors(self, newest_end: int, now: float) -> None:
        if self._next_silence_check is not None and newest_end <= self._next_silence_check:
            return
        next_check, self._silence_deadline = newest_end + self._max_age, math.inf
        horizon = next_check + MAX_CHECK_INTERVAL_SECONDS
        progress, oldest_silence = self._progress, newest_end
        evaluated, silent_since = progress.evaluated, progress.silent_since
        for address, trigger in self._no_data_triggers.items():
            ranges = None if address in silent_since else evaluated.get(address)
            if ranges and (end := ranges[-1][1]) + (trigger.limit or 0) >= horizon:
                oldest_silence = end if end < oldest_silence else oldest_silence
                continue
            reporting_address = self._update.find_reporting_address(address)
            if (since := progress.get_value_end(reporting_address)) is None:
                since = progress.silent_since[reporting_address] = newest_end
            deadline = self._compute_deadline(address, since, _get_timeout(trigger))
            if newest_end > deadline:
                self._table.raise_alarm(address, trigger, since, now=now)
            elif not self._table.is_active(address, "no_data"):
                if deadline < horizon:
                    self._silence_deadline = min(self._silence_deadline, deadline)
                oldest_silence = min(oldest_silence, since)
        self._next_silence_check = int(min(next_check, self._silence_deadline))
        progress.outages = [each for each in progress.outages if each[1] > oldest_silence]

    def _compute_deadline(self, address: int, since: int, timeout: int) -> int:
        """Return when a silence from `since` raises. Outages restart its timeout at most once.

        A short outage does so only if the sensor was not yet overdue. Later long ones pause it.
        """
        since = _compute_timeout_start(since, self._longer_intervals[address])
        deadline, is_restarted = max(since, self._progress.resumed_at) + timeout, False
        overdue_second = since + 2 * self._max_age + self._intervals[address]
        for start, end, was_dead in self._progress.outages:
            if end <= since or deadline < start:
                continue
            is_long = was_dead or end - start > timeout
            if not is_restarted and (is_long or start < overdue_second):
                deadline, is_restarted = end + timeout, True
            elif is_long:
                deadline += end - start
        return deadline


def _select_due_triggers(alarm: Alarm, triggers: list[Trigger], second: int) -> list[Trigger]:
    silence = max(second - alarm.last_raise.second - 1, _get_timeout(alarm.trigger))
    return [each for each in triggers if _get_timeout(each) <= silence]


def _compute_timeout_start(since: int, longer: _LongerIntervals) -> int:
    """Return the second until which a former interval explains a silence from `since`."""
    return max([since, *(min(since + interval - 1, end) for interval, end in longer)])


def _get_timeout(trigger: Trigger) -> int:
    assert trigger.limit is not None
    return int(trigger.limit)
