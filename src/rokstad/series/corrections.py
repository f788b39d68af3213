"""An operator's commands that bring a device's excluded readings into its sensor's series."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from rokstad.configuration import sensor_changes
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author
from rokstad.errors import ConflictError, InvalidInputError
from rokstad.protocol.inventory import Correction, FieldChange, SealedGaps, SensorInfo
from rokstad.protocol.ranges import Range, add_range, add_ranges, subtract_ranges
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND, format_time
from rokstad.series.branch_inclusions import (
    SourceReport,
    include_branch,
    report_sources,
)
from rokstad.series.branch_names import format_branch
from rokstad.series.register import get_installed_range, needs_seal
from rokstad.series.stored import StoredSeries, intersect_ranges
from rokstad.storage.coverage import clip_ranges


class InstallationReport(msgspec.Struct, frozen=True, array_like=True):
    """What the owner has stored of `sensor`, which is the installation as that owner knows it."""

    sensor: SensorInfo
    # The first second and the end of its readings in the series, if it has any.
    reading_range: Range | None
    stored_end: int
    first_sample: int | None
    # Whether it has an end, and streams would wait for its device after that.
    has_backlog: bool
    excluded: list[Range]
    # The part of `excluded` whose seconds the device had reported as overwritten.
    late: list[Range]
    sources: SourceReport | None = None

    @property
    def has_excluded_readings(self) -> bool:
        branches = self.sources.branches if self.sources else ()
        return bool(self.excluded) or any(each.excluded for each in branches)


class Inclusion(NamedTuple):
    """Selects the excluded readings of an installation within `[start, end)`.

    Without `start` or `end`, that side stops at the readings of the other installations.
    `branch_id` selects the readings of another device at the address; see `include_branch`.
    """

    link: str
    address: int
    start: int | None = None
    end: int | None = None
    branch_id: int | None = None


def report_installation(series: StoredSeries) -> InstallationReport:
    """Return the report of `series`."""
    covered, sensor = series.covered, series.sensor
    return InstallationReport(
        replace(sensor, description="", attributes=(), changes=()),
        (covered[0][0], covered[-1][1]) if covered else None,
        series.get_stored_end(),
        series.first_sample,
        series.has_backlog(series.end),
        series.list_excluded(),
        series.late,
        report_sources(series.view, sensor.address),
    )


def include_readings(
    configuration: Configuration,
    reports: Sequence[InstallationReport],
    inclusion: Inclusion,
    author: Author,
) -> Configuration:
    """Extend an installation over its excluded readings, as a new revision.

    `reports` are those of all the sensor's installations, in time order. The others give up the
    seconds that it gains, and their readings of those seconds become excluded ones.
    """
    sensor_id = reports[0].sensor.sensor_id
    chain = sensor_changes.index_installations(configuration, [sensor_id])[sensor_id]
    states = [_get_state(each.sensor) for each in reports]
    if list(map(_get_state, chain)) != states or any(map(needs_seal, chain)):
        raise ConflictError(f"a change of sensor {sensor_id!r} is in progress; retry")
    index = [(each.link, each.address) for each in chain].index(inclusion[:2])
    fields: tuple[FieldChange, ...] = ()
    if (branch_id := inclusion.branch_id) is not None:
        bounds = inclusion.start, inclusion.end
        extended, changed = include_branch(chain[index], reports[index].sources, branch_id, *bounds)
        fields = (FieldChange("branch", None, format_branch(branch_id)),)
    else:
        included = _select_seconds(reports, index, inclusion)
        extended, changed = _extend_installation(chain[index], included)
        extended = _recover_seconds(extended, intersect_ranges(reports[index].late, included))
    start = get_installed_range(extended)[0]
    predecessors = [_truncate_installation(each, start) for each in chain[:index]]
    corrected = sensor_changes.align_chain([*predecessors, extended, *chain[index + 1 :]])
    correction = Correction(configuration.register_revision + 1, *changed)
    updated = [
        sensor_changes.log_correction(
            new, correction, author, (*sensor_changes.compare_bounds(old, new), *fields)
        )
        for old, new in zip(chain, corrected, strict=True)
        if new != old
    ]
    configuration = sensor_changes.update_installations(configuration, updated)
    return replace(configuration, correction_revision=correction.revision)


def include_late_readings(
    configuration: Configuration,
    reports: Sequence[InstallationReport],
    bounds: Range,
    author: Author,
) -> Configuration:
    """Include the late readings of `reports` within `bounds`, as one revision."""
    revision, updated = configuration.register_revision + 1, []
    for report in reports:
        sensor = configuration.links[report.sensor.link][report.sensor.address]
        installed = clip_ranges([get_installed_range(sensor)], *bounds)
        if not (included := intersect_ranges(report.late, installed)):
            continue
        if _get_state(sensor) != _get_state(report.sensor) or needs_seal(sensor):
            raise ConflictError(f"a change of sensor {sensor.sensor_id!r} is in progress; retry")
        sensor, changed = _extend_installation(_recover_seconds(sensor, included), included)
        updated.append(
            sensor_changes.log_correction(sensor, Correction(revision, *changed), author)
        )
    if not updated:
        raise InvalidInputError(
            "no selected sensor has excluded readings from an edge collector's spool; for those "
            "beyond an installation's start or end, give the sensor and the address"
        )
    configuration = sensor_changes.update_installations(configuration, updated)
    return replace(configuration, correction_revision=revision)


def _get_state(sensor: SensorInfo) -> tuple[object, ...]:
    bounds, gaps = get_installed_range(sensor), sensor.sealed_gaps
    return sensor.link, sensor.address, bounds, gaps, sensor.recovered_ranges, sensor.sources


def _recover_seconds(sensor: SensorInfo, seconds: Sequence[Range]) -> SensorInfo:
    add_ranges(recovered := list(sensor.recovered_ranges), seconds)
    return replace(sensor, recovered_ranges=tuple(recovered))


def _select_seconds(
    reports: Sequence[InstallationReport], index: int, inclusion: Inclusion
) -> list[Range]:
    report, (_, address, start, end, _) = reports[index], inclusion
    sensor, available = report.sensor, list(report.excluded)
    if report.first_sample is not None and not sensor.is_abandoned:
        # The collector requests these seconds anyway, but only after the newer ones.
        add_range(available, report.first_sample, get_installed_range(sensor)[0])
    earlier, later = (
        [each.reading_range for each in others if each.reading_range]
        for others in (reports[:index], reports[index + 1 :])
    )
    if start is None:
        start = earlier[-1][1] if earlier else MIN_SECOND
    if end is None:
        end = later[0][0] if later else MAX_SECOND
    if included := clip_ranges(available, start, end):
        return included
    name = f"address {address} of sensor {sensor.sensor_id!r}"
    if not available:
        hint = "; for those of a second device, give its branch" * report.has_excluded_readings
        raise InvalidInputError(f"{name} has no excluded readings{hint}")
    raise InvalidInputError(
        f"{name} has excluded readings from {format_time(available[0][0])} to "
        f"{format_time(available[-1][1])}, but none that were selected; to replace the readings "
        "of another device, give start or end"
    )


def _extend_installation(sensor: SensorInfo, included: Sequence[Range]) -> tuple[SensorInfo, Range]:
    """Return `sensor` with the seconds `included`, and the range whose rows that changes."""
    (old_start, old_end), first, last = get_installed_range(sensor), included[0][0], included[-1][1]
    if first < old_start:
        sensor = replace(sensor, valid_from=first)
    if last > old_end:
        sensor = replace(sensor, valid_until=last)
    changed_start, changed_end = min(first, old_end), max(last, old_start)
    if gaps := sensor.sealed_gaps:
        ranges = list(gaps.ranges)
        add_range(ranges, first, old_start)
        add_range(ranges, old_end, last)
        remaining = tuple(subtract_ranges(ranges, included))
        sensor = replace(sensor, sealed_gaps=SealedGaps(min(first, gaps.first_sample), remaining))
        changed_end = max(changed_end, gaps.first_sample)
    return sensor, (changed_start, changed_end)


def _truncate_installation(sensor: SensorInfo, end: int) -> SensorInfo:
    if get_installed_range(sensor)[1] <= end:
        return sensor
    valid_from = None if sensor.valid_from is None else min(sensor.valid_from, end)
    return replace(sensor, valid_from=valid_from, valid_until=end)
