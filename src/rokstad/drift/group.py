"""Surveillance of the sensors of one link that have the same kind and sampling interval."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import BoolArray, FloatArray, IntArray
from rokstad.codec.quantizer import INDEX_LIMIT
from rokstad.drift.baseline import GUARD_ROWS, LEVEL_AGE_ROWS, MIN_SCALE_STEPS, Baseline
from rokstad.drift.factors import MIN_GROUP_SIZE, compute_components
from rokstad.drift.installations import GroupInstallations, Series
from rokstad.drift.means import MeanTable
from rokstad.drift.reference import MAX_NEIGHBOURS, RETURN_ROWS, Reference
from rokstad.drift.state import Departure
from rokstad.drift.sudden import NO_ONSET, SuddenDetector, Window
from rokstad.drift.trend import TrendAnalysis, analyze_trends

# The least length of a short row. It is rounded up to whole sampling intervals.
SHORT_ROW_SECONDS = 10
# The least length of a long row. It is a multiple of the stored rollups, so it loads quickly.
_LONG_ROW_SECONDS = 900
# The number of short rows kept: 43 minutes.
_SHORT_ROW_COUNT = 256
# The number of long rows kept: a week, which shows each sensor's daily cycle precisely.
_LONG_ROW_COUNT = 672
# All of this many newest long rows are analysed.
_DENSE_ROW_COUNT = 200
# Of the older ones, one in this many is enough to resolve a daily cycle.
_SPARSE_ROW_STRIDE = 8
# Stored or backfilled rows are evaluated this many at a time, as if they had just arrived.
_CATCH_UP_ROWS = 6
# The number of short rows in which the model absorbs a link-wide change.
SETTLING_ROWS = 30


class Candidate(NamedTuple):
    """A sensor that has departed since the second `start`. `is_shared` says that many have."""

    address: int
    start: int
    is_shared: bool
    # The levels from before a slow departure, by column.
    levels: FloatArray | None = None
    change: float = 0.0
    # Set if the model lacks the sensor, or if its neighbours have moved alike.
    reference: Reference | None = None
    # Whether the short-term model has found it, which a link-wide change unsettles.
    is_sudden: bool = True


class SensorGroup:
    """Finds the sensors that depart from the group, and builds and evaluates their references.

    `newest_row` is the short row up to which the group has been evaluated. `sensors` has each
    column's newest installation, and `columns` all addresses. `dropped_references` collects the
    last references of the sensors that the model has dropped.
    """

    def __init__(self, series: Sequence[Series], interval: int) -> None:
        self.sensors = [each[-1] for each in series]
        self.installations = GroupInstallations(series, interval)
        self.columns, self._steps = self.installations.columns, self.installations.max_steps
        self.dropped_references: list[Reference] = []
        self._instrument_ids = np.zeros(len(series), np.int64)
        sensors, limits = self.sensors, INDEX_LIMIT * self._steps
        self.short, self.long = self.tables = tuple(
            MeanTable(math.ceil(seconds / interval) * interval, interval, capacity, limits)
            for seconds, capacity in (
                (SHORT_ROW_SECONDS, _SHORT_ROW_COUNT),
                (_LONG_ROW_SECONDS, _LONG_ROW_COUNT),
            )
        )
        self.newest_row = self._analyzed_row = -NO_ONSET
        self._positions = np.array([sensor.position or (np.nan,) * 3 for sensor in sensors])
        self.detector = SuddenDetector(_SHORT_ROW_COUNT, self._steps)
        self._analysis: TrendAnalysis | None = None
        self.set_departures([])

    def get_end(self) -> int:
        """Return the second at which `newest_row` ends."""
        return (self.newest_row + 1) * self.short.row_seconds

    def set_departures(self, departures: Sequence[Departure]) -> None:
        """Learn nothing from the group's `departures`, nor from the time before an acceptance."""
        short_ranges, long_ranges = [], []
        for each in departures:
            column, end = self.columns[each.address], NO_ONSET if each.end is None else each.end
            if not each.is_link_wide:
                short_ranges.append((column, -NO_ONSET if each.acceptance else each.start, end))
            elif each.end is None or each.acceptance:
                if each.acceptance:
                    long_ranges.append((column, end - 1, end))
                # The new behaviour is learned at once, so that it hides no later departure.
                end = each.start + SETTLING_ROWS * self.short.row_seconds
            long_ranges.append((column, each.start, max(end, each.reported_at)))
        self._short_ranges = np.array(short_ranges, np.int64).reshape(-1, 3)
        self._long_ranges = np.array(long_ranges, np.int64).reshape(-1, 3)

    def advance_rows(self, newest_row: int) -> Iterator[list[Candidate]]:
        """Evaluate the new means, and yield the candidates after each step toward `newest_row`."""
        slots = self.short.list_slots()
        rows = self.short.rows[slots]
        first, last = rows.searchsorted([self.newest_row, newest_row], "right").tolist()
        for end in range(first + _CATCH_UP_ROWS, last, _CATCH_UP_ROWS):
            yield from self._evaluate_window(Window(slots[:end], rows[:end]), int(rows[end - 1]))
        yield from self._evaluate_window(Window(slots, rows), max(newest_row, self.newest_row))
        yield self._find_slow_candidates()

    def build_reference(
        self, candidate: Candidate, baseline: Baseline | None = None
    ) -> Reference | None:
        """Return a sensor's reference from `baseline` or the present one, if that includes it."""
        baseline, column = baseline or self.detector.baseline, self.columns[candidate.address]
        if baseline is None:
            return None
        levels, second = candidate.levels, candidate.start
        if levels is None:
            levels = baseline.levels
            second = int(baseline.level_rows[column] * self.short.row_seconds)
        loadings, wanders = self._combine_models(baseline)
        # Neighbours are the sensors that behave most alike, and among equals the nearest ones.
        distances = ((loadings - loadings[column]) ** 2).sum(axis=1) + baseline.scales**2
        offsets = np.linalg.norm(self._positions - self._positions[column], axis=1)
        order = np.lexsort((offsets, np.rint(np.log2(distances / distances[column]))))
        is_eligible = np.isfinite(levels + baseline.levels)
        if not is_eligible[column]:
            return None
        is_eligible &= self.detector.onsets == NO_ONSET
        is_eligible[self._short_ranges[self._short_ranges[:, 2] == NO_ONSET, 0]] = False
        is_eligible[column] = False
        neighbour_count = MAX_NEIGHBOURS if baseline.loadings.shape[1] else 0
        members = [column, *order[is_eligible[order]][:neighbour_count].tolist()]
        loadings, scales = loadings[members], baseline.scales[members]
        loadings = loadings @ compute_components(loadings.T / scales, len(members))
        loadings = loadings[:, np.linalg.norm(loadings.T / scales, axis=1) > 1]
        return Reference(
            second,
            tuple(self.sensors[member].address for member in members),
            tuple(levels[members].tolist()),
            tuple(scales.tolist()),
            tuple(wanders[members].tolist()),
            loadings.astype("<f4").tobytes(),
        )

    def is_replaced_since(self, address: int, second: int) -> bool:
        """Return whether another instrument than at `second` now provides a sensor's series."""
        column = self.columns[address]
        ids = self.installations.compute_instrument_ids(np.array([second]), 1)
        return bool(self._instrument_ids[column] > ids[0, column])

    def adapt_reference(self, reference: Reference, max_tolerance: float = math.inf) -> Reference:
        """Return a frozen reference for the present error bounds and neighbours.

        If too few neighbours report, the others are left out, as far as `max_tolerance` allows.
        """
        columns = self._find_columns(reference)
        min_scales = np.where(columns >= 0, MIN_SCALE_STEPS * self._steps[columns], 0.0)
        scales = tuple(np.maximum(reference.scales, min_scales).tolist())
        reference = replace(reference, scales=scales)
        is_reporting = np.isfinite(self.read_means(reference, -NO_ONSET)[1]).sum(axis=0) > 0
        if 1 < np.count_nonzero(is_reporting) <= MIN_GROUP_SIZE:
            reduced = reference.select_members(is_reporting)
            if reduced.compute_tolerance() <= max_tolerance:
                return reduced
        return reference

    def read_means(
        self, reference: Reference, start: int, row_count: int = RETURN_ROWS
    ) -> tuple[FloatArray, FloatArray]:
        """Return the seconds and [rows, addresses] of a sensor's newest short rows from `start`.

        A neighbour has no mean once it has been replaced, because its level no longer applies.
        """
        columns, table, slots = self._find_columns(reference), self.short, self.short.list_slots()
        slots = slots[table.rows[slots] >= start // table.row_seconds]
        slots = slots[~np.isnan(table.compute_means(slots, columns[0]))][-2 * row_count :]
        rows = np.r_[reference.second // table.row_seconds, table.rows[slots]]
        ids = self.installations.compute_instrument_ids(rows, table.row_seconds)[:, columns]
        is_comparable = (columns >= 0) & (ids[1:] == ids[0])
        is_comparable[:, 0] = True
        values = np.where(is_comparable, table.compute_means(slots[:, None], columns), np.nan)
        # Only the rows with nearly all the neighbours that still report give a precise residual.
        counts = np.isfinite(values).sum(axis=1)
        is_complete = 4 * counts >= 3 * counts[-2 * RETURN_ROWS :].max(initial=0)
        seconds = (table.rows[slots[is_complete]] + 0.5) * table.row_seconds
        return seconds[-row_count:], values[is_complete][-row_count:]

    def compute_residuals(self, reference: Reference, start: int) -> FloatArray:
        """Return the residuals of the newest short rows from second `start`."""
        residuals = reference.compare_values(*self.read_means(reference, start)).residuals
        return residuals[~np.isnan(residuals)]

    def _find_columns(self, reference: Reference) -> IntArray:
        """Return the column of each address of `reference`, or -1 for one outside the group."""
        return np.array([self.columns.get(address, -1) for address in reference.addresses])

    def _evaluate_window(self, window: Window, newest_row: int) -> Iterator[list[Candidate]]:
        """Yield the candidates. The first precede learning, so that no departure is learned."""
        detector = self.detector
        has_advanced = newest_row // _CATCH_UP_ROWS > self.newest_row // _CATCH_UP_ROWS
        self.newest_row = newest_row
        if self.installations.has_changes:
            self._follow_installations(int(window.rows.max(initial=newest_row)))
        slots = window.slots[self.short.is_modified[window.slots]]
        self.short.is_modified[slots] = False
        modified = Window(slots, self.short.rows[slots])
        detector.evaluate_rows(window, modified, self._compute_learnable_means(slots), newest_row)
        yield self._list_sudden_candidates()
        if detector.is_update_due(newest_row):
            baseline, was_judged = detector.baseline, detector.is_judged.copy()
            values = self._compute_learnable_means(np.arange(self.short.capacity))
            detector.update_model(window, values, newest_row)
            for column in np.flatnonzero(was_judged & ~detector.is_judged).tolist():
                candidate = Candidate(self.sensors[column].address, 0, False)
                if reference := self.build_reference(candidate, baseline):
                    self.dropped_references.append(reference)
            yield self._list_sudden_candidates()
        if has_advanced and (row := detector.find_common_shift(window, newest_row)) is not None:
            past = self._compute_learnable_means(window.slots[window.rows < row])
            yield self._list_shifted_candidates(past, row)

    def _follow_installations(self, row: int) -> None:
        """Apply the changes of device up to `row`. A replacing instrument is learned anew."""
        table = self.short
        ids = self.installations.compute_instrument_ids(np.array([row]), table.row_seconds)[0]
        for column in np.flatnonzero(ids > self._instrument_ids).tolist():
            self.detector.forget_sensor(column)
        self._instrument_ids = np.maximum(ids, self._instrument_ids)
        self._steps = self._compute_steps(table, row)
        self.detector.set_steps(self._steps)

    def _compute_steps(self, table: MeanTable, row: int) -> FloatArray:
        """Return each column's largest quantizer step in the rows of `table` up to `row`."""
        end = (row + 1) * table.row_seconds
        return self.installations.compute_steps(end - table.capacity * table.row_seconds, end)

    def _compute_learnable_means(self, slots: IntArray) -> FloatArray:
        """Return the short means of `slots`, without departures and replaced instruments."""
        table = self.short
        values = table.compute_learnable_means(slots, self._short_ranges)
        if self.installations.has_changes and self._instrument_ids.any():
            ids = self.installations.compute_instrument_ids(table.rows[slots], table.row_seconds)
            values[ids != self._instrument_ids] = np.nan
        return values

    def _list_sudden_candidates(self) -> list[Candidate]:
        if not self.detector.has_onsets:
            return []
        candidates = self._list_candidates(self.detector.onsets, is_shared=False)
        if self.detector.disturbed_row > self.newest_row - GUARD_ROWS:
            candidates += self._list_candidates(self.detector.shared_onsets, is_shared=True)
        return candidates

    def _list_shifted_candidates(self, past: FloatArray, row: int) -> list[Candidate]:
        """Return every judged sensor, with its own `past` values as its reference."""
        start, candidates = row * self.short.row_seconds, []
        has_past = np.isfinite(past).any(axis=0)
        for column in np.flatnonzero(self.detector.is_judged & has_past).tolist():
            lower, level, upper = np.nanpercentile(past[:, column], [16, 50, 84]).tolist()
            address, scale = self.sensors[column].address, (upper - lower) / 2
            scale = max(scale, float(self._steps[column]))
            reference = Reference(start, (address,), (level,), (scale,), (0.0,), b"")
            candidates.append(Candidate(address, start, True, reference=reference))
        return candidates

    def _list_candidates(self, onsets: IntArray, *, is_shared: bool) -> list[Candidate]:
        row_seconds = self.short.row_seconds
        return [
            Candidate(self.sensors[column].address, int(onsets[column]) * row_seconds, is_shared)
            for column in np.flatnonzero(onsets != NO_ONSET).tolist()
        ]

    def _find_slow_candidates(self) -> list[Candidate]:
        table = self.long
        end_row = (self.newest_row - GUARD_ROWS) * self.short.row_seconds // table.row_seconds
        if end_row <= self._analyzed_row:
            return []
        self._analyzed_row, slots = end_row, table.list_slots()
        slots = slots[table.rows[slots] < end_row]
        means = table.compute_means(slots)
        counts = np.isfinite(means).sum(axis=1)
        is_excluded = _mark_ranges(table, self._long_ranges)[slots]
        is_used = 2 * counts > counts[-GUARD_ROWS:].max(initial=0)
        ages = end_row - table.rows[slots]
        is_used &= (ages <= _DENSE_ROW_COUNT) | (table.rows[slots] % _SPARSE_ROW_STRIDE == 0)
        values = np.where(is_excluded, np.nan, means)[is_used]
        rows, segments = table.rows[slots][is_used], is_excluded.cumsum(axis=0)[is_used]
        segments += self.installations.compute_instrument_ids(rows, table.row_seconds)
        self._analysis = analyze_trends(rows, values, segments, self._compute_steps(table, end_row))
        candidates = []
        for column, trend in self._analysis.trends.items() if self._analysis else ():
            # The anchor is the sensor's last mean before the window, or else its first one in it.
            is_comparable = segments[:, column] == segments[-1, column]
            indices = np.flatnonzero(is_comparable & ~np.isnan(values[:, column]))
            index = indices[max(int(indices.searchsorted(trend.anchor_index, "right")) - 1, 0)]
            address, start = self.sensors[column].address, (rows[index] + 0.5) * table.row_seconds
            if not self.is_replaced_since(address, int(start)):
                fields = address, int(start), trend.is_shared, values[index], trend.change
                candidates.append(Candidate(*fields, is_sudden=False))
        return candidates

    def _combine_models(self, baseline: Baseline) -> tuple[FloatArray, FloatArray]:
        """Return the loadings of the fast and the slow factors, and the wander in one second."""
        # Until the wander has been measured, all of a short-term residual may be wander.
        wanders = baseline.scales / math.sqrt(LEVEL_AGE_ROWS * self.short.row_seconds)
        if self._analysis is None or not baseline.loadings.shape[1]:
            return baseline.loadings, wanders
        measured = self._analysis.wanders / math.sqrt(self.long.row_seconds)
        loadings = np.hstack([baseline.loadings, np.nan_to_num(self._analysis.loadings)])
        return loadings, np.where(np.isnan(measured), wanders, measured)


def _mark_ranges(table: MeanTable, ranges: IntArray) -> BoolArray:
    """Return which cells overlap `ranges`, each row of which is a column, a start and an end."""
    columns, starts, ends = ranges.T
    rows, is_marked = table.rows[:, None], np.zeros(table.shape, np.bool_)
    slots, indices = np.nonzero(
        (rows >= starts // table.row_seconds) & (rows <= (ends - 1) // table.row_seconds)
    )
    is_marked[slots, columns[indices]] = True
    return is_marked
