"""Evaluated readings that have changed: a corrected entry, a formula, or their valid range.

They are evaluated again in one pass. Its excursions correct the known alarms that they overlap, and
only the others raise, so a revision that changes no reading's state causes no event.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from rokstad.alarms.excursions import Excursion
from rokstad.alarms.model import Alarm, Sample, Trigger
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.table import AlarmTable, select_most_severe
from rokstad.alarms.triggers import READING_CONDITIONS, Triggers, list_value_triggers
from rokstad.protocol.ranges import Range, add_range, find_gaps, has_second
from rokstad.protocol.seconds import MAX_SECOND
from rokstad.series.stored import intersect_ranges
from rokstad.storage.coverage import DAY_SECONDS

# An entry raises alarms until it is this old, or one interval if that is longer, and so does a
# revised reading. A reading from Friday is still recent on Monday.
RECENT_SECONDS = 4 * DAY_SECONDS


def list_value_alarms(table: AlarmTable, address: int) -> list[Alarm]:
    """Return the alarms of `address` that a reading has raised."""
    return [alarm for each in READING_CONDITIONS for alarm in table.list_alarms(address, each)]


def find_invalid_start(state: LinkAlarmState, address: int) -> int:
    """Return the first second of `address` that a wider valid range can make valid.

    Without a known `invalid_value` alarm, it is that of the newest value.
    """
    alarms = state.table.list_forgotten_alarms(address, "invalid_value")
    alarms += state.table.list_alarms(address, "invalid_value")
    newest_second = (state.progress.get_value_end(address) or 0) - 1
    return min([newest_second, *(each.started_at for each in alarms)])


def find_revised_ranges(
    state: LinkAlarmState, address: int, triggers: Triggers, start: int, min_start: int
) -> list[Range]:
    """Return the seconds to evaluate again after a change of the readings from `start` on.

    They reach back to `min_start` at most, for the runs and alarms that the change can extend. An
    earlier reading is included only if it has raised an active alarm.
    """
    alarms = list_value_alarms(state.table, address)
    start -= max([1, *(each.persistence_seconds for each in list_value_triggers(triggers))])
    start = min([start, *(each.started_at for each in alarms if start < _get_end(each))])
    evaluated, ranges = state.progress.evaluated[address], list[Range]()
    add_range(ranges, max(start, min_start), evaluated[-1][1])
    for second in (each.last_raise.second for each in alarms if each.is_active):
        add_range(ranges, second, second + 1)
    return intersect_ranges(evaluated, ranges)


def revise_alarms(
    table: AlarmTable,
    address: int,
    trigger: Trigger,
    excursions: Sequence[Excursion],
    revised: Sequence[Range],
    *,
    is_newest: bool,
    now: float,
) -> None:
    """Make the alarms agree with the `excursions` of the `revised` seconds.

    Unless `is_newest`, decisive readings follow those seconds.
    """
    alarms, remaining = list(table.list_alarms(address, trigger.condition)), list(excursions)
    end = MAX_SECOND if is_newest else revised[-1][1]
    for alarm in reversed(alarms):
        own = _select_overlapping(remaining, alarm)
        if own and own[-1].end is None and alarm is not alarms[-1]:
            own.pop()  # Only the newest alarm can be active.
        remaining = [each for each in remaining if each not in own]
        has_same_limit = alarm.is_active or alarm.trigger.threshold == trigger.threshold
        if has_same_limit and not alarm.estimates:
            table.revise_alarm(alarm, _correct_alarm(alarm, trigger, own, revised, end), now=now)
    for alarm in table.list_forgotten_alarms(address, trigger.condition) if remaining else ():
        own = [each for each in _select_overlapping(remaining, alarm) if each.end is not None]
        peak = trigger.select_peak(alarm.peak, *(each.peak for each in own))
        if len(own) <= alarm.occurrence_count and peak.value == alarm.peak.value:
            remaining = [each for each in remaining if each not in own]
    newest = table.find_alarm(address, trigger.condition) if remaining else None
    if newest and newest.is_open and newest.is_cancelled and _is_revised(newest, revised, end):
        # None of its occurrences remains, so the new ones take their place.
        alarm = _correct_alarm(newest, trigger, remaining, revised, end)
        return table.revise_alarm(newest, replace(alarm, trigger=trigger), now=now)
    if closed := [each for each in remaining if each.end is not None]:
        following = Sample(closed[-1].end or 0)
        table.apply_late_excursions(
            address, trigger, closed, is_continued=False, following=following, now=now
        )
    if len(closed) < len(remaining):
        table.apply_newest_excursions(address, trigger, remaining[-1:], now=now)


def _correct_alarm(
    alarm: Alarm,
    trigger: Trigger,
    excursions: Sequence[Excursion],
    revised: Sequence[Range],
    end: int,
) -> Alarm:
    """Return `alarm` with the `excursions` in place of its `revised` readings before `end`."""
    has_revised_end, is_whole = _get_end(alarm) <= end, _is_revised(alarm, revised, end)
    if not excursions:
        if alarm.is_active and has_revised_end and has_second(revised, alarm.last_raise.second):
            return replace(alarm, cleared_at=revised[-1][1] - 1, is_cancelled=True)
        return replace(alarm, is_cancelled=True) if is_whole else alarm
    first, last = excursions[0], excursions[-1]
    if first.first.second < alarm.started_at or has_second(revised, alarm.started_at):
        alarm = replace(alarm, started_at=first.first.second)
    if has_revised_end:
        if first is not last or has_second(revised, alarm.last_raise.second):
            alarm = replace(alarm, last_raise=last.first)
        alarm = replace(alarm, cleared_at=last.end, is_cancelled=False)
    peaks = [] if has_second(revised, alarm.peak.second) else [alarm.peak]
    return replace(
        alarm,
        trigger=select_most_severe([alarm.trigger, trigger]),
        peak=trigger.select_peak(*peaks, *(each.peak for each in excursions)),
        occurrence_count=max(len(excursions), 0 if is_whole else alarm.occurrence_count),
    )


def _is_revised(alarm: Alarm, revised: Sequence[Range], end: int) -> bool:
    """Return whether all readings of `alarm` are `revised`, and it ends by second `end`."""
    start, last = alarm.started_at, min(_get_end(alarm), revised[-1][1])
    return _get_end(alarm) <= end and start < last and not find_gaps(revised, start, last)


def _select_overlapping(excursions: Iterable[Excursion], alarm: Alarm) -> list[Excursion]:
    end = _get_end(alarm)
    return [
        each
        for each in excursions
        if each.first.second < end and alarm.started_at < (each.end or MAX_SECOND)
    ]


def _get_end(alarm: Alarm) -> int:
    if alarm.cleared_at is None:
        return MAX_SECOND
    return max(alarm.cleared_at, alarm.last_raise.second + 1)
