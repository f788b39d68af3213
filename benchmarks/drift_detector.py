"""Measure the drift detector on blocks made directly from readings, without a radio.

sudden    Each kind of drift on the fields of `rokstad generate`, and the delay of its report.
slow      Ramps of 0.1 per hour on 8% of the sensors of a field with daily cycles and wander.
healthy   False alarms on that field without ramps.
scenario  The alarms of scenario files. With --generator, the arguments are scenario names, and it
          is called as `GENERATOR NAME DIRECTORY --seed N --seconds N`.

Run from the repository root: python -m benchmarks.drift_detector sudden
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.drift import THRESHOLDS, generate_series
from rokstad.formats.scenario import load_scenario
from rokstad.protocol.inventory import group_by_link
from rokstad.simulation.synthetic.faults import apply_drift
from rokstad.simulation.synthetic.settings import DriftKind, FieldSettings, Physics
from tests.support.drift import LINK, DailyField, DriftRun, create_sensors

HOUR = 3600
# The slope of a slow ramp.
RAMP_PER_HOUR = 0.1
# The size before which a slow ramp should be reported.
RAMP_LIMIT = 1.5
# (motion, noise) of the reference scenarios' kinds.
KINDS = {"strain": (1.5, 0.04), "seepage": (0.7, 0.03), "temperature": (0.005, 0.015)}
# Counts, and the values whose percentiles are printed.
Result = tuple[Counter, list[float]]


def count_alarms(run: DriftRun, drifting: set[int]) -> Counter:
    healthy = run.alarms.keys() - drifting - {LINK}
    return Counter(
        drifting=len(drifting),
        active_at_end=len(drifting & run.get_active()),
        healthy_reported=len(healthy),
        healthy_alarms=sum(len(run.alarms[index]) for index in healthy),
        of_these_after_two_days=sum(
            raised > 48 * HOUR for index in healthy for raised, _ in run.alarms[index]
        ),
        link_alarms=len(run.alarms.get(LINK, ())),
        readings=len(run.sensors) * run.second,
        cpu_seconds=run.cpu_seconds,
    )


def get_delay(run: DriftRun, index: int, onset: int) -> float:
    return min(
        (raised - onset for raised, _ in run.alarms.get(index, ()) if raised > onset),
        default=np.inf,
    )


def measure_sudden(case: str, options: argparse.Namespace, seed: int) -> Result:
    """The values are the seconds from each onset to its report."""
    settings = FieldSettings(link_count=1, duration=options.seconds or HOUR, seed=seed)
    settings = replace(settings, physics=frozenset(options.physics), storm_dam_count=options.storm)
    with tempfile.TemporaryDirectory() as name:
        scenario, series = generate_series(Path(name), settings)
    rng, onsets = np.random.default_rng(seed), {}
    indices = np.arange(len(series))
    if case.startswith("stuck"):
        # Temperatures move by 0.2 in half an hour, so a stuck thermometer departs gradually.
        is_thermometer = np.array([sensor.kind == "temperature" for sensor in scenario.sensors])
        indices, case = indices[is_thermometer == (case == "stuck-thermometer")], "stuck"
    for index in rng.choice(indices, len(series) // 50, replace=False).tolist():
        onset = onsets[index] = int(settings.duration * rng.uniform(0.42, 0.52))
        if case == "threshold":
            series[index, onset:] += rng.choice((-1, 1)) * THRESHOLDS[scenario.sensors[index].kind]
        else:
            apply_drift(series[index, onset:], DriftKind(case), rng)
    run = DriftRun(scenario.sensors).feed_series(series)
    return count_alarms(run, set(onsets)), [get_delay(run, *item) for item in onsets.items()]


def measure_daily(fraction: float, case: str, options: argparse.Namespace, seed: int) -> Result:
    """The values are the sizes of the ramps at their reports. They begin at random times."""
    count, duration = options.sensors, options.seconds or 72 * HOUR
    motion, noise = KINDS[case]
    entropy = [seed, list(KINDS).index(case)]
    field = DailyField(
        count,
        entropy,
        amplitude=options.amplitude,
        lag_hours=options.lag_hours,
        motion=motion,
        noise=noise,
    )
    last_onset = duration - int(RAMP_LIMIT / RAMP_PER_HOUR * HOUR)
    onsets = np.random.default_rng([*entropy, 1]).integers(
        options.first_onset, last_onset, round(fraction * count)
    )
    run = DriftRun(create_sensors(count))
    for start in range(0, duration, HOUR):
        series, seconds = field.generate_series(HOUR), start + np.arange(HOUR)
        series[: len(onsets)] += np.maximum(seconds - onsets[:, None], 0) * RAMP_PER_HOUR / HOUR
        run.feed_series(series)
    sizes = [get_delay(run, *item) * RAMP_PER_HOUR / HOUR for item in enumerate(onsets.tolist())]
    counts = count_alarms(run, set(range(len(onsets))))
    return counts + Counter(in_time=sum(size < RAMP_LIMIT for size in sizes)), sizes


def measure_scenario(case: str, options: argparse.Namespace, seed: int) -> Result:
    """The value is the number of healthy sensors reported in the run."""
    counts, path = Counter(), Path(case)
    with tempfile.TemporaryDirectory() as name:
        if options.generator:
            arguments = [case, name, f"--seed={seed}", f"--seconds={options.seconds or 2 * HOUR}"]
            subprocess.run([sys.executable, options.generator, *arguments], check=True)
            path = Path(name) / "scenario.toml"
        scenario, reference_path = load_scenario(path), path.with_name("reference.json")
        reference = json.loads(reference_path.read_text()) if reference_path.exists() else {}
        drifting_ids = reference.get("drifting_sensor_ids", ())
        for sensors in group_by_link(scenario.sensors).values():
            run, sensor_ids = DriftRun(sensors), [sensor.sensor_id for sensor in sensors]
            for chunk in scenario.iterate_readings(sensor_ids):
                run.feed_series(chunk.T.copy())
            drifting = {index for index, each in enumerate(sensor_ids) if each in drifting_ids}
            counts += count_alarms(run, drifting)
    return counts, [counts["healthy_reported"]]


STUDIES = {
    "sudden": (measure_sudden, ["threshold", *DriftKind, "stuck-thermometer"], "delay in s"),
    "slow": (partial(measure_daily, 0.08), KINDS, "size at the report"),
    "healthy": (partial(measure_daily, 0.0), KINDS, ""),
    "scenario": (measure_scenario, ["operating", "storm", "irregular"], "healthy sensors per run"),
}


def prepare_process() -> None:
    """Load the kernels, so that no measurement includes that."""
    threadpool_limits(1)
    DriftRun(create_sensors(5)).feed_series(DailyField(5, 0).generate_series(600))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--seconds", type=int)
    parser.add_argument("--sensors", type=int, default=75, help="of slow and healthy")
    parser.add_argument("--amplitude", type=float, default=5.0, help="of the daily cycle")
    parser.add_argument("--lag-hours", type=float, default=3.0, help="the largest thermal lag")
    parser.add_argument("--first-onset", type=int, default=24 * HOUR, help="of slow, in seconds")
    parser.add_argument("--physics", nargs="+", type=Physics, default=[], help="of sudden")
    parser.add_argument("--storm", action="store_true", help="of sudden")
    parser.add_argument("--generator", type=Path)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    measure_case, default_cases, title = STUDIES[options.study]
    with ProcessPoolExecutor(options.jobs, initializer=prepare_process) as pool:
        runs = {
            case: pool.map(partial(measure_case, case, options), options.seeds)
            for case in options.cases or default_cases
        }
        for case, results in runs.items():
            counts, values = zip(*results, strict=True)
            total, values = sum(counts, Counter()), np.concatenate(values)
            reading_count, cpu_seconds = total.pop("readings"), total.pop("cpu_seconds")
            line = f"{case}: {dict(total)} in {reading_count / 86_400:.0f} sensor-days"
            if values.size:
                percentiles = np.percentile(values, [50, 95, 100], method="higher").round(2)
                line += f"; {title}, median, p95 and maximum: {percentiles.tolist()}"
            print(f"{line}; {cpu_seconds / reading_count * 1e6:.2f} µs per reading", flush=True)


if __name__ == "__main__":
    main()
