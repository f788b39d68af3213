"""Measure how a link on the FSK radio recovers from an outage, an earthquake or a cold start.

`benchmarks/reference/check_recovery.py` defines the figures, which count from the event's end. A
cold start has recovered after the last minute in which over 5% of the readings were late.

    python -m benchmarks.outage_recovery --fields operating storm --outage-hours 1 6
"""

import argparse
import itertools
import re
import statistics
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq

from benchmarks.links.reference import check_recovery, generate_events, generate_stress
from benchmarks.links.runs import DEFAULT_MAX_AGE, Result, Simulator, add_run_options, measure_all

# In place of a field: the scenario with two minutes of shaking, and no outage.
EARTHQUAKE = "earthquake"
# In place of a field: the first half hour of `operating`.
COLD_START, COLD_START_SECONDS = "cold-start", 1800
MAX_LATE_SHARE = 0.05
ENVELOPE_FIGURES = "extremes_seconds", "offset_seconds"


class Case(NamedTuple):
    """A `loss` of None is that of the field's scenario."""

    field: str
    outage_hours: float
    link_size: int
    loss: float | None


def measure_cold_start(directory: Path) -> Result:
    truth = pq.read_table(directory / "readings.parquet")
    delivered = pq.read_table(directory / "run/delivered.parquet")
    times = check_recovery.read_times(delivered, truth, "delivered_at")
    is_late = times - np.arange(len(times))[:, None] > DEFAULT_MAX_AGE
    # Once sampling has stopped, the last blocks are collected at other times.
    late_shares = is_late.reshape(len(times) // 60, -1).mean(axis=1)[:-2]
    last_minute = np.flatnonzero(late_shares > MAX_LATE_SHARE).max(initial=-1)
    end = 60 * (int(last_minute) + 1)
    # Trailers and reports are left out.
    ages = check_recovery.compute_newest_ages(times)[: max(end, 1)]
    return {"recovery_seconds": end, "latest_p99_age": float(check_recovery.compute_p99(ages))}


def measure_recovery(simulator: Simulator, task: tuple[Case, int]) -> Result:
    case, seed = task
    name = EARTHQUAKE if case.field == EARTHQUAKE else "radio-outage"
    outage_seconds = round(3600 * case.outage_hours)
    with tempfile.TemporaryDirectory() as directory:
        if case.field == COLD_START:
            generate_stress.write_stress_scenario(
                "hardware-operating", Path(directory), COLD_START_SECONDS, seed, case.link_size
            )
        else:
            generate_events.write_event_scenario(
                name, Path(directory), case.field, outage_seconds, seed, case.link_size
            )
        path = Path(directory, "scenario.toml")
        if case.loss is not None:
            path.write_text(re.sub(r"(?m)^loss = .*", f"loss = {case.loss}", path.read_text()))
        result = simulator.measure_run(path, path.with_name("run"))
        if result["status"] == "ok" and case.field == COLD_START:
            result |= measure_cold_start(Path(directory))
        elif result["status"] == "ok":
            result |= check_recovery.measure_recovery(path, path.with_name("run"))[0]
            result["status"] = "violation" if result["wrong_envelopes"] else "ok"
    return case._asdict() | {"seed": seed} | result


def format_row(case: Case, results: list[Result]) -> str:
    cells = [*map(str, case), str(len(results))]
    figures: list[list[float]] = [
        [result[name] for result in results] for name in ("recovery_seconds", "latest_p99_age")
    ]
    if case.outage_hours:
        figures.append([seconds / (3600 * case.outage_hours) for seconds in figures[0]])
    elif case.field == EARTHQUAKE:
        figures += [[result[name] for result in results] for name in ENVELOPE_FIGURES]
    cells += [f"{statistics.median(values):.4g} ({max(values):.4g})" for values in figures]
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    fields = [*generate_events.FIELDS, EARTHQUAKE, COLD_START]
    parser.add_argument("--fields", nargs="+", choices=fields, default=["operating"])
    parser.add_argument("--outage-hours", nargs="+", type=float, default=[1])
    parser.add_argument("--link-sizes", nargs="+", type=int, default=[300])
    parser.add_argument("--losses", nargs="+", type=float, default=[None])
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=12)
    add_run_options(parser)
    options = parser.parse_args()
    settings = options.fields, options.outage_hours, options.link_sizes, options.losses
    cases = dict.fromkeys(
        Case(field, hours * (field in generate_events.FIELDS), link_size, loss)
        for field, hours, link_size, loss in itertools.product(*settings)
    )
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    measurements = measure_all(measure_recovery, list(itertools.product(cases, seeds)), options)
    print("Each figure is the median, and in parentheses the worst.")
    headings = "seeds", "recovery", "latest p99 age", "recovery / outage, or extremes", "offsets"
    print(*Case._fields, *headings, sep=" | ")
    for case in cases:
        results = list(itertools.islice(measurements, len(seeds)))
        if failures := [result for result in results if result["status"] != "ok"]:
            sys.exit(str(failures[0]))
        print(format_row(case, results), flush=True)


if __name__ == "__main__":
    main()
