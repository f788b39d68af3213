"""Reminders of unacknowledged critical alarms. `now` is wall-clock time.

They are due at the multiples of their interval. So the links of all nodes share one email, and a
new owner needs no record of earlier reminders.
"""

from collections.abc import Iterable

from rokstad.alarms.model import Alarm, AlarmEvent


def get_next_reminder_time(interval_seconds: int, *, now: float) -> float:
    """Return the first time after `now` at which reminders are due."""
    return (now // interval_seconds + 1) * interval_seconds


def needs_reminder(alarm: Alarm) -> bool:
    """Return whether `alarm` is critical, and no operator has responded to it."""
    return alarm.trigger.severity == "critical" and not (alarm.acknowledgement or alarm.shelf)


def create_reminders(
    alarms: Iterable[Alarm], interval_seconds: int, *, now: float
) -> list[AlarmEvent]:
    """Return the reminders that are due at `now`."""
    return [
        AlarmEvent(0, "reminder", now, alarm)
        for alarm in alarms
        if needs_reminder(alarm) and now - alarm.raise_wall_time >= interval_seconds / 2
    ]
