"""The repetition numbers that tell apart the ids of events with the same cause.

A cause recurs if a rule is set again, or if a condition returns with its former start. That is
possible only at the newest second of an event type and condition, or within one alarm. So only
those causes are remembered after their events have left the log's pages.
"""

from collections.abc import Iterable, Iterator

import msgspec

from rokstad.alarms.model import AlarmEvent, Condition, EventType, LogEntry


class RecurringCauses(msgspec.Struct, array_like=True):
    """The last repetition number of each cause with one sample second, or else one alarm id."""

    type: EventType
    address: int
    condition: Condition
    scope: int | str
    repetitions: dict[str, int] = {}


class EventIds:
    """Creates ids that no retained event has, and none that was passed to `save_causes`."""

    def __init__(self, saved: Iterable[RecurringCauses]) -> None:
        self.saved = {(each.type, each.address, each.condition): each for each in saved}
        self._repetitions: dict[str, int] = {}

    def create_id(self, cause_id: str) -> str:
        """Return the id of the next event of a cause."""
        repetition = self._repetitions[cause_id] = self._repetitions.get(cause_id, -1) + 1
        return f"{cause_id}.{repetition}"

    def reserve_ids(self, entries: Iterable[LogEntry]) -> None:
        """Keep `create_id` from returning the ids of `entries`."""
        for _, cause_id, repetition in _split_ids(entries):
            self._repetitions[cause_id] = max(repetition, self._repetitions.get(cause_id, 0))

    def reset_ids(self, retained: Iterable[LogEntry]) -> None:
        """Forget all causes but the saved ones and those of `retained`."""
        self._repetitions = {}
        for each in self.saved.values():
            self._repetitions |= each.repetitions
        self.reserve_ids(retained)

    def save_causes(self, entries: Iterable[LogEntry]) -> None:
        """Add to `saved` the causes of `entries` that can recur."""
        for event, cause_id, repetition in _split_ids(entries):
            # A response has its own wall-clock time, and a correction a time that was not stated.
            if event.response or event.type == "corrected":
                continue
            key = event.type, event.alarm.address, event.alarm.trigger.condition
            scope = event.sample.second if event.sample else event.alarm.id
            causes = self.saved.setdefault(key, RecurringCauses(*key, scope))
            if isinstance(scope, int) and isinstance(causes.scope, int) and scope < causes.scope:
                continue
            if scope != causes.scope:
                causes.scope, causes.repetitions = scope, {}
            causes.repetitions[cause_id] = max(repetition, causes.repetitions.get(cause_id, 0))


def _split_ids(entries: Iterable[LogEntry]) -> Iterator[tuple[AlarmEvent, str, int]]:
    for entry in entries:
        if isinstance(entry, AlarmEvent):
            cause_id, _, repetition = entry.derived_id.partition(".")
            if (repetition := repetition.partition(".")[0]).isdecimal():
                yield entry, cause_id, int(repetition)
