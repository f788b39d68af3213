"""Halve and double each constant of `collector/tuning.py`, and print the change of bits and age.

Each run uses a copy of the package with one changed constant. Any change also shifts the random
losses, so compare a figure with the range over the seeds, which follows it in brackets.

    python -m benchmarks.link_tuning [CONSTANT...]
"""

import argparse
import runpy
import shutil
import tempfile
from dataclasses import dataclass, replace
from itertools import groupby
from pathlib import Path
from statistics import mean

from benchmarks.link_targets import Workload, measure_workload
from benchmarks.links.runs import Result, Simulator, add_run_options, measure_all

# The file of the constants, relative to `--source`.
TUNING_PATH = Path("rokstad/collector/tuning.py")
# One scenario with retries and one with a backlog, for a constant that is not listed below.
DEFAULT_SCENARIOS = ("storm", "narrow")
# The scenarios in which each constant acts.
SCENARIOS = {
    "MAX_WAIT_SECONDS": ("operating", "split"),
    "LATE_SHARE": ("irregular", "hardware"),
    "LASTING_LATE_SHARE": ("irregular", "hardware"),
    "KEEPALIVE_SHARE": ("hardware-operating", "lossy"),
    "MAX_QUEUE_SECONDS": ("hardware-bursts", "hardware-irregular"),
    "MAX_LEASED_LOAD": ("hardware-operating-440", "narrow"),
    "MAX_UNSENT_CELL_SHARE": ("hardware-operating-440", "operating-450"),
    "COMMAND_SHARE": ("hardware-irregular", "narrow"),
    "MIN_SHARE": ("weak", "outages"),
    "STANDING_PRICE_EXPONENT": ("hardware-operating-440", "hardware"),
    "MIN_STANDING_SPREAD_BITS": ("hardware-operating-440", "hardware"),
    "TOLERATED_CUT_BITS": ("hardware-operating-440", "hardware"),
    "BIAS_GAIN": ("irregular", "hardware"),
    "BIAS_STEP_BITS": ("irregular", "hardware"),
    "BACKLOG_FRAME_BYTES": ("narrow", "outages"),
    "COPY_PRICE": ("lossy", "hardware"),
    "MAX_AIRTIME_SHARES": ("garbage", "weak"),
    "ABSENCE_PROBABILITY": ("weak", "outages"),
    "CALL_BACKOFF": ("weak", "outages"),
    "SILENCE_SECONDS": ("outages",),
    "NEWEST_LATE_PROBABILITY": ("earthquake", "garbage"),
    "QUICK_SEARCH_NODES": ("operating", "irregular"),
    "THOROUGH_SEARCH_NODES": ("operating", "irregular"),
    "THOROUGH_SEARCH_TESTS": ("operating", "irregular"),
    "PREDECESSOR_WAIT_SECONDS": ("narrow", "outages"),
    "RETRY_BITS": ("operating", "hardware"),
    "COMMAND_BITS": ("operating", "irregular"),
    "IGNORED_LOSS": ("operating", "irregular"),
    "PERIODIC_FAILURE_SHARE": ("storm", "irregular"),
    "GRANTED_FAILURE_SHARE": ("narrow", "outages"),
    "REVIEW_SECONDS": ("irregular", "lossy"),
    "MIN_RATE_ROWS": ("operating",),
    "SMALL_SAMPLE_ROWS": ("hardware", "irregular"),
    "UNTRIED_RATE_COMMANDS": ("quiet", "irregular"),
    "OUTDATED_MODEL_SECONDS": ("irregular", "earthquake"),
    "SEARCH_BITS_PER_SYMBOL": ("narrow", "outages"),
    "DEMAND_SPREAD": ("operating", "irregular"),
    "INCREMENT_DEVIATIONS": ("storm", "irregular"),
    "INCREMENT_STEP_BITS": ("irregular", "earthquake"),
    "FIXED_SIZE_PENALTY": ("split", "quiet"),
}
# The heading of each compared figure.
COLUMNS = {
    "bits_per_reading": "bits",
    "healthy_p99_age": "p99 age",
    "newest_p99_age": "newest",
    "impaired_p99_age": "impaired",
    "cpu_seconds": "CPU",
}


@dataclass(frozen=True)
class Trial:
    """A run in which `constant` has `value`. With no `constant`, it is a baseline."""

    workload: Workload
    constant: str = ""
    value: float = 0


def measure_trial(simulator: Simulator, trial: Trial) -> Result:
    with tempfile.TemporaryDirectory() as directory:
        source_directory = shutil.copytree(simulator.source_directory, Path(directory, "src"))
        if trial.constant:
            with (source_directory / TUNING_PATH).open("a") as file:
                file.write(f"{trial.constant} = {trial.value!r}\n")
        changed = replace(simulator, source_directory=source_directory)
        result = measure_workload(changed, trial.workload)
    return {"constant": trial.constant, "value": trial.value, **result}


def list_trials(constants: dict[str, float], seeds: range, seconds: int) -> list[Trial]:
    """Return the baselines, and then the trials. The seeds of each are consecutive."""
    trials = [
        Trial(Workload(name, seed, seconds), constant, type(value)(factor * value))
        for constant, value in constants.items()
        for name in SCENARIOS.get(constant, DEFAULT_SCENARIOS)
        for factor in (0.5, 2)
        for seed in seeds
    ]
    return [*map(Trial, dict.fromkeys(trial.workload for trial in trials)), *trials]


def format_change(pairs: list[tuple[Result, Result]], figure: str) -> str:
    """Return the mean change of `figure` over (baseline, trial) pairs: in seconds, or percent."""
    if not all(figure in result for pair in pairs for result in pair):
        return ""
    unit = " s" if figure.endswith("_age") else "%"
    changes = [
        (trial[figure] - baseline[figure]) * (100 / baseline[figure] if unit == "%" else 1)
        for baseline, trial in pairs
    ]
    return (
        f"{mean(changes):+.1f}{unit} ({max(changes) - min(changes):.1f})" if any(changes) else "0"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("constants", nargs="*", help="by default all")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=2400, help="length of each scenario")
    add_run_options(parser)
    options = parser.parse_args()
    values = runpy.run_path(str(options.source / TUNING_PATH))
    if unknown := set(options.constants) - set(values):
        parser.error(f"{TUNING_PATH} has no constants {sorted(unknown)}")
    constants = {name: values[name] for name in options.constants or filter(str.isupper, values)}
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    results = measure_all(measure_trial, list_trials(constants, seeds, options.seconds), options)
    print("change", "scenario", *COLUMNS.values(), sep=" | ")
    baselines = {}
    for key, group in groupby(results, lambda run: (run["constant"], run["value"], run["name"])):
        (constant, value, name), runs = key, list(group)
        if constant:
            pairs = list(zip(baselines[name], runs, strict=True))
            cells = [format_change(pairs, figure) for figure in COLUMNS]
        else:
            baselines[name] = runs
            cells = ["/".join(f"{run[key]:g}" for run in runs if key in run) for key in COLUMNS]
        failures = [run["status"] for run in runs if run["status"] != "ok"]
        label = f"{constant}={value:g}" if constant else "baseline"
        print(label, name, *cells, *failures, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
