"""One checker per promise. Each yields a message per violation in a history."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from itertools import chain, pairwise

import numpy as np

from tests.faults.device_checkers import check_device_samples, check_timestamps
from tests.faults.history import (
    ERROR_BOUND,
    EntryList,
    History,
    Notification,
    RateTable,
    RateVersion,
    State,
)
from tests.faults.query_checkers import (
    check_aggregates,
    check_gaps,
    check_latest,
    check_query_completeness,
)
from tests.support.entry_history import check_entry_history


def check_durability(history: History) -> Iterator[str]:
    """Every audit has every reading that was acknowledged or streamed before its fault."""
    workload = history.workload
    for audit in history.audits:
        is_stored = history.mark_verified(audit.readings)
        for acknowledgement in history.acknowledgements:
            sensor, start, end, received_second = acknowledgement
            is_required = history.get_receipt_time(acknowledgement) <= audit.completed_at
            if is_required and not is_stored[sensor, max(start, 0) : end].all():
                yield (
                    f"{workload.sensor_ids[sensor]}: [{start}, {end}) was acknowledged at second "
                    f"{received_second:.1f} and is missing after {audit.fault}"
                )
        for stream in history.streams:
            for received_at, readings in stream.batches:
                if received_at >= audit.disconnected_at:
                    break
                if count := np.count_nonzero(~is_stored[history.get_verified_indices(readings)]):
                    yield f"{stream.name}: {count} readings are missing after {audit.fault}"


def check_error_bound(history: History) -> Iterator[str]:
    """Every `ok` value is within the bound, and every other state is true and has no value."""
    samples = history.workload.samples
    latest_results = (("latest", result.readings) for result in history.latest_results)
    for source, readings in chain(_iterate_results(history), latest_results):
        is_sampled = history.is_in_workload(readings)
        expected = samples[readings["sensor"], np.where(is_sampled, readings["second"], 0)]
        values, states = readings["value"], readings["state"]
        with np.errstate(invalid="ignore"):
            is_close = (values == expected) | (np.abs(values - expected) <= ERROR_BOUND)
        may_be_lost = np.isin(readings["sensor"], list(history.workload.ring_seconds))
        is_correct = is_sampled & (
            ((states == State.OK) & is_close)
            | ((states == State.NO_READING) & np.isnan(expected) & np.isnan(values))
            | ((states == State.UNDECODED) & np.isnan(values))
            | ((states == State.LOST) & may_be_lost & np.isnan(values))
        )
        for index in np.flatnonzero(~is_correct):
            sensor, second, value, state = readings[index]
            yield (
                f"{source}: {history.workload.sensor_ids[sensor]} at second {second} is "
                f"{State(state).name} with value {value}, expected {expected[index]}"
            )


def check_lost_readings(history: History) -> Iterator[str]:
    """A `lost` reading had been overwritten in its sensor, and is never acknowledged."""
    for sensor, ring_seconds in history.workload.ring_seconds.items():
        is_acknowledged = np.zeros(history.workload.samples.shape[1], bool)
        for _, start, end, _ in (ack for ack in history.acknowledgements if ack.sensor == sensor):
            is_acknowledged[max(start, 0) : end] = True
        for received_at, seconds in _iterate_lost_seconds(history, sensor):
            oldest_second = history.get_link_second(sensor, received_at) - ring_seconds
            is_wrong = (seconds >= oldest_second) | is_acknowledged.take(seconds, mode="clip")
            for second in seconds[is_wrong][:1]:
                yield (
                    f"{history.workload.sensor_ids[sensor]}: second {second} is lost at "
                    f"{received_at:.1f}, but was acknowledged or is not before {oldest_second}"
                )


def _iterate_lost_seconds(history: History, sensor: int) -> Iterator[tuple[float, np.ndarray]]:
    for result in history.list_deliveries():
        is_lost = (result.readings["sensor"] == sensor) & (result.readings["state"] == State.LOST)
        yield result.received_at, result.readings["second"][is_lost]
    for result in history.gap_results:
        for gap in result.gaps:
            if (gap.sensor, gap.state) == (sensor, State.LOST):
                yield result.received_at, np.arange(gap.start, gap.end)


def check_order(history: History) -> Iterator[str]:
    """In every stream and result, each sensor's seconds are consecutive from the start."""
    starts = {f"query {index}": query.start for index, query in enumerate(history.queries)}
    for source, readings in _iterate_results(history):
        for sensor in np.unique(readings["sensor"]):
            seconds = readings["second"][readings["sensor"] == sensor]
            start = max(starts.get(source, 0), history.workload.first_seconds.get(sensor, 0))
            expected = start + np.arange(seconds.size)
            for index in np.flatnonzero(seconds != expected)[:1]:
                yield (
                    f"{source}: {history.workload.sensor_ids[sensor]} has second "
                    f"{seconds[index]}, expected {expected[index]}"
                )
    for stream in history.streams:
        if count := np.count_nonzero(stream.get_readings()["state"] == State.UNDECODED):
            yield f"{stream.name}: continued past {count} undecoded readings"


