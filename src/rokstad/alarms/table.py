"""The life cycle of a link's alarms: raise, clear, acknowledge, shelve."""

import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import pairwise
from typing import Literal

from msgspec.structs import replace

from rokstad.alarms.event_log import EventLog
from rokstad.alarms.excursions import Excursion, join_following_reading
from rokstad.alarms.model import (
    LINK_ADDRESS,
    Acknowledgement,
    AcknowledgementOutcome,
    Alarm,
    AlarmEvent,
    Condition,
    Escalation,
    Estimate,
    EventType,
    Sample,
    Shelf,
    ShelfOutcome,
    Trigger,
    derive_id,
)
from rokstad.alarms.rules import LIMIT_LABELS, SEVERITY_RANKS, Severity
from rokstad.alarms.shelves import ConditionShelf, SeriesShelves
from rokstad.protocol.ranges import Range, find_gaps
from rokstad.protocol.records import LinkSummary
from rokstad.protocol.seconds import MIN_SECOND
from rokstad.series.continuity import Series
from rokstad.series.register import get_installed_range, has_end
from rokstad.storage.time_errors import clip_time_errors

# The comments that an alarm shows besides that of its acknowledgement. The log has all.
_MAX_COMMENT_COUNT = 5
# The conditions that concern one installation's device, and not its series.
_DEVICE_CONDITIONS = ("backlog_wait", "excluded_readings", "duplicate_device")

# (newest address of a series, condition)
_Key = tuple[int, Condition]


