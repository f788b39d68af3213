"""The runbooks of a restore, on real nodes."""

import shutil

import pytest

from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.configuration.model import Incarnation
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.simulation.live.verification import verify_readings
from tests.support.cluster import run_command, start_cluster
from tests.support.edges import EdgeSite
from tests.support.stopped_node import StoppedNode

A, B, C = NODES = ("node-00", "node-01", "node-02")


def create_token(cluster, name, *options):
    return run_command(
        "token", "create", name, "--cluster", cluster.directory, *options
    ).stdout.strip()


def send_query(cluster, secret):
    settings = load_client_settings(cluster.directory)
    with Client(settings.urls, secret, settings.ca_file) as client:
        return client.get_sensors()


def read_refusal(cluster, name):
    with cluster.create_client(name, retry_seconds=0) as client:
        with pytest.raises(UnavailableError) as error:
            client.get_sensors()
        return str(error.value)


def restore_nodes(cluster, backup, *names):
    for name in names:
        run_command("restore", backup, cluster.directory / name)


def create_admin_token(cluster):
    cluster.wait_for_control_plane()
    run_command("cluster", "create-admin-token", cluster.directory, "admin2", "--save")
    cluster.wait_until_healthy()


def test_old_client_settings_and_a_backup_revive_no_token_and_no_edge(scenario, tmp_path):
    def get_problem(name):
        return sites[name].get_link().get("problem") or ""

    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(directory, scenario.sensors) as cluster:
        dams = stolen_dam, intact_dam = sorted({sensor.dam for sensor in scenario.sensors})
        sites = {dam: EdgeSite(cluster, tmp_path / dam, dam) for dam in dams}
        run_command("backup", directory / A, "--output", backup)
        path, revoked = directory / "client.toml", load_client_settings(directory).token
        offline_text = path.read_text()
        create_admin_token(cluster)
        run_command("token", "revoke", "admin", "--cluster", directory)
        run_command("cluster", "revoke-edge", directory, stolen_dam)

        cluster.kill_nodes(A)
        cluster.delete_disks(A)
        path.write_text(offline_text)
        restore_nodes(cluster, backup, A)
        for site in sites.values():
            site.start_edge()
        cluster.start_nodes(A)
        create_admin_token(cluster)
        with pytest.raises(InvalidInputError, match="suspended"):
            send_query(cluster, revoked)
        cluster.wait_until(lambda: all("suspended" in get_problem(dam) for dam in dams))
        assert "reinstate-edge" in run_command("status", "--cluster", directory).stdout

        run_command("cluster", "reinstate-edge", directory, intact_dam)
        cluster.wait_until(lambda: not get_problem(intact_dam))
        assert "suspended" in get_problem(stolen_dam)
        # A replacement under the same name does not make the stolen certificate valid.
        EdgeSite(cluster, tmp_path / "replacement", stolen_dam)
        cluster.wait_until(lambda: "not registered" in get_problem(stolen_dam))


def test_restore_begins_an_incarnation_that_a_late_disk_joins_only_on_command(scenario, tmp_path):
    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(directory, scenario.sensors, node_count=3) as cluster:
        revoked, valid = (create_token(cluster, name) for name in ("revoked", "valid"))
        run_command("backup", directory / A, "--output", backup)
        run_command("token", "revoke", "revoked", "--cluster", directory)
        for days in (9000, 9001):
            run_command("cluster", "set", directory, "--retention-days", days)
        assert cluster.start_field(scenario.path, tmp_path / "field", "--speed=200").wait(120) == 0

        # One node's backup, however old, changes nothing in a running cluster.
        cluster.kill_nodes(A)
        cluster.delete_disks(A)
        restore_nodes(cluster, backup, A)
        cluster.start_nodes(A)
        cluster.wait_until_healthy()
        cluster.wait_until(lambda: cluster.read_configuration(A).retention_days == 9001)
        assert cluster.read_configuration(A).incarnation == Incarnation()
        send_query(cluster, valid)

        cluster.kill_nodes(*NODES)
        late_disk = shutil.move(cluster.get_data_directory(C), tmp_path / "late")
        cluster.delete_disks(A, B)
        restore_nodes(cluster, backup, A)
        cluster.start_nodes(*NODES)
        create_admin_token(cluster)
        restored = cluster.read_configuration(A)
        assert restored.incarnation > Incarnation() and restored.retention_days is None
        for secret in (revoked, valid):
            with pytest.raises(InvalidInputError, match="suspended"):
                send_query(cluster, secret)
        run_command("token", "reinstate", "valid", "--cluster", directory)
        send_query(cluster, valid)

        cluster.kill_nodes(C)
        cluster.delete_disks(C)
        shutil.move(late_disk, cluster.get_data_directory(C))
        cluster.start_nodes(C)
        assert cluster.processes[C].wait(60) == 1
        assert f"rokstad rejoin {directory / C}" in cluster.get_log_path(C).read_text()
        cluster.kill_nodes(C)
        with cluster.create_client() as client:
            assert client.read_readings().num_rows == 0
        run_command("rejoin", directory / C)
        cluster.start_nodes(C)
        cluster.wait_until_healthy()
        with cluster.create_client() as client:
            expected_count = scenario.row_count * len(scenario.sensors)
            cluster.wait_until(lambda: client.read_readings().num_rows == expected_count)
            verify_readings(scenario, client.read_readings())
        assert cluster.read_configuration(C).incarnation == restored.incarnation
        assert cluster.read_configuration(C).retention_days is None
        with pytest.raises(InvalidInputError, match="suspended"):
            send_query(cluster, revoked)


