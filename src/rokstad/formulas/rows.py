"""Matching of a formula's inputs in time, and the state of each computed row.

There is a row at each second at which any input has a row. Each input supplies its newest sample
that is at most its `max_age` old. A row has a value only if every input supplies a valid one, and
one of them was sampled at that second.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.codec.quantizer import INDEX_LIMIT, MISSING, reconstruct_runs
from rokstad.formulas.evaluation import compute_values, evaluate_program
from rokstad.formulas.expression import Program
from rokstad.formulas.intervals import Operand
from rokstad.formulas.register import Input, Piece
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.validity import find_invalid_values, get_exact_validity, get_validity

StateArray = NDArray[np.int8]

# A row has the greatest state of its inputs. Only UNDECODED can change.
OK, NO_READING, INVALID, LOST, UNDECODED = range(5)
# The states of the symbols from MISSING on, as `delivery.batches` defines them.
_SYMBOL_STATES = np.array([NO_READING, UNDECODED, LOST], np.int8)


class Rows(NamedTuple):
    """Rows of one series, sorted by second. A value is NaN unless its state is OK."""

    seconds: IntArray
    values: FloatArray
    bounds: FloatArray | float
    states: StateArray
    # None if all are 0.
    time_errors: IntArray | None = None

    def select_rows(self, selection: slice | IntArray | BoolArray) -> "Rows":
        """Return the rows at `selection`."""
        return Rows(
            self.seconds[selection],
            self.values[selection],
            self.bounds[selection] if isinstance(self.bounds, np.ndarray) else self.bounds,
            self.states[selection],
            None if self.time_errors is None else self.time_errors[selection],
        )

    def clip_rows(self, start: int, end: int) -> "Rows":
        """Return views of the rows in `[start, end)`."""
        if not self.seconds.size or (start <= self.seconds[0] and self.seconds[-1] < end):
            return self
        return self.select_rows(slice(*self.seconds.searchsorted((start, end))))

    def invalidate_ranges(self, ranges: Iterable[Range]) -> "Rows":
        """Return the rows with the state INVALID for each value in `ranges`."""
        if not (ranges := list(ranges)):
            return self
        is_invalid = np.zeros(self.seconds.size, np.bool_)
        for first, last in self.seconds.searchsorted(ranges):
            is_invalid[first:last] = True
        return self.invalidate_values(is_invalid)

    def invalidate_values(self, is_invalid: BoolArray) -> "Rows":
        """Return the rows with the state INVALID for each value that `is_invalid`."""
        if not is_invalid.any():
            return self
        states = np.where(is_invalid & (self.states == OK), np.int8(INVALID), self.states)
        return self._replace(values=np.where(is_invalid, np.nan, self.values), states=states)


EMPTY_ROWS = Rows(np.empty(0, np.int64), np.empty(0), 0.0, np.empty(0, np.int8))


def concatenate_rows(parts: Sequence[Rows]) -> Rows:
    """Return the rows of `parts`, one after another."""
    if len(parts := [each for each in parts if each.seconds.size]) <= 1:
        return parts[0] if parts else EMPTY_ROWS
    bounds: FloatArray | float = parts[0].bounds
    if any(isinstance(each.bounds, np.ndarray) for each in parts):
        bounds = _join_arrays([np.broadcast_to(p.bounds, p.seconds.shape) for p in parts])
    elif any(each.bounds is not bounds and each.bounds != bounds for each in parts):
        bounds = np.repeat([each.bounds for each in parts], [each.seconds.size for each in parts])
    time_errors = None
    if any(each.time_errors is not None for each in parts):
        time_errors = _join_arrays([_get_time_errors(each) for each in parts])
    return Rows(
        _join_arrays([each.seconds for each in parts]),
        _join_arrays([each.values for each in parts]),
        bounds,
        _join_arrays([each.states for each in parts]),
        time_errors,
    )


def convert_symbols(
    sensor: SensorInfo,
    seconds: IntArray,
    symbols: IntArray,
    flagged: Iterable[Range] = (),
    time_errors: IntArray | None = None,
) -> Rows:
    """Return an installation's stored symbols as the input of a formula."""
    [rows] = convert_runs([(sensor, seconds)], symbols, time_errors)
    return rows.invalidate_ranges(flagged)