def check_rate_versions(history: History) -> Iterator[str]:
    """Stale packets are refused, versions never decrease, and an epoch has one owner."""
    workload = history.workload
    is_altered = np.zeros(workload.samples.shape, bool)
    for packet in history.stale_packets:
        is_altered[packet] = True
    for source, readings in _iterate_results(history):
        readings = readings[history.is_in_workload(readings)]
        for sensor, second, value, _ in readings[
            is_altered[readings["sensor"], readings["second"]]
        ]:
            if abs(value - workload.samples[sensor, second]) > ERROR_BOUND:
                yield (
                    f"{source}: {workload.sensor_ids[sensor]} at second {second} has the value "
                    "of a packet with a stale rate version"
                )
    nonces: dict[tuple[str, int], str] = {}
    for table in history.rate_tables:
        for version in table.versions.values():
            if nonces.setdefault((table.link, version.epoch), version.nonce) != version.nonce:
                yield f"{table.link}: two owners issued rate versions in epoch {version.epoch}"
    yield from _find_decreased_versions(history.rate_tables)


def _find_decreased_versions(tables: list[RateTable]) -> Iterator[str]:
    """Compare each table with those that had been received when its request began."""
    newest_epochs: dict[str, int] = defaultdict(int)
    newest_versions: dict[str, RateVersion] = {}
    unmerged = deque(sorted(tables, key=lambda table: table.received_at))
    for table in sorted(tables, key=lambda table: table.started_at):
        while unmerged[0].received_at < table.started_at:
            link, epoch, versions, _, _ = unmerged.popleft()
            newest_epochs[link] = max(epoch, newest_epochs[link])
            for sensor_id, version in versions.items():
                newest_versions[sensor_id] = max(version, newest_versions.get(sensor_id, version))
        # A deposed owner may still report its table; it can no longer store or send anything.
        if table.epoch >= newest_epochs[table.link]:
            for sensor_id, version in table.versions.items():
                if version < newest_versions.get(sensor_id, version):
                    yield f"{sensor_id}: {version} is in use after {newest_versions[sensor_id]}"


def check_notifications(history: History) -> Iterator[str]:
    """An alarm's events first arrive in sequence, none is missing, and an id denotes one event.

    Only a revertible event can lose its sequence number to another, or precede a lower one of its
    alarm. An owner that finds a reverted event again repeats its id, under any sequence number
    that a new event could have. If that is its former number, only `recorded_at` distinguishes it
    from a repeated delivery. No id is in the log twice.
    """
    revertible, events = history.revertible_notifications, history.notifications
    first_indices: dict[str, int] = {}
    arrival_indices: dict[Notification, int] = {}
    # By link and sequence, the index of the first arrival of the event that is now in the log.
    logs: dict[str, dict[int, int]] = defaultdict(dict)
    # By link, each sequence that another event has taken, with the index at which that rollback
    # first showed. The events of different alarms take their numbers in any order.
    rollbacks: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for index, event in enumerate(events):
        log, first_index = logs[event.link], first_indices.setdefault(event.event_id, index)
        first, key = events[first_index], event._replace(recorded_at=None)
        if first_index in revertible:
            first, key = first._replace(sequence=event.sequence, alarm_id=event.alarm_id), event
        arrival_index = arrival_indices.setdefault(key, index)
        if event != first._replace(recorded_at=event.recorded_at):
            yield f"{event} has the id of {events[first_index]}"
        elif event.sequence is not None and (arrival_index == index or event.sequence not in log):
            if event.sequence in log:
                start = rollbacks[event.link][-1][0] if rollbacks[event.link] else 0
                is_new_rollback = log[event.sequence] >= start or any(
                    start < each <= index for each in history.fault_start_indices
                )
                rollbacks[event.link].append((index if is_new_rollback else start, event.sequence))
            for sequence, other_index in list(log.items()):
                other = events[other_index]
                is_overtaken = other.alarm_id == event.alarm_id and sequence > event.sequence
                if is_overtaken or sequence == event.sequence or other.event_id == event.event_id:
                    if other_index not in revertible:
                        yield f"{event} arrived after {other}"
                    del log[sequence]
            log[event.sequence] = arrival_index
    for link, log in logs.items():
        # The run can end while a critical event is ahead of earlier ones.
        end = max((each for each in log if not events[log[each]].is_critical), default=0)
        for sequence in range(end):
            later = [each for index, each in rollbacks[link] if index > log.get(sequence, 0)]
            if sequence not in log or (later and min(later) < sequence < max(later)):
                yield f"{link}: event {sequence} is missing before event {end}"


