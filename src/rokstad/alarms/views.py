"""Alarms and events as the API and the notifications present them."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any

import msgspec

from rokstad.alarms.model import LINK_ADDRESS, Alarm, AlarmEvent, Condition, EventType
from rokstad.alarms.rules import LIMIT_LABELS, Severity
from rokstad.alarms.triggers import FORMULA_ERROR
from rokstad.codec.quantizer import compute_decimal_count
from rokstad.configuration.actions import OperatorAction
from rokstad.delivery.views import JsonFloat, convert_to_json_float
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.series.time_errors import convert_time_error, format_time_error


@dataclass(slots=True)
class CommentView:
    """A request to acknowledge, shelve or unshelve an alarm that took no effect."""

    user: str
    recorded_at: datetime
    comment: str


@dataclass(slots=True)
class AlarmView:
    """An alarm. `acknowledged_at` and `shelved_until` are the only wall-clock times."""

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
    later_comments: list[CommentView]
    shelved_by: str | None
    shelved_until: datetime | None
    shelf_comment: str
    time_error_seconds: JsonFloat | None = None


@dataclass(slots=True)
class EventView:
    """An entry of the alarm log. A repeated notification has the same `id`.

    `sampled_at` is the sample time at which the alarm was raised or ended, and `value` the reading
    that raised it. `user` and `comment` are those of the operator who caused the event.
    `sequence` numbers the events that the link's owners offer to the channels, without gaps.
    `shelf_seconds` is the duration for which a `shelved` event shelves the alarm.
    """

    id: str
    sequence: int
    type: EventType
    recorded_at: datetime
    sampled_at: datetime | None
    value: JsonFloat | None
    alarm: AlarmView
    user: str | None
    comment: str
    message: str
    shelf_seconds: int | None = None


@dataclass(slots=True)
class ActionView:
    """An operator's action on the sensors that match all of its selectors."""

    id: str
    recorded_at: datetime
    type: str
    user: str
    message: str
    comment: str
    sensor: str | None
    kind: str | None
    link: str | None
    dam: str | None
    old: Any
    new: Any


@dataclass(slots=True)
class AlarmList:
    """The most urgent open alarms, and counts of all by severity and as `unacknowledged`.

    A shelved alarm is counted only as `shelved`. `active_dam_counts` omits those that have ended.
    A search selects `alarms` and `match_count`, but not the other counts.
    `failing_channels` are those whose pending notification has failed more than once.
    """

    alarms: list[AlarmView] = field(default_factory=list)
    counts: dict[str, int] = field(default_factory=dict)
    dam_counts: dict[str, dict[str, int]] = field(default_factory=dict)
    link_counts: dict[str, dict[str, int]] = field(default_factory=dict)
    failing_channels: list[str] = field(default_factory=list)
    unavailable_links: list[str] = field(default_factory=list)
    active_dam_counts: dict[str, dict[str, int]] = field(default_factory=dict)
    match_count: int = 0


@dataclass(slots=True)
class EventList:
    """A page of the alarm log, newest first. `next_cursor` is None on the last page."""

    events: list[EventView]
    actions: list[ActionView] = field(default_factory=list)
    next_cursor: str | None = None
    unavailable_links: list[str] = field(default_factory=list)


def list_dams(alarm: Alarm, sensors: Sequence[SensorInfo]) -> list[str]:
    """Return the dams that `alarm` concerns."""
    return sorted({sensor.dam for sensor in alarm.select_sensors(sensors)})


def create_alarm_view(alarm: Alarm, sensors: Sequence[SensorInfo]) -> AlarmView:
    """Return the view of `alarm`. `sensors` is its link's inventory, indexed by address."""
    sensor = None if alarm.address == LINK_ADDRESS else sensors[alarm.address]
    acknowledgement, shelf = alarm.acknowledgement, alarm.shelf
    time_error_seconds = convert_time_error(alarm.time_error)
    message = _format_message(alarm, sensor)
    if alarm.time_error:
        message += f"; its times are uncertain by {format_time_error(time_error_seconds)}"
    return AlarmView(
        id=alarm.id,
        condition=alarm.trigger.condition,
        severity=alarm.trigger.severity,
        message=message,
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
        value=_convert_value(alarm.last_raise.value, sensor),
        peak_value=_convert_value(alarm.peak.value, sensor),
        peak_at=None if alarm.peak.value is None else _convert_time(alarm.peak.second),
        acknowledged_by=acknowledgement.user if acknowledgement else None,
        acknowledged_at=_convert_time(acknowledgement.wall_time) if acknowledgement else None,
        comment=acknowledgement.comment if acknowledgement else "",
        later_comments=[
            CommentView(each.user, _convert_time(each.wall_time), each.comment)
            for each in alarm.later_comments
        ],
        shelved_by=shelf.response.user if shelf else None,
        shelved_until=_convert_time(shelf.expiry_time) if shelf else None,
        shelf_comment=shelf.response.comment if shelf else "",
        time_error_seconds=convert_to_json_float(time_error_seconds),
    )


