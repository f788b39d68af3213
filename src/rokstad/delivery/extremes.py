"""An owner's part of /extremes: what envelopes add to the readings, and the levels at both ends.

No I/O: the caller reads the planned spans. The minimum and maximum of the readings come from an
ordinary aggregate query.
"""

from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise

import msgspec
import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import reconstruct_runs, reconstruct_values
from rokstad.delivery.overview import compute_delay
from rokstad.protocol.inventory import has_radio
from rokstad.protocol.ranges import Range, find_gaps, remove_range, subtract_ranges
from rokstad.protocol.records import Envelope
from rokstad.protocol.seconds import MAX_SECOND
from rokstad.protocol.validity import find_invalid_values, get_validity
from rokstad.series.stored import SpanPlan, StoredSeries
from rokstad.storage.coverage import HOUR_SECONDS, MIN_SECOND, clip_ranges

# (second, value)
Sample = tuple[int, float]

# A search for a valid reading examines this many stored seconds, and two sampling intervals.
_SEARCH_SECONDS = HOUR_SECONDS
_FIRST_READ_SECONDS = 8
# The number of seconds, summed over all spans, at which one read takes no further span.
_MAX_READ_SECONDS = 1 << 20


class ExtremesReport(msgspec.Struct, array_like=True):
    """One installation in a period.

    `known` encloses its readings of the period and the envelopes that were used, whose extremes
    are in `envelope_values`. `baseline` is the last valid sample before the period, or else the
    first in it. `pending_age` is that of the first second after it that no reading or envelope
    covers.
    """

    known: Range | None = None
    envelope_values: list[float] = []
    baseline: Sample | None = None
    last: Sample | None = None
    pending_age: int = 0
    pending_seconds: int = 0
    lost_seconds: int = 0
    # The greatest of `known` and `baseline`.
    time_error: int = 0
    # The greatest of a computed sensor's values.
    error_bound: float = 0.0
    # Whether `envelope_values` has the extremes of all its rows.
    is_scanned: bool = False


class _Search:
    """The search for the first or the last valid reading within `ranges`."""

    def __init__(self, series: StoredSeries, ranges: list[Range], *, is_forward: bool) -> None:
        self.series, self.ranges, self.is_forward = series, ranges, is_forward
        self.sample: Sample | None = None
        self._examined_seconds = 0

    def plan_read(self) -> SpanPlan | None:
        """Return the next span, which doubles the examined seconds, or None after the last."""
        max_seconds = _SEARCH_SECONDS + 2 * self.series.sensor.interval_seconds
        if self.sample or not self.ranges or self._examined_seconds >= max_seconds:
            return None
        length = max(self._examined_seconds, _FIRST_READ_SECONDS)
        start, end = self.ranges[0 if self.is_forward else -1]
        if self.is_forward:
            end = min(end, start + length)
        else:
            start = max(start, end - length)
        self._examined_seconds += remove_range(self.ranges, start, end)
        return self.series.plan_span(start, end)


