"""Valid readings, and their changes over a window, from a set of blocks."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_values
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.records import SymbolRecord
from rokstad.protocol.validity import get_validity
from rokstad.storage.coverage import SensorRange


class BlockHistory:
    """Blocks of one link, whose `sensors` are indexed by address, as `ranges` is keyed."""

    def __init__(self, blocks: Iterable[SymbolRecord], sensors: Sequence[SensorInfo]) -> None:
        self._sensors = sensors
        self._blocks: dict[int, list[SymbolRecord]] = defaultdict(list)
        self.ranges: dict[int, list[Range]] = defaultdict(list)
        self.add_blocks(blocks)

    def add_blocks(self, blocks: Iterable[SymbolRecord]) -> None:
        """Add `blocks`, which may overlap."""
        for block in blocks:
            self._blocks[block.stream_id].append(block)
            add_range(self.ranges[block.stream_id], block.start, block.end)

    def get_values(self, address: int, start: int, end: int) -> FloatArray:
        """Return the values of `[start, end)`, with NaN for invalid ones and outside the blocks."""
        values = self.get_raw_values(address, start, end)
        values[get_validity(self._sensors[address]).find_invalid(values)] = np.nan
        return values

    def get_raw_values(self, address: int, start: int, end: int) -> FloatArray:
        """Like `get_values`, with the invalid ones."""
        error_bound = self._sensors[address].error_bound

        def decode_block(block: SymbolRecord) -> FloatArray:
            return reconstruct_values(unpack_symbols([block.payload]), error_bound)

        return self.join_columns(address, (start, end), decode_block)

    def join_columns(
        self, address: int, seconds: Range, get_column: Callable[[SymbolRecord], FloatArray | None]
    ) -> FloatArray:
        """Return the element of each of `seconds` in the column of its block, or else NaN."""
        (start, end), joined = seconds, np.full(seconds[1] - seconds[0], np.nan)
        for block in self._blocks[address]:
            first, last = max(start, block.start), min(end, block.end)
            if first < last and (column := get_column(block)) is not None:
                joined[first - start : last - start] = column[first - block.start :][: last - first]
        return joined

    def compute_value(self, address: int, second: int, window: int) -> float:
        """Return the change at `second` over `window` seconds, or the value if `window` is 0."""
        return float(self.compute_values(address, second, second + 1, window)[0])

    def compute_values(self, address: int, start: int, end: int, window: int) -> FloatArray:
        """Return `compute_value` of each second of `[start, end)`."""
        if window:
            return self.compute_changes(address, start, end, window)
        return self.get_values(address, start, end)

    def compute_changes(self, address: int, start: int, end: int, window: int) -> FloatArray:
        """Return the absolute changes of the values of `[start, end)` over `window` seconds."""
        later = self.get_values(address, start, end)
        tolerance = get_pairing_tolerance(self._sensors[address])
        earlier = self.get_values(address, start - window - tolerance, end - window + tolerance)
        return compute_changes(later, earlier, tolerance)


def compute_changes(later: FloatArray, earlier: FloatArray, tolerance: int) -> FloatArray:
    """Return the absolute differences. `earlier` has `tolerance` more values at each end."""
    if tolerance:
        earlier = _select_nearest_values(earlier, tolerance)
    with np.errstate(invalid="ignore", over="ignore"):
        return np.abs(later - earlier)


def list_input_ranges(
    sensor: SensorInfo, second: int, window: int, count: int = 1
) -> list[SensorRange]:
    """Return the ranges that `BlockHistory.compute_value` reads for `count` seconds."""
    earlier, tolerance = second - window, get_pairing_tolerance(sensor)
    ranges = [(sensor.address, earlier - tolerance, earlier + tolerance + count)] if window else []
    return [*ranges, (sensor.address, second, second + count)]


def get_pairing_tolerance(sensor: SensorInfo) -> int:
    """Return the seconds by which the two readings of a pair may miss their window."""
    return sensor.interval_seconds // 2


def _select_nearest_values(values: FloatArray, tolerance: int) -> FloatArray:
    """Return the nearest value within `tolerance` of each index that has that margin."""
    targets = np.arange(tolerance, values.size - tolerance)
    indices = np.flatnonzero(~np.isnan(values))
    if not indices.size:
        return values[targets]
    nearest = indices[np.searchsorted((indices[:-1] + indices[1:]) / 2, targets)]
    return np.where(np.abs(nearest - targets) <= tolerance, values[nearest], np.nan)
