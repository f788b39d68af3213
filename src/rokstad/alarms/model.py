"""Alarms and their events, as they are replicated. Times are Unix seconds."""

import hashlib
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, TypeVar

import msgspec

from rokstad.alarms.rules import SEVERITY_RANKS, Severity
from rokstad.arrays import FloatArray
from rokstad.configuration.actions import OperatorAction
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SymbolRecord
from rokstad.series.register import has_ended

Condition = Literal[
    "low_low",
    "low",
    "high",
    "high_high",
    "rate_of_change",
    "no_data",
    "drift",
    "dead_link",
    "link_change",
    "clock_disagreement",
    "duplicate_device",
    "duplicate_gateway",
    "backlog_wait",
    "excluded_readings",
    "invalid_value",
    "link_unavailable",
    "evaluation_failure",
    "late_link",
    "notification_refused",
    "collector_failure",
    "replica_wait",
    "site_unavailable",
    "edge_unavailable",
    "edge_spool",
]
EventType = Literal[
    "raised",
    "cleared",
    "cancelled",
    "acknowledged",
    "commented",
    "corrected",
    "limit_changed",
    "shelved",
    "unshelved",
    "reminder",
]
AcknowledgementOutcome = Literal["acknowledged", "already_acknowledged", "raised_again"]
ShelfOutcome = Literal["shelved", "unshelved", "already_shelved", "not_shelved", "not_shelvable"]
# (condition, limit, window_seconds)
Threshold = tuple[Condition, float | None, int]

# The address of alarms that concern a whole link.
LINK_ADDRESS = -1
# The `rule` of an alarm that no rule can change or switch off.
BUILT_IN_RULE = "(built in)"
# The rows of one listing.
MAX_LISTED_COUNT = 20_000
# The alarms that one request acknowledges or shelves.
MAX_ACKNOWLEDGED_COUNT = 1000
# The longest time for which an alarm can be shelved.
MAX_SHELF_SECONDS = 7 * 86_400

_Values = TypeVar("_Values", float, FloatArray)


