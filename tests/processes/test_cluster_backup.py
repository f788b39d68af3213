"""The backup of a running cluster to a bucket that retains every version, and its restore."""

import re
import zlib
from contextlib import suppress

import pytest

from rokstad.errors import UnavailableError
from rokstad.protocol.seconds import format_time
from rokstad.simulation.live.verification import verify_readings
from tests.support.backup_history import (
    END,
    LINKS,
    NEWEST_START,
    PERIOD_COUNT,
    RANGES,
    SENSORS,
    START,
    check_history,
    check_range,
    finish_restore,
    start_cluster_with_history,
    start_restore,
)
from tests.support.cluster import run_command
from tests.support.object_server import start_object_server

LOCATION = "s3://backups/dams"
SECRET = "a-secret-of-the-webhook"


@pytest.fixture
def server(tmp_path, monkeypatch):
    with start_object_server(tmp_path / "s3") as server:
        server.create_bucket("backups", is_locked=True)
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        yield server


def test_cluster_returns_from_a_bucket_after_the_loss_of_every_disk(server, scenario, tmp_path):
    directory, live_links = tmp_path / "cluster", sorted({each.link for each in scenario.sensors})
    options = {"node_count": 4, "replica_count": 3}
    with start_cluster_with_history(directory, scenario.sensors, **options) as cluster:
        url = f"{server.environment['AWS_ENDPOINT_URL']}/{SECRET}"
        run_command("alarm", "channel", "webhook", "duty", url, "--cluster", directory)
        field = cluster.start_field(scenario.path, tmp_path / "field", "--speed=100")
        drain = cluster.start_command("cluster", "drain-node", directory, "node-03")
        backup_count = 0
        while drain.poll() is None or field.poll() is None or not backup_count:
            run_command("cluster", "backup", directory, LOCATION)
            backup_count += 1
        assert (drain.returncode, field.returncode) == (0, 0)
        run_command("cluster", "backup", directory, LOCATION)
        names = set(server.count_versions("backups"))
        run_command("cluster", "backup", directory, LOCATION)
        versions = server.count_versions("backups")
        assert set(versions.values()) == {1}
        assert not [name for name in versions.keys() - names if name.endswith(".parquet")]
        archived = [name for name in versions if re.match(r"dams/archive/.*\.index", name)]
        assert len(archived) == len(LINKS) * PERIOD_COUNT
        for name in versions:
            data = server.http.get(f"/backups/{name}").raise_for_status().content
            assert not find_secret(data), name
        assert (
            f"Snapshot {backup_count + 2},"
            in run_command("cluster", "verify-backup", LOCATION).stdout
        )

        names = cluster.list_nodes()
        cluster.kill_nodes(*names)
        cluster.delete_disks(*names)
        interrupted = start_restore(cluster, LOCATION, "--keep-token")
        cluster.start_nodes(*names[:-1])
        assert any(f"No answer from {names[-1]}," in line for line in interrupted.stdout)
        interrupted.kill()
        finish_restore(interrupted, -9)
        cluster.start_nodes(names[-1])
        cluster.wait_for_control_plane()
        with cluster.create_client() as client:
            check_range(client, SENSORS[0], END - 3600, END)
            assert client.get_gaps(link=LINKS, start=END - 3600).num_rows == 0
            cluster.wait_until(lambda: "cluster restore" in str(client.get_cluster().problems))
        with cluster.create_client(retry_seconds=0) as client:
            message = f"before {format_time(NEWEST_START + 3600)} is still being restored"
            with pytest.raises(UnavailableError, match=message):
                client.read_readings(link=LINKS[0], start=START, end=RANGES[0][1])

        # The timer's backup makes a snapshot of the new incarnation the newest.
        run_command("cluster", "backup", directory, LOCATION)
        assert "Sent " in run_command("cluster", "restore", directory, LOCATION).stdout
        check_history(cluster)
        with cluster.create_client() as client:
            verify_readings(scenario, client.read_readings(link=live_links))
            assert "restore" not in str(client.get_cluster().problems)
        assert SECRET.encode() in cluster.read_configuration(names[0]).documents["alarms"]
        arguments = "cluster", "restore", directory, LOCATION
        assert "running with other data" in run_command(*arguments, expected_status=2).stderr
        arguments += (f"--snapshot={backup_count + 2}",)
        assert "no restore in progress" in run_command(*arguments, expected_status=2).stderr

        # The restored cluster continues the same backup.
        run_command("cluster", "backup", directory, LOCATION)
        assert sum("/archive/" in name for name in server.count_versions("backups")) == 3 * len(
            archived
        )


def find_secret(data):
    """Search `data`, and every zlib stream within it."""
    for match in re.finditer(rb"\x78[\x01\x5e\x9c]", data):
        with suppress(zlib.error):
            if find_secret(zlib.decompressobj().decompress(data[match.start() :])):
                return True
    return SECRET.encode() in data


def test_secret_is_found_in_nested_streams():
    assert find_secret(zlib.compress(b"\x04" + zlib.compress(SECRET.encode() * 9, 3), 1))


def test_failures_of_the_store_are_explained(server, monkeypatch):
    def read_error(location, expected_status):
        result = run_command("cluster", "verify-backup", location, expected_status=expected_status)
        assert "Traceback" not in result.stderr
        return result.stderr

    assert "holds no completed backup" in read_error(LOCATION, 2)
    assert "NoSuchBucket" in read_error("s3://absent/dams", 1)
    assert "password" not in read_error("s3://user:password@backups/dams", 2)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "403" in read_error(LOCATION, 1)
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "needs the variable(s) AWS_SECRET_ACCESS_KEY" in read_error(LOCATION, 2)