def create_event_view(event: AlarmEvent, sensors: Sequence[SensorInfo]) -> EventView:
    """Return the view of `event`. `sensors` is its link's inventory, indexed by address."""
    alarm = create_alarm_view(event.alarm, sensors)
    response = event.alarm.acknowledgement if event.type == "acknowledged" else event.response
    sensor = None if event.alarm.address == LINK_ADDRESS else sensors[event.alarm.address]
    shelf = event.alarm.shelf if event.type == "shelved" else None
    return EventView(
        id=event.id,
        sequence=max(event.sequence - event.silent_count, 0),
        type=event.type,
        recorded_at=_convert_time(event.wall_time),
        sampled_at=_convert_time(event.sample.second) if event.sample else None,
        value=_convert_value(event.sample.value, sensor) if event.sample else None,
        alarm=alarm,
        user=response.user if response else None,
        comment=response.comment if response else "",
        message=alarm.message,
        shelf_seconds=round(shelf.expiry_time - shelf.response.wall_time) if shelf else None,
    )


def create_action_view(action: OperatorAction) -> ActionView:
    """Return the view of `action`."""
    fields = msgspec.structs.asdict(action)
    return ActionView(action.id, _convert_time(fields.pop("wall_time")), **fields)


def _convert_value(value: float | None, sensor: SensorInfo | None) -> JsonFloat | None:
    is_error = sensor and sensor.formulas and value == FORMULA_ERROR
    return None if is_error else convert_to_json_float(value)


def _convert_time(seconds: float) -> datetime:
    return datetime.fromtimestamp(seconds, UTC)


def _format_message(alarm: Alarm, sensor: SensorInfo | None) -> str:
    condition, limit, peak = alarm.trigger.condition, alarm.trigger.limit, alarm.peak.value
    if alarm.message:
        return alarm.message
    if condition == "drift":
        return "Deviates from the prediction by its neighbours"
    if condition == "dead_link":
        return f"No reading from any sensor of the link for over {limit:.0f} s"
    if condition == "no_data":
        return f"No value for over {limit:.0f} s"
    assert peak is not None and sensor is not None
    trigger, bound = alarm.trigger, sensor.error_bound
    suffix, suffix_note = f" {sensor.unit}" if sensor.unit else "", ""
    if sensor.formulas and limit is None:
        return "The formula has no valid result, although its inputs are valid"
    if not has_radio(sensor):
        peak_text = f"{peak:.6g}" if sensor.formulas else f"{peak:.12g}"
    elif alarm.has_precise_message:
        peak_text = repr(round(peak, compute_decimal_count(bound))).removesuffix(".0")
    else:
        peak_text = f"{round(peak, math.ceil(-math.log10(bound))):.10g}"
    if limit is None:
        return f"The instrument reports invalid values, such as {peak_text}{suffix}"
    if trigger.compute_level(peak) < trigger.compute_level(limit):
        if has_radio(sensor):
            peak_text += f" ± {2 * bound if trigger.window_seconds else bound:g}"
        elif sensor.formulas:
            suffix_note = ", which is within its error bound of the limit"
    limit_text, peak_text = f"{limit:.10g}{suffix}", peak_text + suffix + suffix_note
    if condition in LIMIT_LABELS:
        note = "; the exact time is not known yet" if alarm.estimates else ""
        return f"{LIMIT_LABELS[condition]} limit {limit_text} reached, peak {peak_text}{note}"
    limit_text += f" in {trigger.window_seconds} s"
    return f"Rate-of-change limit {limit_text} reached, largest change {peak_text}"
