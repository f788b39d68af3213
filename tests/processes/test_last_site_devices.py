"""The runbook for the last site, with real gateways, sensors and an edge. `-s` shows its times.

Each device samples consecutive integers, so a row shows its device and any omitted sample.
"""

import random
import re
import shutil
import signal
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import pairwise
from unittest.mock import patch

import pytest

from rokstad.admin.recovery import plan_recovery
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.devices import file_flash
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.sensor.flash import create_memory_flash
from rokstad.storage.private_files import write_private_file
from rokstad.storage.store import Store
from rokstad.storage.summary import get_newest_second
from tests.support.cluster import run_command, start_cluster, wait_until
from tests.support.devices import DeviceLink
from tests.support.edges import EdgeSite

LAST_SITE, LOST_SITES = ("node-00", "node-03"), ("node-01", "node-02", "node-04")
# The flashes of the sensors named "small" overwrite a sample after this long.
SMALL_CAPACITY = 10
SENSORS = assign_addresses(
    [
        *(SensorInfo(f"near-{name}", "dam", "edged", "seepage") for name in ("large", "small")),
        *(
            SensorInfo(f"far-{name}", "other", "plain", "seepage")
            for name in ("large", "small", "replaced")
        ),
    ]
)
SENSOR_IDS = [each.sensor_id for each in SENSORS]
# A new owner must wait for the end of the last lease, which takes 80 s on a link of three sensors.
UNUSED_SENSORS = [
    SensorInfo(f"unused-{address}", "other", "plain", "seepage", address=address)
    for address in range(3, 12)
]
SUCCESSOR_VALUE = 100_000


class Consumer:
    """Follows the stream and the rate versions with a token that the recovery suspends."""

    def __init__(self, settings, token):
        self._arguments = settings.urls, token, settings.ca_file
        self.rows, self.versions = defaultdict(dict), defaultdict(list)
        self.arrival_times = defaultdict(dict)
        # The sensors for which the stream last waited, or the last error.
        self.state = None
        self.changed, self.is_stopped = [], threading.Event()

    def follow_stream(self):
        cursor = None
        while not self.is_stopped.is_set():
            with self._open_client() as client:
                for batch in client.stream_readings(cursor=cursor, sensor=SENSOR_IDS):
                    for sensor_id, second, row in list_rows(batch.readings):
                        rows = self.rows[sensor_id]
                        assert second == next(reversed(rows), second - 1) + 1, sensor_id
                        rows[second], self.arrival_times[sensor_id][second] = row, time.time()
                    cursor = batch.cursor
                    self.state = batch.checkpoint.waiting
                    self.changed += batch.checkpoint.changed
                    if self.is_stopped.is_set():
                        break

    def follow_versions(self):
        while not self.is_stopped.wait(0.5):
            with self._open_client() as client:
                for row in client.get_sensors(sensor=SENSOR_IDS).to_pylist():
                    if row["rate_version"]:
                        number, nonce, counter = row["rate_version"].split("-")
                        version = int(number), int(nonce, 16), int(counter)
                        self.versions[row["sensor_id"]].append(version)

    def has_reached(self, second, sensor_ids=SENSOR_IDS):
        return all(next(reversed(self.rows[each]), 0) >= second for each in sensor_ids)

    @contextmanager
    def _open_client(self):
        try:
            with Client(*self._arguments, retry_seconds=0) as client:
                yield client
        except (InvalidInputError, UnavailableError) as error:
            self.state = error
            time.sleep(0.25)


def list_rows(table):
    return [
        (row["sensor_id"], int(row["timestamp"].timestamp()), (row["value"], row["state"]))
        for row in table.to_pylist()
    ]


def start_device(link, sensor, first_value=0):
    if sensor.sensor_id.endswith("small"):
        description = f"{sensor.sensor_id} ({sensor.link}, address {sensor.address})"
        installation = file_flash.Installation(description, sensor.sensor_id, sensor.error_bound)
        path, rng = link.directory / f"sensor-{sensor.address:04d}.flash", random.Random(1)
        flash = create_memory_flash(rng, SMALL_CAPACITY)
        with (
            patch.object(file_flash, "create_memory_flash", lambda _: flash),
            file_flash.open_flash(path, installation, rng),
        ):
            pass
    return link.start_sensor(sensor.address, values=range(first_value, first_value + 3600))


