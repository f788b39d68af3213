"""How far a provisional start may move back without hiding a stored reading. No I/O of its own."""

from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from rokstad.arrays import BoolArray, IntArray
from rokstad.codec.quantizer import MISSING
from rokstad.configuration.sensor_changes import is_scheduled_addition
from rokstad.delivery.batches import LOST, UNDECODED
from rokstad.delivery.source import LinkSource
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.inventory import (
    SensorInfo,
    get_preempted_start,
    is_collectable,
    is_new_instrument,
)
from rokstad.protocol.ranges import Range
from rokstad.series.register import get_installed_range
from rokstad.series.stored import StoredSeries

# One read compares this many seconds.
_PAGE_SECONDS = 6 * 3600
# A batch of redatings that may still grow is committed after this long without growth.
_BATCH_IDLE_SECONDS = 6.0
# It is committed after this long in any case.
_BATCH_TIMEOUT_SECONDS = 60.0

# Returns the symbols of an installation in `[start, end)`, with UNDECODED and LOST in its gaps.
ReadSymbols = Callable[[SensorInfo, int, int], Awaitable[IntArray]]


class InstallationReport(msgspec.Struct, frozen=True, array_like=True):
    """What an installation has stored, from a given second on."""

    stored_start: int
    stored_end: int
    first_sample: int | None
    may_start_earlier: bool
    # The first second that its device has neither sent nor reported as lost, or MAX_SECOND.
    first_undelivered: int
    # Whether it has an end, and streams would wait for its device after that.
    has_backlog: bool
    # The seconds whose changes the latest restore of its link may have undone.
    undone_range: Range


SurveyInstallations = Callable[[Sequence[SensorInfo], int], Awaitable[list[InstallationReport]]]


class Redating(NamedTuple):
    """The arguments of `sensor_changes.redate_installation`."""

    second: int
    replaces_readings: bool = False
    is_provisional: bool = False


class _Batch(NamedTuple):
    size: int
    start_time: float
    growth_time: float


class RedatingBatcher:
    """Delays a link's redatings while further devices report, which a restart would interrupt."""

    def __init__(self) -> None:
        self._batches: dict[str, _Batch] = {}

    def poll_commit(self, link: str, due_count: int, *, expects_more: bool, now: float) -> bool:
        """Return whether to commit the `due_count` redatings of `link` at monotonic time `now`."""
        batch = self._batches.pop(link, _Batch(0, now, now))
        if not (due_count and expects_more):
            return due_count > 0
        if due_count > batch.size:
            batch = _Batch(due_count, batch.start_time, now)
        if (
            now - batch.growth_time >= _BATCH_IDLE_SECONDS
            or now - batch.start_time >= _BATCH_TIMEOUT_SECONDS
        ):
            return True
        self._batches[link] = batch
        return False


def report_installation(series: StoredSeries, start: int = MIN_SECOND) -> InstallationReport:
    """Return the report of the seconds from `start` on."""
    valid_until = series.sensor.valid_until
    return InstallationReport(
        series.clamp_to_start(start),
        series.get_stored_end(),
        series.first_sample,
        series.may_start_earlier(),
        series.find_undelivered_second(start),
        valid_until is not None and series.has_backlog(valid_until),
        series.undone_range,
    )