class Sample(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A second of link time and the compared value, if the condition has one."""

    second: int
    value: float | None = None


class Trigger(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One condition of a rule, as it applies to one sensor or link."""

    condition: Condition
    severity: Severity
    rule: str
    limit: float | None = None
    hysteresis: float = 0.0
    window_seconds: int = 0
    persistence_seconds: int = 0
    # The least level that a sample at `limit` can have after quantization.
    raise_level: float = math.inf

    @property
    def threshold(self) -> Threshold:
        """The fields that decide whether a reading raises the condition."""
        return self.condition, self.limit, self.window_seconds

    @property
    def clear_level(self) -> float:
        """The level below which a reading clears the condition."""
        assert self.limit is not None
        return min(self.compute_level(self.limit) - self.hysteresis, self.raise_level)

    def is_equivalent(self, other: "Trigger") -> bool:
        """Return whether `other` has the same threshold and severity."""
        return (self.threshold, self.severity) == (other.threshold, other.severity)

    def compute_level(self, values: _Values) -> _Values:
        """Return `values` on a scale on which greater is worse."""
        if self.condition == "invalid_value":
            return abs(values)
        return -values if self.condition in ("low", "low_low") else values

    def select_peak(self, *samples: Sample) -> Sample:
        """Return the earliest of the `samples` that are furthest in the direction of the limit."""
        return max(
            sorted(samples, key=lambda sample: sample.second),
            key=lambda sample: (
                -math.inf if sample.value is None else self.compute_level(sample.value)
            ),
        )


class Acknowledgement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The name of the token that responded to an alarm, and the wall-clock time."""

    user: str
    wall_time: float
    comment: str = ""


class Shelf(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An operator's suppression of an alarm's notifications until the wall-clock `expiry_time`."""

    response: Acknowledgement
    expiry_time: float


class Escalation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A rise of an alarm's severity at an unchanged `occurrence_count`."""

    occurrence_count: int
    # The users whom the outcome `raised_again` has told of it.
    notified_users: tuple[str, ...] = ()


class Estimate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An occurrence that an envelope has shown to begin in `[start, last_second)`.

    It ends by second `end`, which is `MAX_SECOND` until a reading has cleared its condition.
    """

    start: int
    last_second: int
    end: int


class Alarm(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One condition of one sensor or link, from its start until it is cleared and acknowledged.

    Recurrences before the acknowledgement belong to the same alarm. `last_raise` is the first
    reading of its newest occurrence. `cleared_at` is None while it is active.
    """

    id: str
    address: int
    trigger: Trigger
    # Whether the readings that raised it last arrived after newer ones.
    is_backfilled: bool
    started_at: int
    cleared_at: int | None
    last_raise: Sample
    peak: Sample
    occurrence_count: int
    acknowledgement: Acknowledgement | None = None
    # Whether a change of the rules or the inventory ended it. The condition may still hold.
    is_cancelled: bool = False
    # The latest acknowledgement that backfill has withdrawn only because of a new peak.
    withdrawn_acknowledgement: Acknowledgement | None = None
    # The text of an alarm condition. Other alarms derive theirs from the trigger and the peak.
    message: str = ""
    # The wall-clock time of its newest "raised" event.
    raise_wall_time: float = 0.0
    shelf: Shelf | None = None
    # The newest requests to acknowledge it that took no effect.
    later_comments: tuple[Acknowledgement, ...] = ()
    # The greatest severity of the earlier triggers of its newest occurrence.
    former_severity: Severity = "advisory"
    escalation: Escalation | None = None
    # For a link's alarm: the dams that had left the link when its newest occurrence was raised.
    # A backdated move does not change them, so a dam that got the raise also gets the end.
    former_dams: tuple[str, ...] = ()
    # False if an earlier release has raised it, whose logged and sent messages must not change.
    has_precise_message: bool = False
    # The counted occurrences of which no reading has arrived.
    estimates: tuple[Estimate, ...] = ()
    # The greatest `time_error` of the readings at which it began, was raised, peaked or ended.
    time_error: int = 0

    @property
    def max_severity(self) -> Severity:
        """The greatest severity of its newest occurrence, whose channels also get its end."""
        return max(self.trigger.severity, self.former_severity, key=SEVERITY_RANKS.__getitem__)

    @property
    def is_active(self) -> bool:
        """Whether the condition holds at the newest reading."""
        return self.cleared_at is None

    @property
    def is_open(self) -> bool:
        """Whether the alarm is active, unacknowledged or shelved."""
        return self.is_active or self.acknowledgement is None or self.shelf is not None

    def select_sensors(self, sensors: Sequence[SensorInfo]) -> Sequence[SensorInfo]:
        """Return those of its link's `sensors`, indexed by address, that the alarm concerns."""
        if self.address != LINK_ADDRESS:
            return [sensors[self.address]]
        return [
            each
            for each in sensors
            if each.dam not in self.former_dams or not has_ended(each, self.last_raise.second)
        ]

    def is_open_at(self, second: int) -> bool:
        """Whether an occurrence at `second` belongs to this alarm, and not to a new one."""
        return self.cleared_at is None or second < self.cleared_at or self.is_open


class AlarmEvent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An entry of a link's alarm log, with the alarm as it was after the event."""

    sequence: int
    type: EventType
    wall_time: float
    alarm: Alarm
    # The reading or second of link time that caused the event. None if no reading did.
    sample: Sample | None = None
    # The operator who commented on, shelved or unshelved the alarm.
    response: Acknowledgement | None = None
    # Whether the event is only logged, and sent to no channel.
    is_silent: bool = False
    # The silent events and the actions in the log, up to and including this entry.
    silent_count: int = 0
    # Empty for a reminder, and for an event that an earlier release has logged.
    derived_id: str = ""
    # Whether it repeats another owner's event, only so that the channels get it.
    is_copy: bool = False
    # The readings that caused it. An owner that merges this event evaluates them first, or it would
    # count the occurrences again when their block arrives.
    reading: SymbolRecord | None = None

    @property
    def cause(self) -> tuple[object, ...]:
        """What happened. Any owner that evaluates the same readings finds the same cause."""
        alarm, trigger = self.alarm, self.alarm.trigger
        subject = self.type, alarm.address, trigger.threshold, trigger.severity
        # Two nodes can each raise an alarm for one outage, and both must be seen to end.
        is_outage_end = self.type == "cleared" and trigger.condition == "link_unavailable"
        if self.sample and self.type != "corrected" and not is_outage_end:
            return *subject, self.sample.second
        return *subject, alarm.id, self.sample, self.response

    @property
    def id(self) -> str:
        """The key for deduplication. After a rollback, another event can have the same sequence."""
        if self.derived_id:
            return self.derived_id
        second = self.sample.second if self.sample else int(self.wall_time)
        # An outage is sent from a temporary log, and keeps its id in that of the link.
        is_outage = self.sample and self.alarm.trigger.condition == "link_unavailable"
        # Both numbers determine the sequence that a channel sees, and one id has only one of those.
        position = f"{self.sequence}.{self.silent_count}" if self.silent_count else self.sequence
        return f"{self.alarm.id}-{0 if is_outage else position}-{self.type}-{second}"


@dataclass(frozen=True, slots=True)
class ActionEvent:
    """An entry of a link's log. It is encoded as a map, which tells it from an `AlarmEvent`."""

    sequence: int
    action: OperatorAction
    silent_count: int = 0


LogEntry = AlarmEvent | ActionEvent


def get_id_prefix(link: str) -> str:
    """Return the prefix of the ids of `link`'s alarms, by which requests find the owner."""
    return hashlib.blake2s(link.encode(), digest_size=3).hexdigest()


def derive_id(link: str, *context: object) -> str:
    """Return an id that is a function of `link` and `context`."""
    digest = hashlib.blake2s(msgspec.msgpack.encode((link, context)), digest_size=6)
    return f"{get_id_prefix(link)}-{digest.hexdigest()}"