def check_series(rows):
    """Return the number of lost samples. A sample that is not delivered must have a `lost` row."""
    readings = [(second, value) for second, (value, _) in rows.items() if value is not None]
    assert all(abs(value - round(value)) <= 0.05 for _, value in readings)
    lost_count = 0
    for (start, earlier), (end, later) in pairwise([(min(rows) - 1, -1), *readings]):
        states = [rows[second][1] for second in range(start + 1, end)]
        if round(later) != SUCCESSOR_VALUE:
            assert 0 <= round(later - earlier) - 1 <= states.count("lost"), (start, earlier, later)
        lost_count += states.count("lost")
    return lost_count


def read_newest_second(cluster, name):
    with closing(Store(cluster.get_data_directory(name) / "store")) as store:
        return max(get_newest_second(store.get_summary(link)) for link in store.get_links())


@contextmanager
def print_duration(name):
    start_time = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_time:.1f} s")


@pytest.fixture
def cluster(tmp_path):
    options = {"node_count": 5, "zones": list("abcab"), "max_age": 6}
    with start_cluster(tmp_path / "cluster", [*SENSORS, *UNUSED_SENSORS], **options) as started:
        yield started


@pytest.fixture
def consumer(cluster):
    token = run_command("token", "create", "grafana", "--cluster", cluster.directory).stdout.strip()
    consumer = Consumer(load_client_settings(cluster.directory), token)
    with ThreadPoolExecutor(2) as executor:
        futures = [
            executor.submit(consumer.follow_stream),
            executor.submit(consumer.follow_versions),
        ]
        yield consumer
        print(consumer.state, {key: max(rows, default=0) for key, rows in consumer.rows.items()})
        consumer.is_stopped.set()
        for future in futures:
            future.result()


