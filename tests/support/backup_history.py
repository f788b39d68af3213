"""A real cluster with a sparse history of several periods, for tests of its backup."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager

import numpy as np

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.codec.quantizer import reconstruct_values
from rokstad.processes import stop_processes
from rokstad.protocol.ranges import find_gaps
from rokstad.protocol.records import LostRange, SeriesStart
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS
from rokstad.storage.packed_summary import PERIOD_SECONDS
from rokstad.storage.store import Store
from tests.support.cluster import ROKSTAD, ProcessCluster
from tests.support.delivery import create_sensor
from tests.support.storage import create_block, install_segment

LINKS = ["old-0", "old/1 ø"]
SENSORS = [
    create_sensor(f"{link}/{address}", link, address) for link in LINKS for address in range(3)
]
START = 20_000 * DAY_SECONDS
PERIOD_COUNT = 7
NEWEST_START = START + PERIOD_COUNT * PERIOD_SECONDS
# Each whole period has two hours of readings, and the rest is lost. Then follow two sealed hours,
# and half an hour in the log.
END = NEWEST_START + 5 * HOUR_SECONDS // 2
RANGES = [
    *((start, start + 2 * HOUR_SECONDS) for start in range(START, NEWEST_START, PERIOD_SECONDS)),
    (NEWEST_START, END),
]


def get_symbols(address, start, end):
    return np.arange(start, end) * (address + 3) % 1009


def write_history(store, link):
    sensors = [sensor for sensor in SENSORS if sensor.link == link]
    covered = {sensor.address: RANGES for sensor in sensors}
    periods = [(start, start + PERIOD_SECONDS) for start, _ in RANGES[:-1]]
    log_start = NEWEST_START + 2 * HOUR_SECONDS
    periods += [
        (hour, hour + HOUR_SECONDS) for hour in range(NEWEST_START, log_start, HOUR_SECONDS)
    ]
    for period in periods:
        install_segment(store, link, sensors, period, covered, get_symbols)
    for address in covered:
        records = [LostRange(address, *gap) for gap in find_gaps(RANGES, START, END)]
        block = create_block(address, log_start, get_symbols(address, log_start, END))
        store.write({link: [SeriesStart(address, START), block, *records]})


@contextmanager
def start_cluster_with_history(directory, live_sensors=(), **options) -> Iterator[ProcessCluster]:
    base_port = reserve_base_port(options["node_count"])
    configuration = create_cluster(
        directory, [*SENSORS, *live_sensors], base_port=base_port, **options
    )
    with run_nodes(directory) as cluster:
        for link in LINKS:
            for name in configuration.placements[link].members:
                with closing(Store(cluster.get_data_directory(name) / "store")) as store:
                    write_history(store, link)
        cluster.start_nodes(*cluster.list_nodes())
        cluster.wait_until_healthy()
        yield cluster


@contextmanager
def run_nodes(directory) -> Iterator[ProcessCluster]:
    """Yield a cluster whose nodes have not been started. Afterwards, check their logs."""
    with ProcessCluster(directory) as cluster:
        try:
            yield cluster
        finally:
            stop_processes(cluster.commands, timeout_seconds=5)
            cluster.kill_nodes(*cluster.processes)
            logs = [path.read_text() for path in sorted(directory.glob("*.log"))]
            print(*(log[-3000:] for log in logs), sep="\n---\n")
    assert not any("Traceback" in log for log in logs)


def start_restore(cluster, location, *options) -> subprocess.Popen:
    """Return the command once it waits for the nodes."""
    command = [
        *ROKSTAD,
        "cluster",
        "restore",
        str(cluster.directory),
        str(location),
        *map(str, options),
    ]
    environment = os.environ | {"PYTHONUNBUFFERED": "1"}
    process = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment
    )
    cluster.commands.append(process)
    lines = []
    for line in process.stdout:
        lines.append(line)
        if "Waiting for them" in line:
            return process
    raise AssertionError("".join(lines))


def finish_restore(process, expected_status=0) -> str:
    output, _ = process.communicate(timeout=120)
    assert process.returncode == expected_status, output
    return output


def check_range(client, sensor, start, end):
    table = client.read_readings(sensor=sensor.sensor_id, start=start, end=end)
    expected = reconstruct_values(get_symbols(sensor.address, start, end))
    assert np.array_equal(table["value"].to_numpy(), expected)


def check_history(cluster):
    with cluster.create_client() as client:
        for sensor in SENSORS:
            for start, end in RANGES:
                check_range(client, sensor, start, end)
        gaps = client.get_gaps(link=LINKS).to_pylist()
        assert len(gaps) == len(SENSORS) * PERIOD_COUNT
        assert {gap["state"] for gap in gaps} == {"lost"}