class LinkExtremes:
    """Builds the reports of one link, by address. `now` is the link time."""

    def __init__(self, period: Range, now: int) -> None:
        self._period, self._now = period, now
        self._reports: dict[int, ExtremesReport] = {}
        # By address: the searches before the period, from its start, and from its end.
        self._searches: dict[int, tuple[_Search, _Search, _Search]] = {}
        self._reading: list[tuple[_Search, SpanPlan]] = []
        # By address: the valid envelopes whose last sample precedes the period, with its value.
        self._earlier_envelopes: dict[int, list[tuple[Envelope, float]]] = {}

    def add_installation(self, series: StoredSeries, flagged: Sequence[Range]) -> None:
        """Include `series`, without the readings of the seconds `flagged`."""
        report = self._reports[series.sensor.address] = ExtremesReport()
        if not has_radio(series.sensor):
            return
        start, end = self._period
        covered = clip_ranges(series.covered, start, end)
        earlier = clip_ranges(series.covered, MIN_SECOND, start)
        valid = subtract_ranges(covered, flagged)
        self._searches[series.sensor.address] = (
            _Search(series, subtract_ranges(earlier, flagged), is_forward=False),
            _Search(series, valid.copy(), is_forward=True),
            _Search(series, valid, is_forward=False),
        )
        if start == MIN_SECOND and series.get_start() is None:
            start = min(series.estimate_start(), self._now - 1)
        # The seconds up to a given end are pending, also if link time has not reached them.
        end = self._get_due_end(series) if end >= MAX_SECOND else end
        start, end = series.clamp_to_start(start), min(end, series.end)
        pending, lost = [], []
        if start < end:
            plan = series.plan_span(start, end)
            pending, lost = list(plan.undecoded), list(plan.lost)
        known = covered[:1] + covered[-1:]
        has_earlier_gap = not earlier or earlier[-1][1] < start
        envelopes = _select_valid(series, flagged) if pending or lost or has_earlier_gap else []
        self._earlier_envelopes[series.sensor.address] = [
            (each, values[2]) for each, values in envelopes if each.last_second < self._period[0]
        ]
        for envelope, (minimum, maximum, last) in envelopes:
            bounds = envelope.start, envelope.end
            if clip_ranges(pending, *bounds) or clip_ranges(lost, *bounds):
                known.append(bounds)
                report.envelope_values += minimum, maximum
                report.last = _find_later(report.last, (envelope.last_second, last))
                if envelope.is_complete:
                    remove_range(pending, *bounds)
                    remove_range(lost, *bounds)
        if known:
            report.known = min(each[0] for each in known), max(each[1] for each in known)
        report.lost_seconds = _count_seconds(lost)
        self._add_pending(series, pending)

    def plan_reads(self) -> list[SpanPlan]:
        """Return the spans to pass to `examine_symbols`, or none once the reports are ready."""
        self._reading, second_count = [], 0
        for before, first, last in self._searches.values():
            reads = [(before, before.plan_read()), (last, last.plan_read())]
            if reads[0][1] is None and before.sample is None:
                reads.append((first, first.plan_read()))
            for search, plan in reads:
                if plan:
                    self._reading.append((search, plan))
                    second_count += plan.end - plan.start
            if second_count >= _MAX_READ_SECONDS:
                break
        return [plan for _, plan in self._reading]

    def examine_symbols(self, symbols: IntArray) -> None:
        """Take the concatenated symbols of the planned spans."""
        sensors = [search.series.sensor for search, _ in self._reading]
        lengths = [plan.end - plan.start for _, plan in self._reading]
        values = reconstruct_runs(symbols, [each.error_bound for each in sensors], lengths)
        is_valid = ~(np.isnan(values) | find_invalid_values(values, sensors, lengths))
        offsets = pairwise(accumulate(lengths, initial=0))
        for (search, plan), (first, last) in zip(self._reading, offsets, strict=True):
            if (indices := np.flatnonzero(is_valid[first:last])).size:
                index = int(indices[0 if search.is_forward else -1])
                search.sample = plan.start + index, float(values[first + index])

    def build_reports(self) -> dict[int, ExtremesReport]:
        for address, (before, first, last) in self._searches.items():
            report = self._reports[address]
            envelopes = self._earlier_envelopes[address]
            samples = ((each.last_second, value) for each, value in envelopes)
            previous = _find_later(before.sample, *samples)
            report.baseline = previous or first.sample
            self._add_pending(before.series, self._list_baseline_gaps(before.series, previous))
            report.last = _find_later(report.last, last.sample)
            baseline = report.baseline and (report.baseline[0], report.baseline[0] + 1)
            ranges = filter(None, (report.known, baseline))
            errors = (part for each in ranges for part in last.series.list_time_errors(*each))
            report.time_error = max((each.time_error for each in errors), default=0)
        return self._reports

    def _list_baseline_gaps(self, series: StoredSeries, previous: Sample | None) -> list[Range]:
        """Return the pending seconds before the report that may have a sample after `previous`."""
        known = self._reports[series.sensor.address].known
        start = previous[0] + 1 if previous else series.get_start()
        if not known or start is None:
            return []
        start, end = series.clamp_to_start(start), min(self._period[0], known[0])
        pending = list(series.plan_span(start, end).undecoded) if start < end else []
        for envelope, _ in self._earlier_envelopes[series.sensor.address]:
            if envelope.is_complete:
                remove_range(pending, envelope.start, envelope.end)
        return pending

    def _add_pending(self, series: StoredSeries, pending: Sequence[Range]) -> None:
        """`pending` precedes the seconds that the report already counts."""
        if pending:
            report = self._reports[series.sensor.address]
            report.pending_seconds += _count_seconds(pending)
            delay_seconds = self._get_due_end(series) - pending[0][0]
            report.pending_age = compute_delay(series.sensor, delay_seconds)

    def _get_due_end(self, series: StoredSeries) -> int:
        # The link time can be that of a node with a slow clock.
        return max(self._now, series.get_stored_end())


def list_needed_envelopes(series: StoredSeries) -> list[Envelope]:
    """Return the envelopes of `series` that have a second without a stored reading."""
    return [
        envelope
        for envelope in series.list_envelopes()
        if find_gaps(series.covered, series.clamp_to_start(envelope.start), envelope.end)
    ]


def _select_valid(
    series: StoredSeries, flagged: Sequence[Range]
) -> list[tuple[Envelope, list[float]]]:
    """Return the usable envelopes with their minimum, maximum and last value, shortest first.

    A valid range or a flag can be newer than an envelope. A newest reading is one of one second.
    """
    envelopes = list(series.list_envelopes())
    if newest := series.get_newest_reading():
        bounds, symbols = (newest.start, newest.end), (newest.symbol,) * 3
        envelopes.append(Envelope(newest.stream_id, *bounds, *symbols, newest.second, True))
    symbols_array = np.array([(each.minimum, each.maximum, each.last) for each in envelopes], int)
    values = reconstruct_values(symbols_array.ravel(), series.sensor.error_bound)
    is_invalid = np.isnan(values) | get_validity(series.sensor).find_invalid(values)
    rows = zip(envelopes, values.reshape(-1, 3).tolist(), is_invalid.reshape(-1, 3), strict=True)
    selected = [
        (envelope, row)
        for envelope, row, invalid_row in rows
        if not (invalid_row.any() or clip_ranges(flagged, envelope.start, envelope.end))
    ]
    return sorted(selected, key=lambda each: each[0].end - each[0].start)


def _find_later(*samples: Sample | None) -> Sample | None:
    return max(filter(None, samples), default=None)


def _count_seconds(ranges: Iterable[Range]) -> int:
    return sum(end - start for start, end in ranges)
