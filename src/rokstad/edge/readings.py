"""The latest values and the limit crossings of a link, for the people at the dam."""

from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

import numpy as np

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import MISSING
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import NO_LIMITS, Limits
from rokstad.protocol.records import Block, LinkSummary, NewestReading, Record
from rokstad.protocol.streams import MIN_BRANCH_ID

Condition = Literal["low_low", "high_high"]

# A sample beyond a limit is no new crossing within this long of an earlier one that was beyond it.
_REARM_SECONDS = 60


class Crossing(NamedTuple):
    """A sample at or beyond a critical limit."""

    sensor: SensorInfo
    condition: Condition
    second: int
    symbol: int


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
        for block in records:
            if type(block) is not Block or (rate := summary.rates.get(block.stream_id)) is None:
                continue
            if (limits := (rate.pending or rate.active).limits) != NO_LIMITS:
                yield from self._check_block(block, sensors[block.stream_id], limits)

    def _check_block(self, block: Block, sensor: SensorInfo, limits: Limits) -> Iterator[Crossing]:
        symbols = unpack_symbols([block.payload])
        sides: tuple[tuple[Condition, int | None, np.ufunc], ...] = (
            ("low_low", limits[0], np.less_equal),
            ("high_high", limits[1], np.greater_equal),
        )
        for condition, limit, compare in sides:
            if limit is None:
                continue
            key = block.stream_id, condition
            for index in np.flatnonzero(compare(symbols, limit) & (symbols != MISSING)).tolist():
                second, run = block.start + index, self._runs.get(key)
                if run and run[0] - _REARM_SECONDS <= second <= run[1] + _REARM_SECONDS:
                    self._runs[key] = min(run[0], second), max(run[1], second)
                elif run is None or second > run[1]:
                    self._runs[key] = second, second
                    yield Crossing(sensor, condition, second, int(symbols[index]))
