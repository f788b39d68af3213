"""Measure the reference and stress scenarios against their targets for gain and age.

Every run is `rokstad simulate` from a cold start with default settings. Exits with status 1 unless
every run meets its targets.

    python -m benchmarks.link_targets [RECORDING...]
"""

import argparse
import sys
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

from benchmarks.links.reference import generate_scenario, generate_stress
from benchmarks.links.runs import DEFAULT_MAX_AGE, Result, Simulator, add_run_options, measure_all


@dataclass(frozen=True)
class Target:
    """The least gain, and the highest value of each of the checkers' ages, in seconds."""

    min_gain: float
    max_ages: dict[str, float]


@dataclass(frozen=True)
class Workload:
    """A generated scenario, or the recording at `path`."""

    name: str
    seed: int = 0
    seconds: int = 0
    path: Path | None = None


def _limit_healthy_ages(p99_age: float) -> dict[str, float]:
    return {"healthy_p99_age": p99_age, "worst_healthy_p99_age": 2 * p99_age}


def _limit_settled_ages(p99_age: float, acknowledgement_age: float) -> dict[str, float]:
    return {
        "settled_p99_age": p99_age,
        "healthy_p99_age": 150,
        "worst_healthy_p99_age": 200,
        "acknowledgement_p99_age": acknowledgement_age,
    }


# The age limits of `check_delivery.py --enforce-age`.
AGE_LIMITS = {
    "worst_link_p99_age": DEFAULT_MAX_AGE,
    "drifting_p99_age": DEFAULT_MAX_AGE,
    "worst_sensor_p99_age": 2 * DEFAULT_MAX_AGE,
}
# The age limits, and that of acknowledgements wherever they hold.
ON_TIME = AGE_LIMITS | {"acknowledgement_p99_age": 180}
# A gain without a target of its own is the lowest of commit a51c5a4 on 12 seeds.
TARGETS = {
    "hardware-operating": Target(2.0, ON_TIME),
    **{
        f"hardware-operating-{count}": Target(1.85, _limit_settled_ages(60, 300))
        for count in (340, 380, 412, 440)
    },
    "hardware": Target(1.98, ON_TIME),
    "hardware-irregular-260": Target(0, _limit_settled_ages(60, 300)),
    "hardware-irregular": Target(1.72, _limit_settled_ages(60, 300)),
    "hardware-bursts": Target(1.88, _limit_settled_ages(75, 300)),
    "hardware-earthquake": Target(1.65, _limit_healthy_ages(280)),
    "operating": Target(2.62, ON_TIME),
    "storm": Target(2.52, ON_TIME),
    "irregular": Target(2.2, ON_TIME),
    "split": Target(2.6, ON_TIME),
    "quiet": Target(1.052, ON_TIME),
    "operating-450": Target(0, ON_TIME),
    "lossy": Target(2.2, _limit_healthy_ages(75)),
    "narrow": Target(2.39, _limit_healthy_ages(400)),
    "earthquake": Target(1.94, _limit_healthy_ages(400) | {"newest_p99_age": 120}),
    "outages": Target(2.36, _limit_healthy_ages(750)),
    "garbage": Target(0, _limit_healthy_ages(60) | {"impaired_newest_p99_age": 120}),
    "weak": Target(0, _limit_healthy_ages(60) | {"impaired_p99_age": 180}),
}
# Side information must not cost bits on any recording.
RECORDING_TARGET = Target(1, ON_TIME)
# The heading of each figure that is printed as a range over the seeds.
COLUMNS = {
    "bits_per_reading": "bits",
    "gain": "gain",
    "healthy_p99_age": "p99",
    "settled_p99_age": "settled",
    "drifting_p99_age": "drifting",
    "worst_healthy_p99_age": "worst sensor",
    "acknowledgement_p99_age": "acknowledged",
    "newest_p99_age": "newest",
    "impaired_p99_age": "impaired",
    "impaired_newest_p99_age": "impaired newest",
    "sensor_receive_share": "receiving",
    "cpu_seconds": "CPU s",
}


