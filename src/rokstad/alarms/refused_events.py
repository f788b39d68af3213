"""The events that a webhook has refused while it accepted later ones, and that it is still owed."""

import operator
from collections.abc import Hashable, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from rokstad.alarms.model import AlarmEvent
from rokstad.protocol.ranges import Range, add_range, find_gaps, subtract_ranges

# The refused events that a checkpoint holds for each channel.
MAX_REFUSED_COUNT = 500
# Of further ones it holds only the sequence numbers, in this many ranges of about 10 bytes.
_MAX_SPILLED_RANGE_COUNT = 20_000


class RefusedEvent(msgspec.Struct, array_like=True):
    """`successors` are confirmed later events, whose state a late `event` would overwrite.

    They are the newest of its alarm, and the newest of its sensor and condition, in order. An
    event that may have arrived early is its own successor.
    """

    event: AlarmEvent
    successors: list[AlarmEvent] = []

    def list_request_events(self) -> list[AlarmEvent]:
        """Return `event`, and the events that restore the present state after it."""
        return [self.event, *(restate_event(each, self.event.id) for each in self.successors)]


def has_same_subject(event: AlarmEvent, other: AlarmEvent) -> bool:
    """Return whether both events concern one alarm, or one condition of one sensor or link."""
    return any(map(operator.eq, _list_subjects(event), _list_subjects(other)))


def _list_subjects(event: AlarmEvent) -> tuple[Hashable, Hashable]:
    return event.alarm.id, (event.alarm.address, event.alarm.trigger.condition)


def restate_event(event: AlarmEvent, cause_id: str) -> AlarmEvent:
    """Return `event` under a new id, so that deduplication keeps it after a late event."""
    return replace(event, derived_id=f"{event.id}-after-{cause_id}")


def find_successor_sequences(events: Sequence[AlarmEvent]) -> set[int]:
    """Return the sequence numbers of the `events` that have the subject of an earlier one."""
    subjects: set[Hashable] = set()
    sequences = set()
    for event in events:
        if not subjects.isdisjoint(own := _list_subjects(event)):
            sequences.add(event.sequence)
        subjects.update(own)
    return sequences


def select_unrelated_events(
    refused: Iterable[RefusedEvent], events: Iterable[AlarmEvent]
) -> list[RefusedEvent]:
    """Return those of `refused` that have the subject of none of `events`."""
    subjects = {subject for event in events for subject in _list_subjects(event)}
    return [each for each in refused if subjects.isdisjoint(_list_subjects(each.event))]


def spill_oldest_events(refused: list[RefusedEvent], spilled: list[Range]) -> int:
    """Move the excess of `refused` to `spilled`, and return the number of dropped events."""
    for each in refused[:-MAX_REFUSED_COUNT]:
        add_range(spilled, each.event.sequence, each.event.sequence + 1)
    dropped_count = sum(end - start for start, end in spilled[:-_MAX_SPILLED_RANGE_COUNT])
    del refused[:-MAX_REFUSED_COUNT], spilled[:-_MAX_SPILLED_RANGE_COUNT]
    return dropped_count


class SpilledEventLoader:
    """Moves the oldest `spilled` events back to `refused`, as far as that has capacity."""

    def __init__(self, refused: list[RefusedEvent], spilled: list[Range]) -> None:
        self._refused, self._spilled = refused, spilled
        self._refused_sequences = {each.event.sequence for each in refused}
        self._capacity = MAX_REFUSED_COUNT - len(refused)
        self._loaded: list[RefusedEvent] = []
        # The newest confirmed event of each subject of `_loaded`.
        self._newest: dict[Hashable, AlarmEvent | None] = {}

    def add_events(self, events: Iterable[AlarmEvent]) -> None:
        """Take the next of the channel's events, from the first spilled one up to its cursor."""
        for event in events:
            subjects = _list_subjects(event)
            if not find_gaps(self._spilled, event.sequence, event.sequence + 1):
                if len(self._loaded) < self._capacity:
                    self._loaded.append(RefusedEvent(event))
                    self._newest = dict.fromkeys(subjects) | self._newest
            elif event.sequence not in self._refused_sequences:
                self._newest |= {each: event for each in subjects if each in self._newest}

    def apply_events(self) -> int:
        """Update both lists, and return the number of spilled events that were not found."""
        for each in self._loaded:
            newest = map(self._newest.get, _list_subjects(each.event))
            confirm_events([each], [event for event in newest if event])
        is_full = len(self._loaded) == self._capacity
        end = self._loaded[-1].event.sequence + 1 if is_full else self._spilled[-1][1]
        count = sum(min(last, end) - first for first, last in self._spilled if first < end)
        self._spilled[:] = subtract_ranges(self._spilled, [(0, end)])
        self._refused += self._loaded
        self._refused.sort(key=lambda each: each.event.sequence)
        return count - len(self._loaded)


def confirm_events(refused: list[RefusedEvent], events: Sequence[AlarmEvent]) -> None:
    """Record that the webhook has accepted `events`."""
    sequences = {event.sequence for event in events}
    refused[:] = [each for each in refused if each.event.sequence not in sequences]
    for each in refused:
        later = [
            event
            for event in events
            if event.sequence > each.event.sequence and has_same_subject(event, each.event)
        ]
        if later:
            later = sorted([*each.successors, *later], key=lambda event: event.sequence)
            own = [event for event in later if event.alarm.id == each.event.alarm.id]
            each.successors = list(dict.fromkeys([*own[-1:], later[-1]]))
