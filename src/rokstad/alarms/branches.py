"""The events of one branch of a link's alarm log, since it diverged from another.

An owner with a bare majority can continue from an old checkpoint and overwrite a newer one. The
chunks of the newer one return with their replicas, and are all that remains of its branch.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from operator import attrgetter

from msgspec.structs import replace

from rokstad.alarms.chunks import ChunkContent, KnownChunks
from rokstad.alarms.model import Alarm, AlarmEvent, Condition, LogEntry
from rokstad.alarms.state import LinkAlarmState
from rokstad.protocol.records import ChunkHeader

# (address, condition)
AlarmKey = tuple[int, Condition]
# Begins the message with which a merge cancels an alarm that continues under another id.
DUPLICATE_PREFIX = "Continues as alarm "


class Branch:
    """`events` are keyed by id, and `alarms` have their last logged state by key and id.

    `unsent_ids` are those of the events that some channel may not have taken.
    """

    def __init__(self, entries: Iterable[LogEntry] = ()) -> None:
        self.events: dict[str, AlarmEvent] = {}
        self.alarms: dict[AlarmKey, dict[str, Alarm]] = defaultdict(dict)
        self.unsent_ids: set[str] = set()
        # The alarms of which `omit_repeats` has found an event again.
        self._repeated_ids: set[str] = set()
        # The alarms of the other branch that an event has closed which `omit_repeats` removed.
        self.closed_repeats: list[Alarm] = []
        self.add_entries(entries)

    def add_entries(self, entries: Iterable[LogEntry], notified_sequence: int = 0) -> None:
        """Append `entries`, of which every channel has taken those before `notified_sequence`."""
        for event in entries:
            if isinstance(event, AlarmEvent) and not event.is_copy:
                if self.events.setdefault(event.id, event) is event:
                    self._put_alarm(event.alarm)
                    self.unsent_ids.add(event.id)
                if event.is_silent or event.sequence < notified_sequence:
                    self.unsent_ids.discard(event.id)

    def list_alarms(self, key: AlarmKey) -> list[Alarm]:
        """Return the alarms of `key` in time order."""
        return sorted(self.alarms.get(key, {}).values(), key=attrgetter("last_raise.second"))

    def omit_repeats(self, state: LinkAlarmState, start: int) -> None:
        """Remove the new events of `state`, from sequence number `start`, that this branch has.

        An alarm that such an event has begun gets the id that it has in this branch, unless an
        earlier alarm of `state` has that id.
        """
        entries, alarm_ids = state.log.take_new_entries(start), dict[str, str]()
        retained = state.log.get_entries(0, start) if entries else ()
        logged_ids = {each.alarm.id for each in retained if isinstance(each, AlarmEvent)}
        for event in entries:
            assert isinstance(event, AlarmEvent)
            alarm = event.alarm
            if original := self.find_original(event):
                self._repeated_ids.add(original.id)
                if not alarm.is_open:
                    self.closed_repeats.append(alarm)
                if logged_ids.isdisjoint((alarm.id, original.id)) and _is_first_event(event):
                    alarm_ids.setdefault(alarm.id, original.id)
            elif not self._may_continue_alarm(event):
                logged_ids.add(alarm.id)
                alarm = replace(alarm, id=alarm_ids.get(alarm.id, alarm.id))
                state.log.append_event(replace(event, alarm=alarm))
        if alarm_ids:
            state.table.rename_alarms(alarm_ids)

    def _put_alarm(self, alarm: Alarm) -> None:
        alarms = self.alarms[key := get_alarm_key(alarm)]
        if alarm.message.startswith(DUPLICATE_PREFIX):
            alarms.pop(alarm.id, None)
        elif alarm.trigger.condition == "link_unavailable":
            # Each outage continues the open alarm under an id of its own.
            alarms = self.alarms[key] = {alarm.id: alarm}
        else:
            alarms[alarm.id] = alarm
        if not alarms:
            del self.alarms[key]

    def find_original(self, event: AlarmEvent) -> Alarm | None:
        """Return the alarm under which this branch has reported `event`, with any sample time."""
        if original := self.events.get(event.id):
            return original.alarm
        if event.sample is None or event.type == "cancelled":
            return None
        second, last_second = event.sample.second, event.alarm.last_raise.second
        for alarm in self.list_alarms(get_alarm_key(event.alarm)):
            if second < alarm.started_at or not alarm.trigger.is_equivalent(event.alarm.trigger):
                continue
            end = alarm.cleared_at or alarm.last_raise.second + 1
            if second <= (alarm.cleared_at or alarm.last_raise.second) and last_second < end:
                return alarm
        return None

    def _may_continue_alarm(self, event: AlarmEvent) -> bool:
        """Return whether `event` is the first to find that an active alarm's condition holds.

        The merge tells from the readings in between whether that is a further occurrence.
        """
        alarms = self.list_alarms(get_alarm_key(new := event.alarm))
        if not (alarms and _is_first_event(event) and new.occurrence_count == 1):
            return False
        is_first = (alarm := alarms[-1]).id not in self._repeated_ids
        self._repeated_ids.add(alarm.id)
        is_later = alarm.is_active and new.started_at > alarm.last_raise.second
        return is_first and is_later and alarm.trigger.is_equivalent(new.trigger)


def get_alarm_key(alarm: Alarm) -> AlarmKey:
    """Return the key of which a table has one alarm."""
    return alarm.address, alarm.trigger.condition


def create_unknown_branch(
    contents: Mapping[ChunkHeader, ChunkContent], known: KnownChunks
) -> Branch:
    """Return the branch of the entries of `contents` that `known` does not account for."""
    headers = sorted(contents, key=attrgetter("start", "recorded", "key"))
    end_counts = Counter([*known.own_ends.values(), *(each.end for each in headers)])
    notified: dict[ChunkHeader, int] = {}
    # A chunk states what had been sent of its predecessor, if that is unambiguous.
    by_start: dict[int, int] = defaultdict(int)
    for header in reversed(headers):
        later = by_start[header.end] if end_counts[header.end] == 1 else 0
        notified[header] = max(contents[header].notified_sequence, later)
        by_start[header.start] = max(by_start[header.start], notified[header])
    branch = Branch()
    for header in headers:
        entries = contents[header].entries[known.get_known_end(header) - header.start :]
        branch.add_entries(entries, notified[header])
    return branch


def _is_first_event(event: AlarmEvent) -> bool:
    second = event.sample.second if event.sample else None
    return event.type == "raised" and second == event.alarm.started_at