def convert_runs(
    runs: Sequence[tuple[SensorInfo, IntArray]], symbols: IntArray, time_errors: IntArray | None
) -> Iterator[Rows]:
    """Like `convert_symbols`, for the concatenated symbols of installations at some seconds."""
    sensors, lengths = [each for each, _ in runs], [seconds.size for _, seconds in runs]
    values = reconstruct_runs(symbols, [each.error_bound for each in sensors], lengths)
    states = np.zeros(symbols.size, np.int8)
    if symbols.max(initial=0) >= INDEX_LIMIT:
        indices = np.flatnonzero((symbols >= MISSING) & (symbols < MISSING + _SYMBOL_STATES.size))
        states[indices], values[indices] = _SYMBOL_STATES[symbols[indices] - MISSING], np.nan
    indices = np.flatnonzero(find_invalid_values(values, sensors, lengths) | np.isinf(values))
    states[indices], values[indices] = INVALID, np.nan
    for (sensor, seconds), end in zip(runs, accumulate(lengths), strict=True):
        rows = slice(end - seconds.size, end)
        own_errors = None if time_errors is None else time_errors[rows]
        yield Rows(seconds, values[rows], sensor.error_bound, states[rows], own_errors)


def convert_entries(
    sensor: SensorInfo, seconds: IntArray, values: FloatArray, flagged: Iterable[Range] = ()
) -> Rows:
    """Like `convert_symbols`, for exact values."""
    rows = Rows(seconds, values, 0.0, np.zeros(seconds.size, np.int8))
    return invalidate_readings(sensor, rows, flagged)


def invalidate_readings(sensor: SensorInfo, rows: Rows, flagged: Iterable[Range] = ()) -> Rows:
    """Give the state INVALID to error codes, infinities, and flagged or out-of-range values."""
    validity = get_validity(sensor) if np.any(rows.bounds) else get_exact_validity(sensor)
    is_invalid = validity.find_invalid(rows.values) | np.isinf(rows.values)
    return rows.invalidate_values(is_invalid).invalidate_ranges(flagged)


def compute_rows(
    piece: Piece, inputs: Sequence[Rows], start: int, end: int, *, has_bounds: bool = True
) -> Rows:
    """Return the rows of `[start, end)`, given each input's rows of `[start - max_age, end)`.

    Without `has_bounds`, the bounds are NaN.
    """
    matched = _match_inputs(piece, inputs, start, end)
    return _evaluate_rows(piece.program, piece.constants, matched, has_bounds=has_bounds)


def compute_many(
    tasks: Sequence[tuple[Piece, Sequence[Rows], int, int]], *, has_bounds: bool = True
) -> list[Rows]:
    """Like `compute_rows` for each of `tasks`, with one evaluation for those of one program."""
    groups: dict[Program, list[int]] = defaultdict(list)
    for index, task in enumerate(tasks):
        groups[task[0].program].append(index)
    results = [EMPTY_ROWS] * len(tasks)
    for program, indices in groups.items():
        matched = [_match_inputs(*tasks[index]) for index in indices]
        counts = [each[0].seconds.size for each in matched]
        constants = repeat_constants([tasks[index][0] for index in indices], counts)
        inputs = list(map(concatenate_rows, zip(*matched, strict=True)))
        rows = _evaluate_rows(program, constants, inputs, has_bounds=has_bounds)
        for index, offsets in zip(indices, pairwise(accumulate(counts, initial=0)), strict=True):
            results[index] = rows.select_rows(slice(*offsets))
    return results


def repeat_constants(pieces: Sequence[Piece], counts: Sequence[int]) -> Sequence[Operand]:
    """Return the constants of `pieces`, which share a program, for `counts` rows of each."""
    if len(pieces) == 1:
        return pieces[0].constants
    table = np.array([each.constants for each in pieces]).T
    # A scalar exponent selects a faster power.
    return [each[0] if (each == each[0]).all() else each.repeat(counts) for each in table]


