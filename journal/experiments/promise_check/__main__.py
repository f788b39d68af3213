"""Run combined faults on real processes, and check the clients' record against the promises.

python -m journal.experiments.promise_check DIRECTORY --seed 1
python -m journal.experiments.promise_check DIRECTORY --check --mutants
"""

import argparse
import pickle
import random
import signal
import sys
import threading
import time
import traceback
from collections import Counter
from functools import partial
from pathlib import Path

from .checker import CHECKS, list_mutants
from .clients import COLUMNS, SERIES, Clients, convert_row, start_webhook
from .deployment import LINK_PROCESSES, Deployment, log_step
from .faults import FAULT_NAMES, Faults
from .record import FORMULAS, MANUAL_FORMULA, MANUAL_SENSOR, REAL_SENSORS, SPIKE


def configure_cluster(d):
    """Set the formulas, limits and webhook. Return the secret of a revoked token."""
    expressions = {name: each[0] for name, each in FORMULAS.items()}
    expressions[MANUAL_FORMULA] = f'3 * "{MANUAL_SENSOR}"'
    formulas = [{"sensor_id": name, "expression": text} for name, text in expressions.items()]
    d.fetch_json("formulas", method="PUT", json={"formulas": formulas})
    rules = [
        {"type": "limit", "name": name, "sensor": name, "high_high": 0.9 * SPIKE}
        for name in (*REAL_SENSORS, "cal", "sum", "diff")
    ]
    d.fetch_json("alarms/rules", method="PATCH", json=rules)
    d.refuses_until = 0
    url = start_webhook(d.record.events, lambda: time.time() < d.refuses_until)
    d.run_command("alarm", "channel", "webhook", "duty", url, "--cluster", d.cluster)
    token = d.fetch_json("tokens", method="POST", json={"name": "revoked", "role": "viewer"})
    d.run_command("token", "revoke", "revoked", "--cluster", d.cluster)
    return token["token"]


def finish_record(d, clients):
    clients.is_stopped.set()
    ends = {name: clients.get_position(name) + 1 for name in SERIES}
    for name, end in ends.items():
        parameters = {"sensor": name, "end": end, "column": COLUMNS}
        rows = map(convert_row, d.fetch_json("readings", params=parameters)["readings"])
        d.record.final[name] = {row[0]: row[1:] for row in rows}
    d.record.final_alarms = d.fetch_json("alarms")["alarms"]
    # Retries of the webhook are up to 30 s apart.
    time.sleep(35 if d.refuses_until > time.time() - 90 else 5)


def run_faults(arguments):
    directory, rng = arguments.directory, random.Random(arguments.seed)
    directory.mkdir(parents=True)
    names = arguments.fault or rng.sample(FAULT_NAMES, len(FAULT_NAMES))
    python = arguments.old_python or sys.executable
    d = Deployment(directory, rng, arguments.replicas, python, arguments.defect)
    d.new_python, record = sys.executable, d.record
    try:
        d.start_nodes(*d.nodes)
        revoked_token = configure_cluster(d)
        d.provision_edge()
        edge_webhook_url = start_webhook(record.edge_events, bool)
        d.start_edge(edge_webhook_url)
        d.start_field()
        for sensor_id, link in REAL_SENSORS.items():
            d.install_device(sensor_id, link)
        for link in LINK_PROCESSES:
            d.start_gateway(link)
        clients = Clients(d, revoked_token)
        faults = Faults(d, clients, edge_webhook_url)
        try:
            faults.wait_until_settled()
            faults.wait_for_streams()
            if arguments.pauses:
                task = partial(faults.pause_nodes_at_random, clients.is_stopped)
                threading.Thread(target=task, daemon=True).start()
            for name in ["upgrade_nodes_in_turn"] * bool(arguments.old_python) + names:
                log_step(name)
                record.faults.append((name, time.time()))
                getattr(faults, name)()
                faults.wait_until_settled()
            faults.wait_for_streams()
        except (TimeoutError, ChildProcessError):
            record.failures.append(traceback.format_exc())
            log_step(record.failures[-1])
            # Leaves time to inspect the running cluster.
            time.sleep(arguments.linger_seconds)
            faults.heal_network()
        finish_record(d, clients)
    finally:
        d.close()
        d.read_sample_logs()
        record.failures += [
            f"{path.name}: {line[-600:]}"
            for path in directory.glob("logs/*.log")
            for line in path.read_text().splitlines()
            if "Traceback (most recent call last)" in line
        ]
        (directory / "record.pickle").write_bytes(pickle.dumps(record))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replicas", type=int, default=5)
    parser.add_argument("--fault", action="append", choices=FAULT_NAMES)
    parser.add_argument("--pauses", action="store_true", help="also pause nodes at random")
    parser.add_argument("--defect", default="", help="one of tests/faults/defects.py")
    parser.add_argument("--old-python", help="start with this release, and upgrade first")
    parser.add_argument("--linger-seconds", type=int, default=0)
    parser.add_argument("--check", action="store_true", help="only check the stored record")
    parser.add_argument("--mutants", action="store_true", help="show that each check can fail")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if not arguments.check:
        run_faults(arguments)
    record = pickle.loads((arguments.directory / "record.pickle").read_bytes())
    states = Counter(row[1] for rows in record.stream.values() for row in rows)
    print("Streamed:", dict(states), "Responses:", dict(Counter(r.kind for r in record.responses)))
    print(
        f"{len(record.entry_reads)} entry writes, {len(record.spikes)} spikes, "
        f"{len(record.events)} events, {len(record.edge_events)} edge events, "
        f"{len(record.revoked_statuses)} requests with the revoked token"
    )
    counts = {}
    for name, check in CHECKS.items():
        violations = list(check(record))
        counts[name] = len(violations)
        print(f"{name}: {len(violations)}", *(each[:1500] for each in violations[:4]), sep="\n    ")
    for name, mutant in list_mutants(record) if arguments.mutants else ():
        print(f"{name} finds its mutant: {len(list(CHECKS[name](mutant))) > counts[name]}")
    return int(any(counts.values()))


if __name__ == "__main__":
    sys.exit(main())
