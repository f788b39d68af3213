"""The merge of another branch of the log into a link's alarm state. `now` is wall-clock time."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter

from msgspec.structs import replace

from rokstad.alarms.alarm_merge import (
    correct_occurrences,
    merge_alarms,
    separate_acknowledged_alarm,
    spans_second,
)
from rokstad.alarms.branches import DUPLICATE_PREFIX, AlarmKey, Branch, get_alarm_key
from rokstad.alarms.model import Alarm, AlarmEvent, EventType, LogEntry, Sample, derive_id
from rokstad.alarms.rules import SEVERITY_RANKS
from rokstad.alarms.state import LinkAlarmState
from rokstad.delivery.times import MAX_SECOND
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import MIN_SECOND


class BranchMerge:
    """`own_entries` are those of `state` since it diverged from `other`.

    First replay each of `find_replays`, and then call `apply_to_state`.
    """

    def __init__(
        self, link: str, state: LinkAlarmState, own_entries: Iterable[LogEntry], other: Branch
    ) -> None:
        self._link, self._state, self._own, self._other = link, state, Branch(own_entries), other
        self._sequence = state.log.next_sequence
        # The continuation of `other` over the readings that were stored after its last event.
        self._replayed = Branch()
        for alarm in other.closed_repeats:
            self._own.alarms[get_alarm_key(alarm)][alarm.id] = alarm

    def find_replays(self) -> Iterator[tuple[Alarm, Range]]:
        """Yield each alarm of a limit that the own branch has missed, and the seconds after it.

        The own branch has evaluated those seconds without the rule, or without an acknowledgement
        after which a recurrence begins a new alarm.
        """
        own_states = self._index_own_states()
        for key in self._other.alarms:
            others = self._other.list_alarms(key)
            alarm, own = others[-1], self._list_own_alarms(key, others, own_states[key])
            second, rule_start = alarm.last_raise.second, self._get_threshold_start(alarm)
            first = alarm.cleared_at or second
            is_missed = first + 1 < rule_start or not any(
                _is_continuation(each, alarm) for each in own
            )
            in_force = self._state.progress.threshold_addresses.get(alarm.trigger.threshold, ())
            # An operator can comment on an alarm that was closed before the branches diverged.
            if (
                is_missed
                and alarm.address in in_force
                and not alarm.is_cancelled
                and (alarm.is_open or self._has_changed(alarm))
            ):
                known_start = max(second + 1, rule_start)
                starts = (each.started_at for each in own if each.started_at >= known_start)
                yield alarm, (first, min(starts, default=MAX_SECOND))

    def add_replay(self, replay: LinkAlarmState, keys: Sequence[AlarmKey]) -> None:
        """Take the alarms of `keys` from a state that has evaluated their seconds."""
        self._replayed.add_entries(
            each
            for each in replay.log.get_entries(0, replay.log.next_sequence)
            if isinstance(each, AlarmEvent) and get_alarm_key(each.alarm) in keys
        )
        for key in keys:
            if alarm := replay.table.find_alarm(*key):
                self._replayed.alarms[key][alarm.id] = alarm

    def apply_to_state(self, *, now: float) -> None:
        """Merge the alarms, queue the unsent events, and then state where each alarm stands.

        A `RuleUpdate` must follow, which cancels the restored alarms that no rule supports.
        """
        log, own, other = self._state.log, self._own, self._other
        own.add_entries(log.get_entries(self._sequence, log.next_sequence))
        copies = [
            replace(event, derived_id=event.id, is_copy=True)
            for event in other.events.values()
            if event.id in other.unsent_ids and event.id not in own.events
        ]
        logged = own.events | other.events
        replayed = [
            each
            for each in self._replayed.events.values()
            if not (each.id in logged or own.find_original(each))
        ]
        for event in (*copies, *replayed):
            log.append_event(event)
        log.ids.reserve_ids([*other.events.values(), *replayed])
        log.ids.save_causes(other.events.values())
        views = _list_receiver_views(own, other, copies, replayed)
        reported: dict[AlarmKey, dict[str, Alarm]] = defaultdict(dict)
        for alarm in (each for view in views for each in view.values()):
            reported[get_alarm_key(alarm)][alarm.id] = alarm
        shelf_events = {
            get_alarm_key(event.alarm): event
            for event in sorted(logged.values(), key=attrgetter("wall_time"))
            if event.type in ("shelved", "unshelved")
        }
        own_states = self._index_own_states()
        for key in other.alarms:
            *earlier, alarm = self._merge_key(key, shelf_events.get(key), own_states[key])
            if alarm.trigger.condition == "link_unavailable":
                continue  # The watchdog has sent the end of each outage.
            alarms = {each.id: each for each in earlier}
            open_alarms = {each.id: each for each in earlier if each.is_open}
            for alarm_id, last in (reported[key] | open_alarms).items():
                stated = [view.get(alarm_id) for view in views]
                if alarm_id in alarms and alarm_id != alarm.id:
                    self._restate_alarm(alarms[alarm_id], stated, now)
                elif alarm_id != alarm.id and any(map(_is_stated_open, stated)):
                    self._cancel_duplicate(last, alarm, now)
            self._restate_alarm(alarm, [view.get(alarm.id) for view in views], now)

    def _get_threshold_start(self, alarm: Alarm) -> int:
        """Return the second before which the own branch can have lacked the limit of `alarm`."""
        return self._state.progress.threshold_starts.get(alarm.trigger.threshold, MIN_SECOND)

    def _has_changed(self, alarm: Alarm) -> bool:
        """Return whether a reading or an acknowledgement of the other branch concerns `alarm`."""
        events = (each for each in self._other.events.values() if each.alarm.id == alarm.id)
        return any(each.sample or each.type == "acknowledged" for each in events)

    def _index_own_states(self) -> dict[AlarmKey, list[Alarm]]:
        """Return the alarm of each event of the own branch, by key."""
        states: dict[AlarmKey, list[Alarm]] = defaultdict(list)
        for event in self._own.events.values():
            states[get_alarm_key(event.alarm)].append(event.alarm)
        return states

    def _list_own_alarms(
        self, key: AlarmKey, others: Sequence[Alarm], logged: Sequence[Alarm]
    ) -> list[Alarm]:
        """Return the closed alarms of the own branch, and then the table's."""
        alarms = self._state.table.list_alarms(*key)
        current = {
            each.id: separate_acknowledged_alarm(each, others, logged)
            for each in alarms
            if each.is_open or each is alarms[-1]
        }
        closed = [each for each in self._own.list_alarms(key) if not each.is_open]
        return [*(each for each in closed if each.id not in current), *current.values()]

    def _merge_key(
        self, key: AlarmKey, shelf_event: AlarmEvent | None, logged: Sequence[Alarm]
    ) -> list[Alarm]:
        table, replayed = self._state.table, self._replayed.alarms.get(key, {})
        others = sorted(
            (self._other.alarms[key] | replayed).values(), key=attrgetter("last_raise.second")
        )
        own = self._list_own_alarms(key, others, logged)
        if replayed:
            start = self._get_threshold_start(others[-1])
            own = correct_occurrences(own, others, start, logged)
        *earlier, alarm = merge_alarms(own, others, replayed, logged)
        if shelf_event and alarm.shelf:
            # The newest request decides, unless the severity has risen since.
            rank, shelved_rank = (
                SEVERITY_RANKS[each.trigger.severity] for each in (alarm, shelf_event.alarm)
            )
            alarm = replace(alarm, shelf=shelf_event.alarm.shelf if rank <= shelved_rank else None)
        in_force = self._state.progress.threshold_addresses.get(alarm.trigger.threshold, [])
        if alarm.is_active and not table.is_active(*key) and alarm.address in in_force:
            # As under a new threshold, the next `RuleUpdate` compares it with the newest reading.
            in_force.remove(alarm.address)
        table.restore_alarm(alarm, earlier)
        return [*earlier, alarm]

    def _restate_alarm(self, alarm: Alarm, stated: Sequence[Alarm | None], now: float) -> None:
        """Log the state of `alarm`, unless it is `stated` in every view of a receiver."""
        if all(each and _get_state(each) == _get_state(alarm) for each in stated):
            return
        is_unreported = None in stated or all(
            each and each.occurrence_count < alarm.occurrence_count for each in stated
        )
        is_misreported = any(each and each.is_active != alarm.is_active for each in stated)
        if (is_unreported and not alarm.acknowledgement) or (is_misreported and alarm.is_active):
            self._log_event("raised", alarm, alarm.last_raise, now)
        elif not is_misreported:
            self._log_event("corrected", alarm, Sample(alarm.started_at), now)
        if is_misreported and alarm.cleared_at is not None:
            event_type: EventType = "cancelled" if alarm.is_cancelled else "cleared"
            self._log_event(event_type, alarm, Sample(alarm.cleared_at), now)

    def _cancel_duplicate(self, duplicate: Alarm, alarm: Alarm, now: float) -> None:
        end = duplicate.cleared_at or duplicate.last_raise.second
        ended = replace(
            duplicate,
            cleared_at=end,
            is_cancelled=True,
            shelf=None,
            message=f"{DUPLICATE_PREFIX}{alarm.id}",
        )
        self._log_event("cancelled", ended, Sample(end), now)

    def _log_event(self, event_type: EventType, alarm: Alarm, sample: Sample, now: float) -> None:
        event_id = derive_id(self._link, "merge", event_type, alarm.id, now)
        is_silent = alarm.shelf is not None and event_type != "corrected"
        self._state.log.append_event(
            AlarmEvent(0, event_type, now, alarm, sample, is_silent=is_silent, derived_id=event_id)
        )