def _match_inputs(piece: Piece, inputs: Sequence[Rows], start: int, end: int) -> list[Rows]:
    """Return the row that each input supplies at each second of the result."""
    clipped = [each.clip_rows(start, end) for each in inputs]
    if len(inputs) == 1 or all(
        sensor.interval_seconds == 1 and rows.seconds.size == end - start
        for (sensor, _), rows in zip(piece.inputs, clipped, strict=True)
    ):
        return clipped
    seconds = _merge_seconds([each.seconds for each in clipped])
    if not seconds.size:
        return [EMPTY_ROWS] * len(inputs)
    matched, is_sampled = [], np.zeros(seconds.size, np.bool_)
    for definition, rows in zip(piece.inputs, inputs, strict=True):
        matched.append(_match_rows(definition, rows, seconds, is_sampled))
    if not is_sampled.all():
        for index, rows in enumerate(matched):
            states = np.where(is_sampled, rows.states, np.int8(NO_READING))
            matched[index] = rows._replace(
                values=np.where(is_sampled, rows.values, np.nan), states=states
            )
    return matched


def _evaluate_rows(
    program: Program, constants: Sequence[Operand], inputs: Sequence[Rows], *, has_bounds: bool
) -> Rows:
    arguments = [each.values for each in inputs], [each.bounds for each in inputs]
    bounds: Operand = np.nan
    if has_bounds:
        values, bounds = evaluate_program(program, constants, *arguments)
    else:
        values = compute_values(program, constants, *arguments)
    states, time_errors = reduce(np.maximum, (each.states for each in inputs)), None
    if uncertain := [each.time_errors for each in inputs if each.time_errors is not None]:
        time_errors = np.where(np.isnan(values), 0, reduce(np.maximum, uncertain))
    rows = Rows(inputs[0].seconds, values, bounds, states, time_errors)
    return rows.invalidate_values(np.isnan(values))


def _join_arrays(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    """`np.concatenate` would release the GIL for each part, and wait for the other threads."""
    data = bytearray().join(np.ascontiguousarray(each).data for each in arrays)
    return np.frombuffer(data, arrays[0].dtype)


def _get_time_errors(rows: Rows) -> IntArray:
    return np.zeros_like(rows.seconds) if rows.time_errors is None else rows.time_errors


def _merge_seconds(columns: list[IntArray]) -> IntArray:
    longest = max(columns, key=len)
    if not longest.size:
        return longest
    first, last = longest[0], longest[-1]
    is_dense = last - first + 1 == longest.size
    others = [
        each
        for each in columns
        if each.size
        and not (is_dense and first <= each[0] and each[-1] <= last)
        and not np.array_equal(each, longest)
    ]
    return np.unique(np.concatenate([longest, *others])) if others else longest


def _match_rows(definition: Input, rows: Rows, seconds: IntArray, is_sampled: BoolArray) -> Rows:
    """Return the row that the input supplies at each of `seconds`, and update `is_sampled`."""
    if definition.max_age and definition.sensor.interval_seconds > 1:
        # The seconds between a slow sensor's samples. At 1 Hz, such a row is a missing sample.
        rows = rows.select_rows(np.flatnonzero(rows.states != NO_READING))
    elif (own := rows.clip_rows(seconds[0], seconds[-1] + 1)).seconds.size == seconds.size:
        is_sampled |= own.states != NO_READING
        return own
    if not rows.seconds.size:
        return Rows(seconds, np.full(seconds.size, np.nan), 0.0, np.ones(seconds.size, np.int8))
    # Each row lasts until the next. The first is repeated for the seconds that precede it.
    first_indices = seconds.searchsorted(rows.seconds)
    first_indices[0] = 0
    counts = np.diff(first_indices, append=seconds.size)
    held = rows.select_rows(np.repeat(np.arange(counts.size), counts))
    ages = seconds - held.seconds
    is_sampled |= (ages == 0) & (held.states != NO_READING)
    if (is_missing := (ages < 0) | (ages > definition.max_age)).any():
        held.values[is_missing], held.states[is_missing] = np.nan, NO_READING
    return held._replace(seconds=seconds)
