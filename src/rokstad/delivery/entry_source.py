"""The owner's side of streams for entries, which precede any radio reading of their sensor."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols
from rokstad.delivery.cursor import LATEST
from rokstad.delivery.messages import EntryBlock, LinkDelta
from rokstad.delivery.source import LinkSource
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.records import Block
from rokstad.series.entry_index import EntryIndex
from rokstad.series.entry_reader import EntryReader

# The search for a sensor's entries takes as long as this many rows.
_SPAN_ROWS = 50


class EntrySpan(NamedTuple):
    """Entries supply the seconds `[start, end)` of `sensor`, and a stream is at `position`."""

    position: int
    sensor: SensorInfo
    start: int
    end: int


class EntrySource:
    """Selects the positions of polls that entries may follow, for one revision of a link."""

    def __init__(self, source: LinkSource, revision: int) -> None:
        self._source, self.revision = source, revision
        # By address, no entry is at or after this second. Each becomes known with its first poll.
        self._ends = np.full(len(source.sensors), MAX_SECOND if revision else LATEST)

    def take_spans(self, positions: IntArray) -> list[EntrySpan]:
        """Return the spans to read, and replace their `positions` by MAX_SECOND."""
        spans = []
        for address in (positions < self._ends[: positions.size]).nonzero()[0].tolist():
            series, position = self._source.get_series(address), int(positions[address])
            start, end = series.get_entry_range()
            if has_radio(series.sensor) and series.first_sample is not None:
                self._ends[address] = min(self._ends[address], end)
            if position < end and (position != LATEST or series.get_stored_end() == MIN_SECOND):
                spans.append(EntrySpan(position, series.sensor, start, end))
                positions[address] = MAX_SECOND
        return spans

    def read_spans(
        self, reader: EntryReader, spans: Sequence[EntrySpan], max_rows: int, *, is_input: bool
    ) -> LinkDelta:
        """Return about `max_rows` entries of `spans`. It can run on a worker thread.

        For an input of formulas, the last block of a sensor without a radio ends at MAX_SECOND.
        """
        delta = LinkDelta()
        for position, sensor, start, end in sorted(spans, key=lambda each: each.position):
            address, sensor_id = sensor.address, sensor.sensor_id
            if position == LATEST:
                if entry := reader.find_entry(sensor_id, start, end, is_last=True):
                    delta.blocks.append(Block(address, entry[0], entry[0], b""))
                    delta.has_more = True
                continue
            if max_rows <= 0:
                delta.has_more = True
                break
            seconds, values = reader.read_entries(sensor_id, max(start, position), end, max_rows)
            end = int(seconds[-1]) + 1 if seconds.size else position
            if is_complete := seconds.size < max_rows:
                self._ends[address] = min(self._ends[address], end)
            if not is_complete or has_radio(sensor):
                delta.has_more = True
            elif is_input:
                end = MAX_SECOND
            if position < end:
                payload = pack_symbols(seconds)
                delta.entries.append(EntryBlock(address, position, end, payload, values.tobytes()))
            max_rows -= seconds.size + _SPAN_ROWS
        return delta


def plan_without_entries(
    sensors: Sequence[SensorInfo], positions: IntArray, superseded: set[int], *, is_input: bool
) -> LinkDelta:
    """Return the answer for the `positions` of sensors without a radio that no entry follows."""
    if is_input:
        addresses = ((positions > LATEST) & (positions < MAX_SECOND)).nonzero()[0].tolist()
        return LinkDelta(
            entries=[EntryBlock(each, int(positions[each]), MAX_SECOND) for each in addresses]
        )
    delta = LinkDelta()
    for address in superseded:
        end = sensors[address].valid_until if address < positions.size else None
        if end is not None and LATEST < positions[address] < MAX_SECOND:
            start = int(positions[address])
            delta.entries.append(EntryBlock(address, start, max(start, end)))
            delta.completed.append(address)
            delta.has_more = True
    return delta


def merge_changes(index: EntryIndex, after_revision: int) -> dict[str, list[Range]]:
    """Return, by sensor id, the seconds whose entries may have changed since a revision."""
    changes: dict[str, list[Range]] = defaultdict(list)
    for change in index.list_changes(after_revision):
        add_range(changes[change.sensor_id], change.start, change.end)
    return changes
