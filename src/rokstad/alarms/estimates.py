"""Occurrences that an envelope has shown before their readings arrive.

An envelope has no time for its extremes, so its occurrence is an *estimate* that spans all its
unevaluated seconds. The first real excursion that may be the same occurrence takes its place.
Estimates never enter the evaluated ranges or their boundaries, so the final state is that of the
readings alone.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.excursions import (
    Excursion,
    Signal,
    classify_values,
    join_following_reading,
)
from rokstad.alarms.model import Alarm, Estimate, Sample, Trigger
from rokstad.alarms.table import AlarmTable
from rokstad.arrays import FloatArray
from rokstad.protocol.records import Envelope
from rokstad.protocol.seconds import MAX_SECOND


def add_estimate(
    table: AlarmTable,
    trigger: Trigger,
    envelope: Envelope,
    values: FloatArray,
    *,
    start: int,
    now: float,
) -> None:
    """Raise an occurrence from second `start`, unless a known one can explain `envelope`.

    `values` are its minimum, maximum and last value, with NaN for an invalid one. The last one has
    been evaluated as a reading.
    """
    address, last_second = envelope.stream_id, envelope.last_second
    signal = classify_values(trigger, start, values)
    if signal.is_raising[-1] or not signal.is_raising.any():
        return
    end = last_second if signal.is_decisive[-1] else MAX_SECOND
    alarms = table.list_alarms(address, trigger.condition)
    if envelope.start < table.get_forgotten_end(address, trigger.condition) or any(
        each.started_at <= end and envelope.start < _get_latest_end(each) for each in alarms
    ):
        return
    value = float(values[np.nanargmax(trigger.compute_level(values))])
    # The peak has its latest possible time, because the earliest of two equal peaks stands.
    first, peak = Sample(start, value), Sample(last_second - 1, value)
    excursions = [Excursion(first, peak, last_second, Estimate(start, last_second, end))]
    if alarms and alarms[-1].started_at > end:
        following = Sample(last_second)
        table.apply_late_excursions(
            address, trigger, excursions, is_continued=False, following=following, now=now
        )
    else:
        table.apply_newest_excursions(address, trigger, excursions, now=now)


def bound_estimates(table: AlarmTable, alarms: Sequence[Alarm], signal: Signal) -> None:
    """Let no estimate of `alarms` last beyond a later reading of `signal` that clears."""
    seconds = (signal.start + np.flatnonzero(signal.is_decisive & ~signal.is_raising)).tolist()
    for alarm in alarms:
        estimates = tuple(
            replace(each, end=min([each.end, *(s for s in seconds if s >= each.last_second)]))
            for each in alarm.estimates
        )
        table.put_alarm(replace(alarm, estimates=estimates))


def replace_estimate(
    table: AlarmTable,
    address: int,
    trigger: Trigger,
    excursions: Sequence[Excursion],
    following: Sample | None,
    *,
    now: float,
) -> bool:
    """Apply the new `excursions` if they concern an estimate, and return whether they did.

    `following` is the first decisive reading after them.
    """
    if following and following.value is not None:
        return False  # An estimate would be followed by a reading that clears.
    joined = join_following_reading(excursions, following) if following else excursions
    alarms = table.list_alarms(address, trigger.condition)
    estimates = [(alarm, each) for alarm in alarms for each in alarm.estimates]
    for alarm, estimate in estimates:
        if any(
            each.first.second < estimate.end and estimate.start < (each.end or MAX_SECOND)
            for each in joined
        ):
            table.replace_estimate(alarm, estimate, trigger, joined, now=now)
            return True
    starts = (each.start for _, each in estimates if each.start > excursions[-1].first.second)
    if following is None and (start := min(starts, default=None)) is not None:
        table.apply_late_excursions(
            address, trigger, excursions, is_continued=False, following=Sample(start), now=now
        )
        return True
    return False


def _get_latest_end(alarm: Alarm) -> int:
    return max([alarm.cleared_at or MAX_SECOND, *(each.end for each in alarm.estimates)])
