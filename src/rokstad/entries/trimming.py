"""Removal of a load's rows that are stored already, as most of a cumulative download are."""

from collections.abc import Callable, Iterator

import numpy as np

from rokstad.entries.comparison import find_stored_rows
from rokstad.series.entry_reader import EntryReader
from rokstad.steps import Steps
from rokstad.storage.entry_parts import Entries, Part, concatenate_entries, encode_parts

# The new rows of several parts are encoded together, up to about this many.
_BATCH_ROWS = 1 << 18


def trim_parts(
    keys: Iterator[str], read_part: Callable[[str], Part], stored: EntryReader
) -> Steps[list[Part]]:
    """Consume some of `keys`, and return parts with their new rows. None are left if it is empty.

    A part that has only new rows is returned as it is.
    """
    parts: list[Part] = []
    sensor_ids: list[str] = []
    new_rows: list[Entries] = []
    row_count = 0
    while row_count < _BATCH_ROWS and (key := next(keys, None)):
        entries, offset, selected = (part := read_part(key)).decode_entries(), 0, []
        for run in part.runs:
            rows = entries.select_rows(slice(offset, offset := offset + run.row_count))
            is_stored = find_stored_rows(run.sensor_id, rows, stored)
            selected.append(rows.select_rows(np.flatnonzero(~is_stored)))
            yield
        row_count += (new_count := sum(each.seconds.size for each in selected))
        if new_count == part.row_count:
            parts.append(part)
        else:
            sensor_ids += (run.sensor_id for run in part.runs)
            new_rows += selected
    row_counts = [each.seconds.size for each in new_rows]
    return [*parts, *encode_parts(sensor_ids, row_counts, concatenate_entries(new_rows))]
