"""Computes the seals that make an installation's end and its `lost` seconds final.

An owner can store and deliver readings after `valid_until` before it learns of that end, so the
seal extends the installation over them. Nothing past an unsealed boundary is delivered, so the
records that arrive between the computation of a seal and its commit change no delivered row.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from rokstad.configuration.sensor_changes import Seal
from rokstad.protocol.inventory import SealedGaps, SensorInfo
from rokstad.protocol.ranges import find_gaps
from rokstad.protocol.records import LinkSummary
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.register import get_installed_range, has_unsealed_gaps
from rokstad.series.stored import StoredSeries


def compute_seals(
    sensors: Iterable[SensorInfo], summary: LinkSummary, drained_second: int = MAX_SECOND
) -> list[Seal]:
    """Return the pending seals of a link's `sensors`.

    `summary` must have everything that an owner with an earlier register has committed. The link's
    edge collector has uploaded all that it collected before `drained_second`.
    """
    seals = []
    for sensor in sensors:
        end, gaps = get_installed_range(sensor)[1], sensor.sealed_gaps
        if sensor.is_end_unsealed:
            end = _find_final_end(sensor, summary)
        if has_unsealed_gaps(sensor) and end <= drained_second:
            gaps = _find_gaps(StoredSeries(replace(sensor, valid_until=end), summary))
        if sensor.is_end_unsealed or gaps != sensor.sealed_gaps:
            seals.append(Seal(sensor, end, gaps))
    return seals


def _find_final_end(sensor: SensorInfo, summary: LinkSummary) -> int:
    start, end = get_installed_range(sensor)
    # A reading ahead of its block stays the latest one of a retired sensor.
    is_retired = any(change.action == "retired" for change in sensor.changes)
    stored_end = StoredSeries(sensor, summary).get_device_end(includes_newest=is_retired)
    # Releases before 0.3.0 kept the end in the link's records, as the revision `(rank, end)`.
    if record := summary.states.get(f"installation/end/1/{sensor.address}/{end}"):
        stored_end = min(stored_end, record.revision[1])
    was_delivered = stored_end > max(start, sensor.scheduled_start or MIN_SECOND)
    return max(end, stored_end) if was_delivered else end


def _find_gaps(series: StoredSeries) -> SealedGaps:
    if (first_sample := series.first_sample) is None:
        first_sample = series.estimate_start() if series.start == MIN_SECOND else series.start
    return SealedGaps(first_sample, tuple(find_gaps(series.covered, series.start, series.end)))
