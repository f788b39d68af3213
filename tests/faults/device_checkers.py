"""Checks the history of the real devices, each of whose values encodes its device and its time."""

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

# The promise of docs/time.md.
MAX_TIMESTAMP_ERROR_SECONDS = 1


def check_timestamps(history: History) -> Iterator[str]:
    """Every `ok` reading is a sample of its own sensor, taken within 1 s of its timestamp."""
    readings = _collect_readings(history)
    for sensor, second, value, _ in readings[readings["state"] == State.OK]:
        description = f"{history.workload.sensor_ids[sensor]} at second {second}"
        sample = _find_sample(history, sensor, value)
        if sample is None:
            yield f"{description} has the value {value}, which none of its devices sampled"
        elif abs(sample[1] - second) > MAX_TIMESTAMP_ERROR_SECONDS:
            yield f"{description} was sampled at {sample[1]:.2f}"


def check_device_samples(history: History) -> Iterator[str]:
    """The last audit has each acknowledged or collectable sample, and no result has denied one."""
    if not history.audits or history.audits[-1].completed_at < np.inf:
        return  # The run was aborted, which `check_liveness` reports.
    final, readings = history.audits[-1].readings, _collect_readings(history)
    stored_seconds = {
        _find_sample(history, sensor, value): second
        for sensor, second, value, _ in final[final["state"] == State.OK]
    }
    occupied = {(sample[0], second) for sample, second in stored_seconds.items() if sample}
    is_denial = np.isin(readings["state"], [State.NO_READING, State.LOST])
    denials = {(sensor, second): State(state) for sensor, second, _, state in readings[is_denial]}
    for device in history.devices:
        for sample_time in device.sample_times:
            second = stored_seconds.get((device.index, sample_time), round(sample_time))
            if not _is_required(history, device, second):
                continue
            description = f"the sample of {device.name} at {sample_time:.2f}"
            if state := denials.get((device.sensor, second)):
                yield f"{description} was delivered as {state.name}"
            # If two samples of a device fall into one second, that keeps the first.
            elif (device.index, second) not in occupied:
                yield f"{description} is missing"
    for sensor, second, _, _ in readings[readings["state"] == State.LOST]:
        if not any(
            d.sensor == sensor and d.is_abandoned and second < d.end for d in history.devices
        ):
            yield f"{history.workload.sensor_ids[sensor]}: second {second} is lost without a cause"


def _is_required(history: History, device: Device, second: int) -> bool:
    if second < device.end and not device.is_abandoned:
        return True
    # A restored cluster collects a replaced device again, until the replacement is repeated. The
    # successor's samples are required for those seconds.
    successors = (
        each for each in history.devices[device.index + 1 :] if each.sensor == device.sensor
    )
    is_replaced = any(round(each.sample_times[0]) <= second for each in successors)
    receipt_times = (
        history.get_receipt_time(ack)
        for ack in device.acknowledgements
        if ack.start <= second < ack.end
    )
    return any(not (is_replaced and history.overlaps_restore(at, at)) for at in receipt_times)


def _find_sample(history: History, sensor: int, value: float) -> tuple[int, float] | None:
    """Return the device index and the time of the sample that is within the bound of `value`."""
    for device in history.devices:
        if device.sensor == sensor:
            errors = np.abs(device.sample_times + device.index * DEVICE_VALUE_RANGE - value)
            for sample_time in device.sample_times[errors <= ERROR_BOUND]:
                return device.index, sample_time
    return None


def _collect_readings(history: History) -> np.ndarray:
    """Return the distinct rows of all results."""
    results = [*history.list_deliveries(), *history.audits]
    readings = np.concatenate([np.empty(0, READING_DTYPE), *(each.readings for each in results)])
    return np.unique(readings.view(f"V{READING_DTYPE.itemsize}")).view(READING_DTYPE)
