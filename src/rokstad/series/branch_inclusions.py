"""The readings of an installation's other branches, and the command that includes them."""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from rokstad.codec.quantizer import ABSENT, MISSING
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, find_gaps, subtract_ranges
from rokstad.protocol.seconds import format_time
from rokstad.protocol.streams import NO_PARENT
from rokstad.series.branch_names import format_branch
from rokstad.series.register import get_installed_range
from rokstad.series.view import BEFORE_SERIES, NO_SOURCE, SeriesView, Source, clip_sources
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, clip_ranges
from rokstad.storage.store import Store

_READ_SECONDS = 86_400


class BranchReport(msgspec.Struct, frozen=True, array_like=True):
    """A branch of an installation, and its stored seconds that the view does not select."""

    stream_id: int
    first_sample: int
    excluded: list[Range]
    # Its stored seconds from its last restart before the end of the series. None without a restart.
    restarted: list[Range] | None = None
    # The end of the downtime with which those begin; see `find_downtime_ends`.
    downtime_end: int = MIN_SECOND


class SourceReport(msgspec.Struct, frozen=True, array_like=True):
    """The view of an installation that has several branches."""

    sources: list[Source]
    branches: list[BranchReport]
    # The first second of the selected branches, and their seconds without a reading or a loss.
    first_sample: int
    unknown: list[Range]
    # Whether `first_sample` is final, because their device has reported it.
    has_start: bool
    # The seconds from `first_sample` on for which they have no reading.
    uncovered: list[Range]


def list_branch_reports(
    view: SeriesView, address: int, series_end: int = MAX_SECOND
) -> list[BranchReport]:
    """Return the branches of `address` that have readings, unless it has only one."""
    stored, sources, reports = view.stored, view.get_sources(address), []
    for key in view.list_branch_ids(address):
        if covered := stored.covered.get(key):
            selected = [(each.start, each.end) for each in sources if each.stream_id == key]
            first_sample = min(stored.series_starts.get(key, MAX_SECOND), covered[0][0])
            report = BranchReport(key, first_sample, subtract_ranges(covered, selected))
            streams = stored.branches[key].streams if key in stored.branches else ()
            started = [each for each in streams if each.start <= series_end] or streams[:1]
            if started and started[-1].parent_id != NO_PARENT:
                start = min(started[-1].start, series_end)
                report = replace(report, restarted=clip_ranges(covered, start, MAX_SECOND))
            reports.append(report)
    return reports


def report_sources(view: SeriesView, address: int) -> SourceReport | None:
    """Return what `include_branch` needs of `address`, or None if it has no other branch."""
    if not view.list_branch_ids(address):
        return None
    stored, sources = view.stored, list(view.get_sources(address))
    covered, lost = (
        view.select_coverage(each).get(address, []) for each in (stored.covered, stored.lost)
    )
    start = stored.series_starts.get(sources[0].stream_id)
    if sources[0].stream_id == BEFORE_SERIES:
        start = sources[0].end
    known = (each[0][0] for each in (covered, lost) if each)
    first_sample = min(known, default=MAX_SECOND) if start is None else start
    uncovered = find_gaps(covered, first_sample, MAX_SECOND)
    if not (branches := list_branch_reports(view, address, uncovered[-1][0] if uncovered else 0)):
        return None
    return SourceReport(
        sources,
        branches,
        first_sample,
        subtract_ranges(uncovered, lost),
        start is not None,
        uncovered,
    )


def find_downtime_ends(report: SourceReport, store: Store, link: str, now: int) -> SourceReport:
    """Return `report` with the first reading of each restarted device, or else the link time `now`.

    A device stores its downtime as seconds without a sample, but another one was sampling then.
    """

    def find_first_reading(key: int, ranges: list[Range]) -> int:
        for low, high in ranges:
            for start in range(low, high, _READ_SECONDS):
                symbols = store.read_ranges(link, [(key, start, min(start + _READ_SECONDS, high))])
                if (indices := np.flatnonzero((symbols != MISSING) & (symbols != ABSENT))).size:
                    return start + int(indices[0])
        return max([now, *(end for _, end in ranges[-1:])])

    branches = [
        each
        if each.restarted is None
        else replace(each, downtime_end=find_first_reading(each.stream_id, each.restarted))
        for each in report.branches
    ]
    return replace(report, branches=branches)


def include_branch(
    sensor: SensorInfo, report: SourceReport | None, key: int, start: int | None, end: int | None
) -> tuple[SensorInfo, Range]:
    """Return `sensor` with readings of the branch `key`, and the range whose rows that changes.

    Without `start`, no reading of the series is replaced. Without `end`, the installation follows
    that branch from then on, and the seconds that the others have not supplied until then are lost.
    """
    name = f"branch {format_branch(key)} of sensor {sensor.sensor_id!r}"
    branch = next((b for b in report.branches if b.stream_id == key), None) if report else None
    if report is None or branch is None:
        raise InvalidInputError(f"{name} has no excluded readings")
    if end is None and key != report.sources[-1].stream_id:
        stored_end = report.uncovered[-1][0] if report.uncovered else MIN_SECOND
        default_start = max(stored_end, branch.downtime_end)
        first = max(branch.first_sample, default_start if start is None else start)
        if start is not None and start > max([stored_end, *(each[1] for each in branch.excluded)]):
            raise InvalidInputError(
                f"start must not follow the stored readings of {name}, got {format_time(start)}"
            )
        added = [Source(NO_SOURCE, *gap) for gap in clip_ranges(report.unknown, MIN_SECOND, first)]
        is_whole = first <= report.first_sample and first == branch.first_sample
        added.append(Source(key, MIN_SECOND if is_whole else first, MAX_SECOND))
        changed = first if is_whole else added[0].start, MAX_SECOND
        if not (is_whole or report.has_start):
            # As for an abandoned backlog, one lost second stands for a prefix of unknown length.
            second = min(report.first_sample, first) - 1
            prefix = (
                Source(BEFORE_SERIES, MIN_SECOND, second),
                Source(NO_SOURCE, second, second + 1),
            )
            added, changed = [*prefix, *added], (second, MAX_SECOND)
    else:
        bounds = (
            max(report.first_sample, MIN_SECOND if start is None else start),
            MAX_SECOND if end is None else end,
        )
        ranges = clip_ranges(branch.excluded, *bounds)
        if start is None:
            ranges = subtract_ranges(ranges, subtract_ranges(ranges, report.uncovered))
        if not ranges:
            raise InvalidInputError(
                f"{name} has no excluded readings that were selected; to replace the readings of "
                "another device, give start"
            )
        added, changed = [Source(key, *each) for each in ranges], (ranges[0][0], ranges[-1][1])
    valid_from, valid_until = get_installed_range(sensor)
    changed = max(changed[0], valid_from), min(changed[1], valid_until)
    sources = _overlay_sources(report.sources, added)
    return replace(sensor, sources=sources), (changed[0], max(changed))


def _overlay_sources(old: Sequence[Source], added: Iterable[Source]) -> tuple[tuple[int, int], ...]:
    """Return the value of `SensorInfo.sources` in which the sorted `added` replace `old`."""
    sources, second = [], MIN_SECOND
    for source in added:
        sources += [*clip_sources(old, second, source.start), source]
        second = source.end
    starts: list[tuple[int, int]] = []
    for source in [*sources, *clip_sources(old, second, MAX_SECOND)]:
        if not starts or starts[-1][1] != source.stream_id:
            starts.append((source.start, source.stream_id))
    return tuple(starts)
