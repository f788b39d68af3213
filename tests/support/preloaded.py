"""A real cluster whose replicas already hold known readings, for tests of the HTTP API."""

import contextlib
import ssl
from collections.abc import Iterator
from pathlib import Path

import httpx
import numpy as np

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.client.settings import load_client_settings
from rokstad.delivery.times import parse_time
from rokstad.processes import stop_processes
from rokstad.protocol.records import LostRange, SeriesStart
from rokstad.storage.store import Store
from tests.support.cluster import ProcessCluster
from tests.support.delivery import create_block, create_sensor

START = parse_time("start", "2026-01-01T00:00:00Z")
SPECIAL_ID = '=Ø/"007"'
SHORT_SECONDS = 100
# Far more than the socket buffers hold, so that a response is still in progress during a fault.
LONG_SECONDS = 400 * 3600
SENSORS = [
    create_sensor("a", "link-000", 0),
    create_sensor("b", "link-000", 1),
    create_sensor(SPECIAL_ID, "special", 0),
    create_sensor("silent", "special", 1),
    create_sensor("long", "long", 0),
]
SPECIAL_ROWS = [
    (SPECIAL_ID, START + offset, *reading)
    for offset, reading in enumerate(
        [
            (1.7e308, "ok"),
            (None, "no_reading"),
            (None, "lost"),
            (None, "undecoded"),
            (-np.inf, "ok"),
        ]
    )
]


@contextlib.contextmanager
def start_preloaded_cluster(
    directory: Path, node_count: int, lost_seconds: int = 0
) -> Iterator[ProcessCluster]:
    """Yield a healthy cluster. An ordinary sensor's value is its time since START.

    With `lost_seconds`, the series of the sensor "silent" is a lost range of that length.
    """
    records = {sensor.link: [] for sensor in SENSORS}
    for sensor, length in zip(
        SENSORS, (SHORT_SECONDS, SHORT_SECONDS, 0, 0, LONG_SECONDS), strict=True
    ):
        records[sensor.link].append(SeriesStart(sensor.address, START))
        for offset in range(0, length, 3600):
            values = np.arange(offset, min(offset + 3600, length))
            records[sensor.link].append(create_block(sensor.address, START + offset, values))
    records["special"] += [
        create_block(0, START, [1.7e308, np.nan]),
        LostRange(0, START + 2, START + 3),
        create_block(0, START + 4, [-np.inf]),
    ]
    if lost_seconds:
        records["special"].append(LostRange(1, START, START + lost_seconds))
    with start_cluster_with_records(directory, SENSORS, records, node_count) as cluster:
        yield cluster


@contextlib.contextmanager
def start_cluster_with_records(directory, sensors, records, node_count) -> Iterator[ProcessCluster]:
    """Yield a healthy cluster in which every node has stored `records`, which are keyed by link."""
    create_cluster(
        directory, sensors, base_port=reserve_base_port(node_count), node_count=node_count
    )
    with ProcessCluster(directory) as cluster:
        for name in cluster.list_nodes():
            with contextlib.closing(Store(cluster.get_data_directory(name) / "store")) as store:
                store.write(records)
        try:
            cluster.start_nodes(*cluster.list_nodes())
            cluster.wait_until_healthy()
            yield cluster
        finally:
            stop_processes(cluster.commands, timeout_seconds=5)
    for name in cluster.list_nodes():
        log = cluster.get_log_path(name).read_text()
        assert "Traceback" not in log, log


def create_http_client(cluster: ProcessCluster, name: str = "node-00") -> httpx.Client:
    """Return a plain HTTP client of one node, with the admin token."""
    settings = load_client_settings(cluster.directory)
    return httpx.Client(
        base_url=settings.urls[cluster.list_nodes().index(name)],
        headers={"Authorization": f"Bearer {settings.token}"},
        verify=ssl.create_default_context(cafile=settings.ca_file),
        limits=httpx.Limits(max_connections=None),
        timeout=60,
        trust_env=False,
    )
