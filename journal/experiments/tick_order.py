"""Links in virtual time, whose ticks share a budget of measured CPU time. See entry 323.

python journal/experiments/tick_order.py SEED FIRST_LIMITED_SECOND OUTAGE_SECONDS ORDER:BUDGET_MS...
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.fleet.workload import add_workload_options, generate_workload
from rokstad.formats.scenario import load_scenario
from rokstad.kernel_loading import compile_kernels
from rokstad.simulation.field import create_field
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.simulate import build_link_configs

SECONDS = 420


def rank_tick(order, index, grants, second, beacon_second):
    is_in_frame, is_unleased = grants.free_second > second, grants.lease_end <= second
    if order == "silent" or not is_unleased:
        return is_in_frame, is_unleased, False, beacon_second
    is_recent = second - beacon_second < int(order.removeprefix("fixed"))
    return is_in_frame, is_unleased, is_recent, index if is_recent else beacon_second


def main():
    seed, first_second, outage_seconds = map(int, sys.argv[1:4])
    parser = argparse.ArgumentParser()
    add_workload_options(parser)
    parser.set_defaults(sensors=5000, seed=seed, seconds=first_second + SECONDS + 60)
    directory = Path(tempfile.mkdtemp())
    generate_workload(directory, parser.parse_args(["--fsk"]), None)
    scenario = load_scenario(directory / "scenario.toml")
    compile_kernels()
    configs = build_link_configs(scenario, 60)
    links = create_local_links(configs, scenario.start)
    fields = {name: create_field(scenario, config) for name, config in configs.items()}
    beacon_seconds, indices = (
        dict.fromkeys(links, scenario.start),
        {n: i for i, n in enumerate(links)},
    )
    order, budget, used, total, rows = "silent", 10.0, 0.0, 0.0, []
    for offset in range(first_second + SECONDS):
        if offset == first_second:
            cases = sys.argv[4:]
            case = next((each for each in cases[1:] if not os.fork()), cases[0])
            order, budget = case.split(":")[0], int(case.split(":")[1]) / 1000
        second, used = scenario.start + offset + 1, max(used - budget, 0)
        ranks = {
            name: rank_tick(
                order, indices[name], link.collector.get_open_grants(), second, beacon_seconds[name]
            )
            for name, link in links.items()
        }
        for name in sorted(links, key=ranks.get):
            arrivals, link = fields[name].run_second(), links[name]
            is_silenced = 0 <= offset - first_second < outage_seconds
            start_time = time.thread_time()
            step = link.advance(
                second, arrivals, can_transmit=used < 0.6 * budget and not is_silenced
            )
            seconds = time.thread_time() - start_time
            used, total = used + seconds, total + seconds
            for beacon in step.beacons:
                fields[name].transmit_beacon(beacon)
                beacon_seconds[name] = second
            fields[name].drain_log()
        if offset % 60 == 59:
            ages = [
                max(
                    second - link.series_summary.covered.get(address, [(0, scenario.start)])[0][1]
                    for address in range(len(link.config.sensors))
                )
                for link in links.values()
            ]
            rows.append(f"{total / 0.06:.0f}ms/{sum(age > 120 for age in ages)}/{max(ages)}")
            total = 0.0
    print(case, len(links), "links; per minute, CPU/stalled/largest age:", *rows, flush=True)


main()
