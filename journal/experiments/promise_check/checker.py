"""One generator of violations for each promise. It imports nothing of the product."""

import copy
import itertools
import math
from collections import defaultdict

from .record import (
    DEVICE_RANGE,
    FIELD_SENSORS,
    FIELD_START,
    FORMULAS,
    LINE_INTERVAL,
    REAL_SENSORS,
    SPIKE,
    convert_row,
    parse_time,
)

BOUND, VALUE_STATES = 0.05 + 1e-9, ("ok", "uncertain")
LIMITED_SENSORS = [*REAL_SENSORS, "cal", "sum", "diff"]


def decode_value(record, value):
    """Return the line that `value` stands for, its device's index and its time."""
    line = round(value / LINE_INTERVAL) * LINE_INTERVAL
    index, elapsed = divmod(line % SPIKE, DEVICE_RANGE)
    return line, int(index), record.origin + elapsed


def get_sample(record, sensor_id, second):
    if sensor_id in FIELD_SENSORS:
        return record.field_samples[FIELD_SENSORS.index(sensor_id), second - FIELD_START]
    value = record.final[sensor_id].get(second, (None, None))[1]
    return None if value is None else decode_value(record, value)[0]


def list_rows(record):
    """Yield (source, received_at, sensor_id, second, state, value, error_bound, time_error)."""
    for sensor_id, rows in record.stream.items():
        for *row, received_at in rows:
            yield "stream", received_at, sensor_id, *row
    for each in record.responses:
        if each.kind == "readings":
            for row in each.body:
                yield each.node, each.sent_at, each.parameters["sensor"], *row
    for sensor_id, rows in record.final.items():
        for second, row in rows.items():
            yield "final", math.inf, sensor_id, second, *row


def is_commanded(record, sensor_id, second, since):
    """Return whether an operator's command after `since` may have changed that row."""
    inputs = FORMULAS[sensor_id][1] if sensor_id in FORMULAS else (sensor_id,)
    return any(
        at > since and name in inputs and second >= start for at, name, start in record.commands
    )


def is_in_restore(record, response):
    return any(
        start <= response.received_at and response.sent_at <= end for start, end in record.restores
    )


def check_values(record):
    """A value is within its bound of its own device's sample, and of its time."""
    samples = [set(each.samples) for each in record.devices]
    latest = [
        ("latest", each.sent_at, row["sensor_id"], *convert_row(row))
        for each in record.responses
        if each.kind == "latest"
        for row in each.body
        if row["timestamp"]
    ]
    for row in itertools.chain(list_rows(record), latest):
        _, received_at, sensor_id, second, state, value, bound, time_error = row
        if (value is not None) != (state in VALUE_STATES):
            yield f"the state contradicts the value: {row}"
        if value is None:
            continue
        may_differ = is_commanded(record, sensor_id, second, received_at)
        if sensor_id in FORMULAS:
            _, inputs, compute = FORMULAS[sensor_id]
            values = [get_sample(record, name, second) for name in inputs]
            is_late = any(second > next(reversed(record.final[name])) for name in inputs)
            if not (may_differ or is_late) and (
                None in values or abs(compute(*values) - value) > bound
            ):
                yield f"{row} has the inputs {values}"
            elif not (may_differ or is_late) and any(
                time_error < record.final[name][second][3] for name in inputs
            ):
                yield f"{row} has an input with a greater time error"
        elif sensor_id in FIELD_SENSORS:
            if abs(value - get_sample(record, sensor_id, second)) > BOUND:
                yield f"{row} has the sample {get_sample(record, sensor_id, second)}"
        else:
            line, index, sampled_at = decode_value(record, value)
            if abs(line - value) > BOUND or index >= len(samples) or line not in samples[index]:
                yield f"no device took {row}"
                continue
            device = record.devices[index]
            is_in_service = may_differ or device.start <= second < device.end
            if device.sensor_id != sensor_id or not is_in_service:
                yield f"{row} is of device {index}, in service for [{device.start}, {device.end})"
            if abs(sampled_at - second) > time_error:
                yield f"{row} was sampled at {sampled_at}"


def check_order(record):
    for sensor_id, rows in record.stream.items():
        if sensor_id in record.final and rows[0][0] != min(record.final[sensor_id]):
            yield f"{sensor_id} begins at {rows[0][0]}, not {min(record.final[sensor_id])}"
        for earlier, later in itertools.pairwise(rows):
            if later[0] != earlier[0] + 1 or later[1] == "undecoded":
                yield f"{sensor_id}: {later} follows {earlier}"


