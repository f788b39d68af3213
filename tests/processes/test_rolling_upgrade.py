"""Nodes, a gateway and an edge move to a release with one more cluster version, one at a time."""

import contextlib
from functools import partial

import numpy as np

from rokstad.configuration.versions import MAX_CLUSTER_VERSION
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import DeviceLink, feed_times, get_feed_time
from tests.support.edges import EdgeSite
from tests.support.releases import NEXT_VERSION, use_next_release

SENSORS = [SensorInfo("clock", "dam", "7", "time")]
NODES = ["node-00", "node-01", "node-02"]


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


def wait_for_new_reading(cluster, link):
    start = get_feed_time()
    cluster.wait_until(lambda: (link.read_values("clock")[0] > start).any())


def stop_process(process):
    process.terminate()
    process.wait()


def test_releases_work_together_and_can_go_back_until_finalized(tmp_path, monkeypatch):
    use_new_release = partial(use_next_release, tmp_path / "release")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            start_cluster(tmp_path / "cluster", SENSORS, node_count=3, max_age=10)
        )
        site = EdgeSite(cluster, tmp_path / "edge")
        monkeypatch.setenv("ROKSTAD_EDGE", site.address)
        link = DeviceLink(cluster, "7", tmp_path / "devices")
        edge, gateway = site.start_edge("--trust-clock"), link.start_gateway()
        stack.enter_context(feed_times(link.start_sensor(0)))
        wait_for_new_reading(cluster, link)
        finalize_upgrade(cluster, "nothing to finalize", expected_status=0)

        with use_new_release():
            restart_nodes(cluster, *NODES[:2])
        wait_for_status(
            cluster,
            f"from cluster version {MAX_CLUSTER_VERSION} to {NEXT_VERSION}: 2 of 3 nodes",
            "0 of 1 gateway hosts",
            "0 of 1 edge hosts",
        )
        finalize_upgrade(cluster, "first upgrade node-02, the edge on")
        restart_nodes(cluster, NODES[0])
        wait_for_status(cluster, "1 of 3 nodes")
        wait_for_new_reading(cluster, link)

        with use_new_release():
            restart_nodes(cluster, NODES[0], NODES[2])
            stop_process(edge)
            site.start_edge("--trust-clock")
            wait_for_status(cluster, "3 of 3 nodes", "0 of 1 gateway hosts", "1 of 1 edge hosts")
            finalize_upgrade(cluster, "first upgrade the gateway on")
            stop_process(gateway)
            link.start_gateway()
        wait_for_status(cluster, "Each can go back until")
        finalize_upgrade(cluster, "first upgrade this machine")
        with use_new_release():
            finalize_upgrade(cluster, f"at version {NEXT_VERSION}", expected_status=0)
        wait_for_new_reading(cluster, link)
        with cluster.create_client() as client:
            assert "lost" not in client.read_readings(sensor="clock")["state"].to_pylist()
            assert client.get_cluster().upgrade.cluster_version == NEXT_VERSION
        seconds = link.read_values("clock")[0]
        assert all(np.abs(seconds - each).min() < 30 for each in np.arange(seconds[0], seconds[-1]))


def test_old_release_is_refused_after_the_upgrade_is_finalized(tmp_path):
    use_new_release = partial(use_next_release, tmp_path / "release")
    refusal = f"finalized at cluster version {NEXT_VERSION}"
    with start_cluster(tmp_path / "cluster", SENSORS, node_count=3, max_age=10) as cluster:
        link = DeviceLink(cluster, "7", tmp_path / "devices")
        with use_new_release():
            restart_nodes(cluster, *NODES[:2])
            cluster.stop_nodes(NODES[2])
            wait_for_status(cluster, "Unreachable: node-02, the gateway of 7.")
            finalize_upgrade(cluster, "pass --ignore-unreachable")
            finalize_upgrade(cluster, "at version", "--ignore-unreachable", expected_status=0)
            backup_directory = tmp_path / "backup"
            run_command("cluster", "backup", cluster.directory, backup_directory)

        # Its own disk has the earlier version, so it learns of the later one from the others.
        assert (
            refusal in run_command("node", cluster.directory / NODES[2], expected_status=1).stderr
        )
        cluster.stop_nodes(NODES[1])
        own_refusal = f"{cluster.get_data_directory(NODES[1])} has been {refusal}"
        assert (
            own_refusal
            in run_command("node", cluster.directory / NODES[1], expected_status=1).stderr
        )
        restore = "cluster", "restore", cluster.directory, backup_directory
        assert refusal in run_command(*restore, expected_status=1).stderr
        with use_new_release():
            cluster.start_nodes(*NODES[1:])
        show = run_command("cluster", "show", cluster.directory, expected_status=1)
        assert "runs an incompatible release" in show.stderr

        gateway = link.start_gateway()
        with feed_times(link.start_sensor(0)):
            wait_for_status(cluster, "The gateway on", "is refused: it runs")
            with cluster.create_client() as client:
                assert client.get_links()[0].state == "gateway_offline"
            stop_process(gateway)
            with use_new_release():
                link.start_gateway()
            wait_for_new_reading(cluster, link)
