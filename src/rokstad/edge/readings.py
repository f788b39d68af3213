"""The latest values and the limit crossings of a link, for the people at the dam."""

from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

import numpy as np

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import MISSING, reconstruct_values
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import NO_LIMITS, Limits
from rokstad.protocol.records import Block, Envelope, LinkSummary, NewestReading, Record
from rokstad.protocol.streams import MIN_BRANCH_ID
from rokstad.protocol.validity import get_validity

Condition = Literal["low_low", "high_high"]

# A sample beyond a limit is no new crossing within this long of an earlier one that was beyond it.
_REARM_SECONDS = 60


class Crossing(NamedTuple):
    """A sample at or beyond a critical limit."""

    sensor: SensorInfo
    condition: Condition
    second: int
    symbol: int
    # False for the extreme of an envelope, which was sampled at `second` or later.
    is_exact: bool = True


class LatestSample(NamedTuple):
    """A sensor's newest sample. `is_saved` if the cluster has reported it."""

    second: int
    symbol: int
    is_saved: bool


class LocalReadings:
    """It keeps no alarm state, and forgets everything in a restart."""

    def __init__(self) -> None:
        self.latest: dict[int, LatestSample] = {}
        # The first and the last second of each sensor's latest run of samples beyond a limit.
        self._runs: dict[tuple[int, Condition], tuple[int, int]] = {}

    def update_latest(self, records: Sequence[Record], *, is_saved: bool) -> None:
        for record in records:
            if isinstance(record, Block | NewestReading) and record.stream_id < MIN_BRANCH_ID:
                symbols, previous = (
                    unpack_symbols([record.payload]),
                    self.latest.get(record.stream_id),
                )
                for index in np.flatnonzero(symbols != MISSING)[-1:].tolist():
                    sample = LatestSample(record.start + index, int(symbols[index]), is_saved)
                    self.latest[record.stream_id] = max(sample, previous or sample)

    def find_crossings(
        self, records: Sequence[Record], sensors: Sequence[SensorInfo], summary: LinkSummary
    ) -> Iterator[Crossing]:
        """Yield the new crossings of the limits that the sensors have been given."""
        for record in records:
            if not isinstance(record, Block | Envelope):
                continue
            rate = summary.rates.get(record.stream_id)
            if rate and (limits := (rate.pending or rate.active).limits) != NO_LIMITS:
                yield from self._check_record(record, sensors[record.stream_id], limits)

    def _check_record(
        self, record: Block | Envelope, sensor: SensorInfo, limits: Limits
    ) -> Iterator[Crossing]:
        if isinstance(record, Block):
            symbols = unpack_symbols([record.payload])
            is_compared = symbols != MISSING
        else:
            symbols = np.array([record.minimum, record.maximum], np.int64)
            values = reconstruct_values(symbols, sensor.error_bound)
            is_compared = ~(np.isnan(values) | get_validity(sensor).find_invalid(values))
        sides: tuple[tuple[Condition, int | None, np.ufunc], ...] = (
            ("low_low", limits[0], np.less_equal),
            ("high_high", limits[1], np.greater_equal),
        )
        for condition, limit, compare in sides:
            if limit is None:
                continue
            indices = np.flatnonzero(compare(symbols, limit) & is_compared).tolist()
            if isinstance(record, Block):
                for index in indices:
                    second = record.start + index
                    if self._add_run(sensor, condition, second, second):
                        yield Crossing(sensor, condition, second, int(symbols[index]))
            elif indices and self._add_run(sensor, condition, record.start, record.last_second):
                symbol = int(symbols[indices[0 if condition == "low_low" else -1]])
                yield Crossing(sensor, condition, record.start, symbol, is_exact=False)

    def _add_run(self, sensor: SensorInfo, condition: Condition, first: int, last: int) -> bool:
        """Note a sample beyond a limit in `[first, last]`, and return whether it is a crossing."""
        run = self._runs.get(key := (sensor.address, condition))
        if run and run[0] - _REARM_SECONDS <= last and first <= run[1] + _REARM_SECONDS:
            if first == last:
                self._runs[key] = min(run[0], first), max(run[1], last)
        elif run is None or first > run[1]:
            self._runs[key] = first, last
            return True
        return False
