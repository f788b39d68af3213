"""Alarms and events as the API and the notifications present them."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime

from rokstad.alarms.model import LINK_ADDRESS, Alarm, AlarmEvent, Condition, EventType
from rokstad.alarms.rules import Severity
from rokstad.delivery.views import JsonFloat, convert_to_json_float
from rokstad.protocol.inventory import SensorInfo

_LIMIT_LABELS = {"low_low": "LL", "low": "L", "high": "H", "high_high": "HH"}


@dataclass(slots=True)
class AlarmView:
    """An alarm. `acknowledged_at` is wall-clock time, and the other times are sample times."""

    id: str
    condition: Condition
    severity: Severity
    message: str
    rule: str
    dams: list[str]
    link: str
    sensor_id: str | None
    unit: str
    description: str
    is_active: bool
    is_backfilled: bool
    is_cancelled: bool
    started_at: datetime
    last_raised_at: datetime
    cleared_at: datetime | None
    occurrence_count: int
    limit: float | None
    value: JsonFloat | None
    peak_value: JsonFloat | None
    peak_at: datetime | None
    acknowledged_by: str | None
    acknowledged_at: datetime | None
    comment: str


@dataclass(slots=True)
class EventView:
    """An entry of the alarm log. A repeated notification has the same `id`.

    `sampled_at` is the sample time at which the alarm was raised or ended, and `value` the reading
    that raised it.
    """

    id: str
    sequence: int
    type: EventType
    recorded_at: datetime
    sampled_at: datetime | None
    value: JsonFloat | None
    alarm: AlarmView


@dataclass(slots=True)
class AlarmList:
    """The most urgent open alarms, and counts of all by severity and as `unacknowledged`.

    `failing_channels` are those whose pending notification has failed more than once.
    """

    alarms: list[AlarmView] = field(default_factory=list)
    counts: dict[str, int] = field(default_factory=dict)
    dam_counts: dict[str, dict[str, int]] = field(default_factory=dict)
    link_counts: dict[str, dict[str, int]] = field(default_factory=dict)
    failing_channels: list[str] = field(default_factory=list)
    unavailable_links: list[str] = field(default_factory=list)


@dataclass(slots=True)
class EventList:
    """The newest entries of the alarm log, newest first."""

    events: list[EventView]
    unavailable_links: list[str] = field(default_factory=list)


def list_dams(alarm: Alarm, sensors: Sequence[SensorInfo]) -> list[str]:
    """Return the dams that `alarm` concerns."""
    return sorted({sensor.dam for sensor in alarm.select_sensors(sensors)})


def create_alarm_view(alarm: Alarm, sensors: Sequence[SensorInfo]) -> AlarmView:
    """Return the view of `alarm`. `sensors` is its link's inventory, indexed by address."""
    sensor = None if alarm.address == LINK_ADDRESS else sensors[alarm.address]
    acknowledgement = alarm.acknowledgement
    return AlarmView(
        id=alarm.id,
        condition=alarm.trigger.condition,
        severity=alarm.trigger.severity,
        message=_format_message(alarm, sensor.unit if sensor else ""),
        rule=alarm.trigger.rule,
        dams=list_dams(alarm, sensors),
        link=sensors[0].link,
        sensor_id=sensor.sensor_id if sensor else None,
        unit=sensor.unit if sensor else "",
        description=sensor.description if sensor else "",
        is_active=alarm.is_active,
        is_backfilled=alarm.is_backfilled,
        is_cancelled=alarm.is_cancelled,
        started_at=_convert_time(alarm.started_at),
        last_raised_at=_convert_time(alarm.last_raise.second),
        cleared_at=None if alarm.cleared_at is None else _convert_time(alarm.cleared_at),
        occurrence_count=alarm.occurrence_count,
        limit=alarm.trigger.limit,
        value=convert_to_json_float(alarm.last_raise.value),
        peak_value=convert_to_json_float(alarm.peak.value),
        peak_at=None if alarm.peak.value is None else _convert_time(alarm.peak.second),
        acknowledged_by=acknowledgement.user if acknowledgement else None,
        acknowledged_at=_convert_time(acknowledgement.wall_time) if acknowledgement else None,
        comment=acknowledgement.comment if acknowledgement else "",
    )


def create_event_view(event: AlarmEvent, sensors: Sequence[SensorInfo]) -> EventView:
    """Return the view of `event`. `sensors` is its link's inventory, indexed by address."""
    alarm = create_alarm_view(event.alarm, sensors)
    return EventView(
        id=event.id,
        sequence=event.sequence,
        type=event.type,
        recorded_at=_convert_time(event.wall_time),
        sampled_at=_convert_time(event.sample.second) if event.sample else None,
        value=convert_to_json_float(event.sample.value) if event.sample else None,
        alarm=alarm,
    )


def _convert_time(seconds: float) -> datetime:
    return datetime.fromtimestamp(seconds, UTC)


def _format_message(alarm: Alarm, unit: str) -> str:
    condition, limit, peak = alarm.trigger.condition, alarm.trigger.limit, alarm.peak.value
    suffix = f" {unit}" if unit else ""
    if alarm.message:
        return alarm.message
    if condition == "drift":
        return "Deviates from the prediction by its neighbours"
    if condition == "dead_link":
        return f"No reading from any sensor of the link for over {limit:.0f} s"
    if condition == "no_data":
        return f"No value for over {limit:.0f} s"
    assert peak is not None
    limit_text, peak_text = f"{limit:.10g}{suffix}", f"{round(peak, 2):.10g}{suffix}"
    if condition == "rate_of_change":
        limit_text += f" in {alarm.trigger.window_seconds} s"
        return f"Rate-of-change limit {limit_text} reached, largest change {peak_text}"
    return f"{_LIMIT_LABELS[condition]} limit {limit_text} reached, peak {peak_text}"
