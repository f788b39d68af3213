"""Evaluation of the dead-link and no-data rules."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Trigger
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.triggers import LinkTriggers, select_triggers
from rokstad.arrays import FloatArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import find_gaps

# Takes the role of the dead-link rule on a link that still delivers older readings.
_LATE_LINK_TRIGGER = Trigger("late_link", "warning", BUILT_IN_RULE)


class HealthEvaluator:
    """Detects silence during one ownership of a link. `now` is wall-clock time.

    A sensor's silence is measured against the link's newest reading, not against the clock. That
    reference stops when the link dies, so a dead link raises no alarm for its sensors.
    """

    def __init__(self, state: LinkAlarmState, max_age: int) -> None:
        self._progress, self._table = state.progress, state.table
        self._max_age = max_age
        self._dead_link_trigger: Trigger | None = None
        self._no_data_triggers: dict[int, Trigger] = {}
        # A longer pause between the link's blocks is an outage.
        self._max_pause_seconds = 2 * max_age
        # The first checked second of each clock, by `is_link_time`.
        self._first_seconds: dict[bool, int] = {}
        self._checked_end = self._progress.newest_end
        # Whether new readings, of any age, have been evaluated since the last check.
        self._has_new_readings = False
        # The seconds of the last check for which that was true, and of the first after an outage.
        self._delivery_second = self._resumption_second = -math.inf
        self._next_silence_check: int | None = None

    def set_triggers(self, sensors: Sequence[SensorInfo], triggers: LinkTriggers) -> None:
        """Adopt `triggers`, with timeouts that allow for `max_age` and the sampling intervals."""
        self._no_data_triggers = {
            address: self._extend_timeout(trigger, sensors[address].interval_seconds)
            for address, trigger in select_triggers(triggers, "no_data").items()
        }
        interval = min((s.interval_seconds for s in sensors if s.valid_until is None), default=1)
        trigger = triggers[LINK_ADDRESS].get("dead_link")
        self._dead_link_trigger = self._extend_timeout(trigger, interval) if trigger else None
        self._max_pause_seconds = 2 * self._max_age + interval - 1
        self._next_silence_check = None

    def observe_newest_end(self, end: int) -> None:
        """Record that a block of the link ends at second `end`."""
        previous = self._progress.newest_end
        if previous is None or end - previous > self._max_pause_seconds:
            self._progress.resumed_at = end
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
            if find_gaps(progress.evaluated[address], since, return_second):
                progress.return_seconds[address] = return_second
            elif return_second - since > timeout:
                # Otherwise the sensor sampled throughout, and only its radio was silent.
                self._table.correct_end(alarm, return_second, now=now)

    def check_timeouts(self, second: int, *, now: float, is_link_time: bool) -> None:
        """Raise and clear the alarms that depend on the time `second`."""
        self._check_link(self._first_seconds.setdefault(is_link_time, second), second, now)
        newest_end = self._progress.newest_end
        if newest_end is None or newest_end == self._checked_end:
            return
        self._checked_end = newest_end
        self._check_sensors(newest_end, now)

    def _extend_timeout(self, trigger: Trigger, interval_seconds: int) -> Trigger:
        """Count from when the next sample is due. A healthy one may be twice `max_age` late."""
        timeout = max(_get_timeout(trigger), 2 * self._max_age) + interval_seconds - 1
        return replace(trigger, limit=timeout)

    def _check_link(self, first_second: int, second: int, now: float) -> None:
        """A link is dead if it delivers nothing, and late if it delivers only old readings."""
        # The readings of a new owner's first check come from the store, and can be of any time.
        has_delivered, self._has_new_readings = (
            self._has_new_readings and second > first_second,
            False,
        )
        if has_delivered:
            if second - self._delivery_second > self._max_pause_seconds:
                self._resumption_second = second
            self._delivery_second = second
        table, late_condition = self._table, _LATE_LINK_TRIGGER.condition
        if (trigger := self._dead_link_trigger) is None:
            table.clear_alarm(LINK_ADDRESS, late_condition, second, now=now, is_cancelled=True)
            return
        timeout, newest_end = _get_timeout(trigger), self._progress.newest_end
        silent_since = first_second if newest_end is None else newest_end
        if second - silent_since <= timeout:
            if newest_end is not None and newest_end != self._checked_end:
                table.clear_alarm(LINK_ADDRESS, "dead_link", newest_end, now=now)
                if second - newest_end <= timeout // 2:
                    table.clear_alarm(LINK_ADDRESS, late_condition, newest_end, now=now)
        elif second - self._delivery_second <= timeout:
            # After an outage, `dead_link` stays until the link has had time to send a new reading.
            if has_delivered and second - self._resumption_second > self._max_age:
                table.clear_alarm(LINK_ADDRESS, "dead_link", second, now=now)
                message = f"the link delivers readings, but the newest is over {timeout} s old"
                table.raise_alarm(
                    LINK_ADDRESS, _LATE_LINK_TRIGGER, silent_since, now=now, message=message
                )
        elif second - first_second > self._max_age:
            # The delay lets a new owner decode the packets that the gateway has retained.
            table.raise_alarm(LINK_ADDRESS, trigger, silent_since, now=now)

    def _check_sensors(self, newest_end: int, now: float) -> None:
        if self._next_silence_check is not None and newest_end <= self._next_silence_check:
            return
        self._next_silence_check = newest_end + self._max_age
        progress = self._progress
        for address, trigger in self._no_data_triggers.items():
            if (since := progress.get_value_end(address)) is None:
                since = progress.silent_since[address] = newest_end
            deadline = max(since, progress.resumed_at) + _get_timeout(trigger)
            if newest_end > deadline:
                self._table.raise_alarm(address, trigger, since, now=now)
            else:
                self._next_silence_check = min(self._next_silence_check, deadline)


def _get_timeout(trigger: Trigger) -> int:
    assert trigger.limit is not None
    return int(trigger.limit)
