"""Which of the later events a webhook is offered while it refuses the first pending one."""

from collections import Counter
from collections.abc import Hashable, Iterable, Sequence
from typing import NamedTuple

from rokstad.alarms.digest import get_urgency
from rokstad.alarms.model import AlarmEvent
from rokstad.alarms.rules import SEVERITY_RANKS
from rokstad.notifications.senders import NotificationError, RefusalError, ResponseTimeoutError

# The retrials of one pass.
_MAX_RETRIAL_COUNT = 32
# An event's backoff grows to this many intervals per failed event, so that the request rate does
# not depend on the number of events.
_MAX_INTERVALS_PER_EVENT = 3


class TimeoutFilter:
    """Matches the events with the subject, severity and type of one that has timed out.

    A flapping alarm has events faster than their requests time out, so not each can be tried.
    """

    def __init__(self) -> None:
        self._keys: set[Hashable] = set()

    def record_failure(self, event: AlarmEvent, failure: NotificationError | None) -> None:
        """Match the events like `event` if `failure` is a timeout."""
        if isinstance(failure, ResponseTimeoutError):
            self._keys.add(_get_filter_key(event))

    def matches_event(self, event: AlarmEvent) -> bool:
        """Return whether the request of `event` is expected to time out."""
        return _get_filter_key(event) in self._keys

    def add_filter(self, other: "TimeoutFilter") -> None:
        """Also match what `other` matches."""
        self._keys |= other._keys

    def discard_events(self, events: Iterable[AlarmEvent]) -> None:
        """Stop matching the events like `events`."""
        self._keys.difference_update(map(_get_filter_key, events))

    def restrict_to(self, events: Iterable[AlarmEvent], min_count: int) -> "TimeoutFilter":
        """Return a filter of only the keys that at least `min_count` of `events` have."""
        counts = Counter(map(_get_filter_key, events if self._keys else ()))
        restricted = TimeoutFilter()
        restricted._keys = {key for key in self._keys if counts[key] >= min_count}
        return restricted


class _Trials(NamedTuple):
    failure_count: int
    last_time: float
    # Whether the event's alarm is not critical, and it was last refused like the first event.
    is_low_priority: bool


class TrialSchedule:
    """The failed trials of the later events, each with its backoff. `now` is monotonic time.

    Retrials count against a receiver's request quota, which new events need. An event's backoff
    doubles from `interval_seconds`. That of a low-priority event is the longest after one retrial.
    """

    def __init__(self, interval_seconds: float) -> None:
        self.timeouts = TimeoutFilter()
        self._interval_seconds, self._retrial_time = interval_seconds, 0.0
        # By event id.
        self._trials: dict[str, _Trials] = {}

    def select_untried(self, events: Sequence[AlarmEvent]) -> list[int]:
        """Return the indices of the later `events` that have not failed yet."""
        return [index for index in range(1, len(events)) if events[index].id not in self._trials]

    def select_retrials(self, events: Sequence[AlarmEvent], *, now: float) -> list[int]:
        """Return the indices of the failed later `events` that are due, the most urgent first.

        The newest event, and the newest of the most urgent, have no growing backoff. The second
        index is that of the event with the fewest trials, so that urgent events starve no other.
        """
        trials = {
            i: each for i in range(1, len(events)) if (each := self._trials.get(events[i].id))
        }
        if not trials or now < self._retrial_time:
            return []
        ranks = {index: SEVERITY_RANKS[get_urgency(events[index])] for index in trials}
        newest = max(trials, key=lambda index: (ranks[index], index))

        def is_due(index: int) -> bool:
            count, last_time, is_low_priority = trials[index]
            is_newest = index in (newest, len(events) - 1)
            limit = 2 * is_low_priority if is_newest else _MAX_INTERVALS_PER_EVENT * len(trials)
            backoff = limit if is_low_priority and count > 1 else min(1 << count - 1, limit)
            return now >= last_time + backoff * self._interval_seconds

        due = sorted(filter(is_due, trials), key=lambda index: trials[index].failure_count)
        ranked = sorted(due, key=lambda index: (index != newest, -ranks[index]))
        return list(dict.fromkeys([*ranked[:1], *due[:1], *ranked]))[:_MAX_RETRIAL_COUNT]

    def record_failure(
        self,
        event: AlarmEvent,
        failure: NotificationError | None,
        first_error: NotificationError | None = None,
        *,
        now: float,
    ) -> None:
        """Record a trial of `event`. `failure` is None if `timeouts` has skipped its request."""
        previous = self._trials.get(event.id)
        if previous or not self._trials:
            self._retrial_time = now + self._interval_seconds
        is_same_refusal = isinstance(failure, RefusalError) and str(failure) == str(first_error)
        is_low_priority = is_same_refusal and event.alarm.trigger.severity != "critical"
        count = previous.failure_count + 1 if previous else 1
        self._trials[event.id] = _Trials(count, now, is_low_priority)
        self.timeouts.record_failure(event, failure)


def _get_filter_key(event: AlarmEvent) -> Hashable:
    trigger = event.alarm.trigger
    return event.alarm.address, trigger.condition, trigger.severity, event.type
