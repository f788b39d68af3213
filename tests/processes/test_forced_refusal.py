"""A command with `--force` that exits with status 2 gives up no configuration."""

import pytest

from rokstad.admin.administrator import Administrator
from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.errors import UnavailableError
from rokstad.node.etcd.client import EtcdClient
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import ProcessCluster, run_command

SENSORS = [SensorInfo("sensor", "dam", "link", "strain")]


def test_refused_command_forces_no_recovery(tmp_path):
    create_cluster(tmp_path, SENSORS, base_port=reserve_base_port(3), node_count=3)
    with ProcessCluster(tmp_path) as cluster:
        cluster.start_nodes("node-00", "node-01")
        cluster.wait_until(lambda: cluster.call_etcd(EtcdClient.probe_quorum))
        for command in ("remove-node", "replace-node"):
            run_command("cluster", command, tmp_path, "node-77", "--force", expected_status=2)
        with (
            Administrator(tmp_path, timeout_seconds=2) as administrator,
            pytest.raises(UnavailableError, match="may hold a newer configuration"),
        ):
            administrator.execute_command(ChangeSettings(retention_days=1))
        with Administrator(tmp_path, timeout_seconds=60) as administrator:
            added = administrator.add_successor("node-02", "", reserve_base_port(4), is_forced=True)
            assert added.name in administrator.fetch_configuration().nodes
            assert administrator.new_token_name
        output = run_command("token", "list", "--cluster", tmp_path).stdout
        assert output.count("suspended") == 1 and administrator.new_token_name in output
