"""The fault run with computed sensors, and with a stream of those and of the entries.

It takes the options of `python -m tests.faults`. The consumer queries each announced range again.
Its copy must end equal to a query, and each limit's occurrences equal to one pass over the rows.
Run it from the repository root: python -m journal.experiments.computed_faults
"""

import contextlib
import sys
import threading
from collections import defaultdict

import numpy as np

from rokstad.client import Client
from rokstad.client.api import FormulaDefinition
from rokstad.errors import UnavailableError
from tests.faults import __main__ as fault_main
from tests.faults import consumers, run
from tests.faults.alarms import set_rule
from tests.faults.cluster import NODES
from tests.faults.entries import MANUAL_SENSORS
from tests.support.entries import list_rows

RADIO_FORMULAS = {
    f"computed/{index}": f'2 * "small/{135 + index}"'
    + f' + "medium/{100 + index}" / 100' * (index % 2)
    for index in range(20)
}
FORMULAS = RADIO_FORMULAS | {"computed/manual": '2 * "manual/1"'}
RULE = {"type": "limit", "name": "computed", "kind": "twin", "high": 40.0, "hysteresis": 4.0}

copy, failures, is_final = defaultdict(dict), [], threading.Event()
configure_alarms, finish_collection = run.configure_alarms, run._finish_collection
send_random_request = consumers.send_random_request


def read_rows(client, sensor_id, **period):
    table = client.read_readings(sensor=sensor_id, **period)
    return {row[1]: row[2:] for row in list_rows(table, "value", "state")}


def follow_stream(directory):
    position, ends, pending = {"sensor": [*FORMULAS, *MANUAL_SENSORS]}, {}, []
    with Client.from_directory(directory, retry_seconds=1) as client:
        while True:
            with contextlib.suppress(UnavailableError):
                for batch in client.stream_readings(**position):
                    position = {"cursor": batch.cursor}
                    for sensor_id, second, *row in list_rows(batch.readings, "value", "state"):
                        if second < ends.get(sensor_id, second):
                            failures.append(f"{sensor_id} is out of order at {second}")
                        copy[sensor_id][second], ends[sensor_id] = tuple(row), second + 1
                    pending += batch.checkpoint.changed
                    while pending:
                        query_range(client, pending[-1], ends)
                        pending.pop()


def query_range(client, changed, ends):
    for sensor_id in [changed.sensor_id] if changed.sensor_id else list(ends):
        start = changed.start.timestamp() if changed.start else -np.inf
        end = min(changed.end.timestamp() if changed.end else np.inf, ends.get(sensor_id, start))
        rows = read_rows(client, sensor_id, start=changed.start, end=changed.end)
        kept = {s: row for s, row in copy[sensor_id].items() if not start <= s < end}
        copy[sensor_id] = kept | {s: row for s, row in rows.items() if s < end}


def set_formulas(cluster, webhook):
    configure_alarms(cluster, webhook)
    with Client.from_directory(cluster.directory, retry_seconds=60) as client:
        client.set_formulas([FormulaDefinition(*each, kind="twin") for each in FORMULAS.items()])
    set_rule(cluster, RULE)
    threading.Thread(target=follow_stream, args=[cluster.directory], daemon=True).start()


def list_differences(cluster, client):
    differences = []
    alarms = cluster.api.get_json(NODES[0], "alarms")["alarms"]
    counts = {e["sensor_id"]: e["occurrence_count"] for e in alarms if e["rule"] == RULE["name"]}
    for sensor_id in (*FORMULAS, *MANUAL_SENSORS):
        rows = read_rows(client, sensor_id)
        end = min((s for s, row in rows.items() if row[1] == "undecoded"), default=np.inf)
        if copy[sensor_id] != {s: row for s, row in rows.items() if s < end}:
            differences.append(f"{sensor_id}: {len(copy[sensor_id])} streamed, {len(rows)} rows")
        if sensor_id in RADIO_FORMULAS:
            bound = 0.1 + 0.0005 * ("medium" in FORMULAS[sensor_id])
            values = np.array([row[0] for s, row in rows.items() if s < end], float)
            is_raising = values + bound >= RULE["high"]
            states = is_raising[is_raising | (values < RULE["high"] - RULE["hysteresis"])]
            count = np.count_nonzero(np.diff(states.astype(int), prepend=0) == 1)
            # After a gap, only a formula of one gauge is evaluated.
            actual = counts.get(sensor_id, 0)
            if actual != count and (end == np.inf or actual < count or bound > 0.1):
                differences.append(f"{sensor_id}: {actual} occurrences, expected {count}")
    print(f"computed: {sum(map(len, copy.values()))} rows, {sum(counts.values())} occurrences")
    return differences


def check_results(cluster, *, checks_liveness):
    finish_collection(cluster, checks_liveness=checks_liveness)
    is_final.set()
    with Client.from_directory(cluster.directory, retry_seconds=60) as client:
        try:
            cluster.wait_for_response(lambda: not list_differences(cluster, client), "they agree")
        except TimeoutError:
            failures.extend(list_differences(cluster, client))
    cluster.history.failures += failures


if __name__ == "__main__":
    run.configure_alarms, run._finish_collection = set_formulas, check_results
    consumers.send_random_request = lambda *each: is_final.is_set() or send_random_request(*each)
    consumers.MANUAL_SENSORS = MANUAL_SENSORS | dict.fromkeys(FORMULAS)
    sys.exit(fault_main.main())
