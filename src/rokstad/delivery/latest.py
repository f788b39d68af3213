"""The search for each sensor's newest sample, which for a slow sensor precedes its newest second.

No I/O: the caller reads the planned spans. Results are kept, so each second is examined once.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import MISSING, reconstruct_runs
from rokstad.delivery.batches import LOST
from rokstad.delivery.messages import LatestReport
from rokstad.delivery.source import LinkSource
from rokstad.delivery.times import MIN_SECOND
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range, subtract_ranges
from rokstad.protocol.records import SymbolRecord
from rokstad.series.stored import SpanPlan, StoredSeries
from rokstad.storage.coverage import DAY_SECONDS, clip_ranges

# A slow sensor's sample is reported until it is overdue by this long.
_MAX_OVERDUE_SECONDS = DAY_SECONDS
# The number of seconds, summed over all spans, at which one read takes no further span.
_MAX_READ_SECONDS = 1 << 20


def compute_search_seconds(sensor: SensorInfo) -> int:
    """Return the number of newest seconds in which a sample counts as the latest.

    A sensor that samples every second reports its newest second, even without a sample.
    """
    interval = sensor.interval_seconds
    return 1 if interval == 1 else interval + _MAX_OVERDUE_SECONDS


@dataclass(slots=True)
class _Search:
    """The newest sample in the `examined` seconds of one sensor."""

    second: int = MIN_SECOND
    symbol: int = MISSING
    examined: list[Range] = field(default_factory=list)


class LatestSamples:
    """The newest samples of one owned link."""

    def __init__(self, source: LinkSource) -> None:
        self._source = source
        self._searches: dict[int, _Search] = defaultdict(_Search)

    def plan_reads(
        self, addresses: Iterable[int], now: int
    ) -> tuple[dict[int, LatestReport], list[SpanPlan]]:
        """Return the reports that are ready at link time `now`, and spans to read for the others.

        An address without a verified second has neither.
        """
        found, plans, second_count = [], [], 0
        for series in map(self._source.get_series, addresses):
            sensor = series.sensor
            newest = self._source.get_newest_reading(sensor.address)
            if not (newest or series.covered):
                continue
            # Later blocks of a slow sensor may have no sample.
            if newest:
                self.examine_block(newest, ())
            for block in reversed(self._source.get_recent_blocks(series.sensor.address)):
                if block.end > self._searches[block.stream_id].second + 1:
                    self.examine_block(block, [(block.start, block.end)])
            if (plan := self._plan_read(series)) is None:
                found.append(series)
            elif second_count < _MAX_READ_SECONDS:
                plans.append(plan)
                second_count += plan.end - plan.start
        return self._build_reports(found, now), plans

    def examine_block(self, block: SymbolRecord, covered: Iterable[Range]) -> None:
        """Take the symbols of a span, of which `covered` are verified."""
        search, symbols = self._searches[block.stream_id], unpack_symbols([block.payload])
        indices = np.flatnonzero((symbols < MISSING) | (symbols > LOST))
        if indices.size and (second := block.start + int(indices[-1])) > search.second:
            search.second, search.symbol = second, int(symbols[indices[-1]])
        for start, end in covered:
            add_range(search.examined, start, end)
        add_range(search.examined, MIN_SECOND, search.second)

    def _plan_read(self, series: StoredSeries) -> SpanPlan | None:
        start, end = self._get_search_range(series)
        examined = self._searches[series.sensor.address].examined
        pending = subtract_ranges(clip_ranges(series.covered, start, end), examined)
        if not pending:
            return None
        # Each read doubles the distance from the newest second.
        read_end = pending[-1][1]
        length = max(series.sensor.interval_seconds, end - read_end)
        return series.plan_span(max(pending[0][0], read_end - length), read_end)

    def _build_reports(self, found: list[StoredSeries], now: int) -> dict[int, LatestReport]:
        seconds, symbols = [], []
        for series in found:
            search = self._searches[series.sensor.address]
            start, end = self._get_search_range(series)
            has_sample = start <= search.second < end
            seconds.append(search.second if has_sample else end - 1)
            symbols.append(search.symbol if has_sample else MISSING)
        error_bounds = [series.sensor.error_bound for series in found]
        values = reconstruct_runs(np.array(symbols, np.int64), error_bounds, [1] * len(found))
        return {
            series.sensor.address: LatestReport(
                second,
                value,
                max(0, now - second),
                sum(each.time_error for each in series.list_time_errors(second, second + 1)),
            )
            for series, second, value in zip(found, seconds, values.tolist(), strict=True)
        }

    def _get_search_range(self, series: StoredSeries) -> Range:
        end = series.covered[-1][1] if series.covered else MIN_SECOND
        if newest := self._source.get_newest_reading(series.sensor.address):
            end = max(end, newest.end)
        length = compute_search_seconds(series.sensor)
        return max(end - length, series.covered[0][0] if series.covered else end - 1), end