class AlarmTable:
    """The alarms of each series and condition. Any address of a series denotes that series.

    Every transition is appended to `log` with the wall-clock time `now`.
    """

    def __init__(
        self,
        link: str,
        alarms: Iterable[Alarm],
        log: EventLog,
        moved_shelves: dict[int, SeriesShelves],
        forgotten_ends: dict[int, int],
    ) -> None:
        self._link = link
        self._log = log
        self._moved_shelves, self._forgotten_ends = moved_shelves, forgotten_ends
        # For each address of a series with several installations or an end: its newest address.
        self._newest_addresses: dict[int, int] = {}
        # For each dam: the end of its last installation on the link.
        self._dam_ends: dict[str, float] = {}
        # The summary of the stored readings, with their uncertain times and lost ranges.
        self.summary = LinkSummary()
        # That of the last restore. A receiver may know the events that it has undone, so later
        # ones have other ids. Their alarms keep theirs, which the receiver then corrects.
        self.restore_revision = 0
        self._index_alarms(alarms)

    def set_series(self, series_by_address: Sequence[Series]) -> None:
        """Let the installations of each series share their alarms."""
        self._newest_addresses = {
            address: series[-1].address
            for address, series in enumerate(series_by_address)
            if has_end(series[0])
        }
        for address in self._newest_addresses.keys() & self._forgotten_ends:
            end, newest = self._forgotten_ends.pop(address), self._newest_addresses[address]
            self._forgotten_ends[newest] = max(end, self._forgotten_ends.get(newest, end))
        self._dam_ends = {}
        for *_, sensor in series_by_address:
            end = get_installed_range(sensor)[1]
            self._dam_ends[sensor.dam] = max(end, self._dam_ends.get(sensor.dam, end))
        self._index_alarms(self.get_alarms())

    def get_key(self, address: int, condition: Condition) -> _Key:
        """Return the address under which `active_conditions` has `condition`, and `condition`."""
        if condition in _DEVICE_CONDITIONS:
            return address, condition
        return self._newest_addresses.get(address, address), condition

    def get_alarms(self) -> list[Alarm]:
        """Return the open alarms, and the closed ones that backfill may still extend."""
        return [alarm for alarms in self._alarms.values() for alarm in alarms]

    def get_open_alarms(self) -> list[Alarm]:
        """Return the alarms that are active or unacknowledged."""
        return [alarm for alarm in self.get_alarms() if alarm.is_open]

    def list_alarms(self, address: int, condition: Condition) -> list[Alarm]:
        """Return the table's own list of the alarms of `address` and `condition`, oldest first."""
        return self._alarms.get(self.get_key(address, condition), [])

    def find_alarm(self, address: int, condition: Condition) -> Alarm | None:
        """Return the newest alarm of `address` and `condition`, unless it was forgotten."""
        alarms = self.list_alarms(address, condition)
        return alarms[-1] if alarms else None

    def find_active_alarm(self, address: int, condition: Condition) -> Alarm | None:
        """Return the alarm of `address` if `condition` holds at its newest reading."""
        alarm = self.find_alarm(address, condition)
        return alarm if alarm and alarm.is_active else None

    def is_active(self, address: int, condition: Condition) -> bool:
        """Return whether `condition` holds at the newest reading of `address`."""
        return self.find_active_alarm(address, condition) is not None

    def put_alarm(self, alarm: Alarm) -> None:
        """Add `alarm`, or replace the one with its id, without an event."""
        address, condition = key = self.get_key(alarm.address, alarm.trigger.condition)
        alarms, alarm = self._alarms.setdefault(key, []), self._add_time_error(alarm)
        alarms[:] = ({each.id: each for each in alarms} | {alarm.id: alarm}).values()
        if alarm.estimates:
            self.estimated_addresses.add(address)
        if alarms[-1].is_active:
            self.active_conditions.setdefault(address, set()).add(condition)
        elif condition in self.active_conditions.get(address, ()):
            self.active_conditions[address].remove(condition)
            if not self.active_conditions[address]:
                del self.active_conditions[address]

    def raise_most_severe(
        self,
        address: int,
        due: Sequence[Trigger],
        in_force: Sequence[Trigger],
        second: int,
        *,
        now: float,
        message: str = "",
    ) -> None:
        """Raise or escalate a condition whose triggers `due`, among those `in_force`, hold."""
        trigger = select_most_severe(due)
        alarm = self.find_alarm(address, trigger.condition)
        if alarm and alarm.is_open and alarm.trigger in in_force:
            trigger = select_most_severe([alarm.trigger, trigger])
            if alarm.is_active and _is_escalation(alarm, trigger):
                self._escalate_alarm(alarm, trigger, alarm.last_raise, now)
        elif alarm and alarm.is_active:
            self.change_trigger(alarm, trigger, now=now)
        self.raise_alarm(address, trigger, second, now=now, message=message)

    def raise_alarm(
        self, address: int, trigger: Trigger, second: int, *, now: float, message: str = ""
    ) -> None:
        """Activate a condition that has no value. If it is active, only update its `message`."""
        if alarm := self.find_active_alarm(address, trigger.condition):
            self.put_alarm(replace(alarm, message=message))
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
        if alarm := self.find_active_alarm(address, condition):
            second = max(second, alarm.last_raise.second)
            alarm = replace(alarm, cleared_at=second, is_cancelled=is_cancelled)
            self._record_event(
                "cancelled" if is_cancelled else "cleared", alarm, Sample(second), now
            )

    def correct_end(self, alarm: Alarm, second: int, *, now: float) -> None:
        """Move the end of a cleared `alarm` back to `second`."""
        if alarm.cleared_at is not None and second < alarm.cleared_at:
            self._correct_alarm(alarm, replace(alarm, cleared_at=second), now)

    def correct_start(self, alarm: Alarm, first: Sample, peak: Sample, *, now: float) -> None:
        """Extend the first occurrence of `alarm` back to the reading `first`, and over `peak`."""
        last_raise = first if alarm.occurrence_count == 1 else alarm.last_raise
        peak = alarm.trigger.select_peak(alarm.peak, peak)
        corrected = replace(alarm, started_at=first.second, last_raise=last_raise, peak=peak)
        self._correct_alarm(alarm, corrected, now)

    def change_trigger(self, alarm: Alarm, trigger: Trigger, *, now: float) -> None:
        """Continue the active `alarm` under `trigger`, with its start, peak and acknowledgement."""
        changed = _inherit_urgency(alarm, replace(alarm, trigger=trigger))
        if alarm.trigger.is_equivalent(changed.trigger):
            self.put_alarm(changed)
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
            alarm = replace(_continue_alarm(previous, event.alarm), id=ended.id, shelf=None)
            if previous and previous.acknowledgement is None:
                alarm = replace(alarm, acknowledgement=None)
            self.restore_alarm(alarm)
            self._log.append_event(replace(event, alarm=alarm, is_silent=True))

    def apply_newest_excursions(
        self, address: int, trigger: Trigger, excursions: Sequence[Excursion], *, now: float
    ) -> None:
        """Apply excursions that no decisive reading follows, with at most four events."""
        condition = trigger.condition
        if alarm := self.find_active_alarm(address, condition):
            continuation, *excursions = excursions
            alarm = replace(alarm, peak=trigger.select_peak(alarm.peak, continuation.peak))
            if continuation.peak.value is None:
                self.put_alarm(alarm)
            elif _is_escalation(alarm, trigger):
                self._escalate_alarm(alarm, trigger, continuation.peak, now)
            else:
                # The next installation of a series can have another trigger.
                self.change_trigger(alarm, trigger, now=now)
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
        is_series_end: bool = False,
        now: float,
    ) -> None:
        """Apply excursions that precede the decisive reading `following`, as if in time order.

        `is_continued` says that the condition held before them. A further occurrence raises the
        alarm again and withdraws its acknowledgement, which covered only what was known.
        `is_series_end` says that `following` is no reading, so it cancels instead of clearing.
        """
        alarms = self.list_alarms(address, trigger.condition)
        transition = _find_transition(alarms, trigger, excursions, is_continued)
        if transition and transition.second < following.second:
            following, is_series_end = transition, False
        is_cancelled = is_series_end and excursions[-1].end is None
        excursions = join_following_reading(excursions, following)
        is_known = is_continued or following.value is not None
        added = self._create_alarm(address, trigger, excursions)
        added = replace(
            added,
            occurrence_count=len(excursions) - is_known,
            is_backfilled=True,
            is_cancelled=is_cancelled,
        )
        if is_known:
            second = added.started_at if is_continued else following.second
            candidates = [each for each in reversed(alarms) if each.started_at <= second] or alarms
        else:
            candidates = [each for each in alarms[:-1] if added.started_at < (each.cleared_at or 0)]
            candidates += [each for each in alarms[-1:] if each.is_open_at(added.started_at)]
        if (previous := next(iter(candidates), None)) is None:
            self._record_event("raised", added, excursions[0].first, now)
            return
        alarm = _merge_occurrences(previous, added)
        # The boundaries lack the occurrences of a former threshold, and those that a merge found.
        is_last = added.cleared_at is None or previous.last_raise.second < added.cleared_at
        if (
            is_last
            and len(excursions) > is_continued
            and previous.last_raise.second <= following.second
        ):
            alarm = replace(alarm, last_raise=added.last_raise)
        # A raising reading can follow a cancellation, if it is beyond its installation's end.
        has_ended = previous.cleared_at is not None and previous.cleared_at <= following.second
        if is_last and has_ended and not (previous.is_cancelled and added.is_active):
            is_cancelled |= previous.is_cancelled and added.cleared_at == previous.cleared_at
            alarm = replace(alarm, cleared_at=added.cleared_at, is_cancelled=is_cancelled)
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

    def replace_estimate(
        self,
        previous: Alarm,
        estimate: Estimate,
        trigger: Trigger,
        excursions: Sequence[Excursion],
        *,
        now: float,
    ) -> None:
        """Replace an `estimate` of the alarm `previous` by the `excursions` of its readings."""
        added = self._create_alarm(previous.address, trigger, excursions)
        alarm = replace(
            _merge_occurrences(previous, replace(added, occurrence_count=len(excursions) - 1)),
            estimates=tuple(each for each in previous.estimates if each != estimate),
        )
        if previous.started_at == estimate.start:
            alarm = replace(alarm, started_at=added.started_at)
        if previous.last_raise.second == estimate.start:
            alarm = replace(alarm, last_raise=added.last_raise, cleared_at=added.cleared_at)
        if len(excursions) > 1:
            alarm = replace(alarm, is_backfilled=True, acknowledgement=None)
            self._record_event("raised", alarm, excursions[1].first, now)
        else:
            self._correct_alarm(previous, alarm, now)

    def revise_alarm(self, previous: Alarm, alarm: Alarm, *, now: float) -> None:
        """Replace `previous` after its readings have changed. Raise it again if it is worse."""
        levels = [alarm.trigger.compute_level(each.peak.value or 0.0) for each in (previous, alarm)]
        if (
            alarm.occurrence_count > previous.occurrence_count
            or alarm.is_active > previous.is_active
            or alarm.is_cancelled < previous.is_cancelled
            or _is_escalation(previous, alarm.trigger)
            or (levels[1] > levels[0] and not alarm.is_open)
        ):
            alarm = replace(alarm, is_backfilled=not alarm.is_active, acknowledgement=None)
            sample = alarm.last_raise if alarm.is_active else alarm.peak
            self._record_event("raised", _inherit_urgency(previous, alarm), sample, now)
        elif previous.is_active > alarm.is_active or alarm.is_cancelled > previous.is_cancelled:
            event_type: EventType = "cancelled" if alarm.is_cancelled else "cleared"
            self._record_event(event_type, alarm, Sample(alarm.cleared_at or 0), now)
        else:
            self._correct_alarm(previous, alarm, now)

    def list_forgotten_alarms(self, address: int, condition: Condition) -> list[Alarm]:
        """Return the alarms of `address` and `condition` that only the recent events have."""
        known = {each.id for each in self.list_alarms(address, condition)}
        logged = {
            alarm.id: alarm
            for event in self._log.get_committed_events()
            if (alarm := event.alarm).address == address and alarm.trigger.condition == condition
        }
        return [each for each in logged.values() if each.id not in known]

    def index_known_alarms(self) -> dict[str, Alarm]:
        """Return the current alarms and those of the recent events, by id."""
        logged = {event.alarm.id: event.alarm for event in self._log.get_committed_events()}
        return logged | {alarm.id: alarm for alarm in self.get_alarms()}

    def resolve_alarm(self, alarm: Alarm) -> Alarm:
        """Return the alarm that continues `alarm` under a later outage's id, or else `alarm`."""
        newest = self.find_alarm(alarm.address, alarm.trigger.condition)
        is_outage = alarm.is_open and alarm.trigger.condition == "link_unavailable"
        return newest if is_outage and newest and newest.started_at <= alarm.started_at else alarm

    def acknowledge_alarms(
        self,
        alarm_ids: Collection[str],
        acknowledgement: Acknowledgement,
        occurrence_counts: Mapping[str, int] | None = None,
        severities: Mapping[str, Severity] | None = None,
    ) -> list[tuple[Alarm, AcknowledgementOutcome]]:
        """Acknowledge the known alarms among `alarm_ids`, and return each with its outcome.

        `occurrence_counts` and `severities` have what the operator saw, by id. For an alarm that
        exceeds either, or is acknowledged already, the request is only logged as a comment.
        """
        alarms = self.index_known_alarms()
        counts, severities, results = occurrence_counts or {}, severities or {}, []
        for alarm_id in sorted(alarms.keys() & alarm_ids):
            alarm, outcome = self._acknowledge_alarm(
                self.resolve_alarm(alarms[alarm_id]),
                acknowledgement,
                counts.get(alarm_id),
                severities.get(alarm_id),
            )
            results.append((replace(alarm, id=alarm_id), outcome))
        return results

    def restore_acknowledgement(self, alarm: Alarm, acknowledgement: Acknowledgement) -> None:
        """Apply an `acknowledgement` that a rollback hid. A later one becomes a comment."""
        if alarm.acknowledgement is None:
            self._acknowledge_alarm(alarm, acknowledgement)
        elif acknowledgement.wall_time < alarm.acknowledgement.wall_time:
            comments = (alarm.acknowledgement, *alarm.later_comments)[-_MAX_COMMENT_COUNT:]
            self.put_alarm(replace(alarm, acknowledgement=acknowledgement, later_comments=comments))

    def restore_alarm(self, alarm: Alarm, earlier: Sequence[Alarm] = ()) -> None:
        """Make `alarm` the newest of its address and condition, without an event.

        It and its predecessors `earlier` replace the newest alarm, and all that are open.
        """
        alarms = self.list_alarms(alarm.address, alarm.trigger.condition)
        closed = (each for each in alarms[:-1] if not each.is_open)
        candidates = {each.id: each for each in (*closed, *earlier)}.values()
        alarms[:] = [
            each
            for each in sorted(candidates, key=lambda each: each.last_raise.second)
            if each.id != alarm.id and (each.is_open or each.started_at < alarm.started_at)
        ]
        self.put_alarm(alarm)

    def rename_alarms(self, new_ids: Mapping[str, str]) -> None:
        """Give open alarms the ids that `new_ids` has for theirs, without an event."""
        self._index_alarms(
            [
                replace(alarm, id=new_ids.get(alarm.id, alarm.id)) if alarm.is_open else alarm
                for alarm in self.get_alarms()
                if alarm.id in new_ids or alarm.id not in new_ids.values() or alarm.is_active
            ]
        )

    def shelve_alarms(
        self, alarm_ids: Collection[str], shelf: Shelf
    ) -> list[tuple[Alarm, ShelfOutcome]]:
        """Shelve the open alarms among `alarm_ids`, and return each with its outcome.

        An expired `shelf` unshelves. A request that finds another user's shelf, or nothing to
        unshelve, is only logged as a comment.
        """
        new_shelf = shelf if shelf.expiry_time > shelf.response.wall_time else None
        alarms, results = self.index_known_alarms(), []
        for alarm_id in sorted(alarms.keys() & alarm_ids):
            if (alarm := self.resolve_alarm(alarms[alarm_id])).is_open or not new_shelf:
                alarm, outcome = self._shelve_alarm(alarm, shelf.response, new_shelf)
                results.append((replace(alarm, id=alarm_id), outcome))
        return results

    def follow_shelves(self, address: int, shelves: SeriesShelves, *, now: float) -> bool:
        """Apply what has changed in the `shelves` of the former link of the moved `address`.

        A shelf that was set on this link stays, and one that was ended here does not return.
        Return whether the record of the former link's shelves has changed.
        """
        known = self._moved_shelves.setdefault(address, SeriesShelves())
        previous = dict(known.by_condition), known.is_final
        # A former link that has lost its checkpoint is no longer final, and reports them again.
        added = {} if known.is_final and shelves.is_final else shelves.by_condition
        for condition in known.by_condition | added:
            old, new = known.by_condition.get(condition), shelves.by_condition.get(condition)
            if old == new:
                continue
            known.by_condition.pop(condition, None)
            if condition in known.pending_conditions:
                known.pending_conditions.remove(condition)
            alarm = self.find_alarm(address, condition)
            if new:
                known.by_condition[condition] = new
            if not (alarm and alarm.is_open):
                known.pending_conditions += [condition] if new else []
            elif alarm.shelf is None or (old and alarm.shelf == old.shelf):
                shelf = new.shelf if new and new.applies_to(alarm.trigger, now=now) else None
                if shelf and shelf != alarm.shelf:
                    shelved = replace(alarm, shelf=shelf)
                    self._record_event("shelved", shelved, None, now, shelf.response)
                elif shelf != alarm.shelf:
                    self._record_event("unshelved", replace(alarm, shelf=None), None, now)
        known.is_final = shelves.is_final
        return (known.by_condition, known.is_final) != previous

    def find_shelf(self, address: int, condition: Condition) -> ConditionShelf | None:
        """Return the shelf that the next occurrence of `address` and `condition` would have."""
        if moved := self._find_pending_shelves(address, condition):
            return moved.by_condition[condition]
        alarm = self.find_alarm(address, condition)
        return (
            ConditionShelf(alarm.shelf, alarm.trigger.severity) if alarm and alarm.shelf else None
        )

    def expire_shelves(self, *, now: float) -> float:
        """Unshelve the alarms whose shelf has expired, and return the time of the next expiry."""
        next_time = math.inf
        for alarm in self.get_alarms():
            if alarm.shelf and alarm.shelf.expiry_time <= now:
                self._record_event("unshelved", replace(alarm, shelf=None), None, now)
            elif alarm.shelf:
                next_time = min(next_time, alarm.shelf.expiry_time)
        return next_time

    def remove_closed_alarms(self, is_retained: Callable[[Alarm], bool]) -> None:
        """Forget the closed alarms for which `is_retained` is false.

        They stay if another installation's backlog or a state transfer can need them.
        """
        for alarms in self._alarms.values():
            for alarm in [each for each in alarms if not each.is_open]:
                if not (
                    is_retained(alarm)
                    # Otherwise an earlier alarm would get the next occurrence.
                    or (alarm is alarms[-1] and any(each.is_open for each in alarms))
                    or (alarm.address in self._newest_addresses and _can_span_change(alarm))
                ):
                    alarms.remove(alarm)
                    self._record_forgotten_end(alarm)
        self._index_alarms(self.get_alarms())

    def remove_complete_alarms(
        self, address: int, condition: Condition, evaluated: Sequence[Range]
    ) -> None:
        """Forget each closed alarm between two others that no gap of `evaluated` can extend."""
        alarms = self.list_alarms(address, condition)
        for previous, alarm in pairwise(alarms[:-1]):
            second = previous.last_raise.second
            if not (alarm.is_open or find_gaps(evaluated, second, alarm.cleared_at or 0)):
                alarms.remove(alarm)
                self._record_forgotten_end(alarm)

    def get_forgotten_end(self, address: int, condition: Condition) -> int:
        """Return a second by which the forgotten alarms of the limits of `address` have ended."""
        return self._forgotten_ends.get(self.get_key(address, condition)[0], MIN_SECOND)

    def _record_forgotten_end(self, alarm: Alarm) -> None:
        if alarm.trigger.condition in LIMIT_LABELS and alarm.cleared_at is not None:
            key = self.get_key(alarm.address, alarm.trigger.condition)
            self._forgotten_ends[key[0]] = max(alarm.cleared_at, self.get_forgotten_end(*key))

    def _index_alarms(self, alarms: Iterable[Alarm]) -> None:
        # Each list is in time order, and only its last alarm can be active.
        self._alarms: dict[_Key, list[Alarm]] = {}
        self.active_conditions: dict[int, set[Condition]] = {}
        # A superset of the addresses whose alarms have an estimate.
        self.estimated_addresses: set[int] = set()
        for alarm in alarms:
            address, condition = key = self.get_key(alarm.address, alarm.trigger.condition)
            self._alarms.setdefault(key, []).append(alarm)
            if alarm.estimates:
                self.estimated_addresses.add(address)
            if alarm.is_active:
                self.active_conditions.setdefault(address, set()).add(condition)
        for each in self._alarms.values():
            each.sort(key=lambda alarm: (alarm.is_active, alarm.last_raise.second))

    def _find_pending_shelves(self, address: int, condition: Condition) -> SeriesShelves | None:
        key = self.get_key(address, condition)
        for origin, shelves in self._moved_shelves.items():
            if condition in shelves.pending_conditions and self.get_key(origin, condition) == key:
                return shelves
        return None

    def _take_moved_shelf(self, alarm: Alarm, now: float) -> Alarm:
        """Return the raised `alarm` with the shelf that its series had on its former link."""
        condition = alarm.trigger.condition
        if moved := self._find_pending_shelves(alarm.address, condition):
            moved.pending_conditions.remove(condition)
            pending = moved.by_condition[condition]
            if alarm.shelf is None and pending.applies_to(alarm.trigger, now=now):
                return replace(alarm, shelf=pending.shelf)
        return alarm

    def _escalate_alarm(self, alarm: Alarm, trigger: Trigger, sample: Sample, now: float) -> None:
        """Raise the current occurrence of the active `alarm` again, under a more severe trigger."""
        alarm = replace(
            alarm, trigger=trigger, is_backfilled=False, acknowledgement=None, shelf=None
        )
        self._record_event("raised", alarm, sample, now)

    def _acknowledge_alarm(
        self,
        alarm: Alarm,
        response: Acknowledgement,
        shown_count: int | None = None,
        shown_severity: Severity | None = None,
    ) -> tuple[Alarm, AcknowledgementOutcome]:
        is_outdated = shown_count is not None and shown_count < alarm.occurrence_count
        escalation = alarm.escalation
        if shown_severity:
            is_outdated |= SEVERITY_RANKS[shown_severity] < SEVERITY_RANKS[alarm.trigger.severity]
        elif (
            escalation
            and alarm.acknowledgement is None
            and shown_count is not None
            and shown_count <= escalation.occurrence_count
            and response.user not in escalation.notified_users
        ):
            # The count alone does not say whether the user has seen the escalation.
            is_outdated, users = True, (*escalation.notified_users, response.user)
            alarm = replace(alarm, escalation=replace(escalation, notified_users=users))
            self.put_alarm(alarm)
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
        # The node that reports an outage cannot ask the link's owner whether a shelf still holds.
        if shelf and alarm.trigger.condition == "link_unavailable":
            return alarm, "not_shelvable"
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
        if alarm.is_active and not previous.is_active:
            self._record_event("raised", alarm, alarm.last_raise, now)
        elif alarm.started_at != previous.started_at:
            self._record_event("corrected", alarm, Sample(alarm.started_at), now)
        elif alarm.last_raise.second != previous.last_raise.second:
            self._record_event("corrected", alarm, Sample(alarm.last_raise.second), now)
        elif alarm.cleared_at is not None and alarm.cleared_at != previous.cleared_at:
            self._record_event("corrected", alarm, Sample(alarm.cleared_at), now)
        else:
            self.put_alarm(alarm)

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
        if address == LINK_ADDRESS:
            alarm = replace(alarm, former_dams=self._list_former_dams(alarm.last_raise.second))
        alarm = _continue_alarm(self.find_alarm(address, trigger.condition), alarm)
        self._record_event("raised", alarm, excursions[0].first, now)

    def _list_former_dams(self, second: int) -> tuple[str, ...]:
        """Return the dams that had left the link by `second`, except the last ones to leave it."""
        min_end = min(second + 1, max(self._dam_ends.values(), default=0))
        return tuple(dam for dam, end in self._dam_ends.items() if end < min_end)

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
            has_precise_message=True,
            estimates=tuple(each.estimate for each in excursions if each.estimate),
        )

    def _add_time_error(self, alarm: Alarm) -> Alarm:
        time_errors, time_error = self.summary.time_errors, alarm.time_error
        newest_address = self._newest_addresses.get(alarm.address, alarm.address)
        for address in time_errors.keys() & {alarm.address, newest_address}:
            seconds = alarm.started_at, alarm.last_raise.second, alarm.peak.second, alarm.cleared_at
            for second in filter(None, seconds):
                for each in clip_time_errors(time_errors[address], second, second + 1):
                    time_error = max(time_error, each.time_error)
        return alarm if time_error == alarm.time_error else replace(alarm, time_error=time_error)

    def _record_event(
        self,
        event_type: EventType,
        alarm: Alarm,
        sample: Sample | None,
        now: float,
        response: Acknowledgement | None = None,
    ) -> None:
        alarm = self._add_time_error(alarm)
        event = AlarmEvent(0, event_type, now, alarm, sample, response)
        alarms = self.list_alarms(alarm.address, alarm.trigger.condition)
        current = next((each for each in alarms if each.id == alarm.id), None)
        if (
            current
            and current.occurrence_count == alarm.occurrence_count
            and _is_escalation(current, alarm.trigger)
        ):
            alarm = replace(alarm, escalation=Escalation(alarm.occurrence_count))
        # Only the shelf that has ended tells two expiries apart.
        context = () if sample or response else (current and current.shelf,)
        event_id = self._log.create_event_id(derive_id(self._link, *event.cause, *context))
        if event_type == "raised":
            alarm_id = alarm.id or derive_id(self._link, event_id)
            alarm = self._take_moved_shelf(replace(alarm, id=alarm_id, raise_wall_time=now), now)
        # An operator can respond to an alarm that is only in the log.
        if response is None or current:
            self.put_alarm(alarm)
        is_silent = alarm.shelf is not None and response is None
        if self.restore_revision:
            event_id += f".{self.restore_revision}"
        self._log.append_event(
            replace(event, alarm=alarm, is_silent=is_silent, derived_id=event_id)
        )