def check_revisions(record):
    """A delivered row changes only by a command, and the stream then announces it."""
    for row in list_rows(record):
        source, received_at, sensor_id, second, state, value, *_ = row
        final = record.final[sensor_id].get(second)
        if state == "undecoded" or final is None or final[:2] == (state, value):
            continue
        is_announced = source != "stream" or any(
            at >= received_at and name == sensor_id and start <= second < end
            for at, name, start, end in record.changed
        )
        if not (is_announced and is_commanded(record, sensor_id, second, received_at)):
            yield f"{row} has become {final}"


def check_durability(record):
    """A query has every row that was delivered or acknowledged before it began."""
    delivered_at = defaultdict(dict)
    for source, received_at, sensor_id, second, *_ in list_rows(record):
        if source == "stream":
            delivered_at[sensor_id][second] = received_at
    for each in record.responses:
        if each.kind == "readings":
            times = delivered_at[each.parameters["sensor"]]
            for second in (row[0] for row in each.body if row[1] != "undecoded"):
                times[second] = min(times.get(second, math.inf), each.received_at)
    for device in record.devices:
        times, position = delivered_at[device.sensor_id], -math.inf
        for start, end, at in device.acknowledgements:
            first = max(start, position, next(iter(record.final[device.sensor_id])), device.start)
            for second in range(int(first), int(min(end, device.end))) if first < end else ():
                if not is_commanded(record, device.sensor_id, second, at):
                    times[second] = min(times.get(second, math.inf), at)
            position = max(position, end)
    for each in record.responses:
        if each.kind not in ("readings", "aggregates") or is_in_restore(record, each):
            continue
        sensor_id, start, end = (each.parameters[key] for key in ("sensor", "start", "end"))
        times = delivered_at[sensor_id]
        expected = {
            second
            for second in range(start, end)
            if times.get(second, math.inf) < each.sent_at
            and not is_commanded(record, sensor_id, second, times[second])
        }
        if each.kind == "readings":
            missing = expected - {row[0] for row in each.body if row[1] != "undecoded"}
        else:
            keys = "ok_count", "no_reading_count", "lost_count"
            missing = range(len(expected) - sum(row[key] for row in each.body for key in keys))
        if missing:
            yield f"{each.node} at {each.sent_at} lacks {len(missing)} of {each.parameters}"


def check_samples(record):
    """Every sample of an installation is in the series, and no second is lost."""
    for device in record.devices:
        rows = record.final[device.sensor_id]
        lines = {decode_value(record, row[1])[0] for row in rows.values() if row[1] is not None}
        end = min(device.end, max(rows)) - 1
        missing = [
            line
            for line in device.samples
            if line not in lines and device.start + 1 < decode_value(record, line)[2] < end
        ]
        if missing:
            yield f"device {device.index} lacks {len(missing)} samples: {missing[:9]}"
    for sensor_id, rows in record.final.items():
        states = ("lost", "undecoded", "no_reading")[: 2 + (sensor_id in FIELD_SENSORS)]
        if seconds := [
            second
            for second, row in rows.items()
            if row[0] in states
            and not (row[0] == "lost" and is_commanded(record, sensor_id, second, 0))
        ]:
            yield f"{sensor_id} has {len(seconds)} of {states} in [{seconds[0]}, {seconds[-1]}]"


def _list_final_values(record, sensor_id, start, end):
    rows = record.final[sensor_id]
    values = (rows.get(second, (None, None))[1] for second in range(int(start), int(end)))
    return [value for value in values if value is not None]


def check_aggregates(record):
    """An interval with all its values has their statistics, and any other a part of them."""
    for each in (each for each in record.responses if each.kind == "aggregates"):
        sensor_id, step = each.parameters["sensor"], each.parameters["step"]
        for row in each.body:
            start = parse_time(row["timestamp"])
            if is_commanded(record, sensor_id, start + step, each.sent_at) or not row["ok_count"]:
                continue
            if start + step > next(reversed(record.final[sensor_id])):
                continue
            values = _list_final_values(record, sensor_id, start, start + step)
            if row["ok_count"] > len(values):
                yield f"{row} has only {len(values)} values"
            elif row["ok_count"] == len(values):
                expected = min(values), sum(values) / len(values), max(values)
                actual = row["min"], row["mean"], row["max"]
                if any(abs(a - b) > 2e-3 for a, b in zip(actual, expected, strict=True)):
                    yield f"{row} should have {expected}"
            elif row["min"] < min(values) - 1e-6 or row["max"] > max(values) + 1e-6:
                yield f"{row} is outside {min(values), max(values)}"


