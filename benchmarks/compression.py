"""Measure on-air bits per reading: gains, peers, max_age, packet overhead and link capacity.

Every run is `rokstad simulate` from a cold start, judged by an independent checker that is called
as `CHECKER SCENARIO RUN_DIRECTORY --max-age N --enforce-age` and prints its figures as JSON.
Writes compression.json, compression.md and SVG plots. Needs `pip install '.[benchmark]'`.
"""

import argparse
import json
import os
import platform
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

import msgspec
from compression_output import write_results
from compression_peers import PEERS
from reference.check_delivery import count_violations

from rokstad.formats.inventory_file import read_inventory, write_inventory
from rokstad.formats.scenario import load_scenario, read_settings, write_settings
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import DEFAULT_MAX_AGE
from rokstad.simulation.report.baseline import estimate_uplink_bits, sample_blocks

Result = dict[str, Any]


@dataclass(frozen=True)
class Run:
    """A scenario with overrides. None keeps the scenario's own value."""

    scenario_path: Path
    has_side_information: bool = True
    max_age: int = DEFAULT_MAX_AGE
    overhead_bytes: int | None = None
    sensor_count: int | None = None


def select_sensors(
    sensors: list[SensorInfo], drifting_ids: set[str], sensor_count: int
) -> list[SensorInfo]:
    """Return a subset with the same shares of kinds and drifting sensors. Subsets are nested."""
    strata = defaultdict(list)
    for sensor in sensors:
        strata[None if sensor.sensor_id in drifting_ids else sensor.kind].append(sensor)
    ranks = {
        sensor: (index + 0.5) / len(stratum)
        for stratum in strata.values()
        for index, sensor in enumerate(stratum)
    }
    return sorted(sensors, key=ranks.__getitem__)[:sensor_count]


def write_variant(run: Run, directory: Path) -> Path:
    """Write a scenario.toml with the run's overrides, which refers to the original readings."""
    source, settings = run.scenario_path.parent, read_settings(run.scenario_path)
    drifting_ids = set()
    if (reference_path := source / "reference.json").exists():
        shutil.copy(reference_path, directory)
        drifting_ids = set(json.loads(reference_path.read_text()).get("drifting_sensor_ids", ()))
    sensors = read_inventory(source / settings.sensors)
    if run.sensor_count is not None:
        sensors = select_sensors(sensors, drifting_ids, run.sensor_count)
    write_inventory(directory / "sensors.csv", sensors)
    radio = settings.radio
    if run.overhead_bytes is not None:
        radio = msgspec.structs.replace(radio, packet_overhead_bytes=run.overhead_bytes)
    settings = msgspec.structs.replace(
        settings, sensors="sensors.csv", readings=str(source / settings.readings), radio=radio
    )
    write_settings(directory / "scenario.toml", settings)
    return directory / "scenario.toml"


def run_python(*arguments: object, timeout: float) -> subprocess.CompletedProcess[str]:
    """Run Python on one core, and capture its output."""
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, env=environment, timeout=timeout)


def check_run(run: Run, directory: Path, options: argparse.Namespace) -> Result:
    """Simulate and check `run`. `status` is ok, late, violation or failed."""
    path, max_age = write_variant(run, directory), f"--max-age={run.max_age}"
    mode = "--side-information" if run.has_side_information else "--no-side-information"
    simulate = ("-m", "rokstad", "simulate", path, "--output", directory, max_age, mode)
    process = run_python(*simulate, "--no-report", timeout=options.timeout)
    if process.returncode == 0:
        check = (options.checker, path, directory, max_age, "--enforce-age")
        process = run_python(*check, timeout=options.timeout)
    if not process.stdout.startswith("{"):
        return {"status": "failed", "error": process.stderr[-500:]}
    figures = json.loads(process.stdout)
    status = "late" if process.returncode else "ok"
    summary = json.loads((directory / "summary.json").read_text())
    return figures | {
        "status": "violation" if count_violations(figures) else status,
        "bits_per_reading_by_purpose": summary["bits_per_reading_by_purpose"],
    }


def measure_run(run: Run, options: argparse.Namespace) -> Result:
    """Return the checker's figures, with the run's settings under `run`."""
    with tempfile.TemporaryDirectory() as directory:
        try:
            result = check_run(run, Path(directory), options)
        except subprocess.TimeoutExpired:
            result = {"status": "timeout"}
    settings = asdict(run)
    settings["scenario"] = settings.pop("scenario_path").parent.name
    print(settings, result["status"], result.get("gain", result.get("error", "")), file=sys.stderr)
    return {"run": settings} | result


