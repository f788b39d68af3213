"""Measure the seconds from a sample beyond HH to its alarm event, in `rokstad simulate`.

After the first quarter of the run, the sensors have one spike each, in turn. In `overlapping` the
spikes are at random times, so that their alerts collide. `together` steps all sensors at once,
the `backlog` cases have the spikes during a recovery, and `none` and `no-rules` have none.

    python -m benchmarks.critical_latency
"""

import argparse
import tempfile
from itertools import groupby
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.link_targets import Workload, write_workload
from benchmarks.links.reference import generate_stress
from benchmarks.links.runs import RULES_FILE, Result, Simulator, add_run_options, measure_all

# The scenario on which each case is built.
CASES = dict.fromkeys(
    ("no-rules", "none", "operating", "overlapping", "together", "backlog"), "operating"
) | {
    "hardware": "hardware",
    "hardware-backlog": "hardware-operating",
    "lossy": "lossy",
}
# Every sensor's HH. The fields stay far below it.
LIMIT = 600
# The seconds between two spikes.
SPACING_SECONDS = 17


def write_case(case: str, seed: int, seconds: int, directory: Path) -> dict[str, object]:
    """Write the scenario, and return the time of each sensor's crossing."""
    path = write_workload(Workload(CASES[case], seed, seconds), directory)
    if case != "no-rules":
        (directory / RULES_FILE).write_text(f"name,high_high\ncritical,{LIMIT}\n")
    if case in ("none", "no-rules"):
        return {}
    table = pq.read_table(directory / "readings.parquet")
    values, first, end = np.column_stack(table.columns[1:]), seconds // 4, seconds - 30
    if case.endswith("backlog"):
        event = generate_stress.format_event(type="radio_outage", start=first, duration=2 * first)
        path.write_text(path.read_text() + event)
        first, end = 3 * first + 30, 3 * first + first // 2
    rng = np.random.default_rng(seed)
    rows = rng.permutation(np.arange(first, end, SPACING_SECONDS))[: values.shape[1]]
    if case == "overlapping":
        rows = rng.integers(first, end, values.shape[1])
    if case == "together":
        rows = np.full(values.shape[1], seconds // 2)
        values[seconds // 2 :] += LIMIT
    else:
        values[rows, range(len(rows))] += LIMIT
    changed = pa.table([table["timestamp"], *values.T], names=table.column_names)
    pq.write_table(changed, directory / "readings.parquet")
    return dict(
        zip(table.column_names[1:], table["timestamp"].take(rows).to_pylist(), strict=False)
    )


def measure_case(simulator: Simulator, task: tuple[str, int, int]) -> Result:
    with tempfile.TemporaryDirectory() as name:
        crossings = write_case(*task, Path(name))
        result = simulator.measure_run(Path(name, "scenario.toml"), Path(name, "run"))
        if result["status"] != "ok":
            raise RuntimeError(f"{task}: {result}")
        delays = dict.fromkeys(crossings, np.inf)
        alarms_path = Path(name, "run", "alarms.parquet")
        for event in pq.read_table(alarms_path).to_pylist() if crossings else ():
            if event["rule"] == "critical" and event["type"] == "raised":
                delay = (event["recorded_at"] - crossings[event["sensor_id"]]).total_seconds()
                delays[event["sensor_id"]] = min(delays[event["sensor_id"]], delay)
    return {"case": task[0], "delays": list(delays.values()), **result}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="*", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", nargs="*", type=int, default=[1, 2, 3, 4])
    parser.add_argument("--seconds", type=int, default=7200, help="length of each scenario")
    add_run_options(parser)
    options = parser.parse_args()
    tasks = [(case, seed, options.seconds) for case in options.cases for seed in options.seeds]
    print("case | bits | p99 age | delay: first, median, p99, largest")
    for case, group in groupby(measure_all(measure_case, tasks, options), lambda run: run["case"]):
        runs, figures = list(group), []
        if delays := [delay for run in runs for delay in run["delays"]]:
            figures = np.percentile(delays, [50, 99, 100], method="higher").tolist()
            figures.insert(0, max(min(run["delays"]) for run in runs))
        bits = np.mean([run["bits_per_reading"] for run in runs])
        age = max(run["healthy_p99_age"] for run in runs)
        print(case, f"{bits:.3f}", age, figures, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
