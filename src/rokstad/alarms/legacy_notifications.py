"""Conversion of the unsent notifications of checkpoints before version 5."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from rokstad.alarms.event_log import END_SEQUENCE, EventLog
from rokstad.alarms.model import AlarmEvent
from rokstad.protocol.ranges import Range, add_range, find_gaps, remove_range


class RefusedEvent(msgspec.Struct, array_like=True):
    """An event that a webhook has refused, and the later ones that it has accepted."""

    event: AlarmEvent
    successors: list[AlarmEvent] = []


def convert_cursors(
    log: EventLog,
    cursors: Mapping[str, int],
    refused_events: Mapping[str, list[RefusedEvent]],
    early_sequences: Mapping[str, set[int]],
    spilled_ranges: Mapping[str, list[Range]],
) -> None:
    """Set the `unsent_ranges` of `log`. A cursor's key is a channel's name, and maybe a recipient.

    Those versions let an event overtake an earlier one of its alarm. Such an alarm's newest event
    is therefore appended again, under an id that the webhook does not drop as a repeat.
    """
    for key, cursor in cursors.items():
        name, _, recipient = key.partition(" ")
        ranges = log.unsent_ranges[key] = list(spilled_ranges.get(key, ()))
        add_range(ranges, cursor, cursors[name] if recipient else END_SEQUENCE)
        for each in refused_events.get(key, ()):
            add_range(ranges, each.event.sequence, each.event.sequence + 1)
        if not ranges:
            del log.unsent_ranges[key]
    for name in sorted({*refused_events, *early_sequences, *spilled_ranges} & cursors.keys()):
        known = [e for each in refused_events.get(name, ()) for e in (each.event, *each.successors)]
        events = {each.sequence: each for each in (*known, *log.get_committed_events())}
        start, early = log.next_sequence, early_sequences.get(name, set())
        for event in _find_overtaking_events(events, log.unsent_ranges[name], early):
            log.append_event(replace(event, derived_id=f"{event.id}-after-upgrade", is_copy=True))
        for key in log.unsent_ranges.keys() - {name}:
            remove_range(log.unsent_ranges[key], start, log.next_sequence)


def _find_overtaking_events(
    events: Mapping[int, AlarmEvent], unsent: list[Range], early_sequences: set[int]
) -> list[AlarmEvent]:
    """Return the newest event of each alarm, if it may have arrived before an `unsent` one."""
    newest, unsent_ids = dict[str, AlarmEvent](), set[str]()
    for sequence, event in sorted(events.items()):
        if not event.is_silent:
            newest.pop(event.alarm.id, None)
            is_sent = bool(find_gaps(unsent, sequence, sequence + 1))
            if event.alarm.id in unsent_ids and (is_sent or sequence in early_sequences):
                newest[event.alarm.id] = event
            if not is_sent:
                unsent_ids.add(event.alarm.id)
    return list(newest.values())
