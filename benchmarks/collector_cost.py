"""Measure the CPU time of the link collectors of a scenario, without a cluster.

A simulation records each link's uplink packets. New collectors then replay them, so that the
simulated sensors neither take time nor evict the caches.
"""

import argparse
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from threadpoolctl import threadpool_limits

from rokstad.collector.link import LinkCollector
from rokstad.formats.scenario import Scenario, load_scenario
from rokstad.protocol.link import DEFAULT_MAX_AGE, Packet
from rokstad.protocol.records import Branch
from rokstad.simulation.field import create_field
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.simulate import build_link_configs


class Tick(NamedTuple):
    link: str
    second: int
    arrivals: list[Packet]
    beacons: list[Packet]
    # What the owner has decided about the tick's streams.
    branches: list[Branch]


def create_collectors(scenario: Scenario) -> dict[str, LinkCollector]:
    links = create_local_links(build_link_configs(scenario, DEFAULT_MAX_AGE), scenario.start)
    return {name: link.collector for name, link in links.items()}


def process_tick(collector: LinkCollector, tick: Tick) -> list[Packet]:
    """Return the tick's beacons. Its records are durable at once."""
    step = collector.advance(tick.second, tick.arrivals)
    collector.confirm_records(step.records + tick.branches)
    return step.beacons


def record_ticks(scenario: Scenario, seconds: int) -> list[Tick]:
    configs, ticks = build_link_configs(scenario, DEFAULT_MAX_AGE), []
    links = create_local_links(configs, scenario.start)
    fields = {link: create_field(scenario, config) for link, config in configs.items()}
    for _ in range(seconds):
        for link, field in fields.items():
            arrivals = field.run_second()
            records, beacons = links[link].advance(field.second, arrivals)
            for beacon in beacons:
                field.transmit_beacon(beacon)
            branches = [each for each in records if isinstance(each, Branch)]
            ticks.append(Tick(link, field.second, arrivals, beacons, branches))
    return ticks


def replay_ticks(collectors: dict[str, LinkCollector], ticks: list[Tick]) -> Counter[str]:
    """Return the sum of the collectors' counters after `ticks`."""
    for tick in ticks:
        if process_tick(collectors[tick.link], tick) != tick.beacons:
            raise RuntimeError(f"the replay differs from its recording in {tick[:2]}")
    return sum((Counter(each.get_status().counters) for each in collectors.values()), Counter())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="scenario directory")
    parser.add_argument("--seconds", type=int, default=1800, help="with the warm-up")
    parser.add_argument("--warm-up", type=int, default=0, help="seconds that are not measured")
    options = parser.parse_args()
    threadpool_limits(1)
    scenario = load_scenario(options.directory / "scenario.toml")
    ticks, collectors = record_ticks(scenario, options.seconds), create_collectors(scenario)
    first_index = options.warm_up * len(collectors)
    initial_counters = replay_ticks(collectors, ticks[:first_index])
    start_time = time.process_time()
    counters = replay_ticks(collectors, ticks[first_index:]) - initial_counters
    cpu_seconds, reading_count = time.process_time() - start_time, counters["readings"]
    byte_count = sum(count for name, count in counters.items() if name.endswith("_bytes"))
    print(
        f"{options.directory.name}: {1e6 * cpu_seconds / reading_count:.2f} µs, "
        f"{8 * byte_count / reading_count:.3f} bits and "
        f"{counters['search_nodes'] / reading_count:.1f} search nodes per reading"
    )


if __name__ == "__main__":
    main()
