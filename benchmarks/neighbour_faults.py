"""Measure how a fault of the node that supplies side information delays the other links.

The scenario's sensors form ten equal links, whose owners are spread over three simulated nodes.
Run from the repository root: python -m benchmarks.neighbour_faults SCENARIO
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from rokstad.formats.scenario import load_scenario
from rokstad.protocol.link import DEFAULT_MAX_AGE
from tests.support.simulated_cluster.cluster import ClusterOptions
from tests.support.simulated_cluster.neighbour_faults import FAULTS, measure_neighbour_age

_LINK_COUNT = 10
_PERIOD = range(900, 1200)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    scenario = load_scenario(parser.parse_args().scenario)
    ids = [each.sensor_id for each in sorted(scenario.sensors, key=lambda each: each.link)]
    values = np.concatenate(list(scenario.iterate_readings(ids[len(ids) % _LINK_COUNT :])))
    samples = np.array(np.split(values, _LINK_COUNT, axis=1))
    options = ClusterOptions(
        node_count=3,
        replica_count=3,
        link_count=samples.shape[0],
        sample_count=samples.shape[1],
        sensor_count=samples.shape[2],
        samples=samples,
        max_age=DEFAULT_MAX_AGE,
        radio=scenario.radio,
    )
    with ProcessPoolExecutor() as pool:
        ages = pool.map(partial(measure_neighbour_age, options, period=_PERIOD), FAULTS)
        for fault, age in zip(FAULTS, ages, strict=True):
            print(f"{fault}: the worst other link has a p99 age of {age:.0f} s")


if __name__ == "__main__":
    main()
