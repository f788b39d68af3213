"""The largest ages of a dam's FSK links with limits, through three changes of owner (entry 375).

python -m journal.experiments.link_tails SEED [--storm]
"""

import multiprocessing
import sys
import tempfile
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.links.reference import generate_stress
from rokstad.formats.scenario import RadioSettings, load_scenario
from rokstad.prediction.neighbourhood import Neighbourhood, get_history_seconds, plan_neighbourhoods
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block
from rokstad.simulation.field import create_field
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.simulate import build_link_configs
from rokstad.simulation.synthetic import layout
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.settings import FieldSettings

DURATION, HANDOVER_SECONDS, PAUSE_SECONDS = 1200, (640, 790, 940), 2
# By name, the seconds of the samples.
PERIODS = {"cold": slice(0, 380), "steady": slice(380, 570), "handovers": slice(570, 1030)}


def restart_collectors(links, second, open_grants):
    sensors = {name: link.config.sensors for name, link in links.items()}
    predictor, start = Neighbourhood(sensors, 60), second - get_history_seconds(60)
    for name, link in links.items():
        ranges = [(sensor.address, start, second) for sensor in sensors[name]]
        predictor.load_history(name, link.read_blocks(ranges))
    for name, link in links.items():
        link.restart_collector(Epoch(second, 1), predictor, second, open_grants[name])


def measure_ages(path, names):
    """Return for each link the age of [sensors, seconds] in its ordered stream."""
    scenario = load_scenario(path)
    start, configs = scenario.start, build_link_configs(scenario, 60)
    links = create_local_links({name: configs[name] for name in names}, start)
    fields = {name: create_field(scenario, configs[name]) for name in names}
    times = {name: np.full((len(configs[name].sensors), DURATION), 9999) for name in names}
    ticks, open_grants = {name: [] for name in names}, {}
    for link in links.values():
        link.set_limits([(-(10**6), 10**6)] * len(link.config.sensors))
    for elapsed in range(1, DURATION - 50):
        if elapsed - PAUSE_SECONDS in HANDOVER_SECONDS:
            restart_collectors(links, start + elapsed - PAUSE_SECONDS - 1, open_grants)
        has_owner = not any(0 <= elapsed - each < PAUSE_SECONDS for each in HANDOVER_SECONDS)
        for name, field in fields.items():
            ticks[name].append((start + elapsed, field.run_second()))
            field.drain_log()
            while has_owner and ticks[name]:
                step = links[name].advance(*ticks[name].pop(0), can_transmit=not ticks[name])
                for beacon in step.beacons:
                    field.transmit_beacon(beacon)
                    open_grants[name] = links[name].collector.get_open_grants()
                for block in (each for each in step.records if type(each) is Block):
                    times[name][block.stream_id, block.start - start : block.end - start] = elapsed
    return [np.maximum.accumulate(each, axis=1) - np.arange(DURATION) for each in times.values()]


def main():
    settings = FieldSettings(
        sensor_count=5000, dam_count=1, duration=DURATION, seed=int(sys.argv[1]),
        storm_dam_count=int("--storm" in sys.argv), drift_fraction=0.02, physics=frozenset(),
    )  # fmt: skip
    with tempfile.TemporaryDirectory() as name, patch.object(layout, "MAX_LINK_SIZE", 300):
        radio = RadioSettings(**generate_stress.HARDWARE_RADIO)
        path = generate_scenario(Path(name), settings, radio)
        neighbourhoods = plan_neighbourhoods(group_by_link(load_scenario(path).sensors))
        with multiprocessing.get_context("fork").Pool(4) as pool:
            results = pool.map(partial(measure_ages, path), neighbourhoods, 1)
    links = [ages for result in results for ages in result]
    for period, seconds in PERIODS.items():
        largest = sorted(int(ages[:, seconds].max()) for ages in links)
        late_count = sum(np.percentile(ages[:, seconds], 99) > 60 for ages in links)
        print(f"{period}: {late_count} of {len(links)} links late; largest ages", *largest)


if __name__ == "__main__":
    main()