async def choose_start(
    source: LinkSource,
    address: int,
    chain: Sequence[SensorInfo],
    survey_installations: SurveyInstallations,
    read_symbols: ReadSymbols,
    link_second: int | None,
    recovery_second: int,
) -> Redating | None:
    """Return how to fix the start of `address`, or None to leave it as it is for now.

    `chain` has the installations of its sensor id. A start that is already fixed moves back only
    to that of a restored backup. `recovery_second` is the Unix time of the cluster's latest
    restore or forced recovery, or 0.
    """
    series = source.get_series(address)
    valid_from, start = get_installed_range(series.sensor)[0], series.first_sample
    predecessors = [each for each in chain if get_installed_range(each)[0] < valid_from]
    is_movable = not series.sensor.is_abandoned or _may_predate_restore(series)
    if not series.sensor.is_start_provisional:
        start = series.find_hidden_start()
    elif is_scheduled_addition(series.sensor, chain):
        return Redating(valid_from)
    if start is not None and start < valid_from and is_movable:
        start = _skip_samples_before_service(series, start)
        start = await _skip_preempted_readings(chain, start, valid_from, survey_installations)
        pairs = await _gather_predecessors(predecessors, start, survey_installations)
        if (earliest := await _skip_other_devices(source, address, pairs, read_symbols)) is None:
            return None
        if earliest > start:
            start = earliest
            pairs = await _gather_predecessors(predecessors, start, survey_installations)
        is_spare = await _has_samples_of_spare(source, address, pairs, read_symbols)
        if is_spare is not False:
            return Redating(valid_from) if is_spare else None
        return await _find_earliest_start(
            source.get_series(address), start, pairs, read_symbols, link_second, recovery_second
        )
    # A change restarts the link's collector, so it is made only if a stream may wait for it. After
    # a restore a cursor may, and a link that was added since then shows no restore.
    has_effect = (series.was_restored and is_collectable(series.sensor)) or any(
        each.is_end_provisional or each.link != series.sensor.link for each in predecessors
    )
    return Redating(valid_from) if has_effect and not series.may_start_earlier() else None


def _skip_samples_before_service(series: StoredSeries, start: int) -> int:
    """Return `start`, or the later start of the installation that a repeated command recreates.

    A reassigned flash is exempt, since it may be the only source of a predecessor's backlog.
    """
    if series.has_inherited_samples or not series.sensor.is_start_provisional:
        return start
    undone_start = series.find_undone_start()
    return start if undone_start is None else max(start, undone_start)


async def _skip_preempted_readings(
    chain: Sequence[SensorInfo],
    start: int,
    valid_from: int,
    survey_installations: SurveyInstallations,
) -> int:
    """Return `start`, or the later end of a preempted installation that has begun all the same.

    Its installed range is empty, so a start that moves across it would hide all its readings.
    """
    for sensor in chain:
        scheduled_start = get_preempted_start(sensor)
        if scheduled_start is not None and get_installed_range(sensor)[0] <= valid_from:
            (report,) = await survey_installations([sensor], start)
            if report.stored_end > scheduled_start:
                start = max(start, report.stored_end)
    return start


async def _gather_predecessors(
    predecessors: Sequence[SensorInfo], start: int, survey_installations: SurveyInstallations
) -> list[tuple[SensorInfo, InstallationReport]]:
    return list(zip(predecessors, await survey_installations(predecessors, start), strict=True))


async def _skip_other_devices(
    source: LinkSource,
    address: int,
    predecessors: Sequence[tuple[SensorInfo, InstallationReport]],
    read_symbols: ReadSymbols,
) -> int | None:
    """Return the end of the last predecessor whose backlog is on a newer flash, or MIN_SECOND.

    The result is None until the device has sent the seconds that show it. It may have provided a
    backlog from before a restore, but only from its first sample in that backlog on.
    """
    series = source.get_series(address)
    if (first_sample := series.first_sample) is None or not series.sensor.is_start_provisional:
        return MIN_SECOND
    for predecessor, report in reversed(predecessors):
        restore_end = max(series.undone_range[1], report.undone_range[1])
        is_newer = report.first_sample is not None and report.first_sample > first_sample
        if is_newer and (first := report.first_undelivered) < MAX_SECOND:
            is_other_device = await _differs_from_last_readings(
                source, address, first_sample, [(predecessor, report)], read_symbols, default=False
            )
            end = get_installed_range(predecessor)[1]
            if is_other_device and first < restore_end:
                return await _find_next_sample(series.sensor, first, end, read_symbols)
            if is_other_device is not False:
                return end if is_other_device else None
    return MIN_SECOND


async def _find_next_sample(
    sensor: SensorInfo, start: int, end: int, read_symbols: ReadSymbols
) -> int | None:
    """Return the first second of `[start, end)` with a value, or `end`, or None if unknown."""
    skipped = (MISSING, LOST) if is_collectable(sensor) else (MISSING, LOST, UNDECODED)
    for page_start in range(start, end, _PAGE_SECONDS):
        symbols = await read_symbols(sensor, page_start, min(end, page_start + _PAGE_SECONDS))
        if (indices := np.flatnonzero(~np.isin(symbols, skipped))).size:
            return None if symbols[indices[0]] == UNDECODED else page_start + int(indices[0])
    return end


