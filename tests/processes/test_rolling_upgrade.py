"""Nodes, a gateway and an edge move from cluster version 1 to 2, one at a time and partly back."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

import numpy as np
import pyarrow as pa

from rokstad.configuration.versions import Program
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import DeviceLink
from tests.support.edges import EdgeSite
from tests.support.loads import stage_series
from tests.support.releases import use_previous_release, use_short_grace_period

SENSORS = [SensorInfo("counter", "dam", "7", "count"), SensorInfo("weir", "dam", "", "weir")]
NODES = ["node-00", "node-01", "node-02"]
OLD_PROGRAM = Program("0.3.0.dev0", 1, 1, "host")
REFUSAL = "finalized at cluster version 2"
# Each download of the logger has this many more rows, which are too many to travel in a commit.
DOWNLOAD_ROW_COUNT = 2000


class Workload:
    """One stream of a sensor that counts its samples, and a logger's cumulative downloads."""

    def __init__(self, cluster, client):
        self.cluster, self.client, self.row_count = cluster, client, 0
        self.tables, self.is_stopped = [], threading.Event()

    def follow_stream(self):
        with self.cluster.create_client(retry_seconds=300) as client:
            for batch in client.stream_readings(sensor="counter"):
                self.tables.append(batch.readings)
                if self.is_stopped.is_set():
                    return

    def count_streamed_rows(self):
        return sum(table.num_rows for table in self.tables.copy())

    def load_download(self):
        """Load the next download, and check all rows."""
        self.row_count += DOWNLOAD_ROW_COUNT
        self.client.load_series([create_series(self.row_count)])
        self.check_rows()

    def check_rows(self):
        """Wait until the stream advances. It must have each second once, and every sample."""
        loaded = self.client.read_readings(sensor="weir")["value"]
        np.testing.assert_array_equal(loaded, create_series(self.row_count)[2])
        streamed_count = self.count_streamed_rows()
        self.cluster.wait_until(lambda: self.count_streamed_rows() > streamed_count)
        table = pa.concat_tables(table for table in self.tables.copy() if table.num_rows)
        assert (np.diff(table["timestamp"].to_numpy()) == np.timedelta64(1, "s")).all()
        assert set(table["state"].to_pylist()) <= {"ok", "no_reading"}
        values = table["value"].drop_null().to_numpy()
        np.testing.assert_allclose(values, np.arange(values.size), atol=0.051)


def create_series(row_count, offset=0.0):
    return "weir", 3600 * np.arange(row_count), np.arange(row_count) / 7 + offset


def list_part_names(cluster):
    """Return the names of the parts that any node has a file of."""
    return {path.name for path in cluster.directory.glob("*/data/store/entries/*/*.part")}