def test_restore_without_a_node_waits_for_the_administrator(scenario, tmp_path):
    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(directory, scenario.sensors, node_count=3) as cluster:
        run_command("backup", directory / A, "--output", backup)
        path, revoked = directory / "client.toml", load_client_settings(directory).token
        successor = create_token(cluster, "successor", "--role=admin")
        path.write_text(path.read_text().replace(revoked, successor))
        run_command("token", "revoke", "admin", "--cluster", directory)
        cluster.kill_nodes(*NODES)
        cluster.delete_disks(*NODES)
        restore_nodes(cluster, backup, A, B)
        cluster.start_nodes(A, B)
        for name in (A, B):
            cluster.wait_until(lambda name=name: f"waits for {C};" in read_refusal(cluster, name))

        result = run_command("cluster", "recover", directory, expected_status=2)
        assert f"add --give-up {C}" in result.stderr and "2 link(s)" in result.stdout
        for names in (f"{B},{C}", "node-77"):
            run_command("cluster", "recover", directory, "--give-up", names, expected_status=2)
        result = run_command("cluster", "recover", directory, "--give-up", C, "--keep-token")
        assert "new admin token" in result.stdout
        cluster.wait_until_healthy()
        with pytest.raises(InvalidInputError, match="suspended"):
            send_query(cluster, revoked)
        assert "suspended" in run_command("token", "list", "--cluster", directory).stdout


def test_backup_of_a_trial_restore_does_not_take_over_a_running_cluster(scenario, tmp_path):
    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(directory, scenario.sensors, node_count=3) as cluster:
        # The runbook's first, read-only `recover` can find that the silent nodes have returned.
        run_command("cluster", "recover", directory, expected_status=2)
        run_command("cluster", "set", directory, "--retention-days=9000")
        cluster.wait_until(lambda: cluster.read_configuration(A).retention_days == 9000)
        cluster.kill_nodes(A)
        trial = StoppedNode(directory / A)
        trial.begin_incarnation()
        trial.create_backup(backup)
        cluster.delete_disks(A)
        restore_nodes(cluster, backup, A)
        cluster.start_nodes(A)
        cluster.wait_until(lambda: f"another history than {B}, {C}" in read_refusal(cluster, A))
        cluster.wait_until(lambda: cluster.get_live_nodes() == {B, C})
        cluster.stop_nodes(A)
        run_command("rejoin", directory / A)
        cluster.start_nodes(A)
        cluster.wait_until_healthy()
        assert {cluster.read_configuration(name).incarnation for name in NODES} == {Incarnation()}


def test_restore_of_all_replicas_of_a_link_begins_a_revision(scenario, tmp_path):
    def read_revision():
        with cluster.create_client() as client:
            return next(client.stream_readings()).checkpoint.revision

    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(directory, scenario.sensors, node_count=3, replica_count=1) as cluster:
        owner = cluster.get_owner(scenario.sensors[0].link)
        run_command("backup", directory / owner, "--output", backup)
        cluster.start_field(scenario.path, tmp_path / "field", "--speed=200").wait(120)
        revision = read_revision()
        cluster.kill_nodes(owner)
        cluster.delete_disks(owner)
        restore_nodes(cluster, backup, owner)
        cluster.start_nodes(owner)
        cluster.wait_until_healthy()
        assert read_revision() > revision
