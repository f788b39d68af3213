"""The events that a webhook has refused while it accepted later ones, and that it is still owed."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from rokstad.alarms.model import AlarmEvent

# The refused events that a checkpoint holds for each channel.
MAX_REFUSED_COUNT = 500


class RefusedEvent(msgspec.Struct, array_like=True):
    """`successors` are confirmed later events, whose state a late `event` would overwrite.

    They are the newest of its alarm, and the newest of its sensor and condition, in order.
    """

    event: AlarmEvent
    successors: list[AlarmEvent] = []

    def list_request_events(self) -> list[AlarmEvent]:
        """Return `event`, and the events that restore the present state after it."""
        return [self.event, *(restate_event(each, self.event) for each in self.successors)]


def has_same_subject(event: AlarmEvent, other: AlarmEvent) -> bool:
    """Return whether both events concern one alarm, or one condition of one sensor or link."""
    first, second = event.alarm, other.alarm
    return first.id == second.id or (
        first.address == second.address and first.trigger.condition == second.trigger.condition
    )


def restate_event(event: AlarmEvent, late_event: AlarmEvent) -> AlarmEvent:
    """Return `event` under a new id, so that deduplication keeps it after `late_event`."""
    return replace(event, derived_id=f"{event.id}-after-{late_event.id}")


def drop_oldest_events(refused: list[RefusedEvent]) -> int:
    """Shorten `refused` to `MAX_REFUSED_COUNT`, and return the number of dropped events."""
    dropped_count = max(len(refused) - MAX_REFUSED_COUNT, 0)
    del refused[:dropped_count]
    return dropped_count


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