async def _has_samples_of_spare(
    source: LinkSource,
    address: int,
    predecessors: Sequence[tuple[SensorInfo, InstallationReport]],
    read_symbols: ReadSymbols,
) -> bool | None:
    """Return whether the flash is from a scheduled installation that this one has preempted.

    The alternative is a predecessor's flash, which repeats that one's last stored readings. The
    result is None until the device has sent those seconds.
    """
    series = source.get_series(address)
    sensor, first_sample = series.sensor, series.first_sample
    valid_from = get_installed_range(sensor)[0]
    preempted = [
        source.get_series(each.address)
        for each in source.sensors[:address]
        if each.sensor_id == sensor.sensor_id
        and each.is_end_redated
        and not each.is_start_provisional
        and get_installed_range(each) == (valid_from, valid_from)
    ]
    is_inherited = series.has_inherited_samples and sensor.is_start_provisional
    if not (preempted and is_inherited) or first_sample is None:
        return False
    has_spare_reported = any(
        each.first_sample is not None and each.first_sample <= first_sample for each in preempted
    )
    if not (has_spare_reported or _has_predecessor_samples(series)):
        return False
    return await _differs_from_last_readings(
        source, address, first_sample, predecessors, read_symbols, default=has_spare_reported
    )


async def _differs_from_last_readings(
    source: LinkSource,
    address: int,
    first_sample: int,
    predecessors: Sequence[tuple[SensorInfo, InstallationReport]],
    read_symbols: ReadSymbols,
    *,
    default: bool,
) -> bool | None:
    """Compare the device's samples with the last stored readings of `predecessors`.

    Return None until it has sent those seconds, and `default` if no second is stored from both.
    """
    sensor = source.get_series(address).sensor
    valid_from = get_installed_range(sensor)[0]
    for predecessor, report in reversed(predecessors):
        first, end = _find_overlap(predecessor, report, first_sample) or (valid_from, valid_from)
        end = min(end, valid_from)
        if (first := max(first, end - _PAGE_SECONDS)) >= end:
            continue
        if source.get_series(address).plan_span(first, end).undecoded and is_collectable(sensor):
            return None
        old, new = [await read_symbols(each, first, end) for each in (predecessor, sensor)]
        is_stored = ~(np.isin(old, (UNDECODED, LOST)) | np.isin(new, (UNDECODED, LOST)))
        if is_stored.any():
            return not np.array_equal(old[is_stored], new[is_stored])
    return default


async def _find_earliest_start(
    series: StoredSeries,
    start: int,
    predecessors: Sequence[tuple[SensorInfo, InstallationReport]],
    read_symbols: ReadSymbols,
    link_second: int | None,
    recovery_second: int,
) -> Redating | None:
    """Fix no start until the device has sent the seconds that its `predecessors` have stored."""
    sensor, is_inherited = series.sensor, _has_predecessor_samples(series)
    valid_from = get_installed_range(sensor)[0]
    start = max([start, *(_get_final_end(*each, series) for each in predecessors)])
    overlapping = [each for each in predecessors if _find_overlap(*each, start)]
    if not all(_may_replace_readings(series, report, recovery_second) for _, report in overlapping):
        is_inherited = True
        # A device that does not declare a reused flash has not checked its `error_bound` either.
        if not series.has_inherited_samples and any(
            each.error_bound != sensor.error_bound for each, _ in overlapping
        ):
            return Redating(valid_from)
    if is_inherited:
        # These samples belong to a predecessor, and only supply what that has not delivered.
        undelivered = (report.first_undelivered for _, report in predecessors)
        start = max(start, min(undelivered, default=MAX_SECOND))
    if start >= valid_from:
        return Redating(valid_from)
    # A restore may have undone a predecessor too. Once empty, no stream would wait for its device.
    if not is_inherited and any(
        report.may_start_earlier and start <= get_installed_range(each)[0]
        for each, report in predecessors
    ):
        return None
    overlaps = [
        (each, overlap)
        for each, report in predecessors
        if (overlap := _find_overlap(each, report, start))
    ]
    if not sensor.is_abandoned and any(series.plan_span(*each).undecoded for _, each in overlaps):
        # A fast clock has dated the start in the future, and the overlap would grow until then.
        overlap_end = max(end for _, (_, end) in overlaps)
        is_future = link_second is not None and max(link_second, overlap_end) < valid_from
        return Redating(overlap_end, is_provisional=True) if is_future else None
    for predecessor, (first, end) in reversed(overlaps):
        while (page_start := max(start, first, end - _PAGE_SECONDS)) < end:
            old = await read_symbols(predecessor, page_start, end)
            new = await read_symbols(sensor, page_start, end)
            conflicts = np.flatnonzero(_find_conflicts(old, new, is_inherited=is_inherited))
            if conflicts.size:
                start = page_start + int(conflicts[-1]) + 1
            end = page_start
    return Redating(min(start, valid_from), replaces_readings=bool(overlaps) or not is_inherited)


