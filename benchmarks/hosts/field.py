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
from benchmarks.hosts import timed_field
from benchmarks.hosts.history import History
from rokstad.client import Client
from rokstad.context.settings import load_settings
from rokstad.errors import UnavailableError
from rokstad.formats.inventory_file import write_inventory
from rokstad.formats.scenario import BackhaulOutage, ScenarioSettings, load_scenario, write_scenario
from rokstad.node.control.configuration_store import load_node_configuration
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS
from rokstad.storage.packed_summary import PERIOD_SECONDS
from tests.support.cluster import ProcessCluster, run_command

_SETTINGS_NAME = "fleet.json"
_LINK_STREAM_COUNT, _QUERY_CONSUMER_COUNT = 12, 4
# The inventory of a seed does not depend on the duration.
_INVENTORY_SECONDS = 60
_SURVEY_INTERVAL_SECONDS = 4


def generate_part(
    directory: Path,
    settings: dict[str, int],
    part: int,
    seconds: int,
    earthquake: int | None = None,
    backhaul_outage: list[int] | None = None,
) -> tuple[Workload, list[str]]:
    """Return a workload on the FSK radio, and the links that `backhaul_outage` cuts.

    Every name begins with the part's number.
    """
    parser = argparse.ArgumentParser()
    add_workload_options(parser)
    parser.set_defaults(sensors=settings["sensors"], seed=settings["seed"] + part, seconds=seconds)
    parser.set_defaults(earthquake=earthquake)
    workload = generate_workload(directory, parser.parse_args(["--fsk", "--regular-field"]), None)
    scenario, prefix = load_scenario(directory / "scenario.toml"), f"p{part}-"
    sensors = [
        msgspec.structs.replace(
            each, **{name: prefix + getattr(each, name) for name in ("sensor_id", "dam", "link")}
        )
        for each in scenario.sensors
    ]
    cut_dam = max(each.dam for each in sensors) if backhaul_outage else None
    cut_links = sorted({each.link for each in sensors if each.dam == cut_dam})
    events = tuple(BackhaulOutage(link, *backhaul_outage) for link in cut_links)
    scenario_settings = ScenarioSettings(scenario.seed, radio=scenario.radio, events=events)
    write_scenario(directory, scenario_settings, sensors, scenario.start, workload.map_samples())
    renamed = replace(
        workload,
        sensor_ids=[each.sensor_id for each in sensors],
        links={prefix + link: indices for link, indices in workload.links.items()},
        shaken_links={prefix + link for link in workload.shaken_links},
    )
    return renamed, cut_links


def read_settings(cluster: Path) -> tuple[dict[str, int], History | None]:
    settings = json.loads((cluster / _SETTINGS_NAME).read_text())
    count = settings["history_days"] * DAY_SECONDS // PERIOD_SECONDS
    return settings, History(settings["history_end"], count) if count else None


def prepare_cluster(
    cluster: Path, hosts: str, zones: str, sensors: int, parts: int, seed: int, history_days: int
) -> None:
    """Create the cluster's directory for all parts."""
    settings, inventory = {"sensors": sensors, "seed": seed, "history_days": history_days}, []
    settings["history_end"] = int(time.time()) // HOUR_SECONDS * HOUR_SECONDS
    with tempfile.TemporaryDirectory() as name:
        for part in range(parts):
            workload, _ = generate_part(Path(name, str(part)), settings, part, _INVENTORY_SECONDS)
            inventory += load_scenario(workload.directory / "scenario.toml").sensors
        write_inventory(path := Path(name, "sensors.csv"), inventory)
        options = f"--hosts={hosts}", f"--zones={zones}", f"--sensors={path}"
        run_command("cluster", "init", cluster, *options)
    (cluster / _SETTINGS_NAME).write_text(json.dumps(settings))


def write_template(cluster: Path, template: Path) -> None:
    """Write the history that a machine's links share."""
    read_settings(cluster)[1].write_template(template)


def install_history(cluster: Path, template: Path, node: Path, start: int) -> None:
    """Give a node that has not started the history of its links."""
    read_settings(cluster)[1].install_links(template, node, start)


