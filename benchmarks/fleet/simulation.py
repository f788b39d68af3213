"""Compare each link's p99 age in a finished `benchmarks.fleet.load` with its own in `simulate`.

Run from the repository root: python -m benchmarks.fleet.simulation DIRECTORY
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from benchmarks.fleet.checker import convert_to_seconds
from benchmarks.fleet.report import MAX_AGE, compute_p99, print_figures
from rokstad.formats.scenario import load_scenario
from rokstad.prediction.neighbourhood import plan_neighbourhoods
from rokstad.protocol.inventory import group_by_link
from rokstad.simulation.simulate import simulate_scenario

# A link's p99 age may exceed the simulated one by this much.
_TOLERANCE_SECONDS = 5
# Or by this share of it.
_TOLERANCE_SHARE = 0.1

_load_scenario = cache(load_scenario)


def simulate_links(scenario_path: Path, warm_up: int, links: tuple[str, ...]) -> dict[str, float]:
    """Return the p99 age after the warm-up of each link of a neighbourhood."""
    scenario = _load_scenario(scenario_path)
    sensors = [sensor for sensor in scenario.sensors if sensor.link in links]
    with tempfile.TemporaryDirectory() as directory:
        simulate_scenario(replace(scenario, sensors=sensors), Path(directory))
        table = pq.read_table(Path(directory, "delivered.parquet"))
    seconds = convert_to_seconds(table["timestamp"])
    ages, p99_ages = convert_to_seconds(table["delivered_at"]) - seconds, {}
    for link, members in group_by_link(sensors).items():
        sensor_ids = pa.array([sensor.sensor_id for sensor in members])
        is_member = pc.is_in(table["sensor_id"].cast(pa.string()), sensor_ids).to_numpy()
        p99_ages[link] = float(compute_p99(ages[is_member & (seconds >= scenario.start + warm_up)]))
    return p99_ages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --directory of the run")
    parser.add_argument("--warm-up", type=int, default=420, help="the --warm-up of the run")
    parser.add_argument("--processes", type=int, help="one per core by default")
    options = parser.parse_args()
    path = options.directory / "scenario" / "scenario.toml"
    neighbourhoods = plan_neighbourhoods(group_by_link(_load_scenario(path).sensors))
    with ProcessPoolExecutor(options.processes, get_context("spawn")) as executor:
        results = executor.map(partial(simulate_links, path, options.warm_up), neighbourhoods)
        p99_ages = {link: age for result in results for link, age in result.items()}
    table = pyarrow.csv.read_csv(options.directory / "links.csv")
    simulated = np.array([p99_ages[link] for link in table["link"].to_pylist()])
    table = table.append_column("simulated_p99_age", pa.array(simulated))
    pyarrow.csv.write_csv(table, options.directory / "simulated_links.csv")
    excess = table["p99_age"].to_numpy() - simulated
    tolerance = np.maximum(_TOLERANCE_SECONDS, _TOLERANCE_SHARE * simulated)
    figures = {
        "links": len(excess),
        "late_in_simulation": (simulated > MAX_AGE).sum(),
        "older": (excess > tolerance).sum(),
        "younger": (excess < -tolerance).sum(),
        "median_excess": np.median(excess),
        "max_excess": excess.max(),
    }
    print_figures("p99 age against simulate", figures)


if __name__ == "__main__":
    main()
