"""The drift state machine of one link."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import FloatArray
from rokstad.drift.factors import MIN_GROUP_SIZE, OUTLIER_SCORE, count_tolerated_outliers
from rokstad.drift.group import SETTLING_ROWS, Candidate, SensorGroup
from rokstad.drift.intake import BlockIntake
from rokstad.drift.reference import RETURN_ROWS, Reference
from rokstad.drift.state import Acceptance, Departure
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Record
from rokstad.storage.coverage import Coverage, SensorRange
from rokstad.storage.store import Store

# Departures are compared with their references after this many short rows.
_REVIEW_ROWS = 6
# A departure's magnitude is written again once it has grown by this ratio.
_MAGNITUDE_RATIO = 1.5
# The reference, which has fewer neighbours, must show this fraction of a slow departure.
_CONFIRMED_FRACTION = 1 / 3
# A new owner judges this many stored short rows again. Its predecessor has judged the older ones.
_REJUDGED_ROWS = 90


class DriftMonitor:
    """Maintains the `departures` of a link's sensors. A change replaces that list.

    `residuals` has the recent mean residual of the departed sensors, by address.
    """

    def __init__(self, sensors: Sequence[SensorInfo], departures: Iterable[Departure] = ()) -> None:
        members = defaultdict(list)
        for sensor in sensors:
            if sensor.valid_until is None:
                members[sensor.kind, sensor.interval_seconds].append(sensor)
        self._groups = [SensorGroup(each) for each in members.values()]
        self._group_of = {address: group for group in self._groups for address in group.columns}
        self._intake = BlockIntake(self._groups)
        self.residuals: dict[int, float] = {}
        self._scores: dict[int, float] = {}
        self._set_departures([each for each in departures if each.address in self._group_of])

    def load_history(self, store: Store, covered: Coverage) -> None:
        """Learn from the `covered` ranges of `store`. Call it before receiving any record."""
        self._intake.load_means(store, covered)
        for group in self._groups:
            if (newest_row := self._intake.find_newest_row(group)) is not None:
                self._evaluate_group(group, newest_row, newest_row - _REJUDGED_ROWS)

    def find_missing_ranges(self, covered: Coverage) -> list[SensorRange]:
        """Return the address, start and end of each useful part of `covered` not yet received."""
        return self._intake.find_missing_ranges(covered)

    def receive_records(self, records: Iterable[Record]) -> None:
        """Queue the blocks among `records`, and evaluate once they span a short row."""
        if self._intake.queue_blocks(records):
            self.evaluate_blocks()

    def evaluate_blocks(self) -> None:
        """Evaluate the queued blocks, which may overlap and come in any order."""
        for group in self._intake.flush_blocks():
            if (newest_row := self._intake.find_newest_row(group)) is not None:
                self._evaluate_group(group, newest_row, group.newest_row)

    def accept_departures(
        self, addresses: Collection[int], acceptance: Acceptance, *, is_link_wide_only: bool
    ) -> list[Departure]:
        """End the active departures of `addresses`, whose behaviour is then learned anew."""
        accepted = {}
        for (address, is_link_wide), departure in self._active.items():
            if address in addresses and (is_link_wide or not is_link_wide_only):
                end = max(self._intake.get_end(address), departure.reported_at)
                accepted[departure] = replace(
                    departure, reference=None, end=end, acceptance=acceptance
                )
                if not is_link_wide:
                    group = self._group_of[address]
                    group.detector.forget_sensor(group.columns[address])
        if accepted:
            self._set_departures([accepted.get(each, each) for each in self.departures])
        return list(accepted.values())

    def get_score(self, address: int) -> float | None:
        """Return a sensor's recent RMS residual in standard deviations, if it is being judged."""
        if (address, False) in self._active or (group := self._group_of.get(address)) is None:
            return self._scores.get(address)
        score = float(group.detector.scores[group.columns[address]])
        return None if np.isnan(score) else score

    def get_reference(self, address: int) -> Reference | None:
        """Return the frozen reference of a departed sensor, or else its present one."""
        if departure := self._active.get((address, False)) or self._active.get((address, True)):
            return departure.reference
        group = self._group_of.get(address)
        if group is None or not group.detector.is_judged[group.columns[address]]:
            return None
        return group.build_reference(Candidate(address, 0, False))

    def _set_departures(self, departures: list[Departure]) -> None:
        self.departures = departures
        self._active = {
            (each.address, each.is_link_wide): each for each in departures if each.end is None
        }
        for group in self._groups:
            group.set_departures([each for each in departures if each.address in group.columns])

    def _evaluate_group(self, group: SensorGroup, newest_row: int, first_judged_row: int) -> None:
        previous_row = group.newest_row
        for candidates in group.advance_rows(newest_row):
            if candidates and group.newest_row >= first_judged_row:
                self._add_departures(group, candidates)
        if self.departures and newest_row // _REVIEW_ROWS > previous_row // _REVIEW_ROWS:
            # A link-wide change has many references, so it is reviewed and rewritten less often.
            is_due = newest_row // RETURN_ROWS > previous_row // RETURN_ROWS
            self._review_departures(group, includes_link_wide=is_due)

    def _add_departures(self, group: SensorGroup, candidates: list[Candidate]) -> None:
        row_seconds = group.short.row_seconds
        settled_at = max(
            (each.detector.disturbed_row + SETTLING_ROWS) * row_seconds
            for each in self._groups
            if each.short.row_seconds == row_seconds
        )
        added: dict[tuple[int, bool], Departure] = {}
        # A change that spreads to more sensors than this is link-wide, however slowly it spreads.
        allowance = max(count_tolerated_outliers(len(group.sensors)), MIN_GROUP_SIZE)
        allowance -= sum((address, False) in self._active for address in group.columns)
        for candidate in candidates:
            is_unsettled = candidate.levels is None and candidate.start < settled_at
            key = candidate.address, candidate.is_shared or is_unsettled or allowance <= 0
            if key in added or key in self._active or (candidate.address, False) in self._active:
                continue
            if self._is_known_change(candidate, SETTLING_ROWS * row_seconds, is_link_wide=key[1]):
                continue
            if (reference := candidate.reference or group.build_reference(candidate)) is None:
                continue
            residuals = group.compute_residuals(reference, candidate.start)
            # The long rows lag, so the newest readings must confirm a slow departure.
            if candidate.change and not (
                residuals.size and np.median(residuals) / candidate.change > _CONFIRMED_FRACTION
            ):
                continue
            magnitude = _compute_rms(residuals)
            allowance -= not key[1]
            added[key] = Departure(
                candidate.address, candidate.start, group.get_end(), key[1], magnitude, reference
            )
        if added:
            self._set_departures([*self.departures, *added.values()])
            for departure in added.values():
                self._measure_departure(group, departure)
                if not departure.is_link_wide:
                    slots = group.short.rows >= departure.start // row_seconds
                    group.detector.forget_cells(slots, group.columns[departure.address])

    def _is_known_change(
        self, candidate: Candidate, settling_seconds: int, *, is_link_wide: bool
    ) -> bool:
        """Return whether a sudden `candidate` is part of a link-wide change already handled."""
        members = [each for each in self.departures if each.is_link_wide]
        ends = [each.reported_at for each in members if each.address == candidate.address]
        if is_link_wide:
            ends += (
                max(each.end, each.start + settling_seconds)
                for each in members
                if each.end is not None and (each.acceptance or each.address == candidate.address)
            )
        return candidate.levels is None and any(candidate.start < end for end in ends)

    def _review_departures(self, group: SensorGroup, *, includes_link_wide: bool) -> None:
        """End the departures that have returned, and drop those that the history has left."""
        second, reviewed = group.get_end(), []
        horizon = second - group.long.capacity * group.long.row_seconds
        for each in self.departures:
            if each.address not in group.columns or (each.is_link_wide and not includes_link_wide):
                reviewed.append(each)
            elif each.reference:
                residuals = self._measure_departure(group, each)
                if each.reference.has_returned(residuals, second, each.magnitude):
                    reviewed.append(replace(each, reference=None, end=second))
                elif (magnitude := _compute_rms(residuals)) > _MAGNITUDE_RATIO * each.magnitude:
                    reviewed.append(replace(each, magnitude=magnitude))
                else:
                    reviewed.append(each)
            elif each.end is None or each.end > horizon:
                reviewed.append(each)
        if reviewed != self.departures:
            self._set_departures(reviewed)

    def _measure_departure(self, group: SensorGroup, departure: Departure) -> FloatArray:
        """Return the newest residuals of an active departure, and update its sensor's status."""
        assert departure.reference is not None
        residuals = group.compute_residuals(departure.reference, departure.start)
        is_shown = self._active.get((departure.address, False), departure) is departure
        if is_shown and (newest := residuals[-_REVIEW_ROWS:]).size:
            scale = departure.reference.compute_tolerance() / OUTLIER_SCORE
            self.residuals[departure.address] = float(newest.mean())
            self._scores[departure.address] = _compute_rms(newest) / scale
        return residuals


def _compute_rms(values: FloatArray) -> float:
    return float(np.sqrt(values @ values / max(len(values), 1)))
