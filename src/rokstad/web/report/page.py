"""The report as one HTML file, with no script and no external resource."""

from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from functools import cache
from zoneinfo import ZoneInfo

import jinja2

from rokstad.alarms.rules import LIMIT_LABELS
from rokstad.codec.quantizer import compute_decimal_count
from rokstad.delivery.annotations import Annotation
from rokstad.delivery.register_views import build_annotation_list, build_installation_list
from rokstad.delivery.times import convert_to_datetime, format_duration
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range
from rokstad.series.time_errors import format_time_error
from rokstad.web.report.alarm_history import AlarmHistory
from rokstad.web.report.plots import HEIGHT, WIDTH, Plot
from rokstad.web.report.readings import (
    SECOND_STATES,
    SpanReadings,
    compute_completeness,
    find_present_second,
)

_DRIFT_CONDITIONS = ("drift", "link_change")


@dataclass(frozen=True)
class Report:
    """The inputs of the report that `user` requested at the Unix second `created_at`.

    A reading is due `due_seconds` after its sample.
    """

    dam: str
    period: Range
    zone: ZoneInfo
    user: str
    created_at: int
    due_seconds: int
    sensors: Sequence[SensorInfo]
    readings: Sequence[SpanReadings]
    plots: Sequence[Plot]
    history: AlarmHistory
    annotations: Sequence[Annotation]


def render_report(report: Report) -> str:
    """Return the HTML of `report`."""
    start, end = report.period

    @cache
    def format_time(time: datetime | int) -> str:
        instant = time if isinstance(time, datetime) else convert_to_datetime(time)
        # The first and the last day of `datetime` cannot be converted to every zone.
        with suppress(OverflowError):
            instant = instant.astimezone(report.zone)
        return instant.strftime("%Y-%m-%d %H:%M:%S %Z")

    def is_in_period(time: datetime | None) -> bool:
        return time is not None and start <= time.timestamp() < end

    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("rokstad.web.report", "."),
        autoescape=True,
        trim_blocks=True,
        lstrip_blocks=True,
        undefined=jinja2.StrictUndefined,
    )
    environment.filters |= {
        "time": format_time,
        "duration": format_duration,
        "reading": _format_reading,
        "time_error": format_time_error,
        "grouped": "{:,}".format,
    }
    environment.tests |= {"in_period": is_in_period, "radio_sensor": has_radio}
    now = find_present_second(report.readings, report.created_at)
    completeness = compute_completeness(report.readings, report.period, now - report.due_seconds)
    alarms = report.history.list_alarms()
    annotations = build_annotation_list(
        report.annotations, report.sensors, start, end, includes_undone=True
    )
    return environment.get_template("template.html").render(
        report=report,
        width=WIDTH,
        height=HEIGHT,
        limit_labels=LIMIT_LABELS,
        second_states=SECOND_STATES,
        completeness=completeness,
        total_seconds=sum((row.seconds for row in completeness), Counter[str]()),
        exceedances=[each for each in report.readings if each.list_reached_limits()],
        drift_alarms=[alarm for alarm in alarms if alarm.condition in _DRIFT_CONDITIONS],
        other_alarms=[alarm for alarm in alarms if alarm.condition not in _DRIFT_CONDITIONS],
        installations=[
            each
            for each in build_installation_list(report.sensors).installations
            if any(map(is_in_period, (each.start, each.end)))
            or any(is_in_period(change.recorded_at) for change in each.changes)
        ],
        annotations=annotations.annotations,
    )


def _format_reading(value: float | None, sensor: SensorInfo) -> str:
    if value is None:
        return "none"
    if not has_radio(sensor):
        return f"{value:.8g}"
    decimal_count = compute_decimal_count(sensor.error_bound)
    return min(f"{value:.{decimal_count}f}", f"{value:.16e}", key=len)
