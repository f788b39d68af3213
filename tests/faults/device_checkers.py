"""Checks the history of the real devices, each of whose values encodes its device and its time."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tests.faults.history import (
    DEVICE_VALUE_RANGE,
    ERROR_BOUND,
    READING_DTYPE,
    Device,
    History,
    State,
)

# The promise of docs/reference/time.md.
MAX_TIMESTAMP_ERROR_SECONDS = 1


def check_timestamps(history: History) -> Iterator[str]:
    """Every `ok` reading is a sample of its own sensor, taken within 1 s of its timestamp.

    No fault of the run leaves a sample's time in doubt, so none is `uncertain`.
    """
    readings = _collect_readings(history)
    for sensor, second, *_ in readings[readings["state"] == State.UNCERTAIN]:
        yield f"{history.workload.sensor_ids[sensor]} at second {second} has an uncertain time"
    for sensor, second, value, _ in readings[readings["state"] == State.OK]:
        description = f"{history.workload.sensor_ids[sensor]} at second {second}"
        times = [sample_time for _, sample_time in _find_samples(history, sensor, value)]
        if not times:
            yield f"{description} has the value {value}, which none of its devices sampled"
        elif min(abs(each - second) for each in times) > MAX_TIMESTAMP_ERROR_SECONDS:
            yield f"{description} was sampled at {times[0]:.2f}"
    yield from _find_misordered_samples(history, readings)


def _find_misordered_samples(history: History, readings: np.ndarray) -> Iterator[str]:
    """Match each second to the earliest possible sample after that of its device's previous second.

    `readings` has the rows of all results, so one matching must explain them all.
    """
    matches: dict[int, tuple[float, int | None]] = defaultdict(lambda: (-np.inf, None))
    for sensor, second, value, _ in np.sort(
        readings[readings["state"] == State.OK], order="second"
    ):
        samples = _find_samples(history, sensor, value)
        timely = [each for each in samples if abs(each[1] - second) <= MAX_TIMESTAMP_ERROR_SECONDS]
        if any(matches[index] == (sample_time, second) for index, sample_time in timely):
            continue
        if later := [each for each in timely if each[1] > matches[each[0]][0]]:
            index, sample_time = min(later)
            matches[index] = sample_time, second
        elif timely:
            name = history.workload.sensor_ids[sensor]
            yield f"{name} at second {second} repeats or precedes an earlier row's sample"


def check_device_samples(history: History) -> Iterator[str]:
    """The last audit has each acknowledged, delivered or collectable sample, and none was denied.

    A series has one row per second. A sample that was collected only because a restore had undone
    its device's end leaves the series when that end is repeated. The query of its address has it.
    """
    if not history.audits or history.audits[-1].completed_at < np.inf:
        return  # The run was aborted, which `check_liveness` reports.
    final, readings = history.audits[-1].readings, _collect_readings(history)
    stored_seconds = _locate_samples(history, final)
    occupied = {(index, second) for (index, _), second in stored_seconds.items()}
    address_seconds = _locate_samples(history, history.address_readings)
    results = [
        *(each.readings for each in history.queries),
        *(each.get_readings() for each in history.streams),
    ]
    delivered = _locate_samples(history, _remove_duplicates(results))
    denials = _find_denials(readings)
    for device in history.devices:
        # Until a restore undid its end, later unacknowledged seconds were rightly `no_reading`.
        later_denials = denials
        if device.end_undone_at is not None:
            later_denials = _find_denials(_collect_readings(history, device.end_undone_at))
        for sample_time in device.sample_times:
            sample = device.index, sample_time
            second = stored_seconds.get(sample, address_seconds.get(sample, round(sample_time)))
            if not (_is_required(device, second) or sample in delivered):
                continue
            description = f"the sample of {device.name} at {sample_time:.2f}"
            was_required = second < device.end or any(
                history.get_receipt_time(ack) <= (device.end_undone_at or 0)
                for ack in device.acknowledgements
                if ack.start <= second < ack.end
            )
            is_excluded = sample not in stored_seconds and sample in address_seconds
            if device.end_undone_at is not None and is_excluded and not was_required:
                continue
            applicable_denials = denials if was_required else later_denials
            if state := applicable_denials.get((device.sensor, second)):
                yield f"{description} was delivered as {state.name}"
            # If two samples of a device fall into one second, that keeps the first.
            elif (device.index, second) not in occupied:
                yield f"{description} is missing"
    for sensor, second, _, _ in readings[readings["state"] == State.LOST]:
        if not any(
            d.sensor == sensor and d.is_abandoned and second < d.end for d in history.devices
        ):
            yield f"{history.workload.sensor_ids[sensor]}: second {second} is lost without a cause"


def _is_required(device: Device, second: int) -> bool:
    is_collectable = second < device.end and not device.is_abandoned
    return is_collectable or any(ack.start <= second < ack.end for ack in device.acknowledgements)


def _find_denials(readings: np.ndarray) -> dict[tuple[int, int], State]:
    is_denial = np.isin(readings["state"], [State.NO_READING, State.LOST])
    return {(sensor, second): State(state) for sensor, second, _, state in readings[is_denial]}


def _locate_samples(history: History, readings: np.ndarray) -> dict[tuple[int, float], int]:
    """Return the second of each sample in `readings`.

    Samples whose values are within the bound of one reading are matched to rows in time order.
    """
    seconds = {}
    for sensor, second, value, _ in np.sort(
        readings[readings["state"] == State.OK], order="second"
    ):
        if samples := _find_samples(history, sensor, value):
            unmatched = (each for each in samples if seconds.get(each, second) == second)
            seconds[next(unmatched, samples[0])] = second
    return seconds


def _find_samples(history: History, sensor: int, value: float) -> list[tuple[int, float]]:
    """Return the device index and the time of each sample that is within the bound of `value`."""
    samples = []
    for device in history.devices:
        if device.sensor == sensor:
            errors = np.abs(device.sample_times + device.index * DEVICE_VALUE_RANGE - value)
            samples += [(device.index, each) for each in device.sample_times[errors <= ERROR_BOUND]]
    return samples


def _collect_readings(history: History, received_after: float = -np.inf) -> np.ndarray:
    """Return the distinct rows of the results."""
    results = [
        *(each for each in history.list_deliveries() if each.received_at > received_after),
        *(each for each in history.audits if each.completed_at > received_after),
    ]
    return _remove_duplicates([each.readings for each in results])


def _remove_duplicates(results: list[np.ndarray]) -> np.ndarray:
    readings = np.concatenate([np.empty(0, READING_DTYPE), *results])
    return np.unique(readings.view(f"V{READING_DTYPE.itemsize}")).view(READING_DTYPE)
