"""The newest part of a link's alarm log, and which of its entries each channel still lacks."""

import math
import zlib
from bisect import bisect_left
from collections.abc import Collection, Iterable, Mapping
from itertools import count
from operator import attrgetter

from msgspec.structs import replace

from rokstad.alarms.event_ids import EventIds, RecurringCauses
from rokstad.alarms.model import ActionEvent, AlarmEvent, LogEntry
from rokstad.configuration.actions import OperatorAction
from rokstad.protocol.ranges import Range

# The entries of one state record.
PAGE_EVENT_COUNT = 64
# The pages that are kept after their entries were sent and archived.
RETAINED_PAGE_COUNT = 32
# The log grows to this size while a notification channel has not taken its oldest events.
# The channel then reads older ones from the chunks.
MAX_PAGE_COUNT = 256
# The end of a range of sequence numbers that includes all future entries.
END_SEQUENCE = 1 << 62


class EventLog:
    """Events in sequence order, stored as full pages in reusable slots plus an unpaged tail.

    `unsent_ranges` has the sequence numbers that each notification channel has not confirmed, up to
    `END_SEQUENCE`. The entries before `archived_sequence` are in chunks, and no later one is
    overwritten.
    """

    def __init__(
        self,
        pages: Mapping[int, list[LogEntry]],
        tail: Iterable[LogEntry],
        unsent_ranges: Mapping[str, list[Range]],
        archived_sequence: int,
        recurring_causes: Iterable[RecurringCauses] = (),
    ) -> None:
        events = {event.sequence: event for page in (*pages.values(), tail) for event in page}
        self._events = [events[sequence] for sequence in sorted(events)]
        # (sequence number after the page, slot), oldest first
        self._pages = sorted((page[-1].sequence + 1, slot) for slot, page in pages.items())
        self.page_checksums = {slot: compute_checksum(page) for slot, page in pages.items()}
        self.unsent_ranges = dict(unsent_ranges)
        self.archived_sequence = archived_sequence
        self.committed_sequence = self.next_sequence
        # The entries that expired, or were refused and discarded, before a channel took them.
        self.dropped_notification_count = 0
        self.ids = EventIds(recurring_causes)
        self.ids.reset_ids(self._events)
        # `ids` has saved the causes before the first, and forgotten others before the second.
        self._saved_sequence = self._forgotten_sequence = self.first_sequence
        self._last_wall_times = self._index_wall_times()

    @property
    def first_sequence(self) -> int:
        """The sequence number of the oldest retained entry."""
        return self._events[0].sequence if self._events else 0

    @property
    def next_sequence(self) -> int:
        """The sequence number of the next event."""
        return self._events[-1].sequence + 1 if self._events else 0

    @property
    def notified_sequence(self) -> int:
        """The sequence number before which every channel has confirmed all events."""
        starts = (ranges[0][0] for ranges in self.unsent_ranges.values() if ranges)
        return min(starts, default=self.next_sequence)

    def create_event_id(self, cause_id: str) -> str:
        """Return the id of the next event of a cause, which repeats if a rule is set again."""
        return self.ids.create_id(cause_id)

    def save_old_causes(self) -> None:
        """Save in `ids` the causes of the entries that the next pages may overwrite."""
        end = self.next_sequence - RETAINED_PAGE_COUNT * PAGE_EVENT_COUNT
        self.ids.save_causes(self.get_entries(self._saved_sequence, end))
        self._saved_sequence = max(self._saved_sequence, end)

    def append_event(self, event: AlarmEvent) -> None:
        """Number `event`, and add it as uncommitted.

        The log is read in the order of wall-clock time, and the nodes' clocks differ. So no event
        gets an earlier time than the previous one of its alarm.
        """
        alarm = event.alarm
        last_time = self._last_wall_times.get(alarm.id, alarm.raise_wall_time)
        if event.wall_time < last_time and not event.is_copy:
            event = replace(event, wall_time=last_time)
        self._last_wall_times[alarm.id] = max(last_time, event.wall_time)
        silent_count = self._count_silent_entries() + event.is_silent
        self._events.append(replace(event, sequence=self.next_sequence, silent_count=silent_count))

    def append_action(self, action: OperatorAction) -> None:
        """Add an uncommitted entry for `action`."""
        self._events.append(
            ActionEvent(self.next_sequence, action, self._count_silent_entries() + 1)
        )

    def take_new_entries(self, start: int) -> list[LogEntry]:
        """Remove and return the entries from `start`, which no commit may have seen."""
        entries = self.get_entries(start, self.next_sequence)
        del self._events[self._find_index(start) :]
        return entries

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
        """Return the events that are in no page, or else the last one."""
        return self._events[self._find_index(self._get_paged_sequence()) :] or self._events[-1:]

    def set_channels(
        self, names: Collection[str], creation_times: Mapping[str, float] | None = None
    ) -> None:
        """Keep the ranges of `names`. A new one starts at its wall-clock time, or else at the end.

        An owner with an old configuration learns of a channel long after its creation.
        """
        self.unsent_ranges = {name: e for name, e in self.unsent_ranges.items() if name in names}
        for name in sorted(names - self.unsent_ranges.keys()):
            start_time = (creation_times or {}).get(name, math.inf)
            sequences = (
                e.sequence for e in self.get_committed_events() if e.wall_time >= start_time
            )
            self.unsent_ranges[name] = [(next(sequences, self.committed_sequence), END_SEQUENCE)]

    def count_unsent_entries(self, name: str) -> int:
        """Return the number of committed entries that the channel `name` has not confirmed."""
        limit = self.committed_sequence
        return sum(min(end, limit) - min(start, limit) for start, end in self.unsent_ranges[name])

    def get_next_page(self) -> tuple[int, list[LogEntry]] | None:
        """Return a slot and a full page of committed events to store in it, if there is one."""
        events = self.get_committed_entries(self._get_paged_sequence())[:PAGE_EVENT_COUNT]
        if len(events) < PAGE_EVENT_COUNT:
            return None
        if len(self._pages) >= RETAINED_PAGE_COUNT:
            page_end, slot = self._pages[0]
            is_notified = page_end <= self.notified_sequence
            is_archived = page_end <= self.archived_sequence
            if is_archived and (is_notified or len(self._pages) >= MAX_PAGE_COUNT):
                return slot, events
        used_slots = {slot for _, slot in self._pages}
        return next(slot for slot in count() if slot not in used_slots), events

    def confirm_page(self, slot: int, events: list[LogEntry]) -> None:
        """Record that the result of `get_next_page` is stored, and drop what it overwrote."""
        if self._pages and self._pages[0][1] == slot:
            page_end, _ = self._pages.pop(0)
            del self._events[: self._find_index(page_end)]
            if page_end - self._forgotten_sequence >= len(self._events):
                self.ids.reset_ids(self._events)
                self._last_wall_times = self._index_wall_times()
                self._forgotten_sequence = page_end
        self.page_checksums[slot] = compute_checksum(events)
        self._pages.append((events[-1].sequence + 1, slot))

    def _index_wall_times(self) -> dict[str, float]:
        """Return the time of each alarm's last retained event, by alarm id."""
        events = (each for each in self._events if isinstance(each, AlarmEvent))
        return {
            each.alarm.id: each.wall_time for each in sorted(events, key=attrgetter("wall_time"))
        }

    def _count_silent_entries(self) -> int:
        return self._events[-1].silent_count if self._events else 0

    def _get_paged_sequence(self) -> int:
        return self._pages[-1][0] if self._pages else 0

    def _find_index(self, sequence: int) -> int:
        return bisect_left(self._events, sequence, key=attrgetter("sequence"))


def compute_checksum(page: Iterable[LogEntry]) -> int:
    """Return a value that tells `page` from one that another owner has written to its slot."""
    lines = (
        f"{each.sequence} {each.action.id if isinstance(each, ActionEvent) else each.id}"
        for each in page
    )
    return zlib.crc32(" ".join(lines).encode())


def select_own_pages(
    pages: Mapping[int, list[LogEntry]], checksums: Mapping[int, int], tail: list[LogEntry]
) -> dict[int, list[LogEntry]]:
    """Return the `pages` that a checkpoint knows, as far as they precede its `tail` with no gap.

    Each page is a record of its own, so after a rollback some can be those of another owner.
    """
    selected, start = {}, tail[0].sequence if tail else 0
    for slot, page in sorted(pages.items(), key=lambda item: -item[1][0].sequence):
        if page[-1].sequence + 1 >= start and checksums.get(slot) == compute_checksum(page):
            selected[slot], start = page, page[0].sequence
    return selected
