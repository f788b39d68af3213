"""Threshold comparison with hysteresis."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from rokstad.alarms.boundaries import Boundary
from rokstad.alarms.model import Estimate, Sample, Trigger
from rokstad.alarms.triggers import HYSTERESIS_BOUNDS
from rokstad.arrays import BoolArray, FloatArray


class Excursion(msgspec.Struct, frozen=True):
    """The seconds from `first.second` until `end` in which a condition held.

    `end` is None if the condition still holds after the last value.
    """

    first: Sample
    peak: Sample
    end: int | None = None
    estimate: Estimate | None = None


class Signal(NamedTuple):
    """Values from second `start`, which of them raise a condition, and which raise or clear it."""

    start: int
    values: FloatArray
    is_raising: BoolArray
    is_decisive: BoolArray


def classify_values(
    trigger: Trigger, start: int, values: FloatArray, bounds: FloatArray | None = None
) -> Signal:
    """Compare `values` with the limit of `trigger`. NaN neither raises nor clears.

    A computed value raises if the limit is within its bound. Like the default hysteresis of a
    radio sensor, it clears at `HYSTERESIS_BOUNDS` bounds from the limit, or near 0.
    """
    levels = trigger.compute_level(values)
    clear_level: FloatArray | float = trigger.clear_level
    if bounds is not None:
        max_margin = trigger.raise_level / 4 if trigger.raise_level > 0 else np.inf
        margins = np.minimum((HYSTERESIS_BOUNDS - 1) * bounds, max_margin)
        levels = levels + bounds
        clear_level = np.minimum(clear_level + bounds, trigger.raise_level - margins)
    is_raising = levels >= trigger.raise_level
    return Signal(start, values, is_raising, is_raising | (levels < clear_level))


def find_boundary(signal: Signal) -> Boundary | None:
    """Return the boundary of `signal`, or None if none of its values is decisive."""
    start, values, is_raising, is_decisive = signal
    (indices,) = is_decisive.nonzero()
    if not indices.size:
        return None
    index = int(indices[0])
    first = Sample(start + index, float(values[index]) if is_raising[index] else None)
    return Boundary(first, bool(is_raising[indices[-1]]))


def find_excursions(trigger: Trigger, signal: Signal, *, is_active: bool) -> list[Excursion]:
    """Return the excursions of `signal`.

    If `is_active`, the first is the continuation of the preceding one; it may be empty, and then
    has no value.
    """
    start, values, is_raising, is_decisive = signal
    if not is_active and not is_raising.any():
        return []
    (decisive_indices,) = is_decisive.nonzero()
    is_transition = np.diff(is_raising[decisive_indices], prepend=is_active)
    edges: list[int] = [0] * is_active + decisive_indices[is_transition].tolist() + [values.size]
    levels = np.fmax(trigger.compute_level(values), -np.inf)

    def get_sample(index: int, last: int) -> Sample:
        has_value = index < last and not np.isnan(values[index])
        return Sample(start + index, float(values[index]) if has_value else None)

    excursions = []
    for first, last in zip(edges[::2], edges[1::2], strict=False):
        peak_index = first + int(np.argmax(levels[first:last])) if first < last else first
        end = start + last if last < values.size else None
        excursions.append(Excursion(get_sample(first, last), get_sample(peak_index, last), end))
    return excursions


def join_following_reading(excursions: Sequence[Excursion], following: Sample) -> list[Excursion]:
    """Return `excursions` as if the decisive reading `following` were appended to their values."""
    *earlier, last = excursions
    if last.end is None and following.value is None:
        return [*earlier, Excursion(last.first, last.peak, following.second)]
    if last.end is not None and following.value is not None:
        return [*excursions, Excursion(following, following)]
    return list(excursions)
