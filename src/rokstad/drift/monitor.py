"""The drift state machine of one link."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import FloatArray
from rokstad.drift.factors import MIN_GROUP_SIZE, OUTLIER_SCORE, count_tolerated_outliers
from rokstad.drift.group import SETTLING_ROWS, Candidate, SensorGroup
from rokstad.drift.installations import group_series
from rokstad.drift.intake import BlockIntake
from rokstad.drift.reference import RETURN_ROWS, Reference
from rokstad.drift.retained import RetainedReferences, omit_departed
from rokstad.drift.state import Acceptance, Departure, RetainedReference
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Record
from rokstad.series.reads import SeriesStore
from rokstad.series.register import get_installed_range
from rokstad.storage.coverage import Coverage, SensorRange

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

    `residuals` has the recent mean residual of the departed sensors. Both identify a sensor by the
    address of its newest installation on the link, and the methods accept any of its addresses.
    """

    def __init__(
        self,
        sensors: Sequence[SensorInfo],
        departures: Iterable[Departure] = (),
        retained: Iterable[RetainedReference] = (),
    ) -> None:
        members, self._newest = defaultdict(list), dict[int, SensorInfo]()
        for series in group_series(sensors):
            self._newest.update((sensor.address, series[-1]) for sensor in series)
            for interval in dict.fromkeys(sensor.interval_seconds for sensor in series):
                members[series[-1].kind, interval].append(series)
        self._groups = [SensorGroup(series, interval) for (_, interval), series in members.items()]
        self._intake = BlockIntake(self._groups)
        self.residuals: dict[int, float] = {}
        self._scores: dict[int, float] = {}
        self._retained = RetainedReferences(
            (sensor.address, each)
            for each in retained
            if (sensor := self._newest.get(each.reference.addresses[0]))
        )
        self._set_departures(
            [
                replace(each, address=sensor.address)
                for each in departures
                if (sensor := self._newest.get(each.address))
            ]
        )

    def list_retained_references(self) -> list[RetainedReference]:
        """Return the references of the sensors that the model has dropped and not learned again."""
        return list(self._retained.entries.values())

    def drop_retired_sensors(self, second: int, has_moved: Callable[[SensorInfo], bool]) -> None:
        """Forget the sensors that are retired at `second`.

        The departure of one that `has_moved` to another link stays until it is accepted.
        """
        addresses = {address for address, _ in self._active} | self._retained.entries.keys()
        sensors = (self._newest[address] for address in addresses)
        retired = {
            each.address
            for each in sensors
            if get_installed_range(each)[1] <= second and not has_moved(each)
        }
        for address in retired:
            self._retained.entries.pop(address, None)
        if retired:
            self._set_departures([each for each in self.departures if each.address not in retired])

    def load_history(self, store: SeriesStore, covered: Coverage) -> None:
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

    def evaluate_blocks(self, records: Iterable[Record] = ()) -> None:
        """Evaluate the queued blocks and those of `records`, which may overlap, in any order."""
        self._intake.queue_blocks(records)
        for group in self._intake.flush_blocks():
            if (newest_row := self._intake.find_newest_row(group)) is not None:
                self._evaluate_group(group, newest_row, group.newest_row)

    def accept_departures(
        self, addresses: Collection[int], acceptance: Acceptance, *, is_link_wide_only: bool
    ) -> list[Departure]:
        """End the active departures of `addresses`, whose behaviour is then learned anew.

        Return them, or else the newest ones that an identical request has accepted before.
        """
        accepted = {}
        addresses = {self._newest[each].address for each in addresses if each in self._newest}
        newest = {(each.address, each.is_link_wide): each for each in self.departures}
        repeated, request = [], (acceptance.user, acceptance.comment)
        for (address, is_link_wide), departure in newest.items():
            if address not in addresses or (is_link_wide_only and not is_link_wide):
                continue
            if (earlier := departure.acceptance) and (earlier.user, earlier.comment) == request:
                repeated.append(departure)
            elif departure.end is None:
                group = self._find_group(address)
                end = max(self._intake.get_end(group, address), departure.reported_at)
                accepted[departure] = replace(
                    departure, reference=None, end=end, acceptance=acceptance
                )
                if not is_link_wide:
                    group.detector.forget_sensor(group.columns[address])
        if accepted:
            self._set_departures([accepted.get(each, each) for each in self.departures])
        return list(accepted.values()) or repeated

    def get_score(self, address: int) -> float | None:
        """Return a sensor's recent RMS residual in standard deviations, if it is being judged."""
        if (sensor := self._newest.get(address)) is None:
            return None
        if (sensor.address, False) in self._active:
            return self._scores.get(sensor.address)
        group = self._find_group(address)
        score = float(group.detector.scores[group.columns[address]])
        return None if np.isnan(score) else score

    def get_reference(self, address: int) -> Reference | None:
        """Return the frozen reference of a departed sensor, or else its present one."""
        if address not in self._newest:
            return None
        address = self._newest[address].address
        if departure := self._active.get((address, False)) or self._active.get((address, True)):
            return departure.reference
        group = self._find_group(address)
        if not group.detector.is_judged[group.columns[address]]:
            return None
        return group.build_reference(Candidate(address, 0, False))

    def _find_group(self, address: int) -> SensorGroup:
        """Return the group with a sensor's newest readings. Each of its intervals has a group."""
        groups = (group for group in self._groups if address in group.columns)
        return max(groups, key=lambda group: self._intake.get_end(group, address))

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
            while group.dropped_references:
                self._retain_reference(group, group.dropped_references.pop())
        if newest_row // _REVIEW_ROWS > previous_row // _REVIEW_ROWS:
            addresses = [each for each in self._retained.entries if self._find_group(each) is group]
            reviews = [
                self._retained.review_reference(group, address, self.departures)
                for address in addresses
            ]
            if candidates := [candidate for candidate in reviews if candidate]:
                self._add_departures(group, candidates)
            # A link-wide change has many references, so it is reviewed and rewritten less often.
            is_due = newest_row // RETURN_ROWS > previous_row // RETURN_ROWS
            self._review_departures(group, includes_link_wide=is_due)
            if is_due:
                self._name_displaced_sensors(group)

    def _retain_reference(self, group: SensorGroup, reference: Reference) -> None:
        """Keep the reference of a sensor that the model has dropped, unless it has departed."""
        address = reference.addresses[0]
        if (address, False) not in self._active:
            ends = [
                each.end or each.reported_at for each in self.departures if each.address == address
            ]
            start = max([reference.second, *ends])
            self._retained.retain_reference(address, reference, start, group.get_end())

    def _add_departures(self, group: SensorGroup, candidates: list[Candidate]) -> None:
        row_seconds = group.short.row_seconds
        settled_at = max(
            (each.detector.disturbed_row + SETTLING_ROWS) * row_seconds
            for each in self._groups
            if each.short.row_seconds == row_seconds
        )
        added: dict[tuple[int, bool], Departure] = {}
        # A change that spreads to more sensors than this is link-wide, however slowly it spreads.
        allowance = self._count_allowed_departures(group)
        for candidate in candidates:
            is_unsettled = candidate.is_sudden and candidate.start < settled_at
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
            self._begin_departures(group, self.departures, list(added.values()))

    def _count_allowed_departures(self, group: SensorGroup) -> int:
        """Return how many more sensors can depart before that is a link-wide change."""
        sensor_count = group.installations.count_in_service(group.get_end())
        allowance = max(count_tolerated_outliers(sensor_count), MIN_GROUP_SIZE)
        return allowance - sum((address, False) in self._active for address in group.columns)

    def _begin_departures(
        self, group: SensorGroup, earlier: list[Departure], added: list[Departure]
    ) -> None:
        self._set_departures([*earlier, *added])
        for departure in added:
            self._measure_departure(group, departure)
            if not departure.is_link_wide:
                self._retained.entries.pop(departure.address, None)
                slots = group.short.rows >= departure.start // group.short.row_seconds
                group.detector.forget_cells(slots, group.columns[departure.address])

    def _name_displaced_sensors(self, group: SensorGroup) -> None:
        """Give their own departures to the few sensors that a link-wide change has left offset."""
        members = [
            each
            for each in self.departures
            if each.is_link_wide and self._find_group(each.address) is group
        ]
        remaining, second = [each for each in members if each.reference], group.get_end()
        start = min((each.start for each in remaining), default=second)
        returned_count = sum(
            not each.acceptance and (each.end or start) > start for each in members
        )
        if not 0 < len(remaining) <= min(self._count_allowed_departures(group), returned_count):
            return
        offsets = {}
        for each in remaining:
            reference, residuals = self._measure_departure(group, each)
            if len(residuals) >= RETURN_ROWS and (each.address, False) not in self._active:
                offset = abs(float(np.median(residuals)))
                if offset > reference.compute_tolerance() + reference.compute_wander(second):
                    offsets[each] = offset
        if offsets:
            earlier = [
                replace(each, reference=None, end=second) if each in offsets else each
                for each in self.departures
            ]
            added = [
                replace(each, reported_at=second, is_link_wide=False, magnitude=offset)
                for each, offset in offsets.items()
            ]
            self._begin_departures(group, earlier, added)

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
        return candidate.is_sudden and any(candidate.start < end for end in ends)

    def _review_departures(self, group: SensorGroup, *, includes_link_wide: bool) -> None:
        """End the departures that have returned, and drop those that the history has left."""
        second, reviewed = group.get_end(), []
        horizon = second - group.long.capacity * group.long.row_seconds
        for each in self.departures:
            is_due = includes_link_wide or not each.is_link_wide
            if not is_due or self._find_group(each.address) is not group:
                reviewed.append(each)
            elif each.reference:
                reference, residuals = self._measure_departure(group, each)
                has_returned = reference.has_returned(residuals, second, each.magnitude)
                if has_returned and not self._is_masked(group, each, reference):
                    seconds, means = group.read_means(reference, each.start)
                    # With long blocks, the rows that show the return can be ahead of the group.
                    end = max(second, int(seconds[-1] + group.short.row_seconds / 2))
                    reviewed.append(replace(each, reference=None, end=end))
                    if not each.is_link_wide:
                        renewed = reference.measure_levels(seconds, means)
                        self._retained.retain_reference(each.address, renewed, end, end)
                elif (magnitude := _compute_rms(residuals)) > _MAGNITUDE_RATIO * each.magnitude:
                    reviewed.append(replace(each, magnitude=magnitude))
                else:
                    reviewed.append(each)
            elif each.end is None or each.end > horizon:
                reviewed.append(each)
        if reviewed != self.departures:
            self._set_departures(reviewed)

    def _is_masked(self, group: SensorGroup, departure: Departure, reference: Reference) -> bool:
        """Return whether a sensor agrees with `reference` only through departed neighbours."""
        if departure.is_link_wide:
            return False
        reduced = omit_departed(group, reference, self.departures)
        reduced = group.adapt_reference(reduced)
        residuals = group.compute_residuals(reduced, departure.start)
        has_returned = reduced.has_returned(residuals, group.get_end(), departure.magnitude)
        return bool(residuals.size) and not has_returned

    def _measure_departure(
        self, group: SensorGroup, departure: Departure
    ) -> tuple[Reference, FloatArray]:
        """Return an active departure's reference and newest residuals, and update its status."""
        assert departure.reference is not None
        reference = group.adapt_reference(departure.reference, departure.magnitude)
        residuals = group.compute_residuals(reference, departure.start)
        is_shown = self._active.get((departure.address, False), departure) is departure
        if is_shown and (newest := residuals[-_REVIEW_ROWS:]).size:
            scale = reference.compute_tolerance() / OUTLIER_SCORE
            self.residuals[departure.address] = float(newest.mean())
            self._scores[departure.address] = _compute_rms(newest) / scale
        return reference, residuals


def _compute_rms(values: FloatArray) -> float:
    return float(np.sqrt(values @ values / max(len(values), 1)))
