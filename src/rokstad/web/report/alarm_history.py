"""The alarms that were active during a period, assembled from pages of the log."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from operator import attrgetter

from rokstad.alarms.views import ActionView, AlarmView, EventList, EventView
from rokstad.errors import InvalidInputError
from rokstad.protocol.ranges import Range

# The number of alarms that a report can list.
MAX_ALARM_COUNT = 50_000

# Orders the states of one alarm: (is current, is closed, wall-clock time, sequence number).
_Position = tuple[bool, bool, float, int]


@dataclass(frozen=True, order=True)
class AlarmResponse:
    """An operator's acknowledgement, comment or shelving."""

    recorded_at: datetime
    type: str
    user: str
    comment: str
    shelf_seconds: int = 0


class AlarmHistory:
    """Keeps the newest state of each alarm of `period`, the responses to it, and all actions."""

    def __init__(self, period: Range) -> None:
        self._period = period
        # Each alarm, after the position in the log at which it had that state.
        self._alarms: dict[str, tuple[_Position, AlarmView]] = {}
        self._responses: dict[str, set[AlarmResponse]] = defaultdict(set)
        self._actions: dict[str, ActionView] = {}

    def add_open_alarms(self, alarms: Iterable[AlarmView]) -> None:
        """Add the current state of `alarms`, which may have had no event since the period began."""
        for alarm in filter(self._has_started, alarms):
            self._add_alarm((True, False, 0, 0), alarm)

    def add_page(self, page: EventList) -> None:
        """Add a page of the log. Pages may overlap, and come in any order."""
        self._actions |= {action.id: action for action in page.actions}
        for event in (each for each in page.events if self._has_started(each.alarm)):
            # An alarm that is not open has closed, even if another node's clock or a rollback
            # gave an earlier event a later time or sequence number.
            time = event.recorded_at.timestamp()
            self._add_alarm((False, _is_closed(event.alarm), time, event.sequence), event.alarm)
            self.add_response(event)

    def add_response(self, event: EventView) -> None:
        """Add the operator's response that caused `event`, if any, but not its alarm's state."""
        if event.user is None:
            return
        if event.type == "acknowledged":
            return self._add_acknowledgement(event.alarm)
        response = AlarmResponse(
            event.recorded_at, event.type, event.user, event.comment, event.shelf_seconds or 0
        )
        self._responses[event.alarm.id].add(response)

    def list_alarms(self) -> list[AlarmView]:
        """Return the alarms in the order of their start."""
        # Only the newest state tells whether an alarm had ended before the period.
        alarms = (
            alarm
            for _, alarm in self._alarms.values()
            if alarm.cleared_at is None or alarm.cleared_at.timestamp() > self._period[0]
        )
        return sorted(alarms, key=attrgetter("started_at", "id"))

    def list_responses(self, alarm: AlarmView) -> list[AlarmResponse]:
        """Return the responses to `alarm`, oldest first."""
        return sorted(self._responses[alarm.id])

    def list_actions(self) -> list[ActionView]:
        """Return the actions of all pages, oldest first."""
        return sorted(self._actions.values(), key=attrgetter("recorded_at", "id"))

    def _has_started(self, alarm: AlarmView) -> bool:
        return alarm.started_at.timestamp() < self._period[1]

    def _add_alarm(self, position: _Position, alarm: AlarmView) -> None:
        if alarm.id not in self._alarms or self._alarms[alarm.id][0] < position:
            self._alarms[alarm.id] = position, alarm
        self._add_acknowledgement(alarm)
        if len(self._alarms) > MAX_ALARM_COUNT:
            raise InvalidInputError(
                f"a report lists at most {MAX_ALARM_COUNT} alarms, and the period from start to "
                "end has more; choose a shorter one"
            )

    def _add_acknowledgement(self, alarm: AlarmView) -> None:
        if alarm.acknowledged_at is not None and alarm.acknowledged_by is not None:
            self._responses[alarm.id].add(
                AlarmResponse(
                    alarm.acknowledged_at, "acknowledged", alarm.acknowledged_by, alarm.comment
                )
            )


def _is_closed(alarm: AlarmView) -> bool:
    return bool(alarm.cleared_at and alarm.acknowledged_at and not alarm.shelved_until)