def select_most_severe(triggers: Iterable[Trigger]) -> Trigger:
    """Return the first of the most severe `triggers`."""
    return max(triggers, key=lambda trigger: SEVERITY_RANKS[trigger.severity])


def _find_transition(
    alarms: Sequence[Alarm], trigger: Trigger, excursions: Sequence[Excursion], is_continued: bool
) -> Sample | None:
    """Return the first decisive reading after `excursions` that follows from `alarms`.

    The boundaries lack it if a merge has found it in seconds that were evaluated without `trigger`.
    """
    last, transitions = excursions[-1], list[Sample]()
    is_new = last.end is None and len(excursions) > is_continued
    for alarm in alarms:
        if alarm.trigger.threshold == trigger.threshold:
            # Only a new excursion can be the start of a later occurrence. Any other ends before it.
            transitions.append(alarm.last_raise if is_new else Sample(alarm.last_raise.second))
            if alarm.cleared_at is not None and not alarm.is_cancelled:
                transitions.append(Sample(alarm.cleared_at))
    later = (each for each in transitions if each.second > (last.end or last.peak.second))
    return min(later, key=lambda each: each.second, default=None)


def _can_span_change(alarm: Alarm) -> bool:
    """Return whether `alarm` is of readings, or of a silence that a move may have cancelled."""
    is_silence = alarm.trigger.condition == "no_data"
    return alarm.peak.value is not None or (is_silence and alarm.is_cancelled)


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
    return replace(
        alarm, id=previous.id, address=previous.address, later_comments=previous.later_comments
    )


def _inherit_urgency(previous: Alarm, alarm: Alarm) -> Alarm:
    """Keep the shelf unless the severity rose. An invalid value never lowers the severity."""
    # The channels of a former severity have had the end of an inactive alarm, unless it is shelved.
    former_severity = previous.max_severity if previous.is_active or previous.shelf else "advisory"
    alarm = replace(alarm, former_severity=former_severity)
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
        estimates=alarm.estimates + other.estimates,
    )
