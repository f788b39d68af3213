"""The owners' reports, completed with those of computed sensors.

With `is_partial`, a computed sensor has no report while a link of its inputs is unavailable. The
methods then also return such links.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import BoolArray
from rokstad.delivery import computed_reports as reports
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.computed_scans import Scan
from rokstad.delivery.computed_spans import ComputedPlan, ComputedSpan, clip_spans, group_inputs
from rokstad.delivery.extremes import ExtremesReport
from rokstad.delivery.messages import GatherRequest, LatestReport, SensorReport
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.computed_reads import ComputedReader
from rokstad.formulas.evaluation import is_affine
from rokstad.formulas.register import Piece, get_formula_index
from rokstad.formulas.rows import INVALID, NO_READING, OK, Rows
from rokstad.net.calls import Call
from rokstad.protocol.inventory import SensorInfo, has_radio, is_radio_link
from rokstad.protocol.ranges import Range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.stored import GapReport
from rokstad.storage.coverage import DAY_SECONDS

_Reply = TypeVar("_Reply")
# By link, and the unavailable links of inputs.
Answer = tuple[dict[str, _Reply], set[str]]

# A search reads this many of the last seconds, and then 16 times as many in each round.
_FIRST_SEARCH_SECONDS = 64
# It examines this many rows of a series, and two days of one that has a slow radio input.
_SEARCH_ROWS, _SLOW_SEARCH_ROWS = 4096, 2 * DAY_SECONDS


class _Computed(NamedTuple):
    sensor: SensorInfo
    pieces: Sequence[Piece]

    def has_inputs(self, replies: Mapping[str, object]) -> bool:
        """Return whether the links of the sensor and of all its inputs have answered."""
        inputs = (each.sensor for piece in self.pieces for each in piece.inputs)
        return all(each.link in replies for each in (self.sensor, *inputs))


class ComputedAnswers:
    """Like `gather_from_owners`, for requests that can name computed sensors."""

    def __init__(self, reader: ComputedReader, get_flags: Callable[[], AnnotationIndex]) -> None:
        self._reader, self._context, self._get_flags = reader, reader.context, get_flags
        self._run_sized = reader.workers.run_sized

    async def gather_sensors(self, request: GatherRequest) -> Answer[dict[int, SensorReport]]:
        """Answer `SENSORS`."""
        computed = await self._find_computed(request, (MIN_SECOND, MAX_SECOND))
        replies, unavailable = await self._gather_with_inputs(calls.SENSORS, request, computed)

        def complete_reports() -> None:
            for sensor, pieces in computed:
                if own := reports.find_report(replies, sensor):
                    # A sensor can be its own input.
                    reports.complete_sensor_report(report := replace(own), pieces, replies)
                    replies[sensor.link][sensor.address] = report

        await self._run_sized(complete_reports, sensor_count=len(computed))
        return replies, unavailable

    async def gather_gaps(self, request: GatherRequest) -> Answer[list[GapReport]]:
        """Answer `GAPS`."""
        period = request.start, request.end
        computed = await self._find_computed(request, period)
        replies = await calls.gather_from_owners(self._context, calls.GAPS, request)
        pieces = [piece for each in computed for piece in each.pieces]
        max_age = max((each.max_age for piece in pieces for each in piece.inputs), default=0)
        addresses = {k: each for k, each in group_inputs(pieces).items() if is_radio_link(k)}
        request = replace(request, addresses=addresses, start=max(period[0] - max_age, MIN_SECOND))
        inputs = await calls.gather_from_owners(self._context, calls.GAPS, request)

        def add_gaps() -> None:
            gaps: dict[str, dict[int, list[GapReport]]] = defaultdict(lambda: defaultdict(list))
            for link, link_gaps in inputs.items():
                for gap in link_gaps:
                    gaps[link][gap.address].append(gap)
            for sensor, own in computed:
                if sensor.link in replies:
                    replies[sensor.link] += reports.map_gaps(sensor.address, own, gaps, period)

        await self._run_sized(add_gaps, sensor_count=len(computed))
        return replies, addresses.keys() - inputs.keys()

    async def gather_latest(self, request: GatherRequest) -> Answer[dict[int, LatestReport]]:
        """Answer `LATEST`. With several inputs, it is the last second that all of them supply."""
        computed = await self._find_computed(request, (MIN_SECOND, MAX_SECOND))
        replies, unavailable = await self._gather_with_inputs(calls.LATEST, request, computed)
        if not computed:
            return replies, unavailable
        found, searched = await self._run_sized(
            _find_latest, computed, replies, self._get_flags(), sensor_count=len(computed)
        )
        sensors = [each.sensor for each in searched]
        plan = await self._reader.plan_reads(sensors, (MIN_SECOND, MAX_SECOND))
        rows = await self._search_rows(plan, sensors, MAX_SECOND, _is_latest, is_validated=False)
        found += [(each, row) for each, row in zip(searched, rows, strict=True) if row]

        def add_reports() -> None:
            built = [
                (sensor, reports.build_latest_report(row, _estimate_second(pieces, replies)))
                for (sensor, pieces), row in found
            ]
            for sensor, _ in computed:
                replies.get(sensor.link, {}).pop(sensor.address, None)
            for sensor, report in built:
                replies[sensor.link][sensor.address] = report

        await self._run_sized(add_reports, sensor_count=len(computed))
        return replies, unavailable

    async def gather_extremes(self, request: GatherRequest) -> Answer[dict[int, ExtremesReport]]:
        """Answer `EXTREMES`. Only an affine formula gains from its input's envelopes."""
        period, flags = (request.start, request.end), self._get_flags()
        computed = await self._find_computed(request, period)
        affine = [each for each in computed if _is_mappable(each, period, flags)]
        request = replace(request, flagged=defaultdict(dict, request.flagged))
        for sensor in (each.pieces[0].inputs[0].sensor for each in affine if flags.log):
            flagged = flags.find_flagged_ranges(sensor, MIN_SECOND, MAX_SECOND)
            request.flagged[sensor.link][sensor.address] = flagged
        replies, unavailable = await self._gather_with_inputs(calls.EXTREMES, request, affine)
        remaining = {(each.sensor.link, each.sensor.address): each for each in computed}

        def map_reports() -> None:
            for sensor, [piece] in affine:
                raw = reports.find_report(replies, piece.inputs[0].sensor)
                if raw and sensor.link in replies and (own := reports.map_extremes(piece, raw)):
                    replies[sensor.link][sensor.address] = own
                    del remaining[sensor.link, sensor.address]

        await self._run_sized(map_reports, sensor_count=len(affine))
        if remaining:
            request = GatherRequest({}, is_partial=request.is_partial)
            others = [each for each in remaining.values() if each.sensor.link in replies]
            latest, missing = await self._gather_with_inputs(calls.LATEST, request, others)
            others = [e for e in others if missing.isdisjoint(group_inputs(e.pieces))]
            summaries = await self._scan_extremes(others, period, latest)
            for (sensor, _), summary in zip(others, summaries, strict=True):
                replies[sensor.link][sensor.address] = summary
            unavailable |= missing
        return replies, unavailable

    async def _scan_extremes(
        self,
        computed: Sequence[_Computed],
        period: Range,
        latest: reports.Reports[LatestReport],
    ) -> list[ExtremesReport]:
        sensors = [each.sensor for each in computed]
        plan = await self._reader.plan_reads(sensors, (MIN_SECOND, period[1]))
        spans = list(plan.spans.values())
        tasks = [(i, span) for i, own in enumerate(spans) for span in clip_spans(own, *period)]
        summaries = [ExtremesReport(is_scanned=True) for _ in sensors]

        def summarize_scan(
            scan: Scan, replies: Sequence[bytes]
        ) -> list[tuple[int, ExtremesReport]]:
            results = scan.compute_valid_rows(replies, has_bounds=True)
            return [
                (task[0], reports.summarize_rows(rows))
                for task, rows in zip(scan.tasks, results, strict=True)
                if rows.seconds.size
            ]

        async for _, parts in self._reader.run_scans(
            plan, tasks, self._get_flags(), summarize_scan, is_large=True
        ):
            for sensor_index, part in parts:
                reports.extend_summary(summaries[sensor_index], part)
        previous = await self._search_rows(plan, sensors, period[0], _is_valid, is_validated=True)
        for each, summary, row, own in zip(computed, summaries, previous, spans, strict=True):
            now, piece = _estimate_second(each.pieces, latest), each.pieces[-1:]
            awaited = 0, 0
            if own and piece and any(has_radio(sensor) for sensor, _ in piece[0].inputs):
                end = now if period[1] >= MAX_SECOND else period[1]
                awaited = max(own[-1].end, period[0]), min(end, piece[0].end)
            reports.finish_summary(summary, each.sensor, row, awaited, now)
        return summaries

    async def _search_rows(
        self,
        plan: ComputedPlan,
        sensors: Sequence[SensorInfo],
        end: int,
        select_rows: Callable[[ComputedSpan, Rows], BoolArray],
        *,
        is_validated: bool,
    ) -> list[Rows | None]:
        """Return each sensor's last selected row before `end`, if its last rows have one."""

        def find_last_rows(scan: Scan, replies: Sequence[bytes]) -> list[tuple[int, Rows]]:
            compute = scan.compute_valid_rows if is_validated else scan.compute_rows
            results = zip(scan.tasks, compute(replies, has_bounds=True), strict=True)
            return [
                (index, rows.select_rows(indices[-1:]))
                for (index, span), rows in results
                if (indices := np.flatnonzero(select_rows(span, rows))).size
            ]

        found: list[Rows | None] = [None] * len(sensors)
        remaining = dict(enumerate(clip_spans(own, MIN_SECOND, end) for own in plan.spans.values()))
        row_counts, second_count = [0] * len(sensors), _FIRST_SEARCH_SECONDS
        while remaining := {i: own for i, own in remaining.items() if own and not found[i]}:
            tasks = []
            for index, own in remaining.items():
                span = own[-1].clip_span(own[-1].end - second_count, MAX_SECOND)
                tasks.append((index, span))
                row_counts[index] += span.count_rows()
                limit = _SLOW_SEARCH_ROWS if _is_slow(span) else _SEARCH_ROWS
                own[:] = clip_spans(own, MIN_SECOND, span.start) * (row_counts[index] < limit)
            is_large = second_count > _SEARCH_ROWS
            async for _, parts in self._reader.run_scans(
                plan, tasks, self._get_flags(), find_last_rows, is_large=is_large
            ):
                for index, row in parts:
                    found[index] = row
            second_count *= 16
        return found

    async def _find_computed(self, request: GatherRequest, period: Range) -> list[_Computed]:
        """Return the computed sensors of `request`, with their pieces that overlap `period`."""
        index = get_formula_index(self._context.configuration.links)
        sensors = index.select_computed(request.addresses)
        pieces = await self._reader.list_pieces(sensors)
        return [
            _Computed(
                sensor, [each for each in own if each.start < period[1] and period[0] < each.end]
            )
            for sensor, own in zip(sensors, pieces, strict=True)
        ]

    async def _gather_with_inputs(
        self,
        call: Call[GatherRequest, dict[str, _Reply]],
        request: GatherRequest,
        computed: Sequence[_Computed],
    ) -> Answer[_Reply]:
        pieces = (piece for each in computed for piece in each.pieces)
        inputs = await self._run_sized(group_inputs, pieces, sensor_count=len(computed))
        addresses = request.addresses | {
            link: sorted({*own, *request.addresses.get(link, ())}) for link, own in inputs.items()
        }
        request = replace(request, addresses=addresses)
        replies = await calls.gather_from_owners(self._context, call, request)
        return replies, inputs.keys() - replies.keys()


