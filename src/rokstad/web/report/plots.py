"""The geometry of the report's plots: an instrument, its limits and the reservoir level."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np

from rokstad.alarms.rules import LIMIT_LABELS
from rokstad.arrays import FloatArray, IntArray
from rokstad.delivery.grids import CalendarGrid, find_indices
from rokstad.delivery.times import convert_to_datetime
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS
from rokstad.web.report.limit_history import LimitSpan

# The size of the area within the axes, in the units of the SVG.
WIDTH, HEIGHT = 900, 190
_MAX_POINT_COUNT = 800
# Each is answered by one tier. Longer steps are whole days.
_STEPS = (1, 5, 30, 60, 300, 900, HOUR_SECONDS, 3 * HOUR_SECONDS, 12 * HOUR_SECONDS)
_MAX_TIME_TICK_COUNT = 12
# Larger values are drawn at this magnitude, so that the differences between them are finite.
_MAX_VALUE = 1e300


class Series(NamedTuple):
    """A sensor's intervals of `step` seconds that have a valid reading, all in `sensor.unit`."""

    sensor: SensorInfo
    step: int
    starts: IntArray
    minima: FloatArray
    means: FloatArray
    maxima: FloatArray


class Tick(NamedTuple):
    """A label at a coordinate of its axis."""

    position: float
    label: str


class LimitLine(NamedTuple):
    """A limit that was in force from `left` to `right`. Only its last line has a `label`."""

    left: float
    right: float
    y: float
    label: str


@dataclass(frozen=True)
class Curve:
    """The SVG paths of a series: a `line` through its means, and a `band` between its extremes."""

    sensor: SensorInfo
    line: str
    band: str
    ticks: list[Tick]


@dataclass(frozen=True)
class Plot:
    """One figure. `reservoir` has its own axis."""

    step: int
    instrument: Curve
    limits: list[LimitLine]
    reservoir: Curve | None
    time_ticks: list[Tick]


def choose_step(period: Range) -> int:
    """Return the seconds per point of a plot of `period`."""
    minimum = (period[1] - period[0]) / _MAX_POINT_COUNT
    days = math.ceil(minimum / DAY_SECONDS) * DAY_SECONDS
    return next((step for step in _STEPS if step >= minimum), days)


def build_plot(
    series: Series,
    spans: Sequence[LimitSpan],
    reservoir: Series | None,
    period: Range,
    zone: ZoneInfo,
) -> Plot:
    """Return the plot of `series` with the limits of its `spans`, which are in time order."""
    limits = [
        (label, span, limit)
        for name, label in LIMIT_LABELS.items()
        for span in spans
        if name in span.limits
        and (limit := span.limits[name].limit) is not None
        and span.start < period[1]
        and span.end > period[0]
    ]
    axis = _ValueAxis(series, [limit for _, _, limit in limits])
    last_spans = {label: span for label, span, _ in limits}
    lines = [
        LimitLine(
            left=_scale_times(np.array([span.start]), period).item(),
            right=_scale_times(np.array([span.end]), period).item(),
            y=axis.scale_values(np.array([limit])).item(),
            label=f"{label} {limit:.10g}" if span is last_spans[label] else "",
        )
        for label, span, limit in limits
    ]
    return Plot(
        step=series.step,
        instrument=_build_curve(series, axis, period),
        limits=lines,
        reservoir=reservoir and _build_curve(reservoir, _ValueAxis(reservoir, []), period),
        time_ticks=_list_time_ticks(period, zone),
    )


class _ValueAxis:
    """A linear scale between round values that enclose a series and its `limits`."""

    def __init__(self, series: Series, limits: Sequence[float]) -> None:
        values = np.concatenate([series.minima, series.maxima, limits]).clip(
            -_MAX_VALUE, _MAX_VALUE
        )
        low, high = (float(values.min()), float(values.max())) if values.size else (0.0, 1.0)
        resolution = series.sensor.error_bound * (has_radio(series.sensor) or low == high)
        margin = max((high - low) / 20, resolution, abs(high) * 1e-9, 1e-300)
        rough_step = (high - low + 2 * margin) / 5
        power = 10.0 ** math.floor(math.log10(rough_step))
        step = next(power * factor for factor in (1, 2, 5, 10) if power * factor >= rough_step)
        indices = range(math.floor((low - margin) / step), math.ceil((high + margin) / step) + 1)
        self._tick_values = np.array([index * step for index in indices])

    def scale_values(self, values: FloatArray) -> FloatArray:
        """Return the vertical coordinates of `values`."""
        return np.interp(values, self._tick_values[[0, -1]], [HEIGHT, 0]).round(1)

    def list_ticks(self) -> list[Tick]:
        """Return the round values, with their coordinates."""
        labels = (f"{value:.11g}" for value in self._tick_values)
        return list(map(Tick, self.scale_values(self._tick_values).tolist(), labels))


def _build_curve(series: Series, axis: _ValueAxis, period: Range) -> Curve:
    x = _scale_times(series.starts + series.step // 2, period)
    # The mean of opposite infinities is undefined.
    means = np.where(np.isnan(series.means), series.maxima, series.means)
    low, middle, high = map(axis.scale_values, (series.minima, means, series.maxima))
    # A slow instrument's line continues between its samples, and ends at a missing one.
    is_gap = np.diff(series.starts) >= series.step + series.sensor.interval_seconds
    line, band = [], []
    for rows in np.split(np.arange(x.size), np.flatnonzero(is_gap) + 1) if x.size else ():
        line.append(f"M{_format_points(x[rows], middle[rows])}h0")
        outline = np.append(x[rows], x[rows[::-1]]), np.append(high[rows], low[rows[::-1]])
        band.append(f"M{_format_points(*outline)}z")
    return Curve(series.sensor, "".join(line), "".join(band), axis.list_ticks())


def _format_points(x: FloatArray, y: FloatArray) -> str:
    return " ".join(map("{:g},{:g}".format, x.tolist(), y.tolist()))


def _scale_times(seconds: IntArray, period: Range) -> FloatArray:
    return np.interp(seconds, period, [0, WIDTH]).round(1)


def _list_time_ticks(period: Range, zone: ZoneInfo) -> list[Tick]:
    """Return local years, months, days, hours or minutes: the longest that give several ticks."""
    start, end = period
    seconds: Iterable[int]
    if end - start > 2 * DAY_SECONDS:
        grid = CalendarGrid("month" if end - start > 90 * DAY_SECONDS else "day", zone.key)
        indices = find_indices(grid, start, end)
        stride = math.ceil(len(indices) / _MAX_TIME_TICK_COUNT)
        pattern = "%Y-%m-%d"
        if grid.unit == "month":
            stride = next((each for each in (1, 2, 3, 6) if each >= stride), stride + -stride % 12)
            pattern = "%Y-%m" if stride < 12 else "%Y"
        seconds = (grid.get_start(index) for index in indices if index % stride == 0)
    else:
        lengths = (60, 300, 900, HOUR_SECONDS, 3 * HOUR_SECONDS, 6 * HOUR_SECONDS)
        length = next(each for each in lengths if each * _MAX_TIME_TICK_COUNT >= end - start)
        grid = CalendarGrid("day", zone.key)
        seconds, pattern = range(grid.get_start(grid.find_index(start)), end, length), "%H:%M"
    return [
        Tick(
            _scale_times(np.array([second]), period).item(),
            f"{convert_to_datetime(second).astimezone(zone):{pattern}}",
        )
        for second in seconds
        if start <= second < end
    ]
