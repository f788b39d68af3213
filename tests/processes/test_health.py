"""What `status`, the token commands and the metrics report about tolerated faults."""

import os
import signal
import sys
from importlib.metadata import version

import pytest
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.errors import UnavailableError
from rokstad.processes import start_process
from tests.faults.disk import FULL_FLAG
from tests.faults.launcher import DISK_VARIABLE
from tests.support.alarms import create_sensors
from tests.support.cluster import start_cluster
from tests.support.metrics import read_metric
from tests.support.preloaded import create_http_client

CRASHING_ETCD = '#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: 3.99.0"\n'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("health") / "cluster"
    with start_cluster(directory, create_sensors(1), node_count=3) as cluster:
        yield cluster


def invoke_command(cluster, command):
    arguments = [*command.split(), "--cluster", str(cluster.directory)]
    return CliRunner().invoke(app, arguments, catch_exceptions=False)


def wait_for_status(cluster, *texts):
    def get_matching_status():
        result = invoke_command(cluster, "status")
        return all(text in result.stdout for text in texts) and result

    return cluster.wait_until(get_matching_status)


def test_node_never_answers_without_a_change_that_it_has_missed(cluster):
    note = {"type": "note", "sensor": "s0", "start": "2026-01-01T00:00:00Z", "text": "iced"}
    note["end"] = "2026-01-02T00:00:00Z"
    paused, *others = sorted(cluster.processes, key=cluster.get_etcd_leader().__eq__)
    with (
        cluster.create_client(*others) as writer,
        cluster.create_client(paused, retry_seconds=0) as reader,
    ):
        assert reader.get_annotations() == []
        cluster.signal_nodes(signal.SIGSTOP, paused)
        cluster.wait_until(lambda: writer.send_request("POST", "/api/v1/annotations", json=note))
        cluster.signal_nodes(signal.SIGSTOP, *others)
        cluster.signal_nodes(signal.SIGCONT, paused)
        try:
            with pytest.raises(UnavailableError, match="cannot confirm its configuration"):
                reader.get_annotations()
            assert reader.send_request("GET", "/api/v1/session").is_success
        finally:
            cluster.signal_nodes(signal.SIGCONT, *others)
        [annotations] = cluster.wait_until(lambda: [reader.get_annotations()])
        assert {each.text for each in annotations} == {"iced"}


@pytest.mark.parametrize("protocol", ["rokstad/4", "rokstad/30"])
def test_status_names_an_incompatible_version(cluster, protocol):
    program = (
        f"from rokstad.net import transport; transport._PROTOCOL = {protocol!r}; "
        "from rokstad.cli.main import app; app()"
    )
    cluster.stop_nodes("node-02")
    command = [sys.executable, "-c", program, "node", str(cluster.directory / "node-02")]
    with cluster.get_log_path("node-02").open("ab") as output:
        cluster.processes["node-02"] = start_process(command, output=output, has_own_group=True)
    wait_for_status(cluster, f"node-02 runs an incompatible version (transport {protocol},")
    cluster.stop_nodes("node-02")
    wait_for_status(cluster, "node-02 does not respond")
    cluster.start_nodes("node-02")
    assert "incompatible" not in wait_for_status(cluster, "Healthy").stdout


def test_revocation_is_incomplete_until_every_node_has_stored_it(cluster):
    assert version("rokstad") in wait_for_status(cluster, "Healthy").stdout
    secret = invoke_command(cluster, "token create kari").stdout.strip()
    cluster.stop_nodes("node-02")
    message = "The revocation of token kari is incomplete: it is not confirmed on node-02."
    assert message in invoke_command(cluster, "token revoke kari").stdout
    wait_for_status(cluster, "DEGRADED: 1 of 1", "node-02 does not respond", message)
    assert message in invoke_command(cluster, "token list").stdout
    assert read_metric(cluster, "cluster_incomplete_revocations") == 1

    cluster.start_nodes("node-02")
    wait_for_status(cluster, "Healthy")
    assert len(cluster.read_configuration("node-02").tokens) == 1
    with create_http_client(cluster, "node-02") as http:
        assert (
            http.get("/metrics", headers={"Authorization": f"Bearer {secret}"}).status_code == 401
        )


def test_full_disk_and_crashing_etcd_member_are_reported(cluster, tmp_path):
    cluster.stop_nodes("node-02")
    (tmp_path / "etcd").write_text(CRASHING_ETCD)
    (tmp_path / "etcd").chmod(0o700)
    variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}", DISK_VARIABLE: str(tmp_path)}
    cluster.processes["node-02"] = start_process(
        [sys.executable, "-m", "tests.faults.launcher", "node", str(cluster.directory / "node-02")],
        environment=os.environ | variables,
        has_own_group=True,
    )
    result = wait_for_status(
        cluster,
        "DEGRADED: 1 of 1",
        "node-02 has an etcd member that restarts repeatedly",
        "different versions of etcd",
        "3.99 on node-02",
    )
    assert result.exit_code == 0
    assert read_metric(cluster, "node_info", "node-02", version=version("rokstad")) == 1
    for node, expected in ("node-00", 0), ("node-02", 1):
        assert read_metric(cluster, "node_problem", node, component="etcd_member") == expected

    # The dead-link alarm is written to every replica.
    (tmp_path / FULL_FLAG).touch()
    invoke_command(cluster, "alarm rule set default-dead-link --type dead_link --timeout-seconds 1")
    wait_for_status(cluster, "node-02 has disk writes that fail")
