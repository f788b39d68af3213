"""Selection of a page of the log, newest first, from the entries of any number of links."""

import heapq
from collections.abc import Iterable, Sequence
from operator import itemgetter
from typing import Annotated

import msgspec

from rokstad.alarms.chunks import Clock, get_entry_time
from rokstad.alarms.model import ActionEvent, LogEntry
from rokstad.alarms.rule_effects import SELECTOR_NAMES
from rokstad.alarms.rules import find_matched_scopes
from rokstad.alarms.views import (
    ActionView,
    EventList,
    EventView,
    create_action_view,
    create_event_view,
)
from rokstad.configuration.actions import OperatorAction
from rokstad.delivery.selection import Selection
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import ChunkHeader

# (wall-clock time, sequence number, id). All copies of an entry have the same position.
Position = tuple[float, int, str]
_SequenceNumber = Annotated[int, msgspec.Meta(ge=-1, lt=1 << 62)]


class LogQuery(msgspec.Struct, frozen=True, tag=1):
    """The `limit` newest entries before `before` whose `clock` time is in `[start, end)`.

    With `response_alarm_ids`, only the operators' responses to those alarms match.
    """

    selection: Selection
    limit: int = 5000
    start: int = MIN_SECOND
    end: int = MAX_SECOND
    clock: Clock = "recorded"
    before: Position | None = None
    response_alarm_ids: frozenset[str] = frozenset()


class LogPart(msgspec.Struct):
    """One node's result. It has one entry beyond the limit if there are more."""

    events: list[tuple[Position, EventView]] = []
    actions: list[tuple[Position, ActionView]] = []


class LogScan:
    """Keeps the newest entries that match `query`, of all that it is given."""

    def __init__(self, query: LogQuery) -> None:
        self._query = query
        self._matches: dict[Position, tuple[LogEntry, Sequence[SensorInfo]]] = {}

    def needs_chunk(self, header: ChunkHeader) -> bool:
        """Return whether the chunk of `header` can change the result."""
        query = self._query
        oldest, newest = header.recorded
        first, last = header.recorded if query.clock == "recorded" else header.sampled
        is_displaced = (
            len(self._matches) > query.limit and newest < next(reversed(self._matches))[0]
        )
        is_listed = query.before is not None and oldest > query.before[0]
        return first < query.end and last >= query.start and not (is_displaced or is_listed)

    def add_entries(self, entries: Sequence[LogEntry], sensors: Sequence[SensorInfo]) -> None:
        """Consider `entries` of the link whose `sensors` are indexed by address."""
        query, selected = self._query, list(filter(self._query.selection.matches_sensor, sensors))
        addresses = {sensor.address for sensor in selected}
        if query.response_alarm_ids:
            entries = [
                entry
                for entry in entries
                if not isinstance(entry, ActionEvent) and entry.alarm.id in query.response_alarm_ids
                if entry.response or entry.type == "acknowledged"
            ]
        actions = [entry.action for entry in entries if isinstance(entry, ActionEvent)]
        scopes = find_matched_scopes(
            [scope for each in actions for scope in _list_scopes(each)], selected
        )
        for entry in entries:
            if isinstance(entry, ActionEvent):
                is_selected = any(scope in scopes for scope in _list_scopes(entry.action))
            else:
                is_selected = not entry.is_copy and any(
                    each.address in addresses for each in entry.alarm.select_sensors(sensors)
                )
            if is_selected and query.start <= get_entry_time(entry, query.clock) < query.end:
                position = _get_position(entry)
                if query.before is None or position < query.before:
                    self._matches[position] = entry, sensors
        self._matches = dict(heapq.nlargest(query.limit + 1, self._matches.items(), itemgetter(0)))

    def create_part(self) -> LogPart:
        """Return the views of the entries that were kept."""
        part = LogPart()
        for position, (entry, sensors) in self._matches.items():
            if isinstance(entry, ActionEvent):
                part.actions.append((position, create_action_view(entry.action)))
            else:
                part.events.append((position, create_event_view(entry, sensors)))
        return part


def merge_log_parts(parts: Iterable[LogPart], limit: int) -> EventList:
    """Return the `limit` newest entries of `parts`. An action of several links appears once."""
    views: dict[Position, EventView | ActionView] = {}
    for part in parts:
        views.update([*part.events, *part.actions])
    positions, result = heapq.nlargest(limit, views), EventList([])
    for view in (views[position] for position in positions):
        if isinstance(view, EventView):
            result.events.append(view)
        else:
            result.actions.append(view)
    if 0 < limit < len(views):
        result.next_cursor = "_".join(map(str, positions[-1]))
    return result


def parse_log_cursor(cursor: str) -> Position:
    """Return the position in a `next_cursor`."""
    try:
        wall_time, sequence, entry_id = cursor.split("_", 2)
        return float(wall_time), msgspec.convert(int(sequence), _SequenceNumber), entry_id
    except (ValueError, msgspec.ValidationError):
        raise InvalidInputError(
            f"cursor must be the next_cursor of an earlier page, got {cursor[:80]!r}"
        ) from None


def _list_scopes(action: OperatorAction) -> list[tuple[str | None, ...]]:
    """The action's own scope omits a rule's changed selectors, so it can match unrelated dams."""
    if action.type != "rule_changed":
        return [action.scope]
    return [tuple(map(rule.get, SELECTOR_NAMES)) for rule in (action.old, action.new)]


def _get_position(entry: LogEntry) -> Position:
    if isinstance(entry, ActionEvent):
        return entry.action.wall_time, -1, entry.action.id
    return entry.wall_time, entry.sequence, entry.id