def _may_replace_readings(
    series: StoredSeries, predecessor: InstallationReport, recovery_second: int
) -> bool:
    """Return whether the device has succeeded `predecessor` in an installation that was undone.

    Such a device began to sample after the predecessor's device, and between the backup and its
    restore. A newer backup or the gateway may also have the start of that installation.
    """
    if series.find_hidden_start() is not None:
        return True
    first_sample, previous_first_sample = series.first_sample, predecessor.first_sample
    if previous_first_sample is None:
        # `_find_earliest_start` waits for a predecessor whose own start may move back.
        previous_first_sample = MIN_SECOND if predecessor.may_start_earlier else MAX_SECOND
    if first_sample is None or first_sample <= previous_first_sample:
        return False
    if series.find_undone_start() is not None and not series.has_inherited_samples:
        return True
    # A link that no backup has shows no restore, but the predecessor's link or the cluster does.
    ranges = [each for each in (series.undone_range, predecessor.undone_range) if each[1]]
    ranges = ranges or [(0, recovery_second)]
    return any(start <= first_sample < end for start, end in ranges)


def _has_predecessor_samples(series: StoredSeries) -> bool:
    """Return whether a predecessor took the samples that the device has from another address.

    After a restore, a replacing device has its own samples from the address that was undone.
    """
    is_own = series.was_restored and is_new_instrument(series.sensor)
    return series.has_inherited_samples and not is_own


def _may_predate_restore(series: StoredSeries) -> bool:
    """Return whether samples before `valid_from` may have been the series until a restore.

    A further restore can supply them at any time, so no abandonment makes their seconds final.
    """
    is_own = series.was_restored and not _has_predecessor_samples(series)
    return is_own or series.find_hidden_start() is not None


def _get_final_end(sensor: SensorInfo, report: InstallationReport, successor: StoredSeries) -> int:
    """Return the end of the rows that streams deliver although no record has their seconds."""
    valid_until = get_installed_range(sensor)[1]
    if sensor.is_abandoned and not (sensor.is_end_provisional or _may_predate_restore(successor)):
        return valid_until
    return MIN_SECOND if report.first_sample is None else min(report.first_sample, valid_until)


def _find_overlap(sensor: SensorInfo, report: InstallationReport, start: int) -> Range | None:
    """Return the seconds from `start` on that `sensor` provides, up to its last stored one."""
    start, end = max(start, report.stored_start), report.stored_end
    if sensor.is_end_redated:
        end = min(end, get_installed_range(sensor)[1])
    return (start, end) if start < end else None


def _find_conflicts(old: IntArray, new: IntArray, *, is_inherited: bool) -> BoolArray:
    """Return where a successor's `new` symbols must not replace a predecessor's `old` ones.

    A device that took them at its own address was in use before a restore undid its installation.
    They were the series then, so they take precedence wherever the device still has them.
    """
    is_stored = ~np.isin(old, (UNDECODED, LOST))
    if is_inherited:
        return is_stored & np.not_equal(old, new)
    return is_stored & np.not_equal(old, MISSING) & np.isin(new, (UNDECODED, LOST))