def write_workload(workload: Workload, directory: Path) -> Path:
    """Generate the scenario. A number after its name is its sensor count."""
    name, _, suffix = workload.name.rpartition("-")
    name, size = (name, int(suffix)) if suffix.isdigit() else (workload.name, None)
    seconds, seed = workload.seconds, workload.seed
    if name in generate_stress.SCENARIOS:
        generate_stress.write_stress_scenario(name, directory, seconds, seed, size)
    else:
        generate_scenario.write_scenario(name, directory, seconds, 1, size or 300, seed)
    return directory / "scenario.toml"


def list_misses(result: Result, target: Target) -> list[str]:
    if result["status"] != "ok":
        return [result["status"]]
    return [name for name, limit in target.max_ages.items() if result[name] > limit]


def get_target(name: str) -> Target:
    return TARGETS.get(name, RECORDING_TARGET)


def count_misses(name: str, results: list[Result]) -> Counter[str]:
    """Ages must hold in every run, and the gain on average."""
    misses = Counter(miss for result in results for miss in result["misses"])
    misses["mean gain"] += compute_mean_gain(results) < get_target(name).min_gain
    return +misses


def compute_mean_gain(results: list[Result]) -> float:
    return sum(result.get("gain", 0) for result in results) / len(results)


def measure_workload(simulator: Simulator, workload: Workload) -> Result:
    result: Result = {"status": "skipped"}
    if not simulator.is_past_deadline:
        with tempfile.TemporaryDirectory() as directory:
            path = workload.path or write_workload(workload, Path(directory))
            result = simulator.measure_run(path, Path(directory, "run"))
    misses = list_misses(result, get_target(workload.name))
    return {"name": workload.name, "seed": workload.seed, "misses": misses, **result}


def format_row(name: str, results: list[Result]) -> str:
    cells = [name, f"{sum(not result['misses'] for result in results)}/{len(results)}"]
    cells.append(f"{compute_mean_gain(results):.3f}")
    for figure in COLUMNS:
        values = sorted({result[figure] for result in results if figure in result})
        cells.append("..".join(f"{value:g}" for value in values[:1] + values[1:][-1:]))
    misses = count_misses(name, results)
    cells.append(", ".join(f"{miss} ({count})" for miss, count in misses.items()))
    errors = {result["error"].rpartition("\n")[2] for result in results if "error" in result}
    return "\n  ".join([" | ".join(cells), *errors])


def print_purposes(results: dict[str, list[Result]]) -> None:
    """Print the mean bits per reading, with a row per purpose and a column per workload."""
    means: dict[str, Counter[str]] = defaultdict(Counter)
    for name, runs in results.items():
        summaries = [run["summary"] for run in runs if "summary" in run]
        for summary in summaries:
            for purpose, bits in summary["bits_per_reading_by_purpose"].items():
                means[purpose][name] += bits / len(summaries)
    print("purpose", *results, sep=" | ")
    for purpose, bits_by_name in sorted(means.items()):
        print(purpose, *(f"{round(bits_by_name[name], 3):g}" for name in results), sep=" | ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recordings", nargs="*", type=Path, help="scenario.toml files")
    parser.add_argument("--scenarios", nargs="*", choices=TARGETS, default=list(TARGETS))
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=7200, help="length of each scenario")
    parser.add_argument("--purposes", action="store_true", help="also print bits by purpose")
    add_run_options(parser)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    workloads = [Workload(path.resolve().parent.name, path=path) for path in options.recordings]
    workloads += [
        Workload(name, seed, options.seconds) for name in options.scenarios for seed in seeds
    ]
    print("workload", "on time", "mean gain", *COLUMNS.values(), "misses", sep=" | ", flush=True)
    results = {}
    measurements = measure_all(measure_workload, workloads, options)
    for name, runs in groupby(measurements, key=lambda result: result["name"]):
        results[name] = list(runs)
        print(format_row(name, results[name]), flush=True)
    if options.purposes:
        print_purposes(results)
    sys.exit(any(count_misses(name, runs) for name, runs in results.items()))


if __name__ == "__main__":
    main()