def plan_history_queries(
    cluster: Path, workload: Workload, history: History, seed: int
) -> list[consumers.Consumer]:
    inventory = load_node_configuration(load_settings(min(cluster.glob("node-*/")))).links
    links = np.random.default_rng(seed).choice(list(workload.links), _QUERY_CONSUMER_COUNT)
    return [
        partial(history.repeat_queries, sensor_ids=[s.sensor_id for s in inventory[link]], seed=key)
        for key, link in enumerate(links.tolist(), seed)
    ]


def plan_consumers(workload: Workload, seed: int) -> list[list[consumers.Consumer]]:
    """Return the consumers of each process: all of the part, single links, and queries."""
    rng = np.random.default_rng(seed)
    links = rng.permutation(list(workload.links)).tolist()

    def draw_link() -> str:
        return links[consumers.draw_zipf_index(len(links), rng)]

    # The stream of a cut link is silent for the whole outage.
    follow_stream = partial(consumers.follow_stream, stall_timeout_seconds=workload.duration)
    return [
        [partial(follow_stream, is_whole_cluster=False)],
        [partial(follow_stream, link=draw_link()) for _ in range(_LINK_STREAM_COUNT)],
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


def start_timed_field(deployment: Deployment) -> subprocess.Popen[bytes]:
    """A gap after the history would cost each sensor a report."""
    os.environ[timed_field.START_VARIABLE] = str(deployment.workload.start_second)
    return deployment.start_field("--start-now", "--workers=1", module=timed_field.__name__)


def run_part(
    cluster: Path,
    part: int,
    seconds: int,
    start: int,
    directory: Path,
    output: Path,
    earthquake: int | None,
    backhaul_outage: list[int] | None,
    *,
    is_saturating: bool,
) -> None:
    """Run one part's sensors and consumers, and check every reading."""
    settings, history = read_settings(cluster)
    workload, cut_links = generate_part(
        directory / "scenario", settings, part, seconds, earthquake, backhaul_outage
    )
    workload = replace(workload, start_second=start if history else None)
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(Client.from_directory(cluster))
        deployment = Deployment(directory, workload, ProcessCluster(cluster), client)
        deployment.wait_until_recovered()
        if part == 0:
            alarms.set_limit_rules(deployment)
            survey = partial(survey_cluster, client, output / "survey.jsonl")
            stack.enter_context(run_periodically(survey, _SURVEY_INTERVAL_SECONDS))
        groups = plan_consumers(workload, settings["seed"] + part)
        if history:
            groups.append(plan_history_queries(cluster, workload, history, settings["seed"] + part))
            field = start_timed_field(deployment)
        time.sleep(max(0, start - time.time()))
        if not history:
            field = (
                start_saturating_field(deployment)
                if is_saturating
                else deployment.start_real_time_field()
            )
        with consumers.start_consumers(
            deployment, groups[: 1 if is_saturating else None]
        ) as pending:
            start_second = consumers.wait_for_start_second(workload, client)
            print(f"the first reading is at Unix time {start_second}", flush=True)
            results = [result for group in pending.get() for result in group]
        ages = report.merge_ages(workload, results, start_second)
        events = dict.fromkeys(workload.shaken_links, "shaken") | dict.fromkeys(cut_links, "cut")
        np.savez_compressed(
            output / "part.npz",
            # An accelerated part has no ages, and its time counts from its first delivery.
            start_second=int(results[0].progress[1][0]) if is_saturating else start_second,
            is_saturating=is_saturating,
            bytes_per_second=workload.bytes_per_second,
            progress=results[0].progress,
            events=[events.get(link, "") for link in workload.links],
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
        if not is_saturating:
            packets_path = directory / "field" / "packets.parquet"
            radio = load_scenario(workload.directory / "scenario.toml").radio
            traffic = report.read_traffic(
                packets_path, workload, start_second, radio.packet_overhead_bytes
            )
            np.save(output / "traffic.npy", [each.sum(axis=0) for each in traffic.values()])
        stored_counts = consumers.check_stored_readings(deployment, start_second)
        report.print_figures("stored", stored_counts)
    counts.update(stored_counts, unacknowledged_parts=int(not is_acknowledged))
    (output / "counts.json").write_text(json.dumps(counts))
    if violation_count := count_violations(counts) + (not is_acknowledged):
        sys.exit(f"{violation_count} violations")
