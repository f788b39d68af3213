"""Check that a link degrades gradually, along one parameter at a time or on random combinations.

`benchmarks/links/properties.py` defines the checks. Exits with status 1 if any of them fails.

    python -m benchmarks.link_sweep --output sweeps.jsonl
    python -m benchmarks.link_sweep --random 300
"""

import argparse
import sys
from collections import Counter
from dataclasses import asdict
from pathlib import Path

from benchmarks.links.cases import (
    SWEEPS,
    Case,
    compute_block_rate,
    draw_case,
    list_sweep_cases,
    write_case,
)
from benchmarks.links.properties import check_case
from benchmarks.links.runs import Result, Simulator, add_run_options, measure_all


def measure_task(simulator: Simulator, task: tuple[str, Case]) -> Result:
    sweep, case = task
    return {"sweep": sweep, **check_case(simulator, case)}


def format_result(result: Result) -> str:
    """Return the settings that differ from the defaults, the main figures and the misses."""
    defaults, run = asdict(Case(-1, result["case"]["seconds"])), result["run"]
    settings = [f"{key}={value}" for key, value in result["case"].items() if value != defaults[key]]
    figures = {"load": result["load"], "bits": run.get("bits_per_reading")}
    figures |= {name: run.get(name) for name in ("throughput", "p99_age")}
    misses = [
        "{} {value:g} (limit {limit:g})".format(name, **result["checks"][name])
        if name in result["checks"]
        else name
        for name in result["misses"]
    ]
    runs = (result.get(name, {}) for name in ("run", "unconstrained", "unimpaired"))
    misses += {each["error"].rpartition("\n")[2][-150:] for each in runs if "error" in each}
    measured = [f"{name}={value:.4g}" for name, value in figures.items() if value is not None]
    return " | ".join([result["sweep"], " ".join(settings), " ".join(measured), ", ".join(misses)])


def list_tasks(options: argparse.Namespace) -> list[tuple[str, Case]]:
    seeds = range(options.first_seed, options.first_seed + (options.random or options.seed_count))
    if options.random:
        cases = [draw_case(seed, options.seconds, options.max_sensors) for seed in seeds]
        # The longest runs start first, so that all workers finish together.
        cases.sort(
            key=lambda case: -case.seconds * compute_block_rate(case.sensor_count, case.max_age)
        )
        return [("random", case) for case in cases]
    return [
        (sweep, case)
        for seed in seeds
        for sweep in options.sweeps
        for case in list_sweep_cases(sweep, seed, options.seconds)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sweeps", nargs="+", choices=SWEEPS, default=list(SWEEPS))
    parser.add_argument("--seed-count", type=int, default=1, help="for each point of a sweep")
    parser.add_argument("--random", type=int, metavar="COUNT", help="instead of the sweeps")
    parser.add_argument("--max-sensors", type=int, default=1000, help="of a random case")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=3600, help="length of each scenario")
    parser.add_argument("--write", type=Path, metavar="DIR", help="only write the first scenario")
    add_run_options(parser)
    options = parser.parse_args()
    tasks = list_tasks(options)
    if options.write:
        print(tasks[0][1], write_case(tasks[0][1], options.write))
        return
    check_counts, miss_counts, passed_count = Counter(), Counter(), 0
    for result in measure_all(measure_task, tasks, options):
        check_counts.update(list(result["checks"]))
        miss_counts.update(result["misses"])
        passed_count += not result["misses"]
        if (result["misses"] or not options.random) and result["run"]["status"] != "skipped":
            print(format_result(result), flush=True)
    print(f"{passed_count} of {len(tasks)} cases passed")
    for name in sorted(check_counts | miss_counts):
        count, miss_count = check_counts[name], miss_counts[name]
        print(
            f"{name}: {count - miss_count} of {count} passed" if count else f"{name}: {miss_count}"
        )
    sys.exit(bool(miss_counts))


if __name__ == "__main__":
    main()