def find_capacity(run: Run, pool: ThreadPoolExecutor, options: argparse.Namespace) -> Result:
    """Add sensors in coarse and then fine steps, until a run misses the age limits."""
    available_count = len(load_scenario(run.scenario_path).sensors)
    carried_count, failed_count, results = 0, available_count + 1, []
    batch_size = max(1, options.workers // 4)
    for step in (8 * options.capacity_step, options.capacity_step):
        while counts := range(carried_count + step, failed_count, step)[:batch_size]:
            runs = [replace(run, sensor_count=count) for count in counts]
            batch = list(pool.map(measure_run, runs, [options] * len(runs)))
            results += batch
            for count, result in zip(counts, batch, strict=True):
                if result["status"] != "ok":
                    failed_count = count
                    break
                carried_count = count
    return {
        "has_side_information": run.has_side_information,
        "carried_count": carried_count,
        "failed_count": failed_count if failed_count <= available_count else None,
        "runs": sorted(results, key=lambda result: result["run"]["sensor_count"]),
    }


def measure_peers(scenario_path: Path) -> dict[str, float]:
    """Return each peer's uplink bits per reading, with our blocks, framing and loss."""
    scenario = load_scenario(scenario_path)
    blocks = sample_blocks(scenario, DEFAULT_MAX_AGE)
    return {
        name: round(estimate_uplink_bits(blocks, scenario.radio, measure_block), 3)
        for name, measure_block in PEERS.items()
    }


def measure_all(options: argparse.Namespace) -> Result:
    """Run every measurement, with and without side information, on `options.workers` cores."""
    futures: dict[Run, Future[Result]] = {}
    sweep_run = Run(options.sweep_scenario or options.scenarios[0])
    groups = {
        "scenarios": [Run(path) for path in options.scenarios],
        "max_age": [replace(sweep_run, max_age=max_age) for max_age in options.max_ages],
        "overhead_bytes": [replace(sweep_run, overhead_bytes=size) for size in options.overheads],
    }
    with ThreadPoolExecutor(options.workers) as pool, ThreadPoolExecutor(2) as search_pool:
        searches = [
            search_pool.submit(find_capacity, Run(options.capacity_scenario, mode), pool, options)
            for mode in (True, False)
            if options.capacity_scenario
        ]
        for runs in groups.values():
            runs += [replace(run, has_side_information=False) for run in runs]
            for run in runs:
                if run not in futures:
                    futures[run] = pool.submit(measure_run, run, options)
        return {
            "version": 1,
            "machine": f"{platform.machine()}, Python {platform.python_version()}",
            "peers": {path.parent.name: measure_peers(path) for path in options.scenarios},
            "runs": {
                name: [futures[run].result() for run in runs] for name, runs in groups.items()
            },
            "capacity": [search.result() for search in searches],
        }


def parse_options() -> argparse.Namespace:
    """Return the options, with each scenario validated and resolved to its scenario.toml."""

    def resolve_scenario(text: str) -> Path:
        try:
            return load_scenario(Path(text)).path.resolve()
        except ValueError as error:
            raise argparse.ArgumentTypeError(error) from error

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=resolve_scenario)
    parser.add_argument("--checker", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True, help="output directory")
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--timeout", type=float, default=1800, help="seconds for one run")
    parser.add_argument("--sweep-scenario", type=resolve_scenario, help="default: the first")
    parser.add_argument("--max-ages", type=int, nargs="*", default=[10, 60, 300])
    parser.add_argument("--overheads", type=int, nargs="*", default=[0, 4, 13])
    parser.add_argument(
        "--capacity-scenario", type=resolve_scenario, help="one link with more sensors than fit"
    )
    parser.add_argument("--capacity-step", type=int, default=10, help="resolution in sensors")
    options = parser.parse_args()
    if not options.checker.is_file():
        parser.error(f"--checker {options.checker} is not a file")
    if len({path.parent.name for path in options.scenarios}) < len(options.scenarios):
        parser.error("the scenarios' directories must have distinct names")
    if (path := options.capacity_scenario) and len(
        {sensor.link for sensor in load_scenario(path).sensors}
    ) > 1:
        parser.error(f"--capacity-scenario {path} has more than one link")
    return options


def main() -> None:
    """Exit with status 1 if a run failed or broke a promise. A late run is only reported."""
    options = parse_options()
    options.output.mkdir(parents=True, exist_ok=True)
    results = measure_all(options)
    write_results(results, options.output)
    groups = [*results["runs"].values(), *(search["runs"] for search in results["capacity"])]
    sys.exit(any(run["status"] not in ("ok", "late") for runs in groups for run in runs))


if __name__ == "__main__":
    main()
