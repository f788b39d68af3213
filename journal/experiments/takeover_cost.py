"""The CPU time, airtime and ages of links after a change of owner, in virtual time. See entry 324.

python journal/experiments/takeover_cost.py SEED SILENT_SECONDS[:TUNING_NAME=VALUE]...
"""

import argparse
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.fleet.workload import add_workload_options, generate_workload
from rokstad.collector import tuning
from rokstad.formats.scenario import load_scenario
from rokstad.kernel_loading import compile_kernels
from rokstad.prediction.neighbourhood import Neighbourhood, get_history_seconds
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block
from rokstad.simulation.field import create_field
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.simulate import build_link_configs

WARM_UP_SECONDS, MEASURED_SECONDS = 800, 240


def train_predictors(links, second):
    """Return each link's new predictor, by the identity of its old one."""
    predictors, period = {}, (second - get_history_seconds(60), second)
    for key in {id(link.neighbourhood) for link in links.values()}:
        members = {name: link for name, link in links.items() if id(link.neighbourhood) == key}
        sensors = {name: link.config.sensors for name, link in members.items()}
        predictors[key] = Neighbourhood(sensors, 60)
        for name, link in members.items():
            ranges = [(address, *period) for address in range(len(sensors[name]))]
            predictors[key].load_history(name, link.read_blocks(ranges))
        predictors[key].fit_history()
    return predictors


def measure_takeover(links, fields, grants, first_second, silent_seconds):
    totals, ages, buffers = Counter(), {name: [] for name in links}, {name: [] for name in links}
    if silent_seconds:
        start_time = time.thread_time()
        predictors = train_predictors(links, first_second)
        totals["training_ms"] = 1000 * (time.thread_time() - start_time)
        for name, link in links.items():
            predictor = predictors[id(link.neighbourhood)]
            link.restart_collector(Epoch(2, 0), predictor, first_second, grants[name])
        totals["start_ms"] = 1000 * (time.thread_time() - start_time) - totals["training_ms"]
    for second in range(first_second + 1, first_second + MEASURED_SECONDS):
        for name, link in links.items():
            buffers[name].append((second, fields[name].run_second()))
            while second > first_second + silent_seconds and buffers[name]:
                tick, start_time = buffers[name].pop(0), time.thread_time()
                step = link.advance(*tick, can_transmit=not buffers[name])
                totals["tick_ms"] += 1000 * (time.thread_time() - start_time)
                for beacon in step.beacons:
                    fields[name].transmit_beacon(beacon)
                blocks = [each for each in step.records if type(each) is Block]
                ages[name] += [second - np.arange(each.start, each.end) for each in blocks]
                totals["unleased_seconds"] += not link.collector.scheduler.is_leasing
            totals["bytes"] += sum(len(each[2]) + 8 for each in fields[name].drain_log().packets)
    ages = [np.concatenate(each) for each in ages.values()]
    return {
        **{name: round(value / len(links)) for name, value in totals.items()},
        "late_readings": sum(int((each > 60).sum()) for each in ages) // len(links),
        "largest_ages": np.quantile([each.max() for each in ages], [0.5, 0.9, 1]).round().tolist(),
    }


def main():
    parser = argparse.ArgumentParser()
    add_workload_options(parser)
    seconds = WARM_UP_SECONDS + MEASURED_SECONDS + 60
    parser.set_defaults(sensors=3000, seed=int(sys.argv[1]), seconds=seconds)
    with tempfile.TemporaryDirectory() as directory:
        generate_workload(Path(directory), parser.parse_args(["--fsk", "--no-storm"]), None)
        scenario = load_scenario(Path(directory, "scenario.toml"))
        compile_kernels()
        configs = build_link_configs(scenario, 60)
        links, grants = create_local_links(configs, scenario.start), {}
        fields = {name: create_field(scenario, config) for name, config in configs.items()}
        for second in range(scenario.start + 1, scenario.start + WARM_UP_SECONDS + 1):
            for name, link in links.items():
                for beacon in link.advance(second, fields[name].run_second()).beacons:
                    fields[name].transmit_beacon(beacon)
                    grants[name] = link.collector.get_open_grants()
                fields[name].drain_log()
        print("Remaining leases:", sorted(each.lease_end - second for each in grants.values()))
        for case in sys.argv[2:]:
            sys.stdout.flush()
            if not os.fork():
                silent_seconds, *settings = case.split(":")
                for name, value in (each.split("=") for each in settings):
                    setattr(tuning, name, float(value))
                figures = measure_takeover(links, fields, grants, second, int(silent_seconds))
                print(case, figures, flush=True)
                os._exit(0)
            os.wait()


main()
