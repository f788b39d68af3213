"""The life cycle of a link's alarms: raise, clear, acknowledge, shelve."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Literal

from msgspec.structs import replace

from rokstad.alarms.event_log import EventLog
from rokstad.alarms.excursions import Excursion, join_following_reading
from rokstad.alarms.model import (
    Acknowledgement,
    AcknowledgementOutcome,
    Alarm,
    AlarmEvent,
    Condition,
    EventType,
    Sample,
    Shelf,
    ShelfOutcome,
    Trigger,
    derive_id,
)
from rokstad.alarms.rules import SEVERITY_RANKS

# The comments that an alarm shows besides that of its acknowledgement. The log has all.
_MAX_COMMENT_COUNT = 5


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

    def find_alarm(self, address: int, condition: Condition) -> Alarm | None:
        """Return the newest alarm of `address` and `condition`, unless it was forgotten."""
        return self._alarms.get((address, condition))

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

    def correct_end(self, alarm: Alarm, second: int, *, now: float) -> None:
        """Move the end of a cleared `alarm` back to `second`."""
        if alarm.cleared_at is not None and second < alarm.cleared_at:
            self._correct_alarm(alarm, replace(alarm, cleared_at=second), now)

    def change_trigger(self, alarm: Alarm, trigger: Trigger, *, now: float) -> None:
        """Continue the active `alarm` under `trigger`, with its start, peak and acknowledgement."""
        changed = replace(alarm, trigger=trigger)
        if alarm.trigger.is_equivalent(trigger):
            self._put_alarm(changed)
        else:
            self._record_event("limit_changed", changed, None, now)

    def add_notified_events(self, events: Sequence[AlarmEvent]) -> None:
        """Log the `events` of one ended alarm, which another node has sent to the channels."""
        ended = events[-1].alarm
        assert ended.cleared_at is not None
        previous = self.find_alarm(ended.address, ended.trigger.condition)
        if (
            previous
            and previous.last_raise.second < ended.cleared_at
            and ended.started_at < (previous.cleared_at or 0)
        ):
            return  # A repeated request, or another node's report of the same period.
        for event in events:
            alarm = replace(_continue_alarm(previous, event.alarm), id=ended.id)
            self._put_alarm(alarm)
            self._log.append_event(replace(event, alarm=alarm, is_silent=True))

    def apply_newest_excursions(
        self, address: int, trigger: Trigger, excursions: Sequence[Excursion], *, now: float
    ) -> None:
        """Apply excursions that no decisive reading follows, with at most four events."""
        condition = trigger.condition
        if self.is_active(address, condition):
            continuation, *excursions = excursions
            alarm = self._alarms[address, condition]
            peak = trigger.select_peak(alarm.peak, continuation.peak)
            self._put_alarm(replace(alarm, peak=peak))
            if continuation.peak.value is not None and _is_escalation(alarm, trigger):
                escalation = Excursion(continuation.peak, continuation.peak)
                self._activate_alarm(address, trigger, [escalation], now)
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
        has_hidden_peak = not alarm.is_open and alarm.peak.value != previous.peak.value
        if added.occurrence_count or has_hidden_peak or _is_escalation(previous, trigger):
            sample = excursions[is_continued].first if added.occurrence_count else alarm.peak
            if not added.occurrence_count:
                alarm = replace(alarm, withdrawn_acknowledgement=alarm.acknowledgement)
            alarm = replace(alarm, trigger=trigger, is_backfilled=True, acknowledgement=None)
            self._record_event("raised", _inherit_urgency(previous, alarm), sample, now)
        else:
            self._correct_alarm(previous, alarm, now)

    def index_known_alarms(self) -> dict[str, Alarm]:
        """Return the current alarms and those of the recent events, by id."""
        logged = {event.alarm.id: event.alarm for event in self._log.get_committed_events()}
        return logged | {alarm.id: alarm for alarm in self._alarms.values()}

    def acknowledge_alarms(
        self,
        alarm_ids: Collection[str],
        acknowledgement: Acknowledgement,
        occurrence_counts: Mapping[str, int] | None = None,
    ) -> list[tuple[Alarm, AcknowledgementOutcome]]:
        """Acknowledge the known alarms among `alarm_ids`, and return each with its outcome.

        `occurrence_counts` has the counts that the operator saw, by id. For an alarm that has
        more, or is acknowledged already, the request is only logged as a comment.
        """
        alarms = self.index_known_alarms()
        counts = occurrence_counts or {}
        return [
            self._acknowledge_alarm(alarms[alarm_id], acknowledgement, counts.get(alarm_id))
            for alarm_id in sorted(alarms.keys() & alarm_ids)
        ]

    def restore_acknowledgement(self, alarm: Alarm, acknowledgement: Acknowledgement) -> None:
        """Apply an `acknowledgement` that a rollback hid. A later one becomes a comment."""
        if alarm.acknowledgement is None:
            self._acknowledge_alarm(alarm, acknowledgement, None)
        elif acknowledgement.wall_time < alarm.acknowledgement.wall_time:
            comments = (alarm.acknowledgement, *alarm.later_comments)[-_MAX_COMMENT_COUNT:]
            self._put_alarm(
                replace(alarm, acknowledgement=acknowledgement, later_comments=comments)
            )

    def restore_alarm(self, alarm: Alarm) -> None:
        """Make `alarm` the newest of its address and condition, without an event."""
        self._put_alarm(alarm)

    def shelve_alarms(
        self, alarm_ids: Collection[str], shelf: Shelf
    ) -> list[tuple[Alarm, ShelfOutcome]]:
        """Shelve the open alarms among `alarm_ids`, and return each with its outcome.

        An expired `shelf` unshelves. A request that finds another user's shelf, or nothing to
        unshelve, is only logged as a comment.
        """
        new_shelf = shelf if shelf.expiry_time > shelf.response.wall_time else None
        alarms = self.index_known_alarms()
        return [
            self._shelve_alarm(alarms[alarm_id], shelf.response, new_shelf)
            for alarm_id in sorted(alarms.keys() & alarm_ids)
            if alarms[alarm_id].is_open or not new_shelf
        ]

    def expire_shelves(self, *, now: float) -> None:
        """Unshelve the alarms whose shelf has expired."""
        for alarm in self.get_alarms():
            if alarm.shelf and alarm.shelf.expiry_time <= now:
                self._record_event("unshelved", replace(alarm, shelf=None), None, now)

    def remove_closed_alarms(self, is_retained: Callable[[Alarm], bool]) -> None:
        """Forget the closed alarms for which `is_retained` is false."""
        self._alarms = {
            key: alarm for key, alarm in self._alarms.items() if alarm.is_open or is_retained(alarm)
        }

    def _acknowledge_alarm(
        self, alarm: Alarm, response: Acknowledgement, shown_count: int | None
    ) -> tuple[Alarm, AcknowledgementOutcome]:
        is_outdated = shown_count is not None and shown_count < alarm.occurrence_count
        if alarm.acknowledgement is None and not is_outdated:
            alarm = replace(alarm, acknowledgement=response)
            self._record_event("acknowledged", alarm, None, response.wall_time, response)
        if _is_repeated_request(response, [alarm.acknowledgement]):
            return alarm, "acknowledged"
        alarm = self._add_comment(alarm, response)
        return alarm, "already_acknowledged" if alarm.acknowledgement else "raised_again"

    def _shelve_alarm(
        self, alarm: Alarm, response: Acknowledgement, shelf: Shelf | None
    ) -> tuple[Alarm, ShelfOutcome]:
        if shelf and alarm.shelf and alarm.shelf.response.user != response.user:
            return self._add_comment(alarm, response), "already_shelved"
        if not (shelf or alarm.shelf):
            return self._add_comment(alarm, response) if response.comment else alarm, "not_shelved"
        outcome: Literal["shelved", "unshelved"] = "shelved" if shelf else "unshelved"
        alarm = replace(alarm, shelf=shelf)
        self._record_event(outcome, alarm, None, response.wall_time, response)
        return alarm, outcome

    def _add_comment(self, alarm: Alarm, response: Acknowledgement) -> Alarm:
        if not _is_repeated_request(response, alarm.later_comments):
            comments = (*alarm.later_comments, response)[-_MAX_COMMENT_COUNT:]
            alarm = replace(alarm, later_comments=comments)
            self._record_event("commented", alarm, None, response.wall_time, response)
        return alarm

    def _correct_alarm(self, previous: Alarm, alarm: Alarm, now: float) -> None:
        """Replace `previous`. A changed time is logged, because earlier events have stated it."""
        if alarm.started_at != previous.started_at:
            self._record_event("corrected", alarm, Sample(alarm.started_at), now)
        elif alarm.last_raise.second != previous.last_raise.second:
            self._record_event("corrected", alarm, Sample(alarm.last_raise.second), now)
        elif alarm.cleared_at is not None and alarm.cleared_at != previous.cleared_at:
            self._record_event("corrected", alarm, Sample(alarm.cleared_at), now)
        else:
            self._put_alarm(alarm)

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
        alarm = _continue_alarm(self.find_alarm(address, trigger.condition), alarm)
        self._record_event("raised", alarm, excursions[0].first, now)

    def _create_alarm(
        self, address: int, trigger: Trigger, excursions: Sequence[Excursion]
    ) -> Alarm:
        """Return an alarm that gets its id from its first event."""
        return Alarm(
            id="",
            address=address,
            trigger=trigger,
            is_backfilled=False,
            started_at=excursions[0].first.second,
            cleared_at=excursions[-1].end,
            last_raise=excursions[-1].first,
            peak=trigger.select_peak(*(excursion.peak for excursion in excursions)),
            occurrence_count=len(excursions),
        )

    def _record_event(
        self,
        event_type: EventType,
        alarm: Alarm,
        sample: Sample | None,
        now: float,
        response: Acknowledgement | None = None,
    ) -> None:
        event = AlarmEvent(0, event_type, now, alarm, sample, response)
        newest = self.find_alarm(alarm.address, alarm.trigger.condition)
        # Only the shelf that has ended tells two expiries apart.
        context = () if sample or response else (newest and newest.shelf,)
        event_id = self._log.create_event_id(derive_id(self._link, *event.cause, *context))
        if event_type == "raised":
            alarm_id = alarm.id or derive_id(self._link, event_id)
            alarm = replace(alarm, id=alarm_id, raise_wall_time=now)
        # An operator can respond to an alarm that is only in the log.
        if response is None or (newest and newest.id == alarm.id):
            self._put_alarm(alarm)
        is_silent = alarm.shelf is not None and response is None
        self._log.append_event(
            replace(event, alarm=alarm, is_silent=is_silent, derived_id=event_id)
        )

    def _put_alarm(self, alarm: Alarm) -> None:
        address, condition = alarm.address, alarm.trigger.condition
        self._alarms[address, condition] = alarm
        if alarm.is_active:
            self.active_conditions.setdefault(address, set()).add(condition)
        elif self.is_active(address, condition):
            self.active_conditions[address].remove(condition)
            if not self.active_conditions[address]:
                del self.active_conditions[address]


def _is_repeated_request(
    response: Acknowledgement, earlier: Iterable[Acknowledgement | None]
) -> bool:
    return any(
        each and (each.user, each.comment) == (response.user, response.comment) for each in earlier
    )


def _is_escalation(alarm: Alarm, trigger: Trigger) -> bool:
    return SEVERITY_RANKS[trigger.severity] > SEVERITY_RANKS[alarm.trigger.severity]


def _continue_alarm(previous: Alarm | None, alarm: Alarm) -> Alarm:
    """Return `alarm` as the newest occurrence of `previous`, if that is open."""
    if previous is None or not previous.is_open:
        return alarm
    alarm = _inherit_urgency(previous, _merge_occurrences(alarm, previous))
    return replace(alarm, id=previous.id, later_comments=previous.later_comments)


def _inherit_urgency(previous: Alarm, alarm: Alarm) -> Alarm:
    """Keep the shelf unless the severity rose. An invalid value never lowers the severity."""
    if _is_escalation(previous, alarm.trigger):
        return replace(alarm, shelf=None)
    trigger = previous.trigger if alarm.trigger.condition == "invalid_value" else alarm.trigger
    return replace(alarm, trigger=trigger, shelf=previous.shelf)


def _merge_occurrences(alarm: Alarm, other: Alarm) -> Alarm:
    """Return `alarm` with the start, peak and occurrence count of both alarms."""
    return replace(
        alarm,
        started_at=min(alarm.started_at, other.started_at),
        peak=alarm.trigger.select_peak(alarm.peak, other.peak),
        occurrence_count=alarm.occurrence_count + other.occurrence_count,
    )
