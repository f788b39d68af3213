"""Finds the sensors of a link whose radio paths are much worse than the others'."""

from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass
from statistics import median_low

from rokstad.collector.status import SensorStatus
from rokstad.protocol.inventory import SensorInfo, is_in_service

# A sensor is weak if its loss exceeds the median of its link by this much, and the collector has
# seen too many of its slots stay empty for chance.
WEAK_LOSS_MARGIN = 0.25
# The weak sensors that a summary names, which bounds the number of metric series.
MAX_LISTED_SENSORS = 5


@dataclass(slots=True)
class WeakSensor:
    """`loss` is the fraction of the sensor's recent slots that stayed empty."""

    sensor_id: str
    loss: float


@dataclass(slots=True)
class PathSummary:
    """The maxima over a link's sensors. `weak_sensors` has the worst of `weak_count`, in order."""

    max_loss: float | None
    max_retries_per_block: float | None
    max_airtime_share: float | None
    weak_count: int
    weak_sensors: list[WeakSensor]


def find_weak_sensors(
    sensors: Sequence[SensorInfo], statuses: Sequence[SensorStatus], second: int
) -> dict[int, float]:
    """Return the loss by weak address, worst first, among those in service at `second`."""
    losses = {
        sensor.address: status.loss
        for sensor, status in zip(sensors, statuses, strict=False)
        if is_in_service(sensor, second) and status.loss is not None
    }
    threshold = median_low(losses.values() or [0]) + WEAK_LOSS_MARGIN
    weak = (
        item for item in losses.items() if item[1] >= threshold and statuses[item[0]].has_weak_path
    )
    return dict(sorted(weak, key=lambda item: -item[1]))


def summarize_paths(
    sensors: Sequence[SensorInfo],
    statuses: Sequence[SensorStatus],
    addresses: Container[int],
    second: int = 0,
) -> PathSummary:
    """Return the summary of those of a link's `sensors` that have one of `addresses`."""
    selected = [status for address, status in enumerate(statuses) if address in addresses]
    weak_sensors = [
        WeakSensor(sensors[address].sensor_id, loss)
        for address, loss in find_weak_sensors(sensors, statuses, second).items()
        if address in addresses
    ]
    return PathSummary(
        _find_maximum(each.loss for each in selected),
        _find_maximum(each.retries_per_block for each in selected),
        _find_maximum(each.airtime_share for each in selected),
        len(weak_sensors),
        weak_sensors[:MAX_LISTED_SENSORS],
    )


def _find_maximum(values: Iterable[float | None]) -> float | None:
    return max((value for value in values if value is not None), default=None)
