"""The newest part of a link's alarm log, which is also the outbox of its notifications."""

from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import count
from operator import attrgetter

from msgspec.structs import replace

from rokstad.alarms.model import ActionEvent, AlarmEvent, LogEntry
from rokstad.configuration.actions import OperatorAction

# The entries of one state record.
PAGE_EVENT_COUNT = 64
# The pages that are kept after their entries were sent and archived.
RETAINED_PAGE_COUNT = 32
# The log grows to this size while a notification channel has not taken its oldest events.
MAX_PAGE_COUNT = 256


class EventLog:
    """Events in sequence order, stored as full pages in reusable slots plus an unpaged tail.

    `cursors` holds each notification channel's next sequence number. The entries before
    `archived_sequence` are in chunks, and no later one is ever overwritten.
    """

    def __init__(
        self,
        pages: Mapping[int, list[LogEntry]],
        tail: Iterable[LogEntry],
        cursors: Mapping[str, int],
        archived_sequence: int,
    ) -> None:
        events = {event.sequence: event for page in (*pages.values(), tail) for event in page}
        self._events = [events[sequence] for sequence in sorted(events)]
        # (sequence number after the page, slot), oldest first
        self._pages = sorted((page[-1].sequence + 1, slot) for slot, page in pages.items())
        self.cursors = dict(cursors)
        self.archived_sequence = archived_sequence
        self.committed_sequence = self.next_sequence
        self.dropped_notification_count = 0
        # By the cause in their ids: the repetition number of the newest retained event.
        self._repetitions = dict(_split_ids(self._events))

    @property
    def next_sequence(self) -> int:
        """The sequence number of the next event."""
        return self._events[-1].sequence + 1 if self._events else 0

    def create_event_id(self, cause_id: str) -> str:
        """Return the id of the next event of a cause, which repeats if a rule is set again."""
        repetition = self._repetitions[cause_id] = self._repetitions.get(cause_id, -1) + 1
        return f"{cause_id}.{repetition}"

    def append_event(self, event: AlarmEvent) -> None:
        """Number `event`, and add it as uncommitted."""
        silent_count = self._count_silent_entries() + event.is_silent
        self._events.append(replace(event, sequence=self.next_sequence, silent_count=silent_count))

    def append_action(self, action: OperatorAction) -> None:
        """Add an uncommitted entry for `action`."""
        self._events.append(
            ActionEvent(self.next_sequence, action, self._count_silent_entries() + 1)
        )

    def get_committed_events(self, start: int = 0) -> list[AlarmEvent]:
        """Return the alarm events among `get_committed_entries(start)`."""
        return [each for each in self.get_committed_entries(start) if isinstance(each, AlarmEvent)]

    def get_committed_entries(self, start: int = 0) -> list[LogEntry]:
        """Return the retained entries from sequence number `start` that a majority has stored."""
        return self.get_entries(start, self.committed_sequence)

    def get_entries(self, start: int, end: int) -> list[LogEntry]:
        """Return the retained entries with the sequence numbers `[start, end)`."""
        return self._events[self._find_index(start) : self._find_index(end)]

    def get_tail(self) -> list[LogEntry]:
        """Return the events that are in no page."""
        return self._events[self._find_index(self._get_paged_sequence()) :]

    def set_channels(self, names: Collection[str]) -> None:
        """Keep one cursor per name. A new channel starts after the committed events."""
        self.cursors = {name: self.cursors.get(name, self.committed_sequence) for name in names}

    def advance_cursor(self, name: str, sequence: int) -> None:
        """Record that the channel `name`, if it still exists, needs no event before `sequence`."""
        if name in self.cursors:
            self.cursors[name] = max(self.cursors[name], sequence)

    def get_next_page(self) -> tuple[int, list[LogEntry]] | None:
        """Return a slot and a full page of committed events to store in it, if there is one."""
        events = self.get_committed_entries(self._get_paged_sequence())[:PAGE_EVENT_COUNT]
        if len(events) < PAGE_EVENT_COUNT:
            return None
        if len(self._pages) >= RETAINED_PAGE_COUNT:
            page_end, slot = self._pages[0]
            is_notified = all(cursor >= page_end for cursor in self.cursors.values())
            is_archived = page_end <= self.archived_sequence
            if is_archived and (is_notified or len(self._pages) >= MAX_PAGE_COUNT):
                return slot, events
        used_slots = {slot for _, slot in self._pages}
        return next(slot for slot in count() if slot not in used_slots), events

    def confirm_page(self, slot: int, events: list[LogEntry]) -> None:
        """Record that the result of `get_next_page` is stored, and drop what it overwrote."""
        if self._pages and self._pages[0][1] == slot:
            page_end, _ = self._pages.pop(0)
            for cause_id, repetition in _split_ids(self._events[: self._find_index(page_end)]):
                if self._repetitions.get(cause_id) == repetition:
                    del self._repetitions[cause_id]
            del self._events[: self._find_index(page_end)]
            for name, cursor in self.cursors.items():
                self.dropped_notification_count += max(0, page_end - cursor)
                self.cursors[name] = max(cursor, page_end)
        self._pages.append((events[-1].sequence + 1, slot))

    def _count_silent_entries(self) -> int:
        return self._events[-1].silent_count if self._events else 0

    def _get_paged_sequence(self) -> int:
        return self._pages[-1][0] if self._pages else 0

    def _find_index(self, sequence: int) -> int:
        return bisect_left(self._events, sequence, key=attrgetter("sequence"))


def _split_ids(entries: Iterable[LogEntry]) -> Iterator[tuple[str, int]]:
    for entry in entries:
        if isinstance(entry, AlarmEvent) and entry.derived_id:
            cause_id, _, repetition = entry.derived_id.partition(".")
            yield cause_id, int(repetition)
