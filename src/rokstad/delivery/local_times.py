"""Conversion of a batch's times to a time zone, for spreadsheets, whose times have no zone."""

from datetime import timedelta, timezone
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.compute as pc

from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, convert_to_datetime
from rokstad.storage.coverage import DAY_SECONDS


def localize_times(batch: pa.RecordBatch, zone: ZoneInfo) -> pa.RecordBatch:
    """Return `batch` with local times, and for each time column a last one such as "UTC+01:00"."""
    for index, field in enumerate(batch.schema):
        if not pa.types.is_timestamp(field.type):
            continue
        # Arrow's own conversion has no summer time after 2037. Clocks change on whole minutes.
        times = batch[index].cast(pa.timestamp("s"))
        minutes = pc.floor_temporal(times, unit="minute").cast(pa.int64()).dictionary_encode()
        offsets = [_find_offset(second, zone) for second in minutes.dictionary.to_pylist()]
        local_times = pc.add(times, pa.array(offsets, pa.duration("s")).take(minutes.indices))
        labels = pa.array([str(timezone(offset)) for offset in offsets], pa.string())
        name = "utc_offset" if field.name == "timestamp" else f"{field.name}_utc_offset"
        batch = batch.set_column(index, field.name, local_times)
        batch = batch.append_column(name, labels.take(minutes.indices).fill_null(""))
    return batch


def _find_offset(second: int, zone: ZoneInfo) -> timedelta:
    # The first and the last day of `datetime` cannot be converted to every zone.
    second = min(max(second, MIN_SECOND + DAY_SECONDS), MAX_SECOND - DAY_SECONDS)
    return convert_to_datetime(second).astimezone(zone).utcoffset() or timedelta()
