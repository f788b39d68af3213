"""The persistence time of a rule, for readings that arrive in any order.

A *run* is a range of evaluated seconds with no reading that clears the condition. Its raising
readings are hidden from the alarm table until those from the first to the last stand for enough
seconds. The alarm then starts at the first, as it does with no persistence time.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from rokstad.alarms.excursions import Excursion, Signal
from rokstad.alarms.model import Sample, Trigger
from rokstad.protocol.ranges import Range, find_gaps


class Run(msgspec.Struct, frozen=True, array_like=True):
    """The seconds `[start, end)`. `samples` has the first, peak and last raising reading."""

    start: int
    end: int
    samples: tuple[Sample, Sample, Sample] | None = None
    is_raised: bool = False
    # The seconds that its readings stand for: those before the first raising one, those up to and
    # including the last raising one, and all. Checkpoints before version 4 have None.
    durations: tuple[int, int, int] | None = None


class Persistence(NamedTuple):
    """The persistence time of `trigger`, for readings that each stand for `interval_seconds`.

    A reading that has not arrived may clear the condition, so a run spans no gap but the
    `empty_ranges`, for which no block will arrive.
    """

    trigger: Trigger
    interval_seconds: int
    empty_ranges: Sequence[Range]

    def filter_signal(
        self, signal: Signal, runs: list[Run], evaluated: Sequence[Range]
    ) -> tuple[Signal, list[Run]]:
        """Return `signal` without the readings of runs that are too short, and the other runs.

        `signal` has just been added to `evaluated`. `runs` holds those next to a gap, and is
        updated in place.
        """
        start, values, is_raising, is_decisive = signal
        merged: list[Run] = []
        # A replaced device can have delivered seconds that its successor delivers too.
        earlier = [part for run in runs for part in _exclude_range(run, start, start + values.size)]
        for run in sorted([*earlier, *self._split_signal(signal)], key=lambda run: run.start):
            is_adjacent = merged and not find_gaps(self.empty_ranges, merged[-1].end, run.start)
            merged.append(self._join_runs(merged.pop(), run) if is_adjacent else run)
        marked = list(self._mark_runs(merged, start, start + values.size))
        runs[:] = [run for run in marked if find_gaps(evaluated, run.start - 1, run.end + 1)]
        is_clearing, is_shown, values = is_decisive & ~is_raising, is_raising & False, values.copy()
        raised = [run for run in marked if run.is_raised]
        for run in raised:
            part = slice(max(run.start - start, 0), max(run.end - start, 0))
            is_shown[part] = is_raising[part]
            if run.samples and not is_shown[part].any():
                # These seconds can have joined two runs, so they stand in with the run's peak.
                is_shown[part], values[part] = True, run.samples[1].value
        # A hidden reading is no peak of an earlier occurrence, which a gap may yet end.
        values[is_raising & ~is_shown] = np.nan
        return Signal(start, values, is_shown, is_shown | is_clearing), raised

    def _split_signal(self, signal: Signal) -> Iterator[Run]:
        start, values, is_raising, is_decisive = signal
        clearing_indices = np.flatnonzero(is_decisive & ~is_raising).tolist()
        for before, after in pairwise([-1, *clearing_indices, values.size]):
            if (first := before + 1) == after:
                continue
            totals = np.cumsum(~np.isnan(values[first:after])) * self.interval_seconds
            run = Run(start + first, start + after, durations=(0, 0, int(totals[-1])))
            if (indices := first + np.flatnonzero(is_raising[first:after])).size:
                peak_index = indices[np.argmax(self.trigger.compute_level(values[indices]))]
                head, peak, tail = (
                    Sample(start + int(index), float(values[index]))
                    for index in (indices[0], peak_index, indices[-1])
                )
                before_head = int(totals[indices[0] - first]) - self.interval_seconds
                durations = before_head, int(totals[indices[-1] - first]), int(totals[-1])
                run = replace(run, samples=(head, peak, tail), durations=durations)
            yield run

    def _join_runs(self, earlier: Run, later: Run) -> Run:
        samples = earlier.samples or later.samples
        if earlier.samples and later.samples:
            peak = self.trigger.select_peak(earlier.samples[1], later.samples[1])
            samples = earlier.samples[0], peak, later.samples[2]
        first, second = _get_durations(earlier), _get_durations(later)
        durations = (
            first[0] if earlier.samples else first[2] + second[0],
            first[2] + second[1] if later.samples else first[1],
            first[2] + second[2],
        )
        is_raised = earlier.is_raised or later.is_raised
        return Run(earlier.start, later.end, samples, is_raised, durations)

    def _mark_runs(self, runs: Sequence[Run], start: int, end: int) -> Iterator[Run]:
        """Yield `runs`, marking those that overlap `[start, end)` and have lasted long enough."""
        for run in runs:
            is_new = run.start < end and start < run.end
            yield replace(run, is_raised=True) if is_new and self._has_persisted(run) else run

    def _has_persisted(self, run: Run) -> bool:
        if run.samples is None:
            return False
        before_head, through_tail, _ = _get_durations(run)
        # Readings that are closer than their interval, beyond jitter, do not shorten the time.
        span = run.samples[2].second - run.samples[0].second + self.interval_seconds * 3 // 2
        return min(through_tail - before_head, span) >= self.trigger.persistence_seconds


def extend_excursions(excursions: Sequence[Excursion], runs: Sequence[Run]) -> list[Excursion]:
    """Return `excursions` with the first reading and the peak of the run that contains each."""

    def extend_excursion(excursion: Excursion) -> Excursion:
        for run in runs:
            if run.samples and run.start <= excursion.first.second < run.end:
                return Excursion(run.samples[0], run.samples[1], excursion.end)
        return excursion

    return list(map(extend_excursion, excursions))


def correct_following_reading(following: Sample, runs: Sequence[Run], end: int) -> Sample:
    """Replace the first shown reading after second `end` by a true one of the same run."""
    for run in runs:
        if run.samples and run.start <= following.second < run.end:
            # A later run is an occurrence of its own. Any other only has to be seen to continue.
            return run.samples[0] if run.start >= end else run.samples[2]
    return following


def _get_durations(run: Run) -> tuple[int, int, int]:
    """Return `run.durations`, or those of a reading in each second."""
    head, _, tail = run.samples or [Sample(run.start)] * 3
    spans = head.second - run.start, tail.second + 1 - run.start, run.end - run.start
    return run.durations or spans


def _exclude_range(run: Run, start: int, end: int) -> Iterator[Run]:
    """Yield `run`, or its part before `start` if it overlaps `[start, end)`."""
    if run.end <= start or end <= run.start:
        yield run
    elif run.samples and (run.is_raised or run.samples[0].second < start):
        before_head, through_tail, total = _get_durations(run)
        total = max(total - (run.end - start), before_head)
        durations = before_head, min(through_tail, total), total
        yield replace(run, start=min(run.start, start), end=start, durations=durations)