def _is_continuation(own: Alarm, other: Alarm) -> bool:
    """Return whether `own` is what a replay of the later readings would make of `other`."""
    has_recurred = other.acknowledgement and own.last_raise.second > other.last_raise.second
    is_split = own.is_open and (has_recurred or own.started_at < other.started_at)
    return spans_second(own, other.last_raise.second) and not is_split


def _list_receiver_views(
    own: Branch, other: Branch, copies: Sequence[AlarmEvent], replayed: Sequence[AlarmEvent]
) -> list[dict[str, Alarm]]:
    """Return the alarms, by id, as their last events can have left them at a receiver.

    That depends on whether the branches overlapped in time, whether the `unsent_ids` were sent
    after all, and whether the receiver drops repeated ids.
    """
    sent = [each for each in other.events.values() if each.id not in other.unsent_ids]
    logged = [*other.events.values(), *own.events.values()]
    views = []
    for order in (
        logged,
        sorted(logged, key=attrgetter("wall_time")),
        [*sent, *own.events.values()],
    ):
        arrivals, first_arrivals = [*order, *copies, *replayed], dict[str, AlarmEvent]()
        for event in arrivals:
            first_arrivals.setdefault(event.id, event)
        for events in (arrivals, first_arrivals.values()):
            views.append({each.alarm.id: each.alarm for each in events})
    return views


def _get_state(alarm: Alarm) -> tuple[object, ...]:
    """Return the fields whose change causes an event."""
    times = alarm.started_at, alarm.last_raise.second, alarm.cleared_at
    limit = alarm.trigger.threshold, alarm.trigger.severity
    return *times, *limit, alarm.occurrence_count, alarm.acknowledgement, alarm.shelf


def _is_stated_open(alarm: Alarm | None) -> bool:
    return alarm is not None and alarm.is_open and not alarm.message.startswith(DUPLICATE_PREFIX)
