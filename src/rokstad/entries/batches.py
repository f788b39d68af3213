"""Validation of a table of entries, and its division into the parts of each link. No I/O."""

from collections import defaultdict
from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import IntArray
from rokstad.delivery.selection import Catalog
from rokstad.entries.permissions import find_entry_link
from rokstad.errors import InvalidInputError
from rokstad.protocol.seconds import format_time
from rokstad.series.entries import MAX_BATCH_ROWS, MIN_ENTRY_SECOND
from rokstad.storage.entry_parts import Entries, Part, encode_parts

# An entry can be this far ahead of the node's clock, since the writer has another.
_CLOCK_TOLERANCE_SECONDS = 300


def encode_batch(
    table: pa.Table, catalog: Catalog, dams: Collection[str], now: int
) -> dict[str, list[Part]]:
    """Return the parts of `table` by link, without repeated rows and rows that have no value."""
    if table.num_rows > MAX_BATCH_ROWS:
        raise InvalidInputError(f"a batch has at most {MAX_BATCH_ROWS} rows, got {table.num_rows}")
    sensor_ids, codes, entries = _convert_columns(table)
    for is_invalid, rule in (
        (entries.seconds < MIN_ENTRY_SECOND, "must not precede 1900"),
        (entries.seconds > now + _CLOCK_TOLERANCE_SECONDS, "must not be in the future"),
    ):
        if is_invalid.any():
            row = int(is_invalid.argmax())
            raise InvalidInputError(
                f"timestamp {rule}, got {np.datetime64(int(entries.seconds[row]), 's')}Z "
                f"for sensor {sensor_ids[codes[row]]!r}"
            )
    # Sorted ids make the parts independent of the order of the rows.
    by_link: dict[str, list[str]] = defaultdict(list)
    for sensor_id in sorted(sensor_ids[code] for code in np.flatnonzero(np.bincount(codes))):
        by_link[find_entry_link(catalog, sensor_id, dams)].append(sensor_id)
    ordered_ids = [sensor_id for members in by_link.values() for sensor_id in members]
    ranks = {sensor_id: rank for rank, sensor_id in enumerate(ordered_ids)}
    codes = np.array([ranks.get(sensor_id, -1) for sensor_id in sensor_ids], np.int64)[codes]
    codes, entries = _sort_rows(ordered_ids, codes, entries)
    offsets = codes.searchsorted(np.arange(len(ordered_ids) + 1))
    parts = {}
    for link, members in by_link.items():
        edges = offsets[ranks[members[0]] :][: len(members) + 1]
        rows = entries.select_rows(slice(edges[0], edges[-1]))
        parts[link] = list(encode_parts(members, np.diff(edges).tolist(), rows))
    return {link: each for link, each in parts.items() if each}


def _convert_columns(table: pa.Table) -> tuple[list[str], IntArray, Entries]:
    """Return the distinct ids, each row's index among them, and the rows."""
    for name in ("sensor_id", "timestamp", "value"):
        if table.column_names.count(name) != 1:
            raise InvalidInputError(f"expected one column {name!r}, got {table.column_names[:10]}")
    ids, times = table["sensor_id"], table["timestamp"]
    if not (pa.types.is_timestamp(times.type) or pa.types.is_integer(times.type)):
        raise InvalidInputError(f"timestamp must be a time or Unix seconds, got {times.type}")
    try:
        if not pa.types.is_dictionary(ids.type):
            ids = ids.cast(pa.string()).dictionary_encode()
        ids = ids.combine_chunks()
        if pa.types.is_timestamp(times.type):
            times = times.cast(pa.timestamp("s", times.type.tz))
        seconds, values = times.cast(pa.int64()), table["value"].cast(pa.float64())
        sensor_ids = ids.dictionary.cast(pa.string()).to_pylist()
    except pa.ArrowException as error:
        raise InvalidInputError(
            f"expected text ids, timestamps of whole seconds and numeric values: {error}"
        ) from None
    if ids.null_count or seconds.null_count or None in sensor_ids:
        raise InvalidInputError("sensor_id and timestamp must not be null")
    entries = Entries(seconds.to_numpy(), pc.fill_null(values, np.nan).to_numpy())
    return sensor_ids, ids.indices.to_numpy().astype(np.int64), entries


def _sort_rows(
    sensor_ids: list[str], codes: IntArray, entries: Entries
) -> tuple[IntArray, Entries]:
    # Every allowed second has 40 bits after this offset.
    keys = codes << 40 | entries.seconds - MIN_ENTRY_SECOND
    has_value = ~np.isnan(entries.values)
    if has_value.all() and (keys[1:] > keys[:-1]).all():
        return codes, entries
    rows = np.flatnonzero(has_value)
    rows = rows[np.argsort(keys[rows], kind="stable")]
    is_repeated = np.diff(keys[rows], prepend=-1) == 0
    values = entries.values[rows]
    for index in np.flatnonzero(is_repeated[1:] & (values[1:] != values[:-1]))[:1]:
        row = rows[index]
        raise create_duplicate_error(
            sensor_ids[codes[row]], int(entries.seconds[row]), *values[index : index + 2].tolist()
        )
    rows = rows[~is_repeated]
    return codes[rows], entries.select_rows(rows)


def create_duplicate_error(
    sensor_id: str, second: int, value: float, other_value: float
) -> InvalidInputError:
    """Return the error for a load that contradicts itself."""
    return InvalidInputError(
        f"sensor {sensor_id!r} has two values at {format_time(second)}: "
        f"{value!r} and {other_value!r}"
    )
