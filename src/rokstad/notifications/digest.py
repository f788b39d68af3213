"""The content of an email: any number of alarm events, from any links, in a bounded size."""

import hashlib
import heapq
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import datetime
from itertools import chain

import msgspec

from rokstad.alarms.model import EventType
from rokstad.alarms.rules import SEVERITY_RANKS, Severity
from rokstad.alarms.views import EventView

# The events of an email that have their details.
MAX_DETAILED_COUNT = 20
# The events that an email lists.
MAX_ENTRY_COUNT = 500
# The events that ask for an operator's response.
_URGENT_TYPES: tuple[EventType, ...] = ("raised", "reminder", "unshelved", "limit_changed")


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """One listed event. `details` is empty beyond the first `MAX_DETAILED_COUNT` of its node."""

    rank: tuple[bool, int]
    urgency: Severity
    wall_time: float
    sequence: int
    heading: str
    line: str
    details: str


class Digest(msgspec.Struct, frozen=True, array_like=True):
    """The most urgent events, most urgent first, and the counts of all events by category.

    `identity` is a hash of the ids of the events.
    """

    identity: str
    entries: list[Entry]
    counts: dict[str, int]

    @property
    def event_count(self) -> int:
        """The number of events, including those that have no entry."""
        return sum(self.counts.values())

    @property
    def urgency(self) -> Severity:
        """The urgency of the most urgent event."""
        return self.entries[0].urgency


def get_urgency(event_type: EventType, severity: Severity) -> Severity:
    """Return the severity of an alarm that asks for a response, and otherwise "advisory"."""
    return severity if event_type in _URGENT_TYPES else "advisory"


def compute_rank(event_type: EventType, severity: Severity) -> tuple[bool, int]:
    """Return a key that is greatest for the event that a notification should name first."""
    return event_type in _URGENT_TYPES, SEVERITY_RANKS[severity]


def create_digest(events: Sequence[EventView]) -> Digest:
    """Return the digest of `events`."""
    listed = heapq.nlargest(
        MAX_ENTRY_COUNT, events, key=lambda event: compute_rank(event.type, event.alarm.severity)
    )
    entries = [
        _create_entry(event, has_details=index < MAX_DETAILED_COUNT)
        for index, event in enumerate(listed)
    ]
    identity = _hash_texts(event.id for event in events)
    return Digest(identity, entries, Counter(map(_format_category, events)))


def merge_digests(parts: Iterable[Digest]) -> Digest:
    """Return the digest of all events of `parts`. A repeated part counts once."""
    by_identity = {part.identity: part for part in parts}
    entries = heapq.nlargest(
        MAX_ENTRY_COUNT,
        chain.from_iterable(part.entries for part in by_identity.values()),
        key=lambda entry: (entry.rank, bool(entry.details), -entry.wall_time),
    )
    counts = sum((Counter(part.counts) for part in by_identity.values()), Counter[str]())
    return Digest(_hash_texts(sorted(by_identity)), entries, counts)


def format_digest(digest: Digest) -> str:
    """Return the plain text of an email."""
    chronological = sorted(digest.entries, key=lambda entry: (entry.wall_time, entry.sequence))
    if (event_count := digest.event_count) <= MAX_DETAILED_COUNT:
        return "\n\n".join(entry.details for entry in chronological)
    counts = (f"{count:>8,}  {category}" for category, count in sorted(digest.counts.items()))
    title = "All events, with their sample times and alarm ids:"
    if event_count > len(digest.entries):
        title = (
            f"The {len(digest.entries)} most urgent events, with their sample times and alarm ids. "
            "The dashboard and `rokstad alarm list` show every open alarm."
        )
    return "\n\n".join(
        [
            "\n".join([f"{event_count:,} events:", *counts]),
            f"The {MAX_DETAILED_COUNT} most urgent events:",
            *(entry.details for entry in digest.entries[:MAX_DETAILED_COUNT]),
            "\n".join([title, *(entry.line for entry in chronological)]),
        ]
    )


def format_heading(event: EventView) -> str:
    """Return one line that describes `event`."""
    alarm = event.alarm
    source = f"{', '.join(alarm.dams)} / {alarm.sensor_id or alarm.link}"
    is_backfilled = alarm.is_backfilled and event.type == "raised"
    action = f"{event.type} from backfilled readings" if is_backfilled else event.type
    return _join_lines(f"{alarm.severity.upper()} {action}: {source}: {alarm.message}")


def _create_entry(view: EventView, *, has_details: bool) -> Entry:
    heading = format_heading(view)
    return Entry(
        rank=compute_rank(view.type, view.alarm.severity),
        urgency=get_urgency(view.type, view.alarm.severity),
        wall_time=view.recorded_at.timestamp(),
        sequence=view.sequence,
        heading=heading,
        line=f"{_format_field(view.sampled_at or view.recorded_at)}  {heading} ({view.alarm.id})",
        details="\n".join([heading, *_format_details(view)]) if has_details else "",
    )


def _format_details(event: EventView) -> list[str]:
    alarm = event.alarm
    fields = {
        "Description": alarm.description,
        "Link": alarm.link,
        "Sample time": event.sampled_at,
        "Started": alarm.started_at,
        "Last raised": alarm.last_raised_at if alarm.occurrence_count > 1 else None,
        "Occurrences": alarm.occurrence_count if alarm.occurrence_count > 1 else None,
        "Peak time": alarm.peak_at,
        "Ended": alarm.cleared_at,
        "Acknowledged by": alarm.acknowledged_by,
        "Acknowledged": alarm.acknowledged_at,
        "Comment": alarm.comment,
        **{f"Comment by {each.user}": each.comment for each in alarm.later_comments},
        "Shelved by": alarm.shelved_by,
        "Shelved until": alarm.shelved_until,
        "Reason for shelving": alarm.shelf_comment,
        "Rule": alarm.rule,
        "Alarm id": alarm.id,
    }
    return [f"  {label}: {_format_field(value)}" for label, value in fields.items() if value]


def _format_category(event: EventView) -> str:
    alarm, dams = event.alarm, ", ".join(event.alarm.dams)
    return _join_lines(f"{dams}: {alarm.severity.upper()} {alarm.condition} {event.type}")


def _format_field(value: object) -> str:
    if isinstance(value, datetime):
        return f"{value:%Y-%m-%d %H:%M:%S} UTC"
    return _join_lines(str(value))


def _join_lines(text: str) -> str:
    """Return `text` as one line, so that a name or a comment cannot imitate another event."""
    return " ".join(text.splitlines())


def _hash_texts(texts: Iterable[str]) -> str:
    return hashlib.blake2s(" ".join(texts).encode(), digest_size=16).hexdigest()
