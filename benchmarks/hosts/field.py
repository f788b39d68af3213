"""The parts of a fleet. Each has its own dams, field process and checking consumers."""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.fleet import alarms, consumers, report
from benchmarks.fleet.checker import count_violations
from benchmarks.fleet.deployment import Deployment
from benchmarks.fleet.monitor import run_periodically
from benchmarks.fleet.saturating_field import SECONDS_VARIABLE, map_seconds
from benchmarks.fleet.workload import Workload, add_workload_options, generate_workload
from rokstad.client import Client
from rokstad.errors import UnavailableError
from rokstad.formats.inventory_file import write_inventory
from rokstad.formats.scenario import ScenarioSettings, load_scenario, write_scenario
from tests.support.cluster import ProcessCluster, run_command

_SETTINGS_NAME = "fleet.json"
_LINK_STREAM_COUNT, _QUERY_CONSUMER_COUNT = 12, 4
# The inventory of a seed does not depend on the duration.
_INVENTORY_SECONDS = 60
_SURVEY_INTERVAL_SECONDS = 4


def generate_part(directory: Path, settings: dict[str, int], part: int, seconds: int) -> Workload:
    """Return a workload on the FSK radio, with the part's number before every name."""
    parser = argparse.ArgumentParser()
    add_workload_options(parser)
    parser.set_defaults(sensors=settings["sensors"], seed=settings["seed"] + part, seconds=seconds)
    workload = generate_workload(directory, parser.parse_args(["--fsk"]), None)
    scenario, prefix = load_scenario(directory / "scenario.toml"), f"p{part}-"
    sensors = [
        msgspec.structs.replace(
            each, **{name: prefix + getattr(each, name) for name in ("sensor_id", "dam", "link")}
        )
        for each in scenario.sensors
    ]
    scenario_settings = ScenarioSettings(scenario.seed, radio=scenario.radio)
    write_scenario(directory, scenario_settings, sensors, scenario.start, workload.map_samples())
    return replace(
        workload,
        sensor_ids=[each.sensor_id for each in sensors],
        links={prefix + link: indices for link, indices in workload.links.items()},
    )


def prepare_cluster(
    cluster: Path, hosts: str, zones: str, sensors: int, parts: int, seed: int
) -> None:
    """Create the cluster's directory for all parts."""
    settings, inventory = {"sensors": sensors, "seed": seed}, []
    with tempfile.TemporaryDirectory() as name:
        for part in range(parts):
            workload = generate_part(Path(name, str(part)), settings, part, _INVENTORY_SECONDS)
            inventory += load_scenario(workload.directory / "scenario.toml").sensors
        write_inventory(path := Path(name, "sensors.csv"), inventory)
        options = f"--hosts={hosts}", f"--zones={zones}", f"--sensors={path}"
        run_command("cluster", "init", cluster, *options)
    (cluster / _SETTINGS_NAME).write_text(json.dumps(settings))


def plan_consumers(workload: Workload, seed: int) -> list[list[consumers.Consumer]]:
    """Return the consumers of each process: all of the part, single links, and queries."""
    rng = np.random.default_rng(seed)
    links = rng.permutation(list(workload.links)).tolist()

    def draw_link() -> str:
        return links[consumers.draw_zipf_index(len(links), rng)]

    return [
        [partial(consumers.follow_stream, is_whole_cluster=False)],
        [partial(consumers.follow_stream, link=draw_link()) for _ in range(_LINK_STREAM_COUNT)],
        [
            partial(consumers.repeat_queries, link=draw_link(), seed=index)
            for index in range(_QUERY_CONSUMER_COUNT)
        ],
    ]


def survey_cluster(client: Client, path: Path) -> None:
    """Append the state of the nodes and links to `path`."""
    with contextlib.suppress(UnavailableError), path.open("a") as file:
        start_time, view = time.time(), client.get_cluster()
        row = {
            "time": start_time,
            "unreachable_nodes": sum(not each.is_reachable for each in view.nodes),
            "recovering_replicas": sum(len(each.recovering_links) for each in view.nodes),
            "unavailable_links": sum(not each.is_available for each in view.links),
            "stalled_links": sum((each.age or 0) > 2 * report.MAX_AGE for each in view.links),
            "largest_age": max(each.age or 0 for each in view.links),
        }
        print(json.dumps(row), file=file)


def start_saturating_field(deployment: Deployment) -> subprocess.Popen[bytes]:
    path = deployment.directory / "seconds.bin"
    map_seconds(path, len(deployment.workload.links), "w+")[0] = np.iinfo(np.int64).max
    os.environ[SECONDS_VARIABLE] = str(path)
    options = "--speed=1000000", f"--workers={max(os.cpu_count() - 1, 1)}"
    return deployment.start_field(*options, module="benchmarks.fleet.saturating_field")


def run_part(
    cluster: Path,
    part: int,
    seconds: int,
    start: float,
    directory: Path,
    output: Path,
    *,
    is_saturating: bool,
) -> None:
    """Run one part's sensors and consumers, and check every reading."""
    settings = json.loads((cluster / _SETTINGS_NAME).read_text())
    workload = generate_part(directory / "scenario", settings, part, seconds)
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(Client.from_directory(cluster))
        deployment = Deployment(directory, workload, ProcessCluster(cluster), client)
        deployment.wait_until_recovered()
        if part == 0:
            alarms.set_limit_rules(deployment)
            survey = partial(survey_cluster, client, output / "survey.jsonl")
            stack.enter_context(run_periodically(survey, _SURVEY_INTERVAL_SECONDS))
        time.sleep(max(0, start - time.time()))
        groups = plan_consumers(workload, settings["seed"] + part)
        with consumers.start_consumers(
            deployment, groups[: 1 if is_saturating else None]
        ) as pending:
            start_field = (
                start_saturating_field if is_saturating else Deployment.start_real_time_field
            )
            field = start_field(deployment)
            start_second = consumers.wait_for_start_second(workload, client)
            print(f"the first reading is at Unix time {start_second}", flush=True)
            results = [result for group in pending.get() for result in group]
        ages = report.merge_ages(workload, results, start_second)
        np.savez_compressed(
            output / "part.npz",
            # An accelerated part has no ages, and its time counts from its first delivery.
            start_second=int(results[0].progress[1][0]) if is_saturating else start_second,
            is_saturating=is_saturating,
            progress=results[0].progress,
            sensor_counts=list(map(len, workload.links.values())),
            ages=np.array([ages[rows].max(axis=0) for rows in workload.links.values()], np.float16),
            late_counts=[(ages[rows] > report.MAX_AGE).sum(0) for rows in workload.links.values()],
            queries=[query for result in results for query in result.queries],
        )
        counts = Counter()
        for result in results:
            counts.update(result.counts)
        report.print_figures("consumed", counts)
        is_acknowledged = deployment.finish_field(field)
        stored_counts = consumers.check_stored_readings(deployment, start_second)
        report.print_figures("stored", stored_counts)
    counts.update(stored_counts, unacknowledged_parts=int(not is_acknowledged))
    (output / "counts.json").write_text(json.dumps(counts))
    if violation_count := count_violations(counts) + (not is_acknowledged):
        sys.exit(f"{violation_count} violations")
