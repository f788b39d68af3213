"""The readings that a stream holds for formulas. They stay packed until they are needed."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise

import numpy as np

from rokstad.codec.packing import find_symbol_range, unpack_symbols
from rokstad.delivery.batches import expand_time_errors
from rokstad.delivery.messages import EntryBlock
from rokstad.formulas.rows import Rows, convert_entries, convert_symbols
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SymbolRecord, TimeErrorRange


@dataclass(slots=True, eq=False)
class Chunk:
    """Rows of the installation `sensor`, which several formulas can share."""

    sensor: SensorInfo
    record: SymbolRecord | EntryBlock
    time_errors: Sequence[TimeErrorRange] = ()

    def has_samples(self) -> bool:
        """Return whether any row has another state than `no_reading`."""
        if isinstance(self.record, EntryBlock):
            return True
        minimum, maximum = find_symbol_range(self.record.payload)
        return minimum <= maximum


def convert_chunks(chunks: Iterable[Chunk]) -> dict[Chunk, Rows]:
    """Return the rows of each of the distinct `chunks`. Like sensors are converted together."""
    converted: dict[Chunk, Rows] = {}
    groups: dict[object, list[Chunk]] = defaultdict(list)
    for chunk in chunks:
        sensor = chunk.sensor
        if isinstance(chunk.record, EntryBlock):
            converted[chunk] = convert_entries(sensor, *chunk.record.unpack_rows())
        else:
            groups[sensor.error_bound, sensor.valid_min, sensor.valid_max].append(chunk)
    for group in groups.values():
        starts = np.array([each.record.start for each in group])
        counts = [each.record.end - each.record.start for each in group]
        offsets = list(accumulate(counts, initial=0))
        seconds = np.arange(offsets[-1]) + (starts - offsets[:-1]).repeat(counts)
        symbols = unpack_symbols([each.record.payload for each in group])
        _, values, bound, states, _ = convert_symbols(group[0].sensor, seconds, symbols)
        for chunk, (first, last) in zip(group, pairwise(offsets), strict=True):
            time_errors = None
            if chunk.time_errors:
                run = chunk.sensor, chunk.record.start, last - first
                time_errors = expand_time_errors([run], {run[0].sensor_id: chunk.time_errors})
            converted[chunk] = Rows(
                seconds[first:last], values[first:last], bound, states[first:last], time_errors
            )
    return converted
