"""Checks that each kind of query reflects all readings that were confirmed before it began.

A reading is confirmed once a stream or a query has returned it, or its sensor has had it
acknowledged. One that only `latest` has returned can be overwritten before its block is stored.
"""

from collections.abc import Iterator

import numpy as np

from tests.faults.history import ERROR_BOUND, ERROR_CODE, History, LatestResult, State


def check_query_completeness(history: History) -> Iterator[str]:
    """A query has every confirmed reading, and a row for every second that `latest` had shown."""
    yield from _find_incomplete_queries(history, _compute_confirmation_times(history), "confirmed")
    times = _compute_confirmation_times(history, includes_latest=True)
    yield from _find_incomplete_queries(history, times, "shown", accepts_pending=True)


def check_latest(history: History) -> Iterator[str]:
    """`latest` is not older than any reading that had been confirmed, or that it had shown."""
    confirmation_times = _compute_confirmation_times(history, includes_latest=True)
    for started_at, received_at, sensors, readings in history.latest_results:
        if history.overlaps_restore(started_at, received_at):
            continue
        ends = dict(zip(readings["sensor"], readings["second"] + 1, strict=True))
        for sensor in sensors:
            end = ends.get(sensor, 0)
            if (confirmation_times[sensor, end:] < started_at).any():
                yield (
                    f"latest at {started_at:.1f}: {history.workload.sensor_ids[sensor]} ends at "
                    f"second {end}, before a confirmed reading"
                )


def check_gaps(history: History) -> Iterator[str]:
    """No gap contains a confirmed reading, and later queries have no further gap.

    That holds up to the newest reading that had been confirmed, or that `latest` had shown.
    """
    shown_times = _compute_confirmation_times(history, includes_latest=True)
    confirmed = _compute_confirmation_times(history)
    confirmation_times = np.full(shown_times.shape, np.inf)
    confirmation_times[:, : confirmed.shape[1]] = confirmed
    implied_times = np.full(confirmation_times.shape, np.inf)
    for started_at, received_at, sensors, gaps in history.gap_results:
        is_confirmed = confirmation_times[sensors] < started_at
        is_shown = shown_times[sensors] < started_at
        is_implied = np.logical_or.accumulate(is_shown[:, ::-1], axis=1)[:, ::-1]
        for gap in gaps:
            indices = sensors.index(gap.sensor), slice(max(gap.start, 0), max(gap.end, 0))
            is_implied[indices] = False
            may_be_lost = gap.sensor in history.workload.ring_seconds
            if not (gap.state == State.UNDECODED or may_be_lost) or is_confirmed[indices].any():
                yield f"gaps at {started_at:.1f}: {gap} is lost or contains a confirmed reading"
        new_times = np.where(is_implied, received_at, np.inf)
        implied_times[sensors] = np.minimum(implied_times[sensors], new_times)
    yield from _find_incomplete_queries(history, implied_times, "in no listed gap")


def check_aggregates(history: History) -> Iterator[str]:
    """Intervals count every confirmed reading, and complete ones are within the error bound."""
    workload, confirmation_times = history.workload, _compute_confirmation_times(history)
    for started_at, sensors, step, rows in history.aggregate_results:
        source, verified_counts = f"step {step} at {started_at:.1f}", {}
        for sensor, second, statistics, state_counts, invalid_count in rows:
            samples = workload.samples[sensor, max(second, 0) : second + step]
            count = state_counts[State.OK] + state_counts[State.NO_READING]
            verified_counts[sensor, second] = count
            values = samples[~np.isnan(samples)]
            if count < samples.size or not values.size:
                continue
            valid = values[values != ERROR_CODE]
            expected = valid.min(), valid.mean(), valid.max()
            is_close = np.allclose(statistics, expected, rtol=1e-12, atol=ERROR_BOUND)
            counts = state_counts[State.OK], count, invalid_count
            if not is_close or counts != (values.size, samples.size, values.size - valid.size):
                yield (
                    f"{source}: {workload.sensor_ids[sensor]} at second {second} has {statistics} "
                    f"and counts {counts}, expected {expected} of {values.size} values"
                )
        for sensor in sensors:
            seconds = np.flatnonzero(confirmation_times[sensor] < started_at)
            starts = seconds - (workload.start + seconds) % step
            for second, count in zip(*np.unique(starts, return_counts=True), strict=True):
                if verified_counts.get((sensor, second), 0) < count:
                    yield (
                        f"{source}: {workload.sensor_ids[sensor]} at second {second} counts fewer "
                        f"than the {count} confirmed readings"
                    )


def _compute_confirmation_times(history: History, *, includes_latest: bool = False) -> np.ndarray:
    """Return when each reading was first confirmed, up to the newest one."""
    times, end = np.full(history.workload.samples.shape, np.inf), 0
    for ack in history.acknowledgements:
        indices = ack.sensor, slice(max(ack.start, 0), ack.end)
        times[indices] = np.minimum(times[indices], history.get_receipt_time(ack))
        end = max(end, ack.end)
    for result in history.list_deliveries():
        if isinstance(result, LatestResult) and not includes_latest:
            continue
        indices = history.get_verified_indices(result.readings)
        times[indices] = np.minimum(times[indices], result.received_at)
        end = max(end, indices[1].max(initial=0) + 1)
    return times[:, :end]


def _find_incomplete_queries(
    history: History, required_times: np.ndarray, description: str, *, accepts_pending: bool = False
) -> Iterator[str]:
    for index, query in enumerate(history.queries):
        if history.overlaps_restore(query.started_at, query.received_at):
            continue
        readings = query.readings
        if accepts_pending:
            # `check_error_bound` and `check_device_samples` decide whether a state is true.
            readings = readings.copy()
            readings["state"] = State.OK
        is_verified = history.mark_verified(readings)[:, : required_times.shape[1]]
        indices = query.sensors, slice(query.start, query.end)
        missing = np.argwhere((required_times[indices] < query.started_at) & ~is_verified[indices])
        for row, offset in missing[:1]:
            yield (
                f"query {index} of [{query.start}, {query.end}) at {query.started_at:.1f} lacks "
                f"{len(missing)} readings that were {description}, such as second "
                f"{query.start + offset} of {history.workload.sensor_ids[query.sensors[row]]}"
            )
