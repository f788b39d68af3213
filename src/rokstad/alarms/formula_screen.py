"""Tells the formulas whose inputs' blocks cannot raise an alarm, without computing their rows.

Each series has a *box*: a range of symbols for each input, within which its rows are valid and
clear of its limits. Only blocks that leave the box need a NumPy call.
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.screening import compute_symbol_range
from rokstad.codec.packing import find_symbol_range
from rokstad.codec.quantizer import MISSING, compute_step
from rokstad.delivery.computed_stream import ComputedSeries
from rokstad.delivery.input_chunks import Task
from rokstad.formulas.expression import Program
from rokstad.formulas.register import Piece
from rokstad.formulas.rows import repeat_constants
from rokstad.formulas.summaries import enclose_values
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block
from rokstad.protocol.validity import get_validity

# The symbols by which a new box may exceed its blocks. It gets the widest margin that is normal.
_MARGINS = 4 ** np.arange(9)
# A series that is too near a limit for any box is computed for this long.
_RETRY_SECONDS = 600

# The least and the greatest symbol of each input.
_Box = list[tuple[int, int]]
# The open interval of a series' normal values.
_Interval = tuple[float, float]


class FormulaScreen:
    """Valid until the rules of `monitor` change."""

    def __init__(self, monitor: LinkMonitor) -> None:
        self._monitor = monitor
        self._boxes: dict[ComputedSeries, tuple[Piece, _Box]] = {}
        self._retry_seconds: dict[ComputedSeries, int] = {}

    def skip_normal_series(self, tasks: Mapping[ComputedSeries, Task]) -> list[ComputedSeries]:
        """Count the `tasks` whose rows cause nothing as evaluated, and return their series."""
        normal = []
        groups: dict[Program, dict[ComputedSeries, tuple[_Box, _Interval]]] = defaultdict(dict)
        for series, task in tasks.items():
            interval = self._monitor.find_normal_range(series.sensor.address, task.start)
            if interval is None or (extremes := _find_extremes(task)) is None:
                continue
            piece, box = self._boxes.get(series, (None, []))
            if piece is task.piece and all(map(_is_within, extremes, box)):
                normal.append(series)
            elif task.start >= self._retry_seconds.get(series, task.start):
                groups[task.piece.program][series] = extremes, interval
        for group in groups.values():
            pieces = [tasks[each].piece for each in group]
            for series, piece, box in zip(group, pieces, _find_boxes(pieces, group), strict=True):
                if box and all(map(_is_within, group[series][0], box)):
                    self._boxes[series] = piece, box
                    normal.append(series)
                else:
                    self._retry_seconds[series] = tasks[series].end + _RETRY_SECONDS
        for series in normal:
            self._monitor.skip_normal_values(series.sensor.address, tasks[series].end)
        return normal


def _is_within(inner: tuple[int, int], outer: tuple[int, int]) -> bool:
    return outer[0] <= inner[0] and inner[1] <= outer[1]


def _find_extremes(task: Task) -> _Box | None:
    """Return the box of the blocks of `task`, if each has samples of a sensor at 1 Hz."""
    extremes = []
    for (sensor, _), chunks in zip(task.piece.inputs, task.inputs, strict=True):
        low, high = MISSING, -MISSING
        for record in (each.record for each in chunks if each.record.start < task.end):
            if type(record) is not Block:
                return None
            minimum, maximum = find_symbol_range(record.payload)
            if minimum > maximum:
                return None
            low, high = min(low, minimum), max(high, maximum)
        if sensor.interval_seconds > 1 or not -MISSING < low <= high < MISSING:
            return None
        extremes.append((low, high))
    return extremes


def _find_boxes(
    pieces: list[Piece], group: Mapping[ComputedSeries, tuple[_Box, _Interval]]
) -> list[_Box]:
    """Return the widest normal box of each of `pieces`, which share a program, or an empty list."""
    sensors = [[each.sensor for each in piece.inputs] for piece in pieces]
    # The shapes are [inputs, pieces, margins], with 1 for a dimension that does not matter.
    low, high = np.array([each for each, _ in group.values()]).T[..., None]
    first, last = np.array([list(map(_find_valid_symbols, e)) for e in sensors]).T[..., None]
    low, high = np.maximum(low - _MARGINS, first), np.minimum(high + _MARGINS, last)
    steps = np.array([[compute_step(e.error_bound) for e in own] for own in sensors]).T[..., None]
    # One step exceeds the error bound.
    values = np.reshape([(low - 1) * steps, (high + 1) * steps], (2, len(steps), -1))
    constants = repeat_constants(pieces, [_MARGINS.size] * len(pieces))
    ends = enclose_values(pieces[0].program, constants, list(zip(*values, strict=True)))
    lowest, highest = np.array(ends).reshape(2, len(pieces), -1)
    lower, upper = np.array([each for _, each in group.values()]).T[..., None]
    with np.errstate(all="ignore"):
        # A row raises if a limit is within its bound, which is at most the width of the interval.
        is_normal = (2 * lowest - highest > lower) & (2 * highest - lowest < upper)
    boxes, counts = np.array([low, high]).T, is_normal.cumprod(axis=1).sum(axis=1).tolist()
    return [boxes[count - 1, index].tolist() if count else [] for index, count in enumerate(counts)]


def _find_valid_symbols(sensor: SensorInfo) -> tuple[int, int]:
    return compute_symbol_range(sensor.error_bound, *get_validity(sensor).compute_inner_range())
