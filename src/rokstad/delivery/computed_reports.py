"""What an owner would report of a computed sensor, from the reports of its inputs. No I/O."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeVar

import numpy as np

from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.extremes import ExtremesReport, Sample
from rokstad.delivery.messages import LatestReport, SensorReport
from rokstad.delivery.overview import compute_delay
from rokstad.formulas.evaluation import evaluate_program
from rokstad.formulas.register import Piece
from rokstad.formulas.rows import (
    INVALID,
    LOST,
    OK,
    UNDECODED,
    Rows,
    compute_many,
    invalidate_readings,
)
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range, add_range, subtract_ranges
from rokstad.series.stored import GapReport

_Report = TypeVar("_Report")
# By link and address.
Reports = Mapping[str, Mapping[int, _Report]]


def find_report(reports: Reports[_Report], sensor: SensorInfo) -> _Report | None:
    """Return the report of an installation, if it has one."""
    return reports.get(sensor.link, {}).get(sensor.address)


def compute_latest(
    sources: Sequence[tuple[Piece, LatestReport]], flags: AnnotationIndex
) -> list[Rows]:
    """Return the row that follows from the latest reading of each piece's only input."""
    tasks = []
    for piece, report in sources:
        sensor, second = piece.inputs[0].sensor, report.second
        rows = Rows(
            np.array([second]),
            np.array([report.value]),
            sensor.error_bound if report.error_bound is None else report.error_bound,
            np.array([math.isnan(report.value)], np.int8),
            np.array([report.time_error]) if report.time_error else None,
        )
        flagged = [
            flag
            for each in ((sensor, *piece.intermediates) if flags.log else ())
            for flag in flags.find_flagged_ranges(each, second, second + 1)
        ]
        tasks.append((piece, [invalidate_readings(sensor, rows, flagged)], second, second + 1))
    return compute_many(tasks)


def build_latest_report(row: Rows, now: int) -> LatestReport:
    """Return the report of one computed row at the link time `now`."""
    second = int(row.seconds[0])
    return LatestReport(
        second,
        float(row.values[0]),
        max(0, now - second),
        0 if row.time_errors is None else int(row.time_errors[0]),
        error_bound=float(np.ravel(row.bounds)[0]),
        is_invalid=bool(row.states[0] == INVALID),
    )


def complete_sensor_report(
    report: SensorReport, pieces: Sequence[Piece], reports: Reports[SensorReport]
) -> None:
    """Give `report` the start, the age and the horizon that follow from the inputs' `reports`."""
    report.series_start = report.age = None
    for piece in pieces:
        inputs = [(each, find_report(reports, each)) for each, _ in piece.inputs]
        known = [each for _, each in inputs if each]
        report.horizon = max([report.horizon, *(each.horizon for each in known)])
        starts = [each.series_start for each in known if each.series_start is not None]
        if report.series_start is None and starts and min(starts) < piece.end:
            report.series_start = max(min(starts), piece.start)
        if any((each.link_second or piece.start) >= piece.start for each in known):
            ages = [each and each.age for _, each in inputs]
            if None not in ages:
                report.age = max(age or 0 for age in ages)
            elif len(known) < len(inputs):
                report.age = None


def map_gaps(
    address: int, pieces: Iterable[Piece], gaps: Reports[list[GapReport]], period: Range
) -> list[GapReport]:
    """Return the seconds at which a computed sensor would use a gap of an input."""
    undecoded: list[Range] = []
    lost: list[Range] = []
    for piece in pieces:
        for sensor, max_age in piece.inputs:
            # The gap may hide a sample that the other inputs' later rows would use.
            is_held = sensor.interval_seconds > 1 and len(piece.inputs) > 1
            for gap in find_report(gaps, sensor) or ():
                start = max(gap.start, piece.start, period[0])
                end = min(gap.end + max_age * is_held, piece.end, period[1])
                add_range(lost if gap.is_lost else undecoded, start, end)
    reports = [GapReport(address, *each, is_lost=False) for each in undecoded]
    reports += [GapReport(address, *e, is_lost=True) for e in subtract_ranges(lost, undecoded)]
    return sorted(reports, key=lambda gap: gap.start)


def map_extremes(piece: Piece, raw: ExtremesReport) -> ExtremesReport | None:
    """Return the report of an affine `piece`, or None if its input's report does not imply it."""
    samples = [each for each in (raw.baseline, raw.last) if each]
    sensor = piece.inputs[0].sensor
    inputs = np.array([*(value for _, value in samples), *raw.envelope_values])
    bound = sensor.error_bound * has_radio(sensor)
    values, bounds = evaluate_program(piece.program, piece.constants, [inputs], [bound])
    if np.isnan(values).any() or any(second < piece.start for second, _ in samples):
        return None
    mapped = dict(zip((second for second, _ in samples), values.tolist(), strict=False))
    return ExtremesReport(
        raw.known,
        values[len(samples) :].tolist(),
        raw.baseline and (raw.baseline[0], mapped[raw.baseline[0]]),
        raw.last and (raw.last[0], mapped[raw.last[0]]),
        raw.pending_age,
        raw.pending_seconds,
        raw.lost_seconds,
        raw.time_error,
        float(bounds.max(initial=0)),
    )


def summarize_rows(rows: Rows) -> ExtremesReport:
    """Return the report of the non-empty `rows`. Its `pending_age` is the first pending second."""
    report = ExtremesReport(is_scanned=True, lost_seconds=int((rows.states == LOST).sum()))
    if (pending := rows.seconds[rows.states == UNDECODED]).size:
        report.pending_age, report.pending_seconds = int(pending[0]), pending.size
    if (known := rows.seconds[rows.states <= INVALID]).size:
        report.known = int(known[0]), int(known[-1]) + 1
    if (valid := rows.select_rows(rows.states == OK)).seconds.size:
        report.baseline, report.last = get_sample(valid, 0), get_sample(valid, -1)
        report.envelope_values = [float(valid.values.min()), float(valid.values.max())]
        report.error_bound = float(np.max(valid.bounds))
        report.time_error = 0 if valid.time_errors is None else int(valid.time_errors.max())
    return report


def extend_summary(report: ExtremesReport, later: ExtremesReport) -> None:
    """Add the result of `summarize_rows` for later rows to `report`."""
    if later.known:
        report.known = (report.known or later.known)[0], later.known[1]
    if values := report.envelope_values + later.envelope_values:
        report.envelope_values = [min(values), max(values)]
    report.baseline, report.last = report.baseline or later.baseline, later.last or report.last
    report.pending_age = report.pending_age if report.pending_seconds else later.pending_age
    report.pending_seconds += later.pending_seconds
    report.lost_seconds += later.lost_seconds
    report.time_error = max(report.time_error, later.time_error)
    report.error_bound = max(report.error_bound, later.error_bound)


def finish_summary(
    report: ExtremesReport, sensor: SensorInfo, previous: Rows | None, awaited: Range, now: int
) -> None:
    """Add the last valid row before the period, and the `awaited` seconds after the series."""
    if previous:
        report.baseline = get_sample(previous, 0)
        report.error_bound = max(report.error_bound, float(np.max(previous.bounds)))
    if awaited[0] < awaited[1]:
        extend_summary(
            report, ExtremesReport(pending_age=awaited[0], pending_seconds=awaited[1] - awaited[0])
        )
    if report.pending_seconds:
        report.pending_age = compute_delay(sensor, now - report.pending_age)


def get_sample(rows: Rows, index: int) -> Sample:
    """Return the second and the value of one row."""
    return int(rows.seconds[index]), float(rows.values[index])