def check_extremes(record):
    """The extremes lie within the true ones of the row's period. `complete` ones equal them."""
    for each in (each for each in record.responses if each.kind == "extremes"):
        sensor_id = each.parameters["sensor"]
        for row in (row for row in each.body if row["min"] is not None):
            start, end = parse_time(row["start"]), parse_time(row["end"])
            if is_commanded(record, sensor_id, end, each.sent_at):
                continue
            if max(end, each.parameters["end"]) > next(reversed(record.final[sensor_id])):
                continue
            values = _list_final_values(record, sensor_id, start, end)
            if not values or row["min"] < min(values) - 1e-6 or row["max"] > max(values) + 1e-6:
                yield f"{row} is outside {min(values, default=None), max(values, default=None)}"
            values = _list_final_values(
                record, sensor_id, *map(each.parameters.get, ("start", "end"))
            )
            is_complete = row["state"] == "complete" and values
            if is_complete and (row["min"] > min(values) + 1e-6 or row["max"] < max(values) - 1e-6):
                yield f"{row} of {each.parameters} misses {min(values), max(values)}"


def check_latest(record):
    """`latest` is no older than any value that was streamed, or returned by it, before."""
    responses = [each for each in record.responses if each.kind == "latest" and each.body]
    seen = defaultdict(list)
    for each in responses:
        if text := each.body[0]["timestamp"]:
            seen[each.parameters["sensor"]].append((each.received_at, parse_time(text)))
    for sensor_id, rows in record.stream.items():
        seen[sensor_id] += [(row[-1], row[0]) for row in rows[::7] if row[2] is not None]
    for each in (each for each in responses if not is_in_restore(record, each)):
        sensor_id, text = each.parameters["sensor"], each.body[0]["timestamp"]
        newest = max(
            ((second, at) for at, second in seen[sensor_id] if at < each.sent_at), default=None
        )
        is_older = newest and (parse_time(text) if text else 0) < newest[0]
        if is_older and not is_commanded(record, sensor_id, *newest):
            yield f"{each.node} at {each.sent_at}: {each.body[0]} is before {newest}"


def check_entries(record):
    for read_at, expected, actual, computed in record.entry_reads:
        if actual != expected:
            yield f"at {read_at}, the difference is {expected.items() ^ actual.items()}"
        if computed.keys() != actual.keys() or any(
            abs(computed[second] - 3 * value) > 1e-9 for second, value in actual.items()
        ):
            yield f"at {read_at}, the formula does not follow from its input"


def _count_occurrences(record, sensor_id):
    values = [row[1] for row in record.final[sensor_id].values() if row[1] is not None]
    return sum(
        is_high for is_high, _ in itertools.groupby(value >= 0.9 * SPIKE for value in values)
    )


def _list_webhook_states(record):
    """Return what a receiver has that follows the contract."""
    events = {}
    for _, event in record.events:
        events.setdefault(event["id"], event)
    return {
        each["alarm"]["id"]: each["alarm"] for each in events.values() if each["type"] != "reminder"
    }


def check_alarms(record):
    """Each excursion of a series is one occurrence, and the webhook ends with the listed state."""
    newest = _list_webhook_states(record)
    for sensor_id in (each for each in LIMITED_SENSORS if each in record.final):
        alarms = [
            each
            for each in record.final_alarms
            if (each["sensor_id"], each["condition"]) == (sensor_id, "high_high")
        ]
        expected, actual = (
            _count_occurrences(record, sensor_id),
            sum(a["occurrence_count"] for a in alarms),
        )
        # A move continues an occurrence under a second id.
        move_count = len({each["id"] for each in alarms}) - 1 if alarms else 0
        move_count *= len({each["link"] for each in alarms}) > 1
        if not expected <= actual <= expected + move_count or any(
            each["is_active"] for each in alarms
        ):
            yield f"{sensor_id} had {expected} excursions, and {actual} occurrences: {alarms}"
    for alarm in record.final_alarms:
        keys = "is_active", "occurrence_count"
        if any(newest.get(alarm["id"], {}).get(key) != alarm[key] for key in keys):
            yield f"the list has {alarm}, and the webhook {newest.get(alarm['id'])}"