def check_confirmed_changes(history: History) -> Iterator[str]:
    """After a fault, every node shows every confirmed change of a token or an alarm."""
    for entry_list in history.entry_lists:
        yield from find_reverted_changes(history, entry_list)


def find_reverted_changes(history: History, entry_list: EntryList) -> Iterator[str]:
    node, names, started_at = entry_list
    expected = {
        c.name: c.is_present for c in history.confirmed_changes if c.confirmed_at < started_at
    }
    for name, is_present in expected.items():
        if (name in names) != is_present:
            change = "creation" if is_present else "removal"
            yield f"{node} at {started_at:.1f} lacks the {change} of {name}"


def check_radio_budget(history: History) -> Iterator[str]:
    """A link's beacons and grants together fit the budget of each second, and no two overlap."""
    for link in set(history.workload.get_links()) - {each.link for each in history.schedules}:
        yield f"{link}: no schedule was logged"
    groups = defaultdict(list)
    for link, source, transmissions, is_on_air in history.schedules:
        cells = [(*each, source) for each in transmissions if each[0] is not None]
        if void_count := len(transmissions) - len(cells):
            yield f"{link}: {source} has {void_count} grants that fit no second"
        groups[link, None if is_on_air else source] += cells
    budget, origin = history.workload.bytes_per_second, history.workload.start
    for (link, _), cells in groups.items():
        byte_counts: Counter[int] = Counter()
        for start_us, size, _ in cells:
            byte_counts[start_us // 10**6] += size
        for second, byte_count in byte_counts.items():
            if byte_count > budget:
                yield f"{link}: {byte_count} bytes are ordered into second {second - origin}"
        for (start_us, size, source), (next_us, _, next_source) in pairwise(sorted(cells)):
            if (next_us - start_us) * budget < size * 10**6:
                yield (
                    f"{link}: a packet of {source} overlaps one of {next_source} "
                    f"at second {next_us / 10**6 - origin:.3f}"
                )


def check_liveness(history: History) -> Iterator[str]:
    """Nothing crashed or timed out, and every stream reached the end of the last fault."""
    yield from history.failures
    yield from find_lagging_sensors(history)


def find_lagging_sensors(history: History) -> Iterator[str]:
    sensor_ids = history.workload.sensor_ids
    for stream in history.streams:
        counts = np.bincount(stream.get_readings()["sensor"], minlength=len(sensor_ids))
        for sensor in stream.sensors:
            if counts[sensor] < history.healed_second:
                yield (
                    f"{stream.name}: {sensor_ids[sensor]} has {counts[sensor]} readings, "
                    f"expected at least {history.healed_second}"
                )


CHECKERS = {
    "durability": check_durability,
    "error_bound": check_error_bound,
    "lost_readings": check_lost_readings,
    "order": check_order,
    "rate_versions": check_rate_versions,
    "query_completeness": check_query_completeness,
    "latest": check_latest,
    "gaps": check_gaps,
    "aggregates": check_aggregates,
    "notifications": check_notifications,
    "confirmed_changes": check_confirmed_changes,
    "entries": lambda history: check_entry_history(history.entries),
    "radio_budget": check_radio_budget,
    "liveness": check_liveness,
}
# The checkers of `History.device_history`.
DEVICE_CHECKERS = {
    "timestamps": check_timestamps,
    "device_samples": check_device_samples,
    "device_durability": check_durability,
    "device_order": check_order,
    "device_query_completeness": check_query_completeness,
    "device_latest": check_latest,
    "device_radio_budget": check_radio_budget,
    "device_liveness": check_liveness,
}


def find_violations(history: History) -> dict[str, list[str]]:
    """Return the messages of each checker that fails."""
    results = {name: list(checker(history)) for name, checker in CHECKERS.items()}
    if devices := history.device_history:
        results |= {name: list(checker(devices)) for name, checker in DEVICE_CHECKERS.items()}
    return {name: messages for name, messages in results.items() if messages}


def _iterate_results(history: History) -> Iterator[tuple[str, np.ndarray]]:
    for stream in history.streams:
        yield stream.name, stream.get_readings()
    for index, query in enumerate(history.queries):
        yield f"query {index}", query.readings
    for audit in history.audits:
        yield f"audit after {audit.fault}", audit.readings
