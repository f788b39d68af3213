"""The life cycle of a link's alarms: raise, clear, acknowledge."""

from collections.abc import Callable, Collection, Iterable, Sequence

from msgspec.structs import replace

from rokstad.alarms.event_log import EventLog
from rokstad.alarms.excursions import Excursion, join_following_reading
from rokstad.alarms.model import (
    Acknowledgement,
    Alarm,
    Condition,
    EventType,
    Sample,
    Trigger,
    create_alarm_id,
)


class AlarmTable:
    """The newest alarm of each address and condition.

    Every transition is appended to `log` with the wall-clock time `now`.
    """

    def __init__(self, link: str, alarms: Iterable[Alarm], log: EventLog) -> None:
        self._link = link
        self._log = log
        self._alarms: dict[tuple[int, Condition], Alarm] = {}
        self.active_conditions: dict[int, set[Condition]] = {}
        for alarm in alarms:
            self._put_alarm(alarm)

    def get_alarms(self) -> list[Alarm]:
        """Return the open alarms, and the closed ones that backfill may still extend."""
        return list(self._alarms.values())

    def get_open_alarms(self) -> list[Alarm]:
        """Return the alarms that are active or unacknowledged."""
        return [alarm for alarm in self._alarms.values() if alarm.is_open]

    def is_active(self, address: int, condition: Condition) -> bool:
        """Return whether `condition` holds at the newest reading of `address`."""
        return condition in self.active_conditions.get(address, ())

    def raise_alarm(
        self, address: int, trigger: Trigger, second: int, *, now: float, message: str = ""
    ) -> None:
        """Activate a condition that has no value. If it is active, only update its `message`."""
        if self.is_active(address, trigger.condition):
            self._put_alarm(replace(self._alarms[address, trigger.condition], message=message))
        else:
            excursion = Excursion(Sample(second), Sample(second))
            self._activate_alarm(address, trigger, [excursion], now, message)

    def clear_alarm(
        self,
        address: int,
        condition: Condition,
        second: int,
        *,
        now: float,
        is_cancelled: bool = False,
    ) -> None:
        """Deactivate a condition, if it is active, at `second` but not before it was raised."""
        if self.is_active(address, condition):
            alarm = self._alarms[address, condition]
            second = max(second, alarm.last_raise.second)
            alarm = replace(alarm, cleared_at=second, is_cancelled=is_cancelled)
            self._record_event(
                "cancelled" if is_cancelled else "cleared", alarm, Sample(second), now
            )

    def apply_newest_excursions(
        self, address: int, trigger: Trigger, excursions: Sequence[Excursion], *, now: float
    ) -> None:
        """Apply excursions that no decisive reading follows, with at most three events."""
        condition = trigger.condition
        if self.is_active(address, condition):
            continuation, *excursions = excursions
            alarm = self._alarms[address, condition]
            peak = trigger.select_peak(alarm.peak, continuation.peak)
            self._put_alarm(replace(alarm, peak=peak))
            if continuation.end is not None:
                self.clear_alarm(address, condition, continuation.end, now=now)
        if excursions:
            self._activate_alarm(address, trigger, excursions, now)
            if (end := excursions[-1].end) is not None:
                self.clear_alarm(address, condition, end, now=now)

    def apply_late_excursions(
        self,
        address: int,
        trigger: Trigger,
        excursions: Sequence[Excursion],
        *,
        is_continued: bool,
        following: Sample,
        now: float,
    ) -> None:
        """Apply excursions that precede the decisive reading `following`, as if in time order.

        `is_continued` says that the condition held before them. A further occurrence raises the
        alarm again and withdraws its acknowledgement, which covered only what was known.
        """
        excursions = join_following_reading(excursions, following)
        is_known = is_continued or following.value is not None
        added = self._create_alarm(address, trigger, excursions)
        added = replace(added, occurrence_count=len(excursions) - is_known, is_backfilled=True)
        previous = self._alarms.get((address, trigger.condition))
        if previous is None or not (is_known or previous.is_open_at(added.started_at)):
            self._record_event("raised", added, excursions[0].first, now)
            return
        alarm = _merge_occurrences(previous, added)
        if len(excursions) > is_continued and previous.last_raise.second <= following.second:
            alarm = replace(alarm, last_raise=added.last_raise)
        if previous.cleared_at is not None and previous.cleared_at <= following.second:
            alarm = replace(alarm, cleared_at=added.cleared_at, is_cancelled=False)
        # A closed alarm is no longer displayed, so its new peak would go unnoticed.
        if added.occurrence_count or (
            not alarm.is_open and alarm.peak.value != previous.peak.value
        ):
            sample = excursions[is_continued].first if added.occurrence_count else alarm.peak
            if not added.occurrence_count:
                alarm = replace(alarm, withdrawn_acknowledgement=alarm.acknowledgement)
            alarm = replace(alarm, trigger=trigger, is_backfilled=True, acknowledgement=None)
            self._record_event("raised", alarm, sample, now)
        else:
            self._put_alarm(alarm)

    def acknowledge_alarms(
        self, alarm_ids: Collection[str], acknowledgement: Acknowledgement
    ) -> None:
        """Acknowledge the unacknowledged alarms among `alarm_ids`."""
        for alarm in self.get_alarms():
            if alarm.id in alarm_ids and alarm.acknowledgement is None:
                acknowledged = replace(alarm, acknowledgement=acknowledgement)
                self._record_event("acknowledged", acknowledged, None, acknowledgement.wall_time)

    def remove_closed_alarms(self, is_retained: Callable[[Alarm], bool]) -> None:
        """Forget the closed alarms for which `is_retained` is false."""
        self._alarms = {
            key: alarm for key, alarm in self._alarms.items() if alarm.is_open or is_retained(alarm)
        }

    def _activate_alarm(
        self,
        address: int,
        trigger: Trigger,
        excursions: Sequence[Excursion],
        now: float,
        message: str = "",
    ) -> None:
        alarm = self._create_alarm(address, trigger, excursions)
        alarm = replace(alarm, cleared_at=None, message=message)
        previous = self._alarms.get((address, trigger.condition))
        if previous is not None and previous.is_open:
            alarm = replace(_merge_occurrences(alarm, previous), id=previous.id)
        self._record_event("raised", alarm, excursions[0].first, now)

    def _create_alarm(
        self, address: int, trigger: Trigger, excursions: Sequence[Excursion]
    ) -> Alarm:
        start, sequence = excursions[0].first.second, self._log.next_sequence
        return Alarm(
            id=create_alarm_id(self._link, address, trigger.condition, start, sequence),
            address=address,
            trigger=trigger,
            is_backfilled=False,
            started_at=start,
            cleared_at=excursions[-1].end,
            last_raise=excursions[-1].first,
            peak=trigger.select_peak(*(excursion.peak for excursion in excursions)),
            occurrence_count=len(excursions),
        )

    def _record_event(
        self, event_type: EventType, alarm: Alarm, sample: Sample | None, now: float
    ) -> None:
        self._put_alarm(alarm)
        self._log.append_event(event_type, alarm, sample, now=now)

    def _put_alarm(self, alarm: Alarm) -> None:
        address, condition = alarm.address, alarm.trigger.condition
        self._alarms[address, condition] = alarm
        if alarm.is_active:
            self.active_conditions.setdefault(address, set()).add(condition)
        elif self.is_active(address, condition):
            self.active_conditions[address].remove(condition)
            if not self.active_conditions[address]:
                del self.active_conditions[address]


def _merge_occurrences(alarm: Alarm, other: Alarm) -> Alarm:
    """Return `alarm` with the start, peak and occurrence count of both alarms."""
    return replace(
        alarm,
        started_at=min(alarm.started_at, other.started_at),
        peak=alarm.trigger.select_peak(alarm.peak, other.peak),
        occurrence_count=alarm.occurrence_count + other.occurrence_count,
    )