def restart_nodes(cluster, *names):
    for name in names:
        cluster.stop_nodes(name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()


def wait_for_status(cluster, *texts):
    def has_texts():
        output = run_command("status", f"--cluster={cluster.directory}", expected_status=None)
        return all(text in output.stdout for text in texts)

    cluster.wait_until(has_texts)


def finalize_upgrade(cluster, text, *options, expected_status=1):
    """A late report can make a process count as unreachable, which another attempt corrects."""

    def has_outcome():
        arguments = "cluster", "finalize-upgrade", cluster.directory, *options
        result = run_command(*arguments, expected_status=None)
        assert expected_status == 0 or result.returncode == expected_status, result.stdout
        return text in result.stdout + result.stderr and result.returncode == expected_status

    cluster.wait_until(has_outcome)


def stop_process(process):
    process.terminate()
    process.wait()


def test_releases_work_together_and_can_go_back_until_finalized(tmp_path, monkeypatch):
    use_old_release = partial(use_previous_release, tmp_path)
    with contextlib.ExitStack() as stack:
        stack.enter_context(use_short_grace_period(tmp_path))
        with (
            use_old_release(),
            mock.patch("rokstad.admin.creation.get_program", lambda: OLD_PROGRAM),
        ):
            cluster = stack.enter_context(
                start_cluster(tmp_path / "cluster", SENSORS, node_count=3, max_age=6)
            )
            site = EdgeSite(cluster, tmp_path / "edge")
            monkeypatch.setenv("ROKSTAD_EDGE", site.address)
            link = DeviceLink(cluster, "7", tmp_path / "devices")
            edge, gateway = site.start_edge("--trust-clock"), link.start_gateway()
        link.start_sensor(0, values=range(7200))
        workload = Workload(cluster, stack.enter_context(cluster.create_client()))
        stream = stack.enter_context(ThreadPoolExecutor(1)).submit(workload.follow_stream)
        stack.callback(workload.is_stopped.set)
        stage_series(workload.client, [create_series(DOWNLOAD_ROW_COUNT, offset=0.5)])
        workload.load_download()
        finalize_upgrade(cluster, "nothing to finalize", expected_status=0)

        restart_nodes(cluster, *NODES[:2])
        counts = "version 1 to 2: 2 of 3 nodes", "0 of 1 gateway hosts", "0 of 1 edge hosts"
        wait_for_status(cluster, *counts)
        finalize_upgrade(cluster, "first upgrade node-02, the edge on")
        workload.load_download()
        with use_old_release():
            restart_nodes(cluster, NODES[0])
        workload.load_download()

        restart_nodes(cluster, NODES[0])
        stop_process(edge)
        site.start_edge("--trust-clock")
        cluster.stop_nodes(NODES[2])
        finalize_upgrade(cluster, "first upgrade the gateway on")
        workload.load_download()
        stop_process(gateway)
        wait_for_status(cluster, "Unreachable: node-02, the gateway of 7.", "1 of 1 edge hosts")
        finalize_upgrade(cluster, "node-02, the gateway of 7 is unknown; start each, or pass")
        with use_old_release():
            finalize_upgrade(cluster, "first upgrade this machine", "--ignore-unreachable")
        part_names = list_part_names(cluster)
        assert len(part_names) > 5, "an abandoned load and four downloads must have left parts"
        finalize_upgrade(cluster, "at version 2", "--ignore-unreachable", expected_status=0)

        backup_directory = tmp_path / "backup"
        run_command("cluster", "backup", cluster.directory, backup_directory)
        with use_old_release():
            gateway = link.start_gateway()
            for arguments, text in (
                # Its own disk has version 1, so it learns of version 2 from the others.
                (("node", cluster.directory / NODES[2]), REFUSAL),
                (("cluster", "restore", cluster.directory, backup_directory), REFUSAL),
                (("cluster", "show", cluster.directory), "runs an incompatible release"),
            ):
                assert text in run_command(*arguments, expected_status=1).stderr
        wait_for_status(cluster, "The gateway on", "is refused: it runs")
        cluster.wait_until(lambda: workload.client.get_links()[0].state == "gateway_offline")
        stop_process(gateway)
        link.start_gateway()
        # The absent replica could have a commit that names any of them.
        assert list_part_names(cluster) == part_names
        cluster.start_nodes(NODES[2])
        cluster.wait_until(lambda: len(list_part_names(cluster)) == 4)
        workload.check_rows()
        workload.is_stopped.set()
        stream.result()

        cluster.kill_nodes(NODES[1])
        with use_old_release():
            result = run_command("node", cluster.directory / NODES[1], expected_status=1)
        assert f"{cluster.get_data_directory(NODES[1])} has been {REFUSAL}" in result.stderr


def test_upgrade_of_every_process_is_finalized_without_an_option(tmp_path):
    with contextlib.ExitStack() as stack:
        with (
            use_previous_release(tmp_path),
            mock.patch("rokstad.admin.creation.get_program", lambda: OLD_PROGRAM),
        ):
            cluster = stack.enter_context(start_cluster(tmp_path / "cluster", SENSORS[1:]))
        restart_nodes(cluster, NODES[0])
        wait_for_status(cluster, "1 of 1 nodes", "Each can go back until")
        finalize_upgrade(cluster, "at version 2", expected_status=0)
        with cluster.create_client() as client:
            cluster.wait_until(lambda: client.get_cluster().upgrade.cluster_version == 2)
