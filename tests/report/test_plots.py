"""The coordinates of the report's plots."""

import re
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from rokstad.alarms.model import Trigger
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, parse_time
from rokstad.protocol.inventory import SensorInfo
from rokstad.web.report.limit_history import LimitSpan
from rokstad.web.report.plots import HEIGHT, WIDTH, Series, build_plot, choose_step

SENSOR, ZONE = SensorInfo("a", "dam", "link", "strain"), ZoneInfo("Europe/Oslo")


def create_series(values):
    values = np.array(values, np.float64)
    return Series(SENSOR, 10, 10 * np.arange(values.size), values, values, values)


def list_points(path):
    return np.array(re.findall(r"([^M ,]+),([^ hzM]+)", path), float)


def test_values_and_limits_are_at_the_positions_that_their_axes_label():
    spans = [
        LimitSpan(SENSOR, start, end, {"high": Trigger("high", "warning", "rule", limit)})
        for start, end, limit in ((0, 10, 7.0), (10, 30, 9.0))
    ]
    plot = build_plot(
        create_series([1, 5, 2]), spans, create_series([410, 420, 415]), (0, 30), ZONE
    )

    def read_axis(curve, positions):
        ticks = np.array([(tick.position, float(tick.label)) for tick in reversed(curve.ticks)])
        return pytest.approx(np.interp(positions, *ticks.T), abs=0.01)

    for curve, values in (plot.instrument, [1, 5, 2]), (plot.reservoir, [410, 420, 415]):
        x, y = list_points(curve.line).T
        assert (x * 30 / WIDTH).tolist() == [5, 15, 25] and values == read_axis(curve, y)
    assert read_axis(plot.instrument, [limit.y for limit in plot.limits]) == [7, 9]
    lines = [(limit.left, limit.right, limit.label) for limit in plot.limits]
    assert lines == [(0, WIDTH / 3, ""), (WIDTH / 3, WIDTH, "H 9")]


@pytest.mark.parametrize(
    "values", [[0], [5, 5], [1e18, 1e18], [-np.inf, np.inf], [1.7e308, -1.7e308], [np.inf]]
)
def test_any_values_stay_within_the_axes(values):
    curve = build_plot(create_series(values), [], None, (0, 30), ZONE).instrument
    y = list_points(curve.line)[:, 1]
    assert y.size == len(values) and ((y >= 0) & (y <= HEIGHT)).all()
    assert 2 <= len({tick.label for tick in curve.ticks}) == len(curve.ticks) <= 8


@pytest.mark.parametrize("seconds", [600, 86_400, 200_000, 3 * 10**6, 10**7, 4 * 10**7, 4 * 10**9])
def test_any_period_has_a_few_time_labels_and_a_bounded_number_of_points(seconds):
    start = parse_time("start", "2026-03-28T10:17:00Z")
    for period in (start, start + seconds), (MIN_SECOND, MAX_SECOND):
        ticks = build_plot(create_series([]), [], None, period, ZONE).time_ticks
        assert 2 <= len(ticks) <= 13 and (period[1] - period[0]) / choose_step(period) <= 800
