"""Gateways and sensors that keep running while their cluster is lost and restored."""

from rokstad.simulation.live.verification import verify_readings
from tests.support.backup_history import (
    check_history,
    finish_restore,
    start_cluster_with_history,
    start_restore,
)
from tests.support.cluster import run_command


def test_collection_resumes_before_the_history_is_back(scenario, tmp_path):
    def count_readings():
        with cluster.create_client() as client:
            return client.read_readings(link=links, start=scenario.start).num_rows

    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    links = sorted({sensor.link for sensor in scenario.sensors})
    expected_count = scenario.row_count * len(scenario.sensors)
    with start_cluster_with_history(directory, scenario.sensors, node_count=3) as cluster:
        field = cluster.start_field(scenario.path, tmp_path / "field", "--speed=15")
        cluster.wait_until(lambda: count_readings() > expected_count // 10)
        run_command("cluster", "backup", directory, backup)
        saved_count = count_readings()
        # The sensors must supply acknowledged readings again.
        cluster.wait_until(lambda: count_readings() > saved_count)
        names = cluster.list_nodes()
        cluster.kill_nodes(*names)
        cluster.delete_disks(*names)
        assert saved_count < expected_count and field.poll() is None

        interrupted = start_restore(cluster, backup, "--keep-token")
        interrupted.kill()
        finish_restore(interrupted, -9)
        cluster.start_nodes(*names)
        assert field.wait(120) == 0
        with cluster.create_client() as client:
            verify_readings(scenario, client.read_readings(link=links, start=scenario.start))
            assert "cluster restore" in str(client.get_cluster().problems)
        run_command("cluster", "restore", directory, backup)
        check_history(cluster)
