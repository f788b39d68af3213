"""Assembly of the body of /extremes from the owners' reports and the readings' aggregates."""

from collections.abc import Mapping, Sequence
from itertools import groupby
from operator import attrgetter

from rokstad.delivery.extreme_views import ExtremesList, ExtremesOrder, SensorExtremes
from rokstad.delivery.extremes import ExtremesReport
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import convert_to_json_float
from rokstad.protocol.inventory import SensorInfo, get_radio_link, has_radio
from rokstad.protocol.ranges import Range
from rokstad.series.register import get_installed_range
from rokstad.series.time_errors import convert_time_error


def select_comparable(sensors: Sequence[SensorInfo], period: Range) -> list[SensorInfo]:
    """Return the installations that overlap `period` and have the unit of their sensor's last."""
    selected: list[SensorInfo] = []
    for _, chain in groupby(sensors, key=attrgetter("sensor_id")):
        ranges = ((each, get_installed_range(each)) for each in chain)
        overlapping = [
            each for each, (start, end) in ranges if start < period[1] and end > period[0]
        ]
        selected += [each for each in overlapping if each.unit == overlapping[-1].unit]
    return selected


def rank_extremes(
    sensors: Sequence[SensorInfo],
    reports: Mapping[str, Mapping[int, ExtremesReport]],
    reading_extremes: Mapping[str, Sequence[float]],
    tolerated_age: int | None,
    order: ExtremesOrder,
) -> ExtremesList:
    """Return a row per sensor, by falling magnitude of `order`, and then those without one.

    `reading_extremes` is by sensor id. Pending seconds up to `tolerated_age` are not late.
    """
    rows = []
    for sensor_id, chain in groupby(sensors, key=attrgetter("sensor_id")):
        installations = list(chain)
        last = installations[-1]
        error_bound = max(each.error_bound * has_radio(each) for each in installations)
        row = SensorExtremes(
            sensor_id,
            last.dam,
            get_radio_link(last),
            last.kind,
            last.unit,
            last.position,
            error_bound,
        )
        if all(each.link in reports for each in installations):
            parts = [reports[each.link][each.address] for each in installations]
            _fill_row(row, parts, reading_extremes.get(sensor_id, ()), tolerated_age)
        rows.append(row)

    def get_magnitude(row: SensorExtremes) -> float:
        value = getattr(row, order)
        return -1 if value is None else abs(float(value))

    rows.sort(key=get_magnitude, reverse=True)
    return ExtremesList(rows, sorted({each.link for each in sensors} - reports.keys()))


def _fill_row(
    row: SensorExtremes,
    parts: Sequence[ExtremesReport],
    extremes: Sequence[float],
    tolerated_age: int | None,
) -> None:
    row.error_bound = max(row.error_bound, *(each.error_bound for each in parts))
    row.pending_seconds = sum(each.pending_seconds for each in parts)
    row.lost_seconds = sum(each.lost_seconds for each in parts)
    time_error = convert_time_error(max(each.time_error for each in parts))
    row.time_error_seconds = convert_to_json_float(time_error)
    if not (known := [each.known for each in parts if each.known]):
        return
    row.start, row.end = convert_to_datetime(known[0][0]), convert_to_datetime(known[-1][1])
    is_late = row.pending_seconds > 0 and (
        tolerated_age is None or any(each.pending_age > tolerated_age for each in parts)
    )
    row.state = "partial" if is_late or row.lost_seconds else "complete"
    if not (values := [*extremes, *(value for each in parts for value in each.envelope_values)]):
        return
    bounds = min(values), max(values)
    row.min, row.max = map(convert_to_json_float, bounds)
    baseline = next((each.baseline for each in parts if each.baseline), None)
    last = max((each.last for each in parts if each.last), default=None)
    if baseline:
        row.baseline_at = convert_to_datetime(baseline[0])
        row.baseline = convert_to_json_float(baseline[1])
        differences = (bound - baseline[1] for bound in bounds if bound != baseline[1])
        row.excursion = convert_to_json_float(max(differences, key=abs, default=0.0))
    if last:
        row.last_at, row.last = convert_to_datetime(last[0]), convert_to_json_float(last[1])
    if baseline and last:
        row.change = convert_to_json_float(last[1] - baseline[1])
