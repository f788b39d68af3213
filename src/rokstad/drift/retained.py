"""The references that judge a sensor while its group's model has to learn it again.

The model spans half an hour, so it drops a sensor that is silent or departed for longer.
"""

from collections.abc import Iterable

import numpy as np

from rokstad.drift.factors import MIN_GROUP_SIZE
from rokstad.drift.group import Candidate, SensorGroup
from rokstad.drift.reference import Reference
from rokstad.drift.state import Departure, RetainedReference
from rokstad.drift.sudden import SCATTERED_OUTLIERS, VERDICT_ROWS

# A reference is released after this many newer rows, from which any new owner learns the sensor.
_RELEASE_ROWS = 120


class RetainedReferences:
    """`entries` has at most one reference per sensor, by its newest address."""

    def __init__(self, entries: Iterable[tuple[int, RetainedReference]]) -> None:
        self.entries = dict(entries)

    def retain_reference(self, address: int, reference: Reference, start: int, now: int) -> None:
        """Judge a sensor's rows from second `start` by `reference`, if that was learned later."""
        if address not in self.entries or reference.second > self.entries[address].retained_at:
            self.entries[address] = RetainedReference(reference, start, now)

    def review_reference(
        self, group: SensorGroup, address: int, departures: Iterable[Departure]
    ) -> Candidate | None:
        """Return the sensor's departure, if any. Release its reference once it has a verdict."""
        entry = self.entries[address]
        if group.is_replaced_since(address, entry.reference.second):
            del self.entries[address]
            return None
        reference = group.adapt_reference(omit_departed(group, entry.reference, departures))
        seconds, values = group.read_means(reference, entry.start, group.short.capacity)
        # Rows without a verdict count too, since the reference may have lost all its neighbours.
        is_learned = np.count_nonzero(seconds > entry.retained_at) >= _RELEASE_ROWS
        ratios = reference.compute_excess_ratios(seconds, values, group.short.row_seconds)
        seconds, is_outlier = seconds[~np.isnan(ratios)], ratios[~np.isnan(ratios)] > 1
        outlier_count = np.count_nonzero(is_outlier[-VERDICT_ROWS:])
        if outlier_count >= SCATTERED_OUTLIERS:
            del self.entries[address]
            start = int(seconds[is_outlier.argmax()] - group.short.row_seconds / 2)
            return Candidate(address, start, False, reference=reference, is_sudden=False)
        if is_learned and not outlier_count and group.detector.is_judged[group.columns[address]]:
            del self.entries[address]
        return None


def omit_departed(
    group: SensorGroup, reference: Reference, departures: Iterable[Departure]
) -> Reference:
    """Leave out the neighbours whose levels have changed since, if enough others remain."""
    departed = {
        group.columns.get(each.address)
        for each in departures
        if each.start > reference.second and (each.end is None or each.acceptance)
    }
    is_kept = [group.columns.get(each, -1) not in departed for each in reference.addresses[1:]]
    is_enough = sum(is_kept) >= MIN_GROUP_SIZE
    return reference.select_members(np.array([True, *is_kept])) if is_enough else reference