def test_devices_supply_the_last_site_and_refuse_the_others(cluster, consumer, tmp_path):
    directory, option = cluster.directory, f"--cluster={cluster.directory}"
    settings = load_client_settings(directory)
    # The recovery excludes the other sites' certificates from ca.pem.
    old_ca_file = shutil.copy(settings.ca_file, tmp_path / "old-ca.pem")
    revoked = run_command("token", "create", "kari", option).stdout.strip()
    site = EdgeSite(cluster, tmp_path / "edge")
    links = {name: DeviceLink(cluster, name, tmp_path / name) for name in ("edged", "plain")}
    # As at a dam, the gateways have their own copy of the addresses and of the incarnation.
    shutil.copytree(directory / "gateway", tmp_path / "dam" / "gateway")
    dam_option = f"--cluster={tmp_path / 'dam'}"

    def start_relays():
        gateway = links["edged"].start_gateway(0, dam_option, f"--edge={site.address}")
        return site.start_edge("--trust-clock"), gateway

    def wait_for_readings(second, sensor_ids=SENSOR_IDS):
        cluster.wait_until(lambda: consumer.has_reached(second, sensor_ids))

    relays = start_relays()
    links["plain"].start_gateway(0, dam_option)
    devices = {each.sensor_id: start_device(links[each.link], each) for each in SENSORS}
    wait_for_readings(time.time() + 5)
    cluster.wait_until(lambda: all(consumer.versions[each] for each in SENSOR_IDS))

    # Only the other sites get a revocation, new rates, a replacement and acknowledged readings.
    cluster.kill_nodes(*LAST_SITE)
    blind_start = time.time()
    run_command("token", "revoke", "kari", option)
    earlier_versions = {key: consumer.versions[key][-1] for key in SENSOR_IDS}
    run_command("alarm", "rule", "set", "limit", "--high-high=1e6", option)
    cluster.wait_until(
        lambda: all(consumer.versions[key][-1] > each for key, each in earlier_versions.items())
    )
    output = run_command("cluster", "replace-sensors", directory, "far-replaced").stdout
    repetition = [
        f"--at={re.search(r'[0-9-]+T[0-9:]+Z', output)[0]}",
        f"--installation-id={re.search(r'[0-9a-f]{16}', output)[0]}",
    ]
    links["plain"].provision_devices()
    start_device(
        links["plain"], SensorInfo("far-replaced", "", "plain", "", address=12), SUCCESSOR_VALUE
    )
    wait_for_readings(max(time.time() + 3, blind_start + SMALL_CAPACITY))
    devices["far-replaced"].kill()

    cluster.signal_nodes(signal.SIGSTOP, *LOST_SITES)
    outage_start = time.time()
    paused = {name: cluster.processes.pop(name) for name in LOST_SITES}
    # The recovery deletes these from `directory`, but could not from the other sites' machines.
    identity_paths = [directory / name / "identity.pem" for name in LOST_SITES]
    identities = {path: path.read_bytes() for path in identity_paths}
    try:
        cluster.start_nodes(*LAST_SITE)
        cluster.wait_until(lambda: len(plan_recovery(directory).copies) == len(LAST_SITE))
        wait_until(lambda: site.get_link().get("spool_readings", 0) > 2 * SMALL_CAPACITY)
        plan = run_command("cluster", "recover", directory, expected_status=2)
        assert "Acknowledged readings may be missing on 2 link(s)" in plan.stdout
        assert "--give-up node-01,node-02,node-04" in plan.stderr
        with print_duration("cluster recover"):
            run_command("cluster", "recover", directory, "--give-up=b,c")
        recovery_end = time.time()
        with print_duration("then the reinstatements and the repeated change"):
            run_command("token", "reinstate", "grafana", option)
            arguments = directory, "far-replaced", *repetition, "--replace-readings"
            run_command("cluster", "replace-sensors", *arguments, "--abandon-backlog")
            run_command("cluster", "reinstate-edge", directory, "dam")
        wait_for_readings(recovery_end + 1)
        delays = {
            key: round(each[int(recovery_end) + 1] - recovery_end)
            for key, each in consumer.arrival_times.items()
        }
        print(f"seconds from the command's end until each stream was current: {delays}")
        with (
            Client(settings.urls[:1], revoked, settings.ca_file) as client,
            pytest.raises(InvalidInputError, match="suspended"),
        ):
            client.get_sensors()

        # The edge and one gateway restart. Only the sites that were given up are in reach.
        cluster.signal_nodes(signal.SIGSTOP, *LAST_SITE)
        for process in relays:
            process.kill()
            process.wait()
    finally:
        cluster.processes |= paused
    for path, content in identities.items():
        write_private_file(path, content)
    cluster.signal_nodes(signal.SIGCONT, *LOST_SITES)
    start_relays()
    with Client(settings.urls[1:3], settings.token, old_ca_file) as client:
        wait_until(lambda: all(each.is_available for each in client.get_links()))
        wait_until(lambda: site.get_link().get("spool_readings", 0) > 10)
        wait_until(lambda: "later incarnation" in " ".join(client.get_cluster().problems))

    with print_duration("until the other sites had stopped"):
        cluster.signal_nodes(signal.SIGCONT, *LAST_SITE)
        assert [process.wait(120) for process in paused.values()] == [1, 1, 1]
    cluster.kill_nodes(*LOST_SITES)
    with print_duration("then until every stream was current"):
        wait_for_readings(end := int(time.time()))
    assert max(read_newest_second(cluster, name) for name in LOST_SITES) <= recovery_end

    assert {each.sensor_id for each in consumer.changed} - {"far-replaced"} == {None}
    del consumer.versions["far-replaced"]  # Each of its devices has its own versions.
    assert all(each == sorted(each) for each in consumer.versions.values())
    assert len(consumer.versions) == len(SENSORS) - 1
    series = defaultdict(dict)
    with cluster.create_client() as client:
        for sensor_id, second, row in list_rows(client.read_readings(end=end, sensor=SENSOR_IDS)):
            series[sensor_id][second] = row
    lost_counts = {sensor_id: check_series(rows) for sensor_id, rows in series.items()}
    print(f"lost seconds: {lost_counts}; outage: {recovery_end - outage_start:.0f} s")
    assert lost_counts["near-large"] == lost_counts["far-large"] == 0
    assert lost_counts["near-small"] > 0 and lost_counts["far-small"] > 0
    for sensor_id, rows in series.items():
        check_series(streamed := consumer.rows[sensor_id])
        # The recovery has undone only what the other sites alone had stored.
        for second in (each for each, row in rows.items() if row != streamed[each]):
            assert second <= outage_start
            assert rows[second][1] == "lost" or sensor_id == "far-replaced"
    assert lost_counts["far-replaced"] > 0
    # Only the edge can have supplied these.
    edge_seconds = range(int(outage_start), int(recovery_end) - SMALL_CAPACITY)
    assert "ok" in {series["near-small"][second][1] for second in edge_seconds}