def _find_latest(
    computed: Iterable[_Computed], replies: reports.Reports[LatestReport], flags: AnnotationIndex
) -> tuple[list[tuple[_Computed, Rows]], list[_Computed]]:
    """Return the rows that follow from one input's report, and the sensors that need a search."""
    direct, sources, searched = [], [], []
    for each in computed:
        for piece in reversed(each.pieces if each.has_inputs(replies) else ()):
            known = [reports.find_report(replies, sensor) for sensor, _ in piece.inputs]
            second = max((report.second for report in known if report), default=MIN_SECOND - 1)
            if second < piece.start:
                continue
            if len(known) == 1 and known[0] and second < piece.end:
                direct.append(each)
                sources.append((piece, known[0]))
            else:
                searched.append(each)
            break
    return list(zip(direct, reports.compute_latest(sources, flags), strict=True)), searched


def _estimate_second(pieces: Iterable[Piece], replies: reports.Reports[LatestReport]) -> int:
    """Return the time of the inputs' links. A link without a radio has only the wall clock."""
    times = [
        (has_radio(sensor), report.second + report.age)
        for piece in pieces
        for sensor, _ in piece.inputs
        if (report := reports.find_report(replies, sensor))
    ]
    return max(times, default=(False, MIN_SECOND))[1]


def _is_mappable(computed: _Computed, period: Range, flags: AnnotationIndex) -> bool:
    if len(computed.pieces) != 1 or not is_affine((piece := computed.pieces[0]).program):
        return False
    return (piece.start <= period[0] and period[1] <= piece.end) and not any(
        flags.find_flagged_ranges(each, MIN_SECOND, MAX_SECOND)
        for each in (computed.sensor, *piece.intermediates)
    )


def _is_slow(span: ComputedSpan) -> bool:
    """Return whether most rows of `span` are between the samples of its radio inputs."""
    radios = [each for each, _ in span.piece.inputs if has_radio(each)]
    return bool(radios) and all(each.interval_seconds > 1 for each in radios)


def _is_latest(span: ComputedSpan, rows: Rows) -> BoolArray:
    """As for a sensor, a second without a sample counts only at 1 Hz."""
    is_selected: BoolArray = rows.states <= INVALID
    if span.radio_start == span.end or _is_slow(span):
        is_selected &= rows.states != NO_READING
    return is_selected


def _is_valid(_span: ComputedSpan, rows: Rows) -> BoolArray:
    is_valid: BoolArray = rows.states == OK
    return is_valid