def check_false_alarms(record):
    """A limit raises only if the series reaches it at that time, or within that envelope."""
    for received_at, event in record.events:
        alarm = event["alarm"]
        if event["type"] == "raised" and alarm["condition"] == "high_high":
            start = parse_time(event["sampled_at"])
            end = received_at if "not known yet" in alarm["message"] else start + 1
            if (
                max(_list_final_values(record, alarm["sensor_id"], start, end), default=0)
                < 0.9 * SPIKE
            ):
                yield f"{alarm['sensor_id']} at {event['sampled_at']}: {alarm['message']}"


def check_orphaned_alarms(record):
    listed_ids = {each["id"] for each in record.final_alarms}
    for alarm in _list_webhook_states(record).values():
        if alarm["is_active"] and alarm["id"] not in listed_ids:
            yield f"only the webhook has {alarm['condition']} {alarm['id']} as active"


def check_event_ids(record):
    """An id denotes one event."""
    contents = {}
    for _, event in record.events:
        alarm = event["alarm"]
        content = event["type"], event["sampled_at"], alarm["id"], alarm["is_active"]
        if contents.setdefault(event["id"], content) != content:
            yield f"{event['id']} is {contents[event['id']]} and {content}"


def check_edge_warnings(record):
    for sensor_id, start, _ in record.edge_spikes:
        delays = [
            at - start
            for at, event in record.edge_events
            if event["alarm"]["sensor_id"] == sensor_id and at >= start
        ]
        # The first sample of a spike can follow its start by 1 s.
        if min(delays, default=math.inf) > 6:
            yield f"the spike of {sensor_id} at {start} was posted after {delays[:1]} s"


def check_revocation(record):
    yield from (f"status {code} at {at}" for at, code in record.revoked_statuses if code < 400)


def check_run(record):
    yield from record.failures


CHECKS = {name: each for name, each in list(globals().items()) if name.startswith("check_")}


def list_mutants(record):
    """Yield the name of each check, and a copy of `record` with one error that it must find."""

    def find_response(mutant, kind, is_suitable):
        return next(
            each
            for each in mutant.responses
            if each.kind == kind and each.parameters["sensor"] in FIELD_SENSORS and each.body
            if not is_in_restore(mutant, each) and is_suitable(each)
        )

    def shift_value(mutant):
        second, state, value, *rest = mutant.stream["f1"][9]
        mutant.stream["f1"][9] = second, state, value + 0.1001, *rest

    def drop_sample(mutant):
        rows = mutant.final["w1b"]
        second = [second for second, row in rows.items() if row[1] is not None][9]
        rows[second] = "no_reading", None, None, 1

    def add_active_alarm(mutant):
        alarm = {"id": "other", "condition": "other", "is_active": True}
        mutant.events.append((0, {"id": "other", "type": "raised", "alarm": alarm}))

    def change_event(mutant):
        mutant.events.append((0, mutant.events[0][1] | {"type": "other"}))

    mutations = {
        "check_values": shift_value,
        "check_order": lambda m: m.stream["sum"].pop(9),
        "check_revisions": drop_sample,
        "check_durability": lambda m: find_response(m, "readings", lambda r: r.body[0][2]).body.pop(
            0
        ),
        "check_samples": drop_sample,
        "check_aggregates": lambda m: (
            find_response(
                m, "aggregates", lambda r: r.parameters["step"] == 7 and r.body[0]["ok_count"] == 7
            )
            .body[0]
            .update(mean=99)
        ),
        "check_extremes": lambda m: (
            find_response(m, "extremes", lambda r: r.body[0]["min"]).body[0].update(min=-99)
        ),
        "check_latest": lambda m: (
            find_response(m, "latest", lambda r: r.sent_at > m.faults[0][1])
            .body[0]
            .update(timestamp="2001-01-01T00:00:00Z")
        ),
        "check_entries": lambda m: m.entry_reads[-1][2].popitem(),
        "check_alarms": lambda m: m.final["w1b"].update(
            {0: ("ok", 0, 0, 1), 1: ("ok", SPIKE, 0, 1)}
        ),
        "check_false_alarms": lambda m: m.final.update({name: {} for name in LIMITED_SENSORS}),
        "check_orphaned_alarms": add_active_alarm,
        "check_event_ids": change_event,
        "check_edge_warnings": lambda m: m.edge_spikes.append(("w1a", 0, 1)),
        "check_revocation": lambda m: m.revoked_statuses.append((0, 200)),
    }
    for name, mutate in mutations.items():
        mutant = copy.deepcopy(record)
        mutate(mutant)
        yield name, mutant
